//! A cluster that leaves nothing behind.

use std::ops::Deref;
use std::path::Path;
use std::process::Command;
use std::{fs, io, thread};

use anyhow::{Result, anyhow, ensure};
use sheaf_core::Cluster;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tempfile::TempDir;

use crate::{ClusterShape, LocalCluster, unless_nohup};

/// A running cluster in a folder of its own. Dropping this stops the cluster and removes the
/// folder.
pub struct TemporaryCluster {
    cluster: LocalCluster,
    folder: TempDir,
}

impl TemporaryCluster {
    /// Makes a cluster somewhere in `parent`, and starts it with the `sheaf` program at `program`.
    pub fn start(parent: &Path, program: &Path, shape: ClusterShape) -> Result<Self> {
        Self::start_adjusted(parent, program, shape, |_| {})
    }

    /// As [`Self::start`], with settings in the cluster file that a [`ClusterShape`] does not have.
    pub fn start_adjusted(
        parent: &Path,
        program: &Path,
        shape: ClusterShape,
        adjust: impl FnOnce(&mut Cluster),
    ) -> Result<Self> {
        let folder = TempDir::with_prefix_in("sheaf-", parent).map_err(|error| {
            let parent = parent.display();
            match error.kind() {
                io::ErrorKind::NotFound => anyhow!("there is no folder {parent}. Make it first"),
                kind => anyhow!("cannot make a cluster in the folder {parent}: {kind}"),
            }
        })?;
        let cluster = LocalCluster::open_or_make(folder.path(), || {
            let mut cluster = shape.on_loopback(folder.path())?;
            adjust(&mut cluster);
            Ok(cluster)
        })?;
        let launched = program.to_owned();
        let cluster = cluster.launching_with(move |_| Command::new(&launched));
        let temporary = Self { cluster, folder };
        // Detaching takes a fork for each process, which is slow from a caller with much memory.
        let up = Command::new(program).arg("up").arg(temporary.dir()).output()?;
        ensure!(up.status.success(), "{}", String::from_utf8_lossy(&up.stderr).trim_end());
        Ok(temporary)
    }

    /// Cleans up also if a signal ends this process. For programs: it installs signal handlers.
    pub fn clean_up_on_signal(&self) -> io::Result<()> {
        let mut signals = Signals::new(unless_nohup(&[SIGHUP, SIGINT, SIGTERM]))?;
        let dir = self.dir().to_owned();
        thread::spawn(move || {
            let Some(signal) = signals.forever().next() else { return };
            stop(&dir);
            fs::remove_dir_all(dir).ok();
            emulate_default_handler(signal).ok();
        });
        Ok(())
    }
}

impl Deref for TemporaryCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        stop(self.folder.path());
    }
}

fn stop(dir: &Path) {
    if let Err(error) = LocalCluster::down(dir) {
        tracing::warn!("cannot stop the cluster in {}: {error:#}", dir.display());
    }
}
