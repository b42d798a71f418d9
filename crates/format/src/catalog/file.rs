//! A file's record: the checkpoints that it keeps, and the numbers that have expired.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::descent::{Branch, Descent, MAX_BRANCHES, Tip};
use sheaf_core::draft::{DraftBase, DraftMember, DraftRecord, Lineage, MAX_MEMBERS, Stage};
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{FilePolicy, Format};
use sheaf_core::provisional::DraftSave;
use sheaf_core::records::{
    ExpiredSeries, File, KeptCheckpoint, MAX_KEPT, MAX_SERIES, RecordedArrays,
};
use sheaf_core::{Checkpoint, RunId};

use super::provisional::{DraftSaveSchema, MarkSchema, SaveSchema};
use crate::Stored;
use crate::arrays::{decode_arrays, encode_arrays};
use crate::blob::{RootSchema, VERSION_WITH_DIRECTORIES, version_with};
use crate::fields::{checked, decode_list, encode_list, optional, required};
use crate::ids::AttemptSchema;
use crate::metadata::{MetadataSchema, encode_metadata};
use crate::outcome::ReportSchema;

#[derive(Message)]
pub struct FileSchema {
    /// A list of [`CheckpointSchema`], the oldest first.
    #[prost(bytes = "vec", tag = 1)]
    kept: Vec<u8>,
    /// A list of [`SeriesSchema`], the oldest first.
    #[prost(bytes = "vec", tag = 2)]
    expired: Vec<u8>,
    /// Absent on a cluster.
    #[prost(message, optional, tag = 3)]
    policy: Option<PolicySchema>,
    /// Only a draft has it.
    #[prost(message, optional, tag = 4)]
    draft: Option<DraftSchema>,
    #[prost(uint32, tag = 5)]
    least_keep: u32,
    /// An earlier program takes the file for an ordinary one, and so only keeps it for longer.
    #[prost(bool, tag = 30)]
    is_set_aside: bool,
}

#[derive(Message)]
struct DraftSchema {
    #[prost(message, optional, tag = 1)]
    base: Option<AttemptSchema>,
    #[prost(uint64, tag = 2)]
    committed: u64,
    #[prost(bool, tag = 3)]
    is_synced: bool,
    /// A list of [`MemberSchema`]. Tag 4 was a date, in an unreleased version.
    #[prost(bytes = "vec", tag = 5)]
    members: Vec<u8>,
    #[prost(uint64, tag = 6)]
    base_number: u64,
    #[prost(uint64, tag = 7)]
    closes: u64,
    #[prost(bool, tag = 8)]
    is_abandoned: bool,
    #[prost(message, optional, tag = 9)]
    lineage: Option<LineageSchema>,
    #[prost(message, optional, tag = 10)]
    save: Option<DraftSaveSchema>,
    #[prost(bool, tag = 11)]
    is_base_deleted: bool,
    #[prost(fixed64, tag = 12)]
    base_branch: u64,
}

#[derive(Message)]
struct DescentSchema {
    #[prost(fixed64, tag = 1)]
    branch: u64,
    /// A list of [`TipSchema`], the oldest first.
    #[prost(bytes = "vec", tag = 2)]
    others: Vec<u8>,
    #[prost(uint64, tag = 3)]
    forgotten: u64,
}

#[derive(Message)]
struct TipSchema {
    #[prost(fixed64, tag = 1)]
    branch: u64,
    #[prost(uint64, tag = 2)]
    number: u64,
}

impl From<&Descent> for DescentSchema {
    fn from(descent: &Descent) -> Self {
        let tip = |tip: &Tip| TipSchema { branch: tip.branch.0, number: tip.number.0 };
        let others = encode_list(descent.others.iter().map(tip));
        Self { branch: descent.branch.0, others, forgotten: descent.forgotten.0 }
    }
}

impl TryFrom<DescentSchema> for Descent {
    type Error = Malformed;

