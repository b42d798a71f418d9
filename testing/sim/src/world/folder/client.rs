//! One process's calls on the shared folder, and all that can happen to them on the way.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, DAMAGED_DIR, OWN_DIR, RESERVE_DIR, ROT_NOTE, parse_outer_rot_note,
    work_dir_around,
};
use sheaf_core::folder::{FROM_DIR, FromSight, Stamp};
use sheaf_fs::{
    Data, FileKind, Names, OpenFile, OpenMode, ReadBack, Readers, if_present, make_names_durable,
    within_from,
};
use sheaf_net::{Buffer, Host, InjectedBug};

use super::cache::{Cache, Listing};
use super::lustre::OpenDir;
use super::tree::{Edit, Inode, Name, Node, ROOT, Tree, has_whole_block};
use super::{Actor, ClientFault, Mishap, Room, User, Writers};
use crate::Promise;
use crate::world::machine::Simulated;
use crate::world::{Condition, Process, Site, Trigger, World};

/// The latest that a call reaches the server, unless its client hangs.
pub const LONGEST_DELAY: Duration = Duration::from_secs(40);

#[derive(Clone)]
pub struct Client {
    pub(super) world: Arc<World>,
    pub(super) process: Arc<Process>,
    /// How often the client's machine and the server had booted when the process got this handle.
    boots: (u32, u32),
}

/// What becomes of one call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Delivery {
    Done,
    DoneTwice,
    FailsUndone,
    FailsDone,
    FailsAndIsDoneLater,
    Stale,
    DoneAndStale,
}

/// A path that a call will change.
struct Target {
    path: String,
    /// What the path stood for when the call was made. The call acts in that directory, wherever
    /// it is by then. `None` if the caller's thread was held up before it resolved the path.
    resolved: Option<Result<Name, ErrorKind>>,
}

/// What the server does for a call. It may be done twice.
pub(super) trait Work<T>: Fn(&Client) -> io::Result<T> + Send + Sync + 'static {}
impl<T, F: Fn(&Client) -> io::Result<T> + Send + Sync + 'static> Work<T> for F {}

fn broken<T>() -> io::Result<T> {
    Err(io::Error::other("the simulated file system has failed"))
}

fn stale<T>() -> io::Result<T> {
    Err(ErrorKind::StaleNetworkFileHandle.into())
}

/// Whether `node` is one of the few small files that jobs agree by, and no checkpoint's.
fn is_record(node: &Node) -> bool {
    let is_bulk = work_dir_around(&node.origin).is_some() || node.origin.starts_with(RESERVE_DIR);
    !is_bulk || node.origin.ends_with("/holder")
}

fn check_changeable(path: &str) -> io::Result<()> {
    within_from(path).map_or(Ok(()), |_| Err(ErrorKind::ReadOnlyFilesystem.into()))
}

impl Client {
    pub fn new(world: &Arc<World>, process: &Arc<Process>) -> Self {
        let boots = (world.folder.boot(process.site), world.folder.boot(Site::Driver));
        Self { world: world.clone(), process: process.clone(), boots }
    }

    /// The conditions by which `fault` can concern this client: by itself, or with all the others.
    fn conditions(&self, fault: ClientFault) -> [Condition; 2] {
        [Some(self.process.site), None].map(|site| Condition::FileSystem(site, fault))
    }

    fn has(&self, fault: ClientFault) -> bool {
        self.conditions(fault).into_iter().any(|it| self.world.conditions.has(it))
    }

    pub(super) fn has_bug(&self, bug: InjectedBug) -> bool {
        self.world.bug == Some(bug)
    }

    fn lacks_from(&self) -> bool {
        self.world.folder.without_from.get() == Some(&self.process.site)
    }

    fn draw_delivery(&self, is_change: bool) -> Delivery {
        use Delivery::*;
        let World { rng, folder, .. } = &*self.world;
        match folder.mishap.lock().take_if(|mishap| is_change || *mishap != Mishap::SentTwice) {
            Some(Mishap::Stale) => return Stale,
            Some(Mishap::DoneAndStale) => return DoneAndStale,
            Some(Mishap::SentTwice) => return DoneTwice,
            None => {}
        }
        if [1, 4].into_iter().any(|odds| self.has(ClientFault::Failing(odds)) && rng.one_in(odds)) {
            return rng.pick(&[FailsUndone, FailsDone, FailsAndIsDoneLater]);
        }
        if is_change && self.has(ClientFault::LostReplies) && rng.one_in(3) {
            DoneTwice
        } else {
            Done
        }
    }

