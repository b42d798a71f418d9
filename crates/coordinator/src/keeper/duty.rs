//! The keeper's rounds: when to act. What it then does is in the files beside this one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sheaf_core::records::{Duty, OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Boot, Commits, Failure, ServerId};

use super::Keeper;
use crate::{Context, events};

/// Ticks without a renewal after which another server takes the duty.
const TAKE_OVER: u32 = 5;
/// Ticks after which a round is made although nothing seems to have changed.
const ROUTINE: u32 = 60;

/// All that can give the keeper new work. Comparing two is much cheaper than a round.
#[derive(Default, PartialEq)]
struct Scene {
    commits: Commits,
    open: Vec<AttemptId>,
    /// Each server's boot, the damage that it has found, and the bytes that it has taken.
    servers: BTreeMap<ServerId, (Boot, u64, u64)>,
}

impl Keeper {
    /// Stands by in server `on`, and looks after the cluster whenever no other server does.
    pub async fn run(&self, on: ServerId) -> Infallible {
        let busy = AtomicBool::new(false);
        let reclaim = || self.reclaim_over(self.tick() * 2);
        loop {
            (self.tell)(None);
            self.stand_by(on).await;
            tracing::info!(event = "duty", server = on.0, "this server is now the keeper");
            tokio::select! {
                biased;
                () = self.hold_duty(on) => {}
                never = self.end_abandoned_attempts(&busy) => match never {},
                never = self.on_change("reclaiming", reclaim) => match never {},
                never = self.repair_rounds(&busy) => match never {},
                never = self.forget_old_runs() => match never {},
            }
        }
    }

    /// Returns once this server has the duty. The further down the list, the less often it asks.
    async fn stand_by(&self, on: ServerId) {
        let Context { host, cluster, ledger, .. } = &self.context;
        let place = cluster.servers.iter().position(|server| server.id == on).unwrap_or(0) as u32;
        let mut seen: Option<(Duty, Duration)> = None;
        loop {
            let lapsed = seen.filter(|(_, since)| host.now() > *since + self.tick() * TAKE_OVER);
            seen = match ledger.claim_duty(on, lapsed.map(|(duty, _)| duty)).await {
                Ok(duty) if duty.keeper == on => return,
                Ok(duty) => seen.filter(|(last, _)| *last == duty).or(Some((duty, host.now()))),
                Err(_) => None,
            };
            host.sleep(self.tick() * (1 + place / 2).min(30)).await;
        }
    }

    /// Returns once another server has it.
    async fn hold_duty(&self, on: ServerId) {
        let Context { host, ledger, .. } = &self.context;
        loop {
            host.sleep(self.tick() * 2).await;
            if ledger.claim_duty(on, None).await.is_ok_and(|duty| duty.keeper != on) {
                return;
            }
        }
    }

    /// Declares lost any run whose lease has lapsed. Only time in which this process was awake and
    /// the catalog answered counts. Also notes whether any job is `busy` saving or reading.
    async fn end_abandoned_attempts(&self, busy: &AtomicBool) -> Infallible {
        let Context { host, ledger, servers, .. } = &self.context;
        let mut ages = BTreeMap::new();
        loop {
            host.sleep(self.tick()).await;
            let open = ledger.activity().await.map(|activity| activity.open).unwrap_or_default();
            let key = |open: &OpenAttempt| (open.id, open.renewals);
            let age = |open| ages.get(&key(open)).map_or(Duration::ZERO, |age| *age + self.tick());
            ages = open.iter().map(|open| (key(open), age(open))).collect();
            let (lapsed, live): (Vec<_>, Vec<_>) =
                open.iter().partition(|open| ages[&key(open)] > open.lease);
            let is_idle = |purpose| matches!(purpose, Purpose::Repair | Purpose::Draft);
            busy.store(live.iter().any(|open| !is_idle(open.purpose)), Relaxed);
            for OpenAttempt { id, lease, .. } in lapsed {
                let reason = format!("the coordinator of attempt {id} was silent for {lease:?}");
                if ledger.give_up(id.run, &reason, servers.roll_call().await).await.is_ok() {
                    events::lost(id.run, &reason);
                }
            }
        }
    }

    async fn repair_rounds(&self, busy: &AtomicBool) -> Infallible {
        let Context { host, cluster, servers, .. } = &self.context;
        let down_since = parking_lot::Mutex::new(BTreeMap::new());
        let round = || {
            let (now, mut down_since) = (host.now(), down_since.lock());
            let since = |server| (server, down_since.get(&server).copied().unwrap_or(now));
            *down_since = servers.down().into_iter().map(since).collect();
            let is_recent = |since: &Duration| (now - *since).as_secs_f64() < cluster.repair_after;
            let excused =
                down_since.iter().filter(|(_, since)| is_recent(since)).map(|(server, _)| *server);
            self.repair(excused.collect(), busy)
        };
        self.on_change("repair", round).await
    }

    /// Makes a `round` whenever the scene changes, or the last round said that it left something.
    /// Rests in between for long enough that rounds take a fraction of the time.
    async fn on_change<F: Future<Output = Result<bool, Failure>>>(
        &self,
        name: &str,
        round: impl Fn() -> F,
    ) -> Infallible {
        let host = &self.context.host;
        let (mut last, mut wait, mut failures) = (Scene::default(), 0, 0);
        loop {
            host.sleep(self.tick()).await;
            let Some(scene) = self.scene().await else { continue };
            if scene == last && wait > 0 {
                wait -= 1;
                continue;
            }
            let began = host.now();
            let is_finished =
                round().await.inspect_err(|why| tracing::warn!("{name} must wait: {why}"));
            failures = if is_finished == Ok(true) { 0 } else { failures + 1 };
            (last, wait) =
                (scene, if failures == 0 { ROUTINE } else { (failures / 8).min(ROUTINE) });
            host.sleep((host.now() - began).min(self.tick() * 4)).await;
        }
    }

    async fn scene(&self) -> Option<Scene> {
        let healths = self.context.servers.health().await;
        let activity = self.context.ledger.activity().await.ok()?;
        let open: Vec<_> = activity.open.iter().map(|open| open.id).collect();
        // An attempt can come and go between two looks, and show only in what it wrote.
        let counts_writes = u64::from(open.is_empty());
        let servers = healths.into_iter().map(|(server, health)| {
            (
                server,
                (health.boot, health.damage_found, health.counters.bytes_written * counts_writes),
            )
        });
        Some(Scene { commits: activity.commits, servers: servers.collect(), open })
    }
}
