//! One change to a file's directories, made in turn with all others, and without a lock.
//!
//! A change is prepared in a directory of its own. It takes the file's *turn* by renaming a
//! directory onto `turn`, which the file system allows only while that is missing or empty. The
//! turn then holds one directory, named by the change's [`Ticket`].
//!
//! Anybody may end a turn, at any time, without knowing whether its holder is dead. That is safe
//! because each thing that a holder does is a rename that needs a name of its own:
//!
//! | the holder | by renaming | which cannot happen once |
//! | --- | --- | --- |
//! | commits | its prepared directory | that has been [aborted](Change::abort), or [put aside](super::aside) |
//! | removes a checkpoint | into its directory in the turn | that has been removed |
//! | replaces a flat file | out of its directory in the turn | that has been emptied |
//!
//! A turn ends only when all three are so. So a call that was delayed for however long can no longer
//! land, and what the next holder sees of the file stays true for as long as it can itself act.
//!
//! All of this lies in `FILE.sheaf/.work`. So a file has one turn, even if one store lies inside
//! another, and what is being saved is behind the same directories as the checkpoints. Only a
//! change's outcome is recorded in its own store, which the others may be unable to reach. So whoever
//! ends the turn of another store's commit leaves the record of that success in `.work`.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use sheaf_core::codec::decode;
use sheaf_core::folder::{Format, Found, Stamp, Ticket, run_dir, work_dir};
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, RunId, SheafError, Status, timeouts};
use sheaf_net::{Backoff, InjectedBug, Step};

use super::afresh::{TRIES_AGAINST_TIDYING, unless_absent};
use super::displace::is_displaced;
use super::flat::{Commit, Staged, sort_for_deletion};
use super::passed_over::Fate;
use super::runs::{Proposal, Verdict};
use super::work::Work;
use super::{Checkpoints, Folder};

/// In a file's directory of work, what the names of prepared directories and of trash start with.
pub(super) const PREPARED: &str = "save-";
pub(super) const TRASH: &str = "trash-";
const TURN: &str = "turn";
/// What the name of a success starts with that waits there for its own store to record it.
const WON: &str = "won-";
/// What the names of the checkpoints that a holder has removed start with.
const REMOVED: &str = "removed-";
/// A file that keeps a holder's directory from being empty. Someone who tidies empty directories
/// away would otherwise end the turn without aborting its holder.
const MARKER: &str = "holder";
/// In a holder's directory, the record of its success. It is put there once its base has been checked.
const SUCCESS: &str = "success";

/// A change, whether this process has begun it or has found it.
#[derive(Clone)]
pub struct Change {
    pub(super) folder: Folder,
    pub(super) checkpoints: Checkpoints,
    pub(super) ticket: Ticket,
    work: String,
    /// Whether `FILE.sheaf` was missing when this process began it.
    has_made_home: bool,
    /// How long it waits for one holder of the turn.
    pub(super) patience: Duration,
    /// What becomes of the checkpoints that it takes away.
    pub(super) fate: Fate,
    /// What it has staged for a flat file, if this process has begun it.
    pub(super) staged: Arc<OnceLock<Staged>>,
    /// Whether this process has given the flat file's name to its image.
    pub(super) has_placed_image: Arc<AtomicBool>,
    /// Whether it has left an image open that has lost that name.
    pub(super) may_have_open_images: Arc<AtomicBool>,
    /// The flat file as it was when this change last found that it may replace it.
    pub(super) vetted: Arc<Mutex<Option<Stamp>>>,
    /// The images that this change has read, and found to have all the bytes of their checkpoints.
    pub(super) compared: Arc<Mutex<Vec<Stamp>>>,
    /// The numbers that the base of its save has replaced. Any that is still there has missed its expiry.
    pub(super) replaced_by_base: Range<Checkpoint>,
    /// The checkpoints that it has found [held](super::holds).
    pub(super) held: Arc<Mutex<std::collections::BTreeSet<Checkpoint>>>,
}

