//! Choosing the maintenance server, by the [`MaintenanceOwner`] record in the catalog.

use std::time::Duration;

use futures::future::join_all;
use sheaf_catalog::CatalogError;
use sheaf_core::message::server::Probe;
use sheaf_core::records::MaintenanceOwner;
use sheaf_core::{ServerId, timeouts};

use crate::Context;

/// The most ticks between two claims of a server that stands by.
const LONGEST_POLL_TICKS: u32 = 30;

/// Maintenance is handed to one of the first so many servers, since those ask for it most often.
const SUCCESSORS: usize = 6;

/// Another server's record as the owner, and since when this server has seen it unchanged.
#[derive(Default)]
struct OwnerWatch(Option<(MaintenanceOwner, Duration)>);

impl OwnerWatch {
    /// `owner` is `None` if the catalog did not answer. The owner may have been unable to renew its
    /// record then too, so the count starts again.
    fn note(&mut self, owner: Option<MaintenanceOwner>, now: Duration) {
        let unchanged = self.0.filter(|(last, _)| Some(*last) == owner);
        self.0 = unchanged.or(owner.map(|owner| (owner, now)));
    }

    /// The record, if it has not been renewed for `timeout`.
    fn lapsed(&self, timeout: Duration, now: Duration) -> Option<MaintenanceOwner> {
        self.0.filter(|(_, since)| now > *since + timeout).map(|(owner, _)| owner)
    }
}

/// Returns once `server` is the owner. The later a server comes in the cluster file, the less often
/// it asks, so that a large cluster does not load the catalog. One that `has_just_started` does not go on with
/// the turn of its last boot: each boot counts all leases and outages anew, so in a crash loop none would end.
pub async fn become_owner(context: &Context, server: ServerId, mut has_just_started: bool) {
    let Context { host, cluster, ledger, .. } = context;
    let place = cluster.servers.iter().position(|it| it.id == server).unwrap_or(0) as u32;
    let pause = timeouts::maintenance_tick(cluster) * (1 + place / 2).min(LONGEST_POLL_TICKS);
    let (mut watch, mut has_warned) = (OwnerWatch::default(), false);
    loop {
        if has_just_started && let Ok(owner) = ledger.maintenance_owner().await {
            has_just_started = false;
            if let Some(own) = owner.filter(|owner| owner.server == server) {
                hand_over(context, own).await;
            }
        }
        let lapsed = watch.lapsed(timeouts::owner_takeover(cluster), host.now());
        let owner = ledger.claim_maintenance(server, lapsed).await;
        match &owner {
            Ok(owner) if owner.server == server => return,
            Err(why @ CatalogError::Outdated(_)) if !has_warned => {
                tracing::warn!("repair and reclaiming must wait: {why}");
            }
            _ => {}
        }
        has_warned = matches!(owner, Err(CatalogError::Outdated(_)));
        watch.note(owner.ok(), host.now());
        host.sleep(pause).await;
    }
}

/// Gives the `own` record to a server that answers. It is drawn by lot, or two that crash would take turns.
async fn hand_over(context: &Context, own: MaintenanceOwner) {
    let Context { host, cluster, ledger, servers, .. } = context;
    let others = cluster.in_service().map(|it| it.id).filter(|id| *id != own.server);
    let ask = async |id| {
        let answer =
            host.timeout(timeouts::maintenance_tick(cluster), servers.ask(id, Probe)).await;
        answer.flatten().is_some_and(|health| health.has_caught_up).then_some(id)
    };
    let answers = join_all(Vec::from_iter(others.take(SUCCESSORS).map(ask))).await;
    let able = Vec::from_iter(answers.into_iter().flatten());
    if let Some(successor) = able.get(host.random() as usize % able.len().max(1)) {
        ledger.claim_maintenance(*successor, Some(own)).await.ok();
    }
}

/// Renews the record of `server` as the owner, and returns once another server has taken over.
pub async fn renew_until_replaced(context: &Context, server: ServerId) {
    let Context { host, cluster, ledger, .. } = context;
    loop {
        host.sleep(timeouts::owner_renewal(cluster)).await;
        if ledger.claim_maintenance(server, None).await.is_ok_and(|it| it.server != server) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    /// Looks once a second, and says whether the owner has lapsed a second after the last look.
    fn has_lapsed(renewals: &[Option<u64>]) -> bool {
        let (mut watch, mut now) = (OwnerWatch::default(), Duration::ZERO);
        for seen in renewals {
            watch
                .note(seen.map(|renewals| MaintenanceOwner { server: ServerId(0), renewals }), now);
            now += Duration::from_secs(1);
        }
        watch.lapsed(TIMEOUT, now).is_some()
    }

    #[test]
    fn an_owner_lapses_when_its_record_has_stayed_the_same_for_too_long() {
        assert!(!has_lapsed(&[Some(1); 5]));
        assert!(has_lapsed(&[Some(1); 6]));
    }

    #[test]
    fn a_renewal_or_a_silent_catalog_starts_the_count_again() {
        assert!(!has_lapsed(&[1, 1, 1, 1, 2, 2, 2, 2].map(Some)));
        assert!(!has_lapsed(&[&[Some(1); 5][..], &[None], &[Some(1); 5]].concat()));
    }
}
