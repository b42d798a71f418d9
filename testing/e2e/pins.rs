//! Pins, `SHEAF_KEEP_EVERY`, and the removal of one checkpoint.

use std::fs;
use std::ops::RangeInclusive;

use sheaf::Status;

use crate::folder_tools::*;
use crate::rig::*;

/// Saves each of these `numbers` by a command of its own, with this `SHEAF_KEEP_EVERY`.
fn import(rig: &Rig, numbers: RangeInclusive<u64>, keep_every: &str) {
    for number in numbers {
        fs::write(rig.dir().join("input"), number.to_string()).unwrap();
        let mut import = rig.sheaf(&format!("import input f --checkpoint {number}"));
        succeeds(import.env("SHEAF_KEEP_EVERY", keep_every));
    }
}

/// The checkpoints that `sheaf ls` calls pinned, and why.
pub fn pins(rig: &Rig) -> Vec<(u64, String)> {
    let listing = rig.json("ls f");
    let checkpoints = listing["files"][0]["checkpoints"].as_array().unwrap();
    let pin =
        |it: &serde_json::Value| Some((it["number"].as_u64()?, it["pinned"].as_str()?.into()));
    checkpoints.iter().filter_map(pin).collect()
}

#[test]
pub fn a_pinned_checkpoint_neither_expires_nor_counts() {
    let rig = Rig::new();
    let first = rig.save_whole("f", 1, SIZE);
    assert_eq!(rig.json("pin f 1")["pinned"], "by_hand");
    fs::remove_dir_all(rig.store().join(".sheaf")).ok();
    let mut image = update(&rig, &first, 2);
    let second = image.clone();
    for number in 3..=5 {
        image = update(&rig, &image, number);
    }
    assert_eq!(kept_numbers(&rig), [1, 4, 5]);
    mentions(&succeeds(&mut rig.sheaf("ls")), &["f 1: pinned by hand"]);
    load_numbered(&rig, &first).unwrap();
    refused(load_numbered(&rig, &second), Status::Expired);
    mentions(&fails(&mut rig.sheaf("pin f 2")), &["checkpoint 2 of f has been reclaimed"]);
    mentions(&fails(&mut rig.sheaf("unpin f 9")), &["checkpoint 9 of f was never committed"]);

    succeeds(&mut rig.sheaf("unpin f 1"));
    assert_eq!((kept_numbers(&rig), pins(&rig)), (vec![1, 4, 5], vec![]));
    rig.expect("f", &update(&rig, &image, 6));
    assert_eq!(kept_numbers(&rig), [5, 6]);
    refused(load_numbered(&rig, &first), Status::Expired);
}

#[test]
pub fn nobody_goes_back_past_a_pin_by_hand() {
    let rig = Rig::new();
    import(&rig, 1..=3, "3");
    succeeds(&mut rig.sheaf("pin f 2"));
    mentions(&fails(&mut rig.sheaf("rm f --after 1")), &["pinned by hand", "sheaf unpin f 2"]);
    assert_eq!(kept_numbers(&rig), [1, 2, 3]);
    succeeds(&mut rig.sheaf("rm f --after 2"));
    assert_eq!(kept_numbers(&rig), [1, 2]);
}

#[test]
pub fn keep_every_pins_the_multiples_as_they_are_saved() {
    let rig = Rig::new();
    import(&rig, 1..=8, "4");
    assert_eq!(kept_numbers(&rig), [4, 6, 7, 8]);
    // The pins stay, whatever later jobs set.
    import(&rig, 9..=12, "");
    assert_eq!(kept_numbers(&rig), [4, 8, 11, 12]);
    assert_eq!(pins(&rig), [(4, "keep_every".into()), (8, "keep_every".into())]);
    // The numbers that expired after it can be used again.
    succeeds(&mut rig.sheaf("rm f --after 4"));
    import(&rig, 5..=7, "");
    assert_eq!(kept_numbers(&rig), [4, 6, 7]);
}

#[test]
pub fn one_of_many_that_is_unpinned_expires() {
    let rig = Rig::new();
    import(&rig, 1..=12, "1");
    import(&rig, 13..=14, "");
    succeeds(&mut rig.sheaf("unpin f 2"));
    import(&rig, 15..=16, "");
    assert_eq!(kept_numbers(&rig), [1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 16]);
    assert!(!rig.store().join("f.sheaf/sheaf-unpinned-2").exists());
}

#[test]
pub fn one_checkpoint_is_removed_unless_it_is_the_newest() {
    let rig = Rig::new();
    let first = rig.save_whole("f", 1, SIZE);
    succeeds(&mut rig.sheaf("pin f 1"));
    let second = update(&rig, &first, 2);
    let third = update(&rig, &second, 3);
    mentions(&fails(&mut rig.sheaf("rm f --checkpoint 3")), &["is the newest", "--after"]);
    mentions(&fails(&mut rig.sheaf("rm f --checkpoint 7")), &["never committed"]);
    succeeds(&mut rig.sheaf("rm f --checkpoint 2"));
    load_numbered(&rig, &first).unwrap();
    succeeds(&mut rig.sheaf("rm f --checkpoint 1"));
    assert_eq!(kept_numbers(&rig), [3]);
    refused(load_numbered(&rig, &first), Status::Expired);
    refused(load_numbered(&rig, &second), Status::Expired);
    rig.expect("f", &third);
}
