//! A job's grants, which the [`Schedule`] that ships makes and revokes.
//!
//! A schedule can be neither copied nor hashed, so the state holds what it has been told instead,
//! and replays that for each step.

use std::time::Duration;

use sheaf_core::plan::{Grant, Schedule};
use sheaf_core::{Boot, Epoch};

/// Longer than any rest, and than any grant is left without a rival.
pub const A_WHILE: Duration = Duration::from_secs(3600);

/// How far a grant has come. A finished grant is never revoked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum GrantState {
    Running,
    Finished,
    Revoked,
    /// Its fence is in the catalog, but servers may still have leases from before that.
    Recorded,
    Fenced,
}

/// The aggregator that has one grant.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Aggregator {
    pub state: GrantState,
    /// For each server that has taken its write, the boot that the server was in.
    pub boots: Vec<Boot>,
}

/// What a schedule is told.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Input {
    Grant,
    Finished(Epoch),
    Failed(Epoch),
    Fenced(Epoch),
}

/// Each round of grants has a schedule of its own, with one task and two aggregators.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Grants {
    /// By epoch, from one.
    pub aggregators: Vec<Aggregator>,
    epoch_before_round: Epoch,
    inputs: Vec<Input>,
}

impl Grants {
    pub fn of(&mut self, epoch: Epoch) -> &mut Aggregator {
        &mut self.aggregators[epoch.0 as usize - 1]
    }

    /// Forgets the schedule. Its grants may go on writing.
    pub fn end_round(&mut self) {
        (self.epoch_before_round, self.inputs) = (Epoch(self.aggregators.len() as u32), Vec::new());
    }

    /// Tells the schedule of `input`, and applies its answer. Gives `None`, and changes nothing, if
    /// the schedule has no grant to make or does not know the grant as running.
    pub fn tell(&mut self, input: Input) -> Option<()> {
        let grants = self.replay(input)?;
        self.inputs.push(input);
        if input == Input::Grant {
            self.aggregators.push(Aggregator { state: GrantState::Running, boots: Vec::new() });
            return Some(());
        }
        if let Input::Finished(epoch) = input {
            self.of(epoch).state = GrantState::Finished;
        }
        grants.iter().for_each(|grant| self.of(grant.epoch).state = GrantState::Revoked);
        Some(())
    }

    /// The grants that the schedule makes or revokes on `input`, after all earlier inputs.
    fn replay(&self, input: Input) -> Option<Vec<Grant>> {
        let queues = vec![vec![0], Vec::new()];
        let mut schedule = Schedule::new(&[1], queues, 1, self.epoch_before_round);
        let (mut made, mut answer) = (Vec::<Grant>::new(), None);
        for (count, input) in (1..).zip(self.inputs.iter().chain([&input])) {
            let now = A_WHILE * count;
            answer = match *input {
                Input::Grant => {
                    schedule.grant(now).inspect(|new| made.push(*new)).map(|new| vec![new])
                }
                Input::Finished(epoch) => schedule.finished(epoch, now),
                // A grant of an abandoned hedge is still running, but is not this schedule's.
                Input::Failed(epoch) => {
                    Some(schedule.failed(epoch, now)).filter(|it| !it.is_empty())
                }
                Input::Fenced(epoch) => {
                    let fenced = made.iter().find(|grant| grant.epoch == epoch);
                    fenced.map(|grant| schedule.fenced(*grant)).map(|()| Vec::new())
                }
            };
        }
        answer
    }
}
