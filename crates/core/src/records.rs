//! What the catalog holds, and the rules by which it changes.
//!
//! Each rule is a function of the records as they were read. It is applied by compare-and-swap,
//! and applied again whenever the result of that is unknown, so each must be safe to repeat.
//!
//! An attempt's outcome is written once: either the coordinator decides it, or someone declares
//! the run lost, and whichever comes second finds the first and changes nothing.

mod numbers;
mod pins;
mod set_aside;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::numbers::Numbers;
use crate::arrays::Contents;
use crate::codec::{at_most, checked};
use crate::descent::Descent;
use crate::draft::{DraftRecord, Lineage};
use crate::expiry::Pin;
use crate::folder::{FilePolicy, Format};
use crate::image::Root;
use crate::provisional::{Mark, Save};
use crate::{
    AttemptId, Call, Checkpoint, Epoch, FileName, Outcome, Report, RunId, ServerId, SheafError,
    Status,
};

/// The bytes that a save may bring a file's record to. The catalog takes twice as many, which
/// leaves room for what repairs add.
pub const MAX_RECORD: usize = 2 << 20;
/// More checkpoints than fit in that.
pub const MAX_KEPT: usize = 1 << 17;
/// Beyond this many series of expired numbers the oldest are joined, and then nothing says which of the
/// numbers between them were used.
pub const MAX_SERIES: usize = 1 << 14;

/// Where the ranks of a job find their coordinator while they join.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rendezvous {
    /// The run that is gathering. It may be long dead.
    pub run: RunId,
    /// Where its coordinator listens.
    pub address: String,
}

/// What has become of a run's calls.
///
/// One outcome is enough to keep: a call is decided only once every rank has entered it, and so
/// has returned from the call before.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunOutcomes {
    /// The last call that the coordinator decided.
    pub decided: Option<(Call, Outcome)>,
    /// Why no further call can succeed, if none can.
    pub lost: Option<String>,
}

impl RunOutcomes {
    /// What every rank must return from `call`, if that is settled.
    pub fn outcome(&self, call: Call) -> Option<Outcome> {
        match (&self.decided, &self.lost) {
            (Some((decided, outcome)), _) if *decided == call => Some(outcome.clone()),
            (_, Some(reason)) => Some(Err(Status::PeerLost.because(reason))),
            _ => None,
        }
    }

    /// Whether `call` has an outcome of its own, and not just that of a lost run.
    pub fn has_decided(&self, call: Call) -> bool {
        self.decided.as_ref().is_some_and(|(decided, _)| *decided == call)
    }

    /// Settles `call` with what `outcome` gives, unless it is settled already.
    pub fn decide(&mut self, call: Call, outcome: impl FnOnce() -> Outcome) -> Outcome {
        self.outcome(call).unwrap_or_else(|| self.decided.insert((call, outcome())).1.clone())
    }

    /// Fails every call that is not yet decided.
    pub fn give_up(&mut self, reason: &str) {
        self.lost.get_or_insert_with(|| reason.to_owned());
    }
}

/// One run of a job, from its joining until it leaves or is lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The job's name.
    pub job: String,
    /// The outcomes that a rank could still ask for.
    pub outcomes: RunOutcomes,
    /// Whether its coordinator, or a rank or a leader that had yet to answer the roll call, has found it lost
    /// with no commit in doubt. Then `outcomes` is right even if the catalog has lost changes.
    pub ended_by_coordinator: bool,
    /// The index in the catalog's log that must be durable before a rank is given the decided
    /// outcome. It is zero if the outcome may be given without copies.
    pub decided_at: u64,
    /// The latest call whose lease lapsed without losing the run. See [`Self::note_lapse`].
    pub lapsed_in: Option<Call>,
    /// The ends of the [polls](crate::tree::Poll) in which a rank has got no result.
    pub polls: std::collections::BTreeMap<u64, crate::tree::PollEnd>,
}

impl Run {
    /// A run of `job` that has decided nothing yet.
    pub fn new(job: impl Into<String>) -> Self {
        let outcomes = RunOutcomes::default();
        Self {
            job: job.into(),
            outcomes,
            ended_by_coordinator: false,
            decided_at: 0,
            lapsed_in: None,
            polls: Default::default(),
        }
    }