    /// One way between the client and the server.
    async fn travel(&self) {
        let world = &self.world;
        world.sleep(world.disk_latency(self.process.site)).await;
        while self.has(ClientFault::Hung) {
            for hung in self.conditions(ClientFault::Hung) {
                world.conditions.until_lifted(hung).await;
            }
        }
    }

    /// Takes `work` to the server, and does it there.
    async fn deliver<T>(&self, is_late: bool, work: &impl Work<T>) -> io::Result<T> {
        let World { rng, folder, .. } = &*self.world;
        if is_late || (self.has(ClientFault::Delayed) && rng.one_in(6)) {
            self.world.sleep(rng.time(LONGEST_DELAY)).await;
        }
        self.travel().await;
        let has_lost_power = folder.boot(self.process.site) != self.boots.0;
        if folder.boot(Site::Driver) != self.boots.1 || (has_lost_power && rng.one_in(2)) {
            return broken();
        }
        if self.process.death().is_some() {
            self.world.count("calls of the dead");
        }
        work(self)
    }

    pub(super) async fn call<T: Send + 'static>(
        &self,
        is_change: bool,
        work: impl Work<T>,
    ) -> io::Result<T> {
        if is_change && self.world.folder.onlookers.lock().contains(&self.process.site) {
            self.world.violate(Promise::LookingOnly, "a process that only looks tries to write");
        }
        self.send(is_change, work).await
    }

    /// As [`Self::call`], for `work` that makes `path`. Verifying may leave a note of damage.
    async fn make<T: Send + 'static>(&self, path: &str, work: impl Work<T>) -> io::Result<T> {
        let is_for_note = [OWN_DIR, DAMAGED_DIR].contains(&path)
            || sheaf_fs::parent_dir(path) == DAMAGED_DIR
            || path.contains(ROT_NOTE)
            || path.rsplit('/').next().and_then(parse_outer_rot_note).is_some();
        // The driver verifies the copies of the folder.
        let verifies = self.process.name == "verify" || self.process.site == Site::Driver;
        match is_for_note && verifies {
            true => self.send(true, work).await,
            false => self.call(true, work).await,
        }
    }

    async fn send<T: Send + 'static>(&self, is_change: bool, work: impl Work<T>) -> io::Result<T> {
        let (client, delivery, (sender, reply)) =
            (self.clone(), self.draw_delivery(is_change), oneshot::channel());
        let carry_out = async move {
            let result = match delivery {
                Delivery::Done => client.deliver(false, &work).await,
                Delivery::DoneTwice => {
                    client.world.count("changes sent twice");
                    client.deliver(false, &work).await.ok();
                    client.deliver(false, &work).await
                }
                Delivery::FailsDone => client.deliver(false, &work).await.and(broken()),
                Delivery::FailsUndone | Delivery::FailsAndIsDoneLater => broken(),
                Delivery::Stale => stale(),
                Delivery::DoneAndStale => client.deliver(false, &work).await.and(stale()),
            };
            client.travel().await;
            sender.send(result).ok();
            if delivery == Delivery::FailsAndIsDoneLater && is_change {
                client.world.count("changes made after they failed");
                client.deliver(true, &work).await.ok();
            }
        };
        self.world.executor.spawn(self.world.server(), carry_out.boxed());
        self.world.triggers.fire(Trigger::FileCall, &self.process);
        reply.await.unwrap_or_else(|_| broken())
    }

    fn with_cache<T>(&self, act: impl FnOnce(&mut Cache, &mut Tree) -> T) -> T {
        let (mut caches, mut tree) =
            (self.world.folder.caches.lock(), self.world.folder.tree.lock());
        act(caches.entry(self.process.site).or_default(), &mut tree)
    }

    pub(super) fn look_up(&self, path: &str) -> io::Result<Inode> {
        if within_from(path).is_some() && self.lacks_from() {
            return Err(ErrorKind::NotFound.into());
        }
        self.with_cache(|cache, tree| cache.look_up(&self.world, tree, path))
    }

    pub(super) fn user(&self) -> User {
        self.world.folder.users.lock().get(&self.process.site).copied().unwrap_or_default()
    }

    fn resolve(&self, path: &str) -> io::Result<Name> {
        check_changeable(path)?;
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.look_up(parent)?, name.to_owned()))
    }

    fn target(&self, path: &str) -> Target {
        let dir = sheaf_fs::parent_dir(path);
        let is_checkpoint = dir.ends_with(CHECKPOINTS_SUFFIX)
            && !dir.starts_with(".sheaf")
            && work_dir_around(path).is_none();
        if is_checkpoint || dir.ends_with("/records") {
            self.world.fault_log.note_commit_asked(self.process.site, self.world.now());
        }
        if self.world.is_watched(path) {
            self.world.triggers.fire(Trigger::NameChange, &self.process);
        }
        let is_held_up = self.world.rng.one_in(4);
        let resolved = (!is_held_up).then(|| self.resolve(path).map_err(|error| error.kind()));
        Target { path: path.to_owned(), resolved }
    }

    fn name_of(&self, target: &Target) -> io::Result<Name> {
        match target.resolved.clone() {
            Some(resolved) => Ok(resolved?),
            None => self.resolve(&target.path),
        }
    }

    /// As [`Self::name_of`], for what is linked or renamed. A client that remembers it to be
    /// absent does not ask the server.
    fn source(&self, target: &Target) -> io::Result<Name> {
        let name = self.name_of(target)?;
        if self.with_cache(|cache, _| cache.remembers_absence(&self.world, &name)) {
            self.world.count("changes refused from a cache");
            return Err(ErrorKind::NotFound.into());
        }
        Ok(name)
    }

    /// Has the server make a change to some names, each of which is given with its path.
    fn change<T>(
        &self,
        verb: &str,
        names: &[(&Name, &str)],
        change: impl FnOnce(&mut Tree) -> io::Result<T>,
    ) -> io::Result<T> {
        let world = &self.world;
        let result = self.with_cache(|cache, tree| {
            let result = change(tree);
            if result.is_ok() || !world.folder.caching().ignores_refusals {
                for (name, path) in names {
                    cache.note_change(world, name);
                    cache.forget(tree, path);
                }
            }
            result
        });
        let paths: Vec<_> = names.iter().map(|(_, path)| *path).collect();
        let shown = result.as_ref().map(drop).map_err(io::Error::kind);
        tracing::debug!("for {}: {verb} {paths:?}: {shown:?}", self.process.name);
        if result.is_ok() {
            world.after_change(&self.process, names);
            world.folder.users_files.check_displaced(world);
        }
        result
    }

    fn create(&self, target: &Target, like: &Node) -> io::Result<Inode> {
        let name = self.name_of(target)?;
        let owner = self.user();
        let node = Node { origin: target.path.clone(), owner, ..like.clone() };
        self.change("create", &[(&name, &target.path)], |tree| {
            // A name that is taken is reported as such, even to a user who may not write there.
            if tree.at(&name).is_none() {
                tree.check_name_change(owner, &name)?;
            }
            tree.create(&name, node).inspect(|inode| tree.touch(*inode))
        })
    }

    pub(super) async fn create_with(
        &self,
        path: &str,
        like: Node,
        contents: Vec<u8>,
        syncs: bool,
    ) -> io::Result<()> {
        let target = self.target(path);
        let contents = Bytes::from(contents);
        let write = move |client: &Self| {
            let inode = client.create(&target, &like)?;
            client.find_room(inode, contents.len())?;
            let written = client.write_back(inode, None);
            client.edit(inode, &Edit::Write(0, contents.clone()), syncs && written.is_ok());
            written
        };
        let written = self.make(path, write).await;
        self.reach_path(path).await;
        written
    }

    async fn unlink(&self, path: &str, is_dir: bool) -> io::Result<()> {
        let target = self.target(path);
        let remove = move |client: &Self| {
            let name = client.name_of(&target)?;
            client.change("remove", &[(&name, &target.path)], |tree| {
                tree.at(&name).ok_or(ErrorKind::NotFound)?;
                tree.check_name_change(client.user(), &name)?;
                tree.remove(&name, is_dir)
            })
        };
        self.call(true, remove).await
    }

    /// Finds a file that exists, if this user may open it so.
    pub(super) fn find_file(&self, path: &str, mode: OpenMode) -> io::Result<Inode> {
        if mode != OpenMode::Read {
            check_changeable(path)?;
        }
        let inode = self.look_up(path)?;
        self.world.folder.tree.lock().nodes[inode].check_open(self.user(), mode)?;
        Ok(inode)
    }

    /// Opens a file, which is `like` that node if it is created.
    pub(super) async fn open_like(
        &self,
        path: &str,
        mode: OpenMode,
        like: Node,
    ) -> io::Result<Arc<dyn OpenFile>> {
        let open = self.clone().open_file(path.to_owned(), mode, like);
        if matches!(mode, OpenMode::Read | OpenMode::Create) {
            return open.await;
        }
        let machine = Simulated { world: self.world.clone(), process: self.process.clone() };
        self.process.shared_writes.open(&Host::new(Arc::new(machine)), path.to_owned(), open).await
    }

    async fn open_file(
        self,
        path: String,
        mode: OpenMode,
        like: Node,
    ) -> io::Result<Arc<dyn OpenFile>> {
        let read_back = ReadBack::new(self.world.is_lustre())?;
        let inode = if matches!(mode, OpenMode::Read | OpenMode::Write) {
            self.call(false, move |client: &Self| client.find_file(&path, mode)).await?
        } else {
            let target = self.target(&path);
            self.call(true, move |client: &Self| client.create(&target, &like)).await?
        };
        let dirty = Arc::default();
        if mode != OpenMode::Read {
            let mut files = self.world.folder.dirty.lock();
            files.entry((self.process.site, inode)).or_default().push(Arc::downgrade(&dirty));
        }
        Ok(Arc::new(Handle(Arc::new(Descriptor { client: self, inode, dirty, read_back }))))
    }

    async fn find_stamp(&self, path: &str) -> io::Result<Stamp> {
        self.reach_path(path).await;
        let path = path.to_owned();
        let stamp = move |client: &Self| {
            let inode = client.look_up(&path)?;
            let node = &client.world.folder.tree.lock().nodes[inode];
            Ok(Stamp {
                inode: inode as u64,
                length: node.contents.length,
                modified: node.modified.into(),
                owner: node.owner.0 + 1,
                is_sticky: node.writers == Writers::Sticky,
                ..Stamp::default()
            })
        };
        self.call(false, stamp).await
    }

    async fn listing(&self, dir: &str) -> io::Result<Listing> {
        let dir = dir.to_owned();
        let list = move |it: &Self| it.with_cache(|cache, tree| cache.list(&it.world, tree, &dir));
        self.call(false, list).await
    }

    fn find_room(&self, inode: Inode, bytes: usize) -> io::Result<()> {
        let tree = self.world.folder.tree.lock();
        let fits = match *self.world.folder.room.lock() {
            Room::Plenty | Room::OverQuota => true,
            Room::Limited(limit) => tree.used() + bytes as u64 <= limit,
            Room::OnlyForRecords => is_record(&tree.nodes[inode]),
        };
        if fits { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn sync_fails(&self) -> bool {
        self.has(ClientFault::FailingSyncs) && !self.world.rng.one_in(4)
    }

    /// What a sync or a close of `inode` reports.
    fn write_back(&self, inode: Inode, own: Option<&Arc<Dirty>>) -> io::Result<()> {
        let folder = &self.world.folder;
        let descriptors = folder.dirty.lock().get(&(self.process.site, inode)).cloned();
        let descriptors: Vec<_> = descriptors.iter().flatten().filter_map(Weak::upgrade).collect();
        let is_anothers = |dirty: &&Arc<Dirty>| own.is_some_and(|own| !Arc::ptr_eq(own, dirty));
        let has_victim = descriptors.iter().filter(is_anothers).any(|it| !it.lock().is_empty());
        let is_data = !is_record(&folder.tree.lock().nodes[inode]);
        let reported = if is_data && *folder.room.lock() == Room::OverQuota {
            self.world.count("quotas reported late");
            Err(ErrorKind::QuotaExceeded.into())
        } else if self.sync_fails() || (has_victim && self.is_evicted()) {
            broken()
        } else if own.is_some_and(|own| !own.lock().is_empty())
            && self.world.is_evicted_in_silence()
        {
            Ok(())
        } else {
            return Ok(());
        };
        descriptors.iter().for_each(|dirty| dirty.lock().clear());
        reported
    }

    /// An eviction fails a single call, so it excuses no failure of a save.
    fn is_evicted(&self) -> bool {
        let mut left = self.world.folder.evictions.lock();
        let is_evicted = *left > 0 && self.world.rng.one_in(2);
        if is_evicted {
            *left -= 1;
            self.world.count("errors told to the wrong writer");
        }
        is_evicted
    }

    fn edit(&self, inode: Inode, edit: &Edit, is_synced: bool) {
        {
            let mut tree = self.world.folder.tree.lock();
            tree.touch(inode);
            let node = &mut tree.nodes[inode];
            node.contents.apply(edit);
            if is_synced {
                node.synced.apply(edit);
            }
        }
        self.world.folder.flat_files.check_edit(&self.world, inode);
    }
}

#[async_trait]
impl Data for Client {
    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        self.open_like(path, mode, Node::default()).await
    }

    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.create_with(path, Node::default(), contents, true).await
    }

    async fn write_unsynced(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.create_with(path, Node::default(), contents, false).await
    }

    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>> {
        self.reach_path(path).await;
        let path = path.to_owned();
        let read = move |client: &Self| {
            let inode = client.find_file(&path, OpenMode::Read)?;
            let tree = client.world.folder.tree.lock();
            let contents = tree.nodes[inode].as_read();
            contents.read(ByteRange::new(0, contents.length))
        };
        self.call(false, read).await
    }

    /// The simulated kernel has no limit. This only sets how many files are kept open between reads.
    fn most_open_files(&self) -> usize {
        512
    }

    async fn drop_cached(&self, path: &str) -> io::Result<()> {
        if self.has_bug(InjectedBug::VerifiesCache) {
            return Ok(());
        }
        let path = path.to_owned();
        let forget = move |client: &Self| {
            let inode = client.find_file(&path, OpenMode::Read)?;
            client.world.folder.tree.lock().nodes[inode].cached = None;
            Ok(())
        };
        self.call(false, forget).await
    }

    /// The server locks no ranges, and where writers meet only affects speed.
    async fn stripe(&self, _path: &str) -> io::Result<u64> {
        Ok(1)
    }

    async fn watch_readers(&self, dir: &str) -> Option<Box<dyn Readers>> {
        if self.has_bug(InjectedBug::UnnoticedReader) {
            return None;
        }
        let dir = dir.to_owned();
        let dir = self.call(false, move |client: &Self| client.look_up(&dir)).await.ok()?;
        let earlier = self.world.folder.read_by_others.lock().len();
        Some(Box::new(WatchedDir { world: self.world.clone(), dir, earlier }))
    }
}

