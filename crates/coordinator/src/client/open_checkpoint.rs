//! One checkpoint, open for reading in this process, with no job and no aggregator.
//!
//! It is held, so that it can be read after it expires or its file is removed: on servers by an
//! attempt in the catalog, and in a folder by keeping its files open, or by a note that yields to a save. Right answers do not depend on
//! that hold: the names of objects never recur, and every byte is checked. Without the hold a read
//! can only fail.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::fills::CopiedCells;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::retry::may_pass;
use sheaf_core::{AttemptId, ByteRange, Checkpoint, FileName, SheafError, Status, timeouts};
use sheaf_net::{Budget, JoinHandle};
use sheaf_store::{Image, SegmentReader};
use tokio::sync::OnceCell;

use super::folder_hold::FolderHold;
use super::{JOB_NAME, StoreClient};
use crate::Context;
use crate::retry::{Retries, RetryPolicy};

/// A checkpoint that is held until it is closed. If it is dropped instead, its lease lapses.
pub struct OpenCheckpoint {
    current: Arc<Mutex<Arc<HeldCheckpoint>>>,
    /// Absent if the hold is another process's.
    lease: Mutex<Option<Lease>>,
}

enum Lease {
    /// It is renewed for as long as this task is not dropped.
    Attempt {
        _renewing: JoinHandle<()>,
    },
    Note(Option<FolderHold>),
}

/// What another process needs in order to read a checkpoint that this one holds.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct HoldTicket {
    holder: AttemptId,
    file: FileName,
    checkpoint: KeptCheckpoint,
}

/// The checkpoint as it is stored now. This is replaced after a repair, or a lapse of the lease.
struct HeldCheckpoint {
    client: StoreClient,
    holder: AttemptId,
    file: FileName,
    checkpoint: KeptCheckpoint,
    reader: Arc<dyn SegmentReader>,
    image: OnceCell<Image>,
}

impl StoreClient {
    /// Opens the checkpoint of `file` that has the `wanted` number and attempt, or else the newest.
    ///
    /// # Errors
    /// [`Status::Expired`] if it is no longer kept, even if another has its number.
    pub async fn open(
        &self,
        file: &FileName,
        wanted: Option<(Checkpoint, AttemptId)>,
    ) -> Result<OpenCheckpoint, SheafError> {
        let current = Arc::new(Mutex::new(Arc::new(self.hold(file, wanted).await?)));
        let _renewing = self.context.host.task(keep_holding(current.clone()));
        Ok(OpenCheckpoint { current, lease: Mutex::new(Some(Lease::Attempt { _renewing })) })
    }

    /// As [`Self::open`], for a long read that other processes may share. In a folder this writes a hold,
    /// if it can. Open files would hold nothing for other machines, and could not yield their room.
    pub async fn open_for_long(
        &self,
        file: &FileName,
        wanted: Option<(Checkpoint, AttemptId)>,
    ) -> Result<OpenCheckpoint, SheafError> {
        if self.context.cluster.folder.is_none() {
            return self.open(file, wanted).await;
        }
        let held = self.find_held(file, wanted).await?;
        let note = self.hold_in_folder(&held.checkpoint).await;
        let current = Arc::new(Mutex::new(Arc::new(held)));
        Ok(OpenCheckpoint { current, lease: Mutex::new(Some(Lease::Note(note))) })
    }

    /// Opens the checkpoint of a `ticket`, for as long as its holder keeps it open.
    pub fn open_beside(&self, ticket: HoldTicket) -> OpenCheckpoint {
        let HoldTicket { holder, file, checkpoint } = ticket;
        let (client, reader) = (self.clone(), self.context.reader(&checkpoint.root));
        let held =
            HeldCheckpoint { client, holder, file, checkpoint, reader, image: OnceCell::new() };
        OpenCheckpoint { current: Arc::new(Mutex::new(Arc::new(held))), lease: Mutex::new(None) }
    }

