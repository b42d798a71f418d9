//! The ranks that carry out one command together. Without a launcher there is one.
//!
//! They are a job, and talk only by its [tallies](Job::tally). Every tally can carry an error. So a rank that
//! fails need only return: whichever tally the others have come to gives them its error. Only the first prints.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sheaf::{Job, Location, Settings};
use sheaf_core::codec::{decode, encode};
use sheaf_core::digest::Digest;
use sheaf_core::tree::Tally;
use sheaf_core::{ByteRange, Rank, SheafError, Status};
use sheaf_local::{CommandClient, fresh_job_name};
use sheaf_net::ExtraBuffers;
use sheaf_net::os::variables::{self, environment};

use super::BLOCK;
use super::progress::{Display, Progress};
use crate::output::Output;
use crate::show;

/// How often ranks that are at work tell each other how far they have come.
const TALLY_EVERY: Duration = Duration::from_millis(250);
/// One tally has at most so many keys.
const PAGE: usize = 4096;
const FAILURE: u32 = u32::MAX;
/// Each thread has buffers, and a node may have a rank on each of its cores.
const MOST_THREADS_ALONE: usize = 8;
const MOST_THREADS_OF_A_RANK: usize = 4;
/// Buffers that are kept for the next read. Mapping each anew would take longer than filling it.
const BUFFERS_A_THREAD: usize = 12 << 20;

#[derive(clap::Args)]
pub struct CrewOption {
    // Lets each task of a launch run a command of its own. It is off because a launch is how a user asks
    // for many machines' speed. Turn it on where only one rank runs the command. See journal/commands.md.
    /// Under a launcher, do not share the work with the other ranks
    #[arg(long)]
    alone: bool,
}

/// The command is to exit with this status, and whatever is to be said has been.
#[derive(Debug)]
pub struct Reported(pub u8);

impl fmt::Display for Reported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "exit status {}", self.0)
    }
}

impl std::error::Error for Reported {}

pub struct Crew {
    settings: Settings,
    /// A rank that is alone needs one only to save.
    job: Option<Job>,
    /// The folder in which the ranks have met, if they could not in the store.
    scratch: Option<PathBuf>,
    /// Whether all ranks have the error that is being returned.
    shares_error: bool,
    is_lost: bool,
}

/// The stores and the files that a command works on. The same words may name others in another directory or
/// environment.
#[derive(Hash)]
pub struct Subject(Vec<Option<PathBuf>>);

impl Subject {
    pub fn of<'a>(clients: impl IntoIterator<Item = &'a CommandClient>) -> Self {
        let paths = |client: &CommandClient| match client.site.location() {
            Location::Folder(dir, _, from) => [Some(dir), from],
            Location::Cluster(file, ..) => [Some(file), None],
        };
        Self(clients.into_iter().flat_map(paths).map(|path| path.map(without_parents)).collect())
    }

    pub fn and_file(mut self, path: &Path) -> Result<Self> {
        self.0.push(Some(without_parents(std::path::absolute(path)?)));
        Ok(self)
    }
}

/// Resolves a `path` as far as its last `..`. Links further on may lead to other names on each node.
fn without_parents(path: PathBuf) -> PathBuf {
    let resolve = || {
        let start = path.ancestors().find(|start| start.ends_with(".."))?;
        Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?))
    };
    resolve().unwrap_or(path)
}

impl CrewOption {
    /// Has the ranks meet at `location`, and each do the `work`. If they only read there and cannot write, they
    /// meet in the directory `elsewhere`.
    pub fn run<T>(
        &self,
        location: Location,
        subject: Subject,
        elsewhere: Option<&Path>,
        work: impl FnOnce(&mut Crew) -> Result<T>,
    ) -> Result<T> {
        let advice = "the ranks of a launch share one command, unless it has --alone";
        let crew = Crew::of(self.settings(location.clone()), elsewhere).context(advice)?;
        let alone = || Crew::of(alone_at(location), None);
        crew.if_agreed(&subject)?.map_or_else(alone, Ok)?.carry_out(work)
    }

    /// Who this rank is, in a job at `location`.
    pub fn settings(&self, location: Location) -> Settings {
        match Settings::launched_at(location.clone()).filter(|_| !self.alone) {
            // The launch may go on to run a model, whose job has the launch's own name.
            Some(settings) => Settings { job: format!("{}/command", settings.job), ..settings },
            None => alone_at(location),
        }
    }
}

fn alone_at(location: Location) -> Settings {
    Settings::new(location, &fresh_job_name(), Rank(0), 1)
}

impl Crew {
    /// Waits for the other ranks that the `settings` call for. See [`CrewOption::run`] for `elsewhere`.
    pub fn of(settings: Settings, elsewhere: Option<&Path>) -> Result<Self> {
        let mut crew =
            Self { settings, job: None, scratch: None, shares_error: false, is_lost: false };
        if crew.size() > 1 {
            crew.join(elsewhere)?;
        }
        Ok(crew)
    }

