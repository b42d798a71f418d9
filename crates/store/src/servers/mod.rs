//! The backend of storage servers: one process's links to them, and the requests that go to many of
//! them at once.

mod discard;
mod pace;
mod parity;
mod patience;
mod placing;
mod reader;
mod rebuild;
mod remote;
mod stalls;
mod streaming;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use sheaf_core::catalog_log::{LogPosition, Policy, Replication};
use sheaf_core::cluster::ServerConfig;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::Part;
use sheaf_core::message::Request;
use sheaf_core::message::server::{
    Confirm, Confirmation, CopyPosition, ExpectServer, Fence, Health, LocateCopy, MAX_BATCH,
    PartErrors, Probe, ReadBack, Replicate, Scrub, Seal, ServerError, Testify,
};
use sheaf_core::numbers::Confirmers;
use sheaf_core::placement::Placement;
use sheaf_core::quorum::{Copies, Quorums};
use sheaf_core::retry::Supply;
use sheaf_core::{AttemptId, Cluster, Epoch, ServerId, SheafError, Status, timeouts};
use sheaf_net::os::recent_shortage;
use sheaf_net::{Budget, Host, LinkError, Peer, Watched};

use self::patience::Patience;
pub use self::reader::{OthersWait, Reader};
pub use self::rebuild::{Originals, Rebuild, Rebuilt};
use self::remote::EarlySeal;
pub use self::remote::Remote;
use self::stalls::Stalls;
pub use self::writer::Writer;

/// Memory, in stripes, with which reads of six whole groups can rebuild at the same time.
const REBUILDING_STRIPES: usize = 24;

/// The storage servers of a cluster, as one process sees them.
pub struct Servers {
    host: Host,
    cluster: Arc<Cluster>,
    placement: Mutex<Placement>,
    /// The name under which this process takes locks.
    client: u64,
    /// Memory for the stripes that reads fetch only to rebuild others. To avoid deadlock, whoever
    /// holds some waits for no other budget.
    rebuilding: Budget,
    peers: BTreeMap<ServerId, Arc<Remote>>,
    /// The servers that have said that their disks have failed, and have not been well since.
    failed_disks: Mutex<BTreeSet<ServerId>>,
    stalls: Arc<Mutex<Stalls>>,
    patience: Mutex<Patience>,
    out_of_touch_refusals: AtomicU64,
}

impl Servers {
    /// The servers as seen by writer number `writer` of `writers`. Nothing is dialled yet.
    pub fn new(host: &Host, cluster: &Arc<Cluster>, writer: usize, writers: usize) -> Arc<Self> {
        let stalls = Arc::new(Mutex::new(Stalls::new(cluster)));
        let remote = |server: &ServerConfig| {
            let peer = || {
                Peer::new(host, &server.address, timeouts::link_silence(cluster))
                    .greeted_with(ExpectServer::to(server, cluster))
            };
            (server.id, Remote::new(host, cluster, server.id, &stalls, peer))
        };
        Arc::new(Self {
            host: host.clone(),
            cluster: cluster.clone(),
            placement: Mutex::new(Placement::new(cluster, writer, writers)),
            client: host.random(),
            rebuilding: Budget::new(REBUILDING_STRIPES * cluster.stripe as usize),
            peers: cluster.servers.iter().map(remote).collect(),
            failed_disks: Mutex::default(),
            stalls,
            patience: Mutex::new(Patience::new(cluster)),
            out_of_touch_refusals: AtomicU64::new(0),
        })
    }

    /// The cluster file that lists them.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The server with this id.
    pub fn peer(&self, id: ServerId) -> Result<&Remote, LinkError> {
        let unknown = || LinkError::Broken(format!("the cluster file has no server {id}"));
        self.peers.get(&id).map(Arc::as_ref).ok_or_else(unknown)
    }

    /// See [`Remote::is_down`].
    pub fn is_down(&self, id: ServerId) -> bool {
        self.peer(id).map_or(true, Remote::is_down)
    }

    /// For how long it has broken or refused connections, if it does, and so may be restarting. One that is
    /// silent or hung is not.
    pub fn away_for(&self, id: ServerId) -> Option<Duration> {
        self.peer(id).ok()?.away_for()
    }

