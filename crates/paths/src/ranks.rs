//! The processes that make a call together.

use crate::error::{Error, ErrorKind, Result};

/// The ranks of a communicator. Rank zero *leads*: it alone changes directories.
pub trait Ranks {
    /// This process's rank.
    fn rank(&self) -> u32;

    /// How many ranks there are.
    fn count(&self) -> u32;

    /// Collective. Replaces each value with the largest that any rank has in its place.
    fn max_each(&self, values: &mut [u64]);
}

/// One process, in a call that is not collective.
pub(crate) struct Alone;

impl Ranks for Alone {
    fn rank(&self) -> u32 {
        0
    }

    fn count(&self) -> u32 {
        1
    }

    fn max_each(&self, _: &mut [u64]) {}
}

impl dyn Ranks + '_ {
    pub(crate) fn is_leader(&self) -> bool {
        self.rank() == 0
    }

    pub(crate) fn max<const N: usize>(&self, mut values: [u64; N]) -> [u64; N] {
        self.max_each(&mut values);
        values
    }

    /// For each flag, whether any rank has it.
    pub(crate) fn any<const N: usize>(&self, flags: [bool; N]) -> [bool; N] {
        self.max(flags.map(u64::from)).map(|flag| flag > 0)
    }

    /// Fails on all ranks if `result` is an error on any. The lowest of those keeps its message.
    pub(crate) fn agree<T>(&self, result: Result<T>) -> Result<T> {
        let claim = |error: &Error| u64::from(self.count() - self.rank()) << 8 | error.kind as u64;
        let mine = result.as_ref().err().map_or(0, claim);
        let [first] = self.max([mine]);
        if first == mine {
            return result;
        }
        Err(Error { kind: ErrorKind::ALL[usize::from(first as u8) - 1], message: None })
    }

    /// Gives all ranks the numbers that `work` gives the leader.
    pub(crate) fn lead<const N: usize>(
        &self,
        work: impl FnOnce() -> Result<[u64; N]>,
    ) -> Result<[u64; N]> {
        let mine = self.agree(if self.is_leader() { work() } else { Ok([0; N]) })?;
        Ok(if N == 0 { mine } else { self.max(mine) })
    }
}
