//! Sheaf lets thousands of processes save one checkpoint, in one call, as one orderly write.
//!
//! ```no_run
//! use sheaf::{Checkpoint, Job, Piece};
//!
//! let mut job = Job::join()?;
//! let (mine, size) = (u64::from(job.rank().0) * 4096, u64::from(job.size()) * 4096);
//! let pieces = [Piece { offset: mine, length: 4096 }];
//! let mut state = [7; 4096];
//!
//! job.write_all("climate", Checkpoint(1), size, &pieces, &state)?;
//! job.read_all("climate", None, &pieces, &mut state)?;
//! job.leave()?;
//! # Ok::<(), sheaf::SheafError>(())
//! ```
//!
//! Every call is collective: all ranks make it, and all get the same result. When a write returns
//! `Ok` on any rank, the checkpoint is committed and survives the loss of any one server.
//!
//! [`Job`] is a blocking wrapper around [`Member`], which is one rank. The first rank to arrive on
//! a node also runs that node's leader.

mod arguments;
mod array_saver;
mod background;
mod blocks;
mod cells;
mod connect;
mod copies;
mod destinations;
mod device;
pub mod drafts;
mod exiting;
mod ffi;
mod fresh_pages;
mod job;
mod last_error;
mod launcher;
mod leader;
mod leader_names;
mod loan;
mod log;
mod member;
mod memory;
mod pace;
mod paging;
mod past_cache;
mod past_calls;
mod permits;
mod pinned;
mod settings;
mod unwind;
mod view;
mod voter;
mod worker;

pub use arguments::CallArguments;
pub use background::{Buffers, Saving};
pub use blocks::{ensure_room_for_blocks, new_map};
#[doc(hidden)]
pub use cells::Cells;
#[doc(hidden)]
pub use device::is_on_device;
pub use job::Job;
#[doc(hidden)]
pub use launcher::{SrunProgram, note_of_outer_launchers};
pub use log::log_to_stderr;
pub use member::{Member, list_with_room_for};
pub use memory::{RankMemory, Source, Span};
pub use pinned::Pinned;
pub use settings::Settings;
pub use sheaf_core::arrays::{
    Array, ArrayMetadata, Attributes, Block, Contents, Element, Map, Metadata, Order, Value,
};
pub use sheaf_core::encoded::Compression;
pub use sheaf_core::folder::{FolderOptions, Format};
pub use sheaf_core::plan::Domains;
pub use sheaf_core::{Checkpoint, Outcome, Piece, Rank, Report, SheafError, Status};
pub use sheaf_net::Interface;
pub use sheaf_net::os::Location;
pub use sheaf_version::VERSION;
#[doc(hidden)]
pub use unwind::run_c_function;
pub use view::{
    ArrayElement, Bfloat16, Bool, Char, Float8E4m3fn, Float8E5m2, Float16, View, ViewMut,
};
