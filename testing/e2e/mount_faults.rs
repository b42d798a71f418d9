//! Files that are open in `sheaf mount` while something fails.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;

use nix::sys::signal::Signal;
use sheaf::Format;
use sheaf_core::RunId;
use sheaf_local::{CommandClient, LocalCluster, Process, Role};

use crate::c_program::refusing_library;
use crate::damage::rot;
use crate::image::{Image, content, piece, same_bytes};
use crate::mount::{Mount, expect_range};
use crate::rig::*;

/// More than the mount reads ahead, so that a later part is in no cache.
const PART: u64 = 48 * MIB;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

fn expect_part(file: &File, image: &Image, part: u64) {
    expect_range(file, image, part * PART, (part + 1) * PART);
}

/// The runs that hold `file`.
fn holders(rig: &Rig, file: &str) -> Vec<RunId> {
    let client = CommandClient::new(rig.site().clone(), 1).unwrap();
    let open = client.runtime.block_on(client.ledger.open_attempts()).unwrap();
    open.iter().filter(|open| open.file.as_str() == file).map(|open| open.id.run).collect()
}

/// The parts are read from the last to the first, so that none has been read ahead.
#[test]
fn an_open_file_outlives_a_paused_server_and_disks_that_are_lost_in_turn() {
    let rig = Rig::new();
    let (image, mount) = (rig.save_whole("f", 1, 4 * PART), Mount::new(&rig));
    let (file, paused) = (mount.open("f"), rig.instance(server(5)).unwrap());
    paused.signal(Signal::SIGSTOP).unwrap();
    expect_part(&file, &image, 3);
    paused.signal(Signal::SIGCONT).unwrap();
    for (part, id) in [(2, 0), (1, 7), (0, 3)] {
        rig.destroy(server(id));
        expect_part(&file, &image, part);
        succeeds(&mut rig.sheaf("up ."));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
}

#[test]
fn reads_and_opens_wait_for_a_cluster_that_restarts() {
    let rig = Rig::new();
    let (image, other) = (rig.save_whole("f", 1, 2 * PART), rig.save_whole("g", 2, MIB));
    let mount = Mount::new(&rig);
    let file = mount.open("f");
    expect_part(&file, &image, 1);
    LocalCluster::down(rig.dir()).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| expect_part(&file, &image, 0));
        scope.spawn(|| same_bytes(&fs::read(mount.path("g")).unwrap(), &other.bytes));
        succeeds(&mut rig.sheaf("up ."));
    });
}

#[test]
fn an_open_file_is_read_without_the_catalog() {
    let rig = Rig::new();
    let (image, mount) = (rig.save_whole("f", 1, PART), Mount::new(&rig));
    let file = mount.open("f");
    rig.kill(Role::Catalog.number(0)).unwrap();
    expect_part(&file, &image, 0);
}

