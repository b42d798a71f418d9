//! Every order in which a small cluster can commit, fence and reclaim.
//!
//! A file has checkpoint 1. One job saves checkpoint 2 over it, and inherits its bytes; another may
//! race it with checkpoint 3, and inherits nothing. A save is one object, mirrored on two servers.
//!
//! What ships is used wherever it is free of I/O: the [`Ledger`](sheaf_catalog::Ledger) with its
//! records and its swaps, the [`Schedule`](sheaf_core::plan::Schedule),
//! [`MakeDurable`](sheaf_core::durable::MakeDurable) and the
//! [`Reclaimer`](sheaf_core::reclaim::Reclaimer). The servers, and the code that carries out those
//! state machines' actions, are abstractions that have to be kept true to the product by hand.
//!
//! [`tree`] is a separate model, of how ranks and node leaders agree on the outcome of a call.
//! [`numbers`] is another, of a commit that races the replacement of a server.
//! `tests/refusing.rs` is another, of when a call is refused.

mod catalog;
mod job;
pub mod numbers;
mod promises;
mod reclaimer;
mod server;
pub mod tree;
mod world;

use sheaf_net::InjectedBug;
use stateright::{Checker, Model};

pub use promises::{
    DURABLE, FENCED_OBJECTS, FENCED_WRITES, INVISIBLE, NOTHING_NEEDED, ONE_OUTCOME, ONE_WINNER,
};
pub use world::{Action, World};

/// How much may happen. Within these limits, everything does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Scenario {
    /// One, or two that race.
    pub jobs: usize,
    /// How many grants the first job may make. The second makes one.
    pub epochs: u32,
    /// The faults that may strike.
    pub faults: Faults,
    /// Whether the reclaimer makes a round.
    pub reclaims: bool,
    /// What is deliberately wrong.
    pub bug: Option<Bug>,
}

/// How many of each fault may yet strike.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Faults {
    /// A server loses power, and with it all that was not synced.
    pub restarts: u8,
    /// A server comes back with an empty disk.
    pub wipes: u8,
    /// A swap gets no answer, and lands at any later time or never.
    pub strays: u8,
    /// A rank loses touch with its coordinator, which carries on.
    pub give_ups: u8,
}

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// One that the real code can be made to have as well.
    InjectedBug(InjectedBug),
    /// Work is handed on as soon as the catalog has the fence, while servers still have leases.
    NoLeaseWait,
    /// The coordinator takes the result of a grant that it has revoked.
    HeedsRevoked,
    /// A commit does not check that its base is still the newest checkpoint.
    AnyBase,
    /// A coordinator whose commit got no answer reports a failure.
    UnknownIsFailure,
    /// The reclaimer reads the catalog first, and lists the servers afterwards.
    SnapshotBeforeList,
    /// The reclaimer spares kept checkpoints, but not those that attempts hold.
    IgnoresHolds,
}

impl Scenario {
    /// Visits every state, unless every property has been settled before that.
    pub fn explore(self, threads: usize) -> impl Checker<Self> {
        self.checker().threads(threads).spawn_dfs().join()
    }

    /// A shortest run that breaks `promise`, if any run does.
    pub fn counterexample(self, promise: &'static str) -> Option<Vec<Action>> {
        let found = stateright::HasDiscoveries::AnyOf([promise].into());
        let checker = self.checker().finish_when(found).spawn_bfs().join();
        checker.discovery(promise).map(stateright::Path::into_actions)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn has_injected(&self, bug: InjectedBug) -> bool {
        self.has(Bug::InjectedBug(bug))
    }
}
