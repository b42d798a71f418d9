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
//! job.leave();
//! # Ok::<(), sheaf::Failure>(())
//! ```
//!
//! Every call is collective: all ranks make it, and all get the same result. When a write returns
//! `Ok` on any rank, the checkpoint is committed and survives the loss of any one server.
//!
//! [`Job`] is a blocking wrapper around [`Member`], which is one rank, and which runs its node's
//! leader too if it is the first on the node to arrive.

mod arguments;
mod arrays;
mod background;
pub mod drafts;
mod exiting;
mod ffi;
mod job;
mod launcher;
mod leader;
mod loan;
mod log;
mod member;
mod memory;
mod permits;
mod settings;
mod view;

pub use arguments::CallArguments;
pub use arrays::Pinned;
pub use background::{Buffers, Saving};
pub use job::Job;
pub use launcher::{launch_name, launch_rank};
pub use log::log_to_stderr;
pub use member::Member;
pub use memory::RankMemory;
pub use settings::Settings;
pub use sheaf_core::arrays::{
    Array, ArrayMetadata, Attributes, Block, Contents, Element, Metadata, Order, Value,
};
pub use sheaf_core::folder::{FolderOptions, Format};
pub use sheaf_core::plan::Domains;
pub use sheaf_core::{Checkpoint, Outcome, Piece, Rank, Report, SheafError, Status};
pub use sheaf_net::Interface;
pub use sheaf_net::os::Location;
pub use view::{ArrayElement, View, ViewMut};
