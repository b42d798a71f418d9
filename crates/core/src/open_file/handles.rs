//! Which close commits, when a process has several handles on one open.
//!
//! A *whole* handle has all the ranks of the open. Any other handle has one rank, as PnetCDF's
//! second handle does. Invariants:
//!
//! - A close commits if its handle has changed the file since the last commit that covered it.
//! - A close that *hands over* commits nothing. The handle that [takes over](Handles::take_over) does
//!   so instead, or else the next whole one to be closed.
//! - The last whole handle ends the open. Its close cannot hand over, and commits the changes of
//!   all handles, since nothing could publish them afterwards.
//! - The handles that are left then have one rank each, and go on in an open of that rank alone.

/// Tells a handle from the others that a process has on the same open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HandleId(u64);

struct Handle {
    id: HandleId,
    ranks: u32,
    changes: Changes,
}

/// What a handle has done to the file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Changes {
    /// Whether it has changed the file since the last commit that covered it.
    pub has_uncommitted: bool,
    /// Whether it has changed the file at all. If another handle's close has committed that, its own
    /// close commits nothing, but must fail if that checkpoint has been removed since.
    pub has_ever_changed: bool,
}

/// One process's handles on one open.
pub struct Handles {
    /// How many ranks the open has.
    ranks: u32,
    open: Vec<Handle>,
    next_id: u64,
    /// Whether a handle has been closed whose changes are not committed.
    is_commit_owed: bool,
}

/// What a rank knows when a handle is closed. The ranks of the handle combine their votes: a flag
/// is set if it is set on any. All then decide alike.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CloseVote {
    /// Whether another whole handle is left.
    pub keeps_open: bool,
    /// Whether there are changes that this close is responsible for.
    pub has_changes: bool,
    /// Whether the caller wants the commit now, and does not hand it over.
    pub wants_commit: bool,
}

impl CloseVote {
    /// Whether the close must commit, and must fail if it cannot.
    pub fn commits(self) -> bool {
        self.has_changes && (self.wants_commit || !self.keeps_open)
    }
}

impl Handles {
    /// For an open of that many `ranks`. Its first handle must be whole.
    pub fn new(ranks: u32) -> Self {
        Self { ranks, open: Vec::new(), next_id: 0, is_commit_owed: false }
    }

    /// Whether a handle of that many `ranks`, which all have this open, may share it.
    pub fn admits(&self, ranks: u32) -> bool {
        ranks == 1 || ranks == self.ranks
    }

    /// Adds a handle that is [admitted](Self::admits).
    pub fn add(&mut self, ranks: u32) -> HandleId {
        let id = HandleId(self.next_id);
        self.next_id += 1;
        self.open.push(Handle { id, ranks, changes: Changes::default() });
        id
    }

    /// Whether there is a handle besides `id`.
    pub fn has_others(&self, id: HandleId) -> bool {
        self.open.iter().any(|handle| handle.id != id)
    }

    /// Notes a write or a change of size, whether or not it succeeds.
    pub fn note_change(&mut self, id: HandleId) {
        self.take_over(id, Changes { has_uncommitted: true, has_ever_changed: true });
    }

    /// Whether any change is not committed.
    pub fn has_uncommitted(&self) -> bool {
        self.is_commit_owed || self.open.iter().any(|handle| handle.changes.has_uncommitted)
    }

    /// What the close of `id` answers for.
    pub fn changes(&self, id: HandleId) -> Changes {
        let handle = self.open.iter().find(|handle| handle.id == id);
        handle.map(|handle| handle.changes).unwrap_or_default()
    }

    /// Makes the close of `id` answer for the `changes` of a handle that has handed over.
    pub fn take_over(&mut self, id: HandleId, changes: Changes) {
        for handle in self.open.iter_mut().filter(|handle| handle.id == id) {
            handle.changes.has_uncommitted |= changes.has_uncommitted;
            handle.changes.has_ever_changed |= changes.has_ever_changed;
        }
    }

    /// Notes that the open has ended and its file is to be deleted, so no close answers for a change.
    pub fn note_discard(&mut self) {
        for handle in &mut self.open {
            handle.changes = Changes::default();
        }
    }

    /// This rank's vote on the close of `id`.
    pub fn vote(&self, id: HandleId, hands_over: bool) -> CloseVote {
        let keeps_open = self.open.iter().any(|other| other.id != id && other.ranks == self.ranks);
        let is_covered = |handle: &&Handle| handle.id == id || !keeps_open;
        let has_written = self.open.iter().filter(is_covered).any(|it| it.changes.has_uncommitted);
        let is_owed = self.is_commit_owed && self.is_whole(id);
        CloseVote { keeps_open, has_changes: has_written || is_owed, wants_commit: !hands_over }
    }

    /// Notes that the close of `id` has committed.
    pub fn note_commit(&mut self, id: HandleId) {
        // A rank that commits alone leaves the other handles' writes to their own closes. Only all
        // ranks together can publish all of those.
        let is_whole = self.is_whole(id);
        for handle in self.open.iter_mut().filter(|handle| is_whole || handle.id == id) {
            handle.changes.has_uncommitted = false;
        }
        self.is_commit_owed &= !is_whole;
    }

    /// Removes a handle, whatever the outcome of its close.
    pub fn remove(&mut self, id: HandleId) {
        for handle in self.open.extract_if(.., |handle| handle.id == id) {
            self.is_commit_owed |= handle.changes.has_uncommitted;
        }
        if !self.open.iter().any(|handle| handle.ranks == self.ranks) {
            // The close that ended the open has paid what was owed, or has reported its failure.
            self.is_commit_owed = false;
            self.ranks = 1;
        }
    }

    fn is_whole(&self, id: HandleId) -> bool {
        self.open.iter().any(|handle| handle.id == id && handle.ranks == self.ranks)
    }
}
