//! Each golden file decodes to its sample, and the sample encodes to that very file.
//!
//! The files of a released version never change. `SHEAF_ADD_GOLDEN=1` writes those that are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::{env, fs};

use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{Changes, Head, History, LogEntry, LogPosition, Policy};
use sheaf_core::descent::{Branch, Descent, Tip};
use sheaf_core::draft::{DraftBase, DraftRecord};
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{DirIdentity, Format, Place};
use sheaf_core::provisional::{BeforeDeletion, DraftSave, Earlier, Mark, Save, Tally, Written};
use sheaf_core::records::{MaintenanceOwner, Numbers, Purpose, Rendezvous};
use sheaf_core::roster::Roster;
use sheaf_core::{Boot, ByteRange, Checkpoint, Report, RunId, ServerId, Status};
use sheaf_format::folder::{from_file, to_file};
use sheaf_format::server::{CopyRecord, Receipt, Stamp, Trailer, record};
use sheaf_format::{FormatError, Stored};

use crate::samples::{self, GEOMETRY};

pub fn folder(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden").join(version)
}

/// The golden files that have been checked, and the type that has each kind.
#[derive(Default)]
struct Golden {
    names: BTreeSet<String>,
    kinds: BTreeMap<u8, &'static str>,
}

impl Golden {
    /// The file called `name`, which must be `encoded`.
    fn read(&mut self, name: &str, encoded: &[u8]) -> Vec<u8> {
        let name = format!("{name}.bin");
        let path = folder("0.3").join(&name);
        if env::var_os("SHEAF_ADD_GOLDEN").is_some() && !path.exists() {
            fs::write(&path, encoded).unwrap();
        }
        let stored = fs::read(&path).unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_eq!(encoded, stored, "{name} is now encoded differently; see docs/formats.md");
        self.names.insert(name);
        stored
    }

    fn check<T: Stored + PartialEq + Debug>(&mut self, name: &str, sample: T) {
        assert_eq!(*self.kinds.entry(T::KIND).or_insert(T::NAME), T::NAME, "they share a kind");
        let mut stored = self.read(name, &sample.encode());
        assert_eq!(T::decode(&stored).as_ref(), Ok(&sample), "{name}");

        // Field 1000, as a later version might add it.
        stored.extend([0xc0, 0x3e, 42]);
        assert_eq!(T::decode(&stored), Ok(sample), "{name} with an unknown field");
        stored[2] = T::VERSION + 1;
        assert!(matches!(T::decode(&stored), Err(FormatError::TooNew { .. })), "{name}");
    }

    /// For a file that this version reads, and would write otherwise.
    fn check_decoding<T: Stored + PartialEq + Debug>(&mut self, name: &str, sample: T) {
        let name = format!("{name}.bin");
        assert_eq!(T::decode(&fs::read(folder("0.3").join(&name)).unwrap()), Ok(sample), "{name}");
        self.names.insert(name);
    }

    /// For a value that readers of the first version must refuse.
    fn check_second_version<T: Stored + PartialEq + Debug>(&mut self, name: &str, sample: T) {
        assert_eq!(sample.encode()[2], 2, "{name}");
        self.check(name, sample);
    }

    fn check_lists_and_blocks(&mut self) {
        self.check(
            "file-with-least-keep",
            sheaf_core::records::File { least_keep: 300, ..samples::file() },
        );
        self.check("list", samples::described_arrays());
        self.check_second_version("list-of-later-types", samples::arrays_of_later_types());
        self.check_second_version("index-encoded", samples::encoded_index());
        self.check_second_version("manifest-encoded", samples::encoded_manifest());
        assert_eq!(samples::filled_manifest().encode()[2], 3);
        self.check("manifest-filled", samples::filled_manifest());
        self.check("manifest-painted", samples::painted_manifest());
        for (name, kept) in
            [("with-list", samples::kept_with_list(70)), ("encoded", samples::kept_encoded(70))]
        {
            let mut file = samples::file();
            file.checkpoints.push(kept.clone());
            self.check_second_version(&format!("file-{name}"), file);
            let mut attempt = samples::open_attempt(Purpose::Repair);
            attempt.holds.push(kept.clone());
            self.check_second_version(&format!("attempt-{name}"), attempt);
            let mut description = samples::description();
            description.checkpoint = kept;
            self.check_second_version(&format!("description-{name}"), description);
        }
    }

