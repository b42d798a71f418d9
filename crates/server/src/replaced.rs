//! Noticing that another process has taken this server's number.
//!
//! A host that was given up for dead may return, with its old folder and its old cluster file. A job
//! that has that file too would put stripes on it, where nobody else looks for them.
//!
//! So a server asks a few others where their files have it. It has been *replaced* if most of those
//! that answer name one other address, and another process answers to its number there. An address
//! alone proves nothing: the server may have been moved, or have several.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use sheaf_core::cluster::ServerConfig;
use sheaf_core::message::server::{ExpectServer, FindServer, Listing, Probe};
use sheaf_core::{Cluster, ServerId, SheafError, Status, timeouts};
use sheaf_net::Peer;

use crate::server::Server;

/// How many other servers are asked.
const ASKED: usize = 5;

impl Server {
    /// Fails if this server has been replaced. Call it before the server listens.
    pub async fn require_own_number(&self) -> Result<(), SheafError> {
        self.require_no_successor(&self.peers_to_ask(&self.cluster)).await
    }

    /// Completes once the servers in `cluster` show that this one has been replaced, as after it was
    /// paused or cut off. The process must then end.
    pub async fn until_replaced(&self, cluster: Arc<Cluster>) -> SheafError {
        let peers = self.peers_to_ask(&cluster);
        loop {
            self.host.sleep(timeouts::replacement_check(&cluster)).await;
            if let Err(error) = self.require_no_successor(&peers).await {
                return error;
            }
        }
    }

    fn peers_to_ask(&self, cluster: &Cluster) -> Vec<Peer> {
        let peer = |server: &ServerConfig| {
            Peer::new(&self.host, &server.address, timeouts::link_silence(cluster))
                .greeted_with(ExpectServer::to(server, cluster))
        };
        sample_of_others(cluster, self.id).map(peer).collect()
    }

    async fn require_no_successor(&self, peers: &[Peer]) -> Result<(), SheafError> {
        let Some(Listing { address, failure_domain }) = self.listing_elsewhere(peers).await else {
            return Ok(());
        };
        let (cluster, id) = (&self.cluster, self.id);
        let hello = ExpectServer { cluster: cluster.id.clone(), server: id, failure_domain };
        let successor =
            Peer::new(&self.host, &address, timeouts::link_silence(cluster)).greeted_with(hello);
        let limit = timeouts::replacement_check(cluster);
        match self.host.timeout(limit, successor.call(&Probe)).await {
            Some(Ok(health)) if health.boot != self.boot => Err(Status::Invalid.because(format!(
                "another server {id} runs at {address}, which is where the other servers' cluster \
                 files have it. Give every host the same file, and leave the server off that it \
                 does not list"
            ))),
            _ => Ok(()),
        }
    }

    /// Where most of the `peers` that answer have this server, unless that is where it listens.
    async fn listing_elsewhere(&self, peers: &[Peer]) -> Option<Listing> {
        let own_address = &self.cluster.server(self.id)?.address;
        let question = FindServer(self.id);
        let mut asked = FuturesUnordered::from_iter(peers.iter().map(|peer| peer.call(&question)));
        let (mut here, mut elsewhere) = (0, BTreeMap::<Listing, usize>::new());
        let count_votes = async {
            // Half cannot be outvoted, so an ordinary start does not wait for a silent server.
            while 2 * here < peers.len()
                && let Some(answer) = asked.next().await
            {
                match answer {
                    Ok(Some(listing)) if listing.address == *own_address => here += 1,
                    Ok(Some(listing)) => *elsewhere.entry(listing).or_default() += 1,
                    Ok(None) | Err(_) => {}
                }
            }
        };
        self.host.timeout(timeouts::replacement_check(&self.cluster), count_votes).await;
        let answered = here + elsewhere.values().sum::<usize>();
        elsewhere.into_iter().find(|(_, votes)| 2 * votes > answered).map(|(listing, _)| listing)
    }

    /// Where this server's latest cluster file has the server `id`.
    pub(crate) async fn find_server(self: Arc<Self>, id: ServerId) -> Option<Listing> {
        let ServerConfig { address, failure_domain, .. } =
            self.latest_cluster().await.server(id)?.clone();
        Some(Listing { address, failure_domain })
    }
}

/// They are spread over the list, since neighbours may be in a rack that has returned as a whole.
fn sample_of_others(cluster: &Cluster, id: ServerId) -> impl Iterator<Item = &ServerConfig> {
    let others = Vec::from_iter(cluster.in_service().filter(|server| server.id != id));
    let count = others.len().min(ASKED);
    (0..count).map(move |n| others[(usize::from(id.0) + n * others.len() / count) % others.len()])
}

#[cfg(test)]
mod tests {
    use sheaf_core::testing::cluster;

    use super::*;

    #[test]
    fn a_few_other_servers_from_all_over_the_list_are_asked() {
        let sample = |servers, id| {
            Vec::from_iter(sample_of_others(&cluster(servers, 0), ServerId(id)).map(|it| it.id.0))
        };
        assert!(sample(1, 0).is_empty());
        assert_eq!(sample(4, 3), [0, 1, 2]);
        assert_eq!(sample(21, 10), [11, 15, 19, 2, 6]);
    }
}