    /// Notes that the lease of its `open` attempt has lapsed in this `incarnation` of the catalog.
    ///
    /// A lease from an earlier one proves no death. The catalog may have lost the end of that call,
    /// and nobody renews the lease of a call that is over. So only that call is lost.
    pub fn note_lapse(&mut self, open: &OpenAttempt, incarnation: u64) {
        match open.renewed_in == incarnation {
            true => self.outcomes.give_up(&format!(
                "the coordinator of attempt {} was silent for {:?}",
                open.id, open.lease
            )),
            false => self.lapsed_in = Some(open.id.call),
        }
    }

    /// Why attempt `id`, which was opened and has no outcome, is no longer on record.
    pub fn why_interrupted(&self, id: AttemptId) -> SheafError {
        match self.lapsed_in == Some(id.call) {
            true => Status::PeerLost
                .because(format!("the coordinator of attempt {id} was silent for its whole lease")),
            false => Status::Unavailable.because(format!(
                "the catalog was restored or recovered during attempt {id}; make the call again"
            )),
        }
    }
}

/// An attempt in progress. While this record exists, nothing that it holds or writes is reclaimed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenAttempt {
    /// Its name.
    pub id: AttemptId,
    /// What it is for.
    pub purpose: Purpose,
    /// The file that it works on.
    pub file: FileName,
    /// The checkpoints that it reads, inherits from or repairs, as they were when it began.
    #[serde(deserialize_with = "at_most::<MAX_KEPT, _, _>")]
    pub holds: Vec<KeptCheckpoint>,
    /// The epochs whose writes servers must refuse.
    pub fenced: BTreeSet<Epoch>,
    /// If the record stays unchanged for this long, the attempt [lapses](Run::note_lapse).
    pub lease: Duration,
    /// Raised by each renewal of the lease.
    pub renewals: u64,
    /// The incarnation of the catalog in which it was opened, or last renewed by its opener.
    pub renewed_in: u64,
    /// The cluster's [losses](crate::catalog_log::Policy::losses) when it was opened.
    pub losses_before: u64,
}

/// Which server does the cluster's maintenance. This is only a hint: two at once do no harm.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceOwner {
    /// The server.
    pub server: ServerId,
    /// Raised by the server to show that it is alive.
    pub renewals: u64,
}

/// What an attempt is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To save this checkpoint.
    Save(Checkpoint),
    /// To read this checkpoint, or the newest.
    Load(Option<Checkpoint>),
    /// To check, or to give full redundancy back to, every kept checkpoint.
    Repair,
    /// To keep a draft, and in the end to commit it as the next checkpoint.
    Draft,
}

impl Purpose {
    /// Whether an attempt on `file` only revises a draft. That commits no checkpoint, and the close reads all of it.
    pub fn only_revises(self, file: &FileName) -> bool {
        matches!(self, Self::Save(_)) && file.draft_owner().is_some()
    }

    /// Why checkpoint `number` of `file` cannot be saved.
    pub fn not_above_the_newest(
        file: &FileName,
        number: Checkpoint,
        newest: Checkpoint,
    ) -> SheafError {
        Status::Conflict.because(format!(
            "checkpoint {number} of {file} is not above the newest, which is {newest}. To go back, \
             see `sheaf rm --after`"
        ))
    }
}

/// A committed checkpoint that is still kept.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCheckpoint {
    /// Its number.
    pub number: Checkpoint,
    /// The attempt that saved it. Unlike the number, this never recurs.
    pub attempt: AttemptId,
    /// The size of the file.
    pub size: u64,
    /// How many bytes its ranks declared.
    pub declared: u64,
    /// When it was committed, in seconds since 1970. No decision rests on it.
    pub time: u64,
    /// Where the time of its save went. No decision rests on it.
    pub report: Box<Report>,
    /// Its manifest and its list of arrays. Repair replaces this with one that describes the same.
    pub root: Root,
    /// Its arrays, if an earlier version saved it.
    pub arrays: RecordedArrays,
    /// How many of the numbers just below its own were earlier closes of the same draft. It takes
    /// their place, so that all the closes of a draft count once for `keep`.
    pub replaces: u64,
    /// Absent unless a job's draft has committed it.
    pub lineage: Option<Lineage>,
    /// How far that job had got with its save. Absent unless the close was one of MPI-IO's.
    pub save: Option<Box<Save>>,
    /// In a folder it lies beside the description, and is read only where it counts.
    pub mark: Option<Box<Mark>>,
    /// Why it does not expire, if it does not.
    pub pin: Option<Pin>,
    /// Absent if an earlier version has saved it, and in a draft. On servers only the newest has all of it.
    pub descent: Option<Box<Descent>>,
}

