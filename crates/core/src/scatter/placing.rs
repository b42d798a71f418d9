//! Which aggregator reads which stored bytes of one layer, and in which tasks.
//!
//! Every byte that the layer holds in the pages is in exactly one task, whatever the surveys have found.

use std::collections::BTreeMap;

use super::{Pages, Portion};
use crate::band::{Band, Member, bands_within};
use crate::image::Manifest;
use crate::plan::{CellStats, Domains, assign_part};
use crate::range::scale;
use crate::{ByteRange, Cluster, NodeId, ObjectId};

/// A task has at most this part of an aggregator's share. Less is then lost with each.
const TASKS_A_SHARE: u64 = 8;
/// And at most this part of its share of one round, so that no round waits for long for its last task.
const TASKS_A_ROUND: u64 = 2;
/// Its last tasks have about this part. Whoever is done early takes those, so all end together.
const PORTIONS_A_SHARE: u64 = 64;
/// A round has at least so many portions for each aggregator.
const PORTIONS_A_ROUND: u64 = 4;
/// A node is the *taker* of bytes if it wants all but this part of them.
const LEFT_TO_OTHERS: u64 = 4;
/// A task has at most this part of what its aggregator has left for its taker.
const PART_OF_REST: u64 = 3;
/// So many segments are surveyed first.
const PROBES: usize = 3;
/// The others are surveyed only if one node wants this part of one of those.
const WORTH_PLACING: u64 = 4;
/// The most segments in a task, so that it fits in a message.
const MAX_SEGMENTS: usize = 1 << 10;

/// The pass in which one layer is read within some pages.
#[derive(Debug)]
pub struct Painting {
    /// The number of its round.
    pub round: usize,
    /// The pages of that round.
    pub pages: Pages,
    /// How many bytes the ranks must get, if the layer holds all that they want in the pages.
    pub bytes: Option<u64>,
    /// What the layer has in the pages.
    bands: Vec<Band>,
    /// About how many bytes that is for each aggregator.
    share: u64,
    /// The same in all rounds, and in the later ones.
    whole_share: u64,
    later_share: u64,
    group: u64,
    is_surveyed: bool,
}

/// One task of a [`Painting`].
#[derive(Debug)]
pub struct Placed {
    /// Which aggregator is to read it.
    pub reader: usize,
    /// What it reads. Each layer is a part of one segment, and no two have the same byte.
    pub image: Manifest,
    /// About how many bytes that is.
    pub bytes: u64,
    /// The node that wants nearly all of them, if one is known to.
    pub taker: Option<NodeId>,
}

/// Consecutive portions of one segment, which have one reader.
struct Lot<'a> {
    band: &'a Band,
    member: &'a Member,
    /// The range of each portion, and about how many bytes are read there.
    portions: Vec<(ByteRange, u64)>,
    stats: CellStats,
}

impl Painting {
    /// The pass for `layer`, unless that has nothing in the `pages`.
    pub(super) fn of(
        cluster: &Cluster,
        layer: &[Band],
        (round, pages): (usize, &Pages),
        bytes: Option<u64>,
    ) -> Option<Self> {
        let is_needed = |hull: ByteRange| pages.meeting(hull).iter().next().is_some();
        let bands = bands_within(layer, pages.hull()).filter(|band| is_needed(band.hull()));
        let bands: Vec<_> =
            bands.filter_map(|band| band.select(|it| is_needed(it.segment.hull))).collect();
        let readers = cluster.aggregators.len().max(1) as u64;
        let share = bands.iter().map(Band::estimated_bytes).sum::<u64>() / readers;
        let group = cluster.group_bytes();
        // Less is read in about the time that a survey takes.
        let is_surveyed = readers > 1 && share >= group / 2;
        let pages = pages.clone();
        (!bands.is_empty()).then_some(Self {
            round,
            pages,
            bytes,
            bands,
            share,
            whole_share: share,
            later_share: 0,
            group,
            is_surveyed,
        })
    }

    /// Tells the `paintings` of one layer, which are in order, how much the others have.
    pub(super) fn join(paintings: &mut [Self]) {
        let whole = paintings.iter().map(|painting| painting.share).sum();
        let mut left = whole;
        for painting in paintings {
            left -= painting.share;
            (painting.whole_share, painting.later_share) = (whole, left);
        }
    }

    /// What so many `bytes` of this round stand for in rounds that have this `share`.
    fn scaled_to(&self, share: u64, bytes: u64) -> u64 {
        let scaled = u128::from(bytes) * u128::from(share) / u128::from(self.share.max(1));
        scaled.try_into().unwrap_or(u64::MAX)
    }

    /// The least bytes in a portion.
    pub fn grain(&self) -> u64 {
        (self.whole_share / PORTIONS_A_SHARE).min(self.share / PORTIONS_A_ROUND).max(self.group / 2)
    }

