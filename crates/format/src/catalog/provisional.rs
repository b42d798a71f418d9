//! How far a job had got with a save through MPI-IO, and what has become of its checkpoint since.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::draft::MAX_MEMBERS;
use sheaf_core::provisional::{
    BeforeDeletion, DraftSave, Earlier, MOST_STORED_RANGES, Mark, Save, Tally, Written,
};
use sheaf_core::{ByteRange, Checkpoint, RunId};

use crate::Stored;
use crate::fields::{checked, decode_list, encode_list, optional, required};
use crate::ids::AttemptSchema;

/// The codes of a save's phase. Version 0.3.0 takes the last two for provisional, and only it writes the middle one.
const WHOLE: u32 = 1;
const ADDING: u32 = 2;
const IN_DOUBT: u32 = 3;

#[derive(Message)]
struct RangeSchema {
    #[prost(uint64, tag = 1)]
    start: u64,
    #[prost(uint64, tag = 2)]
    end: u64,
}

#[derive(Message)]
struct WrittenSchema {
    /// A list of [`RangeSchema`].
    #[prost(bytes = "vec", tag = 1)]
    ranges: Vec<u8>,
    #[prost(fixed64, tag = 2)]
    unlisted_sum: u64,
    #[prost(uint64, tag = 3)]
    unlisted_bytes: u64,
    #[prost(uint64, tag = 4)]
    unlisted_end: u64,
}

impl From<&Written> for WrittenSchema {
    fn from(written: &Written) -> Self {
        let (ranges, unlisted) = written.parts();
        let range = |&ByteRange { start, end }| RangeSchema { start, end };
        Self {
            ranges: encode_list(ranges.iter().map(range)),
            unlisted_sum: unlisted.sum,
            unlisted_bytes: unlisted.bytes,
            unlisted_end: unlisted.end,
        }
    }
}

impl TryFrom<WrittenSchema> for Written {
    type Error = Malformed;

    fn try_from(written: WrittenSchema) -> Result<Self, Malformed> {
        let range = |RangeSchema { start, end }| checked(ByteRange::new(start, end));
        let unlisted = Tally {
            sum: written.unlisted_sum,
            bytes: written.unlisted_bytes,
            end: written.unlisted_end,
        };
        Ok(Self::new(decode_list(&written.ranges, MOST_STORED_RANGES, range)?, unlisted))
    }
}

/// Tags 4, 5 and 7 to 9 were version 0.3.0's, which added closes up.
#[derive(Message)]
pub struct SaveSchema {
    /// [`WHOLE`], or [`IN_DOUBT`].
    #[prost(uint32, tag = 1)]
    phase: u32,
    /// Required, as is the next.
    #[prost(message, optional, tag = 2)]
    filled: Option<WrittenSchema>,
    /// More such bytes. Only 0.3.0 has written any.
    #[prost(message, optional, tag = 3)]
    rewritten: Option<WrittenSchema>,
    #[prost(uint64, tag = 6)]
    closes: u64,
    /// Absent if 0.3.0 has written this.
    #[prost(uint64, optional, tag = 10)]
    last_bytes: Option<u64>,
    #[prost(bool, tag = 11)]
    is_marked: bool,
    #[prost(bool, tag = 12)]
    may_be_cut_short: bool,
    #[prost(bool, tag = 13)]
    has_unclean_close: bool,
    #[prost(bool, tag = 14)]
    has_emptied: bool,
    #[prost(fixed64, tag = 15)]
    first_close: u64,
    #[prost(bool, tag = 16)]
    is_undoubted_certain: bool,
    #[prost(uint64, optional, tag = 17)]
    undoubted: Option<u64>,
    #[prost(uint64, optional, tag = 18)]
    likely: Option<u64>,
    #[prost(bool, tag = 19)]
    is_pin_due: bool,
}

impl SaveSchema {
    /// What 0.3.0 has left provisional is in doubt, and its file is marked. That version kept the checkpoint which
    /// this one `follows`, and the one before that while it was adding to a save. Neither is certain.
    pub fn upgrade(&mut self, follows: u64) {
        if self.last_bytes.is_none() && self.phase > WHOLE {
            let if_any = |number: u64| (number > 0).then_some(number);
            self.is_marked = true;
            self.has_unclean_close = true;
            self.undoubted = if_any(follows);
            self.likely = if_any(follows.saturating_sub(1)).filter(|_| self.phase == ADDING);
        }
    }
}

impl From<&Save> for SaveSchema {
    fn from(save: &Save) -> Self {
        Self {
            phase: if save.is_in_doubt { IN_DOUBT } else { WHOLE },
            filled: Some((&save.filled).into()),
            rewritten: Some(WrittenSchema::default()),
            closes: save.closes,
            last_bytes: Some(save.last_bytes),
            is_marked: save.is_marked,
            may_be_cut_short: save.may_be_cut_short,
            has_unclean_close: save.has_unclean_close,
            has_emptied: save.has_emptied,
            first_close: save.first_close,
            is_undoubted_certain: save.is_undoubted_certain,
            undoubted: save.earlier.undoubted.map(|number| number.0),
            likely: save.earlier.likely.map(|number| number.0),
            is_pin_due: save.is_pin_due,
        }
    }
}

impl TryFrom<SaveSchema> for Save {
    type Error = Malformed;

