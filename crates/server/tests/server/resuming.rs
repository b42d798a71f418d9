//! Reading back beside the writes, and carrying on after a restart.

use sheaf_core::durable::BootsOfPart;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Confirm, ReadBack, Scrub, Seal, ServerError, Write};
use sheaf_core::{AttemptId, Call};
use sheaf_net::DiskAccess;
use sheaf_server::format::{Kind, Receipt};

use crate::rig::{Rig, Running, STRIPE, Site, content, object, seconds};

/// Enough for the server to keep receipts at once.
const SLOTS: u64 = 10;

/// Writes `slots` of object 0 as the library does, and says whether all were answered.
async fn write(server: &Running, boots: &mut BootsOfPart, slots: std::ops::Range<u64>) -> bool {
    for slot in slots {
        let write = Write { object: object(0), offset: slot * STRIPE, client: 1 };
        let answer = server.link.exchange(&write, vec![content(0, slot, STRIPE)]).await;
        let Ok((Ok(stored), _)) = answer else { return false };
        boots.note(stored);
    }
    true
}

fn part(server: &Running, boots: &BootsOfPart) -> Part {
    let (boot, bytes) = boots.claim().unwrap();
    Part { boot, ..server.part(0, bytes) }
}

async fn written(rig: &Rig) -> BootsOfPart {
    let mut boots = BootsOfPart::default();
    assert!(write(rig, &mut boots, 0..SLOTS).await);
    boots
}

async fn read_back(server: &Running, attempt: AttemptId) -> Vec<ServerError> {
    let errors = server.ask(ReadBack { attempt, objects: vec![object(0)] }).await;
    errors.0.into_iter().map(|(_, why)| why).collect()
}

/// From now on, reading any stripe of the object fails.
fn spoil_stripes(rig: &Rig, kind: Kind) {
    (0..SLOTS).for_each(|slot| rig.flip(&kind.name(object(0)), slot * STRIPE, 3));
}

