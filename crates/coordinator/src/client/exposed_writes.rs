//! Telling that an open file's writes may lack redundancy.
//!
//! Until a rank syncs, only that rank knows which stripes form a group. So nobody can count or repair
//! what a lost server had of them, and a second loss may fail the file's close.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_catalog::Snapshot;
use sheaf_core::message::server::Health;
use sheaf_core::records::OpenAttempt;
use sheaf_core::{RunId, ServerId, SheafError, Status};

use super::StoreClient;

impl StoreClient {
    /// Checks that no file has been open for writing while a server was lost. `healths` are those of
    /// the servers that answer now.
    ///
    /// # Errors
    /// If one may have been. A count of zero degraded bytes then says too much.
    pub async fn require_no_exposed_writes(
        &self,
        healths: &BTreeMap<ServerId, Health>,
    ) -> Result<(), SheafError> {
        require_no_exposed_writes(&self.context.snapshot().await?, healths)
    }
}

/// As [`StoreClient::require_no_exposed_writes`], by a `snapshot` of the catalog.
pub fn require_no_exposed_writes(
    snapshot: &Snapshot,
    healths: &BTreeMap<ServerId, Health>,
) -> Result<(), SheafError> {
    let Some(policy) = &snapshot.head.policy else { return Ok(()) };
    let writers = writers_in(snapshot);
    let works = |server| healths.get(&server).is_some_and(|it| it.disk_failure.is_none());
    let what = match policy.roster.servers().find(|server| !works(*server)) {
        Some(server) if !writers.is_empty() => format!("while server {server} is out"),
        _ if writers.iter().any(|open| open.losses_before < policy.losses) => {
            "from before a server was lost".to_owned()
        }
        _ => return Ok(()),
    };
    Err(Status::Unavailable.because(format!(
        "a job has a file open for writing {what}. What it has not synced cannot be counted or \
             repaired, so let it close the file before another server goes"
    )))
}

/// The attempts that stand for opens which may write.
fn writers_in(snapshot: &Snapshot) -> Vec<&OpenAttempt> {
    let mut writers = BTreeSet::<RunId>::new();
    for (name, file) in &snapshot.files {
        let Some(draft) = &file.draft else { continue };
        // A job's read-only open has a draft under its own name.
        let only_reads = |member| draft.lineage.is_some() && name.draft_owner() == Some(member);
        writers.extend(file.members().filter(|member| !only_reads(*member)));
    }
    snapshot.open.iter().filter(|open| writers.contains(&open.id.run)).collect()
}
