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
    // A later checkpoint's own image may be damaged, so its import is not advised.
    let has_later = rig.store().join(format!("f.sheaf/{}", kept.number + 1)).exists();
    let refusal = fails(&mut rig.sheaf(&go_back));
    assert!(
        refusal.contains("sheaf import") || has_later && refusal.contains("Move it away"),
        "{refusal}"
    );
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
fn a_restart_does_not_put_an_image_that_is_cut_short_in_the_place_of_a_whole_one() {
    let rig = rig(Format::Flat);
    let first = rig.save_whole("f", 1, SIZE);
    let second = rig.save_whole("f", 2, SIZE);
    shell(&rig, "ln -f store/f.sheaf/1/*-0-0 store/f; truncate -s -1 store/f.sheaf/2/*-0-0");
    rig.load("f", None, &vec![vec![piece(0, 100)]], &second).unwrap();
    same_bytes(&shown(&rig), &first.bytes);
}

#[test]
fn a_restart_leaves_the_flat_file_and_warns_if_the_newest_directory_is_lost() {
    let purge = "find store/f.sheaf/2 -type f -delete; find store/f.sheaf -type d -empty -delete";
    for loss in ["rm -r store/f.sheaf/2", purge] {
        let rig = rig(Format::Flat);
        (1..=2).for_each(|_| _ = Restart::new(&rig).run());
        assert_eq!(Restart::new(&rig).only_read(), "from 2\n");
        shell(&rig, loss);
        let log = Restart::new(&rig).only_read();
        same_bytes(&shown(&rig), &Restart::image(2).bytes);
        mentions(&log, &["from 1", "`sheaf rm f --after 1`", "`sheaf import "]);

        succeeds(&mut rig.sheaf("import store/f f"));
        assert_eq!(Restart::new(&rig).only_read(), "from 2\n");
    }
}

