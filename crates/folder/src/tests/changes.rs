//! Turns, settling and expiry.

use std::fs;
use std::future::ready;

use sheaf_core::arrays::{Array, Contents, Element, Order};
use sheaf_core::folder::Format::{Flat, Segments};
use sheaf_core::folder::object_path;
use sheaf_core::{Checkpoint, Epoch, ObjectId, Status};

use super::file;
use crate::flat::Commit;
use crate::testing::{TempFolder, attempt};

#[test]
fn of_two_saves_over_one_base_only_the_first_to_rename_commits() {
    let temp = TempFolder::new();
    temp.run(async {
        let first = temp.prepare(1, Segments).await;
        let second = temp.prepare(2, Segments).await;
        first.rename().await.unwrap();
        assert_eq!(second.rename().await.unwrap_err().status, Status::Conflict);
        first.save.finish(&first.description).await.unwrap();
        temp.folder.finish_chores().await;
        assert_eq!(temp.numbers().await, [1]);
        assert!(temp.is_tidy().await);
    });
}

#[test]
fn a_holder_that_pauses_loses_its_turn_and_can_then_neither_commit_nor_remove() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.save(1, Segments).await;
        let paused = temp.prepare(3, Segments).await;
        paused.save.change.take_turn(|| ready(Ok(()))).await.unwrap();
        temp.save(2, Segments).await;

        assert_eq!(paused.rename().await.unwrap_err().status, Status::Conflict);
        paused.save.change.remove_checkpoint(Checkpoint(2)).await.unwrap_err();
        assert_eq!(temp.numbers().await, [1, 2]);
        let told = temp.folder.give_up(paused.id, "its coordinator is silent", None).await;
        assert_eq!(told.decided.unwrap().1.unwrap_err().status, Status::Conflict);
    });
}

#[test]
fn two_that_abort_one_change_use_different_names_in_the_trash() {
    let temp = TempFolder::new();
    temp.run(async {
        let change = temp.prepare(1, Segments).await.save.change;
        let mut names = Vec::new();
        for _ in 0..2 {
            temp.folder.abort_in(change.work(), change.ticket).await.unwrap();
            let listed = temp.folder.list(change.work()).await.unwrap();
            let trash = listed.into_iter().find(|name| name.starts_with("trash-")).unwrap();
            let path = format!("{}/{trash}", change.work());
            temp.folder.files.rename(&path, &change.dir()).await.unwrap();
            names.push(trash);
        }
        assert_ne!(names[0], names[1]);
    });
}

#[test]
fn a_save_that_was_given_up_cannot_commit() {
    let temp = TempFolder::new();
    temp.run(async {
        let late = temp.prepare(1, Segments).await;
        let told = temp.folder.give_up(late.id, "its coordinator is silent", None).await;
        assert_eq!(told.decided, None);

        let error = late.rename().await.unwrap_err();
        let outcome = temp.fail(late.id, error).await;
        assert_eq!(outcome.unwrap_err().status, Status::PeerLost);
        assert!(temp.numbers().await.is_empty());
    });
}

#[test]
fn a_rank_that_gives_up_gets_the_whole_error_that_the_others_got() {
    let temp = TempFolder::new();
    temp.run(async {
        let failed = temp.prepare(1, Segments).await;
        let outcome = temp.fail(failed.id, Status::Invalid.because("out/f is amiss")).await;
        let told = temp.folder.give_up(failed.id, "its coordinator has died", None).await;
        assert_eq!(told.decided.unwrap().1, outcome);
        assert_eq!(outcome.unwrap_err().message, "out/f is amiss");
    });
}

#[test]
fn a_rank_that_gives_up_after_the_rename_finishes_the_commit() {
    let temp = TempFolder::new();
    temp.run(async {
        let dead = temp.prepare(7, Flat).await;
        dead.rename().await.unwrap();
        assert_eq!(temp.published(), None);
        let told = temp.folder.give_up(dead.id, "its coordinator has died", None).await;
        assert_eq!(told.decided.unwrap().1.unwrap().checkpoint, Checkpoint(7));
        assert_eq!(temp.published(), Some(7));
    });
}

#[test]
fn a_commit_whose_description_is_lost_before_its_outcome_is_recorded_is_no_failure() {
    let temp = TempFolder::new();
    temp.run(async {
        let dead = temp.prepare(7, Flat).await;
        dead.rename().await.unwrap();
        fs::remove_file(temp.path("out/f.sheaf/7/description")).unwrap();
        let told = temp.folder.give_up(dead.id, "its coordinator has died", None).await;
        assert_eq!(told.decided.unwrap().1.unwrap().checkpoint, Checkpoint(7));
        assert_eq!(temp.published(), Some(7));
    });
}

