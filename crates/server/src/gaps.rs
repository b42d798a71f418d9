//! The durable changes that a server lacked when it started, and for which it has [no witnesses](crate::restored).
//!
//! Following the catalog hides such a *gap*, so each has a file until enough witnesses are heard.
//!
//! | file | what it says |
//! | --- | --- |
//! | `doubt.START-END` | the objects may be a backup. It holds the copy from before the gap, if there was room |
//! | `missed.START-END` | they are set aside, or there were none. The server is still no witness |
//!
//! Gaps are never joined. The server may be a needed witness of the changes between them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sheaf_core::catalog_log::Changes;
use sheaf_core::message::server::{MAX_GAPS, ServerError};
use sheaf_format::server::CopyRecord;

use crate::copy_files;
use crate::disk::{Disk, server_error};

const DOUBT: &str = "doubt";
const MISSED: &str = "missed";

/// What a server has missed, in this boot and in earlier ones.
pub struct Missed {
    /// Whether it has compared its copy with a verified catalog yet.
    pub is_known: bool,
    /// At most [`MAX_GAPS`], the oldest first.
    pub gaps: Vec<Gap>,
}

/// What a server lacked at one start.
#[derive(Clone, Default)]
pub struct Gap {
    pub indexes: Range<u64>,
    /// Whether the server had objects then, which may yet have to be set aside.
    pub may_be_backup: bool,
    /// The copy that names them, if the gap is from this boot.
    pub former_copy: Option<Arc<Changes>>,
    /// Whether this boot has found the witnesses too few, and so asks no more.
    pub is_decided: bool,
}

impl Missed {
    /// Finds the gaps of earlier boots, whose copy has come as far as `index`. Blocks.
    pub fn recall(disk: &dyn Disk, index: u64) -> io::Result<Self> {
        let mut found = Vec::new();
        disk.list(&mut |name| found.extend(Gap::parse(name)))?;
        found.sort_by_key(|gap| (gap.indexes.start, gap.indexes.end));
        let mut missed = Self { is_known: false, gaps: Vec::new() };
        for gap in found {
            // A copy that has not followed shows the gap itself, or has been put back on purpose.
            let forgotten = if index < gap.indexes.start { Some(gap) } else { missed.add(gap) };
            forgotten.inspect(|gap| gap.remove(disk));
        }
        Ok(missed)
    }

    /// Adds the newest gap. Gives the one that had to make room, which the caller removes.
    pub fn add(&mut self, gap: Gap) -> Option<Gap> {
        // Of the gaps that may follow a backup, the oldest keep the most.
        let least_needed = self.gaps.iter().position(|gap| !gap.may_be_backup);
        let is_full = self.gaps.len() == MAX_GAPS;
        let forgotten = is_full.then(|| self.gaps.remove(least_needed.unwrap_or(MAX_GAPS - 1)));
        self.gaps.push(gap);
        forgotten
    }

    /// Puts what is `left` of the gap with these `indexes` in its place.
    pub fn replace(&mut self, indexes: &Range<u64>, left: Option<Gap>) {
        if let Some(at) = self.gaps.iter().position(|gap| gap.indexes == *indexes) {
            self.gaps.splice(at..=at, left);
        }
    }

    /// The gaps to ask about again. That waits until the catalog is known to be a verified one.
    pub fn undecided(&self) -> Vec<Gap> {
        self.gaps.iter().filter(|gap| self.is_known && !gap.is_decided).cloned().collect()
    }

    pub fn unwitnessed(&self) -> Vec<Range<u64>> {
        self.gaps.iter().map(|gap| gap.indexes.clone()).collect()
    }
}

/// Every method that takes a disk blocks, and leaves it to the caller to sync the folder.
impl Gap {
    fn name(&self) -> String {
        let kind = if self.may_be_backup { DOUBT } else { MISSED };
        format!("{kind}.{}-{}", self.indexes.start, self.indexes.end)
    }

    fn parse(name: &str) -> Option<Self> {
        let (kind, indexes) = name.split_once('.')?;
        let (start, end) = indexes.split_once('-')?;
        let indexes = start.parse().ok()?..end.parse().ok()?;
        let gap = Self { indexes, may_be_backup: kind == DOUBT, ..Self::default() };
        (gap.name() == name).then_some(gap)
    }

