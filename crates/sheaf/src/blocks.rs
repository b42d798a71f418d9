//! Turning a rank's blocks of arrays into the pieces of a call.
//!
//! If a rank finds something wrong with its blocks, it still enters the call and reports the error
//! there, so that all ranks get the same error.

#![allow(unsafe_code)]

use std::sync::Arc;

use sheaf_core::arrays::{Arrangement, Block, Contents, Inventory, Map, Metadata, Rows};
use sheaf_core::layout::Layout;
use sheaf_core::{Outcome, Rank, SheafError, Status};
use sheaf_net::ensure_room;
use xxhash_rust::xxh3::Xxh3;

use crate::memory::{Borrowed, Region};
use crate::{CallArguments, Member, View};

/// A table that lists more rows than this would take more memory than is likely to be there. Only the rows of
/// blocks that interleave in the file are listed.
const MAX_ROWS: u64 = 1 << 28;

/// More than a call takes for a block with the most axes and the longest name: its copies, its
/// view and the description of its rows.
const BLOCK_FOOTPRINT: usize = 2 << 10;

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
    error: Option<SheafError>,
}

impl RankBlocks {
    pub fn new<'a>(views: impl Iterator<Item = View<'a>> + Clone) -> Self {
        let checked = views.clone().try_for_each(|view| view.check()).map_err(invalid);
        if let Err(error) = checked.and_then(|()| ensure_room_for_blocks(views.clone().count())) {
            return Self { error: Some(error), ..Self::default() };
        }
        let (blocks, regions) = views.map(|view| (view.block.clone(), view.region)).unzip();
        Self { blocks, regions, error: None }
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

    /// What `rank` lists in a save of these blocks with this `metadata`.
    ///
    /// # Safety
    /// The regions must be valid for reading.
    pub unsafe fn inventory(
        &self,
        rank: Rank,
        metadata: &Metadata,
    ) -> Result<Inventory, SheafError> {
        let value_of = |index: usize| {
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
        Ok(Inventory::new(rank, self.arrays(metadata)?, &self.blocks, value_of))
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
/// The rows' positions must be addresses that stay valid for the save or the load until this ends.
pub(crate) async unsafe fn call_with_rows(
    member: &mut Member,
    arguments: CallArguments<'_>,
    blocks: Result<Vec<Rows>, SheafError>,
) -> Outcome {
    let checked = blocks.and_then(|blocks| match Layout::Boxes(&blocks).piece_count() {
        ..=MAX_ROWS => Ok(blocks),
        count => Err(invalid(format!("its blocks have {count} rows, and the limit is {MAX_ROWS}"))),
    });
    let blocks = match checked {
        Ok(blocks) => blocks,
        Err(error) => return member.refuse(error).await,
    };
    member.call_on(arguments, Layout::Boxes(&blocks), Arc::new(Borrowed { start: 0 })).await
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
