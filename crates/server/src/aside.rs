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

use sheaf_catalog::checkpoints_in;
use sheaf_core::catalog_log::{Changes, LogPosition};
use sheaf_core::{AttemptId, ObjectId};
use sheaf_format::server::CopyRecord;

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
        let lost = checkpoints_in(&ours).difference(&checkpoints_in(theirs)).count();
        if lost == 0 {
            return Ok(());
        }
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
            "the cluster has gone on without up to {lost} checkpoints that this server knew of. \
             They are kept in its folder, as {name} and other {PREFIX}* files, until you remove those"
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
