//! Racing a late seal, or a late reading, against a rebuild of its parts. [`SealProgress`] decides when to begin.
//!
//! A rebuild that fails is forgotten, and the seal is then waited for as usual.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use sheaf_core::durable::{Event, MakeDurable, SealProgress, UnconfirmedParts};
use sheaf_core::image::{LostParts, Part};
use sheaf_core::message::aggregator::Task;

use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;

impl Attempt<'_> {
    /// Seals `parts`, or else runs the `rebuild_tasks` for those that are on late servers.
    pub async fn seal_or_rebuild(
        &mut self,
        parts: &[&Part],
        spent: Duration,
        rebuild_tasks: impl FnOnce(&LostParts) -> Vec<Task>,
    ) -> Event {
        let (Context { host, cluster, servers, .. }, transfer) =
            (self.context, self.report.phases.transfer);
        let mut progress = SealProgress::new(cluster, self.policy.parity, parts, transfer);
        let (began, mut hedge_after) = (host.now(), None);
        let mut answers = servers.seal_each(parts.iter().copied().copied(), spent);
        loop {
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some((server, lacking)) => progress.answered(server, lacking),
                    None => return Event::Sealed(progress.into_lacking()),
                },
                Some(()) = OptionFuture::from(hedge_after.map(|time| host.sleep(time))) => break,
            }
            hedge_after = progress.hedge_after(host.now() - began, || self.servers_to_avoid());
        }
        let late = progress.awaited_parts();
        let rest = answers.flat_map(|(_, lacking)| futures::stream::iter(lacking)).collect();
        self.race(rest, rebuild_tasks(&late), late).await
    }

    /// Has the servers read `parts`, or else rebuilds those that are on late servers. It
    /// answers as a seal does, and adds each part that passes to `found_intact`.
    pub async fn read_or_rebuild(
        &mut self,
        machine: &MakeDurable,
        parts: &[&Part],
        found_intact: &mut BTreeSet<Part>,
    ) -> Event {
        let Context { host, cluster, servers, .. } = self.context;
        let mut progress = SealProgress::new(cluster, self.policy.parity, parts, Duration::ZERO);
        let holders = BTreeSet::from_iter(parts.iter().map(|part| part.server));
        let share_of = |server| {
            Vec::from_iter(parts.iter().map(|part| **part).filter(|part| part.server == server))
        };
        let read = |server| {
            let share = share_of(server);
            async move { (server, servers.scrub(share.into_iter()).await) }
        };
        let mut answers = FuturesUnordered::from_iter(holders.into_iter().map(read));
        let mut note = |server, damaged: &UnconfirmedParts| {
            let is_intact = |part: &Part| !damaged.contains_key(&(part.server, part.object));
            found_intact.extend(share_of(server).into_iter().filter(is_intact));
        };
        let (began, mut hedge_after) = (host.now(), None);
        loop {
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some((server, damaged)) => {
                        note(server, &damaged);
                        progress.answered(server, damaged);
                    }
                    None => return Event::Sealed(progress.into_lacking()),
                },
                Some(()) = OptionFuture::from(hedge_after.map(|time| host.sleep(time))) => break,
            }
            if !machine.is_repair() {
                hedge_after =
                    progress.hedge_reading_after(host.now() - began, || self.servers_to_avoid());
            }
        }
        let late = progress.awaited_parts();
        let rest = async move {
            let mut all = UnconfirmedParts::new();
            while let Some((server, damaged)) = answers.next().await {
                note(server, &damaged);
                all.extend(damaged);
            }
            all
        };
        self.race(rest, machine.rebuild_tasks(&late), late).await
    }

    /// Runs the `tasks` that rebuild the `late` parts, unless their `seal` succeeds first.
    async fn race(
        &mut self,
        seal: impl Future<Output = UnconfirmedParts>,
        tasks: Vec<Task>,
        late: LostParts,
    ) -> Event {
        let servers = late.iter().map(|(server, _)| *server).collect();
        events::late_seal(self.id, late.len(), &servers);
        self.avoided.extend(servers);
        let (mut seal, mut rebuild) = (pin!(seal), pin!(self.rebuild(tasks)));
        let (lacking, results) = tokio::select! {
            biased;
            lacking = &mut seal => match lacking.is_empty() {
                true => return Event::Sealed(lacking),
                false => (Some(lacking), rebuild.await),
            },
            results = &mut rebuild => (None, results),
        };
        match (results.and_then(|results| results.into_iter().collect()), lacking) {
            (Ok(rebuilt), _) => Event::RebuiltInstead { late, rebuilt },
            (Err(_), Some(lacking)) => Event::Sealed(lacking),
            (Err(_), None) => Event::Sealed(seal.await),
        }
    }
}
