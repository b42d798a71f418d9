//! One server, as its clients reach it. Every request to a server goes through here.
//!
//! - Every request has a deadline, from [`timeouts`]. That of a write leaves out its wait behind earlier ones.
//! - A server whose disk has hung counts as down, like one that is silent, until it reports that
//!   the disk works again. [`Stalls`] decides when a disk has hung.
//! - A request that is late or abandoned starts a monitor, which probes the server for as long as
//!   its disk is stalled.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::hedge::LastResort;
use sheaf_core::image::Part;
use sheaf_core::message::Request;
use sheaf_core::message::server::{Health, PartErrors, Probe, Read, SealOwn, ServerError, Write};
use sheaf_core::{Boot, Cluster, ServerId, timeouts};
use sheaf_net::{Backoff, Bulk, Host, LinkError, Peer};

use super::pace::Pace;
use super::stalls::Stalls;

/// What came of [`Remote::seal_early`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EarlySeal {
    Sealed,
    /// The server has restarted since it took the part, or is restarting now.
    Forgotten,
    /// This is for the coordinator to find out, which avoids a server that keeps failing or is late.
    Unknown,
}

/// A storage server that may come and go, and whose disk may hang.
pub struct Remote {
    host: Host,
    cluster: Arc<Cluster>,
    id: ServerId,
    peer: Peer,
    /// A second link, for probes. A server stops reading the first when it has no room for writes.
    bypass: Peer,
    stalls: Arc<Mutex<Stalls>>,
    last_resort: Mutex<LastResort>,
    is_monitored: AtomicBool,
    /// What it last said of [`Health::only_moves_stripes`].
    only_moves_stripes: AtomicBool,
    pace: Mutex<Pace>,
    /// Whether its last answer to a timed probe said that its disk has failed.
    reports_failed_disk: AtomicBool,
    /// What that answer said of [`Health::is_out_of_touch`].
    reports_no_catalog: AtomicBool,
    /// When the timed probe began that is under way, if one is.
    timed_since: Mutex<Option<Duration>>,
    /// When a request last failed because its connection broke or was refused.
    broken_at: Mutex<Option<Duration>>,
    /// When that first happened since it last answered.
    away_since: Mutex<Option<Duration>>,
    /// The boot that last took a write, and when that was seen to be a new one.
    boot: Mutex<(Option<Boot>, Option<Duration>)>,
    /// When the first request was sent since it last answered any.
    quiet_since: Mutex<Option<Duration>>,
    /// When the write that it last stored was sent, and when it was answered.
    last_stored: Mutex<Option<(Duration, Duration)>>,
    this: Weak<Self>,
}

