//! Which tasks of a [scattered](sheaf_core::scatter) restart may begin, as others end.
//!
//! - The clearing is done before any round begins.
//! - Within a round, a pass begins when the one before is done. It is probed, surveyed and then read.
//! - The first round is surveyed alone, so that reading begins soon. The others are surveyed beside the reads.
//! - No round begins while the one [`LIVE_ROUNDS`] before it is unfinished. So keepers have room for all the
//!   pages that are asked about.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sheaf_core::band::Band;
use sheaf_core::fills::Fill;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Done, Task};
use sheaf_core::message::post::{Clearing, MAX_CLEARING_FILLS, Pass};
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::scatter::{LIVE_ROUNDS, Painting, Placed, Portion, ScatterPlan};
use sheaf_core::{ByteRange, NodeId, SheafError};

use super::Moves;
use crate::task::PlannedTask;

/// An aggregator, and its node if that is one of the job's.
pub type Reader = (usize, Option<NodeId>);

/// The tasks of a scattered restart. They are numbered from 0, in the order in which they are given out.
pub struct Rounds {
    /// How many bytes the ranks get from them.
    pub bytes: u64,
    /// Any node may want bytes of a segment, keep one of its pages, or relay for it.
    nodes: NodeSet,
    /// The number of the clearing's pass. In each round, the passes have the numbers that follow.
    first_pass: u32,
    /// The fills of the clearing, until that has begun.
    clearing: Vec<Fill>,
    /// The passes of the rounds that have not begun.
    waiting: VecDeque<Painting>,
    /// By their numbers. The clearing has none.
    live: BTreeMap<Option<usize>, Round>,
    /// The round of each task.
    of_task: Vec<Option<usize>>,
    has_begun_to_read: bool,
    /// Whether some probes have shown that surveys pay. Later passes then do without probes.
    do_surveys_pay: bool,
}

#[derive(Default)]
struct Round {
    /// The passes that are not done.
    paintings: VecDeque<Painting>,
    /// How many have been given tasks that read.
    passes: u32,
    stage: Stage,
    /// How many tasks of this stage are not done.
    unfinished: usize,
    found: Vec<Portion>,
    moved: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unbegun,
    Probing,
    Surveying,
    Moving(Moves),
}

impl Rounds {
    /// Those of a `plan` for so many `nodes`. No pass of the call may have had a number from `first_pass` on.
    pub fn of(plan: ScatterPlan, nodes: usize, first_pass: u32) -> Self {
        let mut all = NodeSet::default();
        (0..nodes as u32).for_each(|node| all.merge(&NodeSet::of(NodeId(node))));
        Self {
            bytes: plan.bytes,
            nodes: all,
            first_pass,
            clearing: plan.clearing,
            waiting: plan.paintings.into(),
            live: BTreeMap::new(),
            of_task: Vec::new(),
            has_begun_to_read: false,
            do_surveys_pay: false,
        }
    }

    /// Takes what a task has `done`, and says whether [`Self::next_tasks`] may now have more.
    pub fn finished(&mut self, task: usize, done: &mut Done) -> bool {
        let round = self.live.get_mut(&self.of_task[task]).expect("a round outlasts its tasks");
        round.found.append(&mut done.portions);
        round.moved = round.moved.saturating_add(done.bytes);
        round.unfinished -= 1;
        round.unfinished == 0
    }

    /// The tasks that may begin now, each with its round. The `readers` are the aggregators that are up.
    ///
    /// # Errors
    /// If a pass has ended in which the ranks have got more or fewer bytes than they must.
    pub fn next_tasks(
        &mut self,
        readers: &[Reader],
    ) -> Result<Vec<(usize, PlannedTask)>, SheafError> {
        let mut tasks = Vec::new();
        while let Some(number) = self.round_without_tasks() {
            let mut round = self.live.remove(&number).unwrap_or_default();
            let Some(more) = self.next_stage(&mut round, readers)? else { continue };
            round.unfinished = more.len();
            self.live.insert(number, round);
            self.of_task.extend(std::iter::repeat_n(number, more.len()));
            tasks.extend(more.into_iter().map(|task| (number.unwrap_or(0), task)));
        }
        Ok(tasks)
    }

    /// A round that has no unfinished task, which may be one that begins now.
    fn round_without_tasks(&mut self) -> Option<Option<usize>> {
        if !self.clearing.is_empty() {
            return Some(None);
        }
        if let Some((number, _)) = self.live.iter().find(|(_, round)| round.unfinished == 0) {
            return Some(*number);
        }
        let next = self.waiting.front()?.round;
        let has_room = |oldest: usize| self.has_begun_to_read && next < oldest + LIVE_ROUNDS;
        if self.live.keys().next().is_some_and(|oldest| !oldest.is_some_and(has_room)) {
            return None;
        }
        let passes = self.waiting.partition_point(|painting| painting.round == next);
        let paintings = self.waiting.drain(..passes).collect();
        self.live.insert(Some(next), Round { paintings, ..Round::default() });
        Some(Some(next))
    }

