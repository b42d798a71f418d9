//! More servers fail than parity covers, and stay away for long. Every call must still end in time,
//! while maintenance does what it can. Maintenance must then come to rest.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::{OpenFlags, StoreClient};
use sheaf_core::image::{Part, Root};
use sheaf_core::{ByteRange, Checkpoint, Cluster, ServerId, SheafError, Status};
use sheaf_net::{DiskAccess, Host, Step};
use sheaf_server::format::Kind;
use sheaf_store::{Reader, SegmentReader, Servers};

use super::{in_blocks, run};
use crate::Promise;
use crate::check::{check_promptness, read_back};
use crate::fault_log::{Effect, Ended, Span};
use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::SECOND;
use crate::world::{Condition, Death, Site, Trigger, World, plain_cluster};

const RANKS: u64 = 4;
/// The faults do end, because a call that may have committed must wait for a quorum until then.
const OUTAGE: Duration = Duration::from_secs(1000);
/// Long enough for maintenance to give a server up, and to mend all that it can.
const UNTIL_REPAIRED: Duration = Duration::from_secs(300);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// Connections are refused.
    Dead,
    /// Nothing answers.
    Dark,
    Hung(Option<DiskAccess>),
    /// All that the server has of the newest checkpoint's bytes has rotted.
    Rotted,
    /// Only its last segment has.
    RottedAtEnd,
}

const FAULTS: [Fault; 8] = {
    use DiskAccess::{Read, Sync};
    use Fault::*;
    [Dead, Dead, Dark, Hung(None), Hung(Some(Read)), Hung(Some(Sync)), Rotted, RottedAtEnd]
};

#[derive(Debug, Clone, Copy)]
enum Work {
    Load,
    SmallSave,
    FullSave,
    Draft,
    /// What `sheaf mount` does.
    DirectRead,
    /// The first step of `sheaf export`.
    Listing,
    Verify,
    Remove,
}

/// The cluster that `sheaf up` starts.
pub fn cluster(rng: &SharedRng) -> Cluster {
    plain_cluster(10, 4, 1, 64 << rng.below(3))
}

pub async fn play(world: &Arc<World>, host: &Host) {
    let rng = &world.rng;
    let file = File::dense("climate", rng.pick(&[8, 48, 192]) * world.cluster.stripe);
    run(world, save(world, &file, 1, file.limit)).await;
    run(world, save(world, &file, 2, file.limit)).await;
    let segments = newest_segments(world, host, &file).await;
    if rng.one_in(8) {
        return fall_back(world, &file, &segments).await;
    }
    let faults = draw_faults(world);
    let step = rng.pick(&[Step::Opened, Step::WindowFilled, Step::Written, Step::Sealed]);
    let is_in_call = rng.one_in(2);
    let fail = async {
        if is_in_call {
            world.triggers.wait_for(Trigger::Step(step), 0).await;
        }
        join_all(faults.iter().map(|(id, fault)| inject(world, *id, *fault, &segments))).await;
        std::future::pending().await
    };
    let work = async {
        // Maintenance may or may not have given the servers up by the first call.
        world.sleep(rng.pick(&[0, 0, 15, 45]) * SECOND).await;
        for number in 3..5 {
            work(world, &file, number).await;
        }
        if rng.one_in(8) && world.now() + 2 * UNTIL_REPAIRED < OUTAGE {
            require_rest(world, host).await;
        }
    };
    tokio::select! {
        biased;
        () = fail => {}
        () = work => {}
    }
}

/// Of three servers one is dark, and another cannot read. The third disk stalls for a while, so that the
/// hung one is waited for, and the first try at reading a manifest is slow to fail.
pub async fn stall_first_try(world: &Arc<World>) {
    let rng = &world.rng;
    let file = File::dense("climate", 8 * world.cluster.stripe);
    run(world, save(world, &file, 1, file.limit)).await;
    let stalling = Site::Server(ServerId(2));
    let stall = async {
        let length = 10 * SECOND + rng.time(10 * SECOND);
        world.fault_log.add(stalling, Effect::Paused, world.now(), length);
        let _hung = world.impose(&[Condition::Hung(stalling, Some(DiskAccess::Read))]);
        world.sleep(length).await;
    };
    let fail = async {
        let dark = inject(world, ServerId(0), Fault::Dark, &[]);
        let hung = inject(world, ServerId(1), Fault::Hung(Some(DiskAccess::Read)), &[]);
        tokio::join!(biased; dark, hung, stall);
    };
    tokio::select! {
        biased;
        () = fail => {}
        () = run(world, load(world, &file, None)) => {}
    }
}