    /// Has each rank do the `work`, and gives all one result.
    pub fn carry_out<T>(mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let _buffers = ExtraBuffers::of(self.threads() * BUFFERS_A_THREAD);
        let result = work(&mut self);
        let result = self.agree(result);
        self.end(result)
    }

    fn join(&mut self, elsewhere: Option<&Path>) -> Result<()> {
        let refusal = match Job::join_with(&self.settings) {
            Ok(job) => {
                self.job = Some(job);
                return Ok(());
            }
            Err(refusal) => refusal,
        };
        let is_closed = matches!(refusal.status, Status::Denied | Status::NoSpace)
            && matches!(self.settings.location, Location::Folder(..));
        let Some(dir) = elsewhere.filter(|_| is_closed) else { return Err(refusal.into()) };
        let name = format!(".sheaf-meeting-{}", Digest::of_bytes(self.settings.job.as_bytes()));
        let scratch = std::path::absolute(dir.join(name))?;
        let join = || -> Result<Job> {
            fs::create_dir_all(&scratch)?;
            let location = Location::folder(scratch.clone(), &|_| None)?;
            Ok(Job::join_with(&Settings { location, ..self.settings.clone() })?)
        };
        let nowhere = || {
            format!("the ranks can meet neither in the store ({refusal}) nor in {}", dir.display())
        };
        let joined = join().inspect_err(|_| _ = fs::remove_dir_all(&scratch));
        self.job = Some(joined.with_context(nowhere)?);
        self.scratch = Some(scratch);
        Ok(())
    }

    /// Ranks whose arguments differ, or name other things, have a command each, and share nothing.
    fn if_agreed(mut self, subject: &Subject) -> Result<Option<Self>> {
        let arguments = Vec::from_iter(std::env::args_os().skip(1));
        let own = u64::from_le_bytes(Digest::of_items([(arguments, subject)]).short());
        let ends = self.least(&[Some((own, own)), Some((!own, own))])?;
        match ends.iter().flatten().all(|(_, found)| *found == own) {
            true => Ok(Some(self)),
            false => self.end(Ok(None)),
        }
    }

