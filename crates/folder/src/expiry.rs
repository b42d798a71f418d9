//! Letting old checkpoints expire under the one that a change has committed, while it still has the turn.
//!
//! It takes nothing on trust from the save: it sees for itself that the new checkpoint is whole, and that no
//! description or note asks to keep more. An answer that does not come only puts it off.
//!
//! Where a file keeps one checkpoint, none expires until all of the one that stays has been read from the disk.
//! Nothing records a reading, so only this process's own counts. [`Change::confirm`] has that rule.
//!
//! Otherwise only the length of each file shows that a checkpoint which is to stay is whole. That is a call
//! for each, and a large job's checkpoint has thousands. So its outcome comes first, and the expiry follows
//! in the background.
//!
//! Leaving the job waits for such an expiry. The job's death, or anybody's next commit, cuts it short. The next
//! save then finds a checkpoint too many, and makes up for that before its outcome. So none pile up.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use futures::future::join3;
use sheaf_core::expiry::{Condition, Expiry};
use sheaf_core::folder::{
    Asks, Description, FEW_FILES, FolderOptions, Found, group_of, object_path,
};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status, timeouts};

use super::Folder;
use super::change::Change;
use super::checkpoints::{is_damage, keep_noted_in, numbers_in};
use super::deleting::{Standing, Unpinned};
use super::doubt::Rotten;
use super::objects::for_all;
use super::pins::without_pinned;
use super::stuck::Late;

/// While a file has fewer checkpoints than it keeps, so many are looked at. The rest stay, and none
/// can expire for their sake.
const MOST_INSPECTED: usize = 8;

/// When the old checkpoints expire.
pub(super) enum Due {
    /// These do, as soon as the commit is durable.
    Now(Result<Vec<Unpinned>, SheafError>),
    /// Nothing has been looked at yet. The file has these numbers, beside those that are known to be pinned.
    AfterOutcome(Vec<Checkpoint>),
}

/// Checkpoints that may expire, as far as lengths show. [`Change::confirm`] has the last word.
#[derive(Default)]
pub(super) struct PushedOut {
    pub checkpoints: Vec<Unpinned>,
    /// The newest that seems whole, and so stays.
    by: Option<KeptCheckpoint>,
}

/// What a look at an older checkpoint has found.
struct Inspected {
    number: Checkpoint,
    condition: Condition,
    unpinned: Option<Unpinned>,
    asks: Asks,
}

impl Inspected {
    /// A checkpoint that neither expires nor counts, since too little is known of it.
    fn unknown(number: Checkpoint, asks: Asks) -> Self {
        Self { number, condition: Condition::Unknown, unpinned: None, asks }
    }
}

/// How many of the file's `numbers` should have expired before the checkpoint that has this `description`.
fn missed(description: &Description, numbers: &[Checkpoint]) -> usize {
    let older = numbers.iter().filter(|number| **number < description.checkpoint.number);
    older.count().saturating_sub(description.policy.keep.get() as usize)
}

/// Those of the `inspected` that expire under the checkpoint that has this `description`, if that is whole.
fn pushed_out_by(description: &Description, inspected: &[Inspected]) -> Vec<Unpinned> {
    let mut expiry = Expiry::new(description.policy.keep.get(), &description.checkpoint);
    let expiring = inspected.iter().filter(|it| expiry.expires(it.number, it.condition));
    expiring.filter_map(|older| older.unpinned.clone()).collect()
}

impl Folder {
    /// Waits for the expiries that have followed their outcomes, and for the flat files that are catching
    /// up, for as long as the file system answers.
    pub async fn finish_expiries(&self) {
        tokio::select! {
            biased;
            () = self.promised_chores.wait_until(|count| *count == 0) => {}
            () = self.until_silent(timeouts::FOLDER_FIRST_LATE_CALL) => {}
        }
    }
}

impl Change {
    /// Begins the expiry under the checkpoint just `committed`, by a job with these `options`.
    pub(super) async fn plan_expiry(&self, committed: &Description, options: FolderOptions) -> Due {
        let names = match self.folder.list(&self.checkpoints.dir).await {
            Ok(names) => names,
            Err(why) => return Due::Now(Err(why)),
        };
        self.note_holds(&names);
        let numbers = numbers_in(&names);
        self.note_missing_ancestors(committed, &numbers).await;
        self.checkpoints.forget_notes(&names, &numbers).await;
        let numbers = without_pinned(numbers, &committed.pinned_before);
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
        self.folder.promised_chores.update(|count| *count += 1);
        async move {
            let expiring = self.expiring(&committed, numbers, options).await;
            self.expire_or_leave(expiring).await;
            self.folder.promised_chores.update(|count| *count -= 1);
        }
    }

