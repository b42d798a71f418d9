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
//! - A damaged record looks just like one that a crash has torn. So a third file, the *mark*, says
//!   how far the copy has been durable. It is written after each sync, so it is ahead of the copy
//!   only if that has lost something. It is synced before a change to any checkpoint is confirmed.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use sheaf_catalog::CopyCheckpoints;
use sheaf_core::catalog_log::{Changes, History, LogPosition};
use sheaf_format::server::CopyRecord;

use crate::disk::{Disk, Stat, damage, if_present};

const NAMES: [&str; 2] = ["catalog.0", "catalog.1"];
/// It has one record, with the serial and the position of the copy's last, and no changes.
const MARK: &str = "catalog.m";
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
/// A large catalog is written and read in steps of this many bytes, since the disk copies each.
const STEP: usize = 4 << 20;
/// The buffer in which a longer file was read is not kept. It would lie idle beside every later read of the catalog.
const LARGE_FILE: u64 = 32 << 20;
/// A copy whose records take at most this many bytes may stay in memory.
const SMALL_COPY: usize = 1 << 20;

/// What is known of the two files. Every method blocks.
#[derive(Default)]
pub struct CopyFiles {
    /// Which file has the newest copy.
    current: usize,
    /// The highest serial number that either file may have.
    serial: u64,
    /// Where the next record goes and where the file ends, if records may be appended.
    room: Option<Range<u64>>,
    /// The copy that was found at the start, if it is small, until the first rewrite. Every start
    /// rewrites the copy, and the stripes of a save would wait while it was read a second time.
    found: Option<Changes>,
    /// Whether both files are known to have durable names.
    are_created: bool,
    /// Whether the copy that was found may be older than one that these files once had.
    has_lost_changes: bool,
    /// The generation and the index in the mark that was found, if there was one.
    pub marked: Option<(u64, u64)>,
    /// The room that is wanted beyond [`capacity`].
    reserve: u64,
    /// How many bytes the server had written or deleted when the reserve was last worked out.
    measured_at: u64,
    /// How each file began when this server found or wrote it. That has the checksum of its first record.
    headers: [Option<Header>; 2],
    /// What each file was like when that was last known to hold, which saves reading it.
    checked: [Option<Stat>; 2],
}

type Header = [u8; CopyRecord::HEADER];

/// What one file holds.
#[derive(Default)]
struct CopyFile {
    serial: u64,
    catalog: Changes,
}

