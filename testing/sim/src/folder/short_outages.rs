//! A node's client fails in short spells, for over a minute in all, while that node waits for rank 0.
//! No spell is long enough to fail the join.

use std::sync::Arc;
use std::time::Duration;

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::scripted::in_blocks;
use crate::times::SECOND;
use crate::world::{Caching, ClientFault, Condition, Site, World};

const SPELLS: u32 = 8;
const BREAK: Duration = Duration::from_millis(1500);
const ROOT: Site = Site::Node { lane: 0, node: 0 };
const WAITING: Site = Site::Node { lane: 0, node: 1 };

pub async fn play(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, &file, 4)]));
    let late_ranks = world.executor.living(|site| site == ROOT);
    late_ranks.iter().for_each(|rank| rank.pause());
    for _ in 0..SPELLS {
        let length = 10 * SECOND + world.rng.time(5 * SECOND);
        world.fault_log.add(WAITING, Effect::Failing, world.now(), length);
        let failing =
            world.impose(&[Condition::FileSystem(Some(WAITING), ClientFault::Failing(1))]);
        world.sleep(length).await;
        drop(failing);
        world.sleep(BREAK).await;
    }
    late_ranks.iter().for_each(|rank| rank.resume());
    job.ended().await;
    if job.statuses() != [Some(Ok(()))] {
        world.violate(Promise::Progress, "the job has not saved");
    }
}
