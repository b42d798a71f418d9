//! A folder in memory that keeps no more than a real one promises to, and fails on request.
//!
//! All its choices follow from its seeds, so a failing test replays.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use sheaf_core::ByteRange;
use sheaf_core::codec::scramble;

use super::{Disk, Sharing, Space, Stat, refused_read};
use crate::format::Kind;

/// The hardware, as a test sees it. A server gets its [`Disk`] from [`Self::mount`].
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Device>>);

/// All that a [`MemoryDisk`] held at one moment.
#[derive(Clone, Default)]
pub struct DiskSnapshot(Folder);

/// A way in which a [`MemoryDisk`] fails for a while. It keeps what it has, and goes on answering
/// `stat` and `list`, as the kernel's cache would.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskFailure {
    /// Every read, change and sync fails.
    Dead,
    /// Every read fails.
    Unreadable,
    /// Every read of a sealed object fails.
    UnreadableObjects,
    /// Every read gives other bytes than were written.
    WrongBytes,
    /// Every change and sync fails.
    ReadOnly,
}

#[derive(Default)]
struct Device {
    folder: Folder,
    /// Only the mount with this number works.
    mount: u64,
    /// Also the source of versions.
    operations: u64,
    power_fails_at: Option<u64>,
    capacity: Option<u64>,
    failing_syncs: u32,
    failing_writes: u32,
    failure: Option<DiskFailure>,
}

type Inode = u64;

#[derive(Clone, Default)]
struct Folder {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// The names that the next sync will make durable.
    changed: BTreeSet<String>,
    files: BTreeMap<Inode, File>,
}

/// Writes by their offsets. A dirty one covers all of the durable one beneath it.
#[derive(Clone, Default)]
struct File {
    durable: BTreeMap<u64, Bytes>,
    dirty: BTreeMap<u64, Bytes>,
    version: u64,
}

struct Rng(u64);

impl Rng {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = scramble(self.0);
        (self.0 % limit as u64) as usize
    }
}

impl MemoryDisk {
    /// The disk for one boot of a server, with an alignment of one byte. Earlier mounts stop
    /// working, as if their process had been killed; what they left unsynced stays so.
    pub fn mount(&self) -> Arc<dyn Disk> {
        let mut device = self.0.lock();
        device.mount += 1;
        device.power_fails_at = None;
        Arc::new(Mount { disk: self.clone(), number: device.mount })
    }

    /// Cuts the power. Each unsynced write is kept, dropped or torn, and each unsynced name kept or
    /// dropped, independently. The mount stops working.
    pub fn crash(&self, seed: u64) {
        let mut device = self.0.lock();
        device.mount += 1;
        device.folder.crash(&mut Rng(seed));
    }

    /// Lets the mount finish this many more operations, and then none: the moment for a crash.
    pub fn stop_after(&self, operations: u64) {
        let mut device = self.0.lock();
        device.power_fails_at = Some(device.operations + operations);
    }

