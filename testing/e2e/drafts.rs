//! Opens that share a draft in a folder, where a commit and the draft's note of it are two steps.

use std::fs;
use std::path::PathBuf;

use sheaf::{Format, Status};
use sheaf_coordinator::{Draft, DraftAccess, DraftChange, OpenFlags};
use sheaf_core::draft::{JobDraft, Revision, Writers};
use sheaf_core::extents::Extents;
use sheaf_core::folder::{DRAFTS, run_dir};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, FileName, Rank, RunId, SheafError};
use sheaf_local::CommandClient;
use sheaf_net::Budget;
use sheaf_store::Image;

use crate::rig::{Rig, eventually, files_under, refused};

const WRITER: JobDraft = JobDraft { id: RunId(7), writes: true };
const READER: JobDraft = JobDraft { writes: false, ..WRITER };

/// One open of the file `f`, in a process of its own as far as Sheaf can tell.
struct Open {
    draft: Draft,
    access: DraftAccess,
    revision: Revision,
    client: CommandClient,
}

fn name() -> FileName {
    FileName::new("f").unwrap()
}

fn client(rig: &Rig) -> CommandClient {
    CommandClient::new(sheaf_fs::open_site(&rig.location()).unwrap(), 1).unwrap()
}

impl Open {
    fn new(rig: &Rig, job: JobDraft) -> Self {
        Self::with(rig, job, OpenFlags { create: job.writes, ..OpenFlags::default() }).unwrap()
    }

    fn with(rig: &Rig, job: JobDraft, flags: OpenFlags) -> Result<Self, SheafError> {
        let client = client(rig);
        let file = name();
        let begin = client.store.draft_in(Some(job), &file, flags);
        let (draft, ticket) = client.runtime.block_on(begin)?;
        let access = client.store.clone().access(&ticket, Rank(0));
        Ok(Self { draft, access, revision: ticket.revision, client })
    }

    /// Writes one byte, and syncs.
    fn put(&mut self, offset: u64, byte: u8) {
        self.try_put(offset, byte).unwrap();
    }

    fn try_put(&mut self, offset: u64, byte: u8) -> Result<(), SheafError> {
        let write = async {
            let writer = self.access.writer();
            let extents = Extents::from_iter([ByteRange::at(offset, 1)]);
            let stored = self.access.put(&*writer, extents, vec![byte].into()).await?;
            let segments = vec![self.access.finish(&*writer, vec![stored]).await?];
            let mut change = DraftChange { segments, syncs: true, ..DraftChange::default() };
            self.access.revise(self.revision.clone(), &mut change).await
        };
        self.revision = self.client.runtime.block_on(write)?.0;
        Ok(())
    }

    fn read(&self) -> Vec<u8> {
        let KeptCheckpoint { size, root, .. } = &self.revision.checkpoint;
        let mut bytes = vec![0; *size as usize];
        let read = async {
            let image = Image::new(self.access.reader(), self.access.manifest(root).await?);
            let all = Extents::from_iter([ByteRange::new(0, *size)]);
            image.read(&all, &mut bytes, &Budget::new(1 << 20)).await
        };
        self.client.runtime.block_on(read).unwrap();
        bytes
    }

    fn follow(&mut self) {
        self.revision = self
            .client
            .runtime
            .block_on(self.access.follow(&name(), READER, Writers::AnyJob))
            .unwrap();
    }

    fn close(self) -> Result<(), SheafError> {
        self.client.runtime.block_on(self.draft.commit(0))
    }

    /// Ends as a process that has died, and whose run has since been forgotten.
    fn vanish(self, rig: &Rig) {
        let run = rig.store().join(run_dir(self.draft.owner()));
        drop(self);
        fs::remove_dir_all(run).unwrap();
    }
}

fn newest(rig: &Rig) -> Vec<u8> {
    let client = client(rig);
    let open = client.runtime.block_on(client.store.open(&name(), None)).unwrap();
    let mut bytes = vec![0; open.size() as usize];
    client.runtime.block_on(open.read(0, &mut bytes, &Budget::new(1 << 20))).unwrap();
    bytes
}

/// The files of all drafts, and their pointers.
fn files_of_drafts(rig: &Rig) -> Vec<PathBuf> {
    let mut files = files_under(&rig.store());
    let is_of_draft = |part: &str| part == DRAFTS || part.starts_with("trash-");
    files.retain(|path| path.iter().any(|part| is_of_draft(&part.to_string_lossy())));
    files
}

fn rig() -> Rig {
    Rig::folder_keeping(Format::Segments, 1)
}

