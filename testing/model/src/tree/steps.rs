//! What can happen next, and what it does.

use std::time::Duration;

use sheaf_core::records::RunOutcomes;
use sheaf_core::tree::{LeaderEvent, RankEvent, SignOff};
use sheaf_core::{Call, Outcome, Report};

use super::world::{Activity, Entry, Pending, Process, Tally, TreeWorld};
use super::{TreeBug, TreeScenario};

/// One thing that happens. The numbers are those of ranks or of leaders, as the name says.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeStep {
    /// The application makes its next call.
    RankEnters(usize),
    /// The application leaves the job after its last call.
    RankLeaves(usize),
    /// A rank gets its answer, or finds that it has lost its leader.
    RankProceeds(usize),
    /// A leader's request arrives or is answered.
    LeaderProceeds(usize),
    /// A leader's last entry arrives at its parent once more.
    LeaderRepeatsEntry(usize),
    /// The message at this index of a leader's outbox arrives.
    MessageArrives(usize, usize),
    /// The root's proposal reaches the catalog.
    ProposalLands,
    /// A leader finds that it has lost this child.
    ChildIsMissed(Process),
    /// A leader finds that it has lost its parent.
    ParentIsMissed(usize),
    /// A leader signs off and ends.
    LeaderEnds(usize),
    /// A fault: the process dies.
    Dies(Process),
    /// A fault: the process is cut off from the leader above it, and both live on.
    IsCutOff(Process),
    /// A fault: a rank leaves before its last call.
    RankLeavesEarly(usize),
    /// A fault: a leader finds that a child is too late.
    LatenessExpires(usize),
}

use TreeStep::*;

impl TreeWorld {
    /// The steps that are certain to be taken if nothing else happens first.
    pub(super) fn due_steps(&self, scenario: &TreeScenario) -> Vec<TreeStep> {
        let mut steps = Vec::from_iter(self.proposal.map(|_| ProposalLands));
        for (number, rank) in self.ranks.iter().enumerate() {
            let can_proceed = match rank.activity {
                Activity::AskingLeader(call) => {
                    !self.is_connected(scenario, Process::Rank(number))
                        || self.answer_for(scenario, Process::Rank(number), call).is_some()
                }
                activity => matches!(activity, Activity::AskingCatalog(_)),
            };
            steps.extend(can_proceed.then_some(RankProceeds(number)));
        }
        for (number, leader) in self.leaders.iter().enumerate() {
            let Some(leader) = leader else { continue };
            let this = Process::Leader(number);
            let can_proceed = leader.request.is_some_and(|request| match request {
                Pending::EntryOnItsWay(_) => self.is_connected(scenario, this),
                Pending::ParentsAnswer(call) => self.answer_for(scenario, this, call).is_some(),
                Pending::Decision(_) => self.proposal.is_none(),
                Pending::Proposal(_) | Pending::CatalogsAnswer(_) => true,
            });
            steps.extend(can_proceed.then_some(LeaderProceeds(number)));
            steps.extend((0..leader.outbox.len()).map(|index| MessageArrives(number, index)));
            steps.extend(leader.sign_off.map(|_| LeaderEnds(number)));
            // A death may be silent, and silence is timed only during a call.
            if leader.protocol.is_in_call() {
                steps.extend(self.unnoticed_losses(scenario, number));
            }
        }
        steps
    }

    /// The steps that may be taken, but that nobody may count on.
    pub(super) fn optional_steps(&self, scenario: &TreeScenario) -> Vec<TreeStep> {
        let computing = self.ranks.iter().enumerate();
        let computing = computing.filter(|(_, rank)| rank.activity == Activity::Computing);
        let mut steps = Vec::from_iter(computing.map(|(number, rank)| {
            let is_done = rank.protocol.next_call().0 > scenario.calls;
            if is_done { RankLeaves(number) } else { RankEnters(number) }
        }));
        for (number, leader) in self.leaders.iter().enumerate() {
            let Some(leader) = leader else { continue };
            steps.extend(leader.last_entry.map(|_| LeaderRepeatsEntry(number)));
            if !leader.protocol.is_in_call() {
                steps.extend(self.unnoticed_losses(scenario, number));
            }
        }
        steps
    }

