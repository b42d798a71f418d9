//! Sheaf's records, kept in a [`Catalog`].
//!
//! | key | record | copied to the servers |
//! | --- | --- | --- |
//! | `jobs/<name>` | [`Rendezvous`], while a run gathers | |
//! | `runs/<run>` | [`Run`] | yes |
//! | `open/<run>` | [`OpenAttempt`], while it has one | |
//! | `files/<name>` | [`File`] | yes |
//! | `head`, `log/<index>` | the [log of changes](sheaf_core::catalog_log) | its nonces |
//! | `claim` | a log entry, of a caller whose change keeps losing to others | |
//! | `duty` | [`MaintenanceOwner`] | |
//! | `history/<list>` | [past calls](sheaf_core::past_calls) | |
//!
//! A method that returns [`CatalogError`] tries once. The others wait, logging why, until the
//! catalog has answered: a missing answer never becomes an outcome. An answer counts only once the
//! servers have [replicated](replication) it.

mod attempts;
mod change;
mod claim;
mod copy_checkpoints;
mod damage;
mod draft;
mod feed;
mod files;
mod history;
mod numbers;
mod outcomes;
mod own_attempts;
mod proposing;
mod recovery;
mod replication;
mod retry;
mod runs;
mod settings;
mod transaction;
mod upgrade;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::AttemptId;
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::numbers::Confirmers;
#[cfg(doc)]
use sheaf_core::records::{File, MaintenanceOwner, OpenAttempt, Rendezvous, Run};
use sheaf_net::Host;

pub use self::attempts::Opened;
pub use self::copy_checkpoints::CopyCheckpoints;
pub use self::feed::CopyUpdate;
pub use self::numbers::Strangers;
pub use self::outcomes::Recollection;
use self::own_attempts::OwnAttempts;
use self::proposing::Proposer;
pub use self::proposing::Ranks;
pub use self::recovery::Recovery;
pub use self::replication::Replicas;
pub use self::runs::RecordedIn;
use crate::Catalog;
#[cfg(doc)]
use crate::CatalogError;

/// The catalog, in Sheaf's own terms.
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    catalog: Arc<dyn Catalog>,
    /// The servers, and how long to wait for each.
    replicas: Option<(Arc<dyn Replicas>, Duration)>,
    /// The last position that this process has seen become durable.
    seen_durable: Arc<Mutex<LogPosition>>,
    /// The last incarnation whose members this process has seen to have the same head.
    agreed_in: Arc<Mutex<Option<u64>>>,
    /// Held while a large catalog is read whole, which takes twice its size.
    reading_whole: Arc<futures::lock::Mutex<()>>,
    /// The attempts that this process has opened.
    own: Arc<OwnAttempts>,
    /// Present if this process coordinates a job.
    proposer: Option<Arc<Proposer>>,
    /// The attempt whose outcome is being recorded, if one is. Nothing else renews its lease then.
    deciding: Option<AttemptId>,
    /// The servers on whose confirmations a commit [counts](Self::counting_on).
    confirmers: Arc<Confirmers>,
    /// For how long the caller has [already waited](Self::having_lacked) for servers.
    lacked: Duration,
}

impl Ledger {
    /// The records in `catalog`, unchecked until it is given its [replicas](Self::replicated_to).
    pub fn new(host: &Host, catalog: Arc<dyn Catalog>) -> Self {
        Self {
            host: host.clone(),
            catalog,
            replicas: None,
            seen_durable: Arc::default(),
            agreed_in: Arc::default(),
            reading_whole: Arc::default(),
            own: Arc::default(),
            proposer: None,
            deciding: None,
            confirmers: Arc::default(),
            lacked: Duration::ZERO,
        }
    }

    /// The same records, without a wait for any server's copy.
    pub fn unreplicated(&self) -> Self {
        Self::new(&self.host, self.catalog.clone())
    }
}
