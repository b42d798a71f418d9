//! An aggregator on a virtual clock, with no server up. Each test says how the nodes behave.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Group, Index, Manifest, Segment, Stripe};
use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::{Cell, NodeWait};
use sheaf_core::message::job::{List, ListVersion, Listed, Listing, Node, Stale};
use sheaf_core::message::share::{Deliver, NotMoved, Pull, Share};
use sheaf_core::message::watch::TaskKind;
use sheaf_core::plan::NodeSet;
use sheaf_core::testing::{attempt, cluster, object, segment};
use sheaf_core::{
    AggregatorId, AttemptId, ByteRange, Call, Cluster, Epoch, Rank, RunId, ServerId, Status,
};
use sheaf_net::testing::TestMachine;
use sheaf_net::{Address, Answer, Budget, Host, Peer, Router};

use super::*;
use crate::memory::MemoryBudgets;
use crate::turns::Turns;

const MINUTE: Duration = Duration::from_secs(60);
const CELL: ByteRange = ByteRange::new(0, 100);

/// How a node's leader behaves.
#[derive(Clone, Copy)]
enum Leader {
    /// Its one rank has this range. It sends one byte too few when it is pulled from.
    Lists(u64, u64),
    /// It lists one byte at a time, and takes a third of a second over each.
    Crawls,
    /// As slow to answer, but it lists 64 MiB at a time.
    Strides,
    /// It lists the first 64 MiB so, and breaks its link whenever it is asked for more.
    Falters,
    /// Its one rank has every byte, and takes parcels one at a time, so many milliseconds apart.
    Takes(u64),
    Paused,
    HasLeftTheCall,
    Dead,
}

impl Leader {
    async fn list(self: Arc<Self>, incoming: Incoming<List>) -> Result<Listed, Stale> {
        let (start, end) = match *self {
            Self::Lists(start, end) => (start, end),
            Self::Falters if incoming.request.range.start > 0 => {
                incoming.link.close();
                pending().await
            }
            Self::Crawls | Self::Strides | Self::Falters => {
                tokio::time::sleep(Duration::from_millis(300)).await;
                let start = incoming.request.range.start;
                let until = start + if matches!(*self, Self::Crawls) { 1 } else { 64 << 20 };
                let mut extents = Extents::default();
                extents.push(ByteRange::new(start, until));
                let listing = Listing { until, ranks: vec![(Rank(0), extents)] };
                return Ok(Listed::Changed(ListVersion(1), listing));
            }
            Self::Takes(_) => {
                let mut extents = Extents::default();
                extents.push(incoming.request.range);
                let ranks = vec![(Rank(0), extents)];
                let listing = Listing { until: incoming.request.range.end, ranks };
                return Ok(Listed::Changed(ListVersion(1), listing));
            }
            Self::Paused => pending().await,
            Self::HasLeftTheCall | Self::Dead => return Err(Stale),
        };
        if incoming.request.known.is_some() {
            return Ok(Listed::Unchanged);
        }
        let mut extents = Extents::default();
        extents.push(ByteRange::new(start, end));
        let listing = Listing { until: CELL.end, ranks: vec![(Rank(start as u32), extents)] };
        Ok(Listed::Changed(ListVersion(1), listing))
    }

    async fn pull(self: Arc<Self>, _: Incoming<Pull>) -> Answer<Result<(), NotMoved>> {
        let Self::Lists(start, end) = *self else { return Err(NotMoved::from(Stale)).into() };
        Answer {
            reply: Ok(()),
            permit: None,
            checksum: None,
            bulk: vec![Bytes::from(vec![0; (end - start - 1) as usize])],
        }
    }
}

/// Lets `router` take parcels, if its leader does.
fn taking_parcels(router: Router<Leader>) -> Router<Leader> {
    let wire = Arc::new(tokio::sync::Mutex::new(()));
    let take = move |leader: Arc<Leader>, _: Incoming<Deliver>| {
        let wire = wire.clone();
        async move {
            let Leader::Takes(milliseconds) = *leader else { return Err(NotMoved::from(Stale)) };
            let _wire = wire.lock().await;
            tokio::time::sleep(Duration::from_millis(milliseconds)).await;
            Ok(())
        }
    };
    router.on(take)
}

