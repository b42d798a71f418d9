//! From scattered pieces to who does what, without any process seeing every piece.
//!
//! 1. A [`Sketch`] of where the work lies goes up the tree of nodes.
//! 2. The coordinator [`cut`]s the file into *cells* of about equal work. A cell is the unit that
//!    is granted to an aggregator, and that is lost if the aggregator is.
//! 3. A [`Census`] goes up the tree: exactly how much each cell holds, and on which nodes.
//!    Cells whose [`stretches`] lie on different nodes are then cut further.
//!    Or, if that pays, cells are made that each [`gather`] the bytes of one node.
//! 4. The cells are divided into one domain for each aggregator ([`assign_domains`]).
//! 5. A [`Schedule`] grants them, and moves them away from whoever fails or falls behind.
//!    One that has been lost comes back in [`Instalments`].

mod cells;
mod census;
mod cost;
mod domains;
pub mod gather;
mod instalments;
mod locality;
mod schedule;
mod senders;
mod sketch;
mod unreachable;

pub(crate) use self::schedule::COMPARABLE_SIZES;
pub use self::schedule::{Grant, Schedule};
pub use self::senders::Senders;
pub use cells::{cut, divide, whole_stripes};
pub(crate) use census::Counts;
pub use census::{CellStats, Census, Holding, NodeSet};
pub use cost::cost;
pub(crate) use domains::assign_part;
pub use domains::{Domains, assign_domains};
pub use instalments::{Allowance, Instalment, Instalments};
pub use locality::{merge_stretches, stretches};
pub use sketch::Sketch;
