//! What was measured. [`Series`] is the output of `--json`: times in seconds, sizes in bytes.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use sheaf_core::cluster::Model;
use sheaf_core::folder::Format;
use sheaf_core::message::server::Counters;
use sheaf_core::{Checkpoint, Report};
use sheaf_local::footprint::NodeFootprint;

use crate::orders::{Call, RankTiming};

/// A peak of memory, and the limit that promise 6 puts on it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Usage {
    pub peak: u64,
    pub limit: u64,
    pub holds: bool,
}

impl Usage {
    pub fn new(peak: u64, limit: u64) -> Self {
        Self { peak, limit, holds: peak <= limit }
    }

    /// The one that comes nearest to its limit, or goes furthest past it.
    pub fn worst(usages: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let fullness = |usage: &Self| usage.peak as f64 / usage.limit as f64;
        usages.into_iter().flatten().max_by(|a, b| fullness(a).total_cmp(&fullness(b)))
    }
}

/// The times and memory of some ranks in one call.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Tally {
    first_entry: SystemTime,
    last_entry: SystemTime,
    last_return: SystemTime,
    shortest: Duration,
    longest: Duration,
    processor: Duration,
    bytes: u64,
    pieces: u64,
    /// The library's memory, on the worst node.
    memory: Option<Usage>,
    resident: Option<u64>,
    report: Option<Report>,
}

impl Tally {
    pub fn of_node<'a>(timings: impl Iterator<Item = &'a RankTiming> + Clone) -> Option<Self> {
        let ranks: Option<Vec<_>> =
            timings.clone().map(|timing| timing.footprint.as_ref()).collect();
        let node = ranks.map(|ranks| NodeFootprint::of(ranks.into_iter()));
        let memory = node.map(|node| Usage::new(node.proportional, node.limit));
        let resident = node.map(|node| node.resident);
        let of_rank = |timing: &RankTiming| Self {
            first_entry: timing.entered,
            last_entry: timing.entered,
            last_return: timing.entered + timing.elapsed,
            shortest: timing.elapsed,
            longest: timing.elapsed,
            processor: timing.processor,
            bytes: timing.bytes,
            pieces: timing.pieces,
            memory,
            resident,
            report: timing.report.clone(),
        };
        timings.map(of_rank).reduce(Self::merge)
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            first_entry: self.first_entry.min(other.first_entry),
            last_entry: self.last_entry.max(other.last_entry),
            last_return: self.last_return.max(other.last_return),
            shortest: self.shortest.min(other.shortest),
            longest: self.longest.max(other.longest),
            processor: self.processor + other.processor,
            bytes: self.bytes + other.bytes,
            pieces: self.pieces + other.pieces,
            memory: Usage::worst([self.memory, other.memory]),
            resident: self.resident.max(other.resident),
            report: self.report,
        }
    }

    /// When the last of these ranks entered `call` and when the last returned, in Unix seconds.
    pub fn span_of(&self, call: Call) -> serde_json::Value {
        let [entered, returned] = [self.last_entry, self.last_return]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64());
        serde_json::json!({ "call": call.to_string(), "entered": entered, "returned": returned })
    }

    /// Counts work that followed the ranks' own as part of the call.
    pub fn prolong(&mut self, extra: Duration) {
        self.last_return += extra;
        self.shortest += extra;
        self.longest += extra;
    }
}

/// Processor seconds, summed over the processes of each role.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Processor {
    /// The ranks, with their leaders and the coordinator.
    pub ranks: f64,
    pub aggregators: f64,
    pub servers: f64,
}

/// What the cluster's processes have done between two looks.
#[derive(Debug, Clone, Copy, Default)]
pub struct Activity {
    pub counters: Counters,
    pub processor: Processor,
}

/// One timed call.
#[derive(Debug, Clone, Serialize)]
pub struct Timing {
    #[serde(skip)]
    pub call: Call,
    pub kind: &'static str,
    pub checkpoint: Checkpoint,
    /// The number that matters: from the last rank's entry to the last rank's return.
    pub seconds: f64,
    /// From the first rank's entry to the last rank's return.
    pub from_first_entry: f64,
    /// The shortest and the longest that any rank spent in the call. They bound the number that
    /// matters however the machines' clocks differ.
    pub bounds: [f64; 2],
    pub bytes: u64,
    pub pieces: u64,
    /// Planning, transfer and sync.
    pub phases: Option<[f64; 3]>,
    /// Bytes on the wire for each byte saved or read.
    pub wire: f64,
    pub report: Option<Report>,
    pub counters: Counters,
    pub processor: Processor,
    pub node_memory: Option<Usage>,
    pub node_resident: Option<u64>,
    /// The fault that was injected in this save, or that this restart had to work around.
    pub fault: Option<String>,
    /// What the folder or the servers then held, if that is on this machine. Only after a restart.
    pub stored: Option<u64>,
}

