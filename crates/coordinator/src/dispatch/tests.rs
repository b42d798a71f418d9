//! One attempt dispatches tasks to aggregators that answer as each test says, on a virtual clock.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, GrantStatus, Introduce};
use sheaf_core::message::watch::{Activity, ProbeAggregator};
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::records::Purpose;
use sheaf_core::testing::cluster;
use sheaf_core::{AttemptId, ByteRange, Call, Checkpoint, FileName, NodeId, RunId, timeouts};
use sheaf_net::{Address, Incoming, Router};

use super::*;
use crate::context::Context;
use crate::pool::AggregatorPool;
use crate::testing::context;

const ID: AttemptId = AttemptId { run: RunId(1), call: Call(1) };
const SILENCE: Duration = Duration::from_secs(20);

/// How any aggregator answers the grant with this epoch. `None` is never.
type Script = fn(u32) -> Option<Result<(), AggregatorError>>;

/// The aggregators. A result has the epoch of its grant as its number of bytes.
struct Aggregators {
    context: Context,
    script: Script,
    /// For each grant that has arrived, the epochs that the catalog had fenced by then.
    fenced_before: Mutex<Vec<Vec<u32>>>,
}

impl Aggregators {
    async fn fenced(&self) -> Vec<u32> {
        let fenced: BTreeSet<_> = self.context.ledger.fences(ID).await.unwrap().unwrap();
        fenced.iter().map(|epoch| epoch.0).collect()
    }

    async fn run_task(self: Arc<Self>, it: Incoming<RunTask>) -> Result<Done, AggregatorError> {
        let (epoch, fenced) = (it.request.epoch.0, self.fenced().await);
        self.fenced_before.lock().push(fenced);
        self.context.host.sleep(Duration::from_millis(10)).await;
        let Some(answer) = (self.script)(epoch) else { return std::future::pending().await };
        answer.map(|()| Done { bytes: epoch.into(), ..Done::default() })
    }
}

/// What a dispatch of one task came to.
struct Ending {
    /// The epoch whose result counted.
    result: Result<u64, Status>,
    took: Duration,
    fenced_before: Vec<Vec<u32>>,
    fenced: Vec<u32>,
}

/// Dispatches `task` to two aggregators, which listen only if there is a `script`.
async fn dispatch(task: PlannedTask, script: Option<Script>) -> Result<Ending, SheafError> {
    dispatch_to(if script.is_some() { 2 } else { 0 }, task, script).await
}

/// As [`dispatch`], but only so many aggregators are `alive`.
async fn dispatch_to(
    alive: usize,
    task: PlannedTask,
    script: Option<Script>,
) -> Result<Ending, SheafError> {
    let context = context(cluster(0, 2));
    let Context { host, cluster, ledger, .. } = &context;
    let aggregators = Arc::new(Aggregators {
        context: context.clone(),
        script: script.unwrap_or(|_| None),
        fenced_before: Mutex::default(),
    });
    for config in cluster.aggregators.iter().take(alive) {
        let listener = host.listen(&Address::Network(config.address.clone())).unwrap();
        let router = Router::new(aggregators.clone()).on(async |_, _: Incoming<Introduce>| ());
        // Only a task hangs. An aggregator that answered no probe would be raced much sooner.
        let router = router.on(async |_, _: Incoming<ProbeAggregator>| Activity::default());
        let router = router.on(async |_, _: Incoming<CheckGrant>| Some(GrantStatus::default()));
        let (service, host) = (router.on(Aggregators::run_task).build(), host.clone());
        tokio::spawn(async move { sheaf_net::serve(&host, listener, service, SILENCE).await });
    }
    ledger.start_run("job", ID.run, None).await?;
    ledger.open(ID, &FileName::new("f")?, Purpose::Save(Checkpoint(1)), SILENCE).await?;

    let pool = AggregatorPool::new(&context, Vec::new());
    let mut attempt = Attempt::new(&context, &pool, ID, SILENCE);
    let results = attempt.dispatch(&[task], Domains::Local).await;
    let result = results.and_then(|mut results| results.remove(0));
    let took = host.now();
    // The last fences are recorded in the background.
    host.sleep(Duration::from_secs(1)).await;
    let fenced_before = aggregators.fenced_before.lock().clone();
    let result = result.map(|done| done.bytes).map_err(|error| error.status);
    Ok(Ending { result, took, fenced_before, fenced: aggregators.fenced().await })
}