#[test]
pub fn damage_is_an_error_and_never_wrong_bytes() {
    let rig = Rig::new();
    let (image, mount) = (rig.save_whole("f", 1, PART), Mount::new(&rig));
    let file = mount.open("f");
    expect_range(&file, &image, 0, 1);
    let is_in_folder = matches!(rig, Rig::Folder(..));
    if is_in_folder {
        let largest =
            files_under(&rig.store()).into_iter().max_by_key(|it| it.metadata().unwrap().len());
        let stored = File::options().write(true).open(largest.unwrap()).unwrap();
        stored.write_all_at(b"damaged", stored.metadata().unwrap().len() / 2).unwrap();
        stored.sync_all().unwrap();
    } else {
        (0..4).for_each(|id| rot(&rig, server(id)));
    }
    let (mut found, mut unreadable) = (vec![0; 64 << 10], 0);
    for (index, expected) in image.bytes.chunks(found.len()).enumerate() {
        match file.read_exact_at(&mut found, index as u64 * expected.len() as u64) {
            Ok(()) => same_bytes(&found, expected),
            Err(error) if error.raw_os_error() == Some(libc::EIO) => unreadable += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!(unreadable > 0);
    // One block of a segment may have pieces from a few places in the file.
    assert!(!is_in_folder || unreadable < 16, "{unreadable} blocks were lost with one");
    fails(Command::new("cp").arg(mount.path("f")).arg(rig.dir().join("copy")));
}

/// A mount that keeps running renews its lease meanwhile. One that was paused takes a new hold if
/// the checkpoint is still kept, and otherwise has lost it.
#[test]
fn a_mount_that_is_paused_past_its_lease_holds_again_or_gives_errors() {
    let rig = Rig::new();
    let [image, ..] = ["running", "kept", "removed"].map(|name| rig.save_whole(name, 1, PART));
    let (running, mut paused) = (Mount::new(&rig), Mount::new(&rig));
    let files = [running.open("running"), paused.open("kept"), paused.open("removed")];
    paused.signal(Signal::SIGSTOP);
    succeeds(&mut rig.sheaf("rm running"));
    succeeds(&mut rig.sheaf("rm removed"));
    eventually("the holds have lapsed", || {
        holders(&rig, "kept").is_empty() && rig.stored_bytes() < PART * 3
    });
    paused.signal(Signal::SIGCONT);
    eventually("it held the file again", || {
        // A signal that came during the pause stops it now, without a word.
        assert_eq!(paused.process.try_wait().unwrap(), None, "the mount has ended");
        !holders(&rig, "kept").is_empty()
    });
    succeeds(&mut rig.sheaf("rm kept"));

    expect_part(&files[0], &image, 0);
    expect_part(&files[1], &image, 0);
    let error = files[2].read_exact_at(&mut vec![0; PART as usize], 0).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
}

#[test]
fn beyond_the_limit_on_descriptors_a_removed_file_gives_errors_and_never_other_bytes() {
    const FILES: usize = 60;
    let rig = Rig::folder_keeping(Format::Segments, 2);
    let names: Vec<_> = (0..FILES).map(|number| format!("f{number}")).collect();
    let save_all = |number| {
        let save = |job: &mut sheaf::Job, name| write(job, name, number, 99, &[piece(0, 99)]);
        rig.job(1, |job, _| names.iter().for_each(|name| _ = save(job, name).unwrap()));
    };
    save_all(1);
    let mut command = Command::new("prlimit");
    command.args(["--nofile=128", SHEAF, "mount"]).envs(rig.location().to_variables());
    let mount = Mount::start(command);
    let files: Vec<_> = names.iter().map(|name| mount.open(name)).collect();
    (2..=3).for_each(save_all);

    let mut unreadable = 0;
    for file in &files {
        let mut found = [0; 99];
        match file.read_exact_at(&mut found, 0) {
            Ok(()) => same_bytes(&found, &content(1, &[piece(0, 99)])),
            Err(error) if error.raw_os_error() == Some(libc::EIO) => unreadable += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!((1..FILES).contains(&unreadable), "{unreadable} files were unreadable");
    for name in &names {
        same_bytes(&fs::read(mount.path(name)).unwrap(), &content(3, &[piece(0, 99)]));
    }
}

#[test]
fn a_folder_that_cannot_be_written_is_shown_all_the_same() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    let image = rig.save_whole("f", 1, MIB);
    let (mut command, cause) = (rig.sheaf("mount"), rig.dir().join("over-quota"));
    command.env("LD_PRELOAD", refusing_library(&rig)).env("OVER_QUOTA_WHILE", &cause);
    let mount = Mount::start(command);
    same_bytes(&fs::read(mount.path("f")).unwrap(), &image.bytes);
    fs::write(cause, "").unwrap();
    let image = rig.save_whole("f", 2, MIB);
    same_bytes(&fs::read(mount.path("f")).unwrap(), &image.bytes);
}

#[test]
fn while_a_folder_hangs_a_reader_can_be_killed_and_the_mount_stopped() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    rig.save_whole("f", 1, 10);
    let log = rig.dir().join("stderr");
    let hung = rig.dir().join("hung");
    let mut command = rig.sheaf("mount");
    command.env("LD_PRELOAD", refusing_library(&rig));
    command.env("HUNG_NAME", "description").env("HUNG_WHILE", &hung);
    command.stderr(File::create(&log).unwrap());
    let mut mount = Mount::start(command);
    fs::write(hung, "").unwrap();

    let mut reader = Command::new("cat").arg(mount.path("f")).spawn().unwrap();
    eventually("the wait was logged", || fs::read_to_string(&log).unwrap().contains("waiting for"));
    reader.kill().unwrap();
    eventually("the reader had died", || reader.try_wait().unwrap().is_some());
    mount.signal(Signal::SIGTERM);
    eventually("the mount had ended", || mount.process.try_wait().unwrap().is_some());
    assert!(mount.process.wait().unwrap().success());
}
