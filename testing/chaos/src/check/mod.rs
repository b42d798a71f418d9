//! Holding the records against the promises. Nothing here asks the cluster anything.
//!
//! An error is a broken promise unless the records show its cause. Where two times are compared,
//! any doubt that the clocks leave is decided in the cluster's favour.

mod calls;
mod files;
mod history;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use sheaf_local::footprint::NodeFootprint;

pub use self::files::expected;
use self::history::History;
use crate::record::{self, Event, Promise, Time, Violation};

const MB: f64 = 1e6;
const VIOLATIONS_SHOWN: usize = 40;

/// Check the records of one cluster against every promise
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf chaos check --skew 100 records-a records-b")]
pub struct Args {
    /// Folders that hold records, at any depth
    #[arg(required = true, value_name = "DIR")]
    folders: Vec<PathBuf>,
    #[command(flatten)]
    allowances: Allowances,
}

/// What the records cannot show of the world in which they were made.
#[derive(clap::Args, Default)]
pub struct Allowances {
    /// How far the machines' clocks may differ
    #[arg(long, value_name = "MS", default_value_t = 100)]
    skew: u32,
    // This and the next spare a record from false alarms. They are off because each excuses
    // failures. Turn one on only if the record was made under such faults. Nothing was measured.
    // See journal/chaos.md.
    /// Ranks were paused or cut off, so a run may be lost although none died
    #[arg(long)]
    silent_ranks: bool,
    /// More failed than promise 7 covers, so any call may be refused
    #[arg(long)]
    outages: bool,
}

impl Allowances {
    fn skew(&self) -> Time {
        f64::from(self.skew) / 1000.0
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        let mut summary = Summary::default();
        summary.add(&self.folders, &self.allowances)?;
        summary.conclude()
    }
}

/// What the records show.
#[derive(Default)]
pub struct Summary {
    counts: BTreeMap<String, u64>,
    peaks: BTreeMap<String, f64>,
    violations: Vec<Violation>,
}

impl Summary {
    /// Checks the records of one more cluster.
    pub fn add(&mut self, folders: &[PathBuf], allowances: &Allowances) -> Result<()> {
        let files = folders.iter().map(|folder| record::read_all(folder));
        self.check(&History::new(files.collect::<Result<Vec<_>>>()?.concat())?, allowances);
        Ok(())
    }

    /// Prints the summary, and fails if a promise was broken.
    pub fn conclude(&self) -> Result<()> {
        print!("{self}");
        ensure!(self.violations.is_empty(), "promises were broken {} times", self.violations.len());
        Ok(())
    }

    fn check(&mut self, history: &History, allowances: &Allowances) {
        history.other_events.iter().for_each(|event| self.consider(event));
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for call in history.calls.values() {
            calls::check(history, call, allowances, self);
            by_file.entry(call.file()).or_default().push(call);
        }
        let by_file = by_file.values().flat_map(|calls| files::check(calls, allowances.skew()));
        self.violations.extend(by_file);
        self.check_library_memory(history);
        for (fault, _) in &history.faults {
            self.count("faults".into(), 1);
            self.count(format!("faults: {}", fault.what), 1);
        }
    }

    fn consider(&mut self, event: &Event) {
        match event {
            Event::Found(violation) => self.violations.push(violation.clone()),
            Event::Counted { what, count } => self.count(what.clone(), *count),
            Event::Peak { role, bytes, limit } => self.note_memory(role, *bytes, *limit),
            _ => {}
        }
    }

    fn check_library_memory(&mut self, history: &History) {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for member in history.runs.values().flat_map(BTreeMap::values) {
            nodes.entry((member.who.run, &member.who.node)).or_default().push(&member.footprint);
        }
        for node in nodes.into_values().map(|ranks| NodeFootprint::of(ranks.into_iter())) {
            self.note_memory("node's library", node.proportional, node.limit);
            self.peak("MB in one node's sum of resident sizes", node.resident as f64 / MB);
        }
    }

    fn note_memory(&mut self, what: &str, bytes: u64, limit: u64) {
        self.peak(&format!("MB in one {what}"), bytes as f64 / MB);
        let over =
            || Promise::BoundedMemory.broken(format!("one {what} took {bytes} of {limit} bytes"));
        self.violations.extend((bytes > limit).then(over));
    }

    fn count(&mut self, what: String, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    fn peak(&mut self, what: &str, value: f64) {
        let peak = self.peaks.entry(what.to_owned()).or_default();
        *peak = peak.max(value);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(out, "{count:>8}  {what}"))?;
        writeln!(out, "\nAt most:")?;
        self.peaks.iter().try_for_each(|(what, peak)| writeln!(out, "{peak:>8.1}  {what}"))?;
        writeln!(out, "\nViolations: {}", self.violations.len())?;
        self.violations.iter().take(VIOLATIONS_SHOWN).try_for_each(|one| writeln!(out, "  {one}"))
    }
}