impl CopyFiles {
    /// Finds the newest copy, which is empty if there is none. The caller syncs the folder.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Changes)> {
        let mut lacks_a_file = false;
        for name in NAMES {
            let length = if_present(disk.stat(name))?.map(|stat| stat.length);
            // The gap is left, so that the next start sees it too.
            if matches!(length, None | Some(0)) && is_lost(disk, name)? {
                lacks_a_file = true;
                continue;
            }
            if length.is_none() {
                disk.create(name)?;
            }
            // On a full disk there is nothing to copy yet, or the file was made large earlier.
            grow(disk, name, capacity(disk, 0)).ok();
            // An earlier process may have been killed between writing a record and syncing it.
            disk.sync(name)?;
        }
        let mark = read(disk, MARK)?;
        let (current, CopyFile { serial, catalog }) = read_newest(disk, mark.serial)?;
        let is_behind_mark =
            (serial, catalog.history.index) < (mark.serial, mark.catalog.history.index);
        // A server must be able to start on a full disk, and then goes without a mark.
        make_room_for_mark(disk).ok();
        let bytes: usize = catalog.records.values().flatten().map(Vec::len).sum();
        let files = Self {
            current,
            found: (bytes <= SMALL_COPY).then(|| catalog.clone()),
            serial: serial.max(mark.serial),
            are_created: !lacks_a_file,
            has_lost_changes: lacks_a_file || is_behind_mark,
            marked: (mark.serial > 0)
                .then_some((mark.catalog.history.generation, mark.catalog.history.index)),
            headers: NAMES.map(|name| header_of(disk, name)),
            ..Self::default()
        };
        Ok((files, catalog))
    }

    /// Whether a file was gone, emptied or damaged, and with it perhaps a newer copy than was found.
    pub fn has_lost_changes(&self) -> bool {
        self.has_lost_changes
    }

    /// The whole catalog, as the disk has it now.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<Changes> {
        read_copy(disk, NAMES[self.current])
    }

    /// Says whether someone else has put a copy in either file. If so, gives what both have to `keep`,
    /// the older first.
    pub fn rescue_foreign(
        &mut self,
        disk: &dyn Disk,
        keep: impl Fn(Changes) -> io::Result<()>,
    ) -> io::Result<bool> {
        let stats = NAMES.map(|name| disk.stat(name).ok());
        if stats == self.checked {
            return Ok(false);
        }
        let headers = NAMES.map(|name| header_of(disk, name));
        let mut is_foreign = false;
        for (name, (ours, found)) in NAMES.iter().zip(self.headers.iter().zip(&headers)) {
            // Damage leaves no whole record. A backup from a first boot has one file that was never used.
            let is_unused = *found == Some(Header::default());
            let is_whole = || read_until(disk, name, |_| true).is_ok_and(|file| file.serial > 0);
            is_foreign |= ours.is_some() && ours != found && (is_unused || is_whole());
        }
        if is_foreign {
            let mut files = [read(disk, NAMES[0])?, read(disk, NAMES[1])?];
            files.sort_by_key(|file| file.serial);
            self.serial = self.serial.max(files[1].serial);
            files
                .into_iter()
                .filter(|file| file.serial > 0)
                .try_for_each(|file| keep(file.catalog))?;
            (self.headers, self.room) = (headers, None);
        }
        self.checked = stats;
        Ok(is_foreign)
    }

    /// Frees room on a full disk for a copy that is set aside, by cutting the file that the next rewrite
    /// replaces anyway. The files have room for two catalogs each, so that one still fits.
    pub fn free_room_for_a_copy(&self, disk: &dyn Disk) -> io::Result<()> {
        let half = disk.stat(NAMES[self.current])?.length / 2;
        disk.shorten(NAMES[1 - self.current], half.next_multiple_of(disk.alignment()))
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
        let is_there = |file: &CopyFile| file.catalog.history.position() == position;
        let catalog = read_until(disk, NAMES[self.current], is_there)?.catalog;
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
        let concerns_checkpoints = CopyCheckpoints::may_change_by(&changes);
        self.store_record(disk, changes)?;
        if concerns_checkpoints {
            // A server that has started on a full disk may have no mark.
            if_present(disk.sync(MARK)).inspect_err(|_| self.room = None)?;
        }
        Ok(())
    }

    fn store_record(&mut self, disk: &dyn Disk, changes: Changes) -> io::Result<()> {
        let Some(since) = changes.since else { return self.rewrite(disk, changes) };
        let record = CopyRecord { serial: self.serial, changes };
        let framed = record.frame(disk.alignment());
        let end = |room: &Range<u64>| room.start + framed.len() as u64;
        if let Some(room) = self.room.take().filter(|room| end(room) <= room.end) {
            write(disk, NAMES[self.current], room.start, &framed)?;
            self.checked[self.current] = disk.stat(NAMES[self.current]).ok();
            disk.sync(NAMES[self.current])?;
            read_back(disk, NAMES[self.current], room.start, &framed)?;
            self.room = Some(end(&room)..room.end);
            self.mark(disk, record.changes.history.position());
            return Ok(());
        }
        let found = self.found.take().filter(|found| found.history.position() == since);
        let mut catalog = found.map_or_else(|| self.read_at(disk, since), Ok)?;
        catalog.extend(record.changes);
        self.rewrite(disk, catalog)
    }

    fn rewrite(&mut self, disk: &dyn Disk, catalog: Changes) -> io::Result<()> {
        let (other, are_created) = (1 - self.current, std::mem::take(&mut self.are_created));
        (self.serial, self.room, self.found) = (self.serial + 1, None, None);
        let position = catalog.history.position();
        let framed = CopyRecord { serial: self.serial, changes: catalog }.frame(disk.alignment());
        let is_new = if_present(disk.stat(NAMES[other]))?.is_none();
        if is_new {
            disk.create(NAMES[other])?;
        }
        self.headers[other] = None;
        write(disk, NAMES[other], 0, &framed)?;
        let length = framed.len() as u64;
        let wanted = capacity(disk, length) + self.reserve;
        // On a full disk, the room that the file has already must do.
        let before = disk.stat(NAMES[other])?.length;
        let end = grow(disk, NAMES[other], wanted).map_or(before, |()| wanted);
        disk.sync(NAMES[other])?;
        read_back(disk, NAMES[other], 0, &framed)?;
        self.headers[other] = framed.first_chunk().copied();
        if is_new || !are_created {
            disk.sync_folder()?;
        }
        // The next rewrite goes there, and by then the disk may be full.
        grow(disk, NAMES[self.current], wanted).ok();
        (self.current, self.room, self.are_created) = (other, Some(length..end), true);
        self.mark(disk, position);
        Ok(())
    }

    /// Notes that the copy is durable up to `position`. An error only leaves the mark behind.
    fn mark(&self, disk: &dyn Disk, position: LogPosition) {
        let LogPosition { generation, index, .. } = position;
        let history = History { generation, index, ..History::default() };
        let record =
            CopyRecord { serial: self.serial, changes: Changes { history, ..Changes::default() } };
        disk.write(MARK, 0, &record.frame(disk.alignment())).ok();
    }
}