    fn try_from(descent: DescentSchema) -> Result<Self, Malformed> {
        let tip =
            |it: TipSchema| Ok(Tip { branch: Branch(it.branch), number: Checkpoint(it.number) });
        Ok(Self {
            branch: Branch(descent.branch),
            others: decode_list(&descent.others, MAX_BRANCHES, tip)?,
            forgotten: Checkpoint(descent.forgotten),
        })
    }
}

#[derive(Message)]
struct LineageSchema {
    #[prost(fixed64, tag = 1)]
    job: u64,
    #[prost(message, optional, tag = 2)]
    after: Option<AttemptSchema>,
}

impl From<Lineage> for LineageSchema {
    fn from(Lineage { job, after }: Lineage) -> Self {
        Self { job: job.0, after: after.map(Into::into) }
    }
}

impl TryFrom<LineageSchema> for Lineage {
    type Error = Malformed;

    fn try_from(lineage: LineageSchema) -> Result<Self, Malformed> {
        Ok(Self { job: RunId(lineage.job), after: optional(lineage.after, "after")? })
    }
}

#[derive(Message)]
struct MemberSchema {
    #[prost(fixed64, tag = 1)]
    owner: u64,
    #[prost(uint64, tag = 2)]
    overlay: u64,
    #[prost(bool, tag = 3)]
    is_ending: bool,
    /// It counts only if the member is ending.
    #[prost(bool, tag = 4)]
    is_unfinished: bool,
    /// Absent unless the member is in use by HDF5.
    #[prost(bool, optional, tag = 5)]
    is_showing: Option<bool>,
}

impl From<&DraftRecord> for DraftSchema {
    fn from(draft: &DraftRecord) -> Self {
        let member = |it: &DraftMember| MemberSchema {
            owner: it.owner.0,
            overlay: it.overlay,
            is_ending: it.stage.is_ending(),
            is_unfinished: it.stage == Stage::Unfinished,
            is_showing: matches!(it.stage, Stage::Withholding | Stage::Showing)
                .then_some(it.stage == Stage::Showing),
        };
        Self {
            base: draft.base.attempt.map(Into::into),
            base_number: draft.base.number.0,
            closes: draft.base.closes,
            committed: draft.committed.0,
            is_synced: draft.is_synced,
            is_abandoned: draft.is_abandoned,
            lineage: draft.lineage.map(Into::into),
            save: (draft.save != DraftSave::default()).then(|| (&draft.save).into()),
            is_base_deleted: draft.base.is_deleted,
            base_branch: draft.base.branch.0,
            members: encode_list(draft.members.iter().map(member)),
        }
    }
}

impl TryFrom<DraftSchema> for DraftRecord {
    type Error = Malformed;

    fn try_from(draft: DraftSchema) -> Result<Self, Malformed> {
        let member = |it: MemberSchema| {
            let stage = match (it.is_ending, it.is_unfinished, it.is_showing) {
                (false, _, None) => Stage::InUse,
                (false, _, Some(false)) => Stage::Withholding,
                (false, _, Some(true)) => Stage::Showing,
                (true, false, _) => Stage::Finished,
                (true, true, _) => Stage::Unfinished,
            };
            Ok(DraftMember { owner: RunId(it.owner), overlay: it.overlay, stage })
        };
        Ok(Self {
            base: DraftBase {
                number: Checkpoint(draft.base_number),
                attempt: optional(draft.base, "base")?,
                closes: draft.closes,
                is_deleted: draft.is_base_deleted,
                branch: Branch(draft.base_branch),
            },
            committed: Checkpoint(draft.committed),
            is_synced: draft.is_synced,
            is_abandoned: draft.is_abandoned,
            lineage: optional(draft.lineage, "lineage")?,
            save: optional(draft.save, "save")?.unwrap_or_default(),
            members: decode_list(&draft.members, MAX_MEMBERS, member)?,
        })
    }
}

const SEGMENTS: u32 = 1;
const FLAT: u32 = 2;