    async fn hold(
        &self,
        file: &FileName,
        wanted: Option<(Checkpoint, AttemptId)>,
    ) -> Result<HeldCheckpoint, SheafError> {
        loop {
            let held = self.find_held(file, wanted).await?;
            let Err(error) = held.reader.keep_readable(&held.checkpoint.root).await else {
                return Ok(held);
            };
            let error = held.explain(error).await;
            if error.status != Status::Expired {
                tracing::warn!(
                    "{file} can be read only for as long as it is kept, because {error}"
                );
                return Ok(held);
            }
            self.end_attempt(held.holder, Ok(())).await?;
            // Otherwise it has only just expired, so there is a newer one.
            if wanted.is_some() {
                return Err(error);
            }
        }
    }

    async fn find_held(
        &self,
        file: &FileName,
        wanted: Option<(Checkpoint, AttemptId)>,
    ) -> Result<HeldCheckpoint, SheafError> {
        let (number, saved_by) = wanted.unzip();
        let gone = || Status::Expired.because(format!("that checkpoint of {file} was removed"));
        let (holder, checkpoint) = match self.begin_attempt(file, Purpose::Load(number)).await {
            Ok((attempt, mut holds)) => (attempt.id, holds.remove(0)),
            Err(error) if error.status == Status::NotCommitted => return Err(gone()),
            Err(error) => return Err(error),
        };
        if saved_by.is_some_and(|saved_by| saved_by != checkpoint.attempt) {
            return self.end_attempt(holder, Err(gone())).await;
        }
        Ok(HeldCheckpoint {
            client: self.clone(),
            holder,
            file: file.clone(),
            reader: self.context.reader(&checkpoint.root),
            checkpoint,
            image: OnceCell::new(),
        })
    }
}

/// Renews the lease. If it has lapsed, as after a long pause, takes a new hold while that is
/// possible.
async fn keep_holding(current: Arc<Mutex<Arc<HeldCheckpoint>>>) {
    loop {
        let (client, holder, file, checkpoint) = {
            let held = current.lock();
            (held.client.clone(), held.holder, held.file.clone(), held.checkpoint.clone())
        };
        let lapsed = tokio::select! {
            biased;
            lapsed = client.keep_lease(holder) => lapsed,
            never = follow_repairs(&current, &client, holder) => match never {},
        };
        // The file may have been idle while the servers changed.
        let client = client.up_to_date().await;
        let former = current.lock().clone();
        let held = match client.hold(&file, Some((checkpoint.number, checkpoint.attempt))).await {
            Err(error) if error.status == Status::Expired => {
                Box::pin(former.hold_expired(&client)).await.ok_or(error)
            }
            held => held,
        };
        let held = held.map(|held| *current.lock() = Arc::new(held));
        match &held {
            Err(error) if error.status != Status::Expired => {
                tracing::warn!("cannot hold {file} again yet: {error}");
                continue;
            }
            // Only now, since a purge takes the former run as the sign that a hold is on its way.
            _ => client.end_attempt(holder, lapsed).await.ok(),
        };
        if let Err(error) = held {
            return tracing::warn!("the hold on an open file has lapsed, and {error}");
        }
    }
}

/// Moves the hold to each repair of the checkpoint. It would be too late once a read has failed: if
/// the checkpoint has expired by then, only what the hold names is left.
async fn follow_repairs(
    current: &Mutex<Arc<HeldCheckpoint>>,
    client: &StoreClient,
    holder: AttemptId,
) -> Infallible {
    if !client.context.backend.has_repair() {
        return std::future::pending().await;
    }
    let every = client.resume_attempt(holder).lease().every;
    loop {
        client.context.host.sleep(every).await;
        let held = current.lock().clone();
        if held.has_readable_repair().await {
            renew(current, &held).await;
        }
    }
}

/// Puts a renewal of `held` in its place, if there is one. Says whether anybody has replaced it.
async fn renew(current: &Mutex<Arc<HeldCheckpoint>>, held: &Arc<HeldCheckpoint>) -> bool {
    let renewed = held.renewed().await;
    let mut current = current.lock();
    if let Some(renewed) = renewed.filter(|_| Arc::ptr_eq(&current, held)) {
        *current = Arc::new(renewed);
    }
    !Arc::ptr_eq(&current, held)
}

impl HeldCheckpoint {
    async fn image(&self) -> Result<&Image, SheafError> {
        let read = async {
            let manifest = self.reader.manifest(&self.checkpoint.root).await?;
            Ok(Image::new(self.reader.clone(), manifest.without_parts()))
        };
        self.image.get_or_try_init(|| read).await
    }

