//! Time, as a flow: the real [`Schedule`] grants cells, and they drain as fast as the machines let.
//!
//! A node is one resource, which both serves its ranks' bytes and aggregates. A server is another.
//! A grant draws evenly on all the nodes that hold its cell, and is held to the pace of the busiest
//! resource that it uses. Latency, the size of parcels and the network's core cost nothing here.

use std::collections::BTreeMap;
use std::time::Duration;

use sheaf_core::plan::{Grant, Schedule};
use sheaf_core::{Cluster, Epoch, NodeId};

use crate::job::Job;
use crate::root::{Neighbourhood, Plan};

/// Time moves on by at least this fraction of the least that the save could take.
const RESOLUTION: f64 = 1.0 / 1000.0;
/// How often the grants' rates are corrected in one step.
const ROUNDS: usize = 2;

/// In MB/s. The defaults were fitted to nodes of two cores and servers of one.
#[derive(Clone, Copy, clap::Args)]
pub struct Speeds {
    /// MB/s at which a node that does nothing else serves its ranks' bytes
    #[arg(long, default_value_t = 200.0)]
    pub serve: f64,
    /// MB/s at which a node that does nothing else pulls, assembles and writes
    #[arg(long, default_value_t = 292.0)]
    pub aggregate: f64,
    /// MB/s at which an aggregator in the job writes its own node's bytes
    #[arg(long, default_value_t = 270.0)]
    pub own: f64,
    /// MB/s at which a node that does nothing else passes bytes on
    #[arg(long, default_value_t = 450.0)]
    pub relay: f64,
    /// MB/s that a server takes: the lesser of its link and its disk
    #[arg(long, default_value_t = 180.0)]
    pub server: f64,
}

pub struct Flow<'a> {
    pub job: &'a Job,
    pub cluster: &'a Cluster,
    pub plan: &'a Plan,
    pub neighbourhoods: &'a [Neighbourhood],
    pub speeds: Speeds,
}

/// A grant in progress.
struct Stream {
    grant: Grant,
    megabytes_left: f64,
    rate: f64,
    /// The resources that it uses, and the seconds of each that a megabyte takes.
    costs: Vec<(u32, f32)>,
}

impl Flow<'_> {
    /// The seconds until every cell is written, if the first aggregator goes silent at `pause`.
    pub fn run(&self, pause: Option<f64>) -> f64 {
        let (cell_stats, queues) =
            (Vec::from_iter(&self.plan.cell_stats), self.plan.domains.clone());
        let mut schedule = Schedule::of(self.cluster, &cell_stats, queues, Epoch(0));
        let (mut streams, mut now) = (BTreeMap::new(), 0.0);
        while !schedule.is_done() {
            let time = Duration::from_secs_f64(now);
            let grants = std::iter::from_fn(|| schedule.grant(time));
            streams.extend(grants.map(|grant| (grant.epoch, self.stream(grant))));
            let is_stuck =
                |grant: &Grant| grant.aggregator == 0 && pause.is_some_and(|at| now >= at);
            let (stuck, mut moving): (Vec<_>, Vec<_>) =
                streams.values_mut().partition(|stream| is_stuck(&stream.grant));
            let silence = |grant: Grant| now - grant.since.as_secs_f64().max(pause.unwrap_or(0.0));
            let mut stuck = stuck.into_iter().map(|stream| stream.grant);
            let given_up = stuck.find(|grant| silence(*grant) > self.cluster.suspect_after);
            now += self.advance(&mut moving);

            let time = Duration::from_secs_f64(now);
            let mut revoked = given_up.map_or(Vec::new(), |late| schedule.failed(late.epoch, time));
            for (epoch, _) in streams.iter().filter(|(_, stream)| stream.megabytes_left <= 0.0) {
                revoked.extend(schedule.finished(*epoch, time).into_iter().flatten());
            }
            revoked.iter().for_each(|grant| schedule.fenced(*grant));
            revoked.iter().for_each(|grant| _ = streams.remove(&grant.epoch));
            streams.retain(|_, stream| stream.megabytes_left > 0.0);
        }
        now
    }

    fn stream(&self, grant: Grant) -> Stream {
        let (Self { job, speeds, .. }, stats) = (self, &self.plan.cell_stats[grant.task]);
        let share = 1.0 / stats.nodes.iter().count() as f64;
        let serving = stats.nodes.iter().map(|node| (node.0, share / speeds.serve));
        let (home, servers) =
            (job.home(grant.aggregator).0, self.neighbourhoods[grant.aggregator].iter());
        let storing = servers.map(|(server, share)| {
            (job.nodes + u32::from(server.0), share * self.redundancy() / speeds.server)
        });
        let is_own = self.cluster.aggregators_in_job && stats.sole_holder() == Some(NodeId(home));
        let on_nodes = match is_own {
            true => vec![(home, 1.0 / speeds.own)],
            false => serving.chain([(home, 1.0 / speeds.aggregate)]).collect(),
        };
        let costs = on_nodes.into_iter().chain(storing);
        let costs = costs.map(|(resource, cost)| (resource, cost as f32)).collect();
        Stream { grant, megabytes_left: stats.bytes as f64 / 1e6, rate: 0.0, costs }
    }

    fn redundancy(&self) -> f64 {
        1.0 + f64::from(self.cluster.parity) / self.cluster.width() as f64
    }

    /// Moves on to when a stream ends, or a little further. Gives the seconds that have passed.
    fn advance(&self, streams: &mut [&mut Stream]) -> f64 {
        streams.iter_mut().for_each(|stream| stream.rate = 1.0);
        (0..ROUNDS).for_each(|_| self.fit(streams));
        let ends = streams.iter().map(|stream| stream.megabytes_left / stream.rate);
        let least = self.least_seconds() * RESOLUTION;
        let step = ends.reduce(f64::min).unwrap_or(0.0).clamp(least, 10.0 * least);
        streams.iter_mut().for_each(|stream| stream.megabytes_left -= step * stream.rate);
        step
    }

    /// Scales each rate by the load on its busiest resource, after which none is overloaded.
    fn fit(&self, streams: &mut [&mut Stream]) {
        let mut loads = vec![0f32; self.job.nodes as usize + self.cluster.servers.len()];
        for Stream { rate, costs, .. } in streams.iter().map(|stream| &**stream) {
            costs.iter().for_each(|&(used, cost)| loads[used as usize] += cost * *rate as f32);
        }
        for stream in streams {
            let used = stream.costs.iter().map(|(used, _)| loads[*used as usize]);
            stream.rate /= f64::from(used.fold(0.0, f32::max));
        }
    }

    fn least_seconds(&self) -> f64 {
        let Self { job, speeds, .. } = self;
        let serving = speeds.serve * f64::from(job.nodes);
        let aggregating = speeds.aggregate * f64::from(job.aggregators);
        let storing = speeds.server * f64::from(job.servers) / self.redundancy();
        job.size() as f64 / 1e6 / serving.min(aggregating).min(storing)
    }
}
