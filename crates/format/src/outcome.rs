//! How a call ended: its report, or its failure.
//!
//! A new metric is a new field of [`MetricsSchema`], and needs no new version. Older readers skip
//! it, and it reads as zero from older records.

use std::time::Duration;

use prost::{Message, Oneof};
use sheaf_core::codec::Malformed;
use sheaf_core::{
    Call, Checkpoint, Outcome, Phases, Rank, Report, ServerId, SheafError, Status, Traffic,
};

use crate::fields::{nanoseconds, optional, required};
use crate::ids::AttemptSchema;

/// Earlier versions kept the arrays that a read had found in tags 4 and 7. Only that read's job needs them.
#[derive(Message)]
pub struct ReportSchema {
    #[prost(uint64, tag = 1)]
    checkpoint: u64,
    #[prost(uint64, tag = 2)]
    file_size: u64,
    #[prost(message, optional, tag = 3)]
    saved_by: Option<AttemptSchema>,
    #[prost(uint64, tag = 5)]
    bytes: u64,
    #[prost(message, optional, tag = 6)]
    metrics: Option<MetricsSchema>,
    #[prost(bool, tag = 8)]
    has_list: bool,
}

/// Figures that are only ever shown.
#[derive(Message)]
struct MetricsSchema {
    #[prost(uint64, tag = 1)]
    pieces: u64,
    #[prost(uint64, tag = 2)]
    plan_nanoseconds: u64,
    #[prost(uint64, tag = 3)]
    transfer_nanoseconds: u64,
    #[prost(uint64, tag = 4)]
    sync_nanoseconds: u64,
    #[prost(uint64, tag = 5)]
    exchange_bytes: u64,
    #[prost(uint64, tag = 6)]
    storage_bytes: u64,
    #[prost(uint32, tag = 7)]
    revoked_grants: u32,
    #[prost(uint32, tag = 8)]
    rebuilt_segments: u32,
    #[prost(string, optional, tag = 9)]
    slowest_node: Option<String>,
    #[prost(uint64, tag = 10)]
    slowest_bytes_per_second: u64,
    #[prost(uint64, tag = 11)]
    shrinkage: u64,
    #[prost(uint32, optional, tag = 20)]
    last_rank: Option<u32>,
    #[prost(uint64, tag = 21)]
    last_rank_nanoseconds: u64,
    #[prost(uint32, optional, tag = 22)]
    late_server: Option<u32>,
    #[prost(uint64, tag = 23)]
    late_server_nanoseconds: u64,
    #[prost(string, optional, tag = 24)]
    late_file: Option<String>,
    #[prost(uint64, tag = 25)]
    late_file_nanoseconds: u64,
}

/// For how many nanoseconds a call waited for what was `late`, or zero if nothing was.
fn wait_for<T>(late: &Option<(T, Duration)>) -> u64 {
    late.as_ref().map_or(0, |(_, waited)| nanoseconds(*waited))
}

fn with_wait<T>(late: Option<T>, nanoseconds: u64) -> Option<(T, Duration)> {
    late.map(|late| (late, Duration::from_nanos(nanoseconds)))
}

impl From<&Report> for ReportSchema {
    fn from(report: &Report) -> Self {
        let (slowest_node, slowest_rate) = report.slowest.clone().unzip();
        Self {
            checkpoint: report.checkpoint.0,
            file_size: report.file_size,
            saved_by: report.saved_by.map(Into::into),
            has_list: report.has_list,
            bytes: report.bytes,
            metrics: Some(MetricsSchema {
                pieces: report.pieces,
                plan_nanoseconds: nanoseconds(report.phases.plan),
                transfer_nanoseconds: nanoseconds(report.phases.transfer),
                sync_nanoseconds: nanoseconds(report.phases.sync),
                exchange_bytes: report.traffic.exchange,
                storage_bytes: report.traffic.storage,
                revoked_grants: report.revoked,
                rebuilt_segments: report.rebuilt,
                slowest_node,
                slowest_bytes_per_second: slowest_rate.unwrap_or(0),
                shrinkage: report.shrinkage,
                last_rank: report.last_rank.map(|(rank, _)| rank.0),
                last_rank_nanoseconds: wait_for(&report.last_rank),
                late_server: report.late_server.map(|(server, _)| server.0.into()),
                late_server_nanoseconds: wait_for(&report.late_server),
                late_file: report.late_file.as_ref().map(|(path, _)| path.clone()),
                late_file_nanoseconds: wait_for(&report.late_file),
            }),
        }
    }
}

