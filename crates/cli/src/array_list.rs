//! `IMAGE.sheaf.json`, in which a checkpoint's list of arrays travels beside its ordinary file.
//!
//! Two files cannot be replaced at one stroke. So while an export replaces an image, the list says
//! that it is unfinished. An import then refuses, and never takes an image with another's list or
//! without its own.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use nix::unistd::geteuid;
use sheaf_core::arrays::Contents;
use sheaf_core::folder::ARRAYS_SUFFIX;
use sheaf_folder::{
    is_incomplete_array_list, read_array_list, refuse_unknown_list_keys, unedited_array_list,
    write_array_list,
};
use sheaf_fs::CheckedFile;

use crate::export_turn::Turn;
use crate::replacement::Replacement;

const UNFINISHED: &[u8] = b"{ \"unfinished\": \"sheaf export has not ended. Run it again\" }\n";
/// More than the longest list takes.
const MAX_LENGTH: u64 = 256 << 20;
const STICKY: u32 = 0o1000;

fn beside(image: &Path) -> PathBuf {
    let mut path = image.as_os_str().to_owned();
    path.push(ARRAYS_SUFFIX);
    path.into()
}

fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    // Opening a FIFO would otherwise wait for its other end.
    let file = match File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path) {
        // An image may have so long a name that there can be no list.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => {
            return Ok(None);
        }
        opened => opened?,
    };
    let mut text = Vec::new();
    file.take(MAX_LENGTH).read_to_end(&mut text)?;
    Ok(Some(unedited_array_list(text)))
}

/// The arrays that are listed beside `image`, which has `size` bytes, unless there are none.
pub fn arrays_of(image: &Path, size: u64) -> Result<Option<Contents>> {
    // An export through a link puts the list beside the file itself.
    for path in [beside(&image.canonicalize()?), beside(image)] {
        let text = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let Some(text) = text else { continue };
        return check_owner(&path, image).and_then(|()| parse(&text, size)).with_context(|| {
            format!("cannot use {}. To import only the bytes, move it away", path.display())
        });
    }
    Ok(None)
}

/// In a sticky directory, such as `/tmp`, a user who cannot change an image can still put a list beside it.
fn check_owner(list: &Path, image: &Path) -> Result<()> {
    let owner = list.symlink_metadata()?.uid();
    let list = std::path::absolute(list)?;
    let dir = list.parent().context("it has no folder")?.metadata()?;
    let trusted = [0, geteuid().as_raw(), dir.uid(), image.metadata()?.uid()];
    let is_known = !sheaf_net::os::is_unmapped(owner) || sheaf_fs::is_own_path(&list, owner)?;
    let is_trusted = dir.mode() & STICKY == 0 || is_known && trusted.contains(&owner);
    ensure!(is_trusted, "it belongs to user {owner}, and the file does not");
    Ok(())
}

fn parse(text: &[u8], size: u64) -> Result<Option<Contents>> {
    ensure!(text != UNFINISHED, "the export that wrote it has not ended");
    ensure!(
        !is_incomplete_array_list(text),
        "the save that wrote it has not ended. If its job has died, use `sheaf export`"
    );
    let arrays = read_array_list(text).map_err(|why| anyhow!(why))?;
    refuse_unknown_list_keys(text).map_err(|why| anyhow!(why))?;
    if arrays == Contents::default() {
        return Ok(None);
    }
    let listed = arrays.file_size();
    ensure!(listed == size, "its arrays have {listed} bytes, and the file has {size}");
    Ok(Some(arrays))
}

/// Gives `image` its name, with the list of its `arrays` beside it.
///
/// The caller has synced it. That may take long, and rivals wait only so long for the turn.
pub fn publish(mut image: Replacement, arrays: &Contents) -> Result<()> {
    let turn = Turn::take(image.path())?;
    image.renew_rights()?;
    let path = beside(image.path());
    let old = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_own = |text: &Vec<u8>| text == UNFINISHED || read_array_list(text).is_ok();
    let has_arrays = *arrays != Contents::default();
    if !has_arrays && !old.as_ref().is_some_and(is_own) {
        return image.publish(&turn);
    }
    ensure!(old.as_ref().is_none_or(is_own), "{} is in the way of the list", path.display());

    // All three are written first, so that a full disk leaves the old pair as it was.
    let draft = |text: &[u8]| -> Result<Replacement> {
        let draft = image.companion(&path)?;
        let file = CheckedFile::new(draft.file())?;
        file.write_at(0, text)?;
        file.sync()?;
        Ok(draft)
    };
    let cannot_write = || format!("cannot write {}", path.display());
    let unfinished = draft(UNFINISHED).with_context(cannot_write)?;
    let list = draft(&write_array_list(arrays)).with_context(cannot_write)?;

    unfinished.publish(&turn)?;
    let published = image.file().try_clone()?;
    image.publish(&turn)?;
    // The image may have caught up with a change of rights.
    sheaf_fs::pass_on_rights(&published, list.file())?;
    list.publish(&turn)
}
