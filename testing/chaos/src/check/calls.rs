//! Each call by itself: did its ranks agree, and if it failed, was there cause?

use sheaf_core::{SheafError, Status};

use super::history::{Call, History, Return};
use super::{Allowances, Summary};
use crate::record::{Effect, Fault, Promise, Request, Time, Violation};

/// How soon after a rank's death the others must have an outcome.
const NOTICE: Time = 30.0;
/// How soon a call must be refused once too few servers are left.
const REFUSAL: Time = 60.0;

pub fn check(history: &History, call: &Call, allowances: &Allowances, summary: &mut Summary) {
    let skew = allowances.skew();
    let ended = call.returns.iter().map(|one| one.at).fold(call.began, Time::max);
    let bears_on_it = |(fault, over): &&(Fault, Time)| {
        let is_recent = *over + skew >= call.began;
        let is_final =
            matches!(fault.effect, Effect::Silence | Effect::Disconnection | Effect::Death);
        let is_its = fault.run == Some(call.who.run) && (is_final || is_recent);
        let is_outage = matches!(
            fault.effect,
            Effect::FileSystemClient
                | Effect::Outage
                | Effect::FullDisks
                | Effect::ShortCatalogOutage
                | Effect::LongCatalogOutage
        );
        fault.since <= ended + skew && (is_its || (is_outage && is_recent))
    };
    let faults = history.faults.iter().filter(bears_on_it).collect();
    let case = Case { history, call, faults, allowances };

    summary.violations.extend(case.disagreement());
    summary.violations.extend(call.error().and_then(|error| case.unexplained_error(error)));
    if let Some(wait) = case.wait_after_death() {
        summary.peak("seconds from a rank's death to the others' outcome", wait);
        let late = || Promise::Progress.broken(format!("{call} ended {wait:.1} s after a death"));
        summary.violations.extend((wait > NOTICE + skew).then(late));
    }
    if let Some(wait) = case.wait_without_servers() {
        summary.peak("seconds that a call waited while too few servers were left", wait);
        let late = || Promise::Progress.broken(format!("{call} waited {wait:.1} s for servers"));
        summary.violations.extend((wait > REFUSAL + skew).then(late));
    }
    case.tally(ended, summary);
}

struct Case<'a> {
    history: &'a History,
    call: &'a Call,
    /// The faults that hit the call's ranks, and the outages during it.
    faults: Vec<&'a (Fault, Time)>,
    allowances: &'a Allowances,
}

impl Case<'_> {
    fn disagreement(&self) -> Option<Violation> {
        let call = self.call;
        // Ranks that have not found each other may fail for different reasons.
        let status = |error: &SheafError| (call.request != Request::Join).then_some(error.status);
        let gist =
            |one: &Return| one.answer.as_ref().map(|got| (got.number, got.size)).map_err(status);
        let first = call.returns.first()?;
        let how = match call.returns.iter().find(|other| gist(other) != gist(first)) {
            Some(other) => format!(
                "{call} gave rank {} {:?}, and rank {} {:?}",
                first.rank, first.answer, other.rank, other.answer
            ),
            None if self.is_spoiled() && first.answer.is_ok() => format!("{call} took a bad piece"),
            None => return None,
        };
        Some(Promise::SameOutcome.broken(how))
    }

    fn is_spoiled(&self) -> bool {
        matches!(self.call.request, Request::Save { spoiler: Some(_), .. })
    }

    fn has_fault(&self, effect: Effect) -> bool {
        self.faults.iter().any(|(fault, _)| fault.effect == effect)
    }

    /// Statuses that depend on the state of the file are judged with the file.
    fn unexplained_error(&self, error: &SheafError) -> Option<Violation> {
        let SheafError { status, message } = error;
        let (call, allowances) = (self.call, self.allowances);
        let any_of = |effects: &[Effect]| effects.iter().any(|effect| self.has_fault(*effect));
        let is_silence =
            any_of(&[Effect::Silence, Effect::Disconnection]) || allowances.silent_ranks;
        let lacks_catalog = call.request == Request::Join
            && any_of(&[Effect::Disconnection, Effect::NoCatalog, Effect::LongCatalogOutage]);
        // Where the faults are on record, a rank that is missing is no cause unless one hit it.
        let is_death = self.has_fault(Effect::Death)
            || (self.history.faults.is_empty() && self.history.lacks_a_rank(call));
        let has_cause = match (status, &call.request) {
            _ if error.is_broken_invariant() => false,
            (Status::Invalid | Status::PeerLost | Status::Unavailable, Request::Join)
                if self.has_fault(Effect::FileSystemClient) =>
            {
                true
            }
            (Status::Invalid, _) => self.is_spoiled(),
            (Status::PeerLost | Status::Unavailable | Status::NoSpace, _) if allowances.outages => {
                true
            }
            // A rank that gives up on the catalog never arrives.
            (Status::PeerLost, _) => is_silence || is_death || lacks_catalog,
            (Status::Unavailable, Request::Join) => lacks_catalog || allowances.silent_ranks,
            (Status::Unavailable, _) => any_of(&[Effect::Outage, Effect::Isolation]),
            (Status::NoSpace, Request::Save { .. }) => self.has_fault(Effect::FullDisks),
            (Status::Conflict, Request::Save { .. }) => true,
            (Status::NotCommitted | Status::Expired, Request::Load { .. }) => true,
            _ => false,
        };
        let promise = if *status == Status::Corrupt { Promise::Durable } else { Promise::Progress };
        (!has_cause).then(|| promise.broken(format!("{call} failed with {status:?}: {message}")))
    }

    /// The longest that a rank waited after another's death, if nothing else held it up.
    fn wait_after_death(&self) -> Option<Time> {
        let [(Fault { effect: Effect::Death, since, .. }, _)] = self.faults[..] else {
            return None;
        };
        self.call.returns.iter().map(|one| one.at - one.entered.max(*since)).reduce(Time::max)
    }

    /// The longest that the call waited in an outage, after all else that it may wait for was over:
    /// its last rank, its own nodes, and the catalog. A save that has committed may wait for a quorum.
    fn wait_without_servers(&self) -> Option<Time> {
        let call = self.call;
        if matches!(call.request, Request::Save { .. }) && call.error().is_none() {
            return None;
        }
        let ended = call.returns.iter().map(|one| one.at).reduce(Time::max)?;
        let is_outage = |fault: &Fault| matches!(fault.effect, Effect::Outage | Effect::FullDisks);
        let (outages, others): (Vec<_>, Vec<_>) =
            self.faults.iter().partition(|(fault, _)| is_outage(fault));
        let entries = call.returns.iter().map(|one| one.entered);
        let ready =
            others.into_iter().map(|it: &(Fault, Time)| it.1).chain(entries).reduce(Time::max)?;
        let wait = |(fault, over): &(Fault, Time)| ended.min(*over) - ready.max(fault.since);
        outages.into_iter().map(wait).reduce(Time::max)
    }

    fn tally(&self, ended: Time, summary: &mut Summary) {
        let kind = match self.call.request {
            Request::Join => "joins",
            Request::Save { .. } => "saves",
            Request::Load { .. } => "loads",
        };
        let outcome = match self.call.error() {
            Some(error) => format!("{:?}", error.status),
            None if self.call.returns.is_empty() => "no rank left to tell".into(),
            None => "succeeded".into(),
        };
        summary.count(format!("{kind}: {outcome}"), 1);
        if self.faults.is_empty() {
            summary.count(format!("{kind} that no fault could excuse"), 1);
            summary.peak(
                &format!("seconds for {kind} that no fault could excuse"),
                ended - self.call.began,
            );
        }
    }
}
