//! The calls by which a job looks after its own restart.
//!
//! Each is a series of collective calls, and every step depends only on their outcomes. Those are the same on
//! all ranks, so all take the same steps and get the same result.

use sheaf_core::summary::Request;
use sheaf_core::{AttemptId, Checkpoint, Outcome, Piece, Rank, Report, SheafError, Status};

use super::Job;
use super::arrays::{MOST_TRIES, after};
use crate::paging::lists_lacking;
use crate::{CallArguments, Pinned, ViewMut};

/// Reads a checkpoint that has been found, in one collective call.
type Load<'a> = &'a mut dyn FnMut(&mut Job, &Pinned) -> Outcome;

/// What has come of a try at one checkpoint.
enum Try {
    Loaded {
        number: Checkpoint,
        has_read: bool,
    },
    /// Why it is damaged, and the attempt that saved it unless the damage hides that.
    Damaged(SheafError, Option<AttemptId>),
}

impl Job {
    /// Loads blocks of the newest checkpoint that is whole, and gives its number. That is zero, with no
    /// memory touched, only if the file has no checkpoint.
    ///
    /// It passes over damaged checkpoints, and logs that. It changes nothing. This job's first save of the
    /// file sets them aside, so that their numbers can be used again.
    ///
    /// # Errors
    /// [`Status::Corrupt`] if none is whole. Otherwise as for [`Self::load`].
    pub fn resume(
        &mut self,
        file: &str,
        views: &mut [ViewMut<'_>],
    ) -> Result<Checkpoint, SheafError> {
        self.resume_with(file, |job, found| job.load_pinned(found, views))
    }

    /// As [`Self::resume`], for `pieces` that lie back to back in `buffer`.
    pub fn resume_pieces(
        &mut self,
        file: &str,
        pieces: &[Piece],
        buffer: &mut [u8],
    ) -> Result<Checkpoint, SheafError> {
        self.resume_with(file, |job, found| job.read_pinned(found, pieces, buffer))
    }

    /// As [`Self::resume`], for a model whose layout depends on what a checkpoint holds. `load` is given each
    /// in turn. It must make the same collective calls on all ranks, and give the outcome of the last.
    pub fn resume_with(
        &mut self,
        file: &str,
        mut load: impl FnMut(&mut Self, &Pinned) -> Outcome,
    ) -> Result<Checkpoint, SheafError> {
        self.loaded = None;
        let mut failure = None;
        let mut tries = 0;
        let resumed = loop {
            tries += 1;
            match self.try_resume(file, &mut load, &mut failure) {
                // Another job has changed the file since it was looked at, so look again.
                Err(error) if error.status == Status::Expired && tries < MOST_TRIES => {
                    failure = Some(error);
                }
                resumed => break resumed,
            }
        };
        resumed.inspect_err(|_| self.loaded = None).map_err(|error| after(&failure, error))
    }

    /// `failure` is that of the last try that may have filled some memory.
    fn try_resume(
        &mut self,
        file: &str,
        load: Load<'_>,
        failure: &mut Option<SheafError>,
    ) -> Result<Checkpoint, SheafError> {
        let (request, number) = match self.try_to_load(file, None, load) {
            Ok(Try::Loaded { number, has_read }) => (Request::Resumed { has_read }, number),
            Ok(Try::Damaged(damage, saved_by)) => {
                *failure = Some(damage.clone());
                let number = self.load_newest_whole(file, load, damage, saved_by)?;
                (Request::PassedOverAllAfter(number), number)
            }
            Err(none) if none.status == Status::NotCommitted && failure.is_none() => {
                (Request::Resumed { has_read: false }, Checkpoint(0))
            }
            Err(error) => return Err(error),
        };
        self.manage(file, request).map(|_| number)
    }

    /// Tries each checkpoint in turn, the newest first. That which was `saved_by` this attempt is known to
    /// have this `damage`.
    fn load_newest_whole(
        &mut self,
        file: &str,
        load: Load<'_>,
        damage: SheafError,
        saved_by: Option<AttemptId>,
    ) -> Result<Checkpoint, SheafError> {
        let listed = self.list(file, Request::ListToResume, |_| Ok(()))?;
        let known =
            (saved_by.is_some() && saved_by == listed.saved_by).then_some(listed.checkpoint);
        for &number in listed.kept.iter().rev() {
            let tried = match known == Some(number) {
                true => Ok(Try::Damaged(damage.clone(), saved_by)),
                false => self.try_to_load(file, Some(number), load),
            };
            match tried {
                Ok(Try::Loaded { .. }) => return Ok(number),
                Ok(Try::Damaged(why, _)) if self.rank() == Rank(0) => {
                    tracing::warn!("passing over checkpoint {number} of {file}: {why}");
                }
                Ok(Try::Damaged(..)) => {}
                // It was there when it was listed.
                Err(gone) if gone.status == Status::NotCommitted => {
                    return Err(Status::Expired.because(gone.message));
                }
                Err(error) => return Err(error),
            }
        }
        Err(Status::Corrupt
            .because(format!("no checkpoint of {file} is whole: {}", damage.message)))
    }

    /// Finds checkpoint `number`, or the newest, and loads it.
    fn try_to_load(
        &mut self,
        file: &str,
        number: Option<Checkpoint>,
        load: Load<'_>,
    ) -> Result<Try, SheafError> {
        let found = self.pin(file, number);
        let saved_by = found.as_ref().ok().and_then(|found| found.saved_by);
        let loaded = found.and_then(|found| {
            let has_read = load(self, &found)?.bytes > 0;
            Ok(Try::Loaded { number: found.number, has_read })
        });
        match loaded {
            Err(damage) if damage.status == Status::Corrupt => Ok(Try::Damaged(damage, saved_by)),
            loaded => loaded,
        }
    }

    /// The numbers of the checkpoints that `file` keeps, the oldest first. Some may be damaged.
    pub fn checkpoints(&mut self, file: &str) -> Result<Vec<Checkpoint>, SheafError> {
        self.list(file, Request::List, |_| Ok(())).map(|listed| listed.kept)
    }

    /// Lists the checkpoints of `file`. It fails on all ranks if any one's `check` of their numbers does.
    pub(crate) fn list(
        &mut self,
        file: &str,
        request: Request,
        check: impl FnOnce(&[Checkpoint]) -> Result<(), SheafError>,
    ) -> Result<Report, SheafError> {
        let listed = self.manage(file, request)?;
        // Only the tree carries the list. A rank that it has not reached must fail the others too.
        match if listed.lacks_list() { Err(lists_lacking()) } else { check(&listed.kept) } {
            Ok(()) => self.call_without_pieces(CallArguments::Barrier).map(|_| listed),
            Err(error) => self.refuse_with(error),
        }
    }

    /// Removes the checkpoints of `file` above this one, as `sheaf rm --after` does. It reads all of this one
    /// first, and removes nothing if that is damaged, or if a later one is pinned by hand.
    pub fn go_back(&mut self, file: &str, checkpoint: Checkpoint) -> Result<(), SheafError> {
        self.manage(file, Request::GoBack(checkpoint)).map(drop)
    }

    /// Pins a checkpoint, so that it neither expires nor counts as one of those that are kept.
    pub fn pin_checkpoint(&mut self, file: &str, checkpoint: Checkpoint) -> Result<(), SheafError> {
        self.manage(file, Request::Pin(checkpoint)).map(drop)
    }

    /// Lets a checkpoint expire like any other.
    pub fn unpin(&mut self, file: &str, checkpoint: Checkpoint) -> Result<(), SheafError> {
        self.manage(file, Request::Unpin(checkpoint)).map(drop)
    }

    pub(crate) fn manage(&mut self, file: &str, request: Request) -> Outcome {
        self.call_without_pieces(CallArguments::Manage(file, request))
    }
}