/// A list of arrays in a checkpoint's record, where earlier versions kept it. It is empty if the list is at
/// the [root](Root::list). `SegmentReader::arrays` finds either.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedArrays(pub Contents);

impl KeptCheckpoint {
    /// Whether it has a list of arrays or attributes, in either place.
    pub fn has_list(&self) -> bool {
        self.root.list.is_some() || self.arrays != RecordedArrays::default()
    }

    /// The lowest number that it [replaces](Self::replaces), or else its own.
    pub fn first_number(&self) -> Checkpoint {
        Checkpoint(self.number.0.saturating_sub(self.replaces))
    }
}

/// The number that follows the `newest` of `file`, for a save that gives none itself.
pub fn next_number(newest: Checkpoint, file: &FileName) -> Result<Checkpoint, SheafError> {
    newest.0.checked_add(1).map(Checkpoint).ok_or_else(|| {
        Status::Conflict.because(format!("{file} has used the highest checkpoint number"))
    })
}

/// A checkpoint's number, and the attempt that saved it unless damage hides that.
pub type Identity = (Checkpoint, Option<AttemptId>);

/// Whether what is there `now` may be the checkpoint that was `seen`, and has been damaged since.
fn may_be(now: Identity, seen: Identity) -> bool {
    now == seen || now == (seen.0, None)
}

/// Why a removal from `file` has stopped. An earlier try may have done some of its work.
pub fn changed_during_removal(file: &FileName) -> SheafError {
    Status::Conflict.because(format!(
        "another job changed {file} while this command ran, and what it saved is left alone. \
         See `sheaf ls`, stop that job, and try again"
    ))
}

/// A file's checkpoints. The default is a file that does not exist.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct File {
    /// The checkpoints that are kept, oldest first.
    #[serde(deserialize_with = "at_most::<MAX_KEPT, _, _>")]
    pub checkpoints: Vec<KeptCheckpoint>,
    /// The numbers that were committed and have since been reclaimed, oldest first. Some of them may still
    /// be kept, as a pinned one is. That is harmless, since those are looked up first.
    #[serde(deserialize_with = "at_most::<MAX_SERIES, _, _>")]
    pub expired: Vec<ExpiredSeries>,
    /// How it is stored. On servers a file has none unless `SHEAF_KEEP` has given it its own number.
    pub policy: Option<FilePolicy>,
    /// On servers, the highest `SHEAF_KEEP` that it was saved with while the cluster's number was no lower.
    pub least_keep: u32,
    /// On servers, whether it only holds what a job has [set aside](Self::set_aside) from another file.
    pub is_set_aside: bool,
    /// Who uses it, if it is a draft.
    pub draft: Option<DraftRecord>,
    /// In a folder, the checkpoints whose descriptions cannot be read, oldest first. Not stored.
    #[serde(deserialize_with = "at_most::<MAX_KEPT, _, _>")]
    pub damaged: Vec<(Checkpoint, SheafError)>,
}

checked! {
    /// Its kept numbers rise, and so do those that have expired, which are all below the newest.
    file: File => {
        let expired = file.expired.iter().map(|series| (series.first, series.last));
        let spans = expired.chain(file.checkpoints.last().map(|it| (it.number.0, it.number.0)));
        spans.clone().all(|(first, last)| first <= last)
            && spans.is_sorted_by(|a, b| a.1 < b.0)
            && file.checkpoints.is_sorted_by(|a, b| a.number < b.number)
    }
}

/// Evenly spaced numbers, which is how models number their checkpoints.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredSeries {
    /// The lowest.
    pub first: u64,
    /// The highest.
    pub last: u64,
    /// The distance between two.
    pub step: u64,
}

impl ExpiredSeries {
    pub(crate) fn contains(&self, number: u64) -> bool {
        (self.first..=self.last).contains(&number)
            && (number - self.first).is_multiple_of(self.step)
    }
}

