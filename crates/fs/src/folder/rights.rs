//! How a real folder keeps other users out.

use std::io::{self};
use std::sync::Arc;

use async_trait::async_trait;

use super::{OsFolder, fill_new, wait_for};
use crate::data::layout::create_image;
use crate::names::beneath::Dir;
use crate::rights::heir::{Heir, compare_rights};
use crate::rights::{privacy, private_file};
use crate::{OpenFile, OpenMode, Rights, TakenRights, parent_dir};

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

    async fn close_like(&self, dir: &str, goal: &str) -> io::Result<()> {
        let goal = goal.to_owned();
        self.change(dir, move |root: &Dir, dir: &str| privacy::close_like(root, dir, &goal)).await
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
        let host = self.host.clone();
        let catch_up = async move { wait_for(&host, &shown, move || heir.catch_up()).await };
        Ok(TakenRights::Given(Some(Box::pin(catch_up))))
    }

    async fn write_closed_like(&self, path: &str, goal: &str, contents: Vec<u8>) -> io::Result<()> {
        let goal = goal.to_owned();
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, privacy::create_closed_like(root, path, &goal)?, &contents)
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
