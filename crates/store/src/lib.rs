//! Storage: the client of Sheaf's servers, and the two formats of a shared folder.
//!
//! Each backend has a [`SegmentWriter`] and a [`SegmentReader`], and an [`Image`] finds the bytes of
//! a file through any of them.
//!
//! On servers, a [`Writer`] turns bytes into stripes with parity, and a [`Reader`] turns them back.
//! Neither waits for a server that is down or slow if the others can do without it: see
//! [`sheaf_core::hedge`]. What is written is not durable until [`Servers::seal`] says so. A
//! [`Folder`] has checksums, and no parity.

mod backend;
mod encode;
mod folder;
mod image;
mod recently_used;
mod refused_reads;
mod servers;
mod storage;
#[cfg(test)]
mod testing;
mod untaken;

pub use backend::{LIST_EXPANSION, SegmentReader, SegmentWriter, encode_list, used_by};
pub use encode::Encoder;
pub use folder::{
    Checkpoints, DraftUse, Folder, JobFile, JobFiles, Refusal, Save, StoredDraft, Voucher,
};
pub use folder::{
    is_incomplete_array_list, read_array_list, refuse_unknown_list_keys, unedited_array_list,
    warn_of_unnoted_rot, write_array_list,
};
pub use image::{CachedWindow, Image, StoredWindow};
pub use refused_reads::RefusedReads;
pub use servers::{Originals, OthersWait, Reader, Rebuild, Rebuilt, Remote, Servers, Writer};
pub use sheaf_core::durable::UnconfirmedParts;
pub use storage::{GivenUp, NewWriter, Progress, Storage, WriteOptions, open_storage};
pub use untaken::{Untaken, Window, WindowBudget};
