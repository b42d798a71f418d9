//! Learning that the job has *ended well*: that all its ranks have finalized, and exit with 0. Files in doubt,
//! deletions and unfinished files all wait for that. `shim/core.h` declares this.
//!
//! A rank's status is known only after `MPI_Finalize`, and servers give the ranks no directory to meet in. So a
//! job that has anything undecided connects its ranks in a tree, while it still has MPI. A rank that exits with 0
//! waits for its children and tells its parent, and the root's word comes back down. A rank that fails only hangs up.

#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::ffi::OsStrExt;
use std::sync::mpsc;
use std::time::Instant;

use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_export::c_function;
use sheaf_file::Comm;
use sheaf_net::os::thread_builder;
use sheaf_paths::Place;

use crate::error::Class;
use crate::hub::{Endpoint, is_one_machine, listening_ip, random_bytes};
use crate::mpi::MpiComm;

/// A listener's queue takes this many connections before any is accepted.
const MOST_CHILDREN: u32 = 32;
/// All that ranks ever tell each other here.
const ALL_IS_WELL: [u8; 1] = [1];

/// Shows a parent that a connection is from one of the job's ranks.
type Secret = [u8; 16];

enum Witnesses {
    /// The job has nothing undecided, or some of its ranks may lack the layer. A rank's own status has to do.
    None,
    Connected(Tree),
    Unreachable,
}

static WITNESSES: Mutex<Witnesses> = Mutex::new(Witnesses::None);

struct Tree {
    parent: Option<TcpStream>,
    children: Vec<TcpStream>,
}

impl Tree {
    /// Collective. Either all ranks get their part of it, or none.
    fn connect(job: Comm) -> Option<Self> {
        let first_child = job.rank.saturating_mul(MOST_CHILDREN).saturating_add(1);
        let children = job.size.saturating_sub(first_child).min(MOST_CHILDREN) as usize;
        let is_one_machine = is_one_machine(job);
        let listen = || TcpListener::bind((listening_ip(is_one_machine).ok()?, 0)).ok();
        let listener = (children > 0).then(listen).flatten();
        let address = listener.as_ref().and_then(|listener| listener.local_addr().ok());
        let endpoints = job.gather(address.map(Endpoint::from).unwrap_or_default());
        let secret: Secret = job.broadcast(random_bytes().unwrap_or_default());

        let above = job.rank.checked_sub(1).map(|rank| endpoints[(rank / MOST_CHILDREN) as usize]);
        let parent = above.map(|endpoint| dial(endpoint.into(), secret)).transpose();
        if job.any(parent.is_err()) {
            return None;
        }
        let children = listener.map_or(Ok(Vec::new()), |it| accept(&it, children, secret));
        if job.any(children.is_err()) {
            return None;
        }
        Some(Self { parent: parent.ok()?, children: children.ok()? })
    }

    /// Succeeds if all ranks exit with 0. There is no time limit, since the launcher waits for them too.
    fn await_all(mut self, wants_answer: bool) -> io::Result<()> {
        self.children.iter_mut().try_for_each(hear)?;
        if let Some(parent) = &mut self.parent {
            parent.write_all(&ALL_IS_WELL)?;
            if wants_answer || !self.children.is_empty() {
                hear(parent)?;
            }
        }
        for child in &mut self.children {
            // One that wants no answer has gone.
            child.write_all(&ALL_IS_WELL).ok();
        }
        Ok(())
    }
}

fn hear(from: &mut TcpStream) -> io::Result<()> {
    from.read_exact(&mut [0])
}

fn dial(address: SocketAddr, secret: Secret) -> io::Result<TcpStream> {
    // The parent could not listen.
    if address.port() == 0 {
        return Err(io::ErrorKind::NotConnected.into());
    }
    let mut stream = TcpStream::connect_timeout(&address, timeouts::HUB_CONNECT)?;
    stream.write_all(&secret)?;
    Ok(stream)
}

/// Takes so many connections that show the `secret`. All of those have been made already.
fn accept(listener: &TcpListener, count: usize, secret: Secret) -> io::Result<Vec<TcpStream>> {
    listener.set_nonblocking(true)?;
    let began = Instant::now();
    let mut children = Vec::new();
    while children.len() < count {
        if began.elapsed() > timeouts::HUB_CONNECT {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let Ok((mut stream, _)) = listener.accept() else {
            std::thread::sleep(timeouts::HUB_GRACE);
            continue;
        };
        let mut shown = Secret::default();
        stream.set_read_timeout(Some(timeouts::ENDING_SECRET))?;
        if stream.read_exact(&mut shown).is_ok() && shown == secret {
            stream.set_read_timeout(None)?;
            children.push(stream);
        }
    }
    Ok(children)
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
        say("the ranks cannot connect to each other, so nothing will show that the job has ended well. The \
             files that it has in doubt or has deleted stay as after a crash. SHEAF_INTERFACE \
             chooses the network"
            .into());
    }
    *WITNESSES.lock() = tree.map_or(Witnesses::Unreachable, Witnesses::Connected);
}

#[c_function]
unsafe extern "C" fn ending_by_rename(new: *const c_char, job: u64) {
    // SAFETY: the C library has just taken it for a terminated string.
    let Some(place) = Place::of(unsafe { CStr::from_ptr(new) }.to_bytes()) else { return };
    // After an error the file stays in doubt until the job has ended well.
    sheaf_paths::note_rename(&place, job).ok();
}

#[c_function(on_panic = false)]
unsafe extern "C" fn ending_of_directory(dir: *const c_char) -> bool {
    // SAFETY: as above.
    let dir = OsStr::from_bytes(unsafe { CStr::from_ptr(dir) }.to_bytes());
    sheaf_paths::clear_for_removal(dir.as_ref())
}

#[c_function]
extern "C" fn ending_with_error() {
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
    let witnesses = std::mem::replace(&mut *WITNESSES.lock(), Witnesses::Unreachable);
    let has_ended_well = match witnesses {
        Witnesses::None => true,
        Witnesses::Connected(tree) => tree.await_all(awaits_good_end()).is_ok(),
        Witnesses::Unreachable => false,
    };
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
