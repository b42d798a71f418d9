//! A save mends what it inherits, because a server is silent. The new stripes are lost before they
//! are synced, and so is all that parity covers of the old. The mended segments are then beyond
//! repair, but those that they were made from need only the silent server to come back.

use std::sync::Arc;
use std::time::Duration;

use sheaf_net::{Host, Step};

use super::save;
use crate::after_faults::check_aftermath;
use crate::harm::Effect;
use crate::pattern::File;
use crate::world::{Condition, Cue, Death, Site, World};

const ABSENCE: Duration = Duration::from_secs(12);

pub async fn tell(world: &Arc<World>, host: &Host, file: &File) {
    save(world, file, 1).await;
    let (servers, cues) = (world.servers(), &world.cues);
    let absence = async {
        world.harms.add(servers[0], Effect::Impaired, world.now(), ABSENCE);
        let _cut = world.conditions.impose(Condition::Cut(Some(servers[0]), None));
        host.sleep(ABSENCE).await;
    };
    let mended = async {
        cues.wait_for(Cue::Step(Step::Sealed), 0).await;
        cues.wait_for(Cue::Step(Step::TaskDone), 0).await
    };
    let relapse = async {
        if host.timeout(ABSENCE, mended).await.is_some() {
            world.count("relapses");
            strike(world, &servers[1..]);
        }
    };
    tokio::join!(biased; absence, relapse, save(world, file, 2));
    check_aftermath(world, host, std::slice::from_ref(file)).await;
}

/// Restarts `servers`, and the first few with empty disks.
fn strike(world: &World, servers: &[Site]) {
    for (place, &site) in servers.iter().enumerate() {
        let residents = world.executor.living(|other| other == site);
        residents.iter().for_each(|process| process.kill(Death::Killed));
        world.harms.add(site, Effect::Impaired, world.now(), Duration::ZERO);
        if let Site::Server(id) = site
            && place < world.cluster.parity.into()
        {
            world.disk(id).restore(&Default::default());
            world.harms.add(site, Effect::Lost, world.now(), Duration::ZERO);
        }
    }
}