    /// Moves `round` on, and gives the tasks of its new stage, unless it has ended.
    fn next_stage(
        &mut self,
        round: &mut Round,
        readers: &[Reader],
    ) -> Result<Option<Vec<PlannedTask>>, SheafError> {
        if !self.clearing.is_empty() {
            round.stage = Stage::Moving(Moves::Exactly(self.bytes));
            let fills = std::mem::take(&mut self.clearing);
            return Ok(Some(fills.chunks(MAX_CLEARING_FILLS).map(|it| self.clear(it)).collect()));
        }
        if let Stage::Moving(moves) = round.stage {
            moves.check(std::mem::take(&mut round.moved), self.bytes)?;
            round.paintings.pop_front();
            round.stage = Stage::Unbegun;
        }
        let Some(painting) = round.paintings.front() else { return Ok(None) };
        // Aggregators that are on no node of the job have no use for a survey.
        let is_surveyed = readers.iter().any(|(_, home)| home.is_some());
        let tasks;
        (round.stage, tasks) = match round.stage {
            Stage::Unbegun if is_surveyed && !self.do_surveys_pay => {
                (Stage::Probing, self.surveys(painting, painting.probes()))
            }
            Stage::Unbegun | Stage::Probing if is_surveyed => {
                let rest = painting.surveys(round.found.iter());
                self.do_surveys_pay |= !rest.is_empty();
                (Stage::Surveying, self.surveys(painting, rest))
            }
            _ => {
                let number = self.first_pass + 1 + round.passes;
                let found = std::mem::take(&mut round.found);
                let moves = painting.bytes.map_or(Moves::Some, Moves::Exactly);
                let tasks = self.scatter(painting, number, &found, readers);
                // Each number must use up an epoch, so that those of a read that runs again are higher.
                round.passes += u32::from(!tasks.is_empty());
                self.has_begun_to_read = true;
                (Stage::Moving(moves), tasks)
            }
        };
        Ok(Some(tasks))
    }

    fn clear(&self, fills: &[Fill]) -> PlannedTask {
        let pass = Pass { number: self.first_pass, range: ByteRange::ALL };
        let clearing = Arc::new(Clearing { pass, fills: fills.to_vec() });
        planned(Task::Clear(self.cell_of(Manifest::default()), clearing))
    }

    fn surveys(&self, painting: &Painting, bands: Vec<Band>) -> Vec<PlannedTask> {
        let survey = |band| {
            let cell = self.cell_of(Manifest::of([vec![band]]));
            let pages = painting.pages.meeting(cell.range);
            planned(Task::Survey(cell, painting.grain(), pages))
        };
        bands.into_iter().map(survey).collect()
    }

    /// The tasks that read `painting` in the pass with this `number`, given what its surveys have `found`.
    fn scatter(
        &self,
        painting: &Painting,
        number: u32,
        found: &[Portion],
        readers: &[Reader],
    ) -> Vec<PlannedTask> {
        let pass = Pass { number, range: painting.pages.hull() };
        let homes = Vec::from_iter(readers.iter().map(|(_, home)| *home));
        let scatter = |Placed { reader, image, bytes, taker }| {
            let cell = self.cell_of(image);
            let pages = painting.pages.meeting(cell.range);
            let top = Vec::from_iter(taker.map(|node| (node, bytes)));
            let stats = CellStats { bytes, top, ..CellStats::default() };
            let first_in_line = Some(readers[reader].0);
            PlannedTask { stats, first_in_line, ..planned(Task::Scatter(cell, pass, pages)) }
        };
        painting.place(found.iter(), &homes).into_iter().map(scatter).collect()
    }

    fn cell_of(&self, image: Manifest) -> Cell {
        let range =
            image.bands().map(Band::hull).reduce(ByteRange::cover).unwrap_or(ByteRange::ALL);
        Cell { range, nodes: self.nodes.clone(), image, in_strands: false }
    }
}

#[cfg(test)]
impl Rounds {
    /// All the tasks, if each finds nothing and no count is checked.
    pub fn all_tasks(mut self, readers: &[Reader]) -> Vec<PlannedTask> {
        self.waiting.iter_mut().for_each(|painting| painting.bytes = None);
        self.bytes = 0;
        let mut all = Vec::new();
        loop {
            let more = self.next_tasks(readers).unwrap();
            if more.is_empty() {
                return all;
            }
            for (_, task) in more {
                self.finished(all.len(), &mut Done::default());
                all.push(task);
            }
        }
    }
}

fn planned(task: Task) -> PlannedTask {
    PlannedTask {
        task: Arc::new(task),
        stats: CellStats::default(),
        owner: None,
        first_in_line: None,
    }
}
