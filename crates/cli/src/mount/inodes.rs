//! The inodes that the kernel knows, and which of them are open.
//!
//! An inode is one checkpoint or one directory for as long as it lives, and its number is never used
//! again. It lives until the kernel has forgotten it as often as it was told of it.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, Failure, FileName, Status};

use super::store::Store;

/// What an inode is.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Node {
    /// With its path.
    Directory(String),
    File(Saved),
}

/// What is shown of a checkpoint. None of it ever changes.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Saved {
    pub file: FileName,
    pub number: Checkpoint,
    pub attempt: AttemptId,
    pub size: u64,
    pub declared: u64,
    pub time: u64,
}

struct Inode {
    node: Node,
    lookups: u64,
    /// Locked while the checkpoint is opened or closed. All its handles share one hold.
    handles: Arc<tokio::sync::Mutex<u64>>,
}

#[derive(Default)]
struct Table {
    inodes: HashMap<INodeNo, Inode>,
    numbers: HashMap<Node, INodeNo>,
    last_number: u64,
    open: HashMap<INodeNo, Arc<OpenCheckpoint>>,
}

pub struct Inodes {
    table: Mutex<Table>,
    /// Held for reading while a checkpoint is closed.
    closing: tokio::sync::RwLock<()>,
}

impl Inodes {
    pub fn new() -> Self {
        let inodes = Self { table: Mutex::default(), closing: Default::default() };
        assert_eq!(inodes.remember(Node::Directory(String::new())), INodeNo::ROOT);
        inodes
    }

    /// The number of `node`, which the kernel is about to be told once more.
    pub fn remember(&self, node: Node) -> INodeNo {
        let Table { inodes, numbers, last_number, .. } = &mut *self.table.lock();
        let number = *numbers.entry(node.clone()).or_insert_with(|| {
            *last_number += 1;
            INodeNo(*last_number)
        });
        let new = || Inode { node, lookups: 0, handles: Arc::default() };
        inodes.entry(number).or_insert_with(new).lookups += 1;
        number
    }

    pub fn forget(&self, number: INodeNo, lookups: u64) {
        let Table { inodes, numbers, .. } = &mut *self.table.lock();
        let Some(inode) = inodes.get_mut(&number) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0 && number != INodeNo::ROOT {
            numbers.remove(&inode.node);
            inodes.remove(&number);
        }
    }

    pub fn node(&self, number: INodeNo) -> Option<Node> {
        self.table.lock().inodes.get(&number).map(|inode| inode.node.clone())
    }

    fn handles(&self, number: INodeNo) -> Option<Arc<tokio::sync::Mutex<u64>>> {
        self.table.lock().inodes.get(&number).map(|inode| inode.handles.clone())
    }

    /// The checkpoint of an inode that is open.
    pub fn checkpoint(&self, number: INodeNo) -> Option<Arc<OpenCheckpoint>> {
        self.table.lock().open.get(&number).cloned()
    }

    /// Counts one more handle. The first takes a hold on the checkpoint.
    pub async fn open(&self, number: INodeNo, store: &Store) -> Result<(), Failure> {
        let (Some(Node::File(saved)), Some(handles)) = (self.node(number), self.handles(number))
        else {
            return Err(Status::Invalid.because("the kernel has opened an inode that is no file"));
        };
        let mut handles = handles.lock().await;
        if *handles == 0 {
            let checkpoint = store.open(&saved).await?;
            self.table.lock().open.insert(number, Arc::new(checkpoint));
        }
        *handles += 1;
        Ok(())
    }

    /// Counts one handle less. After the last, gives the checkpoint for the caller to close.
    pub async fn release(&self, number: INodeNo) -> Option<Arc<OpenCheckpoint>> {
        let handles = self.handles(number)?;
        let mut handles = handles.lock().await;
        *handles -= 1;
        (*handles == 0).then(|| self.table.lock().open.remove(&number))?
    }

    /// Closes a checkpoint that has been released, in a way that [`Self::close_all`] waits for.
    pub async fn close(&self, checkpoint: &OpenCheckpoint) {
        let _closing = self.closing.read().await;
        checkpoint.close().await;
    }

    pub async fn close_all(&self) {
        let open = std::mem::take(&mut self.table.lock().open);
        futures::future::join_all(open.values().map(|checkpoint| checkpoint.close())).await;
        drop(self.closing.write().await);
    }
}
