use super::*;
use crate::image::Stripe;
use crate::message::server::ServerError;
use crate::testing::segment;
use crate::{ServerId, Status};

const LENGTH: u64 = 4;
const WHOLE: ByteRange = ByteRange::new(0, LENGTH);
const LONE_LIMIT: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

fn content(stripe: usize, range: ByteRange) -> Bytes {
    (range.start..range.end).map(|at| (16 * stripe as u64 + at) as u8).collect()
}

fn group(width: usize, parity: usize) -> Group {
    let stripe = |index| Stripe {
        server: ServerId(index as u16),
        object: segment(0, WHOLE, LENGTH).id,
        slot: 0,
        checksum: checksum(&content(index, WHOLE)),
    };
    let stripes = (0..width + parity).map(stripe).collect();
    Group { length: width as u32 * LENGTH as u32, stripe_length: LENGTH as u32, stripes }
}

/// A read with a virtual clock. Memory is granted at once, and so are rebuilds computed.
struct Story<'a> {
    read: GroupRead<'a>,
    now: Duration,
    suspects: Vec<usize>,
    has_memory: bool,
    is_parity_wrong: bool,
    outstanding: Vec<(FetchId, usize, ByteRange)>,
    timers: Vec<(TimerId, Duration)>,
    /// The stripe of every fetch so far.
    fetched: Vec<usize>,
    /// Each rebuilt stripe, with its sources.
    rebuilt: Vec<(usize, Vec<(usize, Bytes)>)>,
    outcome: Option<Result<Vec<Bytes>, SheafError>>,
}

impl<'a> Story<'a> {
    fn new(group: &'a Group, wanted: &[(usize, ByteRange)]) -> Self {
        let (suspects, outstanding, timers, fetched, rebuilt, outcome) = Default::default();
        Self {
            read: GroupRead::new(group, wanted, LONE_LIMIT, Duration::ZERO),
            now: Duration::ZERO,
            has_memory: true,
            is_parity_wrong: false,
            suspects,
            outstanding,
            timers,
            fetched,
            rebuilt,
            outcome,
        }
    }

    /// Begins to read the whole of some stripes.
    fn of(group: &'a Group, stripes: &[usize], suspects: &[usize]) -> Self {
        let wanted: Vec<_> = stripes.iter().map(|stripe| (*stripe, WHOLE)).collect();
        let mut story = Self { suspects: suspects.to_vec(), ..Self::new(group, &wanted) };
        story.run();
        story
    }

    fn run(&mut self) {
        while self.outcome.is_none() {
            match self.read.next_action(self.now, |stripe| self.suspects.contains(&stripe)) {
                Ok(ReadAction::Fetch(id, stripe, range)) => {
                    self.outstanding.push((id, stripe, range));
                    self.fetched.push(stripe);
                }
                Ok(ReadAction::StartTimer(id, limit)) => self.timers.push((id, self.now + limit)),
                Ok(ReadAction::ReserveMemory) if !self.has_memory => {}
                Ok(ReadAction::ReserveMemory) => self.tell(ReadEvent::MemoryReserved),
                Ok(ReadAction::Rebuild { stripe, length, sources }) => {
                    self.rebuilt.push((stripe, sources));
                    let from = if self.is_parity_wrong { 15 } else { stripe };
                    let range = ByteRange::new(LENGTH - length, LENGTH);
                    self.tell(ReadEvent::Rebuilt(stripe, content(from, range)));
                }
                Ok(ReadAction::Wait) => return,
                Ok(ReadAction::Done(stripes)) => self.outcome = Some(Ok(stripes)),
                Err(error) => self.outcome = Some(Err(error)),
            }
        }
    }

    fn tell(&mut self, event: ReadEvent) {
        self.read.handle(event).unwrap();
        self.run();
    }

    fn end_fetch(&mut self, stripe: usize, error: Option<StoreError>) {
        let position = self.outstanding.iter().position(|(_, other, _)| *other == stripe);
        let (id, _, range) = self.outstanding.remove(position.expect("it has been asked for"));
        self.tell(ReadEvent::Fetched(id, error.map_or(Ok(content(stripe, range)), Err)));
    }

    fn arrive(&mut self, stripes: &[usize]) {
        stripes.iter().for_each(|stripe| self.end_fetch(*stripe, None));
    }

    fn is_missing(&mut self, stripe: usize) {
        self.end_fetch(
            stripe,
            Some(StoreError::Server(ServerId(stripe as u16), ServerError::Missing)),
        );
    }

    fn is_silent(&mut self, stripe: usize) {
        self.end_fetch(
            stripe,
            Some(StoreError::NoAnswer(ServerId(stripe as u16), "silent".into())),
        );
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        let due: Vec<_> = self.timers.extract_if(.., |(_, due)| *due <= self.now).collect();
        due.into_iter().for_each(|(id, _)| self.tell(ReadEvent::TimerFired(id)));
    }

    #[track_caller]
    fn has_read(&self, stripes: &[usize]) {
        let expected = stripes.iter().map(|stripe| content(*stripe, WHOLE)).collect();
        assert_eq!(self.outcome, Some(Ok(expected)));
    }

    fn status(&self) -> Option<Status> {
        let error = self.outcome.clone()?.unwrap_err();
        assert!(!error.is_broken_invariant(), "{error}");
        Some(error.status)
    }
}

#[test]
fn a_healthy_read_fetches_only_what_is_wanted() {
    let group = group(4, 1);
    let mut story = Story::of(&group, &[1, 2, 3], &[]);
    story.arrive(&[3, 1, 2]);
    story.has_read(&[1, 2, 3]);
    assert_eq!(story.fetched, [1, 2, 3]);
}

