//! Promise 10: in a folder, damage stays where it is.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sheaf::{Format, Status};

use crate::folder::{largest_file, rig};
use crate::folder_tools::*;
use crate::image::{Image, piece, whole};
use crate::mount::Mount;
use crate::rig::*;

/// Applies `damage` to each file of a folder in turn, in a copy. `damage` gives every name that the
/// damaged file has.
fn damage_each_file(format: Format, damage: impl Fn(&Path, &Rig) -> Vec<PathBuf>) {
    let original = Rig::folder_keeping(format, 3);
    let images = save_three(&original);
    let other = original.save_whole("other", 1, 1000);
    let names = snapshot(&original.store()).into_keys();
    // The files of the reserve are all alike, and a flat `other` is its checkpoint.
    let is_tried = |name: &PathBuf| name.starts_with("f.sheaf") || name.ends_with("reserve/0");
    for name in names.filter(|name| is_tried(name) && original.store().join(name).is_file()) {
        let rig = copy_of(&original);
        let damaged = damage(&rig.store().join(&name), &rig);
        let holds_it = |image: &Image| {
            let dir = rig.store().join(format!("f.sheaf/{}", image.number));
            damaged.iter().any(|path| path.starts_with(&dir))
        };
        let holders = images.iter().filter(|image| holds_it(image));
        let holders = Vec::from_iter(holders.map(|image| PathBuf::from(image.number.to_string())));
        only_noting_rot(&rig.store().join("f.sheaf"), &holders, || {
            for image in &images {
                let status = load_numbered(&rig, image).err().map(|error| error.status);
                let expected = holds_it(image).then_some(Status::Corrupt);
                assert_eq!(status, expected, "{name:?}, checkpoint {}", image.number);
            }
            let newest = rig.load("f", None, &whole(SIZE, 2), &images[2]);
            let expected = if holds_it(&images[2]) { Err(Status::Corrupt) } else { Ok(30) };
            assert_eq!(newest.map(|it| it.checkpoint.0).map_err(|it| it.status), expected);

            let verified = rig.sheaf("verify f --json").output().unwrap();
            let verified: serde_json::Value = serde_json::from_slice(&verified.stdout).unwrap();
            for (index, image) in images.iter().enumerate() {
                let is_whole = verified["checkpoints"][index]["unreadable"].is_null();
                assert_eq!(is_whole, !holds_it(image), "{name:?}: {verified}");
            }
        });
        rig.expect("other", &other);
        rig.expect("f", &rig.save_whole("f", 40, SIZE));
    }
}

#[test]
fn a_lost_file_costs_only_the_checkpoint_whose_directory_held_it() {
    let remove = |path: &Path, _: &Rig| {
        fs::remove_file(path).unwrap();
        vec![path.to_owned()]
    };
    in_both_formats(|format| damage_each_file(format, remove));
}

#[test]
fn a_flipped_bit_costs_only_the_checkpoints_whose_directories_hold_it() {
    let flip = |path: &Path, rig: &Rig| {
        rot(path, 5);
        let inode = |path: &Path| path.metadata().unwrap().ino();
        files_under(&rig.store()).into_iter().filter(|it| inode(it) == inode(path)).collect()
    };
    in_both_formats(|format| damage_each_file(format, flip));
}

#[test]
fn the_error_names_the_damaged_file_and_the_newest_whole_checkpoint() {
    let remove = |path: &Path| fs::remove_file(path).unwrap();
    let faults: [&(dyn Fn(&Path) + Sync); 2] = [&remove, &|path| rot(path, 5)];
    in_both_formats(|format| {
        let original = Rig::folder_keeping(format, 3);
        let [_, second, third] = save_three(&original);
        for (fault, is_description) in faults.iter().flat_map(|it| [(it, false), (it, true)]) {
            let rig = copy_of(&original);
            let path = match is_description {
                true => rig.store().join("f.sheaf/30/description"),
                false => largest_file(&rig, "f.sheaf/30"),
            };
            fault(&path);
            let path = path.to_str().unwrap();
            let message = refused(rig.load("f", None, &whole(SIZE, 3), &third), Status::Corrupt);
            mentions(&message, &[path, "whole is checkpoint 20", "sheaf rm f --after 20"]);
            mentions(&fails(&mut rig.sheaf("export f out")), &[path, "whole is checkpoint 20"]);
            assert!(!rig.dir().join("out").exists());

            let verified = rig.sheaf("verify f").output().unwrap();
            mentions(&String::from_utf8_lossy(&verified.stdout), &[path]);
            mentions(&String::from_utf8_lossy(&verified.stderr), &["that is whole is 20"]);
            succeeds(&mut rig.sheaf("rm f --after 20"));
            rig.expect("f", &second);
        }
    });
}

