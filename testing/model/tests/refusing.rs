//! Promise 7's two sides, for every timing of a call's tries: a fault that the call can outlast never gets it
//! refused, and too few servers do within 60 s.
//!
//! This runs the [`RefusalClock`] and the [`TaskTries`] that ship. The call never runs out of tasks.

use std::time::Duration;

use sheaf_core::plan::Grant;
use sheaf_core::retry::{Lack, RefusalClock, Supply, TaskTries, Work};
use sheaf_core::{Cluster, Epoch, timeouts};
use stateright::{Checker, Model, Property};

// All times are in seconds.
const TICK: u64 = 4;
const PROMISED: u64 = 60;
/// What recording a refusal takes without a quorum.
const RECORDING: u64 = 8;
/// The longest cut that a job must survive is just shorter than this.
const SILENCE: u64 = 20;
/// How long a dial takes to fail, and a probe to find a server out.
const DIAL: u64 = 4;
const LONGEST_TRY: u64 = 16;
/// A server that crawls has shown it, and has failed a try since its lag showed, by this time.
/// A call that it has not held up by then is left to succeed.
const CRAWL_SHOWN: u64 = 40;

const NEVER_WRONGLY: &str = "a call that can succeed is not refused";
const IN_TIME: &str = "a call that lacks servers is refused in time";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    /// All tries fail, for less than a silence.
    ShortCut,
    /// All tries fail while the coordinator is out of touch, for however long.
    Isolation,
    /// Only aggregator 0 works. Its tasks take any time, and one of them may fail.
    LostAggregators,
    /// More servers are out than parity covers, but the call needs none of them.
    NeedlessServers,
    /// All tries fail for good, although the servers seem well.
    HiddenLoss,
    /// Only task 0 does.
    HopelessTask,
    /// As `HiddenLoss`, where each failure is excused by an older try of aggregator 0 that never ends.
    OverlappingTries,
    /// Aggregator 0 finds no room, and the others are dead.
    FullDisk,
    /// Too few servers are left, and a try may never end.
    HungServers,
    /// A server that the call needs crawls, so that tries fail, succeed or never end.
    Crawl,
}

/// A way to misuse the rule, which the model must catch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    BlamesServersForAggregators,
    IgnoresOwnIsolation,
    NeverAsksServers,
    AnySuccessStopsTheClock,
    NeverBlamesServers,
}

impl Fault {
    /// Whether each try ends within [`LONGEST_TRY`].
    fn ends_tries(self) -> bool {
        matches!(
            self,
            Self::HiddenLoss | Self::HopelessTask | Self::OverlappingTries | Self::FullDisk
        )
    }
}