    fn try_from(save: SaveSchema) -> Result<Self, Malformed> {
        if save.phase > IN_DOUBT {
            return Err(Malformed("phase"));
        }
        let mut filled: Written = required(save.filled, "filled")?;
        let rewritten: Written = required(save.rewritten, "rewritten")?;
        if !rewritten.is_empty() {
            filled.merge(&rewritten);
            filled.shorten();
        }
        Ok(Self {
            last_bytes: save.last_bytes.unwrap_or(filled.bytes()),
            filled,
            is_marked: save.is_marked,
            is_in_doubt: save.phase > WHOLE,
            may_be_cut_short: save.may_be_cut_short,
            closes: save.closes,
            has_unclean_close: save.has_unclean_close,
            has_emptied: save.has_emptied,
            first_close: save.first_close,
            is_undoubted_certain: save.is_undoubted_certain,
            earlier: Earlier {
                undoubted: save.undoubted.map(Checkpoint),
                likely: save.likely.map(Checkpoint),
            },
            is_pin_due: save.is_pin_due,
        })
    }
}

#[derive(Message)]
pub struct DraftSaveSchema {
    #[prost(message, optional, tag = 1)]
    save: Option<SaveSchema>,
    #[prost(uint64, optional, tag = 2)]
    keeps: Option<u64>,
    #[prost(fixed64, repeated, tag = 3)]
    counted: Vec<u64>,
    #[prost(bool, tag = 4)]
    is_uncommitted: bool,
    #[prost(bool, tag = 5)]
    has_counted: bool,
    #[prost(bool, tag = 6)]
    begins_empty: bool,
}

impl From<&DraftSave> for DraftSaveSchema {
    fn from(draft: &DraftSave) -> Self {
        Self {
            save: draft.save.as_ref().map(Into::into),
            keeps: draft.keeps.map(|number| number.0),
            counted: draft.counted.iter().map(|member| member.0).collect(),
            is_uncommitted: draft.is_uncommitted,
            has_counted: draft.has_counted,
            begins_empty: draft.begins_empty,
        }
    }
}

impl TryFrom<DraftSaveSchema> for DraftSave {
    type Error = Malformed;

    fn try_from(draft: DraftSaveSchema) -> Result<Self, Malformed> {
        if draft.counted.len() > MAX_MEMBERS {
            return Err(Malformed("counted"));
        }
        Ok(Self {
            save: optional(draft.save, "save")?,
            keeps: draft.keeps.map(Checkpoint),
            counted: draft.counted.into_iter().map(RunId).collect(),
            is_uncommitted: draft.is_uncommitted,
            has_counted: draft.has_counted,
            begins_empty: draft.begins_empty,
        })
    }
}

/// With no field, the checkpoint is settled.
#[derive(Message)]
pub struct MarkSchema {
    #[prost(fixed64, optional, tag = 1)]
    deleted_by: Option<u64>,
    #[prost(bool, tag = 2)]
    is_newer: bool,
    #[prost(message, optional, tag = 3)]
    newer_than: Option<AttemptSchema>,
    #[prost(fixed64, optional, tag = 4)]
    unfinished_in: Option<u64>,
    #[prost(bool, tag = 5)]
    has_failed: bool,
    /// Whether the file is marked, if the checkpoint is settled.
    #[prost(bool, tag = 6)]
    is_marked: bool,
    /// Whether it was settled before its file was deleted.
    #[prost(bool, tag = 7)]
    was_settled: bool,
}

impl From<Mark> for MarkSchema {
    fn from(mark: Mark) -> Self {
        match mark {
            Mark::Settled => Self::default(),
            Mark::Chosen => Self { is_marked: true, ..Self::default() },
            Mark::Failed => Self { has_failed: true, ..Self::default() },
            Mark::DeletedBy(job, before) => Self {
                deleted_by: Some(job.0),
                is_marked: before.is_marked,
                was_settled: before.is_settled,
                ..Self::default()
            },
            Mark::UnfinishedIn(job, than) => Self {
                unfinished_in: Some(job.0),
                newer_than: than.map(Into::into),
                ..Self::default()
            },
            Mark::NewerThan(than) => {
                Self { is_newer: true, newer_than: than.map(Into::into), ..Self::default() }
            }
        }
    }
}

impl TryFrom<MarkSchema> for Mark {
    type Error = Malformed;

    fn try_from(mark: MarkSchema) -> Result<Self, Malformed> {
        let newer_than = optional(mark.newer_than, "newer_than")?;
        let before = BeforeDeletion { is_settled: mark.was_settled, is_marked: mark.is_marked };
        Ok(match (mark.deleted_by, mark.unfinished_in) {
            (Some(job), _) => Self::DeletedBy(RunId(job), before),
            (None, Some(job)) => Self::UnfinishedIn(RunId(job), newer_than),
            (None, None) if mark.is_newer => Self::NewerThan(newer_than),
            (None, None) if mark.has_failed => Self::Failed,
            (None, None) if mark.is_marked => Self::Chosen,
            (None, None) => Self::Settled,
        })
    }
}

impl Stored for Mark {
    const NAME: &str = "mark of a checkpoint";
    const KIND: u8 = b'K';
    const VERSION: u8 = 1;
    type Schema = MarkSchema;

    fn to_schema(&self) -> MarkSchema {
        (*self).into()
    }

    fn from_schema(mark: MarkSchema) -> Result<Self, Malformed> {
        mark.try_into()
    }
}