    /// The few segments to survey first.
    pub fn probes(&self) -> Vec<Band> {
        let members = self.bands.iter().flat_map(|band| band.members().map(move |it| (band, it)));
        let all = Vec::from_iter(members.filter(|_| self.is_surveyed));
        let step = all.len().div_ceil(PROBES).max(1);
        let probes = all.into_iter().step_by(step);
        probes.filter_map(|(band, member)| part_of(band, member, member.segment.hull)).collect()
    }

    /// The other segments to survey, in about one task for each aggregator. There are none if the probes have
    /// `found` that bytes leave their reader's node wherever they are read.
    pub fn surveys<'a>(&self, found: impl Iterator<Item = &'a Portion>) -> Vec<Band> {
        let mut probed = BTreeMap::<ObjectId, (u64, u64)>::new();
        for Portion { segment, stats, .. } in found {
            let (all, best) = probed.entry(*segment).or_default();
            *all += stats.bytes;
            *best += stats.top.first().map_or(0, |(_, bytes)| *bytes);
        }
        // A probe of which nothing is wanted says nothing of the others.
        let mut wanted = probed.values().filter(|(all, _)| *all > 0).peekable();
        let is_unknown = self.is_surveyed && wanted.peek().is_none();
        let is_worthwhile = is_unknown || wanted.any(|(all, best)| best * WORTH_PLACING >= *all);
        let bands = self.bands.iter().filter(|_| is_worthwhile);
        let rest = bands.filter_map(|band| band.select(|it| !probed.contains_key(&it.segment.id)));
        rest.flat_map(|band| bundle(&band, self.share)).collect()
    }

    /// The tasks, given what the surveys have `found`, for aggregators with these `homes`. Those
    /// that one aggregator has for one taker come in the order in which it is to read them.
    pub fn place<'a>(
        &self,
        found: impl Iterator<Item = &'a Portion>,
        homes: &[Option<NodeId>],
    ) -> Vec<Placed> {
        let mut by_segment = BTreeMap::<ObjectId, Vec<&Portion>>::new();
        found.for_each(|portion| by_segment.entry(portion.segment).or_default().push(portion));
        let mut portions = Vec::new();
        for band in &self.bands {
            for member in band.members() {
                let found = by_segment.get(&member.segment.id).map_or(&[][..], Vec::as_slice);
                portions.push((band, member, self.portions_of(band, member, found)));
            }
        }
        let wanted = portions.iter().flat_map(|(.., all)| all).map(|(_, stats)| stats.bytes);
        let share = wanted.sum::<u64>() / homes.len().max(1) as u64;
        let whole_share = self.scaled_to(self.whole_share, share);
        let most = (whole_share / TASKS_A_SHARE).min(share / TASKS_A_ROUND);
        let mut lots = Vec::new();
        for (band, member, portions) in portions {
            add_lots(band, member, portions, most, &mut lots);
        }
        for Lot { stats, .. } in &mut lots {
            let enough = stats.bytes - stats.bytes / LEFT_TO_OTHERS;
            if let Some(&(taker, _)) = stats.top.first().filter(|(_, bytes)| *bytes >= enough) {
                stats.top = vec![(taker, stats.bytes)];
            }
        }
        let stats = Vec::from_iter(lots.iter().map(|lot| &lot.stats));
        let domains = assign_part(Domains::Local, &stats, homes, whole_share.saturating_sub(share));
        let mut tasks = Vec::new();
        for (reader, own) in domains.into_iter().enumerate() {
            let own = Vec::from_iter(own.into_iter().map(|lot| &lots[lot]));
            for (taker, lots) in by_taker(&own, self.group / 2) {
                self.add_tasks((reader, taker), &lots, most, &mut tasks);
            }
        }
        tasks
    }

    /// Ranges that have all of `member` in `band` between them, and who wants each.
    fn portions_of(
        &self,
        band: &Band,
        Member { segment, .. }: &Member,
        found: &[&Portion],
    ) -> Vec<(ByteRange, CellStats)> {
        let mut rest = segment.hull.intersect(band.hull()).unwrap_or_default();
        let mut portions = Vec::new();
        for Portion { end, stats, .. } in found {
            if let Some(range) = rest.intersect(ByteRange::new(0, *end)) {
                portions.push((range, stats.clone()));
                rest.start = range.end;
            }
        }
        if let Some((last, _)) = portions.last_mut() {
            last.end = rest.end;
            return portions;
        }
        let bytes = scale(segment.bytes, band.length_within(segment), segment.hull.len());
        let least = self.grain().max(self.group);
        let count = ((bytes + least / 2) / least).max(1);
        let stats = |part: ByteRange| CellStats { bytes: part.len(), ..CellStats::default() };
        let sizes = equal_parts(ByteRange::at(0, bytes), count);
        equal_parts(rest, count).zip(sizes.map(stats)).collect()
    }

    /// Cuts the `lots` that one `reader` has for one `taker` into tasks, of about `most` bytes at first.
    fn add_tasks(
        &self,
        (reader, taker): (usize, Option<NodeId>),
        lots: &[&Lot],
        most: u64,
        tasks: &mut Vec<Placed>,
    ) {
        let bytes: u64 = lots.iter().map(|lot| lot.stats.bytes).sum();
        let mut left = bytes.saturating_add(self.scaled_to(self.later_share, bytes));
        let numbered = lots.iter().enumerate();
        let mut portions = numbered
            .flat_map(|(lot, it)| it.portions.iter().map(move |one| (lot, *one)))
            .peekable();
        while portions.peek().is_some() {
            let enough = most.min(left / PART_OF_REST).max(self.group / 2);
            let mut parts = Vec::<(usize, ByteRange)>::new();
            let mut bytes = 0;
            while parts.len() < MAX_SEGMENTS
                && let Some((lot, (range, more))) =
                    portions.next_if(|(_, (_, more))| bytes == 0 || bytes + more / 2 < enough)
            {
                match parts.last_mut().filter(|(last, _)| *last == lot) {
                    Some((_, part)) => part.end = range.end,
                    None => parts.push((lot, range)),
                }
                bytes += more;
            }
            left -= bytes;
            let layer = |(lot, range): (usize, ByteRange)| {
                Some(vec![part_of(lots[lot].band, lots[lot].member, range)?])
            };
            let image = Manifest::of(parts.into_iter().filter_map(layer));
            tasks.extend((!image.layers.is_empty()).then_some(Placed {
                reader,
                image,
                bytes,
                taker,
            }));
        }
    }
}

