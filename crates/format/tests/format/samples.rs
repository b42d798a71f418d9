//! The values that the golden files hold. Every field is used, and no two have the same value.
//!
//! When a struct gains a field, give it here the value that older data should read as.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::arrays::{Array, Contents, Element, Metadata, Order, Value};
use sheaf_core::band::{Band, Member};
use sheaf_core::draft::{DraftBase, DraftMember, DraftRecord, Stage};
use sheaf_core::encoded::{Codec, Encoded, EncodedBlock};
use sheaf_core::extents::Extents;
use sheaf_core::fills::{CellHistory, Fill};
use sheaf_core::fingerprint::{Fingerprint, FingerprintKey};
use sheaf_core::folder::{Description, FilePolicy, Format};
use sheaf_core::image::{
    Blob, Entry, FileSpan, Group, Index, Manifest, Part, Root, Segment, Stripe,
};
use sheaf_core::records::{
    ExpiredSeries, File, KeptCheckpoint, OpenAttempt, Purpose, RecordedArrays, Run, RunOutcomes,
};
use sheaf_core::{
    AttemptId, Boot, ByteRange, Call, Checkpoint, Epoch, FileName, MAX_FILE_SIZE, ObjectId,
    Outcome, Phases, Report, RunId, ServerId, Traffic,
};
use sheaf_format::Stored;
use sheaf_format::server::{Checksums, Geometry, Stamp, Trailer};

pub const GEOMETRY: Geometry = Geometry { alignment: 16, block: 32, stripe: 512 };

pub fn attempt(call: u64) -> AttemptId {
    AttemptId { run: RunId(0xfedc_ba98_7654_3210), call: Call(call) }
}

pub fn object(serial: u32) -> ObjectId {
    ObjectId { attempt: attempt(7), epoch: Epoch(300), serial }
}

/// Two stripes of data in one object, and their parity in another, as after a rebuild.
fn blob(serial: u32, length: u32) -> Blob {
    let stripe = |(server, serial): (u16, u32)| Stripe {
        server: ServerId(server),
        object: object(serial),
        slot: 40 + u32::from(server),
        checksum: 0xc0ff_ee00 + u32::from(server),
    };
    let stripes = [(0, serial), (1, serial), (500, 99)].map(stripe).into();
    Blob::Groups(vec![Group { length, stripe_length: 512, stripes }])
}

fn parts(serial: u32) -> Vec<Part> {
    let part = |&Stripe { server, object, slot, .. }: &Stripe| Part {
        server,
        object,
        boot: Boot(0xb007_0000_0000_0000 + u64::from(server.0)),
        bytes: 512 * u64::from(slot),
    };
    blob(serial, 1000).stripes().map(part).collect()
}

pub fn index() -> Vec<Entry> {
    let scattered = [ByteRange::at(0, 1), ByteRange::at(1, 127), ByteRange::at(20_000, 872)];
    let last = [ByteRange::new(MAX_FILE_SIZE - 600, MAX_FILE_SIZE)];
    vec![
        Entry { extents: scattered.into_iter().collect(), data: blob(1, 1000) },
        Entry { extents: last.into_iter().collect(), data: blob(2, 600) },
    ]
}

pub fn manifest() -> Manifest {
    let segment = |serial, hull, index| {
        Arc::new(Segment {
            id: object(serial),
            hull,
            bytes: 1600,
            shrinkage: 0,
            has_directory: false,
            index,
            parts: parts(serial),
        })
    };
    let new = segment(3, ByteRange::at(4096, 8192), Index::Stored(blob(3, 777)));
    let old = segment(1, ByteRange::ALL, Index::Inline(index().encode().into()));
    let under = Band::whole(old).without(&[ByteRange::new(4096, 1 << 14)]).unwrap();
    Manifest::unfilled(vec![vec![Band::whole(new)], vec![under]])
}

/// One array of each type.
fn arrays() -> Contents {
    use Element::*;
    let elements = [
        Int8, Int16, Int32, Int64, Uint8, Uint16, Uint32, Uint64, Float32, Float64, Complex64,
        Complex128,
    ];
    let array = |(number, element): (usize, Element)| Array {
        name: format!("température {number:02}"),
        element,
        order: [Order::C, Order::Fortran][number % 2],
        shape: [360, 180, 3][..number % 4].into(),
    };
    Contents::new(elements.into_iter().enumerate().map(array)).unwrap()
}

