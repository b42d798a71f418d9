//! Which cells a rank holds of an unstructured mesh, by their ids.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};

use crate::digest::Digest;
use crate::memory::{NoMemory, try_vec};

/// Cells whose ids follow each other, and which lie side by side in memory.
#[repr(C)]
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
pub(super) struct Run {
    /// The id of its first cell.
    pub id: u64,
    /// That cell's place in the rank's list of ids.
    pub place: u64,
    pub cells: u64,
}

/// Runs in the order of their ids. They are hashed once, however many arrays and calls use them.
#[derive(Debug)]
pub(super) struct Runs {
    pub list: Vec<Run>,
    digest: Digest,
}

impl Runs {
    fn of(ids: &[i64]) -> Result<Self, NoMemory> {
        let stretches = || ids.chunk_by(|id, next| *id >= 0 && id.checked_add(1) == Some(*next));
        let mut list = try_vec(stretches().filter(|stretch| stretch[0] >= 0).count())?;
        let mut place = 0;
        for stretch in stretches() {
            let cells = stretch.len() as u64;
            list.extend(u64::try_from(stretch[0]).map(|id| Run { id, place, cells }));
            place += cells;
        }
        list.sort_unstable_by_key(|run| run.id);
        Ok(Self { digest: Digest::of_bytes(bytemuck::cast_slice(&list)), list })
    }
}

impl PartialEq for Runs {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Runs {}

impl Hash for Runs {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

/// The cells that one rank holds, in the order of its memory. Any number of arrays share one map,
/// and a clone costs nothing.
///
/// Making a map checks nothing. A bad one is found in the call, so that it fails on all ranks.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Map {
    /// How many ids it has, with ghosts and padding.
    pub(super) length: u64,
    owned: u64,
    /// One more than the highest id.
    end: u64,
    pub(super) saved: Arc<Runs>,
    pub(super) loaded: Arc<Runs>,
}

impl Map {
    /// The memory that a map of `count` ids may take.
    pub fn footprint(count: usize) -> usize {
        count.saturating_mul(2 * size_of::<Run>())
    }

    /// The map of `ids`, which count from 0. A negative one marks padding, which is neither saved nor loaded.
    /// A save takes the first `owned` cells, and a load fills all.
    ///
    /// # Errors
    /// If there is no memory for it.
    pub fn new(ids: &[i64], owned: usize) -> Result<Self, NoMemory> {
        let loaded = Arc::new(Runs::of(ids)?);
        let saved = match owned < ids.len() {
            true => Arc::new(Runs::of(&ids[..owned])?),
            false => loaded.clone(),
        };
        let end = loaded.list.iter().map(|run| run.id + run.cells).max().unwrap_or(0);
        Ok(Self { length: ids.len() as u64, owned: owned as u64, end, saved, loaded })
    }

    /// What is wrong with it as a map of so many `cells`. That reads well after "its map of t".
    pub(super) fn check(&self, cells: u64) -> Result<(), String> {
        let Self { length, owned, end, .. } = *self;
        if owned > length {
            return Err(format!("owns {owned} cells, but has only {length} ids"));
        }
        if end > cells {
            let id = end - 1;
            return Err(format!("has cell {id}, counted from 0, but its axes have only {cells}"));
        }
        Ok(())
    }
}
