//! How the nodes of a job find each other in a folder, and come to share a secret.
//!
//! The root writes a file that only its user can read, with its address and the run's secret. It
//! removes that file once the job has joined, and from then on the secret is only in memory.
//!
//! A file is named `JOB-DATE-NONCE`, where `JOB` is a hash of the job's name. No name is used
//! twice, so no cache can have an old file under it. A leader finds it by listing the directory,
//! which makes NFS ask its server, where looking a missing name up again may not for a minute.

use std::io;

use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::digest::Digest;
use sheaf_core::file_errors::file_error;
use sheaf_core::folder::{FromSight, JOBS_DIR, OWN_DIR, run_dir};
use sheaf_core::{RunId, SheafError, Status, timeouts};
use sheaf_fs::{if_present, is_full};
use sheaf_net::{Host, Secret};

use super::Folder;
use super::afresh::despite_tidying;

/// A file whose date is this many seconds from now is taken to be from a job that was killed while
/// it joined. If it is not, or a clock is wrong, its root writes another.
const ABANDONED_AFTER: u64 = 15 * 60;
/// Stands in the place of `JOB` in the names of files that nobody is to read.
const TEMPORARY: &str = "temporary";

/// What a leader needs in order to reach the root of a run, which may be long dead.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobFile {
    /// The run.
    pub run: RunId,
    /// Where its root listens.
    pub address: String,
    /// The secret by which its leaders authenticate each other.
    pub secret: Secret,
    /// What its root has found at `SHEAF_FROM`.
    pub from: FromSight,
}

/// The files of the jobs that have one name.
pub struct JobFiles {
    folder: Folder,
    job: String,
}

fn path_of(name: &str) -> String {
    format!("{JOBS_DIR}/{name}")
}

impl Folder {
    /// Removes the files that `picks` picks, and those that any job has abandoned.
    pub(super) async fn remove_job_files(&self, picks: impl Fn(&str) -> bool) {
        let date = |name: &str| name.split('-').nth(1)?.parse::<u64>().ok();
        let is_old = |date: u64| date.abs_diff(self.host.date()) > ABANDONED_AFTER;
        for name in self.files.list(JOBS_DIR).await.unwrap_or_default() {
            if picks(&name) || date(&name).is_some_and(is_old) {
                self.files.remove(&path_of(&name)).await.ok();
            }
        }
    }
}

impl JobFiles {
    /// The files of `job`, if `host` saves to a folder.
    pub fn of(host: &Host, stripe: u64, job: &str) -> Option<Self> {
        let job = Digest::of_bytes(job.as_bytes()).to_string();
        Some(Self { folder: Folder::of(host, stripe)?, job })
    }

    /// The folder, as a user would write it.
    pub fn folder(&self) -> String {
        self.folder.files.show("")
    }

    /// What this node finds at `SHEAF_FROM`.
    pub async fn look_at_from(&self) -> FromSight {
        self.folder.files.look_at_from().await
    }

    /// Fails if the folder is missing or cannot be used. Errors that may pass are ignored.
    pub async fn check_folder(&self) -> Result<(), SheafError> {
        match self.folder.check().await {
            Err(error) if error.status == Status::Unavailable => Ok(()),
            checked => checked,
        }
    }

    /// Writes `file`, and gives the name by which to withdraw it.
    pub async fn publish(&self, file: &JobFile) -> Result<String, SheafError> {
        let write =
            async || self.link_new(&self.job, encode(file)).await.map_err(|it| self.io_error(&it));
        let written = self.folder.with_room_to_start(&write).await;
        // A job whose run was refused also publishes, and a series of those would use up all the reserve.
        let has_begun = async || self.folder.exists(&run_dir(file.run)).await.unwrap_or(false);
        match written {
            Err(error) if error.status == Status::NoSpace && has_begun().await => {
                self.folder.with_room(&write).await
            }
            written => written,
        }
    }

    /// Whether a file that was published is known to have been removed.
    pub async fn is_gone(&self, name: &str) -> bool {
        matches!(if_present(self.folder.files.find_name(&path_of(name)).await), Ok(None))
    }

    /// Removes a file. One that stays behind costs later runs of the job a dial.
    pub async fn withdraw(&self, name: &str) {
        self.folder.files.remove(&path_of(name)).await.ok();
    }

    /// Fails as [`Self::publish`] would, so that a leader can tell why no root has appeared.
    pub async fn probe(&self) -> Result<(), SheafError> {
        match self.link_new(TEMPORARY, vec![1]).await {
            Ok(name) => self.withdraw(&name).await,
            Err(error) if is_full(&error) && self.folder.has_reserve().await => {}
            Err(error) => return Err(self.io_error(&error)),
        }
        Ok(())
    }

    /// The files that this user has published and this node can see, the newest first.
    pub async fn read(&self) -> Vec<JobFile> {
        // A file of an earlier run may be stuck. The root removes that, so a later look gets past it.
        self.folder.first_to_end_within(timeouts::FOLDER_TURN, |_| self.read_once()).await
    }

    async fn read_once(&self) -> Vec<JobFile> {
        let mut names = self.folder.files.list(JOBS_DIR).await.unwrap_or_default();
        names.sort();
        let mut found = Vec::new();
        for name in names.iter().rev().filter(|name| name.starts_with(&self.job)) {
            let bytes = self.folder.files.read_private(&path_of(name)).await;
            found.extend(bytes.ok().and_then(|bytes| decode(&bytes).ok()));
        }
        found
    }

    /// Removes the files of earlier runs of this job, and the old ones of any job.
    pub async fn remove_old(&self) {
        self.folder.remove_job_files(|name| name.starts_with(&self.job)).await;
    }

    /// Makes a file that appears whole, with a new name that starts with `prefix`.
    async fn link_new(&self, prefix: &str, contents: Vec<u8>) -> io::Result<String> {
        let fresh = |prefix| {
            format!("{prefix}-{}-{:016x}", self.folder.host.date(), self.folder.host.random())
        };
        let name = fresh(prefix);
        let mut privates = Vec::new();
        let write = |_| {
            let private = path_of(&fresh(TEMPORARY));
            privates.push(private.clone());
            self.write_private(private, &contents)
        };
        let linked = match self.folder.first_to_end(write).await {
            Ok(private) => self.folder.files.link(&private, &path_of(&name)).await,
            Err(error) => Err(error),
        };
        for private in privates {
            self.folder.files.remove(&private).await.ok();
        }
        linked.map(|()| name)
    }

    /// Gives `path` back once it has the `contents`.
    async fn write_private(&self, path: String, contents: &[u8]) -> io::Result<String> {
        let files = &self.folder.files;
        if if_present(files.write_private(&path, contents.to_vec()).await)?.is_none() {
            despite_tidying(|| async {
                files.make_dirs(JOBS_DIR).await?;
                files.write_private(&path, contents.to_vec()).await
            })
            .await?;
        }
        Ok(path)
    }

    /// The message names no single file, so that it is the same on every node.
    fn io_error(&self, error: &io::Error) -> SheafError {
        let error = file_error("write to", &self.folder.files.show(OWN_DIR), error);
        match error.status {
            // Somebody has removed a directory meanwhile.
            Status::Corrupt => Status::Unavailable.because(error.message),
            _ => error,
        }
    }
}
