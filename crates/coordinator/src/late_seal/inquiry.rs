//! Putting one question to each server, and putting it again to one that restarts.
//!
//! In a quick roll one server is always down, so rebuilding its parts would only lead to the next. What it
//! had taken is still there when it is back, and its next boot carries on with that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sheaf_core::durable::{Answers, UnconfirmedParts};
use sheaf_core::image::{LostParts, Part};
use sheaf_core::message::server::{Probe, ServerError};
use sheaf_core::{ServerId, timeouts};
use sheaf_store::Remote;

use super::cuts::is_back_from_cut;
use crate::context::Context;

/// While servers restart, each reads its parts in this many requests. One that took longer than a lap of
/// the roll would never end.
const READS_IN_A_ROLL: usize = 32;
/// A server that comes back so often without answering anything may be crashing on the question.
const MOST_FRUITLESS_RETURNS: u32 = 4;
/// A rebuild begins anew once one in so many of its parts are found to need none.
const SPARED_SHARE: usize = 4;

/// What the servers are asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Question {
    /// To sync parts.
    Seal,
    /// To find parts on their disks.
    Confirm,
    /// To read parts against their checksums.
    Read,
}

/// Asks one server about some of its parts, and gives those that it lacks.
pub type Ask<'a> = &'a (dyn Fn(Vec<Part>) -> BoxFuture<'a, UnconfirmedParts> + Sync);

/// What the questions of one round have found.
#[derive(Default)]
pub struct Findings {
    /// Whether a server has restarted, in this round or before. One that is down then likely comes back.
    pub has_seen_restart: bool,
    /// Whether a part is lacking, so that the round will end in a rebuild.
    pub has_failed: bool,
    /// The servers whose connections broke or were refused. They may be back by now.
    pub away: BTreeSet<ServerId>,
    /// The other servers that were not waited for.
    pub passed_over: BTreeSet<ServerId>,
    /// The servers that were away or down when the round ended.
    pub out: BTreeSet<ServerId>,
    /// The servers whose return has ended a rebuild, in this round or before.
    pub returned: BTreeSet<ServerId>,
    /// What the round's rebuild does without, if more servers were out than parity covers, and may yet return.
    pub lost_to_outage: Option<LostParts>,
}

impl Findings {
    pub fn begin_round(&mut self) {
        let Self { has_seen_restart, returned, .. } = std::mem::take(self);
        *self = Self { has_seen_restart, returned, ..Self::default() };
    }
}

/// Who asks, and what.
#[derive(Clone, Copy)]
pub struct Asking<'a> {
    pub context: &'a Context,
    pub parity: u8,
    /// How long a cut may last.
    pub silence: Duration,
    pub question: Question,
    pub ask: Ask<'a>,
    /// While this is set, a server that is away is waited for without a limit.
    pub holds_on: &'a AtomicBool,
}

/// A question that some servers have yet to answer.
pub struct Inquiry<'a> {
    asking: Asking<'a>,
    pub answers: Answers<'a>,
    pub findings: &'a mut Findings,
    shares: BTreeMap<ServerId, Share<'a>>,
    /// One for each server that is late.
    waits: FuturesUnordered<BoxFuture<'a, (ServerId, News)>>,
}

/// One server's part in it.
struct Share<'a> {
    unanswered: &'a [&'a Part],
    /// How many parts one request has while servers restart.
    batch: usize,
    fruitless_returns: u32,
}

enum News {
    /// A request about so many parts has ended, and not for a broken connection.
    Answered(usize, UnconfirmedParts),
    /// The connection broke or was refused.
    Away,
    /// It answers again. If it has not restarted, then its link was closed because its disk had hung.
    Back { has_restarted: bool },
    /// It has been away for too long.
    Gone,
}

