//! Checkpoints in a shared folder. [`sheaf_core::folder`] says what lies where.
//!
//! A checkpoint is a directory, and nothing else records it. So the folder can be copied, mirrored
//! and purged like any other, and what is left of it still means what it seems to.
//!
//! | to learn how | read |
//! | --- | --- |
//! | checkpoints are found, without writing | [`checkpoints`], [`newest`], [`misplaced`], [`unsynced`] |
//! | a checkpoint is built, and committed by one rename | [`save`] |
//! | what it inherits is checked | [`inherited`], [`read_through`] |
//! | old ones expire, and one that is in doubt does not count towards `keep` | [`expiry`], [`doubt`] |
//! | nothing is deleted that has not been read to be unpinned and superseded | [`deleting`] |
//! | some are pinned, and those that were copied in count as such | [`pins`], [`survey`] |
//! | one that a command is reading outlasts its expiry | [`holds`] |
//! | damaged ones that a job has passed over are set aside | [`passed_over`] |
//! | a save gets past a storage target that is stuck | [`stuck`], [`outlines`] |
//! | one process at a time changes a file, although any may die or pause | [`change`], [`aside`] |
//! | all ranks get one outcome | [`runs`], [`messages`], [`spare`], [`refusal`], [`unannounced`] |
//! | a flat image is written, and then never again | [`image`], [`image_move`] |
//! | a flat checkpoint becomes an ordinary file | [`flat`], [`flat_rights`], [`displace`], [`former_images`] |
//! | a file of the user's is told from Sheaf's own | [`ownership`], [`spare_marks`] |
//! | the opens of a job write one file together | [`draft`], [`draft_place`], [`vouching`] |
//! | what dead jobs have left is freed | [`sweep`], [`hints`], [`overdue`] |
//!
//! A file system cannot refuse a writer that has been replaced, so such a writer is made harmless:
//!
//! - Every attempt writes only in a directory of its own, which only its coordinator makes.
//! - In `segments`, every grant writes files of its own, and a manifest names only those of grants
//!   whose results were accepted. Their writers had finished and synced by then.
//! - In `flat`, all grants of an attempt write one new file, in which each offset has only one
//!   possible value. A window has every byte that belongs between its ends, inherited ones too, and
//!   its writer stays between those ends. So a gap there is a hole, and the writer may fill a short
//!   one with zeros. If a writer has been replaced, that file is copied, and only the copy is kept.

mod afresh;
mod arrays;
mod arrays_reader;
mod aside;
mod bad_medium;
mod calls;
mod change;
mod checkpoints;
mod deleting;
mod displace;
mod doubt;
mod draft;
mod draft_place;
mod expiry;
mod flat;
mod flat_rights;
mod former_images;
mod hints;
mod history;
mod holds;
mod image;
mod image_move;
mod inherited;
mod job_files;
mod marks;
mod messages;
mod misplaced;
mod naming;
mod newest;
mod objects;
mod outlines;
mod overdue;
mod ownership;
mod passed_over;
mod pins;
mod polls;
mod read_back;
mod read_through;
mod reader;
mod reads;
mod refusal;
mod remove;
mod reserve;
mod runs;
mod save;
mod spare;
mod spare_marks;
mod storage;
mod stuck;
mod survey;
mod sweep;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod unannounced;
mod undertaking;
mod unsynced;
mod vouching;
mod work;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use sheaf_core::file_errors::folder_error;
use sheaf_core::folder::OLD_CATALOG_DIR;
use sheaf_core::{Call, RunId, SheafError, Status};
use sheaf_fs::FileSystem;
use sheaf_net::{Host, Watched};
use tokio::sync::Semaphore;

pub use self::arrays::write_array_list;
pub use self::arrays_reader::{
    is_incomplete_array_list, read_array_list, refuse_unknown_list_keys, unedited_array_list,
};
pub use self::checkpoints::{Checkpoints, Needs};
pub use self::doubt::warn_of_unnoted_rot;
pub use self::draft::StoredDraft;
pub use self::draft_place::DraftUse;
pub use self::holds::Hold;
pub use self::job_files::{JobFile, JobFiles};
pub use self::overdue::Shortage;
pub use self::read_through::TASKS_A_NODE;
pub use self::refusal::Refusal;
pub use self::save::Save;
pub use self::storage::open_storage;
pub use self::survey::Survey;
pub use self::vouching::Voucher;

