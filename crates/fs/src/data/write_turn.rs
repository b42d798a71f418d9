//! Letting one process of a machine at a time write a shared file on Lustre.
//!
//! Lustre reports a lost write to whichever process of the machine asks first, and that one may
//! then die without telling anybody. A process that has no descriptor of the file cannot ask.
//! Usually one process does all of a machine's writing, and never waits here.
//!
//! The turn is a name in the kernel's abstract namespace, which is freed when its holder dies. Any
//! user can take such a name, so the wait has a limit. A sync's reading back then finds a loss alone.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_net::{Backoff, Host};

const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// All the writers of a process share its turn.
static TURNS: Mutex<BTreeMap<(u64, u64), Weak<UnixDatagram>>> = Mutex::new(BTreeMap::new());

/// The last file whose turn did not come. A save opens its file many times, and must not wait at each.
static GIVEN_UP: Mutex<Option<(u64, u64)>> = Mutex::new(None);

/// It must be kept until the file has been closed.
pub type Turn = Arc<UnixDatagram>;

/// Waits until no other process of this machine writes the file with this device and inode.
/// Gives no turn if that takes too long.
pub async fn wait_for_turn(host: &Host, file: (u64, u64)) -> io::Result<Option<Turn>> {
    let mut backoff = Backoff::up_to(LONGEST_PAUSE);
    let began = host.now();
    loop {
        match take_turn(file) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return result.map(Some),
        }
        if host.now().saturating_sub(began) > timeouts::FOLDER_WRITE_TURN
            || *GIVEN_UP.lock() == Some(file)
        {
            *GIVEN_UP.lock() = Some(file);
            return Ok(None);
        }
        backoff.wait(host).await;
    }
}

fn take_turn(file: (u64, u64)) -> io::Result<Turn> {
    let mut turns = TURNS.lock();
    turns.retain(|_, turn| turn.strong_count() > 0);
    if let Some(turn) = turns.get(&file).and_then(Weak::upgrade) {
        return Ok(turn);
    }
    let turn = Arc::new(bind(file)?);
    turns.insert(file, Arc::downgrade(&turn));
    Ok(turn)
}

fn bind((device, inode): (u64, u64)) -> io::Result<UnixDatagram> {
    let name = format!("sheaf-writes-{device:x}-{inode:x}");
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_keeps_its_turn_until_its_last_writer_is_done() {
        let file = (u64::MAX, std::process::id().into());
        let as_another_process = || bind(file);
        let first = take_turn(file).unwrap();
        let second = take_turn(file).unwrap();
        drop(first);
        assert!(as_another_process().is_err());
        drop(second);

        // A child that another test is starting has a copy of the socket until its `exec`.
        let try_once = |_| as_another_process().inspect_err(|_| std::thread::sleep(LONGEST_PAUSE));
        let _other = (0..100).map(try_once).find_map(Result::ok).unwrap();
        assert_eq!(take_turn(file).unwrap_err().kind(), ErrorKind::AddrInUse);
    }
}
