//! `NAME.incomplete`: the file that keeps in sight what a program wrote to NAME and did not finish.

use sheaf::Status;
use sheaf::drafts::{FileName, Session};
use sheaf_core::comm::Comm;
use sheaf_core::provisional::Mark;
use sheaf_core::{AttemptId, timeouts};

use crate::Result;
use crate::draft::OpenDraft;
use crate::endings::{self, Undecided};
use crate::session::session;

/// How often an open tries to save the file while the job's other opens do so too. A try also fails
/// beside a rival that has yet to commit.
const MOST_TRIES: u32 = 8;

pub fn name_for(file: &FileName) -> Result<FileName> {
    FileName::new(&format!("{file}.incomplete"))
}

/// The unfinished version of a file.
pub struct Incomplete {
    /// Its name in the store.
    pub name: FileName,
    /// Whether its job has ended well, and the real file has not changed since. The program then takes it for saved.
    pub is_newer: bool,
    /// Whether the job that asks has left it, and the real file has not changed since.
    pub is_own: bool,
}

impl Incomplete {
    /// Fails a restart from `file`, if the program takes this version for saved.
    pub fn check_restart(&self, file: &FileName) -> Result<()> {
        let incomplete = &self.name;
        if self.is_own {
            return Err(Status::Unavailable.because(format!(
                "cannot open {file}: this job has left its last save of it unfinished, in the file {incomplete}. \
                 Save it anew, and close it with H5Fclose or nc_close"
            )));
        }
        if self.is_newer {
            return Err(Status::Conflict.because(format!(
                "cannot open {file}: a job has ended well without closing or flushing a newer version of it, which \
                 is the file {incomplete}. To restart from that, `sheaf export` it and `sheaf import` the result \
                 as {file}. To do without it, run `sheaf rm {incomplete}`"
            )));
        }
        Ok(())
    }
}

fn newest_attempt(file: &FileName) -> Result<Option<AttemptId>> {
    let session = session()?;
    Ok(session.wait(session.store().marked_newest(file))?.map(|kept| kept.attempt))
}

/// The unfinished version of `file`, if there is one, as the `job` finds it.
///
/// # Errors
/// If the store does not answer.
pub fn find_incomplete(file: &FileName, job: u64) -> Result<Option<Incomplete>> {
    let session = session()?;
    let Ok(name) = name_for(file) else { return Ok(None) };
    let kept = match session.wait(session.store().marked_newest(&name)) {
        // No job can have saved under such a name.
        Err(error) if error.status == Status::Invalid => None,
        found => found?,
    };
    let Some(kept) = kept else { return Ok(None) };
    let is_newer = match kept.mark.as_deref().copied() {
        Some(Mark::NewerThan(real)) => real == newest_attempt(file)?,
        _ => false,
    };
    let is_own = match kept.mark.as_deref().copied() {
        Some(Mark::UnfinishedIn(maker, real))
            if maker == Session::job_draft(job, file, true).id =>
        {
            real == newest_attempt(file)?
        }
        _ => false,
    };
    Ok(Some(Incomplete { name, is_newer, is_own }))
}

/// Collective. Commits what `source` has just synced under the other name, and gives that.
pub fn save(comm: Comm, source: &OpenDraft) -> Result<FileName> {
    let name = comm.agree(name_for(&source.name))?;
    comm.lead(|| -> Result<()> {
        save_among_rivals(source, &name)?;
        if source.is_aborted {
            return Ok(());
        }
        // If the real file's newest is damaged, reading it fails anyway.
        let real = newest_attempt(&source.name).unwrap_or_default();
        endings::remember(&name, Undecided::Unfinished(real));
        // The bytes are safe either way, and the ranks of this open refuse the older save by themselves.
        endings::mark_newest(&name, Mark::UnfinishedIn(source.job_draft().id, real)).ok();
        Ok(())
    })?;
    Ok(name)
}

fn save_among_rivals(source: &OpenDraft, name: &FileName) -> Result<()> {
    let session = session()?;
    let newest = || session.wait(session.store().file(name)).map(|file| file.highest_number().0);
    // If the draft had ended, the bytes would be the old checkpoint's.
    let commit = || source.commit_as(name, || source.check_current(Comm::ALONE));
    let mut after_first_conflict = None;
    for _ in 1..MOST_TRIES {
        match commit() {
            Err(error) if error.status == Status::Conflict => source.check_current(Comm::ALONE)?,
            outcome => return outcome,
        }
        // The next checkpoint may have been begun before the sync, but the one after it has these
        // bytes. Without this, N opens that end at once would commit N times, one after another.
        let number = newest()?;
        if number.saturating_sub(*after_first_conflict.get_or_insert(number)) >= 2 {
            return Ok(());
        }
        std::thread::sleep(timeouts::INCOMPLETE_RETRY_PAUSE);
    }
    commit()
}
