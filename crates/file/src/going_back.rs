//! Noticing that a file has gone back between two opens of a job.
//!
//! A close that writes only some bytes counts on the rest being as the job last saved or found them. So each
//! process remembers that checkpoint. If an open begins from one that is not proved to [descend](sheaf_core::descent) from it, the open may
//! commit only a file that inherits nothing. `sheaf rm` and a restored backup look alike here.
//!
//! A read does not end that state, as it does for the library's calls, unless it is of the whole file.
//! HDF5 and PnetCDF read a header in every open.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sheaf::drafts::{FileName, Revision, Session, decode, encode};
use sheaf::{SheafError, Status};
use sheaf_core::comm::Comm;
use sheaf_core::descent::{Branch, Tip};
use sheaf_core::draft::{DraftBase, Lineage, OpenFlags};
use sheaf_core::provisional::Edits;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{AttemptId, Call, Checkpoint, RunId};

use crate::Result;
use crate::access::Access;

/// A checkpoint as the job has saved or found it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Version {
    base: DraftBase,
    lineage: Option<Lineage>,
    size: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Known {
    /// Nanoseconds since 1970. Of the ranks of an open, the one with the latest knows best.
    noted_at: u64,
    /// Absent if the job has deleted the file.
    version: Option<Version>,
    /// The checkpoints that were noted in the same second, which their own times do not put in order.
    of_same_second: Vec<AttemptId>,
}

static KNOWN: Mutex<BTreeMap<FileName, Known>> = Mutex::new(BTreeMap::new());

fn seconds(nanoseconds: u64) -> u64 {
    Duration::from_nanos(nanoseconds).as_secs()
}

impl Known {
    /// Collective. Gives rank zero the latest that any of the ranks knows of the file.
    fn of_any(comm: Comm, name: &FileName) -> Self {
        let own = KNOWN.lock().get(name).cloned().unwrap_or_default();
        let is_latest = own.noted_at == comm.max(own.noted_at);
        // The largest complement is that of the lowest rank.
        let teller = !comm.max(if is_latest { !u64::from(comm.rank) } else { 0 });
        if teller == 0 {
            return own;
        }
        let told = if teller == u64::from(comm.rank) { encode(&own) } else { Vec::new() };
        let all = comm.gather_bytes(&told, false);
        all.get(teller as usize).and_then(|told| decode(told).ok()).unwrap_or(own)
    }

    /// What is known once the file is at this `version`.
    fn then(&self, version: Option<Version>) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let noted_at = now.max(self.noted_at + 1);
        let mut of_same_second = Vec::from_iter(self.attempt());
        of_same_second.extend(self.of_same_second.iter().filter(|it| Some(**it) != self.attempt()));
        if seconds(noted_at) > seconds(self.noted_at) {
            of_same_second.clear();
        }
        Self { noted_at, version, of_same_second }
    }

    fn attempt(&self) -> Option<AttemptId> {
        self.version.and_then(|version| version.base.attempt)
    }

    /// Whether the job itself has put the newest checkpoint of this `record` there since, as it does if it
    /// renames a directory. Only some of its ranks may have had a part in that.
    fn is_replaced_by_job(&self, record: &File, lineage: Option<Lineage>) -> bool {
        let Some(newest) = record.checkpoints.last() else { return false };
        let is_own = newest.lineage.zip(lineage).is_some_and(|(its, own)| its.job == own.job);
        let is_later =
            newest.time >= seconds(self.noted_at) && !self.of_same_second.contains(&newest.attempt);
        let has_moved_here = |other: &Self| {
            other.noted_at > self.noted_at && other.attempt() == Some(newest.attempt)
        };
        (is_own && is_later) || KNOWN.lock().values().any(has_moved_here)
    }
}

/// Collective. Has all the ranks remember the `version` that rank zero gives.
fn note(comm: Comm, name: &FileName, before: Option<&Known>, version: Option<Version>) {
    let own = || KNOWN.lock().get(name).cloned().unwrap_or_default();
    let next = || Ok::<_, SheafError>(encode(&before.cloned().unwrap_or_else(own).then(version)));
    if let Some(known) = comm.lead_with_bytes(next).ok().and_then(|told| decode(&told).ok()) {
        KNOWN.lock().insert(name.clone(), known);
    }
}

/// Collective. Follows a deletion of the file by the job, or an attempt at one.
pub fn note_deletion(comm: Comm, name: &FileName) {
    note(comm, name, None, None);
}

/// Collective. Follows a close, which has left the draft's `revision` in a checkpoint. The rank that has
/// committed gives that as `base`, and the others give the default.
pub fn note_commit(comm: Comm, name: &FileName, base: DraftBase, revision: &Revision) {
    let [run, call] = base.attempt.map_or([0; 2], |attempt| [attempt.run.0, attempt.call.0]);
    let [number, is_known, run, call, branch] =
        comm.max_each([base.number.0, base.attempt.is_some().into(), run, call, base.branch.0]);
    // A close that has changed nothing in a file from `SHEAF_FROM` leaves no checkpoint here.
    if number > 0 {
        let attempt = (is_known > 0).then_some(AttemptId { run: RunId(run), call: Call(call) });
        let (number, branch) = (Checkpoint(number), Branch(branch));
        let base = DraftBase { number, attempt, branch, ..DraftBase::default() };
        note(comm, name, None, Some(Version { base, ..Version::of(revision) }));
    }
}

