//! Several ranks apply the rules in a random order, and must agree with one image in memory.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::{ByteRange, Piece};

const RANKS: usize = 3;
const SIZE: u64 = 48;

/// Offsets with their bytes. Where they overlap, the later one counts.
type Writes = Vec<(u64, Vec<u8>)>;

fn listed(pending: &PendingWrites<Vec<u8>>) -> Writes {
    pending.writes().map(|(offset, bytes)| (offset, bytes.to_vec())).collect()
}

fn paint(image: &mut [u8], writes: &Writes) {
    for (offset, bytes) in writes {
        image[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
    }
}

#[derive(Default)]
struct Rank {
    buffer: PendingWrites<Vec<u8>>,
    overlay: Overlay<Vec<u8>>,
    /// Those that it has yet to publish.
    segments: Vec<Writes>,
}

impl Rank {
    fn flush(&mut self) {
        let segment = listed(&std::mem::take(&mut self.buffer));
        self.segments.extend((!segment.is_empty()).then_some(segment));
    }

    fn has_segments(&self) -> bool {
        !self.segments.is_empty()
    }
}

struct Open {
    ranks: [Rank; RANKS],
    draft: Vec<u8>,
    stored_generation: u64,
    expected: Vec<u8>,
    stamp: u8,
    /// The rank that may write independently without publishing first, if only one may.
    turn: Option<usize>,
}

impl Open {
    fn new() -> Self {
        Self {
            ranks: Default::default(),
            draft: vec![0; SIZE as usize],
            stored_generation: 0,
            expected: vec![0; SIZE as usize],
            stamp: 0,
            turn: None,
        }
    }

    fn buffer(&mut self, rank: usize, range: ByteRange) {
        self.stamp += 1;
        self.expected[range.indices()].fill(self.stamp);
        if !range.is_empty() {
            let piece = Piece { offset: range.start, length: range.len() };
            self.ranks[rank].buffer.add(piece).fill(self.stamp);
        }
    }

    /// Has `rank` add its overlay and `segments` to the draft.
    fn revise(&mut self, rank: usize, segments: &[Writes]) {
        let overlay = &mut self.ranks[rank].overlay;
        if let Some(new) = overlay.unstored_generation().filter(|it| *it > self.stored_generation) {
            paint(&mut self.draft, &listed(overlay.writes()));
            self.stored_generation = new;
        }
        overlay.note_stored(self.stored_generation);
        segments.iter().for_each(|segment| paint(&mut self.draft, segment));
    }

    fn publish_alone(&mut self, index: usize) {
        self.ranks[index].flush();
        let segments = std::mem::take(&mut self.ranks[index].segments);
        self.revise(index, &segments);
    }

    fn publish_all(&mut self, fits_overlay: bool) {
        for rank in &mut self.ranks {
            rank.overlay.note_stored(self.stored_generation);
            if rank.has_segments() || !fits_overlay {
                rank.flush();
            }
        }
        let take = |rank: &mut Rank| listed(&std::mem::take(&mut rank.buffer));
        let small: Writes = self.ranks.iter_mut().flat_map(take).collect();
        let has_segments = self.ranks.iter().any(Rank::has_segments);
        let mut segments = Vec::new();
        for rank in &mut self.ranks {
            rank.overlay.add(small.clone());
            segments.append(&mut rank.segments);
        }
        if has_segments {
            self.revise(0, &segments);
        }
        self.turn = None;
        for rank in &mut self.ranks {
            rank.overlay.note_stored(self.stored_generation);
            let mut seen = self.draft.clone();
            let copy = |at: u64, bytes: &[u8]| paint(&mut seen, &vec![(at, bytes.to_vec())]);
            rank.overlay.writes().visit(ByteRange::new(0, SIZE), copy);
            assert_eq!(seen, self.expected);
        }
    }

    fn write_together(&mut self, parts: [ByteRange; RANKS]) {
        self.publish_all(self.stamp.is_multiple_of(2));
        for (rank, part) in parts.into_iter().enumerate() {
            self.buffer(rank, part);
        }
        self.publish_all(self.stamp.is_multiple_of(2));
    }

    fn write_alone(&mut self, index: usize, range: ByteRange) {
        // MPI orders two ranks' independent writes only if both sync in between.
        if let Some(previous) = self.turn.replace(index).filter(|previous| *previous != index) {
            self.publish_alone(previous);
            self.publish_alone(index);
        }
        self.buffer(index, range);
    }
}

#[derive(Debug, Clone)]
enum Step {
    WriteTogether([ByteRange; RANKS]),
    WriteAlone(usize, ByteRange),
    Flush(usize),
    PublishAlone(usize),
    PublishAll { fits_overlay: bool },
}

fn steps() -> impl Strategy<Value = Step> {
    let parts = (any::<[u8; 2 * RANKS]>(), 0..RANKS).prop_map(|(cuts, first)| {
        let mut cuts = cuts.map(|cut| u64::from(cut) % SIZE);
        cuts.sort_unstable();
        let mut parts: [_; RANKS] =
            std::array::from_fn(|rank| ByteRange::new(cuts[2 * rank], cuts[2 * rank + 1]));
        parts.rotate_left(first);
        parts
    });
    let range = (0..SIZE - 12, 1..12u64).prop_map(|(start, length)| ByteRange::at(start, length));
    prop_oneof![
        2 => parts.prop_map(Step::WriteTogether),
        4 => (0..RANKS, range).prop_map(|(rank, range)| Step::WriteAlone(rank, range)),
        1 => (0..RANKS).prop_map(Step::Flush),
        2 => (0..RANKS).prop_map(Step::PublishAlone),
        1 => any::<bool>().prop_map(|fits_overlay| Step::PublishAll { fits_overlay }),
    ]
}

/// A handle of the test of closes, with the number of the last change made through it.
struct TestHandle {
    id: HandleId,
    is_whole: bool,
    last_change: usize,
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn ranks_that_have_published_together_see_every_write_in_order(steps in vec(steps(), 0..40)) {
        let mut open = Open::new();
        for step in steps {
            match step {
                Step::WriteTogether(parts) => open.write_together(parts),
                Step::WriteAlone(rank, range) => open.write_alone(rank, range),
                Step::Flush(rank) => open.ranks[rank].flush(),
                Step::PublishAlone(rank) => open.publish_alone(rank),
                Step::PublishAll { fits_overlay } => open.publish_all(fits_overlay),
            }
        }
        open.publish_all(false);
    }

    #[test]
    fn a_close_commits_its_handles_changes_or_hands_them_to_one_that_does(
        steps in vec((0..4u8, any::<prop::sample::Index>(), any::<bool>()), 0..40),
    ) {
        let mut ranks = 4;
        let mut handles = Handles::new(ranks);
        let mut open = vec![TestHandle { id: handles.add(ranks), is_whole: true, last_change: 0 }];
        let mut changes = 0;
        let mut committed = 0;
        let mut handed_over = 0;
        for (kind, index, choice) in steps {
            let index = index.index(open.len());
            if kind == 0 {
                let size = if choice { ranks } else { 1 };
                let id = handles.add(size);
                open.push(TestHandle { id, is_whole: size == ranks, last_change: 0 });
            } else if kind == 1 {
                changes += 1;
                open[index].last_change = changes;
                handles.note_change(open[index].id);
            } else {
                let closed = open.remove(index);
                let vote = handles.vote(closed.id, choice);
                prop_assert_eq!(vote.keeps_open, open.iter().any(|other| other.is_whole));
                prop_assert!(!(choice && vote.keeps_open && vote.commits()));
                if vote.commits() {
                    committed = changes;
                    handles.note_commit(closed.id);
                }
                handles.remove(closed.id);
                if !vote.keeps_open {
                    prop_assert_eq!(committed, changes);
                    ranks = 1;
                    open.iter_mut().for_each(|left| left.is_whole = true);
                } else if choice {
                    handed_over = handed_over.max(closed.last_change);
                } else {
                    prop_assert!(committed >= closed.last_change);
                    prop_assert!(committed >= handed_over || !closed.is_whole);
                }
            }
            if open.is_empty() {
                break;
            }
        }
    }
}

#[test]
fn a_handle_that_has_changed_nothing_does_not_commit_anothers_half_written_file() {
    let mut handles = Handles::new(4);
    let writer = handles.add(4);
    let idle = [handles.add(4), handles.add(1)];
    handles.note_change(writer);
    assert!(idle.iter().all(|id| !handles.vote(*id, false).commits()));
}
