//! Doing a task that has been lost in *instalments*, so that the next fault loses little of it.
//!
//! - A task is first granted whole. Once it has been lost, a grant is for one group's bytes, and each later one
//!   for twice as many as the last. So most of a task takes few grants, and faults that leave time for one group
//!   cannot keep it from ending.
//! - What an instalment has done is kept, whatever becomes of the later ones.
//! - Each begins just where the last has ended, and the task's result is all of theirs, in order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::message::aggregator::Done;
use crate::{SheafError, invariant};

/// The part of its task that one grant is for. The default is all of it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instalment {
    /// The place at which it begins. Places ascend through a task, and only aggregators know what they mean.
    pub from: u64,
    /// It begins no further window once it has so many bytes.
    pub bytes: Option<u64>,
}

/// An [`Instalment`], while an aggregator works through it.
#[derive(Debug)]
pub struct Allowance {
    instalment: Instalment,
    taken: u64,
    /// The place of the first window that has been left to the next instalment, if one has.
    pub rest: Option<u64>,
}

impl Allowance {
    /// The whole of `instalment`.
    pub fn of(instalment: Instalment) -> Self {
        Self { instalment, taken: 0, rest: None }
    }

    /// Says whether the window at `place`, which has so many `bytes`, is in the instalment. Ask in order.
    pub fn takes(&mut self, place: u64, bytes: u64) -> bool {
        if place < self.instalment.from {
            return false;
        }
        if self.instalment.bytes.is_some_and(|most| self.taken >= most) {
            self.rest.get_or_insert(place);
            return false;
        }
        self.taken = self.taken.saturating_add(bytes);
        true
    }
}

/// What a coordinator keeps of the tasks that have been lost, and are not yet done.
#[derive(Debug)]
pub struct Instalments {
    first_bytes: u64,
    tasks: BTreeMap<usize, (Instalment, Done)>,
}

impl Instalments {
    /// After a loss, the first instalment has `first_bytes`.
    pub fn new(first_bytes: u64) -> Self {
        Self { first_bytes, tasks: BTreeMap::new() }
    }

    /// What a grant of `task` is for now.
    pub fn next(&self, task: usize) -> Instalment {
        self.tasks.get(&task).map(|(next, _)| *next).unwrap_or_default()
    }

    /// Takes note that the work of a grant of `task` has been lost.
    pub fn lost(&mut self, task: usize) {
        self.tasks.entry(task).or_default().0.bytes = Some(self.first_bytes);
    }

    /// Keeps what a grant of `task` has `done`, which has left the `rest` from some place on. The caller
    /// must withdraw all other grants of the task.
    ///
    /// # Errors
    /// If the grant has got no further than it began.
    pub fn keep(&mut self, task: usize, done: Done, rest: u64) -> Result<(), SheafError> {
        let (next, kept) = self.tasks.entry(task).or_default();
        invariant!(rest > next.from, "an instalment ends after it begins");
        *next = Instalment { from: rest, bytes: next.bytes.map(|bytes| bytes.saturating_mul(2)) };
        kept.append(done);
        Ok(())
    }

    /// The result of `task`, given what its `last` grant has done.
    pub fn finish(&mut self, task: usize, last: Done) -> Done {
        let Some((_, mut all)) = self.tasks.remove(&task) else { return last };
        all.append(last);
        all
    }
}

impl Done {
    /// Adds what a further `part` of the same task has done.
    pub fn append(&mut self, part: Self) {
        self.segments.extend(part.segments);
        self.sealed.extend(part.sealed);
        self.bytes = self.bytes.saturating_add(part.bytes);
        self.traffic += part.traffic;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a task of 100 windows of 10 bytes, in which every grant that `is_lost` says so of is lost.
    /// Gives how many windows each grant took, and the bytes of the result.
    fn run(is_lost: impl Fn(usize, u64) -> bool) -> (Vec<u64>, u64) {
        let mut instalments = Instalments::new(10);
        let mut sizes = Vec::new();
        loop {
            let mut allowance = Allowance::of(instalments.next(0));
            let windows = (0..100).filter(|place| allowance.takes(*place, 10)).count() as u64;
            let done = Done { bytes: 10 * windows, ..Done::default() };
            sizes.push(windows);
            match allowance.rest {
                _ if is_lost(sizes.len(), windows) => instalments.lost(0),
                Some(rest) => instalments.keep(0, done, rest).unwrap(),
                None => return (sizes, instalments.finish(0, done).bytes),
            }
        }
    }

    #[test]
    fn a_task_that_is_never_lost_takes_one_grant() {
        assert_eq!(run(|_, _| false), (vec![100], 1000));
    }

    #[test]
    fn a_lost_task_comes_back_small_and_grows() {
        assert_eq!(run(|grant, _| grant == 1), (vec![100, 1, 2, 4, 8, 16, 32, 37], 1000));
    }

    #[test]
    fn a_task_ends_with_each_byte_once_although_every_long_grant_is_lost() {
        let (sizes, bytes) = run(|_, windows| windows > 4);
        assert_eq!((&sizes[..6], bytes), (&[100, 1, 2, 4, 8, 1][..], 1000));
    }

    #[test]
    fn an_instalment_that_gets_nowhere_is_an_error() {
        let mut instalments = Instalments::new(10);
        instalments.lost(0);
        instalments.keep(0, Done::default(), 7).unwrap();
        assert!(instalments.keep(0, Done::default(), 7).is_err());
    }
}
