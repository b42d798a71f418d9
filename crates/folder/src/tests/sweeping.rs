//! Freeing what dead jobs have left.

use std::fs;
use std::time::Duration;

use sheaf_core::folder::Format::{Flat, Segments};
use sheaf_core::folder::{OWN_DIR, run_dir};
use sheaf_core::{RunId, Status, timeouts};

use crate::runs::{ALIVE, SUSPECTED};
use crate::testing::TempFolder;

const HOUR: u64 = 3600;

impl TempFolder {
    /// Makes it two hours since `run` has shown life, and gives that date.
    async fn silence(&self, run: RunId) -> u64 {
        let dir = self.path(&run_dir(run));
        let names = self.folder.list(&run_dir(run)).await.unwrap();
        let sign = names.iter().find(|name| name.starts_with(ALIVE)).unwrap();
        let date = self.folder.host.date() - 2 * HOUR;
        fs::rename(dir.join(sign), dir.join(format!("{ALIVE}{date}-0"))).unwrap();
        date
    }

    /// As [`Self::silence`], and another job noticed that an hour ago.
    async fn silence_twice_over(&self, run: RunId) {
        let date = self.silence(run).await;
        let suspicion = format!("{}/{SUSPECTED}{date}-{}", run_dir(run), date + HOUR);
        fs::write(self.path(&suspicion), "\n").unwrap();
    }
}

#[test]
fn one_old_date_ends_no_save() {
    let temp = TempFolder::new();
    temp.run(async {
        let slow = temp.prepare(1, Segments).await;
        temp.silence(slow.id.run).await;
        temp.folder.sweep().await.unwrap();
        temp.folder.sweep().await.unwrap();
        slow.commit().await.unwrap();
    });
}

#[test]
fn a_save_that_is_silent_twice_over_is_freed_and_its_job_is_told_why() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.save(1, Segments).await;
        let dead = temp.prepare(2, Segments).await;
        temp.silence_twice_over(dead.id.run).await;
        temp.folder.sweep().await.unwrap();
        assert!(temp.is_tidy().await);

        let error = dead.rename().await.unwrap_err();
        let outcome = temp.fail(dead.id, error).await;
        assert_eq!(outcome.unwrap_err().status, Status::Unavailable);
        assert_eq!(temp.numbers().await, [1]);
    });
}

#[test]
fn a_sweep_finishes_the_commit_of_a_dead_job() {
    let temp = TempFolder::new();
    temp.run(async {
        let dead = temp.prepare(5, Flat).await;
        dead.rename().await.unwrap();
        temp.silence_twice_over(dead.id.run).await;
        temp.folder.sweep().await.unwrap();
        assert_eq!(temp.published(), Some(5));
        assert_eq!(temp.numbers().await, [5]);
        assert!(temp.is_tidy().await);
    });
}

#[test]
fn a_save_that_needs_room_evicts_silent_saves_but_not_its_own() {
    let temp = TempFolder::new();
    temp.run(async {
        let own = temp.prepare(1, Segments).await;
        let silent = temp.prepare(1, Segments).await;
        temp.folder.evict_silent(own.id.run, Duration::from_millis(30)).await.unwrap();
        assert!(!temp.path(&silent.save.dir()).exists());
        own.commit().await.unwrap();
    });
}

#[test]
fn a_run_between_calls_has_weeks_before_it_is_forgotten() {
    let temp = TempFolder::new();
    // The run has been silent for twice as long, and another job noticed that halfway.
    let survives = async |run: RunId, silence: u64| {
        let dir = temp.path(&run_dir(run));
        let date = temp.folder.host.date() - 2 * silence;
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join(format!("{ALIVE}{date}-0")), "\n").unwrap();
        fs::write(dir.join(format!("{SUSPECTED}{date}-{}", date + silence)), "\n").unwrap();
        temp.folder.sweep().await.unwrap();
        dir.exists()
    };
    temp.run(async {
        assert!(survives(RunId(1), 14 * 24 * HOUR).await);
        assert!(!survives(RunId(2), timeouts::FOLDER_IDLE_RUN.as_secs() + HOUR).await);
    });
}

#[test]
fn a_run_can_start_after_the_empty_directories_of_a_new_folder_were_tidied_away() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.folder.make_own_dir(OWN_DIR).await.unwrap();
        fs::remove_dir(temp.path(OWN_DIR)).unwrap();
        temp.folder.start_run(RunId(1), false).await.unwrap();
    });
}

#[test]
fn an_empty_directory_in_the_place_of_the_folder_proves_no_absence() {
    let temp = TempFolder::new();
    let elsewhere = tempfile::tempdir().unwrap();
    temp.run(async {
        temp.save(1, Segments).await;
        // That is what unmounting its file system leaves.
        fs::rename(temp.path(""), elsewhere.path().join("folder")).unwrap();
        fs::create_dir(temp.path("")).unwrap();
        let error = temp.folder.exists("out/f.sheaf/1").await.unwrap_err();
        assert_eq!(error.status, Status::Unavailable);
    });
}