fn header_of(disk: &dyn Disk, name: &str) -> Option<Header> {
    disk.read(name, 0, CopyRecord::HEADER as u64).ok()?.first_chunk().copied()
}

/// The disk may be full by the time that there is something to mark.
fn make_room_for_mark(disk: &dyn Disk) -> io::Result<()> {
    if if_present(disk.stat(MARK))?.is_none() {
        disk.create(MARK)?;
    }
    grow(disk, MARK, disk.alignment().max(LEAST_BLOCK))
}

/// Whether the absent or empty file `name` once had bytes. Both are made and grown before either is used.
fn is_lost(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    if name == NAMES[0] {
        return Ok(read(disk, NAMES[1])?.serial > 0);
    }
    // Only a copy that the operator has put back is the first in this file, and it comes alone.
    Ok(read(disk, NAMES[0])?.serial > 1)
}

/// Writes `catalog` to the empty file `name`, a few of its records at a time. The caller holds a newer
/// catalog too, and a third, encoded at one go, could take the server past its limit on memory.
pub fn write_copy(disk: &dyn Disk, name: &str, mut catalog: Changes) -> io::Result<()> {
    let position = catalog.history.position();
    let mut unwritten = std::mem::take(&mut catalog.records);
    let mut record = CopyRecord { serial: 1, changes: catalog };
    let mut offset = 0;
    loop {
        let mut bytes = 0;
        while bytes < STEP
            && let Some((key, value)) = unwritten.pop_first()
        {
            bytes += key.len() + value.as_ref().map_or(0, Vec::len);
            record.changes.records.insert(key, value);
        }
        let framed = record.frame(disk.alignment());
        write(disk, name, offset, &framed)?;
        offset += framed.len() as u64;
        if unwritten.is_empty() {
            return Ok(());
        }
        // The rest are changes that lead from the copy's position to the same one.
        record.changes.since = Some(position);
        record.changes.records.clear();
        record.changes.history.nonces.clear();
    }
}

fn write(disk: &dyn Disk, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let mut steps = (offset..).step_by(STEP).zip(bytes.chunks(STEP));
    steps.try_for_each(|(offset, step)| disk.write(name, offset, step))
}

fn read_back(disk: &dyn Disk, name: &str, offset: u64, written: &[u8]) -> io::Result<()> {
    for (offset, step) in (offset..).step_by(STEP).zip(written.chunks(STEP)) {
        if disk.read(name, offset, step.len() as u64)? != step {
            return Err(damage("the copy of the catalog does not read as it was written"));
        }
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
        if stored < MAX_RESERVE * RESERVE_SHARE && !NAMES.contains(&name) && name != MARK {
            stored += disk.stored_bytes(name).unwrap_or(0);
        }
    })?;
    Ok((stored / RESERVE_SHARE).min(MAX_RESERVE).next_multiple_of(disk.alignment()))
}

/// Pads a file with zeros until it has at least `length` bytes.
fn grow(disk: &dyn Disk, name: &str, length: u64) -> io::Result<()> {
    let end = disk.stat(name)?.length.next_multiple_of(disk.alignment());
    let zeros = |offset| vec![0; STEP.min((length - offset) as usize)];
    (end..length).step_by(STEP).try_for_each(|offset| disk.write(name, offset, &zeros(offset)))
}

/// The copy that the file `name` has, which is empty if the file is absent or damaged.
pub fn read_copy(disk: &dyn Disk, name: &str) -> io::Result<Changes> {
    Ok(read(disk, name)?.catalog)
}

