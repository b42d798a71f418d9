//! What a Sheaf process needs from its machine: time, tasks, buffers and authenticated links.
//!
//! Every role is written against [`Host`], and reads no clock and opens no socket of its own. The
//! operating system is one [`Machine`] and the simulator is another, so the simulator runs the
//! code that ships. For a simulation to replay, that code keeps to three rules: `select!` is
//! always `biased`, nothing iterates over a hash map, and all randomness comes from the host.

mod arena;
mod budget;
mod buffer;
mod fault;
mod float_traps;
mod headroom;
mod host;
mod interface;
mod link;
mod mount;
pub mod os;
mod own_memory;
mod pages;
mod peer;
mod pipe;
mod shared;
mod standard_descriptors;
#[cfg(feature = "testing")]
pub mod testing;
mod unique_bytes;
mod watched;

pub use arena::Arena;
pub use budget::{Budget, Permit};
pub use buffer::{Buffer, ExtraBuffers, release_buffers, retain_buffers};
pub use fault::{DiskAccess, InjectedBug, Step};
pub use float_traps::MaskedTraps;
pub use headroom::{SpareMemory, ensure_room};
pub use host::{Backoff, Host, JoinHandle, Machine, Secret};
pub use interface::Interface;
pub use link::{Answer, Incoming, KeepAlive, Link, LinkError, Router, Service, serve};
pub use mount::Mount;
pub use own_memory::{is_static, stack_left};
pub use peer::Peer;
pub use pipe::{
    Address, Bulk, Frame, Listener, MAX_BULK, MAX_HEAD, Pipe, Receiver, Sender, Unchecked,
};
pub use shared::{SharedMemory, after_unsharing, before_sharing};
pub use standard_descriptors::{above_standard, occupy_standard_descriptors};
pub use watched::Watched;
