//! Maintenance of a cluster: repairing, reclaiming, and ending abandoned attempts.
//!
//! Every server stands by for it, and one of them, the maintenance server, does it. Nothing rests
//! on there being only one: each change is a compare-and-swap in the catalog, or removes what can
//! never be needed again.

mod forget;
mod repair;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sheaf_catalog::CatalogError;
use sheaf_core::reclaim::Scope;
use sheaf_core::records::{MaintenanceOwner, OpenAttempt, Purpose};
use sheaf_core::{ServerId, SheafError, timeouts};

use self::repair::Repairer;
use crate::reclaim::ReclaimState;
use crate::{Context, StoreClient, events};

/// Ticks for which a keeper with an old cluster file leaves the duty to the others.
const STEP_ASIDE: u32 = 60;
/// If the duty comes back to it, their files are no better, and it then serves for this many.
const LONG_TURN: u32 = 600;
/// Everything is checked again after this many ticks, although nothing seems to have changed.
const ROUTINE: u32 = 60;
/// Or, if that is longer, after one tick for this many files. So its cost a second is bounded.
const FILES_A_TICK: usize = 10;

/// When a kind of round is next due to check everything, and to retry what it could not finish.
#[derive(Default)]
struct Timetable {
    routine_at: Duration,
    retry_at: Duration,
    /// Rounds since the last that finished everything.
    failures: u32,
    /// How many files the last round knew of.
    files: usize,
}

/// What a round is to do besides following the changes.
#[derive(Clone, Copy)]
struct Due {
    routine: bool,
    retry: bool,
    began: Duration,
}

/// The background work that one server does for the whole cluster.
pub struct Maintenance {
    client: StoreClient,
    report_degraded: Arc<dyn Fn(Option<u64>) + Send + Sync>,
}

impl Maintenance {
    /// Does nothing until it is [run](Self::run).
    pub fn new(client: StoreClient) -> Self {
        Self { client, report_degraded: Arc::new(|_| {}) }
    }

    /// Gives `report` the degraded bytes that each round finds, and `None` when another server
    /// takes over.
    pub fn reporting_degraded(self, report: impl Fn(Option<u64>) + Send + Sync + 'static) -> Self {
        Self { report_degraded: Arc::new(report), ..self }
    }

    fn context(&self) -> &Context {
        &self.client.context
    }

    fn tick(&self) -> Duration {
        timeouts::maintenance_tick(&self.context().cluster)
    }

    /// Stands by in server `on`, and looks after the cluster whenever no other server does.
    pub async fn run(&self, on: ServerId) -> Infallible {
        let (busy, mut least_turn) = (AtomicBool::new(false), 0);
        loop {
            self.stand_by(on).await;
            tracing::info!(
                event = "maintenance_owner",
                server = on.0,
                "this server is now the keeper"
            );
            let has_old_file = tokio::select! {
                biased;
                () = self.hold_duty(on) => false,
                never = self.end_abandoned_attempts(&busy) => match never {},
                never = self.maintain_log() => match never {},
                never = self.reclaim_rounds() => match never {},
                () = self.repair_rounds(&busy, least_turn) => true,
                never = self.forget_old_runs() => match never {},
            };
            (self.report_degraded)(None);
            if has_old_file {
                tracing::warn!("leaving maintenance to others: this cluster file is out of date");
                self.context().host.sleep(self.tick() * STEP_ASIDE).await;
                least_turn = LONG_TURN;
            }
        }
    }

    /// Returns once this server has the duty. The further down the list, the less often it asks.
    async fn stand_by(&self, on: ServerId) {
        let Context { host, cluster, ledger, .. } = self.context();
        let place = cluster.servers.iter().position(|server| server.id == on).unwrap_or(0) as u32;
        let mut seen: Option<(MaintenanceOwner, Duration)> = None;
        let mut has_warned = false;
        loop {
            let lapsed =
                seen.filter(|(_, since)| host.now() > *since + timeouts::owner_takeover(cluster));
            let claim = ledger.claim_maintenance(on, lapsed.map(|(duty, _)| duty)).await;
            if let (Err(why @ CatalogError::Outdated(_)), false) = (&claim, has_warned) {
                tracing::warn!("repair and reclaiming must wait: {why}");
            }
            has_warned = matches!(claim, Err(CatalogError::Outdated(_)));
            seen = match claim {
                Ok(duty) if duty.server == on => return,
                Ok(duty) => seen.filter(|(last, _)| *last == duty).or(Some((duty, host.now()))),
                Err(_) => None,
            };
            host.sleep(self.tick() * (1 + place / 2).min(30)).await;
        }
    }

