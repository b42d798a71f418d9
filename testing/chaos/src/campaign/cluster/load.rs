//! The jobs of a campaign on a cluster.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use sheaf_core::codec::scramble;
use sheaf_local::NodeRanks;

use super::Stage;
use crate::campaign::jobs::{Errand, NODES, Run, Slot};
use crate::record::{Harm, now};

impl Stage {
    /// Sees one run of a job through.
    pub fn run_job(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        let ranks = random.u32(1..=6);
        let errand = Errand {
            reads: slot.reads,
            ranks,
            nodes: random.u32(1..=ranks.min(NODES)),
            calls: random.u32(8..40),
            lacks_a_rank: ranks > 1 && random.u8(..30) == 0,
        };
        let run = {
            let mut current = slot.run.lock();
            current.insert(self.start_run(slot, &errand, random.u32(..).into())?).number
        };
        if errand.lacks_a_rank {
            self.note(
                "rank never arrives".into(),
                slot.name.into(),
                now(),
                Some(run),
                Harm::Silence,
            )?;
        }
        slot.finish_run(Duration::from_millis(100), || self.is_over())
    }

    /// Runs an errand that is not part of the load. Its ranks die with the calling thread.
    pub fn start_errand(&self, slot: &Slot, errand: &Errand) -> Result<Run> {
        self.start_run(
            slot,
            errand,
            scramble(self.plan.seed ^ self.runs.fetch_add(1, Relaxed)) >> 24,
        )
    }

    /// Reads all of the newest checkpoint of a job's file.
    pub fn read_back(&self, slot: &Slot) -> Result<()> {
        self.start_errand(slot, &Errand::once(true))?.finish()
    }

    fn start_run(&self, slot: &Slot, errand: &Errand, number: u64) -> Result<Run> {
        let whole = NodeRanks::whole(&self.cluster.site().path, errand.ranks, errand.nodes);
        let ranks = 0..errand.ranks - u32::from(errand.lacks_a_rank);
        let share = NodeRanks { job: slot.name.into(), ranks, ..whole };
        slot.start_run(&self.plan, self.cluster.dir(), errand, number, share, |_, _| {})
    }
}