/// The changes that are being prepared or were put aside, given the `names` in a file's directory of work.
pub fn prepared_tickets(names: &[String]) -> impl Iterator<Item = Ticket> {
    names.iter().filter_map(|name| Ticket::parse(name.strip_prefix(PREPARED)?.split('@').next()?))
}

/// The change whose success has this `name` in a file's directory of work.
fn winner_in(name: &str) -> Option<Ticket> {
    Ticket::parse(name.strip_prefix(WON)?.split_once('@')?.0)
}

impl Folder {
    pub(super) fn change(&self, file: &FileName, ticket: Ticket) -> Result<Change, SheafError> {
        let checkpoints = self.checkpoints(file)?;
        Ok(Change {
            folder: self.clone(),
            checkpoints,
            ticket,
            work: work_dir(file),
            has_made_home: false,
            patience: timeouts::FOLDER_TURN,
            fate: Fate::Deleted,
            staged: Arc::default(),
            has_placed_image: Arc::default(),
            may_have_open_images: Arc::default(),
            vetted: Arc::default(),
            compared: Arc::default(),
            held: Arc::default(),
            replaced_by_base: Checkpoint(0)..Checkpoint(0),
        })
    }

    /// A change that is never begun, for looking at what one would find.
    pub(super) fn no_change(&self, file: &FileName) -> Result<Change, SheafError> {
        let attempt = AttemptId { run: RunId(0), call: Call(0) };
        self.change(file, Ticket { attempt, nonce: 0 })
    }

    /// Makes the directories of a new change. After an error, another try makes others.
    pub(super) async fn begin_change(
        &self,
        file: &FileName,
        attempt: AttemptId,
    ) -> Result<Change, SheafError> {
        // Any error is met again below. In the usual case this saves making every directory on the way.
        let made = self.files.ensure_dir(self.no_change(file)?.work()).await;
        let has_made_home = matches!(unless_absent(made), Ok(None));
        let mut tries = 0;
        loop {
            tries += 1;
            // A rival may be what has removed the last one, so no ticket is used again.
            let ticket = Ticket::of_change(file, attempt, self.host.random());
            let change = Change { has_made_home, ..self.change(file, ticket)? };
            if let Err(error) = self.make_own_dir(&change.dir()).await {
                return Err(change.discard(error).await);
            }
            let Err(cause) = change.fill_dir().await else {
                change.checkpoints.leave_hint().await;
                return Ok(change);
            };
            let error = match cause.kind() {
                // The request was sent twice. Another try is simpler than finding out what it has left.
                ErrorKind::AlreadyExists => Status::Unavailable.because(cause.to_string()),
                _ => self.write_error("make", &change.dir_before_turn(), &cause),
            };
            let error = change.discard(error).await;
            if cause.kind() != ErrorKind::NotFound || tries == TRIES_AGAINST_TIDYING {
                return Err(error);
            }
        }
    }

    /// The change that has the turn in the directory of `work`, if any has.
    pub(super) async fn holder_in(&self, work: &str) -> Result<Option<Ticket>, SheafError> {
        let names = self.list(&format!("{work}/{TURN}")).await?;
        Ok(names.iter().find_map(|name| Ticket::parse(name)))
    }

    /// Ends the turn of a `holder`. Unless it has committed, it is told `why`.
    pub(super) async fn overtake_in(
        &self,
        work: &Work,
        holder: Ticket,
        why: SheafError,
    ) -> Result<(), SheafError> {
        let Some(file) = &work.file else { return self.end_old_turn(&work.dir, holder).await };
        let failure = Verdict::Decided(Err(why));
        if work.is_original(holder) {
            self.explain_abort_in(&work.dir, holder, &failure).await?;
        }
        self.change(file, holder)?.end(failure).await
    }

    /// Frees what a dead job of an earlier version has in its turn. If it has committed a flat file,
    /// the next restart or save brings that up to date.
    pub(super) async fn end_old_turn(&self, work: &str, holder: Ticket) -> Result<(), SheafError> {
        self.abort_in(work, holder).await?;
        let dir = format!("{work}/{TURN}/{holder}");
        self.rescue_displaced(&dir).await?;
        self.rename_once(&dir, &self.new_trash(work)).await
    }