/// Of three servers one is dead, and another crawls. That draws out each step of a save.
pub async fn crawl(world: &Arc<World>) {
    let file = File::dense("climate", 8 * world.cluster.stripe);
    run(world, save(world, &file, 1, file.limit)).await;
    let crawling = Site::Server(ServerId(2));
    let delay = SECOND + world.rng.time(2 * SECOND);
    world.fault_log.add(crawling, Effect::Slowed(delay), world.now(), OUTAGE);
    let _slow = world.impose(&[Condition::Slow(crawling, delay)]);
    let bytes = world.rng.pick(&[8 * RANKS, file.limit]);
    tokio::select! {
        biased;
        () = inject(world, ServerId(0), Fault::Dead, &[]) => {}
        () = run(world, save(world, &file, 2, bytes)) => {}
    }
}

/// As [`crawl`], where the coordinator's node loses power once it has decided the second save, and before it
/// has told anybody.
pub async fn die_at_refusal(world: &Arc<World>) {
    let die = async {
        world.triggers.wait_for(Trigger::Success, 0).await;
        world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
        let decided = world.triggers.wait_for(Trigger::Step(Step::Decided), 0);
        let site = decided.await.expect("the save is decided").site;
        world.fault_log.add(site, Effect::Fatal, world.now(), Duration::ZERO);
        world.switch_off(site);
        let _dark = world.impose(&[Condition::Cut(Some(site), None)]);
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = die => {}
        () = crawl(world) => {}
    }
}

/// Of two servers, one has a sync hang and is then paused. Its own count of the stall leaves the pause out.
pub async fn pause_hung_server(world: &Arc<World>) {
    let pause = async {
        world.sleep(SECOND).await;
        let processes = world.executor.living(|site| site == Site::Server(ServerId(1)));
        processes.iter().for_each(|process| process.pause());
        world.sleep(Duration::from_secs(world.rng.within(15..=30))).await;
        processes.iter().for_each(|process| process.resume());
    };
    save_with_hung_sync(world, pause).await;
}

/// Of two servers, one has a sync hang. The coordinator is paused once it has decided to refuse the save,
/// or else any rank at any time before.
pub async fn pause_at_refusal(world: &Arc<World>) {
    let rng = &world.rng;
    let pause = async {
        let rank = if rng.one_in(2) {
            world.count("paused at the refusal");
            let decided = world.triggers.wait_for(Trigger::Step(Step::Decided), 0);
            decided.await.expect("the save is decided")
        } else {
            world.count("paused before it");
            world.sleep(Duration::from_millis(rng.within(0..=40_000))).await;
            rng.pick(&world.executor.living(|site| matches!(site, Site::Node { .. })))
        };
        let length = 19 * SECOND;
        world.fault_log.add(rank.site, Effect::Paused, world.now(), length);
        rank.pause();
        world.sleep(length).await;
        rank.resume();
    };
    save_with_hung_sync(world, pause).await;
}

async fn save_with_hung_sync(world: &Arc<World>, meanwhile: impl Future<Output = ()>) {
    let file = File::dense("climate", 8 * world.cluster.stripe);
    let fail = async {
        world.triggers.wait_for(Trigger::Step(Step::Written), 0).await;
        let hang = inject(world, ServerId(1), Fault::Hung(Some(DiskAccess::Sync)), &[]);
        tokio::join!(biased; hang, meanwhile);
    };
    tokio::select! {
        biased;
        () = fail => {}
        () = run(world, save(world, &file, 1, file.limit)) => {}
    }
}

