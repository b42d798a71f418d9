//! From written to safe: the steps on which "success means durable" rests.
//!
//! A manifest is *secured* when every part that it names, new or inherited, has been synced and
//! then confirmed by its server, in one round in which nothing was found lacking. Whatever is
//! lacking is mended, and then the whole round is done again. What a mend wrote is not yet synced,
//! and may be lost in its turn. Then the segment that it was made from gets its place back.
//! A server that is late with its sync is not waited for if that can be helped ([`crate::late_seal`]).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sheaf_catalog::CatalogError;
use sheaf_core::image::{LostParts, Manifest, Part, Root, Segment, any_lost, distinct_parts};
use sheaf_core::message::aggregator::{Done, Task};
use sheaf_core::message::server::ServerError;
use sheaf_core::plan::{CellStats, Domains};
use sheaf_core::{AttemptId, ObjectId, ServerId, SheafError, Status, timeouts};
use sheaf_net::{InjectedBug, Step};
use sheaf_store::{SegmentWriter, UnconfirmedParts, Writer};

use crate::Context;
use crate::attempt::Attempt;
use crate::client::FIRST_RANK_EPOCH;
use crate::dispatch::PlannedTask;
use crate::late_seal::Sealed;

/// However long they take, this many rounds are tried.
const LEAST_ROUNDS: u32 = 5;

/// What to do about a segment that cannot be mended.
#[derive(Clone, Copy)]
pub enum Fallback<'a> {
    /// Fail, unless one of these saves made it and can make it again from the ranks' buffers.
    Redo(&'a [PlannedTask]),
    /// Leave it no worse than it was.
    Leave,
}

/// A segment, and a copy of it that has its full redundancy without some of its parts.
pub struct Rebuilt {
    old: Arc<Segment>,
    new: Arc<Segment>,
}

/// Manifests on their way to being secured.
struct Candidate<'a> {
    manifests: Vec<Manifest>,
    fallback: Fallback<'a>,
    /// Parts of segments that were left as they were.
    forgiven: BTreeSet<Part>,
    /// By the name of each mended segment that is inherited, what it was made from.
    origins: BTreeMap<ObjectId, Arc<Segment>>,
    /// Servers that have once failed to sync.
    warned: BTreeSet<ServerId>,
}

