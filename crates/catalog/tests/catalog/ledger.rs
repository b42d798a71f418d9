//! A catalog that is put back from a copy, while a run has a call open in that copy.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, MemoryCatalog, Replicas, Selector, Swap};
use sheaf_core::catalog_log::{LogPosition, Policy, Replication};
use sheaf_core::draft::{DraftStart, JobDraft, OpenFlags, Writers};
use sheaf_core::message::server::Replicate;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, Call, Checkpoint, FileName, Report, RunId, ServerId, SheafError, Status,
};
use sheaf_net::Watched;

use crate::rig::Rig;

const RUN: RunId = RunId(1);

async fn open(
    ledger: &Ledger,
    call: u64,
    purpose: Purpose,
) -> Result<Vec<KeptCheckpoint>, SheafError> {
    let (id, file) = (AttemptId { run: RUN, call: Call(call) }, FileName::new("f").unwrap());
    ledger.open(id, &file, purpose, Duration::from_secs(30)).await.map(|opened| opened.holds)
}

async fn with_the_first_call_open(rig: &Rig) -> Ledger {
    let ledger = Ledger::new(&rig.host, Arc::new(MemoryCatalog::default()));
    ledger.mark_verified(0, 0).await.unwrap();
    ledger.start_run("job", RUN, None).await.unwrap();
    open(&ledger, 1, Purpose::Save(Checkpoint(1))).await.unwrap();
    ledger
}

/// A server whose copy is at `position`, and which cannot reach the catalog to mark it.
struct OutOfTouch {
    position: LogPosition,
    times_asked: Watched<u32>,
}

#[async_trait::async_trait]
impl Replicas for OutOfTouch {
    fn cluster(&self) -> &str {
        "cluster"
    }

    async fn replicate(
        &self,
        _: Replicate,
        _: Option<&Policy>,
        _: Copies,
        _: Duration,
    ) -> Replication {
        self.times_asked.update(|times| *times += 1);
        Replication { others: [(ServerId(0), self.position)].into(), ..Replication::default() }
    }
}

pub async fn an_open_call_does_not_hide_a_rollback(rig: &Rig) {
    for changes_lost in [0, 1] {
        let ledger = with_the_first_call_open(rig).await;
        let here = ledger.snapshot().await.unwrap().head.position;
        let position = LogPosition { index: here.index + changes_lost, ..here };
        let server = Arc::new(OutOfTouch { position, times_asked: Watched::new(0) });
        let ledger = ledger.replicated_to(server.clone(), Duration::from_millis(8));
        tokio::select! {
            answer = open(&ledger, 2, Purpose::Load(None)) => {
                assert_eq!((changes_lost, answer.unwrap_err().status), (0, Status::NotCommitted));
            }
            () = server.times_asked.wait_until(|times| *times >= 3) => {
                assert_eq!(changes_lost, 1, "a catalog that lacks nothing is refused");
                let start_error = ledger.snapshot().await.unwrap_err();
                assert!(start_error.to_string().contains("ROLLED BACK"), "{start_error}");
            }
        }
    }
}

pub async fn a_catalog_that_is_marked_as_outdated_decides_nothing(rig: &Rig) {
    let ledger = with_the_first_call_open(rig).await;
    let here = ledger.snapshot().await.unwrap().head.position;
    assert_eq!(ledger.mark_outdated("cluster", here, "why").await, Ok(false));
    let further = LogPosition { index: here.index + 1, ..here };
    assert_eq!(ledger.mark_outdated("cluster", further, "why").await, Ok(true));
    let start_error = ledger.give_up(AttemptId { run: RUN, call: Call(1) }, "").await.unwrap_err();
    assert!(start_error.to_string().contains("ROLLED BACK"), "{start_error}");
    assert!(open(&ledger, 1, Purpose::Save(Checkpoint(1))).now_or_never().is_none());
}

pub async fn a_call_never_takes_over_what_an_earlier_one_holds(rig: &Rig) {
    let ledger = with_the_first_call_open(rig).await;
    let start_error = open(&ledger, 2, Purpose::Load(None)).await.unwrap_err();
    assert_eq!(start_error.status, Status::NotCommitted);
}

