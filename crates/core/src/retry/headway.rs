//! Telling a task that gets on from one that moves the same bytes again and again.
//!
//! A grant makes *headway* once it has clearly got further than all the failed grants of its task had.

use std::collections::BTreeMap;

use crate::Epoch;
use crate::plan::Grant;

/// Grants are asked only now and then, so a failed one may have got further by this part than it had said.
const UNSEEN_PART: u64 = 8;

/// How far grants have got, in bytes.
#[derive(Debug, Default)]
pub struct Headway {
    running: BTreeMap<Epoch, u64>,
    /// The most of any failed grant, by its task.
    failed: BTreeMap<usize, u64>,
}

impl Headway {
    /// Takes note that `grant` has dealt with so many `bytes`, and says whether that is headway.
    pub fn reaches(&mut self, grant: Grant, bytes: u64) -> bool {
        self.running.insert(grant.epoch, bytes);
        let is_beyond = |most: &u64| bytes > most.saturating_add(most / UNSEEN_PART);
        self.failed.get(&grant.task).is_none_or(is_beyond)
    }

    /// Takes note that `grant` has failed.
    pub fn failed(&mut self, grant: Grant) {
        if let Some(bytes) = self.running.remove(&grant.epoch) {
            let most = self.failed.entry(grant.task).or_default();
            *most = bytes.max(*most);
        }
    }

    /// Takes note that what `grant` has done is kept, so that later grants of its task move other bytes.
    pub fn kept(&mut self, grant: Grant) {
        self.running.remove(&grant.epoch);
        self.failed.remove(&grant.task);
    }
}