#[test]
fn a_checkpoint_that_shares_the_damaged_file_is_not_called_whole() {
    let rig = Rig::folder_keeping(Format::Segments, 3);
    rig.save_whole("f", 10, SIZE);
    let second = rig.save_whole("f", 20, SIZE);
    let third = update(&rig, &second, 30);
    flip_bit(&largest_file(&rig, "f.sheaf/20"), 5);
    let message = refused(load_numbered(&rig, &third), Status::Corrupt);
    mentions(&message, &["whole is checkpoint 10"]);
}

#[test]
fn a_save_inherits_nothing_from_under_a_damaged_checkpoint() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        save_three(&rig);
        fs::remove_file(rig.store().join("f.sheaf/30/description")).unwrap();
        let message = refused(rig.save("f", 40, SIZE, &vec![vec![piece(0, 9)]]), Status::Corrupt);
        mentions(&message, &["whole is checkpoint 20"]);
        refused(rig.save("f", 25, SIZE, &whole(SIZE, 1)), Status::Conflict);
    });
}

#[test]
fn damage_makes_sheaf_delete_nothing() {
    in_both_formats(|format| {
        let rig = rig(format);
        let whole_one = rig.save_whole("f", 1, SIZE);
        rig.save_whole("f", 2, SIZE);
        fs::remove_file(largest_file(&rig, "f.sheaf/2")).unwrap();
        rig.save_whole("f", 3, SIZE);
        load_numbered(&rig, &whole_one).unwrap();

        flip_bit(&rig.store().join("f.sheaf/1/description"), 5);
        leaving_alone(&rig.store().join("f.sheaf/1"), || {
            (4..=6).for_each(|number| _ = rig.save_whole("f", number, SIZE));
        });
        assert_eq!(kept_numbers(&rig), [5, 6]);
        mentions(&succeeds(&mut rig.sheaf("ls")), &["checkpoint 1 of f is damaged"]);
    });
}

#[test]
fn a_directory_that_is_wholly_gone_counts_as_removed() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        let [first, second, third] = save_three(&rig);
        shell(&rig, "rm -r store/f.sheaf/10 store/f.sheaf/30");
        refused(load_numbered(&rig, &first), Status::Expired);
        refused(load_numbered(&rig, &third), Status::NotCommitted);
        assert_eq!(rig.load("f", None, &whole(SIZE, 2), &second).unwrap().checkpoint.0, 20);
        succeeds(&mut rig.sheaf("verify f"));
    });
}

#[test]
fn where_the_folder_no_longer_knows_a_lower_number_has_expired() {
    let rig = Rig::folder_keeping(Format::Segments, 3);
    let [image, ..] = save_three(&rig);
    let load = |number| rig.load("f", Some(number), &whole(SIZE, 1), &image);
    refused(load(25), Status::NotCommitted);
    fs::remove_file(rig.store().join("f.sheaf/30/description")).unwrap();
    refused(load(25), Status::Expired);
    refused(load(31), Status::NotCommitted);
}

