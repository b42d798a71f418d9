//! When a lack of room frees what has been set aside, or is spare.

use std::fs;
use std::path::PathBuf;

use sheaf_core::Checkpoint;
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{Format, object_path};

use super::file;
use crate::Shortage;
use crate::testing::TempFolder;

impl TempFolder {
    /// Saves 1 and then 2, which has this `pin`, and sets 2 aside. Gives the path that its manifest then has.
    async fn with_one_set_aside(&self, pin: Option<Pin>) -> PathBuf {
        self.save(1, Format::Segments).await;
        let second = self
            .prepare_as(2, Format::Segments, Default::default(), |it| it.checkpoint.pin = pin)
            .await;
        second.commit().await.unwrap();
        self.folder.set_aside(&file(), Checkpoint(1), &self.record().await).await.unwrap();
        let aside = fs::read_dir(self.path("out/f.sheaf/set-aside")).unwrap().next().unwrap();
        let manifest = *second.description.objects.keys().next().unwrap();
        object_path(aside.unwrap().path().to_str().unwrap(), manifest).into()
    }

    async fn keeps_it_for_lack_of_room(&self) -> bool {
        self.folder.expire_overdue(Default::default(), Shortage::Met).await;
        self.path("out/f.sheaf/set-aside").exists()
    }
}

#[test]
fn it_is_freed_only_under_a_whole_checkpoint_that_was_saved_since() {
    let temp = TempFolder::new();
    temp.run(async {
        fs::remove_file(temp.with_one_set_aside(None).await).unwrap();
        assert!(temp.keeps_it_for_lack_of_room().await);
        let damaged = temp.save(2, Format::Segments).await.description;
        let manifest = *damaged.objects.keys().next().unwrap();
        fs::remove_file(temp.path(&object_path("out/f.sheaf/2", manifest))).unwrap();
        assert!(temp.keeps_it_for_lack_of_room().await);
        temp.save(3, Format::Segments).await;
        temp.folder.expire_overdue(Default::default(), Shortage::Foreseen).await;
        assert!(temp.path("out/f.sheaf/set-aside").exists());
        assert!(!temp.keeps_it_for_lack_of_room().await);
    });
}

#[test]
fn it_stays_while_it_is_whole() {
    let temp = TempFolder::new();
    temp.run(async {
        let manifest = temp.with_one_set_aside(None).await;
        temp.save(2, Format::Segments).await;
        assert!(temp.keeps_it_for_lack_of_room().await);
        fs::remove_file(manifest).unwrap();
        assert!(!temp.keeps_it_for_lack_of_room().await);
    });
}

#[test]
fn any_pin_keeps_it() {
    let temp = TempFolder::new();
    temp.run(async {
        fs::remove_file(temp.with_one_set_aside(Some(Pin::KeepEvery)).await).unwrap();
        temp.save(2, Format::Segments).await;
        assert!(temp.keeps_it_for_lack_of_room().await);
    });
}

#[test]
fn a_spare_checkpoint_is_freed_only_unpinned_and_under_a_whole_one() {
    let temp = TempFolder::new();
    temp.run(async {
        let seen = (Checkpoint(1), Some(temp.save(1, Format::Segments).await.id));
        let newest = temp.save(2, Format::Segments).await.description;
        let manifest =
            temp.path(&object_path("out/f.sheaf/2", *newest.objects.keys().next().unwrap()));
        temp.folder.set_pin(&file(), seen, Some(Pin::ByHand)).await.unwrap();
        temp.folder.free_one(&file(), seen).await.unwrap_err();
        temp.folder.set_pin(&file(), seen, None).await.unwrap();
        fs::rename(&manifest, temp.path("away")).unwrap();
        temp.folder.free_one(&file(), seen).await.unwrap_err();
        fs::rename(temp.path("away"), &manifest).unwrap();
        temp.folder.free_one(&file(), seen).await.unwrap();
        assert_eq!(temp.numbers().await, [2]);
    });
}
