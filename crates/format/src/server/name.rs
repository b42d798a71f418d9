//! The names of an object's files.

use sheaf_core::{AttemptId, Call, Epoch, ObjectId, RunId};

/// The files that an object can have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Its stripes, while it takes writes.
    Open,
    /// Its stripes and its trailer, which were synced before they got this name.
    Sealed,
    /// The mark of damage.
    Damaged,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Open, Self::Sealed, Self::Damaged];

    /// The name of this file of `object`.
    pub fn name(self, object: ObjectId) -> String {
        match self {
            Self::Open => format!("{object}.open"),
            Self::Sealed => format!("{object}.sealed"),
            Self::Damaged => format!("{object}.damaged"),
        }
    }

    /// The reverse of [`Self::name`]. The server ignores any other name.
    pub fn parse(name: &str) -> Option<(ObjectId, Self)> {
        let mut fields = name.split(['-', '.']);
        let run = RunId(u64::from_str_radix(fields.next()?, 16).ok()?);
        let call = Call(fields.next()?.parse().ok()?);
        let epoch = Epoch(fields.next()?.parse().ok()?);
        let serial = fields.next()?.parse().ok()?;
        let object = ObjectId { attempt: AttemptId { run, call }, epoch, serial };
        Self::ALL.into_iter().find(|kind| kind.name(object) == name).map(|kind| (object, kind))
    }
}
