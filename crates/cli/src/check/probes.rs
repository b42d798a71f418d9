//! Trying each thing that Sheaf asks of a file system, on every rank.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use sheaf_core::digest::Digest;

use super::{Finding, Verdict, Watch};
use crate::shared::Crew;

/// All ranks race for so many names.
const RACES: usize = 16;
/// Clocks may differ by so much. A hold lapses after a minute.
const CLOSE_CLOCKS: Duration = Duration::from_secs(20);

/// It is given a directory of this rank's own.
type Probe = fn(&Path) -> Result<()>;
/// It is given one that all ranks share. Its outer error is the job's, and its inner one the folder's.
type JointProbe = fn(&mut Crew, &Path) -> Result<Result<()>>;

const PROBES: [(&str, Verdict, Probe, &str); 6] = [
    ("syncs", Verdict::Failed, syncs, "Nothing is durable without them"),
    (
        "hard links",
        Verdict::Failed,
        hard_links,
        "Sheaf needs them, also between directories. BeeGFS has those from 7.4 on",
    ),
    (
        "renames",
        Verdict::Failed,
        renames,
        "A commit is the rename of a directory, which must not replace another",
    ),
    (
        "private files",
        Verdict::Advice,
        private_files,
        "The nodes of a job pass a secret through one. Mount it with permissions",
    ),
    (
        "the identity of directories",
        Verdict::Advice,
        identities,
        "Every checkpoint would look copied, and never expire. Mount it with stable inode numbers",
    ),
    (
        "extended attributes",
        Verdict::Advice,
        attributes,
        "With `user_xattr`, a save can get past a stuck storage target",
    ),
];

const JOINT_PROBES: [(&str, Verdict, JointProbe, &str); 3] = [
    ("races for a name", Verdict::Failed, races, "Two jobs could both commit one checkpoint"),
    (
        "what another node has written",
        Verdict::Failed,
        visibility,
        "A file that was synced and closed must be read as it was written",
    ),
    (
        "clocks",
        Verdict::Advice,
        clocks,
        "No answer rests on them, but a live job may be taken for dead. Set them by NTP",
    ),
];

/// The nodes that the ranks are on.
pub struct Nodes {
    pub count: u32,
    /// The most ranks that any has.
    pub most_ranks: u32,
}

impl Nodes {
    /// Ranks are counted in slots by their nodes' names. Among a few nodes, two seldom share one.
    pub fn of(crew: &mut Crew) -> Result<Self> {
        let mut slots = vec![0; 1 << 16];
        let [low, high, ..] = Digest::of_bytes(crew.settings().node.as_bytes()).short();
        slots[usize::from(u16::from_le_bytes([low, high]))] = 1;
        crew.add_up(&mut slots)?;
        slots.retain(|ranks| *ranks > 0);
        Ok(Self {
            count: slots.len() as u32,
            most_ranks: slots.into_iter().max().unwrap_or(1) as u32,
        })
    }
}

/// The `problem` of the first rank that has one, with its node.
pub fn first_problem(crew: &mut Crew, problem: Option<String>) -> Result<Option<String>> {
    let place =
        if crew.size() > 1 { format!("on {}, ", crew.settings().node) } else { String::new() };
    let own = problem.map(|problem| (crew.rank().into(), place + &problem));
    Ok(crew.least(&[own])?.remove(0).map(|(_, problem)| problem))
}

pub fn try_all(crew: &mut Crew, watch: &Watch, dir: &Path) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    let mut note = |crew: &mut Crew, what, verdict, result: Result<()>, meaning| {
        let problem =
            first_problem(crew, result.err().map(|error| format!("{error:#}. {meaning}")))?;
        findings.push(Finding::new(what, verdict, problem));
        Ok::<_, anyhow::Error>(())
    };
    for (number, (what, verdict, probe, meaning)) in PROBES.into_iter().enumerate() {
        watch.begin(what);
        let own = dir.join(format!("{number}-{}", crew.rank()));
        let result = crew.work("Checking", |_| Ok(make_dir(&own).and_then(|()| probe(&own))))?;
        note(crew, what, verdict, result, meaning)?;
    }
    for (number, (what, verdict, probe, meaning)) in JOINT_PROBES.into_iter().enumerate() {
        watch.begin(what);
        let shared = dir.join(format!("joint-{number}"));
        let made = make_dir(&shared);
        let result = probe(crew, &shared)?;
        note(crew, what, verdict, made.and(result), meaning)?;
    }
    Ok(findings)
}

fn make_dir(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).context("a directory cannot be made")
}

fn write_synced(path: &Path, text: &str) -> Result<()> {
    let mut file = File::create_new(path).context("a file cannot be made")?;
    file.write_all(text.as_bytes()).context("a write fails")?;
    file.sync_all().context("the sync of a file fails")
}

fn syncs(dir: &Path) -> Result<()> {
    write_synced(&dir.join("file"), "text")?;
    sheaf_fs::sync_dir(&File::open(dir)?).context("the sync of a directory fails")
}