#[async_trait]
impl Names for Client {
    fn show(&self, path: &str) -> String {
        within_from(path).map_or_else(|| format!("DIR/{path}"), |rest| format!("OTHER/{rest}"))
    }

    async fn kind(&self, path: &str) -> io::Result<FileKind> {
        self.reach_path(path).await;
        let path = path.to_owned();
        let find = move |client: &Self| {
            let inode = client.look_up(&path)?;
            let node = &client.world.folder.tree.lock().nodes[inode];
            Ok(if node.is_dir { FileKind::Directory } else { FileKind::File(node.contents.length) })
        };
        self.call(false, find).await
    }

    async fn find_name(&self, path: &str) -> io::Result<()> {
        let path = path.to_owned();
        self.call(false, move |client: &Self| client.look_up(&path).map(drop)).await
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        Ok(self.listing(dir).await?.into_iter().map(|(name, _)| name).collect())
    }

    async fn list_dirs(&self, dir: &str) -> io::Result<Vec<String>> {
        let listing = self.listing(dir).await?;
        let tree = self.world.folder.tree.lock();
        let dirs = listing.into_iter().filter(|(_, inode)| tree.nodes[*inode].is_dir);
        Ok(dirs.map(|(name, _)| name).collect())
    }

    async fn refresh(&self, dir: &str) -> io::Result<()> {
        let dir = dir.to_owned();
        let refresh = move |client: &Self| {
            client.with_cache(|cache, tree| cache.refresh(tree, &dir));
            Ok(())
        };
        self.call(false, refresh).await
    }

