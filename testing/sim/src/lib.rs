//! A seeded simulator that runs Sheaf's own code under faults, and checks its promises.
//!
//! Ranks, node leaders, coordinators, aggregators, servers, maintenance and the ledger are the ones
//! that ship. Only the machine under them is made up, and with stripes of a few hundred bytes a
//! small file has many windows, cells and segments. A seed decides everything, so it replays.
//!
//! - `world`: processes, virtual time, the network, the disks, the catalog and the shared folder.
//! - `scenario`: the course of a simulation. `scripted` has the scenarios with fixed faults.
//! - `lanes`, `job`, `owner` and `pattern`: what the applications do.
//! - `faults`: the random faults. `fault_log` says which errors they excuse.
//! - `folder`: the scenario and the faults for jobs that save to a shared folder.
//! - `closes`: the scenario for opens that share a draft, with a check of its own.
//! - `check`: the promises, at every moment. `after_faults` checks what must hold at the end.

mod after_faults;
mod check;
mod closes;
mod fault_log;
mod faults;
mod folder;
mod job;
mod lanes;
mod operator;
mod owner;
mod pattern;
mod phase;
mod rng;
mod scenario;
mod scripted;
mod site;
mod sweep;
mod times;
mod world;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Once};
use std::time::Duration;

use sheaf_core::folder::Format;
use sheaf_net::InjectedBug;
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::rng::SharedRng;
pub use crate::sweep::{Sweep, sweep};
use crate::world::World;

