//! What a writer may claim of a part whose server has restarted under it.
//!
//! A server's next boot carries on with an open object, from what its receipts show. After a loss of power,
//! or on an old disk, that may be less than the writer was told. Only the writer can know.
//!
//! # Invariants
//!
//! 1. A part names a boot only if that boot began with every write that earlier boots had answered.
//! 2. Its bytes reach to the end of the last write that was answered. A server counts an object's writes in one
//!    order and keeps the first of them, so one that has taken so many bytes has them all.

use std::collections::BTreeMap;

use crate::Boot;
use crate::message::server::Stored;

/// What a part names once a restart has lost some of its writes. No server has this boot, so none will seal it.
pub const MIXED_BOOTS: Boot = Boot(0);

/// The answers of one server to the writes of one object, in any order.
#[derive(Debug, Default)]
pub struct BootsOfPart(BTreeMap<Boot, Stored>);

impl BootsOfPart {
    /// Notes one more answer.
    pub fn note(&mut self, stored: Stored) {
        let furthest = self.0.entry(stored.boot).or_insert(stored);
        furthest.taken = furthest.taken.max(stored.taken);
    }

    /// Whether a restart has lost some of the writes.
    pub fn has_lost_writes(&self) -> bool {
        self.0.len() > 1 && self.last().is_none()
    }

    /// The [`boot`](crate::image::Part::boot) and the bytes of the part, unless no write was answered.
    pub fn claim(&self) -> Option<(Boot, u64)> {
        let most = self.0.values().map(|stored| stored.taken).max()?;
        Some(self.last().map_or((MIXED_BOOTS, most), |last| (last.boot, last.taken)))
    }

    /// The boot that has the writes of all the others, if one has.
    fn last(&self) -> Option<&Stored> {
        let whole_predecessor = |stored: &&Stored| {
            let (boot, taken) = stored.follows?;
            self.0.get(&boot).filter(|earlier| earlier.taken <= taken)
        };
        self.0.values().find(|last| {
            let line = std::iter::successors(Some(*last), whole_predecessor);
            line.take(self.0.len() + 1).count() == self.0.len()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Answer = (u64, u64, Option<(u64, u64)>);

    /// The claim after these answers, which must not depend on their order.
    fn claim(answers: &[Answer]) -> (u64, u64) {
        let claim_after = |answers: &mut dyn Iterator<Item = &Answer>| {
            let mut boots = BootsOfPart::default();
            for &(boot, taken, follows) in answers {
                let follows = follows.map(|(boot, taken)| (Boot(boot), taken));
                boots.note(Stored { boot: Boot(boot), taken, follows });
            }
            let (boot, bytes) = boots.claim().unwrap();
            assert_eq!(boots.has_lost_writes(), boot == MIXED_BOOTS);
            (boot.0, bytes)
        };
        let forward = claim_after(&mut answers.iter());
        assert_eq!(forward, claim_after(&mut answers.iter().rev()));
        forward
    }

    #[test]
    fn a_part_reaches_to_the_last_write_that_was_answered() {
        assert_eq!(claim(&[(7, 10, None), (7, 30, None)]), (7, 30));
        assert_eq!(BootsOfPart::default().claim(), None);
    }

    #[test]
    fn a_boot_that_has_carried_on_with_all_answered_writes_is_named() {
        assert_eq!(
            claim(&[(7, 20, None), (5, 40, Some((7, 30))), (6, 50, Some((5, 40)))]),
            (6, 50)
        );
        assert_eq!(claim(&[(5, 40, Some((7, 30)))]), (5, 40));
    }

    #[test]
    fn later_writes_do_not_hide_one_that_a_restart_has_lost() {
        assert_eq!(claim(&[(7, 20, None), (5, 90, Some((7, 10)))]).0, 0);
        assert_eq!(claim(&[(7, 20, None), (5, 90, None)]).0, 0);
    }

    #[test]
    fn an_old_disk_that_carries_on_from_the_same_boot_has_lost_what_came_between() {
        assert_eq!(claim(&[(7, 20, None), (5, 30, Some((7, 20))), (6, 90, Some((7, 20)))]).0, 0);
    }
}
