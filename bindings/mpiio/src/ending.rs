//! How the job ends. It has *ended well* if all its ranks have finalized, and exit with 0. Files in doubt, deletions
//! and unfinished files all wait for that. `shim/core.h` declares this.
//!
//! A rank's status is known only after `MPI_Finalize`, so a job that has anything undecided connects its ranks in a
//! [`Tree`]. It does that through MPI if all are known to have the layer. Otherwise a collective call could hang.
//! A rank that needs the others' word then makes a *meeting place* before `MPI_Finalize`, and all look for that after.

#![allow(unsafe_code)]

mod tree;

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{env, fs};

use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_export::c_function;
use sheaf_file::Comm;
use sheaf_net::os::thread_builder;
use sheaf_paths::Place;

use self::tree::Tree;
use crate::error::Class;
use crate::mpi::MpiComm;

enum Witnesses {
    /// No other rank will be heard, so this one must have nothing undecided.
    None,
    /// The ranks are to meet after `MPI_Finalize`, if any of these places exists by then.
    ToMeet {
        places: Vec<PathBuf>,
        rank: u32,
        ranks: u32,
    },
    Connected(Tree),
}

static WITNESSES: Mutex<Witnesses> = Mutex::new(Witnesses::None);
/// The meeting place that this rank has asked for, and removes.
static MEETING_PLACE: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Where the ranks of the job of this `name` may meet, in directories that are the same for all of them.
fn meeting_places(name: u64) -> Vec<PathBuf> {
    let launched_in = env::var_os("SLURM_SUBMIT_DIR").or_else(|| env::var_os("PWD"));
    let dirs = [launched_in, env::var_os("HOME")].into_iter().flatten().filter(|_| name != 0);
    dirs.map(|dir| PathBuf::from(dir).join(format!(".sheaf-ending-{name:016x}"))).collect()
}

/// A stranger's directory could lead the ranks to a false word.
fn is_own_dir(place: &Path) -> bool {
    unsafe extern "C" {
        safe fn geteuid() -> u32;
    }
    fs::symlink_metadata(place).is_ok_and(|found| found.is_dir() && found.uid() == geteuid())
}

fn remove_meeting_place() {
    if let Some(place) = MEETING_PLACE.lock().take() {
        fs::remove_dir_all(place).ok();
    }
}

fn say_no_good_end(why: &str) {
    say(format!(
        "{why}, so nothing will show that the job has ended well. The files that it has in doubt or has \
         deleted stay as after a crash"
    ));
}

fn awaits_good_end() -> bool {
    sheaf_file::awaits_good_end() || sheaf_paths::awaits_good_end()
}

fn say(notice: String) {
    Class::IO.because(notice).print();
}

#[c_function]
extern "C" fn ending_prepare(job: MpiComm) {
    let job = Comm::from(job);
    if !job.any(awaits_good_end()) {
        return;
    }
    let tree = Tree::connect(job);
    if tree.is_none() && job.rank == 0 {
        say_no_good_end(
            "the ranks cannot connect to each other (SHEAF_INTERFACE chooses the network)",
        );
    }
    *WITNESSES.lock() = tree.map_or(Witnesses::None, Witnesses::Connected);
}

#[c_function]
extern "C" fn ending_prepare_alone(job: MpiComm, name: u64, may_all_have_layer: bool) {
    let Comm { rank, size: ranks, .. } = job.into();
    if !may_all_have_layer {
        if awaits_good_end() {
            say_no_good_end("some of the job's ranks lack the layer or its settings");
        }
        return;
    }
    let places = meeting_places(sheaf_paths::name_of_job_or_launch(name));
    if awaits_good_end() {
        let make = |place: &&PathBuf| {
            // Another rank may have made it.
            fs::DirBuilder::new().mode(0o700).create(place).ok();
            is_own_dir(place)
        };
        let Some(place) = places.iter().find(make) else {
            return say_no_good_end(
                "the ranks have nowhere to meet (SHEAF_EVERY_RANK=1 makes up for that)",
            );
        };
        *MEETING_PLACE.lock() = Some(place.clone());
    }
    *WITNESSES.lock() = Witnesses::ToMeet { places, rank, ranks };
}

#[c_function]
extern "C" fn ending_meet() {
    let mut witnesses = WITNESSES.lock();
    let Witnesses::ToMeet { places, rank, ranks } = &*witnesses else { return };
    let place = places.iter().find(|place| is_own_dir(place));
    let tree = place.and_then(|place| Tree::connect_through(place, *rank, *ranks).ok());
    if tree.is_none() && awaits_good_end() {
        remove_meeting_place();
        say_no_good_end("some of the job's ranks lack the layer, or cannot be reached");
    }
    *witnesses = tree.map_or(Witnesses::None, Witnesses::Connected);
}

#[c_function]
unsafe extern "C" fn ending_by_rename(new: *const c_char, job: u64) {
    // SAFETY: the C library has just taken it for a terminated string.
    let new = unsafe { CStr::from_ptr(new) }.to_bytes();
    if fs::metadata(OsStr::from_bytes(new)).is_ok_and(|found| found.is_dir()) {
        sheaf_paths::settle_moved();
        sheaf_file::settle_moved();
    } else if let Some(place) = env::var_os("SHEAF_PATHS").and_then(|_| Place::of(new)) {
        // After an error the file stays in doubt until the job has ended well.
        sheaf_paths::note_rename(&place, job).ok();
    }
}

#[c_function(on_panic = false)]
unsafe extern "C" fn ending_of_directory(dir: *const c_char) -> bool {
    // SAFETY: as above.
    let dir = OsStr::from_bytes(unsafe { CStr::from_ptr(dir) }.to_bytes());
    sheaf_paths::clear_for_removal(dir.as_ref()) || sheaf_file::clear_for_removal(dir.as_ref())
}

#[c_function]
extern "C" fn ending_with_error() {
    remove_meeting_place();
    if !sheaf_file::awaits_error_exit() && !sheaf_paths::awaits_error_exit() {
        return;
    }
    let (done, has_ended) = mpsc::channel::<()>();
    let put_in_doubt = move || {
        let _done = done;
        let unmarked =
            "an exception may have closed it in the middle of a save, and that cannot be noted";
        for (file, error) in sheaf_paths::end_with_error() {
            say(format!("check {file}: {unmarked}: {}", error.message.unwrap_or_default()));
        }
        for (file, error) in sheaf_file::end_with_error() {
            say(format!("check {file}: {unmarked}: {}", error.message));
        }
    };
    if thread_builder().spawn(put_in_doubt).is_ok() {
        has_ended.recv_timeout(timeouts::ERROR_EXIT).ok();
    }
}

#[c_function]
extern "C" fn ending_with_success() {
    let witnesses = std::mem::replace(&mut *WITNESSES.lock(), Witnesses::None);
    let has_ended_well = match witnesses {
        Witnesses::Connected(tree) => tree.await_all(awaits_good_end()).is_ok(),
        // What is left to do is only tidying.
        _ => !awaits_good_end(),
    };
    remove_meeting_place();
    if !has_ended_well {
        return;
    }
    for (file, error) in sheaf_file::end_well() {
        say(format!(
            "{file} stays as after a crash, although the job has ended well: {}",
            error.message
        ));
    }
    sheaf_file::finish();
    for (file, error) in sheaf_paths::end_well() {
        let why = error.message.unwrap_or_default();
        say(format!("{file} stays as after a crash, although the job has ended well: {why}"));
    }
}
