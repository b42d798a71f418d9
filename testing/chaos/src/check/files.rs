//! What each file's checkpoints were, and whether its readers and writers were told so.
//!
//! A save counts as committed once a rank has seen it succeed, or a load has found its signature.
//! One whose ranks all died, and which nobody read, may have gone either way.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::{Checkpoint, Status};

use super::history::Call;
use crate::layout::Layout;
use crate::record::{Answer, Promise, Request, Time, Violation};
use crate::work::STRIDE;

struct Save<'a> {
    call: &'a Call,
    number: Checkpoint,
    layout: Layout,
}

struct Commit {
    layout: Layout,
    /// When some rank first knew of it.
    seen: Time,
}

struct File<'a> {
    /// By signature.
    saves: BTreeMap<u64, Save<'a>>,
    commits: BTreeMap<Checkpoint, Commit>,
    skew: Time,
}

/// Checks all the `calls` on one file.
pub fn check<'a>(calls: &[&'a Call], skew: Time) -> Vec<Violation> {
    let save = |&call: &&'a Call| match call.request {
        Request::Save { number, layout, .. } => {
            Some((layout.signature(), Save { call, number, layout }))
        }
        _ => None,
    };
    let saves = calls.iter().filter_map(save).collect();
    let mut file = File { saves, commits: BTreeMap::new(), skew };
    let (mut found, mut calls) = (Vec::new(), calls.to_vec());
    calls.retain(|call| file.learn_from(call).map_err(|violation| found.push(violation)).is_ok());
    found.extend(calls.iter().filter_map(|call| file.check_status(call)));
    found.extend(file.check_bytes(&calls));
    found
}

impl File<'_> {
    fn learn_from(&mut self, call: &Call) -> Result<(), Violation> {
        for (one, answer) in call.successes() {
            let (signature, asked) = match call.request {
                Request::Save { number, layout, .. } => (layout.signature(), Some(number)),
                Request::Load { number, .. } => (answer.signature, number),
                Request::Join => continue,
            };
            let unknown =
                || Promise::NoMixing.broken(format!("{call} got bytes that nobody saved"));
            let Save { call: save, number, layout } =
                *self.saves.get(&signature).ok_or_else(unknown)?;
            if let Some(error) = save.error() {
                let how = format!("{call} shows that {save} took effect, yet it failed: {error}");
                return Err(Promise::SameOutcome.broken(how));
            }
            if (answer.number, answer.size) != (number, layout.span)
                || asked.unwrap_or(number) != number
            {
                return Err(Promise::NoMixing.broken(format!("{call} got {answer:?} from {save}")));
            }
            let commit = self.commits.entry(number).or_insert(Commit { layout, seen: one.at });
            commit.seen = commit.seen.min(one.at);
            if commit.layout != layout {
                let how = format!("{save} was committed, and so was another save of that number");
                return Err(Promise::NoCollateralDamage.broken(how));
            }
        }
        Ok(())
    }

    /// The newest checkpoint that was surely committed before `call`.
    fn newest_before(&self, call: &Call) -> Option<Checkpoint> {
        let is_before = |(_, commit): &(_, &Commit)| commit.seen + self.skew < call.began;
        self.commits.iter().rev().find(is_before).map(|(number, _)| *number)
    }

    /// Whether `number` may have been committed by the end of `call`.
    fn may_exist(&self, number: Checkpoint, call: &Call) -> bool {
        let is_in_time = |save: &Save| save.call.began <= call.ended() + self.skew;
        let may_have_won = |save: &Save| save.number == number && save.call.error().is_none();
        self.saves.values().any(|save| may_have_won(save) && is_in_time(save))
    }

    /// Whether a checkpoint that was the newest at some time in `call` may have expired by its end.
    fn newest_may_expire(&self, call: &Call) -> bool {
        let newest = self.newest_before(call);
        let numbers = self.saves.values().map(|save| save.number);
        let later: BTreeSet<_> =
            numbers.filter(|it| Some(*it) > newest && self.may_exist(*it, call)).collect();
        let candidates = later.len() + usize::from(newest.is_some());
        call.who.in_folder && candidates > call.who.keep as usize
    }

    fn check_status(&self, call: &Call) -> Option<Violation> {
        let newest = self.newest_before(call);
        let was_committed = |number| Some(number) <= newest && self.commits.contains_key(&number);
        let successor = |Checkpoint(number)| Checkpoint(number + u64::from(call.who.keep) * STRIDE);
        let may_have_expired = |number| match number {
            Some(number) => self.may_exist(successor(number), call),
            None => self.newest_may_expire(call),
        };
        let answer = call.returns.first()?.answer.as_ref().map_err(|error| error.status);
        let (promise, how) = match (&call.request, answer) {
            (Request::Load { number: None, .. }, Ok(answer)) if Some(answer.number) < newest => {
                (Promise::NoMixing, "got an older checkpoint than one that had succeeded")
            }
            (Request::Load { number, .. }, Err(Status::NotCommitted))
                if number.or(newest).is_some_and(was_committed) =>
            {
                (Promise::Durable, "did not find a checkpoint that had succeeded")
            }
            (Request::Load { number, .. }, Err(Status::Expired)) if !may_have_expired(*number) => {
                (Promise::Durable, "was told of a checkpoint's expiry, which was not due")
            }
            (Request::Save { number, .. }, Err(Status::Conflict))
                if !self.may_exist(*number, call) =>
            {
                (Promise::Progress, "was told of a conflict, and had no rival")
            }
            _ => return None,
        };
        Some(promise.broken(format!("{call} {how}")))
    }

    /// Makes each image in turn, and compares what every rank read of it.
    fn check_bytes(&self, calls: &[&Call]) -> Vec<Violation> {
        let (mut image, mut last, mut found) = (Vec::new(), 0, Vec::new());
        for (&number, Commit { layout, .. }) in &self.commits {
            if number.0 != last + STRIDE {
                let how =
                    format!("{} follows no known checkpoint", self.saves[&layout.signature()].call);
                found.push(Promise::NoMixing.broken(how));
            }
            last = number.0;
            layout.apply(&mut image);
            let promise = match layout.pattern.is_whole() {
                true => Promise::NoMixing,
                false => Promise::NoCollateralDamage,
            };
            let wrong = calls.iter().filter_map(|call| misread(call, number, &image));
            found.extend(wrong.map(|how| promise.broken(how)));
        }
        found
    }
}

/// Says what is wrong, if `call` is a load of `number` and some rank did not get `image`.
fn misread(call: &Call, number: Checkpoint, image: &[u8]) -> Option<String> {
    let Request::Load { layout, .. } = call.request else { return None };
    let mut readers = call.successes().filter(|(_, answer)| answer.number == number);
    let (wrong, _) = readers.find(|(one, answer)| {
        expected(number, image, &layout.to_load(one.rank, call.who.size)) != Some(*answer)
    })?;
    Some(format!("{call} gave rank {} wrong bytes of checkpoint {number}", wrong.rank))
}

/// What a rank that loads `pieces` must get.
pub fn expected(number: Checkpoint, image: &[u8], pieces: &[sheaf_core::Piece]) -> Option<Answer> {
    let slices =
        pieces.iter().map(|piece| image.get(piece.offset as usize..)?.get(..piece.length as usize));
    Some(Answer::of(number, image.len() as u64, &slices.collect::<Option<Vec<_>>>()?.concat()))
}
