//! A node leader's part in each collective call.
//!
//! A leader enters a call at its parent once all its children have entered it, and answers them
//! with the outcome that comes back. The root has no parent, and has the call decided instead.
//!
//! Between calls a lost neighbour is only noted. During a call, a lost neighbour or a late child
//! makes the leader *give up*: it declares the run lost in the catalog, and learns there how the
//! call ended. The call may well have succeeded. What the leader learns then spreads through the
//! tree.
//!
//! # Invariants
//!
//! 1. A leader never makes up an outcome. It answers only with what the catalog has recorded, as
//!    told by its parent, its coordinator, a neighbour or the catalog itself. Otherwise a leader
//!    that lost its parent just after the commit would report a failure while other ranks report
//!    success.
//! 2. A call is decided only after every child has entered it, so a decision covers every rank.
//! 3. A call has one outcome, whoever reports it.
//! 4. No child is ahead of its leader. So one stored outcome is enough for any child that asks.
//! 5. The run's record is removed only after every rank has left, since a rank may still need it.
//!
//! The first and the last follow from which events and actions exist, and `testing/model` checks
//! them for a whole tree. [`LeaderProtocol::handle`] checks the others at every event.

mod children;
mod events;
#[cfg(test)]
mod tests;

use self::children::Children;
pub use self::children::{ChildId, ChildKind, describe_late};
pub use self::events::{LeaderAction, LeaderEvent, Merge, SignOff};
use crate::records::RunOutcomes;
use crate::summary::SummaryResult;
use crate::{Call, Outcome, SheafError, Status, invariant};

/// The state of one leader. `S` is what ranks ask for, which matters here only in that it merges.
///
/// Give it each event with [`Self::handle`], and then carry out [`Self::next_action`] until there
/// is none. Answer each child that has entered a call as soon as [`Self::outcome`] has the answer.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct LeaderProtocol<S = SummaryResult> {
    phase: Phase,
    is_root: bool,
    children: Children,
    /// The call that is in progress, or else the next one.
    call: Call,
    /// The last call that any rank of the job is known to have entered.
    started: Call,
    /// The last call that this leader has entered at its parent, or has begun to decide.
    entered: Option<Call>,
    /// What the children that have entered `call` ask for.
    summary: Option<S>,
    /// A copy of what the catalog has recorded.
    outcomes: RunOutcomes,
    /// Why no further call can be completed, such as that a neighbour is lost.
    obstacle: Option<String>,
    is_stopping: bool,
}

/// What the leader has been told to do about its current call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    /// Nothing, because it has no position in the tree yet.
    Unplaced,
    /// Nothing yet, because it has just been placed, or has just ended the call before.
    Fresh,
    /// To wait for some rank to enter the call.
    Idle,
    /// To announce the call, and to watch for late children.
    Announced,
    /// To declare the run lost.
    GivingUp,
    /// To tell its neighbours that the run is lost. No phase follows this one.
    Lost,
}

impl<S> Default for LeaderProtocol<S> {
    fn default() -> Self {
        Self {
            phase: Phase::Unplaced,
            is_root: false,
            children: Children::default(),
            call: Call(0),
            started: Call(0),
            entered: None,
            summary: None,
            outcomes: RunOutcomes::default(),
            obstacle: None,
            is_stopping: false,
        }
    }
}

impl<S: Merge> LeaderProtocol<S> {
    /// Takes a new child, unless joining is over. Messages call it by `name`, such as "rank 17".
    pub fn adopt(&mut self, kind: ChildKind, name: String) -> Option<ChildId> {
        self.is_joining().then(|| self.children.add(kind, name))
    }

    /// The names of the children that have yet to enter `call`.
    pub fn late_names(&self, call: Call) -> Vec<String> {
        self.children.late_names(call)
    }

