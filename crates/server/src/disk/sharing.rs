//! Which other roles of the cluster write to a server's file system.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use sheaf_core::cluster::CatalogKind;
use sheaf_net::os::Site;

/// Who writes to a file system.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sharing {
    /// How many servers do, this one included.
    pub servers: u64,
    /// Whether a member of an etcd catalog does.
    pub etcd: bool,
}

impl Sharing {
    /// One server, and nothing else.
    pub const NONE: Self = Self { servers: 1, etcd: false };

    /// Who shares the file system of `dir`, judging by the folders in the cluster file.
    ///
    /// A folder that is really on another machine may be counted too, which only keeps more free.
    pub fn of(dir: &Path, site: &Site) -> Self {
        let (ours, catalog) = (device(dir), &site.cluster.catalog);
        let is_shared = |other: &Path| device(&site.resolve(other)) == ours;
        let folders: BTreeSet<_> = site.cluster.servers.iter().map(|server| &server.dir).collect();
        Self {
            servers: folders.into_iter().filter(|other| is_shared(other)).count().max(1) as u64,
            etcd: catalog.kind == CatalogKind::Etcd
                && catalog.members.iter().any(|member| is_shared(&member.dir)),
        }
    }
}

/// The file system that has `path`, or that would have it if it were made now.
fn device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|folder| fs::metadata(folder).ok()).map(|folder| folder.dev())
}
