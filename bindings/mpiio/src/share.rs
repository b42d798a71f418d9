//! One process's part in a draft, common to all its handles on that draft.
//!
//! What is pending is saved before anything else is read or written, so a process sees its own
//! writes in order. Once a write has been lost, the draft can no longer be committed.

use std::sync::Arc;

use sheaf::Memory;

use crate::ahead::{Ahead, BLOCK};
use crate::budget::{self, BUDGET};
use crate::error::{Error, Result};
use crate::file::Mode;
use crate::pending::Pending;
use crate::team::Team;
use crate::view::Access;

pub struct Share {
    pending: Pending,
    /// If the file is open for reading only.
    ahead: Option<Ahead>,
    /// How many bytes may be pending. If that is more than the budget, it is outside the budget.
    pub capacity: u64,
    /// How many bytes this process has written.
    pub declared: u64,
    /// Whether this process has changed the draft since it last synced.
    pub is_unsynced: bool,
    loss: Option<Error>,
}

impl Share {
    pub fn new(mode: Mode) -> Self {
        Self {
            pending: Pending::default(),
            ahead: (!mode.writes).then(Ahead::default),
            capacity: BUDGET,
            declared: 0,
            is_unsynced: mode.truncate,
            loss: None,
        }
    }

    /// Fails if any write has.
    pub fn check(&self) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)
    }

    /// The size of the file, as this process knows it.
    pub fn size(&self, team: &Team) -> Result<u64> {
        Ok(team.size()?.max(self.pending.end()))
    }

    /// Saves what is pending on all of the `team`.
    pub fn flush(&mut self, team: &mut Team) -> Result<()> {
        let pending = Arc::new(std::mem::take(&mut self.pending));
        let saved = team.write(pending.spans(), pending.clone());
        if self.ahead.is_none() {
            budget::release(team.draft);
        }
        self.or_lose(saved)
    }

    /// Gives up all its memory. A failure to save is kept for the next call on the file.
    pub fn empty(&mut self, alone: &mut Team) {
        self.ahead = self.ahead.take().map(|_| Ahead::default());
        self.flush(alone).ok();
        budget::release(alone.draft);
    }

    pub fn resize(&mut self, team: &mut Team, resize: impl Fn(u64) -> u64) -> Result<()> {
        self.is_unsynced = true;
        self.flush(team)?;
        self.or_lose(team.resize(resize))
    }

    pub fn read(
        &mut self,
        team: &mut Team,
        access: &Access,
        memory: Arc<dyn Memory>,
    ) -> Result<u64> {
        let is_small = team.comm.size == 1 && access.length < BLOCK;
        let whole = access.spans().next().filter(|(piece, _)| piece.length == access.length);
        if let Some((ahead, span)) = self.ahead.as_mut().zip(whole).filter(|_| is_small) {
            return ahead.read(team, span, memory);
        }
        self.flush(team)?;
        team.read(access.spans(), memory)
    }

    pub fn write(
        &mut self,
        team: &mut Team,
        access: &Access,
        memory: Arc<dyn Memory>,
    ) -> Result<u64> {
        self.declared += access.length;
        self.is_unsynced |= access.length > 0;
        if team.comm.size == 1 && access.length <= self.capacity && self.make_room(team, access)? {
            self.keep(team, access, &*memory)?;
        } else {
            self.flush(team)?;
            self.or_lose(team.write(access.spans(), memory))?;
        }
        Ok(access.length)
    }

    /// Whether the budget has room for a write, if need be after saving what is pending.
    fn make_room(&mut self, alone: &mut Team, access: &Access) -> Result<bool> {
        if self.reserve(alone, access) {
            return Ok(true);
        }
        self.flush(alone)?;
        Ok(self.reserve(alone, access))
    }

    fn reserve(&self, alone: &Team, access: &Access) -> bool {
        self.capacity > BUDGET
            || budget::reserve(alone.draft, self.pending.footprint() + access.length)
    }

    fn keep(&mut self, team: &mut Team, access: &Access, memory: &dyn Memory) -> Result<()> {
        for (piece, address) in access.spans() {
            if !self.pending.has_room(piece.length, self.capacity) {
                self.flush(team)?;
                self.reserve(team, access);
            }
            memory.read(address, self.pending.add(piece));
        }
        Ok(())
    }

    /// If `result` is an error, the draft can no longer be committed.
    pub fn or_lose(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.loss.get_or_insert_with(|| error.clone()))
    }
}
