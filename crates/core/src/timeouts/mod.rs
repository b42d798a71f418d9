//! Sheaf's time limits, each with its reason.
//!
//! A timeout is never an answer. It only decides when to do work again, or when to ask the catalog.
//!
//! Most limits are derived from one of two settings, so that they keep their proportions:
//!
//! - `suspect_after` in the cluster file, 4 s by default, is how long a server or an aggregator may
//!   be silent. The functions that take a [`Cluster`] are derived from it.
//! - `SHEAF_SILENCE`, 20 s by default, is how long a rank may be silent. The functions that take a
//!   `silence` are derived from it.
//!
//! `tests.rs` lists the orderings that must hold between the limits. An interval on which nothing
//! else depends, such as how often a message is logged, stays beside the code that uses it.

mod attempt;
mod catalog;
mod folder;
mod job;
mod maintenance;
mod mpiio;
mod network;
mod storage;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::attempt::*;
pub use self::catalog::*;
pub use self::folder::*;
pub use self::job::*;
pub use self::maintenance::*;
pub use self::mpiio::*;
pub use self::network::*;
pub use self::storage::*;
use crate::Cluster;

/// How long a server or an aggregator may be silent before it is worked around.
pub fn suspect_after(cluster: &Cluster) -> Duration {
    Duration::from_secs_f64(cluster.suspect_after)
}
