//! A job outlasts the TCP connections between its nodes.

use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_local::fresh_job_name;

use crate::c_program::rig_with;
use crate::rig::{Rig, eventually, in_own_namespaces, is_paused, succeeds};

/// A rank of the example, alone on its node. It is killed if the test fails.
struct Rank(Child);

impl Rank {
    fn start(rig: &Rig, job: &str, rank: u32, prelude: &str) -> Self {
        let who = format!("SHEAF_JOB={job} SHEAF_RANK={rank} SHEAF_SIZE=3 SHEAF_NODE=n{rank}");
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{prelude}; {who} SHEAF_SILENCE=600 exec ./program")]);
        shell.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
        Self(shell.current_dir(rig.dir()).stdout(Stdio::null()).spawn().unwrap())
    }

    /// The two ends of each of its TCP connections, its own first.
    fn connections(&self) -> Vec<[String; 2]> {
        let all = succeeds(Command::new("ss").args(["-Htnp", "state", "established"]));
        let own = all.lines().filter(|line| line.contains(&format!("pid={},", self.0.id())));
        let end = |line: &str, field| line.split_whitespace().nth(field).unwrap().to_owned();
        own.map(|line| [end(line, 2), end(line, 3)]).collect()
    }

    fn connections_to(&self, other: &Self) -> Vec<[String; 2]> {
        let theirs = other.connections();
        let is_shared =
            |[here, there]: &[String; 2]| theirs.contains(&[there.clone(), here.clone()]);
        self.connections().into_iter().filter(is_shared).collect()
    }

    /// Has the kernel reset every connection with `other`.
    fn reset_connections_to(&self, other: &Self) {
        let connections = self.connections_to(other);
        assert!(!connections.is_empty());
        for [here, there] in &connections {
            succeeds(Command::new("ss").args(["-Kt", "src", here, "dst", there]));
        }
        let is_left = self.connections().iter().any(|one| connections.contains(one));
        assert!(!is_left, "`ss -K` needs a kernel with CONFIG_INET_DIAG_DESTROY");
    }

    /// Drops the packets of every connection with `other` from now on, but not those of new ones.
    fn block_connections_to(&self, other: &Self) {
        let connections = self.connections_to(other);
        assert!(!connections.is_empty());
        let port = |end: &String| end.rsplit(':').next().unwrap().to_owned();
        let rules = connections.iter().map(|ends| {
            let ports = ends.each_ref().map(port).join(",");
            format!("tcp sport {{ {ports} }} tcp dport {{ {ports} }} drop; ")
        });
        let chain = format!("type filter hook input priority 0; {}", rules.collect::<String>());
        let script = format!("PATH=$PATH:/usr/sbin nft 'table ip t {{ chain c {{ {chain} }}; }}'");
        succeeds(Command::new("sh").args(["-c", &script]));
    }

    fn status(&mut self) -> Option<i32> {
        eventually("the rank ends", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for Rank {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Injects `fault` into a job of three nodes while the last is paused in a save. The job must
/// succeed.
fn survives(fault: impl FnOnce(&[Rank; 3])) {
    in_own_namespaces("--net", || {
        succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
        let (rig, job) = (rig_with("examples/checkpoint.c"), fresh_job_name());
        let mut ranks = [(0, ":"), (1, ":"), (2, "echo stop > $$.RankCopying")]
            .map(|(rank, prelude)| Rank::start(&rig, &job, rank, prelude));
        eventually("rank 2 is paused in a save", || is_paused(&ranks[2].0));
        fault(&ranks);
        kill(Pid::from_raw(ranks[2].0.id().cast_signed()), Signal::SIGCONT).unwrap();
        assert_eq!(ranks.each_mut().map(Rank::status), [Some(0); 3]);
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn connections_between_nodes_that_are_reset_in_a_call_lose_no_rank() {
    survives(|[root, running, paused]| {
        root.reset_connections_to(paused);
        for [one, other] in [[root, running], [running, root], [root, running]] {
            one.reset_connections_to(other);
            eventually("they have connected again", || !one.connections_to(other).is_empty());
        }
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_connection_between_nodes_that_never_moves_again_loses_no_rank() {
    survives(|[root, running, _]| root.block_connections_to(running));
}