impl Remote {
    /// Server `id`, to which `peer` makes links. All servers of a cluster share `stalls`.
    pub(super) fn new(
        host: &Host,
        cluster: &Arc<Cluster>,
        id: ServerId,
        stalls: &Arc<Mutex<Stalls>>,
        peer: impl Fn() -> Peer,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            host: host.clone(),
            cluster: cluster.clone(),
            id,
            peer: peer(),
            bypass: peer(),
            stalls: stalls.clone(),
            last_resort: Mutex::default(),
            is_monitored: AtomicBool::new(false),
            only_moves_stripes: AtomicBool::new(false),
            pace: Mutex::default(),
            reports_failed_disk: AtomicBool::new(false),
            reports_no_catalog: AtomicBool::new(false),
            timed_since: Mutex::default(),
            broken_at: Mutex::default(),
            away_since: Mutex::default(),
            boot: Mutex::default(),
            quiet_since: Mutex::default(),
            last_stored: Mutex::default(),
            this: this.clone(),
        })
    }

    /// As [`Self::exchange`], without bulk data.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, LinkError> {
        Ok(self.exchange(request, Vec::new()).await?.0)
    }

    /// Sends a `request` that may be repeated until it is answered. The caller sets the deadline.
    pub(super) async fn call_until_answered<R: Request>(&self, request: &R) {
        let mut backoff = Backoff::up_to(timeouts::server_reconnect(&self.cluster));
        while self.call(request).await.is_err() {
            backoff.wait(&self.host).await;
        }
    }

    /// As [`Self::call`], with a deadline of the caller's.
    pub(super) async fn call_within<R: Request>(
        &self,
        request: &R,
        deadline_ticks: u32,
    ) -> Result<R::Reply, LinkError> {
        Ok(self.exchange_within(request, Vec::new(), deadline_ticks, || 0).await?.0)
    }

    /// Sends a request at most once, and waits for its reply until the server is silent, its disk
    /// has hung, or the deadline has passed.
    pub async fn exchange<R: Request>(
        &self,
        request: &R,
        bulk: impl Into<Bulk>,
    ) -> Result<(R::Reply, Bytes), LinkError> {
        self.exchange_within(request, bulk, timeouts::request_deadline_ticks::<R>(), || 0).await
    }

    /// As [`Self::exchange`], but the deadline runs from when the server last stored a stripe that was sent no
    /// later than this one. A queue that moves may be longer than the deadline. Giving up there may cost a
    /// whole group, which would join the same queues again, and so keep them that long for ever.
    pub(super) async fn write(
        &self,
        request: &Write,
        bulk: Bulk,
    ) -> Result<<Write as Request>::Reply, LinkError> {
        let (began, mut queued) = (self.host.now(), Duration::ZERO);
        let queued_ticks = move || {
            if let Some((sent, answered)) = *self.last_stored.lock()
                && sent <= began
            {
                queued = answered.saturating_sub(began);
            }
            queued.div_duration_f64(timeouts::request_tick(&self.cluster)) as u32
        };
        let deadline_ticks = timeouts::request_deadline_ticks::<Write>();
        let (reply, _) = self.exchange_within(request, bulk, deadline_ticks, queued_ticks).await?;
        if reply.is_ok() {
            *self.last_stored.lock() = Some((began, self.host.now()));
        }
        Ok(reply)
    }

    async fn exchange_within<R: Request>(
        &self,
        request: &R,
        bulk: impl Into<Bulk>,
        deadline_ticks: u32,
        queued_ticks: impl FnMut() -> u32,
    ) -> Result<(R::Reply, Bytes), LinkError> {
        let usual_ticks = timeouts::request_deadline_ticks::<R>();
        let mut unanswered = MonitorOnDrop(Some(self));
        self.quiet_since.lock().get_or_insert(self.host.now());
        tokio::select! {
            biased;
            answer = self.peer.exchange(request, bulk) => {
                unanswered.0 = None;
                *self.quiet_since.lock() = None;
                match answer {
                    Ok(_) => *self.away_since.lock() = None,
                    Err(LinkError::Broken(_)) => self.note_broken(),
                    Err(_) => {}
                }
                answer.map_err(|error| self.hung_disk().unwrap_or(error))
            }
            error = self.give_up(deadline_ticks, usual_ticks, queued_ticks) => Err(error),
        }
    }

    /// As [`Self::exchange`]. While `others_wait` for the caller's memory, a server that is down
    /// gets only the time that [`LastResort`] allows.
    pub(super) async fn read(
        &self,
        request: &Read,
        bulk: Bulk,
        others_wait: impl Fn() -> bool,
    ) -> Result<(<Read as Request>::Reply, Bytes), LinkError> {
        tokio::select! {
            biased;
            error = self.make_way(others_wait) => Err(error),
            answer = self.exchange(request, bulk) => {
                match answer {
                    Ok(_) => self.last_resort.lock().answered(),
                    Err(_) => self.last_resort.lock().missed(),
                }
                answer
            }
        }
    }

    /// See [`LastResort::is_unanswered`].
    pub(super) fn leaves_reads_unanswered(&self) -> bool {
        self.last_resort.lock().is_unanswered()
    }

    /// Completes when a read must end for the sake of others.
    async fn make_way(&self, others_wait: impl Fn() -> bool) -> LinkError {
        loop {
            let mut pause = timeouts::request_tick(&self.cluster);
            // `is_down` dials again, which finds a server that is back although no read is sent.
            if let Some(error) = self.last_error()
                && others_wait()
                && self.is_down()
            {
                pause = self.last_resort.lock().patience(&self.cluster, self.host.now());
                if pause.is_zero() {
                    return error;
                }
            }
            self.host.sleep(pause).await;
        }
    }

    /// Whether it failed to answer last time, or its disk has hung. See [`Peer::is_down`].
    pub fn is_down(&self) -> bool {
        let is_unreached = self.peer.is_down();
        if !is_unreached {
            *self.away_since.lock() = None;
        }
        is_unreached || self.is_hung()
    }

    /// If it seems down only because a connection broke, gives a new one a moment to be made.
    pub(super) async fn reconnect(&self) {
        if self.has_broken_link() {
            self.note_broken();
            self.host.timeout(timeouts::server_reconnect(&self.cluster), self.peer.link()).await;
        }
    }

    /// Whether it has fallen silent, although not yet for long enough to count as down.
    pub(super) fn is_quiet(&self, now: Duration) -> bool {
        let limit = timeouts::quiet_server(&self.cluster);
        self.quiet_since.lock().is_some_and(|since| now > since + limit)
    }

    fn note_broken(&self) {
        *self.broken_at.lock() = Some(self.host.now());
        self.away_since.lock().get_or_insert(self.host.now());
    }

    /// Notes that it has taken a write in `boot`.
    pub(super) fn note_boot(&self, boot: Boot) {
        let (last, changed_at) = &mut *self.boot.lock();
        if last.replace(boot).is_some_and(|earlier| earlier != boot) {
            *changed_at = Some(self.host.now());
        }
    }

    pub(super) fn has_restarted_lately(&self) -> bool {
        let (_, changed_at) = *self.boot.lock();
        changed_at.is_some_and(|at| self.host.now() < at + timeouts::restart_memory(&self.cluster))
    }

    /// Has it seal one `part` of a writer's own. A writer cannot do without a late server as the
    /// coordinator can, so it does not wait for long.
    pub(super) async fn seal_early(&self, part: Part) -> EarlySeal {
        let too_late = async {
            for _ in 0..timeouts::REQUEST_TICKS {
                self.host.sleep(timeouts::request_tick(&self.cluster)).await;
                if self.is_quiet(self.host.now()) {
                    break;
                }
            }
        };
        let request = SealOwn(part);
        let answer = tokio::select! {
            biased;
            answer = self.call(&request) => answer,
            () = too_late => return EarlySeal::Unknown,
        };
        match answer.map(|PartErrors(mut errors)| errors.pop()) {
            Ok(None) => EarlySeal::Sealed,
            Ok(Some((_, ServerError::Missing))) | Err(LinkError::Broken(_)) => EarlySeal::Forgotten,
            _ => EarlySeal::Unknown,
        }
    }

    /// For how long it has broken or refused connections, if that is why it is down.
    pub(super) fn away_for(&self) -> Option<Duration> {
        let now = self.host.now();
        // Another thread may have put a later time there meanwhile.
        let since = || *self.away_since.lock().get_or_insert(now);
        self.has_broken_link().then(|| now.saturating_sub(since()))
    }

    /// Whether a request has found its connection broken `since` then. It may be back by now.
    pub fn was_away(&self, since: Duration) -> bool {
        *self.broken_at.lock() >= Some(since)
    }

    pub(super) fn has_broken_link(&self) -> bool {
        matches!(self.last_error(), Some(LinkError::Broken(_)))
    }

    /// Why it is down, if it is.
    pub fn last_error(&self) -> Option<LinkError> {
        self.hung_disk().or_else(|| self.peer.last_error())
    }

    /// Whether its disk is to be worked around.
    pub fn is_hung(&self) -> bool {
        self.stalls.lock().is_hung(self.id, self.host.now())
    }

    fn stall(&self) -> Duration {
        self.stalls.lock().stall(self.id)
    }

    fn hung_disk(&self) -> Option<LinkError> {
        let why = || format!("its disk has hung for {:.0?}", self.stall());
        self.is_hung().then(|| LinkError::Overdue(why()))
    }

    /// Completes when a request has waited long enough. A server whose disk is known to have hung
    /// is asked only as a last resort, and part of that disk may still work. So the request still
    /// gets as long as it would with a silent server.
    ///
    /// Only a seal or a confirmation has a longer deadline than the `usual_ticks`, and only while its disk
    /// has such work. Otherwise the request is in no queue that could explain the wait. The `queued_ticks`
    /// so far count towards neither.
    async fn give_up(
        &self,
        deadline_ticks: u32,
        usual_ticks: u32,
        mut queued_ticks: impl FnMut() -> u32,
    ) -> LinkError {
        let (mut ticks, mut idle_ticks, mut queued) = (0, 0, 0);
        while ticks < deadline_ticks + queued && idle_ticks < usual_ticks + queued {
            self.host.sleep(timeouts::request_tick(&self.cluster)).await;
            ticks += 1;
            if ticks >= timeouts::TICKS_BEFORE_PROBING {
                self.monitor(Duration::ZERO);
            }
            if ticks >= timeouts::REQUEST_TICKS
                && let Some(error) = self.hung_disk()
            {
                return error;
            }
            idle_ticks += u32::from(self.stall().is_zero() || self.only_moves_stripes.load(SeqCst));
            queued = queued_ticks();
        }
        let waited = timeouts::request_tick(&self.cluster) * ticks;
        LinkError::Overdue(format!("no answer within {waited:?}"))
    }

    /// Takes the stall that the server has reported to someone's probe.
    pub(super) fn note_stall(&self, health: &Health) {
        let mut stalls = self.stalls.lock();
        stalls.report_pace(self.id, health.disk_pace);
        stalls.report(self.id, health.disk_stall, self.host.now());
        drop(stalls);
        if health.disk_stall >= timeouts::request_tick(&self.cluster) {
            self.monitor(Duration::ZERO);
        }
    }

    pub(super) fn pace(&self) -> Pace {
        *self.pace.lock()
    }

    /// As of the last timed probe, so that a disk which is mended during a call stops counting.
    pub(super) fn reports_failed_disk(&self) -> bool {
        self.reports_failed_disk.load(SeqCst)
    }

    /// As [`Self::reports_failed_disk`], for a server that the catalog does not answer.
    pub(super) fn reports_no_catalog(&self) -> bool {
        self.reports_no_catalog.load(SeqCst)
    }

    /// Probes the server in the background to learn its pace and its stall, unless that is under way.
    pub(super) fn time_a_probe(self: &Arc<Self>) {
        let now = self.host.now();
        let mut timed_since = self.timed_since.lock();
        if let Some(since) = *timed_since {
            if now > since + timeouts::lagging_answer(&self.cluster) {
                self.pace.lock().note_lag();
            }
            return;
        }
        *timed_since = Some(now);
        drop(timed_since);
        let this = self.clone();
        let probe = async move {
            let ticks = timeouts::request_deadline_ticks::<Probe>();
            let deadline = timeouts::request_tick(&this.cluster) * ticks;
            this.host.timeout(deadline, this.timed_probe()).await;
            *this.timed_since.lock() = None;
        };
        self.host.spawn(probe.boxed());
    }

    async fn timed_probe(&self) {
        // Dialling takes several round trips, which must not pass for one slow answer.
        if futures::future::try_join(self.peer.link(), self.bypass.link()).await.is_err() {
            return;
        }
        let asked = self.host.now();
        if let Ok(health) = self.bypass.call(&Probe).await {
            self.note_stall(&health);
            self.reports_failed_disk.store(health.disk_failure.is_some(), SeqCst);
            self.reports_no_catalog.store(health.is_out_of_touch, SeqCst);
            let now = self.host.now();
            self.pace.lock().note_answer(now.saturating_sub(asked), now, &self.cluster);
        }
    }

    /// Starts the monitor after `delay`, unless it is running.
    fn monitor(&self, delay: Duration) {
        if self.is_monitored.swap(true, SeqCst) {
            return;
        }
        let (host, this) = (self.host.clone(), self.this.clone());
        let monitor = async move {
            let (mut pause, mut was_hung) = (delay, false);
            loop {
                host.sleep(pause).await;
                let Some(this) = this.upgrade() else { return };
                let Some(next) = this.check_disk(&mut was_hung).await else { return };
                pause = next;
            }
        };
        self.host.spawn(monitor.boxed());
    }

    /// Probes once. Gives the time until the next probe, or `None` if the stall is over.
    async fn check_disk(&self, was_hung: &mut bool) -> Option<Duration> {
        if let Some(health) = self.probe().await {
            self.note_stall(&health);
        }
        let is_hung = self.is_hung();
        if is_hung && !*was_hung {
            self.close_link();
        }
        *was_hung = is_hung;
        // Under the lock, so that a stall that is reported just now finds a monitor or starts one.
        let (tick, stalls) = (timeouts::request_tick(&self.cluster), self.stalls.lock());
        if stalls.stall(self.id) < tick {
            self.is_monitored.store(false, SeqCst);
            return None;
        }
        Some(stalls.time_left(self.id).map_or(tick, |left| left.clamp(tick / 8, tick)))
    }

    async fn probe(&self) -> Option<Health> {
        let bypass = async {
            self.host.sleep(timeouts::request_tick(&self.cluster) / 2).await;
            self.bypass.call(&Probe).await
        };
        let health = tokio::select! {
            biased;
            health = self.peer.call(&Probe) => health,
            health = bypass => health,
        };
        // If the probe has failed, the server now counts as down.
        *self.quiet_since.lock() = None;
        let health = health.ok()?;
        self.only_moves_stripes.store(health.only_moves_stripes, SeqCst);
        Some(health)
    }

    /// Fails all waiting requests, and frees the stripes that are stuck on their way to the socket.
    fn close_link(&self) {
        if let Some(Ok(link)) = self.peer.link().now_or_never() {
            link.close();
        }
    }
}

