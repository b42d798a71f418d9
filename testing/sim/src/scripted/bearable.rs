//! Faults that excuse no error, at steps that random faults seldom meet.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::{OpenFlags, StoreClient};
use sheaf_core::draft::JobDraft;
use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, Rank, RunId, ServerId, SheafError, Status};
use sheaf_net::{Host, Step};

use super::in_blocks;
use super::lost_changes::{SETTLING, reach, stop};
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::times::{FOR_EVER, SECOND, SILENCE};
use crate::world::{Condition, Site, World};

/// Groups are seven stripes wide with their parity, so one server is spare.
pub const SERVERS: u16 = 8;
const JOB: RunId = RunId(7);
/// Shorter than a change waits for a silent server.
const BREAK: Duration = Duration::from_millis(1500);

#[derive(Debug, Clone, Copy)]
enum Case {
    /// The catalog is away while a read-only open looks for a file that its job may have created.
    Reader,
    /// The catalog is away while a job deletes a file.
    Deletion,
    /// A rank writes to a draft while one server is down and another is full.
    NarrowDraft,
    /// The catalog is away twice as a job joins, and a silent server holds rank 0 up in between.
    TwoOutages,
    /// The same, where the first outage is so short that only the recording of the run meets it.
    BlipAndOutage,
}

pub async fn play(world: &Arc<World>, host: &Host) {
    use Case::{BlipAndOutage, Deletion, NarrowDraft, Reader, TwoOutages};
    let case = world.rng.pick(&[Reader, Deletion, NarrowDraft, TwoOutages, BlipAndOutage]);
    world.count(format!("case {case:?}"));
    world.sleep(SETTLING).await;
    let file = File::dense("climate", 12 * world.cluster.stripe);
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let result = match case {
        Reader => read_missing_file(world, &client, &file).await,
        Deletion => delete(world, &client, &file).await,
        NarrowDraft => write_narrow_group(world, client, &file).await,
        TwoOutages => {
            let times = [bearable_outage(world), BREAK, bearable_outage(world)];
            join_between_outages(world, &file, times).await
        }
        BlipAndOutage => {
            let times = [SECOND / 5, SECOND * 7 / 2, SILENCE.saturating_sub(SECOND / 4)];
            join_between_outages(world, &file, times).await
        }
    };
    if let Err(error) = result {
        world.violate(Promise::Progress, format!("nothing excuses {error:?} of {case:?}"));
    }
}

async fn read_missing_file(
    world: &World,
    client: &StoreClient,
    file: &File,
) -> Result<(), SheafError> {
    let outage = async {
        reach(world, Step::Opened).await;
        stop_catalog(world, bearable_outage(world)).await;
    };
    let (job, name) = (JobDraft { id: JOB, writes: false }, file.key());
    let open = client.draft_in(Some(job), &name, OpenFlags::default());
    match tokio::join!(biased; outage, open).1 {
        Err(error) if error.status == Status::NotCommitted => Ok(()),
        Err(error) => Err(error),
        Ok(_) => Err(Status::Invalid.because("a file that nobody has made was opened")),
    }
}

async fn delete(world: &Arc<World>, client: &StoreClient, file: &File) -> Result<(), SheafError> {
    super::save(world, file, 1).await;
    let name = file.key();
    let deletion = client.remove_in(JobDraft { id: JOB, writes: true }, &name);
    tokio::join!(biased; stop_catalog(world, bearable_outage(world)), deletion).1
}

async fn write_narrow_group(
    world: &World,
    client: StoreClient,
    file: &File,
) -> Result<(), SheafError> {
    let flags = OpenFlags { create: true, ..OpenFlags::default() };
    let (_draft, ticket) = client.draft_in(None, &file.key(), flags).await?;
    let _stopped = stop(world, &[Site::Server(ServerId(0))]);
    let full = ServerId(1);
    world.fault_log.add(Site::Server(full), Effect::Full, world.now(), FOR_EVER);
    world.disk(full).limit(Some(world.disk(full).used()));
    let access = client.access(&ticket, Rank(0));
    let length = world.cluster.group_bytes();
    let (extents, bytes) =
        (Extents::from_iter([ByteRange::at(0, length)]), vec![7; length as usize]);
    let writer = access.writer();
    let stored = access.put(&*writer, extents, bytes.clone().into()).await?;
    let blob = stored.0.data.clone();
    access.finish(&*writer, vec![stored]).await?;
    match access.reader().read_whole(&blob).await? == bytes {
        true => Ok(()),
        false => Err(Status::Corrupt.because("the narrow groups have other bytes")),
    }
}

async fn join_between_outages(
    world: &Arc<World>,
    file: &File,
    [first, between, second]: [Duration; 3],
) -> Result<(), SheafError> {
    let silent = Site::Server(ServerId(0));
    world.fault_log.add(silent, Effect::Impaired, world.now(), FOR_EVER);
    let _silent = world.impose(&[Condition::Cut(None, Some(silent))]);
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, file, 6)]));
    stop_catalog(world, first).await;
    world.sleep(between).await;
    stop_catalog(world, second).await;
    job.ended().await;
    match job.statuses()[..] {
        [Some(Ok(()))] => Ok(()),
        _ => Err(Status::Unavailable.because("the job has not saved")),
    }
}

fn bearable_outage(world: &World) -> Duration {
    SILENCE.saturating_sub(SECOND + world.rng.time(4 * SECOND))
}

/// The catalog loses power, and starts again after `length`.
pub(super) async fn stop_catalog(world: &World, length: Duration) {
    world.fault_log.add(Site::Catalog, Effect::Impaired, world.now(), length);
    let _down = world.impose(&[Condition::Down(Site::Catalog)]);
    world.switch_off(Site::Catalog);
    world.sleep(length).await;
}
