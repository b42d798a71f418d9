//! A save makes up for an expiry that the one before has left undone.

use std::fs;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::SystemTime;

use sheaf_core::arrays::Contents;
use sheaf_core::folder::Format::{Flat, Segments};
use sheaf_core::folder::{Description, flat_image, object_path};

use super::{Prepared, file};
use crate::testing::TempFolder;

impl Prepared {
    async fn commit_without_expiry(&self) {
        self.save.progress.lock().is_unread = true;
        self.commit().await.unwrap();
    }
}

#[test]
fn a_replaced_close_expires_at_the_next_save_although_the_file_has_few_checkpoints() {
    let temp = TempFolder::new();
    let close = async |number, replaces| {
        let amend = |description: &mut Description| {
            description.policy.keep = NonZero::new(3).unwrap();
            description.checkpoint.replaces = replaces;
        };
        temp.prepare_as(number, Segments, Contents::default(), amend).await
    };
    temp.run(async {
        close(1, 0).await.commit().await.unwrap();
        close(2, 1).await.commit_without_expiry().await;
        assert_eq!(temp.numbers().await, [1, 2]);
        close(3, 0).await.commit().await.unwrap();
        assert_eq!(temp.numbers().await, [2, 3]);
    });
}

#[test]
fn a_touched_image_that_stays_in_place_of_an_edited_one_is_read_and_counts() {
    let temp = TempFolder::new();
    let touch = |saved: &Prepared| {
        let dir = format!("out/f.sheaf/{}", saved.description.checkpoint.number);
        let path = temp.path(&object_path(&dir, flat_image(saved.id)));
        fs::File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        path
    };
    temp.run(async {
        temp.save(1, Flat).await;
        let touched = temp.save(2, Flat).await;
        let edited = temp.prepare(3, Flat).await;
        edited.commit_without_expiry().await;
        fs::remove_file(temp.path(file().as_str())).unwrap();
        touch(&touched);
        let image = touch(&edited);
        fs::remove_file(&image).unwrap();
        fs::write(&image, "new").unwrap();

        temp.save(4, Flat).await;
        assert_eq!(temp.numbers().await, [2, 3, 4]);
    });
}

#[test]
fn a_save_that_has_caught_up_its_flat_file_expires_although_a_person_then_replaces_that() {
    let mut temp = TempFolder::new();
    let (shown, has_acted) = (temp.path(file().as_str()), Arc::new(AtomicBool::new(false)));
    temp.before_each_call({
        let (shown, has_acted) = (shown.clone(), has_acted.clone());
        move || {
            let is_third = fs::metadata(&shown).is_ok_and(|found| found.len() == 3);
            if is_third && !has_acted.swap(true, SeqCst) {
                fs::remove_file(&shown).unwrap();
                fs::write(&shown, "a person's").unwrap();
            }
        }
    });
    temp.run(async {
        temp.save(1, Flat).await;
        temp.save(2, Flat).await;
        let third = temp.prepare(3, Flat).await;
        third.rename().await.unwrap();
        // So only the catch-up can publish it, and that ends the save's turn.
        fs::remove_file(temp.path(&third.save.change.staged_image())).unwrap();
        third.save.finish(&third.description).await.unwrap();

        assert_eq!(fs::read(&shown).unwrap(), b"a person's");
        assert_eq!(temp.numbers().await, [2, 3]);
        temp.folder.finish_chores().await;
    });
}