/// The `lots` by their takers. A node that has fewer than `least` bytes of them counts as none.
fn by_taker<'l, 'a>(
    lots: &[&'l Lot<'a>],
    least: u64,
) -> BTreeMap<Option<NodeId>, Vec<&'l Lot<'a>>> {
    let mut sums = BTreeMap::<_, u64>::new();
    for lot in lots {
        *sums.entry(lot.stats.sole_holder()).or_default() += lot.stats.bytes;
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for lot in lots {
        let taker = lot.stats.sole_holder().filter(|taker| sums[&Some(*taker)] >= least);
        groups.entry(taker).or_default().push(*lot);
    }
    groups
}

/// What `member` has of `band` within `range`, which lies in its hull.
fn part_of(band: &Band, member: &Member, range: ByteRange) -> Option<Band> {
    let ranges = Vec::from_iter(band.ranges_within(range));
    (!ranges.is_empty()).then(|| Band::new(ranges, vec![member.clone()]))
}

/// Joins the `portions` of one segment into lots of about `most` bytes at most.
fn add_lots<'a>(
    band: &'a Band,
    member: &'a Member,
    portions: Vec<(ByteRange, CellStats)>,
    most: u64,
    lots: &mut Vec<Lot<'a>>,
) {
    let first = lots.len();
    for (range, stats) in portions {
        let takes_it = |lot: &&mut Lot| {
            lot.stats.bytes + stats.bytes / 2 <= most && !is_better_elsewhere(&stats, &lot.stats)
        };
        match lots[first..].last_mut().filter(takes_it) {
            Some(lot) => {
                lot.portions.push((range, stats.bytes));
                lot.stats.merge(stats);
            }
            None => lots.push(Lot { band, member, portions: vec![(range, stats.bytes)], stats }),
        }
    }
}

/// Whether a quarter more of `portion` would stay on some other node than on the one that wants most of `lot`.
fn is_better_elsewhere(portion: &CellStats, lot: &CellStats) -> bool {
    let (Some((_, best)), Some((reader, _))) = (portion.top.first(), lot.top.first()) else {
        return false;
    };
    let own = portion.top.iter().find(|(node, _)| node == reader).map_or(0, |(_, bytes)| *bytes);
    best.saturating_sub(own) > portion.bytes / 4
}

/// Divides the segments of `band` into bands of about `enough` bytes each.
fn bundle(band: &Band, enough: u64) -> Vec<Band> {
    let mut bundles = Vec::<(u64, Vec<Member>)>::new();
    for member in band.members() {
        let segment = &member.segment;
        let bytes = scale(segment.bytes, band.length_within(segment), segment.hull.len());
        let has_room =
            |(sum, all): &&mut (u64, Vec<_>)| *sum + bytes / 2 < enough && all.len() < MAX_SEGMENTS;
        match bundles.last_mut().filter(has_room) {
            Some((sum, members)) => {
                *sum += bytes;
                members.push(member.clone());
            }
            None => bundles.push((bytes, vec![member.clone()])),
        }
    }
    let to_band = |(_, members): (u64, Vec<Member>)| {
        let hull = members.iter().map(|member| member.segment.hull).reduce(ByteRange::cover)?;
        Some(Band::new(band.ranges_within(hull).collect(), members))
    };
    bundles.into_iter().filter_map(to_band).collect()
}

pub(super) fn equal_parts(range: ByteRange, count: u64) -> impl Iterator<Item = ByteRange> {
    let cut = move |index| range.start + scale(range.len(), index, count);
    (0..count).map(move |index| ByteRange::new(cut(index), cut(index + 1)))
}