    /// How many operations it has been asked for.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// Refuses writes that would make it use more than `bytes`.
    pub fn limit(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Fails the next `count` syncs. What they should have saved is lost, and a retry succeeds.
    pub fn fail_syncs(&self, count: u32) {
        self.0.lock().failing_syncs = count;
    }

    /// Fails the next `count` writes half way.
    pub fn fail_writes(&self, count: u32) {
        self.0.lock().failing_writes = count;
    }

    /// Fails in this way from now on, or works again.
    pub fn fail(&self, failure: Option<DiskFailure>) {
        self.0.lock().failure = failure;
    }

    /// Silently flips one durable bit, if there is one, and names the file that it is in.
    pub fn rot(&self, seed: u64) -> Option<String> {
        Some(self.rot_byte(seed)?.0)
    }

    /// As [`Self::rot`], and also gives the byte's offset and what it was.
    pub fn rot_byte(&self, seed: u64) -> Option<(String, u64, u8)> {
        self.0.lock().folder.rot(&mut Rng(seed))
    }

    /// Silently flips a bit in every durable write of the file `name`, if there is such a file.
    pub fn rot_file(&self, name: &str) {
        let mut device = self.0.lock();
        let Ok(file) = device.folder.file(name) else { return };
        for write in file.durable.values_mut() {
            let mut rotten = write.to_vec();
            rotten[0] ^= 1;
            *write = rotten.into();
        }
    }

    /// Silently flips a bit in every durable byte of the file `name`, if there is such a file.
    pub fn rot_every_byte(&self, name: &str) {
        let mut device = self.0.lock();
        let Ok(file) = device.folder.file(name) else { return };
        for write in file.durable.values_mut() {
            *write = write.iter().map(|byte| byte ^ 1).collect();
        }
    }

    /// What it holds now.
    pub fn snapshot(&self) -> DiskSnapshot {
        DiskSnapshot(self.0.lock().folder.clone())
    }

    /// Becomes an old disk. The mount stops working.
    pub fn restore(&self, snapshot: &DiskSnapshot) {
        let mut device = self.0.lock();
        device.mount += 1;
        device.folder = snapshot.0.clone();
    }

    /// Becomes a copy of itself that nobody has synced, as `cp -a` onto a new disk makes. The mount stops working.
    pub fn move_without_sync(&self) {
        let device = &mut *self.0.lock();
        device.mount += 1;
        let folder = &mut device.folder;
        folder.durable_names.clear();
        folder.changed = folder.names.keys().cloned().collect();
        for file in folder.files.values_mut() {
            for (offset, bytes) in std::mem::take(&mut file.durable) {
                file.dirty.entry(offset).or_insert(bytes);
            }
        }
    }

    /// Becomes an empty disk. The mount stops working.
    pub fn wipe(&self) {
        self.restore(&DiskSnapshot::default());
    }

    /// The bytes in its files, without their holes.
    pub fn used(&self) -> u64 {
        self.0.lock().folder.used()
    }

    /// The names of its files.
    pub fn names(&self) -> Vec<String> {
        self.0.lock().folder.names.keys().cloned().collect()
    }
}

impl Folder {
    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(self.files.entry(self.inode(name)?).or_default())
    }

    fn bind(&mut self, name: &str, inode: Option<Inode>) {
        assign(&mut self.names, name, inode);
        self.changed.insert(name.to_owned());
    }

    /// Makes those changed names durable that `saved` picks. The others never will be.
    fn settle(&mut self, mut saved: impl FnMut() -> bool) {
        for name in std::mem::take(&mut self.changed).iter().filter(|_| saved()) {
            assign(&mut self.durable_names, name, self.names.get(name).copied());
        }
        let named: BTreeSet<_> = self.names.values().chain(self.durable_names.values()).collect();
        self.files.retain(|inode, _| named.contains(inode));
    }

    fn crash(&mut self, rng: &mut Rng) {
        self.settle(|| rng.below(2) == 0);
        self.names = self.durable_names.clone();
        self.files.values_mut().for_each(|file| file.crash(rng));
    }

    fn rot(&mut self, rng: &mut Rng) -> Option<(String, u64, u8)> {
        let files = self.names.iter().filter_map(|(name, at)| Some((name, self.files.get(at)?)));
        let writes: Vec<_> =
            files.flat_map(|(name, file)| file.durable.keys().map(move |at| (name, *at))).collect();
        let (name, offset) = *writes.get(rng.below(writes.len().max(1)))?;
        let name = name.clone();
        let write = self.file(&name).ok()?.durable.get_mut(&offset)?;
        let mut rotten = write.to_vec();
        let (bit, index) = (rng.below(8), rng.below(write.len()));
        let sound = rotten[index];
        rotten[index] ^= 1 << bit;
        *write = rotten.into();
        Some((name, offset + index as u64, sound))
    }

    fn used(&self) -> u64 {
        let files = self.names.values().filter_map(|inode| self.files.get(inode));
        files.flat_map(File::writes).map(|(range, _)| range.len()).sum()
    }
}

fn assign(names: &mut BTreeMap<String, Inode>, name: &str, inode: Option<Inode>) {
    match inode {
        Some(inode) => names.insert(name.to_owned(), inode),
        None => names.remove(name),
    };
}

impl File {
    fn writes(&self) -> impl Iterator<Item = (ByteRange, &Bytes)> {
        let uncovered = self.durable.iter().filter(|(offset, _)| !self.dirty.contains_key(offset));
        let writes = uncovered.chain(&self.dirty);
        writes.map(|(offset, bytes)| (ByteRange::at(*offset, bytes.len() as u64), bytes))
    }

    fn length(&self) -> u64 {
        self.writes().map(|(range, _)| range.end).max().unwrap_or(0)
    }

