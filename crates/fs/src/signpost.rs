//! A *signpost*: the short text at the path of a stored file whose bytes lie elsewhere. A model that
//! asks the file system whether its restart exists finds that.
//!
//! - It replaces nothing but a signpost, and it is whole and durable before it has its name.
//! - Its last line is a digest of the others. So no file of a user's passes for one, and nor does
//!   a signpost that a program has written to.
//! - It names its file, so one that has been renamed does not stand for its new name.
//! - It names one checkpoint, so one that a user has copied or moved here stands for no other. A commit and
//!   a new text cannot be made at one stroke. So before a commit the text also names the job that is saving.

use std::fmt::Write as _;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};
use sheaf_core::digest::Digest;
use sheaf_core::folder::CHECKPOINTS_SUFFIX;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{FileName, RunId};
use sheaf_net::os::Site;

use crate::{if_present, is_on_local_disk, stamp_of};

/// The MPI-IO layer's `looks.c` knows the beginning of this, and the next two.
const HEADING: &str =
    "Sheaf keeps this file. This text only says where, and has none of its data.\n";
/// Its length is a multiple of this, so that a `stat` can rule out nearly all other files.
const UNIT: usize = 509;
/// It has two paths and a few lines.
const LONGEST: u64 = 16 << 10;
const ADVICE: &str = "`sheaf export` copies the data out, and `sheaf rm` removes it.\n";
const DIGEST_LABEL: &str = "digest: ";
/// A program that would write the file without MPI-IO must get an error.
const READ_ONLY: u32 = 0o444;
/// The sticky bit, which says that the text could not be brought up to date. It takes no room.
const OUTDATED: u32 = 0o1000;

/// The signpost of one file, which need not be there.
pub struct Signpost {
    path: PathBuf,
    /// The lines with which its text begins.
    heading: String,
    /// Its `FILE.sheaf`, if it is in a folder.
    home: Option<PathBuf>,
    /// Whether it is on servers that are not all on this machine, so that the nodes need share no file system.
    is_spread: bool,
}

/// A signpost that has been read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignpostText {
    text: String,
    is_outdated: bool,
    /// Whether nobody has moved or linked it since it was put up.
    is_unmoved: bool,
}

fn subject_line(subject: &Path) -> String {
    format!("{HEADING}file: {}\n", subject.display())
}

fn with_digest(body: &str) -> String {
    format!("{body}{DIGEST_LABEL}{}\n", Digest::of_bytes(body.as_bytes()))
}

fn job_text(job: RunId) -> String {
    format!("{:016x}", job.0)
}

/// As [`if_present`]. A path that leads through a file leads to nothing either.
fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
        result => if_present(result),
    }
}

impl SignpostText {
    /// The text of the file that `path` leads to, if that is the signpost of any file.
    pub fn at(path: &Path) -> io::Result<Option<Self>> {
        // Opening a pipe would block.
        let is_short = |found: &fs::Metadata| found.is_file() && found.len() <= LONGEST;
        let Some(found) = if_there(path.metadata())?.filter(is_short) else { return Ok(None) };
        let Some(file) = if_there(File::open(path))? else { return Ok(None) };
        let mut bytes = Vec::new();
        file.take(LONGEST).read_to_end(&mut bytes)?;
        let is_whole = |text: &String| {
            let body = text.rsplit_once(DIGEST_LABEL).map_or("", |(body, _)| body);
            body.starts_with(HEADING) && with_digest(body) == *text
        };
        let text = String::from_utf8(bytes).ok().filter(is_whole);
        let is_outdated = found.mode() & OUTDATED != 0;
        let is_unmoved = (found.ctime(), found.ctime_nsec()) == (found.mtime(), found.mtime_nsec());
        Ok(text.map(|text| Self { text, is_outdated, is_unmoved }))
    }

    /// Whether it is the signpost of the file that has this very `path`.
    fn stands_at(&self, path: &Path) -> bool {
        let own_name = Path::new(path.file_name().unwrap_or_default());
        let is_of = |subject| self.text.starts_with(&subject_line(subject));
        (is_of(path) || is_of(own_name)) && !path.is_symlink()
    }

    /// The lines that follow the advice. Version 0.3.0 wrote none but the digest.
    fn facts(&self) -> impl Iterator<Item = (&str, &str)> {
        let facts = self.text.rsplit_once(ADVICE).map_or("", |(_, facts)| facts);
        facts.lines().filter_map(|line| line.split_once(": "))
    }