#[tokio::test(start_paused = true)]
async fn what_was_read_beside_the_writes_is_not_read_again_for_that_attempt_alone() {
    for restarts in [false, true] {
        let mut rig = Rig::new().await;
        let boots = written(&rig).await;
        rig.site.host.sleep(seconds(2.0)).await;
        if restarts {
            rig.process.wind_down().await;
            rig = rig.restart().await;
        }
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
        spoil_stripes(&rig, Kind::Sealed);
        let (own, other) = (object(0).attempt, AttemptId { call: Call(2), ..object(0).attempt });
        assert_eq!(read_back(&rig, own).await, []);
        assert_eq!(read_back(&rig, other).await, [ServerError::Damaged]);
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_read_is_read_again_after_a_boot_that_did_not_wind_down() {
    for was_handed_on in [false, true] {
        let mut rig = Rig::new().await;
        let boots = written(&rig).await;
        rig.site.host.sleep(seconds(2.0)).await;
        if was_handed_on {
            rig.process.wind_down().await;
            rig = rig.restart().await;
        }
        rig.flip(&Kind::Open.name(object(0)), 7 * STRIPE, 3);
        let rig = rig.restart().await;
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
        assert_eq!(read_back(&rig, object(0).attempt).await, [ServerError::Damaged]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stripe_that_the_disk_has_spoilt_is_found_whenever_it_is_read() {
    for pause in [0.0, 2.0] {
        let rig = Rig::new().await;
        let boots = written(&rig).await;
        rig.flip(&Kind::Open.name(object(0)), 7 * STRIPE, 3);
        rig.site.host.sleep(seconds(pause)).await;
        assert_eq!(read_back(&rig, object(0).attempt).await, [ServerError::Missing]);
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
        assert_eq!(read_back(&rig, object(0).attempt).await, [ServerError::Damaged]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stripe_that_is_written_again_is_read_again() {
    let rig = Rig::new().await;
    let mut boots = written(&rig).await;
    rig.site.host.sleep(seconds(2.0)).await;
    write(&rig, &mut boots, 7..8).await;
    rig.flip(&Kind::Open.name(object(0)), 7 * STRIPE, 3);
    assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
    assert_eq!(read_back(&rig, object(0).attempt).await, [ServerError::Damaged]);
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_fails_beside_the_writes_is_never_retried() {
    let rig = Rig::new().await;
    let boots = written(&rig).await;
    rig.site.disk.fail_syncs(u32::MAX);
    rig.site.host.sleep(seconds(2.0)).await;
    rig.site.disk.fail_syncs(0);
    rig.site.host.sleep(seconds(30.0)).await;
    assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_object_goes_on_through_kills_and_its_seal_outlives_another() {
    let rig = Rig::new().await;
    let mut boots = written(&rig).await;
    let rig = rig.restart().await.restart().await;
    assert!(write(&rig, &mut boots, SLOTS..SLOTS + 2).await);
    let mut rig = rig.restart().await;
    for _ in 0..2 {
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
        rig = rig.restart().await;
    }
    assert_eq!(rig.ask(Confirm(vec![part(&rig, &boots)])).await.refused.0, []);
    for slot in 0..SLOTS + 2 {
        assert_eq!(rig.get(0, slot, STRIPE).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_given_up_neither_spoils_a_resumed_object_nor_stands_for_a_lost_one() {
    for has_lost_one in [false, true] {
        let rig = Rig::new().await;
        let mut boots = written(&rig).await;
        let old = rig.site.disk.snapshot();
        write(&rig, &mut boots, SLOTS..SLOTS + 1).await;
        if has_lost_one {
            rig.site.disk.restore(&old);
        }
        let rig = rig.restart().await;
        rig.put(0, SLOTS + 1, STRIPE).await.unwrap();
        let refused = rig.ask(Seal(vec![part(&rig, &boots)])).await.0;
        assert_eq!(refused.len(), usize::from(has_lost_one));
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_round_has_synced_outlives_a_loss_of_power() {
    for seed in 0..20 {
        let rig = Rig::new().await;
        let boots = written(&rig).await;
        rig.site.host.sleep(seconds(2.0)).await;
        rig.site.disk.crash(seed);
        let rig = rig.restart().await;
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_the_smallest_write_to_a_server_that_has_wound_down() {
    for seed in 0..20 {
        let (rig, mut boots) = (Rig::new().await, BootsOfPart::default());
        write(&rig, &mut boots, 0..1).await;
        rig.process.wind_down().await;
        rig.site.disk.crash(seed);
        let rig = rig.restart().await;
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_does_not_pass_for_whole_however_much_is_written_after_it() {
    let rig = Rig::new().await;
    let mut boots = written(&rig).await;
    let old = rig.site.disk.snapshot();
    write(&rig, &mut boots, SLOTS..SLOTS + 1).await;
    rig.site.disk.restore(&old);
    let rig = rig.restart().await;
    write(&rig, &mut boots, SLOTS + 1..2 * SLOTS).await;
    let missing = [(object(0), ServerError::Missing)];
    assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, missing);
    // The rest can still be copied.
    assert_eq!(rig.get(0, 3, STRIPE).await, Ok(()));
}

/// The first boot ends at every operation of the disk, with its process or with the power.
#[tokio::test(start_paused = true)]
async fn whenever_a_boot_ends_a_seal_after_it_vouches_for_every_answered_write() {
    let (mut sealed, mut refused) = (0, 0);
    for seed in 0..1200 {
        let (site, mut boots) = (Site::new(seed).await, BootsOfPart::default());
        let first = site.start().await;
        let mut slots = Vec::from_iter(0..SLOTS);
        assert!(write(&first, &mut boots, 0..SLOTS).await);
        site.disk.stop_after(site.host.random() % 100);
        for slot in SLOTS..SLOTS + 4 {
            site.host.sleep(seconds(0.3)).await;
            slots.extend(write(&first, &mut boots, slot..slot + 1).await.then_some(slot));
        }
        first.link.call(&Seal(vec![part(&first, &boots)])).await.ok();
        drop(first);
        if seed % 2 == 0 {
            site.disk.crash(seed);
        }
        let second = site.start().await;
        if seed % 3 == 0 {
            slots.extend(write(&second, &mut boots, 20..21).await.then_some(20));
        }
        if !second.ask(Seal(vec![part(&second, &boots)])).await.0.is_empty() {
            refused += 1;
            continue;
        }
        sealed += 1;
        drop(second);
        site.disk.crash(seed + 1);
        let third = site.start().await;
        assert_eq!(third.ask(Scrub(vec![object(0)])).await.0, [], "seed {seed}");
        for slot in slots {
            assert_eq!(third.get(0, slot, STRIPE).await, Ok(()), "seed {seed}");
        }
    }
    assert!(sealed > 600 && refused > 0, "{sealed} sealed, {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn receipts_and_resumed_objects_go_once_their_attempt_is_over() {
    let rig = Rig::new().await;
    written(&rig).await;
    let rig = rig.restart().await;
    let files = [Receipt::file_of(object(0).attempt), Kind::Open.name(object(0))];
    let are_kept = || files.each_ref().map(|name| rig.site.disk.names().contains(name));
    rig.site.host.sleep(seconds(5.0)).await;
    assert_eq!(are_kept(), [true; 2]);
    rig.site.catalog.ledger(&rig.site.host).end_lapsed(object(0).attempt).await.unwrap();
    rig.site.host.sleep(seconds(5.0)).await;
    assert_eq!(are_kept(), [false; 2]);
}

#[tokio::test(start_paused = true)]
async fn what_is_still_unread_when_an_attempt_ends_is_left_unread() {
    for ends in [false, true] {
        let rig = Rig::new().await;
        let Site { host, machine, catalog, .. } = &rig.site;
        rig.store(0, &[STRIPE; SLOTS as usize]).await;
        rig.flip(&Kind::Sealed.name(object(0)), (SLOTS - 1) * STRIPE, 3);
        machine.hung.update(|hung| *hung = Some(DiskAccess::Read));
        host.sleep(seconds(2.0)).await;
        if ends {
            catalog.ledger(host).end_lapsed(object(0).attempt).await.unwrap();
        }
        host.sleep(seconds(5.0)).await;
        machine.hung.update(|hung| *hung = None);
        host.sleep(seconds(1.0)).await;
        assert_eq!(rig.health().await.damage_found, u64::from(!ends));
    }
}

/// The first boot is killed within the object's first write. The second takes later stripes under the same name,
/// and the third seals them.
#[tokio::test(start_paused = true)]
async fn a_sealed_object_outlives_a_leftover_of_its_name() {
    for wait in 0..10 {
        let rig = Rig::new().await;
        rig.files.create(&Kind::Open.name(object(0))).unwrap();
        let rig = rig.restart().await;
        let boots = written(&rig).await;
        let rig = rig.restart().await;
        assert_eq!(rig.ask(Seal(vec![part(&rig, &boots)])).await.0, []);
        rig.site.host.sleep(seconds(0.1 * f64::from(wait))).await;
        rig.site.catalog.ledger(&rig.site.host).end_lapsed(object(0).attempt).await.unwrap();
        rig.site.host.sleep(seconds(5.0)).await;
        assert_eq!(rig.ask(Confirm(vec![part(&rig, &boots)])).await.refused.0, []);
        assert_eq!(rig.get(0, 3, STRIPE).await, Ok(()));
        assert!(!rig.site.disk.names().iter().any(|name| name.ends_with(".left")));
    }
}
