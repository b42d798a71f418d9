//! What a file system's server holds, and what of that would survive a loss of power.
//!
//! A change to directories is atomic. Until one of its directories is synced it may be lost,
//! although later changes to other names survive. Changes act on [`Name`]s, and not on paths, as a
//! server's do: a directory stays the same directory when it is renamed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::folder::FROM_DIR;
use sheaf_fs::within_from;

use super::access::{User, Writers};
use crate::rng::SharedRng;

pub type Inode = usize;
pub const ROOT: Inode = 0;
/// The root of the folder that `SHEAF_FROM` names.
const FROM_ROOT: Inode = 1;

/// A directory, and a name in it.
pub type Name = (Inode, String);
type Names = BTreeMap<Name, Inode>;

/// One atomic change.
#[derive(Clone, Default)]
struct Change {
    /// What it makes of one or two names.
    names: Vec<(Name, Option<Inode>)>,
    /// The directory that it moves, if any.
    moved: Option<Inode>,
    /// The directories that are above that one afterwards.
    above: Vec<Inode>,
}

/// The bytes of a sparse file.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub length: u64,
    /// The oldest first, each with its offset.
    writes: Vec<(u64, Bytes)>,
}

/// Whether `range` covers a block of the simulated file system, which is the smallest hole there.
pub fn has_whole_block(range: ByteRange) -> bool {
    const BLOCK: u64 = 64;
    range.start.next_multiple_of(BLOCK) + BLOCK <= range.end
}

/// A change to a file's contents.
#[derive(Clone)]
pub enum Edit {
    Write(u64, Bytes),
    SetLength(u64),
}

impl Contents {
    pub fn apply(&mut self, edit: &Edit) {
        match *edit {
            Edit::Write(offset, ref bytes) => {
                self.length = self.length.max(offset + bytes.len() as u64);
                if !self.writes.contains(&(offset, bytes.clone())) {
                    self.writes.push((offset, bytes.clone()));
                }
            }
            Edit::SetLength(length) => {
                self.length = length;
                for (offset, bytes) in &mut self.writes {
                    bytes.truncate(length.saturating_sub(*offset) as usize);
                }
            }
        }
    }

    pub fn read(&self, range: ByteRange) -> io::Result<Vec<u8>> {
        if range.end > self.length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut found = vec![0; range.len() as usize];
        for (offset, bytes) in &self.writes {
            let Some(both) = range.intersect(ByteRange::at(*offset, bytes.len() as u64)) else {
                continue;
            };
            found[both.relative_to(range.start).indices()]
                .copy_from_slice(&bytes[both.relative_to(*offset).indices()]);
        }
        Ok(found)
    }

    pub fn read_places(&self, places: &Extents, buffer: &mut [u8]) -> io::Result<()> {
        let found = places.iter().map(|place| self.read(place));
        buffer.copy_from_slice(&found.collect::<io::Result<Vec<_>>>()?.concat());
        Ok(())
    }

    /// What a loss of power may leave on the way from `synced` to this: a part of each write, and
    /// perhaps the whole length, with zeros for the rest.
    fn torn(&self, synced: &Self, rng: &SharedRng) -> Self {
        let mut torn = synced.clone();
        for (offset, bytes) in self.writes.iter().filter(|it| !synced.writes.contains(it)) {
            let kept = rng.below(bytes.len() + 1);
            torn.apply(&Edit::Write(*offset, bytes.slice(..kept)));
        }
        if rng.one_in(2) {
            torn.apply(&Edit::SetLength(self.length));
        }
        torn
    }

    /// The ranges that are not holes.
    pub fn written(&self) -> impl Iterator<Item = ByteRange> {
        self.writes.iter().map(|(offset, bytes)| ByteRange::at(*offset, bytes.len() as u64))
    }
}

