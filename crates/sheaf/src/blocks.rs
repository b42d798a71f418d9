//! Turning a rank's blocks of arrays into the pieces of a call.
//!
//! If a rank finds something wrong with its blocks, it still enters the call and reports the error
//! there, so that all ranks get the same error.

#![allow(unsafe_code)]

use std::cell::OnceCell;

use sheaf_core::arrays::{Arrangement, Block, Contents, Inventory, Map, Metadata, Rows};
use sheaf_core::layout::Layout;
use sheaf_core::{Outcome, Rank, SheafError, Status};
use sheaf_net::{Buffer, ensure_room};
use xxhash_rust::xxh3::Xxh3;

use crate::device::{self, Devices};
use crate::loan::MOST_SPANS;
use crate::memory::{Region, Span};
use crate::{CallArguments, Member, View};

/// A table that lists more rows than this would take more memory than is likely to be there. Only the rows of
/// blocks that interleave in the file are listed.
const MAX_ROWS: u64 = 1 << 28;

/// More than a call takes for a block with the most axes and the longest name: its copies, its
/// view and the description of its rows.
const BLOCK_FOOTPRINT: usize = 2 << 10;

/// A replicated block on a device is hashed in parts of this size.
const HASHED_AT_ONCE: usize = 512 << 10;

/// Fails unless there is memory to describe `count` blocks to a call. They are many small
/// allocations, none of which can fail by itself without aborting the process.
pub fn ensure_room_for_blocks(count: usize) -> Result<(), SheafError> {
    let bytes = count.saturating_mul(BLOCK_FOOTPRINT);
    ensure_room(bytes).map_err(|error| error.needed_for(&format!("its {count} blocks")))
}

/// As [`Map::new`], but it leaves the library the memory that it needs for a call.
pub fn new_map(ids: &[i64], owned: usize) -> Result<Map, SheafError> {
    let map = ensure_room(Map::footprint(ids.len())).and_then(|()| Map::new(ids, owned));
    map.map_err(|error| error.needed_for(&format!("its map of {} cells", ids.len())))
}

pub(crate) fn invalid(why: impl Into<String>) -> SheafError {
    Status::Invalid.because(why)
}

/// One rank's blocks and where they are, or what is wrong with them.
#[derive(Default)]
pub(crate) struct RankBlocks {
    pub blocks: Vec<Block>,
    pub regions: Vec<Region>,
    pub devices: Devices,
    error: Option<SheafError>,
}

