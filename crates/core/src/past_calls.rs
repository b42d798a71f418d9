//! The reports of recent calls, which outlive their checkpoints. They are only ever shown.
//!
//! All files of a store share a fixed number of lists, each of a fixed size. So a model that gives each
//! restart a new name takes no more room than one that does not.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::digest::Digest;
use crate::{Call, Checkpoint, FileName, Outcome};

const LISTS: u8 = 16;
/// The most bytes that a list takes when it is stored.
pub const MAX_LIST_BYTES: usize = 64 << 10;
/// A kind of call that has no more than so many in its list loses one only by age.
const FEW: usize = 32;
const MAX_MESSAGE: usize = 500;
const PLACE_OF_NAME: &str = "\u{1}";

/// One save or load, as the rank that runs its job's root saw it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PastCall {
    /// Its file.
    pub file: FileName,
    /// When it ended, in seconds since 1970.
    pub time: u64,
    /// Whether it was a save, and not a load.
    pub is_save: bool,
    /// The checkpoint that it named or found, or else zero.
    pub checkpoint: Checkpoint,
    /// How many ranks made it.
    pub ranks: u32,
    /// How long it took that rank.
    pub took: Duration,
    /// Which of its job's calls it was, and how it ended.
    pub decision: (Call, Outcome),
}

impl PastCall {
    /// The same call, without what would crowd out others.
    #[must_use]
    pub fn abridged(mut self) -> Self {
        match &mut self.decision.1 {
            Ok(report) => drop(report.take_lists()),
            Err(error) => error.message = error.message.chars().take(MAX_MESSAGE).collect(),
        }
        self
    }

    /// The same call, without the name of its file. Others can read a list, and may be kept from that name.
    #[must_use]
    pub fn anonymous(self) -> Self {
        let (name, file) = (self.file.clone(), alias_of(&self.file));
        Self { file, ..self }.replacing(name.as_str(), PLACE_OF_NAME)
    }

    /// The reverse of [`Self::anonymous`], if it is a call on `file`.
    pub fn if_on(self, file: &FileName) -> Option<Self> {
        let is_own = self.file == alias_of(file);
        is_own.then(|| Self { file: file.clone(), ..self }.replacing(PLACE_OF_NAME, file.as_str()))
    }

    fn replacing(mut self, old: &str, new: &str) -> Self {
        let text = match &mut self.decision.1 {
            Ok(report) => report.late_file.as_mut().map(|(path, _)| path),
            Err(error) => Some(&mut error.message),
        };
        text.into_iter().for_each(|text| *text = text.replace(old, new));
        self
    }
}

fn alias_of(file: &FileName) -> FileName {
    let digest = u64::from_le_bytes(Digest::of_bytes(file.as_str().as_bytes()).short());
    FileName::new(&format!("{digest:016x}")).unwrap_or_else(|_| file.clone())
}

/// The list that has the calls on `file`.
pub fn list_of(file: &FileName) -> u8 {
    Digest::of_bytes(file.as_str().as_bytes()).short()[0] % LISTS
}

/// One list, the oldest call first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PastCalls(pub Vec<PastCall>);

impl PastCalls {
    /// Forgets calls until the rest fit in a list, given the `size` of each. The kind of which there are most
    /// loses its oldest. So an analysis that reads a file thousands of times pushes out no save, and saves no failure.
    pub fn trim(&mut self, size: impl Fn(&PastCall) -> usize) {
        let sizes = Vec::from_iter(self.0.iter().map(size));
        let mut kinds = BTreeMap::<_, std::collections::VecDeque<usize>>::new();
        for (at, call) in self.0.iter().enumerate() {
            kinds
                .entry((&call.file, call.is_save, call.decision.1.is_ok()))
                .or_default()
                .push_back(at);
        }
        let (mut total, mut stays) = (sizes.iter().sum::<usize>(), vec![true; sizes.len()]);
        while total > MAX_LIST_BYTES {
            let next = kinds.values_mut().filter(|kind| !kind.is_empty());
            let next = next.max_by_key(|kind| (kind.len().max(FEW), std::cmp::Reverse(kind[0])));
            let Some(at) = next.and_then(|kind| kind.pop_front()) else { break };
            (total, stays[at]) = (total - sizes[at], false);
        }
        let mut stays = stays.into_iter();
        self.0.retain(|_| stays.next() == Some(true));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Report, Status};

    fn call(file: &str, time: u64, is_save: bool, is_ok: bool) -> PastCall {
        let outcome = if is_ok { Ok(Report::default()) } else { Err(Status::NoSpace.because("")) };
        let (file, checkpoint, took) =
            (FileName::new(file).unwrap(), Checkpoint(0), Duration::ZERO);
        PastCall { file, time, is_save, checkpoint, ranks: 1, took, decision: (Call(1), outcome) }
    }

    fn times_left(calls: impl Iterator<Item = PastCall>) -> Vec<u64> {
        let mut list = PastCalls(calls.collect());
        list.trim(|_| MAX_LIST_BYTES / 100);
        list.0.iter().map(|call| call.time).collect()
    }

    #[test]
    fn a_flood_of_one_kind_pushes_out_no_other_and_many_names_go_by_age() {
        let rare = [call("f", 0, true, false), call("f", 1, true, true), call("g", 2, false, true)];
        let reads = (3..1000).map(|time| call("f", time, false, true));
        assert_eq!(
            times_left(rare.into_iter().chain(reads)),
            Vec::from_iter((0..3).chain(903..1000))
        );
        let dated = (0..1000).map(|time| call(&format!("f{time}"), time, true, true));
        assert_eq!(times_left(dated), Vec::from_iter(900..1000));
    }
}
