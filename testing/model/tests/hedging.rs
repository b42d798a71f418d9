//! Every order in which the fetches, timers and memory of one read of a small group can end.
//!
//! This runs the [`GroupRead`] that ships. Each start state is one choice of what is wanted and of
//! which servers misbehave, with up to one more of those than the group has parity.

use std::time::Duration;

use bytes::Bytes;
use sheaf_core::codec::checksum;
use sheaf_core::hedge::{GroupRead, ReadAction, ReadEvent, StoreError};
use sheaf_core::image::{Group, Stripe};
use sheaf_core::message::server::ServerError;
use sheaf_core::{AttemptId, ByteRange, Call, Epoch, ObjectId, RunId, ServerId, Status};
use stateright::{Checker, Model, Property};

const STRIPE: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Server {
    Healthy,
    /// The reader avoids it, although it works.
    Suspect,
    /// It says that it does not have its stripe.
    Lost,
    /// Its connection breaks.
    Broken,
    /// It is known to be down, and its fetches end only at their deadline.
    Down,
    /// Its fetches end only at their deadline, and the reader does not know that.
    Stuck,
}

const FAULTS: [Server; 5] =
    [Server::Suspect, Server::Lost, Server::Broken, Server::Down, Server::Stuck];

struct Reads(&'static Group);

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    servers: Vec<Server>,
    wanted: Vec<(usize, ByteRange)>,
    read: GroupRead<'static>,
    /// Fetches, timers and reservations that have not ended, in the order in which they began.
    pending: Vec<ReadAction>,
    /// Every range that has been fetched, sorted.
    fetched: Vec<(usize, ByteRange)>,
    has_been_late: bool,
    has_memory: bool,
    has_reached_deadline: bool,
    has_rebuilt_wrongly: bool,
    outcome: Option<Result<Vec<Bytes>, sheaf_core::SheafError>>,
}

/// A group whose last data stripe is half as long as the others.
fn group(width: usize, parity: usize) -> Group {
    let attempt = AttemptId { run: RunId(1), call: Call(1) };
    let object = ObjectId { attempt, epoch: Epoch(1), serial: 0 };
    let length = (width as u64 * STRIPE - STRIPE / 2) as u32;
    let mut group = Group { length, stripe_length: STRIPE as u32, stripes: Vec::new() };
    for index in 0..width + parity {
        let checksum = checksum(&content(&group, index, ByteRange::at(0, STRIPE)));
        group.stripes.push(Stripe { server: ServerId(index as u16), object, slot: 0, checksum });
    }
    group
}

/// What is stored of `range` of a stripe. No two bytes of a group are the same.
fn content(group: &Group, stripe: usize, range: ByteRange) -> Bytes {
    let end = range.end.min(group.stored_length(stripe));
    (range.start..end).map(|at| (stripe as u64 * STRIPE + at) as u8).collect()
}

impl Reads {
    /// Every run of data stripes, whole or without its first and last bytes, as a restart reads.
    /// Also every one or two whole stripes, data or parity, as a repair reads.
    fn all_wanted(&self) -> Vec<Vec<(usize, ByteRange)>> {
        let (group, mut all) = (self.0, Vec::new());
        let whole = |stripe| (stripe, ByteRange::at(0, group.stored_length(stripe)));
        for (first, last) in (0..group.stripes.len()).flat_map(|b| (0..=b).map(move |a| (a, b))) {
            let mut two = vec![whole(first), whole(last)];
            two.dedup();
            all.push(two);
            if last < group.width() {
                let mut run: Vec<_> = (first..=last).map(whole).collect();
                all.push(run.clone());
                run[0].1.start = run[0].1.end / 2;
                run[last - first].1.end -= u64::from(first < last);
                all.push(run);
            }
        }
        all.sort();
        all.dedup();
        all
    }

