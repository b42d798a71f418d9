//! `sheaf mount`: each file's newest checkpoint, as a read-only file.
//!
//! Every checkpoint has an inode of its own, and the kernel asks again each time that a file's name
//! is used. So a new checkpoint looks like a file that was renamed over the old one: whoever has the
//! old one open keeps it, and the page cache cannot mix the two.

mod file_system;
mod holes;
mod inodes;
mod names;
mod open_files;
mod read_ahead;
mod store;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, process, thread};

use anyhow::{Context, Result, bail, ensure};
use fuser::asynchronous::AsyncAdapter;
use fuser::{Config, MountOption, Session};
use sheaf_local::options::LocationOption;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::file_system::FileSystem;
use self::store::Store;
use crate::show;

/// How long stopping waits for the catalog to record that the open files are closed. After that
/// their leases are left to lapse.
const CLOSING: Duration = Duration::from_secs(5);

/// Show each file's newest checkpoint as the read-only file DIR/FILE, until stopped
///
/// An open file stays the checkpoint that it was. Stop it with Ctrl-C, SIGTERM or `fusermount3 -u`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf mount /tmp/results &\n  ncdump -h /tmp/results/ocean.nc")]
pub struct Args {
    /// An existing directory to show the files in
    #[arg(value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    location: LocationOption,
}

impl Args {
    pub fn run(self) -> Result<()> {
        crate::sys::return_freed_memory(4);
        let client = self.location.connect()?;
        let cannot = || format!("cannot mount on {}", self.dir.display());
        let dir = mount_point(&self.dir, &client.site.path).with_context(cannot)?;
        let (runtime, host) = (&client.runtime, client.runtime.host());
        runtime.block_on(async { client.store.files().await })?;

        let mut signals = Signals::new(sheaf_local::unless_nohup(&[SIGHUP, SIGINT, SIGTERM]))?;
        let threads = runtime.block_on(async { tokio::runtime::Handle::current() });
        let files =
            FileSystem::new(&host, &client.site.cluster, Store::new(&host, client.store.clone()));
        let open_files = files.open_files();
        let mut session = Session::new(AsyncAdapter::with_runtime(files, threads), &dir, &config())
            .context("this needs /dev/fuse, and either root or fusermount3 (the package fuse3)")
            .with_context(cannot)?;
        let (mut unmounter, waiting) = (session.unmount_callable(), signals.handle());
        thread::spawn(move || {
            _ = session.run().inspect_err(|error| tracing::error!("cannot go on: {error}"));
            waiting.close();
        });
        let own_device = dir.metadata().with_context(cannot)?.dev();
        show::line(format_args!("Mounted on {}.", dir.display())).ok();

        signals.forever().next();
        // An unmount goes by the path, which another mount may have taken since this one was detached.
        let is_anothers = dir.metadata().is_ok_and(|found| found.dev() != own_device);
        if !is_anothers {
            unmounter.unmount().with_context(|| format!("cannot unmount {}", dir.display()))?;
        }
        runtime.block_on(host.timeout(CLOSING, open_files.close_all()));
        // Dropping the runtime would wait for any read from a folder that hangs.
        process::exit(0)
    }
}

/// `dir` as an absolute path, unless a mount there would hide the `source`, or be part of it.
fn mount_point(dir: &Path, source: &Path) -> Result<PathBuf> {
    if dir.read_dir().is_err_and(|error| error.kind() == io::ErrorKind::NotConnected) {
        bail!("an earlier mount was killed; run `fusermount3 -u {}` first", dir.display());
    }
    let dir = dir.canonicalize()?;
    ensure!(dir.is_dir(), "it is not a directory");
    ensure!(!source.canonicalize()?.starts_with(&dir), "that would hide {}", source.display());
    // Listing the folder would walk into the mount, and wait for itself beyond the reach of SIGKILL.
    let identity = |path: &Path| path.metadata().map(|found| (found.dev(), found.ino())).ok();
    let is_inside = dir.ancestors().any(|above| identity(above) == identity(source));
    ensure!(!is_inside, "it is inside {}; choose a directory outside", source.display());
    // An unmount goes by the path, so the lower of two mounts would end the upper.
    ensure!(!has_own_mount(&dir)?, "Sheaf is mounted there already");
    Ok(dir)
}

fn has_own_mount(dir: &Path) -> io::Result<bool> {
    let device = dir.metadata()?.dev();
    let device = format!("{}:{}", libc::major(device), libc::minor(device));
    let mounts = std::fs::read("/proc/self/mountinfo")?;
    let is_own = |line: &str| {
        line.split(' ').nth(2) == Some(&device)
            && line.rsplit(' ').nth(1) == Some("sheaf")
            && line.contains(" - fuse")
    };
    Ok(String::from_utf8_lossy(&mounts).lines().any(is_own))
}

fn config() -> Config {
    use MountOption::{FSName, NoDev, NoSuid, RO, Subtype};
    let mut config = Config::default();
    config.mount_options = vec![RO, NoDev, NoSuid, FSName("sheaf".into()), Subtype("sheaf".into())];
    config
}
