//! Having the ranks of this node do a task themselves, in [strands](sheaf_core::strands).
//!
//! - A strand writes under the epoch of the task, and is withdrawn with it. So it is fenced as the task is.
//! - A strand runs only while it has room in this aggregator's budgets.
//! - The bytes of a rank whose strand fails are moved in windows, as are those of ranks that have none.
//!   So a strand's error costs no other rank its work. What that rank had written is removed first.
//! - Only a lack of room fails the task, since it takes the coordinator to make any.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use sheaf_core::message::aggregator::{AggregatorError, Cell, Done, RunTask, Task, TaskResult};
use sheaf_core::message::rank::{RunStrand, StrandBytes, StrandWork};
use sheaf_core::strands::{Crew, Finished, Room, Strand, StrandTotals, Strands, servers_checksum};
use sheaf_core::{ObjectId, Rank, SheafError, Status, timeouts};
use sheaf_store::GivenUp;
use tokio::sync::Mutex;

use crate::load::load;
use crate::local::LocalNode;
use crate::meter::ByteCounter;
use crate::nodes::Nodes;
use crate::resources::Resources;
use crate::save::save;
use crate::strand_clock::{OnClock, StrandClock};
use crate::walker::Walker;

/// How many segments each strand, and each walk, has names for. That is more than a node has memory to fill,
/// and leaves names for all the strands of the most ranks that a node may have.
const SERIALS_EACH: u32 = 100_000;

type NewWalker<'w, 'a> = &'w (dyn Fn(&'a Cell) -> Walker + Sync);

pub struct StrandedTask<'a> {
    resources: &'a Resources,
    request: &'a RunTask,
    cell: &'a Cell,
    leader: &'a dyn LocalNode,
    counter: ByteCounter,
    crew: Crew,
    strands: Strands,
    count: u32,
    room: Room,
    /// How many strands and walks have begun.
    begun: AtomicU32,
    finished: parking_lot::Mutex<Finished>,
    clock: Arc<StrandClock>,
    /// A task has memory for the lists and indexes of one walk.
    walking: Mutex<()>,
}

impl<'a> StrandedTask<'a> {
    /// The task of `request`, if it is for this node and some ranks have strands in it.
    pub fn of(
        resources: &'a Resources,
        request: &'a RunTask,
        nodes: &'a Nodes,
        counter: &ByteCounter,
    ) -> Option<Self> {
        let (Task::Save(cell) | Task::Load(cell)) = &*request.task else { return None };
        let node = cell.nodes.iter().next().filter(|_| cell.in_strands)?;
        let leader = nodes.local(node)?;
        let crew = leader.crew(request.attempt).ok()?;
        let cluster = &resources.cluster;
        let strands = match *request.task {
            Task::Save(_) => crew.to_save(cluster, cell.range),
            _ => crew.to_load(cluster, cell),
        };
        strands.first()?;
        let StrandTotals { count, bytes } = StrandTotals::of(&strands);
        let mut budget = resources.memory.plan.for_bytes() as u64;
        if crew.lists.bytes_within(cell.range) - bytes > cluster.group_bytes() {
            // Otherwise the windows of the other ranks would wait until some strand has ended.
            budget -= budget / 4;
        }
        Some(Self {
            resources,
            request,
            cell,
            leader,
            counter: counter.clone(),
            crew,
            strands,
            count,
            room: Room::among(cluster, count, budget),
            begun: AtomicU32::new(0),
            finished: Default::default(),
            clock: resources.strand_clocks.start(),
            walking: Mutex::default(),
        })
    }

    pub async fn run(&self, walker: NewWalker<'_, 'a>) -> Result<Done, AggregatorError> {
        self.leader.release_idle_memory();
        let ranks =
            self.strands.iter().map(|(rank, strands)| self.move_rank(*rank, strands, walker));
        let has_none = |rank| self.strands.iter().all(|(other, _)| *other != rank);
        let (mut done, rest) =
            try_join(sum(ranks.collect()), self.in_windows(has_none, walker)).await?;
        done.append(rest);
        done.segments.sort_by_key(|segment| segment.hull);
        Ok(done)
    }

    async fn move_rank(
        &self,
        rank: Rank,
        strands: &[Strand],
        walker: NewWalker<'_, 'a>,
    ) -> Result<Done, AggregatorError> {
        let begun = parking_lot::Mutex::default();
        let moves = strands.iter().map(|strand| self.move_strand(rank, strand, &begun));
        match sum(moves.collect()).await {
            Ok(done) => Ok(done),
            Err(why) if why.status == Status::NoSpace => Err(why.into()),
            Err(why) => {
                tracing::info!("the leader moves the bytes of rank {rank}, which could not: {why}");
                if matches!(*self.request.task, Task::Save(_)) {
                    self.discard(begun.into_inner()).await;
                }
                self.in_windows(|other| other == rank, walker).await
            }
        }
    }

