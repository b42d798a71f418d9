//! Carrying out the actions of the [`LeaderProtocol`](sheaf_core::tree::LeaderProtocol), and
//! turning its messages into events. The rules themselves are all in that state machine.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, join_all};
use futures::lock::Mutex;
use sheaf_aggregator::LocalNode;
use sheaf_catalog::{Ledger, Recollection};
use sheaf_coordinator::{Context, Coordinator};
use sheaf_core::message::Request;
use sheaf_core::message::job::{
    CallStarted, Enter, Leave, Paged, RunLost, SentOutcome, SentSummary,
};
use sheaf_core::records::RunOutcomes;
use sheaf_core::summary::SummaryResult;
use sheaf_core::tree::{LeaderAction, LeaderEvent, SignOff, describe_late};
use sheaf_core::{AttemptId, Call, Outcome, Report, RunId, Status, timeouts};
use sheaf_net::{Incoming, Link, Step};

use super::neighbour::{Neighbour, or_wait_forever};
use super::state::{Leader, LeaderState};
use crate::paging::{fetch, receive_outcome};

/// After this long without a call, the node's aggregator gives its buffers back to the kernel.
/// Mapping them again takes some tens of milliseconds, which is little after such a pause.
const KEEP_BUFFERS: Duration = Duration::from_secs(5);

/// The root has a coordinator from the end of joining until the run is lost.
type CoordinatorSlot = Mutex<Option<Coordinator>>;

/// An action that is being carried out. Replacing it abandons the action.
type Running<'a> = Fuse<BoxFuture<'a, ()>>;

fn running<'a>(action: impl Future<Output = ()> + Send + 'a) -> Running<'a> {
    action.boxed().fuse()
}

impl Leader {
    /// Carries out the protocol's actions, and returns once the leader has signed off.
    pub(super) async fn follow_protocol(self: &Arc<Self>, run: RunId) {
        let ledger = &self.context.ledger.coordinating(self.clone());
        let (coordinator, id) = (&CoordinatorSlot::default(), |call| AttemptId { run, call });
        // At most one action of each kind runs at a time.
        let [mut stopping, mut request, mut timer] = std::array::from_fn(|_| Running::terminated());
        loop {
            let action = tokio::select! {
                biased;
                () = &mut stopping => return,
                () = &mut request => continue,
                () = &mut timer => continue,
                action = self.state.wait_for(|state| state.protocol.next_action()) => action,
            };
            match action {
                LeaderAction::AwaitCall => timer = running(self.release_idle_buffers()),
                LeaderAction::AnnounceCall(call) => timer = running(self.announce_call(call)),
                LeaderAction::EnterAtParent(call, summary) => {
                    self.context.note_entry(id(call), summary.as_ref());
                    request = running(self.enter_at_parent(call, summary));
                }
                LeaderAction::Decide(call, summary) => {
                    self.context.note_entry(id(call), summary.as_ref());
                    request = running(self.decide(id(call), summary, coordinator, ledger));
                }
                LeaderAction::GiveUp(call, reason) => {
                    request = running(self.give_up(id(call), reason, coordinator, ledger));
                    timer = Running::terminated();
                }
                LeaderAction::SpreadLoss(outcomes) => {
                    request = running(self.spread_loss(outcomes, coordinator));
                    timer = Running::terminated();
                }
                LeaderAction::Stop(how) => stopping = running(self.sign_off(run, how)),
            }
        }
    }

    async fn release_idle_buffers(&self) {
        let Context { host, cluster, .. } = &self.context;
        if cluster.aggregators.is_empty() {
            host.sleep(KEEP_BUFFERS).await;
            self.release_idle_memory();
        }
    }

