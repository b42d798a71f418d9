//! Threads play the processes of jobs, and plain descriptors play MPI. The tests with real MPIs, and
//! with a fault at each system call, are in `bindings/mpiio/tests`.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, thread};

use sheaf_core::comm::Comm;
use sheaf_core::open_file::Edit;

use crate::place::Note;
use crate::{Clobber, Ending, ErrorKind, Handle, MpiFile, Place, Request, Result, Span};

struct Descriptor {
    path: PathBuf,
    file: Option<File>,
}

impl MpiFile for Descriptor {
    fn open(&mut self, draft: Option<&OsStr>, _: bool) -> bool {
        let path = draft.map_or(&*self.path, Path::new);
        self.file =
            File::options().read(true).write(true).create(true).truncate(false).open(path).ok();
        self.file.is_some()
    }

    fn close(&mut self) {
        self.file = None;
    }
}

/// Plays MPI for a reader. Another job's commit follows each of its first opens.
struct Overtaken {
    mpi: Descriptor,
    times: u32,
}

impl MpiFile for Overtaken {
    fn open(&mut self, draft: Option<&OsStr>, is_protected: bool) -> bool {
        if self.times == 0 {
            return self.mpi.open(draft, is_protected);
        }
        self.times -= 1;
        let mut rival = Open::new(&self.mpi.path, 2, false).unwrap();
        rival.write(0, b"a").unwrap();
        let is_open = self.mpi.open(draft, is_protected);
        rival.end(Ending::Commit).unwrap();
        is_open
    }

    fn close(&mut self) {
        self.mpi.close();
    }
}

fn request(job: u64, is_whole_job: bool) -> Request {
    Request {
        is_update: true,
        is_by_library: false,
        may_restart: false,
        job,
        is_whole_job,
        writes: true,
        creates: true,
        is_exclusive: false,
        deletes: false,
        is_written_by_mpi: false,
        is_opened_again: false,
        needs_short_path: true,
        clobber: Clobber::Nothing,
    }
}

/// One process's open of a file, by itself. Dropping it is a crash.
struct Open {
    file: File,
    handle: Handle,
}

impl Open {
    fn new(path: &Path, job: u64, is_whole_job: bool) -> Result<Self> {
        let place = Place::of(path.as_os_str().as_bytes()).unwrap();
        let request = request(job, is_whole_job);
        let mut mpi = Descriptor { path: path.into(), file: None };
        let opened = crate::open(Comm::ALONE, &place, request, &mut mpi)?;
        let handle = opened.handle.expect("nothing here is a reason to leave a file to MPI");
        Ok(Self { file: mpi.file.unwrap(), handle })
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.handle.before(None, Some(Edit::Write(bytes.len() as u64)))?;
        Ok(self.file.write_all_at(bytes, offset)?)
    }

    fn end(mut self, ending: Ending) -> Result<bool> {
        self.handle.begin_close(Comm::ALONE, ending);
        self.handle.sync()?;
        drop(self.file);
        Ok(self.handle.end(Comm::ALONE, ending)?.has_committed)
    }
}

fn file_with(text: &str) -> (tempfile::TempDir, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("state");
    fs::write(&path, text).unwrap();
    (dir, path)
}

/// What the old versions with this `suffix` beside the file at `path` have.
fn old_versions(path: &Path, suffix: &str) -> Vec<String> {
    let entries = fs::read_dir(path.with_file_name("sheaf-incomplete")).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some(suffix.as_ref())).map(|path| text(&path)).collect()
}

/// Whether nothing is left beside the file, but for the version that was replaced last.
fn is_tidy(path: &Path) -> bool {
    let place = Place::at(path).unwrap();
    crate::replaced::remove_all(&place);
    Open::new(path, 1, true).unwrap().end(Ending::Commit).unwrap();
    !path.with_file_name("sheaf-incomplete").exists()
}

fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

