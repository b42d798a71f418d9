//! The course of one simulation: jobs run under faults, the faults heal, and the cluster is
//! checked.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::StoreClient;
use sheaf_core::Cluster;
use sheaf_net::Host;

use crate::after_faults::check_after_faults;
use crate::faults::FaultInjector;
use crate::folder::{distant, privacy, surroundings};
use crate::lanes::{LANES, run_drafts, run_lane};
use crate::pattern::File;
use crate::phase::Phase;
use crate::scripted::{
    crawling, dead_aggregators, disk_losses, inherited_rot, late_retirement, lost_changes,
    lost_rebuild, lost_server, no_catalog, no_quorum, outages, paused_rank, recovery,
    rolling_restart, room_returns, silent_node, stalled_jobs, too_few, unverified,
};
use crate::times::{FOR_EVER, START_UP};
use crate::world::{Lustre, Site, Trigger, World};
use crate::{Promise, Scenario};

pub async fn drive(world: Arc<World>, host: Host, scenario: Scenario) {
    if scenario == Scenario::Rivals {
        return crate::folder::rivals::play(&world, &host).await;
    }
    let has_removals = scenario == Scenario::RemovedCloses;
    if matches!(scenario, Scenario::SegmentsCloses | Scenario::FlatCloses)
        || has_removals && world.cluster.folder.is_some()
    {
        crate::folder::start_folder(&world);
        if host.timeout(FOR_EVER, crate::closes::play(&world, &host, has_removals)).await.is_none()
        {
            world.report_hang();
        }
        return;
    }
    if matches!(scenario, Scenario::FlatUser | Scenario::FlatRace) {
        return crate::folder::flat_user::play(&world, &host, scenario == Scenario::FlatRace).await;
    }
    if scenario == Scenario::Unrecorded {
        return crate::folder::unrecorded::play(&world, &host).await;
    }
    if scenario == Scenario::LateRestart {
        return crate::folder::late_restart::play(&world).await;
    }
    if scenario == Scenario::PurgedClose {
        return crate::folder::troubled_closes::purge_links(&world).await;
    }
    if scenario == Scenario::PurgedSave {
        return crate::folder::troubled_closes::purge_inherited_links(&world).await;
    }
    if scenario == Scenario::PurgedBase {
        return crate::folder::troubled_closes::purge_base(&world).await;
    }
    if scenario == Scenario::ClosedAfterCommit {
        return crate::folder::closed_after_commit::play(&world).await;
    }
    if scenario == Scenario::RottenRestart {
        return crate::folder::rotten_restart::play(&world).await;
    }
    if scenario == Scenario::FailingTwice {
        return crate::folder::failing_twice::play(&world).await;
    }
    if scenario == Scenario::LateGoingBack {
        return crate::folder::late_going_back::play(&world).await;
    }
    if scenario == Scenario::RetriedClose {
        return crate::folder::troubled_closes::write_late(&world).await;
    }
    match scenario {
        Scenario::TwoDeadJobs => {
            crate::folder::start_folder(&world);
            return crate::closes::dead_jobs::play(&world, &host).await;
        }
        Scenario::LateExpiry => return crate::folder::late_expiry::play(&world, &host).await,
        Scenario::StuckTarget | Scenario::StuckLongTasks => {
            let has_long_tasks = scenario == Scenario::StuckLongTasks;
            return crate::folder::stuck_target::play(&world, &host, has_long_tasks).await;
        }
        Scenario::MissedBreak => return crate::folder::failing_twice::miss_break(&world).await,
        Scenario::ShortOutages => return crate::folder::short_outages::play(&world).await,
        Scenario::ExpiringGoal => return crate::folder::expiring_goal::play(&world).await,
        Scenario::LoneReader => return distant::read_alone(&world).await,
        Scenario::SlowReadBack => return distant::read_back_slowly(&world).await,
        Scenario::CopiedBase => return distant::copy_base(&world).await,
        Scenario::FullAtOpen => return distant::open_when_full(&world).await,
        Scenario::NewWay => return surroundings::new_way(&world).await,
        Scenario::Privacy => return privacy::play(&world).await,
        Scenario::EarlyReader => return surroundings::early_reader(&world).await,
        Scenario::CachedRot => return surroundings::rot_beneath_cache(&world).await,
        Scenario::ImagePutBack => return surroundings::image_put_back(&world).await,
        Scenario::UnmountedFrom => return surroundings::unmounted_from(&world).await,
        _ => {}
    }
    if scenario == Scenario::Lustre {
        world.folder.lustre.get_or_init(|| Lustre::draw(&world.rng));
    }
    if world.cluster.folder.is_some() {
        return crate::folder::drive(world, host).await;
    }
    let Cluster { servers, aggregators, parity, stripe, keep, .. } = &*world.cluster;
    let (servers, aggregators, width) = (servers.len(), aggregators.len(), world.cluster.width());
    tracing::info!(servers, aggregators, width, parity, stripe, keep, "the cluster");
    world.start_cluster(&host);
    // `OldDisk` also injects faults while the cluster starts.
    if scenario != Scenario::OldDisk {
        host.sleep(START_UP).await;
    }
    if host.timeout(FOR_EVER, play(&world, &host, scenario)).await.is_none() {
        world.report_hang();
    }
}