impl File {
    /// Its format, if it is in a folder.
    pub fn format(&self) -> Format {
        self.policy.map(|policy| policy.format).unwrap_or_default()
    }

    /// The checkpoints that an attempt must hold, or why it cannot begin.
    pub fn begin(
        &self,
        name: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let damaged = |number| self.damaged.iter().find(|(damaged, _)| *damaged == number);
        let newest = match purpose {
            Purpose::Load(Some(number)) => match damaged(number) {
                Some((_, damage)) => return Err(damage.clone()),
                None => self.checkpoints.last(),
            },
            _ => self.newest()?,
        };
        match (purpose, newest) {
            (_, None) if name.draft_owner().is_some() => Err(Status::PeerLost
                .because("the draft is gone: it was closed, or its owner was silent for too long")),
            (Purpose::Save(number), Some(newest)) if number <= newest.number => {
                Err(Purpose::not_above_the_newest(name, number, newest.number))
            }
            (Purpose::Save(_) | Purpose::Draft, newest) => {
                Ok(newest.cloned().into_iter().collect())
            }
            (_, None) => Err(Status::NotCommitted.because(format!("{name} has no checkpoint"))),
            (Purpose::Load(None), Some(newest)) => Ok(vec![newest.clone()]),
            (Purpose::Load(Some(number)), _) => Ok(vec![self.find(name, number)?.clone()]),
            (Purpose::Repair, _) => Ok(self.checkpoints.clone()),
        }
    }

    fn find(&self, name: &FileName, number: Checkpoint) -> Result<&KeptCheckpoint, SheafError> {
        let found = self.checkpoints.iter().find(|checkpoint| checkpoint.number == number);
        found.ok_or_else(|| self.error_for_absent(name, number))
    }

    fn may_have_expired(&self, number: Checkpoint) -> bool {
        let replaces = |kept: &KeptCheckpoint| (kept.first_number()..kept.number).contains(&number);
        self.expired.iter().any(|series| series.contains(number.0))
            || self.checkpoints.iter().any(replaces)
    }

    /// Why checkpoint `number`, which is not kept, cannot be read.
    pub(crate) fn error_for_absent(&self, name: &FileName, number: Checkpoint) -> SheafError {
        let is_joined = |oldest: &ExpiredSeries| {
            self.expired.len() == MAX_SERIES
                && oldest.step == 1
                && (oldest.first + 1..oldest.last).contains(&number.0)
        };
        let (status, what_happened) = match self.may_have_expired(number) {
            // Either of the other statuses could be false.
            true if self.expired.first().is_some_and(is_joined) => (
                Status::Invalid,
                "is older than the file's history: it is gone, if it ever existed",
            ),
            true => (Status::Expired, "has been reclaimed"),
            false => (Status::NotCommitted, "was never committed"),
        };
        status.because(format!("checkpoint {number} of {name} {what_happened}"))
    }

    /// The highest number that it has, damaged or not, or zero.
    pub fn highest_number(&self) -> Checkpoint {
        let kept = self.checkpoints.last().map(|newest| newest.number);
        kept.max(self.damaged.last().map(|(number, _)| *number)).unwrap_or_default()
    }

    /// Its newest checkpoint, if it has any.
    ///
    /// # Errors
    /// [`Status::Corrupt`] if that one is [damaged](Self::damaged).
    pub fn newest(&self) -> Result<Option<&KeptCheckpoint>, SheafError> {
        let newest = self.checkpoints.last();
        match self.damaged.last() {
            Some((number, damage)) if newest.is_none_or(|it| it.number < *number) => {
                Err(damage.clone())
            }
            _ => Ok(newest),
        }
    }

    /// Heeds the `SHEAF_KEEP` that a save to servers has `asked` for, and gives the number to keep. That
    /// sets a new file's. It cannot lower an existing one's, or a mistyped setting would drop checkpoints.
    pub fn settle_keep(&mut self, asked: Option<NonZero<u32>>, of_cluster: u32) -> u32 {
        let present =
            self.policy.map_or(of_cluster.max(self.least_keep), |policy| policy.keep.get());
        let is_heeded = |asked: &NonZero<u32>| {
            self.draft.is_none() && (self.checkpoints.is_empty() || asked.get() > present)
        };
        let Some(keep) = asked.filter(is_heeded) else {
            if self.policy.is_none() && self.draft.is_none() {
                // The cluster's number may be lowered later.
                self.least_keep = self.least_keep.max(asked.map_or(0, NonZero::get));
            }
            return present;
        };
        self.set_keep(keep);
        keep.get()
    }

