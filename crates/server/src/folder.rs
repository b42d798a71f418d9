//! The folder as a whole: whose it is, what a restart keeps of it, and how its names are synced.
//!
//! - A server uses only a folder that has its own stamp, or neither a stamp nor objects.
//! - A server syncs all files that it finds before it serves, whoever has put them there.
//! - A restart keeps sealed objects. Open ones are [resumed](crate::resuming), or [left over](crate::leftovers).
//! - A change of names counts as durable only if no sync of the folder failed while it was made.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use sheaf_core::ObjectId;
use sheaf_core::message::server::ServerError;

use crate::disk::{Disk, if_present, server_error};
use crate::format::{Kind, Stamp, Unreadable};
use crate::objects::Objects;

/// The name of the file that says whose folder this is.
pub const STAMP: &str = "stamp";
/// No stamp is longer.
const MAX_STAMP: u64 = 1 << 16;

/// Why a server cannot use a folder.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}; point the server at its own folder, or at an empty one to replace that")]
    Foreign(String),
    #[error(transparent)]
    OtherVersion(Unreadable),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// Checks that the folder is `ours`, and stamps it so if it is new.
pub fn claim(disk: &dyn Disk, ours: &Stamp) -> Result<(), StartError> {
    let encoded = ours.to_file();
    let Some(stat) = if_present(disk.stat(STAMP))? else {
        if has_objects(disk)? {
            return Err(StartError::Foreign("it holds objects, but has no stamp".into()));
        }
        return Ok(stamp(disk, &encoded)?);
    };
    let file = disk.read(STAMP, 0, stat.length.min(MAX_STAMP))?;
    let reason = match Stamp::from_file(&file) {
        Err(error @ Unreadable::Damaged) => format!("its stamp cannot be used: {error}"),
        Err(error) => return Err(StartError::OtherVersion(error)),
        Ok(Stamp { cluster, .. }) if cluster != ours.cluster => {
            format!("it belongs to cluster {cluster}")
        }
        Ok(Stamp { server, .. }) if server != ours.server => {
            format!("it belongs to server {server}")
        }
        Ok(Stamp { geometry, .. }) if geometry != ours.geometry => format!("it has {geometry:?}"),
        // If one copy has rotted, the other gets the same bytes again, so tearing cannot harm it.
        Ok(_) => {
            repair_stamp(disk, ours)?;
            return Ok(restamp_if_unused(disk, &encoded)?);
        }
    };
    Err(StartError::Foreign(reason))
}

/// Makes the stamp again if the folder has no objects. The boot that made it may have failed to sync
/// the folder, and a second sync would not make the name durable. If there are objects, some boot has
/// synced the folder successfully.
fn restamp_if_unused(disk: &dyn Disk, contents: &[u8]) -> io::Result<()> {
    if has_objects(disk)? {
        return Ok(());
    }
    match stamp(disk, contents) {
        // A server must be able to start on a full disk.
        Err(error) if server_error(&error) == ServerError::NoSpace => Ok(()),
        stamped => stamped,
    }
}

/// Writes the stamp afresh if it has rotted.
fn repair_stamp(disk: &dyn Disk, ours: &Stamp) -> io::Result<()> {
    match is_stamp_whole(disk, ours) {
        // A stamp that reads well may be an earlier repair that never reached the disk.
        true => disk.sync(STAMP),
        false => rewrite_stamp(disk, ours),
    }
}

/// Whether both copies of the stamp read as `ours`.
pub fn is_stamp_whole(disk: &dyn Disk, ours: &Stamp) -> bool {
    let encoded = ours.to_file();
    disk.read(STAMP, 0, encoded.len() as u64).is_ok_and(|file| file == encoded)
}

/// Only a server that has claimed the folder may do this.
pub fn rewrite_stamp(disk: &dyn Disk, ours: &Stamp) -> io::Result<()> {
    disk.write(STAMP, 0, &ours.to_file())?;
    disk.sync(STAMP)
}

/// A crash leaves the stamp either whole or absent.
fn stamp(disk: &dyn Disk, contents: &[u8]) -> io::Result<()> {
    let temporary = format!("{STAMP}.new");
    disk.create(&temporary)?;
    disk.write(&temporary, 0, contents)?;
    disk.sync(&temporary)?;
    disk.rename(&temporary, STAMP)
}

/// Shows `visit` every file of an object that the folder has.
pub fn scan(disk: &dyn Disk, mut visit: impl FnMut(ObjectId, Kind)) -> io::Result<()> {
    disk.list(&mut |name| _ = Kind::parse(name).map(|(object, kind)| visit(object, kind)))
}

fn has_objects(disk: &dyn Disk) -> io::Result<bool> {
    let mut found = false;
    scan(disk, |_, _| found = true)?;
    Ok(found)
}

