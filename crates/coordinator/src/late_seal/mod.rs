//! Asking the servers about their parts, without waiting long for one that is late or restarting.
//!
//! [`Answers`] decides when the parts of such a server are rebuilt instead. That races the server's own
//! answer. A rebuild that fails is forgotten, and the answer is then waited for as usual. If one of several late
//! servers answers, the rebuild begins anew without its parts.

mod cuts;
mod inquiry;
mod returns;

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Either, OptionFuture, join_all};
use sheaf_core::durable::{
    Answers, Event, HedgeCost, MakeDurable, UnconfirmedParts, not_confirmed,
};
use sheaf_core::image::{LostParts, Part};
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::{MeasureRoom, Probe};
use sheaf_core::{ServerId, timeouts};

pub use self::cuts::outwait_cut;
use self::inquiry::{Asking, Inquiry};
pub use self::inquiry::{Findings, Question, does_parity_cover_absent};
use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;
use crate::task::PlannedTask;

/// The round in which a question is asked.
pub struct Round<'r> {
    pub machine: &'r MakeDurable,
    /// The tasks that wrote the new segments, if the ranks still have their bytes.
    pub saves: &'r [PlannedTask],
    pub findings: &'r mut Findings,
    /// See [`timeouts::commit_deadline_ticks`].
    pub spent: Duration,
}

/// The parts on the `late` servers were `rebuilt` before those had answered.
pub struct Overtaken {
    pub late: LostParts,
    pub rebuilt: Vec<Done>,
}

impl From<Overtaken> for Event {
    fn from(Overtaken { late, rebuilt }: Overtaken) -> Self {
        Self::RebuiltInstead { late, rebuilt }
    }
}

/// One of the last few servers that a question has waited for, and since when it has waited for those alone.
#[derive(Default)]
struct LastLate(Option<(ServerId, Duration)>);

impl LastLate {
    fn note(&mut self, answers: &Answers, parity: u8, now: Duration) {
        if let Some(server) = answers.one_of_last(parity.into()) {
            self.0 = Some((server, self.0.map_or(now, |(_, since)| since)));
        }
    }

    fn report(self, attempt: &mut Attempt) {
        if let Some((server, since)) = self.0 {
            attempt
                .report
                .note_late_server(server, attempt.context.host.now().saturating_sub(since));
        }
    }
}

/// Since when the servers that a question still awaits have been late.
///
/// If each late answer began the wait anew, one stall of 6 s would give another stalled disk 12 s.
#[derive(Default)]
struct LateSince(Option<(Duration, BTreeSet<ServerId>)>);

impl LateSince {
    fn update(&mut self, answers: &Answers, now: Duration) -> Duration {
        // A server that has come back has only just been asked.
        let earlier = self.0.take().filter(|(_, awaited)| answers.awaited().is_subset(awaited));
        let since = earlier.map_or(now, |(since, _)| since);
        self.0 = answers.have_most_answered().then(|| (since, answers.awaited().clone()));
        since
    }
}

