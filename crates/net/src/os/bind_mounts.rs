//! Finding the directories above one that is reached through a bind mount.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A line of `/proc/self/mountinfo`.
struct Mount<'a> {
    device: &'a [u8],
    /// The directory that is mounted, as a path within its file system.
    source: PathBuf,
    point: PathBuf,
}

/// The other paths to the canonical `dir`, through mounts that show more of its file system.
/// A container may have no such mount.
pub fn wider_paths_to(dir: &Path) -> Vec<PathBuf> {
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    let mut paths = paths_in(&fs::read("/proc/self/mountinfo").unwrap_or_default(), dir);
    // A later mount may cover either end.
    paths.retain(|path| identity(path).is_some_and(|found| Some(found) == identity(dir)));
    paths
}

fn paths_in(table: &[u8], dir: &Path) -> Vec<PathBuf> {
    let mounts = Vec::from_iter(table.split(|byte| *byte == b'\n').filter_map(parse));
    let mut paths = Vec::new();
    for own in &mounts {
        let Ok(within) = dir.strip_prefix(&own.point) else { continue };
        let others = mounts.iter().filter(|it| it.device == own.device && it.source != own.source);
        for other in others {
            let Ok(between) = own.source.strip_prefix(&other.source) else { continue };
            paths.push(other.point.join(between).join(within));
        }
    }
    paths
}

fn parse(line: &[u8]) -> Option<Mount<'_>> {
    let mut fields = line.split(|byte| *byte == b' ').skip(2);
    let device = fields.next()?;
    let source = unescape(fields.next()?)?;
    let point = unescape(fields.next()?)?;
    Some(Mount { device, source, point })
}

/// The kernel writes white space, and the backslash itself, as a backslash and three octal digits.
fn unescape(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsStr::from_bytes(&path).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mount_of_more_of_the_same_file_system_gives_a_path() {
        let table = b"1 0 8:1 / / rw\n2 1 8:2 / /scratch rw\n3 1 8:2 /me/a\\040run /data rw\n";
        assert_eq!(paths_in(table, Path::new("/data/x")), [Path::new("/scratch/me/a run/x")]);
        assert!(paths_in(table, Path::new("/scratch/me/a run/x")).is_empty());
    }
}
