//! Restarting on another grid from a checkpoint that many nodes gathered.
//!
//! A reader of a range of such a file would take a sliver from every segment. So a *scattered* restart
//! goes by segments. One node reads each, and sends its bytes to the ranks that want them.
//!
//! - The file is cut into *pages*. One node *keeps* each: it merges what all nodes list there
//!   ([`PageWants`]), and tells the readers of segments who wants which of their bytes.
//! - Everything travels in [letters](crate::message::post), through the [`Groups`] of the run.
//! - Layers are painted over each other in the ranks' own memory, the oldest first, in *passes*
//!   ([`plan`]). A pass starts when the one before is done. A revoked task may still send bytes of that
//!   one, which is why ranks refuse those of an earlier [`Pass`](crate::message::post::Pass).

mod groups;
mod pages;
mod passes;
#[cfg(test)]
mod tests;
mod wants;

pub use groups::{Groups, straight_peers};
pub use pages::{KEEPERS, Page, Pages, most_pieces};
pub use passes::{
    Painting, ScatterPlan, has_long_runs, is_dense, parts_of_crowded, plan, samples, suits,
};
pub use wants::{PIECE_BYTES, PageMerge, PageWants};
