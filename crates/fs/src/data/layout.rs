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

use rustix::fs::{self, AtFlags, Mode, OFlags, StatxFlags, XattrFlags, fgetxattr, fsetxattr};

use crate::names::beneath::Dir;
use crate::names::client_cache::ClientCache;
use crate::{attribute, sys};
use crate::{if_present, parent_dir};

/// For a directory, this is the layout that its new files get: its own, or else the file system's.
const LAYOUT: &CStr = c"lustre.lov";
/// How a layout begins that has no pool, mirrors or components: `LOV_USER_MAGIC_V1`.
const PLAIN: [u8; 4] = 0x0BD1_0BD0_u32.to_le_bytes();
/// The same with a pool: `LOV_USER_MAGIC_V3`.
const POOLED: [u8; 4] = 0x0BD3_0BD0_u32.to_le_bytes();
/// How a layout with components or mirrors begins: `LOV_USER_MAGIC_COMP_V1`.
const COMPOSITE: [u8; 4] = 0x0BD6_0BD0_u32.to_le_bytes();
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

/// The unit in which the file at `path` is spread over servers.
pub fn stripe_of(cache: &ClientCache, root: &Dir, path: &str) -> io::Result<u64> {
    let block = root.stat(path, StatxFlags::empty())?.stx_blksize.into();
    if !cache.is_lustre(&root.parent_of(path)?.0)? {
        return Ok(block);
    }
    // Lustre's block is a constant. A descriptor that only reads would have the image taken for read, and copied.
    let (file, _) = root.open_file(path, OFlags::WRONLY)?;
    Ok(layout_of(&file)?.and_then(|layout| stripe_in(&layout)).unwrap_or(block))
}

/// The least length that is whole stripes in each component of a `layout`, as `lustre_user.h` defines that.
fn stripe_in(layout: &[u8]) -> Option<u64> {
    /// In `lov_comp_md_v1`: where `lcm_entry_count` and the entries are, and how long one is.
    const COUNT: usize = 14;
    const ENTRIES: usize = 32;
    const ENTRY: usize = 48;
    /// In an entry, where `lcme_offset` is.
    const OFFSET: usize = 24;
    if !layout.starts_with(&COMPOSITE) {
        return plain_stripe_in(layout);
    }
    let count = u16::from_le_bytes(field(layout, COUNT)?);
    let stripes = (0..usize::from(count)).filter_map(|index| {
        let offset = u32::from_le_bytes(field(layout, ENTRIES + index * ENTRY + OFFSET)?);
        plain_stripe_in(layout.get(offset as usize..)?)
    });
    stripes.reduce(|one, other| (one / greatest_common_divisor(one, other)).saturating_mul(other))
}

/// The stripe of a `lov_user_md_v1`, or of a `lov_user_md_v3`, which adds a pool.
fn plain_stripe_in(layout: &[u8]) -> Option<u64> {
    const STRIPE_SIZE: usize = 24;
    let stripe = u32::from_le_bytes(field(layout, STRIPE_SIZE)?);
    let is_plain = layout.starts_with(&PLAIN) || layout.starts_with(&POOLED);
    (is_plain && stripe > 0).then_some(stripe.into())
}

fn field<const BYTES: usize>(layout: &[u8], at: usize) -> Option<[u8; BYTES]> {
    layout.get(at..)?.first_chunk().copied()
}

fn greatest_common_divisor(one: u64, other: u64) -> u64 {
    if other == 0 { one } else { greatest_common_divisor(other, one % other) }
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

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u32 = 1 << 20;

    fn plain(magic: [u8; 4], stripe: u32) -> Vec<u8> {
        [&magic[..], &[1, 0, 0, 0], &[7; 16], &stripe.to_le_bytes(), &[2, 0, 0, 0]].concat()
    }

    fn composite(components: &[Vec<u8>]) -> Vec<u8> {
        let count = components.len();
        let mut layout =
            [&COMPOSITE[..], &[0; 10], &(count as u16).to_le_bytes(), &[0; 16]].concat();
        for index in 0..count {
            let offset = (32 + 48 * count + 32 * index) as u32;
            layout.extend([&[9; 24][..], &offset.to_le_bytes(), &[0; 20]].concat());
        }
        [layout, components.concat()].concat()
    }

    #[test]
    fn a_layout_gives_a_length_that_is_whole_stripes_everywhere() {
        assert_eq!(stripe_in(&plain(PLAIN, 16 * MIB)), Some(16 << 20));
        let progressive = composite(&[plain(POOLED, 6 * MIB), plain(PLAIN, 4 * MIB)]);
        assert_eq!(stripe_in(&progressive), Some(12 << 20));
    }

    #[test]
    fn a_layout_that_is_unknown_or_cut_short_gives_none() {
        assert_eq!(stripe_in(&plain([1; 4], MIB)), None);
        assert_eq!(stripe_in(&composite(&[plain(PLAIN, MIB)])[..90]), None);
    }
}
