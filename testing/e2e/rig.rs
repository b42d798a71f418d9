//! A cluster or a folder to test against, and jobs and commands that use it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::num::NonZero;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::Value;
use sheaf::{FolderOptions, Format, Job, Location, Piece};
use sheaf_core::{Checkpoint, Outcome, SheafError, Status};
use sheaf_local::{ClusterShape, LocalCluster, NodeRanks, Process, Role, TemporaryCluster};
use tempfile::TempDir;

use crate::file_system;
use crate::image::{Image, Layout, content, same_bytes, whole};

pub const SHEAF: &str = env!("CARGO_BIN_EXE_sheaf");
pub const SCRATCH: &str = env!("CARGO_TARGET_TMPDIR");
pub const MIB: u64 = 1 << 20;
/// Only there so that a test which would hang fails instead.
const TIMEOUT: Duration = Duration::from_secs(180);
const MOST_NODES: u32 = 3;

thread_local! {
    /// Set by a test that is run again in a folder. See [`crate::backends`].
    pub static FORMAT: Cell<Option<Format>> = const { Cell::new(None) };
}

pub enum Rig {
    Cluster(Box<TemporaryCluster>),
    /// A directory to work in, and the options of its `store`.
    Folder(TempDir, FolderOptions),
}

/// A test that fails keeps its processes' logs.
impl Drop for Rig {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        let kept = Path::new(SCRATCH).with_file_name("test-logs/end-to-end");
        let kept = kept.join(self.dir().file_name().unwrap_or_default());
        fs::create_dir_all(&kept).ok();
        for log in fs::read_dir(self.dir().join("log")).into_iter().flatten().flatten() {
            fs::copy(log.path(), kept.join(log.file_name())).ok();
        }
        eprintln!("the logs are in {}", kept.display());
    }
}

impl Rig {
    pub fn new() -> Self {
        Self::shaped(ClusterShape::default())
    }

    pub fn shaped(shape: ClusterShape) -> Self {
        match FORMAT.get() {
            Some(format) => Self::folder_keeping(format, shape.keep),
            None => {
                let cluster = TemporaryCluster::start(SCRATCH.as_ref(), SHEAF.as_ref(), shape);
                Self::Cluster(Box::new(cluster.unwrap()))
            }
        }
    }

    pub fn folder_keeping(format: Format, keep: u32) -> Self {
        Self::folder_in(&file_system::scratch(), format, keep)
    }

    pub fn folder_in(parent: &Path, format: Format, keep: u32) -> Self {
        let dir = TempDir::with_prefix_in("sheaf-", parent).unwrap();
        ["store", "log"].into_iter().for_each(|it| fs::create_dir(dir.path().join(it)).unwrap());
        Self::Folder(dir, FolderOptions { format, keep: NonZero::new(keep), ..Default::default() })
    }

    /// Where commands work.
    pub fn dir(&self) -> &Path {
        match self {
            Self::Cluster(cluster) => cluster.dir(),
            Self::Folder(dir, _) => dir.path(),
        }
    }

    /// The folder that is saved to.
    pub fn store(&self) -> PathBuf {
        self.dir().join("store")
    }

    pub fn location(&self) -> Location {
        match self {
            Self::Cluster(cluster) => cluster.site().location(),
            Self::Folder(_, options) => Location::Folder(self.store(), *options, None),
        }
    }

    /// A job of `ranks` ranks, with a fresh name.
    pub fn share(&self, ranks: usize) -> NodeRanks {
        NodeRanks::whole(self.location(), ranks as u32, MOST_NODES.min(ranks as u32))
    }

    /// Runs a job whose ranks are threads.
    pub fn job<T: Send>(&self, ranks: usize, part: impl Fn(&mut Job, usize) -> T + Sync) -> Vec<T> {
        play(&self.share(ranks), part)
    }

    /// Saves [`content`] in a job of its own.
    pub fn save(&self, file: &str, number: u64, size: u64, layout: &Layout) -> Outcome {
        agreed(self.job(layout.len(), |job, rank| write(job, file, number, size, &layout[rank])))
    }

    /// Saves a whole file, and gives the image that it should have.
    pub fn save_whole(&self, file: &str, number: u64, size: u64) -> Image {
        let layout = whole(size, 4);
        self.save(file, number, size, &layout).unwrap();
        Image::default().updated(number, size, &layout)
    }

    /// Reads in a job of its own. If that succeeds, every byte must be that of `image`.
    pub fn load(&self, file: &str, number: Option<u64>, layout: &Layout, image: &Image) -> Outcome {
        agreed(self.job(layout.len(), |job, rank| image.check(job, file, number, &layout[rank])))
    }

    /// The newest checkpoint must be exactly `image`.
    #[track_caller]
    pub fn expect(&self, file: &str, image: &Image) {
        let report = self.load(file, None, &whole(image.size, 5), image).unwrap();
        assert_eq!((report.checkpoint, report.file_size), (Checkpoint(image.number), image.size));
        if let Self::Folder(_, FolderOptions { format: Format::Flat, .. }) = self {
            file_system::outwait_caches();
            same_bytes(&fs::read(self.store().join(file)).unwrap(), &image.bytes);
        }
    }