    /// Frees the turn if `holder` has it. `checkpoints` are those of its file.
    async fn end_turn_in(
        &self,
        work: &str,
        holder: Ticket,
        checkpoints: &Checkpoints,
    ) -> Result<(), SheafError> {
        /// A round fails only if the holder has removed another checkpoint meanwhile.
        const ROUNDS: usize = 64;
        let dir = format!("{work}/{TURN}/{holder}");
        for _ in 0..ROUNDS {
            let Some(names) = self.list_if_present(&dir).await? else { return Ok(()) };
            let (removed, mut staged): (Vec<_>, Vec<_>) =
                names.into_iter().partition(|name| name.starts_with(REMOVED));
            if !removed.is_empty() {
                // Otherwise a power cut could bring a checkpoint back with half of its files deleted.
                self.refresh(&checkpoints.dir).await?;
                self.sync_unless_removed(&checkpoints.dir).await?;
            }
            for name in removed {
                let path = format!("{dir}/{name}");
                checkpoints.finish_setting_aside(&path, &name[REMOVED.len()..]).await?;
                self.rename_once(&path, &self.new_trash(work)).await?;
            }
            sort_for_deletion(&mut staged);
            for name in staged {
                let path = format!("{dir}/{name}");
                if is_displaced(&name) {
                    self.clear_displaced(&dir, &name, &checkpoints.file).await?;
                } else if unless_absent(self.files.remove(&path).await).is_err() {
                    self.rename_once(&path, &self.new_trash(work)).await?;
                }
            }
            match unless_absent(self.files.remove_dir(&dir).await) {
                Ok(Some(())) => return Ok(()),
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
                Err(error) => return Err(self.write_error("remove", &dir, &error)),
            }
        }
        Err(self.write_error("remove", &dir, &ErrorKind::DirectoryNotEmpty.into()))
    }

    pub(super) fn new_trash(&self, work: &str) -> String {
        format!("{work}/{TRASH}{:016x}", self.host.random())
    }

    /// Aborts a change. Its own run still finds its outcome.
    pub(super) async fn abort_in(&self, work: &str, ticket: Ticket) -> Result<(), SheafError> {
        let trash = || format!("{work}/{TRASH}{ticket}@{:016x}", self.host.random());
        self.rename_once(&format!("{work}/{PREPARED}{ticket}"), &trash()).await?;
        let Some(aside) = self.aside_in(work, ticket).await? else { return Ok(()) };
        self.rename_once(&aside, &trash()).await
    }

    /// Says why a change is about to be aborted, where another may be the first to record the failure
    /// and would take it for a conflict: a rival that waits for its turn, or its lost coordinator.
    pub(super) async fn explain_abort_in(
        &self,
        work: &str,
        ticket: Ticket,
        why: &Verdict,
    ) -> Result<(), SheafError> {
        if !self.is_prepared_in(work, ticket).await? {
            return Ok(());
        }
        let is_lost = matches!(why, Verdict::Lost(_));
        let has_turn = async || match self.exists(&format!("{work}/{TURN}/{ticket}")).await {
            // Somebody has put a file in the place of the turn, so nobody can have that.
            Err(error) if matches!(error.status, Status::Invalid | Status::Corrupt) => Ok(false),
            has_turn => has_turn,
        };
        if !is_lost && !has_turn().await? {
            return Ok(());
        }
        match self.record_reason(ticket, why.clone()).await {
            // It may take the abort to make room.
            Err(error) if error.status == Status::NoSpace => Ok(()),
            recorded => recorded,
        }
    }

    /// Whether a change has neither committed nor been aborted.
    pub(super) async fn is_prepared_in(
        &self,
        work: &str,
        ticket: Ticket,
    ) -> Result<bool, SheafError> {
        self.exists(&format!("{work}/{PREPARED}{ticket}")).await
    }