    /// Returns once another server has it.
    async fn hold_duty(&self, on: ServerId) {
        let Context { host, cluster, ledger, .. } = self.context();
        loop {
            host.sleep(timeouts::owner_renewal(cluster)).await;
            if ledger.claim_maintenance(on, None).await.is_ok_and(|duty| duty.server != on) {
                return;
            }
        }
    }

    /// Declares lost any run whose lease has lapsed. Only time in which this process was awake and
    /// the catalog answered counts. Also notes whether any job is `busy` saving or reading.
    async fn end_abandoned_attempts(&self, busy: &AtomicBool) -> Infallible {
        let Context { host, ledger, .. } = self.context();
        let mut ages = BTreeMap::new();
        loop {
            host.sleep(self.tick()).await;
            let open = ledger.open_attempts().await.unwrap_or_default();
            let key = |open: &OpenAttempt| (open.id, open.renewals);
            let age = |open| ages.get(&key(open)).map_or(Duration::ZERO, |age| *age + self.tick());
            ages = open.iter().map(|open| (key(open), age(open))).collect();
            let (lapsed, live): (Vec<_>, Vec<_>) =
                open.iter().partition(|open| ages[&key(open)] > open.lease);
            let is_idle = |purpose| matches!(purpose, Purpose::Repair | Purpose::Draft);
            busy.store(live.iter().any(|open| !is_idle(open.purpose)), Relaxed);
            for OpenAttempt { id, lease, .. } in lapsed {
                let reason = format!("the coordinator of attempt {id} was silent for {lease:?}");
                if ledger.give_up(*id, &reason).await.is_ok() {
                    events::lost(id.run, &reason);
                }
            }
        }
    }

    async fn maintain_log(&self) -> Infallible {
        let Context { host, cluster, ledger, servers, .. } = self.context();
        loop {
            host.sleep(self.tick()).await;
            // The servers do this too, but each may be cut off from some of the others.
            ledger.verify(cluster, || servers.copy_positions(self.tick())).await.ok();
            ledger.maintain_log().await.ok();
        }
    }

    async fn reclaim_rounds(&self) -> Infallible {
        let (mut state, mut timetable) = (ReclaimState::default(), Timetable::default());
        loop {
            let due = self.next_round(&timetable).await;
            if due.routine {
                state.reclaimer.list_all_servers_again();
            }
            if due.retry {
                state.reclaimer.retry_deferred();
            }
            let round = self.context().reclaim_round(&mut state, Scope::Cluster, self.tick() * 2);
            let result = round.await.map(|()| !state.reclaimer.has_deferred());
            timetable.files = state.snapshot.files.len();
            self.end_round("reclaiming", &mut timetable, due, result).await;
        }
    }

    /// Ends only if this keeper's cluster file is out of date, and not before `least_turn` ticks.
    async fn repair_rounds(&self, busy: &AtomicBool, least_turn: u32) {
        let (mut repairer, mut timetable) = (Repairer::default(), Timetable::default());
        let turn_ends = self.context().host.now() + self.tick() * least_turn;
        while self.context().host.now() < turn_ends || !self.has_old_cluster_file(&repairer) {
            let due = self.next_round(&timetable).await;
            if due.routine {
                repairer.forget_checks();
            }
            let result = self.repair(&mut repairer, busy, due.retry).await;
            timetable.files = repairer.snapshot.files.len();
            self.end_round("repair", &mut timetable, due, result).await;
        }
    }

    async fn next_round(&self, timetable: &Timetable) -> Due {
        self.context().host.sleep(self.tick()).await;
        let now = self.context().host.now();
        Due { routine: now >= timetable.routine_at, retry: now >= timetable.retry_at, began: now }
    }

    /// Takes a round's `result`, which says whether it left nothing to do. Then rests for long
    /// enough that rounds take a fraction of the time.
    async fn end_round(
        &self,
        name: &str,
        timetable: &mut Timetable,
        due: Due,
        result: Result<bool, SheafError>,
    ) {
        let (host, tick) = (&self.context().host, self.tick());
        let (now, took) = (host.now(), host.now() - due.began);
        if result.as_ref().inspect_err(|why| tracing::warn!("{name} must wait: {why}")) == Ok(&true)
        {
            (timetable.failures, timetable.retry_at) = (0, now);
        } else if due.retry {
            timetable.failures += 1;
            timetable.retry_at = now + tick * (timetable.failures / 8).min(ROUTINE);
        }
        if due.routine {
            timetable.routine_at =
                now + tick * ROUTINE.max((timetable.files / FILES_A_TICK) as u32);
        }
        host.sleep(took.min(tick * 4)).await;
    }
}
