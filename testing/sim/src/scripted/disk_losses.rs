//! Disks are lost one after another, and repair keeps up, while whoever holds a checkpoint is
//! paused. What it holds is then beyond parity, and what the catalog has is whole.
//!
//! The losses are left out of the fault log, so they excuse no error. A pause of more than a rank
//! may be silent excuses the loss of that one run, and nothing else. Its call must still end soon.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};
use sheaf_coordinator::{OpenFlags, StoreClient};
use sheaf_core::{ByteRange, ServerId};
use sheaf_net::{Host, Step};

use super::{load, save};
use crate::Promise;
use crate::after_faults::check_after_faults;
use crate::fault_log::{Effect, LONGEST_CALL};
use crate::owner::{Ending, Owner};
use crate::pattern::File;
use crate::times::SILENCE;
use crate::world::{Site, Trigger, World};

/// Everything that holds a checkpoint in order to use it.
#[derive(Debug, Clone, Copy)]
enum Holder {
    Load,
    /// A save that inherits.
    Save,
    /// The beginning of a draft.
    Begin,
    Close,
    /// A listing of a checkpoint's extents.
    Listing,
}

pub async fn play(world: &Arc<World>, host: &Host, file: &File) {
    use Holder::*;
    let holder = world.rng.pick(&[Load, Save, Begin, Close, Listing]);
    world.count(format!("held by {holder:?}"));
    let begin = Owner::begin(world, 0, file.clone(), OpenFlags::default());
    save(world, file, 1).await;
    match holder {
        Load => interrupt(Step::Opened, world, host, load(world, file)).await,
        Save => interrupt(Step::Opened, world, host, save(world, file, 2)).await,
        Listing => interrupt(Step::Opened, world, host, list(world, file)).await,
        Begin => {
            let Some(owner) = interrupt(Step::Opened, world, host, begin).await else { return };
            load(world, &owner.draft).await;
            owner.end(Ending::Discard).await;
        }
        Close => {
            let Some(owner) = begin.await else { return };
            save(world, &owner.draft, 2).await;
            interrupt(Step::Sealed, world, host, owner.end(Ending::Commit)).await;
        }
    }
    check_after_faults(world, host, std::slice::from_ref(file)).await;
}

/// Makes a `call`, which stands still at `step` while the disks are lost.
async fn interrupt<T>(step: Step, world: &World, host: &Host, call: impl Future<Output = T>) -> T {
    let resumed = lose_disks_at(step, world, host).map(|()| world.now());
    let (resumed, result) = tokio::join!(biased; resumed, call);
    let took = world.now().saturating_sub(resumed);
    if took > LONGEST_CALL {
        world.violate(Promise::Progress, format!("a call went on for {took:?} after its pause"));
    }
    result
}

async fn lose_disks_at(step: Step, world: &World, host: &Host) {
    let Some(holder) = world.triggers.wait_for(Trigger::Step(step), 0).await else { return };
    let paused_at = world.now();
    holder.pause();
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    // Neighbours are in different failure domains.
    for id in (0..=world.cluster.parity.into()).map(ServerId) {
        tracing::info!("FAULT: server {id} gets an empty disk");
        world.disk(id).restore(&Default::default());
        world.switch_off(Site::Server(id));
        while client.degraded_bytes().await != Ok(0) {
            host.sleep(Duration::from_millis(250)).await;
        }
    }
    holder.resume();
    if world.now().saturating_sub(paused_at) > SILENCE {
        world.count("overlong pauses");
        world.fault_log.add(holder.site, Effect::TooLate, paused_at, Duration::ZERO);
    }
}

async fn list(world: &Arc<World>, file: &File) {
    let (inside, name, (play, told)) = (world.clone(), file.key(), mpsc::unbounded());
    world.launch("lister".into(), Site::Node { lane: 0, node: 0 }, |host| async move {
        let client = StoreClient::new(&host, inside.cluster.clone(), inside.ledger(&host));
        let visit = move |range| {
            play.unbounded_send(range).ok();
            ready(Ok(()))
        };
        if let Err(error) = client.extents(&name, None, visit).await {
            inside.violate(Promise::Progress, format!("listing the extents gave {error:?}"));
        }
    });
    let listed: Vec<_> = told.collect().await;
    let mut due: Vec<_> = file.extents(file.limit).iter().collect();
    if let [first, second] = due[..]
        && first.end == second.start
    {
        due = vec![ByteRange::new(first.start, second.end)];
    }
    if listed != due {
        world.violate(Promise::NoMixing, format!("the extents are not {listed:?}"));
    }
}
