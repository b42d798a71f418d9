//! Showing the file system that a stored file exists, for a program that names it by its path.
//!
//! A flat file is at its path already, and any other gets a [`Signpost`]. That and a commit cannot be
//! made at one stroke. So the signpost comes after the commit and goes after a removal, and:
//!
//! | where | as after | then |
//! | --- | --- | --- |
//! | a checkpoint has nothing at its path | a crash, an import, an earlier version | a look [asks the store](second_look) |
//! | a signpost has no checkpoint | a crash, a copy of the signpost, another store | [opens fail](check_signpost) |

use std::path::PathBuf;

use sheaf::Status;
use sheaf::drafts::{FileName, Session};
use sheaf_core::folder::{Format, file_path, flat_image, object_path};
use sheaf_core::records::File;
use sheaf_fs::{Signpost, within_from};

use crate::Result;
use crate::incomplete::find_incomplete;
use crate::session::session;

fn is_taken(signpost: &Signpost) -> bool {
    signpost.path().symlink_metadata().is_ok()
}

/// The newest image of a flat file, which has this `record`.
fn image_of(session: &Session, record: &File) -> Option<PathBuf> {
    record.policy.filter(|policy| policy.format == Format::Flat)?;
    let newest = record.checkpoints.last()?;
    let image = object_path(&newest.root.dir, flat_image(newest.attempt));
    match within_from(&image) {
        Some(rest) => Some(session.site().from.as_ref()?.join(rest)),
        None => Some(session.site().path.join(image)),
    }
}

/// Puts up the `signpost` of a file that has this `record`, if that is due.
fn put_up_if_due(signpost: &Signpost, record: &File) {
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

/// For a program that has not found the file `name` at its path. Gives a path at which it finds a file
/// instead, unless the store is known to lack it too.
pub fn second_look(name: &FileName) -> Option<PathBuf> {
    let session = match session() {
        Ok(session) => session,
        // No store is named, so no save of this job can succeed either.
        Err(why) if why.status == Status::Invalid => return None,
        Err(why) => return Some(unless_known(name, &why)),
    };
    let signpost = Signpost::of(session.site(), name)?;
    if session.site().cluster.folder.is_some() {
        file_path(name).ok()?;
    }
    let record = match session.wait(session.store().file_to_read(name)) {
        Ok(record) if record == File::default() => return stand_in_for_unfinished(name),
        Ok(record) => record,
        Err(why) => return Some(unless_known(name, &why)),
    };
    put_up_if_due(&signpost, &record);
    // Every rank may be looking, so a flat file is put back only by the open that follows.
    let places = [Some(signpost.path().to_owned()), image_of(session, &record)];
    Some(places.into_iter().flatten().find(|path| path.exists()).unwrap_or_else(Signpost::stand_in))
}

/// A program takes a file for saved that it has left unfinished and has then ended well. Its open will say so.
fn stand_in_for_unfinished(name: &FileName) -> Option<PathBuf> {
    match find_incomplete(name, 0) {
        Ok(found) => found.filter(|it| it.is_newer).map(|_| Signpost::stand_in()),
        Err(why) => Some(unless_known(name, &why)),
    }
}

/// The program's open then fails, where an answer of no would have made it start from nothing.
fn unless_known(name: &FileName, why: &sheaf::SheafError) -> PathBuf {
    tracing::warn!("cannot tell whether {name} exists, so the program is told that it does: {why}");
    Signpost::stand_in()
}
