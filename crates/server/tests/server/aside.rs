//! Setting aside, and purging.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use sheaf_core::message::server::{ListAside, ReleaseAside, ServerError, SetAside};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, Checkpoint, FileName, Report, RunId};

use crate::rig::{ATTEMPT, Rig, STRIPE, Site, object, seconds};

async fn listed(rig: &Rig) -> SetAside {
    rig.ask(ListAside { with_checkpoints: true }).await.unwrap()
}

/// Changes the catalog as `sheaf recover --without` does.
async fn recover(rig: &Rig) {
    rig.site.catalog.ledger(&rig.site.host).mark_given_up(0, 0).await.unwrap();
    rig.copy_a_change().await.unwrap();
}

/// A server with one object that reclaiming has asked it to delete since a recovery.
async fn with_an_object_aside() -> Rig {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    recover(&rig).await;
    rig.delete([object(0)]).await.unwrap();
    rig
}

/// Commits an open attempt in the place of `base`.
async fn commit(site: &Site, attempt: AttemptId, number: u64, base: Option<AttemptId>) {
    let file = FileName::new("file").unwrap();
    let new = KeptCheckpoint {
        number: Checkpoint(number),
        attempt,
        size: STRIPE,
        declared: STRIPE,
        time: 0,
        report: Box::default(),
        root: Default::default(),
        arrays: Default::default(),
        replaces: 0,
        lineage: None,
        save: None,
        mark: None,
        pin: None,
        descent: None,
    };
    let add = |record: &mut File, _| {
        record.commit(&file, base, new.clone(), 1, |_| 0).map(|()| Report::default())
    };
    site.catalog.ledger(&site.host).commit(attempt, &file, add).await.unwrap();
}

/// Opens the attempt of a new `run`.
async fn open(site: &Site, run: u64, purpose: Purpose) -> AttemptId {
    let attempt = AttemptId { run: RunId(run), ..ATTEMPT };
    let ledger = site.catalog.ledger(&site.host);
    ledger.start_run(&format!("job-{run}"), attempt.run, None).await.unwrap();
    ledger.open(attempt, &FileName::new("file").unwrap(), purpose, seconds(20.0)).await.unwrap();
    attempt
}

/// Saves the checkpoint `number`, by which the one of `base` expires.
async fn save_over(site: &Site, number: u64, base: Option<AttemptId>) -> AttemptId {
    let attempt = open(site, number, Purpose::Save(Checkpoint(number))).await;
    commit(site, attempt, number, base).await;
    attempt
}

/// What the server keeps of an object that is reclaimed, after it was down for a `change`.
async fn aside_after_missing(rig: Rig, change: impl AsyncFnOnce(&Site)) -> SetAside {
    rig.site.catalog.down.store(true, Relaxed);
    let rig = rig.restart().await;
    change(&rig.site).await;
    rig.site.catalog.down.store(false, Relaxed);
    rig.copy_a_change().await.unwrap();
    rig.delete([object(0)]).await.unwrap();
    listed(&rig).await
}

#[tokio::test(start_paused = true)]
async fn only_what_the_server_had_at_a_recovery_is_kept_and_it_can_still_be_read() {
    let rig = with_an_object_aside().await.restart().await;
    assert_eq!(rig.inventory().await, []);
    assert_eq!(listed(&rig).await.objects, 1);
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));

    let rig = Rig::new().await;
    recover(&rig).await;
    rig.store(0, &[STRIPE]).await;
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(rig.get(0, 0, STRIPE).await, Err(ServerError::Missing));
}

async fn release(rig: &Rig, copies: Vec<String>) -> Result<(), ServerError> {
    let position = rig.site.catalog.latest(&rig.site.host).await.position;
    rig.ask(ReleaseAside { copies, position }).await
}

#[tokio::test(start_paused = true)]
async fn a_purge_leaves_it_to_reclaiming_to_delete_objects() {
    let rig = with_an_object_aside().await;
    release(&rig, listed(&rig).await.copies).await.unwrap();
    assert_eq!(rig.inventory().await, [object(0)]);
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(rig.get(0, 0, STRIPE).await, Err(ServerError::Missing));
    assert!(rig.site.disk.names().iter().all(|name| !name.starts_with("aside.")));
}

