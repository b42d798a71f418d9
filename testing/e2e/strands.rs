//! Large calls, in which the ranks of a node write and read for themselves.

use std::fs;

use fastrand::Rng;
use sheaf::{Buffers, Job};
use sheaf_core::folder::Format;
use sheaf_core::{Checkpoint, Outcome, Status};
use sheaf_local::{ClusterShape, NodeRanks, Role};

use crate::folder::largest_file;
use crate::image::{Image, Layout, content, dealt, overlapping, piece, scattered};
use crate::rig::*;

const SIZE: u64 = 100 * MIB + 11;
const RECORD: u64 = 8200;

fn folder() -> Rig {
    Rig::folder_keeping(Format::Segments, 2)
}

fn servers() -> Rig {
    Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() })
}

/// Three ranks with a third each, and one with a single piece, which lies between the first two of rank 0.
fn skewed() -> Layout {
    let mut layout = dealt(SIZE, 3, RECORD);
    let single = layout[1].remove(0);
    layout.push(vec![single]);
    layout
}

fn on_one_node(
    rig: &Rig,
    ranks: usize,
    part: impl Fn(&mut Job, usize) -> Outcome + Sync,
) -> Outcome {
    agreed(play(&NodeRanks::whole(rig.location(), ranks as u32, 1), part))
}

fn save(rig: &Rig, number: u64, layout: &Layout) -> Outcome {
    on_one_node(rig, layout.len(), |job, rank| write(job, "f", number, SIZE, &layout[rank]))
}

fn load(rig: &Rig, layout: &Layout, image: &Image) -> Outcome {
    on_one_node(rig, layout.len(), |job, rank| image.check(job, "f", None, &layout[rank]))
}

/// The ranks whose first two pieces are side by side in some file of checkpoint `number`.
fn ranks_with_files(rig: &Rig, number: u64, layout: &Layout) -> Vec<usize> {
    let files = files_under(&rig.store().join(format!("f.sheaf/{number}")));
    let files = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    let has_file = |rank: &usize| {
        let start = layout[*rank].get(..2).map(|pieces| content(number, pieces));
        let mut windows = files.iter().flat_map(|file| file.chunks(MIB as usize));
        start.is_some_and(|start| windows.any(|window| window.starts_with(&start)))
    };
    (0..layout.len()).filter(has_file).collect()
}

#[test]
fn only_a_rank_that_has_many_bytes_writes_its_own_in_the_background_too() {
    let (rig, layout) = (folder(), skewed());
    save(&rig, 1, &layout).unwrap();
    assert_eq!(ranks_with_files(&rig, 1, &layout), [0, 1, 2]);

    let first_in_background = |job: &mut Job, rank: usize| {
        let pieces = &layout[rank];
        if rank > 0 {
            return write(job, "f", 2, SIZE, pieces);
        }
        let bytes = content(2, pieces);
        #[allow(unsafe_code)]
        // SAFETY: nothing is lent.
        let saving = unsafe {
            job.begin_write_from(Buffers::Snapshot, "f", Checkpoint(2), SIZE, pieces, &bytes)
        };
        saving?.wait()
    };
    on_one_node(&rig, layout.len(), first_in_background).unwrap();
    assert_eq!(ranks_with_files(&rig, 2, &layout), [0, 1, 2]);
    load(&rig, &layout, &Image::default().updated(2, SIZE, &layout)).unwrap();
}

#[test]
fn ranks_with_little_write_their_own_if_they_have_much_together() {
    let rig = folder();
    let layout = dealt(SIZE, 16, RECORD);
    save(&rig, 1, &layout).unwrap();
    assert_eq!(ranks_with_files(&rig, 1, &layout).len(), 16);
    let image = Image::default().updated(1, SIZE, &layout);
    load(&rig, &layout, &image).unwrap();
    load(&rig, &dealt(SIZE, 14, 5000), &image).unwrap();
}

#[test]
fn any_grid_reads_the_same_bytes_and_few_in_vain_also_with_holes_and_after_an_update() {
    for rig in [folder(), servers(), Rig::folder_keeping(Format::Flat, 2)] {
        let mut layout = skewed();
        layout[0].iter_mut().for_each(|piece| piece.length -= piece.length / 100);
        save(&rig, 1, &layout).unwrap();
        let image = Image::default().updated(1, SIZE, &layout);
        let reversed = layout.iter().rev().cloned().collect();
        for readers in [reversed, dealt(SIZE, 7, 5000)] {
            let report = load(&rig, &readers, &image).unwrap();
            assert!(report.traffic.storage < SIZE * 3 / 2, "{report:?}");
        }

        let mut rng = Rng::with_seed(1);
        let update = scattered(&mut rng, SIZE, 5, 100_000, 0.02);
        save(&rig, 2, &update).unwrap();
        let image = image.updated(2, SIZE, &update);
        load(&rig, &layout, &image).unwrap();
        rig.load("f", None, &overlapping(&mut rng, SIZE, 4), &image).unwrap();
    }
}

/// Each rank's index is longer than all that its reader keeps of them.
#[test]
fn tiny_pieces_are_read_on_other_ranks_with_little_in_vain() {
    let (rig, layout) = (folder(), dealt(SIZE, 24, 40));
    save(&rig, 1, &layout).unwrap();
    let image = Image::default().updated(1, SIZE, &layout);
    let report = load(&rig, &dealt(SIZE, 5, 100), &image).unwrap();
    assert!(report.traffic.storage < SIZE * 3 / 2, "{report:?}");
}

#[test]
fn ranks_that_have_swapped_two_pieces_are_not_taken_for_those_that_saved() {
    let (rig, mut layout) = (folder(), skewed());
    save(&rig, 1, &layout).unwrap();
    let image = Image::default().updated(1, SIZE, &layout);
    (layout[0][500], layout[2][500]) = (layout[2][500], layout[0][500]);
    load(&rig, &layout, &image).unwrap();
}

#[test]
fn one_byte_that_two_ranks_of_a_node_have_is_refused_even_if_a_hole_makes_up_for_it() {
    let (rig, layout) = (folder(), skewed());
    for rank in [2, 3] {
        let mut overlapping = layout.clone();
        overlapping[0][700].length -= 1;
        overlapping[rank].push(piece(layout[0][1500].offset + 17, 1));
        mentions(&refused(save(&rig, 1, &overlapping), Status::Invalid), &["overlap"]);
    }
}

#[test]
fn a_damaged_file_is_corrupt_on_every_grid() {
    let (rig, layout) = (folder(), skewed());
    save(&rig, 1, &layout).unwrap();
    let file = largest_file(&rig, "f.sheaf/1");
    let mut bytes = fs::read(&file).unwrap();
    bytes[20 * MIB as usize] ^= 1;
    fs::remove_file(&file).unwrap();
    fs::write(&file, bytes).unwrap();
    let image = Image::default().updated(1, SIZE, &layout);
    for readers in [layout, dealt(SIZE, 7, 5000)] {
        refused(load(&rig, &readers, &image), Status::Corrupt);
    }
}

#[test]
fn ranks_read_and_write_around_a_lost_server() {
    let (rig, layout) = (servers(), skewed());
    save(&rig, 1, &layout).unwrap();
    rig.destroy(Role::Server.number(3));
    load(&rig, &layout, &Image::default().updated(1, SIZE, &layout)).unwrap();
    save(&rig, 2, &layout).unwrap();
    load(&rig, &layout, &Image::default().updated(2, SIZE, &layout)).unwrap();
}
