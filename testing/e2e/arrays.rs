//! Named arrays, pinned checkpoints, and saves in the background.

use std::sync::Barrier;

use serde_json::json;
use sheaf::{Block, Checkpoint, Element, Job, Order, Outcome, Piece, Status, View, ViewMut};

use crate::rig::*;

const SHAPE: [u64; 3] = [90, 70, 50];
const HALO: f64 = -1.0;

/// One rank's block of a field on a `grid` of ranks, and its memory, with each cell as `value`
/// gives it for its place in the whole.
fn field(name: &str, grid: [u64; 3], rank: usize, value: impl Fn(u64) -> f64) -> (Block, Vec<f64>) {
    let within = |index: u64, size: [u64; 3]| {
        [index % size[0], index / size[0] % size[1], index / size[0] / size[1]]
    };
    let edge = |step| {
        [0, 1, 2].map(|axis| SHAPE[axis] * (within(rank as u64, grid)[axis] + step) / grid[axis])
    };
    let (start, count) = (edge(0), [0, 1, 2].map(|axis| edge(1)[axis] - edge(0)[axis]));
    let held = count.map(|count| 1 + count + 2);
    let cell = |index| {
        let local = within(index, held);
        let [x, y, z] = [0, 1, 2].map(|axis| (start[axis] + local[axis]).saturating_sub(1));
        let is_inside = (0..3).all(|axis| (1..=count[axis]).contains(&local[axis]));
        if is_inside { value(x + SHAPE[0] * (y + SHAPE[1] * z)) } else { HALO }
    };
    let block = Block::whole(name, Element::Float64, Order::Fortran, &SHAPE);
    (
        block.part(&start, &count).halo(&[1; 3], &[2; 3]),
        (0..held.iter().product()).map(cell).collect(),
    )
}

fn vector(name: &str, length: u64) -> Block {
    Block::whole(name, Element::Int32, Order::C, &[length])
}

fn save_one(job: &mut Job, number: u64, block: &Block, cells: &[i32]) -> Outcome {
    job.save("f", Checkpoint(number), &[View::new(block, cells)])
}

fn load_one(job: &mut Job, block: &Block, cells: &mut [i32]) -> Outcome {
    job.load("f", None, &mut [ViewMut::new(block, cells)])
}

#[test]
pub fn arrays_are_found_by_name_on_another_grid() {
    let rig = Rig::new();
    rig.job(6, |job, rank| {
        // The second save has the same layout, and other values.
        let (salt, mut salt_cells) = field("salt", [3, 1, 2], rank, |_| 0.0);
        let (heat, heat_cells) = field("heat", [1, 6, 1], rank, |at| at as f64);
        for number in 1..=2 {
            let mut views = [View::new(&salt, &salt_cells), View::new(&heat, &heat_cells)];
            views.rotate_left(rank % 2);
            job.save("f", Checkpoint(number), &views).unwrap();
            salt_cells.copy_from_slice(&field("salt", [3, 1, 2], rank, |at| at as f64 / 2.0).1);
        }
    });
    rig.job(4, |job, rank| {
        let (name, scale) = [("salt", 0.5), ("heat", 1.0)][rank % 2];
        let (block, mut cells) = field(name, [2, 2, 1], rank, |_| 9.0);
        let report = job.load("f", None, &mut [ViewMut::new(&block, &mut cells)]).unwrap();
        assert_eq!(report.checkpoint, Checkpoint(2));
        assert!(cells == field(name, [2, 2, 1], rank, |at| at as f64 * scale).1);
    });
    let salt = json!({
        "name": "salt", "element": "float64", "order": "Fortran", "shape": SHAPE, "offset": 2_520_000
    });
    assert_eq!(rig.json("ls")["files"][0]["checkpoints"][1]["arrays"][1], salt);
    mentions(&succeeds(&mut rig.sheaf("ls f")), &["in f 1, 2", "heat: float64(90, 70, 50)"]);
}

