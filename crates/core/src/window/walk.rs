//! Merging the lists of many sources.
//!
//! A *source* is a node, or an old layer that is being compacted. Each has listed its pieces up to
//! some offset. The lowest of those offsets is the *horizon*: below it, everything is known.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::builder::Builder;
use super::{Fragment, Holder, Limits, Window};
use crate::extents::Extents;
use crate::message::job::Listing;
use crate::table::Overlaps;
use crate::{ByteRange, Rank, SheafError};

/// What to do next.
#[derive(Debug)]
pub enum Next {
    /// Ask these sources for about `limit` pieces in these ranges.
    List {
        /// Each source's number and range.
        sources: Vec<(usize, ByteRange)>,
        /// The limit for each source.
        limit: usize,
    },
    /// Move this window.
    Window(Window),
    /// Nothing: the cell is finished.
    Done,
}

/// One answer of one source.
#[derive(Debug)]
struct ListingPage {
    /// The range of the file that it lists completely.
    range: ByteRange,
    listing: Arc<Listing>,
    /// The holder's number for each of the listing's ranks.
    holders: Vec<Option<u32>>,
}

#[derive(Debug)]
struct Source {
    listed_until: u64,
    /// The answers that reach past the horizon: two at most.
    pages: Vec<ListingPage>,
}

/// The state of a walk.
#[derive(Debug)]
pub struct Walk {
    /// From the horizon to the end of the cell.
    unmerged: ByteRange,
    limits: Limits,
    overlaps: Overlaps,
    sources: Vec<Source>,
    /// Each holder's number.
    holders: BTreeMap<Holder, u32>,
    /// What lies below the horizon and is in no window yet, sorted by start.
    merged: VecDeque<Fragment>,
    window: Builder,
    /// The only ranges that it takes, unless it takes all.
    only: Option<Vec<ByteRange>>,
}

impl Walk {
    /// A walk through `cell`, whose pieces are held by `sources` sources.
    pub fn new(cell: ByteRange, sources: usize, overlaps: Overlaps, limits: Limits) -> Self {
        let source = |_| Source { listed_until: cell.start, pages: Vec::new() };
        Self {
            unmerged: cell,
            limits,
            overlaps,
            sources: (0..sources).map(source).collect(),
            holders: BTreeMap::new(),
            merged: VecDeque::new(),
            window: Builder::default(),
            only: None,
        }
    }

    /// A new walk over the same sources, through only the `wanted` bytes. A parcel asks a rank for all that
    /// it has in a range, so between two wanted bytes of a rank there must be none that is not.
    pub fn only(&self, wanted: &Extents) -> Self {
        let walk = Self::new(wanted.hull(), self.sources.len(), self.overlaps, self.limits);
        Self { only: Some(wanted.iter().collect()), ..walk }
    }

    /// Takes a node's answer to [`Next::List`].
    pub fn listed(&mut self, source: usize, listing: Arc<Listing>) {
        let number = |&(rank, _): &(Rank, Extents)| {
            let next = self.holders.len() as u32;
            Some(*self.holders.entry(Holder { source, rank }).or_insert(next))
        };
        let holders = listing.ranks.iter().map(number).collect();
        self.add_page(source, listing, holders);
    }

    /// Takes an old layer's answer to [`Next::List`].
    pub fn inherited(&mut self, source: usize, until: u64, extents: Extents) {
        let listing = Listing { until, ranks: vec![(Rank(0), extents)] };
        self.add_page(source, Arc::new(listing), vec![None]);
    }

    fn add_page(&mut self, source: usize, listing: Arc<Listing>, holders: Vec<Option<u32>>) {
        let source = &mut self.sources[source];
        let range = ByteRange::new(source.listed_until, listing.until.min(self.unmerged.end));
        source.listed_until = source.listed_until.max(range.end);
        source.pages.push(ListingPage { range, listing, holders });
    }

    /// The most memory that merging the lists that it has now can take.
    pub fn merge_footprint(&self) -> usize {
        let pages = self.sources.iter().flat_map(|source| &source.pages);
        let lists = pages.flat_map(|page| &page.listing.ranks);
        let pieces: usize = lists.map(|(_, extents)| extents.count()).sum();
        // A vector that grows by doubling, and its sorted copy.
        3 * pieces * size_of::<Fragment>()
    }

