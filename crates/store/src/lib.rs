//! Storage: the seam between the backends, and the client of Sheaf's servers.
//!
//! Each backend has a [`SegmentWriter`] and a [`SegmentReader`], and an [`Image`] finds the bytes of
//! a file through any of them.
//!
//! On servers, a [`Writer`] turns bytes into stripes with parity, and a [`Reader`] turns them back.
//! Neither waits for a server that is down or slow if the others can do without it: see
//! [`sheaf_core::hedge`]. What is written is not durable until [`Servers::seal`] says so. The
//! backends of a shared folder are in `sheaf-folder`.

mod backend;
mod encode;
mod excerpt;
mod image;
mod recently_used;
mod refused_reads;
mod servers;
mod storage;
mod untaken;

pub use backend::{
    LIST_EXPANSION, SegmentReader, SegmentWriter, decode_manifest, encode_list, used_by,
};
pub use encode::{Encoder, encoded_footprint, read_encoded};
pub use excerpt::Excerpt;
pub use image::{CachedWindow, INDEX_STRIPES, Image, StoredWindow};
pub use recently_used::RecentlyUsed;
pub use refused_reads::RefusedReads;
pub use servers::{Originals, OthersWait, Reader, Rebuild, Rebuilt, Remote, Servers, Writer};
pub use sheaf_core::durable::UnconfirmedParts;
pub use storage::{GivenUp, NewWriter, Progress, Storage, WriteOptions};
pub use untaken::{Untaken, Window, WindowBudget};
