//! Racing a late seal against a rebuild of its parts. [`SealProgress`] decides when to begin.
//!
//! A rebuild that fails is forgotten, and the seal is then waited for as usual.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use sheaf_core::durable::{Event, SealProgress, UnconfirmedParts};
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
