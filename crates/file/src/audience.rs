//! Making HDF5's writes visible to the job's other opens of the file.
//!
//! Opens meet only in the store, where showing a write costs syncs of the disks. Nearly all files have
//! one open, so the first [withholds](Stage::Withholding) its writes, and a thread looks for company.
//! A later open returns only once the first has stored all that it had, and shows each further write.

use std::sync::Weak;

use parking_lot::Mutex;
use sheaf::drafts::{FileName, OpenFlags, Session};
use sheaf::{SheafError, Status};
use sheaf_core::comm::Comm;
use sheaf_core::draft::Stage;
use sheaf_core::timeouts;

use crate::Result;
use crate::draft::{OpenDraft, OpenOptions};
use crate::early_reader::await_early_readers;
use crate::holdings::{Holdings, Peers};
use crate::session::session;
use crate::state::{Audience, FileState, SharedState};
use crate::watching::{keep_looking, show_on_others, start_watching};

/// An open that withholds its writes, as its rank zero knows it.
struct Watched {
    state: Weak<Mutex<FileState>>,
    /// The addresses of its other ranks.
    others: Vec<Vec<u8>>,
}

impl FileState {
    /// Has the job see each write without [publishing](Self::publish), if `comm` has all the open's
    /// ranks. `connect` is collective, and gives nothing on all ranks or on none. Each independent call
    /// must then [lock](crate::lock_for_access) the state for itself.
    pub fn show_writes_at_once(
        &mut self,
        comm: Comm,
        connect: impl FnOnce() -> Option<Box<dyn Peers>>,
    ) -> Result<()> {
        if !self.draft.is_whole(comm) || self.audience != Audience::Open {
            return Ok(());
        }
        if comm.size > 1 {
            // An earlier handle's writes have no claims.
            self.publish(comm)?;
            self.holdings = connect().map(|peers| Box::new(Holdings::new(comm, peers)));
        }
        let met = self.meet_other_opens(comm);
        self.note_loss(met)
    }

    /// Collective. Chooses the open's audience, and waits for those that must know of it.
    fn meet_other_opens(&mut self, comm: Comm) -> Result<()> {
        self.audience = Audience::Job;
        let stage = self.draft.stage();
        // The handle may share an open that was not HDF5's, and nobody would look for that.
        if !stage.is_hdf5s() {
            self.draft.note_stage(comm, Stage::Showing)?;
        }
        // Each process has told its own readers. This wait comes before `watch`, since the thread
        // that answers for other readers would otherwise wait for the lock that is held here.
        if !self.draft.options.is_whole_job {
            comm.lead(|| await_early_readers(&self.draft))?;
        }
        if stage != Stage::Withholding {
            return comm.lead(|| await_first_open(&self.draft));
        }
        if (comm.size == 1 || self.holdings.is_some()) && self.watch(comm) {
            self.audience = Audience::OpenForNow;
            return Ok(());
        }
        self.draft.note_stage(comm, Stage::Showing)
    }

    /// Collective. Has rank zero look for the job's other opens, and says whether it can.
    fn watch(&self, comm: Comm) -> bool {
        let own = self.holdings.as_ref().map(|holdings| holdings.peers.lock().address());
        let mut addresses = comm.gather_bytes(&own.unwrap_or_default(), false);
        let watches = comm.rank == 0 && start_watching();
        if watches {
            let others = addresses.split_off(1);
            let open = Watched { state: self.own.clone(), others };
            keep_looking(move || open.look().unwrap_or_else(|error| !is_over(&error)));
        }
        comm.any(watches)
    }

    /// Collective, before each access. Says whether the whole job is its audience.
    pub(crate) fn follow_job(&mut self, comm: Comm) -> bool {
        // Rank zero tells the ranks one at a time, so they may differ.
        let is_job = self.audience != Audience::Open && comm.any(self.audience == Audience::Job);
        if is_job {
            self.draft.mark_stale();
        }
        is_job
    }

    /// Shows the job what this rank has written, and all that it writes from now on.
    pub(crate) fn widen_audience(&mut self) -> Result<()> {
        self.check()?;
        self.audience = Audience::Job;
        self.move_writes(|draft| draft.sync(Comm::ALONE))
    }

    pub(crate) fn is_in_use(&self) -> bool {
        self.draft.is_member() && !self.has_announced_end
    }
}

/// For a read-only open with these `options`. Returns once HDF5's opens of the file show all their writes.
pub fn ask_to_be_shown(name: &FileName, options: OpenOptions) -> Result<()> {
    let session = session()?;
    let job = Session::job_draft(options.job, name, true);
    let record = session.wait(session.store().peek_draft(job))?;
    if !record.is_some_and(|record| record.has_member_at(Stage::Withholding)) {
        return Ok(());
    }
    // A reader is no member of the writers' draft, so they would not notice it.
    let flags = OpenFlags { is_hdf5: true, ..options.flags };
    let joined = OpenDraft::open(Comm::ALONE, name, OpenOptions { writes: true, flags, ..options });
    let shown = joined.and_then(|mut member| {
        let is_alone = member.stage() == Stage::Withholding;
        let shown = if is_alone { Ok(()) } else { await_first_open(&member) };
        member.end(Comm::ALONE, false);
        shown
    });
    shown.or_else(|error| if is_over(&error) { Ok(()) } else { Err(error) })
}

/// Whether `error` says that there is no draft left which could be committed.
fn is_over(error: &SheafError) -> bool {
    matches!(error.status, Status::Conflict | Status::PeerLost | Status::NotCommitted)
}

/// Like a call to MPI, it waits for a rank that is paused.
fn await_first_open(draft: &OpenDraft) -> Result<()> {
    while draft.has_member_at(Stage::Withholding)? {
        std::thread::sleep(timeouts::HDF5_FIRST_OPEN_POLL);
    }
    Ok(())
}

impl Watched {
    /// Shows the open's writes if another waits for that. Says whether it still withholds them.
    fn look(&self) -> Result<bool> {
        let Some(state) = self.state.upgrade() else { return Ok(false) };
        let locked = state.lock();
        if !locked.is_in_use() || !locked.draft.has_member_at(Stage::Showing)? {
            return Ok(locked.is_in_use());
        }
        drop(locked);

        let widened = self.widen_on_others(&state);
        let mut locked = state.lock();
        if !locked.is_in_use() {
            return Ok(false);
        }
        let widened = widened.and_then(|()| locked.widen_audience());
        match locked.note_loss(widened) {
            Ok(()) => locked.draft.note_stage(Comm::ALONE, Stage::Showing)?,
            // The other open would wait for ever, or go on without these writes.
            Err(_) => locked.draft.spoil(Comm::ALONE),
        }
        Ok(false)
    }

    fn widen_on_others(&self, state: &SharedState) -> Result<()> {
        let peers = state.lock().holdings.as_ref().map(|holdings| holdings.peers.clone());
        peers.map_or(Ok(()), |peers| show_on_others(&peers, &self.others))
    }
}