/// One process's access to a folder. Clones share their work in the background.
#[derive(Clone)]
pub struct Folder {
    host: Host,
    files: Arc<dyn FileSystem>,
    stripe: u64,
    calls: Arc<Mutex<Vec<calls::FileCall>>>,
    stuck: Arc<stuck::Stuck>,
    /// How many tasks are tidying up in the background.
    chores: Arc<Watched<usize>>,
    /// How many of those have old checkpoints yet to expire, or a flat file to bring up to date.
    promised_chores: Arc<Watched<usize>>,
    /// How many more files its readers may keep open for good.
    keepable: Arc<Semaphore>,
    /// The runs that consist of this process alone.
    lone_runs: Arc<Mutex<BTreeSet<RunId>>>,
    /// The last call of each run whose commit this process has asked for.
    committing: Arc<Mutex<BTreeMap<RunId, Call>>>,
    /// The last save of each run that this process has entered, with its file as the program spells it.
    entered_saves: Arc<Mutex<BTreeMap<RunId, unannounced::EnteredSave>>>,
    /// The call for which it pins or goes back, if a job has asked for that.
    behalf: Option<undertaking::Behalf>,
    failed_renewals: Arc<Mutex<BTreeMap<RunId, refusal::FailedRenewals>>>,
    /// The paths whose reads have kept failing as on a bad medium.
    bad_files: Arc<Mutex<BTreeSet<String>>>,
    /// Whether the last search for overdue checkpoints has met an error.
    is_expiry_unfinished: Arc<AtomicBool>,
    /// Held while overdue checkpoints are looked for and removed.
    overdue_search: Arc<tokio::sync::Mutex<()>>,
    /// How many searches have begun under that lock.
    overdue_searches_begun: Arc<AtomicU64>,
    /// For how long other runs have been seen to be silent.
    silences: Arc<Mutex<BTreeMap<RunId, sweep::Silence>>>,
}

impl Folder {
    /// The folder that `host` saves to, if it saves to one.
    pub fn of(host: &Host, stripe: u64) -> Option<Self> {
        let files = sheaf_fs::file_system(host)?;
        // The rest is left for the files that are opened as they are needed.
        let keepable = Arc::new(Semaphore::new(files.most_open_files() / 2));
        Some(Self {
            host: host.clone(),
            files,
            stripe,
            calls: Arc::default(),
            stuck: Arc::default(),
            chores: Arc::default(),
            promised_chores: Arc::default(),
            keepable,
            lone_runs: Arc::default(),
            committing: Arc::default(),
            entered_saves: Arc::default(),
            behalf: None,
            failed_renewals: Arc::default(),
            bad_files: Arc::default(),
            is_expiry_unfinished: Arc::default(),
            overdue_search: Arc::default(),
            overdue_searches_begun: Arc::default(),
            silences: Arc::default(),
        })
    }

    /// Refuses a folder that is missing, that is no store, or that this version would misread.
    pub async fn check(&self) -> Result<(), SheafError> {
        let shown = self.files.show("");
        self.files.kind("").await.map_err(|error| folder_error(&shown, &error))?;
        self.files.check_meaning().await?;
        self.check_layout("").await
    }

    /// `prefix` is the path of the folder, with a slash at its end, unless it is the store itself.
    async fn check_layout(&self, prefix: &str) -> Result<(), SheafError> {
        if self.files.kind(&format!("{prefix}{OLD_CATALOG_DIR}")).await.is_err() {
            return Ok(());
        }
        Err(Status::Invalid.because(format!(
            "{} was written by an unreleased version of Sheaf, whose layout this one cannot read. \
             Nothing was changed: `sheaf export` its files with that version, and `sheaf import` \
             them into a new folder",
            self.files.show(prefix)
        )))
    }

    /// Does `chore` in the background. If it fails or the process ends, a later job does it.
    fn in_background(&self, chore: impl Future<Output = Result<(), SheafError>> + Send + 'static) {
        let chores = self.chores.clone();
        chores.update(|count| *count += 1);
        let run = async move {
            if let Err(why) = chore.await {
                tracing::warn!("cannot tidy up, which is left to a later job: {why}");
            }
            chores.update(|count| *count -= 1);
        };
        self.host.task(run).detach();
    }

    /// Waits until nothing is being tidied up in the background.
    pub async fn finish_chores(&self) {
        self.chores.wait_until(|count| *count == 0).await;
    }
}
