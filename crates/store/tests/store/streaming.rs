//! Windows that a writer takes from a rank a stripe at a time, and that a reader gives back in halves.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use sheaf_core::codec::scramble;
use sheaf_core::extents::Extents;
use sheaf_core::image::Blob;
use sheaf_core::{ByteRange, ServerId, Status};
use sheaf_store::{Reader, SegmentReader, SegmentWriter, Untaken, WindowBudget, Writer};

use crate::rig::{Rig, STRIPE, SUSPECT_AFTER, server_of};

const GROUP: usize = 8 * STRIPE;
/// Less than any stripe takes to be late.
const MOMENT: Duration = Duration::from_millis(50);

/// A rank that has room for one group.
struct Rank {
    room: Arc<WindowBudget>,
    taken: Arc<AtomicUsize>,
}

impl Rank {
    fn with_parity(parity: usize) -> Self {
        Self { room: WindowBudget::new(1, GROUP + parity * STRIPE), taken: Arc::default() }
    }

    fn window(&self, length: usize) -> Untaken {
        let taken = self.taken.clone();
        let take = move |start: usize, into: &mut [u8]| {
            taken.fetch_add(into.len(), Relaxed);
            into.iter_mut().zip(start as u64..).for_each(|(byte, at)| *byte = scramble(at) as u8);
            Ok(())
        };
        Untaken { length, room: self.room.clone(), take: Box::new(take) }
    }

    async fn put(&self, writer: &Writer, length: usize) -> Blob {
        writer.put_untaken(&Extents::default(), &self.window(length)).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_of_any_length_is_taken_once_and_survives_the_loss_of_servers() {
    for length in [1, 100, STRIPE + 1, GROUP - 5, GROUP] {
        let mut rig = Rig::new(11, 2);
        let rank = Rank::with_parity(2);
        let blob = rank.put(&rig.writer(0), length).await;
        assert_eq!(rank.taken.load(Relaxed), length);
        rig.kill(server_of(&blob, 0));
        rig.kill(server_of(&blob, blob.groups()[0].width()));
        rig.check(&blob, length).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_group_does_not_wait_for_a_late_stripe() {
    let rig = Rig::new(10, 1);
    let rank = Rank::with_parity(1);
    let writer = rig.writer(0);
    // The server that was left out has had least, so the next group has it.
    let first = rank.put(&writer, GROUP).await;
    let left_out = (0..10).map(ServerId).find(|id| first.stripes().all(|it| it.server != *id));
    rig.disk(left_out.unwrap()).hang_secretly();
    let look = async {
        rig.host.sleep(MOMENT).await;
        rank.taken.load(Relaxed)
    };
    let puts = join_all([rank.put(&writer, GROUP), rank.put(&writer, GROUP)]);
    let (blobs, taken) = rig.within(SUSPECT_AFTER / 2, join(puts, look)).await;
    assert_eq!(taken, 3 * GROUP);
    assert!(writer.traffic() > 3 * 9 * STRIPE as u64, "the late stripe is sent again");
    for blob in blobs {
        rig.check(&blob, GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_more_is_taken_than_there_is_room_for() {
    let rig = Rig::new(10, 1);
    let rank = Rank::with_parity(1);
    let writer = rig.writer(0);
    (0..10).for_each(|id| rig.disk(ServerId(id)).hang_secretly());
    let recover = async {
        rig.host.sleep(SUSPECT_AFTER / 4).await;
        assert_eq!(rank.taken.load(Relaxed), GROUP);
        (0..10).for_each(|id| rig.disk(ServerId(id)).recover());
    };
    let puts = join_all([GROUP; 3].map(|length| rank.put(&writer, length)));
    rig.within(SUSPECT_AFTER, join(puts, recover)).await;
    assert_eq!(writer.traffic(), 3 * 9 * STRIPE as u64, "a stripe that waits for room is not late");
}

#[tokio::test(start_paused = true)]
async fn groups_become_narrower_when_servers_die_under_them() {
    let mut rig = Rig::new(10, 1);
    let rank = Rank::with_parity(1);
    let writer = rig.writer(0);
    rank.put(&writer, GROUP).await;
    (0..4).for_each(|id| rig.kill(ServerId(id)));
    let puts = join_all([GROUP; 3].map(|length| rank.put(&writer, length)));
    for blob in rig.within(SUSPECT_AFTER, puts).await {
        assert_eq!(blob.groups()[0].width(), 5);
        rig.check(&blob, GROUP).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_fails_fails_its_window_and_frees_its_room() {
    let rig = Rig::new(10, 1);
    let rank = Rank::with_parity(1);
    let writer = rig.writer(0);
    let take = |start, _: &mut [u8]| match start / STRIPE {
        3 => Err(Status::Invalid.because("the call has ended")),
        _ => Ok(()),
    };
    let window = Untaken { take: Box::new(take), ..rank.window(GROUP) };
    let error = writer.put_untaken(&Extents::default(), &window).await.unwrap_err();
    assert_eq!(error.status, Status::Invalid);
    rig.within(MOMENT, rank.put(&writer, GROUP)).await;
}

#[tokio::test(start_paused = true)]
async fn a_group_is_read_in_halves_only_while_nothing_has_to_be_rebuilt() {
    let rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    let all = ByteRange::at(0, GROUP as u64);
    let reader = rig.reader();
    assert_eq!(reader.halfway(&blob, all), Some(all.len() / 2));
    assert_eq!(reader.halfway(&blob, ByteRange::at(0, all.len() / 2)), None);

    let wary = Reader::new(&rig.servers, [server_of(&blob, 7)].into());
    assert_eq!(wary.halfway(&blob, all), None);

    rig.disk(server_of(&blob, 7)).hang_secretly();
    reader.read(&blob, all).await.unwrap();
    assert_eq!(reader.halfway(&blob, all), None);
}
