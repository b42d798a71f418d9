//! Real saves and restarts, of which every byte is checked.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::statvfs::statvfs;
use serde::Serialize;
use sheaf::{Checkpoint, Compression, Format, Job, Location, Piece, Settings};
use sheaf_core::codec::scramble;

use super::mount::Mount;
use super::probes::{Nodes, first_problem};
use crate::shared::Crew;
use crate::show::{self, Size};

/// What each rank has in the first save, and in the first large one.
const SMALL: u64 = 4 << 10;
const FIRST_LARGE: u64 = 1 << 20;
const GROWTH: u64 = 4;
/// The most that a node's ranks have together.
const MOST_OF_A_NODE: u64 = 1 << 30;
/// No larger save follows one that took so long, with its restart.
const LONG_ENOUGH: Duration = Duration::from_millis(2500);

#[derive(Serialize)]
pub struct Speed {
    format: Format,
    /// The size of the largest checkpoint.
    bytes: u64,
    save_seconds: f64,
    restart_seconds: f64,
    small_save_seconds: f64,
}

impl Speed {
    pub const HEADING: [&str; 5] = ["FORMAT", "CHECKPOINT OF", "SAVE", "RESTART", "SMALL SAVE"];

    fn rate(&self, seconds: f64) -> f64 {
        self.bytes as f64 / seconds
    }

    pub fn cells(&self) -> [String; 5] {
        let rate = |seconds| format!("{}/s", Size(self.rate(seconds) as u64));
        let small = format!("{:.0} ms", self.small_save_seconds * 1e3);
        [
            self.format.to_string(),
            Size(self.bytes).to_string(),
            rate(self.save_seconds),
            rate(self.restart_seconds),
            small,
        ]
    }
}

/// What to change, going by the `speeds` of the two formats.
pub fn advice(speeds: &[Speed], mount: &Mount) -> Option<String> {
    let [segments, flat] = speeds else { return None };
    let mut advice = Vec::new();
    let ratio = segments.rate(segments.save_seconds) / flat.rate(flat.save_seconds);
    if ratio > 2.0 {
        advice.push(format!(
            "segments are saved {ratio:.0} times as fast as a flat file. Keep that default, and with \
             SHEAF_FILES set SHEAF_FORMAT=segments"
        ));
        advice.extend(
            (mount.kind == "lustre")
                .then(|| "For flat files, try more stripes: lfs setstripe -c -1 DIR".into()),
        );
    }
    if segments.small_save_seconds > 1.0 {
        advice.push("Even a small save takes over a second, so changes of names or syncs are slow. Save in the background".into());
    }
    (!advice.is_empty()).then(|| advice.join(". "))
}

/// Saves ever larger checkpoints in the `dir` at this `location`. The inner error is the folder's.
pub fn time(
    crew: &mut Crew,
    location: Location,
    dir: &Path,
    format: Format,
    nodes: &Nodes,
) -> Result<Result<Speed, String>> {
    let _spinner = crew.is_first().then(|| show::spinner("Saving"));
    // Two checkpoints are kept, and a third is being written.
    let room = crew.lead("Saving", || {
        Ok(statvfs(dir).map_or(u64::MAX, |it| it.blocks_available() * it.fragment_size()) / 8)
    })?;
    let most = (MOST_OF_A_NODE / u64::from(nodes.most_ranks))
        .min(room / u64::from(crew.size()))
        .max(SMALL)
        / SMALL
        * SMALL;
    let job = format!("{}/{format}", crew.settings().job);
    let settings =
        Settings { location, job, compression: Compression::Off, ..crew.settings().clone() };
    let joined = Job::join_with(&settings).map_err(|error| error.to_string());
    if let Some(problem) = first_problem(crew, joined.as_ref().err().cloned())? {
        return Ok(Err(problem));
    }
    let Ok(job) = joined else { return Ok(Err("the join has failed".into())) };
    let mut trial = Trial { job, dir, file: format.to_string(), number: 0 };
    let mut speed = Speed {
        format,
        bytes: 0,
        save_seconds: 0.0,
        restart_seconds: 0.0,
        small_save_seconds: f64::MAX,
    };
    let large = std::iter::successors(Some(FIRST_LARGE.min(most)), |last| {
        (*last < most).then(|| most.min(last * GROWTH))
    });
    let mut problem = None;
    for share in [SMALL; 3].into_iter().chain(large) {
        let timed = trial.save_and_restart(crew, share)?;
        problem = first_problem(crew, timed.as_ref().err().cloned())?;
        let (Ok(own), None) = (timed, &problem) else { break };
        // A call ends on all ranks at once, so the last to enter it has the least time.
        let least = crew.least(&own.map(|time| Some((time.as_nanos() as u64, time))))?;
        let [save, restart] = [0, 1].map(|at| least[at].map_or(own[at], |(_, time)| time));
        (speed.save_seconds, speed.restart_seconds) = (save.as_secs_f64(), restart.as_secs_f64());
        speed.bytes = share * u64::from(crew.size());
        speed.small_save_seconds = speed.small_save_seconds.min(speed.save_seconds);
        if save + restart >= LONG_ENOUGH {
            break;
        }
    }
    trial.job.leave().ok();
    // The other format needs the room.
    crew.add_up(&mut [0])?;
    crew.on_first("Saving", || {
        Ok(fs::remove_dir_all(dir.join(format!("{}.sheaf", trial.file))).ok())
    })?;
    Ok(problem.map_or(Ok(speed), Err))
}

struct Trial<'a> {
    job: Job,
    dir: &'a Path,
    file: String,
    number: u64,
}

impl Trial<'_> {
    /// Each rank saves a `share`, and reads that of a rank that is far from it. Gives the time of both calls.
    fn save_and_restart(
        &mut self,
        crew: &mut Crew,
        share: u64,
    ) -> Result<Result<[Duration; 2], String>> {
        self.number += 1;
        let (rank, ranks, number) = (u64::from(crew.rank()), u64::from(crew.size()), self.number);
        let pieces = [rank, (rank + ranks.div_ceil(2)) % ranks]
            .map(|rank| Piece { offset: rank * share, length: share });
        let words = |piece: Piece| {
            (piece.offset / 8..).map(move |at| scramble(at ^ (number << 56)).to_ne_bytes())
        };
        let mut bytes = vec![0; share as usize];
        bytes.as_chunks_mut().0.iter_mut().zip(words(pieces[0])).for_each(|(to, word)| *to = word);

        let began = Instant::now();
        let saved =
            self.job.write_all(&self.file, Checkpoint(number), share * ranks, &pieces[..1], &bytes);
        let save = began.elapsed();
        if let Err(error) = saved {
            return Ok(Err(format!("a save fails: {error}")));
        }
        forget_cached(&self.dir.join(format!("{}.sheaf/{number}", self.file)));
        bytes.fill(0);
        let began = Instant::now();
        let read = self.job.read_all(&self.file, None, &pieces[1..], &mut bytes);
        let restart = began.elapsed();
        Ok(match read {
            Err(error) => Err(format!("a restart fails: {error}")),
            Ok(_)
                if bytes
                    .as_chunks::<8>()
                    .0
                    .iter()
                    .zip(words(pieces[1]))
                    .all(|(found, word)| *found == word) =>
            {
                Ok([save, restart])
            }
            Ok(_) => Err("a restart gives other bytes than were saved".into()),
        })
    }
}

/// Has this node read the files in `dir` from storage, as the next job would.
fn forget_cached(dir: &Path) {
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        match File::open(&path) {
            Ok(_) if path.is_dir() => forget_cached(&path),
            Ok(file) => _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED),
            Err(_) => {}
        }
    }
}