    /// Whether the directory of a change is in the trash. If it is not, it may have been deleted.
    pub(super) async fn is_aborted_in(
        &self,
        work: &str,
        ticket: Ticket,
    ) -> Result<bool, SheafError> {
        let prefix = format!("{TRASH}{ticket}@");
        Ok(self.list(work).await?.iter().any(|name| name.starts_with(&prefix)))
    }

    /// Deletes the trash in the directory of `work`.
    pub(super) async fn empty_trash(&self, work: &str) -> Result<(), SheafError> {
        let mut result = Ok(());
        for name in self.list(work).await?.iter().filter(|name| name.starts_with(TRASH)) {
            result = result.and(self.remove_tree(&format!("{work}/{name}")).await);
        }
        match result {
            // Another process is deleting it too, or a replaced writer has just added a file.
            Err(error) if error.status == Status::Unavailable => Ok(()),
            result => result,
        }
    }

    /// Deletes the trash in `work`, and the successes there that no rank of this store will ask for.
    pub(super) async fn clear_out(&self, work: &Work) -> Result<(), SheafError> {
        for name in self.list(&work.dir).await? {
            let Some(winner) = winner_in(&name).filter(|it| work.may_judge(*it)) else { continue };
            if self.has_result(winner).await? || !self.exists(&run_dir(winner.attempt.run)).await? {
                self.files.remove(&format!("{}/{name}", work.dir)).await.ok();
            }
        }
        self.empty_trash(&work.dir).await
    }

    /// Removes the directory of `work` if nothing is going on in it.
    pub(super) async fn remove_if_idle(&self, work: &str) {
        self.files.remove_dir(&format!("{work}/{TURN}")).await.ok();
        self.files.remove_dir(work).await.ok();
    }
}

impl Change {
    pub(super) fn work(&self) -> &str {
        &self.work
    }

    /// The same change under another ticket, with nothing staged.
    pub(super) fn with_new_ticket(&self) -> Self {
        let random = self.folder.host.random();
        let ticket = Ticket::of_change(&self.checkpoints.file, self.ticket.attempt, random);
        Self { ticket, staged: Arc::default(), ..self.clone() }
    }

    /// The directory in which it is prepared.
    pub(super) fn dir(&self) -> String {
        format!("{}/{PREPARED}{}", self.work, self.ticket)
    }

    /// Its directory in the turn, as that is named before it takes the turn.
    pub(super) fn dir_before_turn(&self) -> String {
        format!("{}/{TURN}/{}", self.dir(), self.ticket)
    }

    /// Its directory in the turn.
    pub(super) fn dir_in_turn(&self) -> String {
        format!("{}/{TURN}/{}", self.work, self.ticket)
    }

    pub(super) async fn fill_dir(&self) -> io::Result<()> {
        let (files, inner) = (&self.folder.files, self.dir_before_turn());
        files.ensure_dir(&format!("{}/{TURN}", self.dir())).await?;
        files.ensure_dir(&inner).await?;
        let name = self.checkpoints.file.as_str().into();
        self.folder.write_token(&format!("{inner}/{MARKER}"), name).await
    }

    /// Keeps the directory of a change that prepares nothing from being empty once it has the turn.
    /// Someone who tidies empty directories away would otherwise abort it. An error discards it.
    pub(super) async fn pin_dir(&self) -> Result<(), SheafError> {
        let path = format!("{}/{MARKER}", self.dir());
        let Err(cause) = self.folder.write_note(&path).await else { return Ok(()) };
        Err(self.discard(self.folder.write_error("write", &path, &cause)).await)
    }

    /// Removes a change that nobody else knows of, and passes on the `error` that was the reason.
    pub(super) async fn discard(&self, error: SheafError) -> SheafError {
        self.folder.remove_tree(&self.dir()).await.ok();
        self.leave_no_trace().await;
        error
    }

