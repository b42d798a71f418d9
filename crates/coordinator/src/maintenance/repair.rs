//! Giving kept checkpoints their full redundancy back.
//!
//! A repair is an attempt like any other, that declares nothing. It makes the manifests of a file's
//! checkpoints durable, which rebuilds what they lack, and commits by pointing each checkpoint at
//! its new manifest. A checkpoint of which nothing was mended keeps its old one, because whoever
//! holds it takes a new manifest as a reason to try again.
//!
//! A file whose manifests do not fit in one [`ManifestBatch`] takes several such attempts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::try_join;
use sheaf_core::image::Root;
use sheaf_core::message::server::Degraded;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::roster::Roster;
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{FileName, ServerId, SheafError, Status, timeouts};

use super::degraded_files::DegradedFiles;
use super::manifest_batch::ManifestBatch;
use super::round_timer::Round;
use crate::attempt::Attempt;
use crate::client::{DegradedFile, require_no_exposed_writes};
use crate::{Context, StoreClient};

/// Repair counts as stuck after this many ticks. A server that restarts is back sooner.
const STUCK_TICKS: u32 = 10;
/// The servers' cluster files are compared once in this many ticks.
const COMPARE_TICKS: u32 = 10;

/// Carries out rounds of repair. Each is [`Self::check_files`] and then [`Self::repair_files`].
pub struct Repairer<'a> {
    client: &'a StoreClient,
    /// While this is set, a repair runs only a share of its tasks at a time.
    jobs_are_busy: &'a AtomicBool,
    snapshot: Snapshot,
    degraded: DegradedFiles,
    /// The other files that lack redundancy by the cluster file. Repair waits until the catalog has its list.
    crowded: BTreeMap<FileName, DegradedFile>,
    /// Whether a file has been open for writing while a server was lost.
    has_exposed_writes: bool,
    /// Since when repairs have mended nothing while some server was out of reach.
    stuck_since: Option<Duration>,
    /// When the other servers were last asked for the lists in their cluster files.
    compared_at: Duration,
    /// How often in a row a quorum of them has had another list.
    times_outvoted: u32,
}

impl<'a> Repairer<'a> {
    pub fn new(client: &'a StoreClient, jobs_are_busy: &'a AtomicBool) -> Self {
        let (snapshot, degraded) = Default::default();
        let compared_at = client.context.host.now();
        Self {
            client,
            jobs_are_busy,
            snapshot,
            degraded,
            crowded: BTreeMap::new(),
            has_exposed_writes: false,
            stuck_since: None,
            compared_at,
            times_outvoted: 0,
        }
    }

    pub fn file_count(&self) -> usize {
        self.snapshot.files.len()
    }

    pub fn degraded(&self) -> Degraded {
        let files = self.degraded.files.values().chain(self.crowded.values());
        match files.map(|file| file.bytes).sum() {
            0 if self.has_exposed_writes => Degraded::OpenFile,
            bytes => Degraded::Bytes(bytes),
        }
    }

    /// Whether the last round showed this server's cluster file to be out of date.
    pub fn has_old_cluster_file(&self) -> bool {
        let mut files = self.degraded.files.iter();
        files.any(|(name, file)| check_listed(&self.client.context, name, file.servers.iter().copied()).is_err())
            || self.client.context.servers.any_misidentified()
            // Once may be only because a new file is on its way to all hosts.
            || self.times_outvoted > 1
    }

    /// Now and then, finds out whether a quorum of servers agrees on another list than this one's. If
    /// that differs only in who is retired, nothing else would show it.
    pub async fn compare_lists(&mut self) {
        let Context { host, cluster, servers, .. } = &self.client.context;
        let tick = timeouts::maintenance_tick(cluster);
        let Some(policy) = &self.snapshot.head.policy else { return };
        if host.now() < self.compared_at + tick * COMPARE_TICKS {
            return;
        }
        let mut answers = servers.copy_positions(tick).await;
        answers.retain(|id, answer| policy.counts_on(*id, &answer.identity));
        let has_quorum = |list: &Roster| {
            let in_favour = answers.iter().filter(|(_, answer)| answer.listed == *list);
            policy.quorums().copies(&in_favour.map(|(id, _)| *id).collect()) == Copies::Durable
        };
        let mut lists = Vec::from_iter(answers.values().map(|answer| &answer.listed));
        lists.dedup();
        let own = Roster::of(cluster);
        let is_outvoted = lists.into_iter().any(|list| *list != own && has_quorum(list));
        self.times_outvoted = if is_outvoted { self.times_outvoted + 1 } else { 0 };
        self.compared_at = host.now();
    }

