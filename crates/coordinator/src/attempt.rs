//! The state of one attempt. Other files add its steps, each in an `impl Attempt` of its own.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use sheaf_core::arrays::Contents;
use sheaf_core::catalog_log::Policy;
use sheaf_core::encoded::Compression;
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{FilePolicy, Format};
use sheaf_core::image::{Manifest, Root};
use sheaf_core::numbers::Confirmers;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{
    AttemptId, Checkpoint, Epoch, NodeId, ObjectId, Report, ServerId, SheafError, Status, timeouts,
};

use crate::context::Context;
use crate::copiers::Copiers;
use crate::lease::Lease;
use crate::pool::AggregatorPool;
use crate::restarts::Seals;
use crate::retry::RetryPolicy;
use crate::space::Cleanup;

/// An attempt, as the process that coordinates it sees it.
pub struct Attempt<'a> {
    pub context: &'a Context,
    pub pool: &'a AggregatorPool,
    pub id: AttemptId,
    /// How long a rank may be silent.
    pub silence: Duration,
    /// Present in a repair. While it is true a call is in progress, and fewer tasks run at a time.
    pub yielding: Option<&'a AtomicBool>,
    /// Whether the catalog has opened the attempt.
    pub is_open: bool,
    /// Whether it is a load that only finds its checkpoint, for a later call to read.
    pub only_finds: bool,
    /// Whether it may need any bytes of the checkpoint that it follows.
    pub may_inherit: bool,
    /// Whether it saves a copy of another store's checkpoint, which is to be pinned as if by hand.
    pub is_copy: bool,
    /// The policy in the catalog or, until the attempt is opened, that in the cluster file.
    pub policy: Policy,
    /// Whether the list of servers in that policy has changed since the attempt began to write.
    pub has_new_roster: bool,
    /// The servers that had been retired when the last round of making durable began.
    pub retired: BTreeSet<ServerId>,
    /// The servers on whose confirmations the commit is to count.
    pub confirmers: Confirmers,
    /// How many of its commits were refused because one of those had left service.
    pub refused_commits: u32,
    /// The attempts that wrote what it may inherit. On servers, that is read before the commit.
    pub inherits_from: BTreeSet<AttemptId>,
    /// Whether it only revises a draft on servers. The draft's close then reads back what it writes.
    pub only_revises: bool,
    /// Whether the program has named its file by a path, which decides the format of a new one.
    pub by_path: bool,
    /// The policy of its file, if that has one, once it has been opened.
    pub file_policy: Option<FilePolicy>,
    /// In a folder, the directory of the checkpoint that its tasks read.
    pub source: String,
    /// The checkpoint in `SHEAF_FROM` that its draft has been begun from, if it has.
    pub begun_from: Option<(Checkpoint, AttemptId)>,
    /// The checkpoint in `SHEAF_FROM` that its job has last read through a draft.
    pub last_read: Option<(Checkpoint, AttemptId)>,
    /// In a folder, the directory in which its tasks write.
    pub target: String,
    /// Set if its checkpoint must have a copy of all that it inherits. Writers share no stripe of
    /// this size.
    pub copies_inherited: Option<u64>,
    /// The ranks that may share that copy, if it is a close.
    pub copiers: Option<Copiers>,
    /// What its job's `SHEAF_COMPRESS` says.
    pub asked_compression: Compression,
    /// The encoded list of arrays that goes with each manifest that it stores. None, unless they are set.
    pub lists: Vec<Bytes>,
    /// The highest epoch that has been granted or written under.
    pub last_epoch: Epoch,
    /// Servers that answer, but get no more writes because their syncs have failed or been late.
    pub avoided: BTreeSet<ServerId>,
    /// Those of them that were only late in an earlier round, and are used again if a task fails.
    pub once_late: BTreeSet<ServerId>,
    /// The servers that the writers of its tasks have found late.
    pub found_late: BTreeSet<ServerId>,
    /// The nodes that have held up its transfer. What they saved is rebuilt from parity.
    pub slow_nodes: BTreeSet<NodeId>,
    pub seals: Seals,
    pub report: Report,
    pub retry: RetryPolicy<'a>,
    pub cleanup: Cleanup,
}

impl<'a> Attempt<'a> {
    pub fn new(
        context: &'a Context,
        pool: &'a AggregatorPool,
        id: AttemptId,
        silence: Duration,
    ) -> Self {
        let (yielding, last_epoch, avoided, report) = Default::default();
        let retry = RetryPolicy::new(context, silence);
        let (is_open, policy) = (false, Policy::of(&context.cluster));
        Self {
            context,
            pool,
            id,
            silence,
            is_open,
            only_finds: false,
            may_inherit: true,
            is_copy: false,
            policy,
            has_new_roster: false,
            retired: BTreeSet::new(),
            confirmers: Confirmers::new(),
            refused_commits: 0,
            inherits_from: BTreeSet::new(),
            only_revises: false,
            by_path: false,
            file_policy: None,
            source: String::new(),
            begun_from: None,
            last_read: None,
            target: String::new(),
            copies_inherited: None,
            copiers: None,
            asked_compression: Compression::Off,
            lists: Vec::new(),
            yielding,
            last_epoch,
            avoided,
            once_late: BTreeSet::new(),
            found_late: BTreeSet::new(),
            slow_nodes: BTreeSet::new(),
            seals: Seals::default(),
            report,
            retry,
            cleanup: Cleanup::new(context, id),
        }
    }

