//! Jobs that have a rank stopped hold up no other job.

use std::fs;
use std::process::{Child, Command};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_local::{Role, fresh_job_name};

use crate::c_program::rig_with;
use crate::rig::{Rig, eventually, is_paused};

/// Two ranks on one node, of which rank 0 leads. They are killed if the test fails.
struct Pair([Child; 2]);

impl Pair {
    /// Rank `stopped`, if any, stops when it is first asked to copy. It never counts as dead.
    fn start(rig: &Rig, arguments: &str, stopped: Option<usize>) -> Self {
        let job = fresh_job_name();
        let start = |rank: usize| {
            let trap = if stopped == Some(rank) { "echo stop > $$.RankCopying;" } else { "" };
            let who = format!("SHEAF_JOB={job} SHEAF_RANK={rank} SHEAF_SIZE=2 SHEAF_SILENCE=3600");
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!("{trap} {who} exec ./program {arguments}")]);
            shell.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
            shell.current_dir(rig.dir()).spawn().unwrap()
        };
        let leader = start(0);
        eventually("rank 0 leads its node", || is_leading(&leader));
        Self([leader, start(1)])
    }

    fn succeeds(mut self) {
        for rank in &mut self.0 {
            kill(Pid::from_raw(rank.id().cast_signed()), Signal::SIGCONT).unwrap();
        }
        for rank in &mut self.0 {
            eventually("the rank ends", || rank.try_wait().unwrap().is_some());
            assert_eq!(rank.wait().unwrap().code(), Some(0));
        }
    }
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|rank| _ = rank.kill().and_then(|()| rank.wait()));
    }
}

/// Whether `rank` has the socket at which the ranks of a node find their leader.
fn is_leading(rank: &Child) -> bool {
    let sockets = fs::read_to_string("/proc/net/unix").unwrap();
    let named = sockets.lines().filter(|line| line.contains("@sheaf/"));
    let inodes = named.filter_map(|line| line.split_whitespace().nth(6));
    let targets: Vec<_> = inodes.map(|inode| format!("socket:[{inode}]")).collect();
    let descriptors = fs::read_dir(format!("/proc/{}/fd", rank.id())).unwrap().flatten();
    let mut open = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    open.any(|target| targets.iter().any(|wanted| target.as_os_str() == wanted.as_str()))
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_job_saves_and_loads_while_others_have_a_rank_or_a_leader_stopped() {
    let rig = rig_with("testing/e2e/interleaved.c");
    let is_spare = |one: &sheaf_local::Process| one.role == Role::Aggregator && one.id > 0;
    rig.processes().into_iter().filter(is_spare).for_each(|spare| rig.kill(spare).unwrap());
    Pair::start(&rig, "save input", None).succeeds();

    let calls = [("save a", 1), ("load input", 1), ("save b", 0), ("load input", 0)];
    let stalled = calls.map(|(arguments, rank)| {
        let pair = Pair::start(&rig, arguments, Some(rank));
        eventually("the job got as far as copying, and is stopped", || is_paused(&pair.0[rank]));
        (pair, rank)
    });
    Pair::start(&rig, "save bystander", None).succeeds();
    Pair::start(&rig, "load bystander", None).succeeds();
    assert!(stalled.iter().all(|(pair, rank)| is_paused(&pair.0[*rank])));

    stalled.into_iter().for_each(|(pair, _)| pair.succeeds());
    ["load a", "load b"].into_iter().for_each(|load| Pair::start(&rig, load, None).succeeds());
}