    fn all_servers(&self) -> Vec<Vec<Server>> {
        (0..self.0.stripes.len()).fold(vec![Vec::new()], |prefixes, _| {
            let longer = prefixes.iter().flat_map(|prefix: &Vec<_>| {
                FAULTS.iter().chain([&Server::Healthy]).map(move |it| [prefix, &[*it][..]].concat())
            });
            longer.filter(|servers| count(servers, &FAULTS) <= self.0.parity() + 1).collect()
        })
    }

    /// Carries out the read's actions until it waits or ends.
    fn run(&self, world: &mut World) {
        while world.outcome.is_none() {
            let is_suspect =
                |at: usize| matches!(world.servers[at], Server::Suspect | Server::Down);
            match world.read.next_action(Duration::ZERO, is_suspect) {
                Ok(ReadAction::Wait) => return,
                Ok(ReadAction::Done(stripes)) => world.outcome = Some(Ok(stripes)),
                Ok(ReadAction::Rebuild { stripe, length, sources }) => {
                    self.rebuild(world, stripe, length, sources);
                }
                Ok(action) => {
                    if let ReadAction::Fetch(_, stripe, range) = action {
                        world.fetched.push((stripe, range));
                        world.fetched.sort();
                    }
                    world.pending.push(action);
                }
                Err(error) => world.outcome = Some(Err(error)),
            }
        }
    }

    /// Parity gives the right bytes from the same range of enough different stripes.
    fn rebuild(
        &self,
        world: &mut World,
        stripe: usize,
        length: u64,
        mut sources: Vec<(usize, Bytes)>,
    ) {
        let range =
            world.wanted.iter().find(|it| it.0 == stripe).map(|it| it.1).unwrap_or_default();
        let given = sources.len();
        sources
            .retain(|(other, bytes)| *other != stripe && *bytes == content(self.0, *other, range));
        sources.sort();
        sources.dedup();
        world.has_rebuilt_wrongly |=
            [given, sources.len()] != [self.0.width(); 2] || length != range.len();
        world.tell(ReadEvent::Rebuilt(stripe, content(self.0, stripe, range)));
    }

    fn has_enough_parity(&self, world: &World, faults: &[Server]) -> bool {
        count(&world.servers, faults) <= self.0.parity()
    }
}

fn count(servers: &[Server], kinds: &[Server]) -> usize {
    servers.iter().filter(|server| kinds.contains(server)).count()
}

impl World {
    fn tell(&mut self, event: ReadEvent) {
        self.outcome = self.read.handle(event).err().map(Err);
    }

    fn is_stuck(&self, action: &ReadAction) -> bool {
        matches!(action, ReadAction::Fetch(_, at, _) if matches!(self.servers[*at], Server::Stuck | Server::Down))
    }

    fn status(&self) -> Option<Status> {
        Some(self.outcome.as_ref()?.as_ref().err()?.status)
    }

    /// If most of the wanted stripes are stuck, there is too little to compare them with.
    fn is_mostly_stuck(&self) -> bool {
        let stuck = self.wanted.iter().filter(|it| self.servers[it.0] == Server::Stuck).count();
        self.wanted.len() > 1 && 2 * stuck > self.wanted.len()
    }

    fn has_fetched_only_wanted(&self) -> bool {
        self.fetched.iter().all(|fetch| self.wanted.contains(fetch))
    }
}

impl Model for Reads {
    type State = World;
    /// The place in `pending` of what ends next.
    type Action = usize;

    fn init_states(&self) -> Vec<World> {
        let start = |servers, wanted: &Vec<_>| {
            let mut world = World {
                read: GroupRead::new(self.0, wanted, Duration::from_secs(1), Duration::ZERO),
                servers,
                wanted: wanted.clone(),
                pending: Vec::new(),
                fetched: Vec::new(),
                has_been_late: false,
                has_memory: false,
                has_reached_deadline: false,
                has_rebuilt_wrongly: false,
                outcome: None,
            };
            self.run(&mut world);
            world
        };
        let all = self.all_wanted();
        let with = |servers: Vec<_>| all.iter().map(move |wanted| start(servers.clone(), wanted));
        self.all_servers().into_iter().flat_map(with).collect()
    }