#[test]
fn no_purge_of_what_a_dead_job_has_staged_pairs_a_file_with_the_list_of_another() {
    const STAGED: [&str; 3] = ["arrays-between", "image", "arrays-after"];
    let arrays_of = |number: u64| {
        let name = format!("saved_in_{number}");
        let array = Array { name, element: Element::Uint8, order: Order::C, shape: vec![number] };
        Contents::new([array]).unwrap()
    };
    for subset in 0..1 << STAGED.len() {
        let temp = TempFolder::new();
        temp.run(async {
            temp.prepare_with(1, Flat, arrays_of(1)).await.commit().await.unwrap();
            let dead = temp.prepare_with(2, Flat, arrays_of(2)).await;
            dead.rename().await.unwrap();
            let dir = dead.save.change.dir_in_turn();
            for (bit, name) in STAGED.iter().enumerate() {
                if subset & (1 << bit) != 0 {
                    fs::remove_file(temp.path(&format!("{dir}/{name}"))).unwrap();
                }
            }
            temp.folder.finish_commit(&file(), dead.id).await.unwrap();

            let list = fs::read_to_string(temp.path("out/f.sheaf.json")).unwrap_or_default();
            let other = if temp.published() == Some(1) { "saved_in_2" } else { "saved_in_1" };
            assert!(!list.contains(other), "purge {subset:03b} has left {list}");
            assert!(subset != 0 || list.contains("saved_in_2"));
        });
    }
}

#[test]
fn a_commit_is_still_a_success_after_its_checkpoint_has_expired_and_publishes_nothing_late() {
    let temp = TempFolder::new();
    temp.run(async {
        let paused = temp.prepare(1, Flat).await;
        paused.rename().await.unwrap();
        for number in 2..=4 {
            temp.save(number, Flat).await;
        }
        let told = temp.folder.give_up(paused.id, "its coordinator is silent", None).await;
        told.decided.unwrap().1.unwrap();
        paused.save.finish(&paused.description).await.unwrap();
        assert_eq!(temp.published(), Some(4));
        assert_eq!(temp.numbers().await, [3, 4]);
    });
}

#[test]
fn a_checkpoint_expires_only_under_enough_that_are_whole() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.save(1, Segments).await;
        let purged = *temp.save(2, Segments).await.description.objects.keys().next().unwrap();
        fs::remove_file(temp.path(&object_path("out/f.sheaf/2", purged))).unwrap();
        temp.save(3, Segments).await;
        assert_eq!(temp.numbers().await, [1, 2, 3]);

        fs::write(temp.path("out/f.sheaf/1/description"), "damage").unwrap();
        temp.save(4, Segments).await;
        assert_eq!(temp.numbers().await, [1, 3, 4]);
    });
}

#[test]
fn going_back_publishes_the_older_image_and_ends_the_saves_that_had_begun() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.save(1, Flat).await;
        temp.save(2, Flat).await;
        let running = temp.prepare(3, Flat).await;
        temp.folder.remove(&file(), Some(Checkpoint(1)), &temp.record().await).await.unwrap();
        assert_eq!(temp.published(), Some(1));

        temp.save(2, Flat).await;
        assert_eq!(running.rename().await.unwrap_err().status, Status::Conflict);
        temp.folder.remove(&file(), None, &temp.record().await).await.unwrap();
        assert_eq!(temp.published(), None);
        assert!(temp.is_tidy().await);
    });
}

#[test]
fn a_removal_leaves_what_was_saved_after_its_first_look() {
    for after in [None, Some(Checkpoint(1))] {
        let temp = TempFolder::new();
        temp.run(async {
            temp.save(1, Flat).await;
            let early = temp.record().await;
            temp.save(2, Flat).await;
            let late = temp.folder.remove(&file(), after, &early).await;
            assert_eq!(late.is_ok(), after.is_some());
            assert_eq!(temp.numbers().await, [1, 2]);

            let seen = temp.record().await;
            temp.folder.remove(&file(), after, &seen).await.unwrap();
            temp.save(2, Flat).await;
            temp.folder.remove(&file(), after, &seen).await.unwrap();
            assert_eq!(temp.numbers().await.last(), Some(&2));
            assert_eq!(temp.published(), Some(2));
        });
    }
}

#[test]
fn a_removal_that_has_found_no_file_does_not_abort_its_first_save() {
    let temp = TempFolder::new();
    temp.run(async {
        let slow = temp.prepare(1, Segments).await;
        slow.save.change.take_turn(|| ready(Ok(()))).await.unwrap();
        temp.folder.remove(&file(), None, &temp.record().await).await.unwrap_err();
        slow.commit().await.unwrap();
    });
}

#[test]
fn a_directory_in_the_way_of_a_flat_file_is_found_before_the_commit() {
    let temp = TempFolder::new();
    fs::create_dir_all(temp.path("out/f")).unwrap();
    temp.run(async {
        let save = temp
            .folder
            .begin_save(attempt(1), &file(), None, sheaf_core::folder::FolderOptions::default())
            .await
            .unwrap();
        let error = save.create_image(10, &Contents::default()).await.unwrap_err();
        assert_eq!(error.status, Status::Invalid);
        assert!(temp.is_tidy().await);
    });
}

