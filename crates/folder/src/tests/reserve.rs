//! Using the reserve up.

use std::fs;
use std::future::ready;

use sheaf_core::folder::RESERVE_DIR;
use sheaf_core::{SheafError, Status};

use crate::testing::TempFolder;

impl TempFolder {
    fn bytes_in_reserve(&self) -> u64 {
        let files = fs::read_dir(self.path(RESERVE_DIR)).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    /// Starts a run, from which somebody else takes whatever room is made.
    async fn start_in_vain(&self) {
        let step = || ready(Err::<(), SheafError>(Status::NoSpace.because("full")));
        self.folder.with_room_to_start(step).await.unwrap_err();
    }
}

#[test]
fn files_that_were_never_written_do_not_count_toward_what_is_kept() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.folder.refill_reserve().await;
        let all = temp.bytes_in_reserve();
        for number in (0..80).step_by(2) {
            fs::write(temp.path(&format!("{RESERVE_DIR}/{number}")), "").unwrap();
        }
        temp.start_in_vain().await;
        assert_eq!(temp.bytes_in_reserve(), all * 2 / 5);
        temp.folder.refill_reserve().await;
        assert_eq!(temp.bytes_in_reserve(), all);
    });
}

#[test]
fn runs_that_start_at_once_leave_what_is_kept() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.folder.refill_reserve().await;
        let all = temp.bytes_in_reserve();
        futures::future::join_all((0..40).map(|_| temp.start_in_vain())).await;
        assert_eq!(temp.bytes_in_reserve(), all * 2 / 5);
    });
}

#[test]
fn runs_that_have_begun_leave_room_for_a_removal() {
    let temp = TempFolder::new();
    temp.run(async {
        temp.folder.refill_reserve().await;
        let all = temp.bytes_in_reserve();
        let step = || ready(Err::<(), SheafError>(Status::NoSpace.because("full")));
        temp.folder.with_room(step).await.unwrap_err();
        assert_eq!(temp.bytes_in_reserve(), all / 5);
        temp.folder.with_room_to_remove(step).await.unwrap_err();
        assert_eq!(temp.bytes_in_reserve(), 0);
    });
}
