//! A disk that fails as a whole, while `stat` still answers.

use sheaf_core::image::Part;
use sheaf_core::message::server::{Confirm, DescribeCopy, LocateCopy, Seal, ServerError};
use sheaf_server::DiskFailure::{self, Dead, ReadOnly, Unreadable, UnreadableObjects, WrongBytes};
use sheaf_server::format::Kind;
use tokio::time::sleep;

use crate::rig::{Rig, STRIPE, object, seconds};

const PARTS: usize = 5;

async fn rig_with_parts() -> (Rig, Vec<Part>) {
    let rig = Rig::new().await;
    let mut parts = Vec::new();
    for serial in 0..PARTS as u32 {
        parts.push(rig.store(serial, &[STRIPE]).await);
    }
    (rig, parts)
}

async fn refused(rig: &Rig, parts: &[Part]) -> usize {
    rig.ask(Confirm(parts.to_vec())).await.refused.0.len()
}

/// Sets the disk's failure, and gives the server time to notice.
async fn fail_and_wait(rig: &Rig, failure: Option<DiskFailure>) {
    rig.site.disk.fail(failure);
    sleep(seconds(4.5)).await;
}

fn is_disk_failure<T>(answer: Result<T, ServerError>) -> bool {
    matches!(answer, Err(ServerError::DiskFailed(_)))
}

#[tokio::test(start_paused = true)]
async fn the_first_confirmation_after_a_disk_stops_giving_back_is_refused() {
    for failure in [Dead, Unreadable, UnreadableObjects, WrongBytes] {
        let (rig, parts) = rig_with_parts().await;
        assert_eq!(refused(&rig, &parts).await, 0);
        rig.site.disk.fail(Some(failure));
        assert_eq!(refused(&rig, &parts).await, PARTS, "{failure:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_healthy_confirmation_reads_only_an_old_part_and_a_new_one() {
    let (rig, parts) = rig_with_parts().await;
    let before = rig.site.disk.operations();
    assert_eq!(refused(&rig, &parts).await, 0);
    // One `stat` for each part. A trailer takes a `stat` and two reads, and a block one more.
    let stamp = 1;
    assert_eq!(rig.site.disk.operations() - before, PARTS as u64 + 2 * 4 + stamp);
}

#[tokio::test(start_paused = true)]
async fn an_idle_server_finds_out_and_then_vouches_for_nothing() {
    for failure in [Dead, Unreadable, WrongBytes, ReadOnly] {
        let (rig, parts) = rig_with_parts().await;
        rig.copy_a_change().await.unwrap();
        let copied = rig.site.catalog.latest(&rig.site.host).await;
        fail_and_wait(&rig, Some(failure)).await;
        assert!(rig.health().await.disk_failure.is_some(), "{failure:?}");
        assert_eq!(refused(&rig, &parts).await, PARTS);
        assert!(is_disk_failure(rig.put(9, 0, STRIPE).await));
        assert!(is_disk_failure(rig.ask(copied).await));
        assert!(is_disk_failure(rig.ask(LocateCopy).await));
        assert!(is_disk_failure(rig.ask(DescribeCopy).await));
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_server_finds_out_that_only_its_objects_cannot_be_read() {
    let (rig, _) = rig_with_parts().await;
    fail_and_wait(&rig, Some(UnreadableObjects)).await;
    assert!(rig.health().await.damage_found > 0);
}

#[tokio::test(start_paused = true)]
async fn failing_writes_or_syncs_are_a_failure_and_a_full_disk_is_none() {
    let (rig, parts) = rig_with_parts().await;
    let disk = &rig.site.disk;
    for (writes, syncs) in [(u32::MAX, 0), (0, u32::MAX), (0, 0)] {
        disk.fail_writes(writes);
        disk.fail_syncs(syncs);
        sleep(seconds(4.5)).await;
        assert_eq!(rig.health().await.disk_failure.is_some(), writes > 0 || syncs > 0);
    }
    // Without its file, the probe needs room.
    rig.files.remove("probe").unwrap();
    disk.limit(Some(disk.used()));
    sleep(seconds(10.0)).await;
    assert_eq!(rig.health().await.disk_failure, None);
    assert_eq!(refused(&rig, &parts).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_gives_nothing_back_holds_no_change_and_is_not_taken_for_empty() {
    for failure in [Unreadable, WrongBytes] {
        let rig = Rig::new().await;
        rig.site.disk.fail(Some(failure));
        assert!(is_disk_failure(rig.copy_a_change().await));

        let rig = Rig::new().await;
        rig.copy_a_change().await.unwrap();
        rig.site.disk.fail(Some(failure));
        assert!(is_disk_failure(rig.ask(DescribeCopy).await));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_only_disk_still_gives_its_stripes() {
    let (rig, _) = rig_with_parts().await;
    fail_and_wait(&rig, Some(ReadOnly)).await;
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_works_again_keeps_what_was_sealed_and_nothing_that_was_not() {
    let (rig, parts) = rig_with_parts().await;
    rig.put(9, 0, STRIPE).await.unwrap();
    rig.site.disk.fail(Some(Unreadable));
    assert!(is_disk_failure(rig.get(0, 0, STRIPE).await));

    fail_and_wait(&rig, None).await;
    assert_eq!(refused(&rig, &parts).await, 0);
    assert_eq!(rig.health().await.damage_found, 0);
    assert_eq!(rig.ask(Seal(vec![rig.part(9, STRIPE)])).await.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_works_again_is_not_trusted_for_its_objects_or_its_copy() {
    let (rig, parts) = rig_with_parts().await;
    let position = rig.copy_a_change().await.unwrap();
    rig.site.disk.fail_syncs(u32::MAX);
    sleep(seconds(4.5)).await;
    ["catalog.0", "catalog.1"].iter().for_each(|name| rig.flip(name, 0, 20));
    rig.site.disk.fail_syncs(0);
    sleep(seconds(4.5)).await;
    assert!(rig.ask(DescribeCopy).await.unwrap().history.includes(position));

    // Rot leaves `stat` as it was. The next scrub was a day away.
    fail_and_wait(&rig, Some(Dead)).await;
    let rots_an_object = |seed: &u64| {
        let copy = sheaf_server::MemoryDisk::default();
        copy.restore(&rig.site.disk.snapshot());
        copy.rot(*seed) == Some(Kind::Sealed.name(object(3)))
    };
    rig.site.disk.rot((0..).find(rots_an_object).unwrap());
    rig.site.disk.fail(None);
    sleep(seconds(10.0)).await;
    assert_eq!(rig.ask(Confirm(parts)).await.refused.0, [(object(3), ServerError::Damaged)]);
}
