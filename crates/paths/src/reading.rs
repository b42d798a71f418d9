//! An open for reading of the file itself, by its name.
//!
//! While MPI opens it, a commit or a copy may take that name. The ranks would then read two versions,
//! or would never see what their own job writes next, as they do without Sheaf. So every such open
//! is checked afterwards.

use std::fs;
use std::os::unix::fs::MetadataExt;

use sheaf_core::comm::Comm;

use crate::beginning::Request;
use crate::descriptors;
use crate::error::{if_present, insist};
use crate::place::Place;
use crate::record::{Locked, Record};

/// What one rank has seen before MPI's open.
pub struct Witness {
    inode: Option<u64>,
    descriptors: Vec<descriptors::Descriptor>,
}

impl Witness {
    pub fn before_open(comm: Comm, place: &Place) -> Self {
        let witness = Self { inode: inode_of(place), descriptors: descriptors_of(place) };
        // Otherwise a late rank could see nothing but a version that came after another rank's.
        comm.barrier();
        witness
    }

    /// Whether all ranks have opened the inode that the job's next writer will find. All must have
    /// come back from MPI's open. `locked` is the job's lock, if the leader has held it meanwhile.
    pub fn confirms(
        self,
        comm: Comm,
        place: &Place,
        request: Request,
        locked: Option<Locked>,
    ) -> bool {
        // This comes before the look at the name. A draft that ends in between changes the inode.
        let is_fenced = locked.is_some_and(|locked| locked.is_held().unwrap_or(false));
        let may_have_draft = comm.rank == 0 && !is_fenced && Record::may_exist(place, request.job);

        // The name alone does not show what was opened: a copy may have had it for a while. Each
        // rank compares only its own numbers, since some file systems give each node others.
        let mut opened = descriptors_of(place);
        opened.retain(|descriptor| !self.descriptors.contains(descriptor));
        let has_other = opened.iter().any(|descriptor| Some(descriptor.inode) != self.inode);
        !comm.any(may_have_draft || has_other || inode_of(place) != self.inode)
    }
}

/// It looks where MPI does. By any other path it could miss the file on every try.
fn inode_of(place: &Place) -> Option<u64> {
    Some(insist(|| if_present(fs::metadata(&place.given))).ok()??.ino())
}

fn descriptors_of(place: &Place) -> Vec<descriptors::Descriptor> {
    descriptors::list(|name, _| name == place.name()).unwrap_or_default()
}
