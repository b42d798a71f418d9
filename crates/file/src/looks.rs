//! Showing the file system that a stored file exists, for a program that names it by its path.
//!
//! A flat file is at its path already, and any other gets a [`Signpost`]. That and a commit cannot be
//! made at one stroke. So the signpost comes after the commit and goes after a removal, and:
//!
//! | where | as after | then |
//! | --- | --- | --- |
//! | a checkpoint has nothing at its path | a crash, an import, an earlier version | a look [asks the store](crate::second_look()) |
//! | a signpost has no checkpoint | a crash, a copy of the signpost, another store | [opens fail](check_signpost) |

use sheaf::Status;
use sheaf::drafts::{FileName, Session};
use sheaf_core::folder::Format;
use sheaf_core::records::File;
use sheaf_fs::{Signpost, within_from};

use crate::Result;

fn is_taken(signpost: &Signpost) -> bool {
    signpost.path().symlink_metadata().is_ok()
}

/// Puts up the `signpost` of a file that has this `record`, if that is due.
pub fn put_up_if_due(signpost: &Signpost, record: &File) {
    let Some(newest) = record.checkpoints.last() else { return };
    // The path must stay free for a flat image, and a file that is only in `SHEAF_FROM` may get one.
    let is_flat = record.policy.is_some_and(|policy| policy.format == Format::Flat);
    if is_flat || within_from(&newest.root.dir).is_some() {
        return;
    }
    if let Err(why) = signpost.put_up() {
        let path = signpost.path().display();
        tracing::warn!("cannot make {path}, so only MPI programs will find that it exists: {why}");
    }
}

/// Puts up the signpost of a file that has a checkpoint, and nothing at its path.
pub fn show(session: &Session, name: &FileName) {
    let Some(signpost) = Signpost::of(session.site(), name).filter(|it| !is_taken(it)) else {
        return;
    };
    // If the store does not answer, the next look sees to it.
    if let Ok(record) = session.wait(session.store().file(name)) {
        put_up_if_due(&signpost, &record);
    }
}

/// Fails if a signpost says that the file exists, and the store lacks it. The program may be about to
/// restart, and must not find that the file is missing or empty.
pub fn check_signpost(session: &Session, name: &FileName) -> Result<()> {
    let Some(signpost) = Signpost::of(session.site(), name) else { return Ok(()) };
    let stands = || Signpost::stands_at(signpost.path());
    // The last look is for a removal that has just ended.
    if stands() && session.wait(session.store().file(name))? == File::default() && stands() {
        return Err(Status::Invalid.because(format!(
            "{} only says where its checkpoints are, and this job's store has none. Read it, and copy \
             them here or name their store. To start without them, remove it",
            signpost.path().display()
        )));
    }
    Ok(())
}

/// Removes the signpost of a file that has been removed.
pub fn take_down(session: &Session, name: &FileName) {
    let Some(signpost) = Signpost::of(session.site(), name) else { return };
    if let Err(why) = signpost.take_down() {
        tracing::warn!("cannot remove {}, which is in the way: {why}", signpost.path().display());
    }
}

/// As [`take_down`], for a file that a job has deleted. While that is only hidden, a restart must find it.
pub fn take_down_if_removed(session: &Session, name: &FileName) {
    let stands =
        Signpost::of(session.site(), name).is_some_and(|it| Signpost::stands_at(it.path()));
    if stands && session.wait(session.store().file(name)) == Ok(File::default()) {
        take_down(session, name);
    }
}