    /// An earlier reader skips what a checkpoint descends from, so that raises no version.
    fn check_descent(&mut self) {
        let mut file = samples::draft_file();
        let version = file.encode()[2];
        let others = vec![Tip { branch: Branch(u64::MAX), number: Checkpoint(40) }];
        let descent = Descent { branch: Branch(7), others, forgotten: Checkpoint(9) };
        file.checkpoints[0].descent = Some(Box::new(descent));
        file.draft.as_mut().unwrap().base.branch = Branch(7);
        assert_eq!(file.encode()[2], version);
        self.check("file-with-descent", file);
    }

    /// An earlier reader refuses all that leads to an index with a directory.
    fn check_directories(&mut self) {
        assert_eq!(samples::index_with_repeats().encode()[2], 3);
        self.check("index-repeats", samples::index_with_repeats());
        let (manifest, mut kept) = (samples::manifest_with_directory(), samples::kept(70));
        kept.root.has_directories = true;
        let (mut file, mut description) = (samples::file(), samples::description());
        let mut attempt = samples::open_attempt(Purpose::Repair);
        file.checkpoints.push(kept.clone());
        attempt.holds.push(kept.clone());
        description.checkpoint = kept;
        let all = [manifest.encode(), file.encode(), attempt.encode(), description.encode()];
        assert_eq!(all.map(|stored| stored[2]), [4; 4]);
        self.check("manifest-directories", manifest);
        self.check("file-directories", file);
        self.check("attempt-directories", attempt);
        self.check("description-directories", description);
    }

    /// Only a pin, or what it has left of the order of the numbers, keeps earlier readers out.
    fn check_provisional_saves(&mut self) {
        let mut file = samples::file();
        let attempt = file.checkpoints[0].attempt;
        let settled = BeforeDeletion { is_settled: true, is_marked: true };
        let marks = [
            ("settled", Mark::Settled),
            ("chosen", Mark::Chosen),
            ("failed", Mark::Failed),
            ("deleted", Mark::DeletedBy(RunId(7), BeforeDeletion::default())),
            ("deleted-when-settled", Mark::DeletedBy(RunId(7), settled)),
            ("newer", Mark::NewerThan(Some(attempt))),
            ("unfinished", Mark::UnfinishedIn(RunId(7), Some(attempt))),
            ("newer-than-nothing", Mark::NewerThan(None)),
        ];
        marks.into_iter().for_each(|(name, mark)| self.check(&format!("mark-{name}"), mark));
        // What 0.3.0 has left provisional is in doubt, and has the checkpoint before it kept.
        let unlisted = Tally { sum: 77, bytes: 8, end: 200 };
        let old = Save {
            filled: Written::new([ByteRange::new(0, 300)], unlisted),
            last_bytes: 308,
            is_in_doubt: true,
            closes: 2,
            ..Save::default()
        };
        let undoubted = Some(Checkpoint(file.checkpoints[0].first_number().0 - 1));
        let earlier = Earlier { undoubted, likely: None };
        let save = Save { is_marked: true, has_unclean_close: true, earlier, ..old.clone() };
        file.checkpoints[0].save = Some(Box::new(save.clone()));
        self.check_decoding("file-grown", file.clone());
        file.checkpoints[0].mark = Some(Box::new(Mark::Settled));
        let of_draft = DraftSave {
            save: Some(old),
            keeps: Some(Checkpoint(40)),
            counted: vec![RunId(9)],
            is_uncommitted: true,
            ..DraftSave::default()
        };
        let base = DraftBase { is_deleted: true, ..DraftBase::default() };
        file.draft = Some(DraftRecord { base, save: of_draft.clone(), ..DraftRecord::default() });
        self.check_decoding("file-provisional", file.clone());

        let save = Some(Save {
            may_be_cut_short: true,
            has_emptied: true,
            first_close: u64::MAX,
            is_undoubted_certain: true,
            earlier: Earlier { likely: Some(Checkpoint(3)), ..earlier },
            is_pin_due: true,
            ..save
        });
        file.checkpoints[0].save = save.clone().map(Box::new);
        let save = DraftSave { save, has_counted: true, begins_empty: true, ..of_draft };
        file.draft = Some(DraftRecord { base, save, ..DraftRecord::default() });
        assert_eq!(file.encode()[2], 3);
        self.check("file-in-doubt", file);
    }

