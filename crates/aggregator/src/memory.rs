//! An aggregator's budgets, whose sizes are those of its [`MemoryPlan`].

use sheaf_core::RunId;
use sheaf_core::memory::MemoryPlan;
use sheaf_net::{Budget, Permit};

use crate::overhead::Overhead;
use crate::turns::Turns;
use crate::waiting::WaitingRoom;

#[derive(Clone)]
pub struct MemoryBudgets {
    pub plan: MemoryPlan,
    /// Tasks that have no turn yet. Nothing waits for this.
    pub waiting: WaitingRoom,
    /// One turn for each task, which covers its piece lists, and its indexes.
    pub tasks: Turns,
    /// Windows, with their descriptions and parity.
    pub windows: Budget,
    /// Bytes on their way into or out of a window.
    pub transit: Budget,
    /// Piece lists that are kept from call to call. Nothing waits for this.
    pub listings: Budget,
    /// What runs and their links take, which comes out of `windows` and `transit`.
    pub overhead: Overhead,
}

impl MemoryBudgets {
    pub fn new(plan: MemoryPlan) -> Self {
        let windows = Budget::new(plan.windows);
        let transit = Budget::new(plan.transit);
        Self {
            plan,
            overhead: Overhead::out_of([windows.clone(), transit.clone()]),
            waiting: WaitingRoom::new(plan.waiting),
            tasks: Turns::new(plan.tasks),
            windows,
            transit,
            listings: Budget::new(plan.listings),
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

    /// Waits for `bytes` of [`MemoryPlan::for_bytes`], for a use that needs nothing more of either budget.
    pub async fn lend(&self, bytes: usize) -> Permit {
        let share = |budget: &Budget| bytes * budget.total() / self.plan.for_bytes();
        let windows = self.windows.reserve(share(&self.windows)).await;
        windows.and(self.transit.reserve(share(&self.transit)).await)
    }

    /// Whether one of the budgets that tasks wait for has nothing left.
    pub fn is_exhausted(&self) -> bool {
        self.tasks.is_exhausted() || self.windows.is_exhausted() || self.transit.is_exhausted()
    }
}
