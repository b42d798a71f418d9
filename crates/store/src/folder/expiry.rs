//! Letting old checkpoints expire under the one that a change has committed, while it still has the turn.
//!
//! Only the length of each file shows that a checkpoint which is to stay is whole. That is a call for each, and
//! a large job's checkpoint has thousands. So its outcome comes first, and the expiry follows in the background.
//!
//! Leaving the job waits for such an expiry. The job's death, or anybody's next commit, cuts it short. The next
//! save then finds a checkpoint too many, and makes up for that before its outcome. So none pile up.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use sheaf_core::folder::{
    Condition, Description, Expiry, FEW_FILES, FolderOptions, Found, group_of, object_path,
};
use sheaf_core::{Checkpoint, SheafError, Status, timeouts};
use sheaf_net::Step;

use super::Folder;
use super::change::Change;
use super::checkpoints::is_damage;
use super::doubt::Rotten;
use super::objects::for_all;

/// While a file has fewer checkpoints than it keeps, so many are looked at. The rest are taken to be
/// whole, since none can expire for their sake.
const MOST_INSPECTED: usize = 8;

/// When the old checkpoints expire.
pub(super) enum Due {
    /// These do, as soon as the commit is durable.
    Now(Result<Vec<Checkpoint>, SheafError>),
    /// Nothing has been looked at yet. The file has these numbers.
    AfterOutcome(Vec<Checkpoint>),
}

/// What a look at an older checkpoint has found.
#[derive(Clone, Copy)]
struct Inspected {
    number: Checkpoint,
    condition: Condition,
    /// How many checkpoints it asks to keep, if its description was read.
    keep: Option<NonZero<u32>>,
}

/// How many of the file's `numbers` should have expired before the checkpoint that has this `description`.
fn missed(description: &Description, numbers: &[Checkpoint]) -> usize {
    let older = numbers.iter().filter(|number| **number < description.checkpoint.number);
    older.count().saturating_sub(description.policy.keep.get() as usize)
}

impl Folder {
    /// Waits for the expiries that have followed their outcomes, for as long as the file system answers.
    pub async fn finish_expiries(&self) {
        tokio::select! {
            biased;
            () = self.late_expiries.wait_until(|count| *count == 0) => {}
            () = self.until_silent(timeouts::FOLDER_FIRST_LATE_CALL) => {}
        }
    }
}

impl Change {
    /// Begins the expiry under the checkpoint just `committed`, by a job with these `options`.
    pub(super) async fn plan_expiry(&self, committed: &Description, options: FolderOptions) -> Due {
        let numbers = match self.checkpoints.numbers().await {
            Ok(numbers) => numbers,
            Err(why) => return Due::Now(Err(why)),
        };
        self.note_missing_ancestors(committed, &numbers).await;
        if committed.objects.len() > FEW_FILES && missed(committed, &numbers) == 0 {
            return Due::AfterOutcome(numbers);
        }
        Due::Now(self.expiring(committed, numbers, options).await)
    }

    /// The expiry that is [`Due::AfterOutcome`]. It counts as begun at once, or the job could leave before it.
    pub(super) fn expire_late(
        self,
        committed: Description,
        numbers: Vec<Checkpoint>,
        options: FolderOptions,
    ) -> impl Future<Output = ()> {
        self.folder.late_expiries.update(|count| *count += 1);
        async move {
            self.expire_or_leave(self.expiring(&committed, numbers, options).await).await;
            self.folder.late_expiries.update(|count| *count -= 1);
        }
    }

    /// Those of the file's `numbers` that expire under the checkpoint that has this `description`.
    pub(super) async fn expiring(
        &self,
        description: &Description,
        numbers: Vec<Checkpoint>,
        options: FolderOptions,
    ) -> Result<Vec<Checkpoint>, SheafError> {
        let inspected = self.inspect_older(description, numbers).await?;
        let keep = description.policy.keep;
        // Its description was late when the save began. The next save learns of it.
        if inspected.iter().any(|older| older.keep > Some(keep)) {
            return Ok(Vec::new());
        }
        let may_have_raised_keep = |older: &&Inspected| {
            let is_unheard =
                older.condition == Condition::Unknown && !description.follows(older.number);
            description.keep_lost_with == Some(older.number) || is_unheard && options.keep.is_none()
        };
        if let Some(lost) = inspected.iter().find(may_have_raised_keep) {
            let dir = self.folder.files.show(&self.checkpoints.dir_of(lost.number));
            tracing::warn!(
                "no checkpoint of {} expires, since a damaged description may have asked to keep \
                 more than {keep}. Set SHEAF_KEEP, or remove {dir}",
                self.checkpoints.file
            );
            return Ok(Vec::new());
        }
        let mut expiry = Expiry::new(description.policy, &description.checkpoint);
        let expiring = inspected.iter().filter(|it| expiry.expires(it.number, it.condition));
        Ok(expiring.map(|older| older.number).collect())
    }

