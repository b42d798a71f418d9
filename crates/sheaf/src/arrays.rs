//! Saving and loading named arrays, straight from and to the memory that holds them.
//!
//! A load is two collective calls. The first learns which checkpoint is meant and what it holds,
//! and the second reads that very checkpoint or fails. Whatever one rank finds wrong, it carries
//! into the next call, so that all ranks get the same error.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::hash::Hash;
use std::sync::Arc;

use sheaf_core::arrays::{Block, Contents, Metadata, Rows};
use sheaf_core::codec::{decode, encode};
use sheaf_core::table::Table;
use sheaf_core::{AttemptId, Checkpoint, Outcome, Piece, Rank, SheafError, Status};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::memory::{Borrowed, Region};
use crate::{CallArguments, Job, Member, View, ViewMut};

/// A table of more rows than this would take more memory than is likely to be there.
const MAX_ROWS: u64 = 1 << 28;

/// One checkpoint, which cannot be mistaken for another that comes to have its name and number.
/// It does not keep the checkpoint from being reclaimed: reads then fail as [`Status::Expired`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pinned {
    /// The file.
    pub file: String,
    /// The checkpoint's number.
    pub number: Checkpoint,
    /// The size of the file in it.
    pub size: u64,
    /// Its arrays, with their dimension names and attributes.
    pub arrays: Contents,
    pub(crate) saved_by: Option<AttemptId>,
}

impl Pinned {
    /// Bytes from which another process with the same version of Sheaf can make it again.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { file, number, size, arrays, saved_by } = self;
        encode(&(file, number, size, arrays, saved_by))
    }

    /// The reverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SheafError> {
        let foreign =
            |_| Status::Invalid.because("this version of Sheaf did not pin that checkpoint");
        let (file, number, size, arrays, saved_by) = decode(bytes).map_err(foreign)?;
        Ok(Self { file, number, size, arrays, saved_by })
    }
}