#[test]
fn the_mount_gives_an_error_for_a_damaged_newest_checkpoint_and_never_an_older_one() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        let other = rig.save_whole("other", 1, 1000);
        rig.save_whole("f", 1, SIZE);
        let mount = Mount::new(&rig);
        for (number, is_description) in [(2, false), (3, true)] {
            rig.save_whole("f", number, SIZE);
            let dir = format!("f.sheaf/{number}");
            let description = rig.store().join(&dir).join("description");
            let lost = if is_description { description } else { largest_file(&rig, &dir) };
            fs::remove_file(lost).unwrap();
            assert_eq!(fs::read(mount.path("f")).unwrap_err().raw_os_error(), Some(libc::EIO));
            assert_eq!(mount.list(""), ["f", "other"]);
            assert!(fs::read(mount.path("other")).unwrap() == other.bytes);
        }
    });
}

fn cut_short(rig: &Rig, dir: &str) {
    let file = fs::File::options().write(true).open(largest_file(rig, dir)).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    // A flat file that has been cut looks edited, and would be in the way of every save.
    if fs::metadata(rig.store().join("f"))
        .is_ok_and(|it| it.ino() == file.metadata().unwrap().ino())
    {
        fs::remove_file(rig.store().join("f")).unwrap();
    }
}

#[test]
fn a_checkpoint_that_is_cut_short_is_not_counted_advised_or_gone_back_to() {
    in_both_formats(|format| {
        let rig = rig(format);
        let whole_one = rig.save_whole("f", 1, SIZE);
        rig.save_whole("f", 2, SIZE);
        cut_short(&rig, "f.sheaf/2");
        let newest = rig.save_whole("f", 3, SIZE);
        load_numbered(&rig, &whole_one).unwrap();

        leaving_alone(&rig.store().join("f.sheaf"), || {
            mentions(&fails(&mut rig.sheaf("rm f --after 2")), &["checkpoint 2 of f is damaged"]);
        });
        cut_short(&rig, "f.sheaf/3");
        let message = refused(load_numbered(&rig, &newest), Status::Corrupt);
        mentions(&message, &["whole is checkpoint 1"]);
    });
}

#[test]
fn a_save_does_not_inherit_a_file_that_is_cut_short() {
    in_both_formats(|format| {
        let rig = rig(format);
        let size = 32 * MIB;
        let whole_one = rig.save_whole("f", 1, size);
        rig.save_whole("f", 2, size);
        cut_short(&rig, "f.sheaf/2");
        let message = refused(rig.save("f", 3, size, &vec![vec![piece(0, 100)]]), Status::Corrupt);
        mentions(&message, &["whole is checkpoint 1"]);
        load_numbered(&rig, &whole_one).unwrap();
    });
}

#[test]
fn a_checkpoint_that_is_copied_in_changes_neither_how_many_are_kept_nor_a_flat_file() {
    let rig = Rig::folder_keeping(Format::Flat, 0);
    let generous = Rig::folder_keeping(Format::Flat, 50);
    (1..=4).for_each(|number| _ = generous.save_whole("f", number, SIZE));
    let other = Rig::folder_keeping(Format::Segments, 1);
    other.save_whole("f", 100, SIZE);
    shell(&rig, &format!("cp -a {}/. store", generous.store().display()));
    shell(&rig, &format!("cp -r {}/f.sheaf/100 store/f.sheaf", other.store().display()));

    rig.save_whole("f", 101, 1000);
    assert_eq!(kept_numbers(&rig), [1, 2, 3, 4, 100, 101]);
    assert_eq!(fs::metadata(rig.store().join("f")).unwrap().len(), 1000);
}

#[test]
fn a_flat_file_stays_flat_without_any_description_and_once_it_is_adopted() {
    let flat = rig(Format::Flat);
    flat.save_whole("f", 1, SIZE);
    let rig = rig(Format::Segments);
    shell(&rig, &format!("cp -a {}/. store", flat.store().display()));
    shell(&rig, "rm store/f.sheaf/1/description; cp store/f store/g");
    succeeds(&mut rig.sheaf(&format!("import {}/g g", rig.store().display())));
    for file in ["f", "g"] {
        rig.save_whole(file, 2, 1000);
        assert_eq!(fs::metadata(rig.store().join(file)).unwrap().len(), 1000);
    }
}

