//! What the directories of a file say about its checkpoints.
//!
//! - A directory that is there is a checkpoint, however damaged. So damage to the newest is an
//!   error, and never makes an older one the newest.
//! - Each description stands alone. No checkpoint needs another's directory, or any other record.

use std::collections::BTreeMap;
use std::num::NonZero;

use super::{FilePolicy, FolderOptions, Outline, Place, is_link_on_the_way};
use crate::draft::DraftOrigin;
use crate::records::{ExpiredSeries, File, KeptCheckpoint, Numbers};
use crate::{AttemptId, Checkpoint, FileName, ObjectId, SheafError, Status};

/// A checkpoint of so many files is looked at in the time that a commit's own syncs take. Under a larger one,
/// the old ones expire after the outcome.
pub const FEW_FILES: usize = 128;

/// What a checkpoint's directory says of itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Description {
    /// The checkpoint.
    pub checkpoint: KeptCheckpoint,
    /// The file's format, and how many checkpoints it keeps.
    pub policy: FilePolicy,
    /// The numbers that were committed before it, as far as they are known.
    pub earlier: Vec<ExpiredSeries>,
    /// Every other file that the directory must have, and the least length of each.
    pub objects: BTreeMap<ObjectId, u64>,
    /// The draft that it was made from, if the close of a file committed it.
    pub origin: Option<DraftOrigin>,
    /// An earlier checkpoint that may have raised `keep`, and had lost its description before any
    /// other could learn that. Nothing expires while its directory is there without one.
    pub keep_lost_with: Option<Checkpoint>,
    /// Where it was committed, or has since been unpinned. Earlier versions did not say.
    pub place: Option<Place>,
    /// The older checkpoints that its save found pinned. Later saves need not look at each of them.
    pub pinned_before: Numbers,
}

/// One directory of a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Found {
    /// Its name.
    pub number: Checkpoint,
    /// Its description, or what keeps that from being read. Only [`Status::Corrupt`] is damage. A lasting I/O
    /// error is [`Status::Unavailable`], and a later version's format is [`Status::Invalid`].
    pub description: Result<Description, SheafError>,
    /// What stands in for a description that has not answered in time. Only a save accepts that.
    pub outline: Option<Outline>,
}

impl Found {
    /// The directory `number`, whose description has been asked for and has answered.
    pub fn new(number: Checkpoint, description: Result<Description, SheafError>) -> Self {
        Self { number, description, outline: None }
    }

    /// The directory `number`, of which only the `outline` is known.
    pub fn outlined(number: Checkpoint, outline: Outline) -> Self {
        let why = format!("the description of checkpoint {number} does not answer");
        Self { number, description: Err(Status::Unavailable.because(why)), outline: Some(outline) }
    }

    /// Fails if a later version has written its description. That version may have rules for the next
    /// checkpoint which this one does not know.
    pub fn refuse_later_format(&self) -> Result<(), SheafError> {
        match &self.description {
            Err(why) if why.status == Status::Invalid && !is_link_on_the_way(why) => {
                Err(why.clone())
            }
            _ => Ok(()),
        }
    }

    /// The policy under which it was saved, as far as damage allows.
    pub fn policy(&self) -> Option<FilePolicy> {
        let outlined = self.outline.as_ref().map(Outline::policy);
        self.description.as_ref().ok().map(|it| it.policy).or(outlined)
    }

    /// Tells it from a later checkpoint of the same number, as far as damage allows.
    pub fn identity(&self) -> (Checkpoint, Option<AttemptId>) {
        let outlined = self.outline.as_ref().map(|outline| outline.manifest.attempt);
        (self.number, self.description.as_ref().ok().map(|it| it.checkpoint.attempt).or(outlined))
    }

    /// Whether this may be the directory that had this `identity`, and has been damaged since.
    pub fn may_be(&self, identity: (Checkpoint, Option<AttemptId>)) -> bool {
        self.identity() == identity || self.identity() == (identity.0, None)
    }

    /// [`Description::keep_lost_with`] for the next checkpoint, if its job does not say what to keep.
    pub fn keep_lost_with(&self) -> Option<Checkpoint> {
        match (&self.description, &self.outline) {
            (Ok(description), _) => description.keep_lost_with,
            (_, Some(outline)) => outline.keep_lost_with,
            _ => Some(self.number),
        }
    }

    /// The numbers that were committed before a checkpoint that follows this one.
    pub fn numbers_so_far(&self) -> Vec<ExpiredSeries> {
        let earlier = match (&self.description, &self.outline) {
            (Ok(description), _) => &description.earlier,
            (_, Some(outline)) => &outline.earlier,
            // Nobody knows any more, so each may have been.
            _ => return vec![ExpiredSeries { first: 1, last: self.number.0, step: 1 }],
        };
        let mut file = File { expired: earlier.clone(), ..File::default() };
        file.expire(self.number.0);
        file.expired
    }
}

/// Why checkpoint `number` of `file`, which has no directory, cannot be read.
pub fn error_for_absent(file: &FileName, number: Checkpoint, newest: Option<&Found>) -> SheafError {
    let expired = newest.map(Found::numbers_so_far).unwrap_or_default();
    File { expired, ..File::default() }.error_for_absent(file, number)
}

