//! The events that an attempt logs. Programs read their fields, which `docs/watching.md` lists.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::plan::Grant;
use sheaf_core::summary::LastEntry;
use sheaf_core::{
    AggregatorId, AttemptId, Epoch, FileName, NodeId, ObjectId, Report, RunId, ServerId,
    SheafError, timeouts,
};
use tracing::field::display;

/// What is saved to a draft is no checkpoint yet, and so has an event of its own.
pub fn committed(attempt: AttemptId, file: &FileName, report: &Report) {
    let event = if file.draft_owner().is_some() { "draft" } else { "commit" };
    succeeded(event, attempt, file, report);
}

pub fn loaded(attempt: AttemptId, file: &FileName, report: &Report) {
    succeeded("load", attempt, file, report);
}

fn succeeded(event: &str, attempt: AttemptId, file: &FileName, report: &Report) {
    let Report { phases, traffic, slowest, last_rank, late_server, late_file, .. } = report;
    tracing::info!(
        event,
        %attempt,
        %file,
        checkpoint = report.checkpoint.0,
        file_size = report.file_size,
        bytes = report.bytes,
        shrinkage = report.shrinkage,
        pieces = report.pieces,
        plan_seconds = phases.plan.as_secs_f64(),
        transfer_seconds = phases.transfer.as_secs_f64(),
        sync_seconds = phases.sync.as_secs_f64(),
        exchange_bytes = traffic.exchange,
        storage_bytes = traffic.storage,
        revoked = report.revoked,
        rebuilt = report.rebuilt,
        slowest_node = slowest.as_ref().map(|(node, _)| node.as_str()),
        slowest_rate = slowest.as_ref().map(|(_, rate)| rate),
        last_rank = last_rank.map(|(rank, _)| rank.0),
        last_rank_seconds = last_rank.map(|(_, waited)| waited.as_secs_f64()),
        late_server = late_server.map(|(server, _)| server.0),
        late_server_seconds = late_server.map(|(_, waited)| waited.as_secs_f64()),
        late_file = late_file.as_ref().map(|(path, _)| path.as_str()),
        late_file_seconds = late_file.as_ref().map(|(_, waited)| waited.as_secs_f64()),
        "the call succeeded"
    );
}

/// One line of a call's timeline. `period` runs from the first grant until now.
pub fn task_done(
    attempt: AttemptId,
    grant: Grant,
    node: Option<NodeId>,
    bytes: u64,
    period: Range<Duration>,
) {
    tracing::debug!(
        event = "task",
        %attempt,
        worker = grant.aggregator,
        node = node.map(|node| node.0),
        bytes,
        from_seconds = grant.since.saturating_sub(period.start).as_secs_f64(),
        to_seconds = period.end.saturating_sub(period.start).as_secs_f64(),
        "a task is done"
    );
}

/// Logs the `last` rank to enter a call, if it was notably late.
pub fn late_entry(attempt: AttemptId, last: &LastEntry) {
    if last.waited >= timeouts::NOTABLE_LATENESS {
        let late = format!("rank {}", last.rank);
        let seconds = last.waited.as_secs_f64();
        let call = attempt.call.0;
        tracing::info!(event = "late_entry", call, late, seconds, "a call has waited");
    }
}

/// Every rank is about to be told the same, so this is no warning.
pub fn call_failed(attempt: AttemptId, error: &SheafError) {
    let (status, reason) = (error.status, display(error));
    tracing::info!(event = "call_error", %attempt, ?status, reason, "the call failed");
}

pub fn lost(run: RunId, reason: &str) {
    tracing::warn!(event = "loss", run = %format_args!("{:016x}", run.0), reason, "giving up");
}

/// A grant was revoked: because of `error`, or else because a rival finished first.
pub fn revoked(
    attempt: AttemptId,
    epoch: Epoch,
    from: AggregatorId,
    error: Option<&AggregatorError>,
) {
    let (event, epoch, aggregator) = ("revocation", epoch.0, from.0);
    match error.map(display) {
        Some(reason) => {
            tracing::warn!(event, %attempt, epoch, aggregator, reason, "granting the task again")
        }
        None => {
            tracing::info!(event, %attempt, epoch, aggregator, reason = "overtaken", "a race ended")
        }
    }
}

/// A round of making durable has found this many `parts` lacking.
pub fn rebuilding(attempt: AttemptId, parts: usize, reason: &SheafError) {
    tracing::warn!(event = "rebuild", %attempt, parts, %reason, "rebuilding lost parts");
}

pub fn late_seal(attempt: AttemptId, parts: usize, servers: &BTreeSet<ServerId>) {
    tracing::info!(event = "late_seal", %attempt, parts, ?servers, "rebuilding beside a late sync");
}

/// A save that still writes has so many `parts` on `servers` that it takes for lost.
pub fn lost_servers(attempt: AttemptId, parts: usize, servers: &BTreeSet<ServerId>) {
    tracing::warn!(event = "early_rebuild", %attempt, parts, ?servers, "rebuilding beside the transfer");
}

/// A `node` has `waited` so long for one write or sync of the file at `path`.
pub fn late_file(attempt: AttemptId, node: &str, path: &str, waited: Duration) {
    let seconds = waited.as_secs_f64();
    tracing::warn!(
        event = "late_file",
        %attempt,
        node,
        path,
        seconds,
        "writing to a new file instead: a storage target may be stuck or slow"
    );
}

/// A repair has left a segment as it was.
pub fn left_degraded(segment: ObjectId, reason: &SheafError) {
    tracing::error!(event = "rebuild_error", %segment, %reason, "cannot rebuild a segment for now");
}