/// Servers that a caller cannot reach.
struct Unreachable;

#[async_trait::async_trait]
impl Replicas for Unreachable {
    fn cluster(&self) -> &str {
        "cluster"
    }

    async fn replicate(
        &self,
        _: Replicate,
        _: Option<&Policy>,
        _: Copies,
        _: Duration,
    ) -> Replication {
        Replication::default()
    }
}

pub async fn a_rank_that_reaches_no_server_learns_of_the_copies_from_the_catalog(rig: &Rig) {
    let (ledger, id) = (with_the_first_call_open(rig).await, AttemptId { run: RUN, call: Call(1) });
    let saved = Ok(Report { saved_by: Some(id), ..Report::default() });
    ledger.commit(id, &FileName::new("f").unwrap(), |_, _| saved.clone()).await.unwrap();

    let cut_off = ledger.replicated_to(Arc::new(Unreachable), Duration::from_millis(8));
    cut_off.give_up(id, "a rank died").await.unwrap_err();
    ledger.maintain_log().await.unwrap();
    assert_eq!(cut_off.give_up(id, "a rank died").await.unwrap().outcome(id.call), Some(saved));
}

/// The `ledger` of a caller that gets no confirmation, and hears only a server that is behind.
fn reaching_one_server(ledger: &Ledger) -> Ledger {
    let server = OutOfTouch { position: LogPosition::default(), times_asked: Watched::default() };
    ledger.replicated_to(Arc::new(server), Duration::from_millis(8))
}

pub async fn a_commit_that_may_not_be_durable_is_not_read_without_a_quorum(rig: &Rig) {
    let (ledger, id) = (with_the_first_call_open(rig).await, AttemptId { run: RUN, call: Call(1) });
    let (name, kept) = (FileName::new("f").unwrap(), first_checkpoint(id));
    let add = |file: &mut File, _| {
        file.commit(&name, None, kept.clone(), 1, |_| 0).map(|()| *kept.report.clone())
    };
    ledger.commit(id, &name, add).await.unwrap();

    let reader = AttemptId { run: RunId(2), call: Call(1) };
    ledger.start_run("reader", reader.run, None).await.unwrap();
    let cut_off = reaching_one_server(&ledger);
    let read = || cut_off.open(reader, &name, Purpose::Load(None), Duration::from_secs(30));
    // The second try finds the attempt that the first has opened.
    for _ in 0..2 {
        assert_eq!(read().await.unwrap_err(), CatalogError::NoQuorum.into());
    }
    ledger.maintain_log().await.unwrap();
    assert_eq!(read().await.unwrap().holds, [kept]);

    // With no server at all, the catalog may have been replaced long ago.
    let alone = ledger.replicated_to(Arc::new(Unreachable), Duration::from_millis(8));
    assert_eq!(alone.file(&name).await, Err(CatalogError::NoQuorum));
}

pub async fn a_conflict_with_such_a_commit_does_not_wait_for_a_quorum(rig: &Rig) {
    let ledger = with_the_first_call_open(rig).await;
    let name = FileName::new("f").unwrap();
    let [winner, loser] = [RUN, RunId(2)].map(|run| AttemptId { run, call: Call(1) });
    ledger.start_run("loser", loser.run, None).await.unwrap();
    ledger.open(loser, &name, Purpose::Save(Checkpoint(1)), Duration::from_secs(30)).await.unwrap();
    let add = |id, file: &mut File| {
        let kept = first_checkpoint(id);
        file.commit(&name, None, kept.clone(), 1, |_| 0).map(|()| *kept.report)
    };
    ledger.commit(winner, &name, |file, _| add(winner, file)).await.unwrap();

    let cut_off = ledger.replicated_to(Arc::new(Unreachable), Duration::from_millis(8));
    let outcome = cut_off.commit(loser, &name, |file, _| add(loser, file)).await;
    assert_eq!(outcome, Err(CatalogError::NoQuorum.into()));
}