#[test]
fn a_jobs_opens_in_any_order_lose_no_write() {
    const THREADS: u64 = 8;
    const TURNS: u64 = 25;
    let (_dir, path) = file_with("");
    thread::scope(|scope| {
        for thread in 0..THREADS {
            let path = &path;
            scope.spawn(move || {
                for turn in 0..TURNS {
                    let mut open = Open::new(path, 1, false).unwrap();
                    let offset = turn * THREADS + thread;
                    open.write(offset, b"x").unwrap();
                    open.end(Ending::Commit).unwrap();
                    assert_eq!(fs::read(path).unwrap()[offset as usize], b'x');
                }
            });
        }
    });
    assert_eq!(text(&path), "x".repeat((THREADS * TURNS) as usize));
    assert!(is_tidy(&path));
}

/// Jobs that shared a process would see each other's descriptors. So this test starts itself again for
/// each series of jobs, with the variable `SERIES`.
#[test]
fn of_rival_jobs_exactly_those_that_succeed_are_in_the_file() {
    const PROCESSES: u64 = 4;
    const TURNS: u64 = 60;
    if let Ok(series) = env::var("SERIES") {
        let (at, is_whole_job) = series.split_once(' ').unwrap();
        let job = |number: u64| {
            let mut open = Open::new(Path::new("state"), number + 1, is_whole_job == "true")?;
            open.write(number, b"x")?;
            if number.is_multiple_of(5) {
                return Err(ErrorKind::Io.because("it has crashed"));
            }
            open.end(Ending::Commit)
        };
        let first = at.parse::<u64>().unwrap() * TURNS;
        let outcomes = (first..first + TURNS).map(|it| if job(it).is_ok() { 'x' } else { '-' });
        return fs::write(at, outcomes.collect::<String>()).unwrap();
    }
    for is_whole_job in [true, false] {
        let (dir, path) = file_with(&"-".repeat((PROCESSES * TURNS) as usize));
        let jobs = |at: u64| {
            let mut test = Command::new(env::current_exe().unwrap());
            test.arg("of_rival_jobs_exactly_those").current_dir(&dir);
            test.env("SERIES", format!("{at} {is_whole_job}"));
            assert!(test.output().unwrap().status.success());
            text(&dir.path().join(at.to_string()))
        };
        let expected: String = thread::scope(|scope| {
            let threads: Vec<_> = (0..PROCESSES).map(|at| scope.spawn(move || jobs(at))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        assert!(expected.contains('x'));
        assert_eq!(text(&path), expected);
    }
}

#[test]
fn handles_that_end_together_commit_once_or_not_at_all() {
    for has_failed in [false, true] {
        let (_dir, path) = file_with("before");
        let mut first = Open::new(&path, 1, false).unwrap();
        let second = Open::new(&path, 1, false).unwrap();
        let mut third = Open::new(&path, 1, false).unwrap();
        first.write(0, b"a").unwrap();
        third.write(1, b"b").unwrap();
        third.handle.after(false, has_failed);
        assert!(!first.end(Ending::WithOthers).unwrap());
        assert_eq!(third.end(Ending::WithOthers).is_err(), has_failed);
        assert_eq!(text(&path), "before");
        assert_eq!(second.end(Ending::Commit).is_err(), has_failed);
        assert_eq!(text(&path), if has_failed { "before" } else { "abfore" });
    }
}

#[test]
fn no_handle_commits_a_draft_in_which_anothers_write_has_failed() {
    let (_dir, path) = file_with("before");
    let mut first = Open::new(&path, 1, false).unwrap();
    let mut second = Open::new(&path, 1, false).unwrap();
    first.write(0, b"a").unwrap();
    second.write(1, b"b").unwrap();
    second.handle.after(false, true);
    assert!(first.end(Ending::Commit).is_err());
    assert!(second.end(Ending::Commit).is_err());
    assert_eq!(text(&path), "before");
}

#[test]
fn emptying_a_draft_makes_up_for_earlier_failures_and_for_no_later_one() {
    for fails_again in [false, true] {
        let (_dir, path) = file_with("before");
        let mut leaked = Open::new(&path, 1, false).unwrap();
        let mut second = Open::new(&path, 1, false).unwrap();
        leaked.write(0, b"a").unwrap();
        leaked.handle.after(false, true);
        second.handle.before(Some(Comm::ALONE), Some(Edit::Resize(0))).unwrap();
        second.file.set_len(0).unwrap();
        second.handle.after_resize(Comm::ALONE, true);
        second.write(0, b"b").unwrap();
        leaked.handle.after(false, fails_again);
        assert_eq!(second.end(Ending::Commit).is_err(), fails_again);
        assert_eq!(text(&path), if fails_again { "before" } else { "b" });
        assert!(leaked.end(Ending::Commit).is_err());
    }
}

#[test]
fn a_resize_that_mpi_refuses_commits_no_file_that_lacks_its_tail() {
    let (_dir, path) = file_with("before");
    let mut open = Open::new(&path, 1, true).unwrap();
    open.handle.before(Some(Comm::ALONE), Some(Edit::Resize(2))).unwrap();
    open.handle.after(true, false);
    assert!(open.end(Ending::Commit).is_err());
    assert_eq!(text(&path), "before");
}

#[test]
fn no_name_that_is_swapped_after_the_open_leads_to_a_private_file() {
    type Swap = fn(&Path, &Path);
    let by_link: Swap = |private, name| symlink(private, name).unwrap();
    let by_rename: Swap = |private, name| fs::hard_link(private, name).unwrap();
    for swap in [by_link, by_rename] {
        for victim in 0..5 {
            let (dir, path) = file_with("public");
            let private = dir.path().join("private");
            fs::write(&private, "secret").unwrap();
            let mut open = Open::new(&path, 1, true).unwrap();
            let place = open.handle.place().clone();
            let id = open.handle.draft();
            let names = [
                place.file(),
                place.draft(id),
                place.note(id, Note::Flawed),
                place.note(1, Note::NewRecord),
                place.note(1, Note::Record),
            ];
            names[victim].remove().unwrap();
            swap(&private, &names[victim].path());

            open.write(0, b"x").ok();
            open.handle.after(false, true);
            let mut drafted = [0; 6];
            open.file.read_exact_at(&mut drafted, 0).unwrap();
            assert!(open.end(Ending::Commit).is_err());
            assert_eq!(text(&private), "secret");
            assert!(!drafted.ends_with(b"ecret"));
        }
    }
}

#[test]
fn nothing_is_made_through_a_link_in_place_of_the_directory_of_drafts() {
    let (dir, path) = file_with("before");
    let mut open = Open::new(&path, 1, true).unwrap();
    let drafts = dir.path().join("sheaf-incomplete");
    fs::rename(&drafts, dir.path().join("aside")).unwrap();
    symlink("aside", &drafts).unwrap();
    assert!(open.write(0, b"x").is_err());
    assert_eq!(text(&path), "before");
}

#[test]
fn a_record_that_others_could_have_written_is_not_believed() {
    let (_dir, path) = file_with("before");
    let mut open = Open::new(&path, 1, true).unwrap();
    let record = open.handle.place().note(1, Note::Record).path();
    fs::set_permissions(record, fs::Permissions::from_mode(0o666)).unwrap();
    assert!(open.write(0, b"x").is_err());
}

#[test]
fn a_reader_never_keeps_a_version_that_lost_the_name_during_its_open() {
    for (times, succeeds) in [(1, true), (10, true), (u32::MAX, false)] {
        let (_dir, path) = file_with("before");
        let place = Place::of(path.as_os_str().as_bytes()).unwrap();
        let request = Request { writes: false, ..request(1, false) };
        let mut reader = Overtaken { mpi: Descriptor { path: path.clone(), file: None }, times };
        assert_eq!(crate::open(Comm::ALONE, &place, request, &mut reader).is_ok(), succeeds);

        fs::write(&path, "latest").unwrap();
        let read = reader.mpi.file.map(|file| std::io::read_to_string(file).unwrap());
        assert_eq!(read.as_deref(), succeeds.then_some("latest"));
    }
}

#[test]
fn the_first_to_close_wins_over_jobs_that_have_only_written() {
    for writes_first in [true, false] {
        let (_dir, path) = file_with("before");
        let mut winner = Open::new(&path, 1, true).unwrap();
        if writes_first {
            winner.write(0, b"a").unwrap();
        }
        let mut rivals = Vec::new();
        for job in [2, 3] {
            let mut rival = Open::new(&path, job, false).unwrap();
            rival.write(1, b"x").unwrap();
            rivals.push(rival);
        }
        winner.write(0, b"a").unwrap();
        winner.end(Ending::Commit).unwrap();
        assert!(rivals.into_iter().all(|rival| rival.end(Ending::Commit).is_err()));
        assert_eq!(text(&path), "aefore");
        assert!(is_tidy(&path));
    }
}

#[test]
fn a_descriptor_writes_beside_a_copy_and_keeps_its_file_although_mpi_changes_nothing() {
    for (is_whole_job, written) in [(true, "aa"), (false, "aa"), (true, "")] {
        let (_dir, path) = file_with("before");
        let descriptor = File::options().write(true).open(&path).unwrap();
        let open = Open::new(&path, 1, is_whole_job).unwrap();
        descriptor.write_all_at(written.as_bytes(), 6).unwrap();
        assert_eq!(old_versions(&path, "previous"), ["before"]);
        open.end(Ending::Commit).unwrap();
        descriptor.write_all_at(b"B", 0).unwrap();
        assert_eq!(text(&path), format!("Before{written}"));
        drop(descriptor);
        assert!(is_tidy(&path));
    }
}

#[test]
fn a_failed_write_is_made_good_only_by_writing_all_its_bytes_again() {
    let span = |view, start, end| Some(Span { view, start, end });
    let cases = [
        (vec![span(1, 2, 4), span(1, 0, 2)], true),
        (vec![span(1, 0, 2), span(1, 3, 9)], false),
        (vec![span(2, 0, 4), None], false),
    ];
    for (repeats, is_made_good) in cases {
        let (_dir, path) = file_with("before");
        let mut first = Open::new(&path, 1, false).unwrap();
        let mut second = Open::new(&path, 1, false).unwrap();
        first.handle.keep_descriptor();
        first.write(0, b"aaaa").unwrap();
        first.handle.after_write(None, span(1, 0, 4), true, true);
        for repeat in repeats {
            first.handle.after_write(None, repeat, false, false);
        }
        second.write(5, b"b").unwrap();
        assert_eq!(second.end(Ending::Commit).is_ok(), is_made_good);
        assert_eq!(first.end(Ending::Commit).is_ok(), is_made_good);
        assert_eq!(text(&path), if is_made_good { "aaaarb" } else { "before" });
    }
}

/// A file, and its second hard link in another directory.
fn linked_file_with(text: &str) -> (tempfile::TempDir, PathBuf, PathBuf) {
    let (dir, path) = file_with(text);
    fs::create_dir(dir.path().join("other")).unwrap();
    let twin = dir.path().join("other/twin");
    fs::hard_link(&path, &twin).unwrap();
    (dir, path, twin)
}

fn are_one_file(first: &Path, second: &Path) -> bool {
    fs::metadata(first).unwrap().ino() == fs::metadata(second).unwrap().ino()
}

#[test]
fn a_crash_in_place_stops_other_jobs_until_the_copy_is_moved_back() {
    let (_dir, path, twin) = linked_file_with("before");
    let mut dead = Open::new(&path, 1, true).unwrap();
    dead.write(0, b"xxx").unwrap();
    drop(dead);
    assert!(Open::new(&path, 2, true).is_err_and(|error| error.kind == ErrorKind::Conflict));
    let copy = path.with_file_name(format!("sheaf-incomplete/state.{:016x}.previous", 1));
    fs::copy(&copy, &path).unwrap();
    fs::remove_file(copy).unwrap();
    assert_eq!(text(&twin), "before");

    let mut first = Open::new(&path, 2, true).unwrap();
    let mut second = Open::new(&path, 2, false).unwrap();
    first.write(0, b"a").unwrap();
    first.end(Ending::Commit).unwrap();
    assert_eq!(text(&twin), "aefore");
    assert_eq!(old_versions(&path, "previous"), ["before"]);
    second.write(6, b"b").unwrap();
    second.end(Ending::Commit).unwrap();
    assert!(old_versions(&path, "previous").is_empty());
    assert_eq!(text(&twin), "aeforeb");
    assert!(are_one_file(&path, &twin));
    assert_eq!(fs::metadata(&path).unwrap().nlink(), 2);
}

#[test]
fn a_second_name_gets_the_new_size_and_the_new_holes() {
    let (_dir, path, twin) = linked_file_with(&"o".repeat(5 << 20));
    let mut open = Open::new(&path, 1, true).unwrap();
    open.handle.before(Some(Comm::ALONE), Some(Edit::Resize(0))).unwrap();
    open.file.set_len(0).unwrap();
    open.write(3 << 20, b"a").unwrap();
    open.end(Ending::Commit).unwrap();
    assert!(text(&twin) == "\0".repeat(3 << 20) + "a");
    assert!(are_one_file(&path, &twin));
}

#[test]
fn a_save_by_the_second_name_is_never_undone() {
    let (_dir, path, twin) = linked_file_with("before");
    let mut first = Open::new(&path, 1, true).unwrap();
    let leaked = Open::new(&path, 1, false).unwrap();
    first.write(0, b"a").unwrap();
    first.end(Ending::Commit).unwrap();
    fs::write(&twin, "a later save").unwrap();
    leaked.end(Ending::WithOthers).unwrap();
    assert_eq!([text(&path), text(&twin)], ["a later save"; 2]);
}

#[test]
fn no_job_replaces_a_file_that_another_is_writing_in_place() {
    let (_dir, path) = file_with("before");
    let mut loser = Open::new(&path, 1, true).unwrap();
    loser.write(0, b"a").unwrap();
    let _descriptor = File::options().write(true).open(&path).unwrap();
    let mut in_place = Open::new(&path, 2, false).unwrap();
    assert!(loser.end(Ending::Commit).is_err());
    in_place.write(1, b"x").unwrap();
    in_place.end(Ending::Commit).unwrap();
    assert_eq!(text(&path), "bxfore");
}

#[test]
fn of_two_jobs_in_place_only_the_first_to_write_changes_the_file() {
    for has_closed in [false, true] {
        let (_dir, path, _twin) = linked_file_with("before");
        let mut first = Open::new(&path, 1, true).unwrap();
        // The other job must not find this descriptor in its own process.
        first.file = tempfile::tempfile().unwrap();
        let mut loser = Open::new(&path, 2, true).unwrap();
        first.file = File::options().write(true).open(&path).unwrap();
        first.write(0, b"a").unwrap();
        let close = |open: Open| _ = open.end(Ending::Commit).unwrap();
        let mut winner = Some(first);
        winner.take_if(|_| has_closed).into_iter().for_each(close);
        assert!(loser.write(1, b"x").is_err());
        assert!(loser.end(Ending::Commit).is_err());
        winner.into_iter().for_each(close);
        assert_eq!(text(&path), "aefore");
        assert!(is_tidy(&path));
    }
}

#[test]
fn a_file_stays_gone_only_if_it_is_unlinked_before_any_access() {
    type Step = fn(&Path);
    let unlink: Step = |path| fs::remove_file(path).unwrap();
    let rename: Step = |path| fs::rename(path, path.with_extension("old")).unwrap();
    let nothing: Step = |_| ();
    for (before, after, is_saved) in
        [(unlink, nothing, false), (rename, nothing, true), (nothing, unlink, true)]
    {
        let (_dir, path) = file_with("before");
        let mut open = Open::new(&path, 1, true).unwrap();
        before(&path);
        open.write(0, b"a").unwrap();
        after(&path);
        open.end(Ending::Commit).unwrap();
        assert_eq!(fs::read_to_string(&path).ok().as_deref(), is_saved.then_some("aefore"));
    }
}

#[test]
fn a_second_name_gets_what_is_written_although_the_job_deletes_the_first() {
    for is_by_close in [false, true] {
        let (_dir, path, twin) = linked_file_with("before");
        let mut open = Open::new(&path, 1, true).unwrap();
        if is_by_close {
            Open::new(&path, 1, true).unwrap().end(Ending::Delete).unwrap();
        } else {
            assert!(crate::delete(open.handle.place(), 1).unwrap());
        }
        open.write(0, b"a").unwrap();
        open.end(Ending::Commit).unwrap();
        assert!(!path.exists());
        assert_eq!(text(&twin), "aefore");
        assert_eq!(fs::metadata(&twin).unwrap().nlink(), 1);
    }
}

#[test]
fn a_reader_that_outlasts_the_save_of_a_linked_file_sees_the_jobs_next_one() {
    let (_dir, path, twin) = linked_file_with("before");
    let mut first = Open::new(&path, 1, true).unwrap();
    let mut mpi = Descriptor { path: path.clone(), file: None };
    let reading = Request { writes: false, ..request(1, true) };
    let reader = crate::open(Comm::ALONE, first.handle.place(), reading, &mut mpi).unwrap();
    first.write(0, b"a").unwrap();
    first.end(Ending::Commit).unwrap();
    assert!(are_one_file(&path, &twin));

    let mut second = Open::new(&path, 1, true).unwrap();
    second.write(1, b"b").unwrap();
    second.handle.after_sync(Comm::ALONE).unwrap();
    assert_eq!(std::io::read_to_string(mpi.file.unwrap()).unwrap(), "abfore");
    assert_eq!(old_versions(&path, "previous"), ["aefore"]);
    second.end(Ending::Commit).unwrap();
    assert_eq!(text(&twin), "abfore");
    reader.handle.unwrap().end(Comm::ALONE, Ending::Commit).unwrap();
    assert!(are_one_file(&path, &twin));
    assert_eq!(fs::metadata(&path).unwrap().nlink(), 2);
}

/// Opens and empties a file as `ncmpi_create` does.
fn clobbered(path: &Path) -> Open {
    let place = Place::of(path.as_os_str().as_bytes()).unwrap();
    let request = Request { clobber: Clobber::Truncate, ..request(1, true) };
    let mut mpi = Descriptor { path: path.into(), file: None };
    let mut handle = crate::open(Comm::ALONE, &place, request, &mut mpi).unwrap().handle.unwrap();
    handle.before(Some(Comm::ALONE), Some(Edit::Resize(0))).unwrap();
    let file = mpi.file.unwrap();
    file.set_len(0).unwrap();
    Open { file, handle }
}

#[test]
fn an_abort_in_place_puts_back_the_bytes_under_all_names_unless_another_handle_has_written() {
    for is_linked in [false, true] {
        let (dir, path) = file_with("first");
        let other_name = if is_linked { dir.path().join("other") } else { path.clone() };
        if is_linked {
            fs::hard_link(&path, &other_name).unwrap();
        }
        let mut held = Open::new(&path, 1, true).unwrap();
        let mut save = clobbered(&path);
        save.write(0, b"second").unwrap();
        save.end(Ending::Commit).unwrap();

        clobbered(&path).end(Ending::Abort).unwrap();
        assert_eq!([text(&path), text(&other_name)], ["second"; 2]);

        let aborted = clobbered(&path);
        held.write(0, b"own").unwrap();
        aborted.end(Ending::Abort).unwrap();
        held.end(Ending::Commit).unwrap();
        assert_eq!([text(&path), text(&other_name)], ["own"; 2]);
        assert!(is_tidy(&path));
    }
}

#[test]
fn an_abort_of_a_file_that_keeps_its_inode_puts_back_the_copy() {
    let (_dir, path, twin) = linked_file_with("before");
    clobbered(&path).end(Ending::Abort).unwrap();
    assert_eq!([text(&path), text(&twin)], ["before"; 2]);
    assert!(is_tidy(&path));
}

#[test]
fn a_copy_that_gets_the_number_of_a_replaced_inode_does_not_pass_for_it() {
    let (dir, path) = file_with("before");
    let old_inode = fs::metadata(&path).unwrap().ino();
    let mut first = Open::new(&path, 1, false).unwrap();
    let mut mpi = Descriptor { path: path.clone(), file: None };
    let reading = Request { writes: false, ..request(1, false) };
    let _reader = crate::open(Comm::ALONE, first.handle.place(), reading, &mut mpi).unwrap();
    first.write(0, b"a").unwrap();
    first.end(Ending::Commit).unwrap();

    let mut second = Open::new(&path, 1, false).unwrap();
    second.write(1, b"b").unwrap();
    let copy = File::open(second.handle.place().previous(1).path()).unwrap();
    // The clock may not have moved since the file was made.
    copy.set_modified(std::time::UNIX_EPOCH).unwrap();
    let notes = dir.path().join("sheaf-incomplete/.state");
    let note = |inode: u64| notes.join(format!("{:016x}.{inode}.outdated", 1));
    fs::rename(note(old_inode), note(copy.metadata().unwrap().ino())).unwrap();
    second.end(Ending::Commit).unwrap();
    assert!(Open::new(&path, 1, false).is_ok());
}
