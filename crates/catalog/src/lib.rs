//! The catalog: the one place where outcomes are decided.
//!
//! A [`Catalog`] is a small, linearizable key-value store that knows nothing of Sheaf.

mod kv;
mod ledger;

pub use kv::{Catalog, Item, Selector, Swap, Unknown, Version};
pub use ledger::{Ledger, Snapshot, refuse_rollback};