    /// A launcher may end all ranks when the first fails, so none leaves before the error has been printed.
    fn end<T>(mut self, mut result: Result<T>) -> Result<T> {
        if self.size() > 1 && !self.is_lost {
            if let Err(error) = &result {
                if self.is_first() {
                    show::failure(error);
                }
                result = Err(Reported(1).into());
            }
            self.tally(Tally::default()).ok();
        }
        let is_first = self.is_first();
        let left = self.job.map_or(Ok(()), Job::leave);
        if let Some(scratch) = self.scratch.filter(|_| is_first) {
            fs::remove_dir_all(scratch).ok();
        }
        result.and_then(|done| Ok(left.map(|()| done)?))
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn rank(&self) -> u32 {
        self.settings.rank.0
    }

    pub fn size(&self) -> u32 {
        self.settings.size
    }

    pub fn is_first(&self) -> bool {
        self.rank() == 0
    }

    /// How many threads this rank should work with. Even on one core, a second hides the waits of the first.
    pub fn threads(&self) -> usize {
        let most = if self.size() == 1 { MOST_THREADS_ALONE } else { MOST_THREADS_OF_A_RANK };
        thread::available_parallelism().map_or(1, usize::from).clamp(2, most)
    }

    /// This rank's share of so many bytes. It starts at a multiple of [`BLOCK`].
    pub fn share(&self, bytes: u64) -> ByteRange {
        let blocks = u128::from(bytes.div_ceil(BLOCK));
        let start =
            |rank| bytes.min((blocks * u128::from(rank) / u128::from(self.size())) as u64 * BLOCK);
        ByteRange::new(start(self.rank()), start(self.rank() + 1))
    }

    /// Prints the command's result, once.
    pub fn print(
        &self,
        output: &Output,
        value: &impl Serialize,
        text: impl fmt::Display,
    ) -> Result<()> {
        if self.is_first() { output.print(value, text) } else { Ok(()) }
    }

    /// The job, for a collective call. This fails on all ranks if one has failed before.
    pub fn job(&mut self) -> Result<&mut Job> {
        self.tally(Tally::default())?;
        Ok(match &mut self.job {
            Some(job) => job,
            none => {
                let compression =
                    variables::word(&environment, "SHEAF_COMPRESS")?.unwrap_or_default();
                none.insert(Job::join_with(&Settings { compression, ..self.settings.clone() })?)
            }
        })
    }

    fn tally(&mut self, own: Tally) -> Result<Tally> {
        let size = self.size();
        let Some(job) = self.job.as_mut().filter(|_| size > 1) else { return Ok(own) };
        let tallied = job.tally(own);
        self.is_lost |= tallied.is_err();
        let all = tallied?;
        let Some((_, failure)) = all.least.get(&FAILURE) else { return Ok(all) };
        self.shares_error = true;
        Err(match decode::<(Option<Status>, String)>(failure)? {
            (Some(status), message) => status.because(message).into(),
            (None, message) => anyhow!(message),
        })
    }

    /// Gives all ranks the error of the first that has one.
    pub fn agree<T>(&mut self, result: Result<T>) -> Result<T> {
        if self.size() == 1 || self.is_lost || result.is_err() && self.shares_error {
            return result;
        }
        let failure = result.as_ref().err().map(|error| {
            let status = error.downcast_ref::<SheafError>().map(|it| it.status);
            let whose =
                if self.is_first() { String::new() } else { format!("rank {}: ", self.rank()) };
            (FAILURE, (self.rank().into(), encode(&(status, format!("{whose}{error:#}")))))
        });
        match self.tally(Tally { least: failure.into_iter().collect(), ..Tally::default() }) {
            Err(_) if self.is_lost && result.is_err() => result,
            tallied => tallied.and(result),
        }
    }

    /// Goes on after an error that all ranks have.
    pub fn forget_error(&mut self) {
        self.shares_error = false;
    }

    /// Replaces each of this rank's `numbers` with its sum over all ranks.
    pub fn add_up(&mut self, numbers: &mut [u128]) -> Result<()> {
        for page in numbers.chunks_mut(PAGE) {
            let sums = (0..).zip(page.iter().copied()).filter(|(_, number)| *number != 0).collect();
            let all = self.tally(Tally { sums, ..Tally::default() })?;
            (0..).zip(page).for_each(|(key, sum)| *sum = all.sums.get(&key).copied().unwrap_or(0));
        }
        Ok(())
    }

    /// For each place in a list of `findings`, the one with the least number that any rank has.
    pub fn least<T: Serialize + DeserializeOwned>(
        &mut self,
        findings: &[Option<(u64, T)>],
    ) -> Result<Vec<Option<(u64, T)>>> {
        let mut least = Vec::new();
        for page in findings.chunks(PAGE) {
            let own = (0..)
                .zip(page)
                .filter_map(|(key, it)| it.as_ref().map(|it| (key, (it.0, encode(&it.1)))));
            let all = self.tally(Tally { least: own.collect(), ..Tally::default() })?;
            for key in 0..page.len() as u32 {
                let found =
                    all.least.get(&key).map(|(number, it)| decode(it).map(|it| (*number, it)));
                least.push(found.transpose()?);
            }
        }
        Ok(least)
    }

    /// Has the first rank do a `step`, and gives all its result.
    pub fn lead<T: Serialize + DeserializeOwned + Send>(
        &mut self,
        doing: &str,
        step: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let done = self.on_first(doing, step)?;
        let shared = self.least(&[done.map(|done| (0, done))])?.pop().flatten();
        shared.map(|(_, done)| done).context("the first rank has given no result")
    }

    /// Has the first rank do a `step`, whose result only that rank gets.
    pub fn on_first<T: Send>(
        &mut self,
        doing: &str,
        step: impl FnOnce() -> Result<T> + Send,
    ) -> Result<Option<T>> {
        let is_first = self.is_first();
        self.work(doing, |_| is_first.then(step).transpose())
    }

    /// Has each rank do its `work`, and shows their progress. It may take any time, since a rank goes on
    /// answering the others meanwhile. If one fails, all give up.
    pub fn work<T: Send>(
        &mut self,
        doing: &str,
        work: impl FnOnce(&Progress) -> Result<T> + Send,
    ) -> Result<T> {
        let (progress, mut display) = (&Progress::default(), Display::new(doing));
        thread::scope(|scope| {
            let (ending, end) = mpsc::channel();
            thread::Builder::new().spawn_scoped(scope, move || ending.send(work(progress)).ok())?;
            let mut result = None;
            loop {
                if result.is_none() {
                    result = match end.recv_timeout(TALLY_EVERY) {
                        Ok(ended) => Some(ended?),
                        Err(RecvTimeoutError::Timeout) => None,
                        Err(died) => return Err(died.into()),
                    };
                }
                let [done, total] = [&progress.done, &progress.total].map(|it| it.load(Relaxed));
                let mut counts = [result.is_none().into(), done.into(), total.into()];
                self.add_up(&mut counts).inspect_err(|_| progress.give_up())?;
                let [working, done, total] = counts;
                if let Some(result) = result.take_if(|_| working == 0) {
                    return Ok(result);
                }
                if self.is_first() {
                    display.show(done as u64, total as u64);
                }
            }
        })
    }
}
