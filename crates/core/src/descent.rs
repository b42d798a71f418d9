//! Which checkpoints a checkpoint descends from. Numbers cannot show that, since a file may go back and use them again.
//!
//! Each checkpoint lies on a *branch*, and records the *tip* of every branch in its past: the last checkpoint of that
//! branch from which it descends. A file that one process has saved a million times has one tip.
//!
//! Invariants:
//! - A branch is a line: each of its checkpoints descends from all that have a lower number. So a branch and a
//!   number name one checkpoint for good, and one tip proves descent from all before it.
//! - Only the process that began a branch continues it, and only over a base that descends from its last commit.
//! - Nothing records a going back, so a removal by hand or a restored backup is noticed like any other.
//! - What is not proved counts as not descended.

use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::records::KeptCheckpoint;
use crate::{AttemptId, Checkpoint};

/// A checkpoint remembers the branches of so many processes that have saved its file last.
pub const MAX_BRANCHES: usize = 1024;

/// The name of a branch. The default is that of none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch(pub u64);

impl Branch {
    fn begun_by(attempt: AttemptId) -> Self {
        // A run's name is random, and an odd factor keeps its calls apart.
        const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
        Self((attempt.run.0 ^ attempt.call.0.wrapping_mul(SPREAD)).max(1))
    }
}

/// A checkpoint, by its place on its branch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    /// The branch.
    pub branch: Branch,
    /// The checkpoint's number.
    pub number: Checkpoint,
}

/// A checkpoint's past.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    /// Its own branch.
    pub branch: Branch,
    /// The tips of the others, the oldest first.
    #[serde(deserialize_with = "at_most::<MAX_BRANCHES, _, _>")]
    pub others: Vec<Tip>,
    /// Up to this number it may have ancestors of which it knows nothing.
    pub forgotten: Checkpoint,
}

/// A checkpoint with its past, and nothing else.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Descendant {
    /// Its number.
    pub number: Checkpoint,
    /// Its past.
    pub descent: Descent,
}

impl Descendant {
    /// Checkpoint `number` of this `branch`, of whose past nothing else is known.
    fn alone(branch: Branch, number: Checkpoint) -> Self {
        let forgotten = Checkpoint(number.0.saturating_sub(1));
        Self { number, descent: Descent { branch, others: Vec::new(), forgotten } }
    }

    /// Checkpoint `number`, which `attempt` saves over `base`. This process has `last` committed that one to the
    /// file, and must never give it again, whether this save succeeds or not.
    pub fn of(
        base: Option<&KeptCheckpoint>,
        (number, attempt): (Checkpoint, AttemptId),
        last: Option<Tip>,
    ) -> Self {
        let new_branch = Branch::begun_by(attempt);
        let Some(base) = base.map(KeptCheckpoint::descendant) else {
            // The base may only have lost its description.
            return Self::alone(new_branch, number);
        };
        let mut others = Vec::from_iter(base.tips());
        let own = others.iter().position(|tip| Some(*tip) == last);
        let branch = own.map_or(new_branch, |index| others.remove(index).branch);
        let excess = others.len().saturating_sub(MAX_BRANCHES);
        let dropped = others.drain(..excess).map(|tip| tip.number);
        let forgotten = dropped.fold(base.descent.forgotten, Checkpoint::max);
        Self { number, descent: Descent { branch, others, forgotten } }
    }

    /// Itself.
    pub fn tip(&self) -> Tip {
        Tip { branch: self.descent.branch, number: self.number }
    }

    fn tips(&self) -> impl Iterator<Item = Tip> {
        self.descent.others.iter().copied().chain([self.tip()])
    }

    fn last_on(&self, branch: Branch) -> Option<Checkpoint> {
        self.tips().find(|tip| tip.branch == branch).map(|tip| tip.number)
    }

    /// Whether it is proved to be that checkpoint, or to descend from it.
    pub fn descends_from(&self, ancestor: Tip) -> bool {
        self.last_on(ancestor.branch).is_some_and(|last| last >= ancestor.number)
    }

    /// Whether it may descend from that checkpoint, although nothing proves that any more.
    pub fn may_have_forgotten(&self, ancestor: Tip) -> bool {
        ancestor.number <= self.descent.forgotten && self.last_on(ancestor.branch).is_none()
    }

    /// The highest number that a checkpoint may have which is in both its past and that of the `other`.
    pub fn last_shared_with(&self, other: &Self) -> Checkpoint {
        let shared =
            |tip: Tip| tip.number.min(other.last_on(tip.branch).unwrap_or(other.descent.forgotten));
        let unknown = self.descent.forgotten.min(other.number);
        self.tips().map(shared).fold(unknown, Checkpoint::max)
    }
}

