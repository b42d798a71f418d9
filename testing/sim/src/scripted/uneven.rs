//! A large save on machines whose speeds differ by up to twice, and vary in time. Little may be sent twice,
//! and all must end together.
//!
//! A stripe stands for 1 MiB, and the speeds are those that journal/rehearsal.md has measured. Each run of
//! 15 seeds has the same machines, whatever Sheaf does. Only the transfer is played.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::{ByteRange, Cluster};
use sheaf_net::Step;

use super::{in_blocks, run};
use crate::fault_log::Effect;
use crate::pattern::{File, Plan};
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Condition, Death, Site, Trigger, World, plain_cluster};
use crate::{Promise, Scenario};

const STRIPE: u64 = 256;
/// 200 MB/s, and 400.
const SERVER_STRIPE: Duration = Duration::from_micros(5243);
const NODE_STRIPE: Duration = Duration::from_micros(2621);
const FIRST_CONTACT: Duration = SECOND;
const LONGEST_HICCUP: Duration = Duration::from_millis(300);
/// Into how many blocks each rank's bytes are cut.
const BLOCKS: u64 = 64;

/// What a byte takes with its parity, and with its part of the index. Tiny stripes make that large.
const STORED_FOR_A_BYTE: f64 = 1.181;
/// About what part of its time a machine loses to hiccups.
const HICCUPS: f64 = 0.01;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    DeadServer,
    HungServer,
    CutOffServer,
    /// One separate aggregator is killed, and another is paused.
    TwoAggregators,
}

/// What a save has cost.
#[derive(Debug)]
struct Figures {
    /// The transfer's time, over the least that the servers need.
    over_least: f64,
    /// The bytes that were sent for each one saved, without the index. Parity makes that 1.125.
    sent: f64,
    /// When the last server ended, over when the median one did.
    last_server: f64,
    /// The same for the writers.
    last_writer: f64,
    /// How many servers a writer's machine has dialled.
    peers: f64,
}

/// How many sixteenths of Cirrus-9's machines there are.
fn sixteenths(scenario: Scenario) -> u16 {
    if scenario == Scenario::UnevenWide { 4 } else { 1 }
}

pub fn cluster(scenario: Scenario) -> Cluster {
    let mut cluster =
        plain_cluster(25 * sixteenths(scenario), 16 * sixteenths(scenario), 2, STRIPE);
    cluster.traits.least_windows_a_segment = 512;
    cluster
}

/// Seeds that differ by 15 have the same kind of fault, and the same kind of aggregators.
pub async fn play(world: &Arc<World>, scenario: Scenario) {
    use Fault::{CutOffServer, DeadServer, HungServer, TwoAggregators};
    let seed = world.rng.seed;
    let rng = SharedRng::new(!(seed / 15));
    let faults = [Fault::None, DeadServer, HungServer, CutOffServer, TwoAggregators];
    let fault = match faults[(seed / 3 % 5) as usize] {
        TwoAggregators if world.aggregators().is_empty() => Fault::None,
        fault => fault,
    };
    world.set_latency(Duration::from_micros(300));
    world.sleep(5 * SECOND).await;
    world.slow_first_contacts(FIRST_CONTACT);
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);

    let server = |site| (site, at_percent(SERVER_STRIPE, rng.within(67..=133)));
    let servers = Vec::from_iter(world.servers().into_iter().map(server));
    let (nodes, lags) = draw_nodes(&rng, scenario);
    let _lags = world.impose(&lags);
    let vary = |&(site, usual): &(_, _)| vary(world, site, usual, SharedRng::new(rng.any()));
    let varying = join_all(Vec::from_iter(servers.iter().chain(&nodes).map(vary)));

    let stripes = nodes.len() as u64 * if scenario == Scenario::UnevenLong { 7424 } else { 1920 };
    let file = File::dense("climate", stripes * STRIPE);
    let rate: f64 = servers.iter().map(|(_, time)| (1.0 - HICCUPS) / time.as_secs_f64()).sum();
    let least = Duration::from_secs_f64(stripes as f64 * STORED_FOR_A_BYTE / rate);
    let timed = async {
        world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
        let began = world.now();
        tokio::select! {
            biased;
            _ = world.triggers.wait_for(Trigger::Step(Step::Written), 0) => {}
            never = inject(world, &rng, fault, least) => match never {},
        }
        figures(world, began, least)
    };
    let figures = tokio::select! {
        biased;
        _ = varying => return,
        figures = timed => figures,
        () = run(world, interleaved(world, &file, 2 * nodes.len() as u64)) => {
            return world.violate(Promise::Progress, "the save has ended before its transfer");
        }
    };
    let Figures { over_least, sent, last_server, last_writer, peers } = figures;
    let description = format!(
        "{fault:?}: {:.2} s, {over_least:.3} times the least; {sent:.4} sent; the last server \
         {last_server:.3}, the last writer {last_writer:.3}; {peers:.1} peers",
        over_least * least.as_secs_f64(),
    );
    tracing::warn!("TIMED: {description}");
    world.count(format!("timed {fault:?}"));
    if scenario == Scenario::Uneven && !is_good(world, fault, &figures) {
        world.violate(Promise::Progress, description);
    }
}

