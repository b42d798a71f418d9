//! Choosing how Lustre spreads a flat image over its storage targets.
//!
//! An image is made in a directory of Sheaf's, and keeps its layout when it is renamed. So it is given
//! the layout of the directory that it is meant for, if anybody has chosen one: that may ask for
//! mirrors, for a pool, or for components. Otherwise Lustre would put the whole image on one target,
//! and it is spread over all.

use std::ffi::CStr;
use std::fs::File;
use std::io;

use rustix::fs::{Mode, OFlags, XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;

use super::beneath::Dir;
use super::client_cache::ClientCache;
use super::sys;
use crate::{if_present, parent_dir};

/// For a directory, this is the layout that its new files get: its own, or else the file system's.
const LAYOUT: &CStr = c"lustre.lov";
/// The most that Linux allows for the value of an extended attribute.
const LARGEST_LAYOUT: usize = 64 << 10;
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
    let chosen = match chosen_layout(&nearest_existing(root, goal)?)? {
        None => chosen_layout(&parent.open_dir("")?)?,
        chosen => chosen,
    };
    let image = root.create(path, sys::LUSTRE_DELAY_LAYOUT, mode)?;
    match chosen {
        Some(layout) => fsetxattr(&image, LAYOUT, &layout, XattrFlags::empty())?,
        None => sys::stripe_widely(&image, WIDE_STRIPE),
    }
    Ok(())
}

/// The directory `path`, or else the one whose layout it will inherit when it is made.
fn nearest_existing(root: &Dir, path: &str) -> io::Result<File> {
    if path.is_empty() {
        return root.open_dir(path);
    }
    if_present(root.open_dir(path))?.map_or_else(|| nearest_existing(root, parent_dir(path)), Ok)
}

/// The layout of new files in `dir`, unless nobody has chosen it.
fn chosen_layout(dir: &File) -> io::Result<Option<Vec<u8>>> {
    let mut layout = vec![0; LARGEST_LAYOUT];
    let length = match fgetxattr(dir, LAYOUT, &mut layout[..]) {
        Err(Errno::NODATA | Errno::NOTSUP) => return Ok(None),
        length => length?,
    };
    layout.truncate(length);
    Ok((!is_built_in(&layout)).then_some(layout))
}

/// Whether Lustre has made `layout` up, for a file system on which none has been set.
fn is_built_in(layout: &[u8]) -> bool {
    // `FID_SEQ_LOV_DEFAULT`, in the place where a stored layout names its owner.
    const MARK: u64 = u64::MAX;
    layout.get(8..24).is_some_and(|owner| owner.chunks(8).any(|half| half == MARK.to_le_bytes()))
}
