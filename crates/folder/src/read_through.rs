//! Reading segments only to compare them with their checksums, on all the cores of a node.
//!
//! Whoever reads holds the indexes, and decides how many. The entries of each are read in *portions*, side by
//! side, on the cores of the ranks that wait in the call. A portion has one stripe in memory at a time, and
//! no more run at once than there are such ranks.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::image::{Entry, Segment};
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::Host;
use sheaf_store::SegmentReader;
use tokio::sync::Semaphore;

use super::Folder;

/// The segments that a root reads at once. Each takes a stripe of memory, and its index.
pub(super) const SEGMENTS_AT_ONCE: usize = 8;
/// As many tasks as a node runs at once. Each has memory for one index.
pub const TASKS_A_NODE: usize = 6;
/// Fewer stripes have been read before more threads would have started.
const STRIPES_TO_SPREAD: u64 = 32;
/// So many take much longer to read than to hand to another thread.
const STRIPES_A_PORTION: u64 = 4;
/// More would only wait for the node's memory or its storage.
const MOST_PORTIONS_AT_ONCE: usize = 32;

/// The cores with which some segments are read.
pub(super) struct ReadingCores {
    host: Host,
    /// None if each segment is read from one end to the other, by whoever asks.
    turns: Option<Semaphore>,
}

impl Folder {
    /// The cores for a root that reads these `segments`, [`SEGMENTS_AT_ONCE`] at a time.
    pub(super) fn cores_for_root(&self, segments: &[Arc<Segment>]) -> ReadingCores {
        self.reading_cores(segments, |cores| cores.max(SEGMENTS_AT_ONCE))
    }

    /// The cores for one of a node's tasks, which reads these `segments` in turn.
    pub(super) fn cores_for_task(&self, segments: &[Arc<Segment>]) -> ReadingCores {
        self.reading_cores(segments, |cores| cores.div_ceil(TASKS_A_NODE))
    }

    fn reading_cores(&self, segments: &[Arc<Segment>], share: fn(usize) -> usize) -> ReadingCores {
        let bytes = segments.iter().map(|segment| segment.bytes).fold(0, u64::saturating_add);
        let is_much = bytes / STRIPES_TO_SPREAD >= self.stripe;
        let cores = if is_much { self.host.spread_over_borrowed() } else { 0 };
        let turns = (cores > 1).then(|| Semaphore::new(share(cores.min(MOST_PORTIONS_AT_ONCE))));
        ReadingCores { host: self.host.clone(), turns }
    }
}

impl ReadingCores {
    /// Fails unless `reader` finds `segment` whole.
    pub async fn read_through(
        &self,
        reader: &Arc<dyn SegmentReader>,
        segment: &Segment,
    ) -> Result<(), SheafError> {
        let Some(turns) = &self.turns else { return read_through(&**reader, segment).await };
        let entries = reader.entries(segment).await?;
        let Some(first) = entries.first() else { return Ok(()) };
        let is_copied = reader.is_copied(&first.data).await;
        let read = |portion: Vec<Entry>| async move {
            let _turn = turns.acquire().await;
            let reader = reader.clone();
            let read = async move {
                for entry in &portion {
                    read_entry(&*reader, entry, || ()).await?;
                }
                Ok(())
            };
            // One thread that both copies and sums finds the bytes in its core's cache.
            if is_copied { self.host.thread(read).await } else { self.host.task(read).await }
        };
        let portions = portions_of(entries, STRIPES_A_PORTION * reader.stripe());
        let reads = stream::iter(portions).map(read).buffer_unordered(MOST_PORTIONS_AT_ONCE);
        reads.boxed().try_collect().await
    }
}

/// The `entries` in runs, each of which ends once it has so many `bytes`.
fn portions_of(entries: Vec<Entry>, bytes: u64) -> Vec<Vec<Entry>> {
    let mut portions: Vec<Vec<Entry>> = Vec::new();
    let mut room = 0;
    for entry in entries {
        let length = entry.data.length();
        match portions.last_mut().filter(|_| room > 0) {
            Some(last) => last.push(entry),
            None => {
                portions.push(vec![entry]);
                room = bytes;
            }
        }
        room = room.saturating_sub(length);
    }
    portions
}

