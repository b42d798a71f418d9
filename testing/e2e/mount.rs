//! `sheaf mount`. These need `/dev/fuse`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use fastrand::Rng;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_local::ClusterShape;
use tempfile::TempDir;

use crate::image::{Image, content, dealt, overlapping, piece, same_bytes, scattered, whole};
use crate::rig::*;

/// A running `sheaf mount`, which is killed and unmounted when this is dropped.
pub struct Mount {
    pub process: Child,
    dir: TempDir,
}

impl Mount {
    pub fn new(rig: &Rig) -> Self {
        Self::start(rig.sheaf("mount"))
    }

    /// `command` lacks only the directory.
    pub fn start(mut command: Command) -> Self {
        let dir = TempDir::with_prefix("sheaf-mount-").unwrap();
        let mut process = command.arg(dir.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let mount = Self { process, dir };
        mentions(&line, &["Mounted on"]);
        mount
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn open(&self, name: &str) -> File {
        File::open(self.path(name)).unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.id().cast_signed()), signal).unwrap();
    }

    fn is_mounted(&self) -> bool {
        fs::read_to_string("/proc/mounts").unwrap().contains(self.dir.path().to_str().unwrap())
    }

    pub fn list(&self, directory: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(directory)).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    fn peak_memory(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let figure = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
        figure.unwrap().parse::<u64>().unwrap() * 1024
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
        unmount(self.dir.path()).output().ok();
    }
}

fn unmount(dir: &Path) -> Command {
    let mut command = Command::new("fusermount3");
    command.arg("-uz").arg(dir);
    command
}

/// The bytes of `file` from `start` to `end` must be those of `image`.
#[track_caller]
pub fn expect_range(file: &File, image: &Image, start: u64, end: u64) {
    let mut found = vec![0xA5; (end - start) as usize];
    file.read_exact_at(&mut found, start).unwrap();
    same_bytes(&found, &image.bytes[start as usize..end as usize]);
}

#[test]
pub fn files_appear_under_their_names_as_they_are_saved_and_removed() {
    let rig = Rig::new();
    let mount = Mount::new(&rig);
    assert!(mount.list("").is_empty() && !mount.path("run/1/ice").exists());
    for (name, size) in [("run/1/ice", 70_000), ("run/sea", 5), ("empty", 0)] {
        let image = rig.save_whole(name, 3, size);
        same_bytes(&fs::read(mount.path(name)).unwrap(), &image.bytes);
    }
    assert_eq!([mount.list(""), mount.list("run")], [["empty", "run"], ["1", "sea"]]);
    let show = "import os, sys; print(os.getxattr(sys.argv[1], 'user.sheaf.checkpoint'))";
    let number = succeeds(Command::new("python3").args(["-c", show]).arg(mount.path("empty")));
    assert_eq!(number, "b'3'\n");

    let changes = [fs::write(mount.path("empty"), "x"), fs::remove_file(mount.path("empty"))];
    assert_eq!(changes.map(|it| it.unwrap_err().kind()), [ErrorKind::ReadOnlyFilesystem; 2]);
    succeeds(&mut rig.sheaf("rm run/1/ice"));
    assert!(!mount.path("run/1/ice").exists());
    assert_eq!(mount.list("run"), ["sea"]);
}

#[test]
pub fn an_open_file_stays_its_checkpoint_until_it_is_closed() {
    let (rig, size) = (Rig::new(), 60 * MIB);
    let (first, mount) = (rig.save_whole("f", 1, size), Mount::new(&rig));
    let (old, closed_early) = (mount.open("f"), mount.open("f"));
    expect_range(&old, &first, 0, 10_000);
    drop(closed_early);
    for number in 2..=4 {
        let newer = rig.save_whole("f", number, size);
        same_bytes(&fs::read(mount.path("f")).unwrap(), &newer.bytes);
    }
    succeeds(&mut rig.sheaf("rm f"));
    // The same number again, with other bytes, of which none is in the first checkpoint's cache.
    let layout = vec![vec![piece(5_000, 1_000)]];
    rig.save("f", 1, size, &layout).unwrap();
    same_bytes(
        &fs::read(mount.path("f")).unwrap(),
        &Image::default().updated(1, size, &layout).bytes,
    );
    eventually("all the others were reclaimed", || rig.stored_bytes() < size * 3 / 2);

    assert_eq!(old.metadata().unwrap().len(), size);
    expect_range(&old, &first, 0, size);
    drop(old);
    eventually("the first was reclaimed too", || rig.stored_bytes() < size / 4);
}

/// Each checkpoint's size tells its number. With only one kept, many expire as they are opened.
#[test]
pub fn readers_get_whole_checkpoints_that_are_new_enough_while_a_job_saves() {
    const LAST: u64 = 100;
    const SIZE: u64 = 300_000;
    let (rig, saved) =
        (Rig::shaped(ClusterShape { keep: 1, ..ClusterShape::default() }), AtomicU64::new(1));
    rig.save_whole("f", 1, SIZE + 1);
    let mount = Mount::new(&rig);
    let read_on = || {
        while let earliest @ ..LAST = saved.load(SeqCst) {
            let found = fs::read(mount.path("f")).unwrap();
            let number = found.len() as u64 - SIZE;
            assert!(number >= earliest, "{number} was read after {earliest} had been saved");
            same_bytes(&found, &content(number, &[piece(0, found.len() as u64)]));
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(read_on)));
        let outcomes = rig.job(1, |job, _| {
            (2..=LAST).try_for_each(|number| {
                write(job, "f", number, SIZE + number, &[piece(0, SIZE + number)])?;
                saved.store(number, SeqCst);
                Ok::<_, sheaf::SheafError>(())
            })
        });
        saved.store(LAST, SeqCst);
        agreed(outcomes).unwrap();
    });
}