    /// Whether another server might mend more. This one may be cut off from the servers that seem down,
    /// or have old addresses for them.
    pub fn is_stuck(&self) -> bool {
        let Context { host, cluster, .. } = &self.client.context;
        let limit = timeouts::maintenance_tick(cluster) * STUCK_TICKS;
        // A successor would wait for a server that is down all over again.
        self.stuck_since.is_some_and(|since| host.now() >= since + limit)
            && !self.degraded.outages.may_any_return()
    }

    /// Checks the files that may have gained or lost redundancy, and gives their names.
    pub async fn check_files(&mut self, round: Round) -> Result<BTreeSet<FileName>, SheafError> {
        let Self { client, snapshot, degraded, crowded, .. } = self;
        let Context { ledger, servers, .. } = &client.context;
        if round.checks_everything {
            degraded.check_all_again();
        }
        let healths = servers.health().await;
        let up = healths.iter().filter(|(id, _)| !servers.is_down(**id));
        // A server whose disk has failed holds nothing. It is not down, so it is not waited for.
        let up = up.filter(|(_, health)| health.disk_failure.is_none());
        let states = up.map(|(id, health)| (*id, (health.boot, health.damage_found))).collect();
        let roster_in = |snapshot: &Snapshot| snapshot.head.policy.clone().map(|it| it.roster);
        let roster = roster_in(snapshot);
        let update = ledger.update(snapshot).await?;
        self.has_exposed_writes = require_no_exposed_writes(snapshot, &healths).is_err();
        // Servers that are put in one failure domain may hold stripes of one group.
        if roster_in(snapshot) != roster {
            degraded.check_all_again();
        }
        let names = degraded.take_files_to_check(snapshot, update, states, round.retries);
        degraded.files.extend(client.degraded_files(snapshot, &names).await);
        crowded.retain(|name, _| !names.contains(name) && snapshot.files.contains_key(name));
        let rest =
            names.iter().filter(|name| !degraded.files.contains_key(*name)).cloned().collect();
        crowded.extend(client.crowded_by_own_list(snapshot, &rest).await);
        Ok(names)
    }

    /// Repairs those of the files just `checked` that are due. Says whether every file had its full
    /// redundancy at the check. An error in one file does not stop the others.
    pub async fn repair_files(&mut self, checked: BTreeSet<FileName>) -> Result<bool, SheafError> {
        let Context { host, cluster, servers, .. } = &self.client.context;
        let (down, grace) = (servers.down(), cluster.repair_after);
        let mut result = Ok(self.degraded.files.is_empty());
        let misses_servers = !down.is_empty();
        if !misses_servers || self.degraded.files.is_empty() {
            self.stuck_since = None;
        }
        let due = self.degraded.due_for_repair(checked, down, grace, host.now());
        if due.is_empty() {
            return result;
        }
        let client = self.client.able_to_rebuild().await;
        for name in due {
            let began = host.now();
            let has_mended = self.repair_file(&client, &name).await;
            let is_stuck = misses_servers && has_mended != Ok(true);
            self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(began));
            if has_mended == Ok(false) {
                self.degraded.rest(name, timeouts::maintenance_tick(cluster), host.now());
            }
            result = has_mended.and(result);
        }
        result
    }

    /// Says whether anything was mended.
    async fn repair_file(&self, client: &StoreClient, name: &FileName) -> Result<bool, SheafError> {
        let servers = &self.degraded.files[name].servers;
        check_listed(&self.client.context, name, servers.iter().copied())?;
        tracing::info!(event = "degraded", file = %name, ?servers, "repairing");
        let mut has_mended = false;
        // A checkpoint that is passed over because the file has changed is left for the next round.
        let mut done = 0;
        loop {
            let (attempt, holds) = client.begin_attempt(name, Purpose::Repair).await?;
            let mut attempt = Attempt { yielding: Some(self.jobs_are_busy), ..attempt };
            let count = holds.len();
            let mut left: VecDeque<_> = holds.into_iter().skip(done).collect();
            let repaired = rebuild_and_commit(&mut attempt, name, &mut left).await;
            has_mended |= self.client.end_attempt(attempt.id, repaired).await?;
            if left.is_empty() {
                return Ok(has_mended);
            }
            done = count - left.len();
        }
    }
}

