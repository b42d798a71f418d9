//! The *trail* that leads from a version in [doubt](crate::doubt) to its job's notes, once the file has another name.
//!
//! Beside the notes lies one that has the version's inode, size and time. Two things lead to it: a link in
//! `sheaf-incomplete/` that is named likewise, and an attribute of the inode, which goes along to other directories.
//! Neither means anything by itself, so one that is left over does no harm.
//!
//! A job's doubt goes on to whoever saves the name next. Nothing shows whether a version that has left the name by then
//! was removed or moved, so its trail gets a second note, [`Note::Moved`], which keeps that version in doubt by itself.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

use crate::entry::{Entry, Version};
use crate::error::{if_present, insist, is_unusable_place};
use crate::place::{Listed, Note, Place};

/// Its value is the file's path.
pub const ATTRIBUTE: &[u8] = b"user.sheaf.saved-as";
const LONGEST_PATH: usize = 4096;

fn tag_of(version: Version) -> String {
    format!("{}-{:016x}", version.inode, version.digest_of_copies())
}

fn tag_in(listed: &Listed) -> Option<&str> {
    let has_tag = matches!(listed.note, Note::Trail | Note::Moved);
    listed.entry.name().to_str()?.split('.').nth(1).filter(|_| has_tag)
}

fn link(place: &Place, tag: &str) -> Entry {
    place.incomplete_dir().join(format!(".{tag}.trail"))
}

fn make(place: &Place, entry: &Entry) -> io::Result<()> {
    insist(|| match entry.create_note(Path::new(place.name())) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        made => made,
    })
}

/// Lays the trail of the `job`'s `version`, whose inode is at `file`.
pub fn lay(place: &Place, job: u64, file: &Entry, version: Version) -> io::Result<()> {
    let tag = tag_of(version);
    // The note comes first, since the link is removed by it.
    for entry in [place.tagged_note(job, &tag, Note::Trail), link(place, &tag)] {
        make(place, &entry)?;
    }
    // Not every file system has attributes.
    if let Ok(Some(opened)) = file.open_inode(version.inode, OFlags::RDONLY) {
        fsetxattr(opened, ATTRIBUTE, place.path.as_os_str().as_bytes(), XattrFlags::empty()).ok();
    }
    Ok(())
}

/// Whether this is the note of that very `version`.
pub fn leads_to(listed: &Listed, version: Version) -> bool {
    tag_in(listed) == Some(&tag_of(version))
}

/// Whether this is the note of that `version`, or of one of which that is a copy.
pub fn may_lead_to(listed: &Listed, version: Version) -> bool {
    let end = format!("-{:016x}", version.digest_of_copies());
    tag_in(listed).is_some_and(|tag| tag.ends_with(&end))
}

/// Keeps the version in doubt, durably, to which this note leads, whatever becomes of its job's other notes.
pub fn note_moved(place: &Place, listed: &Listed) -> io::Result<()> {
    let Some(tag) = tag_in(listed) else { return Ok(()) };
    make(place, &place.tagged_note(listed.number, tag, Note::Moved))?;
    place.hidden_dir().sync_dir()
}

/// The link that leads to this note.
pub fn link_of(place: &Place, listed: &Listed) -> Option<Entry> {
    tag_in(listed).map(|tag| link(place, tag))
}

pub fn remove(place: &Place, listed: &Listed) -> io::Result<()> {
    if let Some(tag) = tag_in(listed) {
        let moved = place.tagged_note(listed.number, tag, Note::Moved);
        if listed.note == Note::Moved || moved.status()?.is_none() {
            link(place, tag).remove()?;
        }
    }
    listed.entry.remove()
}

/// Removes all the trails that the `job` has laid to the file.
pub fn remove_all(place: &Place, job: u64) -> io::Result<()> {
    for listed in insist(|| place.list_notes())? {
        if (listed.number, listed.note) == (job, Note::Trail) {
            remove(place, &listed)?;
        }
    }
    forget(&place.file());
    Ok(())
}

/// Takes the attribute off a `file`.
pub fn forget(file: &Entry) {
    if let Ok(opened) = file.open() {
        fremovexattr(opened, ATTRIBUTE).ok();
    }
}

/// A descriptor that was opened with `O_PATH` gives attributes only by this path.
pub fn path_of(opened: BorrowedFd) -> PathBuf {
    format!("/proc/self/fd/{}", opened.as_raw_fd()).into()
}

fn read_attribute(file: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut path = vec![0; LONGEST_PATH];
    match getxattr(file, ATTRIBUTE, &mut path[..]) {
        Err(Errno::NODATA | Errno::NOTSUP | Errno::RANGE) => Ok(None),
        // Whoever cannot reach the attribute cannot read the file either.
        Err(Errno::ACCESS | Errno::PERM | Errno::NOENT) => Ok(None),
        length => Ok(Some(path[..length?].to_vec())),
    }
}

/// The names under which a `version` may have been saved that was found at `place`, and that `file` leads to.
pub fn origins(place: &Place, file: &Path, version: Version) -> io::Result<Vec<Place>> {
    let linked = match insist(|| if_present(link(place, &tag_of(version)).read_link())) {
        Err(error) if is_unusable_place(&error) => None,
        read => read?,
    };
    let mut origins =
        Vec::from_iter(linked.and_then(|name| Some(place.neighbour(name.file_name()?))));
    origins.extend(insist(|| read_attribute(file))?.and_then(|path| Place::of(&path)));
    Ok(origins)
}