pub async fn nor_is_such_a_commit_read_through_a_draft(rig: &Rig) {
    let (ledger, id) = (with_the_first_call_open(rig).await, AttemptId { run: RUN, call: Call(1) });
    let (name, kept) = (FileName::new("f").unwrap(), first_checkpoint(id));
    let job = JobDraft { id: RunId(9), writes: false };
    let [early, late] = [2, 3].map(|run| AttemptId { run: RunId(run), call: Call(1) });
    for owner in [early, late] {
        ledger.start_run("reader", owner.run, None).await.unwrap();
        ledger.open(owner, &name, Purpose::Draft, Duration::from_secs(30)).await.unwrap();
    }
    let mut blank = first_checkpoint(early);
    blank.root.attempts = [early].into_iter().collect();
    let flags = OpenFlags { create: true, ..OpenFlags::default() };
    let start = DraftStart {
        real: &name,
        flags,
        held: None,
        damage: None,
        blank: Some(&blank),
        job: Some(job),
    };
    ledger.start_draft(early, &start).await.unwrap();
    let add = |file: &mut File, _| {
        file.commit(&name, None, kept.clone(), 1, |_| 0).map(|()| *kept.report.clone())
    };
    ledger.commit(id, &name, add).await.unwrap();

    // One open syncs, and the other has only now got as far as making its draft.
    let cut_off = reaching_one_server(&ledger);
    let follow = || cut_off.follow_draft(early, &name, job, Writers::AnyJob);
    let begin = || cut_off.start_draft(late, &start);
    // The second try finds what the first has recorded.
    for _ in 0..2 {
        assert_eq!(follow().await.unwrap_err(), CatalogError::NoQuorum.into());
        assert_eq!(begin().await.unwrap_err(), CatalogError::NoQuorum.into());
    }
    ledger.maintain_log().await.unwrap();
    for revision in [follow().await, begin().await] {
        assert_eq!(revision.unwrap().checkpoint.attempt, id);
    }
}

/// A catalog that applies a rival's swap just before the next one that it is given.
#[derive(Default)]
struct Racing {
    memory: MemoryCatalog,
    rival: Mutex<Option<Pin<Box<dyn Future<Output = ()> + Send>>>>,
}

#[async_trait::async_trait]
impl Catalog for Racing {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.memory.read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let rival = self.rival.lock().take();
        if let Some(rival) = rival {
            rival.await;
        }
        self.memory.swap(swap).await
    }
}

pub async fn a_close_that_loses_its_race_does_not_wait_for_a_quorum(rig: &Rig) {
    let catalog = Arc::new(Racing::default());
    let ledger = Ledger::new(&rig.host, catalog.clone());
    let name = FileName::new("f").unwrap();
    let [winner, loser] = [RUN, RunId(2)].map(|run| AttemptId { run, call: Call(1) });
    for (id, purpose) in [(winner, Purpose::Save(Checkpoint(1))), (loser, Purpose::Draft)] {
        ledger.start_run("job", id.run, None).await.unwrap();
        ledger.open(id, &name, purpose, Duration::from_secs(30)).await.unwrap();
    }
    let blank = first_checkpoint(loser);
    let flags = OpenFlags { create: true, ..OpenFlags::default() };
    let start =
        DraftStart { real: &name, flags, held: None, damage: None, blank: Some(&blank), job: None };
    let revision = ledger.start_draft(loser, &start).await.unwrap();
    fn add(id: AttemptId, file: &mut File) -> sheaf_core::Outcome {
        let kept = first_checkpoint(id);
        file.commit(&FileName::new("f")?, None, kept.clone(), 1, |_| 0).map(|()| *kept.report)
    }
    let (others, file) = (ledger.clone(), name.clone());
    *catalog.rival.lock() = Some(Box::pin(async move {
        others.commit(winner, &file, |file, _| add(winner, file)).await.unwrap();
    }));

    let cut_off = ledger.replicated_to(Arc::new(Unreachable), Duration::from_millis(8));
    let outcome = cut_off.commit_draft(loser, (&name, &revision), |file, _, _, _| add(loser, file));
    assert_eq!(outcome.await, Err(CatalogError::NoQuorum.into()));
}