/// The record of a file that has these directories, the oldest first.
pub fn record_of(directories: Vec<Found>) -> File {
    // These include the numbers that are still kept, which is harmless: those are looked up first.
    let expired = directories.last().map(Found::numbers_so_far).unwrap_or_default();
    let mut file = File { expired, ..File::default() };
    for Found { number, description, .. } in directories {
        match description {
            Ok(description) => {
                file.checkpoints.push(description.checkpoint);
                file.policy = Some(description.policy.after(file.policy));
            }
            Err(damage) => file.damaged.push((number, damage)),
        }
    }
    file
}

/// What is known of how many checkpoints an older one asks its file to keep.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Asks {
    /// Its description or its outline says.
    ToKeep(NonZero<u32>),
    /// Its description has not answered, and may yet.
    Late,
    /// Its description is damaged, or closed to this user.
    Lost,
}

impl Asks {
    /// Whether checkpoint `number` may ask to keep more than the `newest` does, so that a job with these
    /// `options` must let none expire.
    pub fn may_exceed(
        self,
        number: Checkpoint,
        newest: &Description,
        options: FolderOptions,
    ) -> bool {
        match self {
            Self::ToKeep(keep) => keep > newest.policy.keep,
            Self::Late => true,
            // Waiting would not help, so its successor's word or the job's has to do.
            Self::Lost => {
                let is_unheard = !newest.follows(number) && options.keep.is_none();
                is_unheard || newest.keep_lost_with == Some(number)
            }
        }
    }
}

impl Description {
    /// Whether it knows of a checkpoint with this `number` among those that came before it.
    pub fn follows(&self, Checkpoint(number): Checkpoint) -> bool {
        self.earlier.iter().any(|series| series.contains(number))
    }

    /// Refuses a description that was found in the directory of another `number`.
    pub fn check_number(self, number: Checkpoint) -> Result<Self, SheafError> {
        let own = self.checkpoint.number;
        if own == number {
            return Ok(self);
        }
        Err(Status::Corrupt
            .because(format!("it is checkpoint {own}'s, so name its directory {own}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::Format;
    use crate::records::Purpose;

    fn policy(keep: u32) -> FilePolicy {
        FilePolicy { format: Format::Segments, keep: NonZero::new(keep).unwrap() }
    }

    fn whole(number: u64, base: Option<&Found>) -> Found {
        let description = Description {
            checkpoint: crate::testing::checkpoint(number, &[]),
            policy: policy(2),
            earlier: base.map(Found::numbers_so_far).unwrap_or_default(),
            objects: BTreeMap::new(),
            origin: None,
            keep_lost_with: None,
            place: None,
            pinned_before: Default::default(),
        };
        Found::new(Checkpoint(number), Ok(description))
    }

    fn damaged(number: u64) -> Found {
        Found::new(Checkpoint(number), Err(Status::Corrupt.because("")))
    }

    fn status(number: u64, newest: &Found) -> Status {
        error_for_absent(&FileName::new("f").unwrap(), Checkpoint(number), Some(newest)).status
    }

    #[test]
    fn the_newest_description_alone_tells_expired_numbers_from_unused_ones() {
        let newest = whole(30, Some(&whole(20, Some(&whole(10, None)))));
        assert_eq!(status(10, &newest), Status::Expired);
        assert_eq!(status(15, &newest), Status::NotCommitted);
        assert_eq!(status(31, &newest), Status::NotCommitted);
    }

    #[test]
    fn the_record_of_a_folder_tells_them_apart_too() {
        let file = record_of(vec![whole(20, Some(&whole(10, None)))]);
        let name = FileName::new("f").unwrap();
        let load = |number| file.begin(&name, Purpose::Load(Some(Checkpoint(number))));
        assert_eq!(load(10).unwrap_err().status, Status::Expired);
        assert_eq!(load(15).unwrap_err().status, Status::NotCommitted);
        load(20).unwrap();
    }

    #[test]
    fn below_a_damaged_description_every_number_counts_as_expired() {
        assert_eq!(status(15, &damaged(30)), Status::Expired);
        assert_eq!(status(15, &whole(40, Some(&damaged(30)))), Status::Expired);
        assert_eq!(status(35, &whole(40, Some(&damaged(30)))), Status::NotCommitted);
    }

    #[test]
    fn a_damaged_newest_checkpoint_does_not_make_an_older_one_the_newest() {
        let file = record_of(vec![whole(10, None), damaged(20)]);
        assert_eq!(file.newest().unwrap_err().status, Status::Corrupt);
        let file = record_of(vec![damaged(10), whole(20, None)]);
        assert_eq!(file.newest().unwrap().unwrap().number, Checkpoint(20));
    }

    #[test]
    fn nothing_stands_in_for_a_late_description_but_its_answer() {
        let newest = whole(20, Some(&whole(10, None))).description.unwrap();
        let options = FolderOptions { keep: NonZero::new(2), ..FolderOptions::default() };
        let may_exceed = |asks: Asks| asks.may_exceed(Checkpoint(10), &newest, options);
        assert!(may_exceed(Asks::Late) && may_exceed(Asks::ToKeep(policy(3).keep)));
        assert!(!may_exceed(Asks::Lost) && !may_exceed(Asks::ToKeep(policy(2).keep)));
    }

    #[test]
    fn a_lost_description_holds_up_the_expiry_only_until_it_is_back() {
        let newest = whole(20, Some(&damaged(10))).description.unwrap();
        let newest = Description { keep_lost_with: damaged(10).keep_lost_with(), ..newest };
        let may_exceed =
            |asks: Asks| asks.may_exceed(Checkpoint(10), &newest, FolderOptions::default());
        assert!(may_exceed(Asks::Lost) && !may_exceed(Asks::ToKeep(policy(2).keep)));
    }
}