#[derive(Message)]
struct PolicySchema {
    /// One of the constants above.
    #[prost(uint32, tag = 1)]
    format: u32,
    #[prost(uint32, tag = 2)]
    keep: u32,
}

impl From<FilePolicy> for PolicySchema {
    fn from(FilePolicy { format, keep }: FilePolicy) -> Self {
        let format = match format {
            Format::Segments => SEGMENTS,
            Format::Flat => FLAT,
        };
        Self { format, keep: keep.get() }
    }
}

impl TryFrom<PolicySchema> for FilePolicy {
    type Error = Malformed;

    fn try_from(policy: PolicySchema) -> Result<Self, Malformed> {
        let format = match policy.format {
            SEGMENTS => Format::Segments,
            FLAT => Format::Flat,
            _ => return Err(Malformed("format")),
        };
        Ok(Self { format, keep: required(Some(policy.keep), "keep")? })
    }
}

#[derive(Message)]
struct SeriesSchema {
    #[prost(uint64, tag = 1)]
    first: u64,
    #[prost(uint64, tag = 2)]
    last: u64,
    #[prost(uint64, tag = 3)]
    step: u64,
}

/// A list of [`SeriesSchema`].
pub fn encode_series(series: &[ExpiredSeries]) -> Vec<u8> {
    encode_list(series.iter().map(|&ExpiredSeries { first, last, step }| SeriesSchema {
        first,
        last,
        step,
    }))
}

pub fn decode_series(list: &[u8], limit: usize) -> Result<Vec<ExpiredSeries>, Malformed> {
    decode_list(list, limit, |SeriesSchema { first, last, step }| {
        Ok(ExpiredSeries { first, last, step })
    })
}

/// An earlier program must refuse a record with a pin, since it would let that checkpoint expire.
pub const VERSION_WITH_PINS: u8 = 3;

const NO_PIN: u32 = 0;
const PINNED_BY_HAND: u32 = 1;
const PINNED_BY_KEEP_EVERY: u32 = 2;

fn encode_pin(pin: Option<Pin>) -> u32 {
    match pin {
        None | Some(Pin::Copied | Pin::MayBeCopied) => NO_PIN,
        Some(Pin::ByHand) => PINNED_BY_HAND,
        Some(Pin::KeepEvery) => PINNED_BY_KEEP_EVERY,
    }
}

fn decode_pin(code: u32) -> Result<Option<Pin>, Malformed> {
    match code {
        NO_PIN => Ok(None),
        PINNED_BY_HAND => Ok(Some(Pin::ByHand)),
        PINNED_BY_KEEP_EVERY => Ok(Some(Pin::KeepEvery)),
        _ => Err(Malformed("pin")),
    }
}

impl Stored for File {
    const NAME: &str = "file record";
    const KIND: u8 = b'F';
    const VERSION: u8 = VERSION_WITH_DIRECTORIES;
    type Schema = FileSchema;

    fn least_version(&self) -> u8 {
        let for_roots = version_with(self.checkpoints.iter().map(|kept| &kept.root));
        // A reader from before pins would also take a provisional close for whole.
        let is_provisional = self.checkpoints.iter().any(KeptCheckpoint::is_provisional);
        if self.shows_pins() || is_provisional {
            for_roots.max(VERSION_WITH_PINS)
        } else {
            for_roots
        }
    }

    fn to_schema(&self) -> FileSchema {
        FileSchema {
            kept: encode_checkpoints(&self.checkpoints),
            expired: encode_series(&self.expired),
            policy: self.policy.map(Into::into),
            draft: self.draft.as_ref().map(Into::into),
            least_keep: self.least_keep,
            is_set_aside: self.is_set_aside,
        }
    }

    fn from_schema(file: FileSchema) -> Result<Self, Malformed> {
        checked(Self {
            checkpoints: decode_checkpoints(&file.kept)?,
            expired: decode_series(&file.expired, MAX_SERIES)?,
            policy: optional(file.policy, "policy")?,
            least_keep: file.least_keep,
            is_set_aside: file.is_set_aside,
            draft: optional(file.draft, "draft")?,
            damaged: Vec::new(),
        })
    }
}

