//! How a real folder reads and writes files.

use std::io::{self, Write};
use std::sync::Arc;

use async_trait::async_trait;
use nix::sys::statfs::{BTRFS_SUPER_MAGIC, XFS_SUPER_MAGIC};
use rustix::fs::{self, Advice, OFlags};
use sheaf_core::ByteRange;
use sheaf_net::os::descriptor_limit;

use super::{OsFolder, check_changeable, fill_new, read_whole};
use crate::data::file_io::FileIo;
use crate::data::layout::stripe_of;
use crate::data::readers::OsReaders;
use crate::names::beneath::{Dir, FILE_MODE};
use crate::{Data, OpenFile, OpenMode, Readers};

#[async_trait]
impl Data for OsFolder {
    fn most_open_files(&self) -> usize {
        // A file has a second descriptor for direct access.
        descriptor_limit().min(u32::MAX.into()) as usize / 2
    }

    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        if mode != OpenMode::Read {
            check_changeable(path)?;
        }
        if matches!(mode, OpenMode::Read | OpenMode::Create) {
            return self.open_file(path, mode, None).await;
        }
        let turn = if mode == OpenMode::Write { self.turn_to_write(path).await? } else { None };
        self.open_shared(path, mode, turn).await
    }

    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, root.create(path, OFlags::empty(), FILE_MODE)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_unsynced(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let write = move |root: &Dir, path: &str| {
            let mut file = root.create(path, OFlags::empty(), FILE_MODE)?;
            file.write_all(&contents)?;
            // NFS sends the bytes only now, and this is where it says that the quota is used up.
            Ok(nix::unistd::close(file)?)
        };
        self.change(path, write).await
    }

    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, read_whole).await
    }

    async fn drop_cached(&self, path: &str) -> io::Result<()> {
        let drop_cached = |root: &Dir, path: &str| {
            let (file, _) = root.open_file(path, OFlags::RDONLY)?;
            // No sync comes first: it would take the error of a lost write from the sync that needs it.
            // A system that takes no advice can still be read.
            fs::fadvise(&file, 0, None, Advice::DontNeed).ok();
            Ok(())
        };
        self.look(path, drop_cached).await
    }

    async fn stripe(&self, path: &str) -> io::Result<u64> {
        let cache = self.cache.clone();
        self.look(path, move |root: &Dir, path: &str| stripe_of(&cache, root, path)).await
    }

    async fn free_bytes(&self) -> Option<u64> {
        let found = self.look("", |root: &Dir, _: &str| Ok(fs::fstatvfs(root)?)).await.ok()?;
        // Some file systems report no blocks at all.
        (found.f_blocks > 0).then(|| found.f_bavail.saturating_mul(found.f_frsize))
    }

    async fn may_clone(&self, dir: &str) -> bool {
        let cache = self.cache.clone();
        let type_of = move |root: &Dir, dir: &str| cache.type_of(&root.open_dir(dir)?);
        // Not the file systems of networks, where a further descriptor may take another's error.
        matches!(self.look(dir, type_of).await, Ok(XFS_SUPER_MAGIC | BTRFS_SUPER_MAGIC))
    }

    async fn clone_range(&self, from: &str, to: &str, range: ByteRange) -> io::Result<()> {
        let (cache, from) = (self.cache.clone(), from.to_owned());
        let clone = move |root: &Dir, to: &str| {
            let (source, _) = root.open_file(&from, OFlags::RDONLY)?;
            FileIo::open(&cache, root, to, OpenMode::Write)?.clone_range(&source, range)
        };
        self.change(to, clone).await
    }

    async fn watch_readers(&self, dir: &str) -> Option<Box<dyn Readers>> {
        let host = self.host.clone();
        let watch = move |root: &Dir, dir: &str| OsReaders::watch(host, root, dir);
        Some(Box::new(self.look(dir, watch).await.ok()?))
    }
}
