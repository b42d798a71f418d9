//! What the commands that move a whole checkpoint have in common. Under a launcher, its ranks share the work.
//!
//! | | |
//! | --- | --- |
//! | [`Crew`] | the ranks, which agree on every result and every error |
//! | [`Source`] | a checkpoint that the first rank holds, and all read |
//! | [`scan`] | each rank reads its share of checkpoints, in order |
//! | [`Feed`] | each rank saves its share of something, which it reads as the save asks for it |

mod crew;
mod feed;
mod options;
mod progress;
mod scan;
mod source;

pub use crew::{Crew, CrewOption, Reported, Subject};
pub use feed::{Feed, PieceList};
pub use options::SharedOptions;
pub use scan::{BLOCK, Part, Region, scan};
pub use source::{Named, Source, needs_written_hold};
