//! Maintenance of a cluster: repairing, reclaiming, and ending abandoned attempts.
//!
//! Every server stands by for it, and one of them, the *maintenance server*, does it. No promise
//! rests on there being only one: each change is a compare-and-swap in the catalog, or removes what
//! can never be needed again.
//!
//! Maintenance counts time in [ticks](timeouts::maintenance_tick), of one second by default.

mod degraded_files;
mod idle_runs;
mod leases;
mod manifest_batch;
mod outages;
mod owner;
mod repair;
mod round_timer;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use sheaf_core::message::server::Degraded;
use sheaf_core::reclaim::Scope;
use sheaf_core::roster::Roster;
use sheaf_core::{ServerId, SheafError, timeouts};

use self::repair::Repairer;
use self::round_timer::{Round, RoundTimer};
use crate::reclaim::ReclaimState;
use crate::{Context, StoreClient};

/// A server whose cluster file is out of date leaves maintenance to the others for this many ticks.
const STEP_ASIDE_TICKS: u32 = 60;
/// One whose repairs are stuck does so for this many, in which another server takes over. The others may
/// be stuck too, and maintenance must not lapse for long.
const HAND_OVER_TICKS: u32 = 12;
/// If maintenance then comes back to that server, the others have done no better. It then stays
/// for at least this many ticks.
const LONG_TURN_TICKS: u32 = 600;

/// Why a server leaves maintenance to the others, and for how long.
struct StepAside {
    why: &'static str,
    ticks: u32,
}

/// The background work that one server does for the whole cluster.
pub struct Maintenance {
    client: StoreClient,
    report_degraded: Arc<dyn Fn(Option<Degraded>) + Send + Sync>,
}

impl Maintenance {
    /// Does nothing until it is [run](Self::run).
    pub fn new(client: StoreClient) -> Self {
        Self { client, report_degraded: Arc::new(|_| {}) }
    }

    /// Gives `report` the degraded bytes that each round finds, and `None` when this server stops
    /// being the maintenance server.
    pub fn reporting_degraded(
        self,
        report: impl Fn(Option<Degraded>) + Send + Sync + 'static,
    ) -> Self {
        Self { report_degraded: Arc::new(report), ..self }
    }

    fn context(&self) -> &Context {
        &self.client.context
    }

    fn tick(&self) -> Duration {
        timeouts::maintenance_tick(&self.context().cluster)
    }

    /// Stands by in `server`, and maintains the cluster whenever no other server does.
    /// If this `is_first_run` in the server's process, another server gets what an earlier process has left.
    pub async fn run(&self, server: ServerId, mut is_first_run: bool) -> Infallible {
        let (context, jobs_are_busy) = (self.context(), AtomicBool::new(false));
        // An earlier run may have been dropped in its turn, for a new cluster file.
        (self.report_degraded)(None);
        let mut shortest_turn = Duration::ZERO;
        let mut idle_runs = idle_runs::IdleRuns::default();
        loop {
            owner::become_owner(context, server, std::mem::take(&mut is_first_run)).await;
            let event = "maintenance_owner";
            tracing::info!(event, server = server.0, "this server is now the maintenance server");
            let step_aside = tokio::select! {
                biased;
                () = owner::renew_until_replaced(context, server) => None,
                never = leases::end_abandoned_attempts(context, &jobs_are_busy) => match never {},
                never = self.maintain_log() => match never {},
                never = self.reclaim_rounds() => match never {},
                why = self.repair_rounds(&jobs_are_busy, shortest_turn) => Some(why),
                never = idle_runs::forget_idle_runs(context, &mut idle_runs) => match never {},
            };
            (self.report_degraded)(None);
            if let Some(StepAside { why, ticks }) = step_aside {
                tracing::warn!("leaving maintenance to others: {why}");
                context.host.sleep(self.tick() * ticks).await;
                shortest_turn = self.tick() * LONG_TURN_TICKS;
            }
        }
    }

    async fn maintain_log(&self) -> Infallible {
        let Context { host, cluster, ledger, servers, .. } = self.context();
        loop {
            host.sleep(self.tick()).await;
            // Each server verifies the catalog too, but it may be cut off from some of the others.
            ledger.verify(cluster, || servers.copy_positions(self.tick())).await.ok();
            ledger.maintain_log().await.ok();
            let ask_servers = || servers.copy_positions(self.tick());
            ledger.follow_roster(&Roster::of(cluster), &BTreeSet::new(), ask_servers).await.ok();
        }
    }

    async fn reclaim_rounds(&self) -> Infallible {
        let (mut state, mut timer) = (ReclaimState::default(), RoundTimer::new(self.tick()));
        loop {
            let round = self.begin_round(&timer).await;
            if round.checks_everything {
                state.reclaimer.list_all_servers_again();
            }
            if round.retries {
                state.reclaimer.retry_deferred();
            }
            let reclaim = self.context().reclaim_round(&mut state, Scope::Cluster, self.tick() * 2);
            let result = reclaim.await.map(|()| !state.reclaimer.has_deferred());
            self.end_round("reclaiming", &mut timer, round, result, state.snapshot.files.len())
                .await;
        }
    }

    /// Returns only if another server may do better, and not before `shortest_turn`.
    async fn repair_rounds(
        &self,
        jobs_are_busy: &AtomicBool,
        shortest_turn: Duration,
    ) -> StepAside {
        let host = &self.context().host;
        let mut repairer = Repairer::new(&self.client, jobs_are_busy);
        let (mut timer, turn_ends) = (RoundTimer::new(self.tick()), host.now() + shortest_turn);
        loop {
            repairer.compare_lists().await;
            let may_leave = host.now() >= turn_ends;
            if may_leave && repairer.has_old_cluster_file() {
                let why = "this cluster file is out of date";
                return StepAside { why, ticks: STEP_ASIDE_TICKS };
            }
            if may_leave && repairer.is_stuck() {
                let why = "repair mends nothing, and this host cannot reach some servers";
                return StepAside { why, ticks: HAND_OVER_TICKS };
            }
            let round = self.begin_round(&timer).await;
            let result = async {
                let checked = repairer.check_files(round).await?;
                (self.report_degraded)(Some(repairer.degraded()));
                // Aggregators would put rebuilt stripes on servers that this one cannot ask.
                if may_leave && self.context().servers.any_misidentified() {
                    return Ok(false);
                }
                repairer.repair_files(checked).await
            };
            let result = result.await;
            self.end_round("repair", &mut timer, round, result, repairer.file_count()).await;
        }
    }

    async fn begin_round(&self, timer: &RoundTimer) -> Round {
        let host = &self.context().host;
        host.sleep(self.tick()).await;
        timer.begin(host.now())
    }

    /// `result` says whether the round left nothing to do, and `files` how many files it knew of.
    async fn end_round(
        &self,
        name: &str,
        timer: &mut RoundTimer,
        round: Round,
        result: Result<bool, SheafError>,
        files: usize,
    ) {
        let host = &self.context().host;
        let result = result.inspect_err(|why| tracing::warn!("{name} must wait: {why}"));
        host.sleep(timer.end(round, result == Ok(true), files, host.now())).await;
    }
}