    /// Has a file on servers keep so many checkpoints, from its next save on.
    pub fn set_keep(&mut self, keep: NonZero<u32>) {
        self.policy = Some(FilePolicy { format: Format::Segments, keep });
    }

    /// Fails unless the newest checkpoint is still the `base` of a save of this `number`.
    pub fn check_base(
        &self,
        name: &FileName,
        base: Option<AttemptId>,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        if self.checkpoints.last().map(|newest| newest.attempt) == base {
            return Ok(());
        }
        Err(Status::Conflict.because(format!(
            "another job committed to {name}, or `sheaf rm` changed it, while checkpoint {number} \
             was written"
        )))
    }

    /// Adds `new` if the newest checkpoint is still `base`, and keeps the last `keep`. After an
    /// error the record must be discarded. `stored_size` measures it as the catalog stores it.
    pub fn commit(
        &mut self,
        name: &FileName,
        base: Option<AttemptId>,
        mut new: KeptCheckpoint,
        keep: u32,
        stored_size: fn(&Self) -> usize,
    ) -> Result<(), SheafError> {
        self.check_base(name, base, new.number)?;
        if name.draft_owner().is_some() {
            // A revision may be a copy of a pinned checkpoint's record.
            self.checkpoints.iter_mut().chain([&mut new]).for_each(|revision| revision.pin = None);
        }
        self.is_set_aside = false;
        self.expire_under(&new, keep);
        if let Some(old) = self.checkpoints.last_mut()
            && let Some(mark) = old.mark_after_deletion()
        {
            old.mark = Some(mark.into());
        }
        self.checkpoints.last_mut().map(KeptCheckpoint::leave_past_to_successor);
        self.checkpoints.push(new);
        if self.checkpoints.len() > MAX_KEPT || stored_size(self) > MAX_RECORD {
            return Err(Status::NoSpace.because(format!(
                "the catalog has no room for {} checkpoints of {name}: keep fewer, with `sheaf keep N {name}`{}",
                self.checkpoints.len(),
                self.remark_on_pins(name),
            )));
        }
        Ok(())
    }

    /// Removes the whole file, or the checkpoints `after` one, which then count as never committed.
    /// `seen` is this record as it was when the command began.
    ///
    /// # Errors
    /// As for [`Self::is_removal_due`].
    pub fn remove(
        &mut self,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: &Self,
    ) -> Result<(), SheafError> {
        if self.is_removal_due(name, after, seen)? {
            match after {
                Some(number) => self.go_back_to(number),
                None => *self = Self::default(),
            }
        }
        Ok(())
    }

    /// Whether a command may now remove all the checkpoints, or all `after` one. It removes only
    /// what it had `seen` when it began, however late it acts and however often it tries.
    ///
    /// The answer is no if those have been removed already, and others saved since.
    ///
    /// # Errors
    /// If checkpoint `after` was not kept then. [`Status::Conflict`] if it is not any more, or if a
    /// later save may have been built on what is to be removed, or if that is pinned by hand.
    pub fn is_removal_due(
        &self,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: &Self,
    ) -> Result<bool, SheafError> {
        let is_due = self.ends_as_seen(name, after, seen)?;
        if let Some(number) = after.filter(|_| is_due) {
            self.check_no_pin_after(name, number)?;
        }
        // A deleted file yields its room only while it has no pin.
        if is_due && after.is_none() && self.is_pinned_since(seen) {
            return Err(changed_during_removal(name));
        }
        Ok(is_due)
    }

    /// As [`Self::is_removal_due`], for a change that no pin stops.
    pub fn ends_as_seen(
        &self,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: &Self,
    ) -> Result<bool, SheafError> {
        if let Some(number) = after {
            let target = seen.begin(name, Purpose::Load(Some(number)))?.remove(0);
            if !self.identities().any(|it| may_be(it, (number, Some(target.attempt)))) {
                return Err(changed_during_removal(name));
            }
        }
        // All the others were committed before the newest.
        let Some(newest) = self.identities().max() else { return Ok(true) };
        if seen.identities().any(|it| may_be(newest, it)) {
            return Ok(true);
        }
        let mut doomed = seen.identities().filter(|(number, _)| Some(*number) > after);
        if doomed.any(|it| self.may_descend_from(name, it)) {
            return Err(changed_during_removal(name));
        }
        Ok(false)
    }