impl Timing {
    pub fn new(call: Call, tally: Tally, Activity { counters, processor }: Activity) -> Self {
        let since = |start| tally.last_return.duration_since(start).unwrap_or_default();
        let on_the_wire = match &tally.report {
            Some(report) => report.traffic.exchange + report.traffic.storage,
            None => counters.bytes_written + counters.bytes_read,
        };
        let phases = tally.report.as_ref().map(|report| report.phases);
        Self {
            call,
            kind: if matches!(call, Call::Save(_)) { "save" } else { "restart" },
            checkpoint: call.checkpoint(),
            seconds: since(tally.last_entry).as_secs_f64(),
            from_first_entry: since(tally.first_entry).as_secs_f64(),
            bounds: [tally.shortest, tally.longest].map(|time| time.as_secs_f64()),
            bytes: tally.bytes,
            pieces: tally.pieces,
            phases: phases.map(|p| [p.plan, p.transfer, p.sync].map(|time| time.as_secs_f64())),
            wire: on_the_wire as f64 / tally.bytes.max(1) as f64,
            report: tally.report,
            counters,
            processor: Processor { ranks: tally.processor.as_secs_f64(), ..processor },
            node_memory: tally.memory,
            node_resident: tally.resident,
            fault: None,
            stored: None,
        }
    }

    pub fn is_healthy_save(&self) -> bool {
        matches!(self.call, Call::Save(_)) && self.fault.is_none()
    }
}

/// The median and the worst of some times.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub worst: f64,
}

impl Spread {
    pub fn of(times: impl Iterator<Item = f64>) -> Option<Self> {
        let mut times: Vec<_> = times.collect();
        times.sort_by(f64::total_cmp);
        let worst = *times.last()?;
        Some(Self { median: times[(times.len() - 1) / 2].midpoint(times[times.len() / 2]), worst })
    }
}

/// The worst of each role.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Memory {
    /// The library on a node, as an upper bound on the sum of proportional set sizes.
    pub node: Option<Usage>,
    /// The sum of resident sizes, which counts shared code for every rank, and has no limit.
    pub node_resident: Option<u64>,
    pub aggregator: Option<Usage>,
    pub server: Option<Usage>,
}

impl Memory {
    /// What has a limit, and how much of it that used.
    pub fn usages(&self) -> impl Iterator<Item = (&'static str, Usage)> {
        let roles = ["the library on a node", "an aggregator", "a server"];
        let usages = roles.into_iter().zip([self.node, self.aggregator, self.server]);
        usages.filter_map(|(role, usage)| Some((role, usage?)))
    }
}

/// One method on one load.
#[derive(Debug, Clone, Serialize)]
pub struct Series {
    pub method: String,
    /// What a baseline leaves out that Sheaf has to do.
    pub note: Option<&'static str>,
    /// Says so, if the bytes can be compressed.
    pub content: Option<&'static str>,
    /// The format, if the saves went to a folder.
    pub format: Option<Format>,
    pub load: String,
    pub update: Option<f64>,
    pub file_size: u64,
    pub ranks: u32,
    pub nodes: u32,
    pub machines: u32,
    pub servers: usize,
    pub aggregators: usize,
    pub model: Model,
    pub mapped_buffers: bool,
    pub join_seconds: f64,
    /// The times of the saves without a fault, the first included; or of the updates, if there are
    /// any.
    pub saves: Option<Spread>,
    pub calls: Vec<Timing>,
    pub memory: Memory,
}

#[cfg(test)]
mod tests {
    use sheaf_local::footprint::RankFootprint;

    use super::*;

    fn timing(entered: u64, elapsed: u64, overhead: u64) -> RankTiming {
        RankTiming {
            entered: SystemTime::UNIX_EPOCH + Duration::from_secs(entered),
            elapsed: Duration::from_secs(elapsed),
            processor: Duration::ZERO,
            bytes: 1,
            pieces: 1000,
            footprint: Some(RankFootprint {
                private: overhead - 1_000_000,
                resident: overhead,
                mappings: [("code".into(), 1_000_000)].into(),
                pieces: 1000,
                has_aggregators: false,
            }),
            report: None,
        }
    }

    #[test]
    fn time_runs_from_the_last_entry_and_memory_is_summed_by_node() {
        let lean = Tally::of_node([timing(0, 10, 130_000_000)].iter()).unwrap();
        let fat = [timing(4, 5, 70_000_000), timing(2, 9, 70_000_000)];
        let tally = lean.merge(Tally::of_node(fat.iter()).unwrap());
        let timing = Timing::new(Call::Save(Checkpoint(1)), tally, Activity::default());
        assert_eq!((timing.seconds, timing.from_first_entry, timing.bounds), (7., 11., [5., 10.]));
        let Usage { peak, limit, holds } = timing.node_memory.unwrap();
        assert_eq!((peak, limit, holds), (139_000_000, 136_064_000, false));
        assert_eq!(timing.node_resident, Some(140_000_000));
    }

    #[test]
    fn the_median_of_an_even_series_lies_between_its_middle_two() {
        let spread = Spread::of([9.0, 1.0, 2.0, 4.0].into_iter());
        assert_eq!(spread, Some(Spread { median: 3.0, worst: 9.0 }));
    }
}