/// Whether the folder has any sealed object.
pub fn has_sealed_objects(disk: &dyn Disk) -> io::Result<bool> {
    let mut found = false;
    scan(disk, |_, kind| found |= kind == Kind::Sealed)?;
    Ok(found)
}

/// Whether the object is damaged, if the folder has it sealed.
pub fn find_sealed(disk: &dyn Disk, object: ObjectId) -> io::Result<Option<bool>> {
    let has = |kind: Kind| Ok(if_present(disk.stat(&kind.name(object)))?.is_some());
    has(Kind::Sealed)?.then(|| has(Kind::Damaged)).transpose()
}

/// Discards what an earlier boot left open and is not in `objects`, and adds the sealed objects to `objects`.
pub fn recover(disk: &dyn Disk, mut objects: Objects) -> io::Result<Objects> {
    let mut others = Vec::new();
    scan(disk, |object, kind| match kind {
        Kind::Sealed => objects.add_recovered(object),
        Kind::Open | Kind::Damaged => others.push((object, kind)),
    })?;
    for (object, kind) in others {
        if kind == Kind::Damaged && find_sealed(disk, object)?.is_some() {
            objects.add_damaged(object);
        } else if kind == Kind::Damaged || !objects.get(object).is_ok_and(|it| it.is_open()) {
            disk.remove(&kind.name(object))?;
        }
    }
    // That boot may have been killed between renaming a file and syncing the folder.
    disk.sync_folder()?;
    Ok(objects)
}

/// Syncs of the folder, shared by all who need one at the same time.
#[derive(Default)]
pub struct FolderSyncs {
    begun: AtomicU64,
    /// Held during a sync.
    ended: Mutex<u64>,
    failed: AtomicU64,
}

impl FolderSyncs {
    /// Runs `change`, and says whether the names that it changed are now durable.
    ///
    /// They are not if *any* sync failed meanwhile: a later success would be a retry.
    pub fn after<T>(&self, disk: &dyn Disk, change: impl FnOnce() -> T) -> (T, io::Result<()>) {
        let failed = self.failed.load(SeqCst);
        let output = change();
        let begun = self.begun.load(SeqCst);
        let mut ended = self.ended.lock();
        if *ended <= begun {
            *ended = self.begun.fetch_add(1, SeqCst) + 1;
            if let Err(error) = disk.sync_folder() {
                self.failed.fetch_add(1, SeqCst);
                return (output, Err(error));
            }
        }
        if self.failed.load(SeqCst) != failed {
            return (output, Err(io::Error::other("a sync of the folder failed")));
        }
        (output, Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::ServerId;

    use super::*;
    use crate::MemoryDisk;
    use crate::format::Geometry;

    #[test]
    fn a_repair_of_the_stamp_that_failed_half_way_is_finished() {
        let geometry = Geometry { stripe: 64, block: 4, alignment: 1 };
        let ours = Stamp { cluster: "c".into(), server: ServerId(0), geometry };
        for seed in 0..200 {
            let memory = MemoryDisk::default();
            claim(&*memory.mount(), &ours).unwrap();
            memory.mount().sync_folder().unwrap();
            memory.rot(seed);
            memory.fail_writes(1);
            claim(&*memory.mount(), &ours).unwrap_err();
            claim(&*memory.mount(), &ours).unwrap();
            memory.rot(seed + 1000);
            memory.crash(seed);
            assert!(claim(&*memory.mount(), &ours).is_ok(), "seed {seed}");
        }
    }

    #[test]
    fn a_stamp_whose_name_was_lost_by_a_failed_sync_is_made_again() {
        let geometry = Geometry { stripe: 64, block: 4, alignment: 1 };
        let ours = Stamp { cluster: "c".into(), server: ServerId(0), geometry };
        let memory = MemoryDisk::default();
        for failures in [1, 0] {
            claim(&*memory.mount(), &ours).unwrap();
            memory.fail_syncs(failures);
            assert_eq!(memory.mount().sync_folder().is_ok(), failures == 0);
        }
        memory.crash(0);
        assert_eq!(memory.names(), [STAMP]);
    }

    #[test]
    fn a_failed_sync_fails_every_change_that_it_might_have_lost() {
        let (memory, syncs) = (MemoryDisk::default(), FolderSyncs::default());
        let disk = &*memory.mount();
        let (theirs, ours) = syncs.after(disk, || {
            disk.create("ours").unwrap();
            memory.fail_syncs(1);
            syncs.after(disk, || ()).1
        });
        assert!(theirs.is_err() && ours.is_err());
        assert!(syncs.after(disk, || disk.create("later")).1.is_ok());
        memory.crash(0);
        assert_eq!(memory.names(), ["later"]);
    }
}
