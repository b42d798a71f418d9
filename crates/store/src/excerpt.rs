//! Reading some entries of a long index, without the rest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sheaf_core::codec::Malformed;
use sheaf_core::extents::{Extents, Pattern};
use sheaf_core::image::{Blob, Entry, Index, Segment};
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

/// An excerpt would take more of its index than its reader has memory for.
pub struct TooLong;

fn head_of(reader: &dyn SegmentReader) -> u64 {
    (reader.stripe() / HEADS_A_STRIPE).max(LEAST_HEAD)
}

/// The blob of the index of `segment`, if only some of it is to be read.
fn to_excerpt<'a>(
    reader: &dyn SegmentReader,
    segment: &'a Segment,
    needed: ByteRange,
    room: u64,
) -> Option<&'a Blob> {
    let Index::Stored(blob) = &segment.index else { return None };
    let is_long = blob.length() > room.max(HEADS_READ_WHOLE * head_of(reader));
    (segment.has_directory && is_long && !needed.contains(segment.hull)).then_some(blob)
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
        let excerpt = Self::read_at_most(reader, segment, needed, room, u64::MAX).await?;
        excerpt.map_err(|TooLong| Status::Corrupt.because("an index is longer than any can be"))
    }

    /// How much of its index [`Self::read`] is likely to take at most.
    pub(crate) fn likely_length(
        reader: &dyn SegmentReader,
        segment: &Segment,
        needed: ByteRange,
        room: u64,
    ) -> u64 {
        let length = segment.index.length();
        let Some(_) = to_excerpt(reader, segment, needed, room) else { return length };
        let even_part = length / (segment.hull.len() / needed.len().max(1)).max(1);
        length.min(room.max(HEADS_READ_WHOLE * head_of(reader)) + 2 * even_part)
    }

    /// As [`Self::read`], with so many bytes of the index at `most`. That must be no less than the
    /// [likely length](Self::likely_length). The length of the index is always enough.
    pub(crate) async fn read_at_most(
        reader: &dyn SegmentReader,
        segment: &Segment,
        needed: ByteRange,
        room: u64,
        most: u64,
    ) -> Result<Result<Self, TooLong>, SheafError> {
        let Some(blob) = to_excerpt(reader, segment, needed, room) else {
            return Ok(Ok(Self { range: ByteRange::ALL, entries: reader.entries(segment).await? }));
        };
        let extents = Extents::from_iter([ByteRange::at(0, blob.length())]);
        let index = StoredIndex { reader, segment, whole: Entry { extents, data: blob.clone() } };
        let most = if most < blob.length() { most } else { u64::MAX };
        index.excerpt(&index.directory(head_of(reader)).await?, needed, room, most).await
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
        Directory::decode(&head).map_err(|why| why.at(format!("segment {}", self.segment.id)))
    }

    async fn excerpt(
        &self,
        directory: &Directory,
        needed: ByteRange,
        room: u64,
        most: u64,
    ) -> Result<Result<Excerpt, TooLong>, SheafError> {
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
            if place_through(last).len() > most {
                return Ok(Err(TooLong));
            }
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
                if taken > most {
                    return Ok(Err(TooLong));
                }
                places.extend(new);
                listed.push(entry);
            }
        }
        let end = hulls.get(first + listed.len()).map_or(MAX_FILE_SIZE, |next| next.start);
        let patterns = self.patterns(&Vec::from_iter(places)).await?;
        let pattern = |number| patterns.get(&number).cloned().ok_or(Malformed("repeat"));
        let entries: Result<_, _> = listed.into_iter().map(|entry| entry.with(pattern)).collect();
        Ok(Ok(Excerpt {
            range: ByteRange::new(start, end),
            entries: entries.map_err(|why| self.damaged(why))?,
        }))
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
