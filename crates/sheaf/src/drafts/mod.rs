//! Building one checkpoint out of many writes, for interfaces that open, write and close.
//!
//! One process owns a [`Draft`], and gives the others its [`DraftTicket`]. A rank can then store
//! segments with an [`Appender`] and read with a [`DirectReader`], by itself. Any job can also save
//! to the draft and load from it, which suits large calls and tiny pieces. Nothing shows in the
//! real file until the owner commits.
//!
//! Any process may come to lead one of those jobs, so no process keeps a leader's buffers between
//! calls.

mod allowance;
mod append;
mod cache;
mod copiers;
mod direct;
mod fetch;
mod ranges;
mod session;
mod stream;
#[cfg(test)]
mod testing;

pub use sheaf_coordinator::{
    Departure, Draft, DraftAccess, DraftChange, DraftTicket, Enrolment, OpenFlags, Vouching,
};
pub use sheaf_core::codec::{decode, encode};
pub use sheaf_core::draft::{FIRST_REVISION, JobDraft, Revision};
pub use sheaf_core::image::Segment;
pub use sheaf_core::layers::MAX_DEPTH;
pub use sheaf_core::layout::{MemorySpan, SpanBatch};
pub use sheaf_core::{ByteRange, FileName, MAX_FILE_SIZE, RunId};
use sheaf_net::os::variables::environment;

pub use self::append::Appender;
pub use self::copiers::Copiers;
pub use self::direct::DirectReader;
pub use self::session::Session;
use crate::launcher::JobLauncher;
pub use crate::permits::{PermitHolder, TransferPermit};

/// The launcher's own name for this launch, which no restart has.
pub fn name_of_launch() -> Option<String> {
    let variable = |name: &str| environment(name).filter(|_| name != "SHEAF_JOB");
    JobLauncher::detect(&variable).run()
}
