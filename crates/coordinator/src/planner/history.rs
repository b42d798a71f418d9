//! Long series of small saves over images that many nodes gathered, with sizes but no bytes.

use std::sync::Arc;

use futures::FutureExt;
use sheaf_core::codec::{encode, scramble};
use sheaf_core::durable::SavedCell;
use sheaf_core::image::{Index, Part, Segment};
use sheaf_core::layers::stack;
use sheaf_core::message::aggregator::{Done, Task};
use sheaf_core::plan::gather;
use sheaf_core::testing::{KEY, cluster, segment};
use sheaf_core::{NodeId, ServerId};
use sheaf_format::Stored;
use sheaf_net::MAX_HEAD;

use super::LoadPlan;
use super::tests::Counted;
use super::*;

const MIB: u64 = 1 << 20;
/// The longest index that a manifest holds itself.
const INLINE_INDEX: [u8; 1152] = [0; _];

/// A job in which each node has one of these ranges.
struct Job(Vec<ByteRange>);

impl Counted for Job {
    fn count(&self, TakeCensus { cells, key }: TakeCensus) -> Census {
        let mut census = Census::default();
        for (node, range) in (0..).map(NodeId).zip(&self.0) {
            census.merge(Census::of(node, [[*range].into_iter()].into_iter(), &cells, MIB, key));
        }
        census
    }
}

impl Job {
    fn plan<T>(&self, plan: impl AsyncFnOnce(Planner<'_>, Sketch) -> T) -> T {
        let bytes = self.0.iter().map(|range| range.len()).sum();
        let sketch = Sketch::of(self.0.iter().copied(), bytes, MIB, 0);
        let cluster = cluster(10, 16);
        let planner = Planner { cluster: &cluster, tree: self, domains: Domains::Local, key: KEY };
        plan(planner, sketch).now_or_never().unwrap()
    }
}

#[derive(Default)]
struct File {
    size: u64,
    image: Manifest,
    segments: u32,
}

impl File {
    /// `nodes` have saved 9 MiB for each of their `segments`, `interleaved` of them to a band.
    fn gathered(nodes: u64, interleaved: u64, segments: u64) -> Self {
        let step = interleaved * 9 * MIB;
        let mut file = Self { size: nodes / interleaved * segments * step, ..Self::default() };
        let mut written = Vec::new();
        for node in 0..nodes {
            let range = ByteRange::at(node / interleaved * segments * step, segments * step);
            let owner = Some(KEY.fingerprint([ByteRange::at(node, 1)]));
            for number in 0..segments {
                let hull = ByteRange::at(range.start + number * step, step);
                written.extend(SavedCell { range, owner }.bands(file.write(hull, 9 * MIB)));
            }
        }
        file.image = stack(&Manifest::default(), &[], written.into_iter());
        file
    }

    /// One segment, which takes as much room in a manifest as one can.
    fn write(&mut self, hull: ByteRange, bytes: u64) -> Done {
        self.segments += 1;
        let plain = segment(self.segments, hull, bytes.min(hull.len()));
        let part = |server| Part { server: ServerId(server), ..Part::in_folder(plain.id, MIB) };
        let index = Index::Inline(INLINE_INDEX[..].into());
        let segment = Segment { index, parts: (0..10).map(part).collect(), ..*plain };
        Done { segments: vec![Arc::new(segment)], ..Done::default() }
    }

    /// Saves 3 MiB at a random place.
    fn update(&mut self, number: u64) {
        let update = ByteRange::at(scramble(number) % (self.size - 3 * MIB), 3 * MIB);
        let old = std::mem::take(&mut self.image);
        let plan = Job(vec![update])
            .plan(async |planner, sketch| planner.save(sketch, self.size, old, None).await);
        fit_in_frames(&plan.tasks);
        let mut written = Vec::new();
        for task in &plan.tasks {
            let Task::Save(cell) = &*task.task else { continue };
            let old = cell.image.bands().map(|band| band.hull());
            let Some(hull) = old.chain(cell.range.intersect(update)).reduce(ByteRange::cover)
            else {
                continue;
            };
            written.extend(task.cell().unwrap().bands(self.write(hull, task.stats.bytes)));
        }
        self.image = stack(&plan.old, &plan.compactions, written.into_iter());
    }

