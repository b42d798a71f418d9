//! The rules of a file that ranks open, write in many calls, and close. `sheaf-file` applies them.
//!
//! A rank sees four things on top of each other. From the top:
//!
//! | | what | who else sees it |
//! | --- | --- | --- |
//! | its [`PendingWrites`] | its latest small writes | nobody |
//! | its own segments | what it has stored, behind the caller | nobody |
//! | the [`Overlay`] | small writes that have been copied to every rank, over collective ones that their ranks hold | the ranks of the open |
//! | the [draft](crate::draft) | a revision in the store | the whole job |
//!
//! *Publishing* moves bytes down until others see them. Invariants:
//!
//! - A rank reads what it has written itself, however much of that is published.
//! - Once all ranks have published together, they see the same bytes.
//! - All ranks publish before a collective write, and it is in the overlay or the draft when it returns. So it
//!   lies over every write before it, and under every write after it.
//! - In an open that has [`Claims`], a rank also reads and overwrites what others have yet to publish.
//! - A close that succeeds has committed all that was written through its handle: see [`Handles`].

mod claims;
mod edit;
mod handles;
mod overlay;
mod pattern;
mod pending;
#[cfg(test)]
mod tests;

pub use self::claims::{ClaimRequest, Claims, Holder, Release, Ruling};
pub use self::edit::Edit;
pub use self::handles::{Changes, CloseVote, HandleId, Handles};
pub use self::overlay::Overlay;
pub use self::pattern::{EvenRuns, WritePattern};
pub use self::pending::{ByteBuffer, PendingWrites, RUN_BYTES};
