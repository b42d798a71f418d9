//! Hedging: getting a stripe from, or to, another server when the first is late.
//!
//! A stripe is *late* when it takes much longer than the first half of its group did, or, if it is
//! alone, longer than a fixed time. The late request is not withdrawn, and whichever answer comes
//! first counts. [`GroupRead`] decides this for reading, and [`GroupWrite`] for writing. The store
//! crate only carries out their actions.

mod last_resort;
mod out_of_touch;
mod read;
mod stuck_files;
mod write;

pub use self::last_resort::LastResort;
pub use self::out_of_touch::{AfterRefusal, OutOfTouch, RefusedStripe};
pub use self::read::{FetchId, GroupRead, ReadAction, ReadEvent, StoreError, TimerId};
pub use self::stuck_files::{Running, StuckFiles};
pub use self::write::{GroupWrite, WriteAction};
