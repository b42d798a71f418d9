//! The rank processes of this machine, as their driver sees them.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow};
use sheaf::Location;
use sheaf_core::Rank;
use sheaf_local::{NodeRanks, Ranks};

use crate::orders::{Call, Channel, Order, Plan, RankTiming, Reply};
use crate::results::Tally;

/// Dropping this kills the ranks.
pub struct RankProcesses {
    processes: Ranks,
    channels: Vec<(Rank, Channel)>,
    share: NodeRanks,
}

impl RankProcesses {
    /// Starts the ranks, which wait for their plans.
    pub fn start(share: NodeRanks, location_of: impl Fn(Rank) -> Location) -> Result<Self> {
        let (program, mut channels) = (std::env::current_exe()?, Vec::new());
        let processes = NodeRanks { location: None, ..share.clone() }.start(|rank| {
            let mut command = Command::new(&program);
            command.args(["bench", "--as-rank"]).stdin(Stdio::null()).stdout(Stdio::null());
            command.envs(location_of(rank).to_variables());
            channels.push(UnixStream::pair().map(|(ours, theirs)| {
                command.stdin(OwnedFd::from(theirs));
                (rank, Channel(ours))
            }));
            command
        })?;
        let channels = channels.into_iter().collect::<io::Result<_>>();
        let channels = channels.context("each rank needs a descriptor: see `ulimit -n`")?;
        Ok(Self { processes, channels, share })
    }

    pub fn join(&mut self, plan: &Plan) -> Result<()> {
        self.ask(|rank| Plan { rank, ..plan.clone() }).map(drop)
    }

    pub fn order(&mut self, order: Order) -> Result<()> {
        self.ask(|_| order).map(drop)
    }

    /// Has all ranks enter a call that they have prepared.
    pub fn enter(&mut self, call: Call) -> Result<Tally> {
        let timings = self.ask(|_| Order::Enter(call))?;
        let nodes = timings.chunk_by(|a, b| self.share.node(a.0) == self.share.node(b.0));
        let tallies =
            nodes.filter_map(|node| Tally::of_node(node.iter().map(|(_, timing)| timing)));
        tallies.reduce(Tally::merge).context("no rank made the call")
    }

    pub fn leave(mut self) -> Result<()> {
        self.order(Order::Leave)?;
        self.processes.wait().map(drop)
    }

    /// Tells every rank before it listens to any.
    fn ask<T: serde::Serialize>(
        &mut self,
        message: impl Fn(Rank) -> T,
    ) -> Result<Vec<(Rank, RankTiming)>> {
        let died = |rank: Rank| move || format!("rank {rank} has died");
        for (rank, channel) in &mut self.channels {
            channel.send(&message(*rank)).with_context(died(*rank))?;
        }
        let mut timings = Vec::new();
        for (rank, channel) in &mut self.channels {
            let reply: Reply = channel.receive().with_context(died(*rank))?;
            let timing = reply.map_err(|error| anyhow!("rank {rank}: {error}"))?;
            timings.extend(timing.map(|timing| (*rank, timing)));
        }
        Ok(timings)
    }
}
