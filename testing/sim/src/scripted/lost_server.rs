//! A server loses power, is cut off or crawls in the middle of a large save. The save must take
//! little longer than one without a fault.
//!
//! The disks are the limit, and a stripe stands for 1 MiB: this is 4 GiB in 0.8 s.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Cluster;
use sheaf_net::Host;

use super::{in_blocks, next_seal, run};
use crate::Promise;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::rng::SharedRng;
use crate::world::{Condition, Site, World, plain_cluster};

const AGGREGATORS: [u16; 2] = [8, 16];
const STRIPES: u64 = 4 << 10;
/// 375 MiB/s, and 5 MiB/s.
const HEALTHY_STRIPE: Duration = Duration::from_micros(2667);
const CRAWLING_STRIPE: Duration = Duration::from_millis(200);
/// The most that a lost server, and a crawling one, may add. Silence takes 4 s to be given up on.
const FOR_A_LOSS: Duration = Duration::from_secs(2);
const FOR_A_CRAWL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// The server loses power, and is back at once.
    Restart,
    PowerLoss,
    Isolation,
    /// The server's disk is slow, from before the save.
    Crawl,
}

pub fn cluster(rng: &SharedRng) -> Cluster {
    plain_cluster(16, rng.pick(&AGGREGATORS), 1, 4096)
}

pub async fn play(world: &Arc<World>, host: &Host) {
    let rng = &world.rng;
    world.set_latency(Duration::from_micros(100));
    world.servers().into_iter().for_each(|site| world.throttle(site, HEALTHY_STRIPE));
    // One node for each aggregator, whether that is listed or runs in the job.
    let nodes = match world.cluster.aggregators.len() {
        0 => rng.pick(&AGGREGATORS).into(),
        listed => listed as u64,
    };
    let healthy = timed_save(world, "healthy", nodes).await;

    let fault = rng.pick(&[Fault::Restart, Fault::PowerLoss, Fault::Isolation, Fault::Crawl]);
    let (delay, allowed) = match fault {
        Fault::Crawl => (Duration::ZERO, FOR_A_CRAWL),
        _ => (healthy * rng.within(10..=95) as u32 / 100, FOR_A_LOSS),
    };
    let inject = async {
        host.sleep(delay).await;
        inject(world, fault, rng.pick(&world.servers())).await
    };
    let took = tokio::select! {
        biased;
        took = timed_save(world, "hit", nodes) => took,
        never = inject => match never {},
    };
    tracing::info!("TIMED: {fault:?} after {delay:.2?}: {took:.2?} against {healthy:.2?}");
    world.count(format!("timed {fault:?}"));
    if took > healthy + allowed {
        let description = format!("{fault:?} made a save of {healthy:?} take {took:?}");
        world.violate(Promise::Progress, description);
    }
}

/// 24 servers with groups of 16+2, for [`behind_long_queues`].
pub fn wide_cluster() -> Cluster {
    plain_cluster(24, 12, 2, 4096)
}

/// As [`play`], with disks so slow that a stripe queues for most of the save: 1.2 GB in 3 s.
pub async fn behind_long_queues(world: &Arc<World>, host: &Host) {
    const STRIPE_TIME: Duration = Duration::from_millis(50);
    const FOR_THE_FAULT: Duration = Duration::from_millis(2500);
    const FOR_THE_NEXT_SAVE: Duration = Duration::from_secs(1);
    let rng = &world.rng;
    world.set_latency(Duration::from_micros(100));
    world.servers().into_iter().for_each(|site| world.throttle(site, STRIPE_TIME));
    let save = |name| timed_save_of(world, name, 12, 1152);
    let (writing, healthy) = with_time_to_seal(world, save("healthy")).await;

    let fault = rng.pick(&[Fault::Restart, Fault::PowerLoss, Fault::Isolation, Fault::Crawl]);
    let inject = async {
        host.sleep(writing * rng.within(20..=50) as u32 / 100).await;
        inject(world, fault, rng.pick(&world.servers())).await
    };
    let (took, next) = tokio::select! {
        biased;
        times = async { (save("hit").await, save("next").await) } => times,
        never = inject => match never {},
    };
    let description =
        format!("{fault:?} made saves of {healthy:.2?} take {took:.2?} and {next:.2?}");
    tracing::info!("TIMED: {description}");
    world.count(format!("timed {fault:?}"));
    if took > healthy + FOR_THE_FAULT || next > healthy + FOR_THE_NEXT_SAVE {
        world.violate(Promise::Progress, description);
    }
}

/// How long a `save` takes until it is synced, and in all. The rest is for reading it back.
async fn with_time_to_seal(
    world: &World,
    save: impl Future<Output = Duration>,
) -> (Duration, Duration) {
    let began = world.now();
    let (sealed, took) = tokio::join!(biased; next_seal(world), save);
    (sealed.saturating_sub(began), took)
}

async fn timed_save(world: &Arc<World>, name: &str, nodes: u64) -> Duration {
    timed_save_of(world, name, nodes, STRIPES).await
}

async fn timed_save_of(world: &Arc<World>, name: &str, nodes: u64, stripes: u64) -> Duration {
    let (file, began) = (File::dense(name, stripes * world.cluster.stripe), world.now());
    run(world, in_blocks(world, &file, 2 * nodes).incompressible()).await;
    world.now().saturating_sub(began)
}

/// The fault lasts until this is dropped.
async fn inject(world: &World, fault: Fault, site: Site) -> std::convert::Infallible {
    let [outward, inward] = [Condition::Cut(Some(site), None), Condition::Cut(None, Some(site))];
    let conditions = match fault {
        Fault::Restart | Fault::Crawl => Vec::new(),
        Fault::PowerLoss => vec![Condition::Down(site), outward],
        Fault::Isolation => vec![outward, inward],
    };
    let _imposed: Vec<_> = conditions.into_iter().map(|one| world.conditions.impose(one)).collect();
    match fault {
        Fault::Restart | Fault::PowerLoss => world.switch_off(site),
        Fault::Crawl => world.throttle(site, CRAWLING_STRIPE),
        Fault::Isolation => {}
    }
    world.fault_log.add(site, Effect::Impaired, world.now(), Duration::from_secs(60));
    std::future::pending().await
}