impl Version {
    fn of(revision: &Revision) -> Self {
        Self { base: revision.base, lineage: revision.lineage, size: revision.checkpoint.size }
    }

    /// Whether it takes no look at the file's history to see that this follows the `known` one.
    fn plainly_follows(&self, known: &Self) -> bool {
        let is_later_close = self.lineage == known.lineage && self.base.number > known.base.number;
        self.base.attempt.is_some_and(|attempt| Some(attempt) == known.base.attempt)
            || is_later_close
    }
}

/// An open whose draft may lack what its job last saved or found.
#[derive(Clone)]
pub struct GoneBack {
    /// When the version that it lacks was noted.
    since: u64,
    found: Version,
    refusal: SheafError,
    /// The larger size of the two versions.
    size: u64,
    /// The bytes that this rank has read, as if it had written them.
    read: Edits,
}

impl GoneBack {
    /// Collective, for an open that has begun with this `revision`. Remembers that, unless the file has gone back.
    pub fn find(
        comm: Comm,
        session: &Session,
        name: &FileName,
        revision: &Revision,
        flags: OpenFlags,
    ) -> Option<Self> {
        let known = Known::of_any(comm, name);
        let found = Version::of(revision);
        let is_there = found.base.number.0 > 0 && !found.base.is_deleted;
        // A program may move or remove its file by its path, and HDF5 does not empty a file that it finds empty.
        let may_be_new = flags.by_path || flags.exclusive || (flags.is_hdf5 && flags.create);
        // Without a checkpoint in this store, a draft that is committed has begun from `SHEAF_FROM`.
        let is_new = !is_there && !revision.is_committed;
        let begins_anew = flags.truncate || found.base.is_deleted || (may_be_new && is_new);
        let checked = || check(session, name, &known, found).err();
        let lead = || Ok::<_, SheafError>(encode(&(!begins_anew).then(checked).flatten()));
        let told = comm.lead_with_bytes(lead).expect("rank zero gives no error");
        let Some(refusal) = decode(&told).expect("rank zero encoded it") else {
            if is_there && !begins_anew {
                note(comm, name, Some(&known), Some(found));
            }
            return None;
        };
        let known_size = known.version.filter(|_| comm.rank == 0).map_or(0, |version| version.size);
        let [since, size] = comm.max_each([known.noted_at, known_size.max(found.size)]);
        Some(Self { since, found, refusal, size, read: Edits::default() })
    }

    /// Fails a close with these `edits`, unless they leave the same file on top of either version.
    pub fn check_close(&self, name: &FileName, edits: &Edits) -> Result<()> {
        // Another handle may have saved or read all of the file since.
        let is_over = KNOWN.lock().get(name).is_some_and(|known| known.noted_at > self.since);
        if is_over || edits.replace_all_before(self.size) {
            Ok(())
        } else {
            Err(self.refusal.clone())
        }
    }

    pub fn note_read(&mut self, access: &dyn Access) {
        access.add_to(&mut self.read.written);
    }

    /// Collective. Follows a read-only open. A job that has read all of the file has gone back with it.
    pub fn end_if_all_read(self, comm: Comm, name: &FileName) {
        let has_read_all = self.read.of_all(comm).replace_all_before(self.found.size);
        if comm.any(comm.rank == 0 && has_read_all) {
            note(comm, name, None, Some(self.found));
        }
    }
}

/// Fails unless the version that has been `found` is known to descend from what is `known`.
fn check(session: &Session, name: &FileName, known: &Known, found: Version) -> Result<()> {
    let Some(last) = known.version.filter(|last| !found.plainly_follows(last)) else {
        return Ok(());
    };
    let record = session.wait(session.store().file(name))?;
    let tip = Tip { branch: last.base.branch, number: last.base.number };
    // If that is not the one that was found, either the open's own draft has committed it, or the close will fail.
    let newest = record.checkpoints.last().map(KeptCheckpoint::descendant);
    // Of a checkpoint that has lost its description, no byte can be read or inherited.
    let is_unreadable = last.base.attempt.is_none() || found.base.attempt.is_none();
    let is_descendant = found.base.number >= tip.number
        && (is_unreadable || newest.as_ref().is_some_and(|newest| newest.descends_from(tip)));
    if is_descendant || known.is_replaced_by_job(&record, found.lineage) {
        return Ok(());
    }
    let is_unsure = newest.is_some_and(|newest| newest.may_have_forgotten(tip));
    let has = if is_unsure { "may have" } else { "has" };
    Err(Status::Conflict.because(format!(
        "{name} {has} gone back: this job last saved or opened checkpoint {}, which {has} been removed \
         since. A close that writes only some bytes would mix two states, so nothing is saved. \
         Save all of the file, or restart the job",
        last.base.number
    )))
}