#[test]
fn opens_that_begin_and_close_at_any_moment_all_succeed_and_lose_nothing() {
    open_and_close_at_any_moment(Format::Segments);
    open_and_close_at_any_moment(Format::Flat);
}

fn open_and_close_at_any_moment(format: Format) {
    const OPENS: u64 = 8;
    const ROUNDS: u64 = 6;
    let rig = Rig::folder_keeping(format, 1);
    let open_repeatedly = |index| {
        for round in 0..ROUNDS {
            let mut open = Open::new(&rig, WRITER);
            open.put(round * OPENS + index, b'x');
            open.close().unwrap();
        }
    };
    std::thread::scope(|threads| {
        (0..OPENS).for_each(|index| _ = threads.spawn(move || open_repeatedly(index)));
    });
    assert_eq!(newest(&rig), [b'x'; (OPENS * ROUNDS) as usize]);
    assert_eq!(files_of_drafts(&rig), Vec::<PathBuf>::new());
}

#[test]
fn members_catch_up_with_a_commit_that_the_draft_has_no_note_of() {
    let rig = rig();
    let mut first = Open::new(&rig, WRITER);
    let mut second = Open::new(&rig, WRITER);
    first.put(0, b'a');
    let before = files_of_drafts(&rig);
    first.client.runtime.block_on(first.draft.commit_and_leave(0)).unwrap();
    // Without its last record, the draft is as if the first had paused just after its commit.
    let mut added = files_of_drafts(&rig);
    let is_record =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().parse::<u64>().is_ok();
    added.retain(|path| !before.contains(path) && is_record(path));
    assert_eq!(added.len(), 1);
    fs::remove_file(&added[0]).unwrap();

    let mut third = Open::new(&rig, WRITER);
    second.put(1, b'b');
    third.put(2, b'c');
    second.close().unwrap();
    assert_eq!(newest(&rig), b"abc");
    third.close().unwrap();
}

#[test]
fn a_reader_keeps_its_snapshot_until_it_follows() {
    let rig = rig();
    let mut writer = Open::new(&rig, WRITER);
    writer.put(0, b'a');
    let mut reader = Open::new(&rig, READER);
    writer.put(0, b'b');
    writer.close().unwrap();
    assert_eq!(reader.read(), b"a");
    reader.follow();
    reader.client.runtime.block_on(reader.client.store.remove(&name())).unwrap();
    assert_eq!(reader.read(), b"b");
}

#[test]
fn a_reader_finds_a_new_file_only_while_its_creator_lives_and_never_commits_it() {
    let rig = rig();
    let creator = Open::new(&rig, WRITER);
    let reader = Open::new(&rig, READER);
    assert_eq!(reader.revision.checkpoint.size, 0);
    creator.vanish(&rig);
    refused(Open::with(&rig, READER, OpenFlags::default()).map(drop), Status::NotCommitted);
    reader.close().unwrap();
    assert_eq!(client(&rig).file(&name()).unwrap().checkpoints, []);
}

#[test]
fn a_member_that_has_vanished_fails_the_close_of_the_others() {
    let rig = rig();
    let mut survivor = Open::new(&rig, WRITER);
    let mut dead = Open::new(&rig, WRITER);
    dead.put(0, b'a');
    survivor.put(1, b'b');
    dead.vanish(&rig);
    refused(survivor.close(), Status::PeerLost);
    assert_eq!(client(&rig).file(&name()).unwrap().checkpoints, []);
}

#[test]
fn a_close_commits_nothing_beside_a_member_that_has_failed_untold() {
    let rig = rig();
    let mut failed = Open::new(&rig, WRITER);
    failed.put(0, b'a');
    failed.draft.stop_vouching();
    let mut later = Open::new(&rig, WRITER);
    later.put(1, b'b');
    refused(later.close(), Status::PeerLost);
    assert_eq!(client(&rig).file(&name()).unwrap().checkpoints, []);
}

#[test]
fn a_sweep_frees_a_draft_only_when_all_its_members_are_dead() {
    let rig = rig();
    let sweeper = client(&rig);
    let is_left_by_a_sweep = || {
        sweeper.runtime.block_on(sweeper.store.reclaim()).unwrap();
        !files_of_drafts(&rig).is_empty()
    };
    let mut first = Open::new(&rig, WRITER);
    let second = Open::new(&rig, WRITER);
    first.put(0, b'a');
    first.vanish(&rig);
    assert!(is_left_by_a_sweep());
    second.vanish(&rig);
    eventually("the draft is freed", || !is_left_by_a_sweep());
}

