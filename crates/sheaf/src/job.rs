//! The blocking interface: a rank on the real machine, lending real memory.

use std::sync::Arc;

use sheaf_catalog::Ledger;
use sheaf_coordinator::Context;
use sheaf_core::{Checkpoint, Failure, Outcome, Piece, Rank, Status};
use sheaf_net::os::{Runtime, Site};

use crate::{Member, Memory, Request, Settings};

/// This process's place in a job. Dropping it without [`Job::leave`] is like dying.
pub struct Job {
    // Declared before the runtime, so that it is dropped first.
    member: Member,
    runtime: Runtime,
    settings: Settings,
}

impl Job {
    /// Joins the job that the environment describes, and waits for all its other ranks.
    pub fn join() -> Result<Self, Failure> {
        Self::join_with(&Settings::from_env()?)
    }

    /// Joins the job that `settings` describe, and waits for all its other ranks.
    pub fn join_with(settings: &Settings) -> Result<Self, Failure> {
        let site = Site::load(&settings.cluster)?;
        let runtime = Runtime::new(&site, 1).map_err(|error| {
            Status::Unavailable
                .because(format!("cannot start a thread: {error}; see ulimit -u and -n"))
        })?;
        let host = runtime.host();
        let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, &site));
        let context = Context::new(&host, site.cluster.clone(), ledger);
        let member = runtime.block_on(Member::join(context, settings, site.keys.authority()))?;
        Ok(Self { member, runtime, settings: settings.clone() })
    }

    /// This rank.
    pub fn rank(&self) -> Rank {
        self.settings.rank
    }

    /// How many ranks the job has.
    pub fn size(&self) -> u32 {
        self.settings.size
    }

    /// Saves a checkpoint. `buffer` holds the `pieces` back to back, in the order listed. Bytes
    /// that no rank declares keep the values that they had in the file's previous checkpoint.
    pub fn write_all(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        file_size: u64,
        pieces: &[Piece],
        buffer: &[u8],
    ) -> Outcome {
        self.save(
            Request::Save { file, number: checkpoint, size: file_size, inherit: true },
            pieces,
            buffer,
        )
    }

    /// As [`Self::write_all`], except that bytes that no rank declares are zero.
    pub fn replace_all(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        file_size: u64,
        pieces: &[Piece],
        buffer: &[u8],
    ) -> Outcome {
        self.save(
            Request::Save { file, number: checkpoint, size: file_size, inherit: false },
            pieces,
            buffer,
        )
    }

    #[allow(unsafe_code)]
    fn save(&mut self, request: Request<'_>, pieces: &[Piece], buffer: &[u8]) -> Outcome {
        // SAFETY: the buffer is borrowed for the whole call, and a save never writes to it.
        unsafe { self.call(request, pieces, buffer.as_ptr().cast_mut(), buffer.len()) }
    }

    /// Reads `pieces` of a checkpoint, or of the newest, into `buffer`. They may overlap. After a
    /// failure the buffer holds some of the checkpoint's bytes, and otherwise what it held before.
    #[allow(unsafe_code)]
    pub fn read_all(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
        pieces: &[Piece],
        buffer: &mut [u8],
    ) -> Outcome {
        // SAFETY: the buffer is borrowed exclusively for the whole call.
        unsafe {
            self.call(
                Request::Load { file, number: checkpoint },
                pieces,
                buffer.as_mut_ptr(),
                buffer.len(),
            )
        }
    }

    /// # Safety
    /// Until this returns, `start` must be valid for the first `length` bytes or for the sum of
    /// the pieces' lengths, whichever is less: for reading in a save, and for writing in a load.
    #[allow(unsafe_code)]
    pub(crate) unsafe fn call(
        &mut self,
        request: Request<'_>,
        pieces: &[Piece],
        start: *mut u8,
        length: usize,
    ) -> Outcome {
        let needed = pieces.iter().fold(0u64, |sum, piece| sum.saturating_add(piece.length));
        // An absurd length is refused by the table, which can name the piece.
        if needed > length as u64 && needed <= sheaf_core::table::MAX_BUFFER {
            return self
                .refuse(format!("its pieces have {needed} bytes, but its buffer has {length}"));
        }
        self.runtime.block_on(self.member.call(request, pieces, Arc::new(Borrowed { start })))
    }

    /// Takes this rank's part in a collective call by making it fail, on all ranks, as invalid.
    pub fn refuse(&mut self, why: impl Into<String>) -> Outcome {
        self.runtime.block_on(self.member.refuse(Status::Invalid.because(why)))
    }

    /// Leaves the job. A node's leader waits a few seconds at most for the ranks that depend on it.
    pub fn leave(self) {
        self.runtime.block_on(self.member.leave());
    }
}

/// The caller's buffer. [`Member::call`] uses it only within the pieces, and only until it ends.
struct Borrowed {
    start: *mut u8,
}

#[allow(unsafe_code)]
// SAFETY: the calling thread is blocked while the loan lasts, and copies are made under its lock.
unsafe impl Send for Borrowed {}
#[allow(unsafe_code)]
// SAFETY: as for `Send`.
unsafe impl Sync for Borrowed {}

#[allow(unsafe_code)]
impl Memory for Borrowed {
    #[cfg(target_arch = "x86_64")]
    fn anticipate(&self, position: u64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program, whatever its address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.start.wrapping_add(position as usize).cast()) }
    }

    fn read(&self, position: u64, into: &mut [u8]) {
        // SAFETY: by the contract of `Job::call`; and `into` is the library's own memory.
        unsafe {
            self.start.add(position as usize).copy_to_nonoverlapping(into.as_mut_ptr(), into.len())
        }
    }

    fn write(&self, position: u64, from: &[u8]) {
        // SAFETY: by the contract of `Job::call`; and `from` is the library's own memory.
        unsafe {
            self.start.add(position as usize).copy_from_nonoverlapping(from.as_ptr(), from.len())
        }
    }
}
