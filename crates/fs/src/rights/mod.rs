//! Who may read and write what Sheaf makes.

pub mod access_list;
pub mod guest;
pub mod heir;
pub mod images;
pub mod privacy;
pub mod private_dir;
pub mod private_file;
pub mod unmapped;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::BoxFuture;

use crate::OpenFile;

/// The second half of [`Rights::take_rights`].
pub type LateRights = BoxFuture<'static, io::Result<Option<MissedRights>>>;

/// A change of rights that a colleague's file could not be given. This gives it to the file at a path.
pub type MissedRights = Box<dyn FnOnce(String) -> BoxFuture<'static, io::Result<()>> + Send>;

/// What has come of [`Rights::take_rights`].
pub enum TakenRights {
    /// The file has them, as far as this user could give them to a file of his own.
    Given(Option<LateRights>),
    /// It is a colleague's file, and keeps other rights.
    Refused {
        /// Whether it lets anybody do what the old file does not.
        is_wider: bool,
    },
}

/// The part of a [`FileSystem`](crate::FileSystem) that keeps other users out.
#[async_trait]
pub trait Rights: Send + Sync {
    /// Creates a file for many writers. It is to replace `model`, and so must be as private.
    async fn create_like(&self, path: &str, _model: &str) -> io::Result<Arc<dyn OpenFile>>;
    /// The rights of the file at `path`, as bytes to compare. `None` if everybody may read it, or there is none.
    async fn private_rights(&self, _path: &str) -> io::Result<Option<Vec<u8>>>;
    /// Closes the directory `dir` to all but its owner, if the file system can.
    async fn close_dir(&self, _dir: &str) -> io::Result<()>;
    /// Takes the right to write the file at `path` from everybody, if this user can.
    async fn make_read_only(&self, _path: &str) -> io::Result<()>;
    /// Leaves the image at `path` to be read by its owner alone, and by its `saver` if that is another
    /// user. Its stamp is then sticky. Gives false if it is a colleague's, and stays open.
    async fn close_image(&self, _path: &str, _saver: Option<u32>) -> io::Result<bool>;
    /// As [`write_new`](crate::Data::write_new), for a file that is closed to other users, if the file system can.
    async fn write_closed(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// Makes the file at `path` as private as the file `model`, whose bytes it is to hold.
    async fn restrict_like(&self, _path: &str, _model: &str) -> io::Result<()>;
    /// Gives the file at `path` the rights of `model`, which it is about to replace, as far as this user
    /// can. The [`LateRights`] are for after the replacement, and pass on a change that came before that.
    /// It may leave another name of `model` beside `path`.
    ///
    /// It is denied if the file stays wider than a `model` which this user may not even read.
    async fn take_rights(&self, _path: &str, _model: &str) -> io::Result<TakenRights>;
    /// As [`write_new`](crate::Data::write_new), for a file that is to replace `model`, and so must be as private.
    async fn write_like(&self, path: &str, _model: &str, contents: Vec<u8>) -> io::Result<()>;
    /// As [`write_new`](crate::Data::write_new), for a file that no other user can read.
    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// As [`read_whole`](crate::Data::read_whole), unless another user could have made or read the file.
    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>>;
}
