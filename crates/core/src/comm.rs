//! The ranks that make a call together, and how they agree.

use bytemuck::Pod;

use crate::{SheafError, Status};

/// The collective operations of several ranks. None returns an error: if the ranks cannot reach
/// each other, an implementation ends the job or unwinds.
pub trait Collectives: Sync {
    /// Replaces each of the `values` with the largest that any rank has at the same index.
    fn max_each(&self, comm: Comm, values: &mut [u64]);

    /// The sum of all ranks' values.
    fn sum(&self, comm: Comm, value: u64) -> u64;

    /// Gives all ranks the `bytes` of rank zero. All have the same number of bytes.
    fn broadcast(&self, comm: Comm, bytes: &mut [u8]);

    /// Fills `all` with every rank's bytes, in the order of the ranks. All have the same number.
    fn gather(&self, comm: Comm, mine: &[u8], all: &mut [u8]);

    /// As [`Self::gather`], if the ranks have these `lengths`. Unless the bytes go `to_all`, only
    /// rank zero has room for any.
    fn gather_uneven(&self, comm: Comm, mine: &[u8], lengths: &[u32], all: &mut [u8], to_all: bool);

    /// Whether ranks can send each other bulk data. If not, the next two are never called.
    fn can_swap(&self) -> bool {
        false
    }

    /// Sends `mine[r]` to each rank `r`, and sets `theirs[r]` to what that rank sent to this one.
    fn transpose(&self, _: Comm, _mine: &[u64], _theirs: &mut [u64]) {
        unreachable!("these ranks cannot swap")
    }

    /// Sends and receives at once. Only the ranks named take part, and nothing empty is sent.
    fn swap(&self, _: Comm, _to: u32, _sent: &[u8], _from: u32, _received: &mut [u8]) {
        unreachable!("these ranks cannot swap")
    }
}

/// An error on which ranks can [agree](Comm::agree).
pub trait Failure {
    /// The kind of error, without its message.
    fn code(&self) -> u8;

    /// An error of that kind, which another rank explains.
    fn from_code(code: u8) -> Self;
}

/// An error that another rank explains has an empty message.
impl Failure for SheafError {
    fn code(&self) -> u8 {
        self.status as u8
    }

    fn from_code(code: u8) -> Self {
        let status = match code {
            1 => Status::Invalid,
            2 => Status::NotCommitted,
            3 => Status::Expired,
            4 => Status::PeerLost,
            6 => Status::NoSpace,
            7 => Status::Corrupt,
            8 => Status::Conflict,
            9 => Status::Denied,
            10 => Status::NoMemory,
            _ => Status::Unavailable,
        };
        status.because("")
    }
}

/// A communicator: some ranks, as one of them sees them. Every method is collective.
#[derive(Clone, Copy)]
pub struct Comm {
    /// Tells these ranks from all others that the process has now.
    pub id: u64,
    /// This process's number among them.
    pub rank: u32,
    /// How many they are.
    pub size: u32,
    /// One rank needs none in order to agree with itself.
    collectives: Option<&'static dyn Collectives>,
}

impl Comm {
    /// This process by itself.
    pub const ALONE: Self = Self { id: u64::MAX, rank: 0, size: 1, collectives: None };

    /// Ranks that agree through `collectives`.
    pub fn new(collectives: &'static dyn Collectives, id: u64, rank: u32, size: u32) -> Self {
        if size == 1 {
            Self::ALONE
        } else {
            Self { id, rank, size, collectives: Some(collectives) }
        }
    }

    /// The largest of all ranks' values.
    pub fn max(self, value: u64) -> u64 {
        self.max_each([value])[0]
    }

    /// Whether something `holds` on any rank.
    pub fn any(self, holds: bool) -> bool {
        self.max(holds.into()) > 0
    }

    /// As [`Self::any`], for each of several.
    pub fn any_each<const N: usize>(self, holds: [bool; N]) -> [bool; N] {
        self.max_each(holds.map(u64::from)).map(|flag| flag > 0)
    }

    /// Returns once all ranks have come here.
    pub fn barrier(self) {
        self.max(0);
    }

    /// The largest of all ranks' values, for each of several.
    pub fn max_each<const N: usize>(self, mut values: [u64; N]) -> [u64; N] {
        self.max_in_place(&mut values);
        values
    }

