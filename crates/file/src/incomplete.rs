//! `NAME.incomplete`: the file that keeps in sight what a program wrote to NAME and did not finish.

use sheaf::drafts::FileName;
use sheaf_core::comm::Comm;

use crate::Result;
use crate::draft::OpenDraft;
use crate::session::session;

fn name_for(file: &FileName) -> Result<FileName> {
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
    comm.lead(|| source.commit_as(&name)).map(|()| name)
}
