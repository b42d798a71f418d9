//! The catalog: the one place where outcomes are decided.
//!
//! A [`Catalog`] is a small, linearizable key-value store that knows nothing of Sheaf. It is one
//! [`embedded`] process or three etcd members, as the cluster file says, and [`MemoryCatalog`] in
//! tests. The [`Ledger`] keeps Sheaf's records in it. A folder has no catalog.

mod agreement;
pub mod embedded;
mod error;
mod etcd;
mod keys;
mod kv;
mod ledger;
mod member;
mod member_folder;
mod memory;
mod none;

pub use error::CatalogError;
pub use etcd::decode_as_etcd;
pub use kv::{Catalog, IsSound, Item, Selector, Swap, Version};
pub use ledger::{
    CopyCheckpoints, CopyUpdate, Ledger, Opened, Ranks, Recollection, RecordedIn, Recovery,
    Replicas, Strangers,
};
pub use member::{REMAINS_OF_A_FORMAT, connect, format, probe_member, run_member};
pub use memory::MemoryCatalog;
pub use sheaf_core::snapshot::Snapshot;