    async fn is_same_file(&self, a: &str, b: &str) -> io::Result<bool> {
        let identify = async |path: &str| {
            let path = path.to_owned();
            self.call(false, move |client: &Self| client.look_up(&path)).await
        };
        Ok(identify(a).await? == identify(b).await?)
    }

    async fn stamp(&self, path: &str) -> io::Result<Stamp> {
        let found = self.find_stamp(path).await;
        self.world.folder.users_files.note_look(&self.world, &self.process, path, &found);
        found
    }

    async fn set_mark(&self, path: &str, mark: Vec<u8>) -> io::Result<()> {
        let path = path.to_owned();
        let set = move |client: &Self| {
            let inode = client.find_file(&path, OpenMode::Write)?;
            client.world.folder.tree.lock().nodes[inode].mark.clone_from(&mark);
            Ok(())
        };
        self.call(true, set).await
    }

    /// The clock here counts changes, so no two files have one time.
    async fn date_after(&self, _: &str, _: Vec<i128>) -> io::Result<()> {
        Ok(())
    }

    async fn mark(&self, path: &str) -> io::Result<Vec<u8>> {
        let path = path.to_owned();
        let get = move |client: &Self| {
            let inode = client.find_file(&path, OpenMode::Read)?;
            Ok(client.world.folder.tree.lock().nodes[inode].mark.clone())
        };
        self.call(false, get).await
    }

