//! `sheaf run`: the ranks of a job, or this machine's share of them.

use std::ffi::OsString;
use std::fmt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use sheaf_core::Rank;
use sheaf_local::options::LocationOption;
use sheaf_local::{NodeRanks, fresh_job_name};
use sheaf_net::os::variables::{self, environment};

/// Start the ranks of a job on this machine, and wait for them
///
/// Ranks fill the nodes in blocks. Signals are passed on to them, and only the first reads stdin.
/// If one dies the others run on. The exit status is that of the first to fail.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf run -n 16 --nodes 4 -- ./model --steps 100

The two halves of a job, on two machines:
  sheaf run -n 16 --job ocean --size 32 -- ./model
  sheaf run -n 16 --job ocean --size 32 --first-rank 16 -- ./model")]
pub struct Args {
    #[command(flatten)]
    location: LocationOption,
    /// How many ranks to start
    #[arg(short = 'n', long, value_parser = value_parser!(u32).range(1..))]
    ranks: u32,
    /// How many nodes they are on
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    nodes: u32,
    /// The job's name [default: a new one] [env: SHEAF_JOB]
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// How many ranks the whole job has [default: those started here]
    #[arg(long, value_name = "N", help_heading = SHARE)]
    size: Option<u32>,
    /// The first rank to start
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = SHARE)]
    first_rank: u32,
    /// The number of the first node [default: as if all shares were alike]
    #[arg(long, value_name = "N", help_heading = SHARE)]
    first_node: Option<u32>,
    /// Put all these ranks on one node of this name
    #[arg(long, value_name = "NAME", conflicts_with_all = ["nodes", "first_node"], help_heading = SHARE)]
    node: Option<String>,
    /// The program that each rank runs, and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    program: Vec<OsString>,
}

const SHARE: &str = "One machine's share of a larger job";

impl Args {
    pub fn run(self) -> Result<()> {
        let mut failed: Option<Failed> = None;
        let note = |rank, status| {
            if status != 0 {
                failed.get_or_insert(Failed { rank, status, count: 0 }).count += 1;
            }
        };
        let share = self.share()?;
        // This keeps two whole jobs of one name apart. The shares of a job must have none.
        let launch = if share.size == self.ranks { fresh_job_name() } else { String::new() };
        share.supervise(|rank| self.command(rank, &launch), note)?;
        failed.map_or(Ok(()), |failed| Err(failed.into()))
    }

    fn share(&self) -> Result<NodeRanks> {
        let size = self.size.unwrap_or(self.ranks);
        let job = self.job.clone().or_else(|| variables::text(&environment, "SHEAF_JOB"));
        let job = job.filter(|name| !name.is_empty());
        ensure!(
            size <= self.ranks || job.is_some(),
            "the shares of a job need one name: use --job"
        );
        let end = self.first_rank.checked_add(self.ranks).context("there are too many ranks")?;
        Ok(NodeRanks {
            location: self.location.location()?,
            job: job.unwrap_or_else(fresh_job_name),
            size,
            ranks: self.first_rank..end,
            nodes: self.node.clone().map_or_else(|| self.numbered_nodes(), |name| vec![name]),
        })
    }

    fn numbered_nodes(&self) -> Vec<String> {
        let count = self.nodes.min(self.ranks);
        let first = self.first_node.unwrap_or(self.first_rank.div_ceil(self.ranks) * count);
        NodeRanks::numbered_nodes(first..first.saturating_add(count))
    }

    fn command(&self, rank: Rank, launch: &str) -> Command {
        let mut command = Command::new(&self.program[0]);
        command.args(&self.program[1..]).env("SHEAF_LAUNCH", launch);
        command.envs([sheaf::note_of_outer_launchers(&sheaf_net::os::variables::environment)]);
        if rank.0 != self.first_rank {
            command.stdin(Stdio::null());
        }
        command
    }
}

/// The first rank to fail, and how many did.
#[derive(Debug)]
pub struct Failed {
    rank: Rank,
    pub status: u8,
    count: u32,
}

impl fmt::Display for Failed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rank, status, count } = self;
        write!(formatter, "rank {rank} ended with status {status}")?;
        if *count > 1 {
            write!(formatter, ", and {} more failed after it", count - 1)?;
        }
        Ok(())
    }
}

impl std::error::Error for Failed {}
