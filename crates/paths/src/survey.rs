//! What the ranks of an open for writing know together, before their leader decides.

use std::ffi::OsStr;
use std::{fs, io};

use sheaf_core::comm::Comm;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::descriptors::{self, Descriptor};
use crate::error::{if_present, may_pass};
use crate::place::{Place, random};
use crate::reading::{forget_descriptor, note_descriptor};

/// The same on all those ranks.
#[derive(Clone, Copy, Default)]
pub struct Survey {
    /// Whether any rank has a descriptor of the file already, such as a `FILE*` or a reader's handle.
    pub has_descriptor: bool,
    /// Whether any of those can write, which Sheaf is not told of.
    pub has_writing_descriptor: bool,
    /// Whether a fault has kept a rank from finding out.
    pub has_failed: bool,
    /// Whether the whole job reaches the file through one mount on one machine.
    pub has_one_client: bool,
    is_whole_job: bool,
}

impl Survey {
    pub fn take(comm: Comm, place: &Place, job: u64, is_whole_job: bool) -> Self {
        let machine = fs::read("/proc/sys/kernel/random/boot_id").ok();
        let dir = place.dir.status();
        let own = find_and_note_descriptors(place, job, is_whole_job);
        let has_failed = dir.as_ref().is_err_and(may_pass) || own.as_ref().is_err_and(may_pass);
        let mount = dir.ok().flatten().map(|dir| dir.device);
        let client =
            machine.zip(mount).map_or_else(random, |(id, dev)| xxh3_64_with_seed(&id, dev));
        let own = own.ok().flatten();
        let has_any = own.as_ref().is_none_or(|own| !own.is_empty());
        let may_write = own.is_none_or(|own| own.iter().any(Descriptor::may_write));
        let [has_any, may_write, has_failed, highest, not_lowest] =
            comm.max_each([has_any.into(), may_write.into(), has_failed.into(), client, !client]);
        Self {
            has_descriptor: has_any > 0,
            has_writing_descriptor: may_write > 0,
            has_failed: has_failed > 0,
            has_one_client: is_whole_job && highest == !not_lowest,
            is_whole_job,
        }
    }

    /// Whether the kernel knows of a descriptor that can write the file, and may be another rank's.
    /// This must be asked before MPI has opened the file.
    pub fn has_writer_outside(self, place: &Place) -> io::Result<bool> {
        Ok(!self.is_whole_job && place.file().has_writers()?)
    }
}

fn find_and_note_descriptors(
    place: &Place,
    job: u64,
    is_whole_job: bool,
) -> io::Result<Option<Vec<Descriptor>>> {
    let own = descriptors_of(place)?;
    // A reader that the whole job shares must not cost a note for each rank.
    let needs_note = own.iter().flatten().any(|it| !is_whole_job || it.may_write());
    if needs_note {
        note_descriptor(place, job)?;
    }
    forget_descriptor(place, || own.as_ref().is_some_and(Vec::is_empty));
    Ok(own)
}

/// Follows MPI's close, since the descriptor that a survey has noted may have been MPI's own.
pub fn look_again(place: &Place) {
    forget_descriptor(place, || matches!(descriptors_of(place), Ok(Some(own)) if own.is_empty()));
}

/// This process's descriptors of the file. `None` if it has no `/proc` to tell by.
fn descriptors_of(place: &Place) -> io::Result<Option<Vec<Descriptor>>> {
    let Some(file) = place.file().status()? else { return Ok(Some(Vec::new())) };
    // One that was opened on an earlier draft has that draft's name.
    let may_be_of_file =
        |name: &OsStr, is_deleted| is_deleted || file.links > 1 || name == place.name();
    let Some(mut found) = if_present(descriptors::list(may_be_of_file))? else { return Ok(None) };
    found.retain(|it| (it.device, it.inode) == (file.device, file.version.inode));
    Ok(Some(found))
}