    async fn check_replace(&self, path: &str) -> io::Result<()> {
        let target = self.target(path);
        let check = move |client: &Self| {
            let name = client.name_of(&target)?;
            let tree = client.world.folder.tree.lock();
            tree.check_name_change(client.user(), &name)?;
            match tree.occupant(&name)? {
                Some(old) if tree.nodes[old].is_dir => Err(ErrorKind::IsADirectory.into()),
                _ => Ok(()),
            }
        };
        self.call(false, check).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.target(from);
        let to = self.target(to);
        let link = move |client: &Self| {
            let old = client.source(&from)?;
            let new = client.name_of(&to)?;
            client.change("link", &[(&old, &from.path), (&new, &to.path)], |tree| {
                tree.check_name_change(client.user(), &new)?;
                tree.link(&old, &new)
            })
        };
        self.call(true, link).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.target(from);
        let to = self.target(to);
        let looked_at = self.world.folder.users_files.just_looked_at(&self.world, &self.process);
        let rename = move |client: &Self| {
            let old = client.source(&from)?;
            let new = client.name_of(&to)?;
            let World { folder, .. } = &*client.world;
            let replaced = folder.users_files.at_stake(&client.world, &new, &to.path, &looked_at);
            client.change("rename", &[(&old, &from.path), (&new, &to.path)], |tree| {
                tree.at(&old).ok_or(ErrorKind::NotFound)?;
                tree.check_name_change(client.user(), &old)?;
                tree.check_name_change(client.user(), &new)?;
                tree.rename(&old, &new)
            })?;
            folder.users_files.note_displaced(&client.world, &new, &from.path);
            if let Some(loss) = replaced {
                client.world.violate(Promise::LookingOnly, loss);
            }
            Ok(())
        };
        self.call(true, rename).await
    }

