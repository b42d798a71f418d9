//! The dimension names and attributes of arrays.

use std::fs;

use serde_json::json;
use sheaf::{
    Block, Checkpoint, Element, Format, Job, Metadata, Order, Outcome, Status, Value, View, ViewMut,
};

use crate::rig::*;

fn field() -> Block {
    Block::whole("a", Element::Int32, Order::C, &[1, 3])
}

fn metadata(time: f64) -> Metadata {
    let mut metadata = Metadata::default();
    metadata.attributes.set("time", time).set("range", Value::Integers(vec![-1, 9]));
    let array = metadata.array_mut("a").dimensions(["y", "x"]);
    array.attribute("units", "K").attribute("_FillValue", f64::NAN);
    metadata
}

fn save(job: &mut Job, number: u64, metadata: &Metadata) -> Outcome {
    job.save_with("f", Checkpoint(number), &[View::new(&field(), &[1, 2, 3])], metadata)
}

#[test]
pub fn each_checkpoint_has_its_own_metadata_and_still_inherits_cells() {
    let rig = Rig::new();
    rig.job(2, |job, rank| {
        save(job, 1, &metadata(0.5)).unwrap();
        let (part, mut later) = (field().part(&[0, rank as u64], &[1, 1]), metadata(1.0));
        // Neither another NaN nor saying nothing of an array is a disagreement.
        if rank == 1 {
            later.array_mut("a").attribute("_FillValue", -f64::NAN);
            later.array_mut("other");
        }
        job.begin_save_with("f", Checkpoint(2), &[View::new(&part, &[7])], &later)
            .unwrap()
            .wait()
            .unwrap();
        for (number, time, expected) in [(1, 0.5, [1, 2, 3]), (2, 1.0, [7, 7, 3])] {
            let (block, mut cells) = (field(), [0; 3]);
            job.load("f", Some(Checkpoint(number)), &mut [ViewMut::new(&block, &mut cells)])
                .unwrap();
            assert_eq!((cells, job.loaded_metadata()), (expected, Some(&metadata(time))));
        }
    });
    let listed = &rig.json("ls f")["files"][0]["checkpoints"][1];
    assert_eq!(listed["attributes"], json!({ "time": 1.0, "range": [-1, 9] }));
    assert_eq!(listed["arrays"][0]["dimensions"], json!(["y", "x"]));
    assert_eq!(listed["arrays"][0]["attributes"], json!({ "units": "K", "_FillValue": "NaN" }));
    let shown =
        ["int32[1][3] along y, x", "units = \"K\"", "of f 1\n  range = -1, 9\n  time = 0.5"];
    mentions(&succeeds(&mut rig.sheaf("ls")), &shown);

    rig.job(1, |job, _| {
        save(job, 3, &Metadata::default()).unwrap();
        assert!(job.pin("f", None).unwrap().arrays.metadata().is_empty());
    });
}

#[test]
pub fn metadata_that_is_wrong_or_differs_on_one_rank_is_refused_on_all() {
    type Mistake = fn(&mut Metadata);
    let mistakes: [(Mistake, &str); 11] = [
        (
            |it| _ = it.attributes.set("time", 2.0),
            "time = 1.0, but rank 2 has attribute time = 2.0",
        ),
        (|it| _ = it.attributes.set("time", 1), "rank 2 has attribute time = 1"),
        (|it| _ = it.array_mut("a").attribute("units", "C"), "units of a = \"K\", but rank 2"),
        (|it| _ = it.array_mut("a").dimensions(["x", "y"]), "dimensions of a = [\"x\", \"y\"]"),
        (|it| _ = it.array_mut("a").dimensions(["x"]), "not one for each axis"),
        (|it| _ = it.array_mut("a").dimensions(["x", "x"]), "dimension x has 1 cells"),
        (|it| _ = it.array_mut("a").dimensions(["", "x"]), "needs a name"),
        (|it| _ = it.array_mut("b").attribute("units", "K"), "no such array"),
        (|it| _ = it.attributes.set("b", "a\0b"), "null character"),
        (|it| _ = it.attributes.set("b", Value::Reals(Vec::new())), "has no numbers"),
        (|it| _ = it.attributes.set("b", Value::Reals(vec![0.0; 1 << 21])), "the limit is"),
    ];
    let rig = Rig::new();
    let outcomes = agreed(rig.job(3, |job, rank| {
        mistakes.map(|(mistake, _)| {
            let mut metadata = metadata(1.0);
            (rank == 2).then(|| mistake(&mut metadata));
            save(job, 1, &metadata)
        })
    }));
    for (outcome, (_, words)) in outcomes.into_iter().zip(mistakes) {
        mentions(&refused(outcome, Status::Invalid), &["rank 2", words]);
    }
    assert_eq!(rig.json("ls"), json!({ "files": [] }));
}

#[test]
fn metadata_near_the_limit_outlives_the_catalog() {
    let (rig, mut metadata) = (Rig::new(), metadata(1.0));
    metadata.attributes.set("history", "x".repeat((16 << 20) - 100).as_str());
    rig.job(2, |job, _| (1..=3).for_each(|number| _ = save(job, number, &metadata).unwrap()));
    rig.destroy(sheaf_local::Role::Catalog.number(0));
    succeeds(&mut rig.sheaf("up ."));
    succeeds(&mut rig.sheaf("recover"));
    rig.job(2, |job, _| assert!(*job.pin("f", None).unwrap().arrays.metadata() == metadata));
}

#[test]
fn the_description_of_a_flat_file_follows_its_metadata() {
    let rig = Rig::folder_keeping(Format::Flat, 2);
    let described_after = |number, metadata: &Metadata| {
        rig.job(1, |job, _| save(job, number, metadata).unwrap());
        let description = fs::read(rig.store().join("f.sheaf.json")).unwrap();
        let description: serde_json::Value = serde_json::from_slice(&description).unwrap();
        assert_eq!(description["arrays"]["a"]["shape"], json!([1, 3]));
        [description["attributes"]["time"].clone(), description["metadata"].clone()]
    };
    let attributes = json!({ "units": "K", "_FillValue": "NaN" });
    let arrays = json!({ "a": { "dimensions": ["y", "x"], "attributes": attributes } });
    assert_eq!(described_after(1, &metadata(0.5)), [json!(0.5), arrays.clone()]);
    assert_eq!(described_after(2, &metadata(1.5)), [json!(1.5), arrays]);
    assert_eq!(described_after(3, &Metadata::default()), [json!(null), json!({})]);
}
