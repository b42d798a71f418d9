//! What a save must know of all a file's checkpoints before it begins: the file's policy, and their pins.

use sheaf_core::folder::{Description, FilePolicy, FolderOptions, Format, Found};
use sheaf_core::records::Numbers;
use sheaf_core::{Checkpoint, SheafError, Status, timeouts};

use super::Checkpoints;
use super::checkpoints::{is_damage, keep_noted_in, numbers_in};
use super::objects::{AT_ONCE, for_all};
use super::pins::{FEW_PINNED, unpinned_in};
use super::stuck::Late;

/// What a file remembers.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// Its policy. It has none without a checkpoint.
    pub policy: Option<FilePolicy>,
    /// Checkpoints that are pinned. It may lack some, so an expiry looks at all the others for itself.
    pub pinned: Numbers,
}

impl Checkpoints {
    /// What the file remembers, for a job with these `options`.
    pub async fn survey(&self, options: FolderOptions) -> Result<Survey, SheafError> {
        let mut names = self.folder.list(&self.dir).await?;
        let numbers = numbers_in(&names);
        // What these ask to keep, the save that first found them pinned has taken over.
        let (mut pinned, unknown) = self.split_off_known_pins(&numbers, &names).await?;
        let mut policy: Option<FilePolicy> = None;
        let mut read = Vec::new();
        for batch in unknown.rchunks(AT_ONCE) {
            let found = for_all(batch.to_vec(), |number| self.glance_at(number)).await?;
            let policies = Vec::from_iter(found.iter().map(|it| it.as_ref()?.policy()));
            // Going back may have removed it since the listing, and has then left its note first.
            if policies.contains(&None) {
                names.extend(self.folder.list(&self.dir).await?);
            }
            policy = policies.into_iter().flatten().fold(policy, |all, one| Some(one.after(all)));
            read.extend(found.into_iter().filter_map(|it| it?.description.ok()));
            // The rest matter only if this policy would make several of them expire.
            if policy.is_some_and(|policy| policy.keep.get() as usize >= unknown.len()) {
                break;
            }
        }
        if policy.is_none() && !numbers.is_empty() && self.is_flat().await? {
            policy = Some(options.new_policy(Format::Flat));
        }
        // A note holds even if no description has answered.
        let noted = keep_noted_in(&names).filter(|_| !numbers.is_empty());
        let noted = noted.map(|keep| FilePolicy { format: Format::Segments, keep });
        let policy = noted.map(|noted| noted.after(policy)).or(policy);
        if policy.is_some_and(|it| (it.keep.get() as usize) < unknown.len()) {
            pinned.extend(self.pinned_among(read).await?);
            pinned.sort_unstable();
        }
        Ok(Survey { policy, pinned: Numbers::of(pinned) })
    }

    /// Those of the file's `numbers` that its newest description calls pinned, and the others. `names` are
    /// all that is in `FILE.sheaf`.
    async fn split_off_known_pins(
        &self,
        numbers: &[Checkpoint],
        names: &[String],
    ) -> Result<(Vec<Checkpoint>, Vec<Checkpoint>), SheafError> {
        let newest = match numbers.last() {
            Some(&newest) if numbers.len() > FEW_PINNED => self.glance_at(newest).await?,
            _ => None,
        };
        let known = match newest.and_then(|newest| newest.description.ok()) {
            // The list of one that was copied here is about another folder.
            Some(newest) if self.is_at_home(&newest).await? => newest.pinned_before,
            _ => Numbers::default(),
        };
        let unpinned = unpinned_in(names);
        let is_known = |number: &Checkpoint| known.contains(*number) && !unpinned.contains(number);
        let (pinned, others): (Vec<_>, _) = numbers.iter().copied().partition(is_known);
        Ok(if pinned.len() > FEW_PINNED {
            (pinned, others)
        } else {
            (Vec::new(), numbers.to_vec())
        })
    }

    /// Those of the `described` checkpoints that are pinned.
    async fn pinned_among(
        &self,
        described: Vec<Description>,
    ) -> Result<Vec<Checkpoint>, SheafError> {
        let if_pinned = async |description: Description| {
            let pin = self.standing_of(&description).await?.pin();
            Ok(pin.map(|_| description.checkpoint.number))
        };
        Ok(for_all(described, if_pinned).await?.into_iter().flatten().collect())
    }

    /// The directory `number`, unless it has gone, is closed, or says nothing in time.
    async fn glance_at(&self, number: Checkpoint) -> Result<Option<Found>, SheafError> {
        let glance = async {
            match self.get_unless_stuck(number, timeouts::FOLDER_LATE_CALL).await {
                Ok(found) => found,
                // It could only ask to keep more, and nothing expires until that is known.
                Err(Late) if self.folder.images_in(&self.dir_of(number)).await?.is_empty() => {
                    Ok(self.outline(number).await?.map(|outline| Found::outlined(number, outline)))
                }
                Err(Late) => self.get(number).await,
            }
        };
        match glance.await {
            Err(error) if is_damage(&error) || error.status == Status::Denied => Ok(None),
            found => found,
        }
    }
}