/// One array of each type that the first version of a list lacks.
pub fn arrays_of_later_types() -> Contents {
    use Element::*;
    let elements = [Char, Bool, Float16, Bfloat16, Float8E4m3fn, Float8E5m2];
    let array = |(number, element): (usize, Element)| Array {
        name: format!("array {number}"),
        element,
        order: Order::C,
        shape: vec![4, 10],
    };
    Contents::new(elements.into_iter().enumerate().map(array)).unwrap()
}

/// The first twelve, with dimensions and with attributes of each type.
pub fn described_arrays() -> Contents {
    let mut metadata = Metadata::default();
    metadata.attributes.set("time", 86_400.5).set("step", i64::MIN).set("comment", "");
    metadata.array_mut("température 00").attribute("flags", Value::Integers(vec![-1, 0, 300]));
    metadata.array_mut("température 01").dimensions(["x"]);
    metadata
        .array_mut("température 02")
        .dimensions(["x", "y"])
        .attribute("units", "°C")
        .attribute("limits", Value::Reals(vec![-0.0, f64::INFINITY, f64::NAN]));
    arrays().with_metadata(metadata).unwrap()
}

pub fn described_file() -> File {
    File {
        checkpoints: vec![KeptCheckpoint {
            arrays: RecordedArrays(described_arrays()),
            ..kept(60)
        }],
        ..File::default()
    }
}

pub fn report() -> Report {
    Report {
        inventory: None,
        checkpoint: Checkpoint(50),
        file_size: 4_000_000_000_000,
        saved_by: Some(attempt(7)),
        arrays: Contents::default(),
        kept: Vec::new(),
        has_list: false,
        has_copies: false,
        bytes: 3_000_000_000,
        shrinkage: 0,
        pieces: 490_000_000,
        phases: Phases {
            plan: Duration::new(1, 2),
            transfer: Duration::new(53, 4),
            sync: Duration::new(5, 6),
        },
        traffic: Traffic { exchange: 2_900_000_000, storage: 3_400_000_000 },
        revoked: 11,
        rebuilt: 12,
        slowest: Some(("n17".into(), 250_000_000)),
        last_rank: None,
        late_server: None,
        late_file: None,
    }
}

pub fn past_calls() -> sheaf_core::past_calls::PastCalls {
    let call = |is_save, outcome| sheaf_core::past_calls::PastCall {
        file: sheaf_core::FileName::new("run/ocean").unwrap(),
        time: 1 << 31,
        is_save,
        checkpoint: Checkpoint(60),
        ranks: 8192,
        took: Duration::from_millis(1500),
        decision: (Call(7), outcome),
    };
    let failure = Err(sheaf_core::Status::Corrupt.because("it is damaged"));
    sheaf_core::past_calls::PastCalls(vec![call(true, Ok(report())), call(false, failure)])
}

pub fn kept(number: u64) -> KeptCheckpoint {
    KeptCheckpoint {
        number: Checkpoint(number),
        attempt: attempt(number + 1),
        size: 1 << 42,
        declared: 1 << 31,
        time: 1_800_000_000,
        report: Box::new(report()),
        root: Root {
            blob: blob(4, 900),
            parts: parts(4),
            attempts: [attempt(2), attempt(7)].into(),
            ..Root::default()
        },
        arrays: RecordedArrays::default(),
        replaces: 0,
        lineage: None,
        save: None,
        mark: None,
        pin: None,
        descent: None,
    }
}

pub fn file() -> File {
    File {
        draft: None,
        least_keep: 0,
        is_set_aside: false,
        checkpoints: vec![
            kept(50),
            KeptCheckpoint { arrays: RecordedArrays(arrays()), ..kept(60) },
        ],
        expired: vec![
            ExpiredSeries { first: 10, last: 30, step: 5 },
            ExpiredSeries { first: 31, last: 33, step: 2 },
        ],
        policy: None,
        damaged: Vec::new(),
    }
}

