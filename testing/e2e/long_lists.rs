//! A checkpoint's list of arrays and attributes goes wherever the checkpoint does, however long it is.

use std::fs;
use std::process::Command;

use sheaf::{
    Block, Checkpoint, Element, Format, Job, Location, Metadata, Order, Outcome, Status, Value,
    View, ViewMut,
};
use sheaf_local::{ClusterShape, NodeRanks, Role};

use crate::rig::*;

/// Enough for several pages in each direction, and for more than a catalog's record once took.
const ARRAYS: usize = 3000;
const RANKS: usize = 4;

fn tracer(index: usize) -> Block {
    Block::whole(&format!("tracer {index:04}"), Element::Int32, Order::C, &[RANKS as u64])
}

fn metadata(number: u64) -> Metadata {
    let mut metadata = Metadata::default();
    metadata.attributes.set("step", number as i64);
    for index in 0..ARRAYS {
        let array = metadata.array_mut(&tracer(index).array().name);
        array.dimensions(["x"]).attribute("long_name", format!("{index:200}").as_str());
    }
    metadata
}

/// Saves `number` in this rank's cell of every array, if the rank is one of the first `holders`.
fn save(job: &mut Job, number: u64, holders: usize, metadata: &Metadata) -> Outcome {
    let rank = u64::from(job.rank().0);
    let cells = &[number as i32][..usize::from(rank < holders as u64)];
    let blocks =
        Vec::from_iter((0..ARRAYS).map(|it| tracer(it).part(&[rank], &[cells.len() as u64])));
    let views = Vec::from_iter(blocks.iter().map(|block| View::new(block, cells)));
    job.save_with("f", Checkpoint(number), &views, metadata)
}

fn save_whole(rig: &Rig, number: u64) {
    rig.job(RANKS, |job, _| save(job, number, RANKS, &metadata(number)).unwrap());
}

/// The newest checkpoint of `file` must have the metadata of `number`, and these `cells` in its last array.
fn check(job: &mut Job, file: &str, number: u64, cells: [i32; RANKS]) {
    let mut found = [0; RANKS];
    job.load(file, None, &mut [ViewMut::new(&tracer(ARRAYS - 1), &mut found)]).unwrap();
    assert_eq!(found, cells);
    assert!(job.loaded_metadata() == Some(&metadata(number)));
}

#[test]
pub fn a_long_list_is_kept_with_each_of_many_checkpoints() {
    let rig = Rig::shaped(ClusterShape { keep: 50, ..ClusterShape::default() });
    rig.job(RANKS, |job, _| {
        for (number, holders) in [(1, RANKS), (2, 2), (3, 1)] {
            save(job, number, holders, &metadata(number)).unwrap();
        }
        check(job, "f", 3, [3, 2, 1, 1]);
    });
    succeeds(&mut rig.sheaf("rm f --after 2"));
    succeeds(&mut rig.sheaf("export f image"));
    succeeds(&mut rig.sheaf("import image g"));
    succeeds(&mut rig.sheaf("verify f"));
    rig.job(3, |job, _| ["f", "g"].map(|file| check(job, file, 2, [2, 2, 1, 1])));
    let listed = &rig.json("ls f")["files"][0]["checkpoints"][0];
    assert_eq!(listed["arrays"].as_array().unwrap().len(), ARRAYS);
    assert_eq!(listed["attributes"]["step"], 1);
}

#[test]
pub fn ranks_that_give_different_long_attributes_save_them_all() {
    let rig = Rig::new();
    // So many zeros in a row would be a hole in a manifest.
    let zeros = |rank: usize| Value::Reals(vec![0.0; if rank == 0 { 1 << 20 } else { 1 << 18 }]);
    rig.job(RANKS, |job, rank| {
        let mut own = Metadata::default();
        own.attributes.set(&format!("of {rank}"), zeros(rank));
        save(job, 1, RANKS, &own).unwrap();
        let arrays = job.pin("f", None).unwrap().arrays;
        for rank in 0..RANKS {
            assert!(arrays.metadata().attributes.get(&format!("of {rank}")) == Some(&zeros(rank)));
        }

        // Each rank's are within the limit, and together they are not.
        own.attributes.set(&format!("of {rank}"), Value::Reals(vec![0.0; 1 << 20]));
        let error = refused(save(job, 2, RANKS, &own), Status::Invalid);
        mentions(&error, &["with what all ranks list", "the limit is 16777216"]);

        let mut differing = Metadata::default();
        differing.attributes.set("history", rank.to_string().repeat(3 << 20).as_str());
        let error = refused(save(job, 2, RANKS, &differing), Status::Invalid);
        assert!(error.contains("ranks disagree") && error.len() < 1000, "{}", error.len());
    });
}

#[test]
fn a_repair_keeps_the_list() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    (1..=2).for_each(|number| save_whole(&rig, number));
    for server in 0..3 {
        rig.destroy(Role::Server.number(server));
        succeeds(&mut rig.sheaf("up ."));
        eventually("the repair has ended", || {
            rig.sheaf("verify f").output().unwrap().status.success()
        });
    }
    rig.job(2, |job, _| check(job, "f", 2, [2; RANKS]));
    assert_eq!(rig.json("ls f")["files"][0]["checkpoints"][0]["attributes"]["step"], 1);
}

#[test]
fn a_copied_directory_and_a_run_that_starts_from_another_have_the_list() {
    for format in [Format::Segments, Format::Flat] {
        let [rig, copy, heir] = [(); 3].map(|()| Rig::folder_keeping(format, 2));
        save_whole(&rig, 1);
        fs::create_dir(copy.store().join("f.sheaf")).unwrap();
        let (from, to) = (rig.store().join("f.sheaf/1"), copy.store().join("f.sheaf"));
        succeeds(Command::new("cp").arg("-r").args([from, to]));
        copy.job(2, |job, _| check(job, "f", 1, [1; RANKS]));

        let Location::Folder(store, options, _) = heir.location() else { unreachable!() };
        let location = Location::Folder(store, options, Some(rig.store()));
        play(&NodeRanks::whole(location, RANKS as u32, 2), |job, _| {
            check(job, "f", 1, [1; RANKS]);
            save(job, 2, 1, &metadata(2)).unwrap();
        });
        drop(rig);
        heir.job(2, |job, _| check(job, "f", 2, [2, 1, 1, 1]));
    }
}

#[test]
fn a_damaged_list_is_an_error_and_never_an_empty_one() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    (1..=2).for_each(|number| save_whole(&rig, number));
    let mut damaged = 0;
    for path in files_under(&rig.store().join("f.sheaf/2")) {
        let mut bytes = fs::read(&path).unwrap();
        let Some(at) = bytes.windows(9).position(|it| it == b"long_name") else { continue };
        bytes[at] ^= 1;
        fs::remove_file(&path).unwrap();
        fs::write(&path, bytes).unwrap();
        damaged += 1;
    }
    assert_eq!(damaged, 1);
    rig.job(RANKS, |job, _| {
        refused(job.pin("f", None), Status::Corrupt);
        refused(save(job, 3, 1, &metadata(3)), Status::Corrupt);
    });
    fails(&mut rig.sheaf("verify f"));
    fails(&mut rig.sheaf("export f image"));
    mentions(
        &succeeds(&mut rig.sheaf("ls")),
        &["Arrays in f 1", "the arrays of f 2 cannot be read"],
    );
    succeeds(&mut rig.sheaf("rm f --after 1"));
    rig.job(2, |job, _| check(job, "f", 1, [1; RANKS]));
}
