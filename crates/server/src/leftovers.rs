//! The files of objects that an earlier boot had not sealed, and that could not be [resumed](crate::resuming).
//!
//! Nothing vouches for such a file, so it is never sealed, confirmed or listed. But its stripes are
//! probably intact, and a reader that knows a stripe's checksum can tell. So a save can copy them, and
//! does not run out of parity however many servers restart under it.
//!
//! A leftover goes once its writer is fenced or its attempt is over, or when the disk is full. What a rank
//! has added to a draft stays as long as any draft names it: a close copies it only for its own checkpoint,
//! and the job's other opens go on with the draft.
//!
//! A leftover says nothing of the object that has its name. A later boot may have taken other stripes under
//! that name, and sealed them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use sheaf_core::durable::FIRST_RANK_EPOCH;
use sheaf_core::message::server::ServerError;
use sheaf_core::{Boot, Epoch, ObjectId, timeouts};

use crate::disk::Disk;
use crate::format::Kind;
use crate::objects::{Objects, State};
use crate::server::Server;

/// As many objects as one boot can have open.
const MAX_LEFTOVERS: usize = 1 << 16;
const SUFFIX: &str = ".left";

/// The names of each object's files. It has one for each boot that took some of its writes.
pub type Leftovers = BTreeMap<ObjectId, Vec<String>>;

fn object_of(name: &str) -> Option<ObjectId> {
    let (open_name, _boot) = name.strip_suffix(SUFFIX)?.rsplit_once('.')?;
    Some(Kind::parse(open_name)?.0)
}

/// Renames the files of open objects that are not `resumed`, out of the way of this `boot`'s writes to the same objects.
pub fn collect(disk: &dyn Disk, boot: Boot, resumed: &Objects) -> io::Result<Leftovers> {
    let mut leftovers = Leftovers::new();
    let mut open = Vec::new();
    disk.list(&mut |name| {
        if let Some((object, Kind::Open)) = Kind::parse(name) {
            open.extend((!resumed.knows(object)).then_some(object));
        } else if let Some(object) = object_of(name) {
            leftovers.entry(object).or_default().push(name.into());
        }
    })?;
    open.truncate(MAX_LEFTOVERS.saturating_sub(leftovers.len()));
    for object in open {
        let open_name = Kind::Open.name(object);
        let name = format!("{open_name}.{:016x}{SUFFIX}", boot.0);
        // A full disk may refuse. The file is then removed like any other open one.
        if disk.rename(&open_name, &name).is_ok() {
            leftovers.entry(object).or_default().push(name);
        }
    }
    Ok(leftovers)
}

impl Server {
    /// Makes a leftover of the object, if it is still open.
    pub(crate) async fn leave_over(&self, id: ObjectId) {
        let Ok(object) = self.objects.lock().get(id) else { return };
        let object = object.exclusive().await;
        if object.is_open() {
            *object.state.lock() = State::Dropped(ServerError::Missing);
            self.leftovers.update(|all| all.entry(id).or_default().push(Kind::Open.name(id)));
        }
    }

    /// Removes each leftover once no save or draft can want it.
    pub(crate) async fn expire_leftovers(self: &Arc<Self>) -> Infallible {
        loop {
            self.leftovers.wait_until(|all| !all.is_empty()).await;
            let mut unwanted = Vec::new();
            for object in self.objects_left_over() {
                // One whose seal has failed is about to be copied, even if its writer has been fenced since.
                // No epoch 0 is ever granted, so that is fenced only with its whole attempt.
                let has_own_file = self.leftovers_of(object).contains(&Kind::Open.name(object));
                let epoch = if has_own_file { Epoch(0) } else { object.epoch };
                match self.fences.admit(ObjectId { epoch, ..object }).await {
                    Ok(()) => {}
                    Err(ServerError::Fenced) => unwanted.push(object),
                    // Each of the others would wait as long for the catalog.
                    Err(_) => break,
                }
            }
            let is_any_in_draft = self.spare_those_in_drafts(&mut unwanted).await;
            self.remove_leftovers(unwanted).await;
            let pause = match is_any_in_draft {
                true => timeouts::leftover_check_for_drafts(&self.cluster),
                false => timeouts::leftover_check(&self.cluster),
            };
            self.host.sleep(pause).await;
        }
    }

    /// Takes out of `objects` those that a draft may name, and says whether there were any. Their attempts
    /// must be known to be over, or one could add them to a draft after this look.
    async fn spare_those_in_drafts(&self, objects: &mut Vec<ObjectId>) -> bool {
        let is_by_rank = |object: &ObjectId| object.epoch >= FIRST_RANK_EPOCH;
        if !objects.iter().any(is_by_rank) {
            return false;
        }
        let named = self.copy.ledger.attempts_in_drafts().await.ok();
        let may_be_named = |attempt| named.as_ref().is_none_or(|named| named.contains(&attempt));
        let count = objects.len();
        objects.retain(|object| !is_by_rank(object) || !may_be_named(object.attempt));
        objects.len() < count
    }

    /// Removes them all, since their room is needed. Says whether any has gone.
    pub(crate) async fn free_leftovers(self: &Arc<Self>) -> bool {
        let objects = self.objects_left_over();
        self.remove_leftovers(objects.clone()).await;
        objects.iter().any(|object| self.leftovers_of(*object).is_empty())
    }

    fn objects_left_over(&self) -> Vec<ObjectId> {
        self.leftovers.read(|all| all.keys().copied().collect())
    }

    pub(crate) fn leftovers_of(&self, object: ObjectId) -> Vec<String> {
        self.leftovers.read(|all| all.get(&object).cloned()).unwrap_or_default()
    }

    async fn remove_leftovers(self: &Arc<Self>, objects: Vec<ObjectId>) {
        let removals = self.each(objects, |server, object| async move {
            server.on_disk(move |server| server.remove_leftovers_of(object)).await
        });
        removals.await;
    }

    fn remove_leftovers_of(&self, object: ObjectId) {
        // Files that are still there must stay on the list, or they would leak.
        let mut removed = self.leftovers_of(object);
        removed.retain(|name| self.disk.remove(name).is_ok());
        self.leftovers.update(|all| {
            let names = all.entry(object).or_default();
            names.retain(|name| !removed.contains(name));
            if names.is_empty() {
                all.remove(&object);
            }
        });
        // Only an object that this boot has left over has lost its own file.
        if removed.contains(&Kind::Open.name(object)) {
            self.forget(object);
        }
    }
}