pub fn open_attempt(purpose: Purpose) -> OpenAttempt {
    OpenAttempt {
        id: attempt(70),
        purpose,
        file: match purpose {
            Purpose::Draft => FileName::of_draft(RunId(77)),
            _ => FileName::new("ocean/restart").unwrap(),
        },
        holds: vec![kept(60)],
        fenced: [Epoch(3), Epoch(400)].into(),
        lease: Duration::new(20, 500),
        renewals: 9,
        renewed_in: u64::MAX - 2,
        losses_before: 0,
    }
}

pub fn run(outcome: Option<Outcome>, lost: Option<&str>) -> Run {
    let decided = outcome.map(|outcome| (Call(7), outcome));
    Run { outcomes: RunOutcomes { decided, lost: lost.map(str::to_owned) }, ..Run::new("ocean") }
}

pub fn stamp() -> Stamp {
    Stamp { cluster: "0123456789abcdef".into(), server: ServerId(300), geometry: GEOMETRY }
}

pub fn trailer() -> Trailer {
    let checksums = |length| Checksums::of(&Vec::from_iter(0..length), GEOMETRY);
    let stripes = [(0, checksums(255)), (200, checksums(33))].into();
    Trailer { object: object(5), boot: Boot(0xb007_b007_b007_b007), taken: 800, stripes }
}

/// Two nodes' segments in one band.
pub fn gathered_manifest() -> Manifest {
    let segment = manifest().layers[0][0].members().next().unwrap().segment.clone();
    let ranges = vec![ByteRange::at(4096, 100), ByteRange::new(5000, segment.hull.end + 9)];
    let owner = |byte| Fingerprint { key: FingerprintKey([7; 16]), product: [byte; 16] };
    let member = |byte| Member { segment: segment.clone(), owner: Some(owner(byte)) };
    Manifest::unfilled(vec![vec![Band::new(ranges, vec![member(1), member(0xfe)])]])
}

fn span(serial: u32, offset: Option<u64>, length: u64) -> Blob {
    let checksums = vec![0xc0ff_ee00, 0xc0ff_ee01];
    Blob::File(FileSpan { object: object(serial), offset, length, block: 512, checksums })
}

/// One entry that is packed in a segment's file, and one that is in place in a flat image.
pub fn folder_index() -> Vec<Entry> {
    let mut entries = index();
    (entries[0].data, entries[1].data) = (span(1, Some(1 << 33), 1000), span(0, None, 600));
    entries
}

pub fn folder_file(format: Format) -> File {
    let (blob, parts) = (span(4, Some(0), 900), vec![Part::in_folder(object(4), 900)]);
    let root = Root { blob, parts, attempts: [attempt(7)].into(), ..Root::default() };
    let policy = Some(FilePolicy { format, keep: 300.try_into().unwrap() });
    File {
        checkpoints: vec![KeptCheckpoint { root, ..kept(50) }],
        expired: Vec::new(),
        policy,
        draft: None,
        least_keep: 0,
        is_set_aside: false,
        damaged: Vec::new(),
    }
}

/// A file whose newest checkpoint is the third close of one draft.
pub fn file_closed_thrice() -> File {
    File { checkpoints: vec![kept(50), KeptCheckpoint { replaces: 2, ..kept(53) }], ..file() }
}

pub fn draft_file() -> File {
    let members = [(u64::MAX - 1, 0), (77, 300)];
    let member =
        |(owner, overlay)| DraftMember { owner: RunId(owner), overlay, stage: Stage::InUse };
    let members = members.map(member).into();
    let base = DraftBase {
        number: Checkpoint(63),
        attempt: Some(attempt(7)),
        closes: 3,
        is_deleted: false,
        branch: Default::default(),
    };
    let committed = Checkpoint(48);
    let draft = Some(DraftRecord {
        save: Default::default(),
        base,
        committed,
        is_synced: true,
        is_abandoned: false,
        lineage: None,
        members,
    });
    File { draft, ..folder_file(Format::Segments) }
}

pub fn ending_draft_file() -> File {
    let mut file = draft_file();
    file.note_stage(RunId(u64::MAX - 1), Stage::Finished);
    file.note_stage(RunId(77), Stage::Unfinished);
    file
}

