//! One process's links to all the servers, and the questions that go to all of them at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sheaf_core::cluster::Server;
use sheaf_core::image::Part;
use sheaf_core::message::Request;
use sheaf_core::message::server::{
    Confirm, Fence, Health, MAX_BATCH, Probe, Refusal, Refused, Scrub, Seal, Witness,
};
use sheaf_core::placement::Placement;
use sheaf_core::{AttemptId, Cluster, Commits, Epoch, Failure, ObjectId, ServerId, Status};
use sheaf_net::{Budget, Host, LinkError, Peer};

use crate::Remote;
use crate::stalls::Stalls;

/// Enough to rebuild in six whole groups at a time.
const REBUILDING_STRIPES: usize = 24;

/// Parts that were not vouched for, with the server's reason if it answered at all.
pub type Lacking = BTreeMap<(ServerId, ObjectId), Option<Refusal>>;

/// The storage servers of a cluster, as one process sees them.
pub struct Servers {
    pub(crate) host: Host,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) placement: Mutex<Placement>,
    /// The name under which this process takes locks.
    pub(crate) client: u64,
    /// Room for the stripes that reads fetch only to rebuild others. It is taken after any other.
    pub(crate) rebuilding: Budget,
    peers: BTreeMap<ServerId, Arc<Remote>>,
    witnessed: AtomicU64,
}

impl Servers {
    /// The servers as seen by writer number `writer` of `writers`. Nothing is dialled yet.
    pub fn new(host: &Host, cluster: &Arc<Cluster>, writer: usize, writers: usize) -> Arc<Self> {
        let stalls = Arc::new(Mutex::new(Stalls::new(cluster)));
        let remote = |server: &Server| {
            let peer = || Peer::new(host, &server.address, cluster.suspicion());
            (server.id, Remote::new(host, cluster, server.id, &stalls, peer))
        };
        Arc::new(Self {
            host: host.clone(),
            cluster: cluster.clone(),
            placement: Mutex::new(Placement::new(cluster, writer, writers)),
            client: host.random(),
            rebuilding: Budget::new(REBUILDING_STRIPES * cluster.stripe as usize),
            peers: cluster.servers.iter().map(remote).collect(),
            witnessed: AtomicU64::new(0),
        })
    }

    /// One of them.
    pub fn peer(&self, id: ServerId) -> Result<&Remote, LinkError> {
        let unknown = || LinkError::Broken(format!("the cluster file has no server {id}"));
        self.peers.get(&id).map(Arc::as_ref).ok_or_else(unknown)
    }

    /// See [`Remote::is_down`].
    pub fn is_down(&self, id: ServerId) -> bool {
        self.peer(id).map_or(true, Remote::is_down)
    }

    /// All those that are down.
    pub fn down(&self) -> BTreeSet<ServerId> {
        self.peers.keys().copied().filter(|id| self.is_down(*id)).collect()
    }

    /// Adds to a failure for want of servers what is wrong with the first that is down.
    pub fn explain(&self, failure: Failure) -> Failure {
        match self.peers.iter().find_map(|(id, peer)| Some((id, peer.complaint()?))) {
            Some((id, why)) if failure.status == Status::Unavailable => {
                failure.status.because(format!("{failure} (server {id} is down: {why})"))
            }
            _ => failure,
        }
    }

    /// Asks every server, until `enough` have answered or all have answered or failed. Those that
    /// were down are not waited for once a majority has answered. Stragglers still get the request.
    async fn ask_all<R: Request>(
        &self,
        request: R,
        enough: usize,
        accept: impl Fn(&R::Reply) -> bool,
    ) -> BTreeMap<ServerId, R::Reply> {
        let (request, down) = (Arc::new(request), self.down());
        let ask = |(&id, peer): (&ServerId, &Arc<Remote>)| {
            let (peer, request) = (peer.clone(), request.clone());
            self.host.task(async move { (id, peer.call(&*request).await) })
        };
        let mut asked: FuturesUnordered<_> = self.peers.iter().map(ask).collect();
        let (mut replies, mut awaited) = (BTreeMap::new(), self.peers.len() - down.len());
        while replies.len() < enough
            && (awaited > 0 || replies.len() <= self.peers.len() / 2)
            && let Some((id, reply)) = asked.next().await
        {
            awaited -= usize::from(!down.contains(&id));
            replies.extend(reply.ok().filter(&accept).map(|reply| (id, reply)));
        }
        asked.into_iter().for_each(|straggler| straggler.detach());
        replies
    }

