//! A file system that does not answer.

use std::fs::{self, File};
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_core::folder::Format;

use crate::c_program::{link, refusing_library};
use crate::folder::rig;
use crate::rig::{eventually, is_paused, mentions};

#[test]
fn a_call_that_waits_for_the_file_system_says_so_and_then_goes_on() {
    let rig = rig(Format::Segments);
    rig.save_whole("f", 1, 10);
    let entry = rig.store().join("f.sheaf/1/description");
    let log = rig.dir().join("stderr");
    let hung = rig.dir().join("hung");
    fs::write(&hung, "").unwrap();

    let mut listing = rig.sheaf("ls");
    listing.env("LD_PRELOAD", refusing_library(&rig));
    listing.env("HUNG_NAME", "description").env("HUNG_WHILE", &hung);
    let mut listing = listing.stderr(File::create(&log).unwrap()).spawn().unwrap();
    eventually("the wait was logged", || {
        let log = fs::read_to_string(&log).unwrap();
        log.contains("waiting for the file system") && log.contains(entry.to_str().unwrap())
    });
    fs::remove_file(hung).unwrap();
    assert!(listing.wait().unwrap().success());
}

/// While a file system is unmounted, every name in it seems to be absent.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_folder_that_is_gone_for_a_while_is_waited_for_and_not_taken_for_empty() {
    let rig = rig(Format::Flat);
    link(&rig, "examples/checkpoint.c");
    let (away, log) = (rig.dir().join("away"), rig.dir().join("stderr"));
    let mut rank = Command::new("sh");
    rank.args(["-c", "echo stop > $$.Publishing; exec ./program 2> stderr"]).current_dir(rig.dir());
    rank.envs(rig.location().to_variables()).env("SHEAF_TRAPS", rig.dir());
    let mut rank =
        rank.envs([("SHEAF_JOB", "j"), ("SHEAF_RANK", "0"), ("SHEAF_SIZE", "1")]).spawn().unwrap();
    eventually("the rank has stopped", || is_paused(&rank));

    fs::rename(rig.store(), &away).unwrap();
    kill(Pid::from_raw(rank.id().cast_signed()), Signal::SIGCONT).unwrap();
    let waits = || fs::read_to_string(&log).unwrap();
    eventually("the rank was waiting", || waits().contains(" wait"));
    let (logged, is_published) = (waits(), away.join("field").exists());
    fs::rename(away, rig.store()).unwrap();
    assert!(rank.wait().unwrap().success());
    assert!(!is_published);
    mentions(&logged, &["waiting to learn the outcome", "unmounted"]);
}
