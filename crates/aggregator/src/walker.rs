//! What saving and loading share: carrying out a [`Walk`] through one cell.
//!
//! The walk says which lists it needs, and cuts the windows. The walker fetches those lists, and
//! gives out a window only once there is room for it, which is what holds back a fast task.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::extents::Extents;
use sheaf_core::listing::NodeLists;
use sheaf_core::message::aggregator::{AggregatorError, Cell, Done, RunTask, Task};
use sheaf_core::message::job::Listing;
use sheaf_core::plan::Allowance;
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Limits, Next, Walk, Window};
use sheaf_core::{AttemptId, ByteRange, NodeId};
use sheaf_net::{Buffer, Permit, ensure_room};
use sheaf_store::{Image, SegmentReader};

use crate::meter::ByteCounter;
use crate::nodes::Nodes;
use crate::patience::Patience;
use crate::pipeline::few_at_a_time;
use crate::resources::Resources;

/// One task, while it walks through its cell.
pub struct Walker {
    pub resources: Arc<Resources>,
    pub attempt: AttemptId,
    pub image: Image,
    pub nodes: Arc<Nodes>,
    /// The nodes that have pieces in the cell. These are the walk's first sources.
    pub holders: Vec<NodeId>,
    /// Which of them is this process's node, if one is.
    pub home: Option<usize>,
    /// The lists of some ranks of this node, if the walk is for those alone.
    only: Option<NodeLists>,
    pub range: ByteRange,
    is_load: bool,
    parity: u8,
    pub patience: Patience,
    /// A window's place is its offset in the file.
    allowance: Mutex<Allowance>,
    done: Mutex<Done>,
    pub counter: ByteCounter,
}

/// One source's answer to [`Next::List`].
enum Page {
    Node(Arc<Listing>),
    Layer(u64, Extents),
}

impl Walker {
    pub fn new(
        resources: &Arc<Resources>,
        request: &RunTask,
        cell: &Cell,
        reader: Arc<dyn SegmentReader>,
        nodes: &Arc<Nodes>,
        holders: Vec<NodeId>,
        patience: Patience,
    ) -> Self {
        let start = request.instalment.from.max(cell.range.start).min(cell.range.end);
        let index_stripes = resources.memory.plan.index_stripes;
        Self {
            resources: resources.clone(),
            attempt: request.attempt,
            image: Image::with_index_memory(reader, cell.image.clone(), index_stripes),
            home: holders.iter().position(|node| nodes.local(*node).is_some()),
            holders,
            nodes: nodes.clone(),
            only: None,
            range: ByteRange::new(start, cell.range.end),
            is_load: matches!(*request.task, Task::Load(_)),
            parity: request.parity,
            allowance: Allowance::of(request.instalment).into(),
            done: Mutex::default(),
            counter: patience.counter.clone(),
            patience,
        }
    }

    /// The same walker for only the ranks that have these `lists`. Its one holder must be their node.
    pub fn for_ranks(self, lists: NodeLists) -> Self {
        Self { only: Some(lists), ..self }
    }

    /// The one node that has pieces in the cell, and the lists to walk, if that is this process's node.
    pub fn lists_at_home(&self) -> Option<(NodeId, NodeLists)> {
        let [node] = self.holders[..] else { return None };
        let crew = self.nodes.local(node)?.crew(self.attempt).ok()?;
        Some((node, self.only.clone().unwrap_or(crew.lists)))
    }

    /// A walk over the nodes' pieces and, in a save, over the layers that it compacts.
    pub fn walk(&self, overlaps: Overlaps) -> Walk {
        let limits = Limits::of(&self.resources.cluster);
        let layers = if overlaps == Overlaps::Refuse { self.image.depth() } else { 0 };
        Walk::new(self.range, self.holders.len() + layers, overlaps, limits)
    }

    /// The next window, once memory has been reserved for it.
    pub async fn next_window(
        &self,
        walk: &mut Walk,
    ) -> Result<Option<(Window, Permit)>, AggregatorError> {
        let Some(window) = self.next_layout(walk).await? else { return Ok(None) };
        let room = self.resources.memory.windows.reserve(self.room_for(&window)).await;
        Ok(Some((window, room)))
    }

    /// Where the bytes of the next window are, unless the cell or the instalment has ended.
    pub async fn next_layout(&self, walk: &mut Walk) -> Result<Option<Window>, AggregatorError> {
        while self.allowance.lock().rest.is_none() {
            match walk.step()? {
                Next::Done => break,
                Next::Window(window) => {
                    let (place, bytes) = (window.extents.hull().start, window.extents.bytes());
                    return Ok(self.allowance.lock().takes(place, bytes).then_some(window));
                }
                Next::List { sources, limit } => {
                    let list = |(source, range)| self.list(source, range, limit);
                    few_at_a_time(sources.into_iter().map(list), |(source, page)| match page {
                        Page::Node(listing) => walk.listed(source, listing),
                        Page::Layer(until, extents) => walk.inherited(source, until, extents),
                    })
                    .await?;
                    ensure_room(walk.merge_footprint())?;
                }
            }
        }
        Ok(None)
    }

    /// The memory for a window, for its description, and for its parity.
    pub fn room_for(&self, window: &Window) -> usize {
        let (length, cluster) = (window.extents.bytes() as usize, &self.resources.cluster);
        let stripe = Buffer::footprint(length.div_ceil(cluster.width_with(self.parity)));
        let parity = if self.is_load { 0 } else { stripe * usize::from(self.parity) };
        Buffer::footprint(length) + parity + window.footprint()
    }

    async fn list(
        &self,
        source: usize,
        range: ByteRange,
        limit: usize,
    ) -> Result<(usize, Page), AggregatorError> {
        let Some(&node) = self.holders.get(source) else {
            let (until, extents) =
                self.image.list(source - self.holders.len(), range, limit).await?;
            return Ok((source, Page::Layer(until, extents)));
        };
        if let Some(lists) = &self.only {
            return Ok((source, Page::Node(Arc::new(lists.list(range, limit)))));
        }
        let room = &self.resources.memory.listings;
        let list = || self.nodes.list(node, self.attempt, (range, limit), room);
        let (listing, sent) = self.patience.repeat(list).await?;
        self.count(node, 0, sent);
        Ok((source, Page::Node(listing)))
    }

    /// Counts `bytes` of the file, and `overhead`, as exchanged with `node`.
    pub fn count(&self, node: NodeId, bytes: usize, overhead: usize) {
        self.counter.count(bytes as u64);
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
        done.rest = self.allowance.lock().rest;
        done
    }
}
