//! The difference between two samples. This is also the JSON. Rates are in bytes a second.

use std::time::Duration;

use serde::Serialize;
use sheaf_core::message::server::Degraded;
use sheaf_core::message::server::Health;
use sheaf_core::message::watch::{Activity, AttemptActivity, TaskKind};
use sheaf_core::records::{KeptCheckpoint, OpenAttempt, Purpose};
use sheaf_core::{AggregatorId, Checkpoint, Cluster, FileName, Phases, ServerId};

use super::sample::{Reading, Sample};

#[derive(Serialize)]
pub struct TopView {
    pub calls: Vec<CallRow>,
    pub throughput: Throughput,
    pub servers: Vec<ServerRow>,
    pub aggregators: Vec<AggregatorRow>,
    /// As maintenance last counted them, if the maintenance server answers.
    pub degraded_bytes: Option<u64>,
    #[serde(skip)]
    pub has_exposed_writes: bool,
    pub recent: Vec<CheckpointRow>,
    /// Why `calls` and `recent` say nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub catalog_unknown: Option<String>,
}

/// A save, a load, a draft or a repair in progress.
#[derive(Serialize)]
pub struct CallRow {
    pub attempt: String,
    pub purpose: &'static str,
    pub file: FileName,
    pub checkpoint: Option<Checkpoint>,
    pub phase: &'static str,
    pub bytes: u64,
    pub total_bytes: u64,
    pub rate: u64,
    /// The slowest first.
    pub domains: Vec<DomainRow>,
}

/// One aggregator's part in a call.
#[derive(Serialize)]
pub struct DomainRow {
    pub aggregator: AggregatorId,
    pub node: String,
    pub bytes: u64,
    /// The rate over all the time that the aggregator has worked on the call.
    pub mean_rate: u64,
    pub tasks: u64,
}

#[derive(Serialize)]
pub struct Throughput {
    pub save: u64,
    pub load: u64,
    pub rebuild: u64,
    pub server_write: u64,
    pub server_read: u64,
}

#[derive(Serialize)]
pub struct ServerRow {
    pub id: ServerId,
    pub up: bool,
    pub disk_hung: bool,
    pub disk_failed: bool,
    pub write_rate: u64,
    pub read_rate: u64,
}

#[derive(Serialize)]
pub struct AggregatorRow {
    pub id: AggregatorId,
    pub up: bool,
}

/// The newest checkpoint of a file.
#[derive(Serialize)]
pub struct CheckpointRow {
    pub file: FileName,
    pub checkpoint: Checkpoint,
    pub bytes: u64,
    pub seconds: f64,
    /// In seconds since 1970.
    pub committed: u64,
}

pub fn name_of(kind: TaskKind) -> &'static str {
    match kind {
        TaskKind::Save => "save",
        TaskKind::Load => "load",
        TaskKind::Rebuild => "rebuild",
    }
}

/// How long a checkpoint took to save.
pub fn seconds_of(kept: &KeptCheckpoint) -> f64 {
    let Phases { plan, transfer, sync } = kept.report.phases;
    (plan + transfer + sync).as_secs_f64()
}

impl TopView {
    pub fn between(cluster: &Cluster, before: &Sample, now: &Sample) -> Self {
        let servers = ServerRow::all(cluster, before, now);
        let moved = |kind| total_rate(before, now, |it| it.totals[kind as usize].bytes);
        let [save, load, rebuild] = TaskKind::ALL.map(moved);
        let server_write = servers.iter().map(|server| server.write_rate).sum();
        let server_read = servers.iter().map(|server| server.read_rate).sum();
        let aggregators = cluster.aggregators.iter().zip(&now.aggregators);
        let counted = now.servers.iter().flatten().filter_map(|(health, _)| health.degraded);
        let degraded = counted.max();
        let open = now.catalog.iter().flat_map(|records| &records.open);
        Self {
            calls: open.map(|open| CallRow::of(open, cluster, before, now)).collect(),
            throughput: Throughput { save, load, rebuild, server_write, server_read },
            servers,
            aggregators: aggregators
                .map(|(one, said)| AggregatorRow { id: one.id, up: said.is_some() })
                .collect(),
            degraded_bytes: degraded.and_then(Degraded::bytes),
            has_exposed_writes: degraded == Some(Degraded::OpenFile),
            recent: now
                .catalog
                .iter()
                .flat_map(|records| &records.recent)
                .map(CheckpointRow::of)
                .collect(),
            catalog_unknown: now.catalog.as_ref().err().map(ToString::to_string),
        }
    }

    /// For a cluster whose jobs run their own aggregators, so that a call's progress is not known.
    pub fn without_aggregators(mut self) -> Self {
        self.aggregators.clear();
        self.calls
            .iter_mut()
            .filter(|call| call.phase == "plan")
            .for_each(|call| call.phase = "running");
        self
    }
}

