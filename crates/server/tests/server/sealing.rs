//! Sealing and deleting, against each other, late writes and a failing disk.

use std::time::Duration;

use futures::future::join_all;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Confirm, Fence, Inventory, Seal, ServerError};
use sheaf_core::{AttemptId, Call};
use sheaf_server::format::Kind;

use crate::rig::{Rig, STRIPE, Site, object, seconds};

#[tokio::test(start_paused = true)]
async fn sealing_twice_is_harmless_and_a_late_write_is_refused() {
    let rig = Rig::new().await;
    rig.put(0, 0, 9).await.unwrap();
    let part = rig.part(0, 9);
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, [(object(0), ServerError::Missing)]);
    let twice = tokio::join!(rig.ask(Seal(vec![part, part])), rig.ask(Seal(vec![part])));
    assert_eq!((twice.0.0, twice.1.0), (vec![], vec![]));
    assert!(rig.put(0, 1, 9).await.is_err());
    assert_eq!(rig.health().await.counters.syncs, 1);

    let rig = rig.restart().await;
    assert!(rig.put(0, 1, 9).await.is_err());
    assert_eq!(rig.ask(Seal(vec![part])).await.0, [(object(0), ServerError::Missing)]);
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, []);
}

#[tokio::test(start_paused = true)]
async fn a_boot_confirms_only_the_writes_that_it_took() {
    let rig = Rig::new().await;
    rig.put(0, 0, STRIPE).await.unwrap();
    let (earlier, missing) = (rig.part(0, STRIPE), [(object(0), ServerError::Missing)]);

    let rig = rig.restart().await;
    assert_eq!(rig.inventory().await, []);
    rig.put(0, 1, STRIPE).await.unwrap();
    assert_eq!(rig.ask(Seal(vec![earlier])).await.0, missing);
    assert_eq!(rig.ask(Seal(vec![rig.part(0, STRIPE)])).await.0, []);
    assert_eq!(rig.ask(Confirm(vec![earlier])).await.refused.0, missing);
    assert_eq!(
        rig.ask(Confirm(vec![Part { bytes: 2 * STRIPE, ..rig.part(0, 0) }])).await.refused.0,
        missing
    );
}