    fn check_pins(&mut self) {
        let dir = |inode| DirIdentity { inode, born: 1_800_000_000_123_456_789 };
        let mut description = samples::description();
        description.place = Some(Place { home: dir(7), dir: dir(u64::MAX), handle: None });
        description.pinned_before = Numbers::of([3, 6, 9, 10].map(Checkpoint));
        self.check_decoding("description-placed", description.clone());
        assert_eq!(description.encode()[2], 3);
        self.check("description-placed-3", description.clone());
        let mut with_handle = description.clone();
        with_handle.place.iter_mut().for_each(|place| place.handle = Some(u64::MAX - 1));
        self.check("description-with-handle", with_handle);
        description.checkpoint.pin = Some(Pin::ByHand);
        assert_eq!(description.encode()[2], 3);
        self.check("description-pinned", description);

        self.check(
            "file-set-aside",
            sheaf_core::records::File { is_set_aside: true, ..samples::file() },
        );
        let mut pinned = samples::file();
        pinned.checkpoints[0].pin = Some(Pin::KeepEvery);
        let mut unpinned = samples::file();
        unpinned.checkpoints[0].number = Checkpoint(unpinned.expired[0].first);
        for (name, file) in [("file-pinned", pinned), ("file-unpinned", unpinned)] {
            assert_eq!(file.encode()[2], 3, "{name}");
            self.check(name, file);
        }
    }

    fn check_runs(&mut self) {
        use Status::*;
        self.check("run-new", samples::run(None, None));
        let lapsed_in = Some(sheaf_core::Call(300));
        self.check(
            "run-lapsed",
            sheaf_core::records::Run { lapsed_in, ..samples::run(None, None) },
        );
        let lost = samples::run(None, Some("rank 3 died"));
        self.check(
            "run-ended",
            sheaf_core::records::Run { ended_by_coordinator: true, decided_at: 70_000, ..lost },
        );
        // These two have the arrays that a read had found, which are no longer stored or needed.
        let succeeded = |lost| samples::run(Some(Ok(samples::report())), lost);
        self.check_decoding("run-succeeded", succeeded(Some("rank 3 died")));
        self.check_decoding("run-with-metadata", succeeded(None));
        let report = Report { has_list: true, ..samples::report() };
        self.check("run-found-a-list", samples::run(Some(Ok(report)), Some("rank 3 died")));
        for status in [
            Invalid,
            NotCommitted,
            Expired,
            PeerLost,
            Unavailable,
            NoSpace,
            Corrupt,
            Conflict,
            Denied,
            NoMemory,
        ] {
            let run = samples::run(Some(Err(status.because("why"))), None);
            self.check(&format!("run-failed-{}", status as u8), run);
        }
    }

    fn check_attempts(&mut self) {
        for (name, purpose) in [
            ("save", Purpose::Save(Checkpoint(61))),
            ("load", Purpose::Load(Some(Checkpoint(60)))),
            ("load-newest", Purpose::Load(None)),
            ("repair", Purpose::Repair),
            ("draft", Purpose::Draft),
        ] {
            self.check(&format!("attempt-{name}"), samples::open_attempt(purpose));
        }
    }

