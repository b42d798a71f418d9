//! What the tests of a folder share: ways to fill one, to stop a job in it, and to see all of it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf::Format;
use sheaf_core::Outcome;
use sheaf_core::folder::ROT_NOTE;

use crate::c_program::link;
use crate::folder::FORMATS;
use crate::image::{Image, piece, whole};
use crate::rig::*;

pub const SIZE: u64 = 3 * MIB;

/// Runs `test` for both formats at once, since most of its time is spent waiting.
pub fn in_both_formats(test: impl Fn(Format) + Sync) {
    let test = &test;
    std::thread::scope(|scope| FORMATS.map(|format| drop(scope.spawn(move || test(format)))));
}

/// Runs a line of shell in the rig's directory.
#[track_caller]
pub fn shell(rig: &Rig, line: &str) -> String {
    succeeds(Command::new("sh").args(["-ec", line]).current_dir(rig.dir()))
}

/// Saves checkpoint `number` of `f`, which inherits nearly all of `before`.
#[track_caller]
pub fn update(rig: &Rig, before: &Image, number: u64) -> Image {
    let layout = vec![vec![piece(number * 10_000, 5_000)]];
    rig.save("f", number, before.size, &layout).unwrap();
    before.updated(number, before.size, &layout)
}

/// Saves checkpoints 10 and 30 of `f` in full, and 20 as an update. The rig must keep three.
pub fn save_three(rig: &Rig) -> [Image; 3] {
    let first = rig.save_whole("f", 10, SIZE);
    let second = update(rig, &first, 20);
    [first, second, rig.save_whole("f", 30, SIZE)]
}

/// Reads all of `image` by its number, in a job of one rank.
pub fn load_numbered(rig: &Rig, image: &Image) -> Outcome {
    rig.load("f", Some(image.number), &whole(image.size, 1), image)
}

/// The numbers that `sheaf ls` shows of `f`.
pub fn kept_numbers(rig: &Rig) -> Vec<u64> {
    let listing = rig.json("ls f");
    let checkpoints = listing["files"][0]["checkpoints"].as_array().unwrap();
    checkpoints.iter().map(|it| it["number"].as_u64().unwrap()).collect()
}

/// A new folder that has the options of `rig`'s, and what `cp -a` makes of its contents.
pub fn copy_of(rig: &Rig) -> Rig {
    let copy = empty_like(rig);
    shell(&copy, &format!("cp -a {}/. store", rig.store().display()));
    copy
}

/// A new folder that has the options of `rig`'s.
pub fn empty_like(rig: &Rig) -> Rig {
    let Rig::Folder(_, options) = rig else { panic!("a cluster is no folder") };
    Rig::folder_keeping(options.format, options.keep.map_or(0, u32::from))
}

