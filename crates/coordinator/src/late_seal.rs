//! Hedging a late seal: a save does not wait for the last server if it can do without it.
//!
//! A server whose sync is much later than all others may be dead, cut off, or on a crawling disk.
//! There is no need to find out which. Its new stripes are rebuilt on other servers while the seal
//! stays outstanding, and whichever succeeds first counts.
//!
//! - This decides only where stripes lie. What was rebuilt is sealed and confirmed in a new round.
//! - A rebuild that fails is forgotten, and the seal is waited for as usual.
//! - It is never begun if it would make groups narrower. So it wins only a few times in one save.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use sheaf_core::cluster::ServerConfig;
use sheaf_core::image::{LostParts, Manifest, Part};
use sheaf_core::{ServerId, timeouts};
use sheaf_store::UnconfirmedParts;

use crate::attempt::Attempt;
use crate::durable::Rebuilt;

/// How the sealing of new parts has ended.
pub enum Sealed {
    /// Every server has answered or been given up on, and these parts are not durable.
    Answered(UnconfirmedParts),
    /// The segments with parts on late servers were rebuilt first.
    Rebuilt(Vec<Rebuilt>),
}

/// The bytes of new parts on each of some servers.
type Holdings = BTreeMap<ServerId, u64>;

fn sum(holdings: &Holdings) -> u64 {
    holdings.values().copied().fold(0, u64::saturating_add)
}

impl Attempt<'_> {
    /// Seals the `new` parts of `manifests`, or else rebuilds those that are on late servers.
    pub async fn seal_or_rebuild(&mut self, manifests: &[Manifest], new: &[&Part]) -> Sealed {
        let (host, servers) = (&self.context.host, &self.context.servers);
        let (mut awaited, mut lacking) = (Holdings::new(), UnconfirmedParts::new());
        for part in new {
            let bytes = awaited.entry(part.server).or_default();
            *bytes = bytes.saturating_add(part.bytes);
        }
        let (began, total) = (host.now(), sum(&awaited));
        let (mut answers, mut patience) = (servers.seal_each(new.iter().copied().copied()), None);
        loop {
            tokio::select! {
                biased;
                answer = answers.next() => {
                    let Some((server, refused)) = answer else { return Sealed::Answered(lacking) };
                    awaited.remove(&server);
                    lacking.extend(refused);
                }
                Some(()) = OptionFuture::from(patience.map(|time| host.sleep(time))) => break,
            }
            patience = (lacking.is_empty() && self.can_do_without(&awaited))
                .then(|| self.patience_for(&awaited, total, host.now() - began));
        }

        let late = new.iter().filter(|part| awaited.contains_key(&part.server));
        let lost: LostParts = late.map(|part| (part.server, part.object)).collect();
        let rest = answers.map(|(_, refused)| futures::stream::iter(refused)).flatten().collect();
        let earlier = self.late.clone();
        self.late.extend(awaited.keys());
        let sealed = self.race(rest, manifests, &lost).await;
        if matches!(sealed, Sealed::Answered(_)) {
            self.late = earlier;
        }
        sealed
    }

    /// Rebuilds the `lost` parts, unless the `seal` of all of them succeeds first.
    async fn race(
        &mut self,
        seal: impl Future<Output = UnconfirmedParts>,
        manifests: &[Manifest],
        lost: &LostParts,
    ) -> Sealed {
        let (attempt, parts, servers) = (self.id, lost.len(), &self.late);
        tracing::info!(event = "late_seal", %attempt, parts, ?servers, "rebuilding beside a late sync");
        let (mut seal, mut rebuild) = (pin!(seal), pin!(self.rebuild(manifests, lost)));
        let (lacking, rebuilt) = tokio::select! {
            biased;
            lacking = &mut seal => match lacking.is_empty() {
                true => return Sealed::Answered(lacking),
                false => (Some(lacking), rebuild.await),
            },
            rebuilt = &mut rebuild => (None, rebuilt),
        };
        match (rebuilt, lacking) {
            (Ok((rebuilt, failed)), _) if failed.is_empty() => Sealed::Rebuilt(rebuilt),
            (_, Some(lacking)) => Sealed::Answered(lacking),
            (_, None) => Sealed::Answered(seal.await),
        }
    }

    /// Whether parity covers the `late` servers, and the others have room for full groups.
    fn can_do_without(&self, late: &Holdings) -> bool {
        let (cluster, parity) = (&self.context.cluster, usize::from(self.policy.parity));
        let is_late = |server: &&ServerConfig| late.contains_key(&server.id);
        let domains: BTreeSet<_> =
            cluster.servers.iter().filter(is_late).map(ServerConfig::domain).collect();
        if !(1..=parity).contains(&domains.len()) {
            return false;
        }
        let avoid = self.avoid();
        let usable = cluster.in_service().filter(|s| !(is_late(s) || avoid.contains(&s.id)));
        let others: BTreeSet<_> = usable.map(ServerConfig::domain).collect();
        others.len() >= cluster.width_with(self.policy.parity) + parity
    }

    /// How much longer `late` servers get, when the others took `elapsed`. A rebuild loads the
    /// whole cluster, so the more it would have to read, the later it begins.
    fn patience_for(&self, late: &Holdings, total: u64, elapsed: Duration) -> Duration {
        let width = self.context.cluster.width_with(self.policy.parity) as f64;
        let share_to_read = width * sum(late) as f64 / total.max(1) as f64;
        let rebuilding = self.report.phases.transfer.mul_f64(share_to_read.min(1.0));
        elapsed.max(timeouts::LATE_SEAL_GRACE) + rebuilding / 2
    }
}
