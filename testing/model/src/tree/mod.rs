//! Every order in which a small tree of ranks and node leaders can make its calls, fail and leave.
//!
//! Each rank is a [`RankProtocol`](sheaf_core::tree::RankProtocol) and each leader a
//! [`LeaderProtocol`](sheaf_core::tree::LeaderProtocol), and the catalog's record of the run is a
//! [`RunOutcomes`](sheaf_core::records::RunOutcomes). That is the code that ships. The model
//! supplies only what carries out their actions: messages that take any time, and faults at any
//! moment.
//!
//! An answer is delivered in the step that produces it. That loses no order of events, because an
//! answer never changes once it is known, so one that is slow is the same as one produced later.

mod promises;
mod steps;
mod world;

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

pub use self::promises::{
    EVERY_RANK_COUNTED, FROM_THE_CATALOG, INVARIANTS, PROGRESS, RECORD_KEPT, SAME_OUTCOME,
};
pub use self::steps::TreeStep;
pub use self::world::{Process, TreeWorld};

/// A job, and how much may happen to it. Within these limits, everything does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TreeScenario {
    /// The parent of each leader. Leader 0 is the root.
    pub parents: &'static [Option<usize>],
    /// The leader of each rank.
    pub ranks: &'static [usize],
    /// How many calls each rank makes after joining.
    pub calls: u64,
    /// How many faults may strike, of any kinds.
    pub faults: u8,
    /// What is deliberately wrong.
    pub bug: Option<TreeBug>,
}

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeBug {
    /// A rank that loses its leader assumes that the call has failed.
    RankGuesses,
    /// A leader that gives up assumes so too, and does not ask the catalog.
    LeaderGuesses,
    /// The root treats the call as undecided, although it has proposed an outcome.
    IgnoresProposal,
    /// A leader does not tell its neighbours that a call has started.
    NoAnnouncement,
    /// A leader does not tell its neighbours that the run is lost.
    KeepsLossToItself,
    /// The root removes the run's record although a child was lost, and has not left.
    ForgetsTooSoon,
}

impl TreeScenario {
    /// Visits every state, unless every property has been settled before that.
    pub fn explore(self, threads: usize) -> impl Checker<Self> {
        self.checker().threads(threads).spawn_dfs().join()
    }

    /// A shortest run that breaks `promise`, if any run does.
    pub fn counterexample(self, promise: &'static str) -> Option<Vec<TreeStep>> {
        let found = HasDiscoveries::AnyOf([promise].into());
        let checker = self.checker().finish_when(found).spawn_bfs().join();
        checker.discovery(promise).map(Path::into_actions)
    }

    fn has(&self, bug: TreeBug) -> bool {
        self.bug == Some(bug)
    }
}

impl Model for TreeScenario {
    type State = TreeWorld;
    type Action = TreeStep;

    fn init_states(&self) -> Vec<TreeWorld> {
        vec![TreeWorld::new(self)]
    }

    fn actions(&self, world: &TreeWorld, steps: &mut Vec<TreeStep>) {
        steps.extend(world.due_steps(self));
        steps.extend(world.optional_steps(self));
        steps.extend(world.faults(self));
    }

    fn next_state(&self, world: &TreeWorld, step: TreeStep) -> Option<TreeWorld> {
        let mut next = world.clone();
        next.take(self, step);
        // A fault that has no effect would only use up the budget.
        (next != TreeWorld { faults_left: next.faults_left, ..world.clone() }).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
