//! The records of a draft: an ordinary file, named after the open attempt that owns it.
//!
//! A draft's record is made only while that attempt is open. So a draft whose owner has no open
//! attempt is abandoned for good, and anyone may remove it.

use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, Kept, Purpose};
use sheaf_core::{AttemptId, Failure, FileName, RunId, Status};

use super::Ledger;
use super::transaction::Key;

fn given_up(owner: AttemptId) -> Failure {
    Status::PeerLost.because(format!("the draft was given up, because attempt {owner} was silent"))
}

impl Ledger {
    /// Makes the draft of an open attempt, with `first` as its only checkpoint. If that is one of
    /// the `real` file's, the draft gets the benefit of any repair since it was held.
    pub async fn start_draft(
        &self,
        owner: AttemptId,
        real: &FileName,
        first: &Kept,
    ) -> Result<(), Failure> {
        let name = FileName::of_draft(owner.run);
        let keys = [Self::keys_of(owner.run, Some(&name)), vec![Key::file(real).into()]].concat();
        self.change(&keys, |transaction| {
            transaction.needs = Some(Copies::Quorum);
            if transaction.attempt(owner)?.is_none() {
                return Ok(Err(given_up(owner)));
            }
            if transaction.get(&Key::file(&name))?.is_none() {
                let now = transaction.as_kept_now(real, first)?;
                let mut file = File::default();
                file.kept.push(Kept {
                    root: now.as_ref().unwrap_or(first).root.clone(),
                    ..first.clone()
                });
                transaction.put_file(&name, &file);
            }
            Ok(Ok(()))
        })
        .await
    }

    /// A draft as it now stands.
    pub async fn draft(&self, owner: RunId) -> Result<Kept, Failure> {
        let name = FileName::of_draft(owner);
        let keys = [Key::file(&name).into()];
        let file = self.change(&keys, |transaction| {
            transaction.needs = Some(Copies::Quorum);
            transaction.get(&Key::file(&name))
        });
        Ok(file.await.unwrap_or_default().begin(&name, Purpose::Load(None))?.remove(0))
    }

    /// As [`Self::draft`], and adds it to what its owner holds, since a repair may yet replace it.
    pub async fn hold_draft(&self, owner: AttemptId) -> Result<Kept, Failure> {
        let name = FileName::of_draft(owner.run);
        self.change(&Self::keys_of(owner.run, Some(&name)), |transaction| {
            transaction.needs = Some(Copies::Quorum);
            let newest = transaction.get(&Key::file(&name))?.and_then(|mut file| file.kept.pop());
            let open = transaction.attempt(owner)?;
            let Some((newest, mut open)) = newest.zip(open) else {
                return Ok(Err(given_up(owner)));
            };
            if !open.holds.contains(&newest) {
                open.holds.push(newest.clone());
                transaction.put(&Key::open(owner.run), &open);
            }
            Ok(Ok(newest))
        })
        .await
    }

    /// Whether an attempt is saving to a draft. Only a hint: of two that do, the second conflicts.
    pub async fn is_draft_busy(&self, owner: RunId) -> bool {
        let name = FileName::of_draft(owner);
        let open = self.insist(|| self.open_attempts()).await;
        open.iter().any(|open| open.file == name && matches!(open.purpose, Purpose::Save(_)))
    }
}
