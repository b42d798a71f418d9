//! Giving up a rebuild once the servers that it does without are back with all that they had.
//!
//! It would otherwise write a second copy of their parts, for which the disks may have no room.

use std::collections::BTreeSet;
use std::future::pending;

use futures::future::BoxFuture;
use sheaf_catalog::CatalogError;
use sheaf_core::durable::MakeDurable;
use sheaf_core::image::LostParts;
use sheaf_core::message::aggregator::TaskResult;
use sheaf_core::{Epoch, SheafError, Status, timeouts};

use super::Round;
use crate::attempt::Attempt;

impl Attempt<'_> {
    /// As [`Self::rebuild`], but fails if that turns out to be needless, or of no use.
    pub async fn rebuild_unless_back(
        &mut self,
        round: &mut Round<'_>,
        lost: &LostParts,
    ) -> Result<Vec<TaskResult>, SheafError> {
        let holders = BTreeSet::from_iter(lost.iter().map(|(server, _)| *server));
        let were_out = holders.is_subset(&round.findings.out);
        // The commit must wait for some of them anyway.
        if were_out
            && !round.machine.is_repair()
            && !self.context.servers.can_replicate(&self.policy).await
        {
            return Err(CatalogError::NoQuorum.into());
        }
        // Servers that keep coming and going must not keep every rebuild from its end.
        if !were_out || holders.is_subset(&round.findings.returned) {
            return self.rebuild(round.machine, lost, round.saves).await;
        }
        let (before, back) = (self.last_epoch, self.until_confirmed(round.machine, lost));
        tokio::select! {
            biased;
            results = self.rebuild(round.machine, lost, round.saves) => return results,
            () = back => {}
        }
        self.abandon_since(before);
        round.findings.returned.extend(holders);
        Err(Status::Unavailable.because("servers have been away, and are to be asked again"))
    }

    /// Notes that no manifest will name what has been written under the epochs after `before`.
    pub fn abandon_since(&mut self, before: Epoch) {
        (before.0 + 1..=self.last_epoch.0).for_each(|it| self.cleanup.note_revoked(Epoch(it)));
        self.cleanup.note_waste();
    }

    /// Ends once the servers have all the `lost` parts after all. It never does if one says that it has not.
    fn until_confirmed(&self, machine: &MakeDurable, lost: &LostParts) -> BoxFuture<'static, ()> {
        let parts = machine.parts_among(lost);
        let unsealed = Vec::from_iter(parts.iter().copied().filter(|it| machine.must_seal(it)));
        let (context, seals) = (self.context.clone(), self.seals.clone());
        let mut may_stay = parts.iter().all(|part| !self.retired.contains(&part.server));
        Box::pin(async move {
            let (host, servers) = (&context.host, &context.servers);
            while may_stay {
                host.sleep(timeouts::request_tick(&context.cluster)).await;
                let mut lacking = seals.seal(servers, unsealed.clone(), Default::default()).await;
                if lacking.is_empty() {
                    lacking = servers.confirm(parts.iter().copied()).await;
                }
                if lacking.is_empty() {
                    return;
                }
                may_stay = lacking.values().all(Option::is_none);
            }
            pending().await
        })
    }
}