    /// Those of the file's `numbers` that expire under the checkpoint just `committed`. If the file keeps
    /// no other, its save must have read that back.
    async fn expiring(
        &self,
        committed: &Description,
        numbers: Vec<Checkpoint>,
        options: FolderOptions,
    ) -> Result<Vec<Unpinned>, SheafError> {
        let patience = timeouts::folder_expiry_patience(missed(committed, &numbers));
        let mut pushed_out = self.pushed_out(committed, numbers, options, Duration::ZERO).await?;
        let spared = committed.checkpoint.kept_for_error_exit();
        pushed_out.checkpoints.retain(|old| Some(old.number()) != spared);
        let mut read_back = Some(committed.checkpoint.attempt);
        self.confirm(pushed_out, committed.policy.keep, &mut read_back, patience).await
    }

    /// Gives the `pushed_out`, once it is safe to remove them from a file that may `keep` so
    /// few. `read_back` remembers the save whose checkpoint this process has read to its end.
    pub(super) async fn confirm(
        &self,
        pushed_out: PushedOut,
        keep: NonZero<u32>,
        read_back: &mut Option<AttemptId>,
        patience: Duration,
    ) -> Result<Vec<Unpinned>, SheafError> {
        let PushedOut { checkpoints, by } = pushed_out;
        let Some(staying) = by.filter(|_| !checkpoints.is_empty()) else { return Ok(Vec::new()) };
        if keep.get() == 1 && *read_back != Some(staying.attempt) {
            let read = Box::pin(self.folder.read_back_kept(&staying, patience)).await;
            if let Err(damage) = &read
                && damage.status == Status::Corrupt
            {
                Box::pin(self.checkpoints.report_rot(&staying, damage)).await;
            }
            read?;
            *read_back = Some(staying.attempt);
        }
        Ok(checkpoints)
    }

    /// Those of the file's `numbers` that may expire under the checkpoint that has this `description`.
    pub(super) async fn pushed_out(
        &self,
        description: &Description,
        numbers: Vec<Checkpoint>,
        options: FolderOptions,
        least_patience: Duration,
    ) -> Result<PushedOut, SheafError> {
        let patience = timeouts::folder_expiry_patience(missed(description, &numbers));
        let patience = self.folder.stuck.allowing_for_slowness(patience.max(least_patience));
        let keep = description.policy.keep;
        let inspected = self.inspect_older(description, numbers.clone(), patience).await?;
        let objects = |it: &&Inspected| it.asks.may_exceed(it.number, description, options);
        if let Some(older) = inspected.iter().find(objects) {
            self.warn_none_expires(older, keep);
            return Ok(PushedOut::default());
        }
        let expiring = pushed_out_by(description, &inspected);
        if expiring.is_empty() {
            return Ok(PushedOut::default());
        }
        match self.inspect_newest(description, patience).await? {
            Condition::Whole(_) => {
                Ok(PushedOut { checkpoints: expiring, by: Some(description.checkpoint.clone()) })
            }
            Condition::Unknown | Condition::Pinned => Ok(PushedOut::default()),
            // It neither counts nor replaces any. But an earlier commit may have left some behind.
            Condition::Incomplete => {
                let mut extra = description.clone();
                extra.policy.keep = extra.policy.keep.saturating_add(1);
                extra.checkpoint.replaces = 0;
                extra.checkpoint.pin = None;
                let inspected = Box::pin(self.inspect_older(&extra, numbers, patience)).await?;
                let checkpoints = pushed_out_by(&extra, &inspected);
                let whole = inspected.iter().find(|it| matches!(it.condition, Condition::Whole(_)));
                let Some(whole) = whole.filter(|_| !checkpoints.is_empty()) else {
                    return Ok(PushedOut::default());
                };
                let found = self.checkpoints.get_unless_stuck(whole.number, patience).await;
                let found = found.unwrap_or(Ok(None))?.and_then(|it| it.description.ok());
                Ok(PushedOut { checkpoints, by: found.map(|it| it.checkpoint) })
            }
        }
    }

    /// The condition of the checkpoint that has this `description`. It is unknown if that is late or has
    /// gone, or if a note asks to keep more than it does, since nothing may expire then.
    async fn inspect_newest(
        &self,
        description: &Description,
        patience: Duration,
    ) -> Result<Condition, SheafError> {
        let (file, number) = (&self.checkpoints.file, description.checkpoint.number);
        let (checkpoints, owned) = (self.checkpoints.clone(), description.clone());
        let lengths = async move { checkpoints.condition_of(&owned).await };
        let (names, found, condition) = join3(
            self.folder.list(&self.checkpoints.dir),
            self.checkpoints.get_unless_stuck(number, patience),
            self.folder.unless_stuck(self.checkpoints.dir_of(number), patience, lengths),
        )
        .await;
        let (Ok(found), Ok(condition)) = (found, condition) else { return Ok(Condition::Unknown) };
        let keeps_enough = keep_noted_in(&names?) <= Some(description.policy.keep);
        let Some(found) = found?.filter(|_| keeps_enough) else { return Ok(Condition::Unknown) };
        let condition = if found.description.is_ok() { condition? } else { Condition::Incomplete };
        if condition == Condition::Incomplete {
            tracing::warn!(
                "checkpoint {number} of {file} is damaged, so it pushes out no older one: see `sheaf verify {file}`"
            );
        }
        Ok(condition)
    }

