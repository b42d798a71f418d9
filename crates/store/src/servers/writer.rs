//! Writing to servers: bytes become stripes with parity.
//!
//! Every stripe is placed by itself, written once from its start, and never touched again.
//! [`Placing`] sees to it that a stripe that is late or refused goes to another server.

use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sheaf_core::durable::BootsOfPart;
use sheaf_core::extents::Extents;
use sheaf_core::hedge::{AfterRefusal, OutOfTouch, RefusedStripe};
use sheaf_core::image::{Blob, Group, Part, Stripe};
use sheaf_core::message::server::{ServerError, Stored, Write};
use sheaf_core::placement::Ticket;
use sheaf_core::quorum::{Copies, Quorums};
use sheaf_core::roster::Roster;
use sheaf_core::{ObjectId, ServerId, SheafError, Status, timeouts};
use sheaf_net::{Bulk, LinkError};

use super::Servers;
use super::parity::{ChecksummedStripe, Shape};
use super::placing::Placing;
use super::remote::EarlySeal;
use crate::{Progress, SegmentWriter, Untaken};

/// What came of one request to write.
type Answer = Result<Result<Stored, ServerError>, LinkError>;

/// What one server has been sent of the object.
#[derive(Default)]
struct Sent {
    slots: u32,
    bytes: u64,
    boots: BootsOfPart,
    /// The lasting error that it has answered with, if any. It is then sent nothing more.
    error: Option<ServerError>,
    /// The bytes that it had stored when it was last [tried again](Writer::try_slow_servers_again).
    bytes_at_last_retry: u64,
}

impl Sent {
    fn note_stored(&mut self, bytes: u64, stored: Stored) {
        self.bytes += bytes;
        self.boots.note(stored);
    }
}

/// Writes one object, spread over the servers.
pub struct Writer {
    servers: Arc<Servers>,
    object: ObjectId,
    avoid: BTreeSet<ServerId>,
    fallback: BTreeSet<ServerId>,
    needs_fallback: AtomicBool,
    parity: u8,
    shared_domains: Roster,
    may_narrow: bool,
    groups_at_once: usize,
    sent: Mutex<BTreeMap<ServerId, Sent>>,
    out_of_touch: Mutex<OutOfTouch>,
    traffic: AtomicU64,
    progress: Progress,
}

impl Writer {
    /// A writer of `object`, which must be a new name, that uses none of the servers to `avoid`.
    pub fn new(servers: &Arc<Servers>, object: ObjectId, avoid: BTreeSet<ServerId>) -> Self {
        Self {
            servers: servers.clone(),
            object,
            avoid,
            fallback: BTreeSet::new(),
            needs_fallback: AtomicBool::new(false),
            parity: servers.cluster.parity,
            shared_domains: Roster::default(),
            may_narrow: true,
            groups_at_once: 1,
            sent: Mutex::default(),
            out_of_touch: Mutex::new(OutOfTouch::new(&servers.cluster)),
            traffic: AtomicU64::new(0),
            progress: Progress::default(),
        }
    }

    /// Lets it try these servers, although they are to be avoided, once too few others are left. In a
    /// rolling restart, the server that was down when the task began is back by then.
    pub fn falling_back_on(self, fallback: BTreeSet<ServerId>) -> Self {
        Self { fallback, ..self }
    }

    /// Gives every group this many parity stripes, whatever the cluster file says.
    pub fn with_parity(self, parity: u8) -> Self {
        Self { parity, ..self }
    }

    /// Keeps a group's stripes apart by these failure domains too, whatever the cluster file says.
    pub fn with_domains(self, shared_domains: Roster) -> Self {
        Self { shared_domains, ..self }
    }

    /// Says whether it may make narrower groups because servers are full, or must fail instead.
    pub fn narrowing(self, may_narrow: bool) -> Self {
        Self { may_narrow, ..self }
    }

    /// Tells `progress` of each stripe that is stored.
    pub fn reporting_to(self, progress: Progress) -> Self {
        Self { progress, ..self }
    }

    /// Writes this many groups of a long blob side by side. Each takes memory for its parity.
    pub fn with_groups_at_once(self, groups_at_once: usize) -> Self {
        Self { groups_at_once, ..self }
    }

