//! Whose folder it is.

use sheaf_core::message::server::{Confirm, ServerError};
use sheaf_core::{ServerId, Status};

use crate::rig::{Rig, Running, STRIPE, Site, object, seconds};

async fn start_error(site: &Site, id: u16) -> String {
    let (disk, catalog) = (site.disk.mount(), site.catalog.clone());
    let failure =
        Running::begin(&site.host, &site.cluster, ServerId(id), disk, catalog).await.err().unwrap();
    assert_eq!(failure.status, Status::Invalid);
    failure.message
}

#[tokio::test(start_paused = true)]
async fn anothers_folder_is_refused_and_left_alone() {
    let mut site = Site::new(0).await;
    site.start().await.put(0, 0, 1).await.unwrap();
    let names = site.disk.names();
    assert!(start_error(&site, 1).await.contains("belongs to server 0"));
    site.cluster.stripe *= 2;
    assert!(start_error(&site, 0).await.contains("stripe: 64"));
    site.cluster.id = "other".into();
    assert!(start_error(&site, 0).await.contains("belongs to cluster test"));
    assert_eq!(site.disk.names(), names);
    site.disk.mount().remove("stamp").unwrap();
    assert!(start_error(&site, 0).await.contains("no stamp"));
}

#[tokio::test(start_paused = true)]
async fn a_rotten_copy_of_the_stamp_is_repaired() {
    let mut rig = Rig::new().await;
    for at in 0..rig.files.stat("stamp").unwrap().length {
        rig.flip("stamp", 0, at);
        rig = rig.restart().await;
    }
}

fn rot_both_stamps(rig: &Rig) {
    let length = rig.files.stat("stamp").unwrap().length;
    rig.flip("stamp", 0, 0);
    rig.flip("stamp", 0, length / 2);
    rig.files.sync("stamp").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_server_confirms_only_what_it_could_start_with() {
    let rig = Rig::new().await;
    let part = rig.store(0, &[STRIPE]).await;
    rot_both_stamps(&rig);
    rig.site.disk.fail_syncs(1);
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0.len(), 1);
    assert_eq!(rig.ask(Confirm(vec![part])).await.refused.0, []);
    rig.site.disk.crash(0);
    rig.restart().await.get(0, 0, STRIPE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_idle_server_mends_both_copies_of_its_stamp() {
    let rig = Rig::new().await;
    // The scrub that follows a start would mend it too.
    tokio::time::sleep(seconds(600.0)).await;
    rot_both_stamps(&rig);
    tokio::time::sleep(seconds(4.5)).await;
    rig.site.disk.crash(0);
    rig.restart().await;
}

#[tokio::test(start_paused = true)]
async fn a_life_ends_with_its_disk_and_the_next_claims_only_what_it_has() {
    let site = Site::new(0).await;
    let server = site.start().await;
    let (old, snapshot) = (server.store(0, &[STRIPE]).await, site.disk.snapshot());
    let new = server.store(1, &[STRIPE]).await;
    site.disk.restore(&snapshot);
    assert_eq!(server.ask(Confirm(vec![old, new])).await.refused.0.len(), 2);
    assert_eq!(server.serving.await.status, Status::Unavailable);
    let confirmed = site.start().await.ask(Confirm(vec![old, new])).await.refused.0;
    assert_eq!(confirmed, [(object(1), ServerError::Missing)]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_was_copied_without_a_sync_outlives_a_loss_of_power() {
    for seed in 0..20 {
        let rig = Rig::new().await;
        rig.store(0, &[STRIPE; 4]).await;
        rig.site.disk.move_without_sync();
        let rig = rig.restart().await;
        rig.site.disk.crash(seed);
        let rig = rig.restart().await;
        for slot in 0..4 {
            assert_eq!(rig.get(0, slot, STRIPE).await, Ok(()), "seed {seed}");
        }
    }
}