    /// Looks at the checkpoints before the one that has this `description`, the newest first, if any could expire.
    async fn inspect_older(
        &self,
        description: &Description,
        numbers: Vec<Checkpoint>,
        patience: Duration,
    ) -> Result<Vec<Inspected>, SheafError> {
        let mut older = numbers.clone();
        older.retain(|number| *number < description.checkpoint.number);
        let keep = description.policy.keep.get() as usize;
        let has_replaced = description.checkpoint.replaces > 0
            || older.iter().any(|number| self.replaced_by_base.contains(number));
        if older.len() < keep && !has_replaced {
            return Ok(Vec::new());
        }
        let rotten = self.checkpoints.rotten().await?;
        self.checkpoints.forget_rot(&rotten, &numbers, &description.pinned_before).await;
        let inspect = async |(age, number): (usize, Checkpoint), is_surplus: bool| {
            if older.len() < keep && age >= MOST_INSPECTED {
                return Ok(Inspected::unknown(number, Asks::ToKeep(description.policy.keep)));
            }
            let inspected = self.inspect(number, is_surplus, &rotten, patience).await;
            let inspected = inspected.inspect_err(|why| self.warn_cannot_expire(number, why));
            if inspected.as_ref().is_err_and(|why| why.status != Status::Denied && !is_damage(why))
            {
                return Ok(self.inspect_outline(number).await);
            }
            // What cannot be read neither expires, nor counts as one of those that are kept.
            Ok(inspected.ok().flatten().unwrap_or(Inspected::unknown(number, Asks::Lost)))
        };
        let mut newer = Vec::from_iter(older.iter().rev().copied().enumerate());
        let rest = newer.split_off(newer.len().min(keep - 1));
        let mut inspected = for_all(newer, |checkpoint| inspect(checkpoint, false)).await?;
        let mut trial = Expiry::new(description.policy.keep.get(), &description.checkpoint);
        for older in &inspected {
            trial.expires(older.number, older.condition);
        }
        inspected.extend(for_all(rest, |it| inspect(it, trial.has_enough())).await?);
        Ok(inspected)
    }

    /// Gives nothing if the description is damaged. One that `is_surplus` expires whole or not.
    async fn inspect(
        &self,
        number: Checkpoint,
        is_surplus: bool,
        rotten: &Rotten,
        patience: Duration,
    ) -> Result<Option<Inspected>, SheafError> {
        let found = match self.checkpoints.get_unless_stuck(number, patience).await {
            Ok(found) => found?,
            Err(Late) => return Ok(Some(self.inspect_outline(number).await)),
        };
        let Some(Found { description: Ok(description), .. }) = found else { return Ok(None) };
        let standing = self.checkpoints.standing_of(&description).await?;
        let condition = match standing {
            Standing::Pinned(_) => Condition::Pinned,
            Standing::Gone => Condition::Unknown,
            Standing::Unpinned(_) if is_surplus => {
                self.check_open(&description).await.map(|()| Condition::Incomplete)?
            }
            Standing::Unpinned(_) => self.condition_given(&description, rotten, patience).await?,
        };
        let asks = Asks::ToKeep(description.policy.keep);
        Ok(Some(Inspected { number, condition, unpinned: standing.unpinned(), asks }))
    }

    /// All that is known of a checkpoint that has not answered.
    async fn inspect_outline(&self, number: Checkpoint) -> Inspected {
        let asks = match self.checkpoints.outline(number).await {
            Ok(Some(outline)) => Asks::ToKeep(outline.policy().keep),
            Ok(None) | Err(_) => Asks::Late,
        };
        Inspected::unknown(number, asks)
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

    /// As [`Self::expire`], for a save whose success does not depend on it.
    pub(super) async fn expire_or_leave(&self, expired: Result<Vec<Unpinned>, SheafError>) {
        if let Err(why) = async { self.expire(expired?).await }.await {
            tracing::info!("old checkpoints are left to the next save: {why}");
        }
    }

    fn warn_none_expires(&self, because_of: &Inspected, keep: NonZero<u32>) {
        let file = &self.checkpoints.file;
        let dir = self.folder.files.show(&self.checkpoints.dir_of(because_of.number));
        match because_of.asks {
            // Its description was late when the save began. The next save learns of it.
            Asks::ToKeep(_) => {}
            Asks::Late => tracing::warn!(
                "no checkpoint of {file} expires until the description in {dir} answers, since it \
                 may ask to keep more than {keep}"
            ),
            Asks::Lost => tracing::warn!(
                "no checkpoint of {file} expires, since a damaged description may have asked to keep \
                 more than {keep}. Set SHEAF_KEEP, or remove {dir}"
            ),
        }
    }

    pub(super) fn warn_cannot_expire(&self, number: Checkpoint, why: &SheafError) {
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
