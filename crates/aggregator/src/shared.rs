//! Moving all that one node holds of a window at once, through that node's shared memory.
//!
//! - If the node's leader is in this process, the window itself lies in shared memory, and the ranks
//!   copy straight to or from it.
//! - Another node that holds every byte of a window assembles it in its own shared memory, and the
//!   window crosses the network whole.
//!
//! Whatever is not moved in one of these ways is moved in parcels.

use bytes::Bytes;
use sheaf_core::NodeId;
use sheaf_core::memory::NoMemory;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::job::{CopyResult, DeliverWindow, Direction, PullWindow, WindowMap};
use sheaf_core::message::rank::FillWindow;
use sheaf_core::window::Window;
use sheaf_net::{Buffer, SlotGuard};

use crate::local::LocalNode;
use crate::nodes::wrong_length;
use crate::walker::Walker;

/// What the ranks of this process's node hold of a window that lies in shared memory.
pub struct LocalPart<'a> {
    /// The node's number in the walk.
    pub source: usize,
    leader: &'a dyn LocalNode,
    map: WindowMap,
    slot_guard: SlotGuard,
}

impl Walker {
    fn map(&self, window: &Window, source: usize) -> Option<WindowMap> {
        let ranks = window.places_of(source, &self.resources.cluster)?;
        Some(WindowMap { attempt: self.attempt, length: window.extents.bytes() as u32, ranks })
    }

    /// A buffer for `window`, which is in shared memory if there is a local part.
    pub fn buffer_for(&self, window: &Window) -> Result<(Buffer, Option<LocalPart<'_>>), NoMemory> {
        let length = window.extents.bytes() as usize;
        let shared = self.holders.iter().enumerate().find_map(|(source, node)| {
            let leader = self.nodes.local(*node)?;
            let map = self.map(window, source)?;
            let (buffer, slot_guard) = leader.shared_buffer(length)?;
            Some((buffer, Some(LocalPart { source, leader, map, slot_guard })))
        });
        match shared {
            Some(shared) => Ok(shared),
            None => Ok((Buffer::new(length)?, None)),
        }
    }

    /// Has the ranks copy `part`. Gives its source if they could not, and it needs parcels after all.
    pub async fn copy_local(
        &self,
        part: Option<LocalPart<'_>>,
        direction: Direction,
    ) -> Result<Option<usize>, AggregatorError> {
        let Some(LocalPart { source, leader, map, slot_guard }) = part else { return Ok(None) };
        let (node, bytes) = (self.holders[source], map.bytes());
        let to_error =
            |stale| AggregatorError::Node(format!("node {node} does not copy its pieces: {stale}"));
        let copy = async { leader.copy_shared(map, direction, slot_guard).await.map_err(to_error) };
        let sharing = self.nodes.watch(node, copy).await?;
        Ok((!self.count_if_copied(node, sharing, bytes)).then_some(source))
    }

    /// Has a waiting rank read `window` into the slot of `part`, if one is idle. Says whether one did.
    pub async fn fill_local(
        &self,
        window: &Window,
        part: &LocalPart<'_>,
    ) -> Result<bool, AggregatorError> {
        if !part.leader.has_idle_filler() {
            return Ok(false);
        }
        let Some(entries) = self.image.entries_with(&window.extents).await? else {
            return Ok(false);
        };
        let request = FillWindow {
            attempt: self.attempt,
            dir: self.source.clone(),
            memory: part.slot_guard.name(),
            wanted: window.extents.clone(),
            entries,
            is_one_layer: self.image.depth() == 1,
        };
        let filled = part.leader.fill_shared(request, part.slot_guard.clone()).await;
        let fetched = filled.map_err(|stale| {
            AggregatorError::Node(format!("a rank of this node does not read: {stale}"))
        })?;
        Ok(fetched.inspect(|bytes| self.count_fetched(*bytes)).is_some())
    }

    /// The node in another process that holds all of `window`, if it may be asked for it whole.
    fn sole_holder(&self, window: &Window) -> Option<(NodeId, WindowMap)> {
        let source = window.sole_source()?;
        let node = Some(self.holders[source]).filter(|node| self.nodes.takes_windows(*node))?;
        Some((node, self.map(window, source)?))
    }

    /// Whether [`Self::deliver_whole`] would try to send `window` as one message.
    pub fn goes_whole(&self, window: &Window) -> bool {
        self.sole_holder(window).is_some()
    }

    /// The window as its only node has assembled it, if that node can share memory.
    pub async fn pull_whole(&self, window: &Window) -> Result<Option<Bytes>, AggregatorError> {
        let Some((node, map)) = self.sole_holder(window) else { return Ok(None) };
        let (sharing, bytes) = self.nodes.ask(node, PullWindow(map), Vec::new()).await?;
        if sharing == CopyResult::Copied && bytes.len() as u64 != window.extents.bytes() {
            return Err(wrong_length(node));
        }
        Ok(self.count_if_copied(node, sharing, bytes.len()).then_some(bytes))
    }

    /// The reverse of [`Self::pull_whole`]. Says whether the window was delivered.
    pub async fn deliver_whole(
        &self,
        window: &Window,
        chunks: Vec<Bytes>,
    ) -> Result<bool, AggregatorError> {
        let Some((node, map)) = self.sole_holder(window) else { return Ok(false) };
        let (moved, request) = (map.bytes(), DeliverWindow(map));
        let (sharing, _) = self.nodes.ask(node, request, chunks).await?;
        Ok(self.count_if_copied(node, sharing, moved))
    }

    /// Counts `bytes` if they were copied, and says whether they were.
    fn count_if_copied(&self, node: NodeId, sharing: CopyResult, bytes: usize) -> bool {
        match sharing {
            CopyResult::Copied => self.count(node, bytes, 0),
            CopyResult::Unavailable => self.nodes.use_only_parcels(node),
        }
        sharing == CopyResult::Copied
    }
}