    /// Tells the neighbours that `call` has started, and times the children's lateness. For as long
    /// as this runs, the node's ranks are pinged, so that the link to a silent one closes.
    async fn announce_call(&self, call: Call) {
        let (Context { host, cluster, .. }, lateness) = (&self.context, self.settings.lateness);
        let _pinging: Vec<_> =
            self.state.read(|state| state.ranks.values().map(Link::keep_alive).collect());
        let telling = self.tell_neighbours(CallStarted(call));
        tokio::join!(biased; telling, host.sleep(lateness));
        if self.state.read(|state| state.protocol.defers_lateness(call)) {
            host.sleep(timeouts::late_leader_delay(cluster)).await;
        }
        // In joining, the late ranks are nobody's children yet, and only the root knows of them.
        let missing = self.state.read(|state| {
            state.arrivals.as_ref().filter(|_| call == Call(0)).map(|it| it.missing_ranks())
        });
        self.report(match missing.and_then(|names| describe_late(&names, lateness)) {
            Some(late) => LeaderEvent::CannotContinue(late + &self.meeting.advice(self)),
            None => LeaderEvent::LatenessExpired(call, lateness),
        });
        std::future::pending().await
    }

    async fn enter_at_parent(&self, call: Call, summary: Option<SummaryResult>) {
        let parent = self.state.wait_for(|state| state.parent.clone()).await;
        let summary = summary.map(|summary| self.pages.send_summary(call, summary));
        let sent = or_wait_forever(parent.call(&Enter { call, summary }).await).await;
        let parent = &parent;
        let ask = |page| async move { parent.call(&page).await.ok().flatten() };
        self.report_outcome(call, receive_outcome(call, sent, ask).await).await;
    }

    async fn decide(
        &self,
        id: AttemptId,
        summary: Option<SummaryResult>,
        slot: &CoordinatorSlot,
        ledger: &Ledger,
    ) {
        let mut slot = slot.lock().await;
        let outcome = if let (Some(coordinator), Some(summary)) = (slot.as_mut(), summary) {
            coordinator.run_call(id, summary, self).await
        } else {
            let context = self.context.with_ledger(ledger.clone());
            let joined = self.wait_for_all_ranks(id.run).await.map(|nodes| {
                let choices = self.state.read(|state| state.choices).unwrap_or_default();
                let (silence, domains) = (self.settings.silence, choices.domains);
                let coordinator = Coordinator::new(context.clone(), nodes, silence, domains);
                *slot = Some(coordinator.compressing(choices.compression));
                Report::default()
            });
            context.decide_joining(id, joined).await
        };
        self.report_outcome(id.call, outcome).await;
    }

    async fn report_outcome(&self, call: Call, outcome: Outcome) {
        self.context.host.step(Step::LeaderAnnouncing).await;
        // The ranks drop their tables on this outcome too. It is done before any of them learns
        // the outcome, so a smaller call finds the room, and its new lists are not lost.
        if outcome.as_ref().is_err_and(|error| error.status == Status::NoMemory) {
            self.state.update(|state| state.lists.clear());
        }
        self.pages.note_outcome(call, &outcome);
        self.report(LeaderEvent::Decided(call, outcome));
    }

    async fn give_up(
        &self,
        id: AttemptId,
        reason: String,
        slot: &CoordinatorSlot,
        ledger: &Ledger,
    ) {
        let Context { host, cluster, .. } = &self.context;
        let warned_in = self.state.update(|state| state.attendance.give_up(id.call));
        let only_proposed_in = self.state.read(|state| state.attendance.only_proposed_in(id.call));
        *slot.lock().await = None;
        // No catalog can have an outcome that the root has not proposed, or could not yet propose.
        let is_undecided = self.state.read(|state| match state.parent {
            None => !ledger.has_proposed(id.call),
            Some(_) => state.protocol.call() == id.call && state.attendance.has_blocked(id.call),
        });
        let known = self.state.read(|state| state.protocol.outcomes().clone());
        let recall = Recollection { decided: known.decided.clone(), warned_in, only_proposed_in };
        let ask_catalog = async {
            match is_undecided {
                true => self.context.end_run(id, &known, &reason).await,
                false => self.context.give_up(id, &reason, &recall).await,
            }
        };
        // Other nodes may reach a catalog that this one cannot. Dropping them makes them try.
        let drop_neighbours = async {
            host.sleep(timeouts::record_loss_alone(cluster)).await;
            let neighbours = self.state.read(LeaderState::neighbours);
            neighbours.iter().for_each(|neighbour| neighbour.lose(reason.clone()));
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            outcomes = ask_catalog => self.report(LeaderEvent::CatalogAnswered(outcomes)),
            never = drop_neighbours => match never {},
        }
    }