    fn fact(&self, label: &str) -> Option<&str> {
        self.facts().find(|(found, _)| *found == label).map(|(_, value)| value)
    }

    /// The number of the checkpoint that it names.
    pub fn number(&self) -> Option<u64> {
        self.fact("checkpoint")?.parse().ok()
    }

    /// The size of that checkpoint.
    pub fn size(&self) -> Option<u64> {
        self.fact("bytes")?.parse().ok()
    }

    /// Whether it names the `kept` checkpoint.
    pub fn names(&self, kept: &KeptCheckpoint) -> bool {
        self.fact("saved by") == Some(&kept.attempt.to_string())
    }
}

impl Signpost {
    /// The signpost of `file` at this `site`. On servers, only a name that is a whole path has one.
    pub fn of(site: &Site, file: &FileName) -> Option<Self> {
        let name = Path::new(file.as_str());
        if site.cluster.folder.is_some() {
            // It has no whole path, so it stays true in a copy of the folder.
            let own_name = Path::new(name.file_name()?);
            let place = format!("{}{CHECKPOINTS_SUFFIX}, beside this file", own_name.display());
            let home = site.path.join(format!("{file}{CHECKPOINTS_SUFFIX}"));
            return Some(Self::new(site.path.join(name), own_name, &place, Some(home)));
        }
        let place = format!("on the servers of {}", site.path.display());
        let is_here =
            |address: &str| address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        let is_spread = !site.cluster.servers.iter().all(|server| is_here(&server.address));
        name.is_absolute()
            .then(|| Self { is_spread, ..Self::new(name.to_owned(), name, &place, None) })
    }

    fn new(path: PathBuf, subject: &Path, place: &str, home: Option<PathBuf>) -> Self {
        let heading = format!("{}checkpoints: {place}\n{ADVICE}", subject_line(subject));
        Self { path, heading, home, is_spread: false }
    }

    /// Where it belongs.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether `path` is known to lead to the signpost of any file.
    pub fn is_any_at(path: &Path) -> bool {
        matches!(SignpostText::at(path), Ok(Some(_)))
    }

    /// Whether `path` is known to be the signpost of the file that has this very path.
    pub fn stands_at(path: &Path) -> bool {
        SignpostText::at(path).is_ok_and(|text| text.is_some_and(|text| text.stands_at(path)))
    }

    /// The signpost of this name that is at its path, if there is one.
    pub fn standing(&self) -> io::Result<Option<SignpostText>> {
        Ok(SignpostText::at(&self.path)?.filter(|text| text.stands_at(&self.path)))
    }

    /// Tells its `FILE.sheaf` from all others, and from copies.
    fn identity_of_home(&self) -> io::Result<String> {
        let Some(home) = &self.home else { return Ok("servers".into()) };
        stamp_of(home).map(|stamp| format!("{}-{}", stamp.inode, stamp.born))
    }

    /// Whether the signpost that has this `text` stands for the `newest` checkpoint of its file.
    pub fn stands_for(&self, text: &SignpostText, newest: &KeptCheckpoint) -> io::Result<bool> {
        let Some(number) = text.number() else { return Ok(true) };
        // Another node may have saved the file since, and has had no way to reach this text.
        if text.names(newest) || text.is_outdated || (text.is_unmoved && !self.is_shared()) {
            return Ok(true);
        }
        match newest.lineage {
            Some(lineage) => Ok(text.fact("saving") == Some(&job_text(lineage.job))),
            // The library has saved it, or a command. Those leave signposts alone.
            None if number > newest.number.0 => Ok(false),
            None => Ok(text.fact("home") == Some(&self.identity_of_home()?)),
        }
    }

