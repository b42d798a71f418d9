//! Arrays that ranks hold by the ids of their cells, and the cells that no rank holds.

use sheaf::{
    Block, Checkpoint, Element, Job, Map, Metadata, Order, SheafError, Status, View, ViewMut,
};
use sheaf_local::NodeRanks;

use crate::rig::*;

const LEVELS: u64 = 3;
const ROWS: u64 = 250;
const COLUMNS: u64 = 400;
const SURFACE: i64 = (ROWS * COLUMNS) as i64;
const FILL: i32 = -999;

/// It comes first in the file, so that the others begin at an odd offset.
fn flag() -> Block {
    Block::whole("a flag", Element::Int8, Order::C, &[3])
}

fn field(name: &str) -> Block {
    Block::whole(name, Element::Int32, Order::C, &[LEVELS, ROWS, COLUMNS])
}

fn is_land(id: i64) -> bool {
    id % 7 == 3 || id % 1000 > 800
}

/// The cells of the sea that fall to `rank` of `ranks`, out of order.
fn sea_of(rank: usize, ranks: usize) -> Vec<i64> {
    let shuffled = (0..SURFACE).map(|index| index * 7919 % SURFACE);
    shuffled.filter(|id| !is_land(*id) && (id / 3) as usize % ranks == rank).collect()
}

fn value(step: i32, level: u64, id: i64) -> i32 {
    step * 1_000_000 + (level as i64 * SURFACE + id) as i32
}

fn cells_of(ids: &[i64], cell: impl Fn(u64, i64) -> i32) -> Vec<i32> {
    let level = |level| Vec::from_iter(ids.iter().map(|&id| cell(level, id)));
    (0..LEVELS).flat_map(level).collect()
}

fn load(job: &mut Job, block: &Block, count: usize) -> Vec<i32> {
    let mut cells = vec![i32::MIN; count];
    job.load("f", None, &mut [ViewMut::new(block, &mut cells)]).unwrap();
    cells
}

fn whole(job: &mut Job, name: &str) -> Vec<i32> {
    load(job, &field(name), LEVELS as usize * SURFACE as usize)
}

fn everywhere(cell: impl Fn(u64, i64) -> i32) -> Vec<i32> {
    cells_of(&Vec::from_iter(0..SURFACE), cell)
}

fn with_fill_value(fill: i32) -> Metadata {
    let mut metadata = Metadata::default();
    metadata.array_mut("salt").attribute("_FillValue", i64::from(fill));
    metadata
}

#[test]
pub fn a_masked_mesh_restarts_on_another_map_and_every_reader_sees_its_fill_value() {
    let rig = Rig::new();
    rig.job(4, |job, rank| {
        // The first save has the land too, which the next must not inherit.
        let all = Vec::from_iter((0..SURFACE).filter(|id| *id as usize % 4 == rank));
        for (step, mut ids) in [(1, all), (2, sea_of(rank, 4)), (3, sea_of(rank, 4))] {
            ids.insert(5, -1);
            let owned = ids.len();
            ids.extend([0, 1, 2]);
            let map = Map::new(&ids, owned).unwrap();
            let mut cells = cells_of(&ids, |level, id| value(step, level, id));
            cells.chunks_mut(ids.len()).for_each(|level| level[owned..].fill(-1));
            let blocks = ["heat", "salt"].map(|name| field(name).by_map(&map, 1..3));
            let flag = flag();
            let mut views = Vec::from_iter(blocks.iter().map(|block| View::new(block, &cells)));
            views.push(View::new(&flag, &[1i8, 2, 3]));
            job.save_with("f", Checkpoint(step as u64), &views, &with_fill_value(FILL)).unwrap();
        }
    });
    let saved = |land| move |level, id| if is_land(id) { land } else { value(3, level, id) };
    rig.job(3, |job, rank| {
        let mut ids = sea_of(rank, 3);
        let owned = ids.len();
        // Ghosts that the rank owns too, padding, and land.
        ids.extend([ids[0], ids[0], -5, 3, SURFACE - 1]);
        let block = field("salt").by_map(&Map::new(&ids, owned).unwrap(), 1..3);
        let expected = |level, id| if id < 0 { i32::MIN } else { saved(FILL)(level, id) };
        assert!(load(job, &block, LEVELS as usize * ids.len()) == cells_of(&ids, expected));
        assert!(whole(job, "salt") == everywhere(saved(FILL)));
        assert!(whole(job, "heat") == everywhere(saved(0)));
    });
    let arrays = [everywhere(saved(0)), everywhere(saved(FILL))].concat();
    let bytes = [1, 2, 3].into_iter().chain(arrays.into_iter().flat_map(i32::to_ne_bytes));
    succeeds(&mut rig.sheaf("export f f.bin"));
    assert!(std::fs::read(rig.dir().join("f.bin")).unwrap() == Vec::from_iter(bytes));
}