async fn play(world: &Arc<World>, host: &Host, scenario: Scenario) {
    let rng = &world.rng;
    let names = rng.pick(&[&["climate"][..], &["climate"], &["climate", "ocean"]]);
    // Groups that are twice as wide need files that are twice as long.
    let unit = world.file_unit() * if scenario == Scenario::Wide { 2 } else { 1 };
    let files: Vec<_> = names.iter().map(|name| File::draw(rng, name, unit)).collect();
    match scenario {
        Scenario::DiskLosses => return disk_losses::play(world, host, &files[0]).await,
        Scenario::LostRebuild => return lost_rebuild::play(world, host, &files[0]).await,
        Scenario::StalledJobs => return stalled_jobs::play(world, host, &files[0]).await,
        Scenario::DeadAggregators => return dead_aggregators::play(world, host).await,
        Scenario::PausedRank => return paused_rank::play(world, host).await,
        Scenario::Recovery | Scenario::Partition | Scenario::OldDisk | Scenario::OldRacks => {
            return recovery::play(world, host, scenario).await;
        }
        Scenario::CrashLoops => return crate::scripted::crash_loops::play(world, host).await,
        Scenario::MovedFolders => return crate::scripted::moved_folders::play(world, host).await,
        Scenario::InheritedRot => return inherited_rot::play(world).await,
        Scenario::UnreadRot => return inherited_rot::rot_before_read_back(world).await,
        Scenario::LostServer => return lost_server::play(world, host).await,
        Scenario::Uneven | Scenario::UnevenLong | Scenario::UnevenWide | Scenario::SlowSources => {
            return crate::scripted::uneven::play(world, scenario).await;
        }
        Scenario::LongQueues => return lost_server::behind_long_queues(world, host).await,
        Scenario::RollingRestart | Scenario::TimedRoll | Scenario::OneRoll => {
            return rolling_restart::play(world, host, scenario).await;
        }
        Scenario::Tail | Scenario::WideTail => {
            return crate::scripted::tail::play(world, scenario).await;
        }
        Scenario::UnsealedDraft => return crate::scripted::unsealed_draft::play(world, host).await,
        Scenario::SilentNode => {
            return silent_node::play(world, host).await;
        }
        Scenario::CutLink => return crate::scripted::cut_link::play(world).await,
        Scenario::Outages => return outages::play(world).await,
        Scenario::Reboot => return outages::reboot(world).await,
        Scenario::TwoDeaths => return outages::two_deaths(world).await,
        Scenario::NoQuorum => return no_quorum::play(world).await,
        Scenario::LostChanges => return lost_changes::play(world, host).await,
        Scenario::Backups => return crate::scripted::backups::play(world, host, &files[0]).await,
        Scenario::LateRetirement | Scenario::RetirementInDoubt => {
            let is_in_doubt = scenario == Scenario::RetirementInDoubt;
            return late_retirement::play(world, host, &files[0], is_in_doubt).await;
        }
        Scenario::Bearable => return crate::scripted::bearable::play(world, host).await,
        Scenario::Unverified => return unverified::play(world, host).await,
        Scenario::TooFew => return too_few::play(world, host).await,
        Scenario::SlowFirstTry => return too_few::stall_first_try(world).await,
        Scenario::DeadAndCrawling => return too_few::crawl(world).await,
        Scenario::HungAndPaused => return too_few::pause_hung_server(world).await,
        Scenario::TwoLacks => return too_few::lack_servers_then_aggregators(world).await,
        Scenario::PausedRefusal => return too_few::pause_at_refusal(world).await,
        Scenario::DeathAtRefusal => return too_few::die_at_refusal(world).await,
        Scenario::LateEnds => return crate::scripted::late_ends::play(world, host).await,
        Scenario::CrawlingAggregator => {
            return crate::scripted::late_ends::crawl_through_aggregators(world).await;
        }
        Scenario::ShortStall => return crawling::stall_briefly(world).await,
        Scenario::Waves => return crate::scripted::waves::play(world).await,
        Scenario::UnevenCrawl => return crawling::stall_in_turn(world).await,
        Scenario::RoomReturns => return room_returns::play(world).await,
        Scenario::RivalAndDeadJob => return room_returns::lose_to_rival(world).await,
        Scenario::LongCalls | Scenario::TimedLongCalls | Scenario::TightLongCalls => {
            return crate::scripted::long_calls::play(world, scenario).await;
        }
        Scenario::LongTasks => return crate::scripted::long_tasks::play(world).await,
        Scenario::Crawling => return crawling::play(world).await,
        Scenario::Closes => return crate::closes::play(world, host, false).await,
        Scenario::RemovedCloses => return crate::closes::play(world, host, true).await,
        Scenario::NoCatalog => return no_catalog::play(world).await,
        _ => run_round(world, host, &files, scenario).await,
    }
    // What has been repaired must stand up to fresh losses.
    while !world.fault_log.exceeds_parity() && rng.one_in(8) {
        world.count("second rounds");
        run_round(world, host, &files, scenario).await;
    }
}