/// Starts the monitor when a request is abandoned. Hedging abandons a request long before it is
/// late, and nobody would otherwise find out why it was not answered.
struct MonitorOnDrop<'a>(Option<&'a Remote>);

impl Drop for MonitorOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(remote) = self.0 {
            let tick = timeouts::request_tick(&remote.cluster);
            remote.monitor(tick * timeouts::TICKS_BEFORE_PROBING);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use sheaf_core::message::server::{ExpectServer, Seal, Stored};
    use sheaf_core::retry::Supply;
    use sheaf_core::testing::{cluster, object};
    use sheaf_net::testing::TestMachine;
    use sheaf_net::{Address, Incoming, Router};

    use super::*;
    use crate::Servers;

    const MINUTE: Duration = Duration::from_secs(60);
    const SPENT: Duration = Duration::from_secs(700);

    /// How long a save that has [`SPENT`] so long waits for a seal that never comes, from a server
    /// whose disk has always been at its current operation for `disk_stall`.
    async fn wait_for_a_seal(disk_stall: Duration) -> Duration {
        wait_for_a_seal_from(Health { disk_stall, ..Health::default() }).await
    }

    async fn wait_for_a_seal_from(health: Health) -> Duration {
        let host = Host::new(TestMachine::new(1));
        let cluster = Arc::new(cluster(3, 1));
        let service = Router::new(Arc::new(health))
            .on(async |health, _: Incoming<Probe>| Health::clone(&health))
            .on(|_, _: Incoming<Seal>| std::future::pending::<PartErrors>())
            .build();
        let listener = host.listen(&Address::Network("s0:1".into())).unwrap();
        let own = host.clone();
        tokio::spawn(async move { sheaf_net::serve(&own, listener, service, MINUTE).await });

        let stalls = Arc::new(Mutex::new(Stalls::new(&cluster)));
        let peer = || Peer::new(&host, "s0:1", MINUTE);
        let remote = Remote::new(&host, &cluster, ServerId(0), &stalls, peer);
        let deadline = timeouts::commit_deadline_ticks::<Seal>(&cluster, SPENT);
        remote.call_within(&Seal(Vec::new()), deadline).await.unwrap_err();
        host.now()
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_save_gives_up_within_a_minute_on_an_idle_server_that_never_confirms() {
        let waited = wait_for_a_seal(Duration::ZERO).await;
        assert!((Duration::from_secs(40)..MINUTE).contains(&waited), "{waited:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_save_gives_up_within_a_minute_on_a_busy_server_that_never_confirms() {
        let disk_stall = Duration::from_millis(100);
        let busy = Health { disk_stall, only_moves_stripes: true, ..Health::default() };
        let waited = wait_for_a_seal_from(busy).await;
        assert!((Duration::from_secs(40)..MINUTE).contains(&waited), "{waited:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_save_waits_for_a_disk_that_works_through_its_queue() {
        assert!(wait_for_a_seal(Duration::from_millis(100)).await >= SPENT);
    }

    /// Sends `writes`, each at one second, to a server that stores it at another. Gives the second at
    /// which the first of them is given up, if any is.
    async fn first_given_up(writes: impl Iterator<Item = (u64, u64)>) -> Option<u64> {
        let host = Host::new(TestMachine::new(1));
        let cluster = Arc::new(cluster(3, 1));
        let service = Router::new(Arc::new(()))
            .on(async |_, _: Incoming<Probe>| Health::default())
            .on(|_, write: Incoming<Write>| {
                let wait = Duration::from_secs(write.request.offset);
                tokio::time::sleep(wait).map(|()| Ok(Stored::default()))
            })
            .build();
        let listener = host.listen(&Address::Network("s0:1".into())).unwrap();
        let own = host.clone();
        tokio::spawn(async move { sheaf_net::serve(&own, listener, service, MINUTE).await });

        let stalls = Arc::new(Mutex::new(Stalls::new(&cluster)));
        let peer = || Peer::new(&host, "s0:1", MINUTE);
        let remote = Remote::new(&host, &cluster, ServerId(0), &stalls, peer);
        let write = async |(sent, stored): (u64, u64)| {
            host.sleep(Duration::from_secs(sent)).await;
            let request = Write { object: object(1, 1), offset: stored - sent, client: 0 };
            remote.write(&request, Bulk::default()).await.err().map(|_| host.now().as_secs())
        };
        join_all(writes.map(write)).await.into_iter().flatten().min()
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_behind_a_queue_that_moves_for_longer_than_its_deadline() {
        assert_eq!(first_given_up((1..=30).map(|place| (0, 10 * place))).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_later_ones_overtake_is_given_up_at_its_deadline() {
        let later = (1..=30).map(|place| (10 * place, 10 * place + 1));
        assert_eq!(first_given_up(later.chain([(0, 1000)])).await, Some(120));
    }

    /// Of five servers, 1 is down and 3 lags. Server 0 answers promptly, with this `health`.
    async fn supply_beside_a_slow_server(health: Health) -> Supply {
        beside_a_slow_server(health, Health::default()).await.supply()
    }

    /// The same servers, of which all but the first have the health of the `others`.
    async fn beside_a_slow_server(health: Health, others: Health) -> Arc<Servers> {
        let host = Host::new(TestMachine::new(1));
        for id in [0, 2, 3, 4] {
            let health = if id == 0 { health.clone() } else { others.clone() };
            let delay = Duration::from_millis(if id == 3 { 1900 } else { 0 });
            let service = Router::new(Arc::new(health))
                .on(|_, _: Incoming<ExpectServer>| std::future::ready(Ok(())))
                .on(move |health, _: Incoming<Probe>| {
                    tokio::time::sleep(delay).map(move |()| Health::clone(&health))
                })
                .build();
            let listener = host.listen(&Address::Network(format!("s{id}:1"))).unwrap();
            let own = host.clone();
            tokio::spawn(async move { sheaf_net::serve(&own, listener, service, MINUTE).await });
        }
        let servers = Servers::new(&host, &Arc::new(Cluster { parity: 1, ..cluster(5, 0) }), 0, 1);
        for _ in 0..10 {
            servers.probe_all();
            host.sleep(Duration::from_secs(1)).await;
        }
        servers
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_without_the_catalog_is_out_for_a_save_unless_all_are() {
        let cut_off = Health { is_out_of_touch: true, ..Health::default() };
        let one = beside_a_slow_server(cut_off.clone(), Health::default()).await;
        assert_eq!((one.supply(), one.supply_for_reading()), (Supply::TooFew, Supply::Lagging));
        assert_eq!(beside_a_slow_server(cut_off.clone(), cut_off).await.supply(), Supply::Lagging);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_is_not_waited_for_if_a_failed_disk_leaves_no_quorum_anyway() {
        assert_eq!(supply_beside_a_slow_server(Health::default()).await, Supply::Lagging);
        let failed = Health { disk_failure: Some("it broke".into()), ..Health::default() };
        assert_eq!(supply_beside_a_slow_server(failed).await, Supply::TooFew);
    }
}
