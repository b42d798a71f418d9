//! Beginning a save in the [background](crate::background).

use sheaf_core::{Checkpoint, Outcome, Piece, SheafError, Status};

use super::{Job, call_with_buffer};
use crate::background::{Buffers, Saving};
use crate::blocks::RankBlocks;
use crate::exiting::block_on;
use crate::memory::Region;
use crate::{CallArguments, Member, Metadata, View};

impl Job {
    /// Takes a snapshot of `views`, and begins to [`save`](Self::save) that.
    ///
    /// # Errors
    /// Every begin returns the failure of the last save in the background, if nobody has waited for that.
    /// The new save has begun all the same, and [`Self::saving`] gives it.
    pub fn begin_save(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
    ) -> Result<Saving, SheafError> {
        self.begin_save_with(file, checkpoint, views, &Metadata::default())
    }

    /// Takes a snapshot of `views`, and begins to [`save_with`](Self::save_with) that.
    pub fn begin_save_with(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
        metadata: &Metadata,
    ) -> Result<Saving, SheafError> {
        // SAFETY: a snapshot needs the views only until this returns.
        unsafe {
            self.begin_save_from(Buffers::Snapshot, file, checkpoint, views, metadata.clone())
        }
    }

    /// Begins to [`save_with`](Self::save_with).
    ///
    /// # Safety
    /// Memory that is lent must stay valid and unchanged until the save has ended.
    pub unsafe fn begin_save_from(
        &mut self,
        buffers: Buffers,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
        metadata: Metadata,
    ) -> Result<Saving, SheafError> {
        let saver = self.array_saver.clone();
        let file = file.to_owned();
        let mut blocks = RankBlocks::new(views.iter().copied());
        // SAFETY: the views are borrowed.
        let prepared =
            unsafe { self.background.prepare(&mut blocks.regions, &mut blocks.blocks, buffers) };
        if let Err(error) = prepared {
            return self.begin_refusal_with(error);
        }
        // SAFETY: the job keeps its snapshot until the save has ended, and the caller keeps what it
        // has lent.
        self.begin(async move |member| unsafe {
            saver.save(member, &file, checkpoint, &blocks, &metadata).await
        })
    }

    /// Begins to [`write_all`](Self::write_all).
    ///
    /// # Safety
    /// If they are lent, `pieces` and `buffer` must stay valid and unchanged until the save has
    /// ended. With a snapshot there is no such requirement.
    pub unsafe fn begin_write_from(
        &mut self,
        buffers: Buffers,
        file: &str,
        checkpoint: Checkpoint,
        file_size: u64,
        pieces: &[Piece],
        buffer: &[u8],
    ) -> Result<Saving, SheafError> {
        let (file, mut regions) = (file.to_owned(), [Region::of(pieces), Region::of(buffer)]);
        // SAFETY: both are borrowed.
        if let Err(error) = unsafe { self.background.prepare(&mut regions, &mut [], buffers) } {
            return self.begin_refusal_with(error);
        }
        let ([pieces, buffer], count) = (regions, pieces.len());
        self.begin(async move |member| {
            let arguments = CallArguments::Save {
                file: &file,
                number: checkpoint,
                size: file_size,
                inherit: true,
            };
            // SAFETY: as in `begin_save_from`; and a copy is aligned as well as the original.
            unsafe {
                let pieces = std::slice::from_raw_parts(pieces.pointer().cast(), count);
                call_with_buffer(member, arguments, pieces, buffer, |memory| memory).await
            }
        })
    }

    /// Begins to [`refuse`](Self::refuse), for a rank that cannot begin its part of a save.
    pub fn begin_refusal(&mut self, why: String) -> Result<Saving, SheafError> {
        self.begin_refusal_with(Status::Invalid.because(why))
    }

    /// Begins to [`refuse_with`](Self::refuse_with).
    pub fn begin_refusal_with(&mut self, error: SheafError) -> Result<Saving, SheafError> {
        self.begin(async move |member| member.refuse(error.clone()).await)
    }

    fn begin(
        &mut self,
        call: impl AsyncFn(&mut Member) -> Outcome + Send + Sync + 'static,
    ) -> Result<Saving, SheafError> {
        let member = self.member.clone();
        let runtime = self.runtime.clone();
        let spare = self.spare.clone();
        let longest_call = self.pace.longest_call.clone();
        let save = move || {
            longest_call.time(|| spare.free_during(|| block_on(&runtime, call(&mut member.lock()))))
        };
        // The new save must begin in any case, since other ranks may have waited for the last.
        let earlier = self.background.unheard_failure();
        let saving = self.background.begin(self.rank(), save);
        earlier.map(|()| saving)
    }

    /// The save in the background that began last.
    pub fn saving(&self) -> Option<&Saving> {
        self.background.last.as_ref()
    }
}
