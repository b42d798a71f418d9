//! The rules by which a job's ranks and node leaders agree on the outcome of each call.
//!
//! A job is a tree. Its leaves are ranks, and the rest are node leaders. A call is entered from the
//! leaves upward, decided in the catalog by the root, and answered from the root downward. Joining
//! the job is call zero.
//!
//! | state machine | runs in | decides |
//! | --- | --- | --- |
//! | [`RankProtocol`] | every rank | whom to ask for a call's outcome |
//! | [`LeaderProtocol`] | every leader | when to enter a call, give up, and stop |
//! | [`SilenceWatch`] | every leader | when a silent neighbour counts as lost |
//! | [`Attendance`], [`Proposals`] | every rank and leader; the root | when an outcome that the catalog may lose can be given |
//! | [`Poll`], [`PollResults`] | every leader | whether the job should stop |
//! | [`Arrivals`] | the root | where each node goes in the tree, and whether the job is complete |
//!
//! The library (`crates/sheaf`) carries out their actions. `testing/model` runs the first two
//! through every order of messages and faults in a small tree.

mod arrivals;
mod leader;
mod poll;
mod rank;
mod roll_call;
mod silence;
mod tally;

pub use arrivals::Arrivals;
pub use leader::{
    ChildId, ChildKind, LeaderAction, LeaderEvent, LeaderProtocol, Merge, SignOff, describe_late,
};
pub use poll::{Poll, PollEnd, PollResults};
pub use rank::{RankAction, RankEvent, RankProtocol};
pub use roll_call::{Attendance, Proposals};
pub use silence::{NeighbourStatus, NeighbourVerdict, SilenceWatch, witnesses, witnesses_needed};
pub use tally::Tally;