impl RankBlocks {
    /// If any are on devices, this waits for their kernels.
    pub fn new<'a>(views: impl Iterator<Item = View<'a>> + Clone) -> Self {
        let checked = views.clone().try_for_each(|view| view.check()).map_err(invalid);
        let checked = checked.and_then(|()| ensure_room_for_blocks(views.clone().count()));
        let regions = views.clone().map(|view| (view.region, view.block.has_halo()));
        let devices = match checked.and_then(|()| Devices::of(regions)) {
            Ok(devices) => devices,
            Err(error) => return Self { error: Some(error), ..Self::default() },
        };
        let (blocks, regions) = views.map(|view| (view.block.clone(), view.region)).unzip();
        Self { blocks, regions, devices, error: None }
    }

    /// The arrays that the blocks belong to, with this `metadata`.
    fn arrays(&self, metadata: &Metadata) -> Result<Contents, SheafError> {
        self.error.clone().map_or(Ok(()), Err)?;
        // A snapshot may have taken the room that there was when the blocks were copied.
        ensure_room_for_blocks(self.blocks.len())?;
        let arrays = self.blocks.iter().map(|block| block.array().clone());
        Contents::new(arrays)
            .and_then(|arrays| arrays.with_metadata(metadata.clone()))
            .map_err(invalid)
    }

    /// What `rank`, of so many `ranks`, lists in a save of these blocks with this `metadata`.
    ///
    /// # Safety
    /// The regions must be valid for reading.
    pub unsafe fn inventory(
        &self,
        rank: Rank,
        ranks: u32,
        metadata: &Metadata,
    ) -> Result<Inventory, SheafError> {
        let failure = OnceCell::new();
        let value_of = |index: usize| {
            if self.devices.hold(self.regions[index]) {
                // A lone rank has nobody to differ from, and is spared a second pass over the link.
                let hashed = if ranks > 1 { self.hash_on_device(index) } else { Ok(0) };
                return hashed.map_err(|error| failure.set(error)).unwrap_or_default();
            }
            let mut hasher = Xxh3::new();
            for (row, position) in self.blocks[index].rows(0, 0).pieces() {
                // SAFETY: the row lies within the block's region.
                hasher.update(unsafe {
                    let start = self.regions[index].pointer().add(position as usize);
                    std::slice::from_raw_parts(start, row.length as usize)
                });
            }
            hasher.digest128()
        };
        let inventory = Inventory::new(rank, self.arrays(metadata)?, &self.blocks, value_of);
        failure.into_inner().map_or(Ok(inventory), Err)
    }

    /// The hash that the block at `index` would have on the host.
    fn hash_on_device(&self, index: usize) -> Result<u128, SheafError> {
        let source = self.devices.source(self.regions[index].start);
        let (mut hasher, mut bytes) =
            (Xxh3::new(), Buffer::new(HASHED_AT_ONCE.min(self.regions[index].length))?);
        let rows = self.blocks[index].rows(0, 0);
        let mut rows = rows.pieces().map(|(row, position)| (position, row.length as usize));
        let (mut position, mut left) = (0, 0);
        loop {
            let (mut batch, mut room) = (Vec::new(), &mut bytes[..]);
            while !room.is_empty() && batch.len() < MOST_SPANS {
                if left == 0 {
                    let Some(row) = rows.next() else { break };
                    (position, left) = row;
                }
                let (bytes, rest) = room.split_at_mut(left.min(room.len()));
                let span = Span { position, bytes };
                (position, left) = (position + span.bytes.len() as u64, left - span.bytes.len());
                batch.push(span);
                room = rest;
            }
            if batch.is_empty() {
                return Ok(hasher.digest128());
            }
            source.take(&mut batch).map_err(device::failure)?;
            batch.iter().for_each(|span| hasher.update(span.bytes));
        }
    }

    /// The rows that `rank` saves by this `arrangement`.
    pub fn rows_to_save(
        &self,
        arrangement: &Arrangement,
        rank: Rank,
    ) -> Result<Vec<Rows>, SheafError> {
        let placed = self.placed(arrangement.layout())?;
        let saved = placed.filter(|(block, ..)| arrangement.is_saved_by(rank, block));
        Ok(saved.map(|(block, offset, position)| block.rows(offset, position)).collect())
    }

    /// The rows that a load fills, from a file of these `arrays`.
    pub fn rows_to_load(&self, arrays: &Contents) -> Result<Vec<Rows>, SheafError> {
        let placed = self.placed(arrays)?;
        Ok(placed.map(|(block, offset, position)| block.rows_to_load(offset, position)).collect())
    }

    /// Each block, with the offset of its array among these `arrays`, and its own position in memory.
    fn placed(
        &self,
        arrays: &Contents,
    ) -> Result<impl Iterator<Item = (&Block, u64, u64)>, SheafError> {
        self.error.clone().map_or(Ok(()), Err)?;
        let offsets = arrays.locate(self.blocks.iter().map(Block::array)).map_err(invalid)?;
        let placed = self.blocks.iter().zip(&self.regions).zip(offsets);
        Ok(placed.map(|((block, region), offset)| (block, offset, region.start as u64)))
    }
}

/// # Safety
/// The rows' positions must be addresses that stay valid for the save or the load until this ends. Those
/// that are not the host's must be on `devices`.
pub(crate) async unsafe fn call_with_rows(
    member: &mut Member,
    arguments: CallArguments<'_>,
    blocks: Result<Vec<Rows>, SheafError>,
    devices: &Devices,
) -> Outcome {
    let checked = blocks.and_then(|blocks| match Layout::Boxes(&blocks).piece_count() {
        ..=MAX_ROWS => Ok(blocks),
        count => Err(invalid(format!("its blocks have {count} rows, and the limit is {MAX_ROWS}"))),
    });
    let blocks = match checked {
        Ok(blocks) => blocks,
        Err(error) => return member.refuse(error).await,
    };
    member.call_on(arguments, Layout::Boxes(&blocks), devices.source(0)).await
}

#[cfg(test)]
mod tests {

    use sheaf_core::arrays::{Element, Order};

    use super::*;

    fn whole(name: &str) -> Block {
        Block::whole(name, Element::Int32, Order::C, &[2, 3])
    }

    #[test]
    fn memory_of_the_wrong_type_or_size_is_kept_as_the_calls_error() {
        let block = whole("sea").halo(&[0, 1], &[0, 1]);
        let error = |view| {
            RankBlocks::new([view].into_iter()).error.map(|it| it.message).unwrap_or_default()
        };
        assert_eq!(error(View::new(&block, &[0i32; 10])), "");
        assert!(error(View::new(&block, &[0i32; 6])).contains("takes 40 bytes with its halo"));
        assert!(error(View::new(&block, &[0f32; 10])).contains("holds float32"));
    }
}