    /// A deadline is much longer than all else, so it comes only when nothing else can.
    fn actions(&self, world: &World, actions: &mut Vec<usize>) {
        let are_all_stuck = world.pending.iter().all(|it| world.is_stuck(it));
        let may_end = |at: &usize| are_all_stuck || !world.is_stuck(&world.pending[*at]);
        actions
            .extend((0..world.pending.len()).filter(may_end).filter(|_| world.outcome.is_none()));
    }

    fn next_state(&self, world: &World, action: usize) -> Option<World> {
        let mut world = world.clone();
        world.has_reached_deadline |= world.is_stuck(&world.pending[action]);
        let event = match world.pending.remove(action) {
            ReadAction::Fetch(id, stripe, range) => {
                let server = ServerId(stripe as u16);
                let result = match world.servers[stripe] {
                    Server::Healthy | Server::Suspect => Ok(content(self.0, stripe, range)),
                    Server::Lost => Err(StoreError::Server(server, ServerError::Missing)),
                    _ => Err(StoreError::NoAnswer(server, String::new())),
                };
                ReadEvent::Fetched(id, result)
            }
            ReadAction::StartTimer(id, _) => {
                world.has_been_late = true;
                ReadEvent::TimerFired(id)
            }
            _ => {
                world.has_memory = true;
                ReadEvent::MemoryReserved
            }
        };
        world.tell(event);
        self.run(&mut world);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no invariant is broken",
                |_, world: &World| !matches!(&world.outcome, Some(Err(error)) if error.is_broken_invariant()),
            ),
            Property::always("the read ends", |_, world: &World| {
                world.outcome.is_some() || !world.pending.is_empty()
            }),
            Property::always("the bytes are right", |reads: &Self, world: &World| {
                let right = world.wanted.iter().map(|(at, range)| content(reads.0, *at, *range));
                let wrong =
                    matches!(&world.outcome, Some(Ok(got)) if !right.eq(got.iter().cloned()));
                !wrong && !world.has_rebuilt_wrongly
            }),
            Property::always("it succeeds if parity allows", |reads: &Self, world: &World| {
                world.status().is_none() || !reads.has_enough_parity(world, &FAULTS[1..])
            }),
            Property::always("only lost stripes are corrupt", |reads: &Self, world: &World| {
                world.status() != Some(Status::Corrupt)
                    || !reads.has_enough_parity(world, &[Server::Lost])
            }),
            Property::always(
                "it does not wait for a stuck server",
                |reads: &Self, world: &World| {
                    let is_excused =
                        world.is_mostly_stuck() || !reads.has_enough_parity(world, &FAULTS);
                    !world.has_reached_deadline || is_excused
                },
            ),
            Property::always("nothing is fetched twice", |_, world: &World| {
                world.fetched.is_sorted_by(|a, b| a != b)
            }),
            Property::always(
                "nothing more is fetched without cause and memory",
                |_, world: &World| {
                    let has_cause = world.has_been_late || count(&world.servers, &FAULTS) > 0;
                    world.has_fetched_only_wanted() || (has_cause && world.has_memory)
                },
            ),
            Property::sometimes("a read gets past a stuck server", |_, world: &World| {
                matches!(world.outcome, Some(Ok(_)))
                    && world.pending.iter().any(|it| world.is_stuck(it))
            }),
            Property::sometimes("a read is corrupt", |_, world: &World| {
                world.status() == Some(Status::Corrupt)
            }),
        ]
    }
}

fn explore(width: usize, parity: usize) {
    let reads = Reads(Box::leak(Box::new(group(width, parity))));
    let checker = reads.checker().threads(4).spawn_dfs().join();
    println!("{width}+{parity}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn reads_with_one_parity_stripe() {
    (1..=4).for_each(|width| explore(width, 1));
}

#[test]
fn reads_with_two_parity_stripes() {
    (1..=3).for_each(|width| explore(width, 2));
}