#[test]
fn a_directory_in_the_place_of_a_checkpoints_file_is_damage() {
    let temp = TempFolder::new();
    temp.run(async {
        let mut saved = temp.save(1, Segments).await.description;
        let dir = "out/f.sheaf/1";
        let (manifest, _) = saved.objects.pop_first().unwrap();
        let path = temp.path(&object_path(dir, manifest));
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        let error = temp.folder.reader(dir).manifest(&saved.checkpoint.root).await.unwrap_err();
        assert_eq!(error.status, Status::Corrupt);
    });
}

#[test]
fn a_resumed_save_whose_list_was_purged_reports_no_damage() {
    let temp = TempFolder::new();
    temp.run(async {
        let name = "sea".to_string();
        let array = Array { name, element: Element::Uint8, order: Order::C, shape: vec![1] };
        let purged = temp.prepare_with(1, Flat, Contents::new([array]).unwrap()).await;
        let manifest = ObjectId { attempt: purged.id, epoch: Epoch(1), serial: 0 };
        temp.folder.files.remove(&object_path(&purged.save.dir(), manifest)).await.unwrap();
        let error = purged.save.prepare_again(&purged.description).await.unwrap_err();
        assert_eq!(error.status, Status::Unavailable, "{error}");
    });
}

#[test]
fn a_resumed_save_does_not_ask_for_the_turn_again_while_it_lacks_a_file() {
    let temp = TempFolder::new();
    temp.run(async {
        let purged = temp.prepare(1, Segments).await;
        let manifest = ObjectId { attempt: purged.id, epoch: Epoch(1), serial: 0 };
        let path_in = |dir: String| temp.path(&object_path(&dir, manifest));
        fs::rename(path_in(purged.save.dir()), temp.path("away")).unwrap();
        assert_eq!(purged.rename().await.unwrap_err().status, Status::Unavailable);

        purged.save.change.put_aside().await.unwrap();
        assert_eq!(purged.rename().await.unwrap_err().status, Status::Conflict);
        let next = purged.save.successor();
        assert_eq!(purged.save.resume_as(&next).await, Ok(true));
        let error = next.prepare_again(&purged.description).await.unwrap_err();
        assert_eq!(error.status, Status::Unavailable, "{error}");
        assert!(error.message.ends_with("is missing"), "{error}");

        fs::rename(temp.path("away"), path_in(next.dir())).unwrap();
        next.prepare_again(&purged.description).await.unwrap();
        next.describe(&purged.description).await.unwrap();
        next.rename(&purged.description).await.unwrap();
        assert_eq!(temp.numbers().await, [1]);
    });
}

/// A person puts an expired image back while a restart has its successor staged, and the successor's
/// directory meets with this `loss`.
fn put_back_an_expired_image_while_its_successor_is_staged(loss: fn(&std::path::Path)) {
    let temp = TempFolder::new();
    temp.run(async {
        let (shown, precious) = (temp.path(file().as_str()), temp.path("precious"));
        temp.save(1, Flat).await;
        fs::hard_link(&shown, &precious).unwrap();
        let second = temp.save(2, Flat).await;
        fs::remove_dir_all(temp.path("out/f.sheaf/1")).unwrap();
        fs::remove_file(&shown).unwrap();

        // A restart finds the name free, and gets as far as its turn.
        let restart = temp.folder.begin_change(&file(), attempt(9)).await.unwrap();
        let image = restart.image_of(Checkpoint(2), second.id);
        restart.stage_image_or_copy(Checkpoint(2), &image).await.unwrap();
        restart.take_turn(|| ready(Ok(()))).await.unwrap();

        loss(&temp.path("out/f.sheaf/2"));
        fs::rename(&precious, &shown).unwrap();
        let is_published = restart.publish(Checkpoint(2), second.id, Commit::Own).await;
        assert_eq!(temp.published(), Some(1), "{is_published:?}");
        assert_eq!(is_published, Ok(false));
    });
}

#[test]
fn an_expired_image_is_spared_if_it_is_put_back_while_its_successor_is_staged_again() {
    put_back_an_expired_image_while_its_successor_is_staged(|_| ());
}

#[test]
fn an_expired_image_is_spared_if_its_staged_successor_loses_its_description() {
    put_back_an_expired_image_while_its_successor_is_staged(|dir| {
        fs::remove_file(dir.join(sheaf_core::folder::DESCRIPTION)).unwrap();
    });
}

#[test]
fn an_expired_image_is_spared_if_its_staged_successor_loses_its_directory() {
    put_back_an_expired_image_while_its_successor_is_staged(|dir| fs::remove_dir_all(dir).unwrap());
}