#[test]
fn a_flat_checkpoint_that_is_copied_in_costs_nobody_a_file_of_their_own() {
    let flat = rig(Format::Flat);
    flat.save_whole("f", 1, SIZE);
    let rig = rig(Format::Segments);
    let own = vec![7; SIZE as usize];
    fs::write(rig.store().join("f"), &own).unwrap();
    rig.save_whole("f", 5, SIZE);
    shell(&rig, &format!("cp -r {}/f.sheaf/1 store/f.sheaf", flat.store().display()));
    mentions(&refused(rig.save("f", 6, SIZE, &whole(SIZE, 1)), Status::Conflict), &["Move it"]);
    mentions(&fails(&mut rig.sheaf("rm f --after 1")), &["Move it"]);
    assert_eq!(fs::read(rig.store().join("f")).unwrap(), own);
    for damage in ["true", "rm store/f.sheaf/5/description"] {
        let copy = copy_of(&rig);
        shell(&copy, damage);
        refused(copy.save("f", 6, SIZE, &whole(SIZE, 1)), Status::Conflict);
        succeeds(&mut copy.sheaf("rm f"));
        assert_eq!(fs::read(copy.store().join("f")).unwrap(), own);
    }

    // A copy of that checkpoint's image is no loss.
    shell(&rig, &format!("cp {}/f store", flat.store().display()));
    rig.save_whole("f", 6, 1000);
    assert_eq!(fs::metadata(rig.store().join("f")).unwrap().len(), 1000);
}

#[test]
fn nothing_expires_while_the_only_description_that_knew_how_many_to_keep_is_damaged() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 0);
        let generous = Rig::folder_keeping(format, 50);
        (1..=2).for_each(|number| _ = rig.save_whole("f", number, SIZE));
        shell(&generous, &format!("cp -a {}/. store", rig.store().display()));
        generous.save_whole("f", 3, SIZE);
        shell(&rig, &format!("rm -r store/f*; cp -a {}/f* store", generous.store().display()));
        shell(&rig, "rm store/f.sheaf/3/description");
        (4..=6).for_each(|number| _ = rig.save_whole("f", number, SIZE));
        assert_eq!(kept_numbers(&rig), [1, 2, 4, 5, 6]);

        shell(&rig, "rm -r store/f.sheaf/3");
        rig.save_whole("f", 7, SIZE);
        // The first two were copied here.
        assert_eq!(kept_numbers(&rig), [1, 2, 6, 7]);
    });
}

#[test]
fn nor_does_anything_expire_if_that_description_lies_under_one_that_was_copied_in() {
    let rig = Rig::folder_keeping(Format::Segments, 0);
    (1..=2).for_each(|number| _ = rig.save_whole("f", number, SIZE));
    let other = empty_like(&rig);
    other.save_whole("f", 100, SIZE);
    shell(&rig, &format!("cp -r {}/f.sheaf/100 store/f.sheaf", other.store().display()));
    shell(&rig, "rm store/f.sheaf/2/description");
    rig.save_whole("f", 101, SIZE);
    assert_eq!(kept_numbers(&rig), [1, 100, 101]);
}

#[test]
fn a_file_remembers_that_it_is_flat_after_its_newest_directory_is_removed() {
    let flat = rig(Format::Flat);
    (1..=2).for_each(|number| _ = flat.save_whole("f", number, SIZE));
    let rig = rig(Format::Segments);
    shell(&rig, &format!("mv {}/* store; rm -r store/f.sheaf/2", flat.store().display()));
    rig.save_whole("f", 2, 1000);
    assert_eq!(fs::metadata(rig.store().join("f")).unwrap().len(), 1000);
}

#[test]
fn a_file_in_the_place_of_the_turn_fails_a_save_and_does_not_hang_it() {
    in_both_formats(|format| {
        let rig = rig(format);
        let image = rig.save_whole("f", 1, SIZE);
        shell(&rig, "mkdir store/f.sheaf/.work; touch store/f.sheaf/.work/turn");
        refused(rig.save("f", 2, SIZE, &whole(SIZE, 1)), Status::Invalid);
        rig.expect("f", &image);
    });
}
