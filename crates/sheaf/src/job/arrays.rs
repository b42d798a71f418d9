//! Saving and loading named arrays, straight from and to the memory that holds them.
//!
//! A load has two collective steps. The first learns which checkpoint is meant and what it holds,
//! and the second reads that very checkpoint or fails. If any rank has [copies](crate::copies), a third step
//! follows their hand-over.

use sheaf_core::arrays::{Contents, Metadata, Rows};
use sheaf_core::{Checkpoint, Outcome, Piece, SheafError, Status};

use super::Job;
use crate::blocks::{RankBlocks, call_with_rows};
use crate::destinations::{digest, refuse_sharing};
use crate::paging::lists_lacking;
use crate::{CallArguments, Pinned, View, ViewMut};

/// A load of the newest is tried so often, or a job that keeps saving could keep it from ever ending.
/// It is a count and no time, so that all ranks stop together.
pub(super) const MOST_TRIES: usize = 5;

/// What to report of an `error` in a load, whose earlier try may have filled some memory before its
/// `failure`. On the statuses that leave memory untouched, a model goes on with its initial fields.
pub(super) fn after(failure: &Option<SheafError>, error: SheafError) -> SheafError {
    match failure {
        Some(failure) if matches!(error.status, Status::Invalid | Status::NotCommitted) => {
            failure.status.because(format!("{}, and then: {}", failure.message, error.message))
        }
        _ => error,
    }
}

impl Job {
    /// Saves a checkpoint of all the arrays that any rank lists. A rank may list several blocks of one.
    ///
    /// If every rank lists an array, cells that none holds keep their values if the previous
    /// checkpoint had the same arrays. Otherwise they have its `_FillValue`, or are zero. An array that
    /// some rank omits must be covered by the others, or have a `_FillValue` for the rest. An array
    /// that is saved by a map inherits nothing.
    pub fn save(&mut self, file: &str, checkpoint: Checkpoint, views: &[View<'_>]) -> Outcome {
        self.save_with(file, checkpoint, views, &Metadata::default())
    }

    /// As [`Self::save`], with dimension names and attributes. Ranks that give one must agree.
    pub fn save_with(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
        metadata: &Metadata,
    ) -> Outcome {
        let saver = self.array_saver.clone();
        let blocks = RankBlocks::new(views.iter().copied());
        // SAFETY: the views are borrowed for the whole call.
        self.run(async |member| unsafe {
            saver.save(member, file, checkpoint, &blocks, metadata).await
        })
    }

    /// Loads blocks of the arrays of a checkpoint, or of the newest. Ranks may ask for different
    /// arrays, and for the same cells. If a name, type, order or shape is not that of the
    /// checkpoint, or two of a rank's blocks share the memory of a cell, no rank's memory is touched.
    pub fn load(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
        views: &mut [ViewMut<'_>],
    ) -> Outcome {
        self.loaded = None;
        let mut expiry = None;
        let mut tries = 0;
        loop {
            let pinned = self.pin(file, checkpoint).map_err(|error| after(&expiry, error))?;
            tries += 1;
            let may_try_again = checkpoint.is_none() && tries < MOST_TRIES;
            match self.load_pinned(&pinned, views) {
                // The newest has been replaced and reclaimed since it was found, so look again.
                Err(error) if error.status == Status::Expired && may_try_again => {
                    expiry = Some(error);
                }
                outcome => return outcome.map_err(|error| after(&expiry, error)),
            }
        }
    }

    /// Finds a checkpoint, or the newest, and what it holds. This too is collective.
    pub fn pin(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Pinned, SheafError> {
        let mut tries = 0;
        let report = loop {
            tries += 1;
            let may_try_again = checkpoint.is_none() && tries < MOST_TRIES;
            match self.call_without_pieces(CallArguments::Find { file, number: checkpoint }) {
                // The newest has been replaced and reclaimed while its list was read, so look again.
                Err(error) if error.status == Status::Expired && may_try_again => {}
                found => break found?,
            }
        };
        // Only the tree carries the list. A rank that it has not reached must fail the others too.
        if report.lacks_list() {
            return Err(self.refuse_with(lists_lacking()).err().unwrap_or_else(lists_lacking));
        }
        if report.has_list && self.size() > 1 {
            self.call_without_pieces(CallArguments::Barrier)?;
        }
        self.any_rank_has_copies = report.has_copies;
        let (number, size, saved_by) = (report.checkpoint, report.file_size, report.saved_by);
        Ok(Pinned { file: file.to_owned(), number, size, arrays: report.arrays, saved_by })
    }

    pub(super) fn call_without_pieces(&mut self, arguments: CallArguments<'_>) -> Outcome {
        // SAFETY: there are no pieces, so no memory is touched.
        unsafe { self.call(arguments, &[], [0_u8; 0].as_mut_ptr(), 0) }
    }

    /// As [`Self::load`], from a checkpoint that has been found already.
    pub fn load_pinned(&mut self, pinned: &Pinned, views: &mut [ViewMut<'_>]) -> Outcome {
        let rows = RankBlocks::new(views.iter().map(|it| it.view)).rows_to_load(&pinned.arrays);
        let rows = rows.and_then(|rows| refuse_sharing(views).map(|()| rows));
        let any_rank_has_copies = std::mem::take(&mut self.any_rank_has_copies);
        let mut outcome = self.load_rows(pinned, rows);
        if any_rank_has_copies {
            outcome = outcome.and_then(|report| self.hand_over(pinned, views).map(|()| report));
        }
        self.loaded = outcome.is_ok().then(|| pinned.arrays.clone());
        outcome
    }

    /// Hands over this rank's copies, once all its `views` have been loaded.
    ///
    /// That runs the application's code, which may fail, or write to the other blocks. So a last step tells all
    /// ranks of such a failure, and loads again the blocks that have changed.
    fn hand_over(&mut self, pinned: &Pinned, views: &[ViewMut<'_>]) -> Result<(), SheafError> {
        self.loaded = Some(pinned.arrays.clone());
        let changed = self.delivery.map_or(Ok(Vec::new()), |delivery| {
            let is_own = |view: &View<'_>| !self.background.copies.contain(view.region);
            let own = views.iter().map(|it| it.view).filter(is_own);
            let loaded = Vec::from_iter(own.map(|view| (view, digest(view))));
            delivery.run()?;
            let changed = loaded.into_iter().filter(|(view, before)| digest(*view) != *before);
            let changed = Vec::from_iter(changed.map(|(view, _)| view));
            RankBlocks::new(changed.into_iter()).rows_to_load(&pinned.arrays)
        });
        self.load_rows(pinned, changed).map(drop)
    }

    fn load_rows(&mut self, pinned: &Pinned, rows: Result<Vec<Rows>, SheafError>) -> Outcome {
        // SAFETY: the rows are those of views that `load_pinned` has borrowed exclusively.
        self.run(async |member| unsafe {
            call_with_rows(member, CallArguments::LoadPinned(pinned), rows).await
        })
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