/// What the jobs and the faults of a simulation are like.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Jobs save and load, under all manner of faults.
    Jobs,
    /// As `Jobs`, but most jobs work on drafts, as MPI-IO does.
    Drafts,
    /// Jobs and drafts, while a server is put into service and retired again.
    Retiring,
    /// While one call stands still, more disks are lost than parity covers, and repair keeps up.
    DiskLosses,
    /// What a save has just rebuilt is lost again.
    LostRebuild,
    /// A few bits rot, and a save or a close then inherits them.
    InheritedRot,
    /// A few bits rot in what a save has synced, before it has read them back.
    UnreadRot,
    /// A great many aggregators die at once.
    DeadAggregators,
    /// A job shares the aggregators with others that each have a rank stopped.
    StalledJobs,
    /// A rank is paused while it copies, and its shared window is given up meanwhile.
    PausedRank,
    /// The catalog is rolled back or lost under running jobs, and then recovered.
    Recovery,
    /// As `Recovery`, while first some servers are cut off, and then all the others.
    Partition,
    /// As `Partition` in a small cluster, where some of the others get an old or empty disk
    /// instead.
    OldDisk,
    /// As `Jobs`, with several servers in a failure domain, and few domains or none to spare.
    Racks,
    /// As `OldDisk` in such a cluster, where whole failure domains get old or empty disks.
    OldRacks,
    /// A rank dies while most servers are down, and perhaps the catalog has restarted.
    NoQuorum,
    /// The catalog loses a change that too few servers had, or that the operator gives up.
    LostChanges,
    /// Some or all servers go back to a backup, beside the newer catalog or an empty one.
    Backups,
    /// A server is retired between its confirmation of a save and the commit.
    LateRetirement,
    /// As `LateRetirement`, where the catalog has lost power with the commit on its way.
    RetirementInDoubt,
    /// Faults that excuse no error strike a join, an open, a deletion or a rank's own write.
    Bearable,
    /// One server loses power before it has sealed a write to a draft, and another then loses its disk.
    UnsealedDraft,
    /// The catalog has started anew, and servers that could verify it are away or slow.
    Unverified,
    /// More servers than parity covers die, hang or rot. Every call must still end.
    TooFew,
    /// Jobs and drafts, while long faults of many kinds pile up on the servers and the aggregators.
    Shortages,
    /// As `TooFew`, where a read's first try is slow to fail.
    SlowFirstTry,
    /// As `TooFew`, where one server is dead and another crawls.
    DeadAndCrawling,
    /// As `TooFew`, where a server whose disk hangs is also paused.
    HungAndPaused,
    /// As `TooFew`, where a rank is paused before a save is refused, or just as it is.
    PausedRefusal,
    /// As `DeadAndCrawling`, where the coordinator's node loses power just as it refuses a save.
    DeathAtRefusal,
    /// Faults strike between the last steps of a call that commits nothing.
    LateEnds,
    /// The only aggregator crawls, and three jobs need it for minutes.
    CrawlingAggregator,
    /// A call first waits for servers, and then finds no aggregator.
    TwoLacks,
    /// As `Crawling`, where disks stall briefly beside an aggregator that reaches no server.
    ShortStall,
    /// Every disk crawls, and perhaps one aggregator or server is lost. No call may be refused.
    Crawling,
    /// Every disk crawls, and one at a time stalls for a few stripes' time.
    UnevenCrawl,
    /// Disks are full for a few seconds, just after another job has died in its save.
    RoomReturns,
    /// A save waits for a dead job's room, and has already lost to a rival.
    RivalAndDeadJob,
    /// Calls of minutes, with idle nodes and no room to spare, each meet one routine fault.
    LongCalls,
    /// As `LongCalls`, where a save has no more time than a restart.
    TimedLongCalls,
    /// As `LongCalls`, where the disks have no room for indexes and trailers beyond what the guide asks for.
    TightLongCalls,
    /// Tasks of tens of seconds, among resets, short pauses or restarts of aggregators that never cease.
    LongTasks,
    /// Jobs and drafts under faults, on a cluster with groups of 16+2.
    Wide,
    /// As `Jobs`, where ranks have so many bytes that they write and read them in strands.
    Strands,
    /// The same in a folder, where ranks also fill windows.
    FolderStrands,
    /// As `Jobs`, where many nodes gather their saves, and restart on other grids.
    Regrid,
    /// The same in a folder.
    FolderRegrid,
    /// As `Regrid`, with separate aggregators.
    SeparateRegrid,
    /// The link between two nodes is cut in a restart on another grid, which must not take much longer.
    CutLink,
    /// A server is lost or crawls in the middle of a large save, which must not take much longer.
    LostServer,
    /// As `LostServer`, where every disk has a long queue.
    LongQueues,
    /// One node ends a long save long after the others. A lost server or a stalled disk must add little.
    Tail,
    /// As `Tail`, with four times the machines.
    WideTail,
    /// A large save on machines of uneven speed, with at most one routine fault. All must end together.
    Uneven,
    /// A large restart on another grid, beside nodes that are slow in turn. The servers must seldom be idle.
    Waves,
    /// As `Uneven`, with four times the bytes: a sixteenth of Cirrus-9.
    UnevenLong,
    /// As `Uneven`, with four times the machines, so that a writer knows only some of the servers.
    UnevenWide,
    /// As `Uneven`, where some nodes give separate aggregators their bytes at a quarter of the speed.
    SlowSources,
    /// The servers are restarted one at a time, at any pace. No call may fail.
    RollingRestart,
    /// As `RollingRestart`, where a roll that never ends earns a call no more time.
    TimedRoll,
    /// As `RollingRestart`, where each server is restarted once under each job.
    OneRoll,
    /// Some servers crash again and again within one save, first in the middle of an object's first write.
    CrashLoops,
    /// Servers start on copies of their folders that nobody has synced, and the power fails soon after.
    MovedFolders,
    /// A node is cut off from the aggregators, which must go on with the other nodes.
    SilentNode,
    /// A job's nodes are out in turn, or their connections are reset or stuck, or one of them dies.
    Outages,
    /// A node loses power as it sends something, and is back just before it would be given up.
    Reboot,
    /// A node loses power, and so does the root before it has given that node up.
    TwoDeaths,
    /// A coordinator is cut off from the catalog for longer than its lease.
    NoCatalog,
    /// Jobs, drafts and commands on a shared folder, with segments, under all manner of faults.
    Segments,
    /// As `Segments`, with flat files.
    Flat,
    /// As `Segments` or `Flat`, on Lustre.
    Lustre,
    /// A storage target of a folder with segments stops, and saves go on.
    StuckTarget,
    /// As `StuckTarget`, where each task writes dozens of files.
    StuckLongTasks,
    /// One rank reads a checkpoint of up to thousands of files from a distant folder.
    LoneReader,
    /// A folder keeps one checkpoint, and reading a save back takes far longer than writing it.
    SlowReadBack,
    /// A draft begins as a copy of a checkpoint of many files, in a distant folder that `SHEAF_FROM` names.
    CopiedBase,
    /// A draft begins in a distant folder that is full, and that has a dead job's draft.
    FullAtOpen,
    /// A large job leaves while the expiry after its last save is under way.
    LateExpiry,
    /// Two jobs save over one checkpoint in a folder, and one is paused when it gets the turn.
    Rivals,
    /// Jobs open a file several times at once, as MPI-IO does, and are killed, on servers.
    Closes,
    /// As `Closes`, in a folder with segments.
    SegmentsCloses,
    /// As `Closes`, with a flat file.
    FlatCloses,
    /// A flat close waits for a dead member, and then for the room of a dead job.
    TwoDeadJobs,
    /// As `Closes`, in any kind of store, while a person removes the file or goes back in it.
    RemovedCloses,
    /// A restart is paused as it puts a flat file back, and another job saves meanwhile.
    LateRestart,
    /// A person edits, moves, links and replaces a flat file, at any step of the jobs.
    FlatUser,
    /// As `FlatUser`, and always just as Sheaf asks for a change to that name.
    FlatRace,
    /// A folder fails every call for minutes, and a rank may be lost as a refusal spreads.
    Unrecorded,
    /// A purge takes the links that a close has made to its draft's files.
    PurgedClose,
    /// A purge takes the links that a save has made to the files of its base.
    PurgedSave,
    /// A purge takes all the files of a draft's base, which was committed as the draft began.
    PurgedBase,
    /// The close of a flat file writes twice, and the first write lands after the commit.
    RetriedClose,
    /// A flat save loses the right to replace its file just after its commit, and a restart finds its turn.
    ClosedAfterCommit,
    /// A restart finds a flat file missing, and a file of its newest checkpoint may have rotted.
    RottenRestart,
    /// A folder fails twice under a save, with a short break, and neither time for long enough to refuse it.
    FailingTwice,
    /// As `FailingTwice`, where all calls fail, and the break may fall between two renewals of the lease.
    MissedBreak,
    /// A node's client of the folder fails in many short spells during a join.
    ShortOutages,
    /// The checkpoint to which `sheaf rm --after` is to go back expires while the command is paused.
    ExpiringGoal,
    /// `sheaf rm --after` is paused in its turn, and a job saves a flat file meanwhile.
    LateGoingBack,
    /// A save follows the making of its folder, or a move of its directory, which nobody has synced.
    NewWay,
    /// A person closes a flat file or a directory to other users, before a save or during it.
    Privacy,
    /// An archiver reads a flat image that is being written.
    EarlyReader,
    /// A flat image rots beneath the page cache, and is verified.
    CachedRot,
    /// A person puts back a flat image that `sheaf rm --after` has gone back past.
    ImagePutBack,
    /// One node of a restart lacks the folder that `SHEAF_FROM` names.
    UnmountedFrom,
}

