//! Carrying out the actions of [`MakeDurable`] on the servers.
//!
//! The state machine decides every step. The loop here only does the I/O, and decides for how
//! long to retry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::CatalogError;
use sheaf_core::durable::{
    Action, Event, Headway, MakeDurable, Origin, SavedCell, UnconfirmedParts,
};
use sheaf_core::image::{LostParts, Manifest, Part, Root, Segment};
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::ServerError;
use sheaf_core::plan::Domains;
use sheaf_core::retry::may_pass;
use sheaf_core::{ObjectId, SheafError, Status, timeouts};
use sheaf_net::{InjectedBug, Step};
use sheaf_store::{SegmentWriter, Writer};

use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;
use crate::restarts::all_lacking;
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
        let mut headway = Headway::default();
        let mut lacking = UnconfirmedParts::new();
        loop {
            // This grows with each round, so a server that is only slow is in time in the end.
            let spent = self.report.phases.transfer + (self.context.host.now() - began);
            self.avoided = &avoided_before | &machine.servers_to_avoid();
            let event = match machine.action() {
                Action::Store(manifests) => self.store(manifests).await.map(Event::Stored),
                Action::Seal { parts, may_hedge } => {
                    Ok(self.seal(machine, parts, may_hedge, spent).await)
                }
                // The round has failed already, and the next restart may come at any moment.
                Action::Confirm(_) if !lacking.is_empty() && self.restarts.has_seen_restart() => {
                    Ok(self.confirmed_but_for(lacking.clone()))
                }
                Action::Confirm(parts) => {
                    Ok(self.confirm(machine, parts, &mut found_intact, spent).await)
                }
                Action::CheckQuorum => self.check_quorum().await.map(|()| Event::HasQuorum),
                Action::Rebuild { lost, reason } => {
                    if headway.note_round(&lacking) && self.does_parity_cover_absent().await {
                        retries = self.retry.start_rounds();
                    } else {
                        retries.note_or_fail(reason.clone())?;
                    }
                    is_failure_noted = true;
                    events::rebuilding(self.id, lost.len(), reason);
                    self.rebuild(machine.rebuild_tasks(lost)).await.map(Event::Rebuilt)
                }
                Action::Redo(cells) => self.redo(cells, saves).await.map(Event::Redone),
                Action::Retry(error) => {
                    if error.status == Status::NoSpace {
                        self.cleanup.start();
                        self.cleanup.finished().await;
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
            match &event {
                Ok(Event::Sealed(unsealed)) => lacking = unsealed.clone(),
                Ok(Event::Confirmed { lacking: more, .. }) => lacking.extend(more.clone()),
                _ => {}
            }
            let notes = machine.handle(event.unwrap_or_else(Event::Failed))?;
            self.report.rebuilt += notes.rebuilt;
            notes
                .left_degraded
                .iter()
                .for_each(|(segment, why)| events::left_degraded(*segment, why));
        }
    }

    async fn store(&mut self, manifests: &[Manifest]) -> Result<Vec<Root>, SheafError> {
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
            roots.push(self.seal_root_ahead(root).await);
        }
        Ok(roots)
    }

    pub(crate) fn manifest_writer(&self, object: ObjectId) -> Writer {
        Writer::new(&self.context.servers, object, &self.avoided | &self.retired)
            .with_parity(self.policy.parity)
            .with_groups_at_once(MANIFEST_GROUPS_AT_ONCE)
            .with_domains(self.policy.roster.shared_domains())
    }

    async fn seal(
        &mut self,
        machine: &MakeDurable,
        parts: Vec<&Part>,
        may_hedge: bool,
        spent: Duration,
    ) -> Event {
        let event = if self.context.host.has_bug(InjectedBug::CommitBeforeSync) {
            self.seal_too_late(parts.into_iter().copied().collect());
            Event::Sealed(UnconfirmedParts::new())
        } else if may_hedge {
            let rebuild_tasks = |late: &LostParts| machine.rebuild_tasks(late);
            self.seal_or_rebuild(&parts, spent, rebuild_tasks).await
        } else {
            let parts = parts.into_iter().copied().collect();
            let answers = self.restarts.clone().seal_each(&self.context.servers, parts, spent);
            Event::Sealed(all_lacking(answers).await)
        };
        match event {
            Event::Sealed(lacking) => Event::Sealed(self.unless_ignored(lacking)),
            other => other,
        }
    }

    /// Inherited parts are also read, unless an earlier round has put them in `found_intact`.
    async fn confirm(
        &mut self,
        machine: &MakeDurable,
        parts: Vec<&Part>,
        found_intact: &mut BTreeSet<Part>,
        spent: Duration,
    ) -> Event {
        let Context { host, servers, .. } = self.context;
        let mut lacking = UnconfirmedParts::new();
        if !host.has_bug(InjectedBug::CommitBeforeSync) {
            host.step(Step::Sealed).await;
            let (mut unconfirmed, confirmers) = self.confirm_patiently(&parts, spent).await;
            if unconfirmed.is_empty() {
                unconfirmed = self.crowded(machine, &parts).await;
                unconfirmed.extend(self.count_on(confirmers, &parts, machine.is_repair()).await);
            }
            let is_inherited = |part: &Part| self.inherits_from.contains(&part.object.attempt);
            let mut unread = Vec::from_iter(parts.iter().map(|part| **part).filter(is_inherited));
            unread.retain(|part| !found_intact.contains(part));
            if host.has_bug(InjectedBug::InheritsUnread) {
                unread.clear();
            }
            // Reading may take minutes, for which a save that lacks servers must not wait.
            if unconfirmed.is_empty() && !unread.is_empty() {
                let read = async {
                    let damaged = self
                        .patiently(unread.clone(), |parts| servers.scrub(parts.into_iter()))
                        .await;
                    let is_intact =
                        |part: &&Part| !damaged.contains_key(&(part.server, part.object));
                    found_intact.extend(unread.iter().filter(is_intact));
                    damaged
                };
                // Nor must a save that loses its servers meanwhile.
                unconfirmed = tokio::select! {
                    biased;
                    damaged = read => damaged,
                    lost = self.until_too_few_servers(&parts, spent) => lost,
                };
                // A server may have lost its disk while the others were reading.
                if unconfirmed.is_empty() {
                    let (refused, confirmers) = self.confirm_patiently(&parts, spent).await;
                    unconfirmed = self.count_on(confirmers, &parts, machine.is_repair()).await;
                    unconfirmed.extend(refused);
                }
            }
            lacking = self.unless_ignored(unconfirmed);
        }
        self.confirmed_but_for(lacking)
    }

    fn confirmed_but_for(&self, lacking: UnconfirmedParts) -> Event {
        let down = &self.context.servers.down() | &self.restarts.take_found_away();
        Event::Confirmed { lacking, down }
    }

    /// Ends only once more servers are out than parity covers, with the `parts` that are then lacking.
    async fn until_too_few_servers(&self, parts: &[&Part], spent: Duration) -> UnconfirmedParts {
        let Context { host, cluster, servers, .. } = self.context;
        let tick = timeouts::stuck_attempt_tick(cluster);
        loop {
            host.sleep(tick).await;
            // A server that has done its reading is asked nothing else, so its death would not show.
            host.timeout(tick, servers.health()).await;
            if servers.are_short(self.policy.parity) {
                let (lacking, _) =
                    servers.confirm_after(parts.iter().map(|part| **part), spent).await;
                if !lacking.is_empty() {
                    return lacking;
                }
            }
        }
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

    async fn redo(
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
