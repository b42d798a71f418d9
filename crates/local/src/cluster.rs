//! The folder of a cluster on this machine: making it, changing it, and stopping what runs in it.
//!
//! The cluster file appears last, and at once, so a folder that has one has a formatted catalog.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sheaf_core::Cluster;
use sheaf_core::catalog_log::Policy;
use sheaf_core::cluster::CatalogKind;
use sheaf_core::folder::CHECKPOINTS_SUFFIX;
pub use sheaf_net::os::CLUSTER_FILE;
use sheaf_net::os::{Keys, Site};

use crate::{ClusterShape, Instance, Process, ProcessState, Role, own_folder};

const LOCK_FILE: &str = "lock";

type Launcher = Arc<dyn Fn(Process) -> Command + Send + Sync>;

/// A cluster whose processes run on this machine. Dropping this stops nothing.
#[derive(Clone)]
pub struct LocalCluster {
    site: Site,
    pub(crate) launcher: Launcher,
}

impl LocalCluster {
    /// The cluster in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self::at(Site::load(&dir.join(CLUSTER_FILE))?))
    }

    /// The cluster that `site` describes. Its processes will run this very program.
    pub fn at(site: Site) -> Self {
        let program = std::env::current_exe().unwrap_or_else(|_| "sheaf".into());
        Self { site, launcher: Arc::new(move |_| Command::new(&program)) }
    }

    /// The cluster in `dir`. If there is none, it is first made as `describe` says, but not started.
    pub fn open_or_make(dir: &Path, describe: impl FnOnce() -> Result<Cluster>) -> Result<Self> {
        own_folder::make(dir)?;
        let is_new = || !dir.join(CLUSTER_FILE).exists();
        // This comes before the lock's file is made, so that a refusal leaves the folder empty.
        let described = is_new().then(describe).transpose()?;
        described.iter().try_for_each(require_programs)?;
        let _lock = lock(dir)?;
        if let Some(cluster) = described.filter(|_| is_new()) {
            write_site(dir, &cluster, |site| {
                let mut members = site.cluster.catalog.members.iter();
                Ok(members.try_for_each(|member| sheaf_catalog::format(site, member.id))?)
            })?;
        }
        Self::open(dir)
    }

    /// Starts each process with what `launcher` gives: a command that is, or ends in an `exec` of,
    /// the `sheaf` program. The role's arguments are added to it.
    pub fn launching_with(
        self,
        launcher: impl Fn(Process) -> Command + Send + Sync + 'static,
    ) -> Self {
        Self { launcher: Arc::new(launcher), ..self }
    }

    /// Its cluster file and key.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// Its folder, as an absolute path.
    pub fn dir(&self) -> &Path {
        self.site.path.parent().expect("a file is in a folder")
    }

    /// All its processes, running or not.
    pub fn processes(&self) -> Vec<Process> {
        Process::all(&self.site.cluster)
    }

    /// Where a process's output goes.
    pub fn log_file(&self, process: Process) -> PathBuf {
        self.dir().join(format!("log/{process}.log"))
    }

    pub(crate) fn pid_file(&self, process: Process) -> PathBuf {
        self.dir().join(format!("run/{process}.pid"))
    }

    /// The current instance of a process that is running or paused.
    pub fn instance(&self, process: Process) -> Option<Instance> {
        let started = self.started(process)?;
        Some(if process.role == Role::Catalog { started.worker() } else { started })
    }

    /// The process that was started for `process`, unless it is dead.
    pub(crate) fn started(&self, process: Process) -> Option<Instance> {
        Instance::started_in(self.dir(), &self.pid_file(process))
            .filter(|instance| instance.state() != ProcessState::Dead)
    }

    /// Kills a process, and waits until it is dead.
    pub fn kill(&self, process: Process) -> Result<()> {
        Instance::end_all(self.started(process).as_slice())
    }

    /// Stops whatever was started in `dir`, even if its cluster file or key is gone, and says how
    /// many processes that was. The data stays.
    pub fn down(dir: &Path) -> Result<usize> {
        fs::read_dir(dir).with_context(|| format!("cannot use the folder {}", dir.display()))?;
        // A folder that holds no cluster gets no lock file.
        let _lock = dir.join(LOCK_FILE).exists().then(|| lock(dir)).transpose()?;
        let pid_files = fs::read_dir(dir.join("run")).into_iter().flatten().flatten();
        let mut instances: Vec<_> =
            pid_files.filter_map(|file| Instance::started_in(dir, &file.path())).collect();
        instances.retain(|instance| instance.state() != ProcessState::Dead);
        Instance::end_all(&instances)?;
        // A cleaner of old files may have taken their pid files.
        let unrecorded = Instance::logging_in(dir)?;
        Instance::end_all(&unrecorded)?;
        Ok(instances.len() + unrecorded.len())
    }

    /// Gives the cluster another shape, or says why that cannot be done.
    ///
    /// Servers read `model` when they start. The `keep` that counts is the catalog's.
    pub fn reshape(&mut self, wanted: ClusterShape) -> Result<()> {
        let _lock = lock(self.dir())?;
        let shape = ClusterShape::of(&self.site.cluster);
        if wanted == shape {
            return Ok(());
        }
        wanted.check()?;
        let ClusterShape { model, keep, .. } = wanted;
        ensure!(
            wanted.parity == shape.parity,
            "this cluster's file has parity {}, and `--parity` counts only for a new cluster. {}",
            shape.parity,
            Policy::HOW_TO_CHANGE_PARITY,
        );
        ensure!(
            wanted == ClusterShape { model, keep, ..shape },
            "this cluster was made with {} servers, {} aggregators and an {} catalog. \
             Leave those options out, or edit {}",
            shape.servers,
            shape.aggregators,
            format!("{:?}", shape.catalog).to_lowercase(),
            self.site.path.display(),
        );
        ensure!(
            model == shape.model
                || self.processes().iter().all(|one| self.instance(*one).is_none()),
            "the model cannot change while the cluster runs: first run `sheaf down`"
        );
        let cluster = Cluster { model, keep, ..Cluster::clone(&self.site.cluster) };
        publish(self.dir(), &cluster, |_| Ok(()))?;
        self.site.cluster = Arc::new(cluster);
        Ok(())
    }
}