pub fn flip_bit(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// As [`flip_bit`], as a disk does it: the file's time stays. An edit would make a flat file its user's.
pub fn rot(path: &Path, offset: u64) {
    let modified = path.metadata().unwrap().modified().unwrap();
    flip_bit(path, offset);
    File::open(path).unwrap().set_modified(modified).unwrap();
}

/// All that would show a change to a file or a directory. Reading changes only its access time.
#[derive(Debug, PartialEq, Eq)]
pub struct FileStatus {
    inode: u64,
    size: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

/// The status of `dir` and of everything below it, by its path from `dir`. No link is followed.
pub fn snapshot(dir: &Path) -> BTreeMap<PathBuf, FileStatus> {
    let mut all = BTreeMap::new();
    let mut unvisited = vec![dir.to_owned()];
    while let Some(path) = unvisited.pop() {
        let found = path.symlink_metadata().unwrap();
        if found.is_dir() {
            unvisited.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        }
        let status = FileStatus {
            inode: found.ino(),
            size: found.len(),
            modified: (found.mtime(), found.mtime_nsec()),
            changed: (found.ctime(), found.ctime_nsec()),
        };
        all.insert(path.strip_prefix(dir).unwrap().to_owned(), status);
    }
    all
}

/// Does `work`, which must change nothing in `dir`.
#[track_caller]
pub fn leaving_alone<T>(dir: &Path, work: impl FnOnce() -> T) -> T {
    let before = snapshot(dir);
    let result = work();
    assert_same(dir, &before, &snapshot(dir));
    result
}

/// As [`leaving_alone`], but `work` may add a note of rot to each of the `damaged` directories in `dir`.
#[track_caller]
pub fn only_noting_rot(dir: &Path, damaged: &[PathBuf], work: impl FnOnce()) {
    let before = snapshot(dir);
    work();
    let mut after = snapshot(dir);
    for checkpoint in damaged {
        let start = checkpoint.join(ROT_NOTE).display().to_string();
        let count = after.len();
        after.retain(|path, found| !path.to_string_lossy().starts_with(&start) || found.size > 1);
        if after.len() + 1 == count {
            let inode = after[checkpoint].inode;
            after.insert(checkpoint.clone(), FileStatus { inode, ..before[checkpoint] });
        }
    }
    assert_same(dir, &before, &after);
}

#[track_caller]
fn assert_same(
    dir: &Path,
    before: &BTreeMap<PathBuf, FileStatus>,
    after: &BTreeMap<PathBuf, FileStatus>,
) {
    let differs = |path: &&PathBuf| before.get(*path) != after.get(*path);
    let changed = Vec::from_iter(before.keys().chain(after.keys()).filter(differs));
    assert!(changed.is_empty(), "these have changed in {}: {changed:?}", dir.display());
}

/// `restarting.c` as a job of one rank. It restarts from `f`, and saves the next checkpoint.
pub struct Restart(Command);

impl Restart {
    /// What it saves.
    pub const SIZE: u64 = 12 << 20;

    pub fn new(rig: &Rig) -> Self {
        if !rig.dir().join("program").exists() {
            link(rig, "testing/e2e/restarting.c");
        }
        let mut rank = Command::new("sh");
        rank.current_dir(rig.dir()).stdout(Stdio::piped());
        rank.envs(rig.location().to_variables()).env("SHEAF_TRAPS", rig.dir());
        rank.envs([("SHEAF_JOB", "j"), ("SHEAF_RANK", "0"), ("SHEAF_SIZE", "1")]);
        Self(rank)
    }

    /// The checkpoint that it saves under this `number`.
    pub fn image(number: u64) -> Image {
        Image { number, size: Self::SIZE, bytes: vec![number as u8; Self::SIZE as usize] }
    }

    pub fn env(mut self, name: &str, value: impl AsRef<std::ffi::OsStr>) -> Self {
        self.0.env(name, value);
        self
    }

    /// The line that it prints.
    #[track_caller]
    pub fn run(mut self) -> String {
        succeeds(self.0.args(["-c", "exec ./program"])).trim_end().to_owned()
    }

    /// Lets it only read, and gives its line and its warnings.
    #[track_caller]
    pub fn only_read(self) -> String {
        let mut reader = self.env("ONLY_READ", "1").env("SHEAF_LOG", "warn");
        succeeds(reader.0.args(["-c", "exec ./program 2>&1"]))
    }

    /// Starts it, and waits until it has stopped at `step`.
    pub fn stopped_at(mut self, step: &str) -> Stopped {
        let script = format!("echo stop > $$.{step}; exec ./program");
        let mut rank = self.0.args(["-c", &script]).spawn().unwrap();
        eventually(&format!("the rank has stopped at {step}"), || {
            if let Some(status) = rank.try_wait().unwrap() {
                let said = std::io::read_to_string(rank.stdout.take().unwrap()).unwrap();
                panic!("the rank has ended before {step}, with {status}: {said}");
            }
            is_paused(&rank)
        });
        Stopped(rank)
    }
}

/// A [`Restart`] that has stopped. It is killed if it is dropped.
pub struct Stopped(Child);

impl Stopped {
    fn wake(&self) {
        kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGCONT).unwrap();
    }

    /// Lets it go on until it next reaches `step`.
    pub fn run_to(&self, rig: &Rig, step: &str) {
        let trap = rig.dir().join(format!("{}.{step}", self.0.id()));
        fs::write(&trap, "stop").unwrap();
        self.wake();
        eventually("the rank has stopped again", || !trap.exists() && is_paused(&self.0));
    }

    /// Lets it go on, and gives the line that it prints.
    pub fn resume(mut self) -> String {
        self.wake();
        eventually("the rank has ended", || self.0.try_wait().unwrap().is_some());
        std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap().trim_end().to_owned()
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