#[test]
fn after_going_back_by_hand_it_takes_a_save_or_sheaf_rm_to_replace_the_flat_file() {
    for is_save in [true, false] {
        let rig = Rig::folder_keeping(Format::Flat, 3);
        let [first, _, third] = save_three(&rig);
        shell(&rig, "rm -r store/f.sheaf/20 store/f.sheaf/30 store/.sheaf");
        leaving_alone(&rig.store(), || succeeds(&mut rig.sheaf("verify f")));
        load_numbered(&rig, &first).unwrap();
        same_bytes(&shown(&rig), &third.bytes);
        let newest = if is_save {
            update(&rig, &first, 15)
        } else {
            succeeds(&mut rig.sheaf("rm f --after 10"));
            first
        };
        same_bytes(&shown(&rig), &newest.bytes);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_restart_finishes_a_replacement_although_the_older_image_has_gone() {
    let rig = Rig::folder_keeping(Format::Flat, 1);
    Restart::new(&rig).run();
    drop(Restart::new(&rig).stopped_at("Publishing"));
    shell(&rig, "rm -r store/f.sheaf/1 store/.sheaf");
    same_bytes(&shown(&rig), &Restart::image(1).bytes);
    assert_eq!(Restart::new(&rig).only_read(), "from 2\n");
    same_bytes(&shown(&rig), &Restart::image(2).bytes);
}

/// `DIR/f` is the image of a checkpoint 2 that was removed by hand, and so is `precious`.
fn gone_back_by_hand() -> Rig {
    let rig = rig(Format::Flat);
    Restart::new(&rig).run();
    rig.save_whole("f", 2, SIZE);
    shell(&rig, "rm -r store/f.sheaf/2; ln store/f precious");
    rig
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_staged_image_keeps_its_claim_if_its_checkpoint_loses_it() {
    let rig = gone_back_by_hand();
    drop(Restart::new(&rig).stopped_at("Publishing"));
    shell(&rig, "rm store/f.sheaf/2/*-0-0; printf new > other");
    succeeds(&mut rig.sheaf("import other f"));
    same_bytes(&shown(&rig), b"new");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_dead_job_claims_the_image_of_a_removed_checkpoint_only_until_that_is_replaced() {
    for loss in ["true", "rm -r store/.sheaf"] {
        let rig = gone_back_by_hand();
        drop(Restart::new(&rig).stopped_at("Publishing"));
        shell(&rig, loss);
        assert_eq!(Restart::new(&rig).only_read(), "from 2\n");
        same_bytes(&shown(&rig), &Restart::image(2).bytes);
        shell(&rig, "mv precious store/f");
        is_spared(&rig, &Restart::image(2));
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_file_is_spared_if_it_took_the_name_after_a_replacement_was_cut_short() {
    let rig = rig(Format::Flat);
    Restart::new(&rig).run();
    drop(Restart::new(&rig).stopped_at("Publishing"));
    shell(&rig, "echo mine > precious; mv precious store/f");
    is_spared(&rig, &Restart::image(2));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_restart_in_a_copy_finishes_a_replacement_that_was_cut_short() {
    let run = rig(Format::Flat);
    Restart::new(&run).run();
    drop(Restart::new(&run).stopped_at("Publishing"));
    let copy = made_from(&run, Format::Flat, "cp -r $run/* store");
    assert_eq!(Restart::new(&copy).only_read(), "from 2\n");
    same_bytes(&shown(&copy), &Restart::image(2).bytes);
}

#[test]
fn going_back_does_not_renew_a_checkpoints_claim_to_the_file_that_it_replaced() {
    let rig = rig(Format::Flat);
    rig.save_whole("f", 1, SIZE);
    shell(&rig, "ln store/f precious");
    let [second, _] = [2, 3].map(|number| rig.save_whole("f", number, SIZE));
    succeeds(&mut rig.sheaf("rm f --after 2"));
    shell(&rig, "mv precious store/f");
    is_spared(&rig, &second);
}

#[test]
fn an_edit_in_place_is_spared_with_or_without_marks_and_a_touch_is_no_edit() {
    let run = rig(Format::Flat);
    let first = run.save_whole("f", 1, SIZE);
    run.save_whole("f", 2, SIZE);
    for copy in ["cp -a $run/. store", "cp -a --no-preserve=xattr $run/. store"] {
        let touched = made_from(&run, Format::Flat, &format!("{copy}; touch store/f"));
        let third = touched.save_whole("f", 3, SIZE);
        same_bytes(&shown(&touched), &third.bytes);

        let edit = "printf edited | dd of=store/f conv=notrunc status=none";
        is_spared(&made_from(&run, Format::Flat, &format!("{copy}; {edit}")), &first);
    }
}

#[test]
fn an_image_that_was_edited_under_another_name_is_not_put_back() {
    let rig = rig(Format::Flat);
    let first = rig.save_whole("f", 1, SIZE);
    shell(&rig, "mv store/f precious; echo more >> precious");
    rig.load("f", None, &vec![vec![piece(0, 100)]], &first).unwrap();
    assert!(!rig.store().join("f").exists());

    let second = rig.save_whole("f", 2, SIZE);
    mentions(&fails(&mut rig.sheaf("rm f --after 1")), &["has been edited"]);
    same_bytes(&shown(&rig), &second.bytes);
}

#[test]
fn an_image_that_has_expired_is_spared_if_it_is_put_back() {
    for keep_it in ["mv store/f precious", "cp -a store/f precious"] {
        let rig = rig(Format::Flat);
        rig.save_whole("f", 1, SIZE);
        shell(&rig, keep_it);
        let [.., newest] = [2, 3, 4].map(|number| rig.save_whole("f", number, SIZE));
        shell(&rig, "mv precious store/f");
        is_spared(&rig, &newest);
    }
}

#[test]
fn an_image_from_before_going_back_is_spared_if_it_is_put_back() {
    let rig = Rig::folder_keeping(Format::Flat, 3);
    save_three(&rig);
    shell(&rig, "mv store/f precious");
    succeeds(&mut rig.sheaf("rm f --after 10"));
    let newest = rig.save_whole("f", 20, SIZE - 1);
    shell(&rig, "mv precious store/f");
    is_spared(&rig, &newest);
}

#[test]
fn the_result_of_a_fork_is_spared() {
    let rig = rig(Format::Flat);
    let first = rig.save_whole("f", 1, SIZE);
    let fork = copy_of(&rig);
    fork.save_whole("f", 2, SIZE);
    shell(&rig, &format!("mv {}/f store/f", fork.store().display()));
    is_spared(&rig, &first);
}

#[test]
fn an_image_is_spared_if_it_was_edited_after_its_directory_had_gone() {
    let rig = rig(Format::Flat);
    let first = rig.save_whole("f", 1, SIZE);
    rig.save_whole("f", 2, SIZE);
    shell(&rig, "rm -r store/f.sheaf/2");
    flip_bit(&rig.store().join("f"), 5);
    is_spared(&rig, &first);
}

#[test]
fn a_copy_of_an_image_is_spared_once_its_directory_has_gone() {
    let run = rig(Format::Flat);
    let first = run.save_whole("f", 1, SIZE);
    run.save_whole("f", 2, SIZE);
    for copy in ["cp -r $run/* store", "cp -a $run/. store", "cp -a $run/. store; touch store/f"] {
        let line = format!("{copy}; rm -r store/f.sheaf/2");
        is_spared(&made_from(&run, Format::Flat, &line), &first);
    }
}
