//! What ranks send of their [`Inventory`] in a save of arrays.
//!
//! In most jobs all ranks list the same arrays, with the same metadata and replicated values. Rank
//! zero's inventory then says all that the root needs, so the others send only a digest. A leader
//! would otherwise decode and merge every rank's list, one after another, while the job waits.
//!
//! # Invariants
//!
//! 1. An inventory that lacks some ranks is acted on only if all ranks have the same digest.

use serde::{Deserialize, Serialize};

use super::Inventory;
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
}

impl Declaration {
    /// One rank's whole inventory.
    pub fn in_full(own: Inventory) -> Self {
        Self { likeness: Some(own.likeness()), is_abridged: false, inventory: Some(own) }
    }

    /// Only the digest of one rank's inventory.
    pub fn abridged(own: &Inventory) -> Self {
        Self { likeness: Some(own.likeness()), is_abridged: true, inventory: None }
    }

    /// Whether its inventory can stand for that of all its ranks.
    pub fn speaks_for_all(&self) -> bool {
        !self.is_abridged || self.likeness.is_some()
    }

    /// The inventory of the ranks that have sent theirs.
    pub fn into_inventory(self) -> Option<Inventory> {
        self.inventory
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
        Ok(Self {
            inventory,
            is_abridged: self.is_abridged || other.is_abridged,
            likeness: self.likeness.filter(|ours| other.likeness == Some(*ours)),
        })
    }
}
