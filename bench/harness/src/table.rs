//! A series, for people.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};
use sheaf_core::cluster::Model;

use crate::orders::Call;
use crate::results::{Series, Spread, Timing, Usage};

const HEADER: [&str; 13] = [
    "call", "seconds", "MB/s", "bytes", "pieces", "plan", "transfer", "sync", "wire", "requests",
    "partial", "revoked", "syncs",
];
/// The last columns are the servers' counters.
const SERVER_COLUMNS: usize = 4;

impl Display for Series {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { method, load, ranks, nodes, servers, aggregators, join_seconds, .. } = self;
        let storage = match (self.format, aggregators) {
            (Some(format), _) => format!("a folder, in the {format} format"),
            (None, 0) => format!("{servers} servers, aggregators inside the job"),
            (None, count) => format!("{servers} servers, {count} aggregators"),
        };
        writeln!(
            out,
            "{method}, {load}: {ranks} ranks on {nodes} nodes, joined in {join_seconds:.2} s; \
             {storage}"
        )?;
        let caveats = [
            self.note,
            self.content,
            (self.model == Model::Pfs).then_some("The servers' costs are MODELLED (--model pfs)."),
            self.mapped_buffers.then_some("The ranks' buffers were mapped from files, so the library's memory is NOT CHECKED."),
        ];
        caveats.iter().flatten().try_for_each(|caveat| writeln!(out, "{caveat}"))?;
        writeln!(out, "\n{}\n", self.table().trim_fmt())?;
        self.times(out)?;
        self.memory.usages().try_for_each(|(role, usage)| memory(out, role, usage))?;
        self.memory.node_resident.map_or(Ok(()), |bytes| {
            writeln!(out, "Sum of resident sizes on a node, with code in every rank: {}", si(bytes))
        })
    }
}

impl Series {
    fn table(&self) -> Table {
        let mut table = Table::new();
        let columns = HEADER.len() - if self.format.is_some() { SERVER_COLUMNS } else { 0 };
        let rows = self.calls.iter().map(|timing| row(timing).into_iter().take(columns));
        table.load_preset(presets::NOTHING).set_header(&HEADER[..columns]).add_rows(rows);
        for column in table.column_iter_mut().skip(1) {
            column.set_cell_alignment(CellAlignment::Right);
        }
        table
    }

    fn times(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if let Some(Spread { median, worst }) = self.saves {
            writeln!(out, "The number that matters: median {median:.3} s, worst {worst:.3} s")?;
            if let (Some(update), Some(full)) = (self.update, self.calls.first()) {
                let [median, worst] = [median, worst].map(|time| 100.0 * time / full.seconds);
                writeln!(
                    out,
                    "That is for updates of {update}%: {median:.0}% and {worst:.0}% of save 1"
                )?;
            }
        }
        let median = self.saves.map_or(0.0, |saves| saves.median);
        for timing @ Timing { call, seconds, bounds: [least, most], .. } in &self.calls {
            if let (Call::Save(_), Some(fault)) = (call, &timing.fault) {
                writeln!(out, "With {fault}: {seconds:.3} s, which adds {:.3}", seconds - median)?;
            }
            if let Some(report) = timing.report.as_ref().filter(|report| report.shrinkage > 0) {
                let stored = si(report.stored_bytes());
                writeln!(out, "In {call}, {} were COMPRESSED to {stored}", si(report.bytes))?;
            }
            if self.machines > 1 {
                writeln!(out, "Whatever the clocks say, {call} took {least:.3} to {most:.3} s")?;
            }
            if let Call::Restart(checkpoint) = call {
                let holder = if self.format.is_some() { "folder holds" } else { "servers hold" };
                let stored = timing.stored.map(|bytes| format!("; the {holder} {}", si(bytes)));
                let stored = stored.unwrap_or_default();
                writeln!(out, "Every byte of checkpoint {checkpoint} is right{stored}")?;
            }
        }
        Ok(())
    }
}

fn row(timing: &Timing) -> Vec<String> {
    let Timing { call, seconds, bytes, pieces, wire, counters, .. } = timing;
    let name = timing.fault.as_ref().map_or(call.to_string(), |fault| format!("{call}, {fault}"));
    let rate = *bytes as f64 / seconds / 1e6;
    let mut row =
        vec![name, format!("{seconds:.3}"), format!("{rate:.0}"), si(*bytes), pieces.to_string()];
    row.extend(timing.phases.map_or_else(Default::default, |all| all.map(|t| format!("{t:.3}"))));
    row.push(format!("{wire:.2}"));
    let (partial, revoked) = (counters.partial_stripe_writes, counters.lock_revocations);
    row.extend([counters.requests, partial, revoked, counters.syncs].map(|n| n.to_string()));
    row
}

fn memory(out: &mut Formatter<'_>, role: &str, usage: Usage) -> fmt::Result {
    let Usage { peak, limit, holds } = usage;
    let verdict = if holds { "holds" } else { "IS EXCEEDED" };
    writeln!(out, "Peak memory of {role}: {}; the limit of {} {verdict}", si(peak), si(limit))
}

fn si(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
