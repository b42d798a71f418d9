//! The checkpoints that are open. All the handles of an inode share one hold.
//!
//! The kernel looks a name up, and then opens the inode. If that checkpoint expires in between, the
//! kernel starts again, but only once. So a thread that has lost this race has its lookups take the
//! hold themselves, until its next open.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use parking_lot::Mutex;
use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::{ByteRange, Cluster, SheafError, Status};
use sheaf_net::Host;
use sheaf_store::RefusedReads;

use super::inodes::{InodeTarget, Inodes, ShownCheckpoint};
use super::read_ahead::ReadAhead;
use super::store::Store;

/// For how long a lookup keeps its hold. The open follows at once, and needs no catalog.
const LOOKUP_HOLD: Duration = Duration::from_secs(10);
/// A thread that lost a race and has not opened anything for this long has probably ended.
const FORGET_RACE: Duration = Duration::from_secs(600);

struct Open {
    checkpoint: Arc<OpenCheckpoint>,
    handles: u64,
}

pub struct OpenFiles {
    host: Host,
    store: Arc<Store>,
    inodes: Arc<Inodes>,
    read_ahead: ReadAhead,
    refusals: RefusedReads,
    open: Mutex<HashMap<INodeNo, Open>>,
    /// The threads whose last open has lost the race, and when.
    races: Mutex<HashMap<u32, Duration>>,
    /// Held for reading while a checkpoint is closed.
    closing: Arc<tokio::sync::RwLock<()>>,
}

impl OpenFiles {
    pub fn new(host: &Host, cluster: &Cluster, store: Arc<Store>, inodes: Arc<Inodes>) -> Self {
        Self {
            host: host.clone(),
            store,
            inodes,
            read_ahead: ReadAhead::new(host),
            refusals: RefusedReads::new(host, cluster),
            open: Mutex::default(),
            races: Mutex::default(),
            closing: Arc::default(),
        }
    }

    /// The checkpoint of an inode that is open.
    pub fn get(&self, inode: INodeNo) -> Option<Arc<OpenCheckpoint>> {
        self.open.lock().get(&inode).map(|open| open.checkpoint.clone())
    }

    /// Counts one more handle of the inode of `saved`.
    pub async fn open(
        &self,
        inode: INodeNo,
        saved: &ShownCheckpoint,
        thread: u32,
    ) -> Result<(), SheafError> {
        self.races.lock().remove(&thread);
        if let Some(open) = self.open.lock().get_mut(&inode) {
            open.handles += 1;
            return Ok(());
        }
        let opened = self.store.open(&saved.file, Some((saved.number, saved.attempt))).await;
        if opened.as_ref().is_err_and(|error| error.status == Status::Expired) {
            self.races.lock().insert(thread, self.host.now());
        }
        opened.map(|checkpoint| self.add(inode, checkpoint))
    }

    /// Counts one more handle, and closes `checkpoint` if another has been opened meanwhile.
    fn add(&self, inode: INodeNo, checkpoint: OpenCheckpoint) {
        let (checkpoint, mut files) = (Arc::new(checkpoint), self.open.lock());
        let open =
            files.entry(inode).or_insert(Open { checkpoint: checkpoint.clone(), handles: 0 });
        open.handles += 1;
        if !Arc::ptr_eq(&open.checkpoint, &checkpoint) {
            self.close(checkpoint);
        }
    }

    /// What `path` is now. If `thread` has lost a race, the checkpoint is held for a moment.
    pub async fn find(
        self: &Arc<Self>,
        path: &str,
        thread: u32,
    ) -> Result<Option<InodeTarget>, SheafError> {
        let file = match self.store.find(path).await? {
            Some(InodeTarget::File(saved)) if self.has_lost_race(thread) => saved.file,
            found => return Ok(found),
        };
        let checkpoint = match self.store.open(&file, None).await {
            Err(error) if error.status == Status::Expired => return Ok(None),
            opened => opened?,
        };
        let node = InodeTarget::File(ShownCheckpoint::new(&file, &checkpoint.record()));
        let (inode, files) = (self.inodes.remember(node.clone()), self.clone());
        self.add(inode, checkpoint);
        let release = async move {
            files.host.sleep(LOOKUP_HOLD).await;
            files.release(inode);
            files.inodes.forget(inode, 1);
        };
        self.host.task(release).detach();
        Ok(Some(node))
    }

    fn has_lost_race(&self, thread: u32) -> bool {
        let (now, mut races) = (self.host.now(), self.races.lock());
        races.retain(|_, at| now < *at + FORGET_RACE);
        races.contains_key(&thread)
    }

    /// The bytes of an open `file` in `range`, which is not empty and lies within it.
    pub async fn read(
        &self,
        inode: INodeNo,
        file: &Arc<OpenCheckpoint>,
        range: ByteRange,
    ) -> Result<Bytes, SheafError> {
        self.refusals.limit(inode.0, self.read_ahead.read(inode, file, range)).await
    }

    /// Counts one handle less, and closes the checkpoint after the last.
    pub fn release(&self, inode: INodeNo) {
        let mut files = self.open.lock();
        let Some(open) = files.get_mut(&inode) else { return };
        open.handles -= 1;
        if open.handles == 0 {
            self.close(open.checkpoint.clone());
            files.remove(&inode);
            drop(files);
            self.read_ahead.forget(inode);
            self.refusals.forget(inode.0);
        }
    }

    /// This does not wait, since the kernel allows only a few releases and read-aheads at once.
    fn close(&self, checkpoint: Arc<OpenCheckpoint>) {
        let (store, closing) = (self.store.clone(), self.closing.clone().try_read_owned());
        let close = async move {
            store.close(&checkpoint).await;
            drop(closing);
        };
        self.host.task(close).detach();
    }

    /// Closes every checkpoint, and waits for those that were being closed.
    pub async fn close_all(&self) {
        self.open.lock().drain().for_each(|(_, open)| self.close(open.checkpoint));
        drop(self.closing.write().await);
    }
}