    /// The tasks of a read, which must fit in frames.
    fn read(&self, ranges: &[ByteRange]) -> Vec<PlannedTask> {
        let LoadPlan { mut tasks, rounds } = Job(ranges.to_vec()).plan(async |planner, sketch| {
            planner.load(sketch, self.size, self.image.clone(), 1).await
        });
        let readers = Vec::from_iter((0..16).map(|it| (it, Some(sheaf_core::NodeId(it as u32)))));
        tasks.extend(rounds.into_iter().flat_map(|rounds| rounds.all_tasks(&readers)));
        fit_in_frames(&tasks);
        tasks
    }

    /// Reads the first byte and the last MiB, and gives how much of the file the tasks span.
    fn read_both_ends(&self) -> u64 {
        let tasks = self.read(&[ByteRange::at(0, 1), ByteRange::at(self.size - MIB, MIB)]);
        let length = |task: &PlannedTask| match &*task.task {
            Task::Load(cell) => cell.range.len(),
            _ => unreachable!("a read only loads"),
        };
        tasks.iter().map(length).sum()
    }
}

#[track_caller]
fn fit_in_frames(tasks: &[PlannedTask]) {
    let longest = tasks.iter().map(|task| encode(&task.task).len()).max().unwrap();
    assert!(longest < MAX_HEAD * 3 / 4, "a task takes {longest} bytes");
}

#[test]
fn a_manifest_grows_with_what_has_changed_and_not_with_the_nodes() {
    let mut file = File::gathered(512, 512, 1);
    let first = file.image.stored_size() as u64;
    for number in 1..=1000 {
        file.update(number);
        if number % 20 == 0 {
            // A save writes a few segments, each of which takes 1.4 KB here.
            let size = file.image.stored_size() as u64;
            assert!(size <= first + number * 5000, "{size} bytes after {number} saves");
            assert!(file.read_both_ends() < file.size / 2);
        }
    }
    assert!(file.image.is_sound());
}

#[test]
fn every_task_fits_in_a_frame_however_many_segments_a_band_has() {
    let mut file = File::gathered(6 * 1024, 1024, 8);
    for number in 1..=5 {
        assert!(file.read_both_ends() < file.size / 8);
        file.update(number);
    }
    let whole = file.read(&[ByteRange::at(0, file.size)]);
    assert!(whole.iter().map(|task| task.stats.bytes).sum::<u64>() >= file.size);
}

#[test]
fn tasks_that_were_joined_are_divided_again_and_still_cover_their_range() {
    let file = File::gathered(1024, 1024, 8);
    let range = ByteRange::at(0, file.size);
    let stats = CellStats { bytes: file.size, ..CellStats::default() };
    let tasks = PlannedTask::for_range(Task::Save, range, stats, file.image.without_parts());
    let tasks = tasks.divided(&cluster(10, 16));
    fit_in_frames(&tasks);
    let next = |end, task: &PlannedTask| {
        let range = task.cell()?.range;
        (range.start == end).then_some(range.end)
    };
    assert_eq!(tasks.iter().try_fold(0, next), Some(range.end));
}

#[test]
fn a_task_for_a_range_of_the_widest_band_fits_in_a_frame() {
    let file = File::gathered(4096 + 1024, 4096 + 1024, 2);
    let range = ByteRange::at(0, file.size);
    let image = file.image.without_parts();
    let task = PlannedTask::for_range(Task::Load, range, CellStats::default(), image);
    for part in task.divided(&cluster(10, 16)) {
        // The rest is for 1,024 segments that start within the range.
        assert!(encode(&part.task).len() < MAX_HEAD * 5 / 6);
    }
}

#[test]
fn the_parts_of_a_read_of_one_nodes_corner_of_a_band_each_cost_their_own_bytes() {
    let file = File::gathered(1, 1, 4096);
    let bytes = file.size;
    let stats = CellStats { bytes, ..CellStats::default() };
    let owner = KEY.fingerprint([ByteRange::at(0, 1)]);
    let cell = gather::NodeCell { range: ByteRange::at(0, 3 * bytes), owner, stats };
    let task = PlannedTask::for_node(Task::Load, cell, file.image.without_parts());
    let parts = task.divided(&cluster(10, 16));
    assert_eq!(parts.len(), 4);
    for part in parts {
        let Task::Load(cell) = &*part.task else { unreachable!("a read only loads") };
        assert_eq!(part.stats.bytes, cell.range.end.min(bytes) - cell.range.start);
    }
}
