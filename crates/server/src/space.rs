//! The reserve: free space that stripes may not take.
//!
//! It is for whatever must still be written on a disk that checkpoints have filled: the trailers of
//! open objects, the server's own small files, and any logs or catalog on the same file system. A
//! stripe that would eat into it is refused before the disk is touched, so its object stays open and
//! can still be sealed.
//!
//! Servers that share a file system do not coordinate. Each leaves room for the writes that all of
//! them could have in progress. Near the reserve each writes one stripe at a time, to keep that small.

use parking_lot::{Mutex, MutexGuard};
use sheaf_core::message::server::ServerError;

use crate::disk::{DISK_DEPTH, Disk, Space};

/// The reserve is 1/64 of the file system, up to enough for the trailers of a 1 TB save.
const SHARE: u64 = 64;
const MAX_RESERVE: u64 = 256 << 20;
/// etcd exits if its log cannot grow, and three members' logs grow by about 1 GB in all.
const SHARE_BESIDE_ETCD: u64 = 8;
const MAX_RESERVE_BESIDE_ETCD: u64 = 1280 << 20;

/// Keeps one server's stripes out of the reserve.
#[derive(Default)]
pub struct Reserve {
    /// Held during a write that is near the reserve.
    one_at_a_time: Mutex<()>,
}

impl Reserve {
    /// Allows a write of up to `stripe` bytes. The caller holds the result until it has written.
    pub fn admit(
        &self,
        disk: &dyn Disk,
        stripe: u64,
    ) -> Result<Option<MutexGuard<'_, ()>>, ServerError> {
        let has_room = |writes_each: u64| {
            disk.space().is_none_or(|space| {
                space.available >= reserve(space) + space.sharing.servers * writes_each * stripe
            })
        };
        if has_room(DISK_DEPTH as u64) {
            return Ok(None);
        }
        let turn = self.one_at_a_time.lock();
        if has_room(1) { Ok(Some(turn)) } else { Err(ServerError::NoSpace) }
    }
}

/// This server's share of the space that stripes may still take.
pub fn room_for_stripes(disk: &dyn Disk) -> u64 {
    disk.space().map_or(u64::MAX, |space| {
        space.available.saturating_sub(reserve(space)) / space.sharing.servers.max(1)
    })
}

fn reserve(space: Space) -> u64 {
    match space.sharing.etcd {
        true => (space.capacity / SHARE_BESIDE_ETCD).min(MAX_RESERVE_BESIDE_ETCD),
        false => (space.capacity / SHARE).min(MAX_RESERVE),
    }
}