/// What users may rely on. The numbers are those in `docs/promises.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// 1. Success means durable.
    Durable,
    /// 2. Same outcome everywhere, and a failed attempt never becomes visible.
    SameOutcome,
    /// 3. No mixed checkpoints, and none older than the last success.
    NoMixing,
    /// 4. Undeclared bytes keep their values.
    NoCollateralDamage,
    /// 5. Stale aggregators are fenced.
    Fenced,
    /// 7. A call fails only for a reason, and ends in time.
    Progress,
    /// 8. All that was reported saved, and nothing else, can be found from the servers alone.
    Recoverable,
    /// 9. A checkpoint is a directory, and a copy of it is whole or says that it is not.
    StandsAlone,
    /// 10. Damage costs only the checkpoints that hold it, and makes Sheaf delete nothing.
    DamageStays,
    /// 11. Looking changes nothing, and no file of a person's is destroyed.
    LookingOnly,
    /// 12. A close that succeeds has committed all of its writes, and none of a dead job's.
    CloseCommits,
    /// 12. The closes of opens that overlap count once for `keep`.
    ClosesCountOnce,
    /// What a person has closed to other users stays closed to them.
    StaysPrivate,
    /// No buffer is touched after its call has returned.
    BuffersLeftAlone,
    /// Redundancy comes back, and leftovers are reclaimed.
    Healing,
    /// Nothing panics, not even where the panic is caught.
    NoPanic,
    /// No invariant of a state machine breaks, not even where the error is retried or ignored.
    Invariants,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// When, in virtual time.
    pub at: Duration,
    /// What went wrong.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is broken at {:.3?}: {}", self.promise, self.at, self.description)
    }
}