fn start_aggregator() -> Host {
    let host = Host::new(TestMachine::new(1));
    let own = host.clone();
    tokio::spawn(async move { crate::run(&own, Arc::new(cluster(3, 1)), AggregatorId(0)).await });
    host
}

fn request_for(attempt: AttemptId, task: Task, goal: u64) -> RunTask {
    RunTask {
        attempt,
        epoch: Epoch(1),
        avoid: Default::default(),
        restarting: Default::default(),
        parity: 1,
        shared_domains: Default::default(),
        compression: Default::default(),
        may_narrow: false,
        tries_files: false,
        format: Default::default(),
        source: String::new(),
        target: String::new(),
        task: Arc::new(task),
        goal,
        patience: Duration::ZERO,
        node_wait: NodeWait::Never,
        instalment: Default::default(),
        must_have_begun: false,
    }
}

/// A coordinator's link to the aggregator.
struct Run {
    id: RunId,
    link: Link,
    nodes: NodeSet,
    /// The bytes of each of its calls.
    goal: u64,
    _peer: Peer,
}

impl Run {
    async fn connect(host: &Host) -> Self {
        tokio::task::yield_now().await;
        let peer = Peer::new(host, "n0:1", MINUTE);
        let (id, link) = (RunId(host.random()), peer.link().await.unwrap());
        Self { id, link, nodes: NodeSet::default(), goal: CELL.len(), _peer: peer }
    }

    async fn on(host: &Host, leaders: &[Leader]) -> Self {
        let (mut run, mut nodes) = (Self::connect(host).await, Vec::new());
        for (index, leader) in (0..).zip(leaders) {
            let (name, address) = (format!("node{index}"), format!("n{index}-{}:1", run.id));
            if !matches!(leader, Leader::Dead) {
                let listener = host.listen(&Address::Network(address.clone())).unwrap();
                let router = Router::new(Arc::new(*leader)).on(Leader::list).on(Leader::pull);
                let (service, host) = (taking_parcels(router).build(), host.clone());
                tokio::spawn(
                    async move { sheaf_net::serve(&host, listener, service, MINUTE).await },
                );
            }
            nodes.push(Node { name, address });
            run.nodes.merge(&NodeSet::of(NodeId(index)));
        }
        run.link.call(&Introduce(nodes)).await.unwrap();
        run
    }

    async fn task(&self, call: u64, kind: fn(Cell) -> Task) -> Result<Done, AggregatorError> {
        let cell = Cell {
            range: CELL,
            nodes: self.nodes.clone(),
            image: Default::default(),
            in_strands: false,
        };
        let attempt = AttemptId { run: self.id, call: Call(call) };
        self.link.call(&request_for(attempt, kind(cell), self.goal)).await.unwrap()
    }

