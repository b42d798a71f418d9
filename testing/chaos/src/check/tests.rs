//! An honest history passes, and each way of doctoring it is caught as the right promise.

use sheaf_core::{Checkpoint, Rank, SheafError, Status};
use sheaf_local::footprint::RankFootprint;

use super::files::expected;
use super::*;
use crate::layout::{Layout, Pattern};
use crate::record::{Answer, Effect, Fault, Line, PLAIN_READER, Request, Who};

const RANKS: u32 = 2;
const FIRST: Layout = Layout { pattern: Pattern::Scattered, span: 300_000, seed: 1 << 40 };
const SECOND: Layout = Layout { pattern: Pattern::Holes, span: 300_000, seed: 2 << 40 };
const STRAY: Layout = Layout { seed: 3 << 40, ..SECOND };

/// Runs of one call each, a second apart.
#[derive(Default)]
struct Records {
    files: Vec<Vec<Line>>,
    runs: u64,
    in_folder: bool,
    allowances: Allowances,
}

impl Records {
    /// Checkpoint 2 is whole, and checkpoint 4 inherits from it.
    fn honest() -> Self {
        let mut records = Self::default();
        records.save(2, FIRST).load(None, 2, &[FIRST]).save(4, SECOND);
        records.load(Some(2), 2, &[FIRST]).load(None, 4, &[FIRST, SECOND]);
        records
    }

    /// A rank for which there is no `answer` dies in the call.
    fn call(
        &mut self,
        request: Request,
        answer: impl Fn(Rank) -> Option<Result<Answer, SheafError>>,
    ) -> &mut Self {
        self.runs += 1;
        for rank in (0..RANKS).map(Rank) {
            let who = Who {
                run: self.runs,
                rank,
                size: RANKS,
                node: "n0".into(),
                keep: 2,
                in_folder: self.in_folder,
            };
            let mut events = vec![Event::Started(who), Event::Entered(request.clone())];
            events.extend(
                answer(rank).into_iter().flat_map(|got| [Event::Returned(got), Event::Left]),
            );
            self.event(events);
        }
        self
    }

    fn event(&mut self, events: Vec<Event>) -> &mut Self {
        let at = self.runs as Time;
        self.files.push(events.into_iter().map(|event| Line { at, event }).collect());
        self
    }

    fn save(&mut self, number: u64, layout: Layout) -> &mut Self {
        self.call(save(number, layout), |_| saved(number, layout))
    }

    /// A load that is told of checkpoint `number`, and gets the image that `saves` would make.
    fn load(&mut self, asked: Option<u64>, number: u64, saves: &[Layout]) -> &mut Self {
        let mut image = Vec::new();
        saves.iter().for_each(|layout| layout.apply(&mut image));
        let answer = |rank| expected(Checkpoint(number), &image, &FIRST.to_load(rank, RANKS));
        self.call(load(asked), |rank| answer(rank).map(Ok))
    }

    fn fail(&mut self, request: Request, status: Status) -> &mut Self {
        self.call(request, |_| Some(Err(status.because("it is said"))))
    }

    /// A fault during the last call.
    fn fault(&mut self, effect: Effect) -> &mut Self {
        let (since, run) = (self.runs as Time, Some(self.runs));
        self.event(vec![Event::Fault(Fault {
            what: "".into(),
            victim: "".into(),
            since,
            run,
            effect,
        })])
    }

    #[track_caller]
    fn breaks(&self, promises: &[Promise]) {
        let mut summary = Summary::default();
        summary.check(&History::new(self.files.clone()).unwrap(), &self.allowances);
        let mut broken: Vec<_> = summary.violations.iter().map(|one| one.promise).collect();
        broken.dedup();
        assert_eq!(broken, promises, "{summary}");
    }
}

fn save(number: u64, layout: Layout) -> Request {
    Request::Save { file: "f".into(), number: Checkpoint(number), layout, spoiler: None }
}

fn load(number: Option<u64>) -> Request {
    Request::Load { file: "f".into(), number: number.map(Checkpoint), layout: FIRST }
}

fn saved(number: u64, layout: Layout) -> Option<Result<Answer, SheafError>> {
    Some(Ok(Answer { number: Checkpoint(number), size: layout.span, ..Answer::default() }))
}

fn lost() -> Option<Result<Answer, SheafError>> {
    Some(Err(Status::PeerLost.because("a rank died")))
}

#[test]
fn failures_with_a_cause_break_nothing() {
    let mut records = Records::honest();
    records.fail(save(4, STRAY), Status::Conflict).fail(load(Some(3)), Status::NotCommitted);
    records.fail(load(None), Status::Unavailable).fault(Effect::Outage);
    records.fail(load(None), Status::PeerLost).fault(Effect::Silence);
    records.save(6, Layout { seed: 0, ..FIRST }).fail(load(Some(2)), Status::Expired).breaks(&[]);
}

