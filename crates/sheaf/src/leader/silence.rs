//! Running a [`SilenceWatch`] during each call: its ticks, its probes, and its verdicts.

use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::RunId;
use sheaf_core::message::job::PingLeader;
use sheaf_core::message::server::Probe;
use sheaf_core::timeouts::{self, NEIGHBOUR_TICK};
use sheaf_core::tree::{LeaderEvent, NeighbourVerdict, SilenceWatch, witnesses, witnesses_needed};
use sheaf_net::{Peer, Watched};

use super::neighbour::Neighbour;
use super::state::{Leader, LeaderState};

impl Leader {
    /// Gives up each neighbour that is silent for too long during a call.
    pub(super) async fn watch_neighbours(&self, run: RunId) -> Infallible {
        let watch = Watched::new(SilenceWatch::new(self.settings.silence, self.settings.lateness));
        tokio::select! {
            biased;
            never = self.count_silences(&watch) => never,
            never = self.probe(&watch, || self.probe_catalog(run)) => never,
            never = self.probe(&watch, || self.probe_neighbours()) => never,
            never = self.probe(&watch, || self.probe_witnesses(&watch)) => never,
        }
    }

    async fn count_silences(&self, watch: &Watched<SilenceWatch>) -> Infallible {
        let host = &self.context.host;
        let watched = |state: &LeaderState| {
            let is_waiting = state.protocol.is_in_call() || state.is_in_slow_poll;
            let neighbours = is_waiting.then(|| state.neighbours());
            neighbours.into_iter().flatten().filter(|one| !one.is_lost()).collect::<Vec<_>>()
        };
        loop {
            let neighbours = self.state.read(watched);
            if neighbours.is_empty() {
                watch.update(SilenceWatch::reset);
                self.state.wait_until(|state| !watched(state).is_empty()).await;
                continue;
            }
            let links = neighbours.iter().filter_map(Neighbour::link);
            let (_pinging, began) =
                (Vec::from_iter(links.map(|link| link.keep_alive())), host.now());
            host.sleep(NEIGHBOUR_TICK).await;
            let statuses: Vec<_> = neighbours.iter().map(Neighbour::status).collect();
            let verdicts =
                watch.update(|watch| watch.tick(host.now().saturating_sub(began), &statuses));
            neighbours.iter().zip(verdicts).for_each(|(one, verdict)| carry_out(verdict, one));
        }
    }

    /// Calls `ask` at every tick while probes are needed, and reports each answer that it gets.
    async fn probe<F: Future<Output = bool>>(
        &self,
        watch: &Watched<SilenceWatch>,
        ask: impl Fn() -> F,
    ) -> Infallible {
        loop {
            watch.wait_until(SilenceWatch::needs_probes).await;
            if ask().await {
                watch.update(SilenceWatch::probe_answered);
            }
            self.context.host.sleep(NEIGHBOUR_TICK).await;
        }
    }

    /// If others have declared the run lost meanwhile, there is no need to wait any longer.
    async fn probe_catalog(&self, run: RunId) -> bool {
        let answer = self.context.peek_loss(run).await;
        if let Ok(Some(reason)) = &answer {
            self.report(LeaderEvent::CannotContinue(reason.clone()));
        }
        answer.is_ok()
    }

    async fn probe_neighbours(&self) -> bool {
        let neighbours = self.state.read(LeaderState::neighbours);
        let pings: FuturesUnordered<_> =
            neighbours.iter().map(|one| one.call(&PingLeader)).collect();
        pings.any(|answer| std::future::ready(answer.is_ok())).await
    }

    /// Each probe has links of its own. On the shared ones, a cut of this node would leave the
    /// servers marked as down for the rest of the call.
    async fn probe_witnesses(&self, watch: &Watched<SilenceWatch>) -> bool {
        watch.wait_until(SilenceWatch::needs_witnesses).await;
        let (host, cluster) = (&self.context.host, &self.context.cluster);
        let silence = timeouts::link_silence(cluster);
        let probe = |address| {
            let server = Peer::new(host, address, silence);
            async move { server.call(&Probe).await.is_ok() }
        };
        let probes: FuturesUnordered<_> = witnesses(cluster).into_iter().map(probe).collect();
        let needed = witnesses_needed(probes.len());
        let answers = probes.filter(|has_answered| std::future::ready(*has_answered));
        answers.take(needed).count().await == needed
    }
}

fn carry_out(verdict: NeighbourVerdict, neighbour: &Neighbour) {
    neighbour.set_needs_redial(verdict != NeighbourVerdict::Wait);
    if let NeighbourVerdict::Lose(silence) = verdict {
        let cause = neighbour.dial_error().map(|why| format!(" ({why})")).unwrap_or_default();
        neighbour.lose(format!("silent for {silence:?}{cause}"));
    }
}
