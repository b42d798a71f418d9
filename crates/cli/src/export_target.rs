//! The names that an export must not take, because they are Sheaf's own in this store or any other.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use sheaf_core::folder::{
    ARRAYS_SUFFIX, CHECKPOINTS_SUFFIX, OWN_DIR, RESERVE_DIR, WORK, flat_image, parse_checkpoint,
    parse_object,
};
use sheaf_net::os::{if_visible, names_in};

/// Fails if a file at `out` would replace a part of a checkpoint or a flat file, or be in the way of a
/// save. `store` is the one that is exported from.
pub fn refuse_stored_name(out: &Path, store: &Path) -> Result<()> {
    let out = std::path::absolute(out)?;
    let in_its_dir = || Some(out.parent()?.canonicalize().ok()?.join(out.file_name()?));
    let resolved = out.canonicalize().ok().or_else(in_its_dir).unwrap_or(out);
    let parts = Vec::from_iter(resolved.iter().map(|part| part.to_string_lossy()));
    for (dir, name) in parts.iter().zip(&parts[1..]) {
        let is_save = name == WORK || parse_checkpoint(name).is_some();
        let is_stored = dir == OWN_DIR || dir.ends_with(CHECKPOINTS_SUFFIX) && is_save;
        ensure!(!is_stored, "Sheaf keeps its own files in {dir}/. Choose a name outside it");
    }
    let Some(name) = resolved.file_name().and_then(|name| name.to_str()) else { return Ok(()) };
    ensure!(
        !(name.ends_with(CHECKPOINTS_SUFFIX) && is_in_a_store(&resolved, store)?),
        "in a store, a name that ends in {CHECKPOINTS_SUFFIX} is that of a file's checkpoints. \
         Choose another name"
    );
    let file = name.strip_suffix(ARRAYS_SUFFIX).unwrap_or(name);
    let what = if file == name { "the flat file itself" } else { "a flat file's list of arrays" };
    // A copy there would pass for the newest checkpoint, or go with the checkpoints.
    ensure!(
        !has_flat_checkpoint(&resolved.with_file_name(format!("{file}{CHECKPOINTS_SUFFIX}")))?,
        "that is {what}, which saves replace and `sheaf rm` removes. Choose another name"
    );
    Ok(())
}

fn is_in_a_store(path: &Path, store: &Path) -> io::Result<bool> {
    let store: Option<PathBuf> = if_visible(store.canonicalize())?;
    for dir in path.ancestors().skip(1) {
        // A user may have a `~/.sheaf` that is no store's.
        let has_reserve = if_visible(dir.join(RESERVE_DIR).metadata())?.is_some();
        if has_reserve || Some(dir) == store.as_deref() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the `FILE.sheaf` at `home` has a checkpoint with a flat image.
fn has_flat_checkpoint(home: &Path) -> io::Result<bool> {
    let names = match names_in(home) {
        // An export may have so long a name that there can be no such directory.
        Err(error) if error.kind() == io::ErrorKind::InvalidFilename => return Ok(false),
        names => names?,
    };
    for number in names.iter().filter(|name| parse_checkpoint(name).is_some()) {
        let stored = names_in(&home.join(number))?;
        if stored
            .iter()
            .filter_map(|name| parse_object(name))
            .any(|it| it == flat_image(it.attempt))
        {
            return Ok(true);
        }
    }
    Ok(false)
}
