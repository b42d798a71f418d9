//! From a machine to the [`FileSystem`] that it has, real or simulated.

use std::sync::Arc;

use sheaf_net::{Host, Mount};

use crate::FileSystem;
use crate::folder::OsFolder;
use crate::names::client_cache::ClientCache;
use crate::names::from_folder::FromFolder;
use crate::names::mount_check::MountCheck;

enum Driver {
    /// What one runtime has learnt of a real folder.
    Os {
        from: Option<Arc<FromFolder>>,
        mount_check: Arc<MountCheck>,
        cache: Arc<ClientCache>,
    },
    Simulated(Arc<dyn FileSystem>),
}

/// The shared folder, if this process saves to one and not to a cluster.
pub fn file_system(host: &Host) -> Option<Arc<dyn FileSystem>> {
    let mount = host.mount()?;
    let real = || Driver::Os {
        from: mount.from.as_deref().map(FromFolder::new).map(Arc::new),
        mount_check: Arc::default(),
        cache: Arc::default(),
    };
    Some(match mount.driver(real) {
        Driver::Os { from, mount_check, cache } => Arc::new(OsFolder {
            host: host.clone(),
            root: mount.root.clone(),
            from: from.clone(),
            mount_check: mount_check.clone(),
            cache: cache.clone(),
        }),
        Driver::Simulated(files) => files.clone(),
    })
}

/// The mount of a machine whose calls go to `files`, and not to the kernel.
pub fn simulated_mount(files: Arc<dyn FileSystem>) -> Arc<Mount> {
    let mount = Mount::default();
    mount.driver(|| Driver::Simulated(files));
    Arc::new(mount)
}
