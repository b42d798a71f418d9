//! One process's calls on the shared folder, and all that can happen to them on the way.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::folder::CATALOG_DIR;
use sheaf_net::{Buffer, FileKind, FileSystem, OpenFile, OpenMode};

use super::cache::Cache;
use super::tree::{Edit, Inode, Tree};
use super::{ClientFault, Room};
use crate::world::{Condition, Process, Site, Trigger, World};

/// The latest that a call reaches the server, unless its client hangs.
pub const LONGEST_DELAY: Duration = Duration::from_secs(40);

#[derive(Clone)]
pub struct Client {
    world: Arc<World>,
    process: Arc<Process>,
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
}

/// What the server does for a call. It may be done twice.
trait Work<T>: Fn(&Client) -> io::Result<T> + Send + Sync + 'static {}
impl<T, F: Fn(&Client) -> io::Result<T> + Send + Sync + 'static> Work<T> for F {}

fn broken<T>() -> io::Result<T> {
    Err(io::Error::other("the simulated file system has failed"))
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

    fn draw_delivery(&self, is_change: bool) -> Delivery {
        use Delivery::*;
        let rng = &self.world.rng;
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

    async fn call<T: Send + 'static>(&self, is_change: bool, work: impl Work<T>) -> io::Result<T> {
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

    fn look_up(&self, path: &str) -> io::Result<Inode> {
        self.with_cache(|cache, tree| cache.look_up(&self.world, tree, path))
    }

    /// Has the server make a change to `paths`, which no cache can decide.
    fn change<T>(
        &self,
        verb: &str,
        paths: &[&str],
        change: impl FnOnce(&mut Tree) -> io::Result<T>,
    ) -> io::Result<T> {
        let world = &self.world;
        let result = self.with_cache(|cache, tree| {
            let result = change(tree);
            if result.is_ok() || !world.folder.caching().ignores_refusals {
                paths.iter().for_each(|path| cache.note_change(world, path));
            }
            result
        });
        let shown = result.as_ref().map(drop).map_err(io::Error::kind);
        tracing::debug!("for {}: {verb} {paths:?}: {shown:?}", self.process.name);
        paths.iter().for_each(|path| world.folder.flat_files.check_name(world, path));
        result
    }

    fn find_room(&self, inode: Inode, bytes: usize) -> io::Result<()> {
        let tree = self.world.folder.tree.lock();
        let fits = match *self.world.folder.room.lock() {
            Room::Plenty => true,
            Room::Limited(limit) => tree.used() + bytes as u64 <= limit,
            Room::OnlyForCatalog => tree.nodes[inode].origin.starts_with(CATALOG_DIR),
        };
        if fits { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn sync_fails(&self) -> bool {
        self.has(ClientFault::FailingSyncs) && !self.world.rng.one_in(4)
    }

    fn edit(&self, inode: Inode, edit: &Edit, is_synced: bool) {
        {
            let node = &mut self.world.folder.tree.lock().nodes[inode];
            node.contents.apply(edit);
            if is_synced {
                node.synced.apply(edit);
            }
        }
        self.world.folder.flat_files.check_edit(&self.world, inode);
    }
}

#[async_trait]
impl FileSystem for Client {
    fn show(&self, path: &str) -> String {
        format!("DIR/{path}")
    }

    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        let (path, is_new) = (path.to_owned(), !matches!(mode, OpenMode::Read | OpenMode::Write));
        let open = move |client: &Self| match is_new {
            true => client.change("create", &[&path], |tree| tree.create(&path, false)),
            false => client.look_up(&path),
        };
        let inode = self.call(is_new, open).await?;
        Ok(Arc::new(Handle(Arc::new(Descriptor {
            client: self.clone(),
            inode,
            dirty: <_>::default(),
        }))))
    }

    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let (path, contents) = (path.to_owned(), Bytes::from(contents));
        let write = move |client: &Self| {
            let inode = client.change("create", &[&path], |tree| tree.create(&path, false))?;
            client.find_room(inode, contents.len())?;
            let is_synced = !client.sync_fails();
            client.edit(inode, &Edit::Write(0, contents.clone()), is_synced);
            if is_synced { Ok(()) } else { broken() }
        };
        self.call(true, write).await
    }

    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>> {
        let path = path.to_owned();
        let read = move |client: &Self| {
            let inode = client.look_up(&path)?;
            let contents = &client.world.folder.tree.lock().nodes[inode].contents;
            contents.read(ByteRange::new(0, contents.length))
        };
        self.call(false, read).await
    }

    async fn kind(&self, path: &str) -> io::Result<FileKind> {
        let path = path.to_owned();
        let find = move |client: &Self| {
            let inode = client.look_up(&path)?;
            let node = &client.world.folder.tree.lock().nodes[inode];
            Ok(if node.is_dir { FileKind::Directory } else { FileKind::File(node.contents.length) })
        };
        self.call(false, find).await
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let dir = dir.to_owned();
        let list = move |it: &Self| it.with_cache(|cache, tree| cache.list(&it.world, tree, &dir));
        self.call(false, list).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        let link = move |client: &Self| {
            client.change("link", &[&from, &to], |tree| tree.link(&from, &to))?;
            client.world.check_link(&to);
            Ok(())
        };
        self.call(true, link).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        let rename = move |it: &Self| it.change("rename", &[&from, &to], |t| t.rename(&from, &to));
        self.call(true, rename).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let path = path.to_owned();
        let remove = move |it: &Self| it.change("remove", &[&path], |t| t.remove(&path, false));
        self.call(true, remove).await
    }

    async fn make_dir(&self, dir: &str) -> io::Result<()> {
        let dir = dir.to_owned();
        let make = move |it: &Self| it.change("make", &[&dir], |tree| tree.create(&dir, true));
        self.call(true, make).await.map(drop)
    }

    async fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let dir = dir.to_owned();
        let remove = move |it: &Self| it.change("remove", &[&dir], |tree| tree.remove(&dir, true));
        self.call(true, remove).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let dir = dir.to_owned();
        let sync = move |client: &Self| {
            let inode = client.look_up(&dir)?;
            if client.sync_fails() {
                return broken();
            }
            tracing::debug!("for {}: sync {dir:?}", client.process.name);
            client.world.folder.tree.lock().sync_dir(inode);
            client.world.follow_log();
            Ok(())
        };
        self.call(false, sync).await
    }
}