    /// The names of all its children, by [`ChildId`].
    pub fn child_names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.children.names()
    }

    /// Takes an event.
    ///
    /// # Errors
    /// If the event breaks an invariant. The event is then ignored, and the leader gives up with
    /// the error as its reason, so that all ranks still get one outcome.
    pub fn handle(&mut self, event: LeaderEvent<S>) -> Result<(), SheafError> {
        self.apply(event).inspect_err(|error| self.note_obstacle(Some(error.message.clone())))
    }

    fn apply(&mut self, event: LeaderEvent<S>) -> Result<(), SheafError> {
        match event {
            LeaderEvent::Placed { is_root } => {
                invariant!(self.phase == Phase::Unplaced, "a leader is placed in the tree once");
                (self.phase, self.is_root) = (Phase::Fresh, is_root);
            }
            LeaderEvent::ChildEntered { child, call, summary } => {
                self.child_entered(child, call, summary)?;
            }
            LeaderEvent::CallStarted(call) => self.started = self.started.max(call),
            LeaderEvent::Decided(call, outcome) => self.decided(call, outcome)?,
            LeaderEvent::RunLost(outcomes) => self.run_lost(outcomes)?,
            LeaderEvent::CatalogAnswered(outcomes) => self.outcomes = outcomes,
            LeaderEvent::ChildLeft(child) => {
                let obstacle = self.children.mark_left(child);
                self.note_obstacle(obstacle);
            }
            LeaderEvent::ChildLost(child, why) => {
                let obstacle = self.children.mark_lost(child, &why);
                self.note_obstacle(obstacle);
            }
            LeaderEvent::LatenessExpired(call, lateness) => {
                self.note_obstacle(describe_late(&self.children.late_names(call), lateness));
            }
            LeaderEvent::CannotContinue(reason) => self.note_obstacle(Some(reason)),
        }
        Ok(())
    }

    /// Keeps the first reason, since later ones are often its consequences.
    fn note_obstacle(&mut self, reason: Option<String>) {
        self.obstacle = self.obstacle.take().or(reason);
    }

    fn child_entered(
        &mut self,
        child: ChildId,
        call: Call,
        summary: Option<S>,
    ) -> Result<(), SheafError> {
        invariant!(call <= self.call || self.is_lost(), "no child is ahead of its leader");
        // A request is repeated after a reconnection, and must not be counted twice.
        if call == self.call && self.children.mark_entered(child, call) {
            self.started = self.started.max(call);
            self.summary = self.summary.take().into_iter().chain(summary).reduce(S::merge);
        }
        Ok(())
    }

    fn decided(&mut self, call: Call, outcome: Outcome) -> Result<(), SheafError> {
        invariant!(
            call == self.call && self.entered == Some(call),
            "a call is decided once, after every child has entered it"
        );
        match outcome {
            Err(error) if error.status == Status::PeerLost => self.outcomes.give_up(&error.message),
            // What the catalog says about the loss of the run includes this call's outcome.
            _ if self.is_lost() || self.phase == Phase::GivingUp => {}
            outcome => {
                self.outcomes.decided = Some((call, outcome));
                (self.call, self.phase) = (Call(call.0 + 1), Phase::Fresh);
            }
        }
        Ok(())
    }

    fn run_lost(&mut self, outcomes: RunOutcomes) -> Result<(), SheafError> {
        if self.is_lost() {
            return Ok(());
        }
        invariant!(outcomes.lost.is_some(), "news of a lost run gives a reason");
        if let Some((call, outcome)) = &outcomes.decided {
            // Joining does not wait for children to enter: the root counts the ranks instead.
            let has_entered = *call == Call(0) || Some(*call) <= self.entered;
            invariant!(has_entered, "a call is decided only after every child has entered it");
            let status = |outcome: &Outcome| outcome.as_ref().err().map(|error| error.status);
            let agrees = self.outcome(*call).is_none_or(|known| status(&known) == status(outcome));
            invariant!(agrees, "a call has one outcome");
        }
        self.outcomes = outcomes;
        Ok(())
    }

    /// The next thing to do. Each action is given once.
    pub fn next_action(&mut self) -> Option<LeaderAction<S>> {
        if self.phase == Phase::Unplaced {
            return None;
        }
        if !self.is_stopping && self.children.are_all_gone() {
            self.is_stopping = true;
            return Some(LeaderAction::Stop(self.sign_off()));
        }
        match self.phase {
            Phase::Lost => None,
            _ if self.is_lost() => {
                self.phase = Phase::Lost;
                Some(LeaderAction::SpreadLoss(self.outcomes.clone()))
            }
            Phase::GivingUp => None,
            _ if self.is_in_call() => self.next_action_in_call(),
            Phase::Fresh => {
                self.phase = Phase::Idle;
                Some(LeaderAction::AwaitCall)
            }
            _ => None,
        }
    }

    /// Entering comes first, because the whole job is waiting for it.
    fn next_action_in_call(&mut self) -> Option<LeaderAction<S>> {
        let call = self.call;
        // A leader that stays out knows that the call cannot commit, whatever the catalog has lost.
        let stays_out = self.has_obstacle() && !self.is_root && !self.may_be_decided();
        let is_complete = self.children.yet_to_enter(call).next().is_none();
        if self.entered != Some(call) && is_complete && !stays_out {
            self.entered = Some(call);
            return Some(match (self.is_root, self.summary.take()) {
                (true, summary) => LeaderAction::Decide(call, summary),
                (false, summary) => LeaderAction::EnterAtParent(call, summary),
            });
        }
        if self.phase != Phase::Announced {
            self.phase = Phase::Announced;
            return Some(LeaderAction::AnnounceCall(call));
        }
        let reason = self.obstacle.clone()?;
        self.phase = Phase::GivingUp;
        Some(LeaderAction::GiveUp(call, reason))
    }

    fn sign_off(&self) -> SignOff {
        match (self.call > Call(0) && self.children.have_all_left(), self.is_root) {
            (false, _) => SignOff::Silently,
            (true, false) => SignOff::TellParent,
            (true, true) => SignOff::ForgetRun,
        }
    }

    /// The answer for a child that has entered `call`, once it is known.
    pub fn outcome(&self, call: Call) -> Option<Outcome> {
        self.outcomes.outcome(call)
    }

    /// All that the leader knows of the catalog's record of the run.
    pub fn outcomes(&self) -> &RunOutcomes {
        &self.outcomes
    }

    /// The call that is in progress, or else the next one.
    pub fn call(&self) -> Call {
        self.call
    }

    /// Whether joining has no outcome yet.
    pub fn is_joining(&self) -> bool {
        self.outcomes == RunOutcomes::default()
    }

    /// Whether some rank has entered [`Self::call`]. Only then does a neighbour's silence count.
    pub fn is_in_call(&self) -> bool {
        self.started >= self.call
    }

    /// Whether the root may have decided [`Self::call`]. It does not wait for leaders to enter a join.
    pub fn may_be_decided(&self) -> bool {
        self.call == Call(0) || self.entered == Some(self.call)
    }

    /// Whether the leader knows a reason why no further call can be completed.
    pub fn has_obstacle(&self) -> bool {
        self.obstacle.is_some()
    }

    /// That reason, or else why the run is lost.
    pub fn why_doomed(&self) -> Option<String> {
        self.obstacle.clone().or_else(|| self.outcomes.lost.clone())
    }

    /// Whether it has had children, and each of them has left or is lost.
    pub fn are_all_children_gone(&self) -> bool {
        self.children.are_all_gone()
    }

    /// Whether to wait a little longer before [`LeaderEvent::LatenessExpired`]. If no rank of this
    /// node is late, the leader of the late rank should give up first, because it can name the
    /// rank.
    pub fn defers_lateness(&self, call: Call) -> bool {
        self.children.yet_to_enter(call).all(|child| child.kind == ChildKind::Leader)
    }

    fn is_lost(&self) -> bool {
        self.outcomes.lost.is_some()
    }
}