    /// As many tasks as the aggregator has memory for.
    async fn fill_memory(&self) -> Vec<Result<Done, AggregatorError>> {
        join_all((0..6).map(|_| self.task(1, Task::Check))).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_of_a_run_that_was_not_introduced_is_refused() {
    let run = Run::connect(&start_aggregator()).await;
    assert_eq!(run.task(1, Task::Check).await.unwrap_err(), not_introduced());
}

#[tokio::test(start_paused = true)]
async fn pieces_of_two_nodes_that_overlap_make_the_call_invalid() {
    let run = Run::on(&start_aggregator(), &[Leader::Lists(0, 51), Leader::Lists(50, 100)]).await;
    let error = run.task(1, Task::Check).await.unwrap_err();
    assert_eq!(error.into_sheaf_error().status, Status::Invalid);
}

#[tokio::test(start_paused = true)]
async fn lists_that_have_not_changed_are_sent_only_once() {
    let run = Run::on(&start_aggregator(), &[Leader::Lists(0, 50), Leader::Lists(50, 100)]).await;
    assert!(run.task(1, Task::Check).await.unwrap().traffic.exchange > 0);
    assert_eq!(run.task(2, Task::Check).await.unwrap().traffic.exchange, 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_node_whose_link_fails_is_reported_as_unreachable() {
    let host = start_aggregator();
    let run = Run::on(&host, &[Leader::Lists(0, 50), Leader::Dead]).await;
    assert!(matches!(
        run.task(1, Task::Check).await,
        Err(AggregatorError::Unreachable(NodeId(1), _))
    ));
    let run = Run::on(&host, &[Leader::HasLeftTheCall]).await;
    assert!(matches!(run.task(1, Task::Check).await, Err(AggregatorError::Node(_))));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_sends_too_few_bytes_fails_the_save() {
    let run = Run::on(&start_aggregator(), &[Leader::Lists(0, 50), Leader::Lists(50, 100)]).await;
    let error = run.task(1, Task::Save).await.unwrap_err();
    assert!(
        [0, 1].map(|node| crate::nodes::wrong_length(NodeId(node))).contains(&error),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_paused_job_gives_its_memory_up_to_another_job() {
    let host = start_aggregator();
    let paused = Run::on(&host, &[Leader::Paused]).await;
    let other = Run::on(&host, &[Leader::Lists(0, 100)]).await;
    let later = host.sleep(Duration::from_millis(1)).then(|()| other.task(1, Task::Check));
    let (preempted, done) = tokio::join!(paused.fill_memory(), later);
    assert!(preempted.iter().all(|result| matches!(result, Err(AggregatorError::Preempted))));
    assert!(done.is_ok() && host.now() < Duration::from_secs(1), "{:?}", host.now());
}

#[tokio::test(start_paused = true)]
async fn a_paused_job_that_is_alone_keeps_its_tasks_until_they_are_withdrawn() {
    let host = start_aggregator();
    let paused = Run::on(&host, &[Leader::Paused]).await;
    assert!(host.timeout(MINUTE, paused.fill_memory()).await.is_none());
    host.sleep(Duration::from_secs(1)).await;
    let totals = paused.link.call(&ProbeAggregator).await.unwrap().totals[TaskKind::Save as usize];
    assert_eq!((totals.running, totals.withdrawn, totals.failed), (0, 6, 0));
}

/// A check of a GiB on node 0 that has the job's patience.
fn long_check(run: RunId, epoch: u32) -> RunTask {
    let range = ByteRange::new(0, 1 << 30);
    let cell =
        Cell { range, nodes: NodeSet::of(NodeId(0)), image: Default::default(), in_strands: false };
    RunTask {
        epoch: Epoch(epoch),
        patience: MINUTE,
        node_wait: NodeWait::OnceItHasMoved,
        ..request_for(AttemptId { run, call: Call(1) }, Task::Check(cell), range.len())
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_task_that_has_work_to_lose_waits_for_its_node() {
    let host = start_aggregator();
    for (leader, minutes) in [(Leader::Dead, 0), (Leader::Falters, 1)] {
        let run = Run::on(&host, &[leader]).await;
        let answer = run.link.call(&long_check(run.id, 1)).await.unwrap();
        assert!(matches!(answer, Err(AggregatorError::Unreachable(..))), "{answer:?}");
        assert_eq!(host.now().as_secs() / 60, minutes);
    }
}

#[tokio::test(start_paused = true)]
async fn tasks_that_wait_for_a_node_make_way_for_another_job() {
    let host = start_aggregator();
    let waiting = Run::on(&host, &[Leader::Falters]).await;
    let other = Run::on(&host, &[Leader::Lists(0, 100)]).await;
    let check = async |epoch| waiting.link.call(&long_check(waiting.id, epoch)).await;
    let later = async {
        host.sleep(Duration::from_secs(5)).await;
        other.task(1, Task::Check).await.unwrap();
        host.now()
    };
    let (_, done_at) = tokio::join!(join_all((1..=6).map(check)), later);
    assert!(done_at < Duration::from_millis(5500), "{done_at:?}");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_grant_gets_the_answer_of_its_task_and_begins_none() {
    let host = start_aggregator();
    let run = Run::on(&host, &[Leader::Strides]).await;
    let reset = host.sleep(Duration::from_secs(1)).map(|()| run.link.close());
    let first = long_check(run.id, 1);
    assert!(tokio::join!(run.link.call(&first), reset).0.is_err());
    let again = Run::on(&host, &[Leader::Strides]).await;
    let repeat = |epoch| RunTask { must_have_begun: true, ..long_check(run.id, epoch) };
    assert!(again.link.call(&repeat(1)).await.unwrap().is_ok());
    assert!(again.link.call(&repeat(2)).await.unwrap().is_err());
    let totals = again.link.call(&ProbeAggregator).await.unwrap().totals[TaskKind::Save as usize];
    assert_eq!((totals.done, totals.withdrawn, totals.failed), (1, 0, 0));
}

/// Has `jobs` large calls crawl through all six turns, and another call with this `goal` come later.
/// Gives the time at which that is done, and how many of the crawling tasks were ended for it.
async fn beside_crawling_jobs(jobs: usize, goal: u64) -> (Duration, usize) {
    let host = start_aggregator();
    let mut crawling = Vec::new();
    for _ in 0..jobs {
        crawling.push(Run { goal: 1 << 40, ..Run::on(&host, &[Leader::Crawls]).await });
    }
    let other = Run { goal, ..Run::on(&host, &[Leader::Lists(0, 100)]).await };
    // Each is a call of its own, so that none can use the lists that another has fetched.
    let tasks = (0..6).map(|call| crawling[call % jobs].task(call as u64, Task::Check));
    let later = async {
        host.sleep(Duration::from_millis(1)).await;
        other.task(1, Task::Check).await.unwrap();
        host.now()
    };
    let (results, done_at) = tokio::join!(join_all(tasks), later);
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(errors.iter().all(|error| *error == AggregatorError::Busy), "{errors:?}");
    (done_at, errors.len())
}

#[tokio::test(start_paused = true)]
async fn a_crawling_job_with_several_turns_gives_one_to_a_job_with_none() {
    let (done_at, ended) = beside_crawling_jobs(3, 1 << 40).await;
    assert!(done_at < Duration::from_secs(2) && ended == 1, "{done_at:?}, {ended}");
}

#[tokio::test(start_paused = true)]
async fn a_crawling_job_gives_its_only_turn_to_a_small_call() {
    let (done_at, ended) = beside_crawling_jobs(6, CELL.len()).await;
    assert!(done_at < Duration::from_secs(2) && ended == 1, "{done_at:?}, {ended}");
}

#[tokio::test(start_paused = true)]
async fn six_crawling_jobs_hold_up_no_large_call() {
    let (done_at, ended) = beside_crawling_jobs(6, 1 << 40).await;
    assert!(done_at < Duration::from_secs(2) && ended == 1, "{done_at:?}, {ended}");
}

#[tokio::test(start_paused = true)]
async fn a_job_with_a_slow_node_gives_up_its_windows_once_and_then_holds_up_no_other() {
    let host = start_aggregator();
    let load = |cell| Task::Load(Cell { range: ByteRange::new(0, 128 << 20), ..cell });
    // Each job has two nodes, since one alone would be sent whole windows.
    let slow = Run { goal: 1 << 40, ..Run::on(&host, &[Leader::Takes(400); 2]).await };
    let quick = Run { goal: 1 << 40, ..Run::on(&host, &[Leader::Takes(8); 2]).await };
    let slow_call = async {
        assert_eq!(slow.task(1, load).await.unwrap_err(), AggregatorError::Busy);
        slow.task(1, load).await.unwrap();
    };
    let quick_calls = async {
        for call in 1..=3 {
            host.sleep(Duration::from_secs(5)).await;
            let began = host.now();
            quick.task(call, load).await.unwrap();
            let took = host.now().saturating_sub(began);
            // Its 256 parcels alone take over 2 s.
            assert!(took < Duration::from_secs(4), "call {call} took {took:?}");
        }
    };
    tokio::join!(slow_call, quick_calls);
}

#[tokio::test(start_paused = true)]
async fn a_long_check_that_moves_no_bytes_keeps_its_only_turn() {
    let host = start_aggregator();
    let call = async |_| {
        let run = Run { goal: 1 << 40, ..Run::on(&host, &[Leader::Strides]).await };
        run.task(1, |cell| Task::Check(Cell { range: ByteRange::new(0, 1 << 30), ..cell })).await
    };
    let errors =
        Vec::from_iter(join_all((0..7).map(call)).await.into_iter().filter_map(Result::err));
    assert_eq!(errors, []);
}

/// How often seven large calls end each other's tasks, before each has done three of half a minute.
/// Every task moves this many `bytes` a second, and crawls below 100.
async fn recalls_among_seven_calls(bytes: u64) -> usize {
    let host = Host::new(TestMachine::new(1));
    let (turns, meter) = (Turns::new(6), Meter::new(&host));
    let second = Duration::from_secs(1);
    let is_recalled = async |run| {
        let cell = Cell {
            range: CELL,
            nodes: NodeSet::default(),
            image: Default::default(),
            in_strands: false,
        };
        let attempt = AttemptId { run: RunId(run), call: Call(1) };
        let metered = meter.begin(&request_for(attempt, Task::Check(cell), 1 << 40));
        let least_pace = Pace { bytes: 100, time: second };
        let task = Applicant { attempt, is_small: false, moved: metered.counter(), least_pace };
        let turn = turns.take(&host, task, second).await;
        let work = async {
            for _ in 0..30 {
                metered.counter().count(bytes);
                host.sleep(second).await;
            }
        };
        tokio::select! {
            biased;
            () = work => false,
            () = turn.until_recalled() => true,
        }
    };
    let call = async |run| {
        let mut recalls = 0;
        for _ in 0..3 {
            while is_recalled(run).await {
                recalls += 1;
            }
        }
        recalls
    };
    host.timeout(MINUTE * 3, join_all((0..7).map(call))).await.unwrap().into_iter().sum()
}

#[tokio::test(start_paused = true)]
async fn a_job_that_does_not_crawl_keeps_its_only_turn_against_a_large_call() {
    assert_eq!(recalls_among_seven_calls(110).await, 0);
}

#[tokio::test(start_paused = true)]
async fn large_calls_that_all_crawl_do_not_keep_ending_each_others_tasks() {
    assert_eq!(recalls_among_seven_calls(50).await, 1);
}

/// A task whose image takes a MiB.
fn load_from_large_image(cell: Cell) -> Task {
    let index = Index::Inline(vec![0; 1 << 20].into());
    let large = Segment { index, ..Segment::clone(&segment(0, CELL, CELL.len())) };
    let elsewhere = Segment { hull: ByteRange::new(200, 300), ..large };
    Task::Load(Cell { image: Manifest::of([vec![Band::whole(elsewhere.into())]]), ..cell })
}

#[tokio::test(start_paused = true)]
async fn tasks_that_have_no_room_to_wait_in_are_refused() {
    let host = start_aggregator();
    let paused = Run::on(&host, &[Leader::Paused]).await;
    let later = async {
        host.sleep(Duration::from_millis(1)).await;
        let tasks = (0..10).map(|_| host.timeout(MINUTE, paused.task(1, load_from_large_image)));
        join_all(tasks).await
    };
    let (_, results) = tokio::join!(host.timeout(MINUTE * 2, paused.fill_memory()), later);
    let is_refused = |result: &&Option<_>| matches!(result, Some(Err(AggregatorError::Busy)));
    assert_eq!(results.iter().filter(is_refused).count(), 7);
}

/// How many MiB of windows and parcels `memory` would lend.
fn lendable(memory: &MemoryBudgets) -> usize {
    let lend = |budget: &Budget| Vec::from_iter(std::iter::from_fn(|| budget.try_reserve(1 << 20)));
    lend(&memory.windows).len() + lend(&memory.transit).len()
}

#[tokio::test(start_paused = true)]
async fn links_to_thousands_of_nodes_come_out_of_the_budgets_for_data() {
    let host = Host::new(TestMachine::new(1));
    let cluster = Cluster { stripe: 1 << 20, ..cluster(3, 1) };
    let memory = MemoryBudgets::new(MemoryPlan::within(256, &cluster));
    for (count, expected) in [(500, 128..=128), (2048, 80..=88), (6250, 30..=32)] {
        let node = |index| Node { name: format!("node{index}"), address: format!("n{index}:2") };
        let all = Vec::from_iter((0..count).map(node));
        let nodes = Nodes::new(&host, &cluster, &all, &HomeNode::default(), &memory.overhead);
        for node in 0..count {
            let request = Pull(Share::packed(attempt(1), &[]));
            nodes.ask(NodeId(node), request, Vec::new()).await.unwrap_err();
        }
        assert!(expected.contains(&lendable(&memory)), "{count}: {}", lendable(&memory));
        // Whoever asks for more than is left does not wait for ever.
        assert!(memory.windows.reserve(70 << 20).now_or_never().is_some());
    }
    assert_eq!(lendable(&memory), 128);
}

/// 7,000 links of 28 KiB, with the least budgets for data and the program itself, take 256 MB.
#[tokio::test(start_paused = true)]
async fn an_aggregator_keeps_no_more_links_than_it_has_memory_for() {
    const NODES: u32 = 10_000;
    let host = Host::new(TestMachine::new(1));
    let cluster = Cluster { stripe: 1 << 20, ..cluster(3, 1) };
    let memory = MemoryBudgets::new(MemoryPlan::within(256, &cluster));
    let links = Arc::new(Mutex::new(Vec::new()));
    let note = async |links: Arc<Mutex<Vec<Link>>>, incoming: Incoming<Pull>| {
        links.lock().push(incoming.link);
        Ok::<_, NotMoved>(())
    };
    let service = Router::new(links.clone()).on(note).build();
    let listener = host.listen(&Address::Network("all:2".into())).unwrap();
    let own = host.clone();
    tokio::spawn(async move { sheaf_net::serve(&own, listener, service, MINUTE).await });
    let open_links = async || {
        host.sleep(Duration::from_secs(1)).await;
        links.lock().iter().filter(|link| !link.is_closed()).count()
    };

    let node = |index| Node { name: format!("node{index}"), address: "all:2".into() };
    let all = Vec::from_iter((0..NODES).map(node));
    let nodes = Nodes::new(&host, &cluster, &all, &HomeNode::default(), &memory.overhead);
    for node in 0..NODES {
        let request = Pull(Share::packed(attempt(1), &[]));
        nodes.ask(NodeId(node), request, Vec::new()).await.unwrap();
    }
    let kept = open_links().await;
    assert!((6250..6500).contains(&kept), "{kept}");
    nodes.give_up_links();
    assert_eq!(open_links().await, 0);
}

/// A task that must read from server 0, or else from server 1.
fn read_from_servers(_: Cell) -> Task {
    let stripe = |id| Stripe { server: ServerId(id), object: object(1, 1), slot: 0, checksum: 0 };
    let group = Group { length: 2, stripe_length: 2, stripes: vec![stripe(0), stripe(1)] };
    let index = Index::Stored(Blob::Groups(vec![group]));
    let stored = Segment { index, ..Segment::clone(&segment(0, CELL, CELL.len())) };
    Task::Rebuild(Arc::new(stored), Default::default(), None)
}

#[tokio::test(start_paused = true)]
async fn reads_that_need_a_paused_server_do_not_hold_up_another_job() {
    let host = start_aggregator();
    let _paused_server = host.listen(&Address::Network("s0:1".into())).unwrap();
    let reader = Run::on(&host, &[]).await;
    let other = Run::on(&host, &[Leader::Lists(0, 100)]).await;
    let reads = join_all((0..120).map(|_| reader.task(1, read_from_servers)));
    let later = async {
        host.sleep(Duration::from_millis(1)).await;
        other.task(1, Task::Check).await.unwrap();
        host.now()
    };
    let (reads, done_at) = tokio::join!(reads, later);
    for read in reads {
        assert_eq!(read.unwrap_err().into_sheaf_error().status, Status::Unavailable);
    }
    // It takes 4 s to find that the server is silent.
    assert!(done_at < Duration::from_secs(6), "{done_at:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_alone_gives_a_paused_server_its_full_time() {
    let host = start_aggregator();
    let _paused_server = host.listen(&Address::Network("s0:1".into())).unwrap();
    let reader = Run::on(&host, &[]).await;
    for _ in 0..3 {
        reader.task(1, read_from_servers).await.unwrap_err();
    }
    assert!(host.now() >= Duration::from_secs(12), "{:?}", host.now());
}
