//! Every real handler, and every real caller, in the middle of real calls.
//!
//! Three ranks on two nodes save a checkpoint, save another over parts of it, and read that back.
//! Then maintenance verifies and reclaims. Each target tampers with the requests and replies of one
//! protocol. Where it changes nothing, the ranks must read what they wrote.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use sheaf::{CallArguments, Domains, Member, RankMemory, Settings};
use sheaf_catalog::{Ledger, Swap, embedded};
use sheaf_coordinator::{Context, StoreClient};
use sheaf_core::message::{Request as _, aggregator, job, server, share};
use sheaf_core::{Checkpoint, Cluster, FileName, Piece, Rank, SheafError};
use sheaf_net::{Host, JoinHandle};
use sheaf_server::MemoryDisk;

use crate::choices::Choices;
use crate::machine::{simulate, small_cluster};
use crate::tamper::Tampering;

const RANKS: usize = 3;
const SIZE: u64 = 6000;

pub fn server(choices: &mut Choices) {
    live(choices, server::Write::KIND..=server::Probe::KIND);
}

pub fn tree(choices: &mut Choices) {
    live(choices, job::Greet::KIND..=job::Leave::KIND);
}

pub fn exchange(choices: &mut Choices) {
    live(choices, job::List::KIND..=share::CopyShared::KIND);
}

pub fn aggregator(choices: &mut Choices) {
    live(choices, aggregator::Introduce::KIND..=aggregator::RunTask::KIND);
}

pub fn catalog(choices: &mut Choices) {
    // The catalog's two kinds of read are private, and come just before the swap.
    live(choices, Swap::KIND - 2..=Swap::KIND);
}

fn live(choices: &mut Choices, kinds: RangeInclusive<u8>) {
    let tamperings =
        if choices.below(16) == 0 { Vec::new() } else { Tampering::plan(choices, kinds) };
    let is_honest = tamperings.is_empty();
    let is_right = simulate(tamperings, async |host| scenario(host, choices).await);
    assert!(!is_honest || is_right == Some(Ok(true)), "an honest run ended with {is_right:?}");
}

/// Runs a storage server on each of `disks`, for as long as its task is kept.
pub fn start_servers(context: &Context, disks: &[MemoryDisk]) -> Vec<JoinHandle<()>> {
    let start = |(server, disk): (&sheaf_core::cluster::ServerConfig, &MemoryDisk)| {
        let (Context { host, cluster, ledger, .. }, id, disk) =
            (context.clone(), server.id, disk.mount());
        context
            .host
            .task(async move { _ = sheaf_server::run(&host, cluster, id, disk, ledger).await })
    };
    context.cluster.servers.iter().zip(disks).map(start).collect()
}

/// Lets every task go as far as it can.
pub async fn settle(host: &Host) {
    host.sleep(Duration::from_millis(1)).await;
}

fn start_catalog_and_aggregators(host: &Host, cluster: Cluster) -> Context {
    let (cluster, address) = (Arc::new(cluster), "catalog:0");
    let (own, records) = (host.clone(), Arc::new(sheaf_catalog::MemoryCatalog::default()));
    host.task(async move { embedded::serve(&own, address, records).await }).detach();
    for id in cluster.aggregators.iter().map(|aggregator| aggregator.id) {
        let (own, cluster) = (host.clone(), cluster.clone());
        host.task(async move { sheaf_aggregator::run(&own, cluster, id).await }).detach();
    }
    Context::new(host, cluster, Ledger::new(host, Arc::new(embedded::Client::new(host, address))))
}

/// Says whether the ranks read what they had written.
async fn scenario(host: &Host, choices: &mut Choices) -> Result<bool, SheafError> {
    let context = start_catalog_and_aggregators(host, small_cluster(1 + choices.byte() % 2));
    let disks: [MemoryDisk; 5] = Default::default();
    let mut servers = start_servers(&context, &disks);
    settle(host).await;
    let mut ranks = try_join_all((0..RANKS as u32).map(|rank| join(&context, Rank(rank)))).await?;
    let mut image = vec![0; SIZE as usize];
    for number in [1, 2] {
        save(&mut ranks, Checkpoint(number), &mut image, choices).await?;
        // What the second save inherits must then be rebuilt, or read from parity.
        if number == 1 && choices.flip() {
            drop(servers.pop());
        }
    }
    let whole = [Piece { offset: 0, length: SIZE }];
    let buffers: [_; RANKS] =
        std::array::from_fn(|_| Arc::new(Buffer(vec![0xee; SIZE as usize].into())));
    let load = CallArguments::Load { file: "f", number: None };
    let loads = ranks
        .iter_mut()
        .zip(&buffers)
        .map(|(rank, buffer)| rank.call(load, &whole, buffer.clone()));
    try_join_all(loads).await?;
    join_all(ranks.into_iter().map(Member::leave)).await;

    let client = StoreClient::new(host, context.cluster.clone(), context.ledger.clone());
    client.verify(&FileName::new("f")?, |_, _| ()).await?;
    client.reclaim().await?;
    Ok(buffers.iter().all(|buffer| *buffer.0.lock() == image))
}

async fn join(context: &Context, rank: Rank) -> Result<Member, SheafError> {
    let (job, node, size) = ("job".into(), format!("n{}", rank.0 % 2), RANKS as u32);
    let (silence, lateness) = (Duration::from_secs(5), Duration::from_secs(10));
    let (location, domains) = ("".into(), Domains::Contiguous);
    let (memory_group, shared_windows) = (None, true);
    let settings = Settings {
        compression: Default::default(),
        location,
        job,
        rank,
        size,
        node,
        silence,
        lateness,
        domains,
        memory_group,
        shared_windows,
        interface: None,
        slurm_step: None,
        deadline: None,
        mistake: None,
    };
    Member::join(context.clone(), &settings, &[]).await
}

/// Deals some pieces to the ranks, saves them, and notes them in `image`.
async fn save(
    ranks: &mut [Member],
    number: Checkpoint,
    image: &mut [u8],
    choices: &mut Choices,
) -> Result<(), SheafError> {
    let mut shares: [(Vec<Piece>, Vec<u8>); RANKS] = Default::default();
    let extents = choices.extents(40, 256 / number.0 as usize);
    for range in extents.iter().take_while(|range| range.end <= SIZE) {
        let (pieces, bytes) = &mut shares[choices.below(RANKS)];
        range.indices().for_each(|at| image[at] = (at as u64 % 251 + number.0) as u8);
        pieces.push(Piece { offset: range.start, length: range.len() });
        bytes.extend(&image[range.indices()]);
    }
    let save = CallArguments::Save { file: "f", number, size: SIZE, inherit: true };
    let saves = ranks.iter_mut().zip(&shares).map(|(rank, (pieces, bytes))| {
        rank.call(save, pieces, Arc::new(Buffer(bytes.clone().into())))
    });
    try_join_all(saves).await.map(drop)
}

/// A rank's memory. Where the real one would be overrun, this panics.
struct Buffer(Mutex<Vec<u8>>);

impl RankMemory for Buffer {
    fn read(&self, position: u64, into: &mut [u8]) {
        into.copy_from_slice(&self.0.lock()[position as usize..][..into.len()]);
    }

    fn write(&self, position: u64, from: &[u8]) {
        self.0.lock()[position as usize..][..from.len()].copy_from_slice(from);
    }
}