/// A file or a directory. It outlives its names.
#[derive(Clone, Default)]
pub struct Node {
    pub is_dir: bool,
    /// The path at which it was made.
    pub origin: String,
    pub owner: User,
    pub writers: Writers,
    /// Whether only its owner can read it, or enter it.
    pub is_private: bool,
    pub contents: Contents,
    pub synced: Contents,
    /// What clients have cached of it, if it has rotted beneath that.
    pub cached: Option<Contents>,
    /// When it was made or last written, by the tree's clock.
    pub modified: u32,
    /// Whether a person has edited it, or changed its time during a save.
    pub is_touched: bool,
    pub mark: Vec<u8>,
    /// Of a directory, a copy of its image's mark.
    pub spare_mark: Vec<u8>,
    /// Whether a byte of it has been damaged.
    pub is_rotted: bool,
    /// The files that a purge has taken from this directory or from below it, each with the time.
    pub purged: Vec<(String, Duration)>,
}

impl Node {
    /// What a read gives.
    pub fn as_read(&self) -> &Contents {
        self.cached.as_ref().unwrap_or(&self.contents)
    }
}

#[derive(Clone)]
pub struct Tree {
    pub nodes: Vec<Node>,
    /// Whether the folder's own name is new, so that a loss of power may take all of it.
    pub has_unsynced_root: bool,
    /// It ticks at each write, so that times can be compared between files.
    clock: u32,
    names: Names,
    durable: Names,
    unsynced: Vec<Change>,
    /// Directories that have lost their name. Nothing can be put in one.
    removed: BTreeSet<Inode>,
    /// Whether `SHEAF_FROM` is set.
    has_from: bool,
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            nodes: vec![Node { is_dir: true, ..Node::default() }; 2],
            has_unsynced_root: false,
            clock: 0,
            names: Names::new(),
            durable: Names::new(),
            unsynced: Vec::new(),
            removed: BTreeSet::new(),
            has_from: false,
        }
    }
}

