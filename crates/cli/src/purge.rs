//! `sheaf purge`: listing and removing what the servers have set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use sheaf_coordinator::AsideSurvey;
use sheaf_core::ServerId;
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
        if self.yes {
            client.runtime.block_on(client.store.purge(&survey))?;
        }
        drop(spinner);
        let findings = Findings::of(survey, self.yes);
        self.output.print(&findings, &findings)
    }
}

impl Findings {
    fn of(survey: AsideSurvey, removed: bool) -> Self {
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
        Self { servers, lost, more_lost, missing: survey.missing, removed }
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
        match self.lost.is_empty() {
            true => {
                writeln!(formatter, "The cluster keeps every checkpoint that those copies name.")?
            }
            false => writeln!(formatter, "These checkpoints are not kept, and go with the purge:")?,
        }
        for (file, numbers) in &self.lost {
            let numbers = Vec::from_iter(numbers.iter().map(u64::to_string));
            writeln!(formatter, "  {file}: {}", numbers.join(", "))?;
        }
        if self.more_lost {
            writeln!(formatter, "  and more")?;
        }
        let total = Size(self.servers.iter().map(|server| server.bytes).sum());
        match self.removed {
            true => write!(formatter, "Purged {total}."),
            false => write!(formatter, "Nothing was removed. `sheaf purge --yes` frees {total}."),
        }
    }
}
