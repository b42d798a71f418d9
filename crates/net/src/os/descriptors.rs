//! File descriptors, and what happens when they run out.
//!
//! - The soft limit is the application's to choose. It is raised only when it is all but reached.
//! - The last few descriptors are a reserve, which only a connection to the catalog may keep. A
//!   call fails by recording its failure there, so a process that had given every descriptor to
//!   servers and aggregators could neither finish a call nor fail it.
//! - Every error that comes of a shortage names the limit.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;

/// One for each of etcd's three members, and one for brief uses, such as looking up their names.
const RESERVE: u64 = 4;
const LOG_EVERY: Duration = Duration::from_secs(10);
/// A link that could not be dialled is dialled again well within this time.
const SHORTAGE_COUNTS_FOR: Duration = Duration::from_secs(30);

/// When descriptors last ran out, and the advice that was given.
static LAST_SHORTAGE: Mutex<Option<(Instant, String)>> = Mutex::new(None);

/// The soft limit and the hard one.
fn limits() -> (u64, u64) {
    getrlimit(Resource::RLIMIT_NOFILE).unwrap_or((u64::MAX, u64::MAX))
}

/// How many files and sockets this process could have open, if it raised its soft limit.
pub fn descriptor_limit() -> u64 {
    limits().1
}

/// Lets this process open as many files and sockets as its hard limit allows.
pub fn raise_descriptor_limit() {
    let (_, hard) = limits();
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).ok();
}

/// Makes something that needs a descriptor, raising the soft limit if that is in the way.
pub fn open<T>(make: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match make() {
        Err(error) if error.raw_os_error() == Some(libc::EMFILE) => {
            raise_descriptor_limit();
            make()
        }
        made => made,
    }
}

/// Fails as the kernel would if `descriptor` is part of the reserve.
///
/// The kernel hands out the lowest free number, so a high one means that all below it are taken.
pub fn refuse_reserve(descriptor: &impl AsRawFd) -> io::Result<()> {
    open(|| match descriptor.as_raw_fd() as u64 + RESERVE < limits().0 {
        true => Ok(()),
        false => Err(io::Error::from_raw_os_error(libc::EMFILE)),
    })
}

/// Which limit to raise, if this process has lately lacked descriptors. It is for an error that only
/// counts the peers that have answered, and cannot say why the others have not.
pub fn recent_shortage() -> Option<String> {
    let (at, advice) = LAST_SHORTAGE.lock().clone()?;
    (at.elapsed() < SHORTAGE_COUNTS_FOR).then_some(advice)
}

/// If `error` is a lack of descriptors, says which limit to raise, and logs that now and then.
/// The soft limit is raised too if it can be, so that another try may succeed.
pub fn explain_shortage(error: io::Error) -> io::Error {
    static LAST_LOGGED: Mutex<Option<Instant>> = Mutex::new(None);
    let limit = match error.raw_os_error() {
        Some(libc::EMFILE) => format!("`ulimit -n`, now {}", limits().0),
        Some(libc::ENFILE) => "the system's fs.file-max".to_owned(),
        _ => return error,
    };
    raise_descriptor_limit();
    let message = format!("out of file descriptors: raise {limit}");
    *LAST_SHORTAGE.lock() = Some((Instant::now(), message.clone()));
    let mut last_logged = LAST_LOGGED.lock();
    if last_logged.is_none_or(|last| last.elapsed() >= LOG_EVERY) {
        *last_logged = Some(Instant::now());
        tracing::error!("{message}");
    }
    io::Error::other(message)
}
