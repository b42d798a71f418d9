//! Writing while servers cannot reach the catalog.

use std::time::Duration;

use sheaf_core::ServerId;
use sheaf_core::image::Blob;
use sheaf_store::SegmentWriter;

use crate::rig::{Rig, STRIPE, SUSPECT_AFTER, content};

/// The stripes of a group, with its parity.
const GROUP: usize = 9;

/// Each count of servers whose leases have lapsed at the start, with each length of the outage in seconds.
fn timings() -> impl Iterator<Item = (u16, u64)> {
    (1..=10).flat_map(|lapsed| (1..20).map(move |away| (lapsed, away)))
}

/// The servers' leases lapse one after another, so some have taken their stripes when the others refuse.
/// Returns only once the stripes that have lost a race have arrived too.
async fn outage(rig: &Rig, lapsed: u16, seconds_away: u64) {
    let set_on_first =
        |count, lacks| (0..count).for_each(|id| rig.disk(ServerId(id)).set_lacks_catalog(lacks));
    set_on_first(lapsed, true);
    rig.host.sleep(Duration::from_millis(100)).await;
    set_on_first(10, true);
    rig.host.sleep(Duration::from_secs(seconds_away)).await;
    set_on_first(10, false);
    rig.host.sleep(5 * SUSPECT_AFTER).await;
}

fn stripes_on_disks(rig: &Rig) -> usize {
    (0..10).map(|id| rig.disk(ServerId(id)).stripe_count()).sum()
}

#[tokio::test(start_paused = true)]
async fn a_group_takes_no_more_room_whenever_the_catalog_goes_and_returns() {
    /// The late stripes are hedged, and the loser of such a race keeps its room.
    const HEDGES: usize = 2;
    for (lapsed, seconds_away) in timings() {
        let rig = Rig::new(10, 1);
        let writer = rig.writer(0);
        let ((), put) = tokio::join!(
            biased;
            outage(&rig, lapsed, seconds_away),
            writer.put(content(8 * STRIPE))
        );
        let case =
            format!("{lapsed} leases had lapsed, and the catalog was away for {seconds_away} s");
        match put {
            Ok(blob) => {
                assert!(matches!(blob, Blob::Groups(groups) if groups.len() == 1), "{case}");
                // Of the servers that were in touch at first, only the spare one may have taken hedges.
                let has_several = |id: &u16| rig.disk(ServerId(*id)).stripe_count() > 1;
                assert!((lapsed..10).filter(has_several).count() <= 1, "{case}");
                let stored = stripes_on_disks(&rig);
                assert!((GROUP..=GROUP + HEDGES).contains(&stored), "{case}: {stored} stripes");
            }
            Err(error) => assert!(seconds_away >= 8, "{case}: {error}"),
        }
    }
}

/// The guide's sizing leaves room for 1.125 times a checkpoint, and for one server's share.
#[tokio::test(start_paused = true)]
async fn a_checkpoint_stays_within_the_sizing_whenever_the_catalog_goes_and_returns() {
    const GROUPS: usize = 10;
    const ALLOWED: usize = GROUPS * GROUP + GROUPS * GROUP / 10;
    for (lapsed, seconds_away) in timings() {
        let rig = Rig::new(10, 1);
        let writer = rig.writer(0).with_groups_at_once(4);
        let ((), put) = tokio::join!(
            biased;
            outage(&rig, lapsed, seconds_away),
            writer.put(content(GROUPS * 8 * STRIPE))
        );
        let case =
            format!("{lapsed} leases had lapsed, and the catalog was away for {seconds_away} s");
        let stored = stripes_on_disks(&rig);
        match put {
            Ok(_) => assert!(stored <= ALLOWED, "{case}: {stored} stripes"),
            Err(error) => assert!(seconds_away >= 8, "{case}: {error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_are_cut_off_from_the_catalog_are_left_out() {
    for (cut_off, length) in (1..=5).flat_map(|it| [(it, 10), (it, 8 * STRIPE)]) {
        let rig = Rig::new(10, 1);
        (0..cut_off).for_each(|id| rig.disk(ServerId(id)).set_lacks_catalog(true));
        let blob = rig.within(5 * SUSPECT_AFTER, rig.writer(0).put(content(length))).await;
        rig.check(&blob.unwrap(), length).await;
    }
}
