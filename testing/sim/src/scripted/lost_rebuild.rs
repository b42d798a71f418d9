//! A save rebuilds what it inherits, because a server is silent. The new stripes are lost before
//! they are synced, and so is all that parity covers of the old. The rebuilt segments are then
//! beyond repair, but the original ones need only the silent server to come back.

use std::sync::Arc;
use std::time::Duration;

use sheaf_net::{Host, Step};

use super::save;
use crate::after_faults::check_after_faults;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::world::{Condition, Death, Site, Trigger, World};

const ABSENCE: Duration = Duration::from_secs(12);

pub async fn play(world: &Arc<World>, host: &Host, file: &File) {
    save(world, file, 1).await;
    let (servers, triggers) = (world.servers(), &world.triggers);
    let absence = async {
        world.fault_log.add(servers[0], Effect::Impaired, world.now(), ABSENCE);
        let _cut = world.conditions.impose(Condition::Cut(Some(servers[0]), None));
        host.sleep(ABSENCE).await;
    };
    let rebuilt = async {
        triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
        triggers.wait_for(Trigger::Step(Step::TaskDone), 0).await
    };
    let lost_rebuild = async {
        if host.timeout(ABSENCE, rebuilt).await.is_some() {
            world.count("lost rebuilds");
            inject(world, &servers[1..]);
        }
    };
    tokio::join!(biased; absence, lost_rebuild, save(world, file, 2));
    check_after_faults(world, host, std::slice::from_ref(file)).await;
}

/// Restarts `servers`, and the first few with empty disks.
fn inject(world: &World, servers: &[Site]) {
    for (place, &site) in servers.iter().enumerate() {
        let at_site = world.executor.living(|other| other == site);
        at_site.iter().for_each(|process| process.kill(Death::Killed));
        world.fault_log.add(site, Effect::Impaired, world.now(), Duration::ZERO);
        if let Site::Server(id) = site
            && place < world.cluster.parity.into()
        {
            world.disk(id).restore(&Default::default());
            world.fault_log.add(site, Effect::Lost, world.now(), Duration::ZERO);
        }
    }
}