#[test]
pub fn a_cell_that_no_save_has_held_has_the_fill_value_and_any_other_is_inherited() {
    Rig::new().job(2, |job, rank| {
        let mut held_since = [None; ROWS as usize];
        // The first save gives no fill value.
        for (step, first_row, fill) in [(1, 0, false), (2, 100, true), (3, 10, true), (4, 0, true)]
        {
            let start = [0, first_row + 20 * rank as u64, 0];
            let block = field("salt").part(&start, &[LEVELS, 20, COLUMNS]);
            let cells = vec![step; (LEVELS * 20 * COLUMNS) as usize];
            let metadata = if fill { with_fill_value(FILL) } else { Metadata::default() };
            let flag = flag();
            let views = [View::new(&block, &cells), View::new(&flag, &[1i8, 2, 3])];
            job.save_with("f", Checkpoint(step as u64), &views, &metadata).unwrap();
            held_since[first_row as usize..][..40].fill(Some(step));
            let never = if step == 1 { 0 } else { FILL };
            let expected = |_, id: i64| held_since[id as usize / COLUMNS as usize].unwrap_or(never);
            assert!(whole(job, "salt") == everywhere(expected), "step {step}");
        }
    });
}

/// Saves the first `rows` of each level as `step`, in every cell.
fn save_rows(job: &mut Job, step: i32, rows: u64, fill: Option<i32>) -> Result<(), SheafError> {
    let block = field("salt").part(&[0, 0, 0], &[LEVELS, rows, COLUMNS]);
    let cells = vec![step; (LEVELS * rows * COLUMNS) as usize];
    // This one always has gaps, so no layer is ever dense.
    let masked = Block::whole("masked", Element::Int8, Order::C, &[3]).part(&[0], &[1]);
    let views = [View::new(&block, &cells), View::new(&masked, &[1i8])];
    let metadata = fill.map(with_fill_value).unwrap_or_default();
    job.save_with("f", Checkpoint(step as u64), &views, &metadata).map(drop)
}

fn has_rows(job: &mut Job, rows: u64, first: i32, rest: i32) -> bool {
    let cell = |_, id| if (id as u64) < rows * COLUMNS { first } else { rest };
    whole(job, "salt") == everywhere(cell)
}

#[test]
pub fn no_cell_keeps_a_fill_value_that_a_later_save_changes_or_omits() {
    let is_flat = FORMAT.get() == Some(sheaf::Format::Flat);
    Rig::new().job(1, |job, _| {
        save_rows(job, 1, 10, Some(FILL)).unwrap();
        save_rows(job, 2, 10, Some(FILL)).unwrap();
        for (step, fill) in [(3, Some(-5)), (4, None), (5, Some(FILL)), (6, Some(0))] {
            let saved = save_rows(job, step, 10, fill);
            if is_flat && fill != Some(FILL) {
                mentions(&refused(saved, Status::Invalid), &["_FillValue of salt"]);
                assert!(has_rows(job, 10, if step == 6 { 5 } else { 2 }, FILL), "step {step}");
            } else {
                saved.unwrap();
                assert!(has_rows(job, 10, step, fill.unwrap_or(0)), "step {step}");
            }
        }
        // Once a save has held every cell, any fill value will do.
        save_rows(job, 7, ROWS, Some(-5)).unwrap();
        for (step, fill) in [(8, Some(FILL)), (9, None), (10, Some(-5)), (11, None)] {
            save_rows(job, step, 10, fill).unwrap();
            assert!(has_rows(job, 10, step, 7), "step {step}");
        }
    });
}

#[test]
pub fn the_holes_of_an_import_stay_zero_under_a_later_fill_value() {
    let rig = Rig::new();
    rig.job(1, |job, _| save_rows(job, 1, 10, None).unwrap());
    succeeds(&mut rig.sheaf("export f out"));
    succeeds(&mut rig.sheaf("import out f"));
    rig.job(1, |job, _| {
        save_rows(job, 3, 10, Some(FILL)).unwrap();
        assert!(has_rows(job, 10, 3, 0));
    });
}