pub fn hdf5_draft_file() -> File {
    let mut file = draft_file();
    file.note_stage(RunId(u64::MAX - 1), Stage::Withholding);
    file.note_stage(RunId(77), Stage::Showing);
    file
}

pub fn description() -> Description {
    let checkpoint = folder_file(Format::Flat).checkpoints.remove(0);
    let inherited = ObjectId { attempt: attempt(2), ..object(1) };
    Description {
        checkpoint: KeptCheckpoint { arrays: RecordedArrays(arrays()), ..checkpoint },
        policy: FilePolicy { format: Format::Flat, keep: 300.try_into().unwrap() },
        earlier: file().expired,
        objects: [(inherited, 1 << 33), (object(0), 0), (object(4), 70)].into(),
        origin: None,
        keep_lost_with: None,
        place: None,
        pinned_before: Default::default(),
    }
}

/// An entry on servers and one in a folder, each with a block of each codec, and with padding.
pub fn encoded_index() -> Vec<Entry> {
    let encoded = |start, stored| {
        let blocks = vec![
            EncodedBlock {
                codec: Codec::Planes,
                plain_length: 65_536,
                stored_length: 300,
                checksum: 7,
            },
            EncodedBlock {
                codec: Codec::Plain,
                plain_length: 290,
                stored_length: 290,
                checksum: !7,
            },
        ];
        let data = Blob::Encoded(Box::new(Encoded { blocks, stored }));
        Entry { extents: [ByteRange::at(start, data.length())].into_iter().collect(), data }
    };
    vec![encoded(0, blob(1, 600)), encoded(1 << 20, span(1, Some(4096), 600))]
}

pub fn encoded_manifest() -> Manifest {
    let index = Index::Inline(encoded_index().encode().into());
    let hull = ByteRange::at(0, 2 << 20);
    let segment = Segment {
        id: object(1),
        hull,
        bytes: 131_652,
        shrinkage: 130_452,
        has_directory: false,
        index,
        parts: parts(1),
    };
    Manifest::unfilled(vec![vec![Band::whole(Arc::new(segment))]])
}

/// A checkpoint whose list of arrays is at its root.
pub fn kept_with_list(number: u64) -> KeptCheckpoint {
    let mut kept = kept(number);
    kept.root.list = Some(Box::new(blob(5, 700)));
    kept
}

pub fn kept_encoded(number: u64) -> KeptCheckpoint {
    let mut kept = kept(number);
    kept.root.has_encoded_entries = true;
    kept.report.shrinkage = 1 << 30;
    kept
}

pub fn filled_manifest() -> Manifest {
    let fill = |start, cell: &[u8]| Fill::of_cell(ByteRange::at(start, 1 << 33), cell.to_vec());
    Manifest { fills: vec![fill(3, &[1, 2, 3, 4]), fill(1 << 40, &[0xff])], ..manifest() }
}

pub fn painted_manifest() -> Manifest {
    let held = vec![ByteRange::new(0, 3), ByteRange::at(1 << 41, 8)];
    Manifest { cells: CellHistory::new(held, filled_manifest().fills), ..manifest() }
}

/// Two entries that share a pattern. The first begins inside a lap, and the second ends in plain ranges.
pub fn index_with_repeats() -> Vec<Entry> {
    let mut lap = Extents::from_iter([ByteRange::at(1, 2), ByteRange::at(200, 3)]);
    lap.share();
    let mut all = Extents::default();
    all.push_laps(&lap, 4096, 8, 2000, 30);
    all.push(ByteRange::at(100_000, 7));
    all.push_laps(&lap, 1 << 40, 4, 900, 10);
    all.push(ByteRange::at(1 << 41, 203));
    vec![
        Entry { extents: all.slice(ByteRange::at(10, 1000)), data: blob(1, 1000) },
        Entry { extents: all.slice(ByteRange::at(1010, 600)), data: span(2, Some(8192), 600) },
    ]
}

pub fn manifest_with_directory() -> Manifest {
    let segment = Segment {
        id: object(1),
        hull: ByteRange::at(4096, 1 << 42),
        bytes: 1600,
        shrinkage: 0,
        has_directory: true,
        index: Index::Stored(blob(3, 777)),
        parts: parts(1),
    };
    Manifest::unfilled(vec![vec![Band::whole(Arc::new(segment))]])
}