    /// Stores `bytes`, in groups as wide as the servers that are up allow.
    pub(super) async fn put_groups(&self, mut bytes: Bytes) -> Result<Vec<Group>, SheafError> {
        let (cluster, mut groups) = (&self.servers.cluster, Vec::new());

        // Each failure rules a server out, so this is enough unless servers keep coming back.
        let mut tries = 2 * cluster.servers.len();
        while !bytes.is_empty() {
            let width = self.width().await;
            let is_narrow = width < cluster.width_with(self.parity);
            if width == 0
                || tries == 0
                || (is_narrow && !self.may_narrow && self.full_servers() > 0)
                || (is_narrow && self.out_of_touch.lock().shuns_most(self.servers.host.now()))
            {
                return Err(self.too_few_servers());
            }
            let chunks = bytes.chunks(self.group_bytes(width)).take(self.groups_at_once);
            let puts = Vec::from_iter(chunks.map(|it| self.put_group(bytes.slice_ref(it), width)));
            for group in try_join_all(puts).await? {
                // Those after a group that has failed are written again, since it may become narrower.
                let Some(group) = group else {
                    tries = tries - 1 + self.try_slow_servers_again();
                    break;
                };
                bytes = bytes.slice(group.length as usize..);
                groups.push(group);
            }
        }
        Ok(groups)
    }

    /// A slow server's lease on the fences runs out now and then, and it refuses a stripe. If no group can
    /// do without it, it is tried again as long as it stores something in between. Says how many are.
    fn try_slow_servers_again(&self) -> usize {
        let now = self.servers.host.now();
        let smallest_group = usize::from(self.parity) + 1;
        let has_group = self.choose(smallest_group, &[]).len() == smallest_group;
        if has_group && !self.out_of_touch.lock().shuns_most(now) {
            return 0;
        }
        let mut count = 0;
        for (&server, sent) in self.sent.lock().iter_mut() {
            let mut out_of_touch = self.out_of_touch.lock();
            if out_of_touch.shuns(server, now) && sent.bytes > sent.bytes_at_last_retry {
                out_of_touch.forgive(server);
                sent.bytes_at_last_retry = sent.bytes;
                count += 1;
            }
        }
        count
    }

    pub(super) fn servers(&self) -> &Servers {
        &self.servers
    }

    /// The data stripes of a group while all servers are up.
    pub(super) fn full_width(&self) -> usize {
        self.servers.cluster.width_with(self.parity)
    }

    /// The most data stripes that a group can have just now. Before this gives zero, it waits
    /// a little for servers that are down to be dialled again.
    async fn width(&self) -> usize {
        const CHECKS: u32 = 8;
        let Servers { host, cluster, .. } = &*self.servers;
        let (full, parity) = (cluster.width_with(self.parity), usize::from(self.parity));
        for _ in 0..CHECKS {
            match self.choose(full + parity, &[]).len().saturating_sub(parity) {
                0 if !self.fallback.is_empty() && !self.needs_fallback.swap(true, Relaxed) => {}
                0 if !self.servers.down().is_empty() => {
                    host.sleep(timeouts::too_few_servers(cluster) / CHECKS).await
                }
                width => return width,
            }
        }
        0
    }

    /// The most data in a group of this `width`.
    pub(super) fn group_bytes(&self, width: usize) -> usize {
        width * self.servers.cluster.stripe as usize
    }

    /// The shape of a group of so many `bytes`. Little data gets fewer stripes rather than tiny ones.
    pub(super) fn shape_of(&self, bytes: usize, width: usize) -> Shape {
        let stripe = self.servers.cluster.stripe as usize;
        let width = width.min(bytes.div_ceil(stripe / 16));
        let page = if width > 1 { (stripe / 256).max(2) } else { 2 };
        let length = bytes.div_ceil(width).next_multiple_of(page);
        Shape { width: bytes.div_ceil(length), parity: self.parity.into(), length }
    }

    /// Stores one group, unless too few servers take its stripes.
    async fn put_group(&self, data: Bytes, width: usize) -> Result<Option<Group>, SheafError> {
        let shape = self.shape_of(data.len(), width);
        let stripes = data.chunks(shape.length).map(|chunk| data.slice_ref(chunk)).collect();
        let placed = self.place(&shape.complete(stripes)?, Vec::new()).await?;
        Ok(placed.map(|stripes| shape.group(data.len(), stripes)))
    }

    /// Writes `stripes`, each to a failure domain of its own that none of `beside` is in.
    /// Gives `None` if there are too few of those.
    pub(super) async fn place(
        &self,
        stripes: &[ChecksummedStripe],
        beside: Vec<ServerId>,
    ) -> Result<Option<Vec<Stripe>>, SheafError> {
        let mut placing = Placing::new(self, stripes.len(), beside);
        placing.stripes = stripes.iter().map(|stripe| Some((stripe.clone(), None))).collect();
        placing.run().await
    }