    /// Waits for the turn. `is_wanted` is asked before another's turn is ended.
    pub(super) async fn take_turn<F: Future<Output = Result<(), SheafError>>>(
        &self,
        is_wanted: impl Fn() -> F,
    ) -> Result<(), SheafError> {
        let Self { folder, .. } = self;
        let (own, turn) = (format!("{}/{TURN}", self.dir()), format!("{}/{TURN}", self.work));
        if folder.host.has_bug(InjectedBug::NoTurn) {
            folder.make_own_dir(&turn).await?;
            folder.rename_once(&self.dir_before_turn(), &self.dir_in_turn()).await?;
            folder.remove_tree(&own).await?;
            folder.host.step(Step::TurnTaken).await;
            return Ok(());
        }
        let mut backoff = Backoff::up_to(timeouts::FOLDER_TURN / 20);
        let mut waiting_for = None;
        while let Err(error) = folder.files.rename(&own, &turn).await {
            let Some(name) = folder.list(&turn).await?.pop() else {
                // If the turn has only just ended, it is free now.
                if error.kind() == ErrorKind::DirectoryNotEmpty && folder.exists(&own).await? {
                    backoff.wait(&folder.host).await;
                    continue;
                }
                return Err(folder.write_error("rename to", &turn, &error));
            };
            let Some(ticket) = Ticket::parse(&name) else {
                folder
                    .rename_once(&format!("{turn}/{name}"), &folder.new_trash(&self.work))
                    .await?;
                continue;
            };
            // The reply to this rename was lost, or an earlier try has landed.
            if ticket == self.ticket {
                break;
            }
            // A change that has been aborted must not abort another.
            if !folder.exists(&own).await? {
                return Err(folder.write_error("rename to", &turn, &ErrorKind::NotFound.into()));
            }
            let now = folder.host.now();
            let (_, since) = *waiting_for.insert(match waiting_for {
                Some((holder, since)) if holder == ticket => (holder, since),
                _ => (ticket, now),
            });
            let holder = folder.change(&self.checkpoints.file, ticket)?;
            let is_decided = !folder.exists(&holder.dir()).await?;
            if is_decided || now >= since + self.patience {
                is_wanted().await?;
                holder.put_aside().await?;
            } else {
                backoff.wait(&folder.host).await;
            }
        }
        folder.host.step(Step::TurnTaken).await;
        Ok(())
    }

    /// Brings another's change to its end, and frees the turn if it has that.
    pub(super) async fn overtake(&self) -> Result<(), SheafError> {
        let file = &self.checkpoints.file;
        let conflict = Status::Conflict.because(format!("another job changed {file} first"));
        self.end(Verdict::Decided(Err(conflict))).await
    }

    /// As [`Self::settle`] and [`Self::end_turn`], for a caller that need not know the outcome.
    async fn end(&self, failure: Verdict) -> Result<(), SheafError> {
        // Its commit is complete then, and nothing need be read to find out.
        if self.is_settled().await? {
            self.abort().await?;
            return self.end_turn().await;
        }
        let success = self.abort_or_complete().await?;
        if !self.ticket.is_of_same_store(&self.checkpoints.file) {
            if success.is_some() {
                self.leave_success().await?;
            }
            return self.end_turn().await;
        }
        let is_original = Work::of(&self.checkpoints.file).is_original(self.ticket);
        // A record that a dead job has left is not read, or damage to it would stop every later save.
        if is_original && !self.folder.has_result(self.ticket).await? {
            let verdict = match success {
                Some(success) => success,
                None => self.folder.reason_unless_damaged(self.ticket).await?.unwrap_or(failure),
            };
            self.record(verdict).await?;
        }
        self.end_turn().await
    }

    /// Whether its outcome has been recorded in this store. All that is left of it then is tidying.
    pub(super) async fn is_settled(&self) -> Result<bool, SheafError> {
        let is_original = Work::of(&self.checkpoints.file).is_original(self.ticket);
        Ok(is_original && self.folder.has_result(self.ticket).await?)
    }

    /// Moves the record of its success out of the turn. Once another change has committed, its ranks
    /// would otherwise be told that it has failed.
    async fn leave_success(&self) -> Result<(), SheafError> {
        let Self { folder, work, ticket, .. } = self;
        let left = format!("{work}/{WON}{ticket}@{:016x}", folder.host.random());
        folder.rename_once(&format!("{}/{SUCCESS}", self.dir_in_turn()), &left).await
    }

