//! A stripe that is late is had elsewhere, without any help from the server that is late.

use std::sync::mpsc;
use std::time::Duration;

use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, LostParts};
use sheaf_core::{ByteRange, ServerId};
use sheaf_net::Budget;
use sheaf_store::{Rebuild, SegmentReader, SegmentWriter};

use crate::rig::{Rig, STRIPE, SUSPECT_AFTER, server_of};

#[tokio::test(start_paused = true)]
async fn a_read_of_one_stripe_is_hedged() {
    let rig = Rig::new(10, 1);
    let blob = rig.put(0).await;
    rig.disk(server_of(&blob, 0)).hang_secretly();
    rig.within(SUSPECT_AFTER / 2, rig.check(&blob, 100)).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_become_needless_is_withdrawn_before_its_group_ends() {
    let usual = Rig::new(11, 1).put(0).await;
    let (rig, all) = (Rig::new(11, 1), (0..11).map(ServerId));
    let spares = all.clone().filter(|id| usual.stripes().all(|it| it.server != *id));
    let (slow, hung) = (server_of(&usual, 0), server_of(&usual, 1));
    spares.clone().chain([slow, hung]).for_each(|id| rig.disk(id).hang_secretly());
    let recover = async {
        // By then both stripes have been sent once more.
        rig.host.sleep(Duration::from_millis(250)).await;
        rig.disk(slow).recover();
        rig.host.sleep(Duration::from_millis(50)).await;
        spares.for_each(|id| rig.disk(id).recover());
    };
    let (blob, ()) = futures::future::join(rig.put(0), recover).await;
    assert!(server_of(&blob, 0) == slow && server_of(&blob, 1) != hung);
    assert_eq!(all.map(|id| rig.disk(id).stripe_count()).sum::<usize>(), 9);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_turns_to_the_second_parity_if_one_of_its_sources_is_late() {
    let mut rig = Rig::new(11, 2);
    let blob = rig.put(0).await;
    rig.kill(server_of(&blob, 0));
    rig.disk(server_of(&blob, 1)).hang_secretly();
    rig.within(SUSPECT_AFTER / 2, rig.check(&blob, 100)).await;
    rig.within(SUSPECT_AFTER / 2, rig.check(&blob, 2 * STRIPE)).await;
}

/// Repairing one stripe reads only that stripe, and writes only that stripe.
#[tokio::test(start_paused = true)]
async fn a_repair_waits_neither_for_the_old_server_nor_for_the_new_one() {
    for late in 0..2 {
        let rig = Rig::new(11, 1);
        let (first, length) = (rig.writer(0), 8 * STRIPE as u64);
        let data = rig.put(0).await;
        let stripe = data.groups()[0].stripes[0];
        let unused = (0..11).map(ServerId).filter(|id| data.stripes().all(|s| s.server != *id));
        for server in [stripe.server, unused.clone().nth(late).unwrap()] {
            rig.disk(server).hang_secretly();
        }
        let extents = Extents::from_iter([ByteRange::at(0, length)]);
        let segment = first.finish(&[Entry { extents, data }], &[]).await.unwrap();
        let (lost, memory) = ([(stripe.server, stripe.object)].into(), Budget::new(1 << 20));
        let (reader, writer) = (rig.reader(), |pass| rig.writer(1 + pass));
        let repair = Rebuild::new(&reader, &writer, &memory);
        let rebuilt =
            rig.within(SUSPECT_AFTER, repair.segment(&segment, &lost)).await.unwrap().stored;
        rig.check(&reader.entries(&rebuilt).await.unwrap()[0].data, 8 * STRIPE).await;
    }
}

/// Otherwise its aggregator would take a long repair for one that crawls.
#[tokio::test(start_paused = true)]
async fn a_repair_reports_each_group_that_it_has_rebuilt() {
    let (rig, length) = (Rig::new(11, 1), 8 * STRIPE as u64);
    let (mut entries, mut lost) = (Vec::new(), LostParts::new());
    for serial in 0..2 {
        let data = rig.put(serial).await;
        lost.extend(data.stripes().take(1).map(|stripe| (stripe.server, stripe.object)));
        let extents = Extents::from_iter([ByteRange::at(u64::from(serial) * length, length)]);
        entries.push(Entry { extents, data });
    }
    let segment = rig.writer(2).finish(&entries, &[]).await.unwrap();
    let (reader, writer, memory) =
        (rig.reader(), |pass| rig.writer(3 + pass), Budget::new(1 << 20));
    let (sender, reports) = mpsc::channel();
    let report = |bytes| sender.send(bytes).unwrap();
    let repair = Rebuild { progress: &report, ..Rebuild::new(&reader, &writer, &memory) };
    repair.segment(&segment, &lost).await.unwrap();
    assert_eq!(Vec::from_iter(reports.try_iter()), [length; 2]);
}