    /// Looks at the checkpoints before the one that has this `description`, the newest first, if any could expire.
    async fn inspect_older(
        &self,
        description: &Description,
        numbers: Vec<Checkpoint>,
    ) -> Result<Vec<Inspected>, SheafError> {
        let mut older = numbers.clone();
        older.retain(|number| *number < description.checkpoint.number);
        let keep = description.policy.keep.get() as usize;
        if older.len() < keep && description.checkpoint.replaces == 0 {
            return Ok(Vec::new());
        }
        let rotten = self.checkpoints.rotten().await?;
        self.checkpoints.forget_rot(&rotten, &numbers).await;
        let patience = timeouts::folder_expiry_patience(missed(description, &numbers));
        let inspect = async |(age, number): (usize, Checkpoint), is_surplus: bool| {
            if older.len() < keep && age >= MOST_INSPECTED {
                return Ok(Inspected { number, condition: Condition::Whole(number), keep: None });
            }
            let inspected = self.inspect(number, is_surplus, &rotten, patience).await;
            let inspected = inspected.inspect_err(|why| self.warn_cannot_expire(number, why));
            // What cannot be read neither expires, nor counts as one of those that are kept.
            let unknown = Inspected { number, condition: Condition::Unknown, keep: None };
            Ok(inspected.ok().flatten().unwrap_or(unknown))
        };
        let mut newer = Vec::from_iter(older.iter().rev().copied().enumerate());
        let rest = newer.split_off(newer.len().min(keep - 1));
        let mut inspected = for_all(newer, |checkpoint| inspect(checkpoint, false)).await?;
        let mut trial = Expiry::new(description.policy, &description.checkpoint);
        for older in &inspected {
            trial.expires(older.number, older.condition);
        }
        inspected.extend(for_all(rest, |it| inspect(it, trial.has_enough())).await?);
        Ok(inspected)
    }

    /// Gives nothing if the description is damaged or stuck. One that `is_surplus` expires whole or not.
    async fn inspect(
        &self,
        number: Checkpoint,
        is_surplus: bool,
        rotten: &Rotten,
        patience: Duration,
    ) -> Result<Option<Inspected>, SheafError> {
        let found = self.checkpoints.get_unless_stuck(number, patience).await.transpose()?;
        let Some(Some(Found { description: Ok(description), .. })) = found else { return Ok(None) };
        let condition = match is_surplus {
            true => self.check_open(&description).await.map(|()| Condition::Incomplete)?,
            false => self.condition_given(&description, rotten, patience).await?,
        };
        Ok(Some(Inspected { number, condition, keep: Some(description.policy.keep) }))
    }

    /// Fails if a directory of the checkpoint is closed to this user. One name in each shows that.
    async fn check_open(&self, description: &Description) -> Result<(), SheafError> {
        let objects = description.objects.keys().map(|object| (group_of(*object), *object));
        let find = async |object| match self
            .folder
            .exists(&object_path(&description.checkpoint.root.dir, object))
            .await
        {
            Err(error) if !is_damage(&error) => Err(error),
            _ => Ok(()),
        };
        for_all(BTreeMap::from_iter(objects).into_values(), find).await.map(drop)
    }

    /// Removes the checkpoints of these `numbers`, the oldest first.
    pub(super) async fn expire(&self, numbers: Vec<Checkpoint>) -> Result<(), SheafError> {
        for number in numbers.into_iter().rev() {
            self.folder.host.step(Step::Expiring).await;
            match self.remove_checkpoint(number).await {
                // This does not pass by itself, so stopping here would keep all later ones for good.
                Err(why) if why.status == Status::Denied => self.warn_cannot_expire(number, &why),
                removed => removed?,
            }
        }
        Ok(())
    }

    /// As [`Self::expire`], for a save whose success does not depend on it.
    pub(super) async fn expire_or_leave(&self, numbers: Result<Vec<Checkpoint>, SheafError>) {
        if let Err(why) = async { self.expire(numbers?).await }.await {
            tracing::info!("old checkpoints are left to the next save: {why}");
        }
    }

    fn warn_cannot_expire(&self, number: Checkpoint, why: &SheafError) {
        let file = &self.checkpoints.file;
        if why.status != Status::Denied {
            return tracing::warn!("checkpoint {number} of {file} cannot expire now: {why}");
        }
        let dir = self.folder.files.show(&self.checkpoints.dir_of(number));
        tracing::warn!(
            "checkpoint {number} of {file} cannot expire until this user may read and write {dir}: {why}"
        );
    }
}
