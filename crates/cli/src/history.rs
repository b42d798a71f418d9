//! `sheaf ls FILE --history`, and the columns in which `sheaf ls` shows a call's report.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use sheaf_core::past_calls::PastCall;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{Checkpoint, FileName, Phases, Report, SheafError};
use sheaf_local::CommandClient;

use crate::output::Output;
use crate::show::{self, Size};

/// A file may have thousands of pinned checkpoints.
const MOST_UNRECORDED: usize = 100;

pub const REPORT_HEADING: [&str; 8] =
    ["WAITED FOR", "PLAN", "TRANSFER", "SYNC", "REVOKED", "REBUILT", "SLOWEST", "LATE"];

fn seconds(time: Duration) -> String {
    format!("{:.2} s", time.as_secs_f64())
}

/// Where the time of a call went, what had to be done again, who was slowest, and who was waited for.
pub fn report_cells(report: &Report) -> [String; 8] {
    let slowest = |(node, rate): &(String, u64)| format!("{node}, at {}/s", Size(*rate));
    let for_rank = |(rank, waited)| format!("rank {rank}, {}", seconds(waited));
    let for_server = |(server, waited)| format!("server {server}, {}", seconds(waited));
    let for_file = |(path, waited): &(String, _)| format!("{path}, {}", seconds(*waited));
    let late = report.late_server.map(for_server);
    [
        show::cell(report.last_rank.map(for_rank)),
        seconds(report.phases.plan),
        seconds(report.phases.transfer),
        seconds(report.phases.sync),
        report.revoked.to_string(),
        report.rebuilt.to_string(),
        show::cell(report.slowest.as_ref().map(slowest)),
        show::cell(late.or(report.late_file.as_ref().map(for_file))),
    ]
}

#[derive(Serialize)]
struct History<'a> {
    file: &'a FileName,
    calls: Vec<ListedCall>,
}

#[derive(Serialize)]
struct ListedCall {
    #[serde(skip)]
    time: u64,
    ended: String,
    call: &'static str,
    checkpoint: Option<Checkpoint>,
    ranks: Option<u32>,
    seconds: f64,
    report: Option<Report>,
    error: Option<SheafError>,
}

impl ListedCall {
    fn new(
        time: u64,
        checkpoint: Checkpoint,
        took: Duration,
        outcome: Result<Report, SheafError>,
    ) -> Self {
        Self {
            time,
            ended: humantime::format_rfc3339_seconds(show::date(time)).to_string(),
            call: "save",
            checkpoint: Some(checkpoint).filter(|number| number.0 > 0),
            ranks: None,
            seconds: took.as_secs_f64(),
            error: outcome.as_ref().err().cloned(),
            report: outcome.ok(),
        }
    }

    fn of_call(call: PastCall) -> Self {
        let listed = Self::new(call.time, call.checkpoint, call.took, call.decision.1);
        Self { call: if call.is_save { "save" } else { "load" }, ranks: Some(call.ranks), ..listed }
    }

    fn of_checkpoint(kept: KeptCheckpoint) -> Self {
        let Phases { plan, transfer, sync } = kept.report.phases;
        let took = plan.saturating_add(transfer).saturating_add(sync);
        Self::new(kept.time, kept.number, took, Ok(*kept.report))
    }

    fn cells(&self) -> Vec<String> {
        let own = [
            self.ended.clone(),
            self.call.to_owned(),
            show::cell(self.checkpoint),
            show::cell(self.ranks),
            format!("{:.2} s", self.seconds),
            self.report
                .as_ref()
                .map_or_else(|| "failed".to_owned(), |it| Size(it.bytes).to_string()),
        ];
        let report = self.report.as_ref().map_or_else(|| ["-"; 8].map(String::from), report_cells);
        own.into_iter().chain(report).collect()
    }
}

/// Prints the recent calls on `file`.
pub fn print(client: &CommandClient, file: &FileName, output: &Output) -> Result<()> {
    let recorded = client.runtime.block_on(client.store.history(file))?;
    let saves = recorded.iter().filter(|call| call.is_save);
    let saves = Vec::from_iter(saves.filter_map(|call| call.decision.1.as_ref().ok()?.saved_by));
    // A checkpoint has its own report. Its job may have been killed before it could record that.
    let mut kept = client.file(file)?.checkpoints;
    kept.retain(|checkpoint| !saves.contains(&checkpoint.attempt));
    kept.drain(..kept.len().saturating_sub(MOST_UNRECORDED));
    let mut calls = Vec::from_iter(recorded.into_iter().map(ListedCall::of_call));
    calls.extend(kept.into_iter().map(ListedCall::of_checkpoint));
    calls.sort_by_key(|call| call.time);
    ensure!(!calls.is_empty(), "there is no file {file}, and no record of a call on it");

    let heading =
        ["ENDED", "CALL", "CHECKPOINT", "RANKS", "TOOK", "MOVED"].into_iter().chain(REPORT_HEADING);
    let mut text = show::wide_table(heading, calls.iter().map(ListedCall::cells));
    let failures = calls.iter().filter_map(|call| Some((call, call.error.as_ref()?)));
    for (at, (ListedCall { ended, call, .. }, error)) in failures.enumerate() {
        let gap = if at == 0 { "\n\n" } else { "\n" };
        text += &format!(
            "{gap}{ended}  the {call} has failed with {:?}: {}",
            error.status, error.message
        );
    }
    output.print(&History { file, calls }, text)
}
