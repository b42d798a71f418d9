//! Giving each version of a flat file a second of its own.
//!
//! `rsync` takes a file for unchanged if its length and the second of its last write are. With `-H` it
//! then links the newer checkpoint's image to the old bytes in the backup.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::OFlags;

use super::beneath::Dir;
use super::marks::stamp;
use crate::rights::privacy::is_refusal;

const SECOND: i128 = 1_000_000_000;
/// A time further ahead is a wrong clock's, or a user's, and must not pass to all later versions.
const MOST_SECONDS_AHEAD: i128 = 24 * 3600;

/// The time for a file that was written at `own`, if that must change to lie in a later second than the `earlier`.
fn later_time(own: i128, earlier: &[i128]) -> Option<i128> {
    let leads = earlier.iter().map(|time| time.div_euclid(SECOND) - own.div_euclid(SECOND));
    let lead = leads.filter(|lead| (0..MOST_SECONDS_AHEAD).contains(lead)).max()?;
    Some(own + (lead + 1) * SECOND)
}

/// See [`Names::date_after`](super::Names::date_after). Says whether the caller must wait for that second.
pub fn date_after(root: &Dir, path: &str, earlier: &[i128]) -> io::Result<bool> {
    let found = stamp(root, path)?;
    let time = later_time(found.modified, earlier).and_then(|time| u64::try_from(time).ok());
    let Some(time) = time else { return Ok(false) };
    let (file, _) = root.open_file(path, OFlags::RDONLY)?;
    match file.set_modified(UNIX_EPOCH + Duration::from_nanos(time)) {
        Err(error) if is_refusal(&error) => return Ok(true),
        set => set?,
    }
    // The mark will have this time. If a power cut undid it, the image would look edited.
    file.sync_all()?;
    // Without a time of birth, going back tells by this time which images came before it.
    Ok(found.born == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_moves_just_past_the_latest_that_is_not_far_ahead() {
        let own = 100 * SECOND + 7;
        assert_eq!(later_time(own, &[99 * SECOND + 9]), None);
        assert_eq!(later_time(own, &[100 * SECOND]), Some(own + SECOND));
        assert_eq!(later_time(own, &[own + 5 * SECOND, own, i128::MAX]), Some(own + 6 * SECOND));
    }
}
