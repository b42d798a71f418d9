//! What a leader's state machine is told, and what it asks for.

use std::time::Duration;

use super::children::ChildId;
use crate::records::RunOutcomes;
use crate::summary::SummaryResult;
use crate::{Call, Outcome};

/// What some ranks ask for in a call.
pub trait Merge {
    /// What two sets of ranks ask for together.
    fn merge(self, other: Self) -> Self;
}

impl Merge for SummaryResult {
    fn merge(self, other: Self) -> Self {
        self?.merge(other?)
    }
}

/// Something that has happened to a leader. A message from another leader may be reported twice.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum LeaderEvent<S = SummaryResult> {
    /// The leader has its position in the tree. Until then it takes children, but does nothing.
    Placed {
        /// Whether it is the root.
        is_root: bool,
    },
    /// Every rank below a child has entered a call.
    ChildEntered {
        /// The child.
        child: ChildId,
        /// The call.
        call: Call,
        /// What those ranks ask for. There is none in joining.
        summary: Option<S>,
    },
    /// A neighbour says that some rank has entered this call.
    CallStarted(Call),
    /// The result of [`LeaderAction::EnterAtParent`] or [`LeaderAction::Decide`].
    Decided(Call, Outcome),
    /// A neighbour says that the run is lost, and what the catalog has recorded of it.
    RunLost(RunOutcomes),
    /// The result of [`LeaderAction::GiveUp`].
    CatalogAnswered(RunOutcomes),
    /// Every rank below this child has left the job.
    ChildLeft(ChildId),
    /// This child has died or cannot be reached, for this reason.
    ChildLost(ChildId, String),
    /// This call was announced as long ago as a rank may be late, which is this long.
    LatenessExpired(Call, Duration),
    /// No further call can be completed, for some other reason, such as that the parent is lost.
    CannotContinue(String),
}

/// Something that a leader must do.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum LeaderAction<S = SummaryResult> {
    /// No call is in progress. Stop watching for late children.
    AwaitCall,
    /// Tell every neighbour that this call has started, and begin to time the children's lateness.
    AnnounceCall(Call),
    /// Enter this call at the parent, and report the answer as [`LeaderEvent::Decided`].
    EnterAtParent(Call, Option<S>),
    /// Run this call, and report the outcome that the catalog records as [`LeaderEvent::Decided`].
    Decide(Call, Option<S>),
    /// Abandon all work on this call, and declare the run lost in the catalog for this reason.
    /// Report the catalog's record as [`LeaderEvent::CatalogAnswered`], however long that takes.
    GiveUp(Call, String),
    /// Abandon all other work, and send this record of the lost run to every neighbour.
    SpreadLoss(RunOutcomes),
    /// No child is left, so sign off and end. Other actions may follow meanwhile.
    Stop(SignOff),
}

/// The last thing that a leader does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum SignOff {
    /// Tell the parent that every rank below has left.
    TellParent,
    /// Remove the run's record from the catalog, since every rank of the job has left.
    ForgetRun,
    /// Nothing. A child that is lost may be alive, and may yet ask the catalog for an outcome.
    Silently,
}