    async fn may_exchange(&self) -> io::Result<bool> {
        Ok(*self.world.folder.has_exchange.lock())
    }

    async fn exchange(&self, a: &str, b: &str) -> io::Result<()> {
        let (a, b) = (self.target(a), self.target(b));
        let first_result = OnceLock::new();
        let exchange = move |client: &Self| {
            let (first, second) = (client.source(&a)?, client.source(&b)?);
            client.change("exchange", &[(&first, &a.path), (&second, &b.path)], |tree| {
                tree.check_name_change(client.user(), &first)?;
                tree.check_name_change(client.user(), &second)?;
                tree.exchange(&first, &second)
            })?;
            client.world.folder.users_files.note_displaced(&client.world, &first, &b.path);
            Ok(())
        };
        // No file system that has this call carries it out twice.
        let once = move |client: &Self| {
            let exchange = || exchange(client).map_err(|error: io::Error| error.kind());
            Ok((*first_result.get_or_init(exchange))?)
        };
        self.call(true, once).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.unlink(path, false).await
    }

    async fn make_dir(&self, dir: &str) -> io::Result<()> {
        let target = self.target(dir);
        let mut like = Node { is_dir: true, ..Node::default() };
        // As on a real machine, a guest gives Sheaf's own directories the mode of the folder.
        let is_guests = self.user() != User::default() && dir.starts_with(OWN_DIR);
        if is_guests && self.world.folder.tree.lock().nodes[ROOT].writers == Writers::Everyone {
            like.writers = Writers::Everyone;
        }
        self.make(dir, move |client: &Self| client.create(&target, &like)).await.map(drop)
    }

