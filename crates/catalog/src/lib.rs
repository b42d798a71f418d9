//! The catalog: the one place where outcomes are decided.
//!
//! A [`Catalog`] is a small, linearizable key-value store that knows nothing of Sheaf.

mod kv;

pub use kv::{Catalog, Item, Selector, Swap, Unknown, Version};
