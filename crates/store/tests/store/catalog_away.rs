//! Writing while servers cannot reach the catalog.

use std::time::Duration;

use sheaf_core::ServerId;
use sheaf_core::image::Blob;
use sheaf_store::SegmentWriter;

use crate::rig::{Rig, STRIPE, SUSPECT_AFTER, content};

/// The servers' leases lapse one after another, so some have taken their stripes when the others refuse.
#[tokio::test(start_paused = true)]
async fn a_group_takes_no_more_room_whenever_the_catalog_goes_and_returns() {
    for (lapsed, seconds_away) in (1..=10).flat_map(|it| (1..20).map(move |away| (it, away))) {
        let rig = Rig::new(10, 1);
        let set_on_first = |count, lacks| {
            (0..count).for_each(|id| rig.disk(ServerId(id)).set_lacks_catalog(lacks))
        };
        set_on_first(lapsed, true);
        let outage = async {
            rig.host.sleep(Duration::from_millis(100)).await;
            set_on_first(10, true);
            rig.host.sleep(Duration::from_secs(seconds_away)).await;
            set_on_first(10, false);
        };
        let writer = rig.writer(0);
        let (put, ()) = tokio::join!(writer.put(content(8 * STRIPE)), outage);
        let case =
            format!("{lapsed} leases had lapsed, and the catalog was away for {seconds_away} s");
        match put {
            Ok(blob) => {
                assert!(matches!(blob, Blob::Groups(groups) if groups.len() == 1), "{case}");
                // Of the servers that were in touch at first, only the spare one may have taken hedges.
                let has_several = |id: &u16| rig.disk(ServerId(*id)).stripe_count() > 1;
                assert!((lapsed..10).filter(has_several).count() <= 1, "{case}");
            }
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
