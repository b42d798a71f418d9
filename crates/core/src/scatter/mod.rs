//! Restarting on another grid.
//!
//! A reader of a range of a gathered file would take a sliver from every segment. So a *scattered* restart
//! goes by segments. One aggregator reads each stored byte, and sends it to the ranks that want it.
//!
//! - The file is cut into *pages*. One node *keeps* each: it merges what all nodes list there
//!   ([`PageWants`]), and tells the readers of segments who wants which of their bytes.
//! - A *survey* first asks that of a few bytes in each [`Portion`] of a segment, if that pays. The portion is then
//!   [placed](Painting::place) on the node that wants most of it, in tasks that get smaller towards the end.
//! - Everything travels in [letters](crate::message::post), through the [`Groups`] of the run.
//! - The pages are read in *rounds*, of which a few are [live](LIVE_ROUNDS) at once.
//! - Layers are painted over each other in the ranks' own memory, the oldest first, in *passes*
//!   ([`plan`]). A pass starts when the one before it in its round is done. A revoked task may still send
//!   bytes of that one, which is why ranks refuse them ([`TakenPasses`]).

mod groups;
mod joining;
mod letters;
mod marks;
mod offers;
mod pages;
mod passes;
mod placing;
mod survey;
mod taken;
#[cfg(test)]
mod tests;
mod wants;

pub use groups::{Groups, straight_peers};
pub use joining::joined;
pub use letters::{Batch, Batches};
pub use marks::Marks;
pub use offers::{Dab, Offered, Offers};
pub use pages::{KEEPERS, LIVE_ROUNDS, MOST_SMALL_PAGES, PAGES_KEPT, Page, Pages, most_pieces};
pub use passes::{Limits, ScatterPlan, is_dense, parts_of_crowded, plan, suits};
pub use placing::{Painting, Placed};
pub use survey::{Portion, Survey};
pub use taken::TakenPasses;
pub use wants::{PIECE_BYTES, PageMerge, PageWants};
