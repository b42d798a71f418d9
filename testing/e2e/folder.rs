//! What only a folder has: its two formats, its settings, and jobs that clear up after each other.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::{Child, Command};

use nix::unistd::Pid;
use serde_json::{Value, json};
use sheaf::{FolderOptions, Format, Job, Location};
use sheaf_core::Status;
use sheaf_local::{NodeRanks, Signal};

use crate::c_program::{link, refusing_library};
use crate::folder_tools::rot;
use crate::image::{Image, piece, same_bytes, whole};
use crate::rig::*;

pub const FORMATS: [Format; 2] = [Format::Segments, Format::Flat];
const SIZE: u64 = 32 * MIB;
/// What a folder takes beside its data.
const OVERHEAD: u64 = 2 * MIB;

pub fn rig(format: Format) -> Rig {
    Rig::folder_keeping(format, 0)
}

/// The largest file in the directory `checkpoint`, such as `f.sheaf/1`.
pub fn largest_file(rig: &Rig, checkpoint: &str) -> PathBuf {
    let files = files_under(&rig.store().join(checkpoint));
    files.into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

#[test]
fn a_job_leaves_only_what_is_kept() {
    for rig in FORMATS.map(rig) {
        for number in 1..=5 {
            rig.save_whole("f", number, SIZE);
        }
        let mut overlapping = whole(SIZE, 4);
        overlapping[3].push(piece(SIZE - 1, 1));
        refused(rig.save("f", 6, SIZE, &overlapping), Status::Invalid);
        let other = rig.save_whole("other", 1, MIB);
        assert!((2 * SIZE..2 * SIZE + MIB + OVERHEAD).contains(&rig.stored_bytes()));

        succeeds(&mut rig.sheaf("rm f"));
        assert!(rig.stored_bytes() < MIB + OVERHEAD && !rig.store().join("f").exists());
        rig.expect("other", &other);
    }
}

#[test]
fn a_file_remembers_its_format_and_how_many_to_keep() {
    let rig = Rig::folder_keeping(Format::Flat, 4);
    rig.save_whole("f", 1, MIB);
    let defaults = Location::Folder(rig.store(), FolderOptions::default(), None);
    for number in 2..=6 {
        let save = |job: &mut Job, _| write(job, "f", number, MIB, &[piece(0, MIB)]);
        agreed(play(&NodeRanks::whole(defaults.clone(), 1, 1), save)).unwrap();
    }
    rig.expect("f", &Image::default().updated(6, MIB, &whole(MIB, 1)));
    assert_eq!(rig.json("ls")["files"][0]["checkpoints"].as_array().unwrap().len(), 4);
}

#[test]
fn a_flat_file_is_replaced_and_not_changed_and_its_holes_stay_holes() {
    let (rig, name) = (rig(Format::Flat), "ocean/restart.bin");
    let first = rig.save_whole(name, 1, SIZE);
    let opened = File::open(rig.store().join(name)).unwrap();
    let layout = vec![vec![piece(5, 10)], vec![piece(1 << 36, 3)]];
    rig.save(name, 2, 1 << 37, &layout).unwrap();

    let mut bytes = vec![0; SIZE as usize];
    opened.read_exact_at(&mut bytes, 0).unwrap();
    same_bytes(&bytes, &first.bytes);
    let replaced = fs::metadata(rig.store().join(name)).unwrap();
    assert_eq!(replaced.len(), 1 << 37);
    assert!(replaced.blocks() * 512 < SIZE + MIB);
}

#[test]
fn the_arrays_of_a_flat_file_are_described_beside_it() {
    let rig = rig(Format::Flat);
    let path = rig.store().join("sea.sheaf.json");
    let arrays =
        || serde_json::from_slice::<Value>(&fs::read(&path).unwrap()).unwrap()["arrays"].take();
    link(&rig, "examples/arrays.c");
    succeeds(&mut rig.sheaf("run -n 4 --nodes 2 -- ./program"));
    let height = json!({ "dtype": "float64", "order": "C", "shape": [60, 100], "offset": 0 });
    assert_eq!(arrays()["height"], height);
    let step = arrays()["step"]["offset"].as_u64().unwrap() as usize;
    assert_eq!(fs::read(rig.store().join("sea")).unwrap()[step..], 3i64.to_ne_bytes());

    rig.save_whole("sea", 4, 100);
    assert_eq!(arrays(), json!({}));
    succeeds(&mut rig.sheaf("rm sea"));
    assert!(!path.exists());
}

#[test]
fn a_crash_just_after_a_flat_file_is_replaced_does_not_leave_the_old_arrays_beside_it() {
    let rig = rig(Format::Flat);
    link(&rig, "examples/arrays.c");
    succeeds(&mut rig.sheaf("run -n 2 -- ./program"));
    let list = || fs::read_to_string(rig.store().join("sea.sheaf.json")).unwrap_or_default();
    mentions(&list(), &["height"]);

    fs::write(rig.dir().join("plain"), "no arrays").unwrap();
    let mut import = rig.sheaf("import plain sea");
    import.env("LD_PRELOAD", refusing_library(&rig)).env("LAST_RENAME", "sea");
    assert_eq!(import.output().unwrap().status.code(), None, "it was not killed");
    assert_eq!(fs::read(rig.store().join("sea")).unwrap(), b"no arrays");
    assert!(!list().contains("height"), "{}", list());
}

#[test]
fn a_flat_file_needs_a_name_that_can_be_its_path() {
    let rig = rig(Format::Flat);
    rig.save_whole("a/b", 1, 10);
    for name in ["/etc/passwd", ".sheaf/x", "a", "a/b/c"] {
        refused(rig.save(name, 1, 10, &whole(10, 2)), Status::Invalid);
    }
    assert_eq!(rig.json("ls")["files"].as_array().unwrap().len(), 1);
}

#[test]
fn damage_is_never_read() {
    // A flat file that has been cut looks edited, and would be in the way of the next save.
    let cut = |path: PathBuf| {
        File::options().write(true).open(&path).unwrap().set_len(100).unwrap();
        fs::remove_file(path.ancestors().nth(3).unwrap().join("f")).ok();
    };
    let faults: [&dyn Fn(PathBuf); 3] = [&|path| rot(&path, 70_000), &cut, &|path| {
        files_under(path.parent().unwrap()).iter().for_each(|it| fs::remove_file(it).unwrap())
    }];
    for (format, fault) in FORMATS.into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let rig = rig(format);
        let image = rig.save_whole("f", 1, SIZE);
        succeeds(&mut rig.sheaf("verify f"));
        fault(largest_file(&rig, "f.sheaf/1"));
        refused(rig.load("f", None, &whole(SIZE, 3), &image), Status::Corrupt);
        mentions(&fails(&mut rig.sheaf("verify f")), &["damaged"]);
        rig.expect("f", &rig.save_whole("f", 2, SIZE));
    }
}