    /// Dials those that may be restarting, so that the ones which are back no longer seem down.
    pub async fn reconnect(&self) {
        join_all(self.peers.values().map(|peer| peer.reconnect())).await;
    }

    /// The servers that are down.
    pub fn down(&self) -> BTreeSet<ServerId> {
        self.peers.keys().copied().filter(|id| self.is_down(*id)).collect()
    }

    /// How many stripes the servers have refused because they were out of touch with the catalog.
    pub fn out_of_touch_refusals(&self) -> u64 {
        self.out_of_touch_refusals.load(Relaxed)
    }

    /// Whether more failure domains than `parity` covers have a server that is down or stalled.
    pub fn are_short(&self, parity: u8) -> bool {
        self.domains(|id| self.is_out(id)) > parity.into()
    }

    fn is_out(&self, id: ServerId) -> bool {
        self.is_down(id) || self.stalls.lock().time_left(id).is_none()
    }

    /// How many failure domains have a server in service that `counts`.
    fn domains(&self, counts: impl Fn(ServerId) -> bool) -> usize {
        let servers = self.cluster.in_service().filter(|server| counts(server.id));
        let domains = servers.map(|server| server.failure_domain.as_ref().ok_or(server.id));
        domains.collect::<BTreeSet<_>>().len()
    }

    /// Asks every server how it is, in the background, for [`Self::supply`].
    pub fn probe_all(&self) {
        self.peers.values().for_each(Remote::time_a_probe);
    }

    /// What is left of the servers, by their latest answers.
    pub fn supply(&self) -> Supply {
        let is_cut_off = |id| self.peers[&id].reports_no_catalog();
        // If no server is in touch, it is the catalog that is away, and a call waits for that.
        let is_any_in_touch =
            self.cluster.in_service().any(|it| !self.is_out(it.id) && !is_cut_off(it.id));
        self.supply_without(|id| is_any_in_touch && is_cut_off(id))
    }

    /// As [`Self::supply`], for an attempt that only reads. A server needs no catalog for that.
    pub fn supply_for_reading(&self) -> Supply {
        self.supply_without(|_| false).for_reading()
    }

    /// The supply, if some servers `cannot_write` although they answer.
    fn supply_without(&self, cannot_write: impl Fn(ServerId) -> bool) -> Supply {
        let parity = usize::from(self.cluster.parity);
        let in_service = || self.cluster.in_service().map(|server| server.id);
        let is_out = |id| self.is_out(id) || self.peers[&id].reports_failed_disk();
        let is_out_or_lags = |id| is_out(id) || self.peers[&id].pace().lags();
        // If no server is quick, it may be this process that is slow.
        let is_any_quick = !in_service().all(is_out_or_lags);
        let now = self.host.now();
        let is_out_or_crawls =
            |id| is_out(id) || (is_any_quick && self.peers[&id].pace().crawls(now));
        let cannot_save_without = |is_absent: &dyn Fn(ServerId) -> bool| {
            let is_absent = |id| is_absent(id) || cannot_write(id);
            let rest = in_service().filter(|id| !is_absent(*id)).collect();
            Quorums::new(&self.cluster, self.cluster.parity).copies(&rest) < Copies::Durable
                || self.domains(|id| !is_absent(id)) <= parity
        };
        if !in_service().any(|id| is_out_or_lags(id) || cannot_write(id)) {
            Supply::Enough
        } else if cannot_save_without(&is_out) {
            Supply::TooFew
        } else if cannot_save_without(&is_out_or_crawls) {
            Supply::Crawling
        } else if self.domains(is_out_or_crawls) > parity {
            Supply::Short
        } else if is_any_quick && cannot_save_without(&is_out_or_lags) {
            Supply::Lagging
        } else {
            Supply::Enough
        }
    }

