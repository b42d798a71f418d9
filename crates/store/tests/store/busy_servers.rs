//! A restart from servers that are all busy, and that all pause now and then.
//!
//! A stripe stands for 1 MiB. The waits are like those on machines: see journal/hedging-busy-servers.md.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::codec::scramble;
use sheaf_core::image::Blob;
use sheaf_core::{ByteRange, ServerId};
use sheaf_store::{Reader, SegmentWriter, Servers, Writer};

use crate::rig::{Rig, STRIPE, content, object, server_of};

const SERVERS: u16 = 50;
const READERS: usize = 32;
const WIDTH: u64 = 16;
const STRIPE_TIME: Duration = Duration::from_millis(6);
const RESTART: Duration = Duration::from_secs(30);
const FAULTY: ServerId = ServerId(7);

#[derive(Debug, Clone, Copy)]
enum Fault {
    None,
    /// From the middle of the restart on, a server answers no read, and says that all is well.
    Hang,
    /// From then on it takes thirty times as long for each.
    Crawl,
}

#[derive(Debug)]
struct Figures {
    /// The stripes that servers were asked for, for each that was wanted.
    read: f64,
    stripes_a_second: f64,
    slowest_group: Duration,
}

/// Each reader has `in_flight` stripes on their way, and wants `stripes` of a group at a time. The
/// `longest_pause` of a server is in milliseconds.
async fn restart(stripes: u64, in_flight: u64, longest_pause: u64, fault: Fault) -> Figures {
    let rig = Rig::new(SERVERS, 2);
    let (cluster, ids) = (Arc::new(rig.servers.cluster().clone()), (0..SERVERS).map(ServerId));
    let mut nodes = Vec::new();
    for number in 0..READERS {
        let servers = Servers::new(&rig.host, &cluster, number, READERS);
        let writer = Writer::new(&servers, object(number as u32), BTreeSet::new());
        let blob = writer.put(content(16 * WIDTH as usize * STRIPE)).await.unwrap();
        assert_eq!(blob.groups()[0].width() as u64, WIDTH);
        nodes.push((Reader::new(&servers, BTreeSet::new()), blob));
    }
    ids.clone().for_each(|id| rig.disk(id).make_reads_take(STRIPE_TIME));

    let (wanted, end) = (AtomicU64::new(0), rig.host.now() + RESTART);
    let all = content(16 * WIDTH as usize * STRIPE);
    let read_on = async |(reader, blob): &(Reader, Blob)| {
        let (length, mut slowest) = (stripes * STRIPE as u64, Duration::ZERO);
        while rig.host.now() < end {
            let number = scramble(wanted.fetch_add(stripes, Relaxed)) % (blob.length() / length);
            let (range, began) = (ByteRange::at(number * length, length), rig.host.now());
            assert!(reader.read(blob, range).await.unwrap().concat() == all[range.indices()]);
            slowest = slowest.max(rig.host.now().saturating_sub(began));
        }
        slowest
    };
    let lanes = nodes.iter().flat_map(|node| (0..in_flight / stripes).map(move |_| node));
    let slowest = tokio::select! {
        biased;
        slowest = join_all(lanes.map(read_on)) => slowest.into_iter().max().unwrap(),
        _ = join_all(ids.clone().map(|id| pause_often(&rig, id, longest_pause))) => unreachable!(),
        never = inject(&rig, fault) => match never {},
    };
    let mut waits = Vec::from_iter(ids.flat_map(|id| rig.disk(id).read_waits()));
    waits.sort_unstable();
    let wanted = wanted.into_inner() as f64;
    let figures = Figures {
        read: waits.len() as f64 / wanted,
        stripes_a_second: wanted / RESTART.as_secs_f64(),
        slowest_group: slowest,
    };
    let (typical, rare) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    println!(
        "{stripes} of {in_flight}, pauses {longest_pause}, {fault:?}: {figures:.3?}, {typical:?}, {rare:?}"
    );
    figures
}

/// Most pauses are short, and a few are nearly so many milliseconds long.
async fn pause_often(rig: &Rig, server: ServerId, longest: u64) {
    for turn in (u64::from(server.0) << 32).. {
        rig.host.sleep(Duration::from_millis(scramble(2 * turn) % 2000)).await;
        let part = (scramble(2 * turn + 1) % 1000) as f64 / 1000.0;
        rig.disk(server).keep_busy(Duration::from_millis(longest).mul_f64(part.powi(6)));
    }
}

async fn inject(rig: &Rig, fault: Fault) -> Infallible {
    rig.host.sleep(RESTART / 2).await;
    match fault {
        Fault::None => {}
        Fault::Hang => rig.disk(FAULTY).hang_secretly(),
        Fault::Crawl => rig.disk(FAULTY).make_reads_take(STRIPE_TIME * 30),
    }
    std::future::pending().await
}

#[tokio::test(start_paused = true)]
async fn hardly_any_stripe_is_rebuilt_without_a_fault() {
    for (stripes, in_flight, longest_pause) in [(8, 128, 300), (1, 32, 700)] {
        let figures = restart(stripes, in_flight, longest_pause, Fault::None).await;
        assert!(figures.read <= 1.01, "{figures:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_hangs_or_crawls_among_busy_ones_is_gone_round() {
    for fault in [Fault::Hang, Fault::Crawl] {
        let figures = restart(16, 32, 300, fault).await;
        // With no fault it is 6,800.
        assert!(figures.stripes_a_second > 6400.0, "{figures:?}");
        assert!(figures.slowest_group < Duration::from_millis(1500), "{figures:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_hangs_among_quick_ones_is_hardly_waited_for() {
    let rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    (0..10).for_each(|id| rig.disk(ServerId(id)).make_reads_take(STRIPE_TIME));
    rig.check(&blob, 8 * STRIPE).await;
    rig.disk(server_of(&blob, 0)).hang_secretly();
    rig.within(Duration::from_millis(220), rig.check(&blob, 8 * STRIPE)).await;
}
