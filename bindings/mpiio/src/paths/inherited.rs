//! The bytes that a draft *inherits*: those of the old file that it keeps, and has not copied yet.
//!
//! A draft starts as one hole. Each chunk of the old file is copied into it just before the first
//! write to a part of that chunk, or else at the close. A chunk that one write covers is never
//! copied. Until then, reads of the chunk go to the old file.
//!
//! Chunks are locked in groups of [`GROUP`], and a write copies a chunk only under its group's
//! lock. The lock is a file that exists while it is held. A lock never expires, since its holder is
//! in the same job and holds it only for one copy.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use super::data::DataFile;
use super::directory;
use super::previous::PreviousVersion;
use super::state::{Flag, StateFile};
use super::{Backoff, if_present, share_of};
use crate::mpi::Comm;

pub const CHUNK: u64 = 1 << 20;
/// Chunks in a group.
const GROUP: usize = 16;
const GROUP_BYTES: u64 = GROUP as u64 * CHUNK;
const UNLOCK_RETRY: Duration = Duration::from_secs(1);

pub struct Inherited {
    old: PreviousVersion,
    state: StateFile,
    /// Where the locks are made.
    dir: PathBuf,
    /// Nothing is inherited from this offset on.
    end: u64,
    /// Groups that are known to inherit nothing.
    copied: BTreeSet<u64>,
}

/// Which chunks of one group are inherited.
struct ChunkGroup {
    start: u64,
    /// The state file's byte for each chunk, which is zero if the chunk is inherited. There are
    /// fewer than [`GROUP`] if the state file ends first.
    bytes: Vec<u8>,
}

