//! The two files that hold a server's copy of the catalog.
//!
//! ```text
//! │ the whole catalog │ changes │ changes │ ... │ zeros, or records with an older serial │
//! ```
//!
//! - Changes are appended to the current file, one write and one sync each. When that file is
//!   full, the whole catalog is written over the other, under the next serial number.
//! - Both files are made larger than they need be, so a full disk can still take changes.
//! - Nothing is appended after a failed write or sync, or after a restart. The next change
//!   rewrites the whole catalog instead, so no sync is ever a retry.
//! - A record counts only once it has been read back. A disk may take writes and give nothing back.

use std::io;
use std::ops::Range;

use sheaf_core::catalog_log::{Changes, LogPosition};
use sheaf_format::server::CopyRecord;

use crate::disk::{Disk, damage, if_present};

const NAMES: [&str; 2] = ["catalog.0", "catalog.1"];
/// A file has room for at least this many small changes after the whole catalog.
const SPARE_BLOCKS: u64 = 16;
/// The least that a block counts for in that, on a disk with a smaller alignment.
const LEAST_BLOCK: u64 = 256;
/// It also has room for this part of all that the server stores. `sheaf rm` can free nothing until
/// the copy has taken in the records of all jobs that have crashed while the disk was full.
const RESERVE_SHARE: u64 = 128;
/// Up to enough for about 30,000 of those.
const MAX_RESERVE: u64 = 4 << 20;
/// What the server stores is measured again once a quarter of it, and at least this much, has
/// been written or deleted.
const MEASURE_EVERY: u64 = 4 << 20;

/// What is known of the two files. Every method blocks.
#[derive(Default)]
pub struct CopyFiles {
    /// Which file has the newest copy.
    current: usize,
    /// The highest serial number that either file may have.
    serial: u64,
    /// Where the next record goes and where the file ends, if records may be appended.
    room: Option<Range<u64>>,
    /// Whether both files are known to have durable names.
    are_created: bool,
    /// The room that is wanted beyond [`capacity`].
    reserve: u64,
    /// How many bytes the server had written or deleted when the reserve was last worked out.
    measured_at: u64,
}

/// What one file holds.
#[derive(Default)]
struct CopyFile {
    serial: u64,
    catalog: Changes,
}

impl CopyFiles {
    /// Finds the newest copy, which is empty if there is none. The caller syncs the folder.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Changes)> {
        let (mut found, mut lacks_a_file) = (Vec::new(), false);
        for name in NAMES {
            let length = if_present(disk.stat(name))?.map(|stat| stat.length);
            // The gap is left, so that the next start sees it too.
            if matches!(length, None | Some(0)) && is_lost(disk, name)? {
                lacks_a_file = true;
                found.push(CopyFile::default());
                continue;
            }
            if length.is_none() {
                disk.create(name)?;
            }
            // On a full disk there is nothing to copy yet, or the file was made large earlier.
            grow(disk, name, capacity(disk, 0)).ok();
            // An earlier process may have been killed between writing a record and syncing it.
            disk.sync(name)?;
            found.push(read(disk, name)?);
        }
        let current = usize::from(found[1].serial > found[0].serial);
        let CopyFile { serial, catalog } = found.swap_remove(current);
        Ok((Self { current, serial, are_created: !lacks_a_file, ..Self::default() }, catalog))
    }

    /// Whether one file may be gone or emptied, and with it a newer copy than the other has.
    pub fn lacks_a_file(&self) -> bool {
        !self.are_created
    }

    /// The whole catalog, as the disk has it now.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<Changes> {
        Ok(read(disk, NAMES[self.current])?.catalog)
    }

    /// Whether the reserve should be adjusted, now that `turnover` bytes of objects have been
    /// written or deleted.
    pub fn is_adjustment_due(&self, turnover: u64) -> bool {
        turnover >= self.measured_at + MEASURE_EVERY.max(self.reserve * RESERVE_SHARE / 4)
    }

    /// Keeps the reserve in proportion to what the server stores. The copy is at `position`.
    pub fn adjust_reserve(
        &mut self,
        disk: &dyn Disk,
        turnover: u64,
        position: LogPosition,
    ) -> io::Result<()> {
        if !self.is_adjustment_due(turnover) {
            return Ok(());
        }
        self.measured_at = turnover;
        let wanted = reserve_for(disk)?;
        if 2 * wanted >= self.reserve {
            self.reserve = self.reserve.max(wanted);
            return NAMES.iter().try_for_each(|name| grow(disk, name, capacity(disk, 0) + wanted));
        }
        self.reserve = wanted;
        // Changes may have been appended in the room that is given back.
        self.rewrite(disk, self.read_at(disk, position)?)?;
        let Some(room) = &self.room else { return Ok(()) };
        NAMES.iter().try_for_each(|name| disk.shorten(name, room.end))
    }

    fn read_at(&self, disk: &dyn Disk, position: LogPosition) -> io::Result<Changes> {
        let catalog = read_until(disk, NAMES[self.current], Some(position))?.catalog;
        let is_whole = catalog.history.position() == position;
        is_whole
            .then_some(catalog)
            .ok_or_else(|| damage("the server's copy of the catalog is damaged"))
    }

    /// Makes `changes` durable.
    ///
    /// # Errors
    /// `InvalidData` if the copy that they apply to can no longer be read from the disk.
    pub fn store(&mut self, disk: &dyn Disk, changes: Changes) -> io::Result<()> {
        let Some(since) = changes.since else { return self.rewrite(disk, changes) };
        let record = CopyRecord { serial: self.serial, changes };
        let framed = record.frame(disk.alignment());
        let end = |room: &Range<u64>| room.start + framed.len() as u64;
        if let Some(room) = self.room.take().filter(|room| end(room) <= room.end) {
            disk.write(NAMES[self.current], room.start, &framed)?;
            disk.sync(NAMES[self.current])?;
            read_back(disk, NAMES[self.current], room.start, &framed)?;
            self.room = Some(end(&room)..room.end);
            return Ok(());
        }
        let mut catalog = self.read_at(disk, since)?;
        catalog.extend(record.changes);
        self.rewrite(disk, catalog)
    }

    fn rewrite(&mut self, disk: &dyn Disk, catalog: Changes) -> io::Result<()> {
        let (other, are_created) = (1 - self.current, std::mem::take(&mut self.are_created));
        (self.serial, self.room) = (self.serial + 1, None);
        let framed = CopyRecord { serial: self.serial, changes: catalog }.frame(disk.alignment());
        let is_new = if_present(disk.stat(NAMES[other]))?.is_none();
        if is_new {
            disk.create(NAMES[other])?;
        }
        disk.write(NAMES[other], 0, &framed)?;
        let length = framed.len() as u64;
        let wanted = capacity(disk, length) + self.reserve;
        // On a full disk, the room that the file has already must do.
        let before = disk.stat(NAMES[other])?.length;
        let end = grow(disk, NAMES[other], wanted).map_or(before, |()| wanted);
        disk.sync(NAMES[other])?;
        read_back(disk, NAMES[other], 0, &framed)?;
        if is_new || !are_created {
            disk.sync_folder()?;
        }
        // The next rewrite goes there, and by then the disk may be full.
        grow(disk, NAMES[self.current], wanted).ok();
        (self.current, self.room, self.are_created) = (other, Some(length..end), true);
        Ok(())
    }
}

