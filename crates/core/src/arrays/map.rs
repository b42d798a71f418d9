//! Which cells a rank holds of an unstructured mesh, by their ids.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use crate::digest::Digest;
use crate::memory::{NoMemory, try_vec};
use crate::table::{BadPiece, Listed};
use crate::{ByteRange, MAX_FILE_SIZE, Piece};

/// The table of some ids, in which each cell counts as one byte. It is sorted and hashed once, however many
/// arrays and calls use it.
#[derive(Debug)]
pub(crate) struct Runs {
    pub listed: Listed,
    /// The places among the ids that are no padding, in order.
    pub filled: Vec<ByteRange>,
    digest: Digest,
}

impl Runs {
    fn of(ids: &[i64]) -> Result<Self, NoMemory> {
        let stretches = ids.chunk_by(|id, next| *id >= 0 && id.checked_add(1) == Some(*next));
        let placed = stretches.scan(0, |place, stretch| {
            let length = stretch.len() as u64;
            Some((stretch[0], length, std::mem::replace(place, *place + length)))
        });
        let runs = placed.filter_map(|(id, length, place)| {
            Some((Piece { offset: id.try_into().ok()?, length }, place))
        });
        let mut listed = match Listed::new(runs.clone(), runs.count(), MAX_FILE_SIZE) {
            Ok(listed) => listed,
            Err(BadPiece::NoMemory(error)) => return Err(error),
            // No array has such an id, so `Map::check` refuses the map wherever it is used.
            Err(_) => Listed::default(),
        };
        listed.extents.share();
        Ok(Self {
            listed,
            filled: filled_places(ids)?,
            digest: Digest::of_bytes(bytemuck::cast_slice(ids)),
        })
    }
}

fn filled_places(ids: &[i64]) -> Result<Vec<ByteRange>, NoMemory> {
    let stretches = ids.chunk_by(|id, next| (*id < 0) == (*next < 0)).scan(0, |place, stretch| {
        let range = ByteRange::at(*place, stretch.len() as u64);
        *place = range.end;
        Some((stretch[0] >= 0).then_some(range))
    });
    let mut filled = try_vec(stretches.clone().flatten().count())?;
    filled.extend(stretches.flatten());
    Ok(filled)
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
        count.saturating_mul(2 * Listed::BYTES_A_PIECE)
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
        let end = ids.iter().max().and_then(|id| u64::try_from(*id).ok()).map_or(0, |id| id + 1);
        Ok(Self { length: ids.len() as u64, owned: owned as u64, end, saved, loaded })
    }

    /// What is wrong with it as a map of so many `cells`. That reads well after "its map of t".
    pub(super) fn check(&self, cells: u64) -> Result<(), String> {
        let Self { length, owned, end, .. } = *self;
        if owned > length {
            return Err(format!("owns {owned} cells, but has only {length} ids"));
        }
        if end > cells.min(MAX_FILE_SIZE) {
            let id = end - 1;
            return Err(format!("has cell {id}, counted from 0, but its axes have only {cells}"));
        }
        Ok(())
    }
}
