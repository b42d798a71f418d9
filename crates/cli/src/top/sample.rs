//! What the cluster's processes and its catalog said at one moment.

use std::time::Duration;

use sheaf_catalog::CatalogError;
use sheaf_core::FileName;
use sheaf_core::message::server::Health;
use sheaf_core::message::watch::Activity;
use sheaf_core::records::{KeptCheckpoint, OpenAttempt};

/// What a process said, and when, if it answered.
pub type Reading<T> = Option<(T, Duration)>;

/// The servers and aggregators are in the order of the cluster file.
pub struct Sample {
    pub servers: Vec<Reading<Health>>,
    pub aggregators: Vec<Reading<Activity>>,
    pub catalog: Result<Records, CatalogError>,
}

#[derive(Clone)]
pub struct Records {
    pub open: Vec<OpenAttempt>,
    pub recent: Vec<(FileName, KeptCheckpoint)>,
}
