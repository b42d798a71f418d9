//! `sheaf demo`: saving, failures and restarts, on a temporary cluster.
//!
//! The servers, the aggregators and the catalog are processes. The ranks are threads of this one.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use sheaf::{Job, Piece, Settings};
use sheaf_core::codec::scramble;
use sheaf_core::{Checkpoint, Rank};
use sheaf_local::{ClusterShape, CommandClient, LocalCluster, NodeRanks, Role, TemporaryCluster};

use crate::show::{self, Size};

const FILE: &str = "climate";
const FILE_SIZE: u64 = 96_000_000;
const NODES: u32 = 4;
const REPAIR_LIMIT: Duration = Duration::from_secs(120);

/// Save checkpoints on a temporary cluster, break it, and get every byte back
#[derive(clap::Args)]
#[command(after_help = "It needs about 500 MB in TMPDIR, and leaves nothing there.")]
pub struct Args {}

/// The file as a series of records, dealt out to the ranks in turn.
#[derive(Clone, Copy)]
struct Deal {
    ranks: u32,
    record: u64,
}

const WRITERS: Deal = Deal { ranks: 16, record: 8_104 };
const READERS: Deal = Deal { ranks: 6, record: 47_008 };

impl Args {
    pub fn run(self) -> Result<()> {
        let shape @ ClusterShape { servers, aggregators, .. } = ClusterShape::default();
        let cluster =
            step(&format!("Start {servers} servers and {aggregators} aggregators"), || {
                TemporaryCluster::start(&env::temp_dir(), &env::current_exe()?, shape)
            })?;
        cluster.clean_up_on_signal()?;
        save(&cluster, Checkpoint(1))?;
        save(&cluster, Checkpoint(2))?;
        step("Kill an aggregator, and a server together with its disk", || {
            inject_faults(&cluster)
        })?;
        restart(&cluster, Checkpoint(2))?;
        save(&cluster, Checkpoint(3))?;
        step("Replace them, and wait until redundancy is whole again", || repair(&cluster))?;
        restart(&cluster, Checkpoint(3))?;
        step("Stop the cluster and remove its data", || {
            drop(cluster);
            Ok(())
        })?;
        show::line("\nEvery byte came back. Next: sheaf up --help")
    }
}

fn step<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (spinner, started) = (show::spinner(what), Instant::now());
    let done = work().with_context(|| what.to_owned())?;
    drop(spinner);
    show::line(format_args!("{:6.2} s  {what}", started.elapsed().as_secs_f64()))?;
    Ok(done)
}

fn save(cluster: &LocalCluster, number: Checkpoint) -> Result<()> {
    let (ranks, pieces, size) =
        (WRITERS.ranks, FILE_SIZE.div_ceil(WRITERS.record), Size(FILE_SIZE));
    step(&format!("Save checkpoint {number}: {size} in {pieces} pieces from {ranks} ranks"), || {
        WRITERS.play(cluster, |job, pieces| {
            job.write_all(FILE, number, FILE_SIZE, pieces, &content(number, pieces))?;
            Ok(())
        })
    })
}

fn restart(cluster: &LocalCluster, newest: Checkpoint) -> Result<()> {
    let ranks = READERS.ranks;
    step(
        &format!("Restart from checkpoint {newest} on {ranks} ranks, and check every byte"),
        || {
            READERS.play(cluster, |job, pieces| {
                let expected = content(newest, pieces);
                let mut buffer = vec![0; expected.len()];
                let found = job.read_all(FILE, None, pieces, &mut buffer)?.checkpoint;
                ensure!(found == newest, "the newest checkpoint is {found}");
                ensure!(buffer == expected, "the bytes differ from those that were saved");
                Ok(())
            })
        },
    )
}

fn inject_faults(cluster: &LocalCluster) -> Result<()> {
    let server = Role::Server.number(3);
    cluster.kill(Role::Aggregator.number(1))?;
    cluster.kill(server)?;
    Ok(fs::remove_dir_all(server.dir(cluster.site()).expect("a server has a folder"))?)
}

fn repair(cluster: &LocalCluster) -> Result<()> {
    cluster.up()?;
    let (client, started) = (CommandClient::new(cluster.site().clone(), 1)?, Instant::now());
    while client.runtime.block_on(client.store.degraded_bytes())? > 0 {
        ensure!(started.elapsed() < REPAIR_LIMIT, "repair has not finished in {REPAIR_LIMIT:?}");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

impl Deal {
    /// Runs a job in which every rank plays its `part` with its pieces.
    fn play(
        self,
        cluster: &LocalCluster,
        part: impl Fn(&mut Job, &[Piece]) -> Result<()> + Sync,
    ) -> Result<()> {
        let share = NodeRanks::whole(&cluster.site().path, self.ranks, NODES);
        let outcomes = share.in_threads(|settings: Settings| {
            let mut job = Job::join_with(&settings)?;
            let outcome = part(&mut job, &self.pieces(settings.rank));
            job.leave()?;
            outcome
        });
        outcomes.into_iter().collect()
    }

    fn pieces(self, rank: Rank) -> Vec<Piece> {
        let offsets = (0..FILE_SIZE).step_by(self.record as usize);
        let own = offsets.skip(rank.0 as usize).step_by(self.ranks as usize);
        own.map(|offset| Piece { offset, length: self.record.min(FILE_SIZE - offset) }).collect()
    }
}

/// Bytes that show if they are stale or out of place. Pieces are made of whole words.
fn content(number: Checkpoint, pieces: &[Piece]) -> Vec<u8> {
    let words =
        pieces.iter().flat_map(|piece| (piece.offset..piece.offset + piece.length).step_by(8));
    words.flat_map(|offset| scramble(number.0 << 48 | offset).to_le_bytes()).collect()
}
