//! Showing HDF5's writes to a read-only open that is older than the writer's.
//!
//! Such an open is a snapshot, which does not ask the store before a read. So it enrols there, and a
//! thread looks for a writer. On finding one it has all the open's ranks *follow*, and only then
//! withdraws. The writer's open returns once no reader is enrolled.
//!
//! A reader enrols and then looks for writers, and a writer joins its draft and then looks for readers.
//! So at least one finds the other.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf::Status;
use sheaf::drafts::{Enrolment, JobDraft, Session};
use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::Result;
use crate::audience::{keep_looking, show_on_others, start_watching};
use crate::draft::OpenDraft;
use crate::holdings::Peers;
use crate::session::session;
use crate::state::{IsFollowing, SharedState};

/// One rank's part of a read-only open that has yet to meet a writer.
pub struct EarlyReader {
    session: &'static Session,
    job: JobDraft,
    is_following: IsFollowing,
    peers: Option<Mutex<Box<dyn Peers>>>,
    /// The addresses of the ranks that this one looks for.
    others: Vec<Vec<u8>>,
    /// Absent on a rank for which another looks, and once all follow.
    enrolment: Mutex<Option<Enrolment>>,
}

impl EarlyReader {
    /// Collective. Writers wait for the open for as long as the result is kept. Without `peers`, which all
    /// ranks have or none, each rank looks for itself.
    pub fn enrol(
        comm: Comm,
        state: &SharedState,
        peers: Option<Box<dyn Peers>>,
    ) -> Result<Option<Arc<Self>>> {
        let group = if peers.is_some() { comm } else { Comm::ALONE };
        let own = peers.as_ref().map(|peers| peers.address());
        let addresses = group.gather_bytes(&own.unwrap_or_default(), false);
        let locked = state.lock();
        let reader = Arc::new(Self {
            session: session()?,
            job: locked.draft.job_draft(),
            is_following: locked.is_following.clone(),
            peers: peers.map(Mutex::new),
            others: addresses.into_iter().skip(1).collect(),
            enrolment: Mutex::new(None),
        });
        drop(locked);

        let has_writer = if group.rank == 0 { reader.enrol_and_look() } else { Ok(false) };
        if comm.any(comm.agree(has_writer)?) {
            reader.is_following.store(true, Relaxed);
            return Ok(None);
        }
        // A writer may have come and gone between the open and the enrolment.
        state.lock().draft.sync(comm)?;
        if group.rank == 0 {
            let weak = Arc::downgrade(&reader);
            keep_looking(move || Self::look(&weak).unwrap_or(true));
        }
        Ok(Some(reader))
    }

    fn enrol_and_look(&self) -> Result<bool> {
        if !start_watching() {
            return Err(Status::NoMemory.because("cannot start the thread that looks for writers"));
        }
        let enrolment = self.session.wait(self.session.store().enrol(self.job))?;
        *self.enrolment.lock() = Some(enrolment);
        self.has_writer()
    }

    fn has_writer(&self) -> Result<bool> {
        let record = self.session.wait(self.session.store().peek_draft(self.job))?;
        Ok(record.is_some_and(|record| record.members.iter().any(|it| it.stage.is_hdf5s())))
    }

    /// Has the open's ranks follow if they must. Says whether the open is still a snapshot.
    fn look(reader: &Weak<Self>) -> Result<bool> {
        let Some(reader) = reader.upgrade() else { return Ok(false) };
        // No writer has waited for an enrolment that has lapsed.
        let has_lapsed = reader.enrolment.lock().as_ref().is_some_and(Enrolment::has_lapsed);
        if !has_lapsed && !reader.has_writer()? {
            return Ok(true);
        }
        reader.is_following.store(true, Relaxed);
        if let Some(peers) = &reader.peers {
            show_on_others(peers, &reader.others)?;
        }
        reader.withdraw();
        Ok(false)
    }

    fn withdraw(&self) {
        if let Some(enrolment) = self.enrolment.lock().take() {
            self.session.after_close(enrolment.withdraw());
        }
    }
}

impl Drop for EarlyReader {
    fn drop(&mut self) {
        self.withdraw();
    }
}

/// For a member of the job's `draft` that is at one of HDF5's stages. Returns once all the job's
/// read-only opens of the file follow.
pub fn await_early_readers(draft: &OpenDraft) -> Result<()> {
    let session = session()?;
    // Counted from the pauses, so that a job which was suspended does not give up.
    let mut waited = Duration::ZERO;
    while session.wait(session.store().has_readers(draft.job_draft()))? {
        // Readers would never notice a draft that has ended.
        draft.check_current(Comm::ALONE)?;
        if waited > timeouts::HDF5_READER_WAIT {
            return Err(Status::PeerLost.because(format!(
                "a rank of this job has {} open for reading, and does not answer",
                draft.name
            )));
        }
        std::thread::sleep(timeouts::HDF5_FIRST_OPEN_POLL);
        waited += timeouts::HDF5_FIRST_OPEN_POLL;
    }
    Ok(())
}
