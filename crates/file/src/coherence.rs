//! Making each independent write visible to all the ranks of an open as soon as it returns.
//!
//! The bytes stay with their writer, as in any open, and [`Claims`] says where they are. This is one
//! rank's side: it asks before each access, and answers the recalls of other ranks on another thread.
//!
//! That thread needs the file's lock. So a rank never holds the lock while it waits for its turn, or
//! for a recall. It does hold it from a ruling that names no holder to the end of that access.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;
use sheaf::drafts::{ByteRange, decode, encode};
use sheaf_core::comm::Comm;
use sheaf_core::open_file::{ClaimRequest, Claims, EvenRuns, Release};

use crate::Result;
use crate::access::Access;
use crate::draft::OpenDraft;
use crate::early_reader::confirm_enrolment;
use crate::holdings::{Holdings, Need, Peers, Recall, Recalled};
use crate::messages::parse;
use crate::state::{FileState, SharedState};

/// The longest read for which holders send their buffered bytes. For a longer one they store them.
const MOST_LENT: u64 = 256 << 10;

impl FileState {
    /// The rank's holdings in the present round, if the open has claims.
    fn holdings(&mut self) -> Option<(&mut Holdings, &mut OpenDraft)> {
        let holdings = self.holdings.as_deref_mut()?;
        holdings.enter_round(self.draft.round);
        (!self.draft.has_ended()).then_some((holdings, &mut self.draft))
    }

    fn serve(&mut self, recall: &Recall) -> Result<Recalled> {
        if !self.draft.options.writes {
            self.is_following.store(true, Relaxed);
            return Ok(Recalled::default());
        }
        self.check()?;
        if recall.need == Need::Show {
            return self.widen_audience().map(|()| Recalled::default());
        }
        // All ranks have published since the recall was sent, so its sender will ask again.
        if self.holdings().is_none() || self.draft.round != recall.round {
            return Ok(Recalled::default());
        }
        let mut lent = Vec::new();
        self.move_writes_of(|state| {
            let (holdings, draft) = state.holdings().expect("the open has claims");
            holdings.hand_over(draft, recall).map(|bytes| lent = bytes)
        })?;
        let (holdings, draft) = self.holdings().expect("the open has claims");
        Ok(Recalled { lent, ..holdings.conclude(draft, recall)? })
    }
}

/// Rank zero's answer to [`Peers::ask`].
pub fn answer_claims(claims: &mut Claims, message: &[u8]) -> Option<Vec<u8>> {
    let (round, releases, request): (_, Vec<Release>, _) = decode(message).ok()?;
    Some(encode(&claims.answer(round, &releases, request)))
}

/// A rank's answer to [`Peers::recall`]. It may wait for the file's lock, and for the store.
pub fn answer_recall(state: &SharedState, message: &[u8]) -> Vec<u8> {
    encode(&parse(message).and_then(|recall: Recall| match recall.need {
        Need::Enrolment => {
            // The answer may wait for the store, so the lock is let go first.
            let reader = state.lock().early_reader.upgrade();
            confirm_enrolment(reader).map(|()| Recalled::default())
        }
        _ => state.lock().serve(&recall),
    }))
}

/// Locks `state` for an independent `access`, once that is sure to follow every write that has returned.
pub fn lock_for_access<'a>(
    state: &'a SharedState,
    access: &dyn Access,
    writes: bool,
) -> Result<MutexGuard<'a, FileState>> {
    lock_alone(state, || {
        let ends = access.range();
        let range =
            if access.ascends() { ByteRange::new(ends.start, ends.end) } else { access.hull() };
        let need = match writes {
            true if range.len() == access.length() => Need::Overwrite,
            true => Need::WriteAmong,
            false if range.len() <= MOST_LENT && !access.is_converted() => Need::Borrow,
            false => Need::ReadStored,
        };
        (range, need)
    })
}

/// As [`lock_for_access`], for a rank that sets the `size` by itself. That drops every byte from there on.
pub fn lock_for_resize(state: &SharedState, size: u64) -> Result<MutexGuard<'_, FileState>> {
    lock_alone(state, || (ByteRange::new(size, ByteRange::ALL.end), Need::WriteAmong))
}