    /// Frees the room of `strands` that have been given up.
    async fn discard(&self, strands: Vec<ObjectId>) {
        let resources = self.resources.clone();
        let dir = self.request.target.clone();
        let host = &self.resources.host;
        let mut removal = host.task(async move {
            for ObjectId { attempt, epoch, serial } in strands {
                let serials = serial..=serial + (SERIALS_EACH - 1);
                let given_up = GivenUp { attempt, epochs: [epoch].into(), serials };
                resources.storage().discard(&dir, &given_up).await;
            }
        });
        // Whatever has held the strand up may hold this up too.
        host.timeout(timeouts::STRAND_REMOVAL, &mut removal).await;
        removal.detach();
    }

    /// The strand's name is added to those that have `begun`.
    async fn move_strand(
        &self,
        rank: Rank,
        strand: &Strand,
        begun: &parking_lot::Mutex<Vec<ObjectId>>,
    ) -> TaskResult {
        let _room = self.resources.memory.lend(self.room.bytes()).await;
        let request = self.request_for(strand);
        let began = self.resources.host.now();
        begun.lock().push(request.id);
        let on_clock = OnClock::start(&self.clock, request.id, began);
        let mut counted = StrandBytes::default();
        let watch = async {
            loop {
                self.resources.host.sleep(timeouts::STRAND_PROGRESS).await;
                let bytes = self.leader.strand_progress(rank, request.id).await;
                if bytes.moved > counted.moved || bytes.stored > counted.stored {
                    on_clock.note_move(self.resources.host.now());
                    self.counter.note_move();
                    self.counter.count(bytes.moved.saturating_sub(counted.moved));
                    counted = bytes;
                }
            }
        };
        let done = tokio::select! {
            biased;
            done = self.leader.run_strand(rank, &request) => done,
            error = self.until_late(strand.bytes) => Err(error),
            never = watch => never,
        };
        let done = done?;
        on_clock.note_success();
        self.finished.lock().note(strand.bytes, self.resources.host.now().saturating_sub(began));
        self.counter.count(done.bytes.saturating_sub(counted.moved));
        Ok(done)
    }

    /// Ends when a strand of so many `bytes` should be written again. A file stays on the storage target that
    /// it was made on, so only a new one gets round a stuck target. On servers each stripe is hedged instead.
    async fn until_late(&self, bytes: u64) -> SheafError {
        let Resources { host, cluster, .. } = self.resources;
        if cluster.traits.has_machines || !matches!(*self.request.task, Task::Save(_)) {
            return std::future::pending().await;
        }
        // Counted in ticks, so that a pause of the whole node makes no strand late.
        let mut time = Duration::ZERO;
        while !self.finished.lock().is_late(bytes, time) {
            host.sleep(timeouts::STRAND_PROGRESS).await;
            time += timeouts::STRAND_PROGRESS;
        }
        Status::Unavailable.because("its file is much slower than those of other ranks")
    }

    fn request_for(&self, strand: &Strand) -> RunStrand {
        let RunTask { parity, may_narrow, compression, .. } = *self.request;
        let (work, dir) = match *self.request.task {
            Task::Save(_) => {
                let shared_domains = self.request.shared_domains.clone();
                let restarting = self.request.restarting.clone();
                (
                    StrandWork::Save {
                        parity,
                        shared_domains,
                        may_narrow,
                        restarting,
                        compression,
                    },
                    &self.request.target,
                )
            }
            _ => (StrandWork::Load(strand.segments.clone()), &self.request.source),
        };
        let number = self.begun.fetch_add(1, Relaxed);
        let (place, writers) = self.resources.writer;
        RunStrand {
            id: self.request.object(number * SERIALS_EACH),
            range: strand.range,
            work,
            dir: dir.clone(),
            avoid: self.request.avoid.clone(),
            servers_checksum: servers_checksum(&self.resources.cluster),
            writer: (
                number % self.count * writers as u32 + place as u32,
                self.count * writers as u32,
            ),
            is_one_of_several: strand.range != self.cell.range,
            room: self.room,
        }
    }

    /// Moves the bytes of the ranks that `is_wanted` picks, as a task without strands would.
    async fn in_windows(
        &self,
        is_wanted: impl Fn(Rank) -> bool,
        walker: NewWalker<'_, 'a>,
    ) -> Result<Done, AggregatorError> {
        let lists = self.crew.lists.select(is_wanted);
        let _alone = self.walking.lock().await;
        let walker = walker(self.cell).for_ranks(lists);
        let first_serial = self.begun.fetch_add(1, Relaxed) * SERIALS_EACH;
        match *self.request.task {
            Task::Save(_) => save(walker.into(), self.request, first_serial).await,
            _ => load(walker).await,
        }
    }
}

/// What all the `parts` have done. The first error withdraws the rest.
async fn sum<E>(
    mut parts: FuturesUnordered<impl Future<Output = Result<Done, E>>>,
) -> Result<Done, E> {
    let mut all = Done::default();
    while let Some(part) = parts.try_next().await? {
        all.append(part);
    }
    Ok(all)
}
