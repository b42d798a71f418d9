//! A strand while it runs, and the two ways in which its windows follow each other.
//!
//! - Servers and disks need many bytes on their way, so windows are as large and as many as there is room for.
//! - The page cache is *copied* to and from, by the caller's own core. There one thread does every step of
//!   one small window after another, so that the bytes stay in that core's cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use sheaf_core::strands::Room;
use sheaf_core::table::Table;
use sheaf_core::{ByteRange, Cluster, ObjectId, SheafError, Status, timeouts};
use sheaf_net::{ExtraBuffers, Host};

use crate::loan::Lender;

/// A window that is copied has this part of a stripe. See journal/strands.md.
const COPIED_WINDOWS_A_STRIPE: u64 = 2;

/// All the steps of one window.
pub trait Window<T>: Future<Output = Result<T, SheafError>> + Send + 'static {}
impl<T, F: Future<Output = Result<T, SheafError>> + Send + 'static> Window<T> for F {}

/// What the windows of one strand share.
pub struct RunningStrand {
    pub host: Host,
    pub cluster: Arc<Cluster>,
    pub lender: Arc<Lender>,
    pub table: Arc<Table>,
    pub id: ObjectId,
    pub range: ByteRange,
    pub room: Room,
    pub moved: AtomicU64,
    pub _buffers: ExtraBuffers,
}

impl RunningStrand {
    pub fn has_bytes_in(&self, range: ByteRange) -> bool {
        self.table.within(range).next().is_some()
    }

    /// The most bytes in a window.
    pub fn window_bytes(&self, is_copied: bool) -> u64 {
        let most = u64::from(self.room.window);
        if is_copied { most.min(self.cluster.stripe / COPIED_WINDOWS_A_STRIPE) } else { most }
    }

    /// Gives the results of `windows` in order. The first error stops the rest.
    pub async fn move_windows<T: Send + 'static>(
        &self,
        windows: Vec<impl Window<T>>,
        is_copied: bool,
    ) -> Result<Vec<T>, SheafError> {
        if !is_copied {
            return self.side_by_side(windows).await;
        }
        tokio::select! {
            biased;
            results = self.host.thread(in_turn(windows)) => results,
            error = self.stalled() => Err(error),
        }
    }

    async fn side_by_side<T: Send + 'static>(
        &self,
        windows: Vec<impl Window<T>>,
    ) -> Result<Vec<T>, SheafError> {
        let mut running = FuturesOrdered::new();
        let mut results = Vec::new();
        for window in windows {
            if running.len() == self.room.windows as usize {
                results.extend(running.try_next().await?);
            }
            running.push_back(self.host.task(window));
        }
        results.extend(running.try_collect::<Vec<T>>().await?);
        Ok(results)
    }

    /// Ends once nothing has moved for a long time. A thread that is stuck in a call cannot say so itself.
    async fn stalled(&self) -> SheafError {
        // Counted in ticks, so that a pause of this process is not blamed on the file system.
        const TICKS: u32 = 10;
        let mut quiet = 0;
        while quiet < TICKS {
            let before = self.moved.load(Relaxed);
            self.host.sleep(timeouts::STRAND_STALL / TICKS).await;
            quiet = if self.moved.load(Relaxed) == before { quiet + 1 } else { 0 };
        }
        let seconds = timeouts::STRAND_STALL.as_secs();
        let why = format!("waiting for the file system, which has not answered for {seconds} s");
        tracing::warn!("{why}");
        Status::Unavailable.because(why)
    }
}

async fn in_turn<T>(windows: Vec<impl Window<T>>) -> Result<Vec<T>, SheafError> {
    let mut results = Vec::new();
    for window in windows {
        results.push(window.await?);
        // Nothing else here waits, and a strand that is withdrawn stops only at a wait.
        tokio::task::yield_now().await;
    }
    Ok(results)
}