impl<'a> Inquiry<'a> {
    /// Asks about the sorted `parts`.
    pub fn begin(asking: Asking<'a>, parts: &'a [&'a Part], findings: &'a mut Findings) -> Self {
        let mut inquiry = Self {
            asking,
            answers: Answers::new(&asking.context.cluster, asking.parity, parts),
            findings,
            shares: BTreeMap::new(),
            waits: FuturesUnordered::new(),
        };
        for unanswered in parts.chunk_by(|one, next| one.server == next.server) {
            let batch = unanswered.len().div_ceil(READS_IN_A_ROLL);
            let server = unanswered[0].server;
            inquiry.shares.insert(server, Share { unanswered, batch, fruitless_returns: 0 });
            inquiry.ask(server);
        }
        inquiry
    }

    fn ask(&mut self, server: ServerId) {
        let Asking { context, silence, question, ask, .. } = self.asking;
        let Context { host, servers, .. } = context;
        let Share { unanswered, batch, .. } = self.shares[&server];
        let is_in_batches = question == Question::Read && self.findings.has_seen_restart;
        let count = if is_in_batches { batch.min(unanswered.len()) } else { unanswered.len() };
        let asked = host.now();
        let was_down = servers.is_down(server);
        let ask = move || ask(unanswered[..count].iter().copied().copied().collect());
        let news = async move {
            let mut lacking = ask().await;
            for _ in 0..MOST_FRUITLESS_RETURNS {
                let has_gone_silent = !was_down && lacking.values().any(Option::is_none);
                if !has_gone_silent || !is_back_from_cut(context, server, silence).await {
                    break;
                }
                lacking = ask().await;
            }
            let was_away = lacking.values().any(Option::is_none)
                && servers.peer(server).is_ok_and(|peer| peer.was_away(asked));
            (server, if was_away { News::Away } else { News::Answered(count, lacking) })
        };
        self.waits.push(news.boxed());
    }

    /// Waits until some server has answered all, gone away or come back. Gives `false` if none is left to
    /// wait for. Nothing is lost if this is dropped.
    pub async fn advance(&mut self) -> bool {
        while let Some((server, news)) = self.waits.next().await {
            if self.take(server, news) {
                return true;
            }
        }
        false
    }

    /// All that the servers lack, once each has answered or been given up. Gives `None` sooner, once some
    /// turn out to have all their parts, and those are many of the ones `to_rebuild`. The rest may never answer.
    pub async fn finish_unless_spared(
        &mut self,
        to_rebuild: &LostParts,
    ) -> Option<UnconfirmedParts> {
        let holders = BTreeSet::from_iter(to_rebuild.iter().map(|(server, _)| *server));
        let mut late = &holders & &self.answers.late();
        while self.advance().await {
            let still_late = &holders & &self.answers.late();
            let has_one_answered = still_late.len() < late.len();
            late = still_late;
            if has_one_answered && !late.is_empty() {
                let unconfirmed = self.answers.unconfirmed().into_keys();
                let lacking = BTreeSet::from_iter(unconfirmed.map(|(server, _)| server));
                let spared = to_rebuild.iter().filter(|(server, _)| !lacking.contains(server));
                if spared.count() * SPARED_SHARE >= to_rebuild.len() {
                    return None;
                }
            }
        }
        Some(self.answers.unconfirmed())
    }

    /// Says whether the `news` changes who is late, or why.
    fn take(&mut self, server: ServerId, news: News) -> bool {
        let Some(share) = self.shares.get_mut(&server) else { return false };
        let is_seal = self.asking.question == Question::Seal;
        match news {
            News::Answered(count, lacking) => {
                let has_forgotten = lacking.values().any(|why| *why == Some(ServerError::Missing));
                self.findings.has_seen_restart |= is_seal && has_forgotten;
                share.unanswered = &share.unanswered[count..];
                share.fruitless_returns = 0;
                if !share.unanswered.is_empty() && lacking.values().any(Option::is_none) {
                    // Each further request would take as long to fail.
                    self.answers.given_up(server);
                    return true;
                }
                self.answers.note_lacking(lacking);
                if !share.unanswered.is_empty() {
                    self.ask(server);
                    return false;
                }
                self.answers.answered(server);
            }
            News::Away if share.fruitless_returns < MOST_FRUITLESS_RETURNS => {
                self.findings.away.insert(server);
                self.answers.found_away(server);
                self.waits
                    .push(until_back(self.asking, server).map(move |it| (server, it)).boxed());
            }
            News::Away | News::Gone => {
                self.findings.away.insert(server);
                self.answers.given_up(server);
            }
            News::Back { has_restarted } => {
                share.fruitless_returns += 1;
                self.findings.has_seen_restart |= has_restarted;
                self.answers.found_back(server);
                self.ask(server);
            }
        }
        true
    }
}

async fn until_back(asking: Asking<'_>, server: ServerId) -> News {
    let Asking { context, parity, holds_on, .. } = asking;
    let Context { host, cluster, servers, .. } = context;
    let has_restarted = !servers.peer(server).is_ok_and(Remote::is_hung);
    loop {
        host.sleep(timeouts::REDIAL_PAUSE).await;
        if servers.ask(server, Probe).await.is_some() {
            return News::Back { has_restarted };
        }
        // Servers that restart one at a time are never more than parity covers.
        let may_wait = holds_on.load(Relaxed)
            || servers.away_for(server).is_some_and(|it| it < timeouts::restart_patience(cluster))
                && does_parity_cover_absent(context, parity).await;
        if !may_wait {
            return News::Gone;
        }
    }
}

/// Whether parity covers the servers that are out, not counting those that only seem so.
pub async fn does_parity_cover_absent(context: &Context, parity: u8) -> bool {
    if context.servers.are_short(parity) {
        context.servers.reconnect().await;
    }
    !context.servers.are_short(parity)
}
