//! An honest history passes, and each way of doctoring it is caught as the right promise.

use sheaf_core::{Checkpoint, Rank, SheafError, Status};
use sheaf_local::footprint::RankFootprint;

use super::files::expected;
use super::*;
use crate::layout::{Layout, Pattern};
use crate::record::{Answer, Ask, Fault, Harm, Line, ONLOOKER, Who};

const RANKS: u32 = 2;
const FIRST: Layout = Layout { pattern: Pattern::Scattered, span: 300_000, seed: 1 << 40 };
const SECOND: Layout = Layout { pattern: Pattern::Holes, span: 300_000, seed: 2 << 40 };
const STRAY: Layout = Layout { seed: 3 << 40, ..SECOND };

/// Runs of one call each, a second apart.
#[derive(Default)]
struct Story {
    files: Vec<Vec<Line>>,
    runs: u64,
    allowances: Allowances,
}

impl Story {
    /// Checkpoint 2 is whole, and checkpoint 4 inherits from it.
    fn honest() -> Self {
        let mut story = Self::default();
        story.save(2, FIRST).load(None, 2, &[FIRST]).save(4, SECOND);
        story.load(Some(2), 2, &[FIRST]).load(None, 4, &[FIRST, SECOND]);
        story
    }

    /// A rank for which there is no `answer` dies in the call.
    fn call(
        &mut self,
        ask: Ask,
        answer: impl Fn(Rank) -> Option<Result<Answer, SheafError>>,
    ) -> &mut Self {
        self.runs += 1;
        for rank in (0..RANKS).map(Rank) {
            let who = Who { run: self.runs, rank, size: RANKS, node: "n0".into(), keep: 2 };
            let mut events = vec![Event::Started(who), Event::Entered(ask.clone())];
            events.extend(
                answer(rank).into_iter().flat_map(|got| [Event::Returned(got), Event::Left]),
            );
            self.remark(events);
        }
        self
    }