fn read(disk: &dyn Disk, name: &str) -> io::Result<CopyFile> {
    read_until(disk, name, |_| false)
}

/// Which file has the newest copy, and what it holds. The mark's serial only says where to look first.
fn read_newest(disk: &dyn Disk, marked_serial: u64) -> io::Result<(usize, CopyFile)> {
    // The files take turns, unless a rewrite has failed.
    let likely = (marked_serial % 2) as usize;
    let mut files = <[CopyFile; 2]>::default();
    files[likely] = read(disk, NAMES[likely])?;
    // The first record shows that a file is older, and the changes after it are then of no use.
    let is_older = |file: &CopyFile| file.serial < files[likely].serial;
    files[1 - likely] = read_until(disk, NAMES[1 - likely], is_older)?;
    let newest = usize::from(files[1].serial > files[0].serial);
    Ok((newest, std::mem::take(&mut files[newest])))
}

/// Adds up a file's records, as far as they are whole and follow each other, or until that `is_enough`.
fn read_until(
    disk: &dyn Disk,
    name: &str,
    is_enough: impl Fn(&CopyFile) -> bool,
) -> io::Result<CopyFile> {
    let length = if_present(disk.stat(name))?.map_or(0, |stat| stat.length);
    let unread = 0..length - length % disk.alignment();
    let file = add_up(Records { disk, name, ahead: Bytes::new(), unread }, is_enough);
    if length > LARGE_FILE {
        sheaf_net::release_buffers();
    }
    match file {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(CopyFile::default()),
        file => file,
    }
}

fn add_up(mut records: Records, is_enough: impl Fn(&CopyFile) -> bool) -> io::Result<CopyFile> {
    let Some(CopyRecord { serial, changes: catalog }) = records.read_next()? else {
        return Ok(CopyFile::default());
    };
    let mut file = CopyFile { serial, catalog };
    while !is_enough(&file)
        && let Some(record) = records.read_next()?
    {
        let position = file.catalog.history.position();
        if record.serial != serial || record.changes.since != Some(position) {
            break;
        }
        file.catalog.extend(record.changes);
    }
    Ok(file)
}

/// Reads a file's records in turn. The file may be twice as large as the whole catalog.
struct Records<'a> {
    disk: &'a dyn Disk,
    name: &'a str,
    /// What has been read and not yet used. It ends where `unread` starts.
    ahead: Bytes,
    unread: Range<u64>,
}