    /// The command, told of this cluster, and working in its folder.
    pub fn sheaf(&self, arguments: &str) -> Command {
        let mut command = sheaf(self.dir(), arguments);
        command.envs(self.location().to_variables());
        if matches!(self, Self::Folder(..)) {
            command.env("SHEAF_INTERFACE", "lo");
        }
        command
    }

    /// As [`Self::sheaf`], on so many `ranks` of two nodes.
    pub fn launched(&self, ranks: u32, arguments: &str) -> Command {
        self.sheaf(&format!("run -n {ranks} --nodes 2 -- {SHEAF} {arguments}"))
    }

    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&succeeds(self.sheaf(arguments).arg("--json"))).unwrap()
    }

    pub fn degraded_bytes(&self) -> u64 {
        self.json("status")["degraded_bytes"].as_u64().unwrap()
    }

    pub fn folder(&self, process: Process) -> PathBuf {
        process.dir(self.site()).unwrap()
    }

    /// Kills a process, and removes its disk.
    pub fn destroy(&self, process: Process) {
        self.kill(process).unwrap();
        fs::remove_dir_all(self.folder(process)).unwrap();
    }

    /// The files that a server has.
    pub fn files_of(&self, server: Process) -> impl Iterator<Item = PathBuf> + use<> {
        fs::read_dir(self.folder(server)).unwrap().map(|entry| entry.unwrap().path())
    }

    /// The space that the servers' files or the folder take, according to the file system.
    pub fn stored_bytes(&self) -> u64 {
        if matches!(self, Self::Folder(..)) {
            let files = files_under(&self.store()).into_iter().flat_map(|file| file.metadata());
            let blocks: BTreeMap<_, _> = files.map(|file| (file.ino(), file.blocks())).collect();
            return blocks.values().sum::<u64>() * 512;
        }
        let servers = self.processes().into_iter().filter(|process| process.role == Role::Server);
        let files = servers.flat_map(|server| self.files_of(server));
        files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
    }
}

impl Deref for Rig {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        let Self::Cluster(cluster) = self else { panic!("a folder has no cluster") };
        cluster
    }
}

/// Every file in `dir` and below, as far as they are not removed meanwhile.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Has every rank join, play its part and leave.
pub fn play<T: Send>(share: &NodeRanks, part: impl Fn(&mut Job, usize) -> T + Sync) -> Vec<T> {
    let first_client = fastrand::usize(..file_system::COUNT);
    share.in_threads(|settings| {
        let settings = file_system::through_own_client(settings, first_client);
        let mut job = Job::join_with(&settings).unwrap();
        let played = part(&mut job, settings.rank.0 as usize);
        job.leave().unwrap();
        played
    })
}

/// One rank's part in saving [`content`].
pub fn write(job: &mut Job, file: &str, number: u64, size: u64, pieces: &[Piece]) -> Outcome {
    job.write_all(file, Checkpoint(number), size, pieces, &content(number, pieces))
}

/// What all ranks got, which must be the same.
#[track_caller]
pub fn agreed<T: PartialEq + Debug>(mut each: Vec<T>) -> T {
    assert!(each.iter().all(|one| *one == each[0]), "the ranks disagree: {each:#?}");
    each.remove(0)
}

/// The message of a failure, which must have this status.
#[track_caller]
pub fn refused<T: Debug>(outcome: Result<T, SheafError>, status: Status) -> String {
    let error = outcome.unwrap_err();
    assert_eq!(error.status, status, "{error}");
    error.message
}

#[track_caller]
pub fn mentions(text: &str, words: &[&str]) {
    assert!(words.iter().all(|word| text.contains(word)), "not all of {words:?} are in: {text}");
}

/// The command, working in `dir`, and knowing of no cluster.
pub fn sheaf(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(SHEAF);
    command.args(arguments.split_whitespace()).current_dir(dir).stdin(Stdio::null());
    command.env_remove("SHEAF_CLUSTER").env_remove("SHEAF_STORE").env_remove("SHEAF_JOB");
    command
}

/// What a command that must succeed prints on stdout.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// What a command that must fail, and not by crashing, prints on stderr.
#[track_caller]
pub fn fails(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{command:?}: {output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < TIMEOUT, "it never happened that {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Whether a signal, such as a trap's, has stopped `child`.
pub fn is_paused(child: &Child) -> bool {
    fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap().contains(") T ")
}

/// Runs the calling test again, as far as `body`, in namespaces of its own: of users, mounts and
/// processes, and those that `more` asks `unshare` for. That needs no privilege, and leaves no mount
/// and no process behind.
pub fn in_own_namespaces(more: &str, body: impl FnOnce()) {
    const INSIDE: &str = "SHEAF_TEST_IN_NAMESPACES";
    /// Only there so that a test which would hang fails instead.
    const TIME_LIMIT: &str = "timeout --signal KILL 300";
    const UNSHARE: &str = "unshare --map-root-user --mount-proc --pid --fork --kill-child";
    if std::env::var_os(INSIDE).is_some() {
        return body();
    }
    let mut command = Command::new("sh");
    command.args(["-c", &format!("exec {TIME_LIMIT} {UNSHARE} {more} \"$0\" --exact \"$1\"")]);
    command.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
    mentions(&succeeds(command.env(INSIDE, "1")), &["1 passed"]);
}