struct Handle(Arc<Descriptor>);

/// An open file, which calls in flight keep open.
struct Descriptor {
    client: Client,
    inode: Inode,
    /// What has been written through it and not synced. The server has some of that already.
    dirty: Mutex<Vec<Edit>>,
}

impl Descriptor {
    fn edit(&self, edit: Edit) {
        let is_limited = *self.client.world.folder.room.lock() != Room::Plenty;
        if is_limited || self.client.world.rng.one_in(2) {
            self.client.edit(self.inode, &edit, false);
        }
        self.dirty.lock().push(edit);
    }
}

impl Drop for Descriptor {
    /// The client writes back in its own time, whatever has become of the file's names.
    fn drop(&mut self) {
        let (client, inode) = (self.client.clone(), self.inode);
        let dirty = std::mem::take(self.dirty.get_mut());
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
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()> {
        let file = self.0.clone();
        // The bytes are looked at only when the call is carried out, as a blocked thread would.
        let write = move |client: &Client| {
            if client.has(ClientFault::FailingData) {
                return broken();
            }
            let mut rest = Bytes::copy_from_slice(&bytes);
            for place in places.iter() {
                client.find_room(file.inode, place.len() as usize)?;
                file.edit(Edit::Write(place.start, rest.split_to(place.len() as usize)));
            }
            Ok(())
        };
        self.0.client.call(true, write).await
    }

    async fn read(&self, places: Extents, buffer: Buffer) -> io::Result<Buffer> {
        let (inode, buffer) = (self.0.inode, Mutex::new(Some(buffer)));
        let read = move |client: &Client| {
            if client.has(ClientFault::FailingData) {
                return broken();
            }
            let contents = &client.world.folder.tree.lock().nodes[inode].contents;
            let found = places.iter().map(|place| contents.read(place));
            let found = found.collect::<io::Result<Vec<_>>>()?.concat();
            let mut buffer = buffer.lock().take().expect("a read is done once");
            buffer.copy_from_slice(&found);
            Ok(buffer)
        };
        self.0.client.call(false, read).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        let file = self.0.clone();
        let set = move |client: &Client| {
            client.edit(file.inode, &Edit::SetLength(length), false);
            file.dirty.lock().push(Edit::SetLength(length));
            Ok(())
        };
        self.0.client.call(true, set).await
    }

    async fn sync(&self) -> io::Result<()> {
        let file = self.0.clone();
        // As on Linux, a second sync succeeds although the first has lost the data.
        let sync = move |client: &Client| {
            let dirty = std::mem::take(&mut *file.dirty.lock());
            if client.sync_fails() {
                return broken();
            }
            dirty.iter().for_each(|edit| client.edit(file.inode, edit, true));
            Ok(())
        };
        self.0.client.call(false, sync).await
    }
}
