//! The inodes that the kernel knows.
//!
//! An inode is one checkpoint or one directory for as long as it lives, and its number is never used
//! again. It lives until the kernel has forgotten it as often as it was told of it.

use std::collections::HashMap;

use fuser::INodeNo;
use parking_lot::Mutex;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, FileName};

/// What an inode is.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum InodeTarget {
    /// A directory, with its path.
    Directory(String),
    File(ShownCheckpoint),
}

/// What is shown of a checkpoint. None of it ever changes.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ShownCheckpoint {
    pub file: FileName,
    pub number: Checkpoint,
    pub attempt: AttemptId,
    pub size: u64,
    pub declared: u64,
    pub time: u64,
}

impl ShownCheckpoint {
    pub fn new(file: &FileName, kept: &KeptCheckpoint) -> Self {
        let KeptCheckpoint { number, attempt, size, declared, time, .. } = *kept;
        Self { file: file.clone(), number, attempt, size, declared, time }
    }
}

struct Inode {
    node: InodeTarget,
    lookups: u64,
}

#[derive(Default)]
struct Table {
    inodes: HashMap<INodeNo, Inode>,
    numbers: HashMap<InodeTarget, INodeNo>,
    last_number: u64,
}

pub struct Inodes(Mutex<Table>);

impl Inodes {
    pub fn new() -> Self {
        let inodes = Self(Mutex::default());
        assert_eq!(inodes.remember(InodeTarget::Directory(String::new())), INodeNo::ROOT);
        inodes
    }

    /// The number of `node`, which the kernel is about to be told once more.
    pub fn remember(&self, node: InodeTarget) -> INodeNo {
        let Table { inodes, numbers, last_number } = &mut *self.0.lock();
        let number = *numbers.entry(node.clone()).or_insert_with(|| {
            *last_number += 1;
            INodeNo(*last_number)
        });
        inodes.entry(number).or_insert(Inode { node, lookups: 0 }).lookups += 1;
        number
    }

    pub fn forget(&self, number: INodeNo, lookups: u64) {
        let Table { inodes, numbers, .. } = &mut *self.0.lock();
        let Some(inode) = inodes.get_mut(&number) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0 && number != INodeNo::ROOT {
            numbers.remove(&inode.node);
            inodes.remove(&number);
        }
    }

    pub fn node(&self, number: INodeNo) -> Option<InodeTarget> {
        self.0.lock().inodes.get(&number).map(|inode| inode.node.clone())
    }
}
