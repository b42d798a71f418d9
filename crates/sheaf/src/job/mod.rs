//! The blocking interface, by which an application makes calls on its own memory.
//!
//! A job makes one call at a time. Each first waits for any save in the background to end.

#![allow(unsafe_code)]

mod arrays;
mod background;
mod restart;
mod sharing;
mod stopping;

use std::ffi::CString;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::SystemTime;

use parking_lot::Mutex;
use sheaf_core::arrays::{Array, Contents};
use sheaf_core::layout::Layout;
use sheaf_core::table::MAX_BUFFER;
use sheaf_core::{Checkpoint, Outcome, Piece, Rank, SheafError, Status};
use sheaf_net::SpareMemory;
use sheaf_net::os::Runtime;

use crate::array_saver::ArraySaver;
use crate::background::Background;
use crate::connect::{connect, connect_to_refuse};
use crate::copies::Delivery;
use crate::device::{REFUSAL, is_on_device};
use crate::exiting::{block_on, on_a_live_thread};
use crate::memory::{Borrowed, Region, Source};
use crate::pace::Pace;
use crate::voter::Voter;
use crate::{CallArguments, Member, Settings};

/// This process's place in a job. If it is dropped without [`Job::leave`], the other ranks treat
/// this one as dead.
pub struct Job {
    // These are dropped in this order, and each needs those after it.
    pub(crate) background: Background,
    voter: Voter,
    member: Arc<Mutex<Member>>,
    runtime: Arc<Runtime>,
    array_saver: Arc<ArraySaver>,
    /// The arrays and metadata of the checkpoint that was loaded last, if that load succeeded.
    pub(crate) loaded: Option<Contents>,
    /// The arrays that C has found last, for it to inquire about.
    pub(crate) found: Option<Vec<(CString, Array)>>,
    /// How to hand over the copies of the load that is under way, if it has any.
    pub(crate) delivery: Option<Delivery>,
    /// Whether any rank had copies when a checkpoint was last found.
    any_rank_has_copies: bool,
    /// Whether C has it in a call. Only there can a second begin, from a signal's handler.
    pub(crate) is_in_call: Arc<AtomicBool>,
    settings: Settings,
    pace: Pace,
    spare: Arc<SpareMemory>,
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
        on_a_live_thread(|| Self::connect_and_join(settings))
    }

    // Its frame is large, and must not be part of the caller's.
    #[inline(never)]
    fn connect_and_join(settings: &Settings) -> Result<Self, SheafError> {
        let (site, runtime, context) = match connect(&settings.location) {
            Err(error) if error.status == Status::NoMemory && settings.size > 1 => {
                return Err(Self::refuse_join(settings, &error).unwrap_or(error));
            }
            connected => connected?,
        };
        let scope = site.scope();
        let spare = SpareMemory::default();
        let mut member =
            spare.free_during(|| block_on(&runtime, Member::join(context, settings, &scope)))?;
        member.record_calls(settings.size);
        Ok(Self {
            background: Background::default(),
            voter: member.voter(),
            member: Arc::new(Mutex::new(member)),
            runtime: Arc::new(runtime),
            array_saver: Arc::new(ArraySaver::new(settings.rank, settings.size)),
            loaded: None,
            found: None,
            delivery: None,
            any_rank_has_copies: false,
            is_in_call: Arc::default(),
            settings: settings.clone(),
            pace: Pace::new(settings.deadline, SystemTime::now()),
            spare: Arc::new(spare),
            _buffers: ReleaseBuffers,
        })
    }

    /// Makes the join fail on all ranks, if there is room even for that, and gives their error.
    /// The others would otherwise wait for this rank, and then call it lost.
    #[inline(never)]
    fn refuse_join(settings: &Settings, error: &SheafError) -> Option<SheafError> {
        let (site, runtime, context) = connect_to_refuse(&settings.location)?;
        let settings = Settings { mistake: Some(error.clone()), ..settings.clone() };
        block_on(&runtime, Member::join(context, &settings, &site.scope())).err()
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
        let arguments =
            CallArguments::Save { file, number: checkpoint, size: file_size, inherit: true };
        self.write(arguments, pieces, buffer)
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
        let arguments =
            CallArguments::Save { file, number: checkpoint, size: file_size, inherit: false };
        self.write(arguments, pieces, buffer)
    }

    /// As [`Self::replace_all`], for a file that consists of `arrays`.
    pub fn replace_arrays(
        &mut self,
        file: &str,
        checkpoint: Checkpoint,
        arrays: &Contents,
        pieces: &[Piece],
        buffer: &[u8],
    ) -> Outcome {
        let arguments = CallArguments::ReplaceArrays { file, number: checkpoint, arrays };
        self.write(arguments, pieces, buffer)
    }

    fn write(&mut self, arguments: CallArguments<'_>, pieces: &[Piece], buffer: &[u8]) -> Outcome {
        // SAFETY: the buffer is borrowed for the whole call, and a save never writes to it.
        unsafe { self.call(arguments, pieces, buffer.as_ptr().cast_mut(), buffer.len()) }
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
        let arguments = CallArguments::Load { file, number: checkpoint };
        // SAFETY: the buffer is borrowed exclusively for the whole call.
        unsafe { self.call(arguments, pieces, buffer.as_mut_ptr(), buffer.len()) }
    }

    /// # Safety
    /// Until this returns, `start` must be valid for the first `length` bytes or for the sum of
    /// the pieces' lengths, whichever is less: for reading in a save, and for writing in a load.
    pub(crate) unsafe fn call(
        &mut self,
        arguments: CallArguments<'_>,
        pieces: &[Piece],
        start: *mut u8,
        length: usize,
    ) -> Outcome {
        let buffer = Region::new(start, length);
        // SAFETY: `call_with_buffer` has the same requirements as this function.
        self.run(async |member| unsafe {
            call_with_buffer(member, arguments, pieces, buffer, |memory| memory).await
        })
    }

    /// Has this rank do `work`, once any save in the background has ended.
    fn run<T>(&mut self, work: impl AsyncFnOnce(&mut Member) -> T) -> T {
        self.background.finish();
        self.member.lock().has_copies = self.delivery.is_some();
        let call = || block_on(&self.runtime, work(&mut self.member.lock()));
        self.pace.longest_call.time(|| self.spare.free_during(call))
    }

    /// Takes part in a collective call and makes it fail on all ranks, as invalid. This is for a
    /// rank that cannot make the call properly, and must not leave the others waiting.
    pub fn refuse(&mut self, why: impl Into<String>) -> Outcome {
        self.refuse_with(Status::Invalid.because(why))
    }

    /// As [`Self::refuse`], with another status, such as [`Status::NoMemory`].
    pub fn refuse_with(&mut self, error: SheafError) -> Outcome {
        self.run(async |member| member.refuse(error).await)
    }

    /// Leaves the job, once any save in the background has ended. A node's leader waits a few
    /// seconds at most for the ranks that depend on it.
    ///
    /// # Errors
    /// The failure of the last save in the background, if nobody has waited for that.
    pub fn leave(mut self) -> Result<(), SheafError> {
        let last_save = self.background.unheard_failure();
        drop(self.spare);
        if let Some(member) = Arc::into_inner(self.member) {
            block_on(&self.runtime, member.into_inner().leave());
        }
        last_save
    }
}

/// # Safety
/// As for [`Job::call`].
async unsafe fn call_with_buffer<S: Source + 'static>(
    member: &mut Member,
    arguments: CallArguments<'_>,
    pieces: &[Piece],
    Region { start, length }: Region,
    source: impl FnOnce(Borrowed) -> S,
) -> Outcome {
    let needed = pieces.iter().fold(0u64, |sum, piece| sum.saturating_add(piece.length));
    // An absurd length is refused by the table, which can name the piece.
    if needed > length as u64 && needed <= MAX_BUFFER {
        let why = format!("its pieces have {needed} bytes, but its buffer has {length}");
        return member.refuse(Status::Invalid.because(why)).await;
    }
    if needed > 0 && length > 0 && is_on_device(start) {
        return member.refuse(Status::Invalid.because(format!("its buffer {REFUSAL}"))).await;
    }
    member.call_on(arguments, Layout::Pieces(pieces), Arc::new(source(Borrowed { start }))).await
}