/// This once hung on a stuck disk: the timer waited for half of one stripe to arrive.
#[test]
fn a_single_stripe_does_not_wait_for_itself() {
    let group = group(3, 1);
    let mut story = Story::of(&group, &[0], &[]);
    story.wait(LONE_LIMIT.saturating_sub(MS));
    assert_eq!(story.fetched, [0]);
    story.wait(MS);
    story.arrive(&[1, 2, 3]);
    story.has_read(&[0]);
}

/// This hung too: stripe 0 never arrived, so stripe 1 had nothing to be late against.
#[test]
fn a_rebuilt_stripe_makes_a_stuck_one_late() {
    let group = group(3, 2);
    let mut story = Story::of(&group, &[0, 1], &[0]);
    story.arrive(&[2, 3]);
    story.wait(200 * MS);
    story.arrive(&[4]);
    assert!(story.outcome.is_none());
    story.wait(400 * MS);
    story.has_read(&[0, 1]);
    assert_eq!(story.fetched.iter().filter(|stripe| **stripe == 0).count(), 0);
}

#[test]
fn the_last_stripe_gets_twice_as_long_as_the_first_half_took() {
    let group = group(4, 1);
    let mut story = Story::of(&group, &[0, 1, 2, 3], &[]);
    story.wait(5000 * MS);
    story.arrive(&[0, 1, 2]);
    story.wait(9999 * MS);
    assert_eq!(story.fetched, [0, 1, 2, 3]);
    story.wait(MS);
    assert_eq!(story.fetched, [0, 1, 2, 3, 4], "what has arrived is not fetched again");
    story.arrive(&[4]);
    story.has_read(&[0, 1, 2, 3]);
}

#[test]
fn a_late_stripe_still_counts_if_it_beats_its_rebuild() {
    let group = group(3, 1);
    let mut story = Story::of(&group, &[0], &[]);
    story.wait(LONE_LIMIT);
    story.arrive(&[1, 0]);
    story.has_read(&[0]);
    assert!(story.rebuilt.is_empty());
}

#[test]
fn the_second_parity_is_fetched_only_for_a_source_that_fails() {
    let group = group(2, 2);
    let mut story = Story::of(&group, &[0], &[]);
    story.is_missing(0);
    assert_eq!(story.fetched, [0, 1, 2]);
    story.is_silent(1);
    story.arrive(&[2, 3]);
    story.has_read(&[0]);
}

#[test]
fn a_suspect_is_asked_only_as_a_last_resort() {
    let group = group(2, 2);
    let mut story = Story::of(&group, &[0], &[0, 1]);
    assert_eq!(story.fetched, [2, 3]);
    story.is_missing(2);
    assert_eq!(story.fetched, [2, 3, 0, 1], "only suspects are left, so none waits for another");
    story.is_missing(1);
    story.arrive(&[3, 0]);
    story.has_read(&[0]);
}

/// A listing once took a second for each group, waiting for the same hung disk every time.
#[test]
fn a_group_of_suspects_is_read_as_soon_as_enough_of_them_answer() {
    let group = group(1, 2);
    for answering in 0..3 {
        let mut story = Story::of(&group, &[0], &[0, 1, 2]);
        story.arrive(&[answering]);
        story.has_read(&[0]);
    }
}

#[test]
fn a_rebuild_waits_for_memory_and_the_late_stripe_may_arrive_meanwhile() {
    let group = group(2, 1);
    let mut story = Story::of(&group, &[0], &[]);
    story.has_memory = false;
    story.wait(LONE_LIMIT);
    assert_eq!(story.fetched, [0]);
    story.arrive(&[0]);
    story.has_read(&[0]);
}

#[test]
fn only_servers_that_say_so_make_a_read_corrupt() {
    let group = group(2, 1);
    for (second, status) in [
        (Story::is_missing as fn(&mut _, _), Status::Corrupt),
        (Story::is_silent, Status::Unavailable),
    ] {
        let mut story = Story::of(&group, &[0], &[]);
        story.is_missing(0);
        story.is_silent(1);
        assert_eq!(story.status(), None, "the other source may yet say that its stripe is lost");
        second(&mut story, 2);
        assert_eq!(story.status(), Some(status));
    }
}

#[test]
fn a_rebuilt_stripe_that_fails_its_checksum_is_never_delivered() {
    let group = group(2, 1);
    let mut story = Story::of(&group, &[0], &[0]);
    story.is_parity_wrong = true;
    story.arrive(&[1, 2]);
    story.is_missing(0);
    assert_eq!(story.status(), Some(Status::Corrupt));
}

#[test]
fn a_rebuild_reuses_wider_fetches_and_skips_what_a_short_stripe_lacks() {
    let (group, tail) = (Group { length: 10, ..group(3, 1) }, ByteRange::new(2, LENGTH));
    let mut story = Story::new(&group, &[(0, tail), (1, WHOLE)]);
    story.run();
    story.is_missing(0);
    story.arrive(&[1, 3]);
    assert_eq!(story.fetched, [0, 1, 3]);
    let sources = vec![(1, content(1, tail)), (2, Bytes::new()), (3, content(3, tail))];
    assert_eq!(story.rebuilt, [(0, sources)]);
}

#[test]
fn an_answer_that_is_short_or_repeated_fails_the_read_without_a_panic() {
    let group = group(2, 1);
    let mut story = Story::of(&group, &[0, 1], &[]);
    let (first, second) = (story.outstanding[0].0, story.outstanding[1].0);
    story.arrive(&[0]);
    for (id, bytes) in [(first, content(0, WHOLE)), (second, Bytes::new())] {
        let error = story.read.handle(ReadEvent::Fetched(id, Ok(bytes))).unwrap_err();
        assert!(error.is_broken_invariant());
    }
}