#[test]
pub fn one_rank_that_is_wrong_gives_all_the_same_clear_error() {
    let (rig, good) = (Rig::new(), vector("a", 4));
    agreed(rig.job(3, |job, _| save_one(job, 1, &good, &[1, 2, 3, 4]))).unwrap();
    let float = Block::whole("a", Element::Float32, Order::C, &[4]);
    let cases = [
        // In a save, a rank may list other arrays than the rest.
        (vector("b", 4), None, "b: int32[4], but the checkpoint has only a"),
        (vector("a", 5).part(&[0], &[4]), Some("but rank 2 has a: int32[5]"), "has a: int32[4]"),
        (float, Some("a: float32[4] holds int32"), "a: float32[4] holds int32"),
        (vector("a", 4).part(&[1], &[4]), Some("is outside a"), "is outside a"),
        (vector("a", 4).halo(&[1], &[0]), Some("takes 20 bytes"), "memory has 16"),
    ];
    for (bad, in_save, in_load) in &cases {
        let block = |rank| if rank == 2 { bad } else { &good };
        if let Some(in_save) = in_save {
            let saved = agreed(rig.job(3, |job, rank| save_one(job, 2, block(rank), &[0; 4])));
            mentions(&refused(saved, Status::Invalid), &["rank 2", in_save]);
        }
        let (loaded, cells) = agreed(rig.job(3, |job, rank| {
            let mut cells = [0; 4];
            (load_one(job, block(rank), &mut cells), cells)
        }));
        mentions(&refused(loaded, Status::Invalid), &["rank 2", in_load]);
        assert_eq!(cells, [0; 4]);
    }
}

#[test]
pub fn an_array_that_is_replicated_on_some_ranks_only_is_refused_and_not_left_out() {
    let saved = agreed(Rig::new().job(2, |job, rank| match rank {
        0 => save_one(job, 1, &vector("a", 2).part(&[0], &[0]), &[]),
        _ => save_one(job, 1, &vector("a", 2), &[1, 2]),
    }));
    mentions(&refused(saved, Status::Invalid), &["rank 1", "replicated"]);
}

#[test]
pub fn cells_that_nobody_holds_are_inherited_only_from_the_same_arrays() {
    Rig::new().job(1, |job, _| {
        let mut cells = [9; 3];
        save_one(job, 1, &vector("a", 3), &[1, 2, 3]).unwrap();
        for (number, name, expected) in [(2, "a", [1, 7, 3]), (3, "b", [0, 7, 0])] {
            save_one(job, number, &vector(name, 3).part(&[1], &[1]), &[7]).unwrap();
            load_one(job, &vector(name, 3), &mut cells).unwrap();
            assert_eq!(cells, expected);
        }
        job.write_all("f", Checkpoint(4), 12, &[], &[]).unwrap();
        let loaded = load_one(job, &vector("b", 3), &mut cells);
        mentions(&refused(loaded, Status::Invalid), &["has no arrays"]);
    });
}

#[test]
fn a_column_is_loaded_and_inherited_in_either_order_and_a_plane_is_not() {
    Rig::new().job(1, |job, _| {
        let array = |order, shape: [u64; 2]| Block::whole("a", Element::Int32, order, &shape);
        let mut cells = [9; 4];
        save_one(job, 1, &array(Order::C, [1, 4]), &[1, 2, 3, 4]).unwrap();
        save_one(job, 2, &array(Order::Fortran, [1, 4]).part(&[0, 1], &[1, 1]), &[7]).unwrap();
        load_one(job, &array(Order::C, [1, 4]), &mut cells).unwrap();
        assert_eq!(cells, [1, 7, 3, 4]);
        save_one(job, 3, &array(Order::C, [2, 2]), &[1, 2, 3, 4]).unwrap();
        refused(load_one(job, &array(Order::Fortran, [2, 2]), &mut cells), Status::Invalid);
    });
}

#[test]
pub fn a_list_near_the_limit_is_saved_and_one_past_it_is_refused() {
    let rig = Rig::new();
    let blocks: Vec<_> =
        (0..65_537).map(|index| vector(&format!("tracer number {index:05}"), 1)).collect();
    rig.job(2, |job, _| {
        let views: Vec<_> = blocks.iter().map(|block| View::new(block, &[5i32])).collect();
        let error = refused(job.save("f", Checkpoint(1), &views), Status::Invalid);
        mentions(&error, &["65537 arrays, and the limit is 65536"]);
        (1..=3).for_each(|number| _ = job.save("f", Checkpoint(number), &views[1..]).unwrap());
        assert_eq!(job.pin("f", None).unwrap().arrays.iter().count(), 65_536);
    });
    succeeds(&mut rig.sheaf("verify f"));
}