    /// If `error` says that something is unavailable, adds what this process knows of the cause: why the first
    /// server is down, and that it has lacked descriptors. To its peers, that lack looks like a cut link.
    pub fn explain(&self, mut error: SheafError) -> SheafError {
        if error.status != Status::Unavailable {
            return error;
        }
        if let Some((id, why)) = self.peers.iter().find_map(|(id, it)| Some((id, it.last_error()?)))
        {
            error = error.status.because(format!("{error} (server {id} is down: {why})"));
        }
        match recent_shortage().filter(|advice| !error.message.contains(advice)) {
            Some(advice) => error.status.because(format!("{error} (Sheaf was {advice})")),
            None => error,
        }
    }

    /// Whether some address has another server than the cluster file says.
    pub fn any_misidentified(&self) -> bool {
        self.peers.values().any(|peer| matches!(peer.last_error(), Some(LinkError::WrongPeer(_))))
    }

    /// Asks every server, and gives each reply to `is_enough` until that says so, or all have
    /// answered or failed. Those that were down are not waited for once a majority has answered.
    /// Stragglers still get the request, even if this is dropped.
    async fn ask_all<R: Request>(
        &self,
        request: R,
        mut is_enough: impl FnMut(ServerId, R::Reply) -> bool,
    ) {
        let (request, down) = (Arc::new(request), self.down());
        let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
        for (&id, peer) in &self.peers {
            let (peer, request, sender) = (peer.clone(), request.clone(), sender.clone());
            self.host
                .task(async move { sender.send((id, peer.call(&*request).await)).ok() })
                .detach();
        }
        drop(sender);
        let (mut answered, mut awaited) = (0, self.peers.len() - down.len());
        while (awaited > 0 || answered <= self.peers.len() / 2)
            && let Some((id, reply)) = replies.recv().await
        {
            awaited -= usize::from(!down.contains(&id));
            answered += usize::from(reply.is_ok());
            if reply.is_ok_and(|reply| is_enough(id, reply)) {
                return;
            }
        }
    }

    /// How each server is, of those that answer.
    pub async fn health(&self) -> BTreeMap<ServerId, Health> {
        let mut healths = BTreeMap::new();
        let note = |id, health: Health| {
            self.peers[&id].note_stall(&health);
            self.note_disk(id, health.disk_failure.is_some());
            healths.insert(id, health);
            false
        };
        self.ask_all(Probe, note).await;
        healths
    }

    /// Has each server [`Testify`], until an answer `is_enough` or all that can have answered.
    pub async fn hear_witnesses(&self, mut is_enough: impl FnMut(ServerId, Health) -> bool) {
        self.ask_all(Testify, |id, health| health.is_some_and(|health| is_enough(id, health)))
            .await;
    }

    fn note_disk(&self, server: ServerId, has_failed: bool) {
        let mut failed = self.failed_disks.lock();
        match has_failed {
            true => failed.insert(server),
            false => failed.remove(&server),
        };
    }

    /// How far the copies of the catalog have come, on the servers that answer within `limit`.
    pub async fn copy_positions(&self, limit: Duration) -> BTreeMap<ServerId, CopyPosition> {
        let mut positions = BTreeMap::new();
        let note = |id, answer: Result<CopyPosition, ServerError>| {
            positions.extend(answer.map(|position| (id, position)));
            false
        };
        self.host.timeout(limit, self.ask_all(LocateCopy, note)).await;
        positions
    }

