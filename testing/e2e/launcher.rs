//! `sheaf run`, with shell scripts for ranks.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::rig::{SCRATCH, fails, mentions, sheaf, succeeds};

fn run(options: &str, script: &str) -> Command {
    let mut command = sheaf(SCRATCH.as_ref(), &format!("run {options} -- sh -c"));
    command.arg(script);
    command
}

fn lines(mut command: Command) -> Vec<String> {
    let lines: BTreeSet<_> = succeeds(&mut command).lines().map(str::to_owned).collect();
    lines.into_iter().collect()
}

#[test]
fn ranks_fill_nodes_in_blocks() {
    let places =
        |options| lines(run(options, "echo $SHEAF_RANK/$SHEAF_SIZE@$SHEAF_NODE")).join(" ");
    assert_eq!(places("-n 2"), "0/2@n0 1/2@n0");
    assert_eq!(places("-n 5 --nodes 2"), "0/5@n0 1/5@n0 2/5@n0 3/5@n1 4/5@n1");
    assert_eq!(places("-n 2 --nodes 9"), "0/2@n0 1/2@n1");
    assert_eq!(places("-n 2 --nodes 2 --job j --size 6 --first-rank 4"), "4/6@n4 5/6@n5");
    assert_eq!(places("-n 1 --job j --size 6 --first-rank 4 --first-node 1"), "4/6@n1");
    assert_eq!(places("-n 1 --job j --size 6 --node here"), "0/6@here");
}

#[test]
fn a_job_has_a_fresh_name_unless_it_is_given_one() {
    let names = |options| lines(run(options, "echo $SHEAF_JOB"));
    assert_eq!(names("-n 3").len(), 1);
    assert_ne!(names("-n 1"), names("-n 1"));
    assert_eq!(names("-n 3 --job ocean"), ["ocean"]);
    assert_eq!(succeeds(run("-n 1", "echo $SHEAF_JOB").env("SHEAF_JOB", "ice")), "ice\n");
}

#[test]
fn what_cannot_work_is_refused() {
    mentions(&fails(&mut run("-n 2 --size 4", "true")), &["--job"]);
    mentions(&fails(&mut run("-n 2 --size 4 --job j --first-rank 3", "true")), &["no rank 4"]);
    mentions(&fails(&mut sheaf(SCRATCH.as_ref(), "run -n 2 -- ./absent")), &["./absent"]);
    fails(&mut run("-n 0", "true"));
}

#[test]
fn the_others_outlive_a_rank_that_dies() {
    let script = "[ $SHEAF_RANK = 1 ] && kill -9 $$; sleep 1; echo survived";
    let output = run("-n 3", script).output().unwrap();
    assert_eq!(output.stdout, b"survived\nsurvived\n");
    assert_eq!(output.status.code(), Some(128 + 9));
    mentions(&String::from_utf8(output.stderr).unwrap(), &["rank 1"]);
}

/// What three ranks print after their launcher gets `signal`, until they have all ended.
fn after_signal(signal: Signal) -> String {
    let script = "trap 'echo warned; exit' USR1; echo ready; while sleep 0.1; do :; done";
    let mut launcher = run("-n 3", script).stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(launcher.stdout.take().unwrap());
    assert_eq!(output.by_ref().lines().take(3).count(), 3);
    kill(Pid::from_raw(launcher.id().cast_signed()), signal).unwrap();
    launcher.wait().unwrap();
    std::io::read_to_string(output).unwrap()
}

#[test]
fn signals_are_passed_on_and_no_rank_outlives_the_launcher() {
    assert_eq!(after_signal(Signal::SIGUSR1), "warned\n".repeat(3));
    assert_eq!(after_signal(Signal::SIGKILL), "");
}

#[test]
fn ranks_cost_the_launcher_no_descriptors() {
    let script = format!("ulimit -n 32; exec {} run -n 1000 -- echo", crate::rig::SHEAF);
    assert_eq!(succeeds(Command::new("sh").args(["-c", &script])).len(), 1000);
}