/// The only aggregator is gone for good, and most servers for nearly as long as a call waits for them.
pub async fn lack_servers_then_aggregators(world: &Arc<World>) {
    let file = File::dense("climate", 8 * world.cluster.stripe);
    let cut_off = async |site, length| {
        world.fault_log.add(site, Effect::Impaired, world.now(), length);
        let _cut = world.impose(&[Condition::Cut(Some(site), None)]);
        world.sleep(length).await;
    };
    let length = Duration::from_secs(world.rng.within(25..=35));
    let servers = world.servers().into_iter().skip(1).map(|site| (site, length));
    let outages = servers.chain([(world.aggregators()[0], OUTAGE)]);
    let cuts = Vec::from_iter(outages.map(|(site, length)| cut_off(site, length)));
    let fail = async {
        world.triggers.wait_for(Trigger::Step(Step::RankEntering), 0).await;
        join_all(cuts).await;
    };
    tokio::select! {
        biased;
        () = fail => {}
        () = run(world, save(world, &file, 1, file.limit)) => {}
        // The two waits together would leave nothing of the 60 s for any other delay.
        () = world.sleep(length + 20 * SECOND) => {
            world.violate(Promise::Progress, "the wait for an aggregator began anew".to_owned());
        }
    }
}

/// Mostly one server more than parity covers. Otherwise many, which all fail in the same way.
fn draw_faults(world: &World) -> Vec<(ServerId, Fault)> {
    let rng = &world.rng;
    let mut servers: Vec<_> = world.cluster.servers.iter().map(|server| server.id).collect();
    rng.shuffle(&mut servers);
    let least = u64::from(world.cluster.parity) + 1;
    if rng.one_in(4) {
        let fault = rng.pick(&FAULTS);
        servers.truncate(rng.within(least..=servers.len() as u64) as usize);
        return servers.into_iter().map(|id| (id, fault)).collect();
    }
    servers.truncate(least as usize);
    servers.into_iter().map(|id| (id, rng.pick(&FAULTS))).collect()
}

async fn inject(world: &World, id: ServerId, fault: Fault, segments: &[Vec<Part>]) {
    let site = Site::Server(id);
    tracing::info!("FAULT: {fault:?} at {site}");
    world.count(format!("fault {fault:?}"));
    let (effect, conditions) = match fault {
        Fault::Dead => (Effect::Impaired, vec![Condition::Down(site)]),
        Fault::Dark => {
            (Effect::Impaired, vec![Condition::Down(site), Condition::Cut(Some(site), None)])
        }
        Fault::Hung(access) => (Effect::Paused, vec![Condition::Hung(site, access)]),
        Fault::Rotted | Fault::RottedAtEnd => (Effect::Rotted, Vec::new()),
    };
    world.fault_log.add(site, effect, world.now(), OUTAGE);
    let _imposed = world.impose(&conditions);
    match fault {
        Fault::Dead => {
            let processes = world.executor.living(|other| other == site);
            processes.iter().for_each(|process| process.kill(Death::Killed));
        }
        Fault::Dark => world.switch_off(site),
        Fault::Hung(_) => {}
        Fault::Rotted => rot(world, id, segments),
        Fault::RottedAtEnd => rot(world, id, &segments[segments.len() - 1..]),
    }
    world.sleep(OUTAGE).await;
}

fn rot(world: &World, id: ServerId, segments: &[Vec<Part>]) {
    for part in segments.iter().flatten().filter(|part| part.server == id) {
        world.disk(id).rot_file(&Kind::Sealed.name(part.object));
    }
}

/// The parts of each segment of the newest checkpoint, in the order of the file.
async fn newest_segments(world: &World, host: &Host, file: &File) -> Vec<Vec<Part>> {
    let reader = Reader::new(&Servers::new(host, &world.cluster, 0, 1), Default::default());
    let mut kept = world.snapshot(host).files[&file.key()].checkpoints.clone();
    let newest = kept.pop().expect("the file has been saved");
    let manifest = reader.manifest(&newest.root).await.expect("nothing has failed yet");
    let members = manifest.bands().flat_map(|band| band.members());
    members.map(|member| member.segment.parts.clone()).collect()
}

/// The newest checkpoint has rotted beyond parity. A job is told so, and reads the one before.
async fn fall_back(world: &Arc<World>, file: &File, segments: &[Vec<Part>]) {
    let last = &segments[segments.len() - 1..];
    for part in &last[0] {
        world.fault_log.add(Site::Server(part.server), Effect::Rotted, world.now(), Duration::ZERO);
        rot(world, part.server, last);
    }
    let kept = world.history.kept(&file.name);
    let plans = kept.iter().rev().map(|image| load(world, file, Some(image.number)));
    let job = Job::start(world, 0, Script::Fixed(plans.collect()));
    job.ended().await;
    let statuses = job.statuses();
    world.count("fallbacks");
    if statuses != [Some(Err(Status::Corrupt)), Some(Ok(()))][..kept.len()] {
        world.violate(Promise::Progress, format!("reading back gave {statuses:?}"));
    }
}