    /// Its checkpoints, and then those that are damaged.
    pub fn identities(&self) -> impl Iterator<Item = Identity> {
        let whole = self.checkpoints.iter().map(|kept| (kept.number, Some(kept.attempt)));
        whole.chain(self.damaged.iter().map(|(number, _)| (*number, None)))
    }

    /// Whether the checkpoint of this identity may be among those that are kept or have expired.
    pub fn may_descend_from(&self, name: &FileName, (number, saved_by): Identity) -> bool {
        match self.identities().find(|(kept, _)| *kept == number) {
            Some((_, kept)) => kept.zip(saved_by).is_none_or(|(kept, saved_by)| kept == saved_by),
            None => self.error_for_absent(name, number).status != Status::NotCommitted,
        }
    }

    /// While `old` is kept, it tells of these itself.
    fn expire_replaced_by(&mut self, old: &KeptCheckpoint) {
        let unused = self.expired.last().map_or(1, |series| series.last + 1);
        let first = old.first_number().0.max(unused);
        if first < old.number.0 {
            self.expired.push(ExpiredSeries { first, last: old.number.0 - 1, step: 1 });
        }
    }

    pub(crate) fn expire(&mut self, number: u64) {
        numbers::push(&mut self.expired, number);
        if self.expired.len() > MAX_SERIES {
            let first = self.expired.remove(0).first;
            self.expired[0] = ExpiredSeries { first, step: 1, ..self.expired[0] };
        }
    }

