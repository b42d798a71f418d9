//! The real machine: tokio's threads and timers, the kernel's sockets, and mutual TLS.
//!
//! This code runs inside other people's programs. It raises no `SIGPIPE`, installs no signal
//! handler, prints nothing, and leaves no descriptor open across `exec`.

mod address;
mod code;
mod descriptors;
mod frame;
mod handshake;
mod keys;
mod listener;
mod reader;
mod revision;
mod runtime;
mod session;
mod site;
mod socket;
mod sys;
#[cfg(debug_assertions)]
mod traps;
mod writer;

pub use address::listening_place;
pub use code::start_lean;
pub use descriptors::{explain_shortage, raise_descriptor_limit};
pub use frame::Protection;
pub use keys::Keys;
pub use reader::{FrameReader, Unseal};
pub use runtime::{Runtime, memory_figure};
pub use site::Site;
pub use socket::traffic;
pub use sys::{GuestStderr, block_signals, processor_time};