    /// Up to `count` servers that can take a stripe, in failure domains that none of `beside` is in.
    pub(super) fn choose(&self, count: usize, beside: &[ServerId]) -> Vec<ServerId> {
        let now = self.servers.host.now();
        let sent = self.sent.lock();
        let out_of_touch = self.out_of_touch.lock();
        let usable = |server| {
            let is_fallback = self.needs_fallback.load(Relaxed) && self.fallback.contains(&server);
            (is_fallback || !self.avoid.contains(&server))
                && sent.get(&server).is_none_or(|sent| sent.error.is_none())
                && !out_of_touch.shuns(server, now)
                && !self.servers.is_down(server)
        };
        let placement = self.servers.placement.lock();
        // All that the object has on a server that has lost some of it must be moved later.
        let has_restarted =
            |server| sent.get(&server).is_some_and(|sent| sent.boots.has_lost_writes());
        let is_quiet = |server| self.servers.peer(server).is_ok_and(|peer| peer.is_quiet(now));
        let is_in_doubt = |server| is_quiet(server) || out_of_touch.doubts(server, now);
        let preferred = |server| usable(server) && !has_restarted(server) && !is_in_doubt(server);
        let chosen = placement.choose_by(&self.shared_domains, count, beside, preferred, now);
        if chosen.len() == count {
            return chosen;
        }
        placement.choose_by(&self.shared_domains, count, beside, usable, now)
    }

    /// Writes one stripe. Gives `None` if it has to go to another server.
    pub(super) fn write(
        &self,
        server: ServerId,
        ChecksummedStripe { bytes, checksum }: ChecksummedStripe,
    ) -> impl Future<Output = Result<Option<Stripe>, SheafError>> {
        let slot = self.note(server, |sent| {
            sent.slots += 1;
            sent.slots - 1
        });
        let mut timed = TimedWrite::start(&self.servers, server);
        self.traffic.fetch_add(bytes.len() as u64, Relaxed);
        async move {
            let (object, length) = (self.object, bytes.len() as u64);
            let stripe = Stripe { server, object, slot, checksum };
            let offset = u64::from(slot) * self.servers.cluster.stripe;
            let request = Write { object, offset, client: self.servers.client };
            match self.send(server, &request, bytes, checksum).await? {
                Ok(Ok(stored)) => {
                    self.out_of_touch.lock().stored(server);
                    timed.note_answer();
                    self.servers.peer(server).inspect(|peer| peer.note_boot(stored.boot)).ok();
                    self.note(server, |sent| sent.note_stored(length, stored));
                    self.progress.note_stored(length);
                    return Ok(Some(stripe));
                }
                Ok(Err(ServerError::Fenced)) => {
                    self.note(server, |sent| sent.error = Some(ServerError::Fenced));
                    if self.is_fenced() {
                        let why = format!("server {server} has fenced {object}");
                        return Err(Status::Unavailable.because(why));
                    }
                }
                Ok(Err(error)) => {
                    let (event, reason) = ("stripe_error", &error);
                    tracing::warn!(event, server = server.0, %reason, "a stripe was refused");
                    if error == ServerError::OutOfTouch {
                        self.servers.out_of_touch_refusals.fetch_add(1, Relaxed);
                    } else {
                        self.note(server, |sent| sent.error = Some(error));
                    }
                }
                Err(error) => tracing::debug!("server {server} did not take a stripe: {error}"),
            }
            Ok(None)
        }
    }

    /// Sends a stripe to `server`, and again for as long as it may be the catalog that is away. Fails if that lasts.
    async fn send(
        &self,
        server: ServerId,
        request: &Write,
        bytes: Bytes,
        checksum: u32,
    ) -> Result<Answer, SheafError> {
        let Servers { host, cluster, .. } = &*self.servers;
        let send_once = || {
            let parts = vec![bytes.clone()];
            let bulk = Bulk { parts, checksum: Some(checksum), ..Bulk::default() };
            async move { self.servers.peer(server)?.write(request, bulk).await }
        };
        let is_out_of_touch = |answer: &Answer| matches!(answer, Ok(Err(ServerError::OutOfTouch)));
        let mut answer = send_once().await;
        if !is_out_of_touch(&answer) {
            return Ok(answer);
        }
        let stripe = Mutex::new(RefusedStripe { since: host.now(), other_in_touch: None });
        let ask_others = async {
            while !self.is_another_in_touch(server, request).await {
                host.sleep(timeouts::server_reconnect(cluster)).await;
            }
            stripe.lock().other_in_touch = Some(host.now());
            pending().await
        };
        let send_again = async {
            while is_out_of_touch(&answer) {
                let next = self.out_of_touch.lock().refused(server, *stripe.lock(), host.now());
                match next {
                    // A server that has yet to claim its number refuses at once.
                    AfterRefusal::SendAgain => {
                        host.sleep(timeouts::server_reconnect(cluster)).await
                    }
                    AfterRefusal::GoElsewhere => {
                        // The group may now be given up. Its other stripes' refusals must come in first, or
                        // each try would find only one of the servers that are cut off.
                        host.sleep(timeouts::server_reconnect(cluster)).await;
                        break;
                    }
                    AfterRefusal::Fail => {
                        self.servers.out_of_touch_refusals.fetch_add(1, Relaxed);
                        let why = "too few storage servers can take writes: they are out of touch with the catalog";
                        return Err(Status::Unavailable.because(why));
                    }
                }
                answer = send_once().await;
            }
            Ok(answer)
        };
        // Boxed, so that only a stripe that is refused pays for the size of this.
        Box::pin(async {
            tokio::select! {
                biased;
                never = ask_others => never,
                answer = send_again => answer,
            }
        })
        .await
    }