    /// Has the servers copy the catalog, until it is durable or all that can have. Once `limit` has
    /// passed, the `needed` copies will do. They are counted by the catalog's `policy`, and the
    /// servers that are `given_up` count as having them.
    pub async fn replicate(
        &self,
        request: Replicate,
        policy: &Policy,
        given_up: &BTreeSet<ServerId>,
        needed: Copies,
        limit: Duration,
    ) -> Replication {
        let quorums = policy.quorums();
        let mut holders = given_up.clone();
        let copies = Watched::new(Copies::Few);
        let (asked, mut further) = (request.position, Vec::new());
        let note = |server, reply: Result<LogPosition, ServerError>| {
            self.note_disk(server, matches!(reply, Err(ServerError::DiskFailed(_))));
            if let Ok(reached) = reply {
                further.extend((reached != asked).then_some((server, reached)));
                holders.insert(server);
                copies.update(|copies| *copies = quorums.copies(&holders));
            }
            copies.read(|copies| *copies == Copies::Durable)
        };
        let enough = self.host.sleep(limit).then(|()| copies.wait_until(|now| *now >= needed));
        tokio::select! {
            biased;
            () = self.ask_all(request, note) => {}
            () = enough => {}
        }
        let copies = copies.read(|copies| *copies);
        let behind = quorums
            .servers()
            .into_iter()
            .filter(|id| copies < Copies::Quorum && !holders.contains(id) && !self.is_down(*id));
        let position = async |id| {
            Some((id, self.host.timeout(limit / 2, self.ask(id, Probe)).await??.position))
        };
        let positions: Vec<_> = behind.map(position).collect();
        let others = join_all(positions).await.into_iter().flatten().chain(further).collect();
        let moved = self.cluster.servers.iter().filter(|it| !policy.has_at(it.id, &it.address));
        Replication { copies, holders, others, elsewhere: moved.map(|it| it.id).collect() }
    }

    /// Whether enough servers are up to make a change of the catalog durable. They are asked only
    /// if too many seem to be down.
    pub async fn can_replicate(&self, policy: &Policy) -> bool {
        let quorums = policy.quorums();
        let are_enough = || {
            let failed = self.failed_disks.lock().clone();
            let up = quorums
                .servers()
                .into_iter()
                .filter(|id| !self.is_down(*id) && !failed.contains(id));
            quorums.copies(&up.collect()) == Copies::Durable
        };
        if !are_enough() {
            self.health().await;
        }
        are_enough()
    }

    /// Tells the servers of a fence that the catalog already has. When this returns, each has
    /// heard, or can no longer trust what it read in the catalog before.
    pub async fn fence(&self, attempt: AttemptId, epochs: BTreeSet<Epoch>) {
        let fence = Fence { attempt, epochs };
        // No error shows that a server has stopped: one whose connections are reset or refused may still take writes.
        let told = join_all(self.peers.values().map(|peer| peer.call_until_answered(&fence)));
        self.host.timeout(timeouts::fence_lease(&self.cluster), told).await;
    }

    /// Makes `parts` durable. Returns the parts for which that failed.
    pub async fn seal(&self, parts: impl Iterator<Item = Part>) -> UnconfirmedParts {
        self.seal_after(parts, Duration::ZERO).await
    }

    /// As [`Self::seal`], for a save that has `spent` so long. See [`timeouts::commit_deadline_ticks`].
    pub async fn seal_after(
        &self,
        parts: impl Iterator<Item = Part>,
        spent: Duration,
    ) -> UnconfirmedParts {
        self.check(parts, Seal, |_, errors| errors, spent).await
    }

    /// See [`Remote::seal_early`]. The `parts` are those of one object.
    async fn seal_early(&self, parts: &[Part]) -> Vec<(Part, EarlySeal)> {
        let seal = |&part: &Part| {
            let outcome = self.peers.get(&part.server)?.seal_early(part);
            Some(outcome.map(move |outcome| (part, outcome)))
        };
        join_all(Vec::from_iter(parts.iter().filter_map(seal))).await
    }

    /// Has each server confirm afresh that it holds its `parts`. Returns the parts for which that failed.
    pub async fn confirm(&self, parts: impl Iterator<Item = Part>) -> UnconfirmedParts {
        self.confirm_after(parts, Duration::ZERO).await.0
    }

    /// As [`Self::confirm`], for a save that has `spent` so long. Also says who has answered.
    pub async fn confirm_after(
        &self,
        parts: impl Iterator<Item = Part>,
        spent: Duration,
    ) -> (UnconfirmedParts, Confirmers) {
        let confirmers = Mutex::new(Confirmers::new());
        let note = |server, Confirmation { identity, refused }| {
            confirmers.lock().insert((server, identity));
            refused
        };
        let unconfirmed = self.check(parts, Confirm, note, spent).await;
        (unconfirmed, confirmers.into_inner())
    }

