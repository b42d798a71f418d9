//! Turning what other nodes want of one window into letters, a message's worth at a time.

use super::{Dab, Marks};
use crate::ByteRange;
use crate::message::post::{Content, Letter, MAX_LETTERS, MAX_MESSAGE_PIECES, Paint, Pass};

/// Letters that have no more bulk together than one message may.
#[derive(Default)]
pub struct Batch {
    /// Each with the spans of the window that are its bulk.
    pub letters: Vec<(Letter, Vec<ByteRange>)>,
    /// How many bytes those are.
    pub bulk: u64,
    pieces: usize,
}

/// The batches for some dabs, of which those of each node come together.
pub struct Batches<'a> {
    /// The dabs that are in no batch yet.
    pub dabs: &'a mut [Dab],
    /// The pass that they are of.
    pub pass: Pass,
    /// The most bulk in one message.
    pub most_bulk: u64,
}

impl Batches<'_> {
    /// Adds a letter to the next node. Bytes that consecutive dabs share are in it once.
    fn add_letter(&mut self, batch: &mut Batch) {
        let to = self.dabs[0].node;
        let mut marks = Marks::default();
        let mut spans = Vec::<ByteRange>::new();
        let mut length = 0;
        while batch.bulk + length < self.most_bulk
            && batch.pieces + marks.count() < MAX_MESSAGE_PIECES
            && let Some(next) = self.dabs.first_mut().filter(|dab| dab.node == to)
        {
            let dab = next.split_to(self.most_bulk - batch.bulk - length);
            if next.length == 0 {
                self.dabs.split_off_first_mut();
            }
            let span = dab.span();
            let goes_on = |last: &ByteRange| (last.start..=last.end).contains(&span.start);
            let mut last = spans.pop_if(|it| goes_on(it)).unwrap_or(ByteRange::at(span.start, 0));
            marks.push(dab.range(), (dab.rank, (length - (last.end - span.start)) as u32));
            length += span.end.saturating_sub(last.end);
            last.end = last.end.max(span.end);
            spans.push(last);
        }
        batch.bulk += length;
        batch.pieces += marks.count();
        let paint = Paint { pass: self.pass, length: length as u32, marks };
        batch.letters.push((Letter { to, content: Content::Paint(paint) }, spans));
    }

    /// Whether the next node's dabs had better begin a batch than be cut to fit in this one.
    fn would_be_cut(&self, batch: &Batch) -> bool {
        let own = self.dabs.iter().take_while(|dab| dab.node == self.dabs[0].node);
        let mut sums = own.scan(batch.bulk, |sum, dab| {
            *sum += u64::from(dab.length);
            Some(*sum)
        });
        batch.bulk > 0 && sums.any(|sum| sum > self.most_bulk)
    }
}

impl Iterator for Batches<'_> {
    type Item = Batch;

    fn next(&mut self) -> Option<Batch> {
        let mut batch = Batch::default();
        while !self.dabs.is_empty()
            && batch.letters.len() < MAX_LETTERS
            && batch.pieces < MAX_MESSAGE_PIECES
            && !self.would_be_cut(&batch)
        {
            self.add_letter(&mut batch);
        }
        (!batch.letters.is_empty()).then_some(batch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{NodeId, Rank};

    proptest! {
        #[test]
        fn every_rank_finds_each_of_its_bytes_in_a_letter_that_fits(
            wanted in prop::collection::vec((0..3u32, 0..200u32, 1..80u32), 0..30),
            most_bulk in 1..300u64,
        ) {
            let dab = |(rank, (node, position, length)): (u32, (u32, u32, u32))| {
                let offset = u64::from(position) + 1000;
                Dab { node: NodeId(node), position, rank: Rank(rank), length, offset }
            };
            let mut dabs = Vec::from_iter((0..).zip(wanted).map(dab));
            dabs.sort_by_key(|dab| dab.node);
            let bytes_of = |dab: &Dab| {
                let Dab { node, rank, offset, .. } = *dab;
                (offset..dab.range().end).map(move |offset| (node, rank, offset, offset - 1000))
            };
            let expected = Vec::from_iter(dabs.iter().flat_map(bytes_of));

            let mut found = Vec::new();
            for batch in (Batches { dabs: &mut dabs, pass: Pass { number: 0, range: ByteRange::ALL }, most_bulk }) {
                prop_assert!(batch.bulk <= most_bulk);
                for (Letter { to, content }, spans) in batch.letters {
                    let bulk = Vec::from_iter(spans.iter().flat_map(|span| span.start..span.end));
                    prop_assert_eq!(bulk.len() as u64, content.bulk());
                    let Content::Paint(paint) = content else { panic!("{content:?}") };
                    for (range, (rank, position)) in paint.marks.iter() {
                        let bytes = (range.start..range.end).zip(&bulk[position as usize..]);
                        found.extend(bytes.map(|(offset, stored)| (to, rank, offset, *stored)));
                    }
                }
            }
            prop_assert_eq!(found, expected);
        }
    }
}
