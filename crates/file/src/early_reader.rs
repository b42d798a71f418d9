//! Showing HDF5's writes to a read-only open that is older than the writer's.
//!
//! Such an open is a snapshot, which does not ask the store before a read. So it enrols there, and a
//! thread looks for a writer. On finding one it has all the open's ranks *follow*, and only then
//! withdraws. The writer's open returns once no reader is enrolled.
//!
//! A reader enrols and then looks for writers, and a writer joins its draft and then looks for readers.
//! So at least one finds the other.
//!
//! No writer waits for an enrolment that has lapsed, as that of a paused rank does. So a rank reads its
//! snapshot only if it knows of a recent renewal, and otherwise asks first.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sheaf::drafts::{Enrolment, JobDraft, Session, encode};
use sheaf::{SheafError, Status};
use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::Result;
use crate::draft::OpenDraft;
use crate::holdings::{Need, Peers, Recall, Recalled};
use crate::messages::parse;
use crate::session::session;
use crate::watching::{keep_looking, show_on_others, start_watching};

/// Set once a read-only open has met one in which HDF5 writes the file. It is then no snapshot.
pub type IsFollowing = Arc<AtomicBool>;

/// A rank asks anew after so small a part of the enrolment's lease. What rank zero tells it may be as old
/// again, which leaves half of the lease for clocks that differ in rate.
const TRUSTED_PART: u32 = 4;

/// One rank's part of a read-only open that has yet to meet a writer.
pub struct EarlyReader {
    session: &'static Session,
    job: JobDraft,
    is_following: IsFollowing,
    peers: Option<Mutex<Box<dyn Peers>>>,
    /// The address of the rank that looks for this one, if another does.
    enrolled_by: Option<Vec<u8>>,
    /// The addresses of the ranks that this one looks for.
    others: Vec<Vec<u8>>,
    /// Absent on a rank for which another looks, and once all follow.
    enrolment: Mutex<Option<Enrolment>>,
    /// When this rank last began to ask, and found that the open is enrolled.
    confirmed_at: Mutex<Instant>,
    trusted_for: Duration,
}

impl EarlyReader {
    /// Collective. Without `peers`, which all ranks have or none, each rank looks for itself.
    pub fn new(
        comm: Comm,
        job: JobDraft,
        is_following: IsFollowing,
        peers: Option<Box<dyn Peers>>,
    ) -> Result<Arc<Self>> {
        let group = if peers.is_some() { comm } else { Comm::ALONE };
        let own = peers.as_ref().map(|peers| peers.address()).unwrap_or_default();
        // Before the gathering, which rank zero must finish before it enrols.
        let began = Instant::now();
        let addresses = group.gather_bytes(&own, false);
        let first = group.lead_with_bytes(|| Ok::<_, SheafError>(own))?;
        let session = session()?;
        let lease = group
            .lead(|| Ok::<_, SheafError>(session.store().enrolment_lease().as_millis() as u64))?;
        Ok(Arc::new(Self {
            session,
            job,
            is_following,
            peers: peers.map(Mutex::new),
            enrolled_by: (group.rank > 0).then_some(first),
            others: addresses.into_iter().skip(1).collect(),
            enrolment: Mutex::new(None),
            confirmed_at: Mutex::new(began),
            trusted_for: Duration::from_millis(lease) / TRUSTED_PART,
        }))
    }

    /// Collective. Writers wait for the open for as long as the result is kept. `sync` moves the
    /// open on to the newest version.
    pub fn enrol(
        self: Arc<Self>,
        comm: Comm,
        sync: impl FnOnce() -> Result<()>,
    ) -> Result<Option<Arc<Self>>> {
        let looks = self.enrolled_by.is_none();
        let has_writer = if looks { self.enrol_and_look() } else { Ok(false) };
        if comm.any(comm.agree(has_writer)?) {
            self.is_following.store(true, Relaxed);
            return Ok(None);
        }
        // A writer may have come and gone between the open and the enrolment.
        sync()?;
        if looks {
            let weak = Arc::downgrade(&self);
            keep_looking(move || Self::look(&weak).unwrap_or(true));
        }
        Ok(Some(self))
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
        if !reader.has_writer()? {
            return Ok(true);
        }
        reader.is_following.store(true, Relaxed);
        if let Some(peers) = &reader.peers {
            show_on_others(peers, &reader.others)?;
        }
        reader.withdraw();
        Ok(false)
    }

    /// Before each read. Has this rank follow, unless it knows that writers would still wait for it.
    pub fn follow_unless_enrolled(&self) {
        if !self.is_following.load(Relaxed) && !self.is_enrolled() {
            self.is_following.store(true, Relaxed);
        }
    }

    fn is_enrolled(&self) -> bool {
        let mut confirmed_at = self.confirmed_at.lock();
        let began = Instant::now();
        if began < *confirmed_at + self.trusted_for {
            return true;
        }
        let is_enrolled = match self.peers.as_ref().zip(self.enrolled_by.as_ref()) {
            // Renewals by thousands of ranks would queue for one record.
            Some((peers, first)) => {
                let answer = peers.lock().recall(first, &encode(&Recall::of_open(Need::Enrolment)));
                answer.and_then(|answer| parse::<Result<Recalled>>(&answer)?).is_ok()
            }
            None => self.enrolment.lock().as_ref().is_some_and(|it| self.session.wait(it.renew())),
        };
        if is_enrolled {
            *confirmed_at = began;
        }
        is_enrolled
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

/// Rank zero's answer to [`Need::Enrolment`].
pub fn confirm_enrolment(reader: Option<Arc<EarlyReader>>) -> Result<()> {
    match reader.is_some_and(|reader| reader.is_enrolled()) {
        true => Ok(()),
        false => Err(Status::PeerLost.because("the open is no longer enrolled")),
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
