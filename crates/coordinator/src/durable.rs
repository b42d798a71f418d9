//! Carrying out the actions of [`MakeDurable`], on the servers or in a folder.
//!
//! The state machine decides every step. The two loops here only do the I/O, and decide for how
//! long to retry.

use std::collections::BTreeSet;

use sheaf_catalog::CatalogError;
use sheaf_core::durable::{Action, Event, MakeDurable, Origin, SavedCell, UnconfirmedParts};
use sheaf_core::folder::Format;
use sheaf_core::image::{LostParts, Manifest, Part, Root};
use sheaf_core::message::aggregator::Done;
use sheaf_core::plan::Domains;
use sheaf_core::{ObjectId, SheafError, Status, timeouts};
use sheaf_net::{InjectedBug, Step};
use sheaf_store::{Folder, SegmentWriter, Writer};

use crate::attempt::Attempt;
use crate::context::Context;
use crate::events;
use crate::task::PlannedTask;

/// However long they take, this many rounds are tried on the servers.
const LEAST_ROUNDS: u32 = 5;

impl Attempt<'_> {
    /// Makes the `manifest` of a new checkpoint durable, and gives the root to commit. `saves` are
    /// the tasks that wrote its top layer, if the ranks still have the bytes to run them again.
    pub async fn make_durable(
        &mut self,
        manifest: Manifest,
        saves: &[PlannedTask],
    ) -> Result<Root, SheafError> {
        let origin = Origin::Save(saves.iter().filter_map(PlannedTask::cell).collect());
        let machine = MakeDurable::new(self.id, &self.context.cluster, vec![manifest], origin);
        let mut roots = match &self.context.folder {
            Some(folder) => self.run_in_folder(machine, folder).await?,
            None => self.run_on_servers(machine, saves).await?,
        };
        Ok(roots.remove(0))
    }

    /// Rebuilds what the `manifests` of committed checkpoints have lost, as far as parity allows.
    /// Gives the root to commit for each.
    pub async fn restore_redundancy(
        &mut self,
        manifests: Vec<Manifest>,
    ) -> Result<Vec<Root>, SheafError> {
        let machine = MakeDurable::new(self.id, &self.context.cluster, manifests, Origin::Repair);
        self.run_on_servers(machine, &[]).await
    }

    async fn run_on_servers(
        &mut self,
        mut machine: MakeDurable,
        saves: &[PlannedTask],
    ) -> Result<Vec<Root>, SheafError> {
        let (mut retries, avoided_before) = (self.retry.start(LEAST_ROUNDS), self.avoided.clone());
        loop {
            self.avoided = &avoided_before | &machine.servers_to_avoid();
            let event = match machine.action() {
                Action::Store(manifests) => self.store(manifests).await.map(Event::Stored),
                Action::Seal { parts, may_hedge } => {
                    Ok(self.seal(&machine, parts, may_hedge).await)
                }
                Action::Confirm(parts) => Ok(self.confirm(parts).await),
                Action::CheckQuorum => self.check_quorum().await.map(|()| Event::HasQuorum),
                Action::Rebuild { lost, reason } => {
                    events::rebuilding(self.id, lost.len(), reason);
                    self.rebuild(machine.rebuild_tasks(lost)).await.map(Event::Rebuilt)
                }
                Action::Redo(cells) => self.redo(cells, saves).await.map(Event::Redone),
                Action::Retry(error) => {
                    if error.status == Status::NoSpace {
                        self.cleanup.start();
                        self.cleanup.finished().await;
                    }
                    retries.wait_or_fail(error.clone()).await?;
                    Ok(Event::Waited)
                }
                Action::Commit(roots) => return Ok(roots.to_vec()),
            };
            let notes = machine.handle(event.unwrap_or_else(Event::Failed))?;
            self.report.rebuilt += notes.rebuilt;
            notes
                .left_degraded
                .iter()
                .for_each(|(segment, why)| events::left_degraded(*segment, why));
        }
    }

    async fn store(&mut self, manifests: &[Manifest]) -> Result<Vec<Root>, SheafError> {
        let (first, mut roots) = (self.new_object(), Vec::new());
        for (serial, manifest) in (0..).zip(manifests) {
            let object = ObjectId { serial, ..first };
            let writer = Writer::new(&self.context.servers, object, self.avoided.clone());
            roots.push(writer.with_parity(self.policy.parity).root(manifest).await?);
        }
        Ok(roots)
    }

    async fn seal(&mut self, machine: &MakeDurable, parts: Vec<&Part>, may_hedge: bool) -> Event {
        let event = if self.context.host.has_bug(InjectedBug::CommitBeforeSync) {
            self.seal_too_late(parts.into_iter().copied().collect());
            Event::Sealed(UnconfirmedParts::new())
        } else if may_hedge {
            self.seal_or_rebuild(&parts, |late: &LostParts| machine.rebuild_tasks(late)).await
        } else {
            Event::Sealed(self.context.servers.seal(parts.into_iter().copied()).await)
        };
        match event {
            Event::Sealed(lacking) => Event::Sealed(self.unless_ignored(lacking)),
            other => other,
        }
    }

    async fn confirm(&self, parts: Vec<&Part>) -> Event {
        let (Context { host, servers, .. }, mut lacking) = (self.context, UnconfirmedParts::new());
        if !host.has_bug(InjectedBug::CommitBeforeSync) {
            host.step(Step::Sealed).await;
            lacking = self.unless_ignored(servers.confirm(parts.into_iter().copied()).await);
        }
        Event::Confirmed { lacking, down: servers.down() }
    }

    async fn check_quorum(&self) -> Result<(), SheafError> {
        match self.context.servers.can_replicate(self.policy.parity).await {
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

    /// In a folder each writer has synced its own files, so sealing only has to sync their names.
    /// There is no parity to rebuild from, so a file that is missing fails the round.
    async fn run_in_folder(
        &mut self,
        mut machine: MakeDurable,
        folder: &Folder,
    ) -> Result<Vec<Root>, SheafError> {
        let (mut object, mut retries) = (self.new_object(), self.retry.start(1));
        loop {
            let event = match machine.action() {
                Action::Store([manifest]) => {
                    let root = folder.writer(object, Format::Segments).root(manifest).await;
                    root.map(|root| Event::Stored(vec![root]))
                }
                Action::Seal { .. } => folder
                    .sync_names(self.id)
                    .await
                    .map(|()| Event::Sealed(UnconfirmedParts::new())),
                Action::Confirm(parts) => {
                    self.context.host.step(Step::Sealed).await;
                    // This process has only just written and synced the manifest's own file.
                    let files = parts.iter().map(|part| part.object).filter(|it| *it != object);
                    let (lacking, down) = Default::default();
                    folder
                        .confirm(files.collect())
                        .await
                        .map(|()| Event::Confirmed { lacking, down })
                }
                // The folder holds the only copy of its catalog.
                Action::CheckQuorum => Ok(Event::HasQuorum),
                Action::Retry(error) => {
                    self.make_room_after(error).await;
                    retries.wait_or_fail(error.clone()).await?;
                    object.serial += 1;
                    Ok(Event::Waited)
                }
                Action::Commit(roots) => return Ok(roots.to_vec()),
                Action::Store(_) | Action::Rebuild { .. } | Action::Redo(_) => {
                    let rule = "nothing in a folder is repaired or rebuilt";
                    return Err(SheafError::broken_invariant(rule, file!(), line!()));
                }
            };
            machine.handle(event.unwrap_or_else(Event::Failed))?;
        }
    }
}
