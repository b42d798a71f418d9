//! Which tasks the planner chooses for a job whose nodes take turns in the file.

use futures::FutureExt;
use futures::future::BoxFuture;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::layers::stack;
use sheaf_core::message::aggregator::{Done, Task};
use sheaf_core::testing::{KEY, cluster, segment};
use sheaf_core::{AttemptId, NodeId};

use super::*;
use crate::tree::Proxy;

const MIB: u64 = 1 << 20;

/// A job whose `nodes` hold the first `bytes` of the file in turn, a `piece` at a time.
#[derive(Clone, Copy)]
struct Job {
    nodes: u64,
    bytes: u64,
    piece: u64,
    key: FingerprintKey,
}

const LARGE: Job = Job { nodes: 4, bytes: 256 * MIB, piece: MIB, key: KEY };

impl Counted for Job {
    fn count(&self, TakeCensus { cells, key }: TakeCensus) -> Census {
        let mut census = Census::default();
        for node in 0..self.nodes {
            let pieces = (node..self.bytes / self.piece).step_by(self.nodes as usize);
            let pieces = pieces.map(|number| ByteRange::at(number * self.piece, self.piece));
            census.merge(Census::of(NodeId(node as u32), [pieces].into_iter(), &cells, MIB, key));
        }
        census
    }
}

/// A job that does all that the planner asks of one, which is to count its pieces.
pub trait Counted: Send + Sync {
    fn count(&self, request: TakeCensus) -> Census;
}

impl<T: Counted> JobTree for T {
    fn census(&self, request: TakeCensus) -> BoxFuture<'_, Census> {
        std::future::ready(self.count(request)).boxed()
    }

    fn ping(&self) -> BoxFuture<'_, ()> {
        unreachable!("the planner only counts")
    }

    fn has_memory_to_scatter(&self) -> bool {
        true
    }

    fn renewers(&self, _: AttemptId) -> Vec<Proxy<'_>> {
        unreachable!("the planner only counts")
    }
}