    /// Any two sets of this many servers share two, so one may have lost its disk.
    fn quorum(&self) -> usize {
        self.peers.len().div_ceil(2) + 1
    }

    async fn probe(&self, enough: usize) -> BTreeMap<ServerId, Health> {
        // Each answer counts as it comes, in case the caller cannot wait for the rest.
        let note = |health: &Health| {
            self.witnessed.fetch_max(health.commits.0, Relaxed);
            true
        };
        self.ask_all(Probe, enough, note).await
    }

    /// How each server is, of those that answer.
    pub async fn health(&self) -> BTreeMap<ServerId, Health> {
        let healths = self.probe(usize::MAX).await;
        healths.iter().for_each(|(id, health)| self.peers[id].note_stall(health.disk_stall));
        healths
    }

    /// Asks a quorum how far the catalog is known to have come.
    pub async fn roll_call(&self) -> Commits {
        self.probe(self.quorum()).await;
        self.witnessed()
    }

    /// The furthest that any server has said.
    pub fn witnessed(&self) -> Commits {
        Commits(self.witnessed.load(Relaxed))
    }

    /// Has a quorum, or all that can be reached, remember how far the catalog has come.
    pub async fn witness(&self, commits: Commits, decided: Option<AttemptId>) {
        let remembered = self.ask_all(Witness { commits, decided }, self.quorum(), Result::is_ok);
        self.host.timeout(self.cluster.suspicion(), remembered).await;
    }

    /// Tells the servers of a fence that the catalog already has. When this returns, each has
    /// heard, or has stopped, or can no longer trust what it read in the catalog before.
    pub async fn fence(&self, attempt: AttemptId, epochs: BTreeSet<Epoch>) {
        let fence = Fence { attempt, epochs };
        let told = join_all(self.peers.values().map(|peer| peer.call(&fence)));
        self.host.timeout(self.cluster.fence_lease(), told).await;
    }

    /// Makes `parts` durable, but for those that it returns.
    pub async fn seal(&self, parts: impl Iterator<Item = Part>) -> Lacking {
        self.vouch(parts, Seal).await
    }

    /// Has each server confirm afresh that it holds its `parts`, but for those that it returns.
    pub async fn confirm(&self, parts: impl Iterator<Item = Part>) -> Lacking {
        self.vouch(parts, Confirm).await
    }

    /// Has each server read its `parts` against their checksums, and returns those that fail.
    pub async fn scrub(&self, parts: impl Iterator<Item = Part>) -> Lacking {
        let scrub = |parts: Vec<Part>| Scrub(parts.iter().map(|part| part.object).collect());
        self.vouch(parts, scrub).await
    }

    async fn vouch<R: Request<Reply = Refused>>(
        &self,
        parts: impl Iterator<Item = Part>,
        request: impl Fn(Vec<Part>) -> R,
    ) -> Lacking {
        let mut held = BTreeMap::<ServerId, Vec<Part>>::new();
        parts.for_each(|part| held.entry(part.server).or_default().push(part));
        // One batch at a time, so that neither a server's memory nor a deadline limits the parts.
        let request = &request;
        let ask = |(server, parts): (ServerId, Vec<Part>)| async move {
            let mut lacking = Lacking::new();
            for batch in parts.chunks(MAX_BATCH) {
                lacking.extend(self.vouch_for_batch(server, batch, request(batch.to_vec())).await);
            }
            lacking
        };
        let asked: Vec<_> = held.into_iter().map(ask).collect();
        join_all(asked).await.into_iter().flatten().collect()
    }

    async fn vouch_for_batch<R: Request<Reply = Refused>>(
        &self,
        server: ServerId,
        batch: &[Part],
        request: R,
    ) -> Lacking {
        match self.ask(server, request).await {
            Some(Refused(refused)) => {
                refused.into_iter().map(|(object, why)| ((server, object), Some(why))).collect()
            }
            None => batch.iter().map(|part| ((server, part.object), None)).collect(),
        }
    }

    /// Asks a server that is not known to be down. A link that was left over from before the
    /// server restarted says nothing about it now, so a broken one gets a second try.
    pub async fn ask<R: Request>(&self, server: ServerId, request: R) -> Option<R::Reply> {
        let peer = self.peer(server).ok().filter(|peer| !peer.is_down())?;
        match peer.call(&request).await {
            Err(LinkError::Broken(_)) => peer.call(&request).await.ok(),
            reply => reply.ok(),
        }
    }
}