/// Separate aggregators are limited by their own machines, which the servers' least time says nothing of.
fn is_good(world: &World, fault: Fault, figures: &Figures) -> bool {
    let (most_sent, most_time) = if fault == Fault::None { (1.135, 1.2) } else { (1.145, 1.3) };
    !world.aggregators().is_empty() || figures.sent <= most_sent && figures.over_least <= most_time
}

fn figures(world: &World, began: Duration, least: Duration) -> Figures {
    let (servers, writers): (Vec<_>, Vec<_>) =
        world.last_stripes().into_iter().partition(|(site, _)| matches!(site, Site::Server(_)));
    let last_over_median = |ends: &[(Site, Duration)]| {
        let mut ends = Vec::from_iter(ends.iter().map(|(_, end)| end.saturating_sub(began)));
        ends.sort_unstable();
        ends[ends.len() - 1].div_duration_f64(ends[ends.len() / 2])
    };
    let (once, again) = world.bytes_sent();
    Figures {
        over_least: world.now().saturating_sub(began).div_duration_f64(least),
        sent: 1.125 * (once + again) as f64 / once as f64,
        last_server: last_over_median(&servers),
        last_writer: last_over_median(&writers),
        peers: world.contacts_with_servers() as f64 / writers.len() as f64,
    }
}

/// What a stripe takes at so many `percent` of the speed at which it takes this `time`.
fn at_percent(time: Duration, percent: u64) -> Duration {
    time * 100 / percent as u32
}

/// Each node with its usual time for a stripe, and the delays of their frames. One in 16 is much slower.
fn draw_nodes(rng: &SharedRng, scenario: Scenario) -> (Vec<(Site, Duration)>, Vec<Condition>) {
    let (slow, lag) = match scenario {
        Scenario::SlowSources => (25, Duration::from_millis(10)),
        _ => (60, Duration::ZERO),
    };
    let draw = |node| {
        let site = Site::Node { lane: 0, node };
        let (percent, lag) =
            if rng.one_in(16) { (slow, 2 * lag) } else { (rng.within(80..=120), lag) };
        ((site, at_percent(NODE_STRIPE, percent)), Condition::Slow(site, lag))
    };
    let (nodes, mut lags): (_, Vec<_>) =
        (0..32 * usize::from(sixteenths(scenario))).map(draw).unzip();
    lags.retain(|_| !lag.is_zero());
    (nodes, lags)
}

/// Gives a machine a new speed every few seconds, within a quarter of its `usual` one, and a hiccup.
async fn vary(world: &World, site: Site, usual: Duration, rng: SharedRng) -> Infallible {
    loop {
        world.pace(site, at_percent(usual, rng.within(75..=125)));
        world.sleep(Duration::from_millis(rng.within(2000..=8000))).await;
        world.hiccup(site, rng.time(LONGEST_HICCUP));
    }
}

/// A first save in which the `ranks` have blocks of `file` in turn.
pub fn interleaved(world: &World, file: &File, ranks: u64) -> Plan {
    let block = file.limit / ranks / BLOCKS;
    let of_rank =
        |rank| (0..BLOCKS).map(move |at| ByteRange::at((at * ranks + rank) * block, block));
    let layout = (0..ranks).map(|rank| of_rank(rank).collect()).collect();
    Plan { layout, ..in_blocks(world, file, ranks).incompressible() }
}

/// The fault comes in the first half of a save that takes at `least` so long, and lasts until this is dropped.
async fn inject(world: &World, rng: &SharedRng, fault: Fault, least: Duration) -> Infallible {
    world.sleep(least * rng.within(10..=50) as u32 / 100).await;
    let (server, mut aggregators) = (rng.pick(&world.servers()), world.aggregators());
    rng.shuffle(&mut aggregators);
    let (outward, inward) =
        (Condition::Cut(Some(server), None), Condition::Cut(None, Some(server)));
    let (victims, conditions) = match fault {
        Fault::None => (Vec::new(), Vec::new()),
        Fault::DeadServer => (vec![server], vec![Condition::Down(server), outward]),
        Fault::HungServer => (vec![server], vec![Condition::Hung(server, None)]),
        Fault::CutOffServer => (vec![server], vec![outward, inward]),
        Fault::TwoAggregators => (aggregators[..2].to_vec(), vec![Condition::Down(aggregators[0])]),
    };
    let _imposed = world.impose(&conditions);
    victims.iter().for_each(|it| world.fault_log.add(*it, Effect::Impaired, world.now(), FOR_EVER));
    let processes = |victim: Site| world.executor.living(move |site| site == victim);
    match fault {
        Fault::DeadServer => world.switch_off(server),
        Fault::TwoAggregators => {
            processes(victims[0]).iter().for_each(|it| it.kill(Death::Killed));
            world.sleep(least / 5).await;
            processes(victims[1]).iter().for_each(|it| it.pause());
        }
        _ => {}
    }
    std::future::pending().await
}
