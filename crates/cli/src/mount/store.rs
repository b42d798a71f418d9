//! What the mount asks of the catalog.
//!
//! Which checkpoint of a file is the newest, and that a file is missing, is never taken from a cache.
//! So a program that starts after a save has succeeded finds that checkpoint or a later one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_coordinator::{OpenCheckpoint, StoreClient};
use sheaf_core::folder::is_link_on_the_way;
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError, Status};
use sheaf_net::{Backoff, Host};

use super::inodes::{InodeTarget, ShownCheckpoint};
use super::names::{Names, PathTarget};

/// For how long the list of files is trusted to say what a path is, unless a file has that very name.
const NAMES_LIFETIME: Duration = Duration::from_secs(1);
/// How often the mount looks whether the cluster file has changed.
const CLIENT_LIFETIME: Duration = Duration::from_secs(1);
/// For how long a request waits for a catalog that does not answer. A job's call waits about as long.
const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Store {
    host: Host,
    /// A client that has the cluster file as it last was, and when that was read.
    client: Mutex<(StoreClient, Option<Duration>)>,
    /// The last list of files, and when it was asked for.
    names: Mutex<Option<(Arc<Names>, Duration)>>,
    /// Lets the requests that wait for a list share the next one.
    listing: tokio::sync::Mutex<()>,
}

impl Store {
    pub fn new(host: &Host, client: StoreClient) -> Self {
        let client = Mutex::new((client, None));
        Self { host: host.clone(), client, names: Mutex::default(), listing: Default::default() }
    }

    async fn client(&self) -> StoreClient {
        let now = self.host.now();
        let (client, read_at) = self.client.lock().clone();
        if read_at.is_some_and(|at| now < at + CLIENT_LIFETIME) {
            return client;
        }
        let latest = client.up_to_date().await;
        *self.client.lock() = (latest.clone(), Some(now));
        latest
    }

    /// Any prompt error gets a second try, with a client that is chosen afresh.
    async fn ask<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        question: impl Fn(StoreClient) -> F,
    ) -> Result<T, SheafError> {
        let (mut backoff, mut deadline) = (Backoff::up_to(Duration::from_secs(1)), None);
        let asked = self.host.now();
        loop {
            let began = self.host.now();
            let error = match question(self.client().await).await {
                Err(error) if error.status != Status::Expired => error,
                result => return result,
            };
            let (now, may_pass) = (self.host.now(), error.status == Status::Unavailable);
            // A try may itself have waited for servers, and another as long would end too late.
            let is_too_late = now + now.saturating_sub(began) > asked + TIMEOUT * 2;
            if is_too_late || deadline.is_some_and(|deadline| !may_pass || now > deadline) {
                return Err(error);
            }
            deadline.get_or_insert(now + TIMEOUT);
            self.client.lock().1 = None;
            backoff.wait(&self.host).await;
        }
    }

    /// A list of files that was asked for no earlier than `earliest`.
    async fn names_since(&self, earliest: Duration) -> Result<Arc<Names>, SheafError> {
        let cached = || self.names.lock().clone().filter(|(_, asked)| *asked >= earliest);
        if let Some((names, _)) = cached() {
            return Ok(names);
        }
        let _turn = self.listing.lock().await;
        if let Some((names, _)) = cached() {
            return Ok(names);
        }
        let asked = self.host.now();
        let mut files = self.ask(|client| async move { client.files().await }).await?;
        files.retain(|_, file| file.newest() != Ok(None));
        let names = Arc::new(Names::new(files.into_keys()));
        *self.names.lock() = Some((names.clone(), asked));
        Ok(names)
    }

    pub async fn fresh_names(&self) -> Result<Arc<Names>, SheafError> {
        self.names_since(self.host.now()).await
    }

    /// What `path` is now.
    pub async fn find(&self, path: &str) -> Result<Option<InodeTarget>, SheafError> {
        let now = self.host.now();
        for earliest in [now.saturating_sub(NAMES_LIFETIME), now] {
            match self.names_since(earliest).await?.find(path) {
                Some(listed) if earliest < now && self.may_be_displaced(&listed, path).await? => {}
                Some(PathTarget::Directory) => {
                    return Ok(Some(InodeTarget::Directory(path.to_owned())));
                }
                Some(PathTarget::File(name)) => {
                    if let Some(newest) = self.newest(&name).await? {
                        return Ok(Some(InodeTarget::File(newest)));
                    }
                }
                None => {}
            }
        }
        // The names leave out a file that is closed. A model that finds none would start cold.
        let Ok(name) = FileName::new(path) else { return Ok(None) };
        match self.newest(&name).await {
            Err(error) if error.status != Status::Invalid || is_link_on_the_way(&error) => {
                Err(error)
            }
            // Its directory can be entered, but not listed.
            Ok(Some(newest)) => Ok(Some(InodeTarget::File(newest))),
            _ if self.client().await.may_hide_files(&name).await => {
                Ok(Some(InodeTarget::Directory(path.to_owned())))
            }
            _ => Ok(None),
        }
    }

    /// Whether a file whose name is `path` may have been saved since that was `listed` as something else.
    async fn may_be_displaced(&self, listed: &PathTarget, path: &str) -> Result<bool, SheafError> {
        let Ok(name) = &FileName::new(path) else { return Ok(false) };
        if matches!(listed, PathTarget::File(file) if file == name) {
            return Ok(false);
        }
        match self.ask(|client| async move { client.file(name).await }).await {
            Ok(file) => Ok(file.newest() != Ok(None)),
            Err(error) if error.status == Status::Unavailable => Err(error),
            // A new list will tell.
            Err(_) => Ok(true),
        }
    }

    async fn newest(&self, name: &FileName) -> Result<Option<ShownCheckpoint>, SheafError> {
        let file = match self.ask(|client| async move { client.file_to_read(name).await }).await {
            // The mount shows only checkpoints, and a lookup must agree with its listing.
            Err(unimported) if unimported.status == Status::Conflict => {
                tracing::warn!("{unimported}");
                return Ok(None);
            }
            file => file?,
        };
        Ok(file.newest()?.map(|kept| ShownCheckpoint::new(name, kept)))
    }

    /// See [`StoreClient::open`].
    pub async fn open(
        &self,
        file: &FileName,
        wanted: Option<(Checkpoint, AttemptId)>,
    ) -> Result<OpenCheckpoint, SheafError> {
        let opened = self.ask(|client| async move { client.open(file, wanted).await }).await?;
        // Its user has named no checkpoint, although the open has.
        if let Err(refusal) = opened.check_settled().await {
            opened.close().await;
            return Err(refusal);
        }
        Ok(opened)
    }

    pub async fn close(&self, checkpoint: &OpenCheckpoint) {
        checkpoint.close().await;
    }
}
