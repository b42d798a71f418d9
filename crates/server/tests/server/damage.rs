//! Files that rot, or are changed behind the server's back.

use sheaf_core::message::server::{Confirm, Read, Scrub, Seal, ServerError, Write};
use sheaf_server::format::Kind;

use crate::rig::{Rig, STRIPE, Site, content, object, seconds};

fn sealed(serial: u32) -> String {
    Kind::Sealed.name(object(serial))
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_a_flipped_bit_anywhere() {
    // The writes that make up the file: two stripes, and then the trailer.
    for (start, end) in [(0, Some(50)), (STRIPE, Some(STRIPE + 20)), (STRIPE + 20, None)] {
        for at in 0.. {
            let rig = Rig::new().await;
            rig.store(0, &[50, 20]).await;
            if start + at == end.unwrap_or(rig.files.stat(&sealed(0)).unwrap().length) {
                break;
            }
            assert_eq!(rig.ask(Scrub(vec![object(0)])).await.0, []);
            rig.flip(&sealed(0), start, at);
            assert_eq!(
                rig.ask(Scrub(vec![object(0)])).await.0,
                [(object(0), ServerError::Damaged)]
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_is_counted_once_and_remembered_and_spares_good_stripes() {
    let rig = Rig::new().await;
    let (part, damaged) = (rig.store(0, &[STRIPE; 2]).await, [(object(0), ServerError::Damaged)]);
    rig.flip(&sealed(0), 0, 40);
    assert_eq!(rig.read_at(0, 0, 32).await, Ok(content(0, 0, 32)));
    for _ in 0..2 {
        assert_eq!(rig.read_at(0, 33, 1).await, Err(ServerError::Damaged));
        assert_eq!(rig.health().await.damage_found, 1);
    }
    assert_eq!(rig.ask(Seal(vec![part])).await.0, damaged);

    rig.site.disk.crash(0);
    let rig = rig.restart().await;
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, damaged);
    assert_eq!(rig.get(0, 1, STRIPE).await, Ok(()));
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(rig.site.disk.names(), ["catalog.0", "catalog.1", "catalog.m", "probe", "stamp"]);
}

#[tokio::test(start_paused = true)]
async fn without_its_trailer_a_stripe_is_given_only_to_one_who_knows_its_checksum() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE; 2]).await;
    rig.flip(&sealed(0), 2 * STRIPE, 3);
    rig.flip(&sealed(0), STRIPE, 3);
    let rig = rig.restart().await;
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));
    assert_eq!(rig.get(0, 1, STRIPE).await, Err(ServerError::Damaged));
    assert_eq!(rig.read_at(0, 0, STRIPE).await, Err(ServerError::Damaged));
    assert_eq!(rig.health().await.damage_found, 1);
}

#[tokio::test(start_paused = true)]
async fn a_stripe_that_is_not_the_one_its_reader_knows_is_refused() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    let read = Read { object: object(0), offset: 5, length: 5, checksum: Some(7) };
    assert_eq!(rig.read(read).await, Err(ServerError::Damaged));
}

