//! What a leader's tasks and request handlers share.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_coordinator::Context;
use sheaf_core::listing::NodeLists;
use sheaf_core::message::job::{EdgeId, JobChoices, ListVersion, Node, TakeCensus};
use sheaf_core::plan::Census;
use sheaf_core::strands::Cores;
use sheaf_core::tree::{
    Arrivals, Attendance, ChildId, ChildKind, LeaderEvent, LeaderProtocol, Poll, PollResults,
};
use sheaf_core::{AttemptId, NodeId, Rank, RunId, SheafError};
use sheaf_net::{Link, Watched};

use super::meeting::Meeting;
use super::memory::LeaderMemory;
use super::neighbour::Neighbour;
use crate::paging::Pages;
use crate::settings::Settings;

pub struct Leader {
    pub(super) context: Context,
    pub(super) settings: Settings,
    pub(super) node: Node,
    /// Where other leaders reach this one.
    pub(super) tree_address: String,
    /// What is wrong with its settings. It joins all the same, so that every rank gets this error.
    pub(super) mistake: Option<SheafError>,
    /// Where leaders find the root.
    pub(super) meeting: Box<dyn Meeting>,
    pub(super) memory: LeaderMemory,
    /// Those of its rank. Its threads may be running on others.
    pub(super) own_cores: Cores,
    /// They change with every window, and a change of `state` wakes every request that waits.
    pub(super) pages: Arc<Pages>,
    /// Held while a child's long summary is fetched and merged, so that only one is in memory.
    pub(super) fetching: tokio::sync::Mutex<()>,
    pub(super) state: Watched<LeaderState>,
    /// These are apart from `state` and from each other, so that a vote wakes no rank's request.
    pub(super) poll: Watched<Poll>,
    pub(super) poll_results: Watched<PollResults>,
}

#[derive(Default)]
pub(super) struct LeaderState {
    pub protocol: LeaderProtocol,
    pub attendance: Attendance,
    /// The run and this node's number in it, once the leader has found them or has failed to.
    pub position: Option<Result<(RunId, NodeId), SheafError>>,
    pub parent: Option<Neighbour>,
    /// How to reach each of the protocol's children. The index is the [`ChildId`].
    children: Vec<ChildLink>,
    /// The ranks of this node.
    pub ranks: BTreeMap<Rank, Link>,
    /// The pieces of those ranks.
    pub lists: NodeLists,
    /// The cores of those that can work in their calls.
    pub offers: BTreeMap<Rank, Cores>,
    /// The latest first. There are two, since a save and a load count different cells.
    pub censuses: Vec<Arc<NodeCensus>>,
    /// Who has arrived, if this is the root.
    pub arrivals: Option<Arrivals>,
    /// Those of rank zero, if this is the root.
    pub choices: Option<JobChoices>,
    /// Why joining must fail, if this leader has had to turn ranks or nodes away for good.
    pub shut_out: Option<String>,
    /// Whether the listener for ranks has been closed, as it is once joining has ended.
    pub has_freed_name: bool,
    /// Whether a poll is waiting, so that a neighbour's silence counts as it does in a call.
    pub is_in_slow_poll: bool,
}

enum ChildLink {
    /// A rank of this node. Its link is local, and breaks only if one of the two processes ends.
    Rank(Link),
    Leader(Neighbour),
}

/// This node's part of a census, and all that it was computed from.
pub(super) struct NodeCensus {
    pub version: ListVersion,
    pub request: Arc<TakeCensus>,
    pub census: Census,
}

impl LeaderState {
    /// Takes a rank of this node as a child. Returns false if joining is over.
    pub fn adopt_rank(&mut self, rank: Rank, link: &Link) -> bool {
        let is_adopted = self.protocol.adopt(ChildKind::Rank, format!("rank {rank}")).is_some();
        if is_adopted {
            self.ranks.insert(rank, link.clone());
            self.children.push(ChildLink::Rank(link.clone()));
        }
        is_adopted
    }

    /// Takes the leader of the node with this `name` as a child. Returns false if joining is over.
    pub fn adopt_leader(&mut self, name: &str, leader: &Neighbour) -> bool {
        let is_adopted = self.protocol.adopt(ChildKind::Leader, format!("node {name}")).is_some();
        self.children.extend(is_adopted.then(|| ChildLink::Leader(leader.clone())));
        is_adopted
    }

    /// The child whose requests arrive over `link`.
    pub fn child_at(&self, link: &Link) -> Option<ChildId> {
        let owns = |child: &ChildLink| match child {
            ChildLink::Rank(own) => own == link,
            ChildLink::Leader(leader) => leader.owns(link),
        };
        self.children.iter().position(owns).map(ChildId)
    }

    /// The children that are leaders, in the order of their adoption.
    pub fn child_leaders(&self) -> impl Iterator<Item = (ChildId, &Neighbour)> {
        self.children.iter().enumerate().filter_map(|(index, child)| match child {
            ChildLink::Leader(leader) => Some((ChildId(index), leader)),
            ChildLink::Rank(_) => None,
        })
    }

    pub fn leaders_below(&self) -> Vec<Neighbour> {
        self.child_leaders().map(|(_, leader)| leader.clone()).collect()
    }

    /// The leaders below this one, and the one above.
    pub fn neighbours(&self) -> Vec<Neighbour> {
        self.leaders_below().into_iter().chain(self.parent.clone()).collect()
    }

    pub fn neighbour(&self, edge: EdgeId) -> Option<Neighbour> {
        self.neighbours().into_iter().find(|neighbour| neighbour.edge() == edge)
    }

    pub fn rank_links(&self) -> Vec<Link> {
        self.ranks.values().cloned().collect()
    }

    /// Whether joining has ended here, with success or failure.
    pub fn has_finished_joining(&self) -> bool {
        !self.protocol.is_joining() || matches!(self.position, Some(Err(_)))
    }

    /// Whether `attempt` is this leader's current call.
    pub fn is_in(&self, attempt: AttemptId) -> bool {
        matches!(self.position, Some(Ok((run, _))) if run == attempt.run)
            && self.protocol.call() == attempt.call
    }
}

impl Leader {
    /// Gives the protocol an event.
    pub(super) fn report(&self, event: LeaderEvent) {
        // A broken invariant has been logged, and the protocol itself makes the call fail.
        self.state.update(|state| state.protocol.handle(event)).ok();
    }

    /// Gives the protocol an event about the child at `link`. Does nothing if that is no child's.
    pub(super) fn report_for(&self, link: &Link, event: impl FnOnce(ChildId) -> LeaderEvent) {
        if let Some(child) = self.state.read(|state| state.child_at(link)) {
            self.report(event(child));
        }
    }

    /// Waits until the leader has found its run, or has failed to.
    pub(super) async fn own_run(&self) -> Result<RunId, SheafError> {
        self.state.wait_for(|state| state.position.clone()).await.map(|(run, _)| run)
    }
}
