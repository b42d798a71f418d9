//! What a server reports of a disk that hangs.

use sheaf_core::message::server::Seal;
use sheaf_core::timeouts;
use sheaf_net::DiskAccess;
use tokio::time::{advance, sleep};

use crate::rig::{Rig, STRIPE, seconds};

fn hang(rig: &Rig, access: Option<DiskAccess>) {
    rig.site.machine.hung.update(|hung| *hung = access);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_sync_shows_although_other_jobs_go_on_and_its_request_is_withdrawn() {
    let rig = Rig::new().await;
    rig.put(0, 0, STRIPE).await.unwrap();
    hang(&rig, Some(DiskAccess::Sync));
    let seal = || rig.ask(Seal(vec![rig.part(0, STRIPE)]));
    assert!(rig.site.host.timeout(seconds(0.1), seal()).await.is_none());
    for slot in 0..50 {
        rig.put(1, slot, STRIPE).await.unwrap();
        sleep(seconds(0.1)).await;
    }
    assert!(rig.health().await.disk_stall > seconds(5.0));
    hang(&rig, None);
    assert_eq!(seal().await.0, []);
    assert!(rig.health().await.disk_stall < seconds(0.1));
}

#[tokio::test(start_paused = true)]
async fn time_in_which_the_process_did_not_run_is_no_stall() {
    let rig = Rig::new().await;
    rig.put(0, 0, STRIPE).await.unwrap();
    hang(&rig, Some(DiskAccess::Read));
    assert!(rig.site.host.timeout(seconds(0.1), rig.get(0, 0, STRIPE)).await.is_none());
    advance(seconds(60.0)).await;
    assert!(rig.health().await.disk_stall < timeouts::suspect_after(&rig.site.cluster) / 2);
}