    fn remark(&mut self, events: Vec<Event>) -> &mut Self {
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

    fn fail(&mut self, ask: Ask, status: Status) -> &mut Self {
        self.call(ask, |_| Some(Err(status.because("it is said"))))
    }

    /// A fault during the last call.
    fn fault(&mut self, harm: Harm) -> &mut Self {
        let (since, run) = (self.runs as Time, Some(self.runs));
        self.remark(vec![Event::Fault(Fault {
            what: "".into(),
            victim: "".into(),
            since,
            run,
            harm,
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

fn save(number: u64, layout: Layout) -> Ask {
    Ask::Save { file: "f".into(), number: Checkpoint(number), layout, spoiler: None }
}

fn load(number: Option<u64>) -> Ask {
    Ask::Load { file: "f".into(), number: number.map(Checkpoint), layout: FIRST }
}

fn saved(number: u64, layout: Layout) -> Option<Result<Answer, SheafError>> {
    Some(Ok(Answer { number: Checkpoint(number), size: layout.span, ..Answer::default() }))
}

fn lost() -> Option<Result<Answer, SheafError>> {
    Some(Err(Status::PeerLost.because("a rank died")))
}

#[test]
fn failures_with_a_cause_break_nothing() {
    let mut story = Story::honest();
    story.fail(save(4, STRAY), Status::Conflict).fail(load(Some(3)), Status::NotCommitted);
    story.fail(load(None), Status::Unavailable).fault(Harm::Outage);
    story.fail(load(None), Status::PeerLost).fault(Harm::Silence);
    story.save(6, Layout { seed: 0, ..FIRST }).fail(load(Some(2)), Status::Expired).breaks(&[]);
}

#[test]
fn a_save_whose_ranks_all_died_may_go_either_way_but_not_both() {
    let unknown = || {
        let mut story = Story::honest();
        story.call(save(6, STRAY), |_| None);
        story
    };
    unknown().load(None, 4, &[FIRST, SECOND]).breaks(&[]);
    let mut committed = unknown();
    committed.load(None, 6, &[FIRST, SECOND, STRAY]).breaks(&[]);
    committed.load(None, 4, &[FIRST, SECOND]).breaks(&[Promise::NoMixing]);
}

#[test]
fn what_succeeded_must_stay() {
    for status in [Status::NotCommitted, Status::Expired, Status::Corrupt] {
        Story::honest().fail(load(Some(2)), status).breaks(&[Promise::Durable]);
        Story::honest().fail(load(None), status).breaks(&[Promise::Durable]);
    }
    let mut story = Story::honest();
    story.fail(load(None), Status::Corrupt).fault(Harm::Outage).breaks(&[Promise::Durable]);
}

#[test]
fn ranks_must_agree() {
    let split = |rank| if rank == Rank(0) { saved(6, STRAY) } else { lost() };
    Story::honest()
        .call(save(6, STRAY), split)
        .fault(Harm::Silence)
        .breaks(&[Promise::SameOutcome]);
    let spoiled = Ask::Save {
        file: "f".into(),
        number: Checkpoint(6),
        layout: STRAY,
        spoiler: Some(Rank(1)),
    };
    Story::honest().call(spoiled, |_| saved(6, STRAY)).breaks(&[Promise::SameOutcome]);
}

#[test]
fn a_failed_save_must_not_show() {
    let mut story = Story::honest();
    story.call(save(6, STRAY), |rank| lost().filter(|_| rank == Rank(1))).breaks(&[]);
    story.load(None, 6, &[FIRST, SECOND, STRAY]).breaks(&[Promise::SameOutcome]);
}

#[test]
fn a_reader_must_get_the_checkpoint_that_is_due_and_all_of_it() {
    Story::honest().load(None, 2, &[FIRST]).breaks(&[Promise::NoMixing]);
    Story::honest().load(Some(4), 2, &[FIRST]).breaks(&[Promise::NoMixing]);
    Story::honest().load(Some(4), 4, &[STRAY]).breaks(&[Promise::NoMixing]);
    let partly = Layout { pattern: Pattern::Patch, ..FIRST };
    Story::honest().load(Some(2), 2, &[SECOND, partly]).breaks(&[Promise::NoMixing]);
}

#[test]
fn clocks_are_given_the_allowance_and_no_more() {
    for (skew, broken) in [(2500, &[Promise::NoMixing][..]), (3500, &[])] {
        let mut story = Story::honest();
        story.allowances.skew = skew;
        story.load(None, 2, &[FIRST]).breaks(broken);
    }
}

#[test]
fn undeclared_bytes_must_be_inherited_and_a_number_won_once() {
    for saves in [&[SECOND][..], &[FIRST, STRAY, SECOND]] {
        Story::honest().load(Some(4), 4, saves).breaks(&[Promise::NoCollateralDamage]);
    }
    Story::honest().save(4, STRAY).breaks(&[Promise::NoCollateralDamage]);
}

#[test]
fn a_write_past_a_fence_counts() {
    let finding = Event::Found(Promise::Fenced.broken("a server took it"));
    Story::honest().remark(vec![finding]).breaks(&[Promise::Fenced]);
}

#[test]
fn memory_must_be_within_its_limits() {
    let peak = |bytes| vec![Event::Peak { role: "aggregator".into(), bytes, limit: 256 }];
    Story::honest().remark(peak(256)).breaks(&[]);
    Story::honest().remark(peak(257)).breaks(&[Promise::BoundedMemory]);
    for (bytes, broken) in [(68_000_320, &[][..]), (68_000_321, &[Promise::BoundedMemory])] {
        let footprint = RankFootprint { private: bytes, pieces: 10, ..Default::default() };
        let (mut story, event) = (Story::honest(), Event::Library(footprint));
        story.files.iter_mut().for_each(|file| file.push(Line { at: 9.0, event: event.clone() }));
        story.breaks(broken);
    }
}

#[test]
fn a_call_must_succeed_unless_there_is_cause() {
    use Status::{Conflict, Denied, Invalid, NoSpace, PeerLost, Unavailable};
    for status in [Unavailable, NoSpace, PeerLost, Conflict, Invalid, Denied] {
        let mut story = Story::honest();
        story.fail(load(None), Unavailable).fault(Harm::Outage);
        story.fail(save(6, STRAY), status).fault(Harm::Delay).breaks(&[Promise::Progress]);
    }
}

#[test]
fn a_rank_that_lacks_a_whole_role_may_be_refused_but_not_one_that_is_silent() {
    for (harm, broken) in [(Harm::Isolation, &[][..]), (Harm::Silence, &[Promise::Progress])] {
        Story::honest().fail(load(None), Status::Unavailable).fault(harm).breaks(broken);
    }
}

#[test]
fn a_fault_excuses_only_the_status_that_the_contract_names_for_it() {
    use Status::{NoSpace, PeerLost, Unavailable};
    for (harm, excused) in [
        (Harm::Silence, Some(PeerLost)),
        (Harm::Disconnection, Some(PeerLost)),
        (Harm::NoCatalog, None),
        (Harm::Isolation, Some(Unavailable)),
        (Harm::Outage, Some(Unavailable)),
        (Harm::FullDisks, Some(NoSpace)),
        (Harm::ShortCatalogOutage, None),
        (Harm::LongCatalogOutage, None),
    ] {
        for status in [NoSpace, PeerLost, Unavailable] {
            let broken = if excused == Some(status) { &[][..] } else { &[Promise::Progress] };
            Story::honest().fail(save(6, STRAY), status).fault(harm).breaks(broken);
        }
    }
}

#[test]
fn survivors_must_learn_in_time() {
    for (wait, broken) in [(29.0, &[][..]), (31.0, &[Promise::Progress])] {
        let mut story = Story::honest();
        story.call(load(None), |rank| lost().filter(|_| rank == Rank(1)));
        story.files.last_mut().unwrap()[2].at += wait;
        story.fault(Harm::Death).breaks(broken);
    }
}

#[test]
fn a_flat_file_is_held_to_what_a_load_is() {
    let shows = |saves: &[Layout]| {
        let (mut story, mut image) = (Story::honest(), Vec::new());
        saves.iter().for_each(|layout| layout.apply(&mut image));
        story.runs += 1;
        let who = Who { run: 0, rank: Rank(0), size: 1, node: ONLOOKER.into(), keep: 2 };
        let answer = expected(Answer::UNNUMBERED, &image, &FIRST.to_load(Rank(0), 1));
        let answer = answer.ok_or(Status::NotCommitted.because("no such file"));
        story.remark(vec![
            Event::Started(who),
            Event::Entered(load(None)),
            Event::Returned(answer),
        ]);
        story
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
    Story::honest().fail(save(6, STRAY), error.status).fault(Harm::Outage).breaks(&[]);
    let mut story = Story::honest();
    story.call(save(6, STRAY), |_| Some(Err(error.clone()))).fault(Harm::Outage);
    story.breaks(&[Promise::Progress]);
}
