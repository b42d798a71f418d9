//! Looking for kept checkpoints that have lost more than parity covers.
//!
//! Two disks that were [put back](crate::restored) have the same copies of the catalog as one such
//! disk beside a server that was away. But only the former lack the newer checkpoints' objects on both.

use std::collections::BTreeSet;
use std::sync::Arc;

use sheaf_core::catalog_log::Policy;
use sheaf_core::image::Root;
use sheaf_core::message::server::ServerError;
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{ServerId, Status};
use sheaf_store::{Servers, Storage};

use crate::server::Server;

impl Server {
    /// Whether a kept checkpoint is lost with parts that this server may have had. The servers that
    /// are `given_up` have lost theirs. Gives `None` if that cannot be told yet.
    pub(crate) async fn has_lost_checkpoint(
        &self,
        policy: &Policy,
        given_up: &[ServerId],
    ) -> Option<bool> {
        let ledger = &self.copy.ledger;
        // A snapshot leaves out the attributes and the jobs, which can be most of the catalog.
        let mut snapshot = Snapshot::default();
        ledger.update(&mut snapshot).await.ok()?;
        if !ledger.changes_since(snapshot.head.position, Vec::new()).await.ok()?.is_verified {
            return None;
        }
        let files = snapshot.files.iter().filter(|(name, _)| name.draft_owner().is_none());
        let kept = Vec::from_iter(
            files.flat_map(|(name, file)| file.checkpoints.iter().map(move |kept| (name, kept))),
        );
        let cluster = self.latest_cluster().await;
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        // Silence says nothing about a server that is retired, or that this cluster file lacks.
        let mut awaited = policy.quorums().servers();
        awaited.retain(|server| cluster.server(*server).is_some() && !given_up.contains(server));
        let mut verdict = Some(false);
        for (name, checkpoint) in kept {
            let is_lost = self.is_lost(&checkpoint.root, &peers, policy, &awaited, given_up).await;
            if is_lost == Some(false) {
                continue;
            }
            // Nothing holds the checkpoint, so its objects may only have been reclaimed meanwhile.
            let file = ledger.file(name).await.ok()?;
            match file.checkpoints.iter().find(|now| now.attempt == checkpoint.attempt) {
                Some(now) if now.root == checkpoint.root && is_lost == Some(true) => {
                    return is_lost;
                }
                Some(_) => verdict = None,
                None => {}
            }
        }
        verdict
    }

    async fn is_lost(
        &self,
        root: &Root,
        peers: &Arc<Servers>,
        policy: &Policy,
        awaited: &BTreeSet<ServerId>,
        given_up: &[ServerId],
    ) -> Option<bool> {
        let mut parts = BTreeSet::from_iter(root.parts.iter().copied());
        let manifest = peers.reader(&root.dir).manifest(root).await;
        let read = manifest.map(|manifest| parts.extend(manifest.parts()));
        // A server that was only away has all its parts, and need not wait for any other.
        let own = Vec::from_iter(parts.iter().copied().filter(|part| part.server == self.id));
        if read.is_ok() && peers.confirm(own.into_iter()).await.is_empty() {
            return Some(false);
        }
        let (mut lost, mut unconfirmed) = (BTreeSet::new(), BTreeSet::new());
        for ((server, _), why) in peers.confirm(parts.into_iter()).await {
            let domain = policy.roster.domain_of(server);
            let is_lacking = matches!(why, Some(ServerError::Missing | ServerError::Damaged));
            if is_lacking || given_up.contains(&server) {
                lost.insert(domain);
            } else if !awaited.contains(&server) {
                continue;
            }
            unconfirmed.insert(domain);
        }
        let parity = usize::from(policy.parity);
        if lost.len() > parity {
            return Some(true);
        }
        let may_be_read_later = read.is_err_and(|why| why.status != Status::Corrupt)
            && root.parts.iter().all(|part| awaited.contains(&part.server));
        (unconfirmed.len() <= parity && !may_be_read_later).then_some(false)
    }
}
