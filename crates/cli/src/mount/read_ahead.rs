//! Turns the kernel's small reads into large ones, in a fixed amount of memory.
//!
//! The kernel asks for 128 KiB at a time, which in a gathered checkpoint is a little from each of
//! many segments. So a block that is read repeatedly is fetched whole, and once a good part of it has
//! been read, so are the blocks after it. All that is optional: a read that finds no block, or a
//! failed one, fetches just its own bytes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use sheaf_coordinator::OpenCheckpoint;
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::{Budget, Buffer, Host, JoinHandle, Permit};

/// As much as an aggregator's window.
const BLOCK: u64 = 8 << 20;
const BLOCKS_AHEAD: u64 = 4;
/// However short a read is, it costs a round trip, and so counts as this many bytes.
const LEAST_DEMAND: u64 = 64 << 10;
/// How many bytes must be asked of a block before it is fetched, and before the blocks after it
/// are.
const FETCH_AT: u64 = 512 << 10;
const READ_AHEAD_AT: u64 = 1 << 20;
/// A block that has not been read to its end makes room for others only after this long. Otherwise
/// many readers would evict each other's blocks before they had used them.
const IDLE: Duration = Duration::from_secs(2);
/// How many blocks have their demand counted, fetched or not.
const TRACKED_BLOCKS: usize = 64;

/// Memory for blocks, for reads outside blocks, and for what is on its way into either.
const BLOCK_MEMORY: usize = 128 << 20;
const READ_MEMORY: usize = 16 << 20;
const TRANSIT_MEMORY: usize = 32 << 20;

/// A block that is being fetched, or its bytes. Dropping the last of these stops the fetch.
type Fetch = Shared<JoinHandle<Option<Bytes>>>;

#[derive(Default)]
struct Block {
    demand: u64,
    last_used: Duration,
    /// Whether a reader has gone on to the next block.
    is_passed: bool,
    fetch: Option<Fetch>,
}

/// By inode, and by the block's number in its file.
type Blocks = HashMap<(INodeNo, u64), Block>;

pub struct ReadAhead {
    host: Host,
    blocks: Mutex<Blocks>,
    block_memory: Budget,
    read_memory: Budget,
    /// Two budgets, so that a read which a program waits for does not queue behind blocks.
    block_transit: Budget,
    read_transit: Budget,
}

impl ReadAhead {
    pub fn new(host: &Host) -> Self {
        sheaf_net::retain_buffers(BLOCK_MEMORY + READ_MEMORY + TRANSIT_MEMORY);
        Self {
            host: host.clone(),
            blocks: Mutex::default(),
            block_memory: Budget::new(BLOCK_MEMORY),
            read_memory: Budget::new(READ_MEMORY),
            block_transit: Budget::new(TRANSIT_MEMORY),
            read_transit: Budget::new(READ_MEMORY),
        }
    }

    /// The bytes in `range`, which is not empty and lies within the file.
    pub async fn read(
        &self,
        inode: INodeNo,
        file: &Arc<OpenCheckpoint>,
        range: ByteRange,
    ) -> Result<Bytes, SheafError> {
        let number = range.start / BLOCK;
        let within = range.relative_to(number * BLOCK);
        if let Some(fetch) = self.note_demand(inode, file, number, range.len())
            && within.end <= BLOCK
            && let Some(block) = fetch.await
        {
            return Ok(block.slice(within.indices()));
        }
        let mut buffer = self.read_memory.buffer(range.len() as usize).await?;
        file.read(range.start, &mut buffer, &self.read_transit).await?;
        Ok(buffer.freeze())
    }

    /// Drops the blocks of a file that has been closed.
    pub fn forget(&self, inode: INodeNo) {
        let mut blocks = self.blocks.lock();
        blocks.retain(|(of, _), _| *of != inode);
        if blocks.is_empty() {
            sheaf_net::release_buffers();
        }
    }

    /// Counts a read of `bytes` in a block, and starts the fetches that are now due.
    fn note_demand(
        &self,
        inode: INodeNo,
        file: &Arc<OpenCheckpoint>,
        number: u64,
        bytes: u64,
    ) -> Option<Fetch> {
        let blocks = &mut *self.blocks.lock();
        if let Some(before) = number.checked_sub(1).and_then(|it| blocks.get_mut(&(inode, it))) {
            before.is_passed = true;
        }
        let block = self.track(blocks, (inode, number));
        block.demand += bytes.max(LEAST_DEMAND);
        let due = match block.demand {
            ..FETCH_AT => 0,
            FETCH_AT..READ_AHEAD_AT => 1,
            READ_AHEAD_AT.. => 1 + BLOCKS_AHEAD,
        };
        for number in number..(number + due).min(file.size().div_ceil(BLOCK)) {
            if self.track(blocks, (inode, number)).fetch.is_none() {
                let Some(fetch) = self.fetch(blocks, file, number) else { break };
                self.track(blocks, (inode, number)).fetch = Some(fetch);
            }
        }
        blocks.get(&(inode, number))?.fetch.clone()
    }

    /// The block, which is now the last that was used.
    fn track<'a>(&self, blocks: &'a mut Blocks, key: (INodeNo, u64)) -> &'a mut Block {
        if blocks.len() >= TRACKED_BLOCKS && !blocks.contains_key(&key) {
            evict_oldest(blocks, |_| true);
        }
        let block = blocks.entry(key).or_default();
        (block.last_used, block.is_passed) = (self.host.now(), false);
        block
    }

    /// Starts to fetch a block, if there is room for it.
    fn fetch(&self, blocks: &mut Blocks, file: &Arc<OpenCheckpoint>, number: u64) -> Option<Fetch> {
        let length = BLOCK.min(file.size() - number * BLOCK) as usize;
        let permit = self.make_room(blocks, Buffer::footprint(length))?;
        let (file, transit) = (file.clone(), self.block_transit.clone());
        let fetch = async move {
            let mut buffer = Buffer::new(length).ok()?.holding(permit);
            file.try_read(number * BLOCK, &mut buffer, &transit).await.ok()?;
            Some(buffer.freeze())
        };
        Some(self.host.task(fetch).shared())
    }

    fn make_room(&self, blocks: &mut Blocks, bytes: usize) -> Option<Permit> {
        let now = self.host.now();
        let is_spare =
            |it: &Block| it.fetch.is_some() && (it.is_passed || it.last_used + IDLE < now);
        loop {
            match self.block_memory.try_reserve(bytes) {
                None if evict_oldest(blocks, is_spare) => {}
                permit => return permit,
            }
        }
    }
}

/// Says whether there was any block that `may_go`.
fn evict_oldest(blocks: &mut Blocks, may_go: impl Fn(&Block) -> bool) -> bool {
    let candidates = blocks.iter().filter(|(_, block)| may_go(block));
    let oldest = candidates.min_by_key(|(_, block)| block.last_used).map(|(key, _)| *key);
    oldest.is_some_and(|key| blocks.remove(&key).is_some())
}
