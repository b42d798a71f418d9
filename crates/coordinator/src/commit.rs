//! Recording an attempt's outcome in the catalog. The catalog's answer is the outcome, whatever was
//! proposed: a rank that gave up may have recorded another one first.

use std::sync::atomic::Ordering::SeqCst;

use sheaf_core::arrays::Contents;
use sheaf_core::image::Root;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{FileName, Outcome, Report, SheafError};
use sheaf_format::Stored;

use crate::attempt::Attempt;
use crate::events;

impl Attempt<'_> {
    /// Proposes the `outcome` of a call that changes no file, and gives the one that is recorded.
    pub async fn decide(&self, outcome: Outcome) -> Outcome {
        self.note_proposal();
        match self.is_open {
            true => self.context.ledger.close(self.id, outcome).await,
            false => self.context.ledger.decide(self.id, outcome).await,
        }
    }

    fn note_proposal(&self) {
        self.proposed.inspect(|proposed| proposed.store(self.id.call.0, SeqCst));
    }

    /// Commits, unless the attempt is over. `apply` is told how many checkpoints to keep.
    pub async fn commit(
        &self,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Result<(), SheafError> + Sync,
    ) -> Outcome {
        let apply = |record: &mut File, keep| apply(record, keep).map(|()| self.report.clone());
        self.note_proposal();
        self.context.ledger.commit(self.id, file, apply).await
    }

    /// Commits the checkpoint that the report describes, if `base` is still the newest of `file`.
    /// The `root` must come from [`Self::make_durable`].
    pub async fn commit_checkpoint(
        &self,
        file: &FileName,
        base: Option<&KeptCheckpoint>,
        root: Root,
        arrays: Contents,
    ) -> Outcome {
        let Report { checkpoint: number, file_size: size, bytes: declared, .. } = self.report;
        let (time, report) = (self.context.host.date(), self.report.clone());
        let new =
            KeptCheckpoint { number, attempt: self.id, size, declared, time, report, root, arrays };
        let base = base.map(|base| base.attempt);
        let add = |record: &mut File, keep| {
            let keep = self.file_policy.map_or(keep, |policy| policy.keep.get());
            record.policy = self.file_policy;
            record.commit(file, base, new.clone(), keep, File::stored_size)
        };
        let report = self.commit(file, add).await?;
        if let Some(folder) = self.flat_folder() {
            self.context.publish(folder, self.id, file).await;
        }
        events::committed(self.id, file, &report);
        Ok(report)
    }
}