pub(super) async fn read_through(
    reader: &dyn SegmentReader,
    segment: &Segment,
) -> Result<(), SheafError> {
    for entry in reader.entries(segment).await? {
        read_entry(reader, &entry, || ()).await?;
    }
    Ok(())
}

/// `progress` is told of each stripe.
pub(super) async fn read_entry(
    reader: &dyn SegmentReader,
    entry: &Entry,
    progress: impl Fn(),
) -> Result<(), SheafError> {
    let stripe = reader.stripe();
    for start in (0..entry.data.length()).step_by(stripe as usize) {
        reader.read_entry(entry, ByteRange::at(start, stripe), None).await?;
        progress();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use sheaf_core::Status;
    use sheaf_core::folder::Format;
    use sheaf_core::strands::Cores;

    use super::*;
    use crate::testing::{STRIPE, TempFolder, extents, object, put_window};

    /// A segment whose windows have so many stripes each.
    async fn segment_of(temp: &TempFolder, serial: u32, windows: &[u64]) -> Arc<Segment> {
        let writer = temp.writer(object(serial), Format::Segments);
        let (mut entries, mut start) = (Vec::new(), 0);
        for stripes in windows {
            entries.push(put_window(&*writer, 1, extents(&[(start, stripes * STRIPE)])).await);
            start += stripes * STRIPE;
        }
        writer.finish(&entries, &[]).await.unwrap()
    }

    #[test]
    fn damage_to_any_stripe_is_found_when_portions_are_read_side_by_side() {
        let temp = TempFolder::new();
        temp.run(async {
            let segment = segment_of(&temp, 0, &[1, 1, 8, 3, 1, 2, 5, 1]).await;
            let path = temp.path_of(object(0));
            let bytes = std::fs::read(&path).unwrap();
            let file = std::fs::File::options().write(true).open(path).unwrap();
            let cores = ReadingCores { host: temp.host(), turns: Some(Semaphore::new(3)) };
            for at in (STRIPE - 1..segment.bytes).step_by(STRIPE as usize) {
                file.write_all_at(&[!bytes[at as usize]], at).unwrap();
                let read = cores.read_through(&temp.reader(), &segment).await;
                assert_eq!(read.map_err(|error| error.status), Err(Status::Corrupt), "{at}");
                file.write_all_at(&[bytes[at as usize]], at).unwrap();
            }
            let reader = temp.reader();
            cores.read_through(&reader, &segment).await.unwrap();
            assert_eq!(reader.traffic(), segment.bytes + segment.index.length());
        });
    }

    #[test]
    fn much_is_read_on_the_cores_that_ranks_have_lent() {
        let temp = TempFolder::new();
        temp.run(async {
            let little = [segment_of(&temp, 0, &[STRIPES_TO_SPREAD - 1]).await];
            let much = [segment_of(&temp, 1, &[STRIPES_TO_SPREAD]).await];
            let turns = |cores: ReadingCores| cores.turns.map(|turns| turns.available_permits());
            assert_eq!(turns(temp.folder.cores_for_root(&much)), None);

            let ranks = |count| Vec::from_iter((0..count).map(|first| Cores { first, count: 1 }));
            for (count, of_root, of_task) in [(12, 12, 2), (128, MOST_PORTIONS_AT_ONCE, 6)] {
                temp.host().borrow_cores(temp.host().cores(), ranks(count));
                assert_eq!(turns(temp.folder.cores_for_root(&little)), None);
                assert_eq!(turns(temp.folder.cores_for_root(&much)), Some(of_root));
                assert_eq!(turns(temp.folder.cores_for_task(&much)), Some(of_task));
            }
        });
    }
}
