//! A job's draft of a file: finding or making it, leaving it, and making it the file.
//!
//! All the opens of one file in a job share one draft, and the last to be closed commits it. Only
//! rank zero of each open joins, leaves or commits. Every race is decided by a change to a
//! directory, which the file system's server makes atomically, and none by a lock or a clock.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown, symlink};
use std::path::{Path, PathBuf};

use nix::unistd::{AccessFlags, eaccess};

use sheaf_core::timeouts;
use xxhash_rust::xxh3::xxh3_64;

use super::directory;
use super::flat::{Flat, HeldAttempt, version_of};
use super::hidden::{DraftKeepAlive, HiddenDir, ids_in, is_missing, make_dir_like};
use super::inherited::CHUNK;
use super::job::{self, JOB, STARTED};
use super::location::FileLocation;
use super::state::StateFile;
use super::{Backoff, if_present, is_absence, sys};
use crate::error::Class;

/// The version of the file that an open began with. An ordinary file is kept open, so that no other
/// file can be given its inode number.
pub enum Base {
    /// The file that was at the path, if there was one.
    File(Option<File>),
    Checkpoint(HeldAttempt),
}

impl Base {
    /// Holds what is at `location` now. Also gives the number for it, as [`FileLocation::inode`]
    /// does, and its size.
    pub fn hold(location: &FileLocation) -> io::Result<(Self, u64, u64)> {
        if let Some(attempt) = location.flat.as_ref().map(Flat::begin).transpose()? {
            let (number, size) =
                (version_of(attempt.base()), attempt.base().map_or(0, |it| it.size));
            return Ok((Self::Checkpoint(attempt), number, size));
        }
        let Some(old) = if_present(File::open(&location.target))? else {
            return Ok((Self::File(None), 0, 0));
        };
        // Renaming over a file needs no permission to write it, so check that permission here.
        if_present(eaccess(&location.target, AccessFlags::W_OK).map_err(Into::into))?;
        let found = old.metadata()?;
        Ok((Self::File(Some(old)), found.ino(), found.len()))
    }
}

/// What the symbolic link that names a draft says about the draft, in its target text.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DraftLabel {
    pub id: u64,
    /// When the draft was made, as [`job::now`] counts.
    made: u64,
    /// How many bytes of the old file it began with.
    pub inherited: u64,
    /// The [`stamp`] that the old file had then.
    stamp: u64,
}

impl DraftLabel {
    fn text(self) -> String {
        format!("{:016x}.{:x}.{:x}.{:x}", self.id, self.made, self.inherited, self.stamp)
    }

    fn read(link: &Path) -> io::Result<Option<Self>> {
        let Some(text) = if_present(fs::read_link(link))? else { return Ok(None) };
        let text = text.to_string_lossy();
        let mut numbers = text.split('.').map(|it| u64::from_str_radix(it, 16).unwrap_or(0));
        let [id, made, inherited, stamp] = std::array::from_fn(|_| numbers.next().unwrap_or(0));
        Ok(Some(Self { id, made, inherited, stamp }))
    }
}

/// The name of the symbolic link by which this job's opens find its draft of one version of a file.
pub struct DraftSlot {
    pub dir: HiddenDir,
    link: PathBuf,
    /// The draft that the link names, or `None` if the slot is free.
    pub label: Option<DraftLabel>,
}

impl DraftSlot {
    /// Finds the slot for the file with this `inode`, which is zero if there is no file. It passes
    /// over the drafts of earlier jobs that had the same name, and over those that were revoked.
    pub fn find(location: &FileLocation, inode: u64) -> io::Result<Self> {
        let (dir, mut number) = (HiddenDir::of(location), 0);
        loop {
            let link = dir.join(format!("{:016x}.{inode:x}.{number}", *JOB));
            let label = DraftLabel::read(&link)?;
            let is_live = |DraftLabel { id, made, .. }| {
                (made >= *STARTED || DraftKeepAlive::covers(&dir.state(id)))
                    && !(is_missing(&dir.data(id)) && is_missing(&dir.closing_data(id)))
            };
            if label.is_none_or(is_live) {
                return Ok(Self { dir, link, label });
            }
            // Try the next number only if the link is unchanged. A draft that has just ended
            // removes its link, and that slot is then free again.
            number += u32::from(DraftLabel::read(&link)? == label);
        }
    }

    /// Takes the draft that is in the slot. Fails with `NotFound` if that is being committed.
    pub fn take(self, label: DraftLabel) -> io::Result<Membership> {
        fs::symlink_metadata(self.dir.handles(label.id))?;
        Ok(Membership::new(self, label))
    }