    async fn read(
        &self,
        wanted: &Extents,
        into: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        self.image().await?.read(wanted, into, memory).await
    }

    /// What to report of an `error` in reading it.
    async fn explain(&self, error: SheafError) -> SheafError {
        let context = &self.client.context;
        context.backend.explain(context, self.holder, &self.file, &self.checkpoint, error).await
    }

    /// The checkpoint as the catalog has it now, if it is still kept.
    async fn current_record(&self) -> Result<Option<KeptCheckpoint>, SheafError> {
        let context = self.client.up_to_date().await.context;
        let number = self.checkpoint.number;
        let kept = context.backend.file_with(&context, &self.file, number).await?.checkpoints;
        Ok(kept.into_iter().find(|checkpoint| checkpoint.attempt == self.checkpoint.attempt))
    }

    /// Whether the checkpoint has been repaired, on servers that this host knows. With an old cluster
    /// file it may be able to read only what it holds now.
    async fn has_readable_repair(&self) -> bool {
        let Ok(Some(now)) = self.current_record().await else { return false };
        if now.root == self.checkpoint.root {
            return false;
        }
        let renewed = self.client.context.renewed().await;
        let context = renewed.as_ref().unwrap_or(&self.client.context);
        let Some(parts) = context.manifest_parts(&now.root).await else { return false };
        parts.iter().all(|part| context.cluster.server(part.server).is_some())
    }

    /// A fresh hold on a checkpoint that is no longer kept, if the servers still have it. They do
    /// after a recovery, which ends every hold, and a purge must then leave it alone.
    async fn hold_expired(&self, client: &StoreClient) -> Option<Self> {
        let Self { file, checkpoint, .. } = self;
        let Context { backend, cluster, ledger, .. } = &client.context;
        if !backend.has_repair() {
            return None;
        }
        client.context.manifest_parts(&checkpoint.root).await?;
        let holder = client.new_attempt().id;
        ledger.retry_forever(|| ledger.start_run(JOB_NAME, holder.run, None)).await;
        let lease = timeouts::lease(timeouts::silence_without_job(cluster));
        ledger.hold_expired(holder, file, checkpoint, lease).await;
        Some(Self {
            client: client.clone(),
            holder,
            file: file.clone(),
            checkpoint: checkpoint.clone(),
            reader: client.context.reader(&checkpoint.root),
            image: OnceCell::new(),
        })
    }

    /// A fresh hold on the same checkpoint, if it has been repaired or moved, or the cluster file has
    /// changed.
    async fn renewed(&self) -> Option<Self> {
        let Self { client, holder, file, checkpoint, .. } = self;
        let context = client.context.renewed().await;
        let refresh = || client.context.ledger.refresh_hold(*holder, file, checkpoint);
        let latest = match self.current_record().await {
            Ok(Some(now)) if now.root != checkpoint.root && client.context.backend.has_repair() => {
                Some(refresh().await.unwrap_or(now))
            }
            // The hold may have moved just before the checkpoint expired.
            Ok(None) => match client.context.folder() {
                Some(folder) => folder.find_held(checkpoint).await,
                None => refresh().await,
            },
            _ => None,
        };
        let checkpoint = match latest {
            Some(latest) if latest.root != checkpoint.root => latest,
            _ if context.is_some() => checkpoint.clone(),
            _ => return None,
        };
        let client = context.map_or_else(|| client.clone(), StoreClient::within);
        Some(Self {
            reader: client.context.reader(&checkpoint.root),
            client,
            holder: *holder,
            file: file.clone(),
            checkpoint,
            image: OnceCell::new(),
        })
    }
}

impl OpenCheckpoint {
    fn held(&self) -> Arc<HeldCheckpoint> {
        self.current.lock().clone()
    }

    /// The name of its file.
    pub fn file(&self) -> FileName {
        self.held().file.clone()
    }

    /// The checkpoint's record.
    pub fn record(&self) -> KeptCheckpoint {
        self.held().checkpoint.clone()
    }

    /// The size of the file in this checkpoint.
    pub fn size(&self) -> u64 {
        self.held().checkpoint.size
    }

    /// As [`Self::read`], but fails at once if too few servers answer.
    pub async fn try_read(
        &self,
        offset: u64,
        into: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        self.held().read(&one_extent(offset, into), into, memory).await
    }

