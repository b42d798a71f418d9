//! How a real folder keeps other users out.

use std::io::{self};
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use rustix::fs::OFlags;

use super::{OsFolder, fill_new, wait_for};
use crate::data::layout::create_image;
use crate::names::beneath::Dir;
use crate::rights::heir::{Heir, compare_rights};
use crate::rights::{images, privacy, private_file};
use crate::{MissedRights, OpenFile, OpenMode, Rights, TakenRights, parent_dir};

impl OsFolder {
    /// The [`LateRights`](crate::LateRights) of an `heir`, which has the name that is `shown`.
    async fn pass_on_late(self, heir: Heir, shown: PathBuf) -> io::Result<Option<MissedRights>> {
        let unless_done = move || heir.catch_up().map(|is_done| (!is_done).then_some(heir));
        let Some(heir) = wait_for(&self.host, &shown, unless_done).await? else { return Ok(None) };
        let pass_to_copy = move |root: &Dir, path: &str| heir.pass_to_copy(root, path);
        Ok(Some(Box::new(|path| Box::pin(async move { self.change(&path, pass_to_copy).await }))))
    }
}

#[async_trait]
impl Rights for OsFolder {
    async fn create_like(&self, path: &str, model: &str) -> io::Result<Arc<dyn OpenFile>> {
        let model = model.to_owned();
        let cache = self.cache.clone();
        let create = move |root: &Dir, path: &str| {
            let create = |mode| create_image(&cache, root, path, parent_dir(&model), mode);
            privacy::create_shared_like(root, path, &model, create)
        };
        self.change(path, create).await?;
        // No other writer knows of the file yet, so there is no turn to take.
        self.open_shared(path, OpenMode::Write, None).await
    }

    async fn private_rights(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.look(path, privacy::private_rights).await
    }

    async fn close_dir(&self, dir: &str) -> io::Result<()> {
        self.change(dir, privacy::close_dir).await
    }

    async fn make_read_only(&self, path: &str) -> io::Result<()> {
        let protect = |root: &Dir, path: &str| {
            images::make_read_only(&root.open_file(path, OFlags::RDONLY)?.0)
        };
        self.change(path, protect).await
    }

    async fn close_image(&self, path: &str, saver: Option<u32>) -> io::Result<bool> {
        self.change(path, move |root: &Dir, path: &str| images::close(root, path, saver)).await
    }

    async fn restrict_like(&self, path: &str, model: &str) -> io::Result<()> {
        let model = model.to_owned();
        let restrict = move |root: &Dir, path: &str| privacy::restrict_like(root, path, &model);
        self.change(path, restrict).await
    }

    async fn take_rights(&self, path: &str, model: &str) -> io::Result<TakenRights> {
        let shown = self.full_path(model);
        let model = model.to_owned();
        let cache = self.cache.clone();
        let compare = {
            let model = model.clone();
            move |root: &Dir, path: &str| compare_rights(root, path, &model)
        };
        let spare = format!("{path}-replaces-{:016x}", self.host.random());
        let inherit = move |root: &Dir, path: &str| {
            let may_hold = cache.replaces_open_files(root)?;
            match Heir::inherit(root, path, &model)? {
                Some(heir) if !may_hold => heir.hold_as(root, &model, &spare),
                heir => Ok(heir),
            }
        };
        let heir = match self.change(path, inherit).await {
            // A colleague has made the file, or all files have one mode. No other try would go better.
            Err(error) if privacy::is_refusal(&error) => None,
            heir => heir?,
        };
        if !heir.as_ref().is_some_and(Heir::has_all)
            && let refused @ TakenRights::Refused { .. } = self.look(path, compare).await?
        {
            return Ok(refused);
        }
        let Some(heir) = heir else { return Ok(TakenRights::Given(None)) };
        Ok(TakenRights::Given(Some(Box::pin(self.clone().pass_on_late(heir, shown)))))
    }

    async fn write_closed(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, privacy::create_closed(root, path)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_like(&self, path: &str, model: &str, contents: Vec<u8>) -> io::Result<()> {
        let model = model.to_owned();
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, privacy::create_like(root, path, &model)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let write = move |root: &Dir, path: &str| private_file::write(root, path, &contents);
        self.change(path, write).await
    }

    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, private_file::read).await
    }
}
