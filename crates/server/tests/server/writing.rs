//! Writes, locks, counters and the cost model.

use bytes::Bytes;
use futures::future::join_all;
use sheaf_core::cluster::Model;
use sheaf_core::codec::scramble;
use sheaf_core::message::server::{Counters, Scrub, Seal, ServerError, Write};

use crate::rig::{Rig, STRIPE, Site, content, object, seconds};

fn write(offset: u64, client: u64) -> Write {
    Write { object: object(0), offset, client }
}

#[tokio::test(start_paused = true)]
async fn stripes_come_in_any_order_and_length_and_cost_nothing_extra() {
    let rig = Rig::new().await;
    let stripes = [(5, 1), (0, STRIPE), (3, 17), (1, 48)];
    for boot in join_all(stripes.map(|(slot, length)| rig.put(0, slot, length))).await {
        assert_eq!(boot, Ok(rig.boot));
    }
    assert_eq!(rig.get(0, 3, 17).await, Ok(()));
    assert_eq!(rig.ask(Seal(vec![rig.part(0, 130)])).await.0, []);
    let counted = Counters {
        requests: 5,
        bytes_written: 130,
        bytes_read: 17,
        syncs: 1,
        ..Counters::default()
    };
    assert_eq!(rig.health().await.counters, counted);

    let rig = rig.restart().await;
    for (slot, length) in stripes {
        assert_eq!(rig.get(0, slot, length).await, Ok(()));
        assert!(rig.read_at(0, slot * STRIPE, length + 1).await.is_err());
    }
    assert_eq!(rig.get(0, 2, 1).await, Err(ServerError::Missing));
    assert_eq!(rig.health().await.damage_found, 0);
}

#[tokio::test(start_paused = true)]
async fn every_range_of_a_stripe_can_be_read() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE, 53]).await;
    for (start, end) in (0..=53).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        let expected = content(0, 1, 53).slice(start as usize..end as usize);
        assert_eq!(rig.read_at(0, STRIPE + start, end - start).await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn random_writes_match_a_flat_file() {
    let rig = Rig::new().await;
    let mut flat = vec![0; 5 * STRIPE as usize];
    for turn in 0..500 {
        let (offset, length) = (scramble(turn) % (4 * STRIPE), scramble(!turn) % STRIPE + 1);
        let bytes = content(1, turn, length);
        flat[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
        rig.write(write(offset, turn % 3), bytes).await.unwrap();
    }
    assert_eq!(rig.ask(Seal(vec![rig.part(0, 500)])).await.0, []);
    for (slot, expected) in (0..4).zip(flat.chunks(STRIPE as usize)) {
        assert_eq!(rig.read_at(0, slot * STRIPE, STRIPE).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_share_stripes_lose_none_of_each_others_bytes() {
    let rig = Rig::new().await;
    let whole = content(0, 0, 5 * STRIPE);
    let pieces = (0..64).map(|piece| piece * 37 % 64).map(|piece| {
        rig.write(write(piece * 5, piece), whole.slice(piece as usize * 5..).slice(..5))
    });
    assert!(join_all(pieces).await.iter().all(Result::is_ok));
    for (slot, expected) in (0..).zip(whole.chunks(STRIPE as usize)) {
        assert_eq!(rig.read_at(0, slot * STRIPE, STRIPE).await.unwrap(), expected);
    }
    assert_eq!(rig.ask(Scrub(vec![object(0)])).await.0, []);
}

#[tokio::test(start_paused = true)]
async fn partial_writes_and_revocations_are_counted() {
    let rig = Rig::new().await;
    // Offset, length, client, and then the totals of partial writes and revocations.
    let story = [
        (0, 10, 1, (0, 0)),
        (0, 10, 1, (0, 0)),
        (0, 5, 1, (1, 0)),
        (10, 5, 2, (2, 1)),
        (60, 10, 1, (3, 2)),
        (60, 10, 3, (4, 4)),
        (130, 1, 3, (5, 4)),
    ];
    for (offset, length, client, totals) in story {
        rig.write(write(offset, client), content(0, 0, length)).await.unwrap();
        let counters = rig.health().await.counters;
        assert_eq!((counters.partial_stripe_writes, counters.lock_revocations), totals);
    }
    assert_eq!(rig.read_at(0, 128, 2).await.unwrap(), [0, 0][..]);
}

#[tokio::test(start_paused = true)]
async fn nonsense_is_refused() {
    let rig = Rig::new().await;
    rig.put(0, 0, STRIPE).await.unwrap();
    for (offset, length) in [(0, STRIPE + 1), (u64::MAX, 2), (1 << 40, 1), ((STRIPE << 16) - 1, 2)]
    {
        let refused = rig.write(write(offset, 1), content(0, 0, length)).await;
        assert!(matches!(refused, Err(ServerError::Failed(_))));
        assert!(rig.read_at(0, offset, length).await.is_err());
    }
    assert!(rig.read_at(0, 0, u64::from(u32::MAX)).await.is_err());
    assert_eq!(rig.write(write(u64::MAX, 1), Bytes::new()).await, Ok(rig.boot));
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn more_requests_than_there_is_memory_for_wait_their_turn() {
    let rig = Rig::new().await;
    let all = || (0..2_000).map(|index| (index % 50, u64::from(index / 50)));
    let written = join_all(all().map(|(serial, slot)| rig.put(serial, slot, STRIPE))).await;
    let read = join_all(all().map(|(serial, slot)| rig.get(serial, slot, STRIPE))).await;
    assert!(written.iter().all(Result::is_ok) && read.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn the_model_serves_one_request_at_a_time() {
    let mut site = Site::new(0).await;
    (site.cluster.model, site.cluster.stripe) = (Model::Pfs, 1 << 20);
    let rig = Rig::on(site).await;
    let began = rig.site.host.now();
    let writes = (0..20).map(|slot| rig.write(write((slot << 20) + 1, 1), content(0, 0, 1)));
    join_all(writes).await;
    join_all((0..20).map(|slot| rig.write(write(slot << 20, 2), content(0, 0, 2)))).await;
    let expected = seconds(40.0 * 250e-6 + 20.0 * 2.0 * 1_048_576.0 / 250e6 + 20.0 * 10e-3);
    // Virtual time, which differs only by the rig's own few milliseconds for each step.
    assert!(rig.site.host.now().saturating_sub(began).abs_diff(expected) < seconds(0.01));
}