#[test]
fn a_save_whose_ranks_all_died_may_go_either_way_but_not_both() {
    let unknown = || {
        let mut records = Records::honest();
        records.call(save(6, STRAY), |_| None);
        records
    };
    unknown().load(None, 4, &[FIRST, SECOND]).breaks(&[]);
    let mut committed = unknown();
    committed.load(None, 6, &[FIRST, SECOND, STRAY]).breaks(&[]);
    committed.load(None, 4, &[FIRST, SECOND]).breaks(&[Promise::NoMixing]);
}

#[test]
fn what_succeeded_must_stay() {
    for status in [Status::NotCommitted, Status::Expired, Status::Corrupt] {
        Records::honest().fail(load(Some(2)), status).breaks(&[Promise::Durable]);
        Records::honest().fail(load(None), status).breaks(&[Promise::Durable]);
    }
    let mut records = Records::honest();
    records.fail(load(None), Status::Corrupt).fault(Effect::Outage).breaks(&[Promise::Durable]);
}

#[test]
fn the_newest_expires_under_its_reader_only_in_a_folder_and_only_after_enough_saves() {
    let expired_during = |numbers: &[u64], in_folder| {
        let mut records = Records { in_folder, ..Records::honest() };
        records.fail(load(None), Status::Expired);
        // Each rank has started and entered the call, and returns only after the saves.
        for lines in records.files.iter_mut().rev().take(RANKS as usize) {
            lines[2..].iter_mut().for_each(|line| line.at += 3.0);
        }
        for &number in numbers {
            records.save(number, Layout { seed: number << 40, ..FIRST });
        }
        records
    };
    expired_during(&[6, 8], true).breaks(&[]);
    expired_during(&[6], true).breaks(&[Promise::Durable]);
    expired_during(&[6, 8], false).breaks(&[Promise::Durable]);
}

#[test]
fn ranks_must_agree() {
    let split = |rank| if rank == Rank(0) { saved(6, STRAY) } else { lost() };
    Records::honest()
        .call(save(6, STRAY), split)
        .fault(Effect::Silence)
        .breaks(&[Promise::SameOutcome]);
    let spoiled = Request::Save {
        file: "f".into(),
        number: Checkpoint(6),
        layout: STRAY,
        spoiler: Some(Rank(1)),
    };
    Records::honest().call(spoiled, |_| saved(6, STRAY)).breaks(&[Promise::SameOutcome]);
}

#[test]
fn a_failed_save_must_not_show() {
    let mut records = Records::honest();
    records.call(save(6, STRAY), |rank| lost().filter(|_| rank == Rank(1))).breaks(&[]);
    records.load(None, 6, &[FIRST, SECOND, STRAY]).breaks(&[Promise::SameOutcome]);
}

#[test]
fn a_reader_must_get_the_checkpoint_that_is_due_and_all_of_it() {
    Records::honest().load(None, 2, &[FIRST]).breaks(&[Promise::NoMixing]);
    Records::honest().load(Some(4), 2, &[FIRST]).breaks(&[Promise::NoMixing]);
    Records::honest().load(Some(4), 4, &[STRAY]).breaks(&[Promise::NoMixing]);
    let partly = Layout { pattern: Pattern::Patch, ..FIRST };
    Records::honest().load(Some(2), 2, &[SECOND, partly]).breaks(&[Promise::NoMixing]);
}

#[test]
fn clocks_are_given_the_allowance_and_no_more() {
    for (skew, broken) in [(2500, &[Promise::NoMixing][..]), (3500, &[])] {
        let mut records = Records::honest();
        records.allowances.skew = skew;
        records.load(None, 2, &[FIRST]).breaks(broken);
    }
}

#[test]
fn undeclared_bytes_must_be_inherited_and_a_number_won_once() {
    for saves in [&[SECOND][..], &[FIRST, STRAY, SECOND]] {
        Records::honest().load(Some(4), 4, saves).breaks(&[Promise::NoCollateralDamage]);
    }
    Records::honest().save(4, STRAY).breaks(&[Promise::NoCollateralDamage]);
}

#[test]
fn a_write_past_a_fence_counts() {
    let finding = Event::Found(Promise::Fenced.broken("a server took it"));
    Records::honest().event(vec![finding]).breaks(&[Promise::Fenced]);
}

