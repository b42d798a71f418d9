//! Removing the [replaced](crate::replaced) versions once the job has finalized and exited with 0.
//!
//! By then MPI can no longer be asked. So ranks *meet* at names beside a version, and only the last to
//! come goes on. A rank that fails never comes.
//!
//! 1. The ranks of each close meet beside its version.
//! 2. If they are only some of the job's, the last leaves a *pointer* to it at the job's meeting place.
//! 3. All the job's ranks meet there, and the last removes what the pointers lead to.
//!
//! The job has no such place unless every rank is known to have the layer, and can see that directory.
//! Otherwise a rank that has succeeded is as silent as one that has failed, and such a version stays.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use sheaf_core::comm::Comm;
use sheaf_fs::is_on_local_disk;

use crate::place::{Note, Place};
use crate::replaced::{self, Close, Pointer};
use crate::{outdated, reading};

/// What the tags of the names start with that are made beside a version.
const OF_CLOSE: &str = "close";
const OF_JOB: &str = "job";
const POINTER: &str = "pointer";

/// The file beside whose version the whole job meets, and this rank's part as if all had closed that.
static JOB_MEETING: OnceLock<(PathBuf, Close)> = OnceLock::new();

/// Has all the ranks of the `job` choose their meeting place, if they need one. MPI is about to end.
pub fn finalize(job: Comm) {
    let own = best_meeting_place();
    // Other nodes cannot see a local disk, so any other place wins.
    let bid = |is_shared: bool| u64::from(is_shared) << 32 | u64::from(job.rank + 1);
    let own_bid = own.as_ref().map_or(0, |(is_shared, ..)| bid(*is_shared));
    let best_bid = job.max(own_bid);
    if best_bid == 0 {
        return;
    }
    // The others give zeros, so the largest values are the winner's.
    let (_, path, draft) = own.filter(|_| own_bid == best_bid).unwrap_or_default();
    let mut bytes = Vec::from_iter(path.as_os_str().as_bytes().iter().copied().map(u64::from));
    let [draft, length] = job.max_each([draft, bytes.len() as u64]);
    bytes.resize(length as usize, 0);
    job.max_in_place(&mut bytes);
    let path = PathBuf::from(OsString::from_vec(bytes.into_iter().map(|it| it as u8).collect()));
    if !job.any(!has_version(&path, draft)) {
        JOB_MEETING.get_or_init(|| {
            (
                path,
                Close {
                    draft,
                    rank: job.rank,
                    ranks: job.size,
                    is_whole_job: true,
                    outlasts_job: false,
                },
            )
        });
    }
}

/// A version that this rank and only some others have replaced: whether other nodes may see it, its
/// file, and the draft.
fn best_meeting_place() -> Option<(bool, PathBuf, u64)> {
    let mut best = None;
    for (path, close) in replaced::remembered() {
        if close.rank != 0
            || close.is_whole_job
            || close.outlasts_job
            || !has_version(&path, close.draft)
        {
            continue;
        }
        if !is_on_local_disk(&path).unwrap_or(true) {
            return Some((true, path, close.draft));
        }
        best = Some((false, path, close.draft));
    }
    best
}

fn has_version(file: &Path, draft: u64) -> bool {
    Place::at(file).is_some_and(|place| place.replaced(draft).is_file())
}

/// Says that this process has finalized MPI, and is exiting with 0.
pub fn exit_with_success() {
    outdated::forget_all();
    reading::forget_all_descriptors();
    let meeting = JOB_MEETING.get().and_then(|(path, job)| Some((Place::at(path)?, *job)));
    for (place, close) in replaced::take_closes().filter(|(_, close)| !close.outlasts_job) {
        let is_gone = matches!(place.replaced(close.draft).status(), Ok(None));
        if !is_gone && !is_last_to_come(&place, close, OF_CLOSE) {
            continue;
        }
        if is_gone || close.is_whole_job {
            replaced::remove_one(&place, close.draft);
        } else if let Some((host, job)) = &meeting {
            // After an error the version stays, which is safe.
            leave_pointer(host, *job, &place, close).ok();
        }
    }
    if let Some((host, job)) = meeting
        && is_last_to_come(&host, job, OF_JOB)
    {
        // All are read first, since they go with the version beside which they lie.
        for Pointer { place, draft } in pointers(&host, job) {
            replaced::remove_one(&place, draft);
        }
        replaced::remove_one(&host, job.draft);
    }
}

fn leave_pointer(host: &Place, job: Close, place: &Place, close: Close) -> io::Result<()> {
    let tag = format!("{POINTER}-{:016x}", close.draft);
    let pointer = host.tagged_note(job.draft, &tag, Note::Replaced);
    pointer.create_symlink(&Pointer::text(&place.path, close.draft))
}

/// Those that the `job`'s ranks have left.
fn pointers(host: &Place, job: Close) -> Vec<Pointer> {
    let mut notes = host.list_notes().unwrap_or_default();
    notes
        .retain(|it| it.number == job.draft && it.entry.name().to_string_lossy().contains(POINTER));
    notes.iter().filter_map(|it| Pointer::parse(&it.entry.read_link().ok()?)).collect()
}

/// Whether all the other ranks of the `close` have come to the `meeting`. They meet in pairs, at a name
/// that the first of the two makes. The second goes on to the next round for both.
fn is_last_to_come(place: &Place, close: Close, meeting: &str) -> bool {
    let mut index = close.rank;
    let mut count = close.ranks;
    while count > 1 {
        let has_partner = index ^ 1 < count;
        if has_partner {
            let tag = format!("{meeting}-{count}-{}", index / 2);
            let link = place.tagged_note(close.draft, &tag, Note::Replaced);
            let own = index.to_string();
            let made = link.create_symlink(Path::new(&own));
            // A request that was sent twice finds the link that it has made itself.
            let is_second = made.is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
                && link.read_link().is_ok_and(|maker| maker != Path::new(&own));
            if !is_second {
                return false;
            }
            link.remove().ok();
        }
        index /= 2;
        count = count.div_ceil(2);
    }
    true
}