/// The size of the file, with every write that this rank is due to see.
pub fn size(state: &SharedState) -> Result<u64> {
    let known = state.lock().draft.known_size();
    lock_alone(state, || (ByteRange::new(known, ByteRange::ALL.end), Need::Size))?.size()
}

/// Lets the job's other opens see every write that has returned on any rank of this one. It does not
/// count as the program's sync.
pub fn show_to_job(state: &SharedState) -> Result<()> {
    // What has lost a write will never be committed, and must not keep the job from reading the file.
    if state.lock().check().is_err() {
        return Ok(());
    }
    let mut locked = lock_alone(state, || (ByteRange::ALL, Need::ReadStored))?;
    locked.move_writes(|draft| draft.sync(Comm::ALONE))
}

fn lock_alone(
    state: &SharedState,
    describe: impl FnOnce() -> (ByteRange, Need),
) -> Result<MutexGuard<'_, FileState>> {
    let mut locked = state.lock();
    let Some(peers) = locked.holdings().map(|(holdings, _)| holdings.peers.clone()) else {
        return Ok(locked);
    };
    let (range, need) = describe();
    if range.is_empty() {
        return Ok(locked);
    }
    drop(locked);
    let mut peers = peers.lock();
    let granted = acquire(state, &mut **peers, range, need);
    // Holders may have dropped the bytes that this write was to replace.
    granted.inspect_err(|error| {
        _ = need.writes().then(|| state.lock().note_lost_write(Err(error.clone())))
    })
}

fn acquire<'a>(
    state: &'a SharedState,
    peers: &mut dyn Peers,
    range: ByteRange,
    need: Need,
) -> Result<MutexGuard<'a, FileState>> {
    loop {
        let mut locked = state.lock();
        let Some((holdings, _)) = locked.holdings() else { return Ok(locked) };
        if holdings.use_lease(range, need) {
            return Ok(locked);
        }
        if need.writes() && holdings.has_too_many_claims() {
            locked.move_writes(OpenDraft::store_own)?;
        }
        // A rank that has lost a write must not report that it has stored them all.
        locked.check()?;
        let (holdings, draft) = locked.holdings().expect("the open has claims");
        let ruling = holdings.ask(draft, peers, range, need, false)?;
        if !ruling.is_contested {
            holdings.note_access(range, need, ruling.lease);
            return Ok(locked);
        }
        drop(locked);

        peers.begin_turn(range, need.writes())?;
        let recalled = recall_all(state, peers, range, need);
        // The turn may end before the access: whoever comes next must ask this rank, and waits for its lock.
        let ended = peers.end_turn();
        if let Some(locked) = recalled? {
            return ended.map(|()| locked);
        }
    }
}

/// Recalls `range` from its holders, in this rank's turn. Gives nothing if another thread's collective
/// call has begun a new round meanwhile.
fn recall_all<'a>(
    state: &'a SharedState,
    peers: &mut dyn Peers,
    range: ByteRange,
    need: Need,
) -> Result<Option<MutexGuard<'a, FileState>>> {
    let mut locked = state.lock();
    let Some((holdings, draft)) = locked.holdings() else { return Ok(None) };
    let ruling = holdings.ask(draft, peers, range, need, true)?;
    let recall = holdings.recall(range, need);
    drop(locked);

    let mut answers = Vec::new();
    for holder in &ruling.holders {
        let recall = Recall { claimed: holder.claimed, ..recall };
        answers
            .push(parse::<Result<Recalled>>(&peers.recall(&holder.address, &encode(&recall))?)??);
    }
    let releases = Vec::from_iter(answers.iter().map(|it| it.release).filter(|it| !it.is_empty()));
    if !releases.is_empty() {
        peers.ask(&encode(&(recall.round, releases, None::<ClaimRequest>)))?;
    }

    let mut locked = state.lock();
    let current = locked.holdings().filter(|(_, draft)| draft.round == recall.round);
    let Some((holdings, draft)) = current else { return Ok(None) };
    holdings.note_access(range, need, EvenRuns::default());
    answers.iter().for_each(|answer| draft.catch_up_with(answer.revision, answer.size));
    draft.borrow(answers.iter().flat_map(|answer| &answer.lent))?;
    Ok(Some(locked))
}