async fn work(world: &Arc<World>, file: &File, number: u64) {
    use Work::*;
    let work = match world.rng.one_in(3) {
        true => world.rng.pick(&[DirectRead, Listing, Verify, Remove]),
        false => world.rng.pick(&[Load, Load, SmallSave, SmallSave, FullSave, Draft]),
    };
    tracing::info!("the work is {work:?}");
    world.count(format!("work {work:?}"));
    match work {
        Load => run(world, load(world, file, None)).await,
        SmallSave => run(world, save(world, file, number, 8 * RANKS)).await,
        FullSave => run(world, save(world, file, number, file.limit)).await,
        Draft => {
            let opening = OpenFlags::default();
            let Some(owner) = Owner::begin(world, 0, file.clone(), opening).await else { return };
            run(world, save(world, &owner.draft, 100, 8 * RANKS)).await;
            owner.end(Ending::Commit).await;
        }
        DirectRead | Listing | Verify | Remove => run_command(world, file, work).await,
    }
}

/// Judges the time that a command takes, and the bytes of a direct read.
async fn run_command(world: &Arc<World>, file: &File, work: Work) {
    let (alive, ended) = futures::channel::oneshot::channel::<()>();
    let inside = world.clone();
    let (name, file) = (file.key(), file.clone());
    let began = world.now();
    world.launch("command".into(), Site::Node { lane: 0, node: 0 }, |host| async move {
        let _alive = alive;
        let client = StoreClient::new(&host, inside.cluster.clone(), inside.ledger(&host));
        let result = match work {
            Work::Listing => client.extents(&name, None, |_| std::future::ready(Ok(()))).await,
            Work::Verify => client.verify(&name, |_, _| {}).await.map(drop),
            Work::Remove => client.remove(&name).await,
            _ => read_directly(&inside, &client, &file).await,
        };
        tracing::info!("the command returns {result:?}");
    });
    ended.await.ok();
    let span = Span { lane: 0, job_began: began, call_began: began, is_join: false };
    check_promptness(world, span, began, Ended::Refused);
}

async fn read_directly(world: &World, client: &StoreClient, file: &File) -> Result<(), SheafError> {
    let newest = || world.history.kept(&file.name).pop();
    let before = newest();
    let open = client.open(&file.key(), None).await?;
    let attempt = open.record().attempt;
    let Some(image) = before.into_iter().chain(newest()).find(|it| it.attempt == attempt) else {
        world.violate(Promise::NoMixing, format!("a direct read gets {attempt}, not the newest"));
        return Ok(());
    };
    match read_back(&open, &image, Promise::NoMixing).await? {
        Ok(()) => world.count("direct reads compared"),
        Err((promise, why)) => world.violate(promise, format!("in a direct read, {why}")),
    }
    Ok(())
}

/// Once maintenance has mended all that it can, it must commit nothing more.
async fn require_rest(world: &World, host: &Host) {
    let roots = || -> Vec<Root> {
        let files = world.snapshot(host).files.into_values();
        files.flat_map(|file| file.checkpoints).map(|kept| kept.root).collect()
    };
    world.sleep(UNTIL_REPAIRED).await;
    let before = roots();
    world.sleep(UNTIL_REPAIRED).await;
    world.count("rests");
    if roots() != before {
        world.violate(Promise::Healing, "repair commits, and mends nothing".to_owned());
    }
}

/// A save of the first `bytes` of the file, which inherits the rest.
fn save(world: &World, file: &File, number: u64, bytes: u64) -> Plan {
    let verb = Verb::Save { number: Checkpoint(number), inherit: true };
    let block = bytes / RANKS;
    let layout = (0..RANKS).map(|rank| vec![ByteRange::at(rank * block, block)]).collect();
    Plan { verb, layout, ..in_blocks(world, file, RANKS) }
}

fn load(world: &World, file: &File, number: Option<Checkpoint>) -> Plan {
    Plan { verb: Verb::Load(number), ..in_blocks(world, file, RANKS) }
}
