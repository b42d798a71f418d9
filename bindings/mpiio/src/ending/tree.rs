//! The connections over which ranks tell each other that they exit with 0, when MPI can no longer be asked.
//!
//! A rank that exits with 0 waits for its children and tells its parent, and the root's word comes back down.
//! A rank that fails only hangs up.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Instant;
use std::{env, fs};

use sheaf_core::timeouts;
use sheaf_file::Comm;

use crate::hub::{Endpoint, is_one_machine, listening_ip, random_bytes};

/// A listener's queue takes this many connections before any is accepted.
const MOST_CHILDREN: u32 = 32;
/// All that ranks ever tell each other here.
const ALL_IS_WELL: [u8; 1] = [1];

/// Shows a parent that a connection is from one of the job's ranks.
type Secret = [u8; 16];

pub struct Tree {
    parent: Option<TcpStream>,
    children: Vec<TcpStream>,
}

impl Tree {
    /// Collective. Either all ranks get their part of it, or none.
    pub fn connect(job: Comm) -> Option<Self> {
        let children = children_of(job.rank, job.size);
        let is_one_machine = is_one_machine(job);
        let listen = || TcpListener::bind((listening_ip(is_one_machine).ok()?, 0)).ok();
        let listener = (children > 0).then(listen).flatten();
        let address = listener.as_ref().and_then(|listener| listener.local_addr().ok());
        let endpoints = job.gather(address.map(Endpoint::from).unwrap_or_default());
        let secret: Secret = job.broadcast(random_bytes().unwrap_or_default());

        let above = parent_of(job.rank).map(|rank| endpoints[rank as usize]);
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

    /// Connects a `rank` of so many `ranks` without MPI, through notes in a directory that all can see. They come
    /// here at the same time, so one that does not come soon lacks the layer.
    pub fn connect_through(dir: &Path, rank: u32, ranks: u32) -> io::Result<Self> {
        let children = children_of(rank, ranks);
        let secret: Secret = random_bytes()?;
        let is_one_machine = env::var("SLURM_STEP_NUM_NODES").is_ok_and(|count| count == "1");
        let listen = || {
            let listener = TcpListener::bind((listening_ip(is_one_machine)?, 0))?;
            // A link appears at one stroke, and takes no block of a disk that may be full.
            let note = format!("{:032x} {}", u128::from_be_bytes(secret), listener.local_addr()?);
            symlink(note, dir.join(rank.to_string())).map(|()| listener)
        };
        let listener = (children > 0).then(listen).transpose()?;
        let parent = parent_of(rank).map(|parent| dial_by_note(dir, parent)).transpose()?;
        let children = listener.map_or(Ok(Vec::new()), |it| accept(&it, children, secret))?;
        Ok(Self { parent, children })
    }

    /// Succeeds if all ranks exit with 0. There is no time limit, since the launcher waits for them too.
    pub fn await_all(mut self, wants_answer: bool) -> io::Result<()> {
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

fn parent_of(rank: u32) -> Option<u32> {
    Some(rank.checked_sub(1)? / MOST_CHILDREN)
}

fn children_of(rank: u32, ranks: u32) -> usize {
    let first_child = rank.saturating_mul(MOST_CHILDREN).saturating_add(1);
    ranks.saturating_sub(first_child).min(MOST_CHILDREN) as usize
}

fn parse_note(note: &Path) -> Option<(SocketAddr, Secret)> {
    let (secret, address) = note.to_str()?.split_once(' ')?;
    Some((address.parse().ok()?, u128::from_str_radix(secret, 16).ok()?.to_be_bytes()))
}

/// Connects to the `parent`, once that has left its note in `dir`.
fn dial_by_note(dir: &Path, parent: u32) -> io::Result<TcpStream> {
    let began = Instant::now();
    while began.elapsed() < timeouts::HUB_CONNECT {
        // This makes NFS forget that the note was missing. It fails once a rank has given up, and has removed it.
        fs::File::open(dir)?;
        if let Ok(note) = fs::read_link(dir.join(parent.to_string())) {
            let (address, secret) = parse_note(&note).ok_or(io::ErrorKind::InvalidData)?;
            return dial(address, secret);
        }
        std::thread::sleep(timeouts::HUB_GRACE);
    }
    Err(io::ErrorKind::TimedOut.into())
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

/// Takes so many connections that show the `secret`.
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
