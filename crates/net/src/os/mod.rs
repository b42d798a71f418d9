//! The real machine: tokio's threads and timers, the kernel's sockets, and mutual TLS.
//!
//! This code runs inside other people's programs. It raises no `SIGPIPE`, installs no signal
//! handler, prints nothing, and leaves no descriptor open across `exec`.

mod access_list;
mod address;
mod attribute;
mod beneath;
mod checked_file;
mod client_cache;
mod cluster_file;
mod cores;
mod credentials;
mod descriptors;
mod dir_sync;
mod file_io;
mod flush;
mod folder;
mod frame;
mod from_folder;
mod frugal_threads;
mod guest;
mod handshake;
mod heir;
mod keys;
mod layout;
mod leases;
mod listener;
mod location;
mod marks;
mod mount_check;
mod no_journal;
mod private_dir;
mod private_file;
mod reader;
mod readers;
mod replace;
mod rights;
mod runtime;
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
mod users_paths;
pub mod variables;
mod way;
mod write_turn;
mod writer;

pub use address::{ip_for_job, listening_place};
pub use checked_file::CheckedFile;
pub use client_cache::{find_lost_names, is_coherent};
pub use descriptors::{descriptor_limit, explain_shortage, raise_descriptor_limit};
pub use dir_sync::sync_dir;
pub use frame::Protection;
pub use keys::Keys;
pub use leases::has_writers;
pub use location::{CLUSTER_FILE, Location, cluster_file};
pub use marks::stamp_of;
pub use private_dir::make_private_dir;
pub use reader::{Decrypt, FrameReader};
pub use rights::pass_on_rights;
pub use runtime::Runtime;
pub use signals::{GuestStderr, block_signals};
pub use site::{Site, check_from};
pub use socket::traffic;
pub use stacks::{prepare_for, stack_size, thread_builder};
pub use unmapped::{is_own_path, is_unmapped};
pub(crate) use usage::memory_figure;
pub use usage::processor_time;
