//! Giving each call of a run one outcome, whoever dies or pauses.
//!
//! A call has a *slot* in its run's directory. A record is synced under a private name and then linked
//! to the slot, and the file system lets only the first link win. The coordinator tries that with
//! the outcome that it has come to, and a rank that has lost touch with the run's loss.
//!
//! A save must not be decided that way, since it is its rename that commits it. So its coordinator
//! fills the slot, before it can rename, with where the save is. Whoever finds that
//! [settles](super::change::Change::fail) the save, and the result has a second slot.
//!
//! | in `.sheaf/runs/RUN/` | |
//! | --- | --- |
//! | `CALL` | the slot of a call |
//! | `CALL.NONCE` | the result of a save, or the next `NONCE` if it was [resumed](super::aside) |
//! | `CALL.NONCE.why` | why a save was aborted, if no rival was the cause |
//! | `CALL.stop` | that a save to a draft must begin no further try at revising it |
//! | `CALL.refused` | whether the call was [refused](super::refusal) for want of any other record |
//! | `*.message` | the [message](super::messages) of a failure in one of those |
//! | `spare-*` | [failures](super::spare) that can fill a slot when there is no room |
//! | `poll-N.*` | the end of a [poll](super::polls) |
//! | `lost` | why the run is lost. It is only a hint |
//! | `alive-DATE-NONCE` | the run's last sign of life |
//! | `suspected-DATE-TODAY` | that somebody has found that date old |
//!
//! None of these names is synced. A power cut that takes them has taken all who would ask.

use std::io::{self, ErrorKind};
use std::time::Duration;

use futures::future::join;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::folder::{OWN_DIR, Ticket, run_dir};
use sheaf_core::records::RunOutcomes;
use sheaf_core::{AttemptId, Call, FileName, Outcome, RunId, SheafError, Status, timeouts};
use sheaf_net::{Backoff, Step};

use super::afresh::may_be_stale;
use super::refusal::Refusal;
use super::spare::Spare;
use super::undertaking::Undertaking;
use super::{Folder, StoredDraft};

const LOST: &str = "lost";
/// Why a run is lost if a slot that can only hold an outcome says that its save goes on.
const UNSETTLED: &str = "a record in the run's directory in .sheaf/runs is damaged";
pub const ALIVE: &str = "alive-";
pub const SUSPECTED: &str = "suspected-";

/// How a call has ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// With this outcome. The run can go on.
    Decided(Outcome),
    /// With the loss of its run, for this reason.
    Lost(String),
    /// Not yet. The save was [put aside](super::aside), and goes on under the ticket with this nonce.
    Resumed(u64),
}

impl Verdict {
    pub fn into_outcome(self) -> Outcome {
        match self {
            Self::Decided(outcome) => outcome,
            Self::Lost(reason) => Err(Status::PeerLost.because(reason)),
            Self::Resumed(_) => Err(Status::PeerLost.because(UNSETTLED)),
        }
    }

    /// The verdict on any call of a run that has no directory.
    fn forgotten() -> Self {
        Self::Lost("the run's directory in .sheaf/runs has been removed".into())
    }
}

/// What the slot of a call holds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Slot {
    Ended(Verdict),
    /// The call is a save of this file, under the ticket with this nonce.
    Saving(FileName, u64),
    /// The call is a save to this draft, whose record had this number before.
    Revising(RunId, u64),
    /// The call pins, or goes back.
    Changing(Undertaking),
}

impl From<Verdict> for Slot {
    fn from(verdict: Verdict) -> Self {
        Self::Ended(verdict)
    }
}

/// What some kind of slot holds.
pub(super) trait Record: Clone + Serialize + DeserializeOwned + From<Verdict> {
    /// Its error, if it is the record of a call that has failed.
    fn error_mut(&mut self) -> Option<&mut SheafError>;