    /// Where [`Self::leave_success`] has put its success, if anybody has.
    async fn left_success(&self) -> Result<Option<String>, SheafError> {
        let names = self.folder.list(&self.work).await?;
        let name = names.iter().find(|name| winner_in(name) == Some(self.ticket));
        Ok(name.map(|name| format!("{}/{name}", self.work)))
    }

    /// Makes sure that it does not commit from now on.
    async fn abort(&self) -> Result<(), SheafError> {
        if self.folder.host.has_bug(InjectedBug::NoAbort) {
            return Ok(());
        }
        self.folder.abort_in(&self.work, self.ticket).await
    }

    /// Leaves proof in the turn that the next checkpoint can only be this change's. A checkpoint's
    /// description says so too, but may be lost before the outcome is recorded.
    pub(super) async fn claim_next(&self, success: &Proposal<Verdict>) -> Result<(), SheafError> {
        let Self { folder, .. } = self;
        let path = format!("{}/{SUCCESS}", self.dir_in_turn());
        let link = async || match folder.files.link(&success.private, &path).await {
            // An earlier try has made it.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            linked => linked.map_err(folder.cannot("write", &path)),
        };
        folder.with_room(&link).await
    }

    /// Its success and its format, if it has committed and that is still the newest. It is for as
    /// long as the change has the turn, and before the turn ends the outcome is recorded.
    pub(super) async fn committed(&self) -> Result<Option<(Verdict, Format)>, SheafError> {
        let mut newest = self.checkpoints.newest_or_outline().await?;
        if let Some(Found { outline: Some(outline), .. }) = &newest {
            if outline.manifest.attempt != self.ticket.attempt {
                return Ok(None);
            }
            if let Some(success) = self.claim_unless_stuck().await {
                return Ok(Some((success, Format::Segments)));
            }
            newest = self.checkpoints.newest().await?;
        }
        let Some(newest) = newest else { return Ok(None) };
        if let Ok(description) = newest.description {
            let is_own = description.checkpoint.attempt == self.ticket.attempt;
            let success = Verdict::Decided(Ok(*description.checkpoint.report));
            return Ok(is_own.then_some((success, description.policy.format)));
        }
        // This is read second. If it is still there, nobody else has committed since the check.
        let claim = self.folder.read_slot(&format!("{}/{SUCCESS}", self.dir_in_turn())).await?;
        let is_newest = |claim: &Verdict| matches!(claim, Verdict::Decided(Ok(report)) if report.checkpoint == newest.number);
        // Publishing renames only what is staged, so it does no harm to a file that is not flat.
        Ok(claim.filter(is_newest).map(|success| (success, Format::Flat)))
    }

    /// What [`Self::claim_next`] has left, if that can be read now. It stands in for a late description.
    async fn claim_unless_stuck(&self) -> Option<Verdict> {
        let path = format!("{}/{SUCCESS}", self.dir_in_turn());
        let claim = decode(&self.folder.read_hint(path).await.ok()??).ok();
        claim.filter(|claim| matches!(claim, Verdict::Decided(Ok(_))))
    }

    /// As [`Self::settle`], for a `failure` that is no rival's doing.
    pub(super) async fn fail(&self, failure: Verdict) -> Result<Verdict, SheafError> {
        self.folder.explain_abort_in(&self.work, self.ticket, &failure).await?;
        self.settle(failure).await
    }

    /// Records its outcome, which is `failure` unless it has committed or was aborted for another
    /// reason. Ranks that have lost their coordinator do this, and so do rivals and the coordinator
    /// itself. Any number may at once.
    async fn settle(&self, failure: Verdict) -> Result<Verdict, SheafError> {
        let verdict = match self.abort_or_complete().await? {
            Some(success) => success,
            None => self.folder.reason_of(self.ticket).await?.unwrap_or(failure),
        };
        self.record(verdict).await
    }