#[tokio::test(start_paused = true)]
async fn a_purge_is_refused_if_more_was_set_aside_than_it_has_listed() {
    let rig = with_an_object_aside().await;
    let copies = listed(&rig).await.copies;
    recover(&rig).await;
    assert!(release(&rig, copies).await.is_err());
    assert_eq!(listed(&rig).await.objects, 1);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_starts_with_a_dropped_checkpoint_keeps_it_even_if_it_missed_the_commit() {
    for has_seen_commit in [true, false] {
        let rig = Rig::new().await;
        rig.store(0, &[STRIPE]).await;
        commit(&rig.site, ATTEMPT, 1, None).await;
        if has_seen_commit {
            rig.copy_a_change().await.unwrap();
        }
        let expire = async |site: &Site| _ = save_over(site, 2, Some(ATTEMPT)).await;
        let aside = aside_after_missing(rig, expire).await;
        assert_eq!((aside.objects, aside.checkpoints.len()), (1, has_seen_commit.into()));
    }
}

/// A close commits the objects that the attempts of its writes have stored.
#[tokio::test(start_paused = true)]
async fn a_server_that_missed_a_close_keeps_its_writes_only_if_it_has_been_dropped() {
    for is_dropped in [true, false] {
        let rig = Rig::new().await;
        rig.store(0, &[STRIPE]).await;
        let close = async |site: &Site| {
            let closed = save_over(site, 2, None).await;
            if is_dropped {
                save_over(site, 3, Some(closed)).await;
            }
        };
        assert_eq!(aside_after_missing(rig, close).await.objects, u64::from(is_dropped));
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_missed_a_commit_keeps_what_a_repair_has_replaced() {
    let rig = Rig::new().await;
    let mut manifest = rig.store(0, &[STRIPE]).await;
    let commit_and_repair = async |site: &Site| {
        commit(site, ATTEMPT, 1, None).await;
        let repair = open(site, 2, Purpose::Repair).await;
        manifest.object.attempt = repair;
        let replace = |record: &mut File, _| {
            record.checkpoints[0].root.parts = vec![manifest];
            Ok(Report::default())
        };
        let ledger = site.catalog.ledger(&site.host);
        ledger.commit(repair, &FileName::new("file").unwrap(), replace).await.unwrap();
    };
    assert_eq!(aside_after_missing(rig, commit_and_repair).await.objects, 1);
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_version_held_back_in_doubt_is_set_aside() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    ["doubt.3-9", "missed.1-2"].iter().for_each(|name| rig.files.create(name).unwrap());
    let rig = rig.restart().await;
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(listed(&rig).await.objects, 1);
}

/// The name and the bytes of each file whose name has this `part`.
fn back_up(rig: &Rig, part: &str) -> Vec<(String, Bytes)> {
    let names = rig.site.disk.names().into_iter().filter(|name| name.contains(part));
    let read = |name: &str| rig.files.read(name, 0, rig.files.stat(name).unwrap().length).unwrap();
    names.map(|name| (name.clone(), read(&name))).collect()
}

fn put_back(rig: &Rig, backup: &[(String, Bytes)]) {
    for (name, bytes) in backup {
        rig.files.create(name).unwrap();
        rig.files.write(name, 0, bytes).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_put_back_under_a_running_server_is_kept() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    let backup = back_up(&rig, ".sealed");
    rig.delete([object(0)]).await.unwrap();
    put_back(&rig, &backup);
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(listed(&rig).await.objects, 1);
}

/// With stripes as small as these, a server evicts objects from memory once it has eight.
#[tokio::test(start_paused = true)]
async fn a_server_that_has_evicted_objects_keeps_just_those_that_are_put_back() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    let backup = back_up(&rig, ".sealed");
    for serial in 1..40 {
        rig.store(serial, &[STRIPE]).await;
    }
    rig.delete([object(0), object(1)]).await.unwrap();
    let rig = rig.restart().await;
    rig.delete(Vec::from_iter((2..20).map(object))).await.unwrap();
    assert_eq!(listed(&rig).await.objects, 0);

    put_back(&rig, &backup);
    // A read brings it into memory, as a scrub does.
    assert_eq!(rig.get(0, 0, STRIPE).await, Ok(()));
    rig.delete([object(0)]).await.unwrap();
    assert_eq!(listed(&rig).await.objects, 1);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_put_back_under_a_running_server_is_kept() {
    let rig = Rig::new().await;
    commit(&rig.site, ATTEMPT, 1, None).await;
    rig.copy_a_change().await.unwrap();
    let backup = back_up(&rig, "catalog.");
    let rig = rig.restart().await;
    save_over(&rig.site, 2, Some(ATTEMPT)).await;
    rig.copy_a_change().await.unwrap();
    assert_eq!(listed(&rig).await, SetAside::default());
    put_back(&rig, &backup);
    let position = rig.copy_a_change().await.unwrap();
    assert_eq!(listed(&rig).await.checkpoints.len(), 1);
    rig.site.catalog.down.store(true, Relaxed);
    assert_eq!(rig.restart().await.health().await.position, position);
}