impl Job {
    /// Saves a checkpoint of arrays. Every rank lists every array, if only with an empty part, and
    /// may list several blocks of one. Cells that no rank holds keep their values if the previous
    /// checkpoint had the same arrays, and are otherwise zero.
    pub fn save(&mut self, file: &str, checkpoint: Checkpoint, views: &[View<'_>]) -> Outcome {
        self.save_with(file, checkpoint, views, &Metadata::default())
    }

    /// As [`Self::save`], with dimension names and attributes. Every rank gives the same.
    pub fn save_with(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
        metadata: &Metadata,
    ) -> Outcome {
        let (rank, holdings) = (self.rank(), Holdings::new(views.iter().copied()));
        // SAFETY: the views are borrowed for the whole call.
        self.run(async |member| unsafe {
            save(member, rank, file, checkpoint, &holdings, metadata).await
        })
    }

    /// Loads blocks of the arrays of a checkpoint, or of the newest. Ranks may ask for different
    /// arrays, and for the same cells. If a name, type, order or shape is not that of the
    /// checkpoint, no rank's memory is touched.
    pub fn load(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
        views: &mut [ViewMut<'_>],
    ) -> Outcome {
        self.loaded = None;
        loop {
            let pinned = self.pin(file, checkpoint)?;
            match self.load_pinned(&pinned, views) {
                // Others have been saved since it was found.
                Err(failure) if failure.status == Status::Expired && checkpoint.is_none() => {}
                outcome => return outcome,
            }
        }
    }

    /// Finds a checkpoint, or the newest, and what it holds. This too is collective.
    pub fn pin(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Pinned, SheafError> {
        let report = self.read_all(file, checkpoint, &[], &mut [])?;
        let (number, size, saved_by) = (report.checkpoint, report.file_size, report.saved_by);
        Ok(Pinned { file: file.to_owned(), number, size, arrays: report.arrays, saved_by })
    }

    /// As [`Self::load`], from a checkpoint that has been found already.
    pub fn load_pinned(&mut self, pinned: &Pinned, views: &mut [ViewMut<'_>]) -> Outcome {
        let holdings = Holdings::new(views.iter().map(|view| view.0));
        let rows = holdings.rows(&pinned.arrays, |_| true);
        // SAFETY: the views are borrowed exclusively for the whole call.
        let outcome = self.run(async |member| unsafe {
            call_with_rows(member, CallArguments::LoadPinned(pinned), rows).await
        });
        self.loaded = outcome.is_ok().then(|| pinned.arrays.clone());
        outcome
    }

    /// The metadata of the checkpoint from which arrays were last loaded, if that load succeeded.
    pub fn loaded_metadata(&self) -> Option<&Metadata> {
        self.loaded.as_ref().map(Contents::metadata)
    }

    /// As [`Self::read_all`], from a checkpoint that has been found already.
    pub fn read_pinned(&mut self, pinned: &Pinned, pieces: &[Piece], buffer: &mut [u8]) -> Outcome {
        // SAFETY: the buffer is borrowed exclusively for the whole call.
        unsafe {
            self.call(CallArguments::LoadPinned(pinned), pieces, buffer.as_mut_ptr(), buffer.len())
        }
    }
}

/// One rank's blocks and where they are, or what is wrong with them.
#[derive(Default)]
pub(crate) struct Holdings {
    blocks: Vec<Block>,
    pub regions: Vec<Region>,
    flaw: Option<String>,
}

impl Holdings {
    pub fn new<'a>(views: impl Iterator<Item = View<'a>> + Clone) -> Self {
        if let Err(why) = views.clone().try_for_each(|view| view.check()) {
            return Self { flaw: Some(why), ..Self::default() };
        }
        let (blocks, regions) = views.map(|view| (view.block.clone(), view.region)).unzip();
        Self { blocks, regions, flaw: None }
    }

    /// A digest of the names of the replicated arrays, in whatever order they were listed.
    fn replicated(&self) -> u64 {
        let blocks = self.blocks.iter().filter(|block| block.is_replicated());
        let names: BTreeSet<_> = blocks.map(|block| &block.array().name).collect();
        xxh3_64(&encode(&names))
    }

    /// The rows of the blocks that are `wanted`, in a file of these `arrays`.
    fn rows(
        &self,
        arrays: &Contents,
        wanted: impl Fn(&Block) -> bool,
    ) -> Result<Vec<Rows>, String> {
        self.flaw.clone().map_or(Ok(()), Err)?;
        let offsets = arrays.locate(self.blocks.iter().map(Block::array))?;
        let placed = self.blocks.iter().zip(&self.regions).zip(offsets);
        let placed = placed.filter(|((block, _), _)| wanted(block));
        Ok(placed
            .map(|((block, region), offset)| block.rows(offset, region.start as u64))
            .collect())
    }
}

/// # Safety
/// The regions of the `holdings` must be valid for reading until this ends.
pub(crate) async unsafe fn save(
    member: &mut Member,
    rank: Rank,
    file: &str,
    number: Checkpoint,
    holdings: &Holdings,
    metadata: &Metadata,
) -> Outcome {
    let arrays = holdings.blocks.iter().map(|block| block.array().clone());
    let arrays = holdings.flaw.clone().map_or_else(|| Contents::new(arrays), Err);
    let arrays = match arrays.and_then(|arrays| arrays.with_metadata(metadata.clone())) {
        Ok(arrays) => arrays,
        Err(why) => return member.refuse(Status::Invalid.because(why)).await,
    };
    let rows = holdings.rows(&arrays, |block| rank == Rank(0) || !block.is_replicated());
    let request = CallArguments::SaveArrays {
        file,
        number,
        arrays: &arrays,
        replicated: holdings.replicated(),
    };
    // SAFETY: the rows lie within the regions, and a save never writes to them.
    unsafe { call_with_rows(member, request, rows).await }
}

/// # Safety
/// The rows' positions must be addresses that stay valid for the request until this ends.
async unsafe fn call_with_rows(
    member: &mut Member,
    request: CallArguments<'_>,
    blocks: Result<Vec<Rows>, String>,
) -> Outcome {
    let counted = blocks.and_then(|blocks| {
        match blocks.iter().map(Rows::remaining).fold(0, u64::saturating_add) {
            count @ ..=MAX_ROWS => Ok((blocks, count as usize)),
            count => Err(format!("its blocks have {count} rows, and the limit is {MAX_ROWS}")),
        }
    });
    let (blocks, count) = match counted {
        Ok(counted) => counted,
        Err(why) => return member.refuse(Status::Invalid.because(why)).await,
    };
    let mut digest = Xxh3Default::new();
    ("rows", &blocks).hash(&mut digest);
    let build = |size, overlaps| Table::new(blocks.into_iter().flatten(), count, size, overlaps);
    member.call_with(request, digest.digest128(), build, Arc::new(Borrowed { start: 0 })).await
}
