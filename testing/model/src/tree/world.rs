//! The state of the job, and how the state machines' actions are carried out in it.

use sheaf_core::records::RunOutcomes;
use sheaf_core::tree::{
    ChildId, ChildKind, LeaderAction, LeaderEvent, LeaderProtocol, Merge, RankAction, RankEvent,
    RankProtocol, SignOff,
};
use sheaf_core::{Call, Status};

use super::{TreeBug, TreeScenario};

/// What ranks ask for, reduced to how often each is counted: one decimal digit a rank.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Tally(pub u64);

impl Tally {
    pub fn of_rank(rank: usize) -> Self {
        Self(10u64.pow(rank as u32))
    }
}

impl Merge for Tally {
    fn merge(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// A call, with what the ranks below some leader ask for in it.
pub(super) type Entry = (Call, Option<Tally>);

/// One state of the whole job.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct TreeWorld {
    pub(super) ranks: Vec<RankProcess>,
    /// A leader that has died or ended is `None`.
    pub(super) leaders: Vec<Option<LeaderProcess>>,
    /// For each leader, whether it is cut off from its parent for good.
    pub(super) is_cut: Vec<bool>,
    pub(super) catalog: RunOutcomes,
    /// The root's proposal on its way to the catalog. It may land after the root has died.
    pub(super) proposal: Option<Entry>,
    pub(super) faults_left: u8,
    pub(super) history: History,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct RankProcess {
    pub protocol: RankProtocol,
    pub activity: Activity,
    /// Whether the link to its leader has broken, although both may be alive.
    pub is_cut: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Activity {
    #[default]
    Computing,
    AskingLeader(Call),
    AskingCatalog(Call),
    Left,
    Dead,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct LeaderProcess {
    pub protocol: LeaderProtocol<Tally>,
    pub request: Option<Pending>,
    /// Its last entry at the parent, which a reconnection may deliver again at any time.
    pub last_entry: Option<Entry>,
    /// The last call for which it has proposed an outcome, if it is the root.
    pub proposed: Option<Call>,
    /// The messages that it has sent, with the leaders that have yet to get them.
    pub outbox: Vec<(usize, LeaderEvent<Tally>)>,
    pub sign_off: Option<SignOff>,
}

/// What a leader is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Pending {
    EntryOnItsWay(Entry),
    ParentsAnswer(Call),
    Proposal(Entry),
    Decision(Call),
    CatalogsAnswer(Call),
}

/// What has happened so far, as far as the promises are concerned.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    /// The last call that the catalog has recorded as a success. Every proposal is of a success.
    pub committed: Option<Entry>,
    /// The last call from which some rank has returned with success.
    pub last_success: Option<Call>,
    /// The first call from which some rank has returned with an error.
    pub first_error: Option<Call>,
    pub is_forgotten: bool,
    pub is_invariant_broken: bool,
}

/// A child of a leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Process {
    /// The rank with this number.
    Rank(usize),
    /// The leader with this number.
    Leader(usize),
}

impl TreeScenario {
    pub(super) fn children(&self, leader: usize) -> impl Iterator<Item = Process> {
        let ranks = (0..self.ranks.len()).filter(move |rank| self.ranks[*rank] == leader);
        let leaders = (0..self.parents.len()).filter(move |it| self.parents[*it] == Some(leader));
        ranks.map(Process::Rank).chain(leaders.map(Process::Leader))
    }

    /// The leader above `child`, and the number by which that leader knows it.
    pub(super) fn above(&self, child: Process) -> Option<(usize, ChildId)> {
        let leader = match child {
            Process::Rank(rank) => self.ranks[rank],
            Process::Leader(leader) => self.parents[leader]?,
        };
        Some((leader, ChildId(self.children(leader).position(|other| other == child)?)))
    }

    fn neighbours(&self, leader: usize) -> impl Iterator<Item = usize> {
        let are_joined = move |a: usize, b| self.parents[a] == Some(b);
        (0..self.parents.len()).filter(move |it| are_joined(*it, leader) || are_joined(leader, *it))
    }
}

impl TreeWorld {
    /// Every leader has its position and its children, and joining is yet to be decided.
    pub(super) fn new(scenario: &TreeScenario) -> Self {
        let leader = |number| {
            let mut process = LeaderProcess::default();
            for child in scenario.children(number) {
                let is_rank = matches!(child, Process::Rank(_));
                let kind = if is_rank { ChildKind::Rank } else { ChildKind::Leader };
                process.protocol.adopt(kind, String::new());
            }
            Some(process)
        };
        let mut world = Self {
            ranks: vec![RankProcess::default(); scenario.ranks.len()],
            leaders: (0..scenario.parents.len()).map(leader).collect(),
            is_cut: vec![false; scenario.parents.len()],
            catalog: RunOutcomes::default(),
            proposal: None,
            faults_left: scenario.faults,
            history: History::default(),
        };
        for leader in 0..scenario.parents.len() {
            world.tell_leader(scenario, leader, LeaderEvent::Placed { is_root: leader == 0 });
        }
        world.drop_useless_messages(scenario);
        world
    }

