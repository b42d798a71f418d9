//! Recovering a catalog that was lost or rolled back, as an operator would.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_coordinator::StoreClient;
use sheaf_net::Host;

use crate::Promise;
use crate::fault_log::Effect;
use crate::times::SECOND;
use crate::world::{Site, World};

/// How long an operator keeps trying to recover the catalog.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1000);

/// Records the catalog as outdated until `remedy` ends. The record grows as time passes, so a call
/// that fails meanwhile is not excused by what is still to come.
pub async fn while_outdated(world: &World, remedy: impl Future<Output = ()>) {
    const STEP: Duration = Duration::from_millis(100);
    world.fault_log.add(Site::Catalog, Effect::Outdated, world.now(), STEP);
    let prolong = async {
        loop {
            world.sleep(STEP).await;
            world.fault_log.set_end(Effect::Outdated, world.now() + STEP);
        }
    };
    tokio::select! {
        biased;
        () = remedy => world.fault_log.set_end(Effect::Outdated, world.now()),
        () = prolong => {}
    }
}

/// What an operator does: runs the command until it succeeds.
pub async fn recover(world: &World, host: &Host) {
    let deadline = world.now() + RECOVERY_TIMEOUT;
    while world.now() < deadline {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        match client.recover(&BTreeSet::new()).await {
            Ok(recovered) => {
                tracing::info!("{recovered:?}");
                return world.count(match recovered.source {
                    Some(_) if recovered.missing.is_empty() => "recoveries",
                    Some(_) => "recoveries without a server",
                    None => "needless recoveries",
                });
            }
            Err(error) => tracing::info!("the recovery fails: {error}"),
        }
        host.sleep(SECOND).await;
    }
    world.violate(Promise::Recoverable, "no recovery succeeds");
}
