//! The `sheaf` command. Results go to stdout, and everything else to stderr.

// Those macros panic if nobody is reading. `show` has functions that do not.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod accept;
mod array_list;
mod cells;
mod check;
mod copy;
mod demo;
mod diff;
mod digest;
mod ending;
mod export;
mod export_signals;
mod export_target;
mod export_turn;
mod files;
mod format;
mod help;
mod history;
mod import;
mod init;
mod logging;
mod metrics;
mod mount;
mod output;
mod own_host;
mod pins;
mod purge;
mod recover;
mod replacement;
mod role;
mod run;
mod shared;
mod show;
mod status;
mod sys;
mod top;
mod undertaker;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use sheaf_core::expiry::Pin;
use sheaf_local::Role;

const AFTER_HELP: &str = "\
Examples:
  sheaf demo
  SHEAF_STORE=/scratch/me/run sheaf run -n 16 -- ./model
  sheaf up /tmp/cluster
  export SHEAF_CLUSTER=/tmp/cluster/cluster.toml
  sheaf run -n 16 --nodes 4 -- ./model
  sheaf ls
  sheaf down /tmp/cluster

Environment:
  SHEAF_STORE       a folder to keep checkpoints in, which all nodes see
  SHEAF_FORMAT      how new files are stored there: segments or flat
  SHEAF_KEEP        how many checkpoints of each are kept
  SHEAF_KEEP_EVERY  pin the checkpoints whose numbers are multiples of this
  SHEAF_CLUSTER     or else a cluster file, with secret/ beside it
  SHEAF_LOG         what to log, such as debug or warn,sheaf_server=info
  SHEAF_LOG_FORMAT  json, for one object a line
  docs/settings.md has the rest.";

/// Durable, all-or-nothing checkpoints for parallel jobs.
#[derive(Parser)]
#[command(name = "sheaf", version = sheaf::VERSION, after_help = AFTER_HELP)]
struct Sheaf {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Args),
    Up(up::Up),
    Down(up::Down),
    Run(run::Args),
    Status(status::Args),
    Top(top::Args),
    Ls(files::ListArgs),
    Rm(files::Remove),
    Accept(accept::Args),
    /// Keep a checkpoint until it is unpinned or removed
    ///
    /// It then neither expires nor counts as one of those that are kept, and nobody can go back past it.
    #[command(after_help = "Example:\n  sheaf pin ocean 60")]
    Pin(pins::Args),
    /// Let a pinned checkpoint, or one that was copied here, expire like any other
    #[command(after_help = "Example:\n  sheaf unpin ocean 60")]
    Unpin(pins::Args),
    Verify(verify::Verify),
    Recover(recover::Recover),
    Purge(purge::Args),
    Keep(recover::Keep),
    Export(export::Args),
    Import(import::Args),
    Copy(copy::Args),
    Diff(diff::Args),
    Digest(digest::Args),
    Check(check::Args),
    Mount(mount::Args),
    Bench(Box<sheaf_bench::Args>),
    Chaos(sheaf_chaos::Args),
    Init(init::Args),
    /// Run one storage server in the foreground
    #[command(after_help = "Example:\n  sheaf server --cluster /etc/sheaf/cluster.toml --id 3")]
    Server(role::Args),
    /// Run one aggregator in the foreground
    #[command(after_help = "Example:\n  sheaf aggregator --cluster /etc/sheaf/cluster.toml")]
    Aggregator(role::Args),
    Catalog(role::CatalogArgs),
}

impl Command {
    fn run(self) -> Result<()> {
        let is_role = matches!(self, Self::Server(_) | Self::Aggregator(_) | Self::Catalog(_));
        logging::start(if is_role { "info" } else { "warn" });
        sheaf_chaos::record_broken_invariants();
        match self {
            Self::Demo(args) => args.run(),
            Self::Up(args) => args.run(),
            Self::Down(args) => args.run(),
            Self::Run(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Top(args) => args.run(),
            Self::Ls(args) => args.run(),
            Self::Rm(args) => args.run(),
            Self::Accept(args) => args.run(),
            Self::Pin(args) => args.run(Some(Pin::ByHand)),
            Self::Unpin(args) => args.run(None),
            Self::Verify(args) => args.run(),
            Self::Recover(args) => args.run(),
            Self::Purge(args) => args.run(),
            Self::Keep(args) => args.run(),
            Self::Export(args) => args.run(),
            Self::Import(args) => args.run(),
            Self::Copy(args) => args.run(),
            Self::Diff(args) => args.run(),
            Self::Digest(args) => args.run(),
            Self::Check(args) => args.run(),
            Self::Mount(args) => args.run(),
            Self::Bench(args) => sheaf_bench::run(*args),
            Self::Chaos(args) => sheaf_chaos::run(args),
            Self::Init(args) => args.run(),
            Self::Server(args) => args.run(Role::Server),
            Self::Aggregator(args) => args.run(Role::Aggregator),
            Self::Catalog(args) => args.run(),
        }
    }
}

fn main() -> ExitCode {
    sheaf_net::os::raise_descriptor_limit();
    let matches = help::grouped(Sheaf::command()).get_matches();
    let sheaf = Sheaf::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let Err(error) = sheaf.command.run() else { return ExitCode::SUCCESS };
    show::failure(&error);
    let of_ranks = error.downcast_ref::<run::Failed>().map(|failed| failed.status);
    ExitCode::from(
        of_ranks.or(error.downcast_ref().map(|shared::Reported(status)| *status)).unwrap_or(1),
    )
}
