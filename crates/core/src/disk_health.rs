//! What a storage server may believe of its own disk.
//!
//! ```text
//!             a probe fails
//!   working ────────────────► failed
//!    │   ▲ ◄────────────────
//!    └───┘   a probe passes that began after the last failure
//!   an error in one object
//! ```
//!
//! A *look* is a read of an object from the disk itself, or the sync that sealed it.
//!
//! # Invariants
//!
//! 1. While the disk has failed, no look is trusted.
//! 2. A look is trusted only if it began after the last error in any object, and after the last
//!    recovery. One bad object may be the first of many, and a disk that comes back may have
//!    dropped anything.
//! 3. Only a probe that began after the last failure ends it.

/// A place in the order of one server's events. The default is before all of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

/// What one boot of a server has learned of its disk.
#[derive(Debug, Default)]
pub struct DiskHealth {
    latest: Moment,
    /// The last event after which earlier looks count for nothing.
    doubted_at: Moment,
    failure: Option<Failure>,
}

#[derive(Debug)]
struct Failure {
    reason: String,
    last_seen: Moment,
}

impl DiskHealth {
    /// A moment after all earlier ones. The caller takes one *before* a look or a probe.
    pub fn now(&mut self) -> Moment {
        self.latest.0 += 1;
        self.latest
    }

    /// Why the disk counts as failed, if it does.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|failure| failure.reason.as_str())
    }

    /// Whether an object need not be read again, after a look that `began` then.
    pub fn trusts(&self, began: Moment) -> bool {
        self.failure.is_none() && began > self.doubted_at
    }

    /// Takes note that a stored object gave an error or wrong bytes.
    pub fn note_bad_object(&mut self) {
        self.doubted_at = self.now();
    }

    /// Takes note that a probe failed. Says whether the disk counted as working until now.
    pub fn note_failed_probe(&mut self, reason: String) -> bool {
        let last_seen = self.now();
        self.failure.replace(Failure { reason, last_seen }).is_none()
    }

    /// Takes note that a probe which `began` then has passed. Says whether that ends a failure.
    pub fn note_passed_probe(&mut self, began: Moment) -> bool {
        let has_recovered = self.failure.take_if(|failure| began > failure.last_seen).is_some();
        if has_recovered {
            self.doubted_at = self.now();
        }
        has_recovered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bad_object_casts_doubt_on_every_earlier_look_and_fails_no_disk() {
        let mut health = DiskHealth::default();
        let before = health.now();
        assert!(health.trusts(before));
        assert!(!health.trusts(Moment::default()), "that object was never looked at");

        health.note_bad_object();
        let after = health.now();
        assert!(!health.trusts(before));
        assert!(health.trusts(after));
        assert_eq!(health.failure(), None);
    }

    #[test]
    fn no_look_counts_from_before_or_during_a_failure() {
        let mut health = DiskHealth::default();
        let before = health.now();
        assert!(health.note_failed_probe("EIO".into()));
        let during = health.now();
        assert!(!health.trusts(before) && !health.trusts(during));

        let probe = health.now();
        assert!(health.note_passed_probe(probe));
        let after = health.now();
        assert!(!health.trusts(before) && !health.trusts(during));
        assert!(health.trusts(after));
    }

    #[test]
    fn a_probe_that_a_failure_has_overtaken_does_not_end_it() {
        let mut health = DiskHealth::default();
        health.note_failed_probe("EIO".into());
        let slow_probe = health.now();
        assert!(!health.note_failed_probe("EROFS".into()), "it had failed already");
        assert!(!health.note_passed_probe(slow_probe));
        assert_eq!(health.failure(), Some("EROFS"));
    }

    #[test]
    fn a_probe_of_a_working_disk_changes_nothing() {
        let mut health = DiskHealth::default();
        let look = health.now();
        let probe = health.now();
        assert!(!health.note_passed_probe(probe));
        assert!(health.trusts(look));
    }
}
