//! `sheaf purge`: listing and removing what the servers have set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use sheaf_coordinator::AsideSurvey;
use sheaf_core::{FileName, ServerId};
use sheaf_local::options::ClusterOption;

use crate::output::Output;
use crate::show::{self, Size};

/// List what the servers have set aside, and with --yes remove it
///
/// After `sheaf recover`, and when its folder may be a restored backup, a server keeps all that it
/// had. That takes room until it is purged. Check first that the checkpoints you need can be read.
/// Nothing is removed that a kept checkpoint or a running call needs, so jobs need not be stopped.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf purge\n  sheaf purge --yes")]
pub struct Args {
    // Frees the room. It is off because what is set aside may be the last copy of a checkpoint. Turn
    // it on once you have read the list. See journal/recovery-keeps-everything.md.
    /// Remove what is listed. That cannot be undone
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Findings {
    servers: Vec<Server>,
    /// The checkpoints that are set aside and not kept, by file.
    lost: BTreeMap<String, BTreeSet<u64>>,
    /// Whether there are more than `lost` has.
    more_lost: bool,
    /// The files whose kept checkpoints lack more than parity covers.
    damaged: Vec<String>,
    missing: BTreeSet<ServerId>,
    removed: bool,
}

#[derive(Serialize)]
struct Server {
    id: ServerId,
    copies: Vec<String>,
    objects: u64,
    bytes: u64,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let client = self.cluster.connect()?;
        let spinner = show::spinner(if self.yes { "Purging" } else { "Listing" });
        let survey = client.runtime.block_on(client.store.survey_aside())?;
        let damaged = match survey.found.is_empty() {
            true => BTreeSet::new(),
            false => client.runtime.block_on(client.store.files_beyond_parity())?,
        };
        if self.yes {
            client.runtime.block_on(client.store.purge(&survey))?;
        }
        drop(spinner);
        let findings = Findings::of(survey, &damaged, self.yes);
        self.output.print(&findings, &findings)
    }
}

impl Findings {
    fn of(survey: AsideSurvey, damaged: &BTreeSet<FileName>, removed: bool) -> Self {
        let more_lost = survey.found.values().any(|aside| aside.has_more_checkpoints);
        let mut servers = Vec::new();
        let mut lost = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, aside) in survey.found {
            for (file, number) in aside.checkpoints {
                lost.entry(file.to_string()).or_default().insert(number.0);
            }
            servers.push(Server {
                id,
                copies: aside.copies,
                objects: aside.objects,
                bytes: aside.bytes,
            });
        }
        let damaged = damaged.iter().map(FileName::to_string).collect();
        Self { servers, lost, more_lost, damaged, missing: survey.missing, removed }
    }
}

impl Server {
    fn row(&self) -> [String; 4] {
        let size = Size(self.bytes).to_string();
        [self.id.to_string(), self.copies.len().to_string(), self.objects.to_string(), size]
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for server in &self.missing {
            writeln!(
                formatter,
                "Server {server} did not answer, and keeps what it has set aside."
            )?;
        }
        if self.servers.is_empty() {
            return write!(formatter, "No server that answers has set anything aside.");
        }
        let heading = ["SERVER", "CATALOG COPIES", "OBJECTS", "SIZE"];
        writeln!(formatter, "{}\n", show::table(heading, self.servers.iter().map(Server::row)))?;
        if !self.lost.is_empty() {
            writeln!(formatter, "These checkpoints are not kept, and go with the purge:")?;
        } else if self.damaged.is_empty() {
            writeln!(formatter, "The cluster keeps every checkpoint that those copies name.")?;
        }
        for (file, numbers) in &self.lost {
            let numbers = Vec::from_iter(numbers.iter().map(u64::to_string));
            writeln!(formatter, "  {file}: {}", numbers.join(", "))?;
        }
        if self.more_lost {
            writeln!(formatter, "  and more")?;
        }
        if !self.damaged.is_empty() {
            writeln!(
                formatter,
                "These files lack more than parity covers, so their last readable copy may go with \
                 the purge. Check them with `sheaf verify`:\n  {}",
                self.damaged.join("\n  ")
            )?;
        }
        let total = Size(self.servers.iter().map(|server| server.bytes).sum());
        match self.removed {
            true => write!(formatter, "Purged {total}."),
            false => write!(formatter, "Nothing was removed. `sheaf purge --yes` frees {total}."),
        }
    }
}
