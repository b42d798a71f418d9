//! Bands: the segments that share a range of the file, and what later saves have left of that range.
//!
//! A band's list of members exists once, in memory, in a message and in a stored manifest. Cutting
//! a band changes only its ranges, so a small save costs the same however many nodes wrote the band.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ByteRange;
use crate::codec::Malformed;
use crate::fingerprint::Fingerprint;
use crate::image::Segment;
use crate::range::scale;

/// One segment of a band.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The segment.
    pub segment: Arc<Segment>,
    /// If the segment has the bytes of one node, the fingerprint of all that the node saved.
    pub owner: Option<Fingerprint>,
}

/// Segments of which no two have the same byte, and the ranges in which they still count.
///
/// A gathered band has the interleaved bytes of several nodes. Any other has one segment.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Band {
    /// Sorted and disjoint.
    ranges: Vec<ByteRange>,
    /// Shared by every cut of the band. So some may lie outside `ranges`, and those are not part
    /// of this cut: they are not read, sent, stored or kept from being reclaimed.
    members: Arc<[Member]>,
}

impl Band {
    /// `members`, which count within `ranges`. Nothing is checked.
    pub fn new(ranges: Vec<ByteRange>, members: Vec<Member>) -> Self {
        Self { ranges, members: members.into() }
    }

    /// As [`Self::new`], for a band that was received or read.
    pub fn decoded(ranges: Vec<ByteRange>, members: Vec<Member>) -> Result<Self, Malformed> {
        let band = Self::new(ranges, members);
        let is_right = band.is_sound() && band.members().count() == band.members.len();
        is_right.then_some(band).ok_or(Malformed("band"))
    }

    /// All of one segment.
    pub fn whole(segment: Arc<Segment>) -> Self {
        Self::new(vec![segment.hull], vec![Member { segment, owner: None }])
    }

    /// Whether its ranges are in order, and it is either gathered or a part of one segment.
    pub fn is_sound(&self) -> bool {
        let has_a_shape = match &self.members[..] {
            [Member { segment, owner: None }] => segment.hull.contains(self.hull()),
            members => members.iter().all(|member| member.owner.is_some()),
        };
        self.ranges.iter().all(|range| !range.is_empty())
            && self.ranges.is_sorted_by(|a, b| a.end <= b.start)
            && self.members().next().is_some()
            && has_a_shape
    }

    /// The ranges in which it counts, in order.
    pub fn ranges(&self) -> &[ByteRange] {
        &self.ranges
    }

    /// Those of its ranges that meet `within`, cut to it.
    pub fn ranges_within(&self, within: ByteRange) -> impl Iterator<Item = ByteRange> + Clone + '_ {
        let first = self.ranges.partition_point(|range| range.end <= within.start);
        self.ranges[first..].iter().map_while(move |range| range.intersect(within))
    }

    /// From the start of its first range to the end of its last.
    pub fn hull(&self) -> ByteRange {
        match (self.ranges.first(), self.ranges.last()) {
            (Some(first), Some(last)) => first.cover(*last),
            _ => ByteRange::default(),
        }
    }

    /// Its members that may have bytes in its ranges.
    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        let counts = |member: &&Member| self.ranges_within(member.segment.hull).next().is_some();
        self.members.iter().filter(counts)
    }

    /// Whether each of its segments has the bytes of one node.
    pub fn is_gathered(&self) -> bool {
        self.members.first().is_some_and(|member| member.owner.is_some())
    }

    /// How much of the hull of `segment` lies in its ranges.
    pub fn length_within(&self, segment: &Segment) -> u64 {
        self.ranges_within(segment.hull).map(ByteRange::len).sum()
    }

    /// How many bytes it would hold if those of each segment were spread evenly.
    pub fn estimated_bytes(&self) -> u64 {
        let share = |Member { segment, .. }: &Member| {
            scale(segment.bytes, self.length_within(segment), segment.hull.len())
        };
        self.members.iter().map(share).sum()
    }

    /// The part of it that is `within`, if any is.
    pub fn cut_to(&self, within: ByteRange) -> Option<Self> {
        self.with_ranges(self.ranges_within(within).collect())
    }

    /// What is left of it without the sorted `holes`, if anything is.
    pub fn without(&self, holes: &[ByteRange]) -> Option<Self> {
        self.with_ranges(self.ranges.iter().flat_map(|range| range.without(holes)).collect())
    }

    /// A band for each of its ranges that has any member.
    pub fn fragments(&self) -> impl Iterator<Item = Self> {
        self.ranges.iter().filter_map(|range| self.with_ranges(vec![*range]))
    }

    fn with_ranges(&self, ranges: Vec<ByteRange>) -> Option<Self> {
        Self { ranges, members: self.members.clone() }.unless_empty()
    }

    /// The band of the members that `is_wanted` picks, if it picks any.
    pub fn select(&self, is_wanted: impl Fn(&Member) -> bool) -> Option<Self> {
        let wanted = self.members.iter().filter(|member| is_wanted(member));
        Self::new(self.ranges.clone(), wanted.cloned().collect()).unless_empty()
    }

    fn unless_empty(self) -> Option<Self> {
        let has_members = self.members().next().is_some();
        has_members.then_some(self)
    }

    /// The same band, with what `replacement` gives in place of each segment.
    pub fn map_segments(&self, replacement: impl Fn(&Arc<Segment>) -> Arc<Segment>) -> Self {
        let replace =
            |member: &Member| Member { segment: replacement(&member.segment), owner: member.owner };
        Self::new(self.ranges.clone(), self.members().map(replace).collect())
    }
}

impl Serialize for Band {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.ranges, Vec::from_iter(self.members())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Band {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (ranges, members) = Deserialize::deserialize(deserializer)?;
        Self::decoded(ranges, members).map_err(serde::de::Error::custom)
    }
}

/// The layer that new `bands` make. Those of one range, each from another node, become one band.
pub fn layer_of(bands: impl Iterator<Item = Band>) -> Vec<Band> {
    let mut bands: Vec<_> = bands.collect();
    bands.sort_by_key(Band::hull);
    let unite = |alike: &[Band]| {
        let members = alike.iter().flat_map(Band::members).cloned();
        Band::new(alike[0].ranges.clone(), members.collect())
    };
    bands.chunk_by(|a, b| a.ranges == b.ranges).map(unite).collect()
}

/// The bands of one layer whose hulls meet `range`.
pub fn meeting(layer: &[Band], range: ByteRange) -> &[Band] {
    let rest = &layer[layer.partition_point(|band| band.hull().end <= range.start)..];
    &rest[..rest.partition_point(|band| band.hull().start < range.end)]
}

/// The bands of one layer that count anywhere in `range`, cut to it.
pub fn bands_within(layer: &[Band], range: ByteRange) -> impl Iterator<Item = Band> + '_ {
    meeting(layer, range).iter().filter_map(move |band| band.cut_to(range))
}
