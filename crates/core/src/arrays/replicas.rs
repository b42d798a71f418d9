//! What becomes of a save whose ranks give one replicated array different cells.
//!
//! In a job's first save of the array that is a mistake, such as a seed of each rank's own, and a
//! restart would give every rank the same one. Later it is usually drift in rounding, and refusing
//! would cost a long run all its further saves.

use std::collections::BTreeSet;

use super::{Array, Dissent, Inventory};
use crate::digest::Digest;
use crate::{SheafError, Status};

/// Bounds the memory of a job that gives its arrays new names in every save.
const MOST_REMEMBERED: usize = 1 << 18;

/// The replicated arrays that a job has saved, to any file: many models put the date in its name.
#[derive(Debug, Default)]
pub struct SavedReplicas(BTreeSet<[u8; 8]>);

fn key(array: &Array) -> [u8; 8] {
    Digest::of_items([array]).short()
}

impl SavedReplicas {
    /// Refuses a save in which ranks differ on an array that the job has never saved.
    pub fn check(&self, inventory: &Inventory) -> Result<(), SheafError> {
        match inventory.dissents().find(|dissent| !self.0.contains(&key(dissent.array))) {
            Some(Dissent { array, lowest, other }) => Err(Status::Invalid.because(format!(
                "ranks disagree: rank {lowest} and rank {other} give different values for {array}, \
                 of which a checkpoint has one. If only one rank's value counts, list it on that \
                 rank alone. If each rank's does, give each a block of a larger array"
            ))),
            None => Ok(()),
        }
    }

    /// Notes that the save of `inventory` has committed.
    pub fn note(&mut self, inventory: &Inventory) {
        if self.0.len() < MOST_REMEMBERED {
            self.0.extend(inventory.replicated().map(key));
        }
    }
}