    fn written_at(&self, offset: u64) -> &[u8] {
        self.dirty.get(&offset).or(self.durable.get(&offset)).map_or(&[], |bytes| bytes)
    }

    /// Cuts `range` where earlier writes begin and end. Gives each part, and the offset of the write
    /// that it lies in, or of the new one that it makes.
    fn split(&self, range: ByteRange) -> Vec<(ByteRange, u64)> {
        let earlier = self.writes().filter_map(|(old, _)| Some((old.intersect(range)?, old.start)));
        let mut parts: Vec<_> = earlier.collect();
        parts.sort_unstable();
        let starts = [range.start].into_iter().chain(parts.iter().map(|(part, _)| part.end));
        let ends = parts.iter().map(|(part, _)| part.start).chain([range.end]);
        let fresh = starts.zip(ends).map(|(start, end)| (ByteRange::new(start, end), start));
        let fresh: Vec<_> = fresh.filter(|(part, _)| !part.is_empty()).collect();
        [parts, fresh].concat()
    }

    /// How many bytes a write to `range` adds.
    fn growth(&self, range: ByteRange) -> u64 {
        let old = self.writes().filter_map(|(old, _)| old.intersect(range));
        range.len() - old.map(ByteRange::len).sum::<u64>()
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (part, start) in self.split(ByteRange::at(offset, bytes.len() as u64)) {
            let mut whole = self.written_at(start).to_vec();
            whole.resize(whole.len().max((part.end - start) as usize), 0);
            whole[part.relative_to(start).indices()]
                .copy_from_slice(&bytes[part.relative_to(offset).indices()]);
            self.dirty.insert(start, whole.into());
        }
    }

    /// All that is appended between two syncs is one write.
    fn append(&mut self, bytes: &[u8]) {
        let end = self.length();
        let (start, unsynced) = self.dirty.pop_last().unwrap_or((end, Bytes::new()));
        self.dirty.insert(start, [&unsynced, bytes].concat().into());
    }

    fn read(&self, wanted: ByteRange) -> io::Result<Bytes> {
        if wanted.end > self.length() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut found = vec![0; wanted.len() as usize];
        for (range, bytes) in self.writes() {
            if let Some(common) = range.intersect(wanted) {
                found[common.relative_to(wanted.start).indices()]
                    .copy_from_slice(&bytes[common.relative_to(range.start).indices()]);
            }
        }
        Ok(found.into())
    }

    /// Makes only the part `saved` of a write durable, and all of its length.
    fn tear(&mut self, offset: u64, bytes: &[u8], saved: std::ops::Range<usize>) {
        let mut torn = self.written_at(offset).to_vec();
        torn.resize(bytes.len(), 0);
        torn[saved.clone()].copy_from_slice(&bytes[saved]);
        self.durable.insert(offset, torn.into());
    }

    fn crash(&mut self, rng: &mut Rng) {
        for (offset, bytes) in std::mem::take(&mut self.dirty) {
            let cut = rng.below(bytes.len());
            match rng.below(4) {
                0 => self.tear(offset, &bytes, 0..bytes.len()),
                1 => self.tear(offset, &bytes, 0..cut),
                2 => self.tear(offset, &bytes, cut..bytes.len()),
                _ => {}
            }
        }
    }
}

/// Whether this is one of the `remaining` operations that were told to fail.
fn fail_if_due(remaining: &mut u32) -> io::Result<()> {
    let Some(fewer) = remaining.checked_sub(1) else { return Ok(()) };
    *remaining = fewer;
    Err(io::Error::other("input/output error"))
}

struct Mount {
    disk: MemoryDisk,
    number: u64,
}

impl Mount {
    /// Begins an operation.
    fn device(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.disk.0.lock();
        if device.mount != self.number || device.power_fails_at == Some(device.operations) {
            return Err(io::Error::new(ErrorKind::NotFound, "the disk is no longer there"));
        }
        device.operations += 1;
        Ok(device)
    }

    /// Begins a change or a sync.
    fn writable_device(&self) -> io::Result<MutexGuard<'_, Device>> {
        let device = self.device()?;
        match device.failure {
            Some(DiskFailure::Dead) => Err(io::Error::other("input/output error")),
            Some(DiskFailure::ReadOnly) => Err(ErrorKind::ReadOnlyFilesystem.into()),
            _ => Ok(device),
        }
    }
}

impl Disk for Mount {
    fn alignment(&self) -> u64 {
        1
    }