#[test]
pub fn a_pinned_checkpoint_is_read_or_has_expired() {
    let rig = Rig::new();
    rig.job(1, |job, _| {
        let save = |job: &mut Job, number, value| {
            save_one(job, number, &vector("a", 1), &[value]).unwrap()
        };
        save(job, 1, 11);
        let pinned = job.pin("f", None).unwrap();
        let read = |job: &mut Job| {
            let mut bytes = [0; 4];
            let outcome = job.read_pinned(&pinned, &[Piece { offset: 0, length: 4 }], &mut bytes);
            (outcome.err().map(|error| error.status), i32::from_ne_bytes(bytes))
        };
        save(job, 2, 22);
        assert_eq!(read(job), (None, 11));
        save(job, 3, 33);
        assert_eq!(read(job), (Some(Status::Expired), 0));
        succeeds(&mut rig.sheaf("rm f"));
        assert_eq!(read(job), (Some(Status::Expired), 0));
        save(job, 1, 44);
        assert_eq!(read(job), (Some(Status::Expired), 0));
    });
}

#[test]
pub fn a_load_of_the_newest_starts_again_if_that_expires_between_its_two_calls() {
    let (rig, block) = (Rig::new(), vector("a", 1));
    let save = |number| rig.job(1, |job, _| save_one(job, number, &block, &[number as i32]));
    save(1);
    let loaded = rig.job(2, |job, rank| {
        let mut cells = [0];
        if rank == 0 {
            load_one(job, &block, &mut cells).unwrap();
        } else {
            // The same calls, made one at a time.
            let overtaken = job.pin("f", None).unwrap();
            _ = [2, 3].map(save);
            assert_eq!(job.load_pinned(&overtaken, &mut []).unwrap_err().status, Status::Expired);
            load_one(job, &block, &mut cells).unwrap();
        }
        cells
    });
    assert_eq!(loaded, [[3], [3]]);
}

#[test]
pub fn a_save_in_the_background_has_its_snapshot_and_ends_only_with_the_last_rank() {
    let (rig, turn) = (Rig::new(), Barrier::new(2));
    rig.job(2, |job, rank| {
        // Each round's snapshot is larger or smaller than the last.
        for (number, length) in [(1, 1000), (2, 500_000), (3, 10)] {
            let block = vector("a", 2 * length).part(&[rank as u64 * length], &[length]);
            let mut cells = vec![number as i32; length as usize];
            _ = (rank == 1).then(|| turn.wait());
            let saving =
                job.begin_save("f", Checkpoint(number), &[View::new(&block, &cells)]).unwrap();
            cells.fill(-1);
            if rank == 0 {
                assert_eq!(saving.test(), None);
                turn.wait();
            }
            load_one(job, &block, &mut cells).unwrap();
            assert!(cells.iter().all(|cell| *cell == number as i32));
            assert_eq!(saving.test().unwrap().unwrap().checkpoint, Checkpoint(number));
        }
        refused(job.begin_save("f", Checkpoint(3), &[]).unwrap().wait(), Status::Conflict);
    });
}

#[test]
pub fn leaving_waits_for_the_background_and_a_death_fails_it() {
    let rig = Rig::new();
    let savings = rig.job(3, |job, _| job.begin_save("f", Checkpoint(1), &[]).unwrap());
    assert!(savings.iter().all(|saving| matches!(saving.test(), Some(Ok(_)))));
    rig.share(3).in_threads(|settings| {
        let mut job = Job::join_with(&settings).unwrap();
        job.pin("f", None).unwrap();
        if settings.rank.0 != 2 {
            refused(job.begin_save("f", Checkpoint(2), &[]).unwrap().wait(), Status::PeerLost);
        }
    });
}
