//! Racing a late seal against a rebuild of its parts. [`SealProgress`] decides when to begin.
//!
//! A rebuild that fails is forgotten, and the seal is then waited for as usual.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use sheaf_core::durable::{Event, SealProgress, UnconfirmedParts};
use sheaf_core::image::{LostParts, Part};
use sheaf_core::message::aggregator::Task;
use sheaf_core::message::server::Probe;
use sheaf_core::{ServerId, timeouts};

use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;
use crate::restarts::all_lacking;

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
        let to_seal = parts.iter().copied().copied().collect();
        let mut answers = self.restarts.clone().seal_each(servers, to_seal, spent);
        loop {
            let hedge = hedge_after.map(|time| {
                host.timeout(time, self.until_unwell(progress.awaited_servers(), began))
            });
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some((server, lacking)) => progress.answered(server, lacking),
                    None => return Event::Sealed(progress.into_lacking()),
                },
                Some(_) = OptionFuture::from(hedge) => break,
            }
            hedge_after = progress.hedge_after(host.now() - began, || self.servers_to_avoid());
        }
        let late = progress.awaited_parts();
        self.race(all_lacking(answers), rebuild_tasks(&late), late).await
    }

    /// Ends only if none of the `late` servers is just busy with the seal that `began` then: each is
    /// silent, or its disk had stalled before. Waiting any longer for those would be in vain.
    async fn until_unwell(&self, late: Vec<ServerId>, began: Duration) {
        let Context { host, servers, .. } = self.context;
        let grace = (host.now() - began).max(timeouts::LATE_SEAL_GRACE);
        host.sleep(grace / 2).await;
        let is_unwell = |server| async move {
            let health = host.timeout(grace, servers.ask(server, Probe)).await.flatten();
            health.is_none_or(|health| health.disk_stall > host.now() - began)
        };
        if join_all(Vec::from_iter(late.into_iter().map(is_unwell))).await.contains(&false) {
            std::future::pending().await
        }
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