impl Job {
    fn plan<T>(&self, domains: Domains, plan: impl AsyncFnOnce(Planner<'_>, Sketch) -> T) -> T {
        let sketch = Sketch::of([ByteRange::new(0, self.bytes)].into_iter(), self.bytes, MIB, 0);
        let planner = Planner { cluster: &cluster(10, 4), tree: self, domains, key: self.key };
        plan(planner, sketch).now_or_never().unwrap()
    }

    fn save(
        &self,
        domains: Domains,
        size: u64,
        old: Manifest,
        checked: Option<Fingerprint>,
    ) -> SavePlan {
        self.plan(domains, async |planner, sketch| planner.save(sketch, size, old, checked).await)
    }

    fn first_save(&self, domains: Domains) -> SavePlan {
        self.save(domains, self.bytes, Manifest::default(), None)
    }

    fn load(&self, image: Manifest) -> Vec<PlannedTask> {
        self.plan(Domains::Local, async |planner, sketch| {
            planner.load(sketch, self.bytes, image, 1).await.tasks
        })
    }
}

/// Whether `tasks` gather. It is an error if only some do.
fn gathers(tasks: &[PlannedTask]) -> bool {
    let mut moving = tasks.iter().filter(|it| !matches!(*it.task, Task::Check(_)));
    let first = moving.next().unwrap().owner.is_some();
    assert!(moving.all(|task| task.owner.is_some() == first));
    first
}

fn checks(plan: &SavePlan) -> usize {
    plan.tasks.iter().filter(|it| matches!(*it.task, Task::Check(_))).count()
}

/// The image that the tasks of `plan` would write, with one segment each.
fn image(plan: &SavePlan) -> Manifest {
    let bands = |(serial, task): (u32, &PlannedTask)| {
        let cell = task.cell()?;
        let segments = vec![segment(serial, cell.range, task.stats.bytes)];
        Some(cell.bands(Done { segments, ..Done::default() }))
    };
    stack(&plan.old, &plan.compactions, (0..).zip(&plan.tasks).filter_map(bands).flatten())
}

#[test]
fn a_large_save_that_covers_the_file_is_gathered_and_needs_no_checks() {
    let plan = LARGE.first_save(Domains::Local);
    assert_eq!((gathers(&plan.tasks), checks(&plan)), (true, 0));
    assert_eq!(plan.tasks.iter().map(|task| task.stats.bytes).sum::<u64>(), LARGE.bytes);
}

#[test]
fn a_small_save_is_exchanged_unless_the_user_asks_for_gathering() {
    let small = Job { bytes: 8 * MIB, ..LARGE };
    assert!(!gathers(&small.first_save(Domains::Local).tasks));
    assert!(gathers(&small.first_save(Domains::Gather).tasks));
    assert!(!gathers(&LARGE.first_save(Domains::Exchange).tasks));
}

#[test]
fn four_thousand_nodes_that_all_interleave_are_gathered() {
    let job = Job { nodes: 4096, bytes: 64 * MIB, piece: 2048, key: KEY };
    for aggregators_in_job in [true, false] {
        let cluster = Cluster { aggregators_in_job, ..cluster(10, 4096) };
        let planner = Planner { cluster: &cluster, tree: &job, domains: Domains::Gather, key: KEY };
        let sketch = Sketch::of([ByteRange::new(0, job.bytes)].into_iter(), job.bytes, MIB, 0);
        let plan = planner.save(sketch, job.bytes, Manifest::default(), None);
        assert!(gathers(&plan.now_or_never().unwrap().tasks));
    }
}

#[test]
fn single_cells_are_gathered_but_not_pieces_that_are_smaller_than_their_index() {
    let save = |piece| Job { bytes: MIB, piece, ..LARGE }.first_save(Domains::Gather);
    assert!(gathers(&save(4).tasks) && !gathers(&save(2).tasks));
}

#[test]
fn a_gathered_save_with_holes_is_checked_for_overlaps_the_first_time_only() {
    let save = |checked| LARGE.save(Domains::Local, 2 * LARGE.bytes, Manifest::default(), checked);
    let first = save(None);
    assert!(gathers(&first.tasks) && checks(&first) > 0);
    assert_eq!(checks(&save(first.fingerprint)), 0);
}

#[test]
fn a_save_that_inherits_is_exchanged_unless_it_hides_all_that_it_inherits() {
    let size = 2 * LARGE.bytes;
    let old = image(&LARGE.save(Domains::Local, size, Manifest::default(), None));
    let fewer_bytes = Job { bytes: LARGE.bytes / 2, ..LARGE };
    assert!(!gathers(&fewer_bytes.save(Domains::Local, size, old.clone(), None).tasks));
    let same_bytes = LARGE.save(Domains::Local, size, old, None);
    assert!(gathers(&same_bytes.tasks) && same_bytes.old.layers.is_empty());
}

#[test]
fn a_later_run_compares_its_pieces_under_the_key_of_the_run_that_saved() {
    let size = 2 * LARGE.bytes;
    let old = image(&LARGE.save(Domains::Local, size, Manifest::default(), None));
    let later = Job { key: FingerprintKey([1; 16]), ..LARGE };
    assert!(gathers(&later.load(old.clone())));
    assert!(later.save(Domains::Local, size, old, None).old.layers.is_empty());
}

#[test]
fn only_a_restart_on_the_same_grid_reads_node_by_node() {
    let image = image(&LARGE.first_save(Domains::Local));
    assert!(gathers(&LARGE.load(image.clone())));
    assert!(!gathers(&Job { nodes: 8, ..LARGE }.load(image)));
}

#[test]
fn a_flat_save_copies_what_it_inherits_and_no_two_tasks_share_a_stripe() {
    let (old, stripe) = (image(&LARGE.first_save(Domains::Exchange)), 3 * MIB);
    let update = Job { bytes: 16 * MIB, ..LARGE };
    let plan = update.plan(Domains::Contiguous, async |planner, sketch| {
        planner.save_flat(sketch, LARGE.bytes, old, stripe).await
    });
    let ranges: Vec<_> = plan.tasks.iter().filter_map(|task| Some(task.cell()?.range)).collect();
    assert_eq!(ranges.iter().map(|range| range.len()).sum::<u64>(), LARGE.bytes);
    assert!(ranges.len() > 1 && ranges.iter().all(|range| range.start % stripe == 0));
    assert!(plan.old.layers.is_empty());
}

#[test]
fn cells_with_more_pieces_than_a_page_are_cut_and_counted_anew() {
    // With this stripe a page has 1,024 pieces, and each cell has four times as many.
    let cluster = Cluster { stripe: 4096, ..cluster(10, 4) };
    let job = Job { nodes: 20, bytes: 4 * MIB, piece: 256, key: KEY };
    let ranges = Vec::from_iter((0..4).map(|number| ByteRange::at(number * MIB, MIB)));
    let census = job.count(TakeCensus { cells: ranges.clone(), key: KEY });
    let cells = Vec::from_iter(ranges.into_iter().zip(census.cells.into_values()));
    let whole = sheaf_core::testing::segment(0, ByteRange::at(0, job.bytes), job.bytes);
    let image = Manifest::of([vec![sheaf_core::band::Band::whole(whole)]]);

    let planner = Planner { cluster: &cluster, tree: &job, domains: Domains::Local, key: KEY };
    let plan = planner.scatter(&image, &cells, 0).now_or_never().flatten().unwrap();
    let mut pages = std::collections::BTreeMap::new();
    for planned in plan.rounds.unwrap().all_tasks(&[(0, None)]) {
        let Task::Scatter(_, _, some) = &*planned.task else { panic!("{:?}", planned.task) };
        pages.extend(some.iter().map(|(_, page)| (page.range, u64::from(page.pieces))));
    }
    assert_eq!(pages.keys().map(|range| range.len()).sum::<u64>(), job.bytes);
    for (range, pieces) in pages {
        assert!((range.len() / job.piece..=1024).contains(&pieces), "{pieces} in {range}");
    }
}

/// The rounds of two layers, for one node that wants eight pages of 8 MiB.
fn eight_rounds() -> Rounds {
    let cluster = Cluster { aggregators_in_job: true, ..cluster(10, 1) };
    let all = ByteRange::at(0, 64 * MIB);
    let layer = |serial, bytes| vec![sheaf_core::band::Band::whole(segment(serial, all, bytes))];
    let image = Manifest::of([layer(1, MIB), layer(0, all.len())]);
    let stats = CellStats { bytes: 8 * MIB, pieces: 200_000, ..CellStats::default() };
    let cell = |number: u64| (ByteRange::at(number * 8 * MIB, 8 * MIB), stats.clone());
    let cells = Vec::from_iter((0..8).map(cell));
    Rounds::of(sheaf_core::scatter::plan(&cluster, 1, &image, &cells).unwrap(), 1, 10)
}

/// Ends each task that has `ended` with so many bytes. Gives the round and the pass of each that then begins.
fn begun_after(
    rounds: &mut Rounds,
    ended: &[(usize, u64)],
) -> Result<Vec<(usize, u32)>, sheaf_core::SheafError> {
    for &(task, bytes) in ended {
        rounds.finished(task, &mut Done { bytes, ..Done::default() });
    }
    let outline = |(round, planned): (usize, crate::task::PlannedTask)| {
        let Task::Scatter(cell, pass, _) = &*planned.task else { panic!("{:?}", planned.task) };
        assert!(pass.range.contains(cell.range));
        (round, pass.number)
    };
    Ok(rounds.next_tasks(&[(0, None)])?.into_iter().map(outline).collect())
}

#[test]
fn rounds_overlap_with_their_layers_in_order_and_none_begins_five_after_an_unfinished_one() {
    let mut rounds = eight_rounds();
    let mut after = |ended: &[_]| begun_after(&mut rounds, ended).unwrap();
    assert_eq!(after(&[]), [(0, 11), (1, 11), (2, 11), (3, 11), (4, 11)]);
    assert_eq!(after(&[(1, 8 * MIB)]), [(1, 12)]);
    assert_eq!(after(&[(5, 100)]), []);
    assert_eq!(after(&[(0, 8 * MIB)]), [(0, 12)]);
    assert_eq!(after(&[(6, 100)]), [(5, 11), (6, 11)]);
}

#[test]
fn a_round_that_lacks_a_byte_fails_the_read() {
    let mut rounds = eight_rounds();
    begun_after(&mut rounds, &[]).unwrap();
    let error = begun_after(&mut rounds, &[(3, 8 * MIB - 1)]).unwrap_err();
    assert_eq!(error.status, sheaf_core::Status::Corrupt);
}