async fn run_round(world: &Arc<World>, host: &Host, files: &[File], scenario: Scenario) {
    let rng = &world.rng;
    let injector = match scenario {
        Scenario::Shortages => FaultInjector::piling_up(world),
        _ => FaultInjector::new(world),
    };
    let work = async {
        let has_drafts = |lane| match scenario {
            Scenario::Drafts => lane == 0 || rng.one_in(2),
            Scenario::Retiring | Scenario::Wide | Scenario::Racks | Scenario::Shortages => {
                rng.one_in(4)
            }
            _ => false,
        };
        let run = async |lane| match has_drafts(lane) {
            true => run_drafts(world, lane, files).await,
            false => run_lane(world, lane, files).await,
        };
        let lanes = join_all((0..rng.pick(&[1, 1, 2, 2, LANES])).map(run));
        tokio::join!(
            biased;
            lanes,
            remove_a_file(world, host, files),
            go_back_in_files(world, host, files),
            borrow_retired_servers(world),
        );
        // Maintenance goes on working after the jobs, and can be hit by faults as well.
        host.sleep(rng.time(Duration::from_secs(8))).await;
        injector.phase.enter(Phase::Ending);
        host.sleep(Duration::from_secs(rng.pick(&[0, 0, 0, 0, 0, 0, 5, 35]))).await;
        injector.phase.enter(Phase::Healing);
    };
    tokio::join!(biased; injector.run(), work);
    check_after_faults(world, host, files).await;
}

/// Sometimes removes a file while the jobs run. That may fail, since the model of the files follows
/// whatever the catalog does.
async fn remove_a_file(world: &Arc<World>, host: &Host, files: &[File]) {
    let World { rng, triggers, cluster, .. } = &**world;
    let success = host.timeout(Duration::from_secs(5), triggers.wait_for(Trigger::Success, 0));
    if rng.one_in(8) && success.await.is_some() {
        host.sleep(rng.time(Duration::from_millis(200))).await;
        let name = rng.pick(files).key();
        let removed =
            StoreClient::new(host, cluster.clone(), world.ledger(host)).remove(&name).await;
        tracing::info!("removing {name}: {removed:?}");
    }
}

/// Sometimes goes back in files while the jobs run, which then use the numbers again.
async fn go_back_in_files(world: &Arc<World>, host: &Host, files: &[File]) {
    let World { rng, triggers, cluster, history, .. } = &**world;
    for _ in 0..rng.pick(&[0, 0, 1, 3]) {
        let success = triggers.wait_for(Trigger::Success, rng.skewed(3));
        host.timeout(Duration::from_secs(5), success).await;
        host.sleep(rng.time(Duration::from_millis(200))).await;
        let file = rng.pick(files);
        let before = history.kept(&file.name);
        if before.is_empty() {
            continue;
        }
        let number = rng.pick(&before).number;
        history.may_go_back(&file, number);
        let client = StoreClient::new(host, cluster.clone(), world.ledger(host));
        let result = client.go_back(&file.key(), number).await;
        tracing::info!("taking {} back to {number}: {result:?}", file.name);
        let after = history.kept(&file.name);
        let mut doomed = before.iter().filter(|image| image.number > number);
        if result.is_ok() && doomed.any(|old| after.iter().any(|it| it.attempt == old.attempt)) {
            world.violate(Promise::NoMixing, format!("{} has not gone back", file.name));
        }
    }
}

/// Puts the retired servers, if there are any, into service for a while.
async fn borrow_retired_servers(world: &World) {
    let mut enlarged = (*world.cluster).clone();
    enlarged.servers.iter_mut().for_each(|server| server.retired = false);
    if enlarged != *world.cluster {
        for cluster in [Arc::new(enlarged), world.cluster.clone()] {
            world.sleep(world.rng.time(Duration::from_secs(4))).await;
            distribute(world, &cluster).await;
        }
    }
}

/// Copies a cluster file to all machines, each in its own time.
async fn distribute(world: &World, cluster: &Arc<Cluster>) {
    let spread = world.rng.time(Duration::from_secs(2));
    let copy = async |site| {
        world.sleep(world.rng.time(spread)).await;
        tracing::info!("{site} gets a new cluster file");
        world.replace_copy(site, cluster);
    };
    let sites = [world.servers(), world.aggregators(), vec![Site::Driver]].concat();
    join_all(sites.into_iter().map(copy)).await;
}
