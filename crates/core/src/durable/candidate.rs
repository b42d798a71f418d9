//! The manifests that are to be committed, and how they change when parts are lost.
//!
//! A segment with a lost part is replaced by a rebuilt copy. If parity is not enough for that, the
//! first of these that applies is done:
//!
//! 1. If this save wrote the segment, its cell is saved again from the ranks' buffers.
//! 2. If the segment is itself a copy that was lost before its sync, its source gets its place back.
//! 3. A repair leaves a segment that it did not write as it is, so that it can repair the others.
//! 4. Otherwise the round fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::band::{Band, Member, layer_of};
use crate::fingerprint::Fingerprint;
use crate::image::{LostParts, Manifest, Part, Root, Segment, any_lost, distinct_parts};
use crate::message::aggregator::{Done, Task, TaskResult};
use crate::{AttemptId, ByteRange, ObjectId, SheafError, Status, invariant};

/// Where the manifests come from, which decides what is done if a segment cannot be rebuilt.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Origin {
    /// There is one manifest, of a new checkpoint. These cells wrote its top layer, and can be saved
    /// again. There are none if no rank still has the bytes.
    Save(Vec<SavedCell>),
    /// The manifests are those of committed checkpoints, which must get no worse than they were.
    Repair,
}

/// The bytes of the file that one save task writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SavedCell {
    /// The range that they lie in.
    pub range: ByteRange,
    /// If they are the bytes of one node, the fingerprint of all that node's pieces.
    pub owner: Option<Fingerprint>,
}

impl SavedCell {
    /// What the task adds to an image, once it is `done`. The cells of one band share its range.
    pub fn bands(self, done: Done) -> impl Iterator<Item = Band> {
        let Self { range, owner } = self;
        done.segments.into_iter().map(move |segment| match owner {
            Some(_) => Band::new(vec![range], vec![Member { segment, owner }]),
            None => Band::whole(segment),
        })
    }

    fn has_written(&self, member: &Member) -> bool {
        self.owner == member.owner && self.range.intersect(member.segment.hull).is_some()
    }
}

/// What an event came to, for the report and the log.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// How many segments were replaced by rebuilt copies.
    pub rebuilt: u32,
    /// The segments that a repair has left as they were, and why each could not be rebuilt.
    pub left_degraded: Vec<(ObjectId, SheafError)>,
}

/// What is left to do after the results of rebuild tasks have been applied.
#[derive(Default)]
pub struct AfterRebuild {
    pub notes: Notes,
    pub to_redo: BTreeSet<SavedCell>,
    /// Why some segment can be neither rebuilt nor done without.
    pub error: Option<SheafError>,
}

/// The segment that takes the place of `old`, whose rebuild is `done`.
///
/// # Errors
///
/// If it does not hold the same bytes, which breaks an invariant.
pub fn copy_of(old: &Segment, done: &Done) -> Result<Arc<Segment>, SheafError> {
    let is_copy = |new: &Segment| (new.hull, new.bytes) == (old.hull, old.bytes);
    invariant!(
        matches!(&done.segments[..], [new] if is_copy(new)),
        "a rebuilt segment holds the same bytes"
    );
    Ok(done.segments[0].clone())
}

/// Segments, each by the name of the one whose place it takes.
type Replacements = BTreeMap<ObjectId, Arc<Segment>>;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Candidate {
    attempt: AttemptId,
    manifests: Vec<Manifest>,
    origin: Origin,
    /// The parts of the segments that a repair has left as they were. They need no confirming.
    excused: BTreeSet<Part>,
    /// For each rebuilt copy of an inherited segment, the segment that it was made from.
    sources: Replacements,
}

impl Candidate {
    pub fn new(attempt: AttemptId, manifests: Vec<Manifest>, origin: Origin) -> Self {
        Self { attempt, manifests, origin, excused: BTreeSet::new(), sources: BTreeMap::new() }
    }

    pub fn manifests(&self) -> &[Manifest] {
        &self.manifests
    }

    pub fn is_repair(&self) -> bool {
        self.origin == Origin::Repair
    }

    /// The parts that must be confirmed, if the manifests are stored at `roots`.
    pub fn parts<'a>(&'a self, roots: &'a [Root]) -> Vec<&'a Part> {
        let mut parts = distinct_parts(&self.manifests, roots);
        parts.retain(|part| !self.excused.contains(part));
        parts
    }

