//! How a real folder looks up names, and changes them.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use async_trait::async_trait;
use rustix::fs::{AtFlags, FileType, StatxFlags};
use sheaf_core::folder::parse_object;
use sheaf_core::folder::{FromSight, Stamp};
use sheaf_core::{SheafError, timeouts};

use super::{OsFolder, check_changeable, exchange, hard_link, rename, unlink, wait_for};
use crate::names::beneath::{Dir, check_regular, file_type, identity};
use crate::names::dir_sync::{sync_dir_to_read, sync_dir_with};
use crate::names::flush::flushing;
use crate::names::handles::dir_handle;
use crate::names::no_journal::sync_removal;
use crate::names::users_paths::{identity_behind, is_data_file, path_within};
use crate::names::{dates, marks, replace, way};
use crate::rights::guest;
use crate::site::check_meanings;
use crate::{FileKind, Names, parent_dir};

#[async_trait]
impl Names for OsFolder {
    fn show(&self, path: &str) -> String {
        self.full_path(path).display().to_string()
    }

    async fn kind(&self, path: &str) -> io::Result<FileKind> {
        let kind = |root: &Dir, path: &str| {
            let found = root.stat(path, StatxFlags::SIZE)?;
            match file_type(&found) {
                FileType::Directory => Ok(FileKind::Directory),
                other => check_regular(other).map(|()| FileKind::File(found.stx_size)),
            }
        };
        self.look(path, kind).await
    }

    async fn find_name(&self, path: &str) -> io::Result<()> {
        self.look(path, |root: &Dir, path: &str| root.stat(path, StatxFlags::empty()).map(drop))
            .await
    }

    async fn is_data_file(&self, path: &str) -> io::Result<bool> {
        self.look(path, is_data_file).await
    }

    async fn path_within(&self, whole: &str) -> io::Result<Option<String>> {
        let root = self.root.clone();
        let path = PathBuf::from(whole);
        wait_for(&self.host, whole.as_ref(), move || path_within(&root, &path)).await
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let entries = self.look(dir, Dir::list).await?;
        Ok(entries.into_iter().map(|entry| entry.name).collect())
    }

    async fn list_dirs(&self, dir: &str) -> io::Result<Vec<String>> {
        self.look(dir, Dir::list_dirs).await
    }

    async fn list_links(&self, dir: &str) -> io::Result<Vec<String>> {
        self.look(dir, Dir::list_links).await
    }

    async fn rename_unreachable(&self, dir: &str) -> io::Result<()> {
        self.change(dir, Dir::rename_unreachable).await
    }

    async fn refresh(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let refresh = move |root: &Dir, dir: &str| cache.refresh(root, dir);
        match self.look(dir, refresh).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    async fn is_same_file(&self, a: &str, b: &str) -> io::Result<bool> {
        let identify = |root: &Dir, path: &str| Ok(identity(&root.stat(path, StatxFlags::INO)?));
        Ok(self.look(a, identify).await? == self.look(b, identify).await?)
    }

    async fn lead_to_one_file(&self, a: &str, b: &str) -> io::Result<bool> {
        let first = self.look(a, identity_behind).await?;
        Ok(first.is_some() && first == self.look(b, identity_behind).await?)
    }

    async fn stamp(&self, path: &str) -> io::Result<Stamp> {
        self.look(path, marks::stamp).await
    }

    async fn dir_handle(&self, dir: &str) -> io::Result<Option<Vec<u8>>> {
        let cache = self.cache.clone();
        self.look(dir, move |root: &Dir, dir: &str| dir_handle(&cache, root, dir)).await
    }

    async fn set_mark(&self, path: &str, mark: Vec<u8>) -> io::Result<()> {
        self.change(path, move |root: &Dir, path: &str| marks::set(root, path, &mark)).await
    }

    async fn date_after(&self, path: &str, earlier: Vec<i128>) -> io::Result<()> {
        let date = move |root: &Dir, path: &str| dates::date_after(root, path, &earlier);
        if self.change(path, date).await? {
            self.host.sleep(timeouts::FOLDER_TIME_GRAIN).await;
        }
        Ok(())
    }

    async fn mark(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, marks::get).await
    }

    async fn set_dir_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()> {
        self.change(dir, move |root: &Dir, dir: &str| {
            marks::set_on_dir(root, dir, marks::ATTRIBUTE, &mark)
        })
        .await
    }

    async fn dir_mark(&self, dir: &str) -> io::Result<Vec<u8>> {
        self.look(dir, |root: &Dir, dir: &str| marks::get_from(&root.open_dir(dir)?)).await
    }