#[derive(Message)]
struct CheckpointSchema {
    #[prost(uint64, tag = 1)]
    number: u64,
    /// Required.
    #[prost(message, optional, tag = 2)]
    attempt: Option<AttemptSchema>,
    #[prost(uint64, tag = 3)]
    file_size: u64,
    #[prost(uint64, tag = 4)]
    declared_bytes: u64,
    #[prost(uint64, tag = 5)]
    seconds_since_1970: u64,
    #[prost(message, optional, tag = 6)]
    report: Option<ReportSchema>,
    /// Required.
    #[prost(message, optional, tag = 7)]
    root: Option<RootSchema>,
    /// A list of arrays. Only checkpoints that earlier versions saved have this field and the next.
    #[prost(bytes = "vec", tag = 8)]
    arrays: Vec<u8>,
    #[prost(message, optional, tag = 9)]
    metadata: Option<MetadataSchema>,
    #[prost(uint64, tag = 10)]
    replaces: u64,
    #[prost(message, optional, tag = 11)]
    lineage: Option<LineageSchema>,
    #[prost(message, optional, tag = 20)]
    save: Option<SaveSchema>,
    #[prost(message, optional, tag = 21)]
    mark: Option<MarkSchema>,
    /// One of the constants for pins.
    #[prost(uint32, tag = 30)]
    pin: u32,
    /// An earlier program skips it, and may drop it. Less is then proved, so more partial saves are refused.
    #[prost(message, optional, tag = 12)]
    descent: Option<DescentSchema>,
}

/// A list of [`CheckpointSchema`].
pub fn encode_checkpoints(checkpoints: &[KeptCheckpoint]) -> Vec<u8> {
    encode_list(checkpoints.iter().map(|kept| CheckpointSchema {
        number: kept.number.0,
        attempt: Some(kept.attempt.into()),
        file_size: kept.size,
        declared_bytes: kept.declared,
        seconds_since_1970: kept.time,
        report: Some((&*kept.report).into()),
        root: Some((&kept.root).into()),
        arrays: encode_arrays(&kept.arrays.0),
        metadata: encode_metadata(kept.arrays.0.metadata()),
        replaces: kept.replaces,
        lineage: kept.lineage.map(Into::into),
        save: kept.save.as_deref().map(Into::into),
        mark: kept.mark.as_deref().copied().map(Into::into),
        pin: encode_pin(kept.pin),
        descent: kept.descent.as_deref().map(Into::into),
    }))
}

pub fn decode_checkpoints(list: &[u8]) -> Result<Vec<KeptCheckpoint>, Malformed> {
    decode_list(list, MAX_KEPT, |mut checkpoint: CheckpointSchema| {
        let follows = checkpoint.number.saturating_sub(checkpoint.replaces).saturating_sub(1);
        checkpoint.save.iter_mut().for_each(|save| save.upgrade(follows));
        Ok(KeptCheckpoint {
            number: Checkpoint(checkpoint.number),
            attempt: required(checkpoint.attempt, "attempt")?,
            size: checkpoint.file_size,
            declared: checkpoint.declared_bytes,
            time: checkpoint.seconds_since_1970,
            report: Box::new(optional(checkpoint.report, "report")?.unwrap_or_default()),
            root: required(checkpoint.root, "root")?,
            arrays: RecordedArrays(decode_arrays(&checkpoint.arrays, checkpoint.metadata)?),
            replaces: checkpoint.replaces,
            lineage: optional(checkpoint.lineage, "lineage")?,
            save: optional(checkpoint.save, "save")?.map(Box::new),
            mark: optional(checkpoint.mark, "mark")?.map(Box::new),
            pin: decode_pin(checkpoint.pin)?,
            descent: optional(checkpoint.descent, "descent")?.map(Box::new),
        })
    })
}
