//! The catalog's files and open attempts at one moment, and how they change from read to read.

use std::collections::BTreeMap;

use crate::catalog_log::Head;
use crate::records::{File, KeptCheckpoint, OpenAttempt};
use crate::{AttemptId, FileName};

/// Every file and every open attempt, at one moment. The default has yet to be read.
#[derive(Debug, Clone, Default)]
pub struct Snapshot {
    /// How far the catalog had come.
    pub head: Head,
    /// The files, drafts included.
    pub files: BTreeMap<FileName, File>,
    /// The attempts in progress.
    pub open: Vec<OpenAttempt>,
}

/// How a [`Snapshot`] has changed.
#[derive(Debug, Default)]
pub struct SnapshotUpdate {
    /// Whether the whole catalog had to be read. Then anything may have changed, and the other
    /// fields are incomplete.
    pub is_whole: bool,
    /// The files that changed, as they were before. A file that is new was empty.
    pub files: BTreeMap<FileName, File>,
    /// The attempts that were open before.
    pub open: Vec<OpenAttempt>,
    /// The attempts that have ended, and may have written objects.
    pub ended: Vec<AttemptId>,
}

impl Snapshot {
    /// The checkpoints that a file keeps or an open attempt holds. One may come several times.
    pub fn needed_checkpoints(&self) -> impl Iterator<Item = &KeptCheckpoint> {
        let kept = self.files.values().flat_map(|file| &file.checkpoints);
        kept.chain(self.open.iter().flat_map(|open| &open.holds))
    }

    /// The drafts none of whose members has an open attempt. Nobody can use those again.
    pub fn abandoned_drafts(&self) -> impl Iterator<Item = (&FileName, &File)> {
        let has_ended = |run| self.open.iter().all(|open| open.id.run != run);
        self.files.iter().filter(move |(name, file)| {
            name.draft_owner().is_some_and(has_ended) && file.members().all(has_ended)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RunId;
    use crate::draft::{DraftMember, DraftRecord, Stage};
    use crate::records::Purpose;
    use crate::testing::{file_name, open_attempt};

    #[test]
    fn a_draft_is_abandoned_only_when_its_last_member_has_ended() {
        let members = [1, 2]
            .map(|run| DraftMember { owner: RunId(run), overlay: 0, stage: Stage::InUse })
            .into();
        let draft = Some(DraftRecord { members, ..DraftRecord::default() });
        let files = [
            (FileName::of_draft(RunId(1)), File { draft, ..File::default() }),
            (file_name(), File::default()),
        ];
        let open = vec![open_attempt(2, Purpose::Draft, &[])];
        let mut snapshot = Snapshot { files: files.into(), open, ..Snapshot::default() };
        assert_eq!(snapshot.abandoned_drafts().count(), 0);

        snapshot.open.clear();
        let abandoned = Vec::from_iter(snapshot.abandoned_drafts().map(|(name, _)| name));
        assert_eq!(abandoned, [&FileName::of_draft(RunId(1))]);
    }
}