    /// Records its result, unless it has one, and gives the one that it has.
    async fn record(&self, verdict: Verdict) -> Result<Verdict, SheafError> {
        let is_success = matches!(verdict, Verdict::Decided(Ok(_)));
        match self.folder.record_result(self.ticket, verdict.clone()).await {
            // It wrote that record before it committed.
            Err(error) if error.status == Status::NoSpace && is_success => {
                let left = self.left_success().await?;
                let claim = left.unwrap_or_else(|| format!("{}/{SUCCESS}", self.dir_in_turn()));
                self.folder.record_linked(self.ticket, verdict, claim).await.map_err(|_| error)
            }
            recorded => recorded,
        }
    }

    /// Makes sure that it has either committed for good, or never will. Gives its success, if any.
    pub(super) async fn abort_or_complete(&self) -> Result<Option<Verdict>, SheafError> {
        // Only after the abort does the absence of its checkpoint mean that there will be none.
        self.abort().await?;
        let Some((success, format)) = self.committed().await? else {
            // This is looked for second, since it is left before any other change can commit.
            let Some(left) = self.left_success().await? else { return Ok(None) };
            return self.folder.read_slot(&left).await;
        };
        let report = success.clone().into_outcome()?;
        self.complete(format, report.checkpoint, Commit::Found).await?;
        Ok(Some(success))
    }

    /// Does all that must be done between the rename that has committed `number` and the first rank's
    /// success.
    pub(super) async fn complete(
        &self,
        format: Format,
        number: Checkpoint,
        commit: Commit,
    ) -> Result<(), SheafError> {
        if !self.folder.host.has_bug(InjectedBug::UnsyncedCommit) {
            let new_name = self.folder.sync_unless_removed(&self.checkpoints.dir);
            let old_name = self.folder.with_room_to_remove(|| self.checkpoints.sync_old_names());
            try_join(new_name, old_name).await?;
        }
        if self.folder.exists(&self.dir()).await? {
            return Err(self.folder.undone(&self.checkpoints.dir_of(number)));
        }
        if format == Format::Flat && !self.publish(number, self.ticket.attempt, commit).await? {
            // The commit cannot be taken back, and the next save is refused in the same words.
            tracing::warn!("{}", self.foreign_target().message);
        }
        Ok(())
    }

    /// Takes a checkpoint's directory away, if this change still has the turn.
    pub(super) async fn remove_checkpoint(&self, number: Checkpoint) -> Result<(), SheafError> {
        self.remove(&self.checkpoints.dir_of(number), &self.fate.label(number)).await
    }

    /// Takes `path` away, if this change still has the turn. `label` tells it from all else that
    /// the change removes.
    pub(super) async fn remove(&self, path: &str, label: &str) -> Result<(), SheafError> {
        self.folder.rename_once(path, &self.removed_as(label)).await
    }

    /// Where [`Self::remove`] puts what has this `label`.
    pub(super) fn removed_as(&self, label: &str) -> String {
        match self.folder.host.has_bug(InjectedBug::LateRemoval) {
            true => self.folder.new_trash(&self.work),
            false => format!("{}/{REMOVED}{label}", self.dir_in_turn()),
        }
    }

    /// Frees the turn, if this change has it. The change must have been [settled](Self::settle).
    pub(super) async fn end_turn(&self) -> Result<(), SheafError> {
        self.folder.end_turn_in(&self.work, self.ticket, &self.checkpoints).await
    }

    /// Ends the turn and frees the space, for a change that has been settled.
    pub(super) async fn clear_up(&self) -> Result<(), SheafError> {
        self.end_turn().await?;
        self.folder.host.step(Step::Reclaiming).await;
        self.folder.clear_out(&Work::of(&self.checkpoints.file)).await?;
        self.leave_no_trace().await;
        Ok(())
    }

    /// Removes the directories that were made for it, if they are empty.
    async fn leave_no_trace(&self) {
        self.folder.remove_if_idle(&self.work).await;
        // A `FILE.sheaf` that its user has made may have rights or a layout that he has chosen.
        if self.has_made_home {
            self.folder.files.remove_dir(&self.checkpoints.dir).await.ok();
        }
    }
}
