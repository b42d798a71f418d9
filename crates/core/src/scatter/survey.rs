//! Finding out, from a few bytes of each, which nodes want most of the portions of a segment.
//!
//! What a survey finds only chooses readers, and the sizes of their tasks. No byte depends on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Pages;
use crate::band::Band;
use crate::codec::{checked, scramble};
use crate::extents::Extents;
use crate::image::Entry;
use crate::message::post::{MAX_REPLY_PIECES, Offer, Wanted};
use crate::plan::CellStats;
use crate::{ByteRange, NodeId, ObjectId};

/// So many bytes stand for a portion. A node's share of it is then known to about a sixteenth.
const SAMPLES: u64 = 64;
/// The wants that an offer has room for, for each of its bytes. Ranks that overlap more are not counted.
const WANTS_PER_SAMPLE: usize = 4;
/// More than any segment has.
const MAX_PORTION: u64 = 1 << 41;

/// Consecutive entries of one segment, which one aggregator is to read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Portion {
    /// The segment.
    pub segment: ObjectId,
    /// Where its last entry ends. It starts where the portion before it ends.
    pub end: u64,
    /// About how many of its bytes are wanted, and by which nodes most. It lists no others.
    pub stats: CellStats,
}

checked! {
    /// Its counts can be added up.
    portion: Portion => portion.stats.cost() <= MAX_PORTION
}

/// The survey of one segment.
pub struct Survey {
    portions: Vec<Sampled>,
    /// The offsets of the bytes that stand for them, in order.
    samples: Vec<u64>,
}

#[derive(Default)]
struct Sampled {
    end: u64,
    /// For how many bytes each sample stands.
    weight: u64,
    /// How many samples anyone wants, and each node.
    wanted: u64,
    by_node: BTreeMap<NodeId, u64>,
}

impl Survey {
    /// The survey of those `entries` that count in `band`, in portions of `grain` bytes or more.
    pub fn of(entries: &[Entry], band: &Band, grain: u64) -> Self {
        let mut survey = Self { portions: Vec::new(), samples: Vec::new() };
        let counts = |extents: &&Extents| band.ranges_within(extents.hull()).next().is_some();
        let mut open = Vec::new();
        let mut bytes = 0;
        for extents in entries.iter().map(|entry| &entry.extents).filter(counts) {
            open.push(extents);
            bytes += extents.bytes();
            if bytes >= grain {
                survey.add(&std::mem::take(&mut open), std::mem::take(&mut bytes));
            }
        }
        survey.add(&open, bytes);
        survey.samples.retain(|at| band.ranges_within(ByteRange::at(*at, 1)).next().is_some());
        survey
    }

    /// Adds the portion of these `entries`, which have so many `bytes`.
    fn add(&mut self, entries: &[&Extents], bytes: u64) {
        let Some(end) = entries.last().map(|last| last.hull().end) else { return };
        let weight = bytes.div_ceil(SAMPLES);
        // Even steps could fall on the same rank in every row.
        let position_of = |number: u64| number * weight + scramble(end ^ number) % weight;
        let mut positions = (0..SAMPLES).map(position_of).peekable();
        let mut before = 0;
        for extents in entries {
            while let Some(position) = positions.next_if(|it| *it < before + extents.bytes()) {
                let offset = extents.unpack(ByteRange::at(position - before, 1)).start;
                if self.samples.last() < Some(&offset) {
                    self.samples.push(offset);
                }
            }
            before += extents.bytes();
        }
        self.portions.push(Sampled { end, weight, ..Sampled::default() });
    }

    /// The offers to make within `pages`, each with the number of its page.
    pub fn offers(&self, pages: &Pages) -> Vec<(u32, Offer)> {
        let mut offers = Vec::new();
        let mut rest = &self.samples[..];
        while let Some(&first) = rest.first() {
            let Some((number, page)) = pages.meeting(ByteRange::at(first, 1)).iter().next() else {
                rest = &rest[1..];
                continue;
            };
            let count = rest.partition_point(|offset| *offset < page.range.end);
            let (offered, later) =
                rest.split_at(count.min(MAX_REPLY_PIECES as usize / WANTS_PER_SAMPLE));
            let extents = offered.iter().map(|offset| ByteRange::at(*offset, 1)).collect();
            let limit = (offered.len() * WANTS_PER_SAMPLE) as u32;
            offers.push((number, Offer { page, extents, skip: 0, limit }));
            rest = later;
        }
        offers
    }

    /// Counts the answer to one of its offers.
    pub fn take(&mut self, wanted: &Wanted) {
        let mut last = None;
        for (range, (node, _)) in wanted.wants.iter() {
            let index = self.portions.partition_point(|portion| portion.end <= range.start);
            let Some(portion) = self.portions.get_mut(index) else { continue };
            portion.wanted += u64::from(last.replace(range) != Some(range));
            *portion.by_node.entry(node).or_default() += 1;
        }
    }

    /// What it has found, if this was the survey of `segment`.
    pub fn finish(self, segment: ObjectId) -> impl Iterator<Item = Portion> {
        self.portions.into_iter().map(move |Sampled { end, weight, wanted, by_node }| {
            let mut stats = CellStats::default();
            let top = by_node.into_iter().map(|(node, count)| (node, count.min(wanted) * weight));
            stats.merge(CellStats { bytes: wanted * weight, top: top.collect(), ..stats.clone() });
            Portion { segment, end, stats }
        })
    }
}