impl Attempt<'_> {
    /// Gives `ask` each server's share of the sorted `parts`, and gives all that they lack.
    pub async fn ask_each<F: Future<Output = UnconfirmedParts> + Send>(
        &mut self,
        round: &mut Round<'_>,
        question: Question,
        parts: &[&Part],
        ask: impl Fn(Vec<Part>) -> F + Sync,
    ) -> Result<UnconfirmedParts, Overtaken> {
        let (context, parity) = (self.context, self.policy.parity);
        let began = context.host.now();
        let cost = self.hedge_cost(round, question, parts);
        let ask = |parts| -> BoxFuture<'_, _> { Box::pin(ask(parts)) };
        let holds_on = &AtomicBool::new(false);
        let asking =
            Asking { context, parity, silence: self.silence, question, ask: &ask, holds_on };
        let mut inquiry = Inquiry::begin(asking, parts, round.findings);
        let mut last_late = LastLate::default();
        let mut late_since = LateSince::default();
        loop {
            let without = loop {
                let Inquiry { answers, findings, .. } = &inquiry;
                last_late.note(answers, self.policy.parity, context.host.now());
                let can_hedge = round.machine.may_hedge()
                    && answers.can_do_without_late(|| self.servers_to_avoid());
                // While others are waited for anyway, a server that is away has time to come back.
                holds_on.store(can_hedge || !answers.awaited().is_empty(), Relaxed);
                let usual = began..late_since.update(answers, context.host.now());
                let is_time =
                    can_hedge.then(|| until_hedge(context, answers, findings, usual, cost));
                let narrow_after = (round.machine.may_hedge() && !can_hedge).then(|| {
                    answers.narrowing_hedge_after(context.host.now().saturating_sub(began), || {
                        self.servers_to_avoid()
                    })
                });
                let is_time_to_narrow = narrow_after.flatten().map(|time| context.host.sleep(time));
                let is_time = is_time.map(Either::Left).or(is_time_to_narrow.map(Either::Right));
                let may_begin = is_time.map(|is_time| {
                    let has_room = self.until_room(answers, parts);
                    async move {
                        is_time.await;
                        has_room.await
                    }
                });
                let may_begin_early =
                    self.far_behind(round.machine, answers, findings, cost).map(|few| async move {
                        let due = began + few.hedge_of_known_after(cost);
                        context.host.sleep(due.saturating_sub(context.host.now())).await;
                        few
                    });
                tokio::select! {
                    biased;
                    goes_on = inquiry.advance() => if !goes_on {
                        last_late.report(self);
                        return Ok(inquiry.answers.unconfirmed());
                    },
                    Some(()) = OptionFuture::from(may_begin) => break inquiry.answers.clone(),
                    Some(few) = OptionFuture::from(may_begin_early) => break few,
                }
            };
            let lacking = without.unconfirmed();
            if inquiry.findings.has_failed || without.is_much_lacking() {
                // There is a rebuild to come anyway, and the next round would wait for these again.
                inquiry.findings.passed_over.extend(without.awaited());
                last_late.report(self);
                return Ok(lacking);
            }

            let late = LostParts::from_iter(lacking.into_keys());
            match without.away().first().filter(|_| question == Question::Seal) {
                Some(server) => {
                    events::rebuilding(self.id, late.len(), &not_confirmed(*server, None))
                }
                None => events::late_seal(self.id, late.len(), &without.late()),
            }
            let avoided_before = (self.avoided.clone(), self.once_late.clone());
            self.avoided.extend(without.late());
            self.once_late = &self.once_late - &without.late();
            let (retry, before) = (self.retry.clone(), self.last_epoch);
            let rebuild = async {
                let results = self.rebuild(round.machine, &late, round.saves).await;
                holds_on.store(false, Relaxed);
                results.ok()?.into_iter().collect::<Result<_, _>>().ok()
            };
            let answers = inquiry.finish_unless_spared(&late);
            let result = race(answers, late.len(), rebuild, retry.until_a_task_fails()).await;
            if !matches!(result, Some(Err(_))) {
                self.abandon_since(before);
            }
            if let Some(result) = result {
                last_late.report(self);
                return result.map_err(|rebuilt| Overtaken { late, rebuilt });
            }
            // The next rebuild is for the rest alone, and may write to the servers that have answered.
            (self.avoided, self.once_late) = avoided_before;
        }
    }

    /// The servers whose few parts are rebuilt without waiting for the others to answer. Behind long queues
    /// those take a while, and a rebuild that began only then would find the disks idle.
    fn far_behind<'a>(
        &self,
        machine: &MakeDurable,
        answers: &Answers<'a>,
        findings: &Findings,
        cost: HedgeCost,
    ) -> Option<Answers<'a>> {
        if !machine.may_hedge() || !cost.is_from_ranks || findings.has_failed {
            return None;
        }
        let few = answers.of_those_far_behind(|server| self.found_late.contains(&server))?;
        few.can_do_without_late(|| self.servers_to_avoid()).then_some(few)
    }

    /// Ends once the other servers have ample room for a hedge, if that would rebuild inherited `parts` of a
    /// server that may yet answer. It would otherwise fill their disks, and fail writes that are needed.
    fn until_room<'a>(&'a self, answers: &Answers, parts: &'a [&Part]) -> BoxFuture<'a, ()> {
        let Context { host, cluster, servers, .. } = self.context;
        let awaited = answers.awaited().clone();
        let (takers, needed) = answers.room_for_hedge(self.servers_to_avoid());
        Box::pin(async move {
            let is_inherited = |part: &Part| part.object.attempt != self.id;
            if !parts.iter().any(|part| awaited.contains(&part.server) && is_inherited(part)) {
                return;
            }
            loop {
                let measure = |server: &ServerId| servers.ask(*server, MeasureRoom);
                let rooms = join_all(Vec::from_iter(takers.iter().map(measure))).await;
                // The others would have to take the share of one that does not answer.
                let rooms = Vec::from_iter(rooms.into_iter().flatten());
                let in_all = needed.saturating_mul(takers.len() as u64);
                if rooms.iter().min().is_some_and(|least| *least >= in_all / rooms.len() as u64) {
                    return;
                }
                host.sleep(timeouts::longest_hedge_delay(cluster)).await;
            }
        })
    }

    fn hedge_cost(&self, round: &Round, question: Question, parts: &[&Part]) -> HedgeCost {
        let are_all_new = parts.iter().all(|part| part.object.attempt == self.id);
        let is_from_ranks = are_all_new && !round.saves.is_empty();
        HedgeCost {
            transfer_time: self.report.phases.transfer,
            is_from_ranks,
            grace: match is_from_ranks || question == Question::Seal {
                true => timeouts::LATE_SEAL_GRACE,
                // What a save inherits may be far more than it has written.
                false => timeouts::lone_stripe_hedge(&self.context.cluster),
            },
        }
    }
}

