//! The seam between what every call does, and where its checkpoints are kept.
//!
//! A [`Backend`] covers a checkpoint's whole life. Planning, dispatching, retrying and the tree are
//! above it, and never ask which one they have. `testing/e2e/backends.rs` is the suite that all pass.

mod changes;
mod drafts;
mod folder;
mod readers;
mod servers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_catalog::Recollection;
use sheaf_core::arrays::Contents;
use sheaf_core::expiry::Pin;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{File, Identity, KeptCheckpoint, Purpose, RunOutcomes};
use sheaf_core::tree::PollEnd;
use sheaf_core::{AttemptId, Checkpoint, Epoch, FileName, Outcome, RunId, SheafError};
use sheaf_folder::Folder;
use sheaf_net::Host;

pub use self::changes::{Changes, JobChange};
pub use self::drafts::Drafts;
pub(crate) use self::folder::InFolder;
pub use self::readers::Readers;
use self::servers::OnServers;
use crate::attempt::Attempt;
use crate::reclaim::Freed;
use crate::task::PlannedTask;
use crate::{Context, StoreClient, VerifyReport};

/// The backend of the store that `host` was opened for.
pub fn open(host: &Host, stripe: u64) -> Arc<dyn Backend> {
    match Folder::of(host, stripe) {
        Some(folder) => Arc::new(InFolder::new(folder)),
        None => Arc::new(OnServers),
    }
}

/// What a save is going to write.
pub struct SaveIntent<'a> {
    pub file: &'a FileName,
    pub size: u64,
    pub arrays: &'a Contents,
    /// Whether some of its bytes are to come from the checkpoint before.
    pub inherits: bool,
}

/// Is told the bytes done and the bytes in all, of the checkpoint that is being verified.
pub type Progress<'a> = &'a mut (dyn FnMut(u64, u64) + Send);

/// Where checkpoints are kept, and outcomes decided.
///
/// A method that gives no error waits until it has an answer, and logs why.
#[async_trait]
pub trait Backend: Changes + Drafts + Readers {
    /// Records a run whose ranks need no help in finding each other. This tries once. The run
    /// `is_alone` if it has only this process.
    async fn start_run(
        &self,
        context: &Context,
        job: &str,
        run: RunId,
        is_alone: bool,
    ) -> Result<(), SheafError>;

    /// Forgets a run, as far as that is possible now. None of its ranks may ask for an outcome again.
    async fn forget_run(&self, context: &Context, job: &str, run: RunId);

    /// The one name of the file that a program or a user has spelt as `given`. Every other method
    /// takes only that. A catalog that does not answer is waited for up to `patience`, if given.
    async fn stored_name(
        &self,
        attempt: &Attempt<'_>,
        given: &FileName,
        patience: Option<Duration>,
    ) -> Result<FileName, SheafError>;

    /// Fails if `file` has no checkpoint, but its user has put something else in its place.
    async fn refuse_unimported(&self, context: &Context, file: &FileName)
    -> Result<(), SheafError>;