#[test]
pub fn an_id_that_is_out_of_range_or_owned_twice_is_named_on_all_ranks() {
    Rig::new().job(3, |job, rank| {
        let mut refusal = |ids: [&[i64]; 3]| {
            let map = Map::new(ids[rank], ids[rank].len()).unwrap();
            let block =
                Block::whole("t", Element::Int32, Order::Fortran, &[4, 5]).by_map(&map, 0..2);
            let (flag, cells) = (flag(), vec![0; ids[rank].len()]);
            let views = [View::new(&block, &cells), View::new(&flag, &[1i8, 2, 3])];
            refused(job.save("f", Checkpoint(1), &views), Status::Invalid)
        };
        mentions(&refusal([&[0], &[20], &[2]]), &["rank 1", "cell 20", "t: int32(4, 5)"]);
        let twice = ["cell [2, 1]", "t: int32(4, 5)", "rank 2"];
        mentions(&refusal([&[0], &[1], &[6, 9, 6]]), &twice);
        let shared = refusal([&[5, 6, 7], &[1], &[9, 6]]);
        mentions(&shared, &twice);
        mentions(&shared, &["rank 0"]);
    });
}

#[test]
fn a_save_by_a_map_needs_nothing_of_a_file_that_has_been_removed_under_its_job() {
    let rig = Rig::new();
    rig.job(1, |job, _| {
        let map = Map::new(&[2], 1).unwrap();
        let block = Block::whole("t", Element::Int32, Order::C, &[4]).by_map(&map, 0..1);
        job.save("f", Checkpoint(1), &[View::new(&block, &[1])]).unwrap();
        succeeds(&mut rig.sheaf("rm f"));
        job.save("f", Checkpoint(2), &[View::new(&block, &[2])]).unwrap();
        assert_eq!(load(job, &Block::whole("t", Element::Int32, Order::C, &[4]), 4), [0, 0, 2, 0]);
    });
}

#[test]
fn maps_work_in_c_as_documented() {
    let rig = crate::c_program::rig_with("testing/e2e/maps.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 3 --nodes 2 -- ./program")), "");
}

/// Enough fields for each rank to write its own, and so many that a list for each would show in what is stored.
#[test]
fn single_cells_stay_on_their_nodes_and_their_map_is_stored_once() {
    const FIELDS: i32 = 60;
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 2);
    let bytes = FIELDS as u64 * LEVELS * SURFACE as u64 * 4;
    let fields_of = |rank: u32, ranks: u32| {
        let shuffled = (0..SURFACE).map(|index| index * 7919 % SURFACE);
        let ids = Vec::from_iter(shuffled.filter(|id| (id + id / 50) as u32 % ranks == rank));
        let map = Map::new(&ids, ids.len()).unwrap();
        let block = |number| field(&format!("f{number:02}")).by_map(&map, 1..3);
        let cells = |number| cells_of(&ids, |level, id| value(number, level, id));
        Vec::from_iter((0..FIELDS).map(|number| (block(number), cells(number))))
    };
    let restart = |job: &mut Job, rank: usize, ranks: u32| {
        let expected = fields_of(rank as u32, ranks);
        let mut found = Vec::from_iter(expected.iter().map(|(_, cells)| vec![0; cells.len()]));
        let views = expected.iter().zip(&mut found).map(|((block, _), it)| ViewMut::new(block, it));
        let report = job.load("f", None, &mut Vec::from_iter(views)).unwrap();
        assert!(expected.iter().map(|(_, cells)| cells).eq(&found));
        report
    };
    play(&NodeRanks::whole(rig.location(), 4, 2), |job, rank| {
        let fields = fields_of(rank as u32, 4);
        let views = Vec::from_iter(fields.iter().map(|(block, cells)| View::new(block, cells)));
        for report in [job.save("f", Checkpoint(1), &views).unwrap(), restart(job, rank, 4)] {
            let is_lean =
                report.traffic.exchange == 0 && report.traffic.storage < bytes + bytes / 50;
            assert!(is_lean || report.revoked > 0, "{report:?}");
        }
    });
    play(&NodeRanks::whole(rig.location(), 3, 1), |job, rank| restart(job, rank, 3));
    succeeds(&mut rig.sheaf("export f f.bin"));
    let cells = (0..FIELDS).flat_map(|number| everywhere(|level, id| value(number, level, id)));
    let exported = std::fs::read(rig.dir().join("f.bin")).unwrap();
    assert!(exported.into_iter().eq(cells.flat_map(i32::to_ne_bytes)));
}
