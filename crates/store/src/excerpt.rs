//! Reading some entries of a long index, without the rest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sheaf_core::codec::Malformed;
use sheaf_core::extents::{Extents, Pattern};
use sheaf_core::image::{Entry, Index, Segment};
use sheaf_core::{ByteRange, MAX_FILE_SIZE, SheafError, Status};
use sheaf_format::Directory;

use crate::SegmentReader;

/// The first read takes this part of a stripe, which nearly always has all of the directory.
const HEADS_A_STRIPE: u64 = 16;
const LEAST_HEAD: u64 = 16;
/// An excerpt takes three round trips, so an index of no more heads than this is read whole.
const HEADS_READ_WHOLE: u64 = 4;

/// Consecutive entries of a segment.
pub struct Excerpt {
    /// The range of the file in which the segment has no other.
    pub range: ByteRange,
    /// In file order.
    pub entries: Vec<Entry>,
}

impl Excerpt {
    /// The entries of `segment` that meet `needed`, and then as many as take about `room` bytes of its index
    /// together. An index that is short, or has no directory, gives all.
    pub async fn read(
        reader: &dyn SegmentReader,
        segment: &Segment,
        needed: ByteRange,
        room: u64,
    ) -> Result<Self, SheafError> {
        let head = (reader.stripe() / HEADS_A_STRIPE).max(LEAST_HEAD);
        let length = segment.index.length();
        if let Index::Stored(blob) = &segment.index
            && segment.has_directory
            && length > room.max(HEADS_READ_WHOLE * head)
            && !needed.contains(segment.hull)
        {
            let extents = Extents::from_iter([ByteRange::at(0, length)]);
            let index =
                StoredIndex { reader, segment, whole: Entry { extents, data: blob.clone() } };
            return index.excerpt(&index.directory(head).await?, needed, room).await;
        }
        Ok(Self { range: ByteRange::ALL, entries: reader.entries(segment).await? })
    }
}

struct StoredIndex<'a> {
    reader: &'a dyn SegmentReader,
    segment: &'a Segment,
    /// The index's blob, as the data of an entry.
    whole: Entry,
}

impl StoredIndex<'_> {
    fn damaged(&self, why: impl std::fmt::Display) -> SheafError {
        Status::Corrupt.because(format!("segment {}: the index is damaged: {why}", self.segment.id))
    }

    async fn read(&self, place: ByteRange) -> Result<Bytes, SheafError> {
        if place.is_empty() || place.end > self.whole.data.length() {
            return Err(self.damaged(Malformed("directory")));
        }
        let chunks = self.reader.read_entry(&self.whole, place, None).await?;
        Ok(<[_; 1]>::try_from(chunks).map_or_else(|all| all.concat().into(), |[one]| one))
    }

    async fn directory(&self, first_read: u64) -> Result<Directory, SheafError> {
        let mut head = self.read(ByteRange::at(0, first_read)).await?;
        if let Some(reach) = Directory::reach(&head).filter(|reach| *reach > first_read) {
            head = self.read(ByteRange::at(0, reach)).await?;
        }
        Directory::decode(&head).map_err(|why| self.damaged(why))
    }

    async fn excerpt(
        &self,
        directory: &Directory,
        needed: ByteRange,
        room: u64,
    ) -> Result<Excerpt, SheafError> {
        let hulls = directory.hulls();
        let first = hulls.partition_point(|hull| hull.end <= needed.start);
        let start = hulls[..first].last().map_or(0, |hull| hull.end);
        let is_wanted = |number: usize, bytes| hulls[number].start < needed.end || bytes <= room;
        let place_through =
            |last| directory.place_of_entry(first).cover(directory.place_of_entry(last));
        let fitting =
            (first..hulls.len()).take_while(|last| is_wanted(*last, place_through(*last).len()));

        let (mut listed, mut places) = (Vec::new(), BTreeMap::new());
        if let Some(last) = fitting.last() {
            let bytes = self.read(place_through(last)).await?;
            let (origin, mut taken) = (place_through(last).start, 0);
            for number in first..=last {
                let place = directory.place_of_entry(number);
                let own = &bytes[ByteRange::at(place.start - origin, place.len()).indices()];
                let entry = directory.entry(number, own).map_err(|why| self.damaged(why))?;
                let new =
                    BTreeSet::from_iter(entry.patterns().filter(|it| !places.contains_key(it)));
                let place_of = |pattern| Some((pattern, directory.place_of_pattern(pattern)?));
                let new = Vec::from_iter(new.into_iter().filter_map(place_of));
                taken += place.len() + new.iter().map(|(_, place)| place.len()).sum::<u64>();
                if !is_wanted(number, taken) {
                    break;
                }
                places.extend(new);
                listed.push(entry);
            }
        }
        let end = hulls.get(first + listed.len()).map_or(MAX_FILE_SIZE, |next| next.start);
        let patterns = self.patterns(&Vec::from_iter(places)).await?;
        let pattern = |number| patterns.get(&number).cloned().ok_or(Malformed("repeat"));
        let entries: Result<_, _> = listed.into_iter().map(|entry| entry.with(pattern)).collect();
        Ok(Excerpt {
            range: ByteRange::new(start, end),
            entries: entries.map_err(|why| self.damaged(why))?,
        })
    }

    /// The patterns at these sorted `places`, by their numbers. Neighbours are read together.
    async fn patterns(
        &self,
        places: &[(u64, ByteRange)],
    ) -> Result<BTreeMap<u64, Pattern>, SheafError> {
        let mut patterns = BTreeMap::new();
        for run in places.chunk_by(|(_, one), (_, next)| one.end == next.start) {
            let mut bytes = self.read(run[0].1.cover(run[run.len() - 1].1)).await?;
            for (number, place) in run {
                let pattern = Pattern::decode(bytes.split_to(place.len() as usize).to_vec());
                patterns.insert(*number, pattern.map_err(|why| self.damaged(why))?);
            }
        }
        Ok(patterns)
    }
}