    /// Opens an attempt of a run that has started, and gives the checkpoints that it works from.
    async fn open(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError>;

    /// As [`Self::open`], for an attempt that no job makes. It is the only one of its run, which this
    /// starts if need be, and which the caller must forget.
    async fn open_alone(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError>;

    /// Renews an attempt's lease, and says whether it is still open. This tries once.
    async fn try_renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError>;

    /// As [`Self::try_renew`], but fails only if the key is refused.
    async fn renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError>;

    /// Makes sure that what is written under these revoked `epochs` from now on can do no harm.
    async fn fence(&self, context: &Context, id: AttemptId, epochs: BTreeSet<Epoch>);

    /// Makes the place in which an open attempt writes.
    async fn begin_save(
        &self,
        attempt: &mut Attempt<'_>,
        intent: SaveIntent<'_>,
    ) -> Result<(), SheafError>;

    /// Notes that `run` is likely to save so many `bytes` to `file`, as it is after a restart from that.
    fn foresee_save(&self, _context: &Context, _run: RunId, _file: &FileName, _bytes: u64) {}

    /// Does what part of making a save durable can be done while its bytes are still being written.
    /// The save keeps at most these `inherited` layers.
    async fn while_writing(&self, id: AttemptId, inherited: &Manifest);

    /// Makes the `manifest` of a new checkpoint durable, with all that it names, and gives the root to
    /// commit. `saves` are the tasks that wrote its top layer, if the ranks still have their bytes.
    async fn make_durable(
        &self,
        attempt: &mut Attempt<'_>,
        manifest: Manifest,
        saves: &[PlannedTask],
    ) -> Result<Root, SheafError>;

    /// Makes `new` the newest checkpoint of `file` if `base` still is, unless the attempt has an
    /// outcome. Gives the one that it has.
    async fn commit(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        base: Option<AttemptId>,
        new: KeptCheckpoint,
    ) -> Outcome;

    /// Gives a call that commits nothing its `outcome`, unless it has one. Gives the one that it has.
    async fn decide(
        &self,
        context: &Context,
        id: AttemptId,
        is_open: bool,
        outcome: Outcome,
    ) -> Outcome;

    /// Notes that this process enters the call `id`, which saves checkpoint `number` of the file that is spelt as `given`.
    fn note_save(&self, _id: AttemptId, _given: &FileName, _number: Checkpoint) {}

    /// Declares a run lost, and learns what had become of its calls up to `id` by then.
    async fn give_up(
        &self,
        context: &Context,
        id: AttemptId,
        reason: &str,
        recall: &Recollection,
    ) -> RunOutcomes;

    /// As [`Self::give_up`], for a run's coordinator that has proposed no outcome for `id`, and has
    /// the `known` outcomes of all calls before it.
    async fn end_run(
        &self,
        context: &Context,
        id: AttemptId,
        known: &RunOutcomes,
        reason: &str,
    ) -> RunOutcomes;

    /// Gives a `poll` of `run` the end that is `proposed`, unless it has one, and returns the one that it has.
    async fn end_poll(
        &self,
        context: &Context,
        run: RunId,
        poll: u64,
        proposed: PollEnd,
    ) -> PollEnd;

    /// Why a run is lost, if someone has said so. This is only a hint, and tries once.
    async fn peek_loss(&self, context: &Context, run: RunId) -> Result<Option<String>, SheafError>;

    /// What to report of an `error` that `holder` has met in reading `held`.
    async fn explain(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> SheafError;

    /// Whether a kept checkpoint can be repaired, which gives it a new root.
    fn has_repair(&self) -> bool;

    /// Looks into an `error` that `holder` has met in reading `held`. Gives the checkpoint as it is
    /// stored now if reading that may succeed, and otherwise the error to report.
    async fn after_failed_read(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> Result<KeptCheckpoint, SheafError>;

    /// Frees what can be freed at once, for an open `attempt` that has run out of space. That includes
    /// what it wrote under its `revoked` epochs. If it `may_wait`, it can find out who is dead.
    async fn make_room(
        &self,
        context: &Context,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<Freed, SheafError>;

    /// Waits for the space that this process has begun to free in the background.
    async fn finish_reclaiming(&self);

    /// Waits for the old checkpoints that this process lets expire after a save's outcome, if it ever does.
    async fn finish_expiries(&self) {}

    /// Deletes what nothing needs any more.
    async fn reclaim(&self, context: &Context) -> Result<(), SheafError>;

    /// Every file that has a checkpoint.
    async fn files(&self, context: &Context) -> Result<BTreeMap<FileName, File>, SheafError>;

    /// Whether files may lie below `path` that are closed to this user, and so are not listed.
    async fn may_hide_files(&self, path: &FileName) -> bool;

    /// A file's record, which is empty if there is no such file.
    async fn file(&self, context: &Context, name: &FileName) -> Result<File, SheafError>;

    /// As [`Self::file`], for a caller that wants only the checkpoint `number`. It may lack later ones.
    async fn file_with(
        &self,
        context: &Context,
        name: &FileName,
        _number: Checkpoint,
    ) -> Result<File, SheafError> {
        self.file(context, name).await
    }

    /// Removes a file, or only its checkpoints `after` one that is kept, and frees their space.
    /// It removes nothing that was saved after the file was `seen`, which is now if that is not given.
    async fn remove(
        &self,
        context: &Context,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: Option<&File>,
    ) -> Result<(), SheafError>;

    /// Goes back to checkpoint `number` of a file, for a save that has yet to open. The later checkpoints
    /// must be those that its job has `seen`. They are kept until a save lacks room. This says where.
    async fn set_aside(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        seen: &File,
    ) -> Result<String, SheafError>;

    /// Gives checkpoint `number` of a file a `pin`, or none.
    async fn set_pin(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
        pin: Option<Pin>,
    ) -> Result<(), SheafError>;

    /// Removes checkpoint `number` of a file, which must not be the newest, and frees its space.
    async fn remove_one(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError>;

    /// As [`Self::remove_one`], for lack of room. It removes only the very checkpoint that was `seen`, and only if
    /// that has no pin by then.
    async fn free_one(
        &self,
        context: &Context,
        name: &FileName,
        seen: Identity,
    ) -> Result<(), SheafError>;

    /// Reads all of every checkpoint of `file` against its checksums.
    async fn verify(
        &self,
        client: &StoreClient,
        file: &FileName,
        progress: Progress<'_>,
    ) -> Result<Vec<VerifyReport>, SheafError>;
}
