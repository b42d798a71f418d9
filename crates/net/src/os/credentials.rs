//! What a connection must show before it is used.
//!
//! | | over the network | on a local socket |
//! | --- | --- | --- |
//! | with a cluster | the cluster's key | the cluster's key, and the same user id |
//! | with a folder | the run's secret | the same user id, as the kernel reports it |
//!
//! So with a folder only leaders need the secret, and other ranks need not read the folder.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;

use super::socket::Stream;
use super::{Keys, Site};
use crate::Secret;

/// Clones share their secret.
#[derive(Clone)]
pub enum Credentials {
    Cluster(Keys),
    Folder {
        /// Known to everybody. It only lets local sockets speak the same protocol as others.
        local: Keys,
        run: Arc<Mutex<Option<Keys>>>,
    },
}

impl Credentials {
    /// With a folder, they have no secret yet.
    pub fn new(site: &Site) -> Self {
        match site.cluster.folder {
            Some(_) => Self::Folder { local: site.keys.clone(), run: Arc::default() },
            None => Self::Cluster(site.keys.clone()),
        }
    }

    pub fn set_secret(&self, secret: &Secret) {
        if let Self::Folder { run, .. } = self {
            *run.lock() = Some(Keys::from_secret(secret));
        }
    }

    /// The keys for the handshake on `stream`, at either end, unless it must be closed at once.
    pub fn keys_for(&self, stream: &Stream) -> io::Result<Keys> {
        let denied = |why| io::Error::new(ErrorKind::PermissionDenied, why);
        // Bulk data crosses a local socket bare. The key does not stop a stranger who relays the
        // handshake between two of ours, and then reads and alters what follows.
        if !stream.is_tcp && !stream.is_own_user()? {
            return Err(denied("it belongs to another user"));
        }
        match self {
            Self::Cluster(keys) => Ok(keys.clone()),
            Self::Folder { local, .. } if !stream.is_tcp => Ok(local.clone()),
            Self::Folder { run, .. } => {
                run.lock().clone().ok_or_else(|| denied("this process has no run's secret"))
            }
        }
    }
}