    /// Points a checkpoint at its repaired manifest, if it is still kept and still has the old one.
    pub fn repair(&mut self, before: &KeptCheckpoint, root: &Root) {
        let is_unchanged = |it: &&mut KeptCheckpoint| {
            (it.number, it.attempt) == (before.number, before.attempt) && it.root == before.root
        };
        if let Some(checkpoint) = self.checkpoints.iter_mut().find(is_unchanged) {
            checkpoint.root = root.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A stand-in. The tests of `sheaf-format` use the real measure.
    fn stored_size(file: &File) -> usize {
        100 * file.checkpoints.len()
    }

    /// Each takes three bytes on the wire, and over ten times that in memory.
    #[test]
    fn a_flood_of_damaged_checkpoints_is_not_decoded() {
        let decodes = |count| {
            let damaged = vec![(Checkpoint(1), Status::Corrupt.because("")); count];
            let bytes = crate::codec::encode(&File { damaged, ..File::default() });
            crate::codec::decode::<File>(&bytes).is_ok()
        };
        assert!(decodes(MAX_KEPT));
        assert!(!decodes(MAX_KEPT + 1));
    }

    fn checkpoint(number: u64) -> KeptCheckpoint {
        crate::testing::checkpoint(number, &[])
    }

    #[test]
    fn whichever_comes_first_is_the_outcome() {
        let success = || Ok(Report::default());
        let mut committed_first = RunOutcomes::default();
        assert!(committed_first.decide(Call(1), success).is_ok());
        committed_first.give_up("rank 3 died");
        assert_eq!(committed_first.outcome(Call(1)), Some(success()));
        assert_eq!(committed_first.decide(Call(2), success).unwrap_err().status, Status::PeerLost);

        let mut lost_first = RunOutcomes::default();
        lost_first.give_up("rank 3 died");
        assert!(lost_first.decide(Call(1), || panic!("must not commit")).is_err());
    }

    #[test]
    fn a_lease_from_an_earlier_incarnation_loses_only_its_own_call() {
        let open = crate::testing::open_attempt(1, Purpose::Load(None), &[]);
        let next = AttemptId { call: Call(open.id.call.0 + 1), ..open.id };
        let mut run = Run::new("j");
        run.note_lapse(&open, open.renewed_in + 1);
        assert_eq!(run.outcomes.outcome(next.call), None);
        assert_eq!(run.why_interrupted(open.id).status, Status::PeerLost);
        assert_eq!(run.why_interrupted(next).status, Status::Unavailable);

        run.note_lapse(&open, open.renewed_in);
        assert!(run.outcomes.lost.is_some());
    }

    #[test]
    fn reclaimed_numbers_are_told_from_those_never_used() {
        let (name, mut file) = (FileName::new("f").unwrap(), File::default());
        let numbers = [10, 20, 30, 31, 33, 50, 51];
        for number in numbers {
            let base = file.checkpoints.last().map(|newest| newest.attempt);
            file.commit(&name, base, checkpoint(number), 2, stored_size).unwrap();
        }
        for number in 1..60 {
            let found = file.begin(&name, Purpose::Load(Some(Checkpoint(number))));
            let expected = match number {
                50 | 51 => None,
                _ if numbers.contains(&number) => Some(Status::Expired),
                _ => Some(Status::NotCommitted),
            };
            assert_eq!(found.err().map(|error| error.status), expected, "{number}");
        }
    }

    #[test]
    fn irregular_numbers_do_not_grow_a_record_without_end() {
        let mut file = File::default();
        (1..3 * MAX_SERIES as u64).for_each(|root| file.expire(root * root));
        assert_eq!(file.expired.len(), MAX_SERIES);
        let status = |number| file.find(&FileName::new("f").unwrap(), number).unwrap_err().status;
        let recent = (2 * MAX_SERIES as u64).pow(2);
        assert_eq!(
            [1, recent, recent + 1].map(Checkpoint).map(status),
            [Status::Expired, Status::Expired, Status::NotCommitted]
        );
        let message = |number| file.error_for_absent(&name(), Checkpoint(number)).message;
        assert!(message(2).contains("if it ever existed"));
        assert!(message(recent).contains("has been reclaimed"));
    }

    #[test]
    fn an_old_number_that_was_never_used_is_not_called_expired() {
        let mut file = File::default();
        (1..3 * MAX_SERIES as u64).for_each(|root| file.expire(root * root));
        for number in 1..1000_u64 {
            // Only the first number of the joined series is still known to have been used.
            let expected = if number == 1 { Status::Expired } else { Status::Invalid };
            assert_eq!(file.error_for_absent(&name(), Checkpoint(number)).status, expected);
        }
    }

    #[test]
    fn a_record_that_outgrows_the_catalog_is_refused_until_fewer_are_kept() {
        let (name, next) = (FileName::new("f").unwrap(), MAX_KEPT as u64);
        let full = File { checkpoints: (1..next).map(checkpoint).collect(), ..File::default() };
        let commit = |keep| {
            full.clone().commit(
                &name,
                Some(checkpoint(next - 1).attempt),
                checkpoint(next),
                keep,
                stored_size,
            )
        };
        assert_eq!(commit(u32::MAX).unwrap_err().status, Status::NoSpace);
        assert_eq!(commit(2), Ok(()));
    }

    fn name() -> FileName {
        FileName::new("f").unwrap()
    }

    /// Commits `new` on the newest checkpoint, and keeps three.
    fn save(file: &mut File, new: KeptCheckpoint) {
        let base = file.checkpoints.last().map(|newest| newest.attempt);
        file.commit(&name(), base, new, 3, stored_size).unwrap();
    }

    /// A file that keeps 20, 30 and 40, and has reclaimed 10.
    fn four_saves() -> File {
        let mut file = File::default();
        [10, 20, 30, 40].into_iter().for_each(|number| save(&mut file, checkpoint(number)));
        file
    }

    /// Another checkpoint with the same number.
    fn again(number: u64) -> KeptCheckpoint {
        KeptCheckpoint { attempt: checkpoint(1000 + number).attempt, ..checkpoint(number) }
    }

    #[test]
    fn what_going_back_removes_was_never_committed() {
        let mut file = four_saves();
        file.remove(&name(), Some(Checkpoint(20)), &four_saves()).unwrap();
        assert_eq!(file.checkpoints, [checkpoint(20)]);
        // They must not come to count as reclaimed when later numbers do.
        [50, 60, 70, 80].into_iter().for_each(|number| save(&mut file, checkpoint(number)));
        let status = |number| file.find(&name(), Checkpoint(number)).unwrap_err().status;
        assert_eq!([10, 20, 50].map(status), [Status::Expired; 3]);
        assert_eq!([30, 40].map(status), [Status::NotCommitted; 2]);
    }

    #[test]
    fn going_back_needs_the_very_checkpoint_that_was_seen() {
        let seen = four_saves();
        let refusal = |mut file: File, number| {
            let before = file.clone();
            let error = file.remove(&name(), Some(Checkpoint(number)), &seen).unwrap_err();
            assert_eq!(file, before);
            error.status
        };
        assert_eq!(refusal(four_saves(), 10), Status::Expired);
        assert_eq!(refusal(four_saves(), 25), Status::NotCommitted);
        let rewritten = File { checkpoints: vec![again(20), again(30)], ..File::default() };
        assert_eq!(refusal(rewritten, 20), Status::Conflict);
    }

    #[test]
    fn a_removal_is_refused_once_a_save_has_been_built_on_what_it_saw() {
        for after in [None, Some(Checkpoint(30))] {
            let mut file = four_saves();
            // In the end all that it saw has expired.
            for number in [50, 60, 70] {
                save(&mut file, checkpoint(number));
                let before = file.clone();
                let refusal = file.remove(&name(), after, &four_saves()).unwrap_err();
                assert_eq!(refusal.status, Status::Conflict);
                assert_eq!(file, before);
            }
        }
    }

    #[test]
    fn a_removal_that_is_tried_again_leaves_what_was_saved_afterwards() {
        let seen = four_saves();
        for after in [None, Some(Checkpoint(30))] {
            for new in [again(40), checkpoint(35), checkpoint(50)] {
                let mut file = four_saves();
                file.remove(&name(), after, &seen).unwrap();
                assert_eq!(file.highest_number(), after.unwrap_or_default());

                save(&mut file, new);
                let before = file.clone();
                file.remove(&name(), after, &seen).unwrap();
                assert_eq!(file, before);
            }
        }
    }

    /// A later close of the draft whose first close was checkpoint `first`.
    fn later_close(first: u64, number: u64) -> KeptCheckpoint {
        KeptCheckpoint { replaces: number - first, ..checkpoint(number) }
    }

    #[test]
    fn the_closes_of_one_draft_count_once() {
        let mut file = four_saves();
        (41..=44).for_each(|number| save(&mut file, later_close(41, number)));
        assert_eq!(file.checkpoints, [checkpoint(30), checkpoint(40), later_close(41, 44)]);
        let status =
            |file: &File, number| file.error_for_absent(&name(), Checkpoint(number)).status;
        assert_eq!(status(&file, 42), Status::Expired);

        [50, 60, 70].into_iter().for_each(|number| save(&mut file, checkpoint(number)));
        assert_eq!([40, 41, 42, 43, 44].map(|number| status(&file, number)), [Status::Expired; 5]);
        assert_eq!([39, 45].map(|number| status(&file, number)), [Status::NotCommitted; 2]);
    }

    #[test]
    fn going_back_does_not_pass_over_a_close_that_has_replaced_what_it_saw() {
        let mut file = four_saves();
        save(&mut file, later_close(40, 41));
        let refusal = file.remove(&name(), Some(Checkpoint(30)), &four_saves()).unwrap_err();
        assert_eq!(refusal.status, Status::Conflict);
    }

    #[test]
    fn a_number_that_is_used_again_is_neither_a_base_nor_repaired() {
        let mut file = four_saves();
        file.remove(&name(), Some(Checkpoint(30)), &four_saves()).unwrap();
        save(&mut file, again(40));
        file.repair(&checkpoint(40), &Root::default());
        assert_eq!(file.checkpoints.last(), Some(&again(40)));
        let base = Some(checkpoint(40).attempt);
        let refused = file.commit(&name(), base, checkpoint(50), 3, stored_size);
        assert_eq!(refused.unwrap_err().status, Status::Conflict);
    }

    #[test]
    fn of_two_saves_from_one_base_the_second_conflicts() {
        let (name, mut file) = (FileName::new("f").unwrap(), File::default());
        file.commit(&name, None, checkpoint(1), 2, stored_size).unwrap();
        assert_eq!(
            file.commit(&name, None, checkpoint(2), 2, stored_size).unwrap_err().status,
            Status::Conflict
        );
        assert_eq!(file.checkpoints, [checkpoint(1)]);
    }
}