#[test]
fn memory_must_be_within_its_limits() {
    let peak = |bytes| vec![Event::Peak { role: "aggregator".into(), bytes, limit: 256 }];
    Records::honest().event(peak(256)).breaks(&[]);
    Records::honest().event(peak(257)).breaks(&[Promise::BoundedMemory]);
    for (bytes, broken) in [(68_000_320, &[][..]), (68_000_321, &[Promise::BoundedMemory])] {
        let footprint = RankFootprint { private: bytes, pieces: 10, ..Default::default() };
        let (mut records, event) = (Records::honest(), Event::Library(footprint));
        records.files.iter_mut().for_each(|file| file.push(Line { at: 9.0, event: event.clone() }));
        records.breaks(broken);
    }
}

#[test]
fn a_call_must_succeed_unless_there_is_cause() {
    use Status::{Conflict, Denied, Invalid, NoSpace, PeerLost, Unavailable};
    for status in [Unavailable, NoSpace, PeerLost, Conflict, Invalid, Denied] {
        let mut records = Records::honest();
        records.fail(load(None), Unavailable).fault(Effect::Outage);
        records.fail(save(6, STRAY), status).fault(Effect::Delay).breaks(&[Promise::Progress]);
    }
}

#[test]
fn a_rank_that_lacks_a_whole_role_may_be_refused_but_not_one_that_is_silent() {
    for (effect, broken) in [(Effect::Isolation, &[][..]), (Effect::Silence, &[Promise::Progress])]
    {
        Records::honest().fail(load(None), Status::Unavailable).fault(effect).breaks(broken);
    }
}

#[test]
fn a_fault_excuses_only_the_status_that_the_promises_allow_for_it() {
    use Status::{NoSpace, PeerLost, Unavailable};
    for (effect, excused) in [
        (Effect::Silence, Some(PeerLost)),
        (Effect::Disconnection, Some(PeerLost)),
        (Effect::NoCatalog, None),
        (Effect::Isolation, Some(Unavailable)),
        (Effect::Outage, Some(Unavailable)),
        (Effect::FullDisks, Some(NoSpace)),
        (Effect::ShortCatalogOutage, None),
        (Effect::LongCatalogOutage, None),
    ] {
        for status in [NoSpace, PeerLost, Unavailable] {
            let broken = if excused == Some(status) { &[][..] } else { &[Promise::Progress] };
            Records::honest().fail(save(6, STRAY), status).fault(effect).breaks(broken);
        }
    }
}

#[test]
fn survivors_must_learn_in_time() {
    for (wait, broken) in [(29.0, &[][..]), (31.0, &[Promise::Progress])] {
        let mut records = Records::honest();
        records.call(load(None), |rank| lost().filter(|_| rank == Rank(1)));
        records.files.last_mut().unwrap()[2].at += wait;
        records.fault(Effect::Death).breaks(broken);
    }
}

#[test]
fn a_flat_file_is_held_to_what_a_load_is() {
    let shows = |saves: &[Layout]| {
        let (mut records, mut image) = (Records::honest(), Vec::new());
        saves.iter().for_each(|layout| layout.apply(&mut image));
        records.runs += 1;
        let who = Who {
            run: 0,
            rank: Rank(0),
            size: 1,
            node: PLAIN_READER.into(),
            keep: 2,
            in_folder: true,
        };
        let answer = expected(Answer::UNNUMBERED, &image, &FIRST.to_load(Rank(0), 1));
        let answer = answer.ok_or(Status::NotCommitted.because("no such file"));
        records.event(vec![
            Event::Started(who),
            Event::Entered(load(None)),
            Event::Returned(answer),
        ]);
        records
    };
    shows(&[FIRST, SECOND]).breaks(&[]);
    shows(&[FIRST]).breaks(&[Promise::NoMixing]);
    shows(&[FIRST, STRAY]).breaks(&[Promise::NoMixing]);
    shows(&[SECOND]).breaks(&[Promise::NoCollateralDamage]);
    shows(&[]).breaks(&[Promise::Durable]);
}

#[test]
fn no_fault_excuses_a_broken_invariant() {
    let error = SheafError::broken_invariant("a rule", "a.rs", 1);
    Records::honest().fail(save(6, STRAY), error.status).fault(Effect::Outage).breaks(&[]);
    let mut records = Records::honest();
    records.call(save(6, STRAY), |_| Some(Err(error.clone()))).fault(Effect::Outage);
    records.breaks(&[Promise::Progress]);
}

#[test]
fn a_call_must_be_refused_within_a_minute_of_an_outage() {
    for (wait, broken) in [(59.0, &[][..]), (61.0, &[Promise::Progress])] {
        let mut records = Records::honest();
        records.fail(load(None), Status::Unavailable).fault(Effect::Outage);
        let lines = records.files.iter_mut().rev().take(RANKS as usize + 1).flatten();
        let is_end = |line: &&mut Line| matches!(line.event, Event::Returned(_) | Event::Fault(_));
        lines.filter(is_end).for_each(|line| line.at += wait);
        records.breaks(broken);
    }
}