    async fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.unlink(dir, true).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        check_changeable(dir)?;
        let dir = dir.to_owned();
        let sync = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            if client.sync_fails() {
                return broken();
            }
            tracing::debug!("for {}: sync {dir:?}", client.process.name);
            make_names_durable(&OpenDir { world: &client.world, inode })?;
            client.world.follow_checkpoints(&Actor::Job);
            Ok(())
        };
        self.call(false, sync).await
    }

    /// The simulator's one user can always sync the store, and no job saves to its `SHEAF_FROM`.
    async fn sync_dir_to_read(&self, dir: &str) -> io::Result<bool> {
        if check_changeable(dir).is_ok() {
            self.sync_dir(dir).await?;
        }
        Ok(true)
    }

    /// There are no programs and no symbolic links, so every file is data.
    async fn is_data_file(&self, path: &str) -> io::Result<bool> {
        Ok(self.kind(path).await? != FileKind::Directory)
    }

    /// The folder is all that a simulated machine has, so no absolute path leads into it.
    async fn path_within(&self, _whole: &str) -> io::Result<Option<String>> {
        Ok(None)
    }

    /// Every simulated name is UTF-8.
    async fn rename_unreachable(&self, _dir: &str) -> io::Result<()> {
        Ok(())
    }

    async fn set_dir_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()> {
        check_changeable(dir)?;
        if self.has_bug(InjectedBug::UnmarkedDirs) {
            return Ok(());
        }
        let dir = dir.to_owned();
        let set = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            client.world.folder.tree.lock().nodes[inode].mark.clone_from(&mark);
            Ok(())
        };
        self.call(true, set).await
    }

    async fn dir_mark(&self, dir: &str) -> io::Result<Vec<u8>> {
        let dir = dir.to_owned();
        let get = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            Ok(client.world.folder.tree.lock().nodes[inode].mark.clone())
        };
        self.call(false, get).await
    }

    async fn set_spare_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()> {
        let dir = dir.to_owned();
        let set = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            client.world.folder.tree.lock().nodes[inode].spare_mark.clone_from(&mark);
            Ok(())
        };
        self.call(true, set).await
    }

    async fn spare_mark(&self, dir: &str) -> io::Result<Vec<u8>> {
        let dir = dir.to_owned();
        let get = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            Ok(client.world.folder.tree.lock().nodes[inode].spare_mark.clone())
        };
        self.call(false, get).await
    }

    async fn look_at_from(&self) -> FromSight {
        if self.has_bug(InjectedBug::UncomparedFrom) {
            return FromSight::Unknown;
        }
        let Some(root) = self.world.folder.tree.lock().find(FROM_DIR) else {
            return FromSight::NotSet;
        };
        if self.lacks_from() {
            // The bare mount point is a directory of the node's own.
            return FromSight::Empty((u64::MAX, 0));
        }
        let look = move |client: &Self| {
            let is_empty =
                client.world.folder.tree.lock().list(root).all(|(name, _)| name == OWN_DIR);
            let id = (root as u64, 0);
            Ok(if is_empty { FromSight::Empty(id) } else { FromSight::Filled(id) })
        };
        self.call(false, look).await.unwrap_or(FromSight::Unknown)
    }

    async fn sync_way_to(&self, path: &str) -> io::Result<()> {
        check_changeable(path)?;
        if self.has_bug(InjectedBug::UnsyncedWay) {
            return Ok(());
        }
        let mut dir = path;
        while !dir.is_empty() {
            dir = sheaf_fs::parent_dir(dir);
            if_present(self.sync_dir(dir).await)?;
        }
        let sync_above = |client: &Self| {
            client.world.folder.tree.lock().has_unsynced_root = false;
            Ok(())
        };
        self.call(false, sync_above).await
    }
}

/// A directory whose readers are noticed.
struct WatchedDir {
    world: Arc<World>,
    dir: Inode,
    /// How many reads there had been when the watch began.
    earlier: usize,
}

impl Readers for WatchedDir {
    fn have_read(self: Box<Self>, ending: &str) -> bool {
        let reads = self.world.folder.read_by_others.lock();
        reads[self.earlier..].iter().any(|(dir, name)| *dir == self.dir && name.ends_with(ending))
    }
}

struct Handle(Arc<Descriptor>);

/// An open file, which calls in flight keep open.
struct Descriptor {
    client: Client,
    inode: Inode,
    dirty: Arc<Dirty>,
    read_back: ReadBack,
}

/// What has been written through a descriptor and not synced. The server has some of that already.
pub type Dirty = Mutex<Vec<Edit>>;

impl Descriptor {
    fn edit(&self, edit: Edit) {
        let is_limited = *self.client.world.folder.room.lock() != Room::Plenty;
        if is_limited || self.client.world.rng.one_in(2) {
            self.client.edit(self.inode, &edit, false);
        }
        self.dirty.lock().push(edit);
    }

