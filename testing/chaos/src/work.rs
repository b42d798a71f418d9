//! One rank of a job that saves or reads one file, and writes down every call.
//!
//! The ranks of a run agree on each call without talking: it follows from the run's number and
//! from the outcomes so far. A writer saves only the number after one that it has seen committed,
//! and a load shows whose save it read. So the record tells what each checkpoint inherited from,
//! even if all the ranks that saved that one died before they knew.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use sheaf::{Checkpoint, Job, Piece, Rank, Report, Settings, SheafError, Status};
use sheaf_core::Cluster;
use sheaf_core::codec::scramble;
use sheaf_local::footprint::{RankFootprint, Sizes};
use sheaf_net::os::Location;
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::{Layout, Pattern};
use crate::record::{Answer, Event, Promise, Recorder, Request, Who};

/// Checkpoints are numbered in steps of this, so that some numbers are never committed.
pub const STRIDE: u64 = 2;
const POISON: u8 = 0xa5;

/// Be one rank of a job, and record its calls. Start it with `sheaf run`, srun or mpiexec
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  sheaf run -n 8 --nodes 2 -- sheaf chaos work --records out --run 1 --file a")]
pub struct Args {
    /// The folder for this rank's record
    #[arg(long, value_name = "DIR")]
    records: PathBuf,
    /// A number that all the ranks have, and no other run
    #[arg(long, value_name = "N")]
    run: u64,
    /// The file, which only recorded runs may have saved
    #[arg(long)]
    file: String,
    /// Read and never save. The first two calls read all of the newest checkpoint
    #[arg(long)]
    read: bool,
    /// How many calls to make. A writer's first reads a few bytes of the newest, and its second
    /// saves all
    #[arg(long, value_name = "N", default_value_t = 20)]
    calls: u32,
    /// Checkpoints are between half this size and this size. The same for all runs on a file
    #[arg(long, value_name = "MB", default_value_t = 12, value_parser = clap::value_parser!(u64).range(1..))]
    megabytes: u64,
    /// The longest rest between calls
    #[arg(long, value_name = "MS", default_value_t = 600)]
    rest: u64,
}

impl Args {
    pub fn run(self) -> Result<()> {
        crate::invariants::record_in(self.records.clone());
        let settings = Settings::from_env()?;
        let (rank, size, node) = (settings.rank, settings.size, settings.node.clone());
        let cluster = match settings.location {
            // A folder may be unmounted just now, which is for the join to report.
            Location::Folder(_, options, _) => Cluster::of_folder(options).into(),
            Location::Cluster(..) => sheaf_fs::open_site(&settings.location)?.cluster,
        };
        let keep = cluster.keep;
        let in_folder = cluster.folder.is_some();
        let recorder = Recorder::create(&self.records, &format!("run-{}-rank-{rank}", self.run))?;
        recorder.note(Event::Started(Who { run: self.run, rank, size, node, keep, in_folder }))?;

        recorder.note(Event::Entered(Request::Join))?;
        let joined = Job::join_with(&settings);
        let answer = joined.as_ref().map(|_| Answer::default()).map_err(SheafError::clone);
        recorder.note(Event::Returned(answer))?;
        if let Ok(job) = joined {
            let (buffers, sizes) = (Default::default(), Sizes::now()?);
            recorder.note(Event::Library(RankFootprint::of_joining(&sizes).using(&cluster)))?;
            let mut worker = Worker { job, recorder: &recorder, buffers, sizes, pieces: 0 };
            worker.follow(Script::new(&self, size))?;
            worker.job.leave()?;
        }
        recorder.note(Event::Left)
    }
}

/// Chooses the calls.
struct Script<'a> {
    args: &'a Args,
    ranks: u32,
    random: Rng,
    /// The number and size of the newest checkpoint that the job knows of. `None` makes it look.
    newest: Option<(u64, u64)>,
    calls: u32,
}

impl<'a> Script<'a> {
    fn new(args: &'a Args, ranks: u32) -> Self {
        Self { args, ranks, random: Rng::with_seed(scramble(args.run)), newest: None, calls: 0 }
    }

    fn next(&mut self) -> Option<Request> {
        self.calls += 1;
        let (is_opening, choice) = (self.calls == 2, self.random.u8(..12));
        let (largest, least) = (self.args.megabytes * 1_000_000, self.args.megabytes * 500_000);
        let any = self.random.choice(Pattern::ALL)?;
        let request = match (self.newest, self.args.read) {
            (None, _) | (Some((0, _)), true) => self.load(None, Pattern::SignatureOnly, least),
            (Some((number, size)), true) if is_opening || choice < 5 => {
                self.load(Some(number), Pattern::Scattered, size)
            }
            (Some(_), true) if choice < 10 => self.load(None, any, least),
            (Some((number, _)), true) => {
                let near = self.random.u64(number.saturating_sub(2 * STRIDE)..=number + STRIDE);
                self.load(Some(near.max(1)), any, least)
            }
            (Some((number, _)), false) if is_opening => {
                self.save(number, Pattern::Scattered, largest, false)
            }
            (Some((number @ 1.., size)), false) if choice < 2 => {
                self.load(Some(number), Pattern::Blocks, size)
            }
            (Some((number, size)), false) => {
                let resized = self.random.u64(least..=largest);
                self.save(
                    number,
                    any,
                    if choice < 6 { resized } else { size.max(least) },
                    choice == 2,
                )
            }
        };
        (self.calls <= self.args.calls).then_some(request)
    }