/// Writes a new key into `dir`, and then, once `prepare` has succeeded, the cluster file.
pub fn write_site(
    dir: &Path,
    cluster: &Cluster,
    prepare: impl FnOnce(&Site) -> Result<()>,
) -> Result<()> {
    Cluster::parse(&cluster.to_toml())?;
    let secret = dir.join("secret");
    ensure!(
        !secret.exists() && !dir.join(CLUSTER_FILE).exists(),
        "{} holds a cluster, or the remains of one. Choose another folder, or remove this one",
        dir.display()
    );
    let is_stores =
        |entry: fs::DirEntry| entry.file_name().to_string_lossy().ends_with(CHECKPOINTS_SUFFIX);
    ensure!(
        !fs::read_dir(dir).into_iter().flatten().flatten().any(is_stores),
        "jobs have saved to {}, and could not read that in a cluster's folder. Choose another folder",
        dir.display()
    );
    // Only the key is private. Others must be able to reach the cluster file.
    fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    Keys::generate(&secret)
        .and_then(|()| sheaf_fs::sync_dir(&fs::File::open(&secret)?))
        .with_context(|| format!("cannot write {}", secret.display()))?;
    publish(dir, cluster, prepare)
}

fn publish(dir: &Path, cluster: &Cluster, prepare: impl FnOnce(&Site) -> Result<()>) -> Result<()> {
    let draft = dir.join(CLUSTER_FILE).with_extension("draft");
    // What has that name may be a link.
    fs::remove_file(&draft).ok();
    let mut file = File::create_new(&draft)?;
    file.write_all(cluster.to_toml().as_bytes())?;
    file.sync_all()?;
    prepare(&Site::load(&draft)?)?;
    fs::rename(draft, dir.join(CLUSTER_FILE))?;
    sheaf_fs::sync_dir(&File::open(dir)?)?;
    sync_ancestors(dir).with_context(|| format!("cannot make {} durable", dir.display()))
}

/// Makes the names that lead to `dir` durable, or a power cut could take the whole cluster. Any of
/// them may be new, whoever has made it.
fn sync_ancestors(dir: &Path) -> std::io::Result<()> {
    use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    for ancestor in dir.canonicalize()?.ancestors().skip(1) {
        match File::open(ancestor).and_then(|ancestor| sheaf_fs::sync_dir(&ancestor)) {
            // It is another's, or on a file system that has nothing to write.
            Err(why)
                if matches!(why.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem) => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Keeps out others who would make, start or stop the cluster, until it is dropped.
pub(crate) fn lock(dir: &Path) -> Result<File> {
    // Whoever can open a file can lock it. So this is not the folder, which others may list.
    let mut options = File::options();
    options.create(true).append(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let locked = options.open(dir.join(LOCK_FILE)).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot use the folder {}", dir.display()))
}

fn require_programs(cluster: &Cluster) -> Result<()> {
    if cluster.catalog.kind == CatalogKind::Etcd {
        let found = Command::new("etcd").arg("--version").output();
        found.context("etcd is not installed (on Debian: apt-get install etcd-server)")?;
    }
    Ok(())
}