fn apply(names: &mut Names, change: &Change) {
    for (name, inode) in change.names.iter().cloned() {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

impl Tree {
    /// The directory from which `path` is resolved, and the names that lead on from there.
    pub fn start_of<'a>(&self, path: &'a str) -> Option<(Inode, Vec<&'a str>)> {
        let (root, rest) = match within_from(path) {
            Some(rest) => (self.has_from.then_some(FROM_ROOT)?, rest),
            None => (ROOT, path),
        };
        Some((root, rest.split('/').filter(|part| !part.is_empty()).collect()))
    }

    fn resolve(&self, names: &Names, path: &str) -> Option<Inode> {
        let (root, parts) = self.start_of(path)?;
        parts.into_iter().try_fold(root, |dir, part| names.get(&(dir, part.to_owned())).copied())
    }

    pub fn find(&self, path: &str) -> Option<Inode> {
        self.resolve(&self.names, path)
    }

    /// What would be at `path` after a loss of power that took all it could.
    pub fn find_durable(&self, path: &str) -> Option<Inode> {
        self.resolve(&self.durable, path)
    }

    pub fn at(&self, name: &Name) -> Option<Inode> {
        self.names.get(name).copied()
    }

    pub fn child(&self, dir: Inode, name: &str) -> Option<Inode> {
        self.names.get(&(dir, name.to_owned())).copied()
    }

    pub fn list(&self, dir: Inode) -> impl Iterator<Item = (&str, Inode)> {
        let range = self.names.range((dir, String::new())..(dir + 1, String::new()));
        range.map(|((_, name), inode)| (name.as_str(), *inode))
    }

    /// Every path below `dir`, with what it stands for.
    pub fn walk(&self, dir: Inode) -> Vec<(String, Inode)> {
        let below = |(name, inode): (&str, Inode)| {
            let deeper =
                self.walk(inode).into_iter().map(|(path, it)| (format!("{name}/{path}"), it));
            [(name.to_owned(), inode)].into_iter().chain(deeper).collect::<Vec<_>>()
        };
        self.list(dir).flat_map(below).collect()
    }

    /// The bytes in all the folder's files that have a name.
    pub fn used(&self) -> u64 {
        let named: BTreeSet<_> = self.names.values().collect();
        let nodes = named.into_iter().map(|inode| &self.nodes[*inode]);
        let own = nodes.filter(|node| within_from(&node.origin).is_none());
        own.flat_map(|node| node.contents.written()).map(|range| range.len()).sum()
    }

    /// The name that `path` stands for now.
    pub fn name(&self, path: &str) -> io::Result<Name> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.find(parent).ok_or(ErrorKind::NotFound)?, name.to_owned()))
    }

    /// What has `name`, if its directory can still be given names.
    pub(super) fn occupant(&self, name: &Name) -> io::Result<Option<Inode>> {
        if !self.nodes[name.0].is_dir {
            return Err(ErrorKind::NotADirectory.into());
        }
        if self.removed.contains(&name.0) {
            return Err(ErrorKind::NotFound.into());
        }
        Ok(self.at(name))
    }

    fn check_free(&self, name: &Name) -> io::Result<()> {
        self.occupant(name)?.map_or(Ok(()), |_| Err(ErrorKind::AlreadyExists.into()))
    }

    fn change(&mut self, change: Change) {
        apply(&mut self.names, &change);
        self.unsynced.push(change);
    }

    fn set(&mut self, name: &Name, inode: Option<Inode>) {
        self.change(Change { names: vec![(name.clone(), inode)], ..Change::default() });
    }

    pub fn create(&mut self, name: &Name, node: Node) -> io::Result<Inode> {
        self.check_free(name)?;
        let inode = self.nodes.len();
        self.nodes.push(node);
        self.set(name, Some(inode));
        Ok(inode)
    }

    pub fn touch(&mut self, inode: Inode) {
        self.clock += 1;
        self.nodes[inode].modified = self.clock;
    }

    pub fn link(&mut self, from: &Name, to: &Name) -> io::Result<()> {
        let inode = self.at(from).ok_or(ErrorKind::NotFound)?;
        if self.nodes[inode].is_dir {
            return Err(ErrorKind::IsADirectory.into());
        }
        self.check_free(to)?;
        self.set(to, Some(inode));
        Ok(())
    }

    pub fn rename(&mut self, from: &Name, to: &Name) -> io::Result<()> {
        let inode = self.at(from).ok_or(ErrorKind::NotFound)?;
        let old = self.occupant(to)?;
        if old == Some(inode) {
            // As POSIX has it, both names stay.
            return Ok(());
        }
        let is_dir = self.nodes[inode].is_dir;
        let above = if is_dir { self.ancestry(to.0) } else { Vec::new() };
        if above.contains(&inode) {
            return Err(ErrorKind::InvalidInput.into());
        }
        if let Some(old) = old {
            self.retire(old, is_dir)?;
        }
        let names = vec![(from.clone(), None), (to.clone(), Some(inode))];
        self.change(Change { names, moved: is_dir.then_some(inode), above });
        Ok(())
    }

    pub fn exchange(&mut self, a: &Name, b: &Name) -> io::Result<()> {
        let (at_a, at_b) = self.at(a).zip(self.at(b)).ok_or(ErrorKind::NotFound)?;
        let names = vec![(a.clone(), Some(at_b)), (b.clone(), Some(at_a))];
        self.change(Change { names, ..Change::default() });
        Ok(())
    }

    pub fn remove(&mut self, name: &Name, is_dir: bool) -> io::Result<()> {
        let inode = self.at(name).ok_or(ErrorKind::NotFound)?;
        self.retire(inode, is_dir)?;
        self.set(name, None);
        Ok(())
    }

    /// Lets `inode` lose a name, if it is what the caller takes it for, and is empty.
    fn retire(&mut self, inode: Inode, is_dir: bool) -> io::Result<()> {
        match (self.nodes[inode].is_dir, is_dir) {
            (true, false) => Err(ErrorKind::IsADirectory.into()),
            (false, true) => Err(ErrorKind::NotADirectory.into()),
            (false, false) => Ok(()),
            _ if self.list(inode).next().is_some() => Err(ErrorKind::DirectoryNotEmpty.into()),
            (true, true) => {
                self.removed.insert(inode);
                Ok(())
            }
        }
    }

    /// `dir` and the directories above it.
    fn ancestry(&self, dir: Inode) -> Vec<Inode> {
        let parent = |dir: &Inode| {
            let named = self.names.iter().find(|(_, inode)| *inode == dir);
            named.map(|((parent, _), _)| *parent)
        };
        std::iter::successors(Some(dir), parent).collect()
    }

    /// Makes `other` the folder that `SHEAF_FROM` names.
    pub fn start_from(&mut self, other: &Self) {
        self.has_from = true;
        self.copy(other, "", FROM_DIR, Default::default()).expect("both roots exist");
        self.sync_all();
    }

    pub fn sync_dir(&mut self, dir: Inode) {
        self.sync_names(|(parent, _)| *parent == dir);
    }

    /// Makes the changes to the names that `pick` picks durable.
    pub fn sync_names(&mut self, pick: impl Fn(&Name) -> bool) {
        self.make_durable(|change| change.names.iter().any(|(name, _)| pick(name)));
    }

    /// Makes everything durable, as time does.
    pub fn sync_all(&mut self) {
        self.has_unsynced_root = false;
        self.make_durable(|_| true);
        self.nodes.iter_mut().for_each(|node| node.synced = node.contents.clone());
    }

    /// Makes the changes that `pick` picks durable, with the earlier ones to the same names.
    fn make_durable(&mut self, mut pick: impl FnMut(&Change) -> bool) {
        let mut touched = BTreeSet::new();
        let mut above = BTreeSet::new();
        let mut picked = Vec::new();
        for index in (0..self.unsynced.len()).rev() {
            let change = &self.unsynced[index];
            let shares_name = change.names.iter().any(|(name, _)| touched.contains(name));
            // If B left A and then A went into B, the second move alone would make a cycle.
            let made_way = change.moved.is_some_and(|dir| above.contains(&dir));
            if shares_name || made_way || pick(change) {
                touched.extend(change.names.iter().map(|(name, _)| name.clone()));
                above.extend(change.above.iter().copied());
                picked.push(self.unsynced.remove(index));
            }
        }
        picked.iter().rev().for_each(|change| apply(&mut self.durable, change));
    }

    /// Loses all, some or none of what has not been synced.
    pub fn lose_power(&mut self, rng: &SharedRng) {
        let quarters = rng.pick(&[0, 0, 1, 2, 3, 4]);
        self.make_durable(|_| rng.below(4) < quarters);
        self.unsynced.clear();
        if std::mem::take(&mut self.has_unsynced_root) && rng.below(4) >= quarters {
            self.durable.retain(|(dir, _), _| *dir != ROOT);
        }
        self.names = self.durable.clone();

        let below = [ROOT, FROM_ROOT].into_iter().flat_map(|root| self.walk(root));
        let reachable: BTreeSet<_> = below.map(|(_, it)| it).chain([ROOT, FROM_ROOT]).collect();
        self.names.retain(|(dir, _), _| reachable.contains(dir));
        self.durable = self.names.clone();
        let is_lost_dir = |inode: &Inode| self.nodes[*inode].is_dir && !reachable.contains(inode);
        self.removed = (0..self.nodes.len()).filter(is_lost_dir).collect();

        for inode in reachable {
            let node = &mut self.nodes[inode];
            if rng.below(4) >= quarters && node.contents != node.synced {
                let is_torn = rng.one_in(2);
                node.contents = match is_torn {
                    true => node.contents.torn(&node.synced, rng),
                    false => node.synced.clone(),
                };
            }
            node.synced = node.contents.clone();
        }
    }
}