impl Records<'_> {
    fn read_next(&mut self) -> io::Result<Option<CopyRecord>> {
        let (name, alignment) = (self.name, self.disk.alignment());
        // First the record's length, and then all of the record.
        self.read_ahead(CopyRecord::HEADER as u64)?;
        self.read_ahead(CopyRecord::framed_length(&self.ahead, alignment).unwrap_or(0))?;
        CopyRecord::take_first(&mut self.ahead, alignment).transpose().map_err(|error| {
            io::Error::other(format!(
                "another version of Sheaf wrote its file {name}, which is left as it is: {error}"
            ))
        })
    }

    /// Has at least `wanted` bytes ahead, if the file has so many left.
    fn read_ahead(&mut self, wanted: u64) -> io::Result<()> {
        let start = self.unread.start - self.ahead.len() as u64;
        if (self.unread.start + 1..=self.unread.end).contains(&(start + wanted)) {
            // Most of a file is room for later changes, and a server that starts would wait for its zeros.
            let ahead = wanted.max((start / 4).min(STEP as u64));
            let length = ahead.next_multiple_of(self.disk.alignment()).min(self.unread.end - start);
            self.ahead = self.disk.read(self.name, start, length)?;
            self.unread.start = start + length;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{MemoryDisk, OsDisk};

    /// Change number `index`, which adds a record of so many `bytes`.
    fn change(index: u64, since: Option<LogPosition>, bytes: usize) -> Changes {
        let history =
            History { generation: 1, index, nonces: [index].into(), ..History::default() };
        let records = [(format!("files/{index}"), Some(vec![index as u8; bytes]))].into();
        Changes { since, history, records, ..Changes::default() }
    }

    #[test]
    fn records_that_span_steps_are_read_as_they_were_stored() {
        let disk = MemoryDisk::default().mount();
        let (mut files, _) = CopyFiles::open(&*disk).unwrap();
        let mut expected = change(1, None, 2 * STEP + 5);
        files.store(&*disk, expected.clone()).unwrap();
        // The last of these finds the file full.
        for (index, bytes) in (2..).zip([10, STEP / 2, STEP / 2, 0, STEP / 2, STEP + 1]) {
            let next = change(index, Some(expected.history.position()), bytes);
            files.store(&*disk, next.clone()).unwrap();
            expected.extend(next);
            assert!(files.read(&*disk).unwrap() == expected, "after change {index}");
        }
        assert!(CopyFiles::open(&*disk).unwrap().1 == expected);
    }

    #[test]
    fn a_copy_that_is_written_in_several_records_is_read_whole() {
        let disk = MemoryDisk::default().mount();
        let mut catalog = change(1, None, STEP);
        (2..=4).for_each(|index| catalog.extend(change(index, None, STEP / 2)));
        disk.create("copy").unwrap();
        write_copy(&*disk, "copy", catalog.clone()).unwrap();
        assert!(read_copy(&*disk, "copy").unwrap() == catalog);
    }

    #[test]
    fn the_holes_in_objects_add_nothing_to_the_reserve() {
        const MIB: u64 = 1 << 20;
        let folder = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(folder.path()).unwrap();
        disk.create("object").unwrap();
        disk.write("object", 63 * MIB, &vec![1; MIB as usize]).unwrap();
        let reserve = reserve_for(&disk).unwrap();
        assert!((MIB..2 * MIB).contains(&(reserve * RESERVE_SHARE)), "{reserve}");
    }

    /// Stores changes 1 to 5. The third is the first after a restart, and so begins `catalog.0`.
    fn store_five(disk: &dyn Disk) {
        let mut since = None;
        for indexes in [1..=2, 3..=5] {
            let (mut files, _) = CopyFiles::open(disk).unwrap();
            disk.sync_folder().unwrap();
            for next in indexes.map(|index| change(index, None, 10)) {
                let position = next.history.position();
                files.store(disk, Changes { since, ..next }).unwrap();
                since = Some(position);
            }
        }
    }

    #[test]
    fn the_first_change_after_a_start_does_not_read_the_copy_again() {
        let disk = MemoryDisk::default().mount();
        store_five(&*disk);
        let (mut files, mut expected) = CopyFiles::open(&*disk).unwrap();
        // A second read would find nothing.
        disk.shorten(NAMES[0], 0).unwrap();
        let next = change(6, Some(expected.history.position()), 10);
        files.store(&*disk, next.clone()).unwrap();
        expected.extend(next);
        assert!(files.read(&*disk).unwrap() == expected);
    }

    #[test]
    fn the_newest_copy_is_read_whole_whatever_the_mark_says() {
        let disk = MemoryDisk::default().mount();
        store_five(&*disk);
        for marked_serial in 0..4 {
            let (newest, file) = read_newest(&*disk, marked_serial).unwrap();
            assert_eq!((newest, file.serial, file.catalog.history.index), (0, 2, 5));
        }
    }

    #[test]
    fn no_damaged_record_passes_for_a_torn_one() {
        let mut lengths = std::collections::BTreeSet::new();
        for block in 0..400 {
            let disk = MemoryDisk::default().mount();
            store_five(&*disk);
            let alignment = disk.alignment();
            disk.write(NAMES[0], block * alignment, &vec![0xff; alignment as usize]).unwrap();
            let (files, catalog) = CopyFiles::open(&*disk).unwrap();
            assert_eq!(files.has_lost_changes(), catalog.history.index < 5, "block {block}");
            lengths.insert(catalog.history.index);
        }
        assert_eq!(lengths, [2, 3, 4, 5].into());
    }

    #[test]
    fn no_crash_passes_for_damage() {
        for (operations, seed) in (0..24).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
            let machine = MemoryDisk::default();
            let disk = machine.mount();
            store_five(&*disk);
            let (mut files, catalog) = CopyFiles::open(&*disk).unwrap();
            machine.stop_after(operations);
            let rewritten = change(6, Some(catalog.history.position()), 10);
            let appended = change(7, Some(rewritten.history.position()), 10);
            files.store(&*disk, rewritten).and_then(|()| files.store(&*disk, appended)).ok();
            machine.crash(seed);
            assert!(!CopyFiles::open(&*machine.mount()).unwrap().0.has_lost_changes());
        }
    }
}