#[test]
fn a_job_does_not_join_the_draft_of_a_dead_one() {
    let rig = rig();
    let mut dead = Open::new(&rig, WRITER);
    dead.put(1, b'a');
    drop(dead);
    let mut later = Open::new(&rig, JobDraft { id: RunId(8), ..WRITER });
    later.put(0, b'b');
    later.close().unwrap();
    assert_eq!(newest(&rig), b"b");
}

/// Two opens overlap, and both succeed, which they can only if they share a draft.
fn write_side_by_side(rig: &Rig) {
    let mut first = Open::new(rig, WRITER);
    let mut second = Open::new(rig, WRITER);
    first.put(0, b'x');
    second.put(1, b'y');
    first.close().unwrap();
    second.close().unwrap();
    assert_eq!(newest(rig), b"xy");
}

#[test]
fn a_member_that_has_vanished_does_not_fail_the_later_opens_of_its_job() {
    let rig = rig();
    let mut lapsed = Open::new(&rig, WRITER);
    lapsed.put(2, b'a');
    lapsed.vanish(&rig);
    write_side_by_side(&rig);
}

#[test]
fn a_draft_that_another_job_has_outdated_does_not_keep_later_opens_from_sharing() {
    let rig = rig();
    let mut outdated = Open::new(&rig, WRITER);
    outdated.put(2, b'a');
    let mut other = Open::new(&rig, JobDraft { id: RunId(8), ..WRITER });
    other.put(0, b'b');
    other.close().unwrap();
    write_side_by_side(&rig);
    refused(outdated.try_put(3, b'a'), Status::PeerLost);
    refused(outdated.close(), Status::PeerLost);
}

#[test]
fn a_file_that_appears_in_the_place_of_a_flat_one_fails_the_close() {
    let rig = Rig::folder_keeping(Format::Flat, 1);
    let mut open = Open::new(&rig, WRITER);
    open.put(0, b'a');
    fs::write(rig.store().join("f"), "precious").unwrap();
    refused(open.close(), Status::Conflict);
    assert_eq!(fs::read(rig.store().join("f")).unwrap(), b"precious");
}

#[test]
fn the_closes_of_overlapping_opens_count_once() {
    for format in [Format::Segments, Format::Flat] {
        let rig = Rig::folder_keeping(format, 2);
        Open::new(&rig, WRITER).close().unwrap();
        let opens = [0, 1, 2].map(|offset| (offset, Open::new(&rig, WRITER)));
        for (offset, mut open) in opens {
            open.put(offset, b'x');
            open.close().unwrap();
        }
        let kept = client(&rig).file(&name()).unwrap().checkpoints;
        assert_eq!(Vec::from_iter(kept.iter().map(|kept| kept.number.0)), [1, 4]);
    }
}

fn lose_description(rig: &Rig, number: u64) {
    fs::remove_file(rig.store().join(format!("f.sheaf/{number}/description"))).unwrap();
}

#[test]
fn a_damaged_description_stops_only_an_open_that_would_inherit_from_it() {
    let rig = rig();
    write_side_by_side(&rig);
    lose_description(&rig, 1);
    refused(Open::with(&rig, WRITER, OpenFlags::default()).map(drop), Status::Corrupt);
    let truncate = OpenFlags { truncate: true, ..OpenFlags::default() };
    let mut open = Open::with(&rig, WRITER, truncate).unwrap();
    open.put(0, b'a');
    open.close().unwrap();
    assert_eq!(newest(&rig), b"a");
}

#[test]
fn a_close_tells_its_damaged_base_from_a_rival_that_is_damaged() {
    let rig = rig();
    write_side_by_side(&rig);
    let mut winner = Open::new(&rig, WRITER);
    let mut loser = Open::new(&rig, JobDraft { id: RunId(8), ..WRITER });
    winner.put(0, b'a');
    loser.put(0, b'b');
    lose_description(&rig, 1);
    winner.close().unwrap();
    assert_eq!(newest(&rig), b"ay");
    lose_description(&rig, 2);
    refused(loser.close(), Status::Conflict);
}

#[test]
fn a_damaged_checkpoint_that_only_has_the_number_of_the_base_is_a_rival() {
    let rig = rig();
    write_side_by_side(&rig);
    let mut open = Open::new(&rig, JobDraft { id: RunId(8), ..WRITER });
    open.put(0, b'a');
    open.client.runtime.block_on(open.client.store.remove(&name())).unwrap();
    write_side_by_side(&rig);
    lose_description(&rig, 1);
    refused(open.close(), Status::Conflict);
}
