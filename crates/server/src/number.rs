//! Claiming this server's number, and ending if another process has it. [`sheaf_core::numbers`] has
//! the rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use sheaf_core::catalog_log::Policy;
use sheaf_core::message::server::{ExpectServer, Probe, ServerError};
use sheaf_core::numbers::Vote;
use sheaf_core::{ServerId, SheafError, Status, timeouts};
use sheaf_net::Peer;
use sheaf_store::Servers;

use crate::server::Server;

impl Server {
    /// Fails unless the copy of the catalog has this server at the address where it listens.
    pub(crate) fn require_own_number(&self) -> Result<(), ServerError> {
        match &*self.copy.policy.lock() {
            Some(policy) if !policy.has_at(self.id, &self.address) => Err(ServerError::Failed(
                format!("the catalog does not have server {} at {}", self.id, self.address),
            )),
            _ => Ok(()),
        }
    }

    /// Claims the number whenever the catalog has it elsewhere. Completes once that is refused.
    pub(crate) async fn keep_own_number(self: &Arc<Self>) -> SheafError {
        let mut has_explained = false;
        loop {
            self.host.sleep(timeouts::replacement_check(&self.cluster)).await;
            let Err(why) = self.require_own_number() else { continue };
            // An old copy has an old list of servers, whose quorum may be long gone.
            let policy = self.copy.policy.lock().clone().filter(|_| self.copy.has_caught_up());
            let Some(policy) = policy else { continue };
            match self.ask_for_number(&policy).await {
                Vote::Granted => self.record_own_address(&policy).await,
                Vote::Refused => {
                    return Status::Invalid.because(format!(
                        "{why}, and most other servers' cluster files have it at another address. \
                         Give every host the same file, and leave the server off that it does not list"
                    ));
                }
                Vote::Open if has_explained => {}
                Vote::Open => {
                    has_explained = true;
                    tracing::warn!(
                        server = self.id.0,
                        "{why}. It is out of service until a quorum of servers has it there in their \
                         cluster files"
                    );
                }
            }
        }
    }

    async fn ask_for_number(&self, policy: &Policy) -> Vote {
        let cluster = self.latest_cluster().await;
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        let limit = timeouts::slow_copy_position_answer(&cluster);
        let mut listings = peers.listings_of(self.id, limit).await;
        // Other hosts may reach this very process by another name, or through a relay.
        let mut others = BTreeSet::from_iter(listings.values().cloned());
        others.remove(&self.address);
        let check = async |address: String| self.answers_at(&address).await.then_some(address);
        let aliases = join_all(others.into_iter().map(check)).await;
        let aliases = BTreeSet::from_iter(aliases.into_iter().flatten());
        for listed in listings.values_mut().filter(|listed| aliases.contains(*listed)) {
            listed.clone_from(&self.address);
        }
        policy.count_votes(self.id, &self.address, &listings)
    }

    async fn answers_at(&self, address: &str) -> bool {
        let cluster = &self.cluster;
        let Some(own) = cluster.server(self.id) else { return false };
        let peer = Peer::new(&self.host, address, timeouts::link_silence(cluster))
            .greeted_with(ExpectServer::to(own, cluster));
        let limit = timeouts::slow_copy_position_answer(cluster);
        let answer = self.host.timeout(limit, peer.call(&Probe)).await;
        matches!(answer, Some(Ok(health)) if health.boot == self.boot)
    }

    /// Changes nothing unless the catalog still has the list of servers in which the votes were
    /// `counted`. The next check finds out how it went.
    async fn record_own_address(self: &Arc<Self>, counted: &Policy) {
        let listed = Policy::of(&*self.latest_cluster().await).addresses;
        let record = |policy: Option<Policy>| {
            let mut policy = policy?;
            if (&policy.cluster, &policy.roster) != (&counted.cluster, &counted.roster) {
                return Some(policy);
            }
            // An earlier version recorded none, and hundreds of servers need not each make a change.
            if policy.addresses.is_empty() {
                policy.addresses.clone_from(&listed);
            }
            policy.addresses.insert(self.id, self.address.clone());
            Some(policy)
        };
        let recorded = self.copy.ledger.change_policy(record).await.ok().flatten();
        if recorded.is_some_and(|policy| policy.has_at(self.id, &self.address)) {
            let event = "server_moved";
            tracing::info!(
                event,
                server = self.id.0,
                address = self.address,
                "the catalog has its address"
            );
            self.update_copy(Vec::new()).await.ok();
        }
    }

    /// Where this server's latest cluster file has the server `id`.
    pub(crate) async fn find_server(self: Arc<Self>, id: ServerId) -> Option<String> {
        Some(self.latest_cluster().await.server(id)?.address.clone())
    }
}