    /// Makes a draft that starts as the first `inherited` bytes of the `old` file. Fails with
    /// `AlreadyExists` if another open has been quicker.
    pub fn create(self, parent: &Path, old: &Base, inherited: u64) -> io::Result<Membership> {
        let stamp = if let Base::File(Some(old)) = old { stamp(old)? } else { 0 };
        let label = DraftLabel { id: job::random(), made: job::now(), inherited, stamp };
        let built = self.build(&fs::metadata(parent)?, old, label);
        match built.and_then(|()| directory::change(&self.link, |link| symlink(label.text(), link)))
        {
            // A network file system may send the request twice, and then reports failure although
            // the link was made. So an error counts only if the link is not this one.
            Err(error) if DraftLabel::read(&self.link).ok() != Some(Some(label)) => {
                self.dir.clear(&[label.id]);
                Err(error)
            }
            _ => Ok(Membership::new(self, label)),
        }
    }

    fn build(&self, parent: &Metadata, old: &Base, label: DraftLabel) -> io::Result<()> {
        let (dir, DraftLabel { id, inherited, .. }) = (&self.dir, label);
        dir.make(parent)?;
        for subdirectory in ["", "new", "handles"] {
            make_dir_like(&dir.draft(id).join(subdirectory), parent)?;
        }
        StateFile::create(&dir.state(id), inherited.div_ceil(CHUNK))?;
        match old {
            Base::File(old) => {
                // A draft of an existing file is private until it is given that file's permissions.
                let mode = if old.is_some() { 0o600 } else { 0o666 };
                let create = |path: &Path| {
                    File::options().write(true).create_new(true).mode(mode).open(path)
                };
                directory::change(&dir.data(id), create)?;
            }
            Base::Checkpoint(attempt) => {
                fs::write(dir.base(id), attempt.encoded_base())?;
                directory::change(&dir.data(id), sheaf_net::os::create_shared)?;
            }
        }
        if inherited > 0 {
            File::options().write(true).open(dir.data(id))?.set_len(inherited)?;
        }
        Ok(())
    }
}

/// A number that changes when a program writes to `file` in place.
fn stamp(file: &File) -> io::Result<u64> {
    let found = file.metadata()?;
    Ok(xxh3_64(bytemuck::bytes_of(&[found.len() as i64, found.mtime(), found.mtime_nsec()])))
}

/// One open's part in a draft.
pub struct Membership {
    pub dir: HiddenDir,
    link: PathBuf,
    pub label: DraftLabel,
    open: u64,
    _keep_alive: DraftKeepAlive,
}

impl Membership {
    fn new(DraftSlot { dir, link, .. }: DraftSlot, label: DraftLabel) -> Self {
        let open = job::random();
        let _keep_alive = DraftKeepAlive::start(open, dir.state(label.id));
        Self { dir, link, label, open, _keep_alive }
    }

    fn handle(&self) -> PathBuf {
        self.dir.handles(self.label.id).join(format!("{:016x}", self.open))
    }

    /// Adds this open to those that must leave before the draft is committed. Fails with `NotFound`
    /// if the draft is being committed. No step of the open may fail after this one: the failed
    /// open might then be the last to leave, and have to commit what the others wrote.
    pub fn enter(&self) -> io::Result<()> {
        directory::create_file(&self.handle())
    }

    /// Gives up an open that has not [entered](Self::enter). Ends the draft if no other open is in
    /// it.
    pub fn withdraw(&self) {
        if directory::remove_dir(&self.dir.handles(self.label.id)).is_ok() {
            self.end(Vec::new());
        }
    }

    /// Whether the last open has left.
    pub fn is_ending(&self) -> bool {
        is_missing(&self.dir.handles(self.label.id))
    }

    /// Fails with `AlreadyExists` if a program has written to the `old` file since the draft began.
    pub fn check_unchanged(&self, old: &File) -> io::Result<()> {
        if stamp(old)? == self.label.stamp { Ok(()) } else { Err(ErrorKind::AlreadyExists.into()) }
    }

    /// Leaves the draft, and returns whether this was the last open. If so, no other can enter, and
    /// the caller must [end](Self::end) the draft.
    pub fn leave(&self) -> io::Result<bool> {
        if_present(directory::remove_file(&self.handle()))?;
        match directory::remove_dir(&self.dir.handles(self.label.id)) {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(false),
            // Another open left at the same time, or the draft has been removed.
            Err(error) => if_present(Err(error)).map(|_: Option<()>| false),
        }
    }

    pub fn revoke(&self) {
        self.dir.revoke(self.label.id);
    }

    pub fn is_revoked(&self) -> bool {
        is_missing(&self.dir.data(self.label.id))
    }

    /// Removes what is left of this draft, and also the `losers`: other drafts of the same file,
    /// which can no longer be committed.
    pub fn end(&self, mut losers: Vec<u64>) {
        if DraftLabel::read(&self.link).ok() == Some(Some(self.label)) {
            directory::remove_file(&self.link).ok();
        }
        losers.retain(|id| *id != self.label.id);
        losers.push(self.label.id);
        self.dir.clear(&losers);
    }