impl CallRow {
    fn of(open: &OpenAttempt, cluster: &Cluster, before: &Sample, now: &Sample) -> Self {
        let (purpose, kind, checkpoint) = match open.purpose {
            Purpose::Save(number) => ("save", TaskKind::Save, Some(number)),
            Purpose::Load(_) => {
                ("load", TaskKind::Load, open.holds.first().map(|kept| kept.number))
            }
            Purpose::Repair => ("repair", TaskKind::Rebuild, None),
            Purpose::Draft => ("draft", TaskKind::Rebuild, None),
        };
        let entry = |activity: &Activity, kind| {
            activity.attempts.iter().copied().find(|it| (it.attempt, it.kind) == (open.id, kind))
        };
        let attempts = |kind| {
            let each = cluster.aggregators.iter().zip(&now.aggregators);
            each.filter_map(move |(who, said)| Some((who, entry(&said.as_ref()?.0, kind)?)))
        };
        let is_at = |kind| attempts(kind).any(|(_, entry)| entry.running > 0);
        let mut domains: Vec<_> = attempts(kind).map(DomainRow::of).collect();
        domains.sort_by_key(|domain| domain.mean_rate);
        let total_bytes = attempts(kind).map(|(_, entry)| entry.goal).max().unwrap_or(0);
        let bytes = domains.iter().map(|domain| domain.bytes).sum::<u64>().min(total_bytes);
        let phase = match kind {
            _ if is_at(TaskKind::Rebuild) => "rebuild",
            _ if is_at(kind) => "transfer",
            _ if open.purpose == Purpose::Draft => "open",
            TaskKind::Rebuild => "check",
            _ if domains.is_empty() => "plan",
            TaskKind::Save => "sync",
            TaskKind::Load => "transfer",
        };
        let rate = total_rate(before, now, |it| entry(it, kind).map_or(0, |it| it.bytes));
        let (attempt, file) = (open.id.to_string(), open.file.clone());
        Self { attempt, purpose, file, checkpoint, phase, bytes, total_bytes, rate, domains }
    }
}

impl DomainRow {
    fn of((who, entry): (&sheaf_core::cluster::AggregatorConfig, AttemptActivity)) -> Self {
        let AttemptActivity { bytes, running: tasks, busy, .. } = entry;
        let mean_rate = per_second(bytes, busy);
        Self { aggregator: who.id, node: who.node.clone(), bytes, mean_rate, tasks }
    }
}

impl ServerRow {
    fn all(cluster: &Cluster, before: &Sample, now: &Sample) -> Vec<Self> {
        let readings = before.servers.iter().zip(&now.servers);
        let is_hung =
            |now: &Reading<Health>| now.as_ref().is_some_and(|now| now.0.is_hung(cluster));
        let has_failed =
            |now: &Reading<Health>| now.as_ref().is_some_and(|now| now.0.disk_failure.is_some());
        let each = cluster.servers.iter().zip(readings).map(|(server, (before, now))| Self {
            id: server.id,
            up: now.is_some() && !is_hung(now) && !has_failed(now),
            disk_failed: has_failed(now),
            disk_hung: is_hung(now),
            write_rate: rate(before, now, |health| health.counters.bytes_written),
            read_rate: rate(before, now, |health| health.counters.bytes_read),
        });
        each.collect()
    }
}

impl CheckpointRow {
    fn of((file, kept): &(FileName, KeptCheckpoint)) -> Self {
        let KeptCheckpoint { number: checkpoint, declared: bytes, time: committed, .. } = *kept;
        Self { file: file.clone(), checkpoint, bytes, seconds: seconds_of(kept), committed }
    }
}

/// The sum of the aggregators' rates.
fn total_rate(before: &Sample, now: &Sample, count: impl Fn(&Activity) -> u64) -> u64 {
    let each = before.aggregators.iter().zip(&now.aggregators);
    each.map(|(before, now)| rate(before, now, &count)).sum()
}

/// Zero for a process that missed a sample, or whose count fell because it started afresh.
fn rate<T>(before: &Reading<T>, now: &Reading<T>, count: impl Fn(&T) -> u64) -> u64 {
    let (Some((before, then)), Some((now, at))) = (before, now) else { return 0 };
    per_second(count(now).saturating_sub(count(before)), at.saturating_sub(*then))
}

fn per_second(bytes: u64, time: Duration) -> u64 {
    if time.is_zero() { 0 } else { (bytes as f64 / time.as_secs_f64()) as u64 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_needs_two_readings_from_one_instance() {
        let at = |count: u64, seconds| Some((count, Duration::from_secs(seconds)));
        assert_eq!(rate(&at(100, 1), &at(700, 3), |count| *count), 300);
        assert_eq!(rate(&at(100, 1), &at(50, 3), |count| *count), 0);
        assert_eq!(rate(&None, &at(700, 3), |count| *count), 0);
    }
}
