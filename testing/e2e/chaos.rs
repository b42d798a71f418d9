//! `sheaf chaos` finds no promise broken, unless the build is told to break one.
//!
//! The drills and the injected bugs exist only in debug builds.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_local::Role;
use tempfile::TempDir;

use crate::rig::{Rig, SCRATCH, SHEAF, eventually, fails, mentions, sheaf, succeeds};

fn chaos(arguments: &str) -> (Command, TempDir) {
    let scratch = tempfile::tempdir_in(SCRATCH).unwrap();
    (sheaf(scratch.path(), &format!("chaos --scratch . --seed 1 {arguments}")), scratch)
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().next().is_none()
}

fn keeps_every_promise(arguments: &str) {
    // Enough for 20 faults other than hung disks, which are three in 17 of a server's.
    let (mut command, scratch) = chaos(&format!("--faults 25 --checkpoints 20 {arguments}"));
    let summary = command.output().unwrap();
    let text = String::from_utf8_lossy(&summary.stdout) + String::from_utf8_lossy(&summary.stderr);
    assert!(summary.status.success(), "{text}\nThe evidence is in {:?}", scratch.keep());
    mentions(
        &text,
        &["saves: succeeded", "loads: succeeded", "verified at the end", "Violations: 0"],
    );
    assert!(is_empty(scratch.path()));
}

#[test]
fn every_promise_is_kept_with_the_embedded_catalog() {
    keeps_every_promise("--catalog embedded");
}

#[test]
fn every_promise_is_kept_with_etcd() {
    keeps_every_promise("--catalog etcd");
}

#[test]
fn every_promise_is_kept_with_aggregators_in_the_jobs() {
    keeps_every_promise("--aggregators 0");
}

#[test]
fn jobs_survive_cuts_of_nearly_the_silence_limit() {
    keeps_every_promise("--only-rank-cuts --clusters 2");
}

/// As many faults as there are kinds, so each rank and each job is killed and paused at every step.
#[test]
fn every_promise_is_kept_in_a_folder_of_segments() {
    keeps_every_promise_in("--folder segments --faults 64 --megabytes 4", &[]);
}

#[test]
fn every_promise_is_kept_in_a_folder_of_flat_files() {
    keeps_every_promise_in("--folder flat --faults 72 --megabytes 4", &["looks at a flat file"]);
}

/// A killed client holds up all the others for 30 s, so there are few faults.
#[test]
#[ignore = "needs a distributed file system: run `make test-ceph`"]
fn every_promise_is_kept_while_mounts_are_killed_and_paused() {
    let [mounts, script] = ["SHEAF_FS_DIR", "SHEAF_FS_SCRIPT"].map(|name| env::var(name).unwrap());
    for format in ["segments", "flat"] {
        let work = format!("--folder {format} --faults 12 --checkpoints 20 --megabytes 4");
        let clients = format!("--mounts {mounts} --mount-script {script} --client-faults 2");
        keeps_every_promise_in(&format!("{work} {clients}"), &["client killed", "client paused"]);
    }
}

fn keeps_every_promise_in(arguments: &str, findings: &[&str]) {
    let (mut command, scratch) = chaos(arguments);
    let summary = command.output().unwrap();
    let text = String::from_utf8_lossy(&summary.stdout) + String::from_utf8_lossy(&summary.stderr);
    assert!(summary.status.success(), "{text}\nThe evidence is in {:?}", scratch.keep());
    mentions(
        &text,
        &["saves: succeeded", "saves: Conflict", "verified at the end", "Violations: 0"],
    );
    mentions(&text, findings);
    assert!(is_empty(scratch.path()));
}

/// A missing sync of data or of a folder is not here: only a loss of power shows it.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has injected bugs")]
fn the_drills_catch_each_injected_bug_that_a_process_can_show() {
    let drill = |bug, finding| {
        let (mut command, _scratch) = chaos("--faults 0 --checkpoints 0 --no-partitions");
        let output = command.env("SHEAF_INJECTED_BUG", bug).output().unwrap();
        mentions(&String::from_utf8_lossy(&output.stdout), &[finding]);
        assert_eq!(output.status.success(), bug == "none", "{bug}: {output:?}");
    };
    std::thread::scope(|scope| {
        scope.spawn(|| drill("none", "coordinator killed after its commit"));
        scope.spawn(|| drill("NoRewrite", "promise 1"));
        scope.spawn(|| drill("CommitBeforeSync", "promise 1"));
        scope.spawn(|| drill("RankGuesses", "promise 2"));
        scope.spawn(|| drill("NoFence", "promise 5"));
    });
}

