//! Giving kept checkpoints their full redundancy back.
//!
//! A repair is an attempt like any other, that declares nothing: it secures the manifests of a
//! file's checkpoints, and commits by pointing each checkpoint at its rebuilt manifest.
//!
//! A file is checked when it changes. All files are checked when a server does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use sheaf_catalog::Snapshot;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{Boot, FileName, ServerId, SheafError, Status};

use super::Maintenance;
use crate::Context;
use crate::attempt::Attempt;
use crate::client::Degraded;

/// What repairing remembers from round to round, so that a round costs only what has changed.
#[derive(Default)]
pub(super) struct Repairer {
    pub snapshot: Snapshot,
    /// The boot of each server that answered, and how much damage it had found, when all files
    /// were last checked.
    servers: Option<BTreeMap<ServerId, (Boot, u64)>>,
    down_since: BTreeMap<ServerId, Duration>,
    degraded: BTreeMap<FileName, Degraded>,
}

impl Repairer {
    /// Has the next round check every file.
    pub fn forget_checks(&mut self) {
        self.servers = None;
    }
}

impl Maintenance {
    /// One round: checks the files that may have changed, and repairs those that are due, yielding
    /// to other jobs while they are `busy`. Those that failed before are left unless it `may_retry`.
    /// Says whether every file is whole.
    pub(super) async fn repair(
        &self,
        repairer: &mut Repairer,
        busy: &AtomicBool,
        may_retry: bool,
    ) -> Result<bool, SheafError> {
        let mut fresh = self.recheck(repairer, may_retry).await?;
        (self.report_degraded)(Some(repairer.degraded.values().map(|file| file.bytes).sum()));
        let excused = self.recently_down(&mut repairer.down_since);
        fresh.retain(|name| {
            repairer.degraded.get(name).is_some_and(|file| !file.servers.is_subset(&excused))
        });
        let mut result = Ok(repairer.degraded.is_empty());
        for name in fresh {
            let servers = &repairer.degraded[&name].servers;
            let repaired = match self.require_listed(&name, servers) {
                Ok(()) => {
                    tracing::info!(event = "degraded", file = %name, ?servers, "repairing");
                    self.repair_file(&name, busy).await
                }
                unlisted => unlisted,
            };
            result = repaired.and(result);
        }
        result
    }

    /// Checks the files that may have gained or lost redundancy, and gives their names.
    async fn recheck(
        &self,
        repairer: &mut Repairer,
        may_retry: bool,
    ) -> Result<Vec<FileName>, SheafError> {
        let healths = self.context().servers.health().await.into_iter();
        let healths = healths.filter(|(server, _)| !self.context().servers.is_down(*server));
        let servers = healths.map(|(server, health)| (server, (health.boot, health.damage_found)));
        let servers = Some(servers.collect());
        let update = self.context().ledger.update(&mut repairer.snapshot).await?;
        let mut names: BTreeSet<_> = update.files.into_keys().collect();
        let is_whole = update.is_whole || servers != repairer.servers;
        if is_whole {
            names.extend(repairer.snapshot.files.keys().cloned());
        }
        if is_whole || may_retry {
            names.extend(repairer.degraded.keys().cloned());
        }
        repairer.degraded.retain(|name, _| !names.contains(name));
        repairer.degraded.extend(self.client.check_files(&repairer.snapshot, names.clone()).await);
        repairer.servers = servers;
        Ok(names.into_iter().collect())
    }

    /// The servers that have been down for too short a time to be rebuilt elsewhere.
    fn recently_down(&self, down_since: &mut BTreeMap<ServerId, Duration>) -> BTreeSet<ServerId> {
        let Context { host, cluster, servers, .. } = self.context();
        let now = host.now();
        let since = |server| (server, down_since.get(&server).copied().unwrap_or(now));
        *down_since = servers.down().into_iter().map(since).collect();
        let is_recent = |since: &Duration| (now - *since).as_secs_f64() < cluster.repair_after;
        down_since.iter().filter(|(_, since)| is_recent(since)).map(|(server, _)| *server).collect()
    }

    async fn repair_file(&self, name: &FileName, busy: &AtomicBool) -> Result<(), SheafError> {
        let (attempt, holds) = self.client.begin(name, Purpose::Repair).await?;
        let mut attempt = Attempt { yielding: Some(busy), ..attempt };
        let repaired = secure_and_repoint(&mut attempt, name, holds).await;
        self.client.end(attempt.id, repaired).await
    }

    /// A server that is not in this keeper's list is not lost: the list may be out of date.
    fn require_listed(
        &self,
        name: &FileName,
        servers: &BTreeSet<ServerId>,
    ) -> Result<(), SheafError> {
        match servers.iter().find(|server| self.context().cluster.server(**server).is_none()) {
            Some(server) => Err(Status::Invalid.because(format!(
                "{name} has parts on server {server}, which is not in this host's cluster file. \
                 Bring the file up to date; if the server is gone for good, list it as retired"
            ))),
            None => Ok(()),
        }
    }

    /// Whether the last round showed this keeper's cluster file to be out of date.
    pub(super) fn has_old_cluster_file(&self, repairer: &Repairer) -> bool {
        let is_unlisted = |server: &ServerId| self.context().cluster.server(*server).is_none();
        repairer.degraded.values().flat_map(|file| &file.servers).any(is_unlisted)
            || self.context().servers.any_misidentified()
    }
}

async fn secure_and_repoint(
    attempt: &mut Attempt<'_>,
    name: &FileName,
    holds: Vec<KeptCheckpoint>,
) -> Result<(), SheafError> {
    let began = attempt.context.host.now();
    let lease = attempt.lease();
    let (mut readable, mut manifests) = (Vec::new(), Vec::new());
    let secured = async {
        for kept in holds {
            match attempt.context.reader().manifest(&kept.root).await {
                Ok(manifest) => {
                    readable.push(kept);
                    manifests.push(manifest);
                }
                Err(why) => {
                    let (event, checkpoint) = ("rebuild_error", kept.number.0);
                    tracing::error!(event, file = %name, checkpoint, reason = %why, "cannot repair")
                }
            }
        }
        attempt.restore_redundancy(manifests).await
    };
    let roots = lease.during(secured).await?;
    let repoint = |file: &mut File, _keep| {
        readable.iter().zip(&roots).for_each(|(kept, root)| file.repair(kept, root));
        Ok(())
    };
    let rebuilt = attempt.commit(name, repoint).await?.rebuilt;
    let (id, seconds) = (attempt.id, (attempt.context.host.now() - began).as_secs_f64());
    tracing::info!(event = "repair", attempt = %id, file = %name, rebuilt, seconds, "repaired");
    Ok(())
}
