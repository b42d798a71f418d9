//! Choosing how Lustre spreads a flat image over its storage targets.
//!
//! An image is made in a directory of Sheaf's, and keeps its layout when it is renamed. So it is given
//! the layout of the directory that it is meant for, if anybody has chosen one: that may ask for
//! mirrors, for a pool, or for components. Otherwise Lustre would put the whole image on one target,
//! and it is spread over all.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::path::PathBuf;

use rustix::fs::{self, AtFlags, Mode, OFlags, XattrFlags, fgetxattr, fsetxattr};

use crate::names::beneath::Dir;
use crate::names::client_cache::ClientCache;
use crate::{attribute, sys};
use crate::{if_present, parent_dir};

/// For a directory, this is the layout that its new files get: its own, or else the file system's.
const LAYOUT: &CStr = c"lustre.lov";
/// How a layout begins that has no pool, mirrors or components: `LOV_USER_MAGIC_V1`.
const PLAIN: [u8; 4] = 0x0BD1_0BD0_u32.to_le_bytes();
/// The stripe that is asked of Lustre, which is also the largest request that it sends by default.
const WIDE_STRIPE: u32 = 4 << 20;

/// Creates the file `path`, which many nodes will write, and which will then go to the directory `goal`.
pub fn create_image(
    cache: &ClientCache,
    root: &Dir,
    path: &str,
    goal: &str,
    mode: Mode,
) -> io::Result<()> {
    let (parent, _) = root.parent_of(path)?;
    if !cache.is_lustre(&parent)? {
        return root.create(path, OFlags::empty(), mode).map(drop);
    }
    let work = parent.open_dir("")?;
    let own = chosen_layout(&work)?;
    match chosen_layout(&nearest_existing(root, goal)?)? {
        None if own.is_none() => {
            sys::stripe_widely(&root.create(path, sys::LUSTRE_DELAY_LAYOUT, mode)?, WIDE_STRIPE);
            return Ok(());
        }
        // It was chosen after Sheaf's directories were made. Given to the image itself, its components
        // that name no pool would take the pool of `work`.
        Some(wanted) if own.as_ref() != Some(&wanted) => {
            fsetxattr(&work, LAYOUT, &wanted, XattrFlags::empty())?;
        }
        _ => {}
    }
    root.create(path, OFlags::empty(), mode).map(drop)
}

/// The directory `path`, or else the one whose layout it will inherit when it is made.
fn nearest_existing(root: &Dir, path: &str) -> io::Result<File> {
    if path.is_empty() {
        return root.open_dir(path);
    }
    if_present(root.open_dir(path))?.map_or_else(|| nearest_existing(root, parent_dir(path)), Ok)
}

/// The layout of new files in `dir`, unless that is only the file system's default, and plain.
fn chosen_layout(dir: &File) -> io::Result<Option<Vec<u8>>> {
    // If the default cannot be learned, the layout counts as chosen.
    let is_default = |layout: &Vec<u8>| {
        let default = top_of(dir).and_then(|top| layout_of(&top));
        default.is_ok_and(|default| default.as_ref() == Some(layout))
    };
    Ok(layout_of(dir)?.filter(|layout| !(layout.starts_with(&PLAIN) && is_default(layout))))
}

fn layout_of(dir: &File) -> io::Result<Option<Vec<u8>>> {
    Ok(attribute::read(|value| fgetxattr(dir, LAYOUT, value))?)
}

/// The highest directory above `dir` that is on the same file system.
fn top_of(dir: &File) -> io::Result<File> {
    let mut path = PathBuf::from(".");
    let mut here = fs::fstat(dir)?;
    loop {
        let above = fs::statat(dir, path.join(".."), AtFlags::empty())?;
        if above.st_dev != here.st_dev || above.st_ino == here.st_ino {
            let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
            return Ok(fs::openat(dir, path, flags, Mode::empty())?.into());
        }
        path.push("..");
        here = above;
    }
}
