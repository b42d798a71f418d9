//! Carrying out the actions of [`MakeDurable`] on the servers.
//!
//! The state machine decides every step. The loop here only does the I/O, and decides for how
//! long to retry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_catalog::CatalogError;
use sheaf_core::durable::{Action, Event, MakeDurable, Origin, SavedCell, UnconfirmedParts};
use sheaf_core::image::{Manifest, Part, Root, Segment};
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::ServerError;
use sheaf_core::numbers::Confirmers;
use sheaf_core::plan::Domains;
use sheaf_core::retry::may_pass;
use sheaf_core::{ObjectId, SheafError, Status, timeouts};
use sheaf_net::{Budget, InjectedBug, Step};
use sheaf_store::{Reader, Rebuild, SegmentWriter, Writer};

use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;
use crate::late_seal::{
    Findings, Overtaken, Question, Round, does_parity_cover_absent, outwait_cut,
};
use crate::task::PlannedTask;

/// One after another, each group of a manifest would wait for the slowest server.
const MANIFEST_GROUPS_AT_ONCE: usize = 8;

/// The manifest of a committed checkpoint, stored anew by a repair.
pub struct Restored {
    pub root: Root,
    /// Whether any of its segments was rebuilt.
    pub has_new_segments: bool,
}

impl Attempt<'_> {
    /// Makes the `manifest` of a new checkpoint durable, and gives the root to commit. `saves` are
    /// the tasks that wrote its top layer, if the ranks still have the bytes to run them again.
    pub async fn make_durable(
        &mut self,
        manifest: Manifest,
        saves: &[PlannedTask],
    ) -> Result<Root, SheafError> {
        self.context.backend.make_durable(self, manifest, saves).await
    }

    /// As [`Self::make_durable`], on servers.
    pub async fn make_durable_on_servers(
        &mut self,
        manifest: Manifest,
        saves: &[PlannedTask],
    ) -> Result<Root, SheafError> {
        let origin = Origin::Save(saves.iter().filter_map(PlannedTask::cell).collect());
        let mut machine = MakeDurable::new(self.id, &self.context.cluster, vec![manifest], origin);
        let retry = self.retry.clone();
        Ok(retry.while_servers_last(self.run_on_servers(&mut machine, saves)).await?.remove(0))
    }

    /// Rebuilds what the `manifests` of committed checkpoints have lost, as far as parity allows.
    pub async fn restore_redundancy(
        &mut self,
        manifests: Vec<Manifest>,
    ) -> Result<Vec<Restored>, SheafError> {
        let names = |manifest: &Manifest| Vec::from_iter(manifest.segments().into_keys());
        let before: Vec<_> = manifests.iter().map(names).collect();
        let mut machine =
            MakeDurable::new(self.id, &self.context.cluster, manifests, Origin::Repair);
        let roots = self.run_on_servers(&mut machine, &[]).await?;
        let changes = machine.manifests().iter().zip(before).map(|(now, old)| names(now) != old);
        let restored = |(root, has_new_segments)| Restored { root, has_new_segments };
        Ok(roots.into_iter().zip(changes).map(restored).collect())
    }

    async fn run_on_servers(
        &mut self,
        machine: &mut MakeDurable,
        saves: &[PlannedTask],
    ) -> Result<Vec<Root>, SheafError> {
        let mut retries = self.retry.start_rounds();
        let avoided_before = self.avoided.clone();
        let began = self.context.host.now();
        let mut found_intact = BTreeSet::new();
        let mut is_failure_noted = false;
        let mut findings = Findings::default();
        let mut rounds = 0;
        loop {
            // This grows with each round, so a server that is only slow is in time in the end.
            let spent = self.report.phases.transfer + self.context.host.now().saturating_sub(began);
            self.avoided = &avoided_before | &machine.servers_to_avoid();
            self.once_late = &machine.only_late_servers() - &avoided_before;
            let mut round = Round { machine, saves, findings: &mut findings, spent };
            let event = match round.machine.action() {
                Action::Store(manifests) => {
                    rounds += 1;
                    // The first round has one seal for all, since most saves need no other.
                    let seals_at_once = rounds > 1 && !machine.is_repair();
                    self.store(manifests, seals_at_once).await.map(Event::Stored)
                }
                Action::Seal(parts) => {
                    round.findings.begin_round();
                    let lacking = self.seal(&mut round, &parts).await;
                    Ok(lacking.map_or_else(Event::from, Event::Sealed))
                }
                // The round has failed already. It would wait for a server that is only restarting, or ask again
                // about what has just been sealed. The servers go on reading that during the rebuild.
                Action::Confirm(parts)
                    if round.findings.has_failed
                        && (round.findings.has_seen_restart || self.has_written_all(&parts)) =>
                {
                    Ok(self.confirmed_but_for(UnconfirmedParts::new(), &mut findings))
                }
                Action::Confirm(parts) => {
                    match self.confirm(&mut round, &parts, &mut found_intact).await {
                        Ok(lacking) => Ok(self.confirmed_but_for(lacking, &mut findings)),
                        Err(overtaken) => Ok(overtaken.into()),
                    }
                }
                Action::CheckQuorum => self.check_quorum().await.map(|()| Event::HasQuorum),
                Action::Rebuild { lost, reason } => {
                    retries.note_or_fail(reason.clone())?;
                    is_failure_noted = true;
                    events::rebuilding(self.id, lost.len(), reason);
                    let rebuild_began = self.context.host.now();
                    let results = self.rebuild_unless_back(&mut round, lost).await;
                    if let Some((server, _)) = lost.first() {
                        let took = self.context.host.now().saturating_sub(rebuild_began);
                        self.report.note_late_server(*server, took);
                    }
                    results.map(Event::Rebuilt)
                }
                Action::Redo(cells) => {
                    self.redo_unless_back(&mut round, cells).await.map(Event::Redone)
                }
                Action::Retry(error) => {
                    if error.status == Status::NoSpace && !self.retry.is_refused() {
                        self.cleanup.start(self.target.clone());
                        self.cleanup.finished().await?;
                    }
                    if !std::mem::take(&mut is_failure_noted) || !may_pass(error) {
                        retries.note_or_fail(error.clone())?;
                    }
                    retries.wait().await;
                    Ok(Event::Waited)
                }
                Action::Commit(roots) => return Ok(roots.to_vec()),
            };
            is_failure_noted &= event.is_ok();
            let notes = machine.handle(event.unwrap_or_else(Event::Failed))?;
            self.report.rebuilt += notes.rebuilt;
            notes
                .left_degraded
                .iter()
                .for_each(|(segment, why)| events::left_degraded(*segment, why));
        }
    }

    async fn store(
        &mut self,
        manifests: &[Manifest],
        seals_at_once: bool,
    ) -> Result<Vec<Root>, SheafError> {
        // A server that this host's file has in service may have joined since the attempt was opened.
        if self.find_retired().iter().any(|server| !self.context.is_retired(*server)) {
            // The round that a new list calls for is only just beginning.
            self.follow_roster().await.ok();
        }
        self.retired = self.find_retired();
        let (first, mut roots) = (self.new_object(), Vec::new());
        for (serial, manifest) in (0..).zip(manifests) {
            let object = ObjectId { serial, ..first };
            let root = self
                .manifest_writer(object)
                .root_with(manifest, self.list(serial as usize))
                .await?;
            roots.push(if seals_at_once { self.sealed(root).await? } else { root });
        }
        Ok(roots)
    }

    /// Seals the manifest at `root`, and mends what it has lost to restarts meanwhile. A new round would write
    /// all of it again, and lose another part in that time.
    async fn sealed(&mut self, root: Root) -> Result<Root, SheafError> {
        let object = self.new_object();
        let reader = Reader::new(&self.context.servers, BTreeSet::new());
        let writer = |serial| self.manifest_writer(ObjectId { serial, ..object });
        let memory = Budget::new(usize::MAX);
        let mended = Rebuild::new(&reader, &writer, &memory).sealed_root(root).await?;
        self.seals.note_sealed(&mended.sealed);
        Ok(mended.stored)
    }

    fn manifest_writer(&self, object: ObjectId) -> Writer {
        Writer::new(&self.context.servers, object, &self.avoided | &self.retired)
            .with_parity(self.policy.parity)
            .with_groups_at_once(MANIFEST_GROUPS_AT_ONCE)
            .with_domains(self.policy.roster.shared_domains())
    }

    async fn seal(
        &mut self,
        round: &mut Round<'_>,
        parts: &[&Part],
    ) -> Result<UnconfirmedParts, Overtaken> {
        let Context { host, servers, .. } = self.context;
        if host.has_bug(InjectedBug::CommitBeforeSync) {
            self.seal_too_late(parts.iter().copied().copied().collect());
            return Ok(UnconfirmedParts::new());
        }
        let (seals, spent) = (self.seals.clone(), round.spent);
        let seal = |parts| seals.seal(servers, parts, spent);
        let lacking = self.ask_each(round, Question::Seal, parts, seal).await?;
        let lacking = self.unless_ignored(lacking);
        round.findings.has_failed = !lacking.is_empty();
        Ok(lacking)
    }

    fn has_written_all(&self, parts: &[&Part]) -> bool {
        parts.iter().all(|part| part.object.attempt == self.id)
    }

    /// Whether `part` must be read before the commit. An old one may have rotted, and a disk may spoil a
    /// new one and still sync it. Either would use up the loss that the checkpoint is to survive.
    fn must_read(&self, part: &Part) -> bool {
        let writer = part.object.attempt;
        self.inherits_from.contains(&writer) || writer == self.id && !self.only_revises
    }

    /// Parts are also read, unless an earlier round has put them in `found_intact`.
    async fn confirm(
        &mut self,
        round: &mut Round<'_>,
        parts: &[&Part],
        found_intact: &mut BTreeSet<Part>,
    ) -> Result<UnconfirmedParts, Overtaken> {
        let context @ Context { host, .. } = self.context;
        if host.has_bug(InjectedBug::CommitBeforeSync) {
            return Ok(UnconfirmedParts::new());
        }
        host.step(Step::Sealed).await;
        let mut unread = parts.to_vec();
        unread.retain(|part| self.must_read(part));
        unread.retain(|part| !found_intact.contains(part));
        if host.has_bug(InjectedBug::InheritsUnread) {
            unread.clear();
        }
        let mut lacking = UnconfirmedParts::new();
        // Reading may take minutes, for which a save that lacks servers must not wait. While servers restart,
        // asking first would only wait for one more of them. Nor is it needed after a seal of all the parts.
        let has_just_sealed = !round.findings.has_failed && self.has_written_all(parts);
        let confirms_first =
            unread.is_empty() || !(round.findings.has_seen_restart || has_just_sealed);
        if confirms_first {
            lacking = self.have_confirmed(round, parts, true).await?;
        }
        if lacking.is_empty() && !unread.is_empty() {
            // Nor must a save that loses its servers meanwhile.
            let too_few = until_too_few_servers(
                context,
                self.policy.parity,
                parts,
                round.spent,
                self.silence,
            );
            lacking = tokio::select! {
                biased;
                damaged = self.have_read(round, &unread, found_intact) => damaged?,
                lost = too_few => lost,
            };
            // A server may have lost its disk while the others were reading.
            if lacking.is_empty() {
                lacking = self.have_confirmed(round, parts, !confirms_first).await?;
            }
        }
        Ok(self.unless_ignored(lacking))
    }

    /// Gives those of `parts` that their servers do not confirm, or that may not stay where they are. Failure
    /// domains need checking only if it `is_first` in its round.
    async fn have_confirmed(
        &mut self,
        round: &mut Round<'_>,
        parts: &[&Part],
        is_first: bool,
    ) -> Result<UnconfirmedParts, Overtaken> {
        let (servers, spent) = (&self.context.servers, round.spent);
        let confirmers = &Mutex::new(Confirmers::new());
        let confirm = |parts: Vec<Part>| async move {
            let (refused, answered) = servers.confirm_after(parts.into_iter(), spent).await;
            confirmers.lock().extend(answered);
            refused
        };
        let mut lacking = self.ask_each(round, Question::Confirm, parts, confirm).await?;
        if lacking.is_empty() {
            if is_first {
                lacking = self.crowded(round.machine, parts).await;
            }
            let confirmers = std::mem::take(&mut *confirmers.lock());
            lacking.extend(self.count_on(confirmers, parts, round.machine.is_repair()).await);
        }
        Ok(lacking)
    }

    /// Gives those of `parts` that their servers cannot read, and adds the others to `found_intact`.
    async fn have_read(
        &mut self,
        round: &mut Round<'_>,
        parts: &[&Part],
        found_intact: &mut BTreeSet<Part>,
    ) -> Result<UnconfirmedParts, Overtaken> {
        let (servers, attempt) = (&self.context.servers, self.id);
        let found_intact = &Mutex::new(found_intact);
        let read = |mut parts: Vec<Part>| async move {
            let damaged = servers.read_back(attempt, parts.iter().copied()).await;
            parts.retain(|part| !damaged.contains_key(&(part.server, part.object)));
            found_intact.lock().extend(parts);
            damaged
        };
        self.ask_each(round, Question::Read, parts, read).await
    }

    fn confirmed_but_for(&self, lacking: UnconfirmedParts, findings: &mut Findings) -> Event {
        let down = &self.context.servers.down() | &findings.away;
        findings.out.clone_from(&down);
        Event::Confirmed { lacking, down, passed_over: findings.passed_over.clone() }
    }

    /// Those of the sorted `parts` that share a failure domain with others of their groups.
    async fn crowded(&self, machine: &MakeDurable, parts: &[&Part]) -> UnconfirmedParts {
        let roster = self.policy.roster.shared_domains();
        if roster.0.is_empty() {
            return UnconfirmedParts::new();
        }
        let is_wanted = |segment: &Arc<Segment>| {
            // A segment that an earlier round has rebuilt has a new name, and most of its old groups.
            let is_inherited = |part: &Part| self.inherits_from.contains(&part.object.attempt);
            let is_old = segment.parts.iter().any(is_inherited) || machine.is_repair();
            // A repair may have given up on the segment, whose parts then need no confirming.
            (is_old || self.has_new_roster)
                && segment.parts.iter().all(|part| parts.binary_search(&part).is_ok())
        };
        let segments: BTreeMap<_, _> =
            machine.manifests().iter().flat_map(Manifest::segments).collect();
        let wanted = segments.values().filter(|segment| is_wanted(segment));
        let wanted = Vec::from_iter(wanted.map(Arc::as_ref));
        let why = ServerError::Failed("it shares a failure domain with others of its group".into());
        let crowded = self.context.crowded_parts(&roster, &wanted).await.parts;
        crowded.into_iter().map(|part| (part, Some(why.clone()))).collect()
    }

    async fn check_quorum(&mut self) -> Result<(), SheafError> {
        self.follow_roster().await?;
        match self.context.servers.can_replicate(&self.policy).await {
            true => Ok(()),
            false => Err(CatalogError::NoQuorum.into()),
        }
    }

    pub async fn redo(
        &mut self,
        cells: &BTreeSet<SavedCell>,
        saves: &[PlannedTask],
    ) -> Result<Vec<Done>, SheafError> {
        let save_of = |cell: &SavedCell| saves.iter().find(|save| save.cell() == Some(*cell));
        let saves: Vec<_> = cells.iter().filter_map(save_of).cloned().collect();
        self.dispatch(&saves, Domains::Local).await?.into_iter().collect()
    }

    /// The injected bug that commits first, and syncs afterwards.
    fn seal_too_late(&self, parts: Vec<Part>) {
        let Context { host, cluster, servers, .. } = self.context;
        let (servers, delay) = (servers.clone(), host.sleep(timeouts::suspect_after(cluster) / 4));
        let seal = async move {
            delay.await;
            servers.seal(parts.into_iter()).await
        };
        host.task(seal).detach();
    }

    /// The injected bug that commits although parts are `lacking`.
    fn unless_ignored(&self, lacking: UnconfirmedParts) -> UnconfirmedParts {
        if self.context.host.has_bug(InjectedBug::NoRewrite) {
            UnconfirmedParts::new()
        } else {
            lacking
        }
    }
}

/// Ends only once more servers are out than `parity` covers, with the `parts` that are then lacking.
async fn until_too_few_servers(
    context: &Context,
    parity: u8,
    parts: &[&Part],
    spent: Duration,
    silence: Duration,
) -> UnconfirmedParts {
    let Context { host, cluster, servers, .. } = context;
    let tick = timeouts::stuck_attempt_tick(cluster);
    loop {
        host.sleep(tick).await;
        // A server that has done its reading is asked nothing else, so its death would not show.
        host.timeout(tick, servers.health()).await;
        if !does_parity_cover_absent(context, parity).await {
            if outwait_cut(context, silence).await {
                // Some servers count as down until a dial that began during the cut has ended.
                host.sleep(timeouts::link_silence(cluster)).await;
                continue;
            }
            let (lacking, _) = servers.confirm_after(parts.iter().map(|part| **part), spent).await;
            if !lacking.is_empty() {
                return lacking;
            }
        }
    }
}
