//! Making the names in a real directory durable. Nothing else may rely on a directory's `fsync`.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};

use rustix::fs::{self, Access, AtFlags, Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};

use super::client_cache::ClientCache;
use crate::sys;
use crate::{DirCalls, if_present, make_names_durable, make_names_durable_to_read};

/// Lustre gives a file whose name begins so no entry in its directory: `LUSTRE_VOLATILE_HDR`.
/// So no listing shows that file, and no crash leaves it behind.
const VOLATILE: &str = ".\x0c\x13\x14\x12:VOLATILE";

/// Makes the names in `dir`, which is open for reading, durable. It may be repeated after a failure.
pub fn sync_dir(dir: &File) -> io::Result<()> {
    sync_dir_with(&ClientCache::default(), dir)
}

/// As [`sync_dir`], for a caller whose `cache` may know the file system's type.
pub fn sync_dir_with(cache: &ClientCache, dir: &File) -> io::Result<()> {
    make_names_durable(&OsDir { cache, dir })
}

/// See [`make_names_durable_to_read`]. Nothing is created in a directory that `is_read_only` to Sheaf.
pub fn sync_dir_to_read(cache: &ClientCache, dir: &File, is_read_only: bool) -> io::Result<bool> {
    let dir = OsDir { cache, dir };
    make_names_durable_to_read(&dir, || !is_read_only && !dir.is_closed())
}

struct OsDir<'a> {
    cache: &'a ClientCache,
    dir: &'a File,
}

enum MetadataServer {
    Index(u32),
    /// A layer in between, such as a virtual machine's, passes on Lustre's type and none of its requests.
    Hidden,
}

impl OsDir<'_> {
    fn create(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create = || fs::openat(self.dir, name, flags, Mode::RUSR | Mode::WUSR);
        sheaf_net::above_standard(|| Ok(retry_on_intr(create)?.into()))
    }

    fn create_nameless(&self, server: MetadataServer) -> io::Result<File> {
        let unique = RandomState::new().hash_one(std::process::id());
        match server {
            // Without a layout the file takes nothing from a storage target, and waits for none.
            MetadataServer::Index(index) => {
                let name = format!("{VOLATILE}:{index:04X}:{unique:016X}");
                self.create(&name, sys::LUSTRE_DELAY_LAYOUT)
            }
            MetadataServer::Hidden => {
                let name = format!(".sheaf-sync-{unique:016x}");
                let file = self.create(&name, OFlags::empty())?;
                if_present(fs::unlinkat(self.dir, &name, AtFlags::empty()).map_err(Into::into))?;
                Ok(file)
            }
        }
    }

    /// Whether the directory's rights, or its mount, are known to let this user change no name in it.
    fn is_closed(&self) -> bool {
        let writable = fs::accessat(self.dir, ".", Access::WRITE_OK, AtFlags::EACCESS);
        matches!(writable, Err(Errno::ACCESS | Errno::PERM | Errno::ROFS))
    }
}

impl DirCalls for OsDir<'_> {
    type Server = MetadataServer;

    fn is_lustre(&self) -> io::Result<bool> {
        self.cache.is_lustre(self.dir)
    }

    fn sync(&self) -> io::Result<()> {
        match self.dir.sync_all() {
            // A file system that cannot sync a directory has nothing of it left to write.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            synced => synced,
        }
    }

    fn servers(&self) -> io::Result<Vec<MetadataServer>> {
        match sys::lustre_metadata_servers(self.dir) {
            Err(nix::Error::ENOTTY | nix::Error::ENOSYS) => Ok(vec![MetadataServer::Hidden]),
            indexes => Ok(indexes?.into_iter().map(MetadataServer::Index).collect()),
        }
    }

    fn sync_new_file(&self, server: MetadataServer) -> io::Result<()> {
        let is_denial = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
        };
        match self.create_nameless(server) {
            // Its names are not this user's doing. A denial alone does not show that, since a server
            // also denies a user whom it has failed to look up.
            Err(error) if is_denial(&error) && self.is_closed() => Ok(()),
            // Callers forgive a denial, and must not forgive this one.
            Err(error) if is_denial(&error) => Err(io::Error::other(error.to_string())),
            created => created?.sync_all(),
        }
    }
}
