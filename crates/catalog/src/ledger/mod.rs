//! Sheaf's records, kept in a [`Catalog`].
//!
//! | key | record | copied to the servers |
//! | --- | --- | --- |
//! | `jobs/<name>` | [`Rendezvous`], while a run gathers | |
//! | `runs/<run>` | [`Run`] | yes |
//! | `open/<run>` | [`OpenAttempt`], while it has one | |
//! | `seen/<run>` | [`LastSeen`](sheaf_core::last_seen::LastSeen), in a folder | |
//! | `files/<name>` | [`File`] | yes |
//! | `head`, `log/<index>` | the [log of changes](sheaf_core::catalog_log) | its nonces |
//! | `duty` | [`MaintenanceOwner`] | |
//!
//! A method that returns [`CatalogError`] tries once. The others wait, logging why, until the
//! catalog has answered: a missing answer never becomes an outcome. An answer counts only once the
//! servers have [replicated](replication) it.

mod attempts;
mod change;
mod dead_runs;
mod draft;
mod feed;
mod files;
mod outcomes;
mod read_only;
mod recovery;
mod replication;
mod retry;
mod runs;
mod settings;
mod transaction;
mod verification;

use std::sync::Arc;
use std::time::Duration;

#[cfg(doc)]
use sheaf_core::records::{File, MaintenanceOwner, OpenAttempt, Rendezvous, Run};
use sheaf_net::Host;

pub use self::attempts::Opened;
pub use self::dead_runs::RunActivity;
pub use self::draft::{DraftStart, OpenFlags};
pub use self::feed::CopyUpdate;
pub use self::read_only::allows_reading;
pub use self::recovery::Recovery;
pub use self::replication::Replicas;
use crate::Catalog;
#[cfg(doc)]
use crate::CatalogError;
use crate::read_only::ReadOnlyFallback;

/// The catalog, in Sheaf's own terms.
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    catalog: Arc<dyn Catalog>,
    /// The servers, and how long to wait for each.
    replicas: Option<(Arc<dyn Replicas>, Duration)>,
    /// The same as `catalog`, if it may have to [only read](crate::read_only).
    fallback: Option<Arc<ReadOnlyFallback>>,
}

impl Ledger {
    /// The records in `catalog`, unchecked until it is given its [replicas](Self::replicated_to).
    pub fn new(host: &Host, catalog: Arc<dyn Catalog>) -> Self {
        Self { host: host.clone(), catalog, replicas: None, fallback: None }
    }
}