#[test]
pub fn any_range_of_a_gathered_and_layered_checkpoint_is_read() {
    let (rig, size) =
        (Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() }), 90 * MIB + 11);
    let (mount, mut rng, mut image) = (Mount::new(&rig), Rng::with_seed(1), Image::default());
    for (number, layout) in
        (1..).zip([dealt(size, 6, 8200), scattered(&mut rng, size, 5, 99_999, 0.1)])
    {
        rig.save("f", number, size, &layout).unwrap();
        image = image.updated(number, size, &layout);
        let file = mount.open("f");
        for piece in overlapping(&mut rng, size, 4).concat() {
            expect_range(&file, &image, piece.offset, piece.offset + piece.length);
        }
        same_bytes(&fs::read(mount.path("f")).unwrap(), &image.bytes);
    }
}

#[test]
pub fn a_terabyte_of_holes_is_copied_as_holes() {
    let (rig, size) = (Rig::new(), 1 << 40);
    let pieces = [piece(10_000, 3 * MIB), piece(size / 2 + 1, 1), piece(size - 700_000, 9_000)];
    rig.save("f", 1, size, &vec![pieces.to_vec()]).unwrap();
    // This one declares nothing, and inherits all.
    rig.save("f", 2, size, &vec![vec![]]).unwrap();
    let (mount, copy) = (Mount::new(&rig), rig.dir().join("copy"));
    succeeds(Command::new("timeout").args(["100", "cp"]).arg(mount.path("f")).arg(&copy));

    let copy = File::open(copy).unwrap();
    assert_eq!(copy.metadata().unwrap().len(), size);
    assert!(copy.metadata().unwrap().blocks() * 512 < 8 * MIB);
    for piece in pieces {
        let mut found = vec![1; piece.length as usize + 2];
        copy.read_exact_at(&mut found, piece.offset - 1).unwrap();
        same_bytes(&found, &[vec![0], content(1, &[piece]), vec![0]].concat());
    }
}

#[test]
pub fn ncdump_and_h5dump_show_what_they_show_of_an_ordinary_file() {
    let (rig, cells) = (Rig::new(), Vec::from_iter((0..300_000).map(|cell| cell.to_string())));
    let variables = "dimensions: time = unlimited, x = 1000; variables: int64 t(time, x);";
    let text = format!("netcdf f {{ {variables} data: t = {}; }}", cells.join(", "));
    fs::write(rig.dir().join("f.cdl"), text).unwrap();
    let mount = Mount::new(&rig);
    let run =
        |dir: &Path, line: &str| succeeds(Command::new("sh").args(["-c", line]).current_dir(dir));
    for (kind, tools) in [("cdf5", "ncdump -k f; ncdump f"), ("nc4", "ncdump f && h5dump f")] {
        run(rig.dir(), &format!("ncgen -k {kind} -o f f.cdl"));
        succeeds(&mut rig.sheaf("import f f"));
        let shown = run(&mount.path(""), tools);
        assert!(shown.contains("299999") && shown == run(rig.dir(), tools));
    }
}

#[test]
fn the_largest_file_is_read_at_its_end_under_an_absolute_name() {
    let (rig, size) = (Rig::new(), 1 << 60);
    let last = piece(size - 100, 100);
    rig.save("/scratch//f", 1, size, &vec![vec![last]]).unwrap();
    let (mount, mut found) = (Mount::new(&rig), [1; 300]);
    assert_eq!(mount.open("scratch/f").read_at(&mut found, size - 200).unwrap(), 200);
    same_bytes(&found[..200], &[vec![0; 100], content(1, &[last])].concat());
}

#[test]
fn many_readers_stay_within_its_memory() {
    let (rig, size) = (Rig::new(), 64 * MIB);
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
    names.iter().for_each(|name| _ = rig.save(name, 1, size, &whole(size, 2)).unwrap());
    let (mount, expected) = (&Mount::new(&rig), &content(1, &[piece(0, size)]));
    thread::scope(|scope| {
        for name in names {
            scope.spawn(move || same_bytes(&fs::read(mount.path(name)).unwrap(), expected));
        }
    });
    assert!(mount.peak_memory() < 256_000_000, "{}", mount.peak_memory());
}

#[test]
pub fn a_signal_unmounts_it_and_frees_what_was_open() {
    let rig = Rig::new();
    for signal in [Some(Signal::SIGTERM), Some(Signal::SIGINT), None] {
        rig.save_whole("f", 1, 30 * MIB);
        let mut mount = Mount::new(&rig);
        let open = Some(mount.open("f")).filter(|_| signal.is_some());
        succeeds(&mut rig.sheaf("rm f"));
        match signal {
            Some(signal) => mount.signal(signal),
            None => drop(succeeds(&mut unmount(mount.dir.path()))),
        }
        assert!(mount.process.wait().unwrap().success());
        assert!(!mount.is_mounted());
        assert!(open.is_none_or(|mut file| file.read(&mut [0]).is_err()));
        eventually("its space was freed", || rig.stored_bytes() < 8 * MIB);
    }
}

#[test]
fn a_directory_that_will_not_do_is_refused_with_advice() {
    let rig = Rig::new();
    mentions(&fails(&mut rig.sheaf("mount absent")), &["cannot mount on absent"]);
    mentions(&fails(&mut rig.sheaf("mount .")), &["would hide"]);
    let mut killed = Mount::new(&rig);
    killed.process.kill().and_then(|()| killed.process.wait()).unwrap();
    mentions(&fails(rig.sheaf("mount").arg(killed.dir.path())), &["fusermount3 -u"]);
}