    /// As on Linux, a second sync succeeds although the first has lost the data.
    fn sync(&self) -> io::Result<()> {
        self.client.write_back(self.inode, Some(&self.dirty))?;
        let dirty = std::mem::take(&mut *self.dirty.lock());
        dirty.iter().for_each(|edit| self.client.edit(self.inode, edit, true));
        Ok(())
    }

    /// Reads what the server has committed, which is all that an eviction leaves.
    fn read_synced(&self, places: &Extents, buffer: &mut [u8]) -> io::Result<()> {
        self.client.world.folder.tree.lock().nodes[self.inode].synced.read_places(places, buffer)
    }
}

impl Drop for Descriptor {
    /// The client writes back in its own time, whatever has become of the file's names.
    fn drop(&mut self) {
        let (client, inode) = (self.client.clone(), self.inode);
        let dirty = std::mem::take(&mut *self.dirty.lock());
        if dirty.is_empty() {
            return;
        }
        let write_back = async move {
            let write = move |client: &Client| {
                dirty.iter().for_each(|edit| client.edit(inode, edit, false));
                Ok(())
            };
            client.deliver(client.world.rng.one_in(2), &write).await.ok();
        };
        self.client.world.executor.spawn(self.client.world.server(), write_back.boxed());
    }
}

#[async_trait]
impl OpenFile for Handle {
    fn is_in_memory(&self) -> bool {
        // Only a local file system has that call.
        *self.0.client.world.folder.has_exchange.lock()
    }

    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()> {
        self.0.client.reach(self.0.inode).await;
        let file = self.0.clone();
        // The bytes are looked at only when the call is carried out, as a blocked thread would.
        let write = move |client: &Client| {
            if client.has(ClientFault::FailingData) {
                return broken();
            }
            let mut rest = Bytes::copy_from_slice(&bytes);
            let mut end = places.hull().start;
            for place in places.iter() {
                // A real folder fills such a gap, which would spoil any bytes that belonged there.
                let gap = ByteRange::new(end, place.start);
                if !gap.is_empty() && !has_whole_block(gap) {
                    file.edit(Edit::Write(gap.start, vec![0; gap.len() as usize].into()));
                }
                end = place.end;
                client.find_room(file.inode, place.len() as usize)?;
                file.edit(Edit::Write(place.start, rest.split_to(place.len() as usize)));
            }
            file.read_back.note(&places, &bytes);
            Ok(())
        };
        self.0.client.call(true, write).await
    }

    async fn read(&self, places: Extents, buffer: Buffer) -> io::Result<Buffer> {
        self.0.client.reach(self.0.inode).await;
        let (inode, buffer) = (self.0.inode, Mutex::new(Some(buffer)));
        let read = move |client: &Client| {
            if client.has(ClientFault::FailingData) {
                return broken();
            }
            let tree = client.world.folder.tree.lock();
            let contents = tree.nodes[inode].as_read();
            let mut buffer = buffer.lock().take().expect("a read is done once");
            contents.read_places(&places, &mut buffer)?;
            Ok(buffer)
        };
        self.0.client.call(false, read).await
    }

    async fn skip_holes(&self, from: u64) -> io::Result<u64> {
        let inode = self.0.inode;
        let skip = move |client: &Client| {
            let contents = &client.world.folder.tree.lock().nodes[inode].contents;
            let later = contents.written().filter(|range| range.end > from);
            Ok(later.map(|range| range.start.max(from)).min().unwrap_or(u64::MAX))
        };
        self.0.client.call(false, skip).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        let file = self.0.clone();
        let set = move |client: &Client| {
            client.edit(file.inode, &Edit::SetLength(length), false);
            file.dirty.lock().push(Edit::SetLength(length));
            file.read_back.note_length(length);
            Ok(())
        };
        self.0.client.call(true, set).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.0.client.reach(self.0.inode).await;
        let file = self.0.clone();
        let sync = move |_: &Client| {
            file.read_back.sync(|| file.sync(), |places, buffer| file.read_synced(places, buffer))
        };
        self.0.client.call(false, sync).await
    }

    async fn close(&self) -> io::Result<()> {
        let file = self.0.clone();
        let close = move |client: &Client| client.write_back(file.inode, Some(&file.dirty));
        self.0.client.call(false, close).await
    }
}