    pub(super) fn faults(&self, scenario: &TreeScenario) -> Vec<TreeStep> {
        let mut steps = Vec::new();
        if self.faults_left == 0 {
            return steps;
        }
        for (number, rank) in self.ranks.iter().enumerate() {
            if !matches!(rank.activity, Activity::Left | Activity::Dead) {
                steps.extend([Dies(Process::Rank(number)), IsCutOff(Process::Rank(number))]);
            }
            let has_calls_left = (1..=scenario.calls).contains(&rank.protocol.next_call().0);
            let can_leave = rank.activity == Activity::Computing && has_calls_left;
            steps.extend(can_leave.then_some(RankLeavesEarly(number)));
        }
        for (number, leader) in self.leaders.iter().enumerate() {
            let Some(leader) = leader else { continue };
            steps.push(Dies(Process::Leader(number)));
            steps.extend(scenario.parents[number].map(|_| IsCutOff(Process::Leader(number))));
            steps.extend(leader.protocol.is_in_call().then_some(LatenessExpires(number)));
        }
        steps
    }

    fn unnoticed_losses(&self, scenario: &TreeScenario, leader: usize) -> Vec<TreeStep> {
        let is_gone = |child: &Process| !self.is_connected(scenario, *child);
        let children = scenario.children(leader).filter(is_gone).map(ChildIsMissed);
        let has_lost_parent = leader != 0 && is_gone(&Process::Leader(leader));
        let losses = children.chain(has_lost_parent.then_some(ParentIsMissed(leader)));
        losses.filter(|step| self.is_news(leader, loss_event(scenario, *step).1)).collect()
    }

    /// The outcome of `call`, if the leader above `child` knows it and can pass it on.
    fn answer_for(&self, scenario: &TreeScenario, child: Process, call: Call) -> Option<Outcome> {
        let (above, _) = scenario.above(child).filter(|_| self.is_connected(scenario, child))?;
        self.leaders[above].as_ref()?.protocol.outcome(call)
    }

    pub(super) fn take(&mut self, scenario: &TreeScenario, step: TreeStep) {
        let is_fault =
            matches!(step, Dies(_) | IsCutOff(_) | RankLeavesEarly(_) | LatenessExpires(_));
        self.faults_left -= u8::from(is_fault);
        self.apply(scenario, step).expect("the step was possible");
        self.drop_useless_messages(scenario);
    }

    fn apply(&mut self, scenario: &TreeScenario, step: TreeStep) -> Option<()> {
        match step {
            RankEnters(rank) => {
                let action = self.ranks[rank].protocol.enter();
                self.begin_for_rank(scenario, rank, action);
            }
            RankLeaves(rank) | RankLeavesEarly(rank) => {
                self.send_up(scenario, Process::Rank(rank), LeaderEvent::ChildLeft);
                self.ranks[rank].activity = Activity::Left;
            }
            RankProceeds(rank) => self.rank_proceeds(scenario, rank),
            LeaderProceeds(leader) => self.leader_proceeds(scenario, leader)?,
            LeaderRepeatsEntry(leader) => {
                self.deliver_entry(scenario, leader, self.leaders[leader].as_ref()?.last_entry?);
            }
            MessageArrives(from, index) => {
                let (to, event) = self.leaders[from].as_mut()?.outbox.remove(index);
                self.tell_leader(scenario, to, event);
            }
            ProposalLands => {
                let (call, tally) = self.proposal.take()?;
                if self.catalog.decide(call, || Ok(Report::default())).is_ok() {
                    self.history.committed = Some((call, tally));
                }
            }
            ChildIsMissed(_) | ParentIsMissed(_) => {
                let (leader, event) = loss_event(scenario, step);
                self.tell_leader(scenario, leader, event);
            }
            LeaderEnds(leader) => self.leader_ends(scenario, leader)?,
            Dies(Process::Rank(rank)) => self.ranks[rank].activity = Activity::Dead,
            Dies(Process::Leader(leader)) => self.leaders[leader] = None,
            IsCutOff(Process::Rank(rank)) => self.ranks[rank].is_cut = true,
            IsCutOff(Process::Leader(leader)) => self.is_cut[leader] = true,
            LatenessExpires(leader) => {
                let call = self.leaders[leader].as_ref()?.protocol.call();
                self.tell_leader(
                    scenario,
                    leader,
                    LeaderEvent::LatenessExpired(call, Duration::ZERO),
                );
            }
        }
        Some(())
    }