    /// Whether it has the name of a file. Only its own job reads such a record, and no other user may.
    fn names_a_file(&self) -> bool {
        false
    }
}

impl Record for Slot {
    fn error_mut(&mut self) -> Option<&mut SheafError> {
        match self {
            Self::Ended(verdict) => verdict.error_mut(),
            _ => None,
        }
    }

    fn names_a_file(&self) -> bool {
        matches!(self, Self::Saving(..) | Self::Changing(_))
    }
}

impl Record for Verdict {
    fn error_mut(&mut self) -> Option<&mut SheafError> {
        match self {
            Self::Decided(Err(error)) => Some(error),
            _ => None,
        }
    }
}

/// A record that is synced under a private name, and can be linked to a slot.
#[derive(Clone)]
pub struct Proposal<T> {
    record: T,
    pub(super) private: String,
}

pub(super) fn slot_path(id: AttemptId) -> String {
    format!("{}/{}", run_dir(id.run), id.call)
}

fn stop_path(id: AttemptId) -> String {
    format!("{}.stop", slot_path(id))
}

pub(super) fn given_up(id: AttemptId) -> SheafError {
    Status::PeerLost.because(format!("attempt {id} was given up"))
}

pub(super) fn result_path(ticket: Ticket) -> String {
    format!("{}.{:016x}", slot_path(ticket.attempt), ticket.nonce)
}

fn reason_path(ticket: Ticket) -> String {
    format!("{}.why", result_path(ticket))
}

/// The call that a name in a run's directory belongs to, if it belongs to one.
fn call_of(name: &str) -> Option<Call> {
    name.split(['.', '-']).next()?.parse().ok().map(Call)
}

/// Whether a name that belongs to a call is only that of a [`Proposal`].
fn is_private(name: &str) -> bool {
    name.contains('-')
}

impl Folder {
    /// Makes the directory of a new run. It `is_alone` if no other process will ask for its outcomes.
    pub async fn start_run(&self, run: RunId, is_alone: bool) -> Result<(), SheafError> {
        let dir = run_dir(run);
        let start = async || {
            self.make_own_dir(&dir).await?;
            // The first sign of life is linked, so that a file system without links is refused now.
            let private = format!("{dir}/0-{:016x}", self.host.random());
            let link = async {
                let write = || self.write_token(&private, b"\n".into());
                match self.write_first(&dir, write).await {
                    // The request was sent twice, and the run must still get its sign of life.
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                    written => written?,
                }
                self.files.link(&private, &self.new_sign_of_life(run)).await
            };
            match link.await {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                Err(error) => {
                    // Otherwise each try would use up the room that was made for its link.
                    self.files.remove(&private).await.ok();
                    Err(self.write_error("write to", &dir, &error))
                }
                Ok(()) => Ok(()),
            }
        };
        let mut started = self.with_room_to_start(&start).await;
        if started.is_ok() && is_alone {
            self.lone_runs.lock().insert(run);
        } else if started.is_ok() {
            let write = |spare| self.with_room_to_start(move || self.write_spare(run, spare));
            let (no_room, lost) = join(write(Spare::NoRoom), write(Spare::Lost)).await;
            started = no_room.and(lost).and(self.check_links_across(&dir).await);
        }
        if started.is_err() {
            self.files.remove_tree(&dir).await.ok();
        }
        // The message names no run, so that it is the same whoever meets the error.
        let general = |error: SheafError| {
            error
                .status
                .because(error.message.replace(&self.files.show(&dir), &self.files.show(OWN_DIR)))
        };
        started.map_err(general)
    }

