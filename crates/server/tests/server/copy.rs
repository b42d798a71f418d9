//! The server's copy of the catalog.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use sheaf_catalog::{Catalog, CatalogError, Item, Selector, Swap};
use sheaf_core::message::server::{Delete, DescribeCopy, ExpectServer, FetchCopy, ServerError};
use sheaf_core::{RunId, ServerId};
use sheaf_format::checked;
use tokio::time::{sleep, timeout};

use crate::rig::{FlakyCatalog, Rig, Running, STRIPE, Site, object, seconds};

/// The keys in the copy that a recovery would fetch.
async fn keys(server: &Running) -> Vec<String> {
    let page = server.ask(FetchCopy { after: None }).await.unwrap();
    page.records.into_iter().map(|(key, _)| key).collect()
}

#[tokio::test(start_paused = true)]
async fn the_copy_keeps_what_it_confirmed_through_failed_writes_and_syncs() {
    for seed in 0..40 {
        let rig = Rig::new().await;
        let Site { catalog, host, disk, .. } = &rig.site;
        let mut confirmed = Default::default();
        // Enough changes that some of the failures strike a rewrite, and not only an append.
        for _ in 0..=seed {
            let request = catalog.change(host).await;
            confirmed = request.position;
            rig.ask(request).await.unwrap();
        }
        disk.fail_writes(1);
        assert!(rig.ask(catalog.change(host).await).await.is_err());
        disk.fail_syncs(1);
        assert!(rig.ask(catalog.change(host).await).await.is_err());
        catalog.down.store(true, Relaxed);
        disk.crash(seed);
        let rig = rig.restart().await;
        assert!(rig.ask(DescribeCopy).await.unwrap().history.includes(confirmed));
        assert!(keys(&rig).await.len() >= 2 + seed as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn the_newest_change_is_kept_when_requests_come_together_and_out_of_order() {
    let rig = Rig::new().await;
    let Site { catalog, host, disk, .. } = &rig.site;
    let mut requests = Vec::new();
    for _ in 0..=200 {
        requests.push(catalog.change(host).await);
    }
    let newest = requests[200].position;
    assert_ne!(rig.health().await.position, newest, "the requests have nothing left to do");
    let answers = join_all([3, 200, 7].map(|change| rig.ask(requests[change].clone()))).await;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    disk.fail_writes(1);
    assert!(rig.ask(catalog.change(host).await).await.is_err());
    disk.fail_syncs(1);
    assert!(rig.ask(catalog.change(host).await).await.is_err());
    catalog.down.store(true, Relaxed);
    disk.crash(0);
    assert_eq!(rig.restart().await.health().await.position, newest);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_missed_many_changes_catches_up_and_drops_removed_records() {
    let rig = Rig::new().await;
    let Site { catalog, host, .. } = &rig.site;
    let ledger = catalog.ledger(host);
    for count in [3, 700] {
        for run in 1000..1000 + count {
            ledger.start_run("job", RunId(run), None).await.unwrap();
            ledger.forget_run("job", RunId(run - 1)).await.unwrap();
        }
        ledger.maintain_log().await.unwrap();
        rig.ask(catalog.latest(host).await).await.unwrap();
        assert_eq!(keys(&rig).await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_rotted_is_fetched_again() {
    let rig = Rig::new().await;
    let Site { catalog, host, .. } = &rig.site;
    rig.ask(catalog.change(host).await).await.unwrap();
    ["catalog.0", "catalog.1"].iter().for_each(|name| rig.flip(name, 0, 20));
    for _ in 0..100 {
        rig.ask(catalog.change(host).await).await.ok();
    }
    rig.ask(catalog.latest(host).await).await.unwrap();
    assert_eq!(keys(&rig).await.len(), 102);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_gets_the_copy_while_the_catalog_hangs_and_no_earlier_read_changes_it() {
    let rig = Rig::new().await;
    let Site { catalog, host, .. } = &rig.site;
    rig.copy_a_change().await.unwrap();
    catalog.delay_ms.store(100_000, Relaxed);
    catalog.change(host).await;
    // By then the server has read that change, and the answer is on its way.
    sleep(seconds(10.0)).await;
    catalog.ledger(host).begin_recovery().await.unwrap();
    let described = timeout(seconds(1.0), rig.ask(DescribeCopy)).await.unwrap().unwrap();
    sleep(seconds(1000.0)).await;
    assert_eq!(rig.health().await.position, described.history.position());
}

#[tokio::test(start_paused = true)]
async fn another_history_is_marked_outdated_and_gets_nothing_deleted() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    let ours = rig.site.catalog.change(&rig.site.host).await;
    rig.ask(ours.clone()).await.unwrap();

    // It is longer than the server's own, so counting changes would not tell.
    let (host, other) = (rig.site.host.clone(), FlakyCatalog::open(&rig.site.host).await);
    for _ in 0..10 {
        other.change(&host).await;
    }
    let theirs = other.latest(&host).await;
    let site =
        Site { catalog: Arc::clone(&other), disk: rig.site.disk.clone(), ..Site::new(1).await };
    drop(rig);
    let server = site.start().await;
    let delete = Delete { objects: vec![object(0)], position: theirs.position };
    assert_eq!(server.ask(theirs).await, Err(ServerError::OutOfTouch));
    assert!(server.ask(delete).await.is_err());
    assert_eq!(
        (server.inventory().await, server.health().await.position),
        (vec![object(0)], ours.position)
    );
    assert!(matches!(other.ledger(&host).snapshot().await, Err(CatalogError::Outdated(_))));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_expects_another_server_is_told_so() {
    let rig = Rig::new().await;
    let right = ExpectServer { cluster: "test".into(), server: ServerId(0), failure_domain: None };
    assert_eq!(rig.ask(right.clone()).await, Ok(()));
    for wrong in [
        ExpectServer { cluster: "other".into(), ..right.clone() },
        ExpectServer { server: ServerId(1), ..right.clone() },
        ExpectServer { failure_domain: Some("rack".into()), ..right },
    ] {
        assert!(rig.ask(wrong).await.unwrap_err().contains("out of date"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_objects_and_no_copy_follows_no_new_catalog() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    ["catalog.0", "catalog.1"].iter().for_each(|name| rig.files.remove(name).unwrap());
    let empty = FlakyCatalog::open(&rig.site.host).await;
    let theirs = empty.latest(&rig.site.host).await;
    let site = Site { catalog: empty, disk: rig.site.disk.clone(), ..Site::new(1).await };
    drop(rig);
    let server = site.start().await;
    sleep(seconds(30.0)).await;
    let delete = Delete { objects: vec![object(0)], position: theirs.position };
    assert!(server.ask(delete).await.is_err());
    assert_eq!(server.inventory().await, [object(0)]);
}

#[tokio::test(start_paused = true)]
async fn one_server_that_has_lost_its_copy_takes_it_again_and_sets_nothing_aside() {
    let rig = Rig::new().await;
    rig.store(0, &[STRIPE]).await;
    ["catalog.0", "catalog.1"].iter().for_each(|name| rig.files.remove(name).unwrap());
    let rig = rig.restart().await;
    rig.copy_a_change().await.unwrap();
    assert!(!rig.health().await.has_set_aside);
}

#[tokio::test(start_paused = true)]
async fn a_server_takes_over_the_catalog_of_an_earlier_build() {
    let rig = Rig::new().await;
    let Site { catalog, host, .. } = &rig.site;
    let items = catalog.read(&[Selector::Prefix(String::new())]).await.unwrap();
    let bare = |Item { key, value, .. }| {
        let value = checked::unwrap(&key, &value).unwrap().to_vec();
        (key, Some(value))
    };
    let write = items.into_iter().map(bare).collect();
    catalog.swap(&Swap { expect: Vec::new(), write }).await.unwrap();
    assert_eq!(catalog.ledger(host).peek_policy().await, Err(CatalogError::EarlierVersion));

    sleep(seconds(60.0)).await;
    rig.copy_a_change().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_request_that_names_an_endless_history_leaves_no_trace() {
    let rig = Rig::new().await;
    for count in [u64::MAX / 2 - 1, u64::MAX] {
        let position =
            sheaf_core::catalog_log::LogPosition { generation: count, index: count, nonce: 1 };
        let answer = rig
            .link
            .call(&sheaf_core::message::server::Replicate { position, keys: Vec::new() })
            .await;
        assert!(!matches!(answer, Ok(Ok(_))));
    }
    rig.restart().await.copy_a_change().await.unwrap();
}
