//! Noticing that this disk, and too many others, have been put back from a backup.
//!
//! To one server that looks like having been away, so it would follow the catalog and delete what
//! has expired since. But the newer checkpoints were on the disks that are gone. So a server that
//! starts without a change which the catalog calls durable asks the others for *witnesses* of it.
//!
//! - If there are as many as the losses that parity covers would leave, all is well. The server is
//!   a witness too from then on.
//! - If there cannot be so many, it [sets its objects aside](crate::aside).
//! - Until it knows which, it follows the catalog and serves, but deletes nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::catalog_log::{Changes, Policy};
use sheaf_core::message::server::{Health, ServerError};
use sheaf_core::{Cluster, ServerId, timeouts};
use sheaf_net::DiskAccess;
use sheaf_store::Servers;

use crate::folder;
use crate::server::Server;

/// The durable changes that a server lacked when it started.
#[derive(Default)]
pub struct Missed {
    /// Whether it has compared its copy with a verified catalog yet.
    is_known: bool,
    /// Their indexes, until it has heard enough witnesses.
    pub unwitnessed: Range<u64>,
    /// The copy that it started with, while that and its objects may have to be set aside.
    former_copy: Option<Arc<Changes>>,
    /// Whether the witnesses that it has not heard could make a difference.
    is_undecided: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Witnesses {
    Enough,
    TooFew,
    Unknown,
}

impl Server {
    /// Must succeed before the server first follows a catalog, in which the changes up to `copied`
    /// are durable.
    pub(crate) async fn guard_restored_objects(
        self: &Arc<Self>,
        policy: &Policy,
        copied: u64,
    ) -> Result<(), ServerError> {
        if self.copy.missed.lock().is_known {
            return Ok(());
        }
        let unwitnessed = self.copy.position().index + 1..copied + 1;
        let witnesses =
            self.find_witnesses(policy, &unwitnessed, timeouts::copy_position_answer).await;
        if witnesses == Witnesses::Enough {
            self.copy.missed.lock().is_known = true;
            return Ok(());
        }
        let mut former_copy = self.copy_to_keep().await?;
        let is_undecided = witnesses == Witnesses::Unknown;
        if !is_undecided {
            self.set_backup_aside(former_copy.take()).await?;
        }
        *self.copy.missed.lock() =
            Missed { is_known: true, unwitnessed, former_copy, is_undecided };
        Ok(())
    }

    /// Goes on asking while too few servers have answered, as when they are started one by one.
    pub(crate) async fn await_witnesses(self: &Arc<Self>) -> Infallible {
        loop {
            self.host.sleep(timeouts::catalog_follow(&self.cluster)).await;
            if self.copy.missed.lock().is_undecided {
                self.ask_witnesses_again().await;
            }
        }
    }

    /// Refuses while the objects may be a backup that is not yet set aside.
    pub(crate) fn require_witnesses(&self) -> Result<(), ServerError> {
        match self.copy.missed.lock().former_copy {
            Some(_) => Err(ServerError::Failed(
                "too few servers answer to show that its objects are not from a backup".into(),
            )),
            None => Ok(()),
        }
    }

    async fn ask_witnesses_again(self: &Arc<Self>) {
        let Ok(Some(policy)) = self.copy.ledger.peek_policy().await else { return };
        let missed = self.copy.missed.lock().unwitnessed.clone();
        let limit = timeouts::slow_copy_position_answer;
        let unwitnessed = match self.find_witnesses(&policy, &missed, limit).await {
            Witnesses::Unknown => return,
            Witnesses::Enough => Range::default(),
            Witnesses::TooFew => {
                let former_copy = self.copy.missed.lock().former_copy.clone();
                if self.set_backup_aside(former_copy).await.is_err() {
                    return;
                }
                missed
            }
        };
        *self.copy.missed.lock() = Missed { is_known: true, unwitnessed, ..Missed::default() };
    }

    async fn find_witnesses(
        &self,
        policy: &Policy,
        missed: &Range<u64>,
        limit: fn(&Cluster) -> Duration,
    ) -> Witnesses {
        if missed.is_empty() {
            return Witnesses::Enough;
        }
        let (cluster, quorums) = (self.latest_cluster().await, policy.quorums());
        let mut witnesses = BTreeSet::new();
        let mut possible = &quorums.servers() - &BTreeSet::from([self.id]);
        let note = |id: ServerId, health: Health| {
            match id != self.id && is_witness(&health, missed) {
                true => witnesses.insert(id),
                false => possible.remove(&id),
            };
            quorums.may_be_left_of_durable(&witnesses)
        };
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        self.host.timeout(limit(&cluster), peers.probe_until(note)).await;
        if quorums.may_be_left_of_durable(&witnesses) {
            Witnesses::Enough
        } else if quorums.may_be_left_of_durable(&possible) {
            Witnesses::Unknown
        } else {
            Witnesses::TooFew
        }
    }

    /// The copy on the disk, if there are objects that it may name.
    async fn copy_to_keep(self: &Arc<Self>) -> Result<Option<Arc<Changes>>, ServerError> {
        // They have been set aside already, for want of a copy.
        if self.copy.has_lost_copy() {
            return Ok(None);
        }
        let files = self.copy.files.clone().lock_owned().await;
        self.on_disk(move |server| {
            let read = || {
                let has_objects = folder::has_sealed_objects(&*server.disk)?;
                has_objects.then(|| files.files.read(&*server.disk).map(Arc::new)).transpose()
            };
            read().map_err(|error| server.handle_other_error(&error))
        })
        .await
    }

    async fn set_backup_aside(
        self: &Arc<Self>,
        former_copy: Option<Arc<Changes>>,
    ) -> Result<(), ServerError> {
        let Some(former_copy) = former_copy else { return Ok(()) };
        self.on_disk_to(DiskAccess::Sync, move |server| {
            let what =
                "the disks that had its newest checkpoints, as after a restore from a backup";
            let kept = server.set_all_aside(Arc::unwrap_or_clone(former_copy), what);
            kept.map_err(|error| server.handle_other_error(&error))
        })
        .await
    }
}

/// A server that was restored too, and has only followed the catalog sooner, is no witness.
fn is_witness(other: &Health, missed: &Range<u64>) -> bool {
    let has_missed_too =
        other.unwitnessed.start.max(missed.start) < other.unwitnessed.end.min(missed.end);
    other.position.index >= missed.end - 1 && !has_missed_too
}