    /// The next step. Fails if two ranks write the same byte.
    pub fn step(&mut self) -> Result<Next, SheafError> {
        if self.merged.is_empty() {
            self.raise_horizon()?;
        }
        let is_full = self.window.fill(&mut self.merged, &self.limits);
        Ok(if !is_full && !self.unmerged.is_empty() {
            self.lists_wanted()
        } else {
            std::mem::take(&mut self.window).finish(&self.holders).map_or(Next::Done, Next::Window)
        })
    }

    fn lists_wanted(&self) -> Next {
        let low = self.sources.iter().enumerate().filter(|(_, source)| source.pages.len() < 2);
        let unlisted = low
            .map(|(index, source)| (index, ByteRange::new(source.listed_until, self.unmerged.end)));
        Next::List {
            sources: unlisted.filter(|(_, range)| !range.is_empty()).collect(),
            limit: self.limits.lookahead.div_ceil(self.sources.len()),
        }
    }

    fn raise_horizon(&mut self) -> Result<(), SheafError> {
        let listed = self.sources.iter().map(|source| source.listed_until);
        let known = ByteRange::new(self.unmerged.start, listed.min().unwrap_or(self.unmerged.end));
        let mut fragments = Vec::from(std::mem::take(&mut self.merged));
        for Source { pages, .. } in &mut self.sources {
            pages.iter().for_each(|page| page.append_fragments(known, &mut fragments));
            pages.retain(|page| page.range.end > known.end);
        }
        if let Some(wanted) = &self.only {
            fragments = fragments.into_iter().flat_map(|it| cut_to(it, wanted)).collect();
        }
        let fragments = sorted(&fragments);
        if self.overlaps == Overlaps::Refuse {
            self.refuse_overlaps(&fragments)?;
        }
        (self.merged, self.unmerged.start) = (fragments.into(), known.end);
        Ok(())
    }

    fn refuse_overlaps(&self, fragments: &[Fragment]) -> Result<(), SheafError> {
        let mut last = Fragment::default();
        for &fragment in fragments.iter().filter(|fragment| fragment.holder.is_some()) {
            if fragment.range.start < last.range.end {
                let (piece, other) = (self.name(fragment), self.name(last));
                return Err(crate::overlap::between(piece, fragment.range, other, last.range));
            }
            last = fragment;
        }
        Ok(())
    }

    fn name(&self, fragment: Fragment) -> Rank {
        let holder = self.holders.iter().find(|(_, number)| Some(**number) == fragment.holder);
        holder.expect("the fragment is a rank's").0.rank
    }
}

impl ListingPage {
    /// Appends its pieces, cut to `within`.
    fn append_fragments(&self, within: ByteRange, fragments: &mut Vec<Fragment>) {
        let Some(within) = self.range.intersect(within) else { return };
        for ((_, extents), &holder) in self.listing.ranks.iter().zip(&self.holders) {
            extents.within(within).for_each(|range| fragments.push(Fragment { range, holder }));
        }
    }
}

/// What the sorted `wanted` ranges have of `fragment`.
fn cut_to(fragment: Fragment, wanted: &[ByteRange]) -> impl Iterator<Item = Fragment> {
    let first = wanted.partition_point(|range| range.end <= fragment.range.start);
    let common = wanted[first..].iter().map_while(move |range| range.intersect(fragment.range));
    common.map(move |range| Fragment { range, ..fragment })
}

/// `fragments` by their starts.
///
/// They are dealt into about as many buckets as there are fragments, which leaves almost nothing to
/// compare if they are spread evenly. If they are not, this costs little more than any sort.
fn sorted(fragments: &[Fragment]) -> Vec<Fragment> {
    let starts = fragments.iter().map(|fragment| fragment.range.start);
    let (Some(low), Some(high)) = (starts.clone().min(), starts.max()) else { return Vec::new() };
    let shift = ((high - low) / fragments.len() as u64).max(1).ilog2();
    let bucket = |fragment: &Fragment| ((fragment.range.start - low) >> shift) as usize;

    let mut next = vec![0u32; ((high - low) >> shift) as usize + 1];
    fragments.iter().for_each(|fragment| next[bucket(fragment)] += 1);
    next.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    let mut sorted = vec![Fragment::default(); fragments.len()];
    for fragment in fragments {
        let next = &mut next[bucket(fragment)];
        sorted[*next as usize] = *fragment;
        *next += 1;
    }
    for bucket in sorted.chunk_by_mut(|a, b| bucket(a) == bucket(b)) {
        bucket.sort_unstable_by_key(|fragment| fragment.range.start);
    }
    sorted
}