    /// Whether a server outside the failure domain of `refuser` would take its `request`. They are sent no bytes.
    async fn is_another_in_touch(&self, refuser: ServerId, request: &Write) -> bool {
        let others = self.choose(self.full_width() + usize::from(self.parity), &[refuser]);
        let mut answers = FuturesUnordered::new();
        for server in others {
            answers.extend(self.servers.peer(server).map(|peer| peer.call(request)));
        }
        answers.any(|answer| ready(matches!(answer, Ok(Ok(_))))).await
    }

    fn note<T>(&self, server: ServerId, change: impl FnOnce(&mut Sent) -> T) -> T {
        change(self.sent.lock().entry(server).or_default())
    }

    /// How many servers have refused a stripe for lack of space.
    fn full_servers(&self) -> usize {
        self.servers_with(&ServerError::NoSpace)
    }

    /// Servers that follow a replaced catalog take every attempt for fenced. So they are only left out,
    /// until the others could not commit the save anyway.
    fn is_fenced(&self) -> bool {
        let quorums = Quorums::new(&self.servers.cluster, self.parity);
        let has_fenced = |sent: &Sent| sent.error == Some(ServerError::Fenced);
        let rest = quorums.servers().filter(|id| !self.sent.lock().get(id).is_some_and(has_fenced));
        self.servers_with(&ServerError::Fenced) > self.parity.into()
            && quorums.copies(&rest.collect()) < Copies::Durable
    }

    fn servers_with(&self, error: &ServerError) -> usize {
        self.sent.lock().values().filter(|sent| sent.error.as_ref() == Some(error)).count()
    }

    fn too_few_servers(&self) -> SheafError {
        let full = self.full_servers();
        let (all, needed) = (self.servers.cluster.servers.len(), self.parity + 1);
        let message = format!(
            "too few storage servers can take writes: {needed} failure domains are needed, and of \
             {all} servers {} are down and {full} are full",
            self.servers.down().union(&self.avoid).count()
        );
        match full {
            0 => Status::Unavailable.because(message),
            _ => Status::NoSpace.because(format!("{message}. {}", ServerError::HOW_TO_FREE_SPACE)),
        }
    }
}

#[async_trait]
impl SegmentWriter for Writer {
    fn object(&self) -> ObjectId {
        self.object
    }

    async fn put(&self, bytes: Bytes) -> Result<Blob, SheafError> {
        self.put_groups(bytes).await.map(Blob::Groups)
    }

    async fn put_untaken(&self, _: &Extents, window: &Untaken) -> Result<Blob, SheafError> {
        if let Some(group) = self.stream_group(window).await? {
            return Ok(Blob::Groups(vec![group]));
        }
        let (bytes, _room) = window.take_whole().await?;
        self.put(bytes.freeze()).await
    }

    async fn close(&self) -> Result<Vec<Part>, SheafError> {
        let part = |(&server, sent): (&ServerId, &Sent)| {
            let (boot, bytes) = sent.boots.claim()?;
            Some(Part { server, object: self.object, boot, bytes })
        };
        Ok(self.sent.lock().iter().filter_map(part).collect())
    }

    async fn seal_if_at_risk(&self, parts: &[Part]) -> Vec<Part> {
        if !self.servers.peers.values().any(|peer| peer.has_restarted_lately()) {
            return Vec::new();
        }
        let outcomes = self.servers.seal_early(parts).await.into_iter();
        outcomes.filter_map(|(part, it)| (it == EarlySeal::Sealed).then_some(part)).collect()
    }

    fn stripe(&self) -> u64 {
        self.servers.cluster.stripe
    }

    fn traffic(&self) -> u64 {
        self.traffic.load(Relaxed)
    }
}

/// Tells the placement how long a write took, also if it is abandoned.
struct TimedWrite<'a> {
    servers: &'a Servers,
    ticket: Ticket,
    answered: bool,
}

impl<'a> TimedWrite<'a> {
    fn start(servers: &'a Servers, server: ServerId) -> Self {
        let ticket = servers.placement.lock().started(server, servers.host.now());
        Self { servers, ticket, answered: false }
    }

    fn note_answer(&mut self) {
        self.answered = true;
    }
}

impl Drop for TimedWrite<'_> {
    fn drop(&mut self) {
        self.servers.placement.lock().ended(self.ticket, self.answered, self.servers.host.now());
    }
}