impl Attempt<'_> {
    /// Secures `manifests`, mending them as need be, and says where they are stored.
    pub async fn make_durable(
        &mut self,
        manifests: Vec<Manifest>,
        fallback: Fallback<'_>,
    ) -> Result<Vec<Root>, SheafError> {
        if let (Some(folder), [manifest]) = (&self.context.folder, &manifests[..]) {
            return Ok(vec![self.make_durable_in(folder, manifest).await?]);
        }
        let (forgiven, origins, warned) = Default::default();
        let mut candidate = Candidate { manifests, fallback, forgiven, origins, warned };
        let mut rounds = self.retry.start(LEAST_ROUNDS);
        loop {
            match self.try_to_secure(&mut candidate).await {
                Ok(Some(roots)) => return Ok(roots),
                Ok(None) => {}
                Err(failure) => {
                    self.late.clear();
                    if failure.status == Status::NoSpace {
                        self.cleanup.start();
                        self.cleanup.finished().await;
                    }
                    rounds.wait_or_fail(failure).await?
                }
            }
        }
    }

    /// Gives `None` if it has worked around late servers, and the next round can begin at once.
    async fn try_to_secure(
        &mut self,
        candidate: &mut Candidate<'_>,
    ) -> Result<Option<Vec<Root>>, SheafError> {
        let roots = self.store(&candidate.manifests).await?;
        let lacking = match self.seal(candidate, &roots).await {
            Sealed::Answered(lacking) => self.confirm(candidate, &roots, lacking).await,
            Sealed::Rebuilt(rebuilt) => {
                self.adopt(candidate, rebuilt);
                return Ok(None);
            }
        };
        let Some(((server, _), refusal)) = lacking.first_key_value() else {
            // After its swap a commit can only wait for servers, so this is the time to refuse.
            let can_commit = self.context.servers.can_replicate(self.policy.parity).await;
            return if can_commit { Ok(Some(roots)) } else { Err(CatalogError::NoQuorum.into()) };
        };
        self.late.clear();
        let why = refusal.as_ref().map_or("it does not answer".into(), ServerError::to_string);
        let status = if *refusal == Some(ServerError::NoSpace) {
            Status::NoSpace
        } else {
            Status::Unavailable
        };
        let failure =
            status.because(format!("server {server} cannot vouch for what it was given: {why}"));
        let (attempt, parts) = (self.id, lacking.len());
        tracing::warn!(event = "rebuild", %attempt, parts, reason = %failure, "mending");
        self.shun_failing_disks(&lacking, &mut candidate.warned);
        self.mend(candidate, lacking.into_keys().collect()).await?;
        Err(failure)
    }

    async fn store(&mut self, manifests: &[Manifest]) -> Result<Vec<Root>, SheafError> {
        self.last_epoch.0 += 1;
        let mut roots = Vec::new();
        for (serial, manifest) in (0..).zip(manifests) {
            let object = ObjectId { attempt: self.id, epoch: self.last_epoch, serial };
            let writer = Writer::new(&self.context.servers, object, &self.shunned | &self.late);
            roots.push(writer.with_parity(self.policy.parity).root(manifest).await?);
        }
        Ok(roots)
    }

    /// Syncs what is new.
    async fn seal(&mut self, candidate: &Candidate<'_>, roots: &[Root]) -> Sealed {
        let Context { host, cluster, servers, .. } = self.context;
        let mut new = candidate.parts(roots);
        // The ranks of an open have had their own objects sealed, perhaps in an earlier boot.
        new.retain(|part| part.object.attempt == self.id && part.object.epoch < FIRST_RANK_EPOCH);
        if host.has_bug(InjectedBug::CommitBeforeSync) {
            let new: Vec<_> = new.into_iter().copied().collect();
            let (servers, delay) =
                (servers.clone(), host.sleep(timeouts::suspect_after(cluster) / 4));
            let seal_too_late = async move {
                delay.await;
                servers.seal(new.into_iter()).await
            };
            host.task(seal_too_late).detach();
            return Sealed::Answered(UnconfirmedParts::new());
        }
        match candidate.fallback {
            Fallback::Redo(_) => self.seal_or_rebuild(&candidate.manifests, &new).await,
            Fallback::Leave => Sealed::Answered(servers.seal(new.into_iter().copied()).await),
        }
    }

    /// Has everything confirmed, and adds to what the sync has found `lacking`.
    async fn confirm(
        &self,
        candidate: &Candidate<'_>,
        roots: &[Root],
        mut lacking: UnconfirmedParts,
    ) -> UnconfirmedParts {
        let Context { host, servers, .. } = self.context;
        if host.has_bug(InjectedBug::CommitBeforeSync) {
            return lacking;
        }
        host.step(Step::Sealed).await;
        let mut parts = candidate.parts(roots);
        // What is known to be lacking need not be waited for again.
        parts.retain(|part| !lacking.contains_key(&(part.server, part.object)));
        if matches!(candidate.fallback, Fallback::Leave) {
            let retired = parts.iter().filter(|part| self.context.is_retired(part.server));
            lacking.extend(retired.map(|part| ((part.server, part.object), None)));
        }
        lacking.extend(servers.confirm(parts.into_iter().copied()).await);
        if host.has_bug(InjectedBug::NoRewrite) { UnconfirmedParts::new() } else { lacking }
    }

    /// A server that has restarted is as good as any. One whose disk fails twice is not, and nor
    /// is one that the aggregators have heard of before this process has.
    fn shun_failing_disks(&mut self, lacking: &UnconfirmedParts, warned: &mut BTreeSet<ServerId>) {
        let is_unknown = |server| self.context.cluster.server(server).is_none();
        let is_failing = |server, refusal: &Option<ServerError>| match refusal {
            Some(refusal) => *refusal != ServerError::Missing,
            None => is_unknown(server) || !self.context.servers.is_down(server),
        };
        let own = lacking.iter().filter(|((_, object), _)| object.attempt == self.id);
        let failing: BTreeSet<_> =
            own.filter(|((id, _), why)| is_failing(*id, why)).map(|((id, _), _)| *id).collect();
        self.shunned
            .extend(failing.into_iter().filter(|id| is_unknown(*id) || !warned.insert(*id)));
    }

    /// Replaces every segment that has a `lost` part, or says why one could not be.
    async fn mend(
        &mut self,
        candidate: &mut Candidate<'_>,
        lost: LostParts,
    ) -> Result<(), SheafError> {
        let (rebuilt, unmended) = self.rebuild(&candidate.manifests, &lost).await?;
        self.adopt(candidate, rebuilt);
        self.fall_back(candidate, unmended).await
    }

    /// Has the aggregators copy every segment that has a `lost` part. Also gives those that they
    /// could not. Nothing refers to the copies yet, so this may be given up at any point.
    pub async fn rebuild(
        &mut self,
        manifests: &[Manifest],
        lost: &LostParts,
    ) -> Result<(Vec<Rebuilt>, Vec<(Arc<Segment>, SheafError)>), SheafError> {
        let segments: BTreeMap<_, _> = manifests.iter().flat_map(Manifest::segments).collect();
        let harmed: Vec<_> =
            segments.into_values().filter(|segment| any_lost(&segment.parts, lost)).collect();
        let task = |segment: &Arc<Segment>| {
            let own = segment.parts.iter().map(|part| (part.server, part.object));
            let task =
                Task::Rebuild(segment.clone(), own.filter(|part| lost.contains(part)).collect());
            PlannedTask {
                task: Arc::new(task),
                stats: CellStats { bytes: segment.bytes, ..CellStats::default() },
                owner: None,
            }
        };
        let tasks: Vec<_> = harmed.iter().map(task).collect();
        let (mut rebuilt, mut unmended) = (Vec::new(), Vec::new());
        for (segment, result) in
            harmed.into_iter().zip(self.dispatch(&tasks, Domains::Local).await?)
        {
            match result {
                Ok(mut done) => {
                    rebuilt.extend(done.segments.pop().map(|new| Rebuilt { old: segment, new }))
                }
                Err(failure) => unmended.push((segment, failure)),
            }
        }
        Ok((rebuilt, unmended))
    }

    /// Puts the `rebuilt` segments in the place of those that they were made from.
    fn adopt(&mut self, candidate: &mut Candidate<'_>, rebuilt: Vec<Rebuilt>) {
        self.report.rebuilt += rebuilt.len() as u32;
        rebuilt.iter().for_each(|Rebuilt { old, new }| candidate.note_origin(self.id, new, old));
        candidate.replace(&rebuilt.into_iter().map(|Rebuilt { old, new }| (old.id, new)).collect());
    }

    async fn fall_back(
        &mut self,
        candidate: &mut Candidate<'_>,
        unmended: Vec<(Arc<Segment>, SheafError)>,
    ) -> Result<(), SheafError> {
        let (mut again, mut undone, mut failures) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for (segment, failure) in unmended {
            let is_old = segment.parts.iter().all(|part| part.object.attempt != self.id);
            if let Some(save) = candidate.maker_of(&segment) {
                again.insert((save.cell(), save.owner), save.clone());
            } else if failure.status == Status::Corrupt
                && let Some(origin) = candidate.origins.remove(&segment.id)
            {
                undone.insert(segment.id, origin);
            } else if is_old && matches!(candidate.fallback, Fallback::Leave) {
                let (event, id, reason) = ("rebuild_error", segment.id, failure);
                tracing::error!(event, segment = %id, %reason, "cannot mend for now");
                candidate.forgiven.extend(&segment.parts);
            } else {
                failures.push(failure);
            }
        }
        candidate.replace(&undone);
        let saves: Vec<_> = again.into_values().collect();
        for (save, done) in saves.iter().zip(self.dispatch(&saves, Domains::Local).await?) {
            candidate.replace_on_top(save, done?);
        }
        // The worst comes first: there is no use in waiting for servers if something is corrupt.
        failures.into_iter().max_by_key(|failure| failure.status).map_or(Ok(()), Err)
    }
}