#[tokio::test(start_paused = true)]
async fn confirming_looks_at_the_disk_afresh() {
    let rig = Rig::new().await;
    let mut parts = Vec::new();
    for serial in 0..5 {
        parts.push(rig.store(serial, &[STRIPE]).await);
    }
    rig.files.rename(&sealed(0), &sealed(1)).unwrap();
    rig.files.create(&sealed(2)).unwrap();
    rig.flip(&sealed(3), 0, 9);
    rig.files.write(&sealed(4), 0, &content(4, 0, STRIPE)).unwrap();
    let expected =
        [ServerError::Missing, ServerError::Damaged, ServerError::Damaged, ServerError::Damaged];
    let expected: Vec<_> = (0..).map(object).zip(expected).collect();
    for _ in 0..2 {
        assert_eq!(rig.ask(Confirm(parts.clone())).await.refused.0, expected);
        assert_eq!(rig.health().await.damage_found, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_under_another_objects_name_gives_no_bytes() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    rig.store(1, &[STRIPE]).await;
    rig.files.rename(&sealed(0), &sealed(1)).unwrap();
    assert_eq!(rig.read_at(0, 0, 1).await, Err(ServerError::Missing));
    assert_eq!(rig.read_at(1, 0, 1).await, Err(ServerError::Damaged));
    assert_eq!(rig.restart().await.read_at(1, 0, 1).await, Err(ServerError::Damaged));
}

#[tokio::test(start_paused = true)]
async fn an_open_object_that_was_tampered_with_is_not_sealed() {
    let rig = Rig::new().await;
    for serial in 0..3 {
        rig.put(serial, 0, STRIPE).await.unwrap();
    }
    rig.files.remove(&Kind::Open.name(object(0))).unwrap();
    rig.files.create(&Kind::Open.name(object(1))).unwrap();
    rig.flip(&Kind::Open.name(object(2)), 0, 9);
    let patch = Write { object: object(2), offset: 1, client: 1 };
    assert_eq!(rig.write(patch, content(2, 0, 1)).await, Err(ServerError::Damaged));
    assert_eq!(rig.ask(Seal((0..3).map(|serial| rig.part(serial, 1)).collect())).await.0.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn the_patrol_makes_way_for_calls_and_still_ends_within_its_period() {
    for (busy, idle, found) in [(20, 0.0, 0), (20, 10.0, 1), (600, 0.0, 1)] {
        let mut site = Site::new(0).await;
        site.cluster.scrub_every = 600.0;
        let rig = Rig::on(site).await;
        rig.store(0, &[STRIPE; 30]).await;
        rig.site.catalog.ledger(&rig.site.host).end_lapsed(object(0).attempt).await.unwrap();
        rig.flip(&sealed(0), 29 * STRIPE, 1);
        let rig = rig.restart().await;
        for _ in 0..busy * 10 {
            rig.get(0, 0, STRIPE).await.unwrap();
            rig.site.host.sleep(seconds(0.1)).await;
        }
        rig.site.host.sleep(seconds(idle)).await;
        assert_eq!(rig.health().await.damage_found, found, "after {busy} s and {idle} s");
    }
}

#[tokio::test(start_paused = true)]
async fn the_patrol_finds_rot_soon_after_a_start_and_then_in_every_period() {
    let mut site = Site::new(0).await;
    site.cluster.scrub_every = 600.0;
    let rig = Rig::on(site).await;
    rig.store(0, &[STRIPE; 3]).await;
    rig.flip(&sealed(0), 2 * STRIPE, 1);
    let rig = rig.restart().await;
    rig.site.host.sleep(seconds(10.0)).await;
    assert_eq!(rig.health().await.damage_found, 1);

    let part = rig.store(1, &[STRIPE; 30]).await;
    let rots_it = |seed: &u64| {
        let copy = sheaf_server::MemoryDisk::default();
        copy.restore(&rig.site.disk.snapshot());
        copy.rot(*seed) == Some(sealed(1))
    };
    rig.site.disk.rot((0..).find(rots_it).unwrap());
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, []);
    rig.site.host.sleep(seconds(610.0)).await;
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, [(object(1), ServerError::Damaged)]);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_the_disk_refuses_is_no_damage_but_has_its_object_rebuilt() {
    for has_trailer_in_memory in [true, false] {
        let mut rig = Rig::new().await;
        let part = rig.store(0, &[STRIPE; 2]).await;
        if !has_trailer_in_memory {
            rig = rig.restart().await;
        }
        rig.site.disk.fail(Some(sheaf_server::DiskFailure::UnreadableObjects));
        for _ in 0..2 {
            assert!(matches!(rig.get(0, 1, STRIPE).await, Err(ServerError::Unreadable(_))));
        }
        rig.site.disk.fail(None);
        assert_eq!(rig.get(0, 1, STRIPE).await, Ok(()));
        assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_is_not_missing_because_its_folder_is_away() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    rig.site.disk.stop_after(0);
    assert!(matches!(rig.get(0, 0, STRIPE).await, Err(ServerError::Failed(_))));
}
