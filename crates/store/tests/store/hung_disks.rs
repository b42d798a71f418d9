//! A server whose disk has hung counts as down, and one whose disk is only slow does not.

use std::time::Duration;

use futures::future::join_all;
use sheaf_core::ServerId;
use tokio::time::sleep;

use crate::rig::{Rig, STRIPE, SUSPECT_AFTER, server_of};

/// A silent server is given up on within this.
const SILENCE: Duration = Duration::from_millis(4500);
const SICK: ServerId = ServerId(3);

#[tokio::test(start_paused = true)]
async fn a_hung_server_is_down_until_its_disk_is_back() {
    let rig = Rig::new(10, 1);
    rig.disk(SICK).hang();
    assert!(!rig.within(SILENCE, rig.seal_on(0..10)).await);
    sleep(100 * SUSPECT_AFTER).await;
    assert_eq!(rig.servers.down(), [SICK].into());
    rig.disk(SICK).recover();
    sleep(SUSPECT_AFTER / 4).await;
    assert!(rig.seal_on(0..10).await);
}

/// There is no server to hedge on, and the writes fill the link so that no probe gets through it.
#[tokio::test(start_paused = true)]
async fn groups_get_narrower_if_one_server_is_dead_and_another_hung() {
    let mut rig = Rig::new(10, 1);
    rig.kill(ServerId(0));
    rig.disk(SICK).hang();
    for blob in rig.within(SILENCE, join_all((0..8).map(|serial| rig.put(serial)))).await {
        assert!(blob.stripes().all(|stripe| stripe.server != SICK));
        rig.check(&blob, 8 * STRIPE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_hung_disk_is_found_although_its_only_request_was_hedged() {
    let rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    rig.disk(server_of(&blob, 0)).hang();
    rig.within(SUSPECT_AFTER / 8, rig.check(&blob, 8 * STRIPE)).await;
    sleep(SUSPECT_AFTER).await;
    assert_eq!(rig.servers.down(), [server_of(&blob, 0)].into());
}

#[tokio::test(start_paused = true)]
async fn a_request_has_a_deadline_even_if_the_server_says_that_all_is_well() {
    let mut rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    rig.kill(server_of(&blob, 0));
    rig.disk(server_of(&blob, 1)).hang_secretly();
    let reader = rig.reader();
    let read = reader.read(&blob, sheaf_core::ByteRange::at(0, 1));
    let failure = rig.within(31 * SUSPECT_AFTER, read).await.unwrap_err();
    assert!(failure.message.contains("no answer within 120s"), "{failure}");
}

/// Only two of these reads have the memory to rebuild at a time.
#[tokio::test(start_paused = true)]
async fn hopeless_reads_do_not_wait_for_a_hung_disk_one_after_another() {
    let mut rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    rig.kill(server_of(&blob, 0));
    rig.disk(server_of(&blob, 1)).hang();
    let reader = rig.reader();
    let stripe = sheaf_core::ByteRange::at(0, STRIPE as u64);
    let reads = join_all((0..40).map(|_| reader.read(&blob, stripe)));
    assert!(rig.within(4 * SUSPECT_AFTER, reads).await.iter().all(Result::is_err));
}

#[tokio::test(start_paused = true)]
async fn long_syncs_on_many_servers_are_waited_for() {
    for count in [3, 10] {
        let rig = Rig::new(count, 1);
        (0..count).for_each(|id| rig.disk(ServerId(id)).make_syncs_take(8 * SUSPECT_AFTER));
        assert!(rig.seal_on(0..count).await);
    }
}

/// A small save uses two servers, and turns to two others if it gives up on those.
#[tokio::test(start_paused = true)]
async fn disks_that_are_slow_one_after_another_are_waited_for_the_second_time() {
    let rig = Rig::new(100, 1);
    (0..100).for_each(|id| rig.disk(ServerId(id)).make_syncs_take(2 * SUSPECT_AFTER));
    assert!(!rig.seal_on(0..2).await);
    assert!(rig.seal_on(2..4).await);
}

#[tokio::test(start_paused = true)]
async fn disks_that_all_hang_are_down_in_the_end() {
    let rig = Rig::new(10, 1);
    (0..10).for_each(|id| rig.disk(ServerId(id)).hang());
    assert!(!rig.within(11 * SUSPECT_AFTER, rig.seal_on(0..10)).await);
    sleep(SUSPECT_AFTER).await;
    assert_eq!(rig.servers.down().len(), 10);
}
