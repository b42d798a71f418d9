//! Going back, with `sheaf rm --after` or by removing directories.

use std::fs;

use sheaf::{Format, Status};
use sheaf_local::ClusterShape;

use crate::folder::rig;
use crate::folder_tools::*;
use crate::image::{piece, same_bytes, whole};
use crate::rig::*;

fn keeping_three() -> Rig {
    Rig::shaped(ClusterShape { keep: 3, ..ClusterShape::default() })
}

#[test]
pub fn checkpoints_that_were_gone_back_over_were_never_committed() {
    let rig = keeping_three();
    let [first, second, third] = save_three(&rig);
    succeeds(&mut rig.sheaf("rm f --after 10"));
    rig.expect("f", &first);
    assert_eq!(kept_numbers(&rig), [10]);
    refused(load_numbered(&rig, &second), Status::NotCommitted);
    refused(load_numbered(&rig, &third), Status::NotCommitted);
    eventually("their space was freed", || rig.stored_bytes() < 2 * SIZE);

    // They do not come to count as expired, either.
    let mut image = first;
    for number in [40, 50, 60] {
        image = update(&rig, &image, number);
    }
    rig.expect("f", &image);
    refused(load_numbered(&rig, &third), Status::NotCommitted);
}

#[test]
pub fn a_number_that_is_used_again_is_another_checkpoint() {
    let rig = keeping_three();
    let [_, second, third] = save_three(&rig);
    let layout = vec![vec![piece(7, 1000)]];
    let again = second.updated(30, SIZE, &layout);
    // One job reads both, so that whatever it remembers of the first could spoil the second.
    let pieces = whole(SIZE, 3);
    let read_both = |job: &mut sheaf::Job, rank: usize| {
        let before = third.check(job, "f", Some(30), &pieces[rank]).unwrap();
        if rank == 0 {
            succeeds(&mut rig.sheaf("rm f --after 20"));
            rig.save("f", 30, SIZE, &layout).unwrap();
        }
        let after = again.check(job, "f", Some(30), &pieces[rank]).unwrap();
        assert_ne!(before.saved_by, after.saved_by);
    };
    rig.job(3, read_both);
    rig.expect("f", &again);
}

#[test]
pub fn going_back_needs_a_checkpoint_that_is_kept() {
    let rig = keeping_three();
    rig.save_whole("f", 5, SIZE);
    let [.., third] = save_three(&rig);
    for number in [0, 5, 15, 31] {
        fails(&mut rig.sheaf(&format!("rm f --after {number}")));
    }
    mentions(&fails(&mut rig.sheaf("rm absent --after 1")), &["absent"]);
    succeeds(&mut rig.sheaf("rm f --after 30"));
    assert_eq!(kept_numbers(&rig), [10, 20, 30]);
    rig.expect("f", &third);
}

/// `go_back` removes checkpoint 2 while a save that is based on it has stopped.
fn go_back_under_a_save(rig: &Rig, go_back: impl Fn()) {
    Restart::new(rig).run();
    for (step, is_saved_again) in [("Written", false), ("Confirmed", false), ("Confirmed", true)] {
        assert_eq!(Restart::new(rig).run(), "from 1, save 0:");
        let running = Restart::new(rig).stopped_at(step);
        go_back();
        if is_saved_again {
            assert_eq!(Restart::new(rig).env("SHEAF_JOB", "other").run(), "from 1, save 0:");
        }
        mentions(&running.resume(), &["from 2, save 8:"]);
        assert_eq!(kept_numbers(rig), if is_saved_again { &[1, 2][..] } else { &[1] });
    }
    rig.expect("f", &Restart::image(2));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn on_servers_a_running_save_whose_base_is_removed_is_a_conflict() {
    let rig = Rig::new();
    go_back_under_a_save(&rig, || _ = succeeds(&mut rig.sheaf("rm f --after 1")));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn in_a_folder_a_running_save_whose_base_is_removed_is_a_conflict() {
    in_both_formats(|format| {
        let by_command = rig(format);
        go_back_under_a_save(&by_command, || _ = succeeds(&mut by_command.sheaf("rm f --after 1")));
        let by_hand = rig(format);
        go_back_under_a_save(&by_hand, || _ = shell(&by_hand, "rm -r store/f.sheaf/2"));
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_running_update_whose_base_is_removed_by_hand_is_a_conflict_and_no_damage() {
    in_both_formats(|format| {
        for step in ["Opened", "WindowFilled", "Written", "Sealed"] {
            let rig = rig(format);
            (0..2).for_each(|_| drop(Restart::new(&rig).run()));
            let running = Restart::new(&rig).env("ONE_PIECE", "1").stopped_at("Decided");
            running.run_to(&rig, step);
            shell(&rig, "rm -r store/f.sheaf/2");
            mentions(&running.resume(), &["from 2, save 8:"]);
        }
    });
}

#[test]
fn removing_the_newest_directories_by_hand_goes_back_too() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        let [first, second, _] = save_three(&rig);
        shell(&rig, "rm -r store/f.sheaf/20 store/f.sheaf/30");
        assert_eq!(rig.load("f", None, &whole(SIZE, 3), &first).unwrap().checkpoint.0, 10);
        refused(load_numbered(&rig, &second), Status::NotCommitted);
        rig.expect("f", &update(&rig, &first, 15));
        shell(&rig, "rm -r store/f.sheaf/15");
        succeeds(&mut rig.sheaf("rm f --after 10"));
        rig.expect("f", &first);
    });
}

#[test]
fn a_flat_file_and_the_list_of_its_arrays_go_back_together() {
    let rig = Rig::folder_keeping(Format::Flat, 3);
    crate::c_program::link(&rig, "examples/arrays.c");
    succeeds(&mut rig.sheaf("run -n 2 -- ./program"));
    let read_both = || ["sea", "sea.sheaf.json"].map(|it| fs::read(rig.store().join(it)).unwrap());
    let [image, list] = read_both();
    rig.save_whole("sea", 4, 100);
    assert_ne!(read_both()[1], list);

    succeeds(&mut rig.sheaf("rm sea --after 3"));
    same_bytes(&read_both()[0], &image);
    assert_eq!(read_both()[1], list);
}
