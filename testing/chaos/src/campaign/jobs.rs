//! The load: a few jobs, each started again under the same name as soon as it has ended.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use sheaf_core::Rank;
use sheaf_local::{NodeRanks, Ranks, Signal};

use super::plan::{Plan, RECORDS, sheaf};
use crate::audit::eventually;
use crate::record::Promise;

pub const NODES: u32 = 3;
/// Each job's name, its file, and whether it only reads. The drills use the first. The last three
/// share a file, and two of them race to save it.
const JOBS: [(&str, &str, bool); 5] = [
    ("model", "series", false),
    ("viewer", "series", true),
    ("hare", "race", false),
    ("tortoise", "race", false),
    ("judge", "race", true),
];

/// One job, through all its runs.
pub struct Slot {
    pub name: &'static str,
    pub file: &'static str,
    pub reads: bool,
    /// Locked for as long as a fault lasts, so that it cannot spill over into the next run.
    pub run: Mutex<Option<Run>>,
}

pub struct Run {
    pub number: u64,
    pub share: NodeRanks,
    pub ranks: Ranks,
    /// Ranks that a fault may have killed.
    pub may_be_killed: BTreeSet<Rank>,
}

/// What one run is to do.
pub struct RunSpec {
    pub reads: bool,
    pub ranks: u32,
    pub nodes: u32,
    pub calls: u32,
    /// Whether the last rank is never started.
    pub lacks_a_rank: bool,
}

impl RunSpec {
    /// To save or to read one whole checkpoint.
    pub const fn once(reads: bool) -> Self {
        Self { reads, ranks: if reads { 3 } else { 4 }, nodes: 2, calls: 2, lacks_a_rank: false }
    }
}

pub fn slots() -> Vec<Slot> {
    JOBS.map(|(name, file, reads)| Slot { name, file, reads, run: Mutex::default() }).into()
}

/// Jobs share no machine, so that one can be cut off without the others.
pub fn machines() -> impl Iterator<Item = String> {
    let nodes = || NodeRanks::numbered_nodes(0..NODES).into_iter();
    JOBS.into_iter().flat_map(move |(job, ..)| nodes().map(move |node| machine(job, &node)))
}

/// Short enough for the name of an interface.
fn machine(job: &str, node: &str) -> String {
    format!("job-{job}-{node}")
}

impl Run {
    pub fn machine(&self, rank: Rank) -> String {
        machine(&self.share.job, self.share.node(rank))
    }

    pub fn has_ended(&mut self) -> bool {
        self.ranks.children().values_mut().all(has_ended)
    }

    /// The ranks that have not ended, and their process ids.
    pub fn living(&mut self) -> Vec<(Rank, u32)> {
        let children = self.ranks.children().iter_mut();
        children
            .filter_map(|(rank, child)| (!has_ended(child)).then(|| (*rank, child.id())))
            .collect()
    }

    /// Waits for the run's end. Only a fault may have killed a rank: the library must never end its
    /// host.
    pub fn finish(mut self) -> Result<()> {
        eventually(Promise::Progress, &format!("run {} ended", self.number), || self.has_ended())?;
        for (rank, status) in self.ranks.wait()? {
            let was_killed = self.may_be_killed.contains(&rank)
                && status.signal() == Some(Signal::SIGKILL as i32);
            let how = format!("rank {rank} of run {} ended with {status}", self.number);
            ensure!(status.success() || was_killed, Promise::Progress.broken(how));
        }
        Ok(())
    }
}

fn has_ended(child: &mut Child) -> bool {
    !matches!(child.try_wait(), Ok(None))
}

impl Slot {
    /// Starts run `number` of this job. `adjust` gets each rank's command, and its node's index.
    pub fn start_run(
        &self,
        plan: &Plan,
        dir: &Path,
        spec: &RunSpec,
        number: u64,
        share: NodeRanks,
        adjust: impl Fn(&mut Command, usize),
    ) -> Result<Run> {
        let log = dir.join(format!("log/{}.log", self.name));
        let log = File::options().create(true).append(true).open(log)?;
        let arguments = format!(
            "chaos work --run {number} --file {} --calls {} --megabytes {}",
            self.file, spec.calls, plan.megabytes
        );
        let silence = plan.silence().as_secs_f64();
        let ranks = share.start(|rank| {
            let node = share.node(rank);
            let mut command = sheaf(plan, dir, &machine(self.name, node));
            command.args(arguments.split(' ')).args(spec.reads.then_some("--read"));
            command.arg("--records").arg(dir.join(RECORDS));
            command.env("SHEAF_SILENCE", silence.to_string());
            command.env("SHEAF_LATENESS", (silence * 1.25).to_string());
            command.stdin(Stdio::null()).stderr(log.try_clone().map_or(Stdio::null(), Stdio::from));
            adjust(&mut command, share.nodes.iter().position(|name| name == node).unwrap_or(0));
            command
        })?;
        Ok(Run { number, share, ranks, may_be_killed: BTreeSet::new() })
    }

    /// Waits for the end of the current run, which has a deadline once the campaign `is_over`.
    pub fn finish_run(&self, poll: Duration, is_over: impl Fn() -> bool) -> Result<()> {
        let has_ended = || self.run.lock().as_mut().is_some_and(Run::has_ended);
        while !is_over() && !has_ended() {
            thread::sleep(poll);
        }
        // An outage must still find the ranks, so they stay in the slot until they have ended.
        eventually(Promise::Progress, &format!("job {} ended", self.name), has_ended)?;
        self.run.lock().take().map_or(Ok(()), Run::finish)
    }
}