struct Calls {
    fault: Fault,
    aggregators: usize,
    bug: Option<Bug>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Try {
    aggregator: usize,
    task: usize,
    age: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Call {
    clock: RefusalClock,
    tries: TaskTries,
    /// The oldest first.
    running: Vec<Try>,
    /// The time since the fault began, or since it has healed.
    time: u64,
    is_healed: bool,
    has_live_aggregator_failed: bool,
    is_refused: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Event {
    Tick,
    Heal,
    /// The try at this place in [`Call::running`] ends.
    Succeed(usize),
    Fail(usize),
    /// It fails as the other one succeeds, and their aggregators exchange tasks.
    HandOver(usize, usize),
}

impl Calls {
    fn may_succeed(&self, call: &Call, it: Try) -> bool {
        match self.fault {
            Fault::ShortCut | Fault::Isolation => call.is_healed,
            Fault::LostAggregators => it.aggregator == 0,
            Fault::NeedlessServers | Fault::Crawl => true,
            Fault::HopelessTask => it.task != 0,
            Fault::HiddenLoss | Fault::OverlappingTries | Fault::FullDisk | Fault::HungServers => {
                false
            }
        }
    }

    fn may_fail(&self, call: &Call, it: Try) -> bool {
        match self.fault {
            Fault::ShortCut | Fault::Isolation => !call.is_healed || call.time <= DIAL,
            Fault::LostAggregators => it.aggregator != 0 || !call.has_live_aggregator_failed,
            Fault::NeedlessServers => false,
            Fault::HopelessTask => it.task == 0,
            Fault::HiddenLoss | Fault::HungServers | Fault::Crawl => true,
            Fault::OverlappingTries | Fault::FullDisk => true,
        }
    }

    fn may_time_pass(&self, call: &Call) -> bool {
        match self.fault {
            Fault::ShortCut => call.is_healed || call.time + TICK < SILENCE,
            fault if fault.ends_tries() => call.running.iter().all(|it| it.age < LONGEST_TRY),
            Fault::Crawl => call.time < CRAWL_SHOWN || call.has_live_aggregator_failed,
            _ => true,
        }
    }

    fn supply(&self, call: &Call) -> Supply {
        // A change takes a dial to show, whichever way it goes.
        let shows_fault = (call.time > DIAL) != call.is_healed;
        match self.fault {
            _ if !shows_fault || self.bug == Some(Bug::NeverAsksServers) => Supply::Enough,
            Fault::ShortCut | Fault::Isolation | Fault::HungServers => Supply::TooFew,
            Fault::NeedlessServers => Supply::Short,
            Fault::Crawl if call.time < CRAWL_SHOWN => Supply::Lagging,
            Fault::Crawl => Supply::Crawling,
            Fault::LostAggregators | Fault::HiddenLoss | Fault::HopelessTask => Supply::Enough,
            Fault::OverlappingTries | Fault::FullDisk => Supply::Enough,
        }
    }

    /// By when the call must be refused. `None` if it must not be.
    fn deadline(&self) -> Option<u64> {
        match self.fault {
            fault if fault.ends_tries() => Some(PROMISED),
            Fault::HungServers | Fault::Crawl => Some(PROMISED - RECORDING),
            _ => None,
        }
    }

    fn tick(&self, call: &mut Call) {
        call.time = PROMISED.min(call.time + TICK);
        // Ages matter only where they are limited.
        if self.fault.ends_tries() {
            call.running.iter_mut().for_each(|it| it.age += TICK);
        }
        let is_isolated = self.fault == Fault::Isolation && !call.is_healed && call.time > 2 * DIAL;
        let is_in_touch = !is_isolated || self.bug == Some(Bug::IgnoresOwnIsolation);
        call.clock.advance(Duration::from_secs(TICK), is_in_touch);
        call.clock.observe(self.supply(call));
        call.is_refused |= call.clock.lacks_servers() || call.clock.overdue().is_some();
    }

    fn succeed(&self, call: &mut Call, it: Try) {
        call.tries.works(it.aggregator);
        call.clock.done(Work::Task(it.task));
        if self.bug == Some(Bug::AnySuccessStopsTheClock) {
            call.clock.tasks_ended();
        }
    }

    fn fail(&self, call: &mut Call, place: usize) {
        let grant = |place: usize| {
            let Try { aggregator, task, .. } = call.running[place];
            Grant { epoch: Epoch(1 + place as u32), task, aggregator, since: Duration::ZERO }
        };
        let failed = grant(place);
        let others = (0..self.aggregators).filter(|other| *other != place).map(grant);
        let endless = Grant { epoch: Epoch(0), aggregator: 0, ..failed };
        let others = others.chain((self.fault == Fault::OverlappingTries).then_some(endless));
        let is_full = self.fault == Fault::FullDisk;
        let is_dead = is_full && failed.aggregator != 0;
        let lack = if is_full && !is_dead { Lack::RoomInReach } else { Lack::Service };
        if !is_dead && self.bug != Some(Bug::NeverBlamesServers) {
            call.tries.blames_servers(failed.aggregator);
        }
        let is_before_lag_shows = self.fault == Fault::Crawl && call.time <= DIAL;
        call.has_live_aggregator_failed |= failed.aggregator == 0 && !is_before_lag_shows;
        call.is_refused |= match self.bug == Some(Bug::BlamesServersForAggregators) {
            true => !call.clock.failed(Work::Task(failed.task), lack),
            false => !call.tries.failed(failed, lack, others, &mut call.clock),
        };
    }
}

impl Call {
    /// Ends the try that `aggregator` has, and gives it `task`.
    fn grant(&mut self, aggregator: usize, task: usize) {
        self.running.retain(|it| it.aggregator != aggregator);
        self.running.push(Try { aggregator, task, age: 0 });
    }
}

impl Model for Calls {
    type State = Call;
    type Action = Event;

    /// The fault strikes before any aggregator has done a task, or after some or all have.
    fn init_states(&self) -> Vec<Call> {
        let first_try = |aggregator| Try { aggregator, task: aggregator, age: 0 };
        let mut call = Call {
            clock: RefusalClock::new(&Cluster::default(), timeouts::DEFAULT_SILENCE),
            tries: TaskTries::default(),
            running: (0..self.aggregators).map(first_try).collect(),
            time: 0,
            is_healed: false,
            has_live_aggregator_failed: false,
            is_refused: false,
        };
        let mut calls = vec![call.clone()];
        for aggregator in 0..self.aggregators {
            call.tries.works(aggregator);
            calls.push(call.clone());
        }
        calls
    }

    fn actions(&self, call: &Call, events: &mut Vec<Event>) {
        if call.is_refused {
            return;
        }
        events.extend(self.may_time_pass(call).then_some(Event::Tick));
        let may_heal = matches!(self.fault, Fault::ShortCut | Fault::Isolation) && !call.is_healed;
        events.extend(may_heal.then_some(Event::Heal));
        let places = 0..self.aggregators;
        let successes = places.clone().filter(|place| self.may_succeed(call, call.running[*place]));
        events.extend(successes.clone().map(Event::Succeed));
        for place in places.filter(|place| self.may_fail(call, call.running[*place])) {
            // An aggregator rests after a failure, so one that works takes the task.
            events.extend((self.fault != Fault::HopelessTask).then_some(Event::Fail(place)));
            let takers = successes.clone().filter(|taker| *taker != place);
            events.extend(takers.map(|taker| Event::HandOver(place, taker)));
        }
    }

    fn next_state(&self, before: &Call, event: Event) -> Option<Call> {
        let mut call = before.clone();
        let running = &before.running;
        match event {
            Event::Tick => self.tick(&mut call),
            Event::Heal => {
                call.is_healed = true;
                call.time = 0;
            }
            Event::Succeed(place) => {
                self.succeed(&mut call, running[place]);
                call.grant(running[place].aggregator, running[place].task);
            }
            Event::Fail(place) => {
                self.fail(&mut call, place);
                call.grant(running[place].aggregator, running[place].task);
            }
            Event::HandOver(place, taker) => {
                self.fail(&mut call, place);
                self.succeed(&mut call, running[taker]);
                call.grant(running[taker].aggregator, running[place].task);
                call.grant(running[place].aggregator, running[taker].task);
            }
        }
        Some(call)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_WRONGLY, |calls, call| {
                !call.is_refused || calls.deadline().is_some()
            }),
            Property::<Self>::always(IN_TIME, |calls, call| {
                calls.deadline().is_none_or(|deadline| call.time < deadline)
            }),
        ]
    }
}

fn holds(faults: &[Fault]) {
    for &fault in faults {
        let counts = match fault {
            // The other tasks need an aggregator too.
            Fault::HopelessTask => 2..=3,
            // Hope ends only when many have failed.
            Fault::OverlappingTries => 3..=3,
            Fault::FullDisk => 1..=2,
            // With three, each has millions of states.
            Fault::ShortCut | Fault::Isolation | Fault::Crawl => 1..=2,
            _ => 1..=3,
        };
        for aggregators in counts {
            let checker = Calls { fault, aggregators, bug: None }.checker().spawn_bfs().join();
            println!("{} states of {fault:?} with {aggregators}", checker.unique_state_count());
            checker.assert_properties();
        }
    }
}

#[test]
fn a_call_that_can_succeed_is_never_refused() {
    holds(&[Fault::ShortCut, Fault::Isolation, Fault::LostAggregators, Fault::NeedlessServers]);
}

#[test]
fn a_call_that_lacks_servers_is_refused_within_a_minute() {
    holds(&[Fault::HiddenLoss, Fault::HopelessTask, Fault::HungServers, Fault::Crawl]);
}

#[test]
fn the_deadline_ends_what_each_other_limit_excuses() {
    holds(&[Fault::OverlappingTries, Fault::FullDisk]);
    let bug = Some(Bug::NeverBlamesServers);
    let calls = Calls { fault: Fault::OverlappingTries, aggregators: 3, bug };
    assert!(calls.checker().spawn_bfs().join().discovery(IN_TIME).is_some());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (bug, fault, promise) in [
        (Bug::BlamesServersForAggregators, Fault::LostAggregators, NEVER_WRONGLY),
        (Bug::IgnoresOwnIsolation, Fault::Isolation, NEVER_WRONGLY),
        (Bug::NeverAsksServers, Fault::HungServers, IN_TIME),
        (Bug::NeverAsksServers, Fault::Crawl, IN_TIME),
        (Bug::AnySuccessStopsTheClock, Fault::HopelessTask, IN_TIME),
    ] {
        let checker = Calls { fault, aggregators: 2, bug: Some(bug) }.checker().spawn_bfs().join();
        assert!(checker.discovery(promise).is_some(), "{bug:?} does not break \"{promise}\"");
    }
}
