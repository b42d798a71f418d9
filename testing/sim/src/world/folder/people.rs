//! What people and their sites do to a folder: they copy it, purge it and tidy it.
//!
//! None of it is durable before [`Tree::sync_all`], and no client's cache hears of it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use sheaf_core::ByteRange;

use super::tree::{Contents, Edit, Inode, Node, Tree};
use crate::rng::SharedRng;

/// How a copy is made. The default is `cp -r`.
#[derive(Debug, Clone, Copy, Default)]
pub struct Copying {
    /// Whether two names of one file stay so, as with `rsync -H` or `tar`.
    pub keeps_links: bool,
    /// Whether empty directories are left out, as by an object store.
    pub drops_empty_dirs: bool,
}

fn join(dir: &str, path: &str) -> String {
    if dir.is_empty() { path.to_owned() } else { format!("{dir}/{path}") }
}

impl Tree {
    /// Copies what is in `source`'s directory `from` into `to`, at one instant. Directories are
    /// made as needed, and files in the way are replaced. A copy remembers its original's origin.
    pub fn copy(&mut self, source: &Self, from: &str, to: &str, how: Copying) -> io::Result<()> {
        let top = source.find(from).ok_or(ErrorKind::NotFound)?;
        let mut first_copies = BTreeMap::<Inode, String>::new();
        for (path, inode) in source.walk(top) {
            let path = join(to, &path);
            let original = &source.nodes[inode];
            if original.is_dir {
                if !how.drops_empty_dirs {
                    self.make_dirs(&path)?;
                }
            } else if let Some(first) = first_copies.get(&inode).filter(|_| how.keeps_links) {
                self.clear(&path)?;
                self.link(&self.name(first)?, &self.name(&path)?)?;
            } else {
                self.put(&path, original)?;
                first_copies.insert(inode, path);
            }
        }
        Ok(())
    }

    /// Puts a copy of one file at `path`. A slow copy of a folder is many of these.
    pub fn put(&mut self, path: &str, original: &Node) -> io::Result<Inode> {
        self.clear(path)?;
        let mut copy = Node { synced: Contents::default(), ..original.clone() };
        if sheaf_fs::within_from(path).is_some() {
            // Its bytes take none of the folder's room.
            copy.origin = join(sheaf_core::folder::FROM_DIR, &copy.origin);
        }
        self.create(&self.name(path)?, copy)
    }

    /// Makes the directories that lead to `path`, and removes any file there.
    fn clear(&mut self, path: &str) -> io::Result<()> {
        self.make_dirs(sheaf_fs::parent_dir(path))?;
        let name = self.name(path)?;
        self.at(&name).map_or(Ok(()), |_| self.remove(&name, false))
    }

    pub fn make_dirs(&mut self, dir: &str) -> io::Result<()> {
        if self.find(dir).is_none() {
            self.make_dirs(sheaf_fs::parent_dir(dir))?;
            let node = Node { is_dir: true, origin: dir.to_owned(), ..Node::default() };
            self.create(&self.name(dir)?, node)?;
        }
        Ok(())
    }

    /// Removes each file under `dir` whose path `picks` picks, and gives those paths.
    pub fn purge(&mut self, dir: &str, mut picks: impl FnMut(&str) -> bool) -> Vec<String> {
        self.remove_each(dir, |path, node| !node.is_dir && picks(path))
    }

    /// Removes the file at `path`, and notes that it is missing from `dir` since `now`.
    pub fn take_from(&mut self, dir: Inode, path: &str, now: Duration) {
        let name = self.name(path).expect("its directory is there");
        self.remove(&name, false).expect("it is a file");
        self.nodes[dir].purged.push((name.1, now));
    }

    /// Changes one byte of a file, unless it has none.
    pub fn rot(&mut self, file: Inode, rng: &SharedRng) -> bool {
        let node = &mut self.nodes[file];
        let written = Vec::from_iter(node.contents.written().filter(|range| !range.is_empty()));
        if written.is_empty() || node.is_rotted {
            return false;
        }
        let range = rng.pick(&written);
        let offset = rng.within(range.start..=range.end - 1);
        let old = node.contents.read(ByteRange::at(offset, 1)).expect("it has been written");
        node.contents.apply(&Edit::Write(offset, vec![old[0] ^ 1 << rng.below(8)].into()));
        node.is_rotted = true;
        true
    }

    /// As `find DIR -mindepth 1 -type d -empty -delete`. Gives the paths that it removed.
    pub fn remove_empty_dirs(&mut self, dir: &str) -> Vec<String> {
        self.remove_each(dir, |_, node| node.is_dir)
    }

    /// As `rm -rf DIR`.
    pub fn remove_all(&mut self, dir: &str) {
        self.remove_each(dir, |_, _| true);
        self.name(dir).and_then(|name| self.remove(&name, true)).ok();
    }

    fn remove_each(
        &mut self,
        dir: &str,
        mut picks: impl FnMut(&str, &Node) -> bool,
    ) -> Vec<String> {
        let below = self.find(dir).map(|top| self.walk(top)).unwrap_or_default();
        let mut removed = Vec::new();
        // Backwards, so that a directory comes after what is in it.
        for (path, inode) in below.into_iter().rev() {
            let path = join(dir, &path);
            let is_dir = self.nodes[inode].is_dir;
            if picks(&path, &self.nodes[inode])
                && self.name(&path).and_then(|name| self.remove(&name, is_dir)).is_ok()
            {
                removed.push(path);
            }
        }
        removed
    }
}
