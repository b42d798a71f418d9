//! The real machine: tokio's threads and timers, the kernel's sockets, and mutual TLS.
//!
//! This code runs inside other people's programs. It raises no `SIGPIPE`, installs no signal
//! handler, prints nothing, and leaves no descriptor open across `exec`.

mod address;
mod cluster_file;
mod cores;
mod credentials;
mod descriptors;
mod frame;
mod frugal_threads;
mod handshake;
mod keys;
mod listener;
mod location;
mod pass;
mod path_meaning;
mod reader;
mod runtime;
mod sealing;
mod signals;
mod site;
mod socket;
mod stacks;
mod sys;
mod tls;
#[cfg(debug_assertions)]
mod traps;
mod unmapped;
mod usage;
pub mod variables;
mod wake_mark;
mod writer;

pub use address::{ip_for_job, listening_place};
pub use descriptors::{
    descriptor_limit, explain_shortage, raise_descriptor_limit, recent_shortage,
};
pub use frame::Protection;
pub use keys::Keys;
pub use location::{CLUSTER_FILE, Location, cluster_file};
pub use path_meaning::{PathMeaning, if_visible, names_in};
pub use reader::{ByteSource, Decrypt, FrameReader};
pub use runtime::Runtime;
pub use sealing::{BulkCipher, BulkKey, UnsentBulk};
pub use signals::{GuestStderr, block_signals};
pub use site::Site;
pub use socket::traffic;
pub use stacks::{prepare_for, stack_size, thread_builder};
pub use unmapped::{is_unmapped, user};
pub(crate) use usage::memory_figure;
pub use usage::processor_time;
