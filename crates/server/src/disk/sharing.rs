//! Which other roles of the cluster write to a server's file system.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sheaf_core::cluster::CatalogKind;
use sheaf_core::{Cluster, ServerId};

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

    /// Who shares the file system of `dir`, which is the folder of server `id`. That is judged by the folders
    /// in the `cluster` file, which are where `resolve` says.
    ///
    /// A member of etcd that is really on another machine may be counted too, which only keeps more free.
    pub fn of(
        (id, dir): (ServerId, &Path),
        cluster: &Cluster,
        resolve: impl Fn(&Path) -> PathBuf,
    ) -> Self {
        let (ours, catalog) = (device(dir), &cluster.catalog);
        let is_shared = |other: &Path| device(&resolve(other)) == ours;
        // Any other machine's folder would be on this file system too, if it were made here.
        let present = cluster.servers.iter().filter(|server| resolve(&server.dir).is_dir());
        let servers = cluster.servers_on_machine_of(id).into_iter().chain(present);
        let folders: BTreeSet<_> = servers.map(|server| &server.dir).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_of_other_machines_share_nothing_unless_their_folders_are_here() {
        let data = tempfile::tempdir().unwrap();
        let mut cluster = sheaf_core::testing::cluster(20, 0);
        cluster.servers.iter_mut().for_each(|it| it.dir = format!("server-{}", it.id).into());
        let count = |cluster: &Cluster| {
            Sharing::of((ServerId(0), data.path()), cluster, |dir| data.path().join(dir)).servers
        };
        assert_eq!(count(&cluster), 1);
        cluster.servers[1].address = "s0:2".into();
        assert_eq!(count(&cluster), 2);
        fs::create_dir(data.path().join("server-2")).unwrap();
        assert_eq!(count(&cluster), 3);
        cluster.servers[3].address = "localhost:1".into();
        assert_eq!(count(&cluster), 20);
    }
}
