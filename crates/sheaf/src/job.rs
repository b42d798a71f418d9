//! The blocking interface: a rank on the real machine, lending real memory.
//!
//! A job makes one call at a time. Each first waits for any save in the background to end.

#![allow(unsafe_code)]

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_catalog::Ledger;
use sheaf_coordinator::Context;
use sheaf_core::arrays::Contents;
use sheaf_core::table::MAX_BUFFER;
use sheaf_core::{Checkpoint, Outcome, Piece, Rank, SheafError, Status};
use sheaf_net::os::{Location, Runtime, Site};

use crate::background::Background;
use crate::exiting::block_on;
use crate::memory::{Borrowed, Region};
use crate::{CallArguments, Member, Settings};

/// This process's place in a job. Dropping it without [`Job::leave`] is like dying.
pub struct Job {
    // These are dropped in this order, and each needs those after it.
    pub(crate) background: Background,
    pub(crate) member: Arc<Mutex<Member>>,
    pub(crate) runtime: Arc<Runtime>,
    /// What the checkpoint holds that was loaded last, if that load succeeded.
    pub(crate) loaded: Option<Contents>,
    settings: Settings,
    _buffers: ReleaseBuffers,
}

/// Gives the idle buffers back to the kernel when it is dropped, so that a job leaves none behind.
struct ReleaseBuffers;

impl Drop for ReleaseBuffers {
    fn drop(&mut self) {
        sheaf_net::release_buffers();
    }
}

impl Job {
    /// Joins the job that the environment describes, and waits for all its other ranks.
    pub fn join() -> Result<Self, SheafError> {
        Self::join_with(&Settings::from_env()?)
    }

    /// Joins the job that `settings` describe, and waits for all its other ranks.
    pub fn join_with(settings: &Settings) -> Result<Self, SheafError> {
        let (site, runtime, context) = connect(&settings.location)?;
        let member = block_on(&runtime, Member::join(context, settings, &site.scope()))?;
        let (member, runtime) = (Arc::new(Mutex::new(member)), Arc::new(runtime));
        let (background, settings) = (Background::default(), settings.clone());
        Ok(Self { background, member, runtime, loaded: None, settings, _buffers: ReleaseBuffers })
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
        let request =
            CallArguments::Save { file, number: checkpoint, size: file_size, inherit: true };
        self.write(request, pieces, buffer)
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
        let request =
            CallArguments::Save { file, number: checkpoint, size: file_size, inherit: false };
        self.write(request, pieces, buffer)
    }

    fn write(&mut self, request: CallArguments<'_>, pieces: &[Piece], buffer: &[u8]) -> Outcome {
        // SAFETY: the buffer is borrowed for the whole call, and a save never writes to it.
        unsafe { self.call(request, pieces, buffer.as_ptr().cast_mut(), buffer.len()) }
    }

    /// Reads `pieces` of a checkpoint, or of the newest, into `buffer`. They may overlap. After a
    /// failure the buffer holds some of the checkpoint's bytes, and otherwise what it held before.
    pub fn read_all(
        &mut self,
        file: &str,
        checkpoint: Option<Checkpoint>,
        pieces: &[Piece],
        buffer: &mut [u8],
    ) -> Outcome {
        let request = CallArguments::Load { file, number: checkpoint };
        // SAFETY: the buffer is borrowed exclusively for the whole call.
        unsafe { self.call(request, pieces, buffer.as_mut_ptr(), buffer.len()) }
    }

    /// # Safety
    /// Until this returns, `start` must be valid for the first `length` bytes or for the sum of
    /// the pieces' lengths, whichever is less: for reading in a save, and for writing in a load.
    pub(crate) unsafe fn call(
        &mut self,
        request: CallArguments<'_>,
        pieces: &[Piece],
        start: *mut u8,
        length: usize,
    ) -> Outcome {
        let buffer = Region::new(start, length);
        // SAFETY: this function's contract is that of `call_with_buffer`.
        self.run(async |member| unsafe { call_with_buffer(member, request, pieces, buffer).await })
    }

    /// Has this rank do `work`, once any save in the background has ended.
    pub(crate) fn run<T>(&mut self, work: impl AsyncFnOnce(&mut Member) -> T) -> T {
        self.background.finish();
        block_on(&self.runtime, work(&mut self.member.lock()))
    }

    /// Takes this rank's part in a collective call by making it fail, on all ranks, as invalid.
    pub fn refuse(&mut self, why: impl Into<String>) -> Outcome {
        self.run(async |member| member.refuse(Status::Invalid.because(why)).await)
    }

    /// Leaves the job, once any save in the background has ended. A node's leader waits a few
    /// seconds at most for the ranks that depend on it.
    pub fn leave(mut self) {
        self.background.finish();
        if let Some(member) = Arc::into_inner(self.member) {
            block_on(&self.runtime, member.into_inner().leave());
        }
    }
}

/// # Safety
/// As for [`Job::call`].
pub(crate) async unsafe fn call_with_buffer(
    member: &mut Member,
    request: CallArguments<'_>,
    pieces: &[Piece],
    Region { start, length }: Region,
) -> Outcome {
    let needed = pieces.iter().fold(0u64, |sum, piece| sum.saturating_add(piece.length));
    // An absurd length is refused by the table, which can name the piece.
    if needed > length as u64 && needed <= MAX_BUFFER {
        let why = format!("its pieces have {needed} bytes, but its buffer has {length}");
        return member.refuse(Status::Invalid.because(why)).await;
    }
    member.call(request, pieces, Arc::new(Borrowed { start })).await
}

/// Opens a cluster file or a folder, and starts a thread from which to reach it.
pub(crate) fn connect(location: &Location) -> Result<(Site, Runtime, Context), SheafError> {
    let site = Site::for_rank(location)?;
    let runtime = Runtime::new(&site, 1).map_err(|error| {
        Status::Unavailable.because(format!("cannot start a thread: {error}; see ulimit -u and -n"))
    })?;
    let host = runtime.host();
    let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, &site));
    let context = Context::new(&host, site.cluster.clone(), ledger);
    Ok((site, runtime, context))
}

/// What a panic becomes.
pub(crate) fn internal_error() -> SheafError {
    Status::PeerLost.because("an internal error in Sheaf; see standard error")
}
