//! The attempts that may have left garbage.
//!
//! An attempt becomes a candidate when it ends, when a manifest that names it stops being kept or
//! held, or when storage is found to have objects of it. Each of these shows that the attempt was
//! opened before the catalog is next read.

use std::collections::{BTreeMap, BTreeSet};

use crate::image::Root;
use crate::snapshot::{Snapshot, SnapshotUpdate};
use crate::{AttemptId, Boot, ServerId};

/// The attempts that wrote the manifest at `root`, or anything that it names.
pub fn attempts_of(root: &Root) -> impl Iterator<Item = AttemptId> {
    root.attempts.iter().copied().chain(root.parts.iter().map(|part| part.object.attempt))
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Candidates {
    /// Those that have become candidates since the catalog was last read. They may still be open.
    unchecked: BTreeSet<AttemptId>,
    /// Those that a read of the catalog has shown to have ended.
    ended: BTreeSet<AttemptId>,
    /// Those that were spared because a manifest that names them could not be read.
    deferred: BTreeSet<AttemptId>,
    /// Whether some candidates were found in storage, and are not known from the catalog.
    some_were_found: bool,
    /// The servers whose every object has been a candidate, each with its boot at the time.
    pub listed_servers: BTreeMap<ServerId, Boot>,
}

impl Candidates {
    pub fn add(&mut self, attempts: impl Iterator<Item = AttemptId>) {
        self.unchecked.extend(attempts);
    }

    /// Adds the `attempts` that a full listing of these `servers` has found.
    pub fn add_found(&mut self, attempts: BTreeSet<AttemptId>, servers: BTreeMap<ServerId, Boot>) {
        self.some_were_found |= !attempts.is_empty();
        self.add(attempts.into_iter());
        self.listed_servers.extend(servers);
    }

    /// Adds the attempts that `update` has ended or released, and checks all against `snapshot`.
    pub fn note_read(&mut self, snapshot: &Snapshot, update: SnapshotUpdate) {
        let Snapshot { files, open, .. } = snapshot;
        if update.is_whole {
            self.listed_servers.clear();
        }
        let was_kept = update.files.iter().map(|(name, file)| (name, &file.checkpoints));
        let was_held = update.open.iter().map(|open| (&open.file, &open.holds));
        for (name, before) in was_kept.chain(was_held) {
            let kept = files.get(name).into_iter().flat_map(|file| &file.checkpoints);
            let held = open.iter().filter(|open| open.file == *name).flat_map(|open| &open.holds);
            let needed: BTreeSet<_> = kept.chain(held).map(|it| &it.root.parts).collect();
            let released = before.iter().filter(|it| !needed.contains(&it.root.parts));
            self.add(released.flat_map(|checkpoint| attempts_of(&checkpoint.root)));
        }
        self.add(update.ended.into_iter());
        self.ended.append(&mut self.unchecked);
        // An attempt that is open becomes a candidate again when it ends.
        open.iter().for_each(|open| _ = self.ended.remove(&open.id));
    }

    pub fn ended(&self) -> &BTreeSet<AttemptId> {
        &self.ended
    }

    pub fn are_all_checked(&self) -> bool {
        self.unchecked.is_empty()
    }

    pub fn some_were_found(&self) -> bool {
        self.some_were_found
    }

    /// These `servers` may still have garbage of attempts that are no longer candidates.
    pub fn list_again(&mut self, servers: &BTreeSet<ServerId>) {
        self.listed_servers.retain(|server, _| !servers.contains(server));
    }

    /// The garbage of these `attempts` has been deleted, except for those that were `spared`.
    pub fn finish(&mut self, attempts: &[AttemptId], spared: &BTreeSet<AttemptId>) {
        attempts.iter().for_each(|attempt| _ = self.ended.remove(attempt));
        self.deferred.extend(attempts.iter().filter(|attempt| spared.contains(attempt)));
    }

    pub fn end_round(&mut self) {
        let remain = [&self.unchecked, &self.ended, &self.deferred];
        self.some_were_found &= remain.iter().any(|attempts| !attempts.is_empty());
    }

    pub fn retry_deferred(&mut self) {
        self.unchecked.append(&mut self.deferred);
    }

    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }
}
