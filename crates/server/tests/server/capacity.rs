//! A server takes more than it can keep track of in memory.

use futures::future::join_all;
use sheaf_core::message::server::{Confirm, MAX_BATCH, Scrub, Seal, ServerError};
use sheaf_server::format::Kind;
use tokio::time::sleep;

use crate::rig::{Rig, STRIPE, Site, object, seconds};

/// With stripes as small as the rig's, a server keeps far fewer sealed objects than this in memory.
const MANY: u32 = 100;

/// With stripes of 1 MiB this is 500 GiB, more than a server gets of 4 TB on ten.
#[tokio::test(start_paused = true)]
async fn one_save_may_have_half_a_million_stripes() {
    const OBJECTS: u32 = 8_000;
    const SLOTS: u64 = 64;
    let rig = Rig::new().await;
    for serial in 0..OBJECTS {
        let written = join_all((0..SLOTS).map(|slot| rig.put(serial, slot, STRIPE))).await;
        assert!(written.iter().all(Result::is_ok), "object {serial}: {written:?}");
    }
    let parts: Vec<_> = (0..OBJECTS).map(|serial| rig.part(serial, SLOTS * STRIPE)).collect();
    for batch in parts.chunks(MAX_BATCH) {
        assert_eq!(rig.ask(Seal(batch.to_vec())).await.0, []);
    }
    rig.site.disk.crash(0);
    let rig = rig.restart().await;
    for serial in (0..OBJECTS).step_by(97) {
        rig.get(serial, u64::from(serial) % SLOTS, STRIPE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_not_in_memory_is_found_on_the_disk() {
    let (mut rig, mut parts) = (Rig::new().await, Vec::new());
    for serial in 0..MANY {
        parts.push(rig.store(serial, &[STRIPE]).await);
    }
    rig.flip(&Kind::Sealed.name(object(1)), 0, 5);
    assert_eq!(rig.ask(Scrub(vec![object(1)])).await.0.len(), 1);
    for _life in 0..2 {
        assert!(rig.put(0, 0, 1).await.is_err(), "a sealed object was begun again");
        rig.get(0, 0, STRIPE).await.unwrap();
        assert_eq!(
            rig.ask(Confirm(parts.clone())).await.refused.0,
            [(object(1), ServerError::Damaged)]
        );
        assert_eq!(rig.inventory().await.len(), parts.len());
        rig = rig.restart().await;
    }
    rig.delete(Vec::from_iter((0..MANY).map(object))).await.unwrap();
    assert_eq!(rig.inventory().await, []);
    assert_eq!(rig.ask(Confirm(parts)).await.refused.0.len(), MANY as usize);
}

#[tokio::test(start_paused = true)]
async fn the_patrol_reaches_objects_that_are_not_in_memory() {
    let mut site = Site::new(0).await;
    site.cluster.scrub_every = 100.0;
    let rig = Rig::on(site).await;
    for serial in 0..MANY {
        rig.store(serial, &[STRIPE]).await;
        rig.flip(&Kind::Sealed.name(object(serial)), 0, 5);
    }
    sleep(seconds(200.0)).await;
    assert_eq!(rig.health().await.damage_found, u64::from(MANY));
}
