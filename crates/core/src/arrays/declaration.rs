//! What ranks send of their [`Inventory`] in a save of arrays.
//!
//! In most jobs all ranks list the same arrays, with the same metadata and replicated values. Rank
//! zero's inventory then says all that the root needs, so the others send only a digest, and how many cells they hold. A leader
//! would otherwise decode and merge every rank's list, one after another, while the job waits.
//!
//! # Invariants
//!
//! 1. An inventory that lacks some ranks is acted on only if all ranks have the same digest.
//! 2. Its counts of cells are then those of all ranks.

use serde::{Deserialize, Serialize};

use super::{Inventory, MAX_ARRAYS};
use crate::codec::at_most;
use crate::digest::Digest;

/// What some ranks have said of their arrays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// That of the ranks which have sent theirs.
    inventory: Option<Inventory>,
    /// Whether some rank has sent only its digest.
    is_abridged: bool,
    /// The [likeness](Inventory::likeness) of all these ranks, if they have the same.
    likeness: Option<Digest>,
    /// For each array, the cells of the ranks that have sent only a digest.
    #[serde(deserialize_with = "at_most::<MAX_ARRAYS, _, _>")]
    abridged_cells: Vec<u64>,
}

impl Declaration {
    /// One rank's whole inventory.
    pub fn in_full(own: Inventory) -> Self {
        let likeness = Some(own.likeness());
        Self { likeness, is_abridged: false, inventory: Some(own), abridged_cells: Vec::new() }
    }

    /// Only the digest of one rank's inventory.
    pub fn abridged(own: &Inventory) -> Self {
        let likeness = Some(own.likeness());
        Self { likeness, is_abridged: true, inventory: None, abridged_cells: own.cell_counts() }
    }

    /// Whether its inventory can stand for that of all its ranks.
    pub fn speaks_for_all(&self) -> bool {
        !self.is_abridged || self.likeness.is_some()
    }

    /// The inventory of the ranks that have sent theirs, with the cells of all that it speaks for.
    pub fn into_inventory(self) -> Option<Inventory> {
        let mut inventory = self.inventory?;
        if self.likeness.is_some() {
            inventory.add_cells(&self.abridged_cells);
        }
        Some(inventory)
    }

    /// What two sets of ranks have said together.
    ///
    /// # Errors
    /// As for [`Inventory::merge`].
    pub fn merge(self, other: Self) -> Result<Self, String> {
        let inventory = match (self.inventory, other.inventory) {
            (Some(ours), Some(theirs)) => Some(ours.merge(theirs)?),
            (ours, theirs) => ours.or(theirs),
        };
        let mut abridged_cells = self.abridged_cells;
        abridged_cells.resize(abridged_cells.len().max(other.abridged_cells.len()), 0);
        for (ours, theirs) in abridged_cells.iter_mut().zip(other.abridged_cells) {
            *ours = ours.saturating_add(theirs);
        }
        Ok(Self {
            inventory,
            abridged_cells,
            is_abridged: self.is_abridged || other.is_abridged,
            likeness: self.likeness.filter(|ours| other.likeness == Some(*ours)),
        })
    }
}
