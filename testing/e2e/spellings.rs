//! Servers that hold odd spellings of a name, as earlier versions stored them.

use std::time::Duration;

use sheaf::Status;
use sheaf_core::records::{File, Purpose};
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, Report, RunId};
use sheaf_local::CommandClient;

use crate::image::{Image, whole};
use crate::rig::{MIB, Rig, fails, mentions, refused, succeeds};

/// Saves a checkpoint of this `number`, and copies its record to exactly the name `odd`.
fn store_as(rig: &Rig, odd: &str, number: u64) -> Image {
    let image = rig.save_whole("staged", number, MIB);
    let client = CommandClient::new(rig.site().clone(), 1).unwrap();
    let record = client.file(&FileName::new("staged").unwrap()).unwrap();
    let name = FileName::new(odd).unwrap();
    let id = AttemptId { run: RunId(number), call: Call(1) };
    let copy = |file: &mut File, _| {
        *file = record.clone();
        Ok(Report::default())
    };
    client.runtime.block_on(async {
        let purpose = Purpose::Save(Checkpoint(number));
        client.ledger.start_run("earlier version", id.run, None).await.unwrap();
        client.ledger.open(id, &name, purpose, Duration::from_secs(60)).await.unwrap();
        client.ledger.commit(id, &name, copy).await.unwrap();
    });
    image
}

fn names(rig: &Rig) -> Vec<String> {
    let listing = rig.json("ls");
    let names = listing["files"].as_array().unwrap().iter().map(|file| file["name"].as_str());
    names.flatten().filter(|name| *name != "staged").map(str::to_owned).collect()
}

#[test]
fn every_spelling_reaches_the_one_that_is_held() {
    let rig = Rig::new();
    let held = "./a/b/c/d/e//f";
    let image = store_as(&rig, held, 1);
    for given in [held, "a/b/c/d/e/f", "a/b/./c/d/e/f"] {
        rig.expect(given, &image);
        succeeds(&mut rig.sheaf(&format!("verify {given}")));
    }
    let newer = rig.save_whole("a/b/c/d/e/f", 2, MIB);
    rig.expect(held, &newer);
    assert_eq!(names(&rig), [held]);
    succeeds(&mut rig.sheaf("rm a/b/c/d/e/f"));
    assert!(names(&rig).is_empty());
}

#[test]
fn several_held_spellings_keep_their_own_checkpoints() {
    let rig = Rig::new();
    let one = store_as(&rig, "./f", 1);
    let other = store_as(&rig, ".//f", 2);
    rig.expect("./f", &one);
    rig.expect(".//f", &other);
    let layout = whole(MIB, 2);
    mentions(&refused(rig.load("f", None, &layout, &one), Status::Conflict), &["./f", ".//f"]);
    refused(rig.save("f", 3, MIB, &layout), Status::Conflict);
    mentions(&fails(&mut rig.sheaf("rm f")), &["./f", ".//f"]);

    let newer = rig.save_whole("./f", 3, MIB);
    rig.expect("./f", &newer);
    rig.expect(".//f", &other);
    assert_eq!(names(&rig), [".//f", "./f"]);
}