    /// Fails if the file system links only within a directory, as BeeGFS did before 7.4. A job must learn
    /// of that before it computes. Any other error shows nothing, and must not stop a restart.
    async fn check_links_across(&self, dir: &str) -> Result<(), SheafError> {
        let inner = format!("{dir}/links");
        let link = async {
            let names = self.files.list(dir).await?;
            let Some(name) = names.iter().find(|name| name.starts_with(ALIVE)) else {
                return Ok(());
            };
            self.files.make_dir(&inner).await?;
            self.files.link(&format!("{dir}/{name}"), &format!("{inner}/link")).await
        };
        let linked = link.await;
        self.files.remove_tree(&inner).await.ok();
        match linked {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                Err(self.write_error("link between directories in", dir, &error))
            }
            _ => Ok(()),
        }
    }

    /// Removes the directory of a run. None of its ranks may ask for an outcome again.
    pub async fn forget_run(&self, run: RunId) -> Result<(), SheafError> {
        self.lone_runs.lock().remove(&run);
        self.committing.lock().remove(&run);
        self.entered_saves.lock().remove(&run);
        self.failed_renewals.lock().remove(&run);
        self.remove_tree(&run_dir(run)).await
    }

    /// Renews the run's lease. Says whether the run of `id` goes on, as far as can be seen.
    pub async fn renew(&self, id: AttemptId) -> Result<bool, SheafError> {
        let Some(names) = self.list_if_present(&run_dir(id.run)).await? else { return Ok(false) };
        if names.iter().any(|name| name == LOST) {
            return Ok(false);
        }
        // A lease that cannot be renewed must not end the attempt: only a lapse can, much later.
        self.show_life(id.run, &names).await.ok();
        Ok(true)
    }

    pub(super) fn new_sign_of_life(&self, run: RunId) -> String {
        format!("{}/{ALIVE}{}-{:016x}", run_dir(run), self.host.date(), self.host.random())
    }

    /// `names` are those in the run's directory.
    async fn show_life(&self, run: RunId, names: &[String]) -> Result<(), SheafError> {
        let dir = run_dir(run);
        let new = self.new_sign_of_life(run);
        let signs =
            names.iter().filter(|name| name.starts_with(ALIVE) || name.starts_with(SUSPECTED));
        let mut signs = signs.map(|name| format!("{dir}/{name}"));
        // A rename takes no room. The file also keeps the directory from being empty.
        let shown = match signs.next() {
            Some(old) => self.files.rename(&old, &new).await,
            None => self.write_token(&new, b"\n".into()).await,
        };
        for old in signs {
            self.files.remove(&old).await.ok();
        }
        match shown {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            shown => shown.map_err(self.cannot("write to", &dir)),
        }
    }

    /// Why a run is lost, if someone has said so. An outcome must come from [`Self::give_up`].
    pub async fn peek_loss(&self, run: RunId) -> Result<Option<String>, SheafError> {
        let bytes = self.read_hint(format!("{}/{LOST}", run_dir(run))).await?;
        Ok(bytes.and_then(|bytes| decode(&bytes).ok()))
    }

    /// Gives a call the outcome that `propose` finds, unless it has one, and returns the one that it has.
    /// A save that has committed has succeeded, whatever is proposed.
    ///
    /// If nothing can be recorded, a call that cannot commit is refused once `warn` has reached every
    /// rank. Any other waits for as long as it takes.
    pub async fn decide<P, W>(
        &self,
        id: AttemptId,
        propose: impl Fn() -> P,
        warn: impl FnOnce(Refusal) -> W,
    ) -> Outcome
    where
        P: Future<Output = Result<Outcome, SheafError>>,
        W: Future<Output = ()>,
    {
        let failures = self.failures_of(id.run);
        let record = async {
            let verdict = Verdict::Decided(self.persist_or_refuse(id, &failures, &propose).await?);
            let began = self.host.now();
            self.persist_or_refuse(id, &failures, || self.try_end_call(id, &verdict, began)).await
        };
        let verdict = match record.await {
            Ok(verdict) => verdict,
            Err(error) => match self.refuse(id, &error, warn).await {
                Some(refusal) => return Err(refusal),
                None => self.end_call(id, Verdict::Decided(Err(error))).await,
            },
        };
        let folder = self.clone();
        self.in_background(async move { folder.remove_old_slots(id).await });
        verdict.into_outcome()
    }

    /// Declares a run lost, and gives what had become of its calls from `id` on. The caller knows the
    /// outcomes of those before, and may have been `warned_of` a refusal of this one.
    pub async fn give_up(
        &self,
        mut id: AttemptId,
        reason: &str,
        warned_of: Option<Refusal>,
    ) -> RunOutcomes {
        let mut outcomes = RunOutcomes::default();
        if let Some(refusal) = self.refusal_of(id, reason, warned_of).await {
            outcomes.decided = Some((id.call, refusal.into_outcome()));
            id.call.0 += 1;
        }
        while outcomes.lost.is_none() {
            match self.end_call(id, Verdict::Lost(reason.to_owned())).await {
                Verdict::Decided(outcome) => outcomes.decided = Some((id.call, outcome)),
                Verdict::Lost(reason) => outcomes.lost = Some(reason),
                Verdict::Resumed(_) => outcomes.lost = Some(UNSETTLED.into()),
            }
            id.call.0 += 1;
        }
        let hint = format!("{}/{LOST}", run_dir(id.run));
        self.write_for_name(&hint, self.files.write_unsynced(&hint, encode(&reason))).await.ok();
        outcomes
    }

    async fn end_call(&self, id: AttemptId, verdict: Verdict) -> Verdict {
        let began = self.host.now();
        self.persist(|| self.try_end_call(id, &verdict, began)).await
    }

    /// One of the tries that `began` then.
    async fn try_end_call(
        &self,
        id: AttemptId,
        verdict: &Verdict,
        began: Duration,
    ) -> Result<Verdict, SheafError> {
        let fill = async {
            let path = slot_path(id);
            let error = match self.fill(&path, Slot::Ended(verdict.clone())).await {
                Err(error) => error,
                filled => return filled,
            };
            // A loss must be recorded all the same, since that is what stops the coordinator.
            if matches!(verdict, Verdict::Decided(_)) && self.needs_no_record(id.run, &error) {
                return Ok(Some(Slot::Ended(verdict.clone())));
            }
            // The slot is free, so no save has been announced. A read is worth a short wait for room.
            let is_success = matches!(verdict, Verdict::Decided(Ok(_)));
            if is_success && self.host.now() < began + timeouts::FOLDER_ROOM_FOR_SUCCESS {
                return Err(error);
            }
            self.fill_with_spare(&path, id.run, verdict, error).await
        };
        match fill.await? {
            None => self.unless_committed(id, Verdict::forgotten()).await,
            Some(Slot::Ended(verdict)) => self.unless_committed(id, verdict).await,
            Some(Slot::Saving(file, mut nonce)) => loop {
                let ticket = Ticket { attempt: id, nonce };
                let result = match self.result_of(ticket).await? {
                    Some(recorded) => recorded,
                    None => self.change(&file, ticket)?.fail(verdict.clone()).await?,
                };
                let Verdict::Resumed(next) = result else {
                    return Ok(self.with_flat_file(&file, id, result).await);
                };
                nonce = next;
            },
            Some(Slot::Revising(draft, since)) => {
                self.settle_revision(id, draft, since, verdict.clone()).await
            }
            Some(Slot::Changing(undertaking)) => {
                Box::pin(self.settle_undertaking(id, undertaking, verdict, began)).await
            }
        }
    }

    /// Says where the save of a call is. Fails with the call's outcome if that is decided already.
    pub(super) async fn announce(&self, file: &FileName, ticket: Ticket) -> Result<(), SheafError> {
        self.claim(ticket.attempt, Slot::Saving(file.clone(), ticket.nonce)).await
    }

    /// As [`Self::announce`], for a save that is about to revise `draft`, whose name is `name`.
    pub async fn announce_revision(
        &self,
        id: AttemptId,
        name: RunId,
        draft: &StoredDraft,
    ) -> Result<(), SheafError> {
        self.claim(id, Slot::Revising(name, draft.number)).await
    }

    /// Fails if ranks that have lost their coordinator are finding out whether `id` has revised a draft.
    pub(super) async fn check_not_stopped(&self, id: AttemptId) -> Result<(), SheafError> {
        if self.exists(&stop_path(id)).await? {
            return Err(given_up(id));
        }
        Ok(())
    }

    /// Records the result of a save to a draft. Only its coordinator proposes an outcome, and knows it.
    async fn settle_revision(
        &self,
        id: AttemptId,
        draft: RunId,
        since: u64,
        mut verdict: Verdict,
    ) -> Result<Verdict, SheafError> {
        let ticket = Ticket { attempt: id, nonce: 0 };
        if let Verdict::Lost(_) = verdict {
            if let Some(recorded) = self.result_of(ticket).await? {
                return Ok(recorded);
            }
            if let Err(error) = self.fill(&stop_path(id), verdict.clone()).await {
                self.fill_with_spare::<Verdict>(&stop_path(id), id.run, &verdict, error).await?;
            }
            if let Some(report) = self.last_word_on(id, draft, since).await? {
                verdict = Verdict::Decided(Ok(report));
            }
        }
        self.record_result(ticket, verdict).await
    }

    async fn claim(&self, id: AttemptId, saving: Slot) -> Result<(), SheafError> {
        match self.fill(&slot_path(id), saving.clone()).await? {
            Some(slot) if slot == saving => Ok(()),
            _ => Err(given_up(id)),
        }
    }

    /// Whether a save was [announced](Self::announce) for `ticket`, and its run still has that record.
    pub(super) async fn is_announced(&self, ticket: Ticket) -> Result<bool, SheafError> {
        // Another user cannot read the slot, and no other change has one.
        self.exists(&slot_path(ticket.attempt)).await
    }

    /// The result of a save, if it has one.
    pub(super) async fn result_of(&self, ticket: Ticket) -> Result<Option<Verdict>, SheafError> {
        self.read_slot(&result_path(ticket)).await
    }

    /// The failure that a save is to have unless it has committed, if one was left before its abort.
    pub(super) async fn reason_of(&self, ticket: Ticket) -> Result<Option<Verdict>, SheafError> {
        self.read_slot(&reason_path(ticket)).await
    }

    /// As [`Self::reason_of`]. Losing the reason changes only the error of a save that has failed.
    pub(super) async fn reason_unless_damaged(
        &self,
        ticket: Ticket,
    ) -> Result<Option<Verdict>, SheafError> {
        let path = reason_path(ticket);
        let reason = self.read(&path).await?.and_then(|bytes| decode(&bytes).ok());
        let Some(reason) = reason else { return Ok(None) };
        self.with_message(&path, reason).await.map(Some)
    }

    /// Whether a save has a result, readable or not.
    pub(super) async fn has_result(&self, ticket: Ticket) -> Result<bool, SheafError> {
        self.exists(&result_path(ticket)).await
    }

    /// Leaves that failure, unless another has been left.
    pub(super) async fn record_reason(
        &self,
        ticket: Ticket,
        why: Verdict,
    ) -> Result<(), SheafError> {
        self.fill(&reason_path(ticket), why).await.map(drop)
    }

    /// Records the result of a save, unless it has one, and gives the one that it has.
    pub(super) async fn record_result(
        &self,
        ticket: Ticket,
        verdict: Verdict,
    ) -> Result<Verdict, SheafError> {
        let (path, run) = (result_path(ticket), ticket.attempt.run);
        let recorded = match self.fill(&path, verdict.clone()).await {
            Ok(recorded) => recorded,
            Err(error) if self.needs_no_record(run, &error) => None,
            // A save that has committed must never be told that it has failed.
            Err(error) if matches!(verdict, Verdict::Decided(Ok(_))) => return Err(error),
            Err(error) => self.fill_with_spare(&path, run, &verdict, error).await?,
        };
        // Without a directory nobody can have been told anything else.
        Ok(recorded.unwrap_or(verdict))
    }

    /// As [`Self::record_result`], for a `verdict` that the synced file at `path` holds already.
    pub(super) async fn record_linked(
        &self,
        ticket: Ticket,
        verdict: Verdict,
        path: String,
    ) -> Result<Verdict, SheafError> {
        self.record_proposed(ticket, &Proposal { record: verdict, private: path }).await
    }

    /// Whether `run` can do without a record that has met `error`, since it has nobody to agree with.
    pub(super) fn needs_no_record(&self, run: RunId, error: &SheafError) -> bool {
        let cannot_pass = matches!(error.status, Status::NoSpace | Status::Denied);
        cannot_pass && self.is_lone(run)
    }

    pub(super) fn is_lone(&self, run: RunId) -> bool {
        self.lone_runs.lock().contains(&run)
    }

    /// Fills a slot with a failure that takes no room, if `verdict` has met `error` for lack of that.
    pub(super) async fn fill_with_spare<T: Record>(
        &self,
        path: &str,
        run: RunId,
        verdict: &Verdict,
        error: SheafError,
    ) -> Result<Option<T>, SheafError> {
        if error.status != Status::NoSpace {
            return Err(error);
        }
        let spare = Spare::instead_of(verdict);
        let proposal = Proposal { record: spare.verdict().into(), private: spare.path(run) };
        self.link_first(path, &proposal).await.map_err(|_| error)
    }

    /// Prepares [`Self::record_proposed`], which then has nothing to sync.
    pub(super) async fn propose_result(
        &self,
        ticket: Ticket,
        verdict: Verdict,
    ) -> Result<Option<Proposal<Verdict>>, SheafError> {
        self.propose(&result_path(ticket), verdict).await
    }

    /// As [`Self::record_result`].
    pub(super) async fn record_proposed(
        &self,
        ticket: Ticket,
        proposal: &Proposal<Verdict>,
    ) -> Result<Verdict, SheafError> {
        let recorded = self.link_first(&result_path(ticket), proposal).await?;
        Ok(recorded.unwrap_or_else(|| proposal.record.clone()))
    }

    /// Puts `record` in the slot at `path` if that is free, and gives what the slot then holds.
    /// Gives nothing if the run has no directory.
    pub(super) async fn fill<T: Record>(
        &self,
        path: &str,
        record: T,
    ) -> Result<Option<T>, SheafError> {
        // Thousands of ranks may ask for one outcome at once, and then only the first few write.
        if let Some(found) = self.read_slot(path).await? {
            return Ok(Some(found));
        }
        match self.propose(path, record).await? {
            Some(proposal) => self.link_first(path, &proposal).await,
            None => Ok(None),
        }
    }

    /// The record is synced, or it could die with this node's cache after others have been told.
    async fn propose<T: Record>(
        &self,
        slot: &str,
        record: T,
    ) -> Result<Option<Proposal<T>>, SheafError> {
        let write = async || {
            let private = format!("{slot}-{:016x}", self.host.random());
            let written = self.write_record(&private, slot, record.clone()).await;
            let Err(error) = written else { return Ok(Some(private)) };
            if may_be_stale(&error) && !self.exists(sheaf_fs::parent_dir(slot)).await? {
                return Ok(None);
            }
            Err(self.write_error("write", slot, &error))
        };
        let private = self.with_room(|| self.first_to_end(|_| write())).await?;
        Ok(private.map(|private| Proposal { record, private }))
    }

    /// Writes a `record` for `slot` at `path`.
    async fn write_record(
        &self,
        path: &str,
        slot: &str,
        mut record: impl Record,
    ) -> io::Result<()> {
        let message = match record.error_mut() {
            Some(error) => Some(self.hide_message(slot, error).await?),
            None => None,
        };
        let written = match record.names_a_file() {
            true => self.files.write_closed(path, encode(&record)).await,
            false => self.files.write_new(path, encode(&record)).await,
        };
        if written.is_err() {
            // The next try may need the room.
            for made in [path].into_iter().chain(message.as_deref()) {
                self.files.remove(made).await.ok();
            }
        }
        written
    }

    async fn with_message<T: Record>(&self, slot: &str, mut record: T) -> Result<T, SheafError> {
        if let Some(error) = record.error_mut() {
            self.restore_message(slot, error).await?;
        }
        Ok(record)
    }

    async fn link_first<T: Record>(
        &self,
        path: &str,
        proposal: &Proposal<T>,
    ) -> Result<Option<T>, SheafError> {
        self.host.step(Step::Proposed).await;
        // A name takes room too, and some file systems count it as a file.
        let link = async || {
            self.files.link(&proposal.private, path).await.map_err(self.cannot("write", path))
        };
        let Err(error) = self.with_room(&link).await else {
            return Ok(Some(proposal.record.clone()));
        };
        // Whatever the error says, this link may have won, or another.
        match self.read_slot(path).await? {
            None if self.exists(sheaf_fs::parent_dir(path)).await? => Err(error),
            found => Ok(found),
        }
    }

    pub(super) async fn read_slot<T: Record>(&self, path: &str) -> Result<Option<T>, SheafError> {
        // For a moment after a file is linked, Gluster can show its new name as empty.
        let unreadable = |_| {
            Status::Unavailable.because(format!("{} cannot be read yet", self.files.show(path)))
        };
        let Some(bytes) = self.read(path).await? else { return Ok(None) };
        match Spare::parse(&bytes) {
            Some(spare) => Ok(Some(spare.verdict().into())),
            None => self.with_message(path, decode(&bytes).map_err(unreadable)?).await.map(Some),
        }
    }

    /// Every rank has returned from the call before `id`, but a node may still pass its outcome on.
    pub(super) async fn remove_old_slots(&self, id: AttemptId) -> Result<(), SheafError> {
        let dir = run_dir(id.run);
        for name in self.list(&dir).await? {
            let is_old = |call: Call| call.0 + if is_private(&name) { 0 } else { 1 } < id.call.0;
            if call_of(&name).is_some_and(is_old) {
                self.files.remove(&format!("{dir}/{name}")).await.ok();
            }
        }
        Ok(())
    }

    /// Tries until the file system does what is asked, and logs now and then why it has not. A
    /// missing answer never becomes an outcome.
    pub async fn persist<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        try_once: impl Fn() -> F,
    ) -> T {
        self.persist_pausing(timeouts::FOLDER_RETRY_PAUSE, try_once).await
    }

    /// As [`Self::persist`], with this `longest_pause` after an error that may soon pass.
    pub(super) async fn persist_pausing<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        longest_pause: Duration,
        try_once: impl Fn() -> F,
    ) -> T {
        let mut backoff = Backoff::up_to(timeouts::FOLDER_RETRY_PAUSE);
        let mut short_backoff = Backoff::up_to(longest_pause);
        let mut next_log = self.host.now() + timeouts::FOLDER_WAIT_LOG / 10;
        loop {
            let error = match try_once().await {
                Ok(done) => return done,
                Err(error) => error,
            };
            if error.status == Status::NoSpace {
                self.empty_all_trash().await.ok();
            }
            if self.host.now() >= next_log {
                tracing::warn!("waiting to learn the outcome, because {}", error.message);
                next_log = self.host.now() + timeouts::FOLDER_WAIT_LOG;
            }
            match error.status {
                Status::Unavailable => short_backoff.wait(&self.host).await,
                _ => backoff.wait(&self.host).await,
            }
        }
    }
}
