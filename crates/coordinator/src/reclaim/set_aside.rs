//! Freeing the damaged checkpoints that jobs have set aside on servers. [`File::may_yield_room`] has the rule.

use sheaf_core::image::{Blob, Group, LostParts, Stripe};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{AttemptId, ByteRange, FileName, SheafError, Status};
use sheaf_store::SegmentReader;

use crate::Context;

impl Context {
    /// Frees them for an `attempt` that lacks room, unless that is only a repair.
    pub(super) async fn free_set_aside(&self, attempt: AttemptId) -> Result<(), SheafError> {
        let snapshot = self.snapshot().await?;
        let saves = |purpose| matches!(purpose, Purpose::Save(_) | Purpose::Draft);
        if !snapshot.open.iter().any(|open| open.id == attempt && saves(open.purpose)) {
            return Ok(());
        }
        for (name, aside) in &snapshot.files {
            if aside.may_yield_room().next().is_none()
                || !self.has_whole_successor(&snapshot, name, aside).await
            {
                continue;
            }
            let mut damaged = Vec::new();
            for kept in aside.may_yield_room() {
                // Nothing holds it. If a repair has moved its parts meanwhile, its record has changed, and it stays.
                if self.read_what_lacks(kept).await.is_err_and(|why| why.status == Status::Corrupt)
                {
                    tracing::warn!(
                        "removing checkpoint {} of {name} for lack of room",
                        kept.number
                    );
                    damaged.push(kept.clone());
                }
            }
            if !damaged.is_empty() {
                let remove = |file: &mut File| {
                    file.yield_room(&damaged);
                    Ok(())
                };
                self.ledger.edit_file(name, remove).await??;
                self.end_repairs_of(name).await?;
            }
        }
        Ok(())
    }

    /// Whether the file that `aside` has come from has a whole checkpoint that was saved since.
    async fn has_whole_successor(
        &self,
        snapshot: &Snapshot,
        name: &FileName,
        aside: &File,
    ) -> bool {
        let Some((origin, by)) = name.set_aside_from() else { return false };
        let Some(file) = snapshot.files.get(&origin) else { return false };
        for kept in file.saved_since(aside, by) {
            if kept.check_settled(&origin).is_ok() && self.read_what_lacks(kept).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Reads the groups of a checkpoint of which the servers confirm too few stripes. A server remembers any
    /// damage that a reader has met, so the rest need not be read while a save waits.
    async fn read_what_lacks(&self, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        let reader = self.server_reader();
        let manifest = reader.manifest(&kept.root).await?;
        reader.arrays(kept).await?;
        let lacking: LostParts =
            self.servers.confirm(manifest.parts().into_iter()).await.into_keys().collect();
        let lacks = |stripe: &&Stripe| lacking.contains(&(stripe.server, stripe.object));
        let is_short = |group: &Group| group.stripes.iter().filter(lacks).count() > group.parity();
        let is_in_doubt = |blob: &&Blob| blob.groups().iter().any(is_short);
        for segment in manifest.segments().values() {
            if segment.parts.iter().any(|part| lacking.contains(&(part.server, part.object))) {
                let entries = reader.entries(segment).await?;
                for blob in entries.iter().map(|entry| &entry.data).filter(is_in_doubt) {
                    reader.read(blob, ByteRange::ALL).await?;
                }
            }
        }
        Ok(())
    }

    /// A repair would hold all the room of a `removed` file until it had mended that. One that was needed begins again.
    async fn end_repairs_of(&self, removed: &FileName) -> Result<(), SheafError> {
        for open in self.ledger.open_attempts().await? {
            if open.purpose == Purpose::Repair && open.file == *removed {
                self.ledger.end_lapsed(open.id).await?;
            }
        }
        Ok(())
    }
}
