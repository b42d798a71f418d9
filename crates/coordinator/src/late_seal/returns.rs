//! Giving up a rebuild once the servers that it does without are back with all that they had.
//!
//! It would otherwise write a second copy of their parts, for which the disks may have no room.

use std::collections::BTreeSet;
use std::future::pending;

use futures::future::BoxFuture;
use sheaf_catalog::CatalogError;
use sheaf_core::durable::{MakeDurable, SavedCell};
use sheaf_core::image::LostParts;
use sheaf_core::message::aggregator::{Done, TaskResult};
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
        let are_many = self.context.servers.are_short(self.policy.parity);
        let (before, back) = (self.last_epoch, self.until_confirmed(round.machine, lost, are_many));
        let results = tokio::select! {
            biased;
            results = self.rebuild(round.machine, lost, round.saves) => results,
            () = back => return Err(self.ask_again(round, lost, before)),
        };
        let are_many = are_many || self.context.servers.are_short(self.policy.parity);
        round.findings.lost_to_outage = are_many.then(|| lost.clone());
        results
    }

    /// As [`Self::redo`], but fails if that is for want of many servers, and those come back.
    pub async fn redo_unless_back(
        &mut self,
        round: &mut Round<'_>,
        cells: &BTreeSet<SavedCell>,
    ) -> Result<Vec<Done>, SheafError> {
        let Some(lost) = round.findings.lost_to_outage.take() else {
            return self.redo(cells, round.saves).await;
        };
        let (before, back) = (self.last_epoch, self.until_confirmed(round.machine, &lost, true));
        tokio::select! {
            biased;
            results = self.redo(cells, round.saves) => return results,
            () = back => {}
        }
        Err(self.ask_again(round, &lost, before))
    }

    /// Gives up what was written after the epoch `before`, since the holders of the `lost` parts are back.
    fn ask_again(&mut self, round: &mut Round<'_>, lost: &LostParts, before: Epoch) -> SheafError {
        self.abandon_since(before);
        round.findings.returned.extend(lost.iter().map(|(server, _)| *server));
        Status::Unavailable.because("servers have been away, and are to be asked again")
    }

    /// Notes that no manifest will name what has been written under the epochs after `before`.
    pub fn abandon_since(&mut self, before: Epoch) {
        (before.0 + 1..=self.last_epoch.0).for_each(|it| self.abandon(Epoch(it)));
    }

    /// Notes that no manifest will name what has been written under `epoch`.
    pub fn abandon(&mut self, epoch: Epoch) {
        self.cleanup.note_revoked(epoch);
        self.cleanup.note_waste();
    }

    /// Ends once the servers have all the `lost` parts after all. It never does if one says that it has not.
    ///
    /// A server that was killed reads its parts again before it seals them. To do without more servers than
    /// parity covers would fill the disks meanwhile. So if those that are out `are_many`, or become so, it is
    /// enough that all the holders are back and at work.
    fn until_confirmed(
        &self,
        machine: &MakeDurable,
        lost: &LostParts,
        mut are_many: bool,
    ) -> BoxFuture<'static, ()> {
        let parts = machine.parts_among(lost);
        let unsealed = Vec::from_iter(parts.iter().copied().filter(|it| machine.must_seal(it)));
        let (context, seals) = (self.context.clone(), self.seals.clone());
        let mut may_stay = parts.iter().all(|part| !self.retired.contains(&part.server));
        let parity = self.policy.parity;
        Box::pin(async move {
            let (host, servers) = (&context.host, &context.servers);
            let tick = || host.sleep(timeouts::request_tick(&context.cluster));
            while may_stay {
                tick().await;
                are_many |= servers.are_short(parity);
                let all_at_work = async {
                    tick().await;
                    while parts.iter().any(|part| servers.is_down(part.server)) {
                        tick().await;
                    }
                };
                let mut lacking = tokio::select! {
                    biased;
                    lacking = seals.seal(servers, unsealed.clone(), Default::default()) => lacking,
                    () = all_at_work, if are_many => return,
                };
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