    /// Makes the draft, which is open as `new`, the file at `location`, unless that is no longer
    /// the `old` one. Gives the other drafts, which can then never be committed. Fails with
    /// `AlreadyExists` if another file is there, and with `NotFound` if the draft has been revoked.
    pub fn replace(
        &self,
        location: &FileLocation,
        old: Option<&File>,
        new: &File,
    ) -> io::Result<Vec<u64>> {
        let (dir, target) = (&self.dir, &location.target);
        old.map(|old| copy_permissions(old, new)).transpose()?;
        new.sync_all()?;
        let parent = open_to_sync(location.dir())?;
        self.take_turn_to_replace(|| check_unreplaced(target, old))?;
        check_unreplaced(target, old)?;
        let losers = dir.drafts();
        if let Err(error) = directory::rename(&dir.closing_data(self.label.id), target)
            && inode_at(target)? != new.metadata()?.ino()
        {
            return Err(error);
        }
        parent.inspect(|parent| sync_new_name(location, parent));
        Ok(losers)
    }

    /// Moves the draft into `closing`, waiting while another draft is there. A directory can be
    /// renamed onto another only if that is empty. So one draft at a time is in `closing`, and it
    /// stays there until it is the file or has been revoked. The wait ends if `may_win` fails, and
    /// a draft that stays too long is revoked.
    fn take_turn_to_replace(&self, may_win: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let (dir, id, mut backoff) = (&self.dir, self.label.id, Backoff::default());
        loop {
            let Err(error) = directory::rename(&dir.draft(id).join("new"), &dir.closing()) else {
                return Ok(());
            };
            if !matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists) {
                return if is_missing(&dir.closing_data(id)) { Err(error) } else { Ok(()) };
            }
            may_win()?;
            if backoff.total > timeouts::PATH_BUSY {
                return Err(ErrorKind::ResourceBusy.into());
            }
            if backoff.total > timeouts::PATH_REPLACE {
                ids_in(&dir.closing()).into_iter().for_each(|other| dir.revoke(other));
            }
            backoff.wait();
        }
    }
}

/// Opens `dir` so that it can be synced. Returns `None` if this user may not read it.
fn open_to_sync(dir: &Path) -> io::Result<Option<File>> {
    match File::open(dir) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
        opened => opened.map(Some),
    }
}

/// Syncs the directory `parent`, so that the rename is durable. The file has already been replaced,
/// so the close must not fail now, and this retries after an error.
fn sync_new_name(location: &FileLocation, parent: &File) {
    let mut backoff = Backoff::default();
    while let Err(error) = parent.sync_all() {
        // The directory is gone, or cannot be synced, or not by this user.
        if is_absence(&error)
            || matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::PermissionDenied)
        {
            return;
        }
        if backoff.total.is_zero() {
            let why = format!("{location} is replaced, and waits for its directory to be synced");
            Class::IO.because(format!("{why}: {error}")).print();
        }
        backoff.wait();
    }
}

/// The inode of the file at `path`, or zero. Opening it makes NFS ask its server.
pub fn inode_at(path: &Path) -> io::Result<u64> {
    let found = File::open(path).and_then(|file| file.metadata()).or_else(|_| fs::metadata(path));
    Ok(if_present(found)?.map_or(0, |found| found.ino()))
}

/// Fails with `AlreadyExists` if a file other than `old` is at `target`. Finding no file there is
/// not an error. Comparing inodes is enough: since `old` is open, no other file has its inode.
fn check_unreplaced(target: &Path, old: Option<&File>) -> io::Result<()> {
    let old = old.map(File::metadata).transpose()?.map_or(0, |old| old.ino());
    match inode_at(target)? {
        found if found == 0 || found == old => Ok(()),
        _ => Err(ErrorKind::AlreadyExists.into()),
    }
}

/// Gives `new` the permissions, attributes, owner and group of `old`, as far as this user may. Only
/// root can give a file to another user, and only a member of a group to that group.
fn copy_permissions(old: &File, new: &File) -> io::Result<()> {
    let (wanted, has) = (old.metadata()?, new.metadata()?);
    let mut mode = wanted.mode() & 0o777;
    if (wanted.uid(), wanted.gid()) != (has.uid(), has.gid())
        && fchown(new, Some(wanted.uid()), Some(wanted.gid())).is_err()
        && fchown(new, None, Some(wanted.gid())).is_err()
    {
        // The new file has a different group. Give it no right that other users lacked.
        mode &= !0o070 | mode << 3;
    }
    sys::copy_attributes(old, new);
    new.set_permissions(Permissions::from_mode(mode))
}