    fn check_log(&mut self) {
        let position = LogPosition { generation: 2, index: 70_000, nonce: u64::MAX - 5 };
        let domain = |ids: &[u16]| ids.iter().copied().map(ServerId).collect();
        let policy = Some(Policy {
            cluster: "c0ffee".into(),
            keep: 10,
            parity: 2,
            roster: Roster([domain(&[0, 2]), domain(&[1]), domain(&[300])].into()),
            former_roster: Some(Roster([domain(&[0, 2]), domain(&[1])].into())),
            addresses: [].into(),
            boots: [].into(),
            tenures: [].into(),
            abandoned: [].into(),
            losses: 0,
        });
        let outdated = Some("why".into());
        self.check_head(
            "head",
            Head {
                ancestry: Default::default(),
                recovery: 0,
                aside_mark: AsideMark::default(),
                tally: None,
                run_bytes: None,
                position,
                trimmed: 69_000,
                copied: 69_999,
                verified: None,
                policy: policy.clone(),
                outdated,
            },
        );
        let tally = Some(sheaf_core::tally::Tally { bytes: 70_000, digest: u64::MAX - 9 });
        self.check_head("head-with-tally", Head { position, tally, ..Head::default() });
        self.check_head(
            "head-with-runs",
            Head { position, run_bytes: Some(70_000), ..Head::default() },
        );
        let (keys, ended) =
            (vec!["files/f".into(), "runs/7".into()], samples::file().checkpoints[0].attempt);
        self.check("log-entry", LogEntry { nonce: 1 << 60, keys, ended: Some(ended) });

        let history = History {
            generation: 2,
            index: 70_002,
            nonces: [3, 1 << 63].into(),
            ..History::default()
        };
        let records = [("files/f".into(), Some(vec![1, 2, 3])), ("runs/7".into(), None)].into();
        let changes = Changes {
            since: Some(position),
            history,
            policy,
            aside_mark: AsideMark::default(),
            copied: 0,
            records,
        };
        self.check_addresses_and_aside_mark(changes.clone());
        let copy = CopyRecord { serial: 9, changes };
        let stored = self.read("copy-framed", &copy.frame(GEOMETRY.alignment));
        let found: Vec<_> =
            CopyRecord::unframe(stored.clone().into(), GEOMETRY.alignment).collect();
        assert_eq!(found, [Ok(copy.clone())]);
        self.check("copy", copy);

        let value = samples::file().encode();
        let stored = self.read("file-checked", &sheaf_format::checked::wrap("files/f", &value));
        assert_eq!(sheaf_format::checked::unwrap("files/f", &stored), Ok(&value[..]));
    }

    fn check_addresses_and_aside_mark(&mut self, changes: Changes) {
        let addresses = [(ServerId(0), "s0:7400".into()), (ServerId(300), "[::1]:1".into())].into();
        let policy = changes.policy.clone().map(|policy| Policy { addresses, ..policy });
        // These two files are of a version whose marks had no order.
        let aside_mark = AsideMark { nonce: u64::MAX - 7, order: AsideMark::UNORDERED };
        let head = Head { policy: policy.clone(), aside_mark, ..Head::default() };
        self.check_head("head-with-addresses", head);
        let copy = CopyRecord { serial: 9, changes: Changes { policy, aside_mark, ..changes } };
        let framed = copy.frame(GEOMETRY.alignment);
        assert!(framed[CopyRecord::HEADER..].starts_with(&copy.encode()));
        self.check("copy-with-addresses", copy.clone());
        self.check_boots(copy.clone());
        self.check_ordered_mark_and_losses(copy);
    }

    fn check_ordered_mark_and_losses(&mut self, mut copy: CopyRecord) {
        copy.changes.aside_mark.order = 1_800_000_000;
        copy.changes.policy.as_mut().unwrap().losses = 3;
        let Changes { policy, aside_mark, .. } = copy.changes.clone();
        self.check("head-with-ordered-mark", Head { policy, aside_mark, ..Head::default() });
        let framed = copy.frame(GEOMETRY.alignment);
        assert!(framed[CopyRecord::HEADER..].starts_with(&copy.encode()));
        self.check("copy-with-ordered-mark", copy);
        let mut open = samples::open_attempt(Purpose::Draft);
        open.losses_before = 2;
        self.check("attempt-after-losses", open);
    }

