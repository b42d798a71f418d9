//! `sheaf chaos`: real processes save and read checkpoints while faults hit them.
//!
//! The parts know each other only by the files in `record`, so each can be used without the rest.
//!
//! | part | does |
//! | --- | --- |
//! | `work` | one rank, which writes down what it sent and what it got back |
//! | `campaign` | clusters on this machine, their jobs, and the faults |
//! | `audit` | what only the cluster can show: fences, redundancy, leftovers, memory |
//! | `check` | holds the records against each promise |

mod audit;
mod campaign;
mod check;
mod invariants;
mod layout;
mod proc;
mod record;
mod work;

use anyhow::Result;

pub use self::invariants::record_broken_invariants;

/// Save and read checkpoints while faults hit, and check the record against every promise
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "\
Examples:
  sheaf chaos
  sheaf chaos --catalog etcd --clusters 3 --speed-up 2 --checkpoints 1000 --faults 1000
  sheaf chaos --folder flat --faults 68 --scratch /scratch/me

On a cluster of your own, with faults of your own:
  sheaf run -n 8 -- sheaf chaos work --records out --run 1 --file a
  sheaf run -n 5 -- sheaf chaos work --records out --run 2 --file a --read
  sheaf chaos audit --records out    (with --gone, if a server was destroyed for good)
  sheaf chaos check out
Start its servers and aggregators with SHEAF_CHAOS_RECORDS=out, to record broken invariants.

Faults at named steps and in a server's disk need a debug build."
)]
#[group(skip)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    campaign: campaign::Args,
}

#[derive(clap::Subcommand)]
enum Part {
    Work(work::Args),
    Audit(audit::Args),
    Check(check::Args),
    #[command(hide = true)]
    Child(campaign::ChildArgs),
}

/// Runs the command, in a program that is `sheaf`. Fails if a promise was broken.
pub fn run(args: Args) -> Result<()> {
    match args.part {
        None => args.campaign.run(),
        Some(Part::Work(args)) => args.run(),
        Some(Part::Audit(args)) => args.run(),
        Some(Part::Check(args)) => args.run(),
        Some(Part::Child(args)) => args.run(),
    }
}
