//! The jobs of a campaign on a cluster.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use sheaf_core::codec::scramble;
use sheaf_local::NodeRanks;

use super::ClusterCampaign;
use crate::campaign::jobs::{NODES, Run, RunSpec, Slot};
use crate::record::{Effect, now};

impl ClusterCampaign {
    /// Starts one run of a job, and waits for its end.
    pub fn run_job(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        let ranks = random.u32(1..=6);
        let spec = RunSpec {
            reads: slot.reads,
            ranks,
            nodes: random.u32(1..=ranks.min(NODES)),
            calls: random.u32(8..40),
            lacks_a_rank: ranks > 1 && random.u8(..30) == 0,
        };
        let run = {
            let mut current = slot.run.lock();
            current.insert(self.start_run(slot, &spec, random.u32(..).into())?).number
        };
        if spec.lacks_a_rank {
            self.note(
                "rank never arrives".into(),
                slot.name.into(),
                now(),
                Some(run),
                Effect::Silence,
            )?;
        }
        slot.finish_run(Duration::from_millis(100), || self.is_over())
    }

    /// Starts a run that is not part of the load. Its ranks die with the calling thread.
    pub fn start_extra_run(&self, slot: &Slot, spec: &RunSpec) -> Result<Run> {
        self.start_run(slot, spec, scramble(self.plan.seed ^ self.runs.fetch_add(1, Relaxed)) >> 24)
    }

    /// Reads all of the newest checkpoint of a job's file.
    pub fn read_back(&self, slot: &Slot) -> Result<()> {
        self.start_extra_run(slot, &RunSpec::once(true))?.finish()
    }

    fn start_run(&self, slot: &Slot, spec: &RunSpec, number: u64) -> Result<Run> {
        let whole = NodeRanks::whole(&self.cluster.site().path, spec.ranks, spec.nodes);
        let ranks = 0..spec.ranks - u32::from(spec.lacks_a_rank);
        let share = NodeRanks { job: slot.name.into(), ranks, ..whole };
        slot.start_run(&self.plan, self.cluster.dir(), spec, number, share, |_, _| {})
    }
}