    /// Fills `into` with the bytes from `offset` on. Bytes in transit are charged to `memory`.
    pub async fn read(
        &self,
        offset: u64,
        into: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        self.read_extents(&one_extent(offset, into), into, memory).await
    }

    /// As [`Self::read`], for the `wanted` extents, back to back.
    pub async fn read_extents(
        &self,
        wanted: &Extents,
        into: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        let client = self.held().client.clone();
        let mut retries = retries(&client.context);
        loop {
            let held = self.held();
            match held.read(wanted, into, memory).await {
                Ok(()) => return Ok(()),
                Err(error) => self.prepare_retry(&held, error, &mut retries).await?,
            }
        }
    }

    /// About the first `limit` ranges within `range` that hold data, after the offset up to which
    /// that list is complete.
    pub async fn list(
        &self,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        self.retrying(|held| async move { held.image().await?.list_all(range, limit).await }).await
    }

    /// As [`Self::list`], without the cells that have only their fill value.
    pub async fn list_stored(
        &self,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        self.retrying(|held| async move { held.image().await?.list_stored(range, limit).await })
            .await
    }

    /// The checkpoint's arrays and attributes.
    pub async fn arrays(&self) -> Result<Contents, SheafError> {
        self.retrying(|held| async move { held.reader.arrays(&held.checkpoint).await }).await
    }

    /// What a copy takes over, besides the bytes of [`Self::list_stored`].
    pub async fn cells_of_a_copy(&self) -> Result<CopiedCells, SheafError> {
        let manifest = |held: Arc<HeldCheckpoint>| async move {
            held.reader.manifest(&held.checkpoint.root).await
        };
        let manifest = self.retrying(manifest).await?;
        Ok(CopiedCells { history: manifest.history(self.record().size), fills: manifest.fills })
    }

    /// Has `read` read the checkpoint as it is stored now, for as long as another try may succeed.
    async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        read: impl Fn(Arc<HeldCheckpoint>) -> F,
    ) -> Result<T, SheafError> {
        let client = self.held().client.clone();
        let mut retries = retries(&client.context);
        loop {
            let held = self.held();
            match read(held.clone()).await {
                Ok(found) => return Ok(found),
                Err(error) => self.prepare_retry(&held, error, &mut retries).await?,
            }
        }
    }

    /// Fails if a restart would refuse it, because its save may be unfinished.
    pub async fn check_settled(&self) -> Result<(), SheafError> {
        let held = self.held();
        held.client.context.judge(&held.file, &held.checkpoint).await
    }

    /// See [`StoreClient::open_beside`].
    pub fn ticket(&self) -> HoldTicket {
        let held = self.held();
        HoldTicket {
            holder: held.holder,
            file: held.file.clone(),
            checkpoint: held.checkpoint.clone(),
        }
    }

    /// Follows a repair, or waits for servers. Gives `error` back if another try is pointless.
    async fn prepare_retry(
        &self,
        failed: &Arc<HeldCheckpoint>,
        error: SheafError,
        retries: &mut Retries<'_>,
    ) -> Result<(), SheafError> {
        let is_renewed = renew(&self.current, failed).await;
        let SheafError { status, message } = failed.explain(error).await;
        let name = format!("checkpoint {} of {}", failed.checkpoint.number, failed.file);
        let message =
            if message.starts_with(&name) { message } else { format!("{name}: {message}") };
        let error = status.because(message);
        // Lack of servers counts even if there is a new record, or repairs could keep a read going.
        if is_renewed && !may_pass(&error) {
            return Ok(());
        }
        retries.wait_or_fail(error).await
    }

    /// Ends the hold.
    pub async fn close(&self) {
        let Some(lease) = self.lease.lock().take() else { return };
        match lease {
            Lease::Note(Some(note)) => note.release().await,
            other => drop(other),
        }
        let held = self.held();
        held.client.end_attempt(held.holder, Ok(())).await.ok();
    }
}

fn one_extent(offset: u64, bytes: &[u8]) -> Extents {
    Extents::from_iter([ByteRange::at(offset, bytes.len() as u64)])
}

/// A read waits for servers as long as a job's does.
fn retries(context: &Context) -> Retries<'_> {
    RetryPolicy::new(context, timeouts::silence_without_job(&context.cluster)).start("read")
}
