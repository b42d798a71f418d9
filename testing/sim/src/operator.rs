//! Recovering a catalog that was lost or rolled back, as an operator would.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_coordinator::StoreClient;
use sheaf_core::{ServerId, SheafError};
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

/// What an operator does: runs the command until it succeeds, and goes back if it offers that.
pub async fn recover(world: &World, host: &Host) {
    let deadline = world.now() + RECOVERY_TIMEOUT;
    let mut given_up = BTreeSet::new();
    while world.now() < deadline {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        match client.recover(&given_up).await {
            Ok(recovered) => {
                tracing::info!("{recovered:?}");
                return world.count(match recovered.source {
                    Some(_) if recovered.missing.is_empty() => "recoveries",
                    Some(_) => "recoveries without a server",
                    None => "needless recoveries",
                });
            }
            Err(error) => {
                tracing::info!("the recovery fails: {error}");
                given_up = to_go_back(&error.message).unwrap_or_default();
            }
        }
        host.sleep(SECOND).await;
    }
    world.violate(Promise::Recoverable, "no recovery succeeds");
}

/// Runs `sheaf purge --yes` once, if any server has set anything aside.
pub async fn purge(world: &World, host: &Host) -> Result<(), SheafError> {
    if !has_set_aside(world) {
        return Ok(());
    }
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    client.purge(&client.survey_aside().await?).await?;
    world.count("purges");
    Ok(())
}

/// Whether any disk has a file that only a purge removes.
pub fn has_set_aside(world: &World) -> bool {
    let mut names = world.cluster.servers.iter().flat_map(|server| world.disk(server.id).names());
    names.any(|name| name.starts_with("aside."))
}

/// The servers that a `refusal` says to give up because their newest change had no quorum. Nobody can
/// have been told of that change, and the history's checks find it if somebody was.
fn to_go_back(refusal: &str) -> Option<BTreeSet<ServerId>> {
    let (_, rest) = refusal.split_once("as to a backup, use `--without ")?;
    let (numbers, _) = rest.split_once('`')?;
    numbers.split(',').map(|number| number.parse().ok().map(ServerId)).collect()
}