fn task(kind: fn(Cell) -> Task) -> PlannedTask {
    let stats = CellStats { bytes: 1, nodes: NodeSet::of(NodeId(0)), ..CellStats::default() };
    PlannedTask::for_range(kind, ByteRange::new(0, 1), stats, Manifest::default())
}

fn fails(status: Status) -> Option<Result<(), AggregatorError>> {
    Some(Err(status.because("a test says so").into()))
}

const FIRST_FAILS: Script =
    |epoch| if epoch == 1 { fails(Status::Unavailable) } else { Some(Ok(())) };

#[tokio::test(start_paused = true)]
async fn a_failed_save_is_fenced_in_the_catalog_before_it_is_granted_again() {
    let ending = dispatch(task(Task::Save), Some(FIRST_FAILS)).await.unwrap();
    assert_eq!((ending.result, ending.fenced_before), (Ok(2), vec![vec![], vec![1]]));
}

#[tokio::test(start_paused = true)]
async fn a_failed_load_is_granted_again_without_a_fence() {
    let ending = dispatch(task(Task::Load), Some(FIRST_FAILS)).await.unwrap();
    assert_eq!((ending.result, ending.fenced), (Ok(2), vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_aggregator_that_hangs_is_raced_and_then_fenced() {
    let ending =
        dispatch(task(Task::Save), Some(|epoch| (epoch > 1).then_some(Ok(())))).await.unwrap();
    assert_eq!((ending.result, ending.fenced), (Ok(2), vec![1]));
    assert_eq!(ending.took.as_secs(), timeouts::FIRST_TASK_OVERDUE.as_secs());
}

#[tokio::test(start_paused = true)]
async fn an_error_that_cannot_pass_fails_the_call_at_once() {
    let ending = dispatch(task(Task::Save), Some(|_| fails(Status::Invalid))).await.unwrap();
    assert_eq!((ending.result, ending.fenced_before.len()), (Err(Status::Invalid), 1));
}

#[tokio::test(start_paused = true)]
async fn with_no_aggregator_up_the_call_is_refused_after_the_silence_and_nothing_is_fenced() {
    let ending = dispatch(task(Task::Save), None).await.unwrap();
    assert_eq!((ending.result, ending.fenced), (Err(Status::Unavailable), vec![]));
    assert!((SILENCE..SILENCE * 3 / 2).contains(&ending.took), "{:?}", ending.took);
}

#[tokio::test(start_paused = true)]
async fn preemptions_never_get_a_call_refused() {
    let preempted: Script =
        |epoch| Some(if epoch < 200 { Err(AggregatorError::Preempted) } else { Ok(()) });
    let ending = dispatch(task(Task::Save), Some(preempted)).await.unwrap();
    assert_eq!(ending.result, Ok(200));
    assert!(ending.took > SILENCE * 2, "{:?}", ending.took);
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_beside_a_dead_aggregator() {
    let preempted: Script =
        |epoch| Some(if epoch < 200 { Err(AggregatorError::Preempted) } else { Ok(()) });
    let ending = dispatch_to(1, task(Task::Save), Some(preempted)).await.unwrap();
    assert!(ending.result.is_ok(), "{:?} after {:?}", ending.result, ending.took);
    assert!(ending.took > SILENCE * 2, "{:?}", ending.took);
}

#[test]
fn an_aggregator_cannot_claim_that_its_task_needs_no_fence() {
    // On the wire, this would be the variant after the four that an aggregator may send.
    assert!(sheaf_core::codec::decode::<AggregatorError>(&[3, 0, 0]).is_ok());
    assert!(sheaf_core::codec::decode::<AggregatorError>(&[4, 0, 0]).is_err());
}