/// Whether the absent or empty file `name` once had bytes. Both are made and grown before either is used.
fn is_lost(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    if name == NAMES[0] {
        return Ok(read(disk, NAMES[1])?.serial > 0);
    }
    // Only a copy that the operator has put back is the first in this file, and it comes alone.
    Ok(read(disk, NAMES[0])?.serial > 1)
}

fn read_back(disk: &dyn Disk, name: &str, offset: u64, written: &[u8]) -> io::Result<()> {
    if disk.read(name, offset, written.len() as u64)? != written {
        return Err(damage("the copy of the catalog does not read as it was written"));
    }
    Ok(())
}

/// The size of a file whose first record has `length` bytes. With as much again for changes,
/// rewriting costs no more than appending does.
fn capacity(disk: &dyn Disk, length: u64) -> u64 {
    2 * length + SPARE_BLOCKS * disk.alignment().max(LEAST_BLOCK)
}

/// The reserve that suits what the server stores now.
fn reserve_for(disk: &dyn Disk) -> io::Result<u64> {
    let mut stored = 0;
    disk.list(&mut |name| {
        if stored < MAX_RESERVE * RESERVE_SHARE && !NAMES.contains(&name) {
            stored += disk.stat(name).map_or(0, |stat| stat.length);
        }
    })?;
    Ok((stored / RESERVE_SHARE).min(MAX_RESERVE).next_multiple_of(disk.alignment()))
}

/// Pads a file with zeros until it has at least `length` bytes.
fn grow(disk: &dyn Disk, name: &str, length: u64) -> io::Result<()> {
    let end = disk.stat(name)?.length.next_multiple_of(disk.alignment());
    if end < length { disk.write(name, end, &vec![0; (length - end) as usize]) } else { Ok(()) }
}

fn read(disk: &dyn Disk, name: &str) -> io::Result<CopyFile> {
    read_until(disk, name, None)
}

/// Adds up a file's records, as far as they are whole and follow each other, or up to `last`.
fn read_until(disk: &dyn Disk, name: &str, last: Option<LogPosition>) -> io::Result<CopyFile> {
    let length = if_present(disk.stat(name))?.map_or(0, |stat| stat.length);
    let file = match length - length % disk.alignment() {
        0 => Default::default(),
        length => match disk.read(name, 0, length) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Default::default(),
            file => file?,
        },
    };
    let unusable = |error| {
        io::Error::other(format!(
            "another version of Sheaf wrote its file {name}, which is left as it is: {error}"
        ))
    };
    let mut records = CopyRecord::unframe(&file, disk.alignment());
    let first = records.next().transpose().map_err(unusable)?;
    let Some(CopyRecord { serial, changes: mut catalog }) = first else {
        return Ok(CopyFile::default());
    };
    for record in records {
        let (record, position) = (record.map_err(unusable)?, catalog.history.position());
        if record.serial != serial
            || record.changes.since != Some(position)
            || last == Some(position)
        {
            break;
        }
        catalog.extend(record.changes);
    }
    Ok(CopyFile { serial, catalog })
}
