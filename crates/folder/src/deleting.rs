//! Every deletion of a checkpoint that no user has asked for: in an expiry, and for lack of room.
//!
//! By itself, Sheaf deletes only what it has *read* to be its own, unpinned and superseded. So each
//! deletion here takes an [`Unpinned`], which nothing but a description that has been read can give. An
//! error, a silence or a missing description gives none, and the checkpoint stays.
//!
//! | what goes | is superseded once |
//! | --- | --- |
//! | an old checkpoint | enough newer ones are whole: see [`super::expiry`] |
//! | one that was kept for a doubt, or of a deleted file | its caller has found that nobody needs it, and a newer one is whole |
//! | one that was [set aside](super::passed_over) | a whole one has been saved since, and it is read again to be damaged, but not edited |

use std::future::ready;

use sheaf_core::expiry::{Condition, Pin};
use sheaf_core::folder::{DESCRIPTION, Description, Format, flat_image, object_path};
use sheaf_core::records::Identity;
use sheaf_core::retry::may_pass;
use sheaf_core::timeouts::FOLDER_SLOWEST_LOOK;
use sheaf_core::{Checkpoint, FileName, SheafError, Status};
use sheaf_format::folder::from_file;
use sheaf_net::Step;

use super::change::Change;
use super::passed_over::resumed_from;
use super::stuck::Late;
use super::{Checkpoints, Folder};

/// Among what was set aside, what the name of a checkpoint starts with whose deletion has begun.
const FREED: &str = "freed-";

/// Proof that the checkpoint in a directory was committed in this `FILE.sheaf`, and has no pin.
#[derive(Clone)]
pub(super) struct Unpinned {
    number: Checkpoint,
    dir: String,
}

impl Unpinned {
    pub fn number(&self) -> Checkpoint {
        self.number
    }
}

/// What a checkpoint's directory shows of whether Sheaf may delete it.
pub(super) enum Standing {
    Pinned(Pin),
    Unpinned(Unpinned),
    /// The directory has gone since its description was read.
    Gone,
}

impl Standing {
    pub fn pin(&self) -> Option<Pin> {
        if let Self::Pinned(pin) = self { Some(*pin) } else { None }
    }

    pub fn unpinned(self) -> Option<Unpinned> {
        if let Self::Unpinned(unpinned) = self { Some(unpinned) } else { None }
    }
}

impl Checkpoints {
    /// The standing of the checkpoint whose `description` has just been read.
    pub(super) async fn standing_of(
        &self,
        description: &Description,
    ) -> Result<Standing, SheafError> {
        let kept = &description.checkpoint;
        if let Some(pin) = kept.pin {
            return Ok(Standing::Pinned(pin));
        }
        let Some(here) = self.place_of(&kept.root.dir).await? else { return Ok(Standing::Gone) };
        Ok(match description.pin_at(here) {
            Some(pin) => Standing::Pinned(pin),
            None => {
                Standing::Unpinned(Unpinned { number: kept.number, dir: kept.root.dir.clone() })
            }
        })
    }
}

impl Folder {
    /// Frees the very checkpoint of `file` that was `seen` to be needed no more. This may be repeated.
    pub async fn free_one(&self, file: &FileName, seen: Identity) -> Result<(), SheafError> {
        self.change_with_reserve(file, async |change: Change| change.free_one(seen).await).await
    }
}

