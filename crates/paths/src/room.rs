//! How much room there is for a second version of a file.
//!
//! A hollow draft takes its room only when it is written, and cannot then fall back on writing in
//! place. So the process's later drafts must leave it that room.

use std::io;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use crate::entry::Entry;
use crate::place::Place;

static CLAIMS: Mutex<Vec<Weak<Claim>>> = Mutex::new(Vec::new());

/// While this lasts, a draft is expected to grow as large as its file.
#[derive(Debug)]
pub struct Claim {
    file: Entry,
    draft: Entry,
}

impl Claim {
    pub fn new(place: &Place, draft: u64) -> Arc<Self> {
        let claim = Arc::new(Self { file: place.file(), draft: place.draft(draft) });
        let mut claims = CLAIMS.lock().unwrap_or_else(PoisonError::into_inner);
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// What the draft has yet to take on this device.
    fn rest(&self, device: u64) -> Option<u64> {
        let file = self.file.status().ok()??;
        let draft = self.draft.status().ok()??;
        (file.device == device).then(|| file.room.saturating_sub(draft.room))
    }
}

/// The room that the file system has left.
pub fn free(place: &Place) -> io::Result<u64> {
    let space = place.dir.space()?;
    // Some file systems do not know their size, and give zero.
    Ok(if space.f_blocks == 0 { u64::MAX } else { space.f_bavail.saturating_mul(space.f_frsize) })
}

/// The part of that room which this process's hollow drafts will not need.
pub fn unclaimed(place: &Place) -> io::Result<u64> {
    let device = place.dir.status()?.ok_or(io::ErrorKind::NotFound)?.device;
    let claims = CLAIMS.lock().unwrap_or_else(PoisonError::into_inner).clone();
    let mut claims: Vec<_> = claims.iter().filter_map(Weak::upgrade).collect();
    // Several handles may share a draft.
    claims.sort_by_cached_key(|claim| claim.draft.path());
    claims.dedup_by_key(|claim| claim.draft.path());
    let claimed = claims.iter().filter_map(|claim| claim.rest(device)).sum();
    Ok(free(place)?.saturating_sub(claimed))
}

pub fn lack() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, "there is no room for it twice")
}