#[test]
fn a_save_does_not_succeed_if_what_it_inherits_has_been_purged() {
    for rig in FORMATS.map(rig) {
        rig.save_whole("f", 1, SIZE);
        fs::remove_file(largest_file(&rig, "f.sheaf/1")).unwrap();
        fs::remove_file(rig.store().join("f")).ok();
        refused(rig.save("f", 2, SIZE, &vec![vec![]]), Status::Corrupt);
    }
}

#[test]
fn bad_settings_are_refused() {
    let rig = rig(Format::Segments);
    let with = |name, value| fails(rig.sheaf("ls").env(name, value));
    mentions(&with("SHEAF_CLUSTER", "cluster.toml"), &["not both"]);
    mentions(&with("SHEAF_FORMAT", "round"), &["SHEAF_FORMAT", "segments or flat"]);
    mentions(&with("SHEAF_KEEP", "0"), &["SHEAF_KEEP"]);

    fs::write(rig.dir().join("file"), "").unwrap();
    for (name, word) in [("absent", "does not exist"), ("file", "Not a directory")] {
        let share =
            NodeRanks::whole(Location::Folder(rig.dir().join(name), <_>::default(), None), 4, 2);
        let joined =
            agreed(share.in_threads(|settings| Job::join_with(&settings).and_then(Job::leave)));
        mentions(&refused(joined, Status::Invalid), &[word]);
    }
}

/// Starts `examples/checkpoint.c` as a job of one rank, which stops when it first reaches `step`.
fn stopped_at(rig: &Rig, step: &str) -> Child {
    let mut rank = Command::new("sh");
    rank.args(["-c", &format!("echo stop > $$.{step}; exec ./program")]).current_dir(rig.dir());
    rank.envs(rig.location().to_variables()).env("SHEAF_TRAPS", rig.dir());
    rank.envs([("SHEAF_JOB", "j"), ("SHEAF_RANK", "0"), ("SHEAF_SIZE", "1")]);
    let rank = rank.spawn().unwrap();
    eventually("the rank has stopped", || is_paused(&rank));
    rank
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn an_overtaken_job_changes_nothing_and_its_space_is_freed_whether_it_lives_or_not() {
    const FIELD: u64 = 8_000_000;
    for (format, signal) in FORMATS.into_iter().zip([Signal::SIGKILL, Signal::SIGCONT]) {
        for step in ["WindowFilled", "Written", "Confirmed"] {
            let rig = rig(format);
            link(&rig, "examples/checkpoint.c");
            let mut overtaken = stopped_at(&rig, step);
            let image = rig.save_whole("field", 1, FIELD);
            assert!(rig.stored_bytes() < FIELD + OVERHEAD);

            nix::sys::signal::kill(Pid::from_raw(overtaken.id() as i32), signal).unwrap();
            assert!(!overtaken.wait().unwrap().success());
            rig.expect("field", &image);
        }
    }
}
