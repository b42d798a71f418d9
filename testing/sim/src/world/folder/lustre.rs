//! The ways in which Lustre is less helpful than other file systems.
//!
//! - A directory's sync does nothing. A new file's sync commits the changes on one metadata server.
//! - The names of every other directory are spread over all those servers.
//! - Asking for the file system's type fails now and then.
//! - An evicted client loses what it has yet to sync, and its sync succeeds.
//!
//! What Sheaf does about these is the code that ships: `make_names_durable` and `ReadBack`.

use std::io;
use std::ops::Range;

use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_fs::DirCalls;
use sheaf_net::InjectedBug;

use super::tree::{Inode, Name};
use crate::rng::SharedRng;
use crate::world::World;

pub struct Lustre {
    metadata_servers: usize,
    /// How many more of each fault there may be. They are so few that they excuse no failure of a save.
    unknown_types: Mutex<u32>,
    silent_evictions: Mutex<u32>,
}

impl Lustre {
    pub fn draw(rng: &SharedRng) -> Self {
        Self {
            metadata_servers: rng.pick(&[1, 2, 3]),
            unknown_types: Mutex::new(rng.pick(&[0, 1, 3])),
            silent_evictions: Mutex::new(rng.pick(&[0, 1, 2])),
        }
    }

    /// Ends its faults, as all others end before the last checks.
    pub fn heal(&self) {
        *self.unknown_types.lock() = 0;
        *self.silent_evictions.lock() = 0;
    }

    fn servers_of(&self, dir: Inode) -> Range<usize> {
        let is_striped = dir.is_multiple_of(2);
        let own = dir / 2 % self.metadata_servers;
        if is_striped { 0..self.metadata_servers } else { own..own + 1 }
    }

    fn server_of(&self, (dir, name): &Name) -> usize {
        let servers = self.servers_of(*dir);
        servers.start + checksum(name.as_bytes()) as usize % servers.len()
    }
}

impl World {
    /// What comes of asking for the file system's type.
    pub(super) fn is_lustre(&self) -> io::Result<bool> {
        let Some(lustre) = self.folder.lustre.get() else { return Ok(false) };
        if !self.strikes(&lustre.unknown_types, "unknown types") {
            return Ok(true);
        }
        if self.bug == Some(InjectedBug::GuessedType) {
            return Ok(false);
        }
        Err(io::Error::other("no metadata server is connected"))
    }

    pub(super) fn is_evicted_in_silence(&self) -> bool {
        let lustre = self.folder.lustre.get();
        lustre.is_some_and(|it| self.strikes(&it.silent_evictions, "writes lost in silence"))
    }

    /// Whether a fault, of which some may be `left`, happens now.
    fn strikes(&self, left: &Mutex<u32>, name: &'static str) -> bool {
        let mut left = left.lock();
        let strikes = *left > 0 && self.rng.one_in(4);
        if strikes {
            *left -= 1;
            self.count(name);
        }
        strikes
    }
}

/// A directory that is to be synced, on Lustre or not.
pub struct OpenDir<'a> {
    pub world: &'a World,
    pub inode: Inode,
}

impl OpenDir<'_> {
    fn lustre(&self) -> &Lustre {
        self.world.folder.lustre.get().expect("only Lustre is asked about its servers")
    }
}

impl DirCalls for OpenDir<'_> {
    type Server = usize;

    fn is_lustre(&self) -> io::Result<bool> {
        Ok(self.world.is_lustre()? && self.world.bug != Some(InjectedBug::TrustsDirSync))
    }

    fn sync(&self) -> io::Result<()> {
        if self.world.folder.lustre.get().is_none() {
            self.world.folder.tree.lock().sync_dir(self.inode);
        }
        Ok(())
    }

    fn servers(&self) -> io::Result<Vec<usize>> {
        let mut servers = Vec::from_iter(self.lustre().servers_of(self.inode));
        if self.world.bug == Some(InjectedBug::OneMetadataServer) {
            servers.truncate(1);
        }
        Ok(servers)
    }

    fn sync_new_file(&self, server: usize) -> io::Result<()> {
        let is_there = |name: &Name| self.lustre().server_of(name) == server;
        self.world.folder.tree.lock().sync_names(is_there);
        Ok(())
    }
}