    fn text_with<'a>(&self, facts: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
        let mut body = self.heading.clone();
        for (label, value) in facts {
            writeln!(body, "{label}: {value}").expect("a string takes any text");
        }
        let length = with_digest(&body).len() + 1;
        with_digest(&format!("{body}{}\n", " ".repeat(length.next_multiple_of(UNIT) - length)))
    }

    fn text_for(&self, kept: &KeptCheckpoint) -> io::Result<String> {
        Ok(self.text_with([
            ("checkpoint", &*kept.number.to_string()),
            ("bytes", &kept.size.to_string()),
            ("saved by", &kept.attempt.to_string()),
            ("home", &self.identity_of_home()?),
        ]))
    }

    /// The directory in which it belongs.
    pub fn dir(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new("/"))
    }

    /// Whether all nodes are known to have that very directory, and not one of their own.
    pub fn is_shared(&self) -> bool {
        !self.is_spread || matches!(is_on_local_disk(self.dir()), Ok(false))
    }

    /// Follows the naming of the new `file`. Its two times then stay equal until it is moved.
    fn finish(&self, file: &File) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        futimens(file, &Timestamps { last_access: now, last_modification: now }).ok();
        File::open(self.dir())?.sync_all()
    }

    fn prepare(&self, text: &str) -> io::Result<tempfile::NamedTempFile> {
        let mut file =
            tempfile::Builder::new().prefix(".sheaf-signpost-").tempfile_in(self.dir())?;
        file.write_all(text.as_bytes())?;
        // Some file systems have one mode for all files.
        file.as_file().set_permissions(Permissions::from_mode(READ_ONLY)).ok();
        // After a power cut, an empty file at the path would pass for the user's.
        file.as_file().sync_all()?;
        Ok(file)
    }

    /// Puts it at its path for the `newest` checkpoint, unless anything is there.
    pub fn put_up(&self, newest: &KeptCheckpoint) -> io::Result<()> {
        match self.prepare(&self.text_for(newest)?)?.persist_noclobber(&self.path) {
            Ok(file) => self.finish(&file),
            Err(taken) if taken.error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(failed) => Err(failed.error),
        }
    }

    /// Has a signpost that is at the path name the `newest` checkpoint.
    pub fn point_at(&self, newest: &KeptCheckpoint) -> io::Result<()> {
        self.rewrite(|_| self.text_for(newest))
    }

    /// Whether the one at the path still stands for what a job was about to commit.
    pub fn expects_save(&self) -> io::Result<bool> {
        Ok(self.standing()?.is_some_and(|text| text.fact("saving").is_some()))
    }

    /// Has it name the `newest` checkpoint, if it stands for that already.
    pub fn catch_up(&self, newest: &KeptCheckpoint) -> io::Result<()> {
        match self.standing()? {
            Some(text) if self.stands_for(&text, newest)? => self.point_at(newest),
            _ => Ok(()),
        }
    }

    /// Has a signpost that is at the path stand for whatever the `job` commits next, too.
    pub fn expect_save(&self, job: RunId) -> io::Result<()> {
        let job = job_text(job);
        self.rewrite(|old| {
            let facts = old.facts().filter(|(label, _)| !["saving", "digest"].contains(label));
            Ok(self.text_with(facts.chain([("saving", &*job)])))
        })
    }

    fn rewrite(&self, new: impl FnOnce(&SignpostText) -> io::Result<String>) -> io::Result<()> {
        let Some(old) = self.standing()? else { return Ok(()) };
        let replace = || {
            let new = new(&old)?;
            if new == old.text && !old.is_outdated {
                return Ok(());
            }
            let prepared = self.prepare(&new)?;
            // Its user may have moved it away during that sync, or have put a file there.
            if self.standing()?.is_some() {
                self.finish(&prepared.persist(&self.path)?)
            } else {
                Ok(())
            }
        };
        // A full disk must not make a file unreadable whose save has found room.
        let mark = || {
            let file = File::open(&self.path)?;
            file.set_permissions(Permissions::from_mode(READ_ONLY | OUTDATED))?;
            file.sync_all()
        };
        replace()
            .or_else(|why| if self.standing()?.is_some() { mark().or(Err(why)) } else { Ok(()) })
    }

    /// Removes it, and leaves any other file at its path alone.
    pub fn take_down(&self) -> io::Result<()> {
        if self.standing()?.is_some() {
            if_present(fs::remove_file(&self.path))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::draft::Lineage;
    use sheaf_core::image::Root;
    use sheaf_core::{AttemptId, Call, Checkpoint};

    use super::*;

    fn signpost_in(dir: &Path) -> Signpost {
        Signpost::new(dir.join("sea"), Path::new("sea"), "nowhere", Some(dir.to_owned()))
    }

    /// A checkpoint that this `job` has closed, or else the library has saved.
    fn kept(number: u64, job: Option<u64>) -> KeptCheckpoint {
        let attempt = AttemptId { run: RunId(number << 8 | job.unwrap_or(0)), call: Call(1) };
        let lineage = job.map(|job| Lineage { job: RunId(job), after: None });
        let blank = KeptCheckpoint::blank(attempt, Root::default());
        KeptCheckpoint { number: Checkpoint(number), size: 100 * number, lineage, ..blank }
    }

    fn stands_for(signpost: &Signpost, newest: &KeptCheckpoint) -> bool {
        signpost.stands_for(&signpost.standing().unwrap().unwrap(), newest).unwrap()
    }

    #[test]
    fn a_users_file_is_neither_replaced_nor_removed() {
        let dir = tempfile::tempdir().unwrap();
        let (signpost, first) = (signpost_in(dir.path()), kept(1, Some(1)));
        for own in ["", "data", HEADING, &format!("{}more", signpost.text_for(&first).unwrap())] {
            fs::write(signpost.path(), own).unwrap();
            signpost.put_up(&first).unwrap();
            signpost.expect_save(RunId(1)).unwrap();
            signpost.point_at(&first).unwrap();
            signpost.take_down().unwrap();
            assert_eq!(fs::read_to_string(signpost.path()).unwrap(), own);
            assert_eq!(dir.path().read_dir().unwrap().count(), 1);
        }
    }

    #[test]
    fn a_signpost_stands_only_for_its_own_name() {
        let dir = tempfile::tempdir().unwrap();
        let signpost = signpost_in(dir.path());
        signpost.put_up(&kept(1, Some(1))).unwrap();
        assert!(Signpost::stands_at(signpost.path()));
        let renamed = dir.path().join("ice");
        fs::rename(signpost.path(), &renamed).unwrap();
        std::os::unix::fs::symlink(&renamed, signpost.path()).unwrap();
        for path in [&renamed, signpost.path()] {
            assert!(Signpost::is_any_at(path) && !Signpost::stands_at(path));
        }
    }

    #[test]
    fn a_signpost_stands_for_one_checkpoint_and_for_the_save_that_it_expects() {
        let dir = tempfile::tempdir().unwrap();
        let signpost = signpost_in(dir.path());
        let checkpoints = [kept(2, Some(1)), kept(3, Some(2)), kept(3, Some(3)), kept(2, Some(3))];
        let found = || checkpoints.each_ref().map(|newest| stands_for(&signpost, newest));
        signpost.put_up(&checkpoints[0]).unwrap();
        assert_eq!(found(), [true, false, false, false]);
        signpost.expect_save(RunId(2)).unwrap();
        assert_eq!(found(), [true, true, false, false]);
        signpost.point_at(&checkpoints[1]).unwrap();
        assert_eq!(found(), [false, true, false, false]);
        assert_eq!(signpost.standing().unwrap().unwrap().size(), Some(300));
        assert_eq!(signpost.path().metadata().unwrap().len() as usize % UNIT, 0);
    }

    #[test]
    fn only_its_own_signpost_stands_for_what_the_library_has_saved_since() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, other] = dirs.each_ref().map(|dir| signpost_in(dir.path()));
        own.put_up(&kept(1, Some(1))).unwrap();
        assert!(stands_for(&own, &kept(5, None)));
        fs::rename(own.path(), other.path()).unwrap();
        assert!(!stands_for(&other, &kept(5, None)));
    }

    #[test]
    fn on_a_nodes_own_disk_a_signpost_stands_for_later_saves_until_it_is_moved() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let signpost = Signpost { is_spread: true, ..signpost_in(dir.path()) };
        signpost.put_up(&kept(1, Some(1))).unwrap();
        assert!(stands_for(&signpost, &kept(2, Some(2))));
        // A file system's clock moves in steps.
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::rename(signpost.path(), dir.path().join("previous")).unwrap();
        fs::rename(dir.path().join("previous"), signpost.path()).unwrap();
        assert!(!stands_for(&signpost, &kept(2, Some(2))));
    }

    #[test]
    fn a_signpost_of_0_3_0_stands_for_any_checkpoint_until_the_next_commit() {
        let dir = tempfile::tempdir().unwrap();
        let signpost = signpost_in(dir.path());
        fs::write(signpost.path(), with_digest(&signpost.heading)).unwrap();
        signpost.expect_save(RunId(2)).unwrap();
        assert!(stands_for(&signpost, &kept(7, Some(1))));
        signpost.point_at(&kept(8, Some(2))).unwrap();
        assert!(!stands_for(&signpost, &kept(7, Some(1))));
    }
}