impl KeptCheckpoint {
    /// One that an earlier version has saved begins a branch.
    pub fn branch(&self) -> Branch {
        self.descent.as_ref().map_or_else(|| Branch::begun_by(self.attempt), |it| it.branch)
    }

    /// All that it knows of its past.
    pub fn descendant(&self) -> Descendant {
        match self.descent.as_deref() {
            Some(descent) => Descendant { number: self.number, descent: descent.clone() },
            None => Descendant::alone(self.branch(), self.number),
        }
    }

    /// Follows the commit of its successor in the same record, which then holds the past of both.
    pub(crate) fn leave_past_to_successor(&mut self) {
        if let Some(descent) = &mut self.descent {
            **descent = Descendant::alone(descent.branch, self.number).descent;
        }
    }

    /// Takes its past back from a `later` checkpoint of the same record, which is about to be removed.
    pub(crate) fn take_past_from(&mut self, later: &Self) {
        let (Some(descent), later) = (&mut self.descent, later.descendant()) else { return };
        let mut others = Vec::from_iter(later.tips().filter(|tip| tip.branch != descent.branch));
        // A branch that began later has no checkpoint with such a number, so its tip then proves nothing.
        others.iter_mut().for_each(|tip| tip.number = tip.number.min(self.number));
        others.truncate(MAX_BRANCHES);
        descent.others = others;
        descent.forgotten = later.descent.forgotten.min(descent.forgotten);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::File;
    use crate::testing::{attempt, checkpoint, file_name};

    /// A file that keeps three, and the last commit of each process.
    #[derive(Default)]
    struct Site {
        file: File,
        last: std::collections::BTreeMap<usize, Tip>,
        saves: u64,
    }

    impl Site {
        fn save(&mut self, process: usize, number: u64) -> Tip {
            self.saves += 1;
            let (base, attempt) = (self.file.checkpoints.last(), attempt(self.saves));
            let new =
                Descendant::of(base, (Checkpoint(number), attempt), self.last.remove(&process));
            self.last.insert(process, new.tip());
            let descent = Some(Box::new(new.descent));
            let kept = KeptCheckpoint { attempt, descent, ..checkpoint(number, &[]) };
            self.file.commit(&file_name(), base.map(|it| it.attempt), kept, 3, |_| 0).unwrap();
            self.newest().tip()
        }

        fn go_back(&mut self, number: u64) {
            self.file.remove(&file_name(), Some(Checkpoint(number)), &self.file.clone()).unwrap();
        }

        fn newest(&self) -> Descendant {
            self.file.checkpoints.last().unwrap().descendant()
        }
    }

    #[test]
    fn processes_that_take_turns_have_one_tip_each() {
        let mut site = Site::default();
        let saved = Vec::from_iter((1..5000).map(|number| site.save(number as usize % 2, number)));
        assert_eq!(site.newest().tips().count(), 2);
        assert!(saved.iter().all(|tip| site.newest().descends_from(*tip)));
    }

    /// Three processes save and go back in every order, and so use numbers again.
    #[test]
    fn descent_is_proved_if_and_only_if_it_holds() {
        for mut choices in 0..5_u32.pow(7) {
            let (mut site, mut line, mut all) = (Site::default(), Vec::<Tip>::new(), Vec::new());
            for _ in 0..7 {
                let kept = &site.file.checkpoints;
                match choices as usize % 5 {
                    process @ 0..3 => {
                        line.push(site.save(process, line.len() as u64 + 1));
                        all.extend(line.last().copied());
                    }
                    back if kept.len() > back - 2 => {
                        line.truncate(line.len() - (back - 2));
                        site.go_back(line.len() as u64);
                    }
                    _ => {}
                }
                choices /= 5;
            }
            for tip in &all {
                assert_eq!(all.iter().filter(|other| *other == tip).count(), 1);
                assert_eq!(site.newest().descends_from(*tip), line.contains(tip));
            }
        }
    }

    #[test]
    fn only_the_oldest_branches_are_forgotten() {
        let mut site = Site::default();
        let count = MAX_BRANCHES + 2;
        let saved = Vec::from_iter((1..=count).map(|process| site.save(process, process as u64)));
        let newest = site.newest();
        assert!(!newest.descends_from(saved[0]) && newest.may_have_forgotten(saved[0]));
        assert!(saved[1..].iter().all(|tip| newest.descends_from(*tip)));
        assert!(site.file.checkpoints[0].descendant().descent.others.is_empty());
    }

    #[test]
    fn a_checkpoint_of_an_earlier_version_has_descendants() {
        let mut site = Site::default();
        let old = KeptCheckpoint { attempt: attempt(99), ..checkpoint(7, &[]) };
        site.file.checkpoints.push(old.clone());
        site.save(0, 8);
        assert!(site.newest().descends_from(old.descendant().tip()));
    }
}