impl<'a> Candidate<'a> {
    /// The parts that must be vouched for.
    fn parts<'p>(&'p self, roots: &'p [Root]) -> Vec<&'p Part> {
        let mut parts = distinct_parts(&self.manifests, roots);
        parts.retain(|part| !self.forgiven.contains(part));
        parts
    }

    fn replace(&mut self, segments: &BTreeMap<ObjectId, Arc<Segment>>) {
        self.manifests.iter_mut().for_each(|manifest| manifest.replace(segments));
    }

    /// What `attempt` has saved itself it can save again, so that is not worth the memory.
    fn note_origin(&mut self, attempt: AttemptId, mended: &Segment, origin: &Arc<Segment>) {
        if origin.id.attempt != attempt || self.origins.contains_key(&origin.id) {
            self.origins.insert(mended.id, origin.clone());
        }
    }

    /// The save that can make a segment again.
    fn maker_of(&self, segment: &Segment) -> Option<&'a PlannedTask> {
        let Fallback::Redo(saves) = self.fallback else { return None };
        let top = self.manifests[0].layers.first()?;
        let slice = top.iter().find(|slice| slice.segment.id == segment.id)?;
        saves.iter().find(|save| save.makes(slice))
    }

    /// Has the layer that a save has added hold what `save` has now `done`, and not what it did before.
    fn replace_on_top(&mut self, save: &PlannedTask, done: Done) {
        let top = &mut self.manifests[0].layers[0];
        top.retain(|slice| !save.makes(slice));
        top.extend(save.slices(done));
        top.sort_by_key(|slice| slice.range);
    }
}