    fn space(&self) -> Option<Space> {
        let device = self.disk.0.lock();
        let capacity = device.capacity?;
        let available = capacity.saturating_sub(device.folder.used());
        Some(Space { capacity, available, sharing: Sharing::NONE })
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        let names: Vec<_> = self.device()?.folder.names.keys().cloned().collect();
        names.iter().for_each(|name| visit(name));
        Ok(())
    }

    fn create(&self, name: &str) -> io::Result<()> {
        let device = &mut *self.writable_device()?;
        let unused = device.folder.files.keys().last().map_or(0, |inode| inode + 1);
        device.folder.bind(name, Some(unused));
        device.folder.file(name).map(drop)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let device = &mut *self.writable_device()?;
        let room = device.capacity.map(|capacity| capacity.saturating_sub(device.folder.used()));
        let file = device.folder.file(name)?;
        if room.is_some_and(|room| file.growth(ByteRange::at(offset, bytes.len() as u64)) > room) {
            return Err(ErrorKind::StorageFull.into());
        }
        let outcome = fail_if_due(&mut device.failing_writes);
        file.version = device.operations;
        file.write(offset, if outcome.is_ok() { bytes } else { &bytes[..bytes.len() / 2] });
        outcome
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let device = &mut *self.writable_device()?;
        let room = device.capacity.map(|capacity| capacity.saturating_sub(device.folder.used()));
        if room.is_some_and(|room| bytes.len() as u64 > room) {
            return Err(ErrorKind::StorageFull.into());
        }
        device.folder.file(name)?.append(bytes);
        Ok(())
    }

    fn read_appended(&self, name: &str, most: usize) -> io::Result<Vec<u8>> {
        Ok(self.read(name, 0, self.stat(name)?.length.min(most as u64))?.into())
    }

    fn shorten(&self, name: &str, length: u64) -> io::Result<()> {
        let device = &mut *self.writable_device()?;
        let file = device.folder.file(name)?;
        for writes in [&mut file.durable, &mut file.dirty] {
            writes.retain(|offset, _| *offset < length);
            writes
                .iter_mut()
                .for_each(|(offset, bytes)| bytes.truncate((length - offset) as usize));
        }
        Ok(())
    }

    fn read(&self, name: &str, offset: u64, length: u64) -> io::Result<Bytes> {
        let mut device = self.device()?;
        let bytes = device.folder.file(name)?.read(ByteRange::at(offset, length))?;
        let is_sealed = || matches!(Kind::parse(name), Some((_, Kind::Sealed)));
        let refuse = || Err(refused_read(io::Error::other("input/output error")));
        match device.failure {
            Some(DiskFailure::Dead | DiskFailure::Unreadable) => refuse(),
            Some(DiskFailure::UnreadableObjects) if is_sealed() => refuse(),
            Some(DiskFailure::WrongBytes) => Ok(bytes.iter().map(|byte| !byte).collect()),
            _ => Ok(bytes),
        }
    }

    fn stat(&self, name: &str) -> io::Result<Stat> {
        let mut device = self.device()?;
        let file = device.folder.file(name)?;
        Ok(Stat { length: file.length(), version: file.version })
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let device = &mut *self.writable_device()?;
        let file = device.folder.file(name)?;
        let outcome = fail_if_due(&mut device.failing_syncs);
        for (offset, bytes) in std::mem::take(&mut file.dirty) {
            match outcome {
                Ok(()) => _ = file.durable.insert(offset, bytes),
                Err(_) => file.tear(offset, &bytes, 0..0),
            }
        }
        outcome
    }

    fn sync_all_files(&self) -> io::Result<()> {
        let device = self.device()?;
        let Folder { names, files, .. } = &device.folder;
        let is_dirty = |inode| files.get(inode).is_some_and(|file| !file.dirty.is_empty());
        let dirty = names.iter().filter(|(_, inode)| is_dirty(*inode));
        let dirty = Vec::from_iter(dirty.map(|(name, _)| name.clone()));
        drop(device);
        dirty.iter().try_for_each(|name| self.sync(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = &mut self.writable_device()?.folder;
        let inode = folder.inode(from)?;
        folder.bind(from, None);
        folder.bind(to, Some(inode));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.writable_device()?.folder.bind(name, None);
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut device = self.writable_device()?;
        let outcome = fail_if_due(&mut device.failing_syncs);
        device.folder.settle(|| outcome.is_ok());
        outcome
    }
}
