//! Recording an attempt's outcome in the catalog. The catalog's answer is the outcome, whatever was
//! proposed: a rank that gave up may have recorded another one first.

use sheaf_core::descent::Descendant;
use sheaf_core::image::Root;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{AttemptId, FileName, Outcome, Report, SheafError};

use crate::attempt::Attempt;
use crate::events;

impl Attempt<'_> {
    /// Proposes the `outcome` of a call that changes no file, and gives the one that is recorded.
    pub async fn decide(&self, outcome: Outcome) -> Outcome {
        self.context.backend.decide(self.context, self.id, self.is_open, outcome).await
    }

    /// Commits, unless the attempt is over. `apply` is told how many checkpoints to keep.
    pub async fn commit(
        &self,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Result<(), SheafError> + Sync,
    ) -> Outcome {
        let apply = |record: &mut File, keep| apply(record, keep).map(|()| self.report.clone());
        let ledger = self.context.ledger.having_lacked(self.retry.time_since_first_lack());
        ledger.counting_on(&self.confirmers).commit(self.id, file, apply).await
    }

    /// The past of the checkpoint that the report describes, which follows this `parent` in `file`.
    pub fn descendant_of(&self, file: &FileName, parent: Option<&KeptCheckpoint>) -> Descendant {
        Descendant::of(parent, (self.report.checkpoint, self.id), self.context.own_tips.take(file))
    }

    /// Commits the checkpoint that the report describes, if `base` is still the newest of `file`.
    /// The `root` must come from [`Self::make_durable`].
    pub async fn commit_checkpoint(
        &self,
        file: &FileName,
        base: Option<AttemptId>,
        root: Root,
        descendant: &Descendant,
    ) -> Outcome {
        let Report { checkpoint: number, file_size: size, bytes: declared, .. } = self.report;
        let (time, report) = (self.context.host.date(), self.report.clone());
        let is_draft = file.draft_owner().is_some();
        let new = KeptCheckpoint {
            number,
            attempt: self.id,
            size,
            declared,
            time,
            report: Box::new(report),
            root,
            arrays: Default::default(),
            replaces: 0,
            lineage: None,
            save: None,
            mark: None,
            pin: None,
            descent: (!is_draft).then(|| Box::new(descendant.descent.clone())),
        };
        let report = self.context.backend.commit(self, file, base, new).await?;
        if !is_draft {
            self.context.own_tips.note(file, descendant.tip());
        }
        events::committed(self.id, file, &report);
        Ok(report)
    }
}
