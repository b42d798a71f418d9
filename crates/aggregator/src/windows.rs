//! What saving and loading share: walking a cell, and moving parcels a few at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sheaf_core::extents::Extents;
use sheaf_core::message::aggregator::{Cell, Done, Task, Trouble};
use sheaf_core::message::job::Listing;
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Limits, Next, Parcel, Walk, Window};
use sheaf_core::{AttemptId, ByteRange, NodeId};
use sheaf_net::{Buffer, Permit};
use sheaf_store::{Image, Reader};

use crate::Aggregator;
use crate::meter::Tap;
use crate::nodes::Nodes;

/// Requests that one window, or one round of listing, has out at a time.
const AT_ONCE: usize = 8;

/// One task's way through one cell.
pub struct Walker {
    pub aggregator: Arc<Aggregator>,
    pub attempt: AttemptId,
    pub image: Image,
    pub nodes: Arc<Nodes>,
    /// The nodes that have pieces in the cell. These are the walk's first sources.
    pub holders: Vec<NodeId>,
    range: ByteRange,
    done: Mutex<Done>,
    tap: Tap,
}

enum Listed {
    Node(Arc<Listing>),
    Layer(u64, Extents),
}

impl Aggregator {
    pub(crate) fn walker(
        self: &Arc<Self>,
        task: &Task,
        cell: &Cell,
        nodes: Arc<Nodes>,
        tap: Tap,
    ) -> Arc<Walker> {
        // Among more holders than the run has nodes, one is unknown, and that will fail the task.
        let holders = cell.nodes.iter().take(nodes.count() + 1).collect();
        Arc::new(Walker {
            aggregator: self.clone(),
            attempt: task.attempt,
            image: Image::new(Reader::new(&self.servers, task.avoid.clone()), cell.image.clone()),
            nodes,
            holders,
            range: cell.range,
            done: Mutex::default(),
            tap,
        })
    }
}

impl Walker {
    /// A walk over the nodes' pieces and, in a save, over the layers that it folds.
    pub fn walk(&self, overlaps: Overlaps) -> Walk {
        let limits = Limits::of(&self.aggregator.cluster);
        let layers = if overlaps == Overlaps::Refuse { self.image.depth() } else { 0 };
        Walk::new(self.range, self.holders.len() + layers, overlaps, limits)
    }

    /// The next window, and a buffer for it, once there is room for one.
    pub async fn next_window(&self, walk: &mut Walk) -> Result<Option<(Window, Buffer)>, Trouble> {
        let window = loop {
            match walk.step()? {
                Next::Done => return Ok(None),
                Next::Window(window) => break window,
                Next::List { sources, limit } => {
                    let lists =
                        sources.into_iter().map(|(source, range)| self.list(source, range, limit));
                    few_at_a_time(lists, |(source, listed)| match listed {
                        Listed::Node(listing) => walk.listed(source, listing),
                        Listed::Layer(until, extents) => walk.inherited(source, until, extents),
                    })
                    .await?;
                }
            }
        };
        let (length, cluster) = (window.extents.bytes() as usize, &self.aggregator.cluster);
        let parity =
            Buffer::footprint(length.div_ceil(cluster.width())) * usize::from(cluster.parity);
        let room = Buffer::footprint(length) + parity + window.footprint();
        let permit = self.aggregator.memory.windows.reserve(room).await;
        Ok(Some((window, Buffer::new(length).holding(permit))))
    }

    async fn list(
        &self,
        source: usize,
        range: ByteRange,
        limit: usize,
    ) -> Result<(usize, Listed), Trouble> {
        let Some(&node) = self.holders.get(source) else {
            let (until, extents) =
                self.image.list(source - self.holders.len(), range, limit).await?;
            return Ok((source, Listed::Layer(until, extents)));
        };
        let room = &self.aggregator.memory.listings;
        let (listing, sent) = self.nodes.list(node, self.attempt, (range, limit), room).await?;
        self.count(node, 0, sent);
        Ok((source, Listed::Node(listing)))
    }

    /// The parcels of a window. A rank has room for two.
    pub fn parcels<'a>(&self, window: &'a Window) -> impl Iterator<Item = Parcel> + Send + use<'a> {
        window.parcels(self.aggregator.cluster.stripe as usize / 2, self.aggregator.host.random())
    }

    /// Waits for room for a parcel.
    pub async fn room_for(&self, parcel: &Parcel) -> Permit {
        self.aggregator.memory.transit.reserve(Buffer::footprint(parcel.bytes)).await
    }

    /// Counts `bytes` of the file, and `overhead`, as exchanged with `node`.
    pub fn count(&self, node: NodeId, bytes: usize, overhead: usize) {
        self.tap.count(bytes as u64);
        let mut done = self.done.lock();
        done.bytes += bytes as u64;
        if self.nodes.is_remote(node) {
            done.traffic.exchange += (bytes + overhead) as u64;
        }
    }

    /// What has been exchanged and read.
    pub fn done(&self) -> Done {
        let mut done = self.done.lock().clone();
        done.traffic.storage += self.image.reader.traffic();
        done
    }
}

/// Runs `requests`, never more than [`AT_ONCE`], and hands over each answer as it comes.
pub async fn few_at_a_time<T, F: Future<Output = Result<T, Trouble>>>(
    mut requests: impl Iterator<Item = F>,
    mut take: impl FnMut(T),
) -> Result<(), Trouble> {
    let mut running: FuturesUnordered<_> = requests.by_ref().take(AT_ONCE).collect();
    while let Some(answer) = running.next().await {
        running.extend(requests.next());
        take(answer?);
    }
    Ok(())
}

/// Windows that are on their way, each in a task of its own. The memory budget bounds them.
pub struct Pipeline<T> {
    running: VecDeque<sheaf_net::Task<Result<T, Trouble>>>,
    finished: Vec<T>,
}

impl<T: 'static> Pipeline<T> {
    pub fn new() -> Self {
        Self { running: VecDeque::new(), finished: Vec::new() }
    }

    /// Adds a window, unless an earlier one has failed.
    pub fn push(&mut self, task: sheaf_net::Task<Result<T, Trouble>>) -> Result<(), Trouble> {
        self.running.push_back(task);
        while let Some(result) = self.running.front_mut().and_then(FutureExt::now_or_never) {
            self.running.pop_front();
            self.finished.push(result?);
        }
        Ok(())
    }

    /// Waits for all of them, and gives their results in order.
    pub async fn drain(mut self) -> Result<Vec<T>, Trouble> {
        for task in self.running {
            self.finished.push(task.await?);
        }
        Ok(self.finished)
    }
}
