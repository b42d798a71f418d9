//! The checkpoints that a server's copy of the catalog names.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::catalog_log::Changes;
use sheaf_core::codec::scramble;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Checkpoint, FileName, ObjectId};
use sheaf_format::Stored;

use super::damage::value_of;
use crate::keys::{Key, file_of};

/// The checkpoints in a copy, by the attempts that saved them. Drafts are left out.
#[derive(Default)]
pub struct CopyCheckpoints(BTreeMap<AttemptId, Named>);

#[derive(PartialEq, Eq)]
struct Named {
    file: FileName,
    number: Checkpoint,
    /// The object that has its manifest. Every repair stores another.
    manifest: Option<ObjectId>,
}

/// The files in a `copy` whose records can be read, without the drafts.
fn files_in(copy: &Changes) -> impl Iterator<Item = (FileName, File)> {
    copy.records.iter().filter_map(|(key, stored)| {
        let name = file_of(key).filter(|name| name.draft_owner().is_none())?;
        Some((name, File::decode(value_of(key, stored.as_ref()?).ok()?).ok()?))
    })
}

impl CopyCheckpoints {
    /// Every attempt whose objects a checkpoint in `copy` needs.
    pub fn writers_in(copy: &Changes) -> BTreeSet<AttemptId> {
        let mut writers = BTreeSet::new();
        for kept in files_in(copy).flat_map(|(_, record)| record.checkpoints) {
            writers.extend(kept.root.parts.iter().map(|part| part.object.attempt));
            writers.extend(&kept.root.attempts);
        }
        writers
    }

    /// The checkpoints in the records of `copy`.
    pub fn of(copy: &Changes) -> Self {
        let mut found = BTreeMap::new();
        for (name, record) in files_in(copy) {
            for kept in record.checkpoints {
                let manifest = kept.root.parts.first().map(|part| part.object);
                found.insert(
                    kept.attempt,
                    Named { file: name.clone(), number: kept.number, manifest },
                );
            }
        }
        Self(found)
    }

    /// Whether `changes` have the record of any file but a draft.
    pub fn may_change_by(changes: &Changes) -> bool {
        changes.records.keys().filter_map(|key| file_of(key)).any(|it| it.draft_owner().is_none())
    }

    /// Whether every one is still kept after `changes`, in the same objects. One that has been
    /// repaired is not: its new objects may have been on the disks that a backup has replaced.
    pub fn all_outlast(&self, changes: &Changes) -> bool {
        let changed = Self::of(changes);
        let is_untouched =
            |file| changes.since.is_some() && !changes.records.contains_key(&Key::file(file).0);
        self.0
            .iter()
            .all(|(attempt, ours)| is_untouched(&ours.file) || changed.0.get(attempt) == Some(ours))
    }

    /// For each, the attempt that last repaired it, or else the one that saved it.
    pub fn last_commits(&self) -> impl Iterator<Item = AttemptId> {
        self.0.iter().map(|(saved_by, named)| named.manifest.map_or(*saved_by, |it| it.attempt))
    }

    /// The files and numbers of those that `other` lacks.
    pub fn lacking_in(&self, other: &Self) -> impl Iterator<Item = (FileName, Checkpoint)> {
        let lacking = self.0.iter().filter(|(attempt, _)| !other.0.contains_key(attempt));
        lacking.map(|(_, named)| (named.file.clone(), named.number))
    }

    /// A number that is the same for copies which name the same checkpoints.
    pub fn digest(&self) -> u64 {
        let add = |digest, id: &AttemptId| scramble(scramble(digest ^ id.run.0) ^ id.call.0);
        self.0.keys().fold(0, add)
    }
}
