//! Who may write. The lease is two seconds, and the server waits four for the catalog.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use sheaf_core::message::server::{Fence, SealOwn, ServerError, Write};
use sheaf_core::{AttemptId, Call, Epoch, ObjectId, timeouts};
use sheaf_server::{Disk, Space, Stat};

use crate::rig::{ATTEMPT, EPOCH, Rig, Site, content, object, seconds};

async fn fence(rig: &Rig) {
    rig.site.fence_in_catalog().await;
    rig.ask(Fence { attempt: ATTEMPT, epochs: BTreeSet::from([EPOCH]) }).await;
}

async fn put(rig: &Rig, object: ObjectId) -> Result<(), ServerError> {
    rig.write(Write { object, offset: 0, client: 1 }, content(0, 0, 1)).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_fence_holds_at_once_and_across_an_empty_disk() {
    let rig = Rig::new().await;
    rig.put(0, 0, 1).await.unwrap();
    fence(&rig).await;
    assert_eq!(rig.put(0, 1, 1).await, Err(ServerError::Fenced));
    assert_eq!(put(&rig, ObjectId { epoch: Epoch(2), ..object(0) }).await, Ok(()));
    assert_eq!(rig.health().await.counters.fenced_writes, 1);

    rig.site.disk.wipe();
    let rig = rig.restart().await;
    assert_eq!(rig.put(0, 1, 1).await, Err(ServerError::Fenced));
    assert_eq!(rig.inventory().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_writer_can_seal_its_own_object_only_until_it_is_fenced_whether_or_not_the_server_was_told()
 {
    for is_told in [true, false] {
        let rig = Rig::new().await;
        rig.put(0, 0, 1).await.unwrap();
        rig.put(1, 0, 1).await.unwrap();
        assert_eq!(rig.ask(SealOwn(rig.part(0, 1))).await.0, []);
        if is_told {
            fence(&rig).await;
        } else {
            rig.site.fence_in_catalog().await;
            rig.site.host.sleep(timeouts::fence_lease(&rig.site.cluster)).await;
        }
        let used = rig.site.disk.used();
        assert_eq!(rig.ask(SealOwn(rig.part(1, 1))).await.0.len(), 1);
        assert_eq!((rig.site.disk.used(), rig.health().await.counters.syncs), (used, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_was_not_told_finds_out_within_a_lease() {
    let rig = Rig::new().await;
    rig.site.catalog.delay_ms.store(1_500, Relaxed);
    let change = async {
        rig.site.host.sleep(seconds(0.01)).await;
        rig.site.fence_in_catalog().await;
        rig.site.host.sleep(timeouts::fence_lease(&rig.site.cluster)).await;
        rig.put(0, 1, 1).await
    };
    assert_eq!(tokio::join!(rig.put(0, 0, 1), change), (Ok(rig.boot), Err(ServerError::Fenced)));
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_has_lost_a_fence_permits_no_write() {
    let rig = Rig::new().await;
    let backup = rig.site.catalog.back_up().await;
    rig.site.fence_in_catalog().await;
    rig.copy_a_change().await.unwrap();
    rig.site.catalog.restore(backup).await;
    assert_eq!(rig.put(0, 0, 1).await, Err(ServerError::OutOfTouch));
    assert_eq!(rig.inventory().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_fence_outlasts_a_catalog_that_goes_back_at_once() {
    let rig = Rig::new().await;
    let backup = rig.site.catalog.back_up().await;
    rig.site.fence_in_catalog().await;
    rig.site.catalog.restore(backup).await;
    rig.site.host.sleep(timeouts::fence_lease(&rig.site.cluster)).await;
    // Another process knows nothing of the fence.
    assert!(rig.ask(sheaf_core::message::Renew(ATTEMPT)).await);
    assert_eq!(rig.put(0, 0, 1).await, Err(ServerError::OutOfTouch));
    assert!(rig.site.catalog.ledger(&rig.site.host).renew(ATTEMPT, &BTreeSet::new()).await);
    assert_eq!(rig.put(0, 0, 1).await, Err(ServerError::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_until_a_restarted_catalog_is_verified() {
    let rig = Rig::new().await;
    rig.site.catalog.restore(rig.site.catalog.back_up().await).await;
    assert!(rig.site.catalog.ledger(&rig.site.host).renew(ATTEMPT, &BTreeSet::new()).await);
    assert_eq!(rig.put(0, 0, 1).await, Ok(rig.boot));
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_does_not_undo_a_fence() {
    let rig = Rig::new().await;
    rig.site.catalog.delay_ms.store(200, Relaxed);
    let overtake = async {
        rig.site.host.sleep(seconds(0.1)).await;
        fence(&rig).await;
        rig.site.host.sleep(seconds(0.2)).await;
        rig.put(0, 1, 1).await
    };
    let refused = Err(ServerError::Fenced);
    assert_eq!(tokio::join!(rig.put(0, 0, 1), overtake), (refused.clone(), refused));
}

/// Steps exist only in debug builds.
#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn a_write_that_queued_is_checked_again() {
    for (told, fenced, wait) in [(true, true, 0.0), (false, true, 3.0), (false, false, 3.0)] {
        let rig = Rig::new().await;
        rig.site.machine.held.update(|held| *held = Some(sheaf_net::Step::ServerWriting));
        let meanwhile = async {
            rig.site.host.sleep(seconds(0.1)).await;
            match (told, fenced) {
                (true, _) => fence(&rig).await,
                (_, true) => rig.site.fence_in_catalog().await,
                _ => {}
            }
            rig.site.host.sleep(seconds(wait)).await;
            rig.site.machine.held.update(Option::take);
        };
        let (written, ()) = tokio::join!(rig.put(0, 0, 1), meanwhile);
        assert_eq!(written.err(), fenced.then_some(ServerError::Fenced));
        assert_eq!(rig.get(0, 0, 1).await.is_err(), fenced);
    }
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_is_not_open_may_not_write() {
    let rig = Rig::new().await;
    let unknown = ObjectId { attempt: AttemptId { call: Call(2), ..ATTEMPT }, ..object(0) };
    assert_eq!(put(&rig, unknown).await, Err(ServerError::Fenced));
    rig.put(0, 0, 1).await.unwrap();
    let Site { catalog, host, .. } = &rig.site;
    catalog.ledger(host).close(ATTEMPT, Ok(Default::default())).await.unwrap();
    rig.ask(catalog.latest(host).await).await.unwrap();
    assert_eq!(rig.put(0, 1, 1).await, Err(ServerError::Fenced));
}

#[tokio::test(start_paused = true)]
async fn writers_share_one_question_and_never_wait_for_the_next() {
    let rig = Rig::new().await;
    rig.site.catalog.delay_ms.store(300, Relaxed);
    join_all((0..50).map(|serial| rig.put(serial, 0, 1))).await;
    assert_eq!(rig.site.catalog.reads.load(Relaxed), 1);
    for slot in 1..100 {
        rig.site.host.timeout(seconds(0.01), rig.put(0, slot, 1)).await.unwrap().unwrap();
        rig.site.host.sleep(seconds(0.1)).await;
    }
    assert!(rig.site.catalog.reads.load(Relaxed) <= 12);
}

#[tokio::test(start_paused = true)]
async fn without_the_catalog_writes_stop_and_reads_go_on() {
    let rig = Rig::new().await;
    rig.put(0, 0, 1).await.unwrap();
    rig.site.catalog.down.store(true, Relaxed);
    assert_eq!(rig.put(0, 1, 1).await, Ok(rig.boot));
    rig.site.host.sleep(timeouts::fence_lease(&rig.site.cluster)).await;
    assert_eq!(rig.put(0, 2, 1).await, Err(ServerError::OutOfTouch));
    assert_eq!(rig.get(0, 1, 1).await, Ok(()));

    let comeback = async {
        rig.site.host.sleep(seconds(3.0)).await;
        rig.site.catalog.down.store(false, Relaxed);
    };
    assert_eq!(tokio::join!(rig.put(0, 2, 1), comeback).0, Ok(rig.boot));
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_was_forgotten_is_learnt_again() {
    let rig = Rig::new().await;
    rig.put(0, 0, 1).await.unwrap();
    fence(&rig).await;
    for call in 2..2_000 {
        let attempt = AttemptId { call: Call(call), ..ATTEMPT };
        rig.ask(Fence { attempt, epochs: BTreeSet::new() }).await;
    }
    assert_eq!(rig.put(0, 1, 1).await, Err(ServerError::Fenced));
    assert_eq!(rig.site.catalog.reads.load(Relaxed), 2);
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn the_injected_bug_lets_a_fenced_write_through() {
    let rig = Rig::new().await;
    *rig.site.machine.bug.lock() = Some(sheaf_net::InjectedBug::NoFence);
    fence(&rig).await;
    assert_eq!(rig.put(0, 0, 1).await, Ok(rig.boot));
}

/// A disk that calls `pause` just before it makes an open object, or takes a write of one.
struct PausingDisk {
    disk: Arc<dyn Disk>,
    pause: Box<dyn Fn(DiskCall) + Send + Sync>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum DiskCall {
    Create,
    Write,
}

impl Disk for PausingDisk {
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if name.ends_with(".open") {
            (self.pause)(DiskCall::Write);
        }
        self.disk.write(name, offset, bytes)
    }

    fn alignment(&self) -> u64 {
        self.disk.alignment()
    }

    fn space(&self) -> Option<Space> {
        self.disk.space()
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.disk.list(visit)
    }

    fn create(&self, name: &str) -> io::Result<()> {
        if name.ends_with(".open") {
            (self.pause)(DiskCall::Create);
        }
        self.disk.create(name)
    }

    fn read(&self, name: &str, offset: u64, length: u64) -> io::Result<Bytes> {
        self.disk.read(name, offset, length)
    }

    fn stat(&self, name: &str) -> io::Result<Stat> {
        self.disk.stat(name)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.disk.sync(name)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.disk.sync_all_files()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_fenced_while_its_server_is_paused_is_refused_and_removed() {
    let site = Site::new(0).await;
    let ledger = site.catalog.ledger(&site.host);
    let pause = Box::new(move |call| {
        if call != DiskCall::Write {
            return;
        }
        assert_eq!(ledger.renew(ATTEMPT, &BTreeSet::from([EPOCH])).now_or_never(), Some(true));
        // The clock moves when this is first polled.
        tokio::time::advance(seconds(10.0)).now_or_never();
    });
    let disk = Arc::new(PausingDisk { disk: site.disk.mount(), pause });
    let server = site.start_on(disk).await.unwrap();
    assert_eq!(server.put(0, 0, 1).await, Err(ServerError::Fenced));
    assert!(server.get(0, 0, 1).await.is_err());
    assert!(!site.disk.names().iter().any(|name| name.ends_with(".open")));
}

#[tokio::test(start_paused = true)]
async fn after_a_disk_has_hung_in_making_its_file_a_write_is_made_only_if_it_is_not_fenced() {
    for is_fenced in [true, false] {
        let site = Site::new(0).await;
        let ledger = site.catalog.ledger(&site.host);
        let pause = Box::new(move |call| match call {
            DiskCall::Write => assert!(!is_fenced, "a stripe was written after its fence"),
            DiskCall::Create => {
                let epochs = BTreeSet::from_iter(is_fenced.then_some(EPOCH));
                assert_eq!(ledger.renew(ATTEMPT, &epochs).now_or_never(), Some(true));
                tokio::time::advance(seconds(10.0)).now_or_never();
            }
        });
        let disk = Arc::new(PausingDisk { disk: site.disk.mount(), pause });
        let server = site.start_on(disk).await.unwrap();
        assert_eq!(server.put(0, 0, 1).await.err(), is_fenced.then_some(ServerError::Fenced));
        assert_eq!(server.get(0, 0, 1).await.is_err(), is_fenced);
        assert_ne!(site.disk.names().iter().any(|name| name.ends_with(".open")), is_fenced);
    }
}
