//! A view as a person reads it, with what matters most at the top.

use std::fmt::{self, Display, Formatter};

use super::view::{CallRow, CheckpointRow, DomainRow, ServerRow, Throughput, TopView};
use crate::show::{self, Size, cell, table};

/// The slowest domains of each call that are shown, and the processes that are named as silent.
const FEW: usize = 5;
const BAR: usize = 16;

impl Display for TopView {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.heading(out)?;
        match &self.catalog_unknown {
            Some(why) => write!(out, "\nCalls are unknown: {why}.")?,
            None if self.calls.is_empty() => write!(out, "\nNo call or repair is in progress.")?,
            None => {
                let heading = ["DOING", "FILE", "PHASE", "PROGRESS", "OF", "RATE"];
                write!(out, "\n{}", table(heading, self.calls.iter().map(CallRow::row)))?;
            }
        }
        let domains = self
            .calls
            .iter()
            .flat_map(|call| call.domains.iter().take(FEW).map(move |domain| domain.row(call)));
        section(out, ["SLOWEST DOMAINS", "NODE", "FILE", "MOVED", "MEAN RATE", "TASKS"], domains)?;
        section(
            out,
            ["LAST SAVED", "CHECKPOINT", "DECLARED", "TOOK", "COMMITTED"],
            self.recent.iter().map(CheckpointRow::row),
        )?;
        let is_busy = |server: &&ServerRow| server.write_rate + server.read_rate > 0;
        section(
            out,
            ["SERVER", "WRITING", "READING"],
            self.servers.iter().filter(is_busy).map(ServerRow::row),
        )
    }
}

impl TopView {
    fn heading(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Throughput { save, load, rebuild, server_write, server_read } = self.throughput;
        let [save, load, rebuild, write, read] =
            [save, load, rebuild, server_write, server_read].map(rate);
        let aggregators = count_up(self.aggregators.iter().map(|one| (one.id.0, one.up)));
        let servers = count_up(self.servers.iter().map(|one| (one.id.0, one.up)));
        match self.aggregators.is_empty() {
            true => writeln!(out, "Aggregators  inside the jobs")?,
            false => writeln!(out, "Aggregators  {aggregators}: saving {save}, loading {load}")?,
        }
        writeln!(out, "Servers      {servers}: writing {write}, reading {read}")?;
        for ServerRow { id, .. } in self.servers.iter().filter(|one| one.disk_hung).take(FEW) {
            writeln!(out, "             the disk of server {id} has hung")?;
        }
        for ServerRow { id, .. } in self.servers.iter().filter(|one| one.disk_failed).take(FEW) {
            writeln!(out, "             the disk of server {id} has failed")?;
        }
        match self.degraded_bytes {
            Some(0) => {
                writeln!(out, "Repair       nothing was degraded when maintenance last counted")
            }
            Some(bytes) => {
                writeln!(out, "Repair       {} degraded, rebuilding {rebuild}", Size(bytes))
            }
            None if self.has_exposed_writes => {
                writeln!(
                    out,
                    "Repair       unknown: a file is open for writing, and a server was lost"
                )
            }
            None => writeln!(out, "Repair       unknown: maintenance has not counted"),
        }
    }
}

/// How many are up, and the first few that are not.
fn count_up(each: impl ExactSizeIterator<Item = (u16, bool)>) -> String {
    let all = each.len();
    let silent: Vec<_> = each.filter(|(_, up)| !up).map(|(id, _)| id.to_string()).collect();
    let count = format!("{} of {all} up", all - silent.len());
    match silent.len() {
        0 => count,
        1..=FEW => format!("{count} (not {})", silent.join(", ")),
        _ => format!("{count} (not {}, ...)", silent[..FEW].join(", ")),
    }
}

/// A table, unless it would be empty.
fn section<const N: usize>(
    out: &mut Formatter<'_>,
    heading: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let mut rows = rows.peekable();
    if rows.peek().is_none() { Ok(()) } else { write!(out, "\n\n{}", table(heading, rows)) }
}

fn rate(bytes: u64) -> String {
    format!("{}/s", Size(bytes))
}

impl CallRow {
    fn row(&self) -> [String; 6] {
        let share = (self.total_bytes > 0).then(|| self.bytes as f64 / self.total_bytes as f64);
        let bar = share.map(|share| {
            let filled = "#".repeat((share * BAR as f64) as usize);
            format!("{filled:.<BAR$} {:3}%", (share * 100.0) as u8)
        });
        let number = self.checkpoint.map(|number| format!(" {number}")).unwrap_or_default();
        [
            format!("{}{number}", self.purpose),
            self.file.to_string(),
            self.phase.to_owned(),
            cell(bar),
            cell(share.map(|_| Size(self.total_bytes))),
            rate(self.rate),
        ]
    }
}

impl DomainRow {
    fn row(&self, call: &CallRow) -> [String; 6] {
        [
            format!("aggregator {}", self.aggregator),
            self.node.clone(),
            call.file.to_string(),
            Size(self.bytes).to_string(),
            rate(self.mean_rate),
            self.tasks.to_string(),
        ]
    }
}

impl CheckpointRow {
    fn row(&self) -> [String; 5] {
        let committed = show::date(self.committed);
        [
            self.file.to_string(),
            self.checkpoint.to_string(),
            Size(self.bytes).to_string(),
            format!("{:.2} s", self.seconds),
            humantime::format_rfc3339_seconds(committed).to_string(),
        ]
    }
}

impl ServerRow {
    fn row(&self) -> [String; 3] {
        [self.id.to_string(), rate(self.write_rate), rate(self.read_rate)]
    }
}
