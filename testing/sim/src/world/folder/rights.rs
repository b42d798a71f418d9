//! The calls that keep other users out. A file or a directory is open to all, or to its owner alone.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use async_trait::async_trait;
use sheaf_fs::{Data, OpenFile, OpenMode, Rights, TakenRights, if_present};
use sheaf_net::InjectedBug;

use super::{Client, Inode, Node};

impl Client {
    fn is_private(&self, inode: Inode) -> bool {
        self.world.folder.tree.lock().nodes[inode].is_private
    }

    fn set_private(&self, inode: Inode, is_private: bool) {
        self.world.folder.tree.lock().nodes[inode].is_private = is_private;
    }

    /// A node that is private if any of the `models` is. With `bug`, nobody looks at them.
    async fn node_like(&self, models: Vec<String>, bug: InjectedBug) -> io::Result<Node> {
        let look = move |client: &Self| {
            let mut found = models.iter().filter_map(|model| client.look_up(model).ok());
            Ok(found.any(|model| client.is_private(model)))
        };
        let is_private = !self.has_bug(bug) && self.call(false, look).await?;
        Ok(Node { is_private, ..Node::default() })
    }

    async fn restrict(&self, path: &str, like: Node) -> io::Result<()> {
        if !like.is_private {
            return Ok(());
        }
        let path = path.to_owned();
        let close =
            move |client: &Self| client.look_up(&path).map(|it| client.set_private(it, true));
        self.call(true, close).await
    }
}

#[async_trait]
impl Rights for Client {
    async fn create_like(&self, path: &str, model: &str) -> io::Result<Arc<dyn OpenFile>> {
        let like = self.node_like(vec![model.to_owned()], InjectedBug::OpenImage).await?;
        self.open_like(path, OpenMode::CreateShared, like).await
    }

    async fn private_rights(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let like = self.node_like(vec![path.to_owned()], InjectedBug::UnnoticedChmod).await?;
        Ok(like.is_private.then(Vec::new))
    }

    async fn close_dir(&self, dir: &str) -> io::Result<()> {
        let is_private = !self.has_bug(InjectedBug::OpenDraft);
        self.restrict(dir, Node { is_private, ..Node::default() }).await
    }

    async fn write_closed(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let is_private = !self.has_bug(InjectedBug::OpenRecords);
        self.create_with(path, Node { is_private, ..Node::default() }, contents, true).await
    }

    /// Here anybody who may read a file may edit it, as root may.
    async fn make_read_only(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    /// Here nothing tells a closed image from a private file, so its heir would be private too.
    async fn close_image(&self, _: &str, _: Option<u32>) -> io::Result<bool> {
        Ok(true)
    }

    async fn restrict_like(&self, path: &str, model: &str) -> io::Result<()> {
        let like = self.node_like(vec![model.to_owned()], InjectedBug::OpenImage).await?;
        self.restrict(path, like).await
    }

    async fn take_rights(&self, path: &str, model: &str) -> io::Result<TakenRights> {
        if self.has_bug(InjectedBug::RightsNotTaken) {
            return Ok(TakenRights::Given(None));
        }
        let path = path.to_owned();
        let model = model.to_owned();
        let inherit = move |client: &Self| {
            let Some(old) = if_present(client.look_up(&model))? else { return Ok(None) };
            let new = client.find_file(&path, OpenMode::Read)?;
            let taken = client.is_private(old);
            client.set_private(new, taken);
            Ok(Some((old, new, taken)))
        };
        let Some((old, new, taken)) = self.call(true, inherit).await? else {
            return Ok(TakenRights::Given(None));
        };
        let catch_up = move |client: &Self| {
            // If both have been changed, the change to the new one is the later.
            if client.is_private(new) == taken {
                client.set_private(new, client.is_private(old));
            }
            Ok(())
        };
        // The simulator has one user, so no change is missed.
        let client = self.clone();
        Ok(TakenRights::Given(Some(Box::pin(async move {
            client.call(true, catch_up).await.map(|()| None)
        }))))
    }

    async fn write_like(&self, path: &str, model: &str, contents: Vec<u8>) -> io::Result<()> {
        let like = self.node_like(vec![model.to_owned()], InjectedBug::OpenList).await?;
        self.create_with(path, like, contents, true).await
    }

    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.create_with(path, Node { is_private: true, ..Node::default() }, contents, true).await
    }

    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>> {
        // Only its owner can read a private file, so nobody else has made one that passes both steps.
        let contents = self.read_whole(path).await?;
        let is_private = self.is_private(self.look_up(path)?);
        if is_private { Ok(contents) } else { Err(ErrorKind::PermissionDenied.into()) }
    }
}