/// Gives the `answers`, unless a `rebuild` of so many `parts` succeeds before them, or they find much of that lacking.
/// Even then a rebuild is given up once it `falters`, since it may need the late servers, which have now answered.
/// Gives `None` if the answers do: see [`Inquiry::finish_unless_spared`].
async fn race(
    answers: impl Future<Output = Option<UnconfirmedParts>>,
    parts: usize,
    rebuild: impl Future<Output = Option<Vec<Done>>>,
    falters: impl Future<Output = ()>,
) -> Option<Result<UnconfirmedParts, Vec<Done>>> {
    let (mut answers, mut rebuild) = (pin!(answers), pin!(rebuild));
    let lacking = tokio::select! {
        biased;
        lacking = &mut answers => lacking?,
        rebuilt = &mut rebuild => return match rebuilt {
            Some(rebuilt) => Some(Err(rebuilt)),
            None => answers.await.map(Ok),
        },
    };
    if lacking.is_empty() || 2 * lacking.len() < parts {
        return Some(Ok(lacking));
    }
    tokio::select! {
        biased;
        rebuilt = rebuild => Some(rebuilt.map_or(Ok(lacking), Err)),
        () = falters => Some(Ok(lacking)),
    }
}

/// Ends when it is time to do without the servers that are late with a question. Most answered it in the
/// `usual` period.
fn until_hedge<'c>(
    context: &'c Context,
    answers: &Answers,
    findings: &Findings,
    usual: Range<Duration>,
    cost: HedgeCost,
) -> impl Future<Output = ()> + use<'c> {
    let Context { host, cluster, servers, .. } = context;
    // Until one server has come back, one that is down is more likely dead.
    let shortest_absence =
        answers.away().iter().map(|it| servers.away_for(*it).unwrap_or_default());
    let shortest_absence = shortest_absence.min().filter(|_| findings.has_seen_restart);
    let for_return =
        shortest_absence.map(|it| timeouts::restart_patience(cluster).saturating_sub(it));
    // The writers have waited for such a server already. The ranks' bytes are cheap to write again, unless the save is long.
    // If it has taken its whole share, it was only the last of many long queues.
    let was_late =
        |server: &ServerId| servers.was_late(*server) && answers.has_small_share(*server);
    let is_known = cost.is_from_ranks && answers.awaited().iter().all(was_late);
    let for_answer = match is_known {
        true => answers.hedge_of_known_after(cost),
        false => answers.hedge_after(usual.end.saturating_sub(usual.start), cost),
    };
    let left = (usual.end + for_answer).saturating_sub(host.now());
    let awaited = answers.awaited().clone();
    async move {
        host.sleep(for_return.unwrap_or_default()).await;
        if !awaited.is_empty() {
            host.timeout(left, until_unwell(context, awaited, usual.start, for_answer)).await;
        }
    }
}

/// Ends only if none of the `awaited` servers is just busy with the question that `began` then: each is
/// silent, or its disk had stalled before, and for all of the `patience`. Waiting any longer for those would be in vain.
async fn until_unwell(
    context: &Context,
    awaited: BTreeSet<ServerId>,
    began: Duration,
    patience: Duration,
) {
    let Context { host, servers, .. } = context;
    let grace = host.now().saturating_sub(began).max(timeouts::LATE_SEAL_GRACE);
    host.sleep(grace / 2).await;
    let is_unwell = |server| async move {
        let health = host.timeout(grace, servers.ask(server, Probe)).await.flatten();
        health
            .is_none_or(|health| health.disk_stall > host.now().saturating_sub(began).max(patience))
    };
    if join_all(Vec::from_iter(awaited.into_iter().map(is_unwell))).await.contains(&false) {
        std::future::pending().await
    }
}
