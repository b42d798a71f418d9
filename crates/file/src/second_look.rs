//! Asking the store, for a program that has not found a stored file at its path, or reads it there.

use std::path::{Path, PathBuf};

use sheaf::Status;
use sheaf::drafts::{FileName, Session};
use sheaf_core::folder::{Format, file_path, flat_image, object_path};
use sheaf_core::records::File;
use sheaf_fs::{Signpost, within_from};

use crate::deleting::draft_of;
use crate::incomplete::find_incomplete;
use crate::looks::put_up_if_due;
use crate::session::session;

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

/// Fails if `path` leads to a flat file of the store or of `SHEAF_FROM`, in which another than this `job` may have
/// left two saves mixed.
pub fn check_flat_file(path: &Path, job: u64) -> crate::Result<()> {
    let Some(path) = path.canonicalize().ok().filter(|it| has_checkpoints_beside(it)) else {
        return Ok(());
    };
    let Some(session) = folder_session().filter(|_| !Signpost::stands_at(&path)) else {
        return Ok(());
    };
    let name_in = |folder: &PathBuf| {
        FileName::new(path.strip_prefix(folder.canonicalize().ok()?).ok()?.to_str()?).ok()
    };
    if let Some(name) = name_in(&session.site().path) {
        check_own_store(session, &name, job)?;
    }
    session.site().from.as_ref().and_then(name_in).map_or(Ok(()), |name| check_from(session, &name))
}

/// The same for the file `name`, whose newest image [stands in](second_look) for it if it is flat.
pub fn check_stand_in(name: &FileName, job: u64) -> crate::Result<()> {
    let Some(session) = folder_session() else { return Ok(()) };
    let record = unless_unknown(session.wait(session.store().file(name)))?;
    if image_of(session, &record).is_none() {
        return Ok(());
    }
    check_own_store(session, name, job).and_then(|()| check_from(session, name))
}

fn has_checkpoints_beside(path: &Path) -> bool {
    let mut beside = path.as_os_str().to_owned();
    beside.push(".sheaf");
    Path::new(&beside).exists()
}

fn folder_session() -> Option<&'static Session> {
    session().ok().filter(|it| it.site().cluster.folder.is_some())
}

/// If a file's checkpoints are damaged or closed, the file may be all that there is.
fn unless_unknown<T: Default>(found: crate::Result<T>) -> crate::Result<T> {
    found.or_else(|why| if why.status == Status::Unavailable { Err(why) } else { Ok(T::default()) })
}

fn check_own_store(session: &Session, name: &FileName, job: u64) -> crate::Result<()> {
    let newest = unless_unknown(session.wait(session.store().marked_newest(name)))?;
    let own = Some(draft_of(job, name, false).id);
    let of_another = newest.filter(|it| ![it.awaited_job(), it.deleter()].contains(&own));
    of_another.map_or(Ok(()), |newest| newest.check_settled(name))
}

/// Fails as a load would, if the job reads `name` from `SHEAF_FROM`.
fn check_from(session: &Session, name: &FileName) -> crate::Result<()> {
    let newest = unless_unknown(session.wait(session.store().file(name)))?.checkpoints.pop();
    if newest.is_some_and(|it| it.is_provisional() && within_from(&it.root.dir).is_some()) {
        session.wait(session.store().checkpoint(name, None))?;
    }
    Ok(())
}
