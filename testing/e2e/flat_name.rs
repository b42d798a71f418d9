//! `DIR/FILE` is replaced or removed only if something shows that it is Sheaf's own.

use std::fs;

use sheaf::{Format, Status};

use crate::folder::rig;
use crate::folder_tools::*;
use crate::image::{Image, piece, same_bytes, whole};
use crate::rig::*;

fn shown(rig: &Rig) -> Vec<u8> {
    fs::read(rig.store().join("f")).unwrap()
}

/// A folder for jobs that ask for `format`, with what `line` of shell has made of `$run` in it.
fn made_from(run: &Rig, format: Format, line: &str) -> Rig {
    let rig = rig(format);
    shell(&rig, &format!("run={}; {line}", run.store().display()));
    rig
}

/// No restart, save or removal may touch `DIR/f`. `kept` is the newest checkpoint.
fn is_spared(rig: &Rig, kept: &Image) {
    let own = shown(rig);
    load_numbered(rig, kept).unwrap();
    let message = refused(rig.save("f", 50, SIZE, &whole(SIZE, 2)), Status::Conflict);
    mentions(&message, &["sheaf import", "store/f"]);
    let go_back = format!("rm f --after {}", kept.number);
    mentions(&fails(&mut rig.sheaf(&go_back)), &["sheaf import"]);
    same_bytes(&shown(rig), &own);

    let removed = copy_of(rig);
    succeeds(&mut removed.sheaf("rm f"));
    same_bytes(&shown(&removed), &own);

    succeeds(&mut rig.sheaf("import store/f f"));
    same_bytes(&shown(rig), &own);
    rig.expect("f", &rig.save_whole("f", 50, 1000));
}

#[test]
fn a_files_only_checkpoint_costs_nobody_their_file_if_it_was_copied_in() {
    let run = rig(Format::Flat);
    let image = run.save_whole("f", 1, SIZE);
    let other = rig(Format::Flat);
    (7..=8).for_each(|number| _ = other.save_whole("f", number, SIZE));
    let random = format!("head -c {SIZE} /dev/urandom > store/f");
    let of_another_run = format!("cp -a {}/f store", other.store().display());
    in_both_formats(|format| {
        for own in [&random, &of_another_run] {
            let line = format!("{own}; mkdir store/f.sheaf; cp -a $run/f.sheaf/1 store/f.sheaf");
            is_spared(&made_from(&run, format, &line), &image);
        }
    });
}

#[test]
fn a_copy_of_an_image_is_spared_if_one_bit_of_it_has_been_edited() {
    let run = rig(Format::Flat);
    let image = run.save_whole("f", 1, SIZE);
    in_both_formats(|format| {
        for copy in ["cp -r $run/* store", "cp -a $run/* store; rm store/f; cp -a $run/f store"] {
            let rig = made_from(&run, format, copy);
            flip_bit(&rig.store().join("f"), SIZE - 5);
            is_spared(&rig, &image);
        }
    });
}

#[test]
fn any_copy_of_a_whole_folder_can_be_saved_to_and_gone_back_in() {
    let run = rig(Format::Flat);
    let first = run.save_whole("f", 1, SIZE);
    let second = run.save_whole("f", 2, SIZE);
    for copy in ["cp -r $run/* store", "cp -r --preserve=links $run/. store", "cp -a $run/. store"]
    {
        let saved = made_from(&run, Format::Segments, copy);
        same_bytes(&shown(&saved), &second.bytes);
        let third = update(&saved, &second, 3);
        same_bytes(&shown(&saved), &third.bytes);

        let gone_back = made_from(&run, Format::Segments, copy);
        succeeds(&mut gone_back.sheaf("rm f --after 1"));
        same_bytes(&shown(&gone_back), &first.bytes);

        let removed = made_from(&run, Format::Segments, copy);
        succeeds(&mut removed.sheaf("rm f"));
        assert!(!removed.store().join("f").exists());
    }
}

#[test]
fn the_holes_of_a_copy_are_not_read() {
    let size = 1 << 43;
    let layout = vec![vec![piece(0, 100), piece(size / 2, 100)]];
    let run = rig(Format::Flat);
    run.save("f", 1, size, &layout).unwrap();
    let copy = made_from(&run, Format::Flat, "cp -r $run/* store");
    copy.save("f", 2, size, &layout).unwrap();

    let edited = made_from(&run, Format::Flat, "cp -r $run/* store");
    flip_bit(&edited.store().join("f"), size - 5);
    refused(edited.save("f", 2, size, &layout), Status::Conflict);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_copy_can_be_saved_to_if_a_job_died_between_its_commit_and_the_replacement() {
    let run = rig(Format::Flat);
    Restart::new(&run).run();
    drop(Restart::new(&run).stopped_at("Publishing"));
    let copy = made_from(&run, Format::Flat, "cp -r $run/* store");
    same_bytes(&shown(&copy), &Restart::image(1).bytes);
    assert_eq!(Restart::new(&copy).run(), "from 2, save 0:");
    same_bytes(&shown(&copy), &Restart::image(3).bytes);
}

#[test]
fn a_restart_does_not_take_a_flat_file_back_to_an_image_that_is_cut_short() {
    let rig = rig(Format::Flat);
    let first = rig.save_whole("f", 1, SIZE);
    let second = rig.save_whole("f", 2, SIZE);
    shell(&rig, "rm -r store/f.sheaf/2; truncate -s -1 store/f.sheaf/1/*-0-0");
    rig.load("f", None, &vec![vec![piece(0, 100)]], &first).unwrap();
    same_bytes(&shown(&rig), &second.bytes);
}

#[test]
fn after_going_back_by_hand_a_restart_or_a_save_takes_the_flat_file_back_too() {
    for is_restart in [true, false] {
        let rig = Rig::folder_keeping(Format::Flat, 3);
        let [first, _, third] = save_three(&rig);
        shell(&rig, "rm -r store/f.sheaf/20 store/f.sheaf/30 store/.sheaf; touch store/f");
        leaving_alone(&rig.store(), || succeeds(&mut rig.sheaf("verify f")));
        same_bytes(&shown(&rig), &third.bytes);
        let newest = match is_restart {
            true => load_numbered(&rig, &first).map(|_| first).unwrap(),
            false => update(&rig, &first, 15),
        };
        same_bytes(&shown(&rig), &newest.bytes);
    }
}
