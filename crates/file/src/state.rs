//! What a process knows of one open of a file. All its handles on that open share it.
//!
//! Once a write has been lost, no open of the job commits its draft. Whatever stores or
//! publishes writes takes their only copy, so it goes through [`FileState::move_writes`].

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use sheaf::drafts::{FileName, RunId};
use sheaf::{RankMemory, SheafError, Status};
use sheaf_core::draft::Stage;
use sheaf_core::open_file::{CloseVote, Edit, HandleId, Handles};
use sheaf_core::provisional::Edits;

use crate::access::Access;
use crate::budget::{self, BudgetUser};
use crate::draft::{OpenDraft, OpenOptions};
use crate::early_reader::{EarlyReader, IsFollowing};
use crate::holdings::Holdings;
use crate::news::{Counter, News};
use crate::team::leave_idle_jobs;
use crate::{Result, incomplete};
use sheaf_core::comm::{Comm, Failure};

/// Who must see a write when it returns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// At most the ranks of its open. Either all of those have this, or none.
    Open,
    /// The ranks of its open, until the job makes another.
    OpenForNow,
    /// All, so each write is stored and synced, and each access begins from the newest revision.
    Job,
}

/// The state as handles and threads share it. The lock is held for the whole of a call.
pub type SharedState = Arc<Mutex<FileState>>;

/// Collective. Locks `state` for a call of all the ranks of `comm`. Every such call must lock it so.
///
/// Then no thread holds the lock while it waits for a rank to enter a call, and all ranks give it to
/// their threads in one order. So whoever waits for the lock will get it.
pub fn lock_together(state: &SharedState, comm: Comm) -> MutexGuard<'_, FileState> {
    if comm.size == 1 {
        return state.lock();
    }
    let is_first_rank = state.lock().draft.is_first_rank();
    // A rank that has yet to come may be waiting for another call, which needs the lock here.
    comm.barrier();
    // One rank decides which call is next. Otherwise each of two could win on a different rank.
    let early = is_first_rank.then(|| state.lock());
    comm.barrier();
    early.unwrap_or_else(|| state.lock())
}

/// What a close is to do with the changes that were made through its handle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Closing {
    /// Commit them.
    Commit,
    /// Leave them to this thread's next close, which is of the same file. If the open has no handle
    /// with all its ranks left, or some rank does not ask for this, commit them after all.
    HandOver,
    /// The program is ending, and no handle will be used again. Only a sync shows that it meant the
    /// file to be complete, so fail unless every rank of every open of the file has synced since its
    /// last change. See [`FileState::announce_end`] for what must come first.
    IfSynced,
    /// The program is ending, and has not finished the file. Fail, and save it as `NAME.incomplete`.
    Unfinished,
    /// The file is about to be deleted, so commit nothing.
    Discard,
}

/// Set while changes that an open has put in the draft wait for a sync. The process's later opens of
/// the file have a copy, since a sync or a commit of theirs covers those changes too.
pub(crate) type AwaitsSync = Arc<AtomicBool>;

/// A method that takes a `comm` is collective over it, and fails on all its ranks or on none. The
/// `comm` has all the ranks of the open, or is [`Comm::ALONE`].
pub struct FileState {
    pub(crate) own: Weak<Mutex<Self>>,
    pub(crate) draft: OpenDraft,
    pub(crate) handles: Handles,
    /// Absent unless the open has claims.
    pub(crate) holdings: Option<Box<Holdings>>,
    /// Absent unless the open has several ranks, which see writes only once those are published.
    news: Option<News>,
    pub(crate) audience: Audience,
    pub(crate) is_following: IsFollowing,
    pub(crate) early_reader: Weak<EarlyReader>,
    /// How many bytes this process has written since it last committed.
    declared: u64,
    /// Which bytes those are.
    pub(crate) edits: Edits,
    /// Whether this process has changed the draft since it last synced or [stored](Self::store_alone).
    is_unsynced: bool,
    /// For what it had changed when it last stored.
    awaits_sync: AwaitsSync,
    /// The same, for the opens that it had when it made this one.
    earlier: Vec<AwaitsSync>,
    /// Whether the draft's other members have been told that the program is ending.
    pub(crate) has_announced_end: bool,
    loss: Option<SheafError>,
    /// Set while writes are being moved. It stays set if a panic ends that.
    is_half_way: bool,
}

