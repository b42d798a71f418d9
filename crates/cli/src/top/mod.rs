//! `sheaf top`: what a cluster is doing now.
//!
//! A [`Sampler`] asks the roles for their counters, and a [`TopView`] is the difference between two
//! samples. No job is asked anything, and nothing is written.

mod sample;
mod sampler;
mod screen;
mod text;
mod view;

use std::io::{self, IsTerminal};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use sheaf_local::options::ClusterOption;
use sheaf_net::os::Runtime;

use self::sampler::Sampler;
pub use self::sampler::newest;
pub use self::view::{name_of, seconds_of};
use crate::output::Output;
use crate::status::key_refused;

/// Watch checkpoints in progress, throughput, the slowest domains and repair
///
/// Press q to leave. With --once or --json, or away from a terminal, it prints one view and ends.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  sheaf top\n  sheaf top --json | jq .calls")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The time over which rates are taken, and between two views
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    // Gives a view that can be kept. It is off because the command is for watching. Turn it on in a
    // script or for a report. Nothing was measured, and it has no journal entry.
    /// Print one view
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    output: Output,
}

impl Args {
    pub fn run(self) -> Result<()> {
        const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
        let site = self.cluster.load()?;
        let runtime = Runtime::new(&site, 2)?;
        let mut sampler =
            Sampler::new(&runtime.host(), &site, self.interval.max(SHORTEST_INTERVAL));
        let mut next_view = async move || sampler.next_view().await.context(key_refused(&site));
        if self.once || self.output.is_json() || !io::stdout().is_terminal() {
            let view = runtime.block_on(next_view())?;
            return self.output.print(&view, &view);
        }
        let (sender, views) = mpsc::channel();
        let sample = async move { while sender.send(next_view().await).is_ok() {} };
        let _sampling = runtime.host().task(sample);
        screen::show(&views)
    }
}
