//! `sheaf recover` and `sheaf keep`: commands on the state of the whole cluster, which is in its
//! catalog and not in any copy of the cluster file.

use std::num::NonZero;

use anyhow::Result;
use serde_json::json;
use sheaf_coordinator::RecoveryReport;
use sheaf_core::{FileName, ServerId};
use sheaf_local::options::ClusterOption;

use crate::output::Output;
use crate::show;

/// Rebuild a lost or outdated catalog from the servers
///
/// Every server keeps a copy of the catalog. This puts the right one back, and changes nothing if
/// the catalog lacks nothing. The catalog must be running, even if it is empty: `sheaf up DIR` sees
/// to that on one machine, and `sheaf catalog --format` elsewhere. Running jobs wait meanwhile.
/// A call that was in progress fails with SHEAF_UNAVAILABLE, and can be made again.
/// The command refuses while servers that are away may be the only ones with a saved checkpoint.
/// It also refuses if the copies conflict, and then names each choice. It deletes nothing: the servers
/// set aside all that they have, which takes room until you run `sheaf purge`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf up /tmp/cluster && sheaf recover")]
pub struct Recover {
    /// Go on without these servers, whose disks are gone or whose copies are not wanted. What only they have is left out
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    without: Vec<u16>,
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    output: Output,
}

impl Recover {
    pub fn run(self) -> Result<()> {
        let (client, spinner) = (self.cluster.connect()?, show::spinner("Recovering"));
        let given_up = self.without.into_iter().map(ServerId).collect();
        let RecoveryReport { source, missing } =
            client.runtime.block_on(client.store.recover(&given_up))?;
        let files = client.runtime.block_on(client.store.recovered_files())?;
        let checkpoints: usize = files.iter().map(|file| file.checkpoints.len()).sum();
        let healths = client.runtime.block_on(client.store.server_health());
        let set_aside = source.is_some() || healths.values().any(|health| health.has_set_aside);
        drop(spinner);
        let done = match source {
            Some(server) => format!("Rebuilt the catalog from the copy on server {server}"),
            None => "The catalog lacks nothing".to_owned(),
        };
        let mut text = format!("{done}. Files: {}. Checkpoints: {checkpoints}.", files.len());
        for server in &missing {
            text += &format!("\nServer {server} did not answer.");
        }
        if set_aside {
            text += "\nThe servers keep all that they had, even once it expires. When you have checked \
                     your checkpoints, `sheaf purge` frees that room.";
        }
        let findings = json!({
            "source": source, "missing": missing, "files": files.len(), "checkpoints": checkpoints,
            "set_aside": set_aside,
        });
        self.output.print(&findings, text)
    }
}

/// Show or change how many checkpoints of each file the cluster keeps
///
/// A lower number takes effect at each file's next save. The `keep` in a cluster file counts only
/// when the cluster first starts. A file that SHEAF_KEEP has given its own number keeps that,
/// unless it is named. If the command fails, nothing has changed. If the servers go while it makes
/// the change, it waits for them.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf keep 10")]
pub struct Keep {
    /// The new number
    count: Option<NonZero<u32>>,
    /// Change it for this file alone
    file: Option<String>,
    #[command(flatten)]
    cluster: ClusterOption,
}

impl Keep {
    pub fn run(self) -> Result<()> {
        let client = self.cluster.connect()?;
        let Some(count) = self.count else {
            return show::line(client.runtime.block_on(client.store.policy(None))?.keep);
        };
        let changed = match self.file {
            Some(file) => {
                client.runtime.block_on(client.store.set_keep(&FileName::new(&file)?, count))
            }
            None => client.runtime.block_on(client.store.policy(Some(count))).map(drop),
        };
        changed?;
        show::line(count)
    }
}
