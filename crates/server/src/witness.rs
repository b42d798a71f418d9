//! The highest commit count that this server has been told.
//!
//! It is on every commit's path, so it is overwritten in place: one write and one sync, with no
//! change to the folder and no need for free space. Of the file's two slots, the one that is
//! overwritten is never the one that holds the highest count, so a torn write loses nothing.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use sheaf_core::Commits;

use crate::disk::{Disk, if_present};
use crate::format::record;

const FILE: &str = "witness";

pub struct Witness {
    told: AtomicU64,
    /// What each slot durably holds. Held during a write.
    slots: Mutex<[u64; 2]>,
}

impl Witness {
    /// Reads the file, or makes it. The caller syncs the folder.
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let blank = slot(disk, 0);
        let length = 2 * blank.len() as u64;
        if if_present(disk.stat(FILE))?.is_none_or(|stat| stat.length != length) {
            disk.create(FILE)?;
            disk.write(FILE, 0, &blank)?;
            disk.write(FILE, length / 2, &blank)?;
        }
        // An earlier life may have been killed between writing a slot and syncing it.
        disk.sync(FILE)?;
        let file = disk.read(FILE, 0, length)?;
        let (first, second) = file.split_at(file.len() / 2);
        let slots =
            [first, second].map(|slot| record::decode(slot).map_or(0, |Commits(count)| count));
        Ok(Self { told: AtomicU64::new(slots[0].max(slots[1])), slots: Mutex::new(slots) })
    }

    pub fn highest(&self) -> Commits {
        Commits(self.told.load(SeqCst))
    }

    /// Makes sure that the disk has at least `commits`. Concurrent calls share a write.
    pub fn record(&self, disk: &dyn Disk, commits: Commits) -> io::Result<()> {
        self.told.fetch_max(commits.0, SeqCst);
        let mut slots = self.slots.lock();
        if slots.iter().all(|saved| *saved < commits.0) {
            let (lower, highest) = (usize::from(slots[1] < slots[0]), self.highest().0);
            let slot = slot(disk, highest);
            disk.write(FILE, (lower * slot.len()) as u64, &slot)?;
            disk.sync(FILE)?;
            slots[lower] = highest;
        }
        Ok(())
    }
}

/// A record whose length does not depend on the count.
fn slot(disk: &dyn Disk, commits: u64) -> Vec<u8> {
    record::encode(&Commits(commits), disk.alignment())
}