    /// Leaves the copy out if there is no room, since a server must follow the catalog on a full disk too.
    pub fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let name = self.name();
        disk.create(&name)?;
        let write = || {
            if let Some(copy) = &self.former_copy {
                let record = CopyRecord { serial: 1, changes: Changes::clone(copy) };
                copy_files::write(disk, &name, 0, &record.frame(disk.alignment()))?;
            }
            disk.sync(&name)
        };
        match write() {
            // The name alone is enough to keep the objects.
            Err(error) if server_error(&error) == ServerError::NoSpace => {
                disk.shorten(&name, 0).ok();
                Ok(())
            }
            written => written,
        }
    }

    /// The copy from before the gap. It is empty if it found no room, or has been damaged.
    pub fn read_former_copy(&self, disk: &dyn Disk) -> io::Result<Changes> {
        match &self.former_copy {
            Some(copy) => Ok(Changes::clone(copy)),
            None => copy_files::read_copy(disk, &self.name()),
        }
    }

    /// What is left of the gap once its witnesses are too few, and its objects are set aside.
    pub fn decided(&self) -> Self {
        Self { indexes: self.indexes.clone(), is_decided: true, ..Self::default() }
    }

    /// Makes the file that of [`Self::decided`]. After an error, the next boot only decides again.
    pub fn store_decision(&self, disk: &dyn Disk) {
        if self.may_be_backup {
            disk.rename(&self.name(), &self.decided().name()).ok();
        }
    }

    /// After an error, the next boot only asks for witnesses again.
    pub fn remove(&self, disk: &dyn Disk) {
        disk.remove(&self.name()).ok();
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::catalog_log::History;

    use super::*;
    use crate::MemoryDisk;

    fn doubt(indexes: Range<u64>) -> Gap {
        let history = History { generation: 1, index: indexes.start - 1, nonces: [7].into() };
        let former_copy = Some(Arc::new(Changes { history, ..Changes::default() }));
        Gap { indexes, may_be_backup: true, former_copy, is_decided: false }
    }

    #[test]
    fn gaps_outlive_a_crash_apart_and_with_their_copies() {
        let machine = MemoryDisk::default();
        let disk = machine.mount();
        for indexes in [3..5, 8..10, 12..15] {
            doubt(indexes).store(&*disk).unwrap();
        }
        doubt(3..5).store_decision(&*disk);
        disk.sync_folder().unwrap();
        machine.crash(0);
        let disk = machine.mount();
        let missed = Missed::recall(&*disk, 11).unwrap();
        assert_eq!(missed.unwitnessed(), [3..5, 8..10]);
        assert!(!missed.gaps[0].may_be_backup && missed.gaps[1].may_be_backup);
        assert_eq!(missed.gaps[1].read_former_copy(&*disk).unwrap().history.index, 7);
        assert_eq!(machine.names(), ["doubt.8-10", "missed.3-5"]);
    }

    #[test]
    fn a_full_disk_keeps_the_doubt_without_its_copy() {
        let machine = MemoryDisk::default();
        machine.limit(Some(0));
        let disk = machine.mount();
        doubt(3..5).store(&*disk).unwrap();
        disk.sync_folder().unwrap();
        machine.crash(0);
        let disk = machine.mount();
        let missed = Missed::recall(&*disk, 4).unwrap();
        assert!(missed.gaps[0].may_be_backup);
        assert!(missed.gaps[0].read_former_copy(&*disk).unwrap() == Changes::default());
    }

    #[test]
    fn the_oldest_doubts_and_the_newest_are_kept() {
        let machine = MemoryDisk::default();
        let disk = machine.mount();
        doubt(2..3).decided().store(&*disk).unwrap();
        (1..=20).for_each(|boot| doubt(10 * boot..10 * boot + 5).store(&*disk).unwrap());
        let gaps = Missed::recall(&*disk, 1000).unwrap().unwitnessed();
        assert_eq!((gaps.len(), machine.names().len()), (MAX_GAPS, MAX_GAPS));
        assert_eq!((&gaps[0], &gaps[MAX_GAPS - 1]), (&(10..15), &(200..205)));
    }
}
