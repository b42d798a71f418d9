//! A close meets two deaths: of the member that copies the flat file, and of an earlier job whose draft
//! takes room. The folder is full just as the first has been waited out. The two waits must not add up.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::RunId;
use sheaf_net::{Host, Step};

use super::handle::Role;
use super::record::Record;
use super::{Weather, kill_job, run_round};
use crate::fault_log::Effect;
use crate::times::SECOND;
use crate::world::{Death, Room, Site, Trigger, World};

pub async fn play(world: &Arc<World>, host: &Host) {
    world.history.ignore_catalog(true);
    let record = Arc::new(Record::default());
    let round = async |roles| {
        run_round(world, host, &record, RunId(world.rng.any()), roles, Weather::Faulty).await
    };
    round(&[Role::NeverCloses]).await;
    kill_job(world);

    let faults = async {
        let copier = world.triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
        let copier = copier.expect("a member copies the draft");
        world.fault_log.add(copier.site, Effect::Fatal, world.now(), Duration::ZERO);
        copier.kill(Death::Killed);
        world.sleep(25 * SECOND).await;
        *world.folder.room.lock() = Room::OnlyForRecords;
        world.fault_log.add(Site::Catalog, Effect::Full, world.now(), 10 * SECOND);
        world.sleep(10 * SECOND).await;
        *world.folder.room.lock() = Room::Plenty;
    };
    tokio::join!(biased; faults, round(&[Role::Writer, Role::Writer]));
}
