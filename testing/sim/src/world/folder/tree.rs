//! What a file system's server holds, and what of that would survive a loss of power.
//!
//! A change to directories is atomic. Until one of its directories is synced it may be lost,
//! although later changes to other names survive.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use bytes::Bytes;
use sheaf_core::ByteRange;

use crate::rng::SharedRng;

pub type Inode = usize;
pub const ROOT: Inode = 0;

/// A directory, and a name in it.
type Name = (Inode, String);
type Names = BTreeMap<Name, Inode>;
/// What one atomic change makes of one or two names.
type Change = Vec<(Name, Option<Inode>)>;

/// The bytes of a sparse file.
#[derive(Clone, Default)]
pub struct Contents {
    pub length: u64,
    /// The oldest first, each with its offset.
    writes: Vec<(u64, Bytes)>,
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
    pub contents: Contents,
    pub synced: Contents,
}

#[derive(Clone)]
pub struct Tree {
    pub nodes: Vec<Node>,
    names: Names,
    durable: Names,
    unsynced: Vec<Change>,
}

impl Default for Tree {
    fn default() -> Self {
        let (names, durable, unsynced) = Default::default();
        Self { nodes: vec![Node { is_dir: true, ..Node::default() }], names, durable, unsynced }
    }
}

fn apply(names: &mut Names, change: &Change) {
    for (name, inode) in change.iter().cloned() {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

fn resolve(names: &Names, path: &str) -> Option<Inode> {
    let mut parts = path.split('/').filter(|part| !part.is_empty());
    parts.try_fold(ROOT, |dir, part| names.get(&(dir, part.to_owned())).copied())
}

impl Tree {
    pub fn find(&self, path: &str) -> Option<Inode> {
        resolve(&self.names, path)
    }

    /// What would be at `path` after a loss of power that took all it could.
    pub fn find_durable(&self, path: &str) -> Option<Inode> {
        resolve(&self.durable, path)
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

    /// The bytes in all files that have a name.
    pub fn used(&self) -> u64 {
        let named: BTreeSet<_> = self.names.values().collect();
        named.into_iter().flat_map(|it| self.nodes[*it].contents.written()).map(|it| it.len()).sum()
    }

    fn name(&self, path: &str) -> io::Result<Name> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        match self.find(parent).ok_or(ErrorKind::NotFound)? {
            dir if self.nodes[dir].is_dir => Ok((dir, name.to_owned())),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn free_name(&self, path: &str) -> io::Result<Name> {
        let name = self.name(path)?;
        if self.names.contains_key(&name) { Err(ErrorKind::AlreadyExists.into()) } else { Ok(name) }
    }

    fn change(&mut self, change: Change) {
        apply(&mut self.names, &change);
        self.unsynced.push(change);
    }

    pub fn create(&mut self, path: &str, is_dir: bool) -> io::Result<Inode> {
        let (name, inode) = (self.free_name(path)?, self.nodes.len());
        self.nodes.push(Node { is_dir, origin: path.to_owned(), ..Node::default() });
        self.change(vec![(name, Some(inode))]);
        Ok(inode)
    }

    pub fn link(&mut self, from: &str, to: &str) -> io::Result<()> {
        let inode = self.find(from).ok_or(ErrorKind::NotFound)?;
        self.free_name(to).map(|name| self.change(vec![(name, Some(inode))]))
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let inode = self.find(from).ok_or(ErrorKind::NotFound)?;
        match self.find(to) {
            Some(old) if self.nodes[old].is_dir => return Err(ErrorKind::IsADirectory.into()),
            // As POSIX has it, both names stay.
            Some(old) if old == inode => {}
            _ => self.change(vec![(self.name(from)?, None), (self.name(to)?, Some(inode))]),
        }
        Ok(())
    }

    pub fn remove(&mut self, path: &str, is_dir: bool) -> io::Result<()> {
        let inode = self.find(path).ok_or(ErrorKind::NotFound)?;
        match (self.nodes[inode].is_dir, is_dir) {
            (true, false) => Err(ErrorKind::IsADirectory.into()),
            (false, true) => Err(ErrorKind::NotADirectory.into()),
            _ if self.list(inode).next().is_some() => Err(ErrorKind::DirectoryNotEmpty.into()),
            _ => self.name(path).map(|name| self.change(vec![(name, None)])),
        }
    }

    pub fn sync_dir(&mut self, dir: Inode) {
        self.make_durable(|change| change.iter().any(|((parent, _), _)| *parent == dir));
    }

    /// Makes the changes that `pick` picks durable, with the earlier ones to the same names.
    fn make_durable(&mut self, mut pick: impl FnMut(&Change) -> bool) {
        let (mut touched, mut picked) = (BTreeSet::new(), Vec::new());
        for index in (0..self.unsynced.len()).rev() {
            let change = &self.unsynced[index];
            if change.iter().any(|(name, _)| touched.contains(name)) || pick(change) {
                touched.extend(change.iter().map(|(name, _)| name.clone()));
                picked.push(self.unsynced.remove(index));
            }
        }
        picked.iter().rev().for_each(|change| apply(&mut self.durable, change));
    }

    /// Loses all, some or none of what has not been synced.
    pub fn lose_power(&mut self, rng: &SharedRng) {
        let quarters = rng.pick(&[0, 0, 1, 2, 3, 4]);
        self.make_durable(|_| rng.below(4) < quarters);
        (self.names, self.unsynced) = (self.durable.clone(), Vec::new());
        let reachable: BTreeSet<_> = self.walk(ROOT).into_iter().map(|(_, inode)| inode).collect();
        self.names.retain(|_, inode| reachable.contains(inode));
        self.durable = self.names.clone();
        for inode in reachable {
            let node = &mut self.nodes[inode];
            match rng.below(4) < quarters {
                true => node.synced = node.contents.clone(),
                false => node.contents = node.synced.clone(),
            }
        }
    }
}