    /// Whether `child` and the leader above it can exchange messages.
    pub(super) fn is_connected(&self, scenario: &TreeScenario, child: Process) -> bool {
        let is_up = match child {
            Process::Rank(rank) => {
                !self.ranks[rank].is_cut && self.ranks[rank].activity != Activity::Dead
            }
            Process::Leader(leader) => !self.is_cut[leader] && self.leaders[leader].is_some(),
        };
        is_up && scenario.above(child).is_some_and(|(above, _)| self.leaders[above].is_some())
    }

    /// Gives a leader an event, and begins each action that follows from it.
    pub(super) fn tell_leader(
        &mut self,
        scenario: &TreeScenario,
        number: usize,
        event: LeaderEvent<Tally>,
    ) {
        let Some(leader) = &mut self.leaders[number] else { return };
        self.history.is_invariant_broken |= leader.protocol.handle(event).is_err();
        let to_neighbours = |event: LeaderEvent<Tally>, is_skipped: bool| {
            let neighbours = scenario.neighbours(number).filter(|_| !is_skipped);
            neighbours.map(|to| (to, event.clone())).collect()
        };
        while let Some(action) = leader.protocol.next_action() {
            match action {
                LeaderAction::AwaitCall => leader.outbox.clear(),
                LeaderAction::AnnounceCall(call) => {
                    let is_skipped = scenario.has(TreeBug::NoAnnouncement);
                    leader.outbox = to_neighbours(LeaderEvent::CallStarted(call), is_skipped);
                }
                LeaderAction::EnterAtParent(call, tally) => {
                    leader.request = Some(Pending::EntryOnItsWay((call, tally)));
                }
                LeaderAction::Decide(call, tally) => {
                    leader.request = Some(Pending::Proposal((call, tally)));
                }
                LeaderAction::GiveUp(call, _) => {
                    (leader.request, leader.outbox) = (Some(Pending::CatalogsAnswer(call)), vec![]);
                }
                LeaderAction::SpreadLoss(outcomes) => {
                    let is_skipped = scenario.has(TreeBug::KeepsLossToItself);
                    leader.outbox = to_neighbours(LeaderEvent::RunLost(outcomes), is_skipped);
                    leader.request = None;
                }
                LeaderAction::Stop(how) => leader.sign_off = Some(how),
            }
        }
    }

    /// Gives a rank the result of its last action, and begins its next one.
    pub(super) fn tell_rank(&mut self, scenario: &TreeScenario, rank: usize, event: RankEvent) {
        match self.ranks[rank].protocol.handle(event) {
            Ok(action) => self.begin_for_rank(scenario, rank, action),
            Err(_) => self.history.is_invariant_broken = true,
        }
    }

    pub(super) fn begin_for_rank(
        &mut self,
        scenario: &TreeScenario,
        rank: usize,
        action: RankAction,
    ) {
        self.ranks[rank].activity = match action {
            RankAction::AskLeader(call) => {
                let summary = (call > Call(0)).then(|| Tally::of_rank(rank));
                let entered = |child| LeaderEvent::ChildEntered { child, call, summary };
                self.send_up(scenario, Process::Rank(rank), entered);
                Activity::AskingLeader(call)
            }
            RankAction::GiveUp(..) if scenario.has(TreeBug::RankGuesses) => {
                let guess = RankAction::Return(Err(Status::PeerLost.because("")));
                return self.begin_for_rank(scenario, rank, guess);
            }
            RankAction::GiveUp(call, _) => Activity::AskingCatalog(call),
            RankAction::Return(outcome) => {
                let call = Call(self.ranks[rank].protocol.next_call().0 - 1);
                let History { last_success, first_error, .. } = &mut self.history;
                match outcome {
                    Ok(_) => *last_success = Some(call).max(*last_success),
                    Err(_) => *first_error = Some(first_error.map_or(call, |it| it.min(call))),
                }
                Activity::Computing
            }
        };
    }

    /// Delivers a message from `child` to the leader above it, if the two are connected.
    pub(super) fn send_up(
        &mut self,
        scenario: &TreeScenario,
        child: Process,
        message: impl FnOnce(ChildId) -> LeaderEvent<Tally>,
    ) {
        if let Some((above, id)) = scenario.above(child)
            && self.is_connected(scenario, child)
        {
            self.tell_leader(scenario, above, message(id));
        }
    }

    /// Whether `event` would tell a leader anything that it does not know.
    pub(super) fn is_news(&self, leader: usize, event: LeaderEvent<Tally>) -> bool {
        self.leaders[leader].as_ref().is_some_and(|LeaderProcess { protocol, .. }| {
            let mut after = protocol.clone();
            after.handle(event).is_err() || after != *protocol
        })
    }

    /// Drops the messages that cannot arrive or would change nothing, so that fewer states differ.
    pub(super) fn drop_useless_messages(&mut self, scenario: &TreeScenario) {
        for from in 0..self.leaders.len() {
            let Some(sender) = &mut self.leaders[from] else { continue };
            let mut outbox = std::mem::take(&mut sender.outbox);
            outbox.retain(|(to, event)| {
                let child = if scenario.parents[from] == Some(*to) { from } else { *to };
                !self.is_cut[child] && self.is_news(*to, event.clone())
            });
            self.leaders[from].get_or_insert_default().outbox = outbox;
        }
    }
}