    /// As [`Self::max_each`], for any number of values.
    pub fn max_in_place(self, values: &mut [u64]) {
        self.collectives.inspect(|it| it.max_each(self, values));
    }

    /// The sum of all ranks' values.
    pub fn sum(self, value: u64) -> u64 {
        self.collectives.map_or(value, |it| it.sum(self, value))
    }

    /// Whether all ranks have the same `value`.
    pub fn all_have(self, value: u64) -> bool {
        // The complement of the largest complement is the least value.
        let [most, not_least] = self.max_each([value, !value]);
        most == !not_least
    }

    /// Gives all ranks the value of rank zero.
    pub fn broadcast<T: Pod>(self, mut value: T) -> T {
        self.collectives.inspect(|it| it.broadcast(self, bytemuck::bytes_of_mut(&mut value)));
        value
    }

    /// Every rank's value, in the order of the ranks.
    pub fn gather<T: Pod>(self, mine: T) -> Vec<T> {
        let mut all = vec![mine; self.size as usize];
        if let Some(collectives) = self.collectives {
            collectives.gather(self, bytemuck::bytes_of(&mine), bytemuck::cast_slice_mut(&mut all));
        }
        all
    }

    /// Every rank's bytes, in the order of the ranks. Unless they go `to_all`, only rank zero gets
    /// any.
    pub fn gather_bytes(self, mine: &[u8], to_all: bool) -> Vec<Vec<u8>> {
        let Some(collectives) = self.collectives else { return vec![mine.to_vec()] };
        let lengths = self.gather(mine.len() as u32);
        let received = if to_all || self.rank == 0 { &lengths[..] } else { &[] };
        let mut all = vec![0; received.iter().map(|length| *length as usize).sum()];
        collectives.gather_uneven(self, mine, &lengths, &mut all, to_all);
        let mut rest = &all[..];
        let next = |length: &u32| Some(rest.split_off(..*length as usize)?.to_vec());
        received.iter().filter_map(next).collect()
    }

    /// Makes all ranks fail if `result` is an error on any. All get the kind of error of the lowest
    /// rank that failed, and only that rank keeps the message, so that it is printed once.
    pub fn agree<T, E: Failure>(self, result: Result<T, E>) -> Result<T, E> {
        let first = self.max(self.claim(&result));
        self.settle(result, first)
    }

    /// This rank's part in [agreeing](Self::agree) on `result`. It is not collective.
    pub fn claim<T, E: Failure>(self, result: &Result<T, E>) -> u64 {
        let claim = |error: &E| u64::from(self.size - self.rank) << 8 | u64::from(error.code());
        result.as_ref().err().map_or(0, claim)
    }

    /// What becomes of `result`, given the `largest` of all ranks' claims. It is not collective.
    pub fn settle<T, E: Failure>(self, result: Result<T, E>, largest: u64) -> Result<T, E> {
        if largest == self.claim(&result) { result } else { Err(E::from_code(largest as u8)) }
    }

    /// Gives all ranks the result of `work`, which only rank zero does.
    pub fn lead<T: Pod, E: Failure>(self, work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let value = self.agree(if self.rank == 0 { work() } else { Ok(T::zeroed()) })?;
        Ok(self.broadcast(value))
    }

    /// As [`Self::lead`], for any number of bytes.
    pub fn lead_with_bytes(
        self,
        work: impl FnOnce() -> Result<Vec<u8>, SheafError>,
    ) -> Result<Vec<u8>, SheafError> {
        let mut bytes = Vec::new();
        let length = self.lead(|| work().map(|made| bytes = made).map(|()| bytes.len()))?;
        bytes.resize(length, 0);
        self.collectives.inspect(|it| it.broadcast(self, &mut bytes));
        Ok(bytes)
    }

    /// See [`Collectives::can_swap`].
    pub fn can_swap(self) -> bool {
        self.collectives.is_some_and(|it| it.can_swap())
    }

    /// See [`Collectives::transpose`].
    pub fn transpose(self, mine: &[u64]) -> Vec<u64> {
        let mut theirs = mine.to_vec();
        self.collectives.inspect(|it| it.transpose(self, mine, &mut theirs));
        theirs
    }

    /// See [`Collectives::swap`].
    pub fn swap(self, to: u32, sent: &[u8], from: u32, received: &mut [u8]) {
        self.collectives.inspect(|it| it.swap(self, to, sent, from, received));
    }
}