impl FileState {
    /// Opens a file, and gives its first handle.
    pub(crate) fn open(
        comm: Comm,
        name: &FileName,
        options: OpenOptions,
        earlier: Vec<AwaitsSync>,
    ) -> Result<(SharedState, HandleId)> {
        let draft = OpenDraft::open(comm, name, options)?;
        let mut handles = Handles::new(comm.size);
        let first = handles.add(comm.size);
        if draft.is_new() {
            handles.note_change(first);
        }
        let is_unsynced = options.flags.truncate;
        let state = Arc::new_cyclic(|own| {
            let own = own.clone();
            Mutex::new(Self {
                own,
                draft,
                handles,
                holdings: None,
                news: None,
                audience: Audience::Open,
                is_following: IsFollowing::default(),
                early_reader: Weak::new(),
                declared: 0,
                edits: Edits::default(),
                is_unsynced,
                awaits_sync: AwaitsSync::default(),
                earlier,
                has_announced_end: false,
                loss: None,
                is_half_way: false,
            })
        });
        state.lock().open_account();
        Ok((state, first))
    }

    fn open_account(&self) {
        budget::open(self.draft.id(), self.own.clone());
    }

    /// Fails if any write has been lost.
    pub(crate) fn check(&self) -> Result<()> {
        let interrupted = || Status::Unavailable.because("a call has stopped half way");
        self.loss.clone().or_else(|| self.is_half_way.then(interrupted)).map_or(Ok(()), Err)
    }

    /// Collective. As [`Self::check`], for all the ranks of `comm`.
    fn check_together(&self, comm: Comm) -> Result<()> {
        comm.agree(self.check()).or_else(|first| {
            // One rank's loss ends the draft for the others, whose errors then do not give the cause.
            let cause = self.check().err().filter(|error| error.status != Status::PeerLost);
            comm.agree(cause.map_or(Ok(()), Err)).and(Err(first))
        })
    }

    /// Does `work`, which may drop writes if it fails or panics. Nothing more is committed then.
    pub(crate) fn move_writes(
        &mut self,
        work: impl FnOnce(&mut OpenDraft) -> Result<()>,
    ) -> Result<()> {
        self.move_writes_of(|state| work(&mut state.draft))
    }

    pub(crate) fn move_writes_of(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let was_half_way = std::mem::replace(&mut self.is_half_way, true);
        let moved = work(self);
        self.is_half_way = was_half_way;
        self.note_lost_write(moved)
    }

    /// As [`Self::note_loss`], and ends the draft. Otherwise the close of another of the job's opens
    /// would commit the rest of this one's writes.
    pub fn note_lost_write(&mut self, result: Result<()>) -> Result<()> {
        if let Err(error) = &result
            && self.loss.is_none()
            && self.draft.is_member()
            && self.handles.has_uncommitted()
        {
            // In a collective call, only the rank that explains the error tells the store at once.
            match error.message.is_empty() {
                true => self.draft.spoil_before_next_use(),
                false => self.draft.spoil(Comm::ALONE),
            }
        }
        self.note_loss(result)
    }

    /// As [`Self::note_lost_write`], for a call whose error the other ranks are about to learn of. The
    /// draft lasts until this process next opens or commits the file, so that they meet no other error first.
    pub fn note_lost_write_ahead(&mut self, error: SheafError) {
        if self.loss.is_none() && self.draft.is_member() {
            self.draft.spoil_before_next_use();
        }
        self.loss.get_or_insert(error);
    }