    fn rank_proceeds(&mut self, scenario: &TreeScenario, rank: usize) {
        let event = match self.ranks[rank].activity {
            Activity::AskingLeader(call) => self
                .answer_for(scenario, Process::Rank(rank), call)
                .map_or(RankEvent::LeaderLost(String::new()), RankEvent::LeaderAnswered),
            _ => {
                self.catalog.give_up("");
                RankEvent::CatalogAnswered(self.catalog.clone())
            }
        };
        self.tell_rank(scenario, rank, event);
    }

    fn leader_proceeds(&mut self, scenario: &TreeScenario, number: usize) -> Option<()> {
        let leader = self.leaders[number].as_mut()?;
        let event = match leader.request.take()? {
            Pending::EntryOnItsWay(entry) => {
                (leader.request, leader.last_entry) =
                    (Some(Pending::ParentsAnswer(entry.0)), Some(entry));
                self.deliver_entry(scenario, number, entry);
                return Some(());
            }
            Pending::Proposal(entry) => {
                (leader.request, leader.proposed) =
                    (Some(Pending::Decision(entry.0)), Some(entry.0));
                self.proposal = Some(entry);
                return Some(());
            }
            Pending::ParentsAnswer(call) => LeaderEvent::Decided(
                call,
                self.answer_for(scenario, Process::Leader(number), call)?,
            ),
            Pending::Decision(call) => LeaderEvent::Decided(call, self.catalog.outcome(call)?),
            Pending::CatalogsAnswer(call) => {
                LeaderEvent::CatalogAnswered(self.record_loss(scenario, number, call)?)
            }
        };
        self.tell_leader(scenario, number, event);
        Some(())
    }

    fn deliver_entry(&mut self, scenario: &TreeScenario, leader: usize, (call, summary): Entry) {
        let entered = |child| LeaderEvent::ChildEntered { child, call, summary };
        self.send_up(scenario, Process::Leader(leader), entered);
    }

    /// Declares the run lost for a leader that is in `call`, and gives the catalog's record.
    fn record_loss(
        &mut self,
        scenario: &TreeScenario,
        number: usize,
        call: Call,
    ) -> Option<RunOutcomes> {
        let leader = self.leaders[number].as_ref()?;
        let known = leader.protocol.outcomes().decided.clone();
        if scenario.has(TreeBug::LeaderGuesses) {
            return Some(RunOutcomes { decided: known, lost: Some(String::new()) });
        }
        // A root that has proposed nothing for the call writes what it knows over the record.
        let is_undecided = leader.proposed < Some(call) || scenario.has(TreeBug::IgnoresProposal);
        if number == 0 && call > Call(0) && is_undecided {
            self.catalog.decided = known;
        }
        self.catalog.give_up("");
        Some(self.catalog.clone())
    }

    fn leader_ends(&mut self, scenario: &TreeScenario, leader: usize) -> Option<()> {
        let is_careless = leader == 0 && scenario.has(TreeBug::ForgetsTooSoon);
        match self.leaders[leader].as_ref()?.sign_off? {
            SignOff::TellParent => {
                self.send_up(scenario, Process::Leader(leader), LeaderEvent::ChildLeft);
            }
            SignOff::Silently if !is_careless => {}
            // A proposal is a compare-and-swap, so it cannot land on a record that is gone.
            _ => {
                (self.catalog, self.proposal) = (RunOutcomes::default(), None);
                self.history.is_forgotten = true;
            }
        }
        self.leaders[leader] = None;
        Some(())
    }
}

/// The leader that notices the loss in `step`, and the event for it.
fn loss_event(scenario: &TreeScenario, step: TreeStep) -> (usize, LeaderEvent<Tally>) {
    match step {
        ChildIsMissed(child) => {
            let (leader, id) = scenario.above(child).expect("a child has a leader above it");
            (leader, LeaderEvent::ChildLost(id, String::new()))
        }
        ParentIsMissed(leader) => (leader, LeaderEvent::CannotContinue(String::new())),
        _ => unreachable!("{step:?} is not a loss"),
    }
}