    pub fn check_excused_parts(&self) -> Result<(), SheafError> {
        let is_new = |part: &Part| part.object.attempt == self.attempt;
        invariant!(self.is_repair() || self.excused.is_empty(), "a save confirms every part");
        invariant!(!self.excused.iter().any(is_new), "a repair confirms every part that it wrote");
        Ok(())
    }

    /// The segments that have a `lost` part, each once and in order.
    pub fn degraded(&self, lost: &LostParts) -> Vec<Arc<Segment>> {
        let segments: BTreeMap<_, _> = self.manifests.iter().flat_map(Manifest::segments).collect();
        segments.into_values().filter(|segment| any_lost(&segment.parts, lost)).collect()
    }

    pub fn rebuild_tasks(&self, lost: &LostParts) -> Vec<Task> {
        let task = |segment: Arc<Segment>| {
            let parts = segment.parts.iter().map(|part| (part.server, part.object));
            let lost = parts.filter(|part| lost.contains(part)).collect();
            Task::Rebuild(segment, lost, None)
        };
        self.degraded(lost).into_iter().map(task).collect()
    }

    /// Applies the `results` of the [`Self::rebuild_tasks`] for `lost`.
    pub fn apply_rebuilds(
        &mut self,
        lost: &LostParts,
        results: Vec<TaskResult>,
    ) -> Result<AfterRebuild, SheafError> {
        let degraded = self.degraded(lost);
        invariant!(results.len() == degraded.len(), "every rebuild has a result");
        let (mut replacements, mut after) = (Replacements::new(), AfterRebuild::default());
        for (old, result) in degraded.into_iter().zip(results) {
            let replacement = match result {
                Ok(done) => {
                    after.notes.rebuilt += 1;
                    Some(self.accept_copy(&old, done)?)
                }
                Err(error) => self.fall_back(&old, error, &mut after),
            };
            replacements.extend(replacement.map(|new| (old.id, new)));
        }
        self.manifests.iter_mut().for_each(|manifest| manifest.replace(&replacements));
        Ok(after)
    }

    fn accept_copy(&mut self, old: &Arc<Segment>, done: Done) -> Result<Arc<Segment>, SheafError> {
        let new = copy_of(old, &done)?;
        // What this attempt has saved it can save again, so that is not worth remembering.
        if old.id.attempt != self.attempt || self.sources.contains_key(&old.id) {
            self.sources.insert(new.id, old.clone());
        }
        Ok(new)
    }

    /// Deals with a `segment` that could not be rebuilt. Gives what takes its place now, if any does.
    fn fall_back(
        &mut self,
        segment: &Segment,
        error: SheafError,
        after: &mut AfterRebuild,
    ) -> Option<Arc<Segment>> {
        let is_old = segment.parts.iter().all(|part| part.object.attempt != self.attempt);
        if let Some(cell) = self.cell_that_wrote(segment) {
            after.to_redo.insert(cell);
        } else if error.status == Status::Corrupt && self.sources.contains_key(&segment.id) {
            return self.sources.remove(&segment.id);
        } else if is_old && self.is_repair() {
            self.excused.extend(&segment.parts);
            after.notes.left_degraded.push((segment.id, error));
        } else if after.error.as_ref().is_none_or(|worst| worst.status <= error.status) {
            // The worst error counts: waiting for servers is of no use if a segment is corrupt.
            after.error = Some(error);
        }
        None
    }

    pub fn cell_that_wrote(&self, segment: &Segment) -> Option<SavedCell> {
        let Origin::Save(cells) = &self.origin else { return None };
        let top = self.manifests.first()?.layers.first()?;
        let member = top.iter().flat_map(Band::members).find(|it| it.segment.id == segment.id)?;
        cells.iter().copied().find(|cell| cell.has_written(member))
    }

    /// Replaces all that each of the `cells` wrote before with what it has written now.
    pub fn apply_redone(
        &mut self,
        cells: &BTreeSet<SavedCell>,
        results: Vec<Done>,
    ) -> Result<(), SheafError> {
        invariant!(results.len() == cells.len(), "every cell is saved again");
        let top = self.manifests.first_mut().and_then(|manifest| manifest.layers.first_mut());
        let Some(top) = top else { return Ok(()) };
        let stays = |member: &Member| !cells.iter().any(|cell| cell.has_written(member));
        let kept = top.iter().filter_map(|band| band.select(stays));
        let redone = cells.iter().zip(results).flat_map(|(cell, done)| cell.bands(done));
        *top = layer_of(kept.chain(redone));
        Ok(())
    }
}