/// Steps exist only in debug builds.
#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn a_seal_waits_for_a_write_in_progress() {
    let rig = Rig::new().await;
    rig.site.machine.held.update(|held| *held = Some(sheaf_net::Step::ServerWriting));
    let seal = async {
        rig.site.host.sleep(seconds(0.1)).await;
        rig.ask(Seal(vec![rig.part(0, 9)])).await.0
    };
    let release = async {
        rig.site.host.sleep(seconds(0.2)).await;
        rig.site.machine.held.update(Option::take);
    };
    assert_eq!(tokio::join!(rig.put(0, 0, 9), seal, release), (Ok(rig.boot), vec![], ()));
    assert_eq!(rig.get(0, 0, 9).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn whatever_is_confirmed_during_a_withdrawn_seal_is_durable() {
    let mut confirmed = 0;
    for seed in 0..200 {
        let rig = Rig::on(Site::new(seed).await).await;
        rig.put(0, 0, 9).await.unwrap();
        let part = rig.part(0, 9);
        rig.site.host.timeout(Duration::from_millis(seed % 10), rig.ask(Seal(vec![part]))).await;
        if rig.ask(Confirm(vec![part])).await.refused.0.is_empty() {
            confirmed += 1;
        } else {
            assert_eq!(rig.ask(Seal(vec![part])).await.0, []);
        }
        rig.site.disk.crash(seed);
        assert_eq!(rig.restart().await.get(0, 0, 9).await, Ok(()));
    }
    assert!(confirmed > 0);
}

#[tokio::test(start_paused = true)]
async fn a_delete_wins_against_writes_and_seals_in_any_order() {
    for seed in 0..200 {
        let rig = Rig::on(Site::new(seed).await).await;
        let (host, empty) = (&rig.site.host, rig.site.disk.used());
        let dawdle = || host.sleep(Duration::from_millis(host.random() % 12));
        let writes = join_all((0..4).map(async |slot| {
            dawdle().await;
            host.timeout(Duration::from_millis(slot + 1), rig.put(0, slot, STRIPE)).await;
        }));
        let seal = async {
            dawdle().await;
            rig.ask(Seal(vec![rig.part(0, 1)])).await;
        };
        let deletes = join_all((0..2).map(async |_| {
            dawdle().await;
            assert_eq!(rig.delete([object(0)]).await, Ok(()));
            assert_eq!(rig.site.disk.used(), empty);
        }));
        tokio::join!(writes, seal, deletes);
        host.sleep(seconds(0.1)).await;
        assert!(rig.put(0, 5, STRIPE).await.is_err());
        assert_eq!((rig.inventory().await, rig.site.disk.used()), (vec![], empty));
        assert_eq!(rig.health().await.damage_found, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_is_never_retried() {
    let rig = Rig::new().await;
    rig.put(0, 0, STRIPE).await.unwrap();
    rig.site.disk.fail_syncs(1);
    for _ in 0..2 {
        let refused = rig.ask(Seal(vec![rig.part(0, STRIPE)])).await.0;
        assert!(matches!(refused[..], [(_, ServerError::Failed(_))]));
        assert!(rig.put(0, 0, STRIPE).await.is_err());
    }
    rig.store(1, &[STRIPE]).await;
    assert_eq!(rig.restart().await.inventory().await, [object(1)]);
}

#[tokio::test(start_paused = true)]
async fn whichever_sync_fails_no_seal_claims_too_much() {
    let mut refused = 0;
    for seed in 0..300 {
        let rig = Rig::on(Site::new(seed).await).await;
        join_all((0..3).map(|serial| rig.put(serial, 0, STRIPE))).await;
        let seals = join_all((0..3).map(|serial| rig.ask(Seal(vec![rig.part(serial, STRIPE)]))));
        let failure = async {
            rig.site.host.sleep(Duration::from_millis(seed % 8)).await;
            rig.site.disk.fail_syncs(1);
        };
        let (answers, ()) = tokio::join!(seals, failure);
        rig.site.disk.fail_syncs(0);
        rig.site.disk.crash(seed);
        let rig = rig.restart().await;
        for (serial, answer) in (0..).zip(answers) {
            refused += answer.0.len();
            assert!(rig.get(serial, 0, STRIPE).await.is_ok() || !answer.0.is_empty());
        }
    }
    assert!(refused > 0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_drops_its_object_for_good() {
    let rig = Rig::new().await;
    let empty = rig.site.disk.used();
    rig.put(0, 0, STRIPE).await.unwrap();
    rig.site.disk.fail_writes(1);
    assert!(matches!(rig.put(0, 1, STRIPE).await, Err(ServerError::Failed(_))));
    assert_eq!(rig.site.disk.used(), empty);
    assert!(rig.put(0, 1, STRIPE).await.is_err());
    assert_eq!(rig.ask(Seal(vec![rig.part(0, STRIPE)])).await.0.len(), 1);
    assert_eq!(rig.inventory().await, [object(0)]);
    rig.delete([object(0)]).await.unwrap();
    assert!(rig.put(0, 1, STRIPE).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_can_start_copy_the_catalog_and_delete() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE; 4]).await;
    rig.put(1, 0, 1).await.unwrap();
    rig.site.disk.limit(Some(rig.site.disk.used()));
    assert_eq!(rig.put(2, 0, 1).await, Err(ServerError::NoSpace));
    assert_eq!(rig.ask(Seal(vec![rig.part(1, 1)])).await.0, [(object(1), ServerError::NoSpace)]);

    rig.site.disk.limit(Some(rig.site.disk.used()));
    let rig = rig.restart().await;
    for _ in 0..20 {
        rig.copy_a_change().await.unwrap();
    }
    assert_eq!(rig.delete([object(0)]).await, Ok(()));
    rig.store(3, &[STRIPE; 3]).await;
}

#[tokio::test(start_paused = true)]
async fn stripes_leave_a_reserve_in_which_their_object_is_sealed() {
    let rig = Rig::new().await;
    let capacity = 4096 * STRIPE;
    rig.site.disk.limit(Some(capacity));
    rig.put(0, 0, STRIPE).await.unwrap();
    let mut others = 1..;
    while rig.put(1, others.next().unwrap(), STRIPE).await.is_ok() {}
    assert_eq!(rig.put(0, 1, STRIPE).await, Err(ServerError::NoSpace));
    let free = capacity - rig.site.disk.used();
    assert!((capacity / 64..capacity / 64 + STRIPE).contains(&free), "{free}");
    assert_eq!(rig.ask(Seal(vec![rig.part(0, STRIPE)])).await.0, []);
}

#[tokio::test(start_paused = true)]
async fn the_inventory_is_in_order_and_can_be_continued() {
    let rig = Rig::new().await;
    rig.store(10, &[1]).await;
    rig.put(9, 0, 1).await.unwrap();
    rig.store(100, &[1]).await;
    assert_eq!(rig.inventory().await, [9, 10, 100].map(object));
    let (ours, other) = (object(0).attempt, AttemptId { call: Call(2), ..object(0).attempt });
    for (attempts, found) in [(vec![], 1), (vec![ours, other], 1), (vec![other], 0)] {
        let listed = rig.ask(Inventory { attempts, after: Some(object(10)) }).await;
        assert_eq!(listed, Ok(vec![object(100); found]));
    }
}

/// The folder's sync has failed, and the server has died before it could remove the file. The next
/// boot's sync succeeds, but does not make the name durable.
#[tokio::test(start_paused = true)]
async fn a_later_life_does_not_finish_a_seal_whose_sync_may_have_failed() {
    let rig = Rig::new().await;
    let part = rig.store(0, &[STRIPE]).await;
    let [open, sealed] = [Kind::Open, Kind::Sealed].map(|kind| kind.name(part.object));
    rig.files.rename(&sealed, &open).unwrap();
    rig.files.sync_folder().unwrap();
    rig.files.rename(&open, &sealed).unwrap();
    rig.site.disk.fail_syncs(1);
    rig.files.sync_folder().unwrap_err();

    let rig = rig.restart().await;
    assert_eq!(rig.ask(Seal(vec![part])).await.0, [(part.object, ServerError::Missing)]);
    rig.site.disk.crash(0);
    assert!(!rig.site.disk.names().contains(&sealed), "the name was durable after all");
}

#[tokio::test(start_paused = true)]
async fn stripes_that_earlier_boots_left_unsealed_can_be_read_but_never_count() {
    let mut rig = Rig::new().await;
    let first = rig.part(0, STRIPE);
    for slot in 0..2 {
        rig.put(0, slot, STRIPE).await.unwrap();
        rig = rig.restart().await;
    }
    for slot in 0..2 {
        assert_eq!(rig.get(0, slot, STRIPE).await, Ok(()));
    }
    assert_eq!(rig.get(0, 2, STRIPE).await, Err(ServerError::Missing));
    let missing = [(object(0), ServerError::Missing)];
    assert_eq!(rig.ask(Seal(vec![first])).await.0, missing);
    assert_eq!(rig.ask(Confirm(vec![first])).await.refused.0, missing);
}

#[tokio::test(start_paused = true)]
async fn a_stripe_that_a_power_cut_has_torn_is_missing() {
    let mut missing = 0;
    for seed in 0..40 {
        let rig = Rig::new().await;
        rig.put(0, 0, STRIPE).await.unwrap();
        rig.files.sync_folder().unwrap();
        rig.site.disk.crash(seed);
        let read = rig.restart().await.get(0, 0, STRIPE).await;
        assert!(matches!(read, Ok(()) | Err(ServerError::Missing)));
        missing += u32::from(read.is_err());
    }
    assert!(missing > 0);
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_boot_left_goes_when_its_writer_is_fenced_or_its_room_is_needed() {
    for is_fenced in [true, false] {
        let rig = Rig::new().await;
        rig.put(0, 0, STRIPE).await.unwrap();
        let rig = rig.restart().await;
        let is_kept = || rig.site.disk.names().iter().any(|name| name.ends_with(".left"));
        rig.site.host.sleep(seconds(5.0)).await;
        assert!(is_kept());
        if is_fenced {
            rig.ask(Fence { attempt: object(0).attempt, epochs: [object(0).epoch].into() }).await;
            rig.site.host.sleep(seconds(1.1)).await;
        } else {
            rig.site.disk.limit(Some(rig.site.disk.used()));
            assert_eq!(rig.put(1, 0, STRIPE).await, Err(ServerError::NoSpace));
        }
        assert!(!is_kept());
    }
}