    /// If `result` is an error, nothing more can be committed through this open.
    pub fn note_loss(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.loss.get_or_insert_with(|| error.clone()))
    }

    /// Says whether the open can never commit, and then ends it if `comm` has all its ranks. Otherwise
    /// one handle that is never closed would make all the job's later opens of the file stale, or fail them.
    ///
    /// # Errors
    /// The open's own, if it can never commit and `comm` is one rank whose new handle, with
    /// these `options`, may be PnetCDF's second. As an open of its own, that would commit a part of the file.
    pub(crate) fn end_if_doomed(&mut self, comm: Comm, options: OpenOptions) -> Result<bool> {
        let why = match comm.agree(self.check()) {
            Err(loss) => loss,
            Ok(()) => match self.draft.check_current(comm) {
                Ok(()) => return Ok(false),
                Err(error) if matches!(error.status, Status::Conflict | Status::PeerLost) => error,
                // A store that does not answer says nothing about the open.
                Err(error) => return Err(error),
            },
        };
        if !self.draft.is_whole(comm) {
            // PnetCDF's handles may create a file only if the first has made or emptied it.
            let is_unrelated = options.flags.create && !self.handles.has_uncommitted();
            return if is_unrelated { Ok(true) } else { Err(why) };
        }
        self.give_up(comm, why);
        Ok(true)
    }

    /// Ends the open and its draft. The calls on its handles then fail, for that reason.
    fn give_up(&mut self, comm: Comm, why: SheafError) {
        self.loss.get_or_insert(why);
        self.draft.end(comm, true);
    }

    /// Drops whatever is kept for `comm`, which makes no more calls. It is not collective.
    pub fn release(&mut self, comm: Comm) {
        self.draft.release(comm);
    }

    /// Lets other processes see what the ranks of `comm` have written, and lets those ranks see
    /// what others have published. Without this call a read may be stale.
    pub fn publish(&mut self, comm: Comm) -> Result<()> {
        self.move_writes(|draft| draft.publish(comm))
    }

    /// Follows the open of a handle that has all the open's ranks. Only the first such call counts.
    pub fn expect_news(&mut self, comm: Comm, counter: Option<Counter>) {
        self.news.get_or_insert_with(|| News::new(comm, counter));
    }

    /// Follows [`Self::publish`], before a barrier that some ranks of the open may not be in. An error is
    /// kept for the next call on the file.
    pub fn tell_absent_ranks(&mut self) {
        let told = self.news.as_mut().map_or(Ok(()), |news| news.tell(&self.draft));
        self.note_loss(told).ok();
    }

    /// Follows a change by the ranks of `comm`. A collective one is seen by all at once.
    fn note_untold(&mut self, comm: Comm) {
        if let Some(news) = self.news.as_mut().filter(|_| comm.size == 1) {
            news.untold = Some(self.draft.round);
        }
    }

    fn hear_news(&mut self) {
        if let Some(news) = &mut self.news {
            news.hear(&mut self.draft);
        }
    }

    /// Comes before and after a barrier with ranks that lack a handle of so many `ranks`.
    pub fn meet_outsiders(&mut self, ranks: u32) {
        // Those may all be ranks of the open, which only a handle that has all of them can tell.
        if ranks == self.draft.ranks() {
            self.make_way();
            self.draft.mark_stale();
        }
    }

    /// Stores the writes that this process holds, which would otherwise land on top of those that
    /// another open makes next. An error is kept for the next call on the file.
    pub(crate) fn make_way(&mut self) {
        if self.draft.has_unstored() && self.check().is_ok() {
            self.move_writes(|draft| draft.store_all(Comm::ALONE)).ok();
        }
    }

    /// Puts this process's writes in the draft. An error is kept for the next call on the file.
    pub(crate) fn store_alone(&mut self) -> AwaitsSync {
        if !self.draft.has_ended() {
            self.move_writes(|draft| draft.store_all(Comm::ALONE)).ok();
        }
        if std::mem::take(&mut self.is_unsynced) {
            // A new flag, since the opens that have the old one may not have seen these changes.
            self.awaits_sync = Arc::new(AtomicBool::new(true));
        }
        self.awaits_sync.clone()
    }

    /// Puts this process's writes in the draft, for another of its opens to commit.
    pub(crate) fn store_for_another(&mut self) -> Result<()> {
        self.check()?;
        self.move_writes(|draft| draft.store_all(Comm::ALONE))
    }

    fn note_synced(&mut self) {
        self.is_unsynced = false;
        self.awaits_sync.store(false, Relaxed);
        self.earlier.drain(..).for_each(|awaits_sync| awaits_sync.store(false, Relaxed));
    }

    fn has_unsynced(&self) -> bool {
        self.is_unsynced || self.awaits_sync.load(Relaxed)
    }

    /// Tells the job's other opens of the file that the program is ending, and whether it has synced.
    ///
    /// The program calls this for all its handles, and only then closes each with
    /// [`Closing::IfSynced`], once it [need not wait](Self::must_wait_to_end). So all the opens of a file
    /// decide alike, and one that is not synced cannot fail a close that another process has yet to make.
    pub fn announce_end(&mut self, comm: Comm) {
        if self.has_announced_end || !self.draft.is_member() || !self.draft.is_whole(comm) {
            return;
        }
        self.has_announced_end = true;
        // An open that has lost a write cannot commit, so the others must not commit its rest.
        let is_incomplete = self.has_unsynced() || self.check().is_err();
        let is_unfinished = self.handles.has_uncommitted() && is_incomplete;
        let stage = if comm.any(is_unfinished) { Stage::Unfinished } else { Stage::Finished };
        if let Err(why) = self.draft.note_stage(comm, stage) {
            // Otherwise the other opens would wait for this one for ever.
            self.give_up(comm, why);
        }
    }

    /// Whether another process still uses an open of the file. It is not collective: rank zero of
    /// `comm` waits, and the other ranks wait for it in the close.
    pub fn must_wait_to_end(&mut self, comm: Comm) -> bool {
        if comm.rank != 0 || !self.draft.is_member() {
            return false;
        }
        self.draft.has_member_in_use().unwrap_or_else(|error| {
            // The open that is still in use may never be synced, so the close must not commit.
            self.loss.get_or_insert(error);
            false
        })
    }

    /// As [`Self::publish`], for all the job's opens. Fails if any rank has ever lost a write.
    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        self.check_together(comm)?;
        self.move_writes(|draft| draft.sync(comm)).inspect(|()| self.note_synced())
    }

    /// Notes that the program has given its save up, and so expects a restart to read the one before.
    pub fn note_abort(&mut self) {
        self.draft.is_aborted = true;
    }

    /// Takes this process's changes for unsynced, since the program has not asked for the syncs so far.
    pub fn discount_syncs(&mut self) {
        self.is_unsynced = true;
    }

    /// The size of the file, as far as this process can see.
    pub fn size(&mut self) -> Result<u64> {
        self.follow_job(Comm::ALONE);
        self.hear_news();
        self.draft.size()
    }

    /// Sets how many bytes of writes may be buffered, if `wanted`, and says how many may.
    pub fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        self.draft.capacity(wanted)
    }

    /// Notes that `handle` is changing the file, or has failed to.
    pub fn note_change(&mut self, handle: HandleId) {
        self.handles.note_change(handle);
        self.is_unsynced = true;
    }

    /// Sets the size or, if the file `only_grows`, the least size. All ranks give the same.
    pub fn resize(
        &mut self,
        handle: HandleId,
        comm: Comm,
        size: u64,
        only_grows: bool,
    ) -> Result<()> {
        let must_show = self.follow_job(comm);
        let edit = if only_grows { Edit::Extend(size) } else { Edit::Resize(size) };
        let mut is_change = true;
        let compared =
            self.move_writes(|draft| draft.is_changed_by(comm, edit).map(|it| is_change = it));
        if !is_change {
            return Ok(());
        }
        self.note_change(handle);
        compared?;
        if !only_grows {
            self.edits.resize(size);
        }
        self.move_writes(|draft| draft.resize(comm, size, only_grows))?;
        self.note_untold(comm);
        if must_show { self.move_writes(|draft| draft.sync(comm)) } else { Ok(()) }
    }

    /// Reads up to the end of the file, or writes, and says how many bytes that was. Fails on all
    /// ranks if any has an error as its `access`, or has lost a write.
    pub fn transfer<E: Failure + From<SheafError>>(
        &mut self,
        handle: HandleId,
        comm: Comm,
        writes: bool,
        access: Result<impl Access, E>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64, E> {
        let access = comm.agree(self.check().map_err(E::from).and(access))?;
        let must_show = self.follow_job(comm);
        if !writes {
            if comm.size == 1 {
                self.hear_news();
                self.draft.recall_for_read(&access)?;
            }
            self.move_writes(|draft| draft.publish_for_read(comm, &access))?;
            return Ok(self.draft.read(comm, &access, memory)?);
        }
        if Edit::Write(access.length()).is_change(None) {
            self.note_change(handle);
            self.declared += access.length();
            access.add_to(&mut self.edits.written);
        }
        self.move_writes(|draft| draft.write(comm, &access, memory))?;
        self.note_untold(comm);
        if must_show {
            self.move_writes(|draft| draft.sync(comm))?;
        }
        Ok(access.length())
    }

    /// Closes a handle, and says whether that has committed a change.
    pub(crate) fn close(&mut self, handle: HandleId, comm: Comm, how: Closing) -> Result<bool> {
        let own = self.handles.vote(handle, how == Closing::HandOver);
        let has_ever_changed = self.handles.changes(handle).has_ever_changed;
        let flags = [own.keeps_open, own.has_changes, own.wants_commit, has_ever_changed];
        let [keeps_open, has_changes, wants_commit, has_ever_changed] = comm.any_each(flags);
        let commits = CloseVote { keeps_open, has_changes, wants_commit }.commits()
            && how != Closing::Discard;

        let mut refusal = None;
        let mut outcome = match how {
            _ if commits => self.store_for_commit(comm, how).map(|found| refusal = found),
            // Another handle's close has committed the changes, but they may have been removed since.
            Closing::Commit if has_ever_changed => self.draft.check_current(comm),
            _ => Ok(()),
        };
        // A refusal loses no write, so the open's other handles and the job's other opens go on.
        let commits = commits && refusal.is_none();
        if !keeps_open {
            outcome = self.end_open(handle, comm, how, outcome.map(|()| commits));
        } else if commits {
            outcome = outcome.and_then(|()| {
                self.draft.commit_and_stay(comm, comm.sum(self.declared), &self.edits)
            });
            // Another handle may stay open for long, and meanwhile others would commit half of this
            // one's writes. When the program is ending, the next close ends the open at once.
            if outcome.is_err() && how != Closing::IfSynced {
                self.draft.spoil(comm);
            }
        }
        if commits && outcome.is_ok() {
            self.handles.note_commit(handle);
            self.declared = 0;
            self.edits = Edits::default();
            self.note_synced();
        }
        self.handles.remove(handle);
        self.release(comm);
        self.note_loss(outcome)?;
        refusal.map_or(Ok(commits), Err)
    }

    /// Puts all that the ranks of `comm` have written in the draft. Gives the error for the close if
    /// the draft is abandoned, and so safe from any other close too.
    fn store_for_commit(&mut self, comm: Comm, how: Closing) -> Result<Option<SheafError>> {
        self.check_together(comm)?;
        // This open may share its draft with one that has failed.
        self.draft.finish_departures(comm)?;
        let was_abandoned = self.draft.is_abandoned(comm)?;
        let refuse = |why| comm.agree(Err(Status::Unavailable.because(why)));
        let finished = match how {
            Closing::Unfinished => refuse("it is unfinished"),
            _ if was_abandoned => refuse("an open of the file in this job has ended unfinished"),
            Closing::IfSynced => self.check_all_synced(comm),
            _ => Ok(()),
        };
        let Err(why) = finished else {
            return self.move_writes(|draft| draft.store_all(comm)).map(|()| None);
        };
        if !(was_abandoned || how == Closing::Unfinished || self.draft.options.flags.is_hdf5) {
            return Err(why);
        }
        // This comes first, or another open could commit the draft while it is being saved apart.
        let is_abandoned = was_abandoned || self.abandon(comm).unwrap_or(false);
        let error = self.keep_in_sight(comm, why);
        if is_abandoned { Ok(Some(error)) } else { Err(error) }
    }

    /// Collective. Tells the job's other opens that this one is unfinished. Says whether that keeps them
    /// from committing, which it does only if the open is in use by HDF5.
    fn abandon(&mut self, comm: Comm) -> Result<bool> {
        // At its new stage nobody asks the open to show what its other handles write.
        if self.audience == Audience::OpenForNow {
            self.audience = Audience::Job;
        }
        self.draft.note_stage(comm, Stage::Unfinished)?;
        self.draft.is_abandoned(comm)
    }

    fn check_all_synced(&self, comm: Comm) -> Result<()> {
        let unsynced = || Status::Unavailable.because("some writes were not synced");
        comm.agree(if self.has_unsynced() { Err(unsynced()) } else { Ok(()) })?;
        comm.lead(|| match self.draft.has_member_at(Stage::Unfinished)? {
            true => Err(unsynced()),
            false => Ok(()),
        })
    }

    /// Saves a file that may not be committed under another name, and adds the outcome to `why`.
    fn keep_in_sight(&mut self, comm: Comm, why: SheafError) -> SheafError {
        let stored = self.move_writes(|draft| draft.sync(comm));
        let (mut error, outcome) = match stored.and_then(|()| incomplete::save(comm, &self.draft)) {
            Ok(name) => (why, format!("What was written is in the file {name}")),
            Err(error) => (error, "So what was written could not be saved apart".to_owned()),
        };
        // Another rank explains an error that has no message.
        if !error.message.is_empty() {
            error.message = format!("{}. {outcome}", error.message);
        }
        error
    }

    /// Ends the open at the close of its last whole `handle`. All ranks have the same `commits`,
    /// which is an error if a commit is needed and cannot be made.
    fn end_open(
        &mut self,
        handle: HandleId,
        comm: Comm,
        how: Closing,
        commits: Result<bool>,
    ) -> Result<()> {
        // Rank zero holds the open's place in the draft, and gives it up now. So a rank that has
        // handles left takes a place of its own first. If it cannot, calls on those handles fail.
        let goes_on = matches!(how, Closing::Commit | Closing::HandOver | Closing::Unfinished)
            && commits.is_ok()
            && self.handles.has_others(handle);
        let successor = goes_on.then(|| self.draft.reopen_alone().ok()).flatten();
        self.draft.retire_voucher();
        // This also makes rank zero wait for those ranks. The draft would end without a member.
        let declared = comm.sum(self.declared);
        let outcome = match commits {
            Ok(true) => self.draft.commit_and_end(comm, declared, &self.edits),
            unfinished => {
                // A draft that has only some of this open's writes must not be committed by others.
                self.draft.end(comm, unfinished.is_err());
                unfinished.map(drop)
            }
        };
        if how == Closing::Discard {
            self.handles.note_discard();
        }
        if let Some(successor) = successor {
            let ended = std::mem::replace(&mut self.draft, successor);
            self.holdings = None;
            self.news = None;
            if self.audience == Audience::OpenForNow {
                self.audience = Audience::Job;
            }
            self.open_account();
            close_account(ended.id());
        }
        outcome
    }
}

fn close_account(open: RunId) {
    let was_last = budget::close(open);
    if was_last {
        leave_idle_jobs();
    }
}

impl Drop for FileState {
    fn drop(&mut self) {
        close_account(self.draft.id());
    }
}

impl BudgetUser for Mutex<FileState> {
    fn give_back(&self) {
        if let Some(mut state) = self.try_lock() {
            // The next call on the file reports the error.
            state.move_writes(OpenDraft::shrink).ok();
        }
    }
}