fn hard_links(dir: &Path) -> Result<()> {
    let [file, other, link] = ["file", "other", "below/link"].map(|name| dir.join(name));
    write_synced(&file, "first")?;
    write_synced(&other, "second")?;
    make_dir(&dir.join("below"))?;
    fs::hard_link(&file, &link).context("a link cannot be made")?;
    ensure!(fs::hard_link(&other, &link).is_err(), "a link replaces a name that exists");
    fs::remove_file(file)?;
    ensure!(fs::read(link)? == b"first", "a link does not keep its file");
    Ok(())
}

fn renames(dir: &Path) -> Result<()> {
    let [first, second, goal] = ["first", "second", "goal"].map(|name| dir.join(name));
    for (candidate, text) in [(&first, "first"), (&second, "second")] {
        make_dir(candidate)?;
        write_synced(&candidate.join("file"), text)?;
    }
    fs::rename(&first, &goal).context("a directory cannot be renamed")?;
    ensure!(fs::rename(&second, &goal).is_err(), "a directory replaces one that is not empty");
    fs::rename(second.join("file"), goal.join("file")).context("a file cannot replace another")?;
    ensure!(fs::read(goal.join("file"))? == b"second", "a file that was replaced is still read");
    Ok(())
}

fn private_files(dir: &Path) -> Result<()> {
    let path = dir.join("file");
    File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    let mode = path.metadata()?.mode() & 0o777;
    ensure!(mode & 0o077 == 0, "a file that was made with the mode 600 has {mode:o}");
    Ok(())
}

fn identities(dir: &Path) -> Result<()> {
    let [before, after] = ["before", "after"].map(|name| dir.join(name));
    make_dir(&before)?;
    let inode = before.metadata()?.ino();
    fs::rename(&before, &after)?;
    ensure!(after.metadata()?.ino() == inode, "a rename changes a directory's inode number");
    Ok(())
}

fn attributes(dir: &Path) -> Result<()> {
    let flags = rustix::fs::XattrFlags::empty();
    rustix::fs::setxattr(dir, "user.sheaf.check", b"set", flags).context("none can be set")
}

/// All ranks try to give one name to a file of their own, and another to a directory.
fn races(crew: &mut Crew, dir: &Path) -> Result<Result<()>> {
    let rank = crew.rank();
    let own = |race| dir.join(format!("{rank}-{race}"));
    let prepare = |race| {
        make_dir(&own(race)).and_then(|()| Ok(fs::write(own(race).join("file"), rank.to_string())?))
    };
    let mut result = (0..RACES).try_for_each(prepare);
    let mut wins = [0; 2 * RACES];
    for race in 0..RACES {
        crew.add_up(&mut [0])?;
        let linked = fs::hard_link(own(race).join("file"), dir.join(format!("link-{race}")));
        let renamed = fs::rename(own(race), dir.join(format!("dir-{race}")));
        for (count, attempt) in wins[2 * race..].iter_mut().zip([linked, renamed]) {
            *count = attempt.is_ok().into();
            let is_lost = |error: &io::Error| {
                matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::DirectoryNotEmpty)
            };
            result = result.and(
                attempt.or_else(|error| if is_lost(&error) { Ok(()) } else { Err(error.into()) }),
            );
        }
    }
    crew.add_up(&mut wins)?;
    Ok(result.and_then(|()| match wins.into_iter().find(|count| *count != 1) {
        Some(count) => bail!("{count} ranks have won one name"),
        None => Ok(()),
    }))
}

/// Each rank reads a file of one that is far from it, and a file of which all have written a few bytes.
fn visibility(crew: &mut Crew, dir: &Path) -> Result<Result<()>> {
    let (rank, size) = (crew.rank(), crew.size());
    let text_of = |rank: u32| format!("rank {rank:>10}");
    let write = || -> Result<()> {
        write_synced(&dir.join(rank.to_string()), &text_of(rank))?;
        let shared =
            File::options().write(true).create(true).truncate(false).open(dir.join("shared"))?;
        shared.write_all_at(text_of(rank).as_bytes(), u64::from(rank) * text_of(0).len() as u64)?;
        Ok(shared.sync_all()?)
    };
    let written = write();
    crew.add_up(&mut [0])?;
    let read = || -> Result<()> {
        // As in Sheaf's own calls, a listing has the client ask its server.
        fs::read_dir(dir)?.for_each(drop);
        let other = (rank + size.div_ceil(2)) % size;
        let found = fs::read(dir.join(other.to_string()))
            .with_context(|| format!("the file of rank {other} cannot be read"))?;
        ensure!(found == text_of(other).as_bytes(), "the file of rank {other} has other bytes");
        let all = String::from_iter((0..size).map(text_of));
        ensure!(
            fs::read(dir.join("shared"))? == all.as_bytes(),
            "writes to one file have undone each other"
        );
        Ok(())
    };
    Ok(written.and_then(|()| read()))
}

fn clocks(crew: &mut Crew, _: &Path) -> Result<Result<()>> {
    crew.add_up(&mut [0])?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let ends = crew.least(&[Some((now, now)), Some((!now, now))])?;
    let [earliest, latest] = [0, 1].map(|end| ends[end].map_or(now, |(_, time)| time));
    let apart = latest - earliest;
    Ok((apart <= CLOSE_CLOCKS.as_secs())
        .then_some(())
        .with_context(|| format!("two differ by {apart} s")))
}
