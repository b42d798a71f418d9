//! A member's data folder, and the stamp that says whose it is.
//!
//! The stamp is written last and atomically, so a folder that has one is complete.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sheaf_core::cluster::CatalogMember;
use sheaf_core::{Cluster, SheafError, Status, timeouts};
use sheaf_format::HOW_TO_UPGRADE;
use sheaf_fs::make_private_dir;
use sheaf_net::Host;
use sheaf_net::os::Site;

/// Raised whenever the contents of a folder change their meaning.
const FORMAT: u32 = 3;
/// How the stamps of Sheaf 0.1 and 0.2 begin.
const BEFORE_0_3: [&str; 2] = ["format 1,", "format 2,"];
const STAMP: &str = "stamp";

pub(crate) struct MemberFolder {
    pub(crate) path: PathBuf,
    /// The stamp that it should have.
    stamp: String,
}

impl MemberFolder {
    pub(crate) fn of(site: &Site, member: &CatalogMember) -> Self {
        let (kind, cluster) = (site.cluster.catalog.kind, &site.cluster.id);
        let stamp = format!("format {FORMAT}, {kind:?} member {} of cluster {cluster}", member.id);
        Self { path: site.resolve(&member.dir), stamp: stamp.to_lowercase() }
    }

    /// Whether it has this member's stamp. Any other stamp is an error.
    pub(crate) fn is_stamped(&self) -> Result<bool, SheafError> {
        match fs::read_to_string(self.path.join(STAMP)) {
            Ok(found) if found.trim_end() == self.stamp => Ok(true),
            Ok(found) if BEFORE_0_3.iter().any(|old| found.starts_with(old)) => {
                Err(self
                    .unusable(&format!("is stamped \"{}\". {HOW_TO_UPGRADE}", found.trim_end())))
            }
            Ok(found) => {
                let (found, wanted) = (found.trim_end(), &self.stamp);
                Err(self.unusable(&format!("is stamped \"{found}\" and not \"{wanted}\"")))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(self.disk_error(error)),
        }
    }

    /// Makes the folder if it is missing, and closes it to other users.
    pub(crate) fn create(&self) -> io::Result<()> {
        let path = std::path::absolute(&self.path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        make_private_dir(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(sync)
    }

    /// Completes when the path no longer leads to the stamp that it has now. A member that went on
    /// from deleted files would lead the servers of a backup that is put in their place.
    ///
    /// The stamp is watched, because a folder that is a mount point can only be emptied.
    pub(crate) async fn until_lost(&self, host: &Host, cluster: &Cluster) -> SheafError {
        let path = self.path.join(STAMP);
        // While this is open, no other file can have its inode number.
        let stamp = match File::open(&path) {
            Ok(stamp) => Arc::new(stamp),
            Err(error) => return self.disk_error(error),
        };
        loop {
            host.sleep(timeouts::data_folder_check(cluster)).await;
            let (stamp, path) = (stamp.clone(), path.clone());
            if host.blocking(move || has_lost_its_name(&stamp, &path)).await {
                return self.disk_error("it has been removed or replaced");
            }
        }
    }

    /// Declares the folder complete.
    pub(crate) fn stamp(&self) -> io::Result<()> {
        replace_file(&self.path, STAMP, format!("{}\n", self.stamp).as_bytes())
    }

    /// The folder is not fit for use. `is` completes the message.
    pub(crate) fn unusable(&self, is: &str) -> SheafError {
        Status::Invalid.because(format!("the catalog folder {} {is}", self.path.display()))
    }

    /// The folder's disk has failed.
    pub(crate) fn disk_error(&self, error: impl std::fmt::Display) -> SheafError {
        Status::Unavailable.because(format!("catalog folder {}: {error}", self.path.display()))
    }
}

/// Whether `path` is known not to lead to `file`. A disk's error does not show that.
fn has_lost_its_name(file: &File, path: &Path) -> bool {
    let inode = |found: fs::Metadata| (found.dev(), found.ino());
    match fs::metadata(path) {
        Ok(found) => file.metadata().is_ok_and(|own| inode(own) != inode(found)),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// Writes the file `name` in `folder` at one stroke, and only once all else there is durable.
pub(crate) fn replace_file(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = folder.join(name).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync(folder)?;
    fs::rename(draft, folder.join(name))?;
    sync(folder)
}

/// Makes the entries of `folder` durable.
pub(crate) fn sync(folder: &Path) -> io::Result<()> {
    sheaf_fs::sync_dir(&File::open(folder)?)
}
