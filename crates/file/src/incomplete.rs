//! `NAME.incomplete`: the file that keeps in sight what a program wrote to NAME and did not finish.

use sheaf::Status;
use sheaf::drafts::FileName;
use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::Result;
use crate::draft::OpenDraft;
use crate::session::session;

/// How often an open tries to save the file while the job's other opens do so too. A try also fails
/// beside a rival that has yet to commit.
const MOST_TRIES: u32 = 8;

pub fn name_for(file: &FileName) -> Result<FileName> {
    FileName::new(&format!("{file}.incomplete"))
}

/// The name of the unfinished version of `file`, if the store can tell that there is one.
pub fn find_incomplete(file: &FileName) -> Option<FileName> {
    let name = name_for(file).ok()?;
    let session = session().ok()?;
    let record = session.wait(session.store().file(&name)).ok()?;
    (!record.checkpoints.is_empty()).then_some(name)
}

/// Collective. Commits what `source` has just synced under the other name, and gives that.
pub fn save(comm: Comm, source: &OpenDraft) -> Result<FileName> {
    let name = comm.agree(name_for(&source.name))?;
    comm.lead(|| save_among_rivals(source, &name)).map(|()| name)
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
