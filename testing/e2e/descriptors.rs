//! Ranks that run out of file descriptors. Their call ends, and says which limit to raise.

use std::process::{Child, Command, Stdio};

use nix::sys::signal::kill;
use nix::unistd::Pid;
use sheaf_core::Status;
use sheaf_local::{Role, Signal};

use crate::c_program::rig_with;
use crate::rig::*;

/// Starts a rank of the example, once the shell has run `prelude`.
fn start(rig: &Rig, job: &str, (rank, size, node): (u32, u32, u32), prelude: &str) -> Child {
    let who = format!("SHEAF_JOB={job} SHEAF_RANK={rank} SHEAF_SIZE={size} SHEAF_NODE=n{node}");
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{prelude}; {who} exec ./program")]).current_dir(rig.dir());
    shell.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
    shell.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Waits for a rank, and gives its status and the last thing that it said.
fn ending(mut rank: Child) -> (i32, String) {
    let log = rank.stderr.take().unwrap();
    let log = std::thread::spawn(|| std::io::read_to_string(log).unwrap());
    eventually("the rank ends", || rank.try_wait().unwrap().is_some());
    let log_tail = log.join().unwrap().lines().last().unwrap_or_default().to_owned();
    (rank.wait().unwrap().code().unwrap(), log_tail)
}

#[test]
fn a_call_succeeds_or_names_the_limit_however_low_that_is() {
    let rig = rig_with("examples/checkpoint.c");
    // All but one of them lose the race for the file, if they get that far.
    let got_through = [0, Status::Conflict as i32];
    let limited =
        |limit| start(&rig, &format!("j{limit}"), (0, 1, 0), &format!("ulimit -n {limit}"));
    let ranks: Vec<_> = (14..=36).step_by(2).map(|limit| (limit, limited(limit))).collect();
    for (limit, rank) in ranks {
        let (status, message) = ending(rank);
        let names_it = message.contains(&format!("`ulimit -n`, now {limit}"));
        assert!(names_it || got_through.contains(&status), "{limit}: {status}, {message}");
    }
}

#[test]
fn a_leader_that_cannot_take_in_all_its_ranks_fails_those_that_it_has() {
    let rig = rig_with("examples/checkpoint.c");
    let crowd = |rank| start(&rig, "j", (rank, 12, 0), "ulimit -n 26");
    for (status, message) in (0..12).map(crowd).collect::<Vec<_>>().into_iter().map(ending) {
        assert_eq!(status, Status::PeerLost as i32, "{message}");
        mentions(&message, &["`ulimit -n`, now 26"]);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_call_ends_on_all_ranks_although_the_catalog_has_to_be_dialled_again() {
    let rig = rig_with("examples/checkpoint.c");
    let root = start(&rig, "j", (0, 2, 0), "ulimit -n 26; echo stop > $$.Opened");
    let other = start(&rig, "j", (1, 2, 1), "export SHEAF_SILENCE=600");
    eventually("the root has opened its save, and is paused", || is_paused(&root));

    // Its link to the catalog closes, and servers and aggregators are waiting for that descriptor.
    rig.kill(Role::Catalog.number(0)).unwrap();
    succeeds(&mut rig.sheaf("up ."));
    kill(Pid::from_raw(root.id() as i32), Signal::SIGCONT).unwrap();

    let endings = [root, other].map(ending);
    agreed(endings.iter().map(|(status, _)| status).collect());
    for (status, message) in endings {
        assert!(status == 0 || message.contains("`ulimit -n`, now 26"), "{status}, {message}");
    }
}