impl Change {
    async fn free_one(&self, seen: Identity) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        // A save that has the turn is only put aside, so this fails none.
        self.take_turn(|| ready(Ok(()))).await?;
        let Some(found) = checkpoints.get(seen.0).await? else { return Ok(()) };
        if found.identity() != seen {
            return Err(spared("it is not the checkpoint that was seen"));
        }
        let unpinned = checkpoints.standing_of(&found.description?).await?.unpinned();
        let unpinned = unpinned.ok_or_else(|| spared("it is pinned"))?;
        if self.newest_whole().await? <= Some(seen.0) {
            return Err(spared("no newer checkpoint is whole"));
        }
        // A power cut must not take the newer one back, and leave this one removed.
        folder.sync_dir(&checkpoints.dir).await?;
        checkpoints.sync_old_names().await?;
        self.expire(vec![unpinned]).await
    }

    /// Removes the `expired` checkpoints, the oldest first. One that stays holds up no other.
    ///
    /// # Errors
    /// If another try may remove more.
    pub(super) async fn expire(&self, expired: Vec<Unpinned>) -> Result<(), SheafError> {
        let mut result = Ok(());
        for Unpinned { number, .. } in expired.into_iter().rev() {
            self.folder.host.step(Step::Expiring).await;
            let Err(why) = self.remove_checkpoint(number).await else {
                self.keep_if_held(number).await;
                continue;
            };
            // Another change has ended the turn, and the rest is up to that one.
            if !self.folder.exists(&self.dir_in_turn()).await? {
                return Err(why);
            }
            self.warn_cannot_expire(number, &why);
            if may_pass(&why) {
                result = Err(why);
            }
        }
        result
    }

    /// Frees what may go of all that has been set aside, for a save that has found no room.
    pub(super) async fn free_set_aside(&self) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.checkpoints.set_aside_dir());
        let Some(names) = folder.list_if_present(&dir).await? else { return Ok(()) };
        let newest_whole = self.newest_whole().await?;
        for name in names {
            let path = format!("{dir}/{name}");
            if name.starts_with(FREED) {
                folder.remove_tree(&path).await?;
                continue;
            }
            let is_superseded =
                resumed_from(&name).zip(newest_whole).is_some_and(|(then, now)| now > then);
            let verdict = match is_superseded {
                true => self.prove_worthless(&path).await,
                false => Err(spared("its file has no whole checkpoint that was saved since")),
            };
            match verdict {
                Ok(worthless) => self.delete_set_aside(worthless).await?,
                Err(why) => {
                    let shown = folder.files.show(&path);
                    tracing::warn!("the folder is full, but {shown} stays: {}", why.message);
                }
            }
        }
        folder.files.remove_dir(&dir).await.ok();
        Ok(())
    }

    /// The number of the newest checkpoint that was committed here, and counts as whole.
    async fn newest_whole(&self) -> Result<Option<Checkpoint>, SheafError> {
        let Self { checkpoints, .. } = self;
        let rotten = checkpoints.rotten().await?;
        for number in checkpoints.numbers().await?.into_iter().rev() {
            let found = checkpoints.get_unless_stuck(number, FOLDER_SLOWEST_LOOK).await;
            let found = found.unwrap_or(Ok(None))?;
            let Some(description) = found.and_then(|it| it.description.ok()) else { continue };
            let condition =
                self.condition_given(&description, &rotten, FOLDER_SLOWEST_LOOK).await?;
            if matches!(condition, Condition::Whole(_))
                && checkpoints.is_at_home(&description).await?
            {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Reads the checkpoint that was set aside at `path` again. Fails unless it is unpinned, unedited and damaged.
    async fn prove_worthless(&self, path: &str) -> Result<Unpinned, SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let description = self.description_set_aside(path).await?;
        let kept = &description.checkpoint;
        let unpinned = match checkpoints.standing_of(&description).await? {
            Standing::Unpinned(unpinned) => unpinned,
            Standing::Pinned(pin) => return Err(spared(&format!("it is {pin}"))),
            Standing::Gone => return Err(spared("it has just been moved")),
        };
        let image = object_path(path, flat_image(kept.attempt));
        if description.policy.format == Format::Flat
            && let Some(stamp) = folder.stamp(&image).await?
            && !self.is_as_marked(stamp, &image).await?
        {
            return Err(spared("it may be the only copy of a flat file that somebody has edited"));
        }
        let read = async {
            folder.check_lengths(path, &description.objects).await?;
            folder.read_back_kept(kept, FOLDER_SLOWEST_LOOK).await
        };
        match read.await {
            Ok(()) => Err(spared("it is whole")),
            Err(damage) if damage.status == Status::Corrupt => Ok(unpinned),
            Err(why) => Err(why),
        }
    }

    async fn description_set_aside(&self, dir: &str) -> Result<Description, SheafError> {
        let path = format!("{dir}/{DESCRIPTION}");
        let (folder, owned) = (self.folder.clone(), path.clone());
        let read = async move { folder.read(&owned).await };
        let read = self.folder.unless_stuck(path, FOLDER_SLOWEST_LOOK, read).await;
        let bytes = read.map_err(|Late| spared("its description does not answer"))??;
        let bytes = bytes.ok_or_else(|| spared("it has no description, and so may be pinned"))?;
        let mut description: Description = from_file(&bytes)?;
        description.checkpoint.root.dir = dir.to_owned();
        Ok(description)
    }

    async fn delete_set_aside(&self, Unpinned { dir, .. }: Unpinned) -> Result<(), SheafError> {
        let folder = &self.folder;
        tracing::warn!("freeing {} for lack of room", folder.files.show(&dir));
        // A crash would otherwise leave a part that has no description, and could never be freed.
        let freed =
            format!("{}/{FREED}{:016x}", self.checkpoints.set_aside_dir(), folder.host.random());
        folder.with_room(|| folder.rename_once(&dir, &freed)).await?;
        folder.remove_tree(&freed).await
    }
}

fn spared(why: &str) -> SheafError {
    Status::Conflict.because(why)
}