/// The result of one simulation.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Record {
    /// The first promise that was broken, which ended it.
    pub violation: Option<Violation>,
    /// The situations that it reached, by the names given to `World::count`.
    pub reached: BTreeSet<String>,
    /// A digest of every turn that any task had, with its time, and of every message.
    pub trace: u64,
}

thread_local! {
    /// The world that this thread is running.
    static WORLD: RefCell<Option<Arc<World>>> = const { RefCell::new(None) };
}

/// Runs one seed, perhaps with an injected bug. If there is a `log` level, prints what happens.
///
/// Every third seed has a cluster without aggregators, unless the scenario is about those.
pub fn simulate(
    scenario: Scenario,
    seed: u64,
    bug: Option<InjectedBug>,
    log: Option<Level>,
) -> Record {
    notice_panics();
    notice_broken_invariants();
    let rng = SharedRng::new(seed);
    let mut cluster = world::draw_cluster(&rng);
    let has_long_calls = matches!(
        scenario,
        Scenario::LongCalls | Scenario::TimedLongCalls | Scenario::TightLongCalls
    );
    match scenario {
        Scenario::Retiring => world::add_retired_server(&mut cluster),
        Scenario::DeadAggregators => {
            world::add_aggregators(&mut cluster, scripted::dead_aggregators::AGGREGATORS)
        }
        Scenario::StalledJobs => scripted::stalled_jobs::shrink(&mut cluster),
        Scenario::PausedRank if rng.one_in(3) => cluster.aggregators.clear(),
        Scenario::Strands | Scenario::Regrid => cluster.aggregators.clear(),
        Scenario::Segments
        | Scenario::FolderStrands
        | Scenario::FolderRegrid
        | Scenario::Rivals
        | Scenario::SegmentsCloses
        | Scenario::FailingTwice
        | Scenario::MissedBreak
        | Scenario::ShortOutages
        | Scenario::StuckTarget
        | Scenario::StuckLongTasks
        | Scenario::CopiedBase
        | Scenario::FullAtOpen
        | Scenario::LateExpiry
        | Scenario::PurgedClose
        | Scenario::PurgedSave
        | Scenario::PurgedBase => cluster = folder::draw_cluster(&rng, Format::Segments),
        Scenario::Flat
        | Scenario::FlatCloses
        | Scenario::TwoDeadJobs
        | Scenario::FlatUser
        | Scenario::FlatRace
        | Scenario::Unrecorded
        | Scenario::LateRestart
        | Scenario::ClosedAfterCommit
        | Scenario::RottenRestart
        | Scenario::LateGoingBack
        | Scenario::Privacy
        | Scenario::EarlyReader
        | Scenario::CachedRot
        | Scenario::RetriedClose => cluster = folder::draw_cluster(&rng, Format::Flat),
        Scenario::RemovedCloses if !rng.one_in(3) => {
            cluster = folder::draw_cluster(&rng, rng.pick(&[Format::Segments, Format::Flat]))
        }
        Scenario::ImagePutBack | Scenario::ExpiringGoal => {
            cluster = folder::cluster_that_keeps(&rng, Format::Flat, 3)
        }
        Scenario::Lustre | Scenario::NewWay | Scenario::UnmountedFrom => {
            cluster = folder::draw_cluster(&rng, rng.pick(&[Format::Segments, Format::Flat]))
        }
        Scenario::LoneReader => cluster = folder::distant::cluster(&rng, 64),
        Scenario::SlowReadBack => cluster = folder::distant::cluster(&rng, 256),
        Scenario::Wide => world::widen(&mut cluster, &rng),
        Scenario::LostServer => cluster = scripted::lost_server::cluster(&rng),
        Scenario::Uneven | Scenario::UnevenLong | Scenario::UnevenWide | Scenario::SlowSources => {
            cluster = scripted::uneven::cluster(scenario)
        }
        Scenario::LongQueues => cluster = scripted::lost_server::wide_cluster(),
        Scenario::RollingRestart
        | Scenario::TimedRoll
        | Scenario::OneRoll
        | Scenario::CrashLoops => cluster = scripted::rolling_restart::cluster(&rng),
        Scenario::OldDisk => cluster = scripted::recovery::small_cluster(&rng, &cluster),
        Scenario::Racks | Scenario::OldRacks => world::fill_racks(&mut cluster, &rng),
        Scenario::LostChanges => cluster = scripted::lost_changes::cluster(&rng, &cluster),
        Scenario::Unverified => cluster = scripted::unverified::cluster(&cluster),
        Scenario::TooFew if rng.one_in(2) => cluster = scripted::too_few::cluster(&rng),
        Scenario::SlowFirstTry
        | Scenario::DeadAndCrawling
        | Scenario::DeathAtRefusal
        | Scenario::RivalAndDeadJob
        | Scenario::RoomReturns => cluster = world::plain_cluster(3, 2, 1, 64),
        Scenario::HungAndPaused | Scenario::PausedRefusal => {
            cluster = world::plain_cluster(2, 1, 1, 256)
        }
        Scenario::LateEnds | Scenario::CrawlingAggregator => {
            cluster = world::plain_cluster(scripted::late_ends::SERVERS, 1, 1, 256)
        }
        Scenario::Bearable => {
            cluster = world::plain_cluster(scripted::bearable::SERVERS, 1, 1, 256)
        }
        Scenario::TwoLacks | Scenario::UnsealedDraft => {
            cluster = world::plain_cluster(8, 1, 1, 256)
        }
        Scenario::ShortStall | Scenario::UnevenCrawl => {
            cluster = world::plain_cluster(4, 2, 1, 4096)
        }
        _ if has_long_calls => cluster = scripted::long_calls::cluster(&rng),
        Scenario::Tail | Scenario::WideTail => cluster = scripted::tail::cluster(scenario),
        Scenario::CutLink => cluster = scripted::cut_link::cluster(),
        Scenario::LongTasks => cluster = scripted::long_tasks::cluster(&rng),
        Scenario::Crawling => cluster = scripted::crawling::cluster(&rng),
        Scenario::SilentNode => cluster = scripted::silent_node::cluster(&rng),
        Scenario::Waves => cluster = scripted::waves::cluster(),
        _ => {}
    }
    let needs_aggregators = matches!(
        scenario,
        Scenario::DeadAggregators
            | Scenario::StalledJobs
            | Scenario::ShortStall
            | Scenario::TwoLacks
            | Scenario::SlowSources
            | Scenario::SeparateRegrid
    );
    if seed % 3 == 2 && !needs_aggregators {
        cluster.aggregators.clear();
    }
    let world = World::new(rng, Arc::new(cluster), bug);
    let has_large_shares =
        has_long_calls || matches!(scenario, Scenario::Strands | Scenario::FolderStrands);
    world.has_large_shares.store(has_large_shares, Relaxed);
    let has_many_nodes = matches!(
        scenario,
        Scenario::Regrid
            | Scenario::FolderRegrid
            | Scenario::SeparateRegrid
            | Scenario::CutLink
            | Scenario::LongTasks
    );
    world.has_many_nodes.store(has_many_nodes, Relaxed);
    let logger = |level| {
        let logger = tracing_subscriber::fmt().with_max_level(level).with_target(false);
        tracing::subscriber::set_default(logger.with_timer(LogPrefix(world.clone())).finish())
    };
    let _logger = log.map(logger);
    WORLD.set(Some(world.clone()));
    let run = AssertUnwindSafe(|| world.run(|host| scenario::drive(world.clone(), host, scenario)));
    let record = panic::catch_unwind(run).unwrap_or_else(|_| world.finish());
    WORLD.take();
    record
}

/// Links and tasks catch panics, so only a hook sees them all.
fn notice_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match WORLD.with_borrow(Clone::clone) {
            Some(world) => world.violate(Promise::NoPanic, panic.to_string()),
            None => usual(panic),
        }));
    });
}

fn notice_broken_invariants() {
    sheaf_core::observe_broken_invariants(|error| {
        if let Some(world) = WORLD.with_borrow(Clone::clone) {
            world.violate(Promise::Invariants, error.to_string());
        }
    });
}

/// Starts each line of the log with the virtual time, and the name of the running process.
struct LogPrefix(Arc<World>);

impl FormatTime for LogPrefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        let name = self.0.executor.running().map(|process| process.name.clone());
        write!(writer, "{:>11.6} {:<14}", self.0.now().as_secs_f64(), name.unwrap_or_default())
    }
}
