//! Where an aggregator's memory goes. The rest of its limit is slack, and the program itself.
//!
//! A task reserves from the budgets in the order of their fields, so tasks cannot deadlock.

use sheaf_core::cluster::AggregatorConfig;
use sheaf_core::{Cluster, RunId};
use sheaf_net::{Budget, Permit};

use crate::overhead::Overhead;
use crate::turns::Turns;
use crate::waiting::WaitingRoom;

/// The stripes' worth of memory in which each task holds the indexes that it reads.
pub const INDEX_STRIPES: u64 = 6;

/// The stripes' worth of further windows that a node has on their way while its ranks fill them. Each keeps
/// only one core busy.
pub const FILLED_STRIPES: u64 = 48;

/// How much an aggregator may add to the process that hosts it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Size {
    /// As much as a separate aggregator has by default.
    Full,
    /// A quarter of that, and nothing is kept between calls.
    Small,
}

#[derive(Clone)]
pub struct MemoryBudgets {
    /// Tasks that have no turn yet. Nothing waits for this.
    pub waiting: WaitingRoom,
    /// One turn for each task, which covers its piece lists, and [`INDEX_STRIPES`].
    pub tasks: Turns,
    /// Windows, with their descriptions and parity.
    pub windows: Budget,
    /// Further windows, for a node whose ranks fill them. Their slots are part of the leader's own limit.
    pub filled_windows: Budget,
    /// Bytes on their way into or out of a window.
    pub transit: Budget,
    /// Piece lists that are kept from call to call. Nothing waits for this.
    pub listings: Budget,
    /// What runs and their links take, which comes out of `windows` and `transit`.
    pub overhead: Overhead,
}

impl MemoryBudgets {
    pub fn of(size: Size, cluster: &Cluster) -> Self {
        let stripe = cluster.stripe;
        match size {
            Size::Full => Self::within(AggregatorConfig::default_memory_mb(), cluster),
            // Three windows with their parity, or two groups that are being rebuilt.
            Size::Small => Self::with(2, [32, 0, 8, 0].map(|stripes| stripes * stripe as usize)),
        }
    }

    pub fn within(limit_mb: u64, cluster: &Cluster) -> Self {
        // The shares are those of the default 256 MB, of which 64 are for the program and slack.
        let scaled = |share: u64| (share * (limit_mb - 64) / 192) as usize;
        // Eight narrow windows fit with their parity, or five of the widest.
        let windows = if cluster.width() > Cluster::NARROW_WIDTH { 94 } else { 76 };
        let shares = [windows, FILLED_STRIPES + 1, 128 - windows, 20];
        Self::with(scaled(6), shares.map(|share| scaled(share) * cluster.stripe as usize))
    }

    fn with(tasks: usize, [windows, filled_windows, transit, listings]: [usize; 4]) -> Self {
        sheaf_net::retain_buffers(windows + transit);
        let (windows, transit) = (Budget::new(windows), Budget::new(transit));
        Self {
            overhead: Overhead::out_of([windows.clone(), transit.clone()]),
            waiting: WaitingRoom::new(),
            tasks: Turns::new(tasks),
            windows,
            filled_windows: Budget::new(filled_windows),
            transit,
            listings: Budget::new(listings),
        }
    }

    /// The same budgets, as `run` borrows from them. If it `is_confined`, it gets one turn's share.
    pub fn for_run(&self, run: RunId, is_confined: bool) -> Self {
        let shares = if is_confined { self.tasks.total() } else { 1 };
        let lent = |budget: &Budget| budget.lent_to(run.0).confined_to(budget.total() / shares);
        Self { windows: lent(&self.windows), transit: lent(&self.transit), ..self.clone() }
    }

    /// Whether the run that borrows through this keeps another from its share.
    pub fn crowds_out_another(&self) -> bool {
        self.windows.crowds_out_another() || self.transit.crowds_out_another()
    }

    /// All that there is for the bytes of a checkpoint.
    pub fn for_bytes(&self) -> usize {
        self.windows.total() + self.transit.total()
    }

    /// Waits for `bytes` of [`Self::for_bytes`], which a rank of this node is to use.
    pub async fn lend(&self, bytes: usize) -> [Permit; 2] {
        let share = |budget: &Budget| bytes * budget.total() / self.for_bytes();
        let windows = self.windows.reserve(share(&self.windows)).await;
        [windows, self.transit.reserve(share(&self.transit)).await]
    }

    /// Whether one of the budgets that tasks wait for has nothing left.
    pub fn is_exhausted(&self) -> bool {
        self.tasks.is_exhausted() || self.windows.is_exhausted() || self.transit.is_exhausted()
    }
}