fn first_checkpoint(attempt: AttemptId) -> KeptCheckpoint {
    let (size, declared, time, root, arrays) = Default::default();
    let report = Report { saved_by: Some(attempt), ..Report::default() };
    KeptCheckpoint {
        number: Checkpoint(1),
        attempt,
        size,
        declared,
        time,
        report: Box::new(report),
        root,
        arrays,
        replaces: 0,
        lineage: None,
        save: None,
        mark: None,
        pin: None,
        descent: None,
    }
}

/// A catalog that remembers its swaps, so that they can be applied again.
#[derive(Default)]
struct Recording {
    memory: MemoryCatalog,
    swaps: Mutex<Vec<Swap>>,
}

#[async_trait::async_trait]
impl Catalog for Recording {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.memory.read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.swaps.lock().push(swap.clone());
        self.memory.swap(swap).await
    }
}

pub async fn a_late_copy_of_a_recovery_step_removes_nothing_that_was_restored(rig: &Rig) {
    let catalog = Arc::new(Recording::default());
    let (ledger, runs) =
        (Ledger::new(&rig.host, catalog.clone()), [Selector::Prefix("runs/".into())]);
    ledger.start_run("job", RUN, None).await.unwrap();
    let saved = catalog.read(&runs).await.unwrap().remove(0);

    let recovery = ledger.begin_recovery().await.unwrap();
    recovery.clear().await.unwrap();
    let clearing = catalog.swaps.lock().pop().unwrap();
    recovery.restore(&[(saved.key, saved.value.into())]).await.unwrap();
    catalog.swap(&clearing).await.unwrap();
    assert_eq!(catalog.read(&runs).await.unwrap().len(), 1);
}

pub async fn a_damaged_record_is_never_believed_and_a_recovery_replaces_it(rig: &Rig) {
    for key in [format!("runs/{RUN}"), "head".into(), "jobs/job".into()] {
        let catalog = Arc::new(MemoryCatalog::default());
        let ledger = Ledger::new(&rig.host, catalog.clone());
        ledger.start_run("job", RUN, Some("node:1")).await.unwrap();
        assert_eq!(ledger.is_current("test", 0, &[]).await, Ok(true));

        let mut value = catalog.read(&[Selector::Key(key.clone())]).await.unwrap().remove(0).value;
        *value.last_mut().unwrap() ^= 1;
        let write = vec![(key.clone(), Some(value))];
        catalog.swap(&Swap { expect: Vec::new(), write }).await.unwrap();
        let copy = ledger.whole_copy(LogPosition::default()).await.map(drop);
        let read = copy.and(ledger.rendezvous("job").await);
        assert!(matches!(read, Err(CatalogError::Outdated(_))), "{key}");
        assert_eq!(ledger.is_current("test", 0, &[]).await, Ok(false));

        let recovery = ledger.begin_recovery().await.unwrap();
        recovery.clear().await.unwrap();
        recovery.finish(&Default::default(), None, 0, 0, 0).await.unwrap();
        assert_eq!(ledger.is_current("test", 0, &[]).await, Ok(true));
    }
}

pub async fn a_missing_run_is_lost_only_once_the_servers_confirm_the_catalog(rig: &Rig) {
    let (ledger, id) = (
        Ledger::new(&rig.host, Arc::new(MemoryCatalog::default())),
        AttemptId { run: RUN, call: Call(1) },
    );
    let cut_off = ledger.replicated_to(Arc::new(Unreachable), Duration::from_millis(8));
    // The second try finds the record that the first has written.
    for _ in 0..2 {
        cut_off.give_up(id, "a rank died").await.unwrap_err();
    }
    ledger.mark_verified(0, 0).await.unwrap();
    assert!(cut_off.give_up(id, "a rank died").await.unwrap().lost.is_some());
}