    /// Has each server read its `parts` against their checksums, and returns those that fail.
    pub async fn scrub(&self, parts: impl Iterator<Item = Part>) -> UnconfirmedParts {
        let scrub = |parts: Vec<Part>| Scrub(parts.iter().map(|part| part.object).collect());
        self.check(parts, scrub, |_, errors| errors, Duration::ZERO).await
    }

    /// As [`Self::scrub`], without the stripes that have been read for `attempt` already.
    pub async fn read_back(
        &self,
        attempt: AttemptId,
        parts: impl Iterator<Item = Part>,
    ) -> UnconfirmedParts {
        let objects_of = |parts: Vec<Part>| parts.iter().map(|part| part.object).collect();
        let request = |parts| ReadBack { attempt, objects: objects_of(parts) };
        self.check(parts, request, |_, errors| errors, Duration::ZERO).await
    }

    /// Sends each server a `request` about its `parts`, and gives those that it does not confirm.
    async fn check<R: Request>(
        &self,
        parts: impl Iterator<Item = Part>,
        request: impl Fn(Vec<Part>) -> R,
        errors_in: impl Fn(ServerId, R::Reply) -> PartErrors,
        spent: Duration,
    ) -> UnconfirmedParts {
        let ask = |(server, parts)| self.check_on(server, parts, &request, &errors_in, spent);
        let asked: Vec<_> = by_server(parts).into_iter().map(ask).collect();
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Sends one batch at a time, so that neither the server's memory nor a request's deadline
    /// limits the number of parts.
    async fn check_on<R: Request>(
        &self,
        server: ServerId,
        parts: Vec<Part>,
        request: &impl Fn(Vec<Part>) -> R,
        errors_in: &impl Fn(ServerId, R::Reply) -> PartErrors,
        spent: Duration,
    ) -> UnconfirmedParts {
        let deadline_ticks = timeouts::commit_deadline_ticks::<R>(&self.cluster, spent);
        let mut unconfirmed = UnconfirmedParts::new();
        for batch in parts.chunks(MAX_BATCH) {
            let answer = self.ask_within(server, request(batch.to_vec()), deadline_ticks).await;
            let answer = answer.map(|reply| errors_in(server, reply));
            unconfirmed.extend(self.unconfirmed_of(server, batch, answer));
        }
        unconfirmed
    }

    /// The parts of `batch` that the server's `answer` does not confirm.
    fn unconfirmed_of(
        &self,
        server: ServerId,
        batch: &[Part],
        answer: Option<PartErrors>,
    ) -> UnconfirmedParts {
        match answer {
            Some(PartErrors(errors)) => {
                let is_failure = |why: &ServerError| matches!(why, ServerError::DiskFailed(_));
                self.note_disk(server, errors.iter().any(|(_, why)| is_failure(why)));
                errors.into_iter().map(|(object, why)| ((server, object), Some(why))).collect()
            }
            None => batch.iter().map(|part| ((server, part.object), None)).collect(),
        }
    }

    /// Asks a server that is not known to be down. A link that was left over from before the
    /// server restarted says nothing about it now, so a broken one gets a second try.
    pub async fn ask<R: Request>(&self, server: ServerId, request: R) -> Option<R::Reply> {
        self.ask_within(server, request, timeouts::request_deadline_ticks::<R>()).await
    }

    async fn ask_within<R: Request>(
        &self,
        server: ServerId,
        request: R,
        deadline_ticks: u32,
    ) -> Option<R::Reply> {
        let peer = self.peer(server).ok()?;
        peer.reconnect().await;
        if peer.is_down() {
            tracing::debug!(%server, why = ?peer.last_error(), "a request is not sent");
            return None;
        }
        let reply = match peer.call_within(&request, deadline_ticks).await {
            Err(LinkError::Broken(_)) => peer.call_within(&request, deadline_ticks).await,
            reply => reply,
        };
        reply.inspect_err(|why| tracing::debug!(%server, "a request has no answer: {why}")).ok()
    }
}

fn by_server(parts: impl Iterator<Item = Part>) -> BTreeMap<ServerId, Vec<Part>> {
    let mut held = BTreeMap::<_, Vec<_>>::new();
    parts.for_each(|part| held.entry(part.server).or_default().push(part));
    held
}