    fn check_boots(&mut self, mut copy: CopyRecord) {
        let policy = copy.changes.policy.as_mut().unwrap();
        policy.boots.insert(ServerId(300), Boot(u64::MAX - 3));
        policy.tenures.insert(ServerId(300), Boot(1 << 40));
        copy.changes.history.ancestry.0 = vec![(0, 1), (1, 69_000)];
        let ancestry = copy.changes.history.ancestry.clone();
        let head = Head { policy: copy.changes.policy.clone(), ancestry, ..Head::default() };
        self.check_second_version("head-with-boots", head);
        self.check_second_version("copy-with-boots", copy.clone());

        copy.changes.policy.as_mut().unwrap().abandoned.insert(Boot(1 << 50));
        copy.changes.copied = 70_001;
        assert!(copy.frame(GEOMETRY.alignment)[CopyRecord::HEADER..].starts_with(&copy.encode()));
        self.check_second_version("copy-with-abandoned", copy);
    }

    /// A head is read in either version, and written in the second.
    fn check_head(&mut self, name: &str, head: Head) {
        self.check_decoding(name, head.clone());
        self.check_second_version(&format!("{name}-2"), head);
    }

    fn check_folder(&mut self) {
        self.check("index-in-folder", samples::folder_index());
        self.check("file-segments", samples::folder_file(Format::Segments));
        self.check("file-draft", samples::draft_file());
        self.check("file-draft-ending", samples::ending_draft_file());
        self.check("file-draft-hdf5", samples::hdf5_draft_file());
        self.check("file-closed-thrice", samples::file_closed_thrice());
        self.check("file-flat", samples::folder_file(Format::Flat));
        let description = samples::description();
        let stored = self.read("description-file", &to_file(&description));
        assert_eq!(from_file(&stored).as_ref(), Ok(&description));
        self.check("description", description);
    }

    fn check_server_files(&mut self) {
        let (stamp, trailer) = (samples::stamp(), samples::trailer());
        let stored = self.read("stamp-file", &stamp.to_file());
        assert_eq!(Stamp::from_file(&stored).as_ref(), Ok(&stamp));
        let stored = self.read("trailer-record", &record::encode(&trailer, GEOMETRY.alignment));
        assert_eq!(Trailer::from_record(&stored, GEOMETRY).as_ref(), Ok(&trailer));
        let id = trailer.object;
        let receipts = [
            Receipt::Wrote { after: Some((trailer.boot, 512)), added: trailer.clone() },
            Receipt::Read(id, vec![0, 200]),
            Receipt::Sealed(id),
            Receipt::ReadAll(id),
        ];
        let mut file = Vec::new();
        receipts.iter().for_each(|receipt| receipt.append_to(&mut file));
        assert_eq!(Vec::from_iter(Receipt::all_in(&self.read("receipts-file", &file))), receipts);
        file.clear();
        Receipt::WindsDown.append_to(&mut file);
        let stored = self.read("receipt-of-winding-down", &file);
        assert_eq!(Vec::from_iter(Receipt::all_in(&stored)), [Receipt::WindsDown]);
        self.check("stamp", stamp);
        self.check("trailer", trailer);
    }
}

#[test]
fn every_golden_file_is_read_and_written_as_it_always_was() {
    let mut golden = Golden::default();
    golden.check("manifest", samples::manifest());
    golden.check("manifest-gathered", samples::gathered_manifest());
    golden.check("index", samples::index());
    golden.check("file", samples::file());
    golden.check("file-with-metadata", samples::described_file());
    golden.check("job", Rendezvous { run: RunId(u64::MAX - 1), address: "n0:7000".into() });
    golden.check("past-calls", samples::past_calls());
    golden.check("duty", MaintenanceOwner { server: ServerId(300), renewals: 1 << 33 });
    golden.check_log();
    golden.check_runs();
    golden.check_attempts();
    golden.check_folder();
    golden.check_lists_and_blocks();
    golden.check_directories();
    golden.check_descent();
    golden.check_pins();
    golden.check_provisional_saves();
    golden.check_server_files();

    let files = fs::read_dir(folder("0.3")).unwrap();
    let present = files.map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    assert_eq!(golden.names, present, "every golden file must be checked");
}