impl ChunkGroup {
    /// The index in the group, and the range of the file, of each inherited chunk that overlaps
    /// `range`.
    fn meeting(&self, range: Range<u64>) -> impl Iterator<Item = (usize, Range<u64>)> {
        let chunk =
            |index| self.start + index as u64 * CHUNK..self.start + (index as u64 + 1) * CHUNK;
        let inherited = (0..self.bytes.len()).filter(|index| self.bytes[*index] == 0);
        let chunks = inherited.map(move |index| (index, chunk(index)));
        chunks.filter(move |(_, chunk)| !overlap(chunk, &range).is_empty())
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Inherited {
    /// Inherits the first `length` bytes of `old`.
    pub fn new(old: PreviousVersion, length: u64, state: StateFile, dir: PathBuf) -> Self {
        Self { old, state, dir, end: length, copied: BTreeSet::new() }
    }

    fn groups_in(&self, range: &Range<u64>) -> Range<u64> {
        let range = overlap(range, &(0..self.end));
        if range.is_empty() {
            0..0
        } else {
            range.start / GROUP_BYTES..range.end.div_ceil(GROUP_BYTES)
        }
    }

    fn group(&mut self, number: u64) -> io::Result<ChunkGroup> {
        let (start, mut bytes) = (number * GROUP_BYTES, Vec::new());
        if start < self.end && !self.copied.contains(&number) {
            bytes.resize(GROUP, 0);
            let count = self.state.chunks(start / CHUNK, &mut bytes)?;
            bytes.truncate(count);
            if count < GROUP {
                self.end = self.end.min(start + count as u64 * CHUNK);
            }
            if !bytes.contains(&0) {
                self.copied.insert(number);
            }
        }
        Ok(ChunkGroup { start, bytes })
    }

    /// Copies the inherited chunks that overlap `hull` into the draft `new`, except for the part
    /// `overwritten`, which the caller then writes. If that write fails, the draft has a hole there
    /// and must not be committed.
    pub fn prepare_write(
        &mut self,
        new: &mut DataFile,
        hull: Range<u64>,
        overwritten: Range<u64>,
    ) -> io::Result<()> {
        for number in self.groups_in(&hull) {
            let mut backoff = Backoff::default();
            while self.group(number)?.meeting(hull.clone()).next().is_some() {
                let lock = self.dir.join(format!("lock.{number}"));
                match directory::create_file(&lock) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                        if self.state.has(Flag::LockStuck)? {
                            return Err(io::Error::other("another rank could not release a lock"));
                        }
                        backoff.wait();
                    }
                    locked => {
                        locked?;
                        let copied = self.copy_chunks(new, number, &hull, &overwritten);
                        self.unlock(lock).and(copied)?;
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Removes `lock`. If that fails, the ranks that wait for it must not wait for ever.
    fn unlock(&self, lock: PathBuf) -> io::Result<()> {
        let unlocked = directory::remove_file(&lock);
        // A lock that is absent was removed with the draft, and the others will find that too.
        let is_stuck = unlocked.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound);
        if is_stuck && self.state.raise(Flag::LockStuck).is_err() {
            let remove_when_possible = move || {
                while if_present(directory::remove_file(&lock)).is_err() {
                    thread::sleep(UNLOCK_RETRY);
                }
            };
            thread::Builder::new().spawn(remove_when_possible).ok();
            // If the removal took effect after all, that thread may remove another rank's lock. So
            // the draft must not be committed, and this error is of a kind that nobody retries.
            return unlocked.map_err(io::Error::other);
        }
        unlocked
    }

    fn copy_chunks(
        &mut self,
        new: &mut DataFile,
        number: u64,
        hull: &Range<u64>,
        overwritten: &Range<u64>,
    ) -> io::Result<()> {
        let group = self.group(number)?;
        let mut bytes = group.bytes.clone();
        for (index, chunk) in group.meeting(hull.clone()) {
            self.old.copy_to(new, overlap(&chunk, &(0..overwritten.start.min(self.end))))?;
            self.old.copy_to(new, overlap(&chunk, &(overwritten.end..self.end)))?;
            bytes[index] = 1;
        }
        new.flush()?;
        self.state.set_chunks(group.start / CHUNK, &bytes)
    }

    /// Inherits nothing from `size` on. The caller then cuts the draft short there.
    pub fn cut(&mut self, new: &mut DataFile, size: u64) -> io::Result<()> {
        if size < self.end {
            let rest = size..size.next_multiple_of(CHUNK);
            self.prepare_write(new, rest.clone(), rest)?;
            self.state.drop_chunks(size.div_ceil(CHUNK))?;
            self.end = size;
        }
        Ok(())
    }

    /// Reads the draft `new`, taking inherited chunks from the old file. Returns the number of
    /// bytes read, which is short only at the end of the file.
    pub fn read(&mut self, new: &mut DataFile, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let (wanted, mut done) = (offset..offset + into.len() as u64, 0);
        for number in self.groups_in(&wanted) {
            for (_, chunk) in self.group(number)?.meeting(wanted.clone()) {
                let part = overlap(&overlap(&chunk, &wanted), &(0..self.end));
                let part = (part.start - offset) as usize..(part.end - offset) as usize;
                new.read_or_zeros(offset + done as u64, &mut into[done..part.start])?;
                self.old.read(offset + part.start as u64, &mut into[part.clone()])?;
                done = part.end;
            }
        }
        Ok(done + new.read(offset + done as u64, &mut into[done..])?)
    }

    /// Copies this rank's share of all that is still inherited, and returns how many bytes that
    /// was. It takes no lock, so no handle may be writing any more.
    pub fn copy_rest(&mut self, new: &mut DataFile, comm: Comm, length: u64) -> io::Result<u64> {
        // Reading a group updates `self.end`, in case another rank has emptied the draft.
        self.group(0)?;
        let groups = share_of(length.div_ceil(GROUP_BYTES), comm);
        let (mut rest, mut copied) = (groups.start * GROUP_BYTES..groups.end * GROUP_BYTES, 0);
        while let Some(data) = self.old.next_data(overlap(&rest, &(0..self.end)))? {
            for number in self.groups_in(&data) {
                for (_, chunk) in self.group(number)?.meeting(data.clone()) {
                    let part = overlap(&chunk, &data);
                    copied += part.end - part.start;
                    self.old.copy_to(new, part)?;
                }
            }
            rest.start = data.end;
        }
        Ok(copied)
    }
}