/// On a cluster the invariant breaks in the maintenance server, and in a folder in a job's first
/// rank.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has injected bugs")]
fn a_broken_invariant_fails_the_run_although_no_rank_sees_the_error() {
    let run = |backend| {
        let (mut command, _scratch) = chaos(&format!("--faults 0 --megabytes 1 {backend}"));
        let output = command.env("SHEAF_INJECTED_BUG", "IgnoredInvariant").output().unwrap();
        mentions(&String::from_utf8_lossy(&output.stdout), &["an invariant does not hold"]);
        assert!(!output.status.success(), "{output:?}");
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run("--checkpoints 0 --no-partitions"));
        scope.spawn(|| run("--checkpoints 8 --folder segments"));
    });
}

#[test]
fn an_interrupted_run_leaves_nothing() {
    let (mut command, scratch) = chaos("--faults 1000000");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(child.stdout.take().unwrap()).lines();
    output.next().unwrap().unwrap();
    let folder = fs::read_dir(scratch.path()).unwrap().next().unwrap().unwrap().path();
    // By its random name: in a chroot, a path in another mount namespace is spelled from outside.
    let name = folder.file_name().unwrap();
    let works_there = |process: fs::DirEntry| {
        fs::read_link(process.path().join("cwd")).is_ok_and(|dir| dir.iter().any(|at| at == name))
    };
    let any_is_left = || fs::read_dir("/proc").unwrap().flatten().any(works_there);
    eventually("the cluster ran", || folder.join("0/records").exists() && any_is_left());

    kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGINT).unwrap();
    assert!(!child.wait().unwrap().success());
    assert!(is_empty(scratch.path()) && !any_is_left());
}

/// Leaves in `out` the records of a job that saves, and of one that reads.
fn save_and_read(rig: &Rig) {
    for (ranks, options) in [(4, "--run 1"), (3, "--run 2 --read")] {
        let work = format!("chaos work --records out --file a --calls 8 --rest 0 {options}");
        let mut launch = rig.sheaf(&format!("run -n {ranks} --nodes 2 --"));
        succeeds(launch.arg(SHEAF).args(work.split(' ')));
    }
}

#[test]
fn the_parts_work_against_any_cluster() {
    let rig = Rig::new();
    save_and_read(&rig);
    succeeds(&mut rig.sheaf("chaos audit --records out"));
    mentions(&succeeds(&mut rig.sheaf("chaos check out")), &["saves: succeeded", "fenced writes"]);
}

#[test]
fn the_audit_does_without_a_server_only_if_that_is_gone() {
    let rig = Rig::new();
    save_and_read(&rig);
    rig.save_whole("wide", 1, 40 << 20);
    mentions(&fails(&mut rig.sheaf("chaos audit --records no --gone 3")), &["it answers"]);
    rig.destroy(Role::Server.number(3));
    assert!(rig.degraded_bytes() > 0);

    succeeds(&mut rig.sheaf("chaos audit --records out --gone 3"));
    let findings = ["gone for good", "fenced writes", "verified at the end", "Violations: 0"];
    mentions(&succeeds(&mut rig.sheaf("chaos check out")), &findings);
    assert_eq!(rig.degraded_bytes(), 0);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has injected bugs")]
fn an_audit_that_finds_a_promise_broken_fails_and_records_it() {
    let rig = Rig::new();
    succeeds(&mut rig.sheaf("down ."));
    succeeds(rig.sheaf("up .").env("SHEAF_INJECTED_BUG", "NoFence"));
    save_and_read(&rig);
    mentions(&fails(&mut rig.sheaf("chaos audit --records out")), &["promise 5"]);
    mentions(&fails(&mut rig.sheaf("chaos check out")), &["promises were broken"]);
}