    async fn spread_loss(&self, mut outcomes: RunOutcomes, slot: &CoordinatorSlot) {
        *slot.lock().await = None;
        if let Some((_, Ok(report))) = &mut outcomes.decided {
            // They may not fit in the message, and no call can follow that would use them.
            report.take_lists();
        }
        self.tell_neighbours(RunLost(outcomes)).await;
    }

    /// Returns when each neighbour has answered or is lost.
    async fn tell_neighbours(&self, message: impl Request) {
        let neighbours: Vec<Neighbour> = self.state.read(LeaderState::neighbours);
        join_all(neighbours.iter().map(|neighbour| neighbour.call(&message))).await;
    }

    async fn sign_off(&self, run: RunId, how: SignOff) {
        self.meeting.withdraw().await;
        self.context.finish_reclaiming().await;
        match (how, self.state.read(|state| state.parent.clone())) {
            (SignOff::TellParent, Some(parent)) => _ = parent.call(&Leave).await,
            (SignOff::ForgetRun, _) => self.context.forget_run(&self.settings.job, run).await,
            _ => {}
        }
    }

    pub(super) async fn on_enter(self: Arc<Self>, incoming: Incoming<Enter>) -> SentOutcome {
        let Incoming { request: Enter { call, summary }, link, .. } = incoming;
        match summary {
            None => self.report_entry(&link, call, None),
            Some(SentSummary::Whole(summary)) => self.report_entry(&link, call, Some(*summary)),
            Some(SentSummary::InPages(length)) => self.fetch_entry(&link, call, length).await,
        }
        // A program may fork as soon as it has joined, and the child would keep the listener's name.
        let may_answer =
            |state: &LeaderState| state.has_freed_name || !state.has_finished_joining();
        let outcome =
            self.state.wait_for(|state| state.protocol.outcome(call).filter(|_| may_answer(state)));
        self.pages.send_outcome(call, outcome.await)
    }

    fn report_entry(&self, link: &Link, call: Call, mut summary: Option<SummaryResult>) {
        if let Some(Ok(summary)) = &mut summary {
            summary.last_entry.heard_at = self.context.host.now();
        }
        self.report_for(link, |child| LeaderEvent::ChildEntered { child, call, summary });
    }

    /// Reports the entry of the child at `link`, whose summary has `length` bytes. A child that gives
    /// no page is lost, or has left the call.
    async fn fetch_entry(&self, link: &Link, call: Call, length: u32) {
        let _alone = self.fetching.lock().await;
        // A leader is asked over its newest link. One that is stuck would hold up all other children.
        let leader =
            self.state.read(LeaderState::leaders_below).into_iter().find(|it| it.owns(link));
        let leader = &leader;
        let ask = |page| async move {
            match leader {
                Some(leader) => leader.call(&page).await.ok().flatten(),
                None => link.call(&page).await.ok().flatten(),
            }
        };
        let fetched = fetch(Paged::Summary(call), length, ask).await;
        if let Some(summary) = fetched.unwrap_or_else(|error| Some(Err(error))) {
            self.report_entry(link, call, Some(summary));
        }
    }

    pub(super) async fn on_call_started(self: Arc<Self>, incoming: Incoming<CallStarted>) {
        self.report(LeaderEvent::CallStarted(incoming.request.0));
    }

    pub(super) async fn on_run_lost(self: Arc<Self>, incoming: Incoming<RunLost>) {
        self.report(LeaderEvent::RunLost(incoming.request.0));
    }

    pub(super) async fn on_leave(self: Arc<Self>, incoming: Incoming<Leave>) {
        self.report_for(&incoming.link, LeaderEvent::ChildLeft);
    }
}
