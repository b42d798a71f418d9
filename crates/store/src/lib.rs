//! Storage: the client of Sheaf's servers, and the two formats of a shared folder.
//!
//! Each backend has a [`SegmentWriter`] and a [`SegmentReader`], and an [`Image`] finds the bytes of
//! a file through any of them.
//!
//! On servers, a [`Writer`] turns bytes into stripes with parity, and a [`Reader`] turns them back.
//! Neither waits for a server that is down or slow if the others can do without it. What is written
//! is not durable until [`Servers::seal`] says so. A [`Folder`] has checksums, and no parity.

mod folder;
mod group;
mod image;
mod parity;
mod reader;
mod rebuild;
mod remote;
mod servers;
mod stalls;
mod storage;
mod writer;

pub use folder::Folder;
pub use image::Image;
pub use reader::Reader;
pub use rebuild::rebuild_segment;
pub use remote::Remote;
pub use servers::{Servers, UnconfirmedParts};
pub use storage::{SegmentReader, SegmentWriter, used_by};
pub use writer::Writer;
