//! A *signpost*: the short text at the path of a stored file whose bytes lie elsewhere. A model that
//! asks the file system whether its restart exists finds that.
//!
//! - It takes only a name that is free, and it is whole and durable before it has that name.
//! - Its last line is a digest of the others. So no file of a user's passes for one, and nor does
//!   a signpost that a program has written to.
//! - It names its file, so one that has been renamed does not stand for its new name.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use sheaf_core::FileName;
use sheaf_core::digest::Digest;
use sheaf_core::folder::CHECKPOINTS_SUFFIX;
use sheaf_net::os::Site;

use crate::if_present;

const HEADING: &str =
    "Sheaf keeps this file. This text only says where, and has none of its data.\n";
const ADVICE: &str = "`sheaf export` copies the data out, and `sheaf rm` removes it.\n";
const DIGEST_LABEL: &str = "digest: ";
/// It has two paths and a few lines.
const LONGEST: u64 = 16 << 10;
/// A program that would write the file without MPI-IO must get an error.
const READ_ONLY: u32 = 0o444;

/// The signpost of one file, which need not be there.
pub struct Signpost {
    path: PathBuf,
    text: String,
}

fn subject_line(subject: &Path) -> String {
    format!("{HEADING}file: {}\n", subject.display())
}

fn with_digest(body: &str) -> String {
    format!("{body}{DIGEST_LABEL}{}\n", Digest::of_bytes(body.as_bytes()))
}

/// The text of the file that `path` leads to, if that is a signpost.
fn text_at(path: &Path) -> Option<String> {
    // Opening a pipe would block.
    path.metadata().ok().filter(|found| found.is_file() && found.len() <= LONGEST)?;
    let mut text = String::new();
    File::open(path).ok()?.take(LONGEST).read_to_string(&mut text).ok()?;
    let (body, _) = text.rsplit_once(DIGEST_LABEL)?;
    (body.starts_with(HEADING) && with_digest(body) == text).then_some(text)
}

impl Signpost {
    /// The signpost of `file` at this `site`. On servers, only a name that is a whole path has one.
    pub fn of(site: &Site, file: &FileName) -> Option<Self> {
        let name = Path::new(file.as_str());
        if site.cluster.folder.is_some() {
            // It has no whole path, so it stays true in a copy of the folder.
            let own_name = Path::new(name.file_name()?);
            let place = format!("{}{CHECKPOINTS_SUFFIX}, beside this file", own_name.display());
            return Some(Self::new(site.path.join(name), own_name, &place));
        }
        let place = format!("on the servers of {}", site.path.display());
        name.is_absolute().then(|| Self::new(name.to_owned(), name, &place))
    }

    fn new(path: PathBuf, subject: &Path, place: &str) -> Self {
        let body = format!("{}checkpoints: {place}\n{ADVICE}", subject_line(subject));
        Self { path, text: with_digest(&body) }
    }

    /// Where it belongs.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether `path` leads to the signpost of any file.
    pub fn is_any_at(path: &Path) -> bool {
        text_at(path).is_some()
    }

    /// Whether `path` is the signpost of the file that has this very path.
    pub fn stands_at(path: &Path) -> bool {
        let Some(text) = text_at(path).filter(|_| !path.is_symlink()) else { return false };
        let own_name = Path::new(path.file_name().unwrap_or_default());
        [path, own_name].into_iter().any(|subject| text.starts_with(&subject_line(subject)))
    }

    /// Puts it at its path, unless anything is there.
    pub fn put_up(&self) -> io::Result<()> {
        let dir = self.path.parent().unwrap_or(Path::new("/"));
        let mut file = tempfile::Builder::new().prefix(".sheaf-signpost-").tempfile_in(dir)?;
        file.write_all(self.text.as_bytes())?;
        // Some file systems have one mode for all files.
        file.as_file().set_permissions(Permissions::from_mode(READ_ONLY)).ok();
        // After a power cut, an empty file at the path would pass for the user's.
        file.as_file().sync_all()?;
        match file.persist_noclobber(&self.path) {
            Ok(_) => File::open(dir)?.sync_all(),
            Err(taken) if taken.error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(failed) => Err(failed.error),
        }
    }

    /// Removes it, and leaves any other file at its path alone.
    pub fn take_down(&self) -> io::Result<()> {
        if Self::stands_at(&self.path) {
            if_present(fs::remove_file(&self.path))?;
        }
        Ok(())
    }

    /// A path at which this process finds a file, for when no signpost can be put up.
    pub fn stand_in() -> PathBuf {
        static IN_MEMORY: OnceLock<io::Result<File>> = OnceLock::new();
        let make = || {
            let mut file = File::from(memfd_create("sheaf", MemfdFlags::CLOEXEC)?);
            file.write_all([HEADING, ADVICE].concat().as_bytes()).map(|()| file)
        };
        let made = IN_MEMORY.get_or_init(make).as_ref().ok();
        let path = made.map(|file| PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd())));
        // A container may have no `/proc`.
        path.filter(|path| path.exists()).unwrap_or_else(|| "/dev/null".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signpost_in(dir: &Path) -> Signpost {
        Signpost::new(dir.join("sea"), Path::new("sea"), "nowhere")
    }

    #[test]
    fn a_users_file_is_neither_replaced_nor_removed() {
        let dir = tempfile::tempdir().unwrap();
        let signpost = signpost_in(dir.path());
        for own in ["", "data", HEADING, &format!("{}more", signpost.text)] {
            fs::write(signpost.path(), own).unwrap();
            signpost.put_up().unwrap();
            signpost.take_down().unwrap();
            assert_eq!(fs::read_to_string(signpost.path()).unwrap(), own);
            assert_eq!(dir.path().read_dir().unwrap().count(), 1);
        }
    }

    #[test]
    fn a_signpost_stands_only_for_its_own_name() {
        let dir = tempfile::tempdir().unwrap();
        let signpost = signpost_in(dir.path());
        signpost.put_up().unwrap();
        assert!(Signpost::stands_at(signpost.path()));
        let renamed = dir.path().join("ice");
        fs::rename(signpost.path(), &renamed).unwrap();
        std::os::unix::fs::symlink(&renamed, signpost.path()).unwrap();
        for path in [&renamed, signpost.path()] {
            assert!(Signpost::is_any_at(path) && !Signpost::stands_at(path));
        }
    }
}