    fn save(&mut self, after: u64, pattern: Pattern, span: u64, spoil: bool) -> Request {
        Request::Save {
            file: self.args.file.clone(),
            number: Checkpoint(after + STRIDE),
            layout: Layout { pattern, span, seed: self.random.u64(..) },
            spoiler: spoil.then(|| Rank(self.random.u32(..self.ranks))),
        }
    }

    fn load(&mut self, number: Option<u64>, pattern: Pattern, span: u64) -> Request {
        let layout = Layout { pattern, span, seed: self.random.u64(..) };
        Request::Load { file: self.args.file.clone(), number: number.map(Checkpoint), layout }
    }

    fn learn(&mut self, request: &Request, answer: &Result<Answer, SheafError>) {
        self.newest = match (request, answer.as_ref().map_err(|error| error.status)) {
            (_, Ok(answer)) => self.newest.max(Some((answer.number.0, answer.size))),
            (Request::Load { number: None, .. }, Err(Status::NotCommitted)) => Some((0, 0)),
            (_, Err(Status::Conflict | Status::Expired)) => None,
            _ => self.newest,
        };
    }

    fn rest(&mut self) -> Duration {
        Duration::from_millis(self.random.u64(..=self.args.rest))
    }
}

struct Worker<'a> {
    job: Job,
    recorder: &'a Recorder,
    /// The buffers are used in turn, and are full of poison otherwise. So each lies idle through
    /// the next call, and a late write shows here, and a late read in some checkpoint.
    buffers: [Vec<u8>; 2],
    /// This process's memory before the call.
    sizes: Sizes,
    /// The most pieces that a call has had.
    pieces: u64,
}

impl Worker<'_> {
    fn follow(&mut self, mut script: Script) -> Result<()> {
        while let Some(request) = script.next() {
            thread::sleep(script.rest());
            self.recorder.note(Event::Entered(request.clone()))?;
            let answer = self.call(&request);
            self.recorder.note(Event::Returned(answer.clone()))?;
            self.buffers.swap(0, 1);
            self.inspect_memory()?;
            if answer.as_ref().is_err_and(|error| error.status == Status::PeerLost) {
                break;
            }
            script.learn(&request, &answer);
        }
        Ok(())
    }

    fn call(&mut self, request: &Request) -> Result<Answer, SheafError> {
        let pieces = pieces(request, self.job.rank(), self.job.size());
        self.pieces = self.pieces.max(pieces.len() as u64);
        let length = pieces.iter().map(|piece| piece.length as usize).sum();
        let [buffer, _] = &mut self.buffers;
        buffer.resize(buffer.len().max(length), POISON);
        let buffer = &mut buffer[..length];
        let outcome = match request {
            Request::Join => unreachable!("a script is for a job that has joined"),
            Request::Load { file, number, .. } => self.job.read_all(file, *number, &pieces, buffer),
            Request::Save { file, number, layout, .. } => {
                fill(*layout, &pieces, buffer);
                self.job.write_all(file, *number, layout.span, &pieces, buffer)
            }
        };
        let answer = outcome
            .map(|Report { checkpoint, file_size, .. }| Answer::of(checkpoint, file_size, buffer));
        buffer.fill(POISON);
        answer
    }

    fn inspect_memory(&mut self) -> Result<()> {
        let spoiled = |buffer: &Vec<u8>| buffer.iter().fold(0, |sum, byte| sum | byte ^ POISON);
        if self.buffers.iter().any(|buffer| spoiled(buffer) != 0) {
            let how = format!("rank {}'s buffer changed after its call", self.job.rank());
            self.recorder.note(Event::Found(Promise::NoCollateralDamage.broken(how)))?;
        }
        let own = self.buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        let before = std::mem::replace(&mut self.sizes, Sizes::now()?);
        let footprint = RankFootprint::between(&before, &self.sizes, own, self.pieces);
        self.recorder.note(Event::Library(footprint))
    }
}

impl Answer {
    /// The answer of a rank that is left with `buffer`.
    pub fn of(number: Checkpoint, size: u64, buffer: &[u8]) -> Self {
        let signature = buffer.first_chunk().copied().map_or(0, u64::from_le_bytes);
        Self { number, size, signature, digest: xxh3_64(buffer) }
    }
}

fn pieces(request: &Request, rank: Rank, size: u32) -> Vec<Piece> {
    match request {
        Request::Join => Vec::new(),
        Request::Load { layout, .. } => layout.to_load(rank, size),
        Request::Save { layout, spoiler, .. } => {
            let mut pieces = layout.to_save(rank, size);
            pieces.extend(
                (*spoiler == Some(rank)).then_some(Piece { offset: layout.span, length: 1 }),
            );
            pieces
        }
    }
}

fn fill(layout: Layout, pieces: &[Piece], mut buffer: &mut [u8]) {
    for piece in pieces {
        let (own, rest) = buffer.split_at_mut(piece.length as usize);
        layout.fill(piece.offset, own);
        buffer = rest;
    }
}
