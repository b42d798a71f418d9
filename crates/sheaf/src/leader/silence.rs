//! Deciding that a [`Neighbour`] has been silent for too long.
//!
//! A link that carries nothing does not say which end is to blame. If one node is cut off and then
//! the other is, it carries nothing for longer than either outage lasts. So while a neighbour is
//! quiet, a leader checks that the catalog or some other neighbour still answers. If none does, this
//! node is the one that is cut off, and the count starts again.
//!
//! Time is counted in ticks that this process was awake to see. Nobody is watched between calls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::message::job::{EdgeId, PingLeader};
use sheaf_core::{RunId, timeouts};
use sheaf_net::Watched;

use super::neighbour::Neighbour;
use super::{Leader, State};

/// A time in which this node could have missed a neighbour that was in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outage {
    CutOrLongPause,
    /// The kernel keeps what arrives on a link meanwhile, so this matters only if there is no link.
    /// Starting again after every such pause would delay the news of a death beyond 30 s.
    ShortPause,
}

/// For how long one neighbour has not been heard.
#[derive(Default)]
struct Silence {
    signs_of_life: (u64, u64),
    total: Duration,
    /// The part of that since this node's last [`Outage::CutOrLongPause`].
    since_cut: Duration,
    /// And the part since its last outage of any kind.
    since_outage: Duration,
}

impl Silence {
    fn tick(&mut self, signs_of_life: (u64, u64), outage: Option<Outage>) {
        let go_on = |time, restarts| {
            if restarts { Duration::ZERO } else { time + timeouts::NEIGHBOUR_TICK }
        };
        let heard = signs_of_life != self.signs_of_life;
        *self = Self {
            signs_of_life,
            total: go_on(self.total, heard),
            since_cut: go_on(self.since_cut, heard || outage == Some(Outage::CutOrLongPause)),
            since_outage: go_on(self.since_outage, heard || outage.is_some()),
        };
    }

    /// The part that must be the neighbour's own doing.
    fn to_blame(&self, has_link: bool) -> Duration {
        if has_link { self.since_cut } else { self.since_outage }
    }
}

/// Whether this node can reach anyone.
#[derive(Default)]
struct Contact {
    /// Whether some neighbour is quiet, so that it matters.
    is_in_question: bool,
    unanswered_for: Duration,
}

impl Leader {
    /// Loses each neighbour that is silent for too long during a call.
    pub(super) async fn watch_neighbours(&self, run: RunId) -> Infallible {
        let contact = Watched::default();
        tokio::select! {
            biased;
            never = self.count_silences(&contact) => never,
            never = self.probe(&contact, || self.probe_catalog(run)) => never,
            never = self.probe(&contact, || self.probe_neighbours()) => never,
        }
    }

    async fn count_silences(&self, contact: &Watched<Contact>) -> Infallible {
        let (host, mut silences) = (&self.context.host, BTreeMap::<EdgeId, Silence>::new());
        let watched = |state: &State| {
            let leaders = (state.stirred >= state.call).then(|| state.leaders());
            leaders.into_iter().flatten().filter(|one| !one.is_lost()).collect::<Vec<_>>()
        };
        loop {
            let neighbours = self.state.read(watched);
            if neighbours.is_empty() {
                silences.clear();
                contact.update(std::mem::take);
                self.state.wait_until(|state| !watched(state).is_empty()).await;
                continue;
            }
            let links = neighbours.iter().filter_map(Neighbour::link);
            let (_pinging, began) =
                (Vec::from_iter(links.map(|link| link.keep_alive())), host.now());
            host.sleep(timeouts::NEIGHBOUR_TICK).await;
            let outage = self.own_outage(host.now() - began, contact);
            let mut is_in_question = false;
            for neighbour in &neighbours {
                let silence = silences.entry(neighbour.edge()).or_default();
                silence.tick(neighbour.signs_of_life(), outage);
                is_in_question |= silence.total >= timeouts::NEIGHBOUR_QUIET;
                self.judge(neighbour, silence);
            }
            contact.update(|contact| {
                let waited =
                    (contact.unanswered_for + timeouts::NEIGHBOUR_TICK) * u32::from(is_in_question);
                *contact = Contact { is_in_question, unanswered_for: waited };
            });
        }
    }

    /// What has happened to this node in a tick that `took` so long.
    fn own_outage(&self, took: Duration, contact: &Watched<Contact>) -> Option<Outage> {
        let is_cut_off = contact.read(|contact| {
            contact.unanswered_for + timeouts::NEIGHBOUR_TICK >= timeouts::OWN_OUTAGE
        });
        if is_cut_off || took >= timeouts::long_pause(self.settings.silence) {
            return Some(Outage::CutOrLongPause);
        }
        (took >= timeouts::OWN_OUTAGE).then_some(Outage::ShortPause)
    }

    /// Whoever is to blame, no neighbour is waited for longer than a rank may be late.
    fn judge(&self, neighbour: &Neighbour, silence: &Silence) {
        let limit = self.settings.link_silence();
        neighbour.doubt(silence.total >= self.settings.redial_after());
        if silence.to_blame(neighbour.link().is_some()) >= limit
            || silence.total >= self.settings.lateness.max(limit)
        {
            let cause = neighbour.dial_error().map(|why| format!(" ({why})")).unwrap_or_default();
            neighbour.lose(format!("silent for {:?}{cause}", silence.total));
        }
    }

    /// Asks at every tick while it matters, and notes each time that `ask` gets an answer.
    async fn probe<F: Future<Output = bool>>(
        &self,
        contact: &Watched<Contact>,
        ask: impl Fn() -> F,
    ) -> Infallible {
        loop {
            contact.wait_until(|contact| contact.is_in_question).await;
            if ask().await {
                contact.update(|contact| contact.unanswered_for = Duration::ZERO);
            }
            self.context.host.sleep(timeouts::NEIGHBOUR_TICK).await;
        }
    }

    /// If others have declared the run lost meanwhile, there is no need to wait any longer.
    async fn probe_catalog(&self, run: RunId) -> bool {
        let answer = self.context.ledger.peek_loss(run).await;
        if let Ok(Some(reason)) = &answer {
            self.state.update(|state| _ = state.breach.get_or_insert_with(|| reason.clone()));
        }
        answer.is_ok()
    }

    async fn probe_neighbours(&self) -> bool {
        let neighbours = self.state.read(State::leaders);
        let echoes: FuturesUnordered<_> =
            neighbours.iter().map(|one| one.call(&PingLeader)).collect();
        echoes.any(|echo| std::future::ready(echo.is_ok())).await
    }
}