impl TryFrom<ReportSchema> for Report {
    type Error = Malformed;

    fn try_from(report: ReportSchema) -> Result<Self, Malformed> {
        let metrics = report.metrics.unwrap_or_default();
        let late_server = metrics.late_server.and_then(|id| id.try_into().ok()).map(ServerId);
        Ok(Self {
            checkpoint: Checkpoint(report.checkpoint),
            file_size: report.file_size,
            saved_by: optional(report.saved_by, "attempt")?,
            arrays: Default::default(),
            kept: Vec::new(),
            has_list: report.has_list,
            has_copies: false,
            bytes: report.bytes,
            shrinkage: metrics.shrinkage,
            pieces: metrics.pieces,
            phases: Phases {
                plan: Duration::from_nanos(metrics.plan_nanoseconds),
                transfer: Duration::from_nanos(metrics.transfer_nanoseconds),
                sync: Duration::from_nanos(metrics.sync_nanoseconds),
            },
            traffic: Traffic { exchange: metrics.exchange_bytes, storage: metrics.storage_bytes },
            revoked: metrics.revoked_grants,
            rebuilt: metrics.rebuilt_segments,
            slowest: metrics.slowest_node.map(|node| (node, metrics.slowest_bytes_per_second)),
            last_rank: with_wait(metrics.last_rank.map(Rank), metrics.last_rank_nanoseconds),
            late_server: with_wait(late_server, metrics.late_server_nanoseconds),
            late_file: with_wait(metrics.late_file, metrics.late_file_nanoseconds),
            inventory: None,
        })
    }
}

#[derive(Message)]
struct FailureSchema {
    /// The status's value in the C interface, which is fixed.
    #[prost(uint32, tag = 1)]
    status: u32,
    #[prost(string, tag = 2)]
    message: String,
}

impl TryFrom<FailureSchema> for SheafError {
    type Error = Malformed;

    fn try_from(failure: FailureSchema) -> Result<Self, Malformed> {
        let status = match failure.status {
            1 => Status::Invalid,
            2 => Status::NotCommitted,
            3 => Status::Expired,
            4 => Status::PeerLost,
            5 => Status::Unavailable,
            6 => Status::NoSpace,
            7 => Status::Corrupt,
            8 => Status::Conflict,
            9 => Status::Denied,
            10 => Status::NoMemory,
            _ => return Err(Malformed("status")),
        };
        Ok(status.because(failure.message))
    }
}

/// A call, and its outcome.
#[derive(Message)]
pub struct DecisionSchema {
    #[prost(uint64, tag = 1)]
    call: u64,
    /// Required.
    #[prost(oneof = "OutcomeSchema", tags = "2, 3")]
    outcome: Option<OutcomeSchema>,
}

#[derive(Oneof)]
enum OutcomeSchema {
    #[prost(message, tag = 2)]
    Success(ReportSchema),
    #[prost(message, tag = 3)]
    Failure(FailureSchema),
}

impl From<&(Call, Outcome)> for DecisionSchema {
    fn from((call, outcome): &(Call, Outcome)) -> Self {
        let outcome = match outcome {
            Ok(report) => OutcomeSchema::Success(report.into()),
            Err(SheafError { status, message }) => OutcomeSchema::Failure(FailureSchema {
                status: *status as u32,
                message: message.clone(),
            }),
        };
        Self { call: call.0, outcome: Some(outcome) }
    }
}

impl TryFrom<DecisionSchema> for (Call, Outcome) {
    type Error = Malformed;

    fn try_from(decision: DecisionSchema) -> Result<Self, Malformed> {
        let outcome = match required(decision.outcome, "outcome")? {
            OutcomeSchema::Success(report) => Ok(report.try_into()?),
            OutcomeSchema::Failure(failure) => Err(failure.try_into()?),
        };
        Ok((Call(decision.call), outcome))
    }
}