/// Fails if a file has parts on a server that this host's cluster file lacks. Such a server is not
/// lost: the cluster file may be out of date.
fn check_listed(
    context: &Context,
    name: &FileName,
    mut servers: impl Iterator<Item = ServerId>,
) -> Result<(), SheafError> {
    let Some(server) = servers.find(|it| context.cluster.server(*it).is_none()) else {
        return Ok(());
    };
    Err(Status::Invalid.because(format!(
        "{name} has parts on server {server}, which is not in this host's cluster file. \
         Bring the file up to date; if the server is gone for good, list it as retired"
    )))
}

/// Takes one batch of checkpoints from the front of `holds`, and repairs them.
/// A checkpoint whose manifest or list of arrays cannot be read is logged and left, and the others are repaired.
/// Says whether anything was mended.
async fn rebuild_and_commit(
    attempt: &mut Attempt<'_>,
    name: &FileName,
    holds: &mut VecDeque<KeptCheckpoint>,
) -> Result<bool, SheafError> {
    let began = attempt.context.host.now();
    let lease = attempt.lease();
    let (mut readable, mut manifests) = (Vec::new(), ManifestBatch::default());
    let rebuild = async {
        while !manifests.is_full()
            && let Some(held) = holds.pop_front()
        {
            let reader = attempt.context.reader(&held.root);
            match try_join(reader.manifest(&held.root), reader.list(&held.root)).await {
                Ok((manifest, list)) => {
                    // The check before this repair may have been unable to read the manifest.
                    let segments = manifest.segments();
                    let parts = segments.values().flat_map(|segment| &segment.parts);
                    let servers = parts.chain(&held.root.parts).map(|part| part.server);
                    check_listed(attempt.context, name, servers)?;
                    readable.push(held);
                    manifests.push(manifest, list.len());
                    attempt.lists.push(list);
                }
                Err(why) => {
                    let (event, checkpoint) = ("rebuild_error", held.number.0);
                    tracing::error!(event, file = %name, checkpoint, reason = %why, "cannot repair")
                }
            }
        }
        let restored = attempt.restore_redundancy(manifests.into_manifests()).await?;
        let mut mended = Vec::new();
        for (held, new) in readable.into_iter().zip(restored) {
            if new.has_new_segments || lacks_parts(attempt, &held.root).await {
                mended.push((held, new.root));
            }
        }
        Ok(mended)
    };
    let mended = lease.during(rebuild).await?;
    if mended.is_empty() {
        return Ok(false);
    }
    let use_new_roots = |file: &mut File, _keep| {
        mended.iter().for_each(|(before, root)| file.repair(before, root));
        Ok(())
    };
    let rebuilt = attempt.commit(name, use_new_roots).await?.rebuilt;
    let (id, seconds) =
        (attempt.id, attempt.context.host.now().saturating_sub(began).as_secs_f64());
    tracing::info!(event = "repair", attempt = %id, file = %name, rebuilt, seconds, "repaired");
    Ok(true)
}

/// Whether the manifest at `root` has itself lost some of its redundancy.
async fn lacks_parts(attempt: &Attempt<'_>, root: &Root) -> bool {
    let context = attempt.context;
    root.parts.iter().any(|part| context.is_retired(part.server))
        || root.blobs().any(|blob| !attempt.policy.roster.crowded_parts(blob).is_empty())
        || !context.servers.confirm(root.parts.iter().copied()).await.is_empty()
}
