//! Saving while the model goes on.
//!
//! A save in the background is the ordinary call, made by another thread, so it keeps the same
//! promises. A job has one at a time: whatever it is asked to do next waits for that to end.

#![allow(unsafe_code)]

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use memmap2::{MmapMut, MmapOptions};
use sheaf_core::{Checkpoint, Outcome, Piece, Status};

use crate::arrays::{self, Holdings};
use crate::exiting::block_on;
use crate::job::{call_with_buffer, internal_error};
use crate::log::log_failure;
use crate::memory::Region;
use crate::{CallArguments, Job, Member, Metadata, View};

/// Copies begin at multiples of this, which suits every type and the processor's cache.
const ALIGNMENT: usize = 64;

/// What a save in the background reads from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Buffers {
    /// The caller's own memory, which must stay as it is until the save has ended.
    Lent,
    /// A copy, in memory that the job keeps for the next time.
    Snapshot,
}

/// A save that has begun. Until it has ended with success, nothing may be assumed to be saved.
#[derive(Debug, Clone, Default)]
#[must_use = "only its outcome says whether the checkpoint was saved"]
pub struct Saving(Arc<OnceLock<Outcome>>);

impl Saving {
    /// Its outcome, if it has ended. This is not collective: another rank may not know yet.
    pub fn test(&self) -> Option<Outcome> {
        self.0.get().cloned()
    }

    /// Waits for its outcome, which is the same on all ranks.
    pub fn wait(&self) -> Outcome {
        self.0.wait().clone()
    }
}

/// A job's last save in the background. Dropping this waits for it.
#[derive(Default)]
pub(crate) struct Background {
    pub last: Option<Saving>,
    thread: Option<JoinHandle<()>>,
    snapshot: Option<MmapMut>,
}

impl Drop for Background {
    fn drop(&mut self) {
        self.finish();
    }
}

impl Background {
    pub fn finish(&mut self) {
        self.thread.take().map(JoinHandle::join);
    }

    /// Waits for the last save. For a snapshot, then copies `regions` and points them at the
    /// copies.
    ///
    /// # Safety
    /// The regions must be valid for reading.
    unsafe fn prepare(&mut self, regions: &mut [Region], buffers: Buffers) -> Result<(), String> {
        self.finish();
        if buffers == Buffers::Lent {
            return Ok(());
        }
        let room = |region: &Region| region.length.next_multiple_of(ALIGNMENT);
        let mut next = self.reserve(regions.iter().map(room).fold(0, usize::saturating_add))?;
        for region in regions.iter_mut().filter(|region| region.length > 0) {
            // SAFETY: the snapshot has room for all the regions, and no save is reading it.
            unsafe {
                next.copy_from_nonoverlapping(region.pointer(), region.length);
                *region = Region::new(next, region.length);
                next = next.add(room(region));
            }
        }
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<*mut u8, String> {
        let memory = match self.snapshot.take().filter(|memory| memory.len() >= bytes) {
            Some(memory) => memory,
            None => {
                MmapOptions::new().len(bytes.max(ALIGNMENT)).populate().map_anon().map_err(
                    |error| format!("no memory for a snapshot of {bytes} bytes: {error}"),
                )?
            }
        };
        Ok(self.snapshot.insert(memory).as_mut_ptr())
    }
}

impl Job {
    /// Takes a snapshot of `views`, and begins to [`save`](Self::save) that.
    pub fn begin_save(&mut self, file: &str, checkpoint: Checkpoint, views: &[View<'_>]) -> Saving {
        self.begin_save_with(file, checkpoint, views, &Metadata::default())
    }

    /// Takes a snapshot of `views`, and begins to [`save_with`](Self::save_with) that.
    pub fn begin_save_with(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        views: &[View<'_>],
        metadata: &Metadata,
    ) -> Saving {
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
    ) -> Saving {
        let (rank, file, mut holdings) =
            (self.rank(), file.to_owned(), Holdings::new(views.iter().copied()));
        // SAFETY: the views are borrowed.
        if let Err(why) = unsafe { self.background.prepare(&mut holdings.regions, buffers) } {
            return self.begin_refusal(why);
        }
        // SAFETY: the job keeps its snapshot until the save has ended, and the caller what it lent.
        self.begin(async move |member| unsafe {
            arrays::save(member, rank, &file, checkpoint, &holdings, &metadata).await
        })
    }

    /// Begins to [`write_all`](Self::write_all).
    ///
    /// # Safety
    /// If they are lent, `pieces` and `buffer` must stay valid and unchanged until the save has
    /// ended. A snapshot asks for nothing.
    pub unsafe fn begin_write_from(
        &mut self,
        buffers: Buffers,
        file: &str,
        checkpoint: Checkpoint,
        file_size: u64,
        pieces: &[Piece],
        buffer: &[u8],
    ) -> Saving {
        let (file, mut regions) = (file.to_owned(), [Region::of(pieces), Region::of(buffer)]);
        // SAFETY: both are borrowed.
        if let Err(why) = unsafe { self.background.prepare(&mut regions, buffers) } {
            return self.begin_refusal(why);
        }
        let ([pieces, buffer], count) = (regions, pieces.len());
        self.begin(async move |member| {
            let request = CallArguments::Save {
                file: &file,
                number: checkpoint,
                size: file_size,
                inherit: true,
            };
            // SAFETY: as in `begin_save_from`; and a copy is aligned as well as the original.
            unsafe {
                let pieces = std::slice::from_raw_parts(pieces.pointer().cast(), count);
                call_with_buffer(member, request, pieces, buffer).await
            }
        })
    }

    /// Begins to [`refuse`](Self::refuse), for a rank that cannot begin its part of a save.
    pub fn begin_refusal(&mut self, why: String) -> Saving {
        self.begin(async move |member| member.refuse(Status::Invalid.because(&why)).await)
    }

    fn begin(
        &mut self,
        call: impl AsyncFn(&mut Member) -> Outcome + Send + Sync + 'static,
    ) -> Saving {
        self.background.finish();
        let (saving, rank) = (Saving::default(), self.rank());
        let (member, runtime, outcome) =
            (self.member.clone(), self.runtime.clone(), saving.0.clone());
        let work = Arc::new(move || {
            let work = AssertUnwindSafe(|| block_on(&runtime, call(&mut member.lock())));
            let ended = catch_unwind(work).unwrap_or_else(|_| Err(internal_error()));
            // The caller may never ask.
            log_failure(rank, &ended);
            outcome.set(ended).ok();
        });
        let shared = work.clone();
        let spawned = thread::Builder::new().name("sheaf-save".into()).spawn(move || {
            sheaf_net::os::block_signals();
            shared();
        });
        // The other ranks are waiting for this one, so without a thread it saves here and now.
        self.background.thread = spawned.inspect_err(|_| work()).ok();
        self.background.last.insert(saving).clone()
    }
}
