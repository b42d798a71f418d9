//! How far a job had got with a save through MPI-IO, and what has become of its checkpoint since.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::draft::MAX_MEMBERS;
use sheaf_core::provisional::{DraftSave, MOST_STORED_RANGES, Mark, Phase, Save, Tally, Written};
use sheaf_core::{ByteRange, Checkpoint, RunId};

use crate::Stored;
use crate::fields::{checked, decode_list, encode_list, optional, required};
use crate::ids::AttemptSchema;

/// The code of each is its place here.
const PHASES: [Phase; 4] = [Phase::Found, Phase::Whole, Phase::Adding, Phase::Rewriting];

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

#[derive(Message)]
pub struct SaveSchema {
    #[prost(uint32, tag = 1)]
    phase: u32,
    /// Required, as is the next.
    #[prost(message, optional, tag = 2)]
    previous: Option<WrittenSchema>,
    #[prost(message, optional, tag = 3)]
    rewritten: Option<WrittenSchema>,
    #[prost(bool, tag = 4)]
    began_empty: bool,
    #[prost(bool, tag = 5)]
    may_be_mixed: bool,
    #[prost(uint64, tag = 6)]
    closes: u64,
    #[prost(bool, tag = 7)]
    has_grown: bool,
    #[prost(fixed64, tag = 8)]
    order: u64,
    #[prost(fixed64, tag = 9)]
    new_order: u64,
}

impl From<&Save> for SaveSchema {
    fn from(save: &Save) -> Self {
        Self {
            phase: PHASES.iter().take_while(|phase| **phase != save.phase).count() as u32,
            previous: Some((&save.previous).into()),
            rewritten: Some((&save.rewritten).into()),
            began_empty: save.began_empty,
            may_be_mixed: save.may_be_mixed,
            closes: save.closes,
            has_grown: save.has_grown,
            order: save.order,
            new_order: save.new_order,
        }
    }
}

impl TryFrom<SaveSchema> for Save {
    type Error = Malformed;

    fn try_from(save: SaveSchema) -> Result<Self, Malformed> {
        Ok(Self {
            phase: *PHASES.get(save.phase as usize).ok_or(Malformed("phase"))?,
            previous: required(save.previous, "previous")?,
            rewritten: required(save.rewritten, "rewritten")?,
            began_empty: save.began_empty,
            may_be_mixed: save.may_be_mixed,
            closes: save.closes,
            has_grown: save.has_grown,
            order: save.order,
            new_order: save.new_order,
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
}

impl From<&DraftSave> for DraftSaveSchema {
    fn from(draft: &DraftSave) -> Self {
        Self {
            save: draft.save.as_ref().map(Into::into),
            keeps: draft.keeps.map(|number| number.0),
            counted: draft.counted.iter().map(|member| member.0).collect(),
            is_uncommitted: draft.is_uncommitted,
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
}

impl From<Mark> for MarkSchema {
    fn from(mark: Mark) -> Self {
        match mark {
            Mark::Settled => Self::default(),
            Mark::DeletedBy(job) => Self { deleted_by: Some(job.0), ..Self::default() },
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
        Ok(match (mark.deleted_by, mark.unfinished_in) {
            (Some(job), _) => Self::DeletedBy(RunId(job)),
            (None, Some(job)) => Self::UnfinishedIn(RunId(job), newer_than),
            (None, None) if mark.is_newer => Self::NewerThan(newer_than),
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
