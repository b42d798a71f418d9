//! Setting aside checkpoints that the cluster has gone on without, as after `recover --without`.
//!
//! | file | what it is |
//! | --- | --- |
//! | `aside.GENERATION-INDEX.catalog` | the server's copy of the catalog, before it gave that up |
//! | `aside.ATTEMPT.keep` | says that the server had objects of this attempt then |
//! | `aside.OBJECT.sealed` | such an object, renamed when reclaiming would have deleted it |
//!
//! Objects are renamed only then, because the cluster's checkpoints may share them with the lost
//! ones. Nothing but the operator removes any of these files.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use sheaf_catalog::checkpoints_in;
use sheaf_core::catalog_log::{Changes, LogPosition, Policy};
use sheaf_core::message::server::ServerError;
use sheaf_core::{AttemptId, ObjectId, timeouts};
use sheaf_format::server::CopyRecord;
use sheaf_net::DiskAccess;
use sheaf_store::Servers;

use crate::disk::{Disk, if_present};
use crate::folder;
use crate::format::Kind;
use crate::server::Server;

const PREFIX: &str = "aside.";
const CATALOG: &str = ".catalog";

fn mark_of(attempt: AttemptId) -> String {
    format!("{PREFIX}{:016x}-{}.keep", attempt.run.0, attempt.call.0)
}

/// The names of the copies that are set aside in the folder.
pub fn find_copies(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    disk.list(&mut |name| {
        if name.starts_with(PREFIX) && name.ends_with(CATALOG) {
            names.insert(name.to_owned());
        }
    })?;
    Ok(names)
}

impl Server {
    /// Sets the copy `ours` aside with its objects, if it has a checkpoint that `theirs` lacks.
    /// Blocks. It must succeed before `theirs` is stored, which is what allows deletions.
    pub(crate) fn set_aside(&self, ours: Changes, theirs: &Changes) -> io::Result<()> {
        // The disk has less than this server has confirmed, so `ours` does not show what is lost.
        if ours.history.position() != self.copy.position() {
            return self.set_all_aside(ours, "changes that this server's damaged copy once had");
        }
        let lost = checkpoints_in(&ours).difference(&checkpoints_in(theirs)).count();
        if lost == 0 {
            return Ok(());
        }
        let what = format!("up to {lost} checkpoints that this server knew of");
        self.set_all_aside(ours, &what)
    }

    /// Sets the objects aside, if this server has lost its copy and so have too many others. Nothing
    /// then shows that the catalog knows of the objects, and reclaiming would take them for garbage.
    /// It must succeed before the server follows the catalog, whose `policy` this is.
    pub(crate) async fn guard_unlisted_objects(
        self: &Arc<Self>,
        policy: &Policy,
    ) -> Result<(), ServerError> {
        // Asking makes the other servers' updates start again. If each of those asked again in turn,
        // none would ever end.
        let is_done = self.copy.has_guarded_objects.load(SeqCst);
        if !self.copy.has_lost_copy() || self.copy.has_caught_up() || is_done {
            return Ok(());
        }
        let cluster = self.latest_cluster().await;
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        let answers = peers.copy_positions(timeouts::copy_position_answer(&cluster)).await;
        let others = answers.iter().filter(|(_, answer)| answer.has_lost_copy);
        let without_copy = others.map(|(id, _)| *id).chain([self.id]).collect();
        if policy.quorums().all(|quorums| quorums.can_lose(&without_copy)) {
            // The catalog was verified by rules that allow for so many lost copies.
            self.copy.has_lost_copy.store(false, SeqCst);
            return Ok(());
        }
        self.on_disk_to(DiskAccess::Sync, |server| {
            let what = "the copies of the catalog that said which objects are needed";
            let kept = server.set_all_aside(Changes::default(), what);
            server.copy.has_guarded_objects.store(kept.is_ok(), SeqCst);
            kept.map_err(|error| server.handle_other_error(&error))
        })
        .await
    }

    /// Keeps the copy `ours` and every object, since the cluster has gone on without `what`. Blocks.
    pub(crate) fn set_all_aside(&self, ours: Changes, what: &str) -> io::Result<()> {
        let disk = &*self.disk;
        let LogPosition { generation, index, .. } = ours.history.position();
        let name = format!("{PREFIX}{generation}-{index}{CATALOG}");
        // A lost checkpoint may inherit from any earlier attempt, which only its manifest says.
        let mut attempts = BTreeSet::new();
        folder::scan(disk, |object, _| _ = attempts.insert(object.attempt))?;
        let write = || {
            attempts.into_iter().try_for_each(|attempt| disk.create(&mark_of(attempt)))?;
            let copy = CopyRecord { serial: 1, changes: ours };
            disk.create(&name)?;
            disk.write(&name, 0, &copy.frame(disk.alignment()))?;
            disk.sync(&name)
        };
        let (written, synced) = self.folder_syncs.after(disk, write);
        written.and(synced)?;
        tracing::error!(
            event = "set_aside",
            server = self.id.0,
            "the cluster has gone on without {what}. \
             What the server had is kept in its folder, as {name} and other {PREFIX}* files, until you remove those"
        );
        self.copy.set_aside.lock().insert(name);
        Ok(())
    }

    /// Takes a sealed object out of the way of its removal, if it is to be kept. Blocks.
    pub(crate) fn spare_if_set_aside(&self, object: ObjectId) -> io::Result<()> {
        let find_mark = || if_present(self.disk.stat(&mark_of(object.attempt)));
        if self.copy.set_aside.lock().is_empty() || find_mark()?.is_none() {
            return Ok(());
        }
        let name = Kind::Sealed.name(object);
        if_present(self.disk.rename(&name, &format!("{PREFIX}{name}"))).map(drop)
    }

    /// Forgets the copies that the operator has removed.
    pub(crate) async fn notice_removed_copies(self: &Arc<Self>) {
        let names = self.copy.set_aside.lock().clone();
        for name in names {
            let forget_if_gone = move |server: &Self| {
                if matches!(if_present(server.disk.stat(&name)), Ok(None)) {
                    server.copy.set_aside.lock().remove(&name);
                }
            };
            self.on_disk(forget_if_gone).await;
        }
    }
}