    /// The lease that keeps the attempt open. Nothing is renewed until it is used.
    pub fn lease(&self) -> Lease<'a> {
        let every = timeouts::lease_renewal(&self.context.cluster, self.silence);
        let (first_due, retry) = (self.context.host.now() + every, self.retry.clone());
        Lease { context: self.context, id: self.id, every, first_due, retry }
    }

    /// How long it waits for something that does not answer.
    pub fn patience(&self) -> Duration {
        timeouts::refuse_after(&self.context.cluster, self.silence, Status::Unavailable)
    }

    /// How many checkpoints its file is to keep.
    pub fn keep(&self) -> u32 {
        self.file_policy.map_or(self.policy.keep, |policy| policy.keep.get())
    }

    /// Its job's `SHEAF_KEEP_EVERY`.
    pub fn keep_every(&self) -> Option<std::num::NonZero<u64>> {
        let cluster = &self.context.cluster;
        cluster.folder.map_or(cluster.keep_every, |options| options.keep_every)
    }

    /// The pin that a checkpoint gets if the attempt commits it under this `number`.
    pub fn pin_at_save(&self, number: Checkpoint) -> Option<Pin> {
        self.is_copy.then_some(Pin::ByHand).or(Pin::at_save(number, self.keep_every()))
    }

    /// Servers that nothing may be written to.
    pub fn servers_to_avoid(&self) -> BTreeSet<ServerId> {
        &(&self.context.servers.down() | &self.avoided) | &self.retired
    }

    /// Those of them that a task must not write to. One that has just gone may well be back before the task
    /// ends, and another gone instead. Meanwhile it costs a writer only a refused connection.
    pub fn servers_for_tasks_to_avoid(&self) -> BTreeSet<ServerId> {
        let Context { cluster, servers, .. } = self.context;
        let mut just_gone = self.restarting_servers();
        just_gone.retain(|it| servers.away_for(*it) < Some(timeouts::restart_patience(cluster)));
        &self.servers_to_avoid() - &just_gone
    }

    /// Those of them that have nothing against them but that they may be restarting.
    pub fn restarting_servers(&self) -> BTreeSet<ServerId> {
        let servers = &self.context.servers;
        let mut down = &(&servers.down() - &self.avoided) - &self.retired;
        down.retain(|server| servers.away_for(*server).is_some());
        down
    }

    /// The name of an object that the coordinator writes itself, under an epoch of its own.
    pub fn new_object(&mut self) -> ObjectId {
        self.last_epoch.0 += 1;
        ObjectId { attempt: self.id, epoch: self.last_epoch, serial: 0 }
    }

    /// Reads a manifest, and retries while the servers that hold it may yet come back.
    pub async fn manifest(&self, root: &Root) -> Result<Manifest, SheafError> {
        let reader = self.context.reader(root);
        self.read_patiently(|| reader.manifest(root)).await
    }

    /// Reads the arrays and attributes of `checkpoint`, in the manner of [`Self::manifest`].
    pub async fn arrays(&self, checkpoint: &KeptCheckpoint) -> Result<Contents, SheafError> {
        if checkpoint.root.list.is_none() {
            // This needs no server, and must not be refused for a lack of them.
            return Ok(checkpoint.arrays.0.clone());
        }
        let reader = self.context.reader(&checkpoint.root);
        self.read_patiently(|| reader.arrays(checkpoint)).await
    }

    /// Has the next manifest that it stores take the list of arrays that is at `root`, if any is.
    pub async fn carry_list(&mut self, root: &Root) -> Result<(), SheafError> {
        self.lists.clear();
        if root.list.is_some() {
            let reader = self.context.reader(root);
            self.lists = vec![self.read_patiently(|| reader.list(root)).await?];
        }
        Ok(())
    }

    /// The list that goes with the manifest at `index` of those that it stores together.
    pub fn list(&self, index: usize) -> Bytes {
        self.lists.get(index).cloned().unwrap_or_default()
    }

    async fn read_patiently<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let mut retries = self.retry.start("manifest");
        let read = async {
            loop {
                match read().await {
                    Ok(found) => return Ok(found),
                    Err(error) => retries.wait_or_fail(error).await?,
                }
            }
        };
        self.retry.while_servers_last(read).await
    }

    /// The format in which the attempt writes.
    pub fn format(&self) -> Format {
        self.file_policy.map(|policy| policy.format).unwrap_or_default()
    }

    /// Whether its tasks compress. In a flat image every byte must be at its own offset.
    pub fn compression(&self) -> Compression {
        if self.format() == Format::Flat { Compression::Off } else { self.asked_compression }
    }

    /// Runs `step` until it succeeds, or its error cannot pass or has lasted too long.
    pub async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let mut retries = self.retry.start("storage");
        let mut has_waited_for_room = false;
        loop {
            let error = match step().await {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            if error.status == Status::NoSpace {
                let may_wait = !std::mem::replace(&mut has_waited_for_room, true);
                self.context.make_room(self.id, &BTreeSet::new(), may_wait).await.ok();
            }
            retries.wait_or_fail(error).await?;
        }
    }
}