    async fn set_spare_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()> {
        let set = move |root: &Dir, dir: &str| marks::set_on_dir(root, dir, marks::SPARE, &mark);
        self.change(dir, set).await
    }

    async fn spare_mark(&self, dir: &str) -> io::Result<Vec<u8>> {
        let get = |root: &Dir, dir: &str| marks::get_named(&root.open_dir(dir)?, marks::SPARE);
        self.look(dir, get).await
    }

    async fn check_replace(&self, path: &str) -> io::Result<()> {
        self.change(path, replace::check).await
    }

    async fn check_meaning(&self) -> Result<(), SheafError> {
        let (root, from) = (self.root.clone(), self.from.clone());
        let check = move || check_meanings(&root, from.as_ref().map(|from| from.path.as_path()));
        wait_for(&self.host, &self.root, check).await
    }

    async fn check_from_may_lack(&self, file: &str) -> io::Result<()> {
        let Some(from) = self.from.clone() else { return Ok(()) };
        let (path, file) = (from.path.clone(), file.to_owned());
        let store = self.root.clone();
        wait_for(&self.host, &path, move || from.check_may_lack(&file, &store)).await
    }

    async fn look_at_from(&self) -> FromSight {
        let Some(from) = self.from.clone() else { return FromSight::NotSet };
        let path = from.path.clone();
        wait_for(&self.host, &path, move || from.sight()).await
    }

    async fn sync_way_to(&self, path: &str) -> io::Result<()> {
        let root = self.root.clone();
        let cache = self.cache.clone();
        self.change(path, move |dir: &Dir, path: &str| way::sync(&cache, dir, &root, path)).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        check_changeable(to)?;
        let to = to.to_owned();
        let link = move |root: &Dir, from: &str| flushing(root, &to, || hard_link(root, from, &to));
        self.change(from, link).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        check_changeable(to)?;
        let to = to.to_owned();
        let cache = self.cache.clone();
        let rename = move |root: &Dir, from: &str| {
            cache.replacing(root, &to, || rename(root, from, &to))?;
            // Within one directory, the inode keeps a name there until that is removed.
            if parent_dir(from) != parent_dir(&to) {
                sync_removal(&cache, root, from);
            }
            Ok(())
        };
        self.change(from, rename).await
    }

    async fn settle_identity(&self, path: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        self.change(path, move |root: &Dir, path: &str| cache.copy_up(root, path)).await
    }

    async fn may_exchange(&self) -> io::Result<bool> {
        let cache = self.cache.clone();
        self.look("", move |root: &Dir, _: &str| cache.is_local(root)).await
    }

    async fn exchange(&self, a: &str, b: &str) -> io::Result<()> {
        check_changeable(b)?;
        let b = b.to_owned();
        self.change(a, move |root: &Dir, a: &str| exchange(root, a, &b)).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let host = self.host.clone();
        let remove = move |root: &Dir, path: &str| {
            let remove = || unlink(root, path, AtFlags::empty());
            // Dropping a checkpoint's pages takes one core longer than all of a node's took to write them.
            let is_object = path.rsplit('/').next().and_then(parse_object).is_some();
            let removed = if is_object { host.on_borrowed_core(&remove) } else { remove() };
            removed.inspect(|()| sync_removal(&cache, root, path))
        };
        self.change(path, remove).await
    }

    async fn make_dir(&self, dir: &str) -> io::Result<()> {
        let make = |root: &Dir, dir: &str| flushing(root, dir, || guest::make_dir(root, dir));
        self.change(dir, make).await
    }

    async fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let remove = move |root: &Dir, dir: &str| {
            let removed = unlink(root, dir, AtFlags::REMOVEDIR);
            if removed.as_ref().is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {
                // What is left may be a name that this client has lost.
                cache.find_lost_names(root, dir);
            }
            removed.inspect(|()| sync_removal(&cache, root, dir))
        };
        self.change(dir, remove).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let sync = move |root: &Dir, dir: &str| sync_dir_with(&cache, &root.open_dir(dir)?);
        self.change(dir, sync).await
    }

    async fn sync_dir_to_read(&self, dir: &str) -> io::Result<bool> {
        let cache = self.cache.clone();
        let is_read_only = check_changeable(dir).is_err();
        let sync = move |root: &Dir, dir: &str| {
            sync_dir_to_read(&cache, &root.open_dir(dir)?, is_read_only)
        };
        self.look(dir, sync).await
    }
}
