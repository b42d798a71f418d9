//! Saves in which each node writes its own bytes, however they interleave with the other nodes'.

use std::fs;

use fastrand::Rng;
use sheaf_core::folder::Format;
use sheaf_core::{FileName, Outcome, Status};
use sheaf_local::{ClusterShape, CommandClient, NodeRanks, Role};

use crate::image::{Image, Layout, dealt, overlapping, piece, same_bytes, scattered};
use crate::rig::*;

const SIZE: u64 = 150 * MIB + 11;
const RECORD: u64 = 8200;

fn rig() -> Rig {
    Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() })
}

/// Six ranks on three nodes, each of which has a part of every stripe.
fn interleaved() -> Layout {
    dealt(SIZE, 6, RECORD)
}

/// The exchange would move two thirds of the bytes. A node that lost a race gives some away too.
#[track_caller]
fn stayed_on_their_nodes(outcome: Outcome) {
    let report = outcome.unwrap();
    assert!(report.traffic.exchange < SIZE / 100 || report.revoked > 0, "{report:?}");
}

#[test]
fn neither_a_save_nor_a_restart_on_the_same_grid_exchanges_bytes() {
    let (rig, layout) = (rig(), interleaved());
    for number in 1..=2 {
        stayed_on_their_nodes(rig.save("f", number, SIZE, &layout));
        let image = Image::default().updated(number, SIZE, &layout);
        stayed_on_their_nodes(rig.load("f", None, &layout, &image));
    }
}

#[test]
fn other_grids_and_export_read_the_same_bytes_also_after_updates() {
    let (rig, layout, mut rng) = (rig(), interleaved(), Rng::with_seed(1));
    stayed_on_their_nodes(rig.save("f", 1, SIZE, &layout));
    let mut image = Image::default().updated(1, SIZE, &layout);
    for (number, share) in (2..).zip([0.01, 0.3, 0.9]) {
        rig.expect("f", &image);
        rig.load("f", None, &overlapping(&mut rng, SIZE, 4), &image).unwrap();
        let update = scattered(&mut rng, SIZE, 5, 100_000, share);
        rig.save("f", number, SIZE, &update).unwrap();
        image = image.updated(number, SIZE, &update);
        rig.load("f", None, &layout, &image).unwrap();
    }
    succeeds(&mut rig.sheaf("export f flat"));
    same_bytes(&fs::read(rig.dir().join("flat")).unwrap(), &image.bytes);
}

#[test]
fn a_save_with_holes_replaces_one_that_had_the_same_holes() {
    let (rig, mut layout) = (rig(), interleaved());
    layout.iter_mut().flatten().for_each(|piece| piece.length -= piece.length / 10);
    for number in 1..=3 {
        stayed_on_their_nodes(rig.save("f", number, SIZE, &layout));
        rig.expect("f", &Image::default().updated(number, SIZE, &layout));
    }
}

#[test]
fn one_byte_that_two_nodes_have_is_refused_even_if_a_hole_makes_up_for_it() {
    let (rig, layout) = (rig(), interleaved());
    let image = rig.save_whole("f", 1, 1000);
    for file in ["f", "new"] {
        let mut overlapping = layout.clone();
        overlapping[0][700].length -= 1;
        overlapping[5].push(piece(layout[0][1500].offset + 17, 1));
        mentions(&refused(rig.save(file, 2, SIZE, &overlapping), Status::Invalid), &["overlap"]);
    }
    rig.expect("f", &image);
}

#[test]
fn a_lost_server_is_read_around_and_then_rebuilt() {
    let (rig, layout) = (rig(), interleaved());
    stayed_on_their_nodes(rig.save("f", 1, SIZE, &layout));
    let image = Image::default().updated(1, SIZE, &layout);
    for id in [3, 7] {
        rig.destroy(Role::Server.number(id));
        rig.expect("f", &image);
        rig.load("f", None, &layout, &image).unwrap();
        succeeds(&mut rig.sheaf("up ."));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
    succeeds(&mut rig.sheaf("verify f"));
}

#[test]
fn small_saves_do_not_multiply_the_manifest_by_the_nodes() {
    const NODES: u32 = 24;
    const SAVES: u64 = 12;
    let size = u64::from(NODES) * 9 * MIB;
    for rig in [rig(), Rig::folder_keeping(Format::Segments, 2)] {
        let client = CommandClient::new(sheaf_fs::open_site(&rig.location()).unwrap(), 1).unwrap();
        let manifest_bytes = || {
            let file = client.file(&FileName::new("f").unwrap()).unwrap();
            file.checkpoints.last().unwrap().root.blob.length()
        };
        let layout = dealt(size, NODES as usize, 32 << 10);
        let nodes = || NodeRanks::whole(rig.location(), NODES, NODES);
        agreed(play(&nodes(), |job, rank| write(job, "f", 1, size, &layout[rank]))).unwrap();
        let mut image = Image::default().updated(1, size, &layout);
        let first = manifest_bytes();

        // Each save is large enough to compact the bytes around it, which cuts a hole in a band.
        let mut rng = Rng::with_seed(1);
        for number in 2..2 + SAVES {
            let update = vec![vec![piece(rng.u64(..size - 3 * MIB), 3 * MIB)]];
            rig.save("f", number, size, &update).unwrap();
            image = image.updated(number, size, &update);
            let bytes = manifest_bytes();
            assert!(bytes < first + number * 1500, "{bytes} bytes at {number}, from {first}");
        }
        rig.expect("f", &image);
        agreed(play(&nodes(), |job, rank| image.check(job, "f", None, &layout[rank]))).unwrap();
        succeeds(&mut rig.sheaf("verify f"));
    }
}
