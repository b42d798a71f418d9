//! Telling the programs that a rank starts, such as `cp`, which [replaced](crate::replaced) versions it has kept.
//!
//! They inherit the layer, and may need the room. But they must touch no other version: the user's own `cp`
//! may be copying a dead job's back. So a rank lists its versions in a file in memory, which they find in `/proc`.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::geteuid;
use sheaf_net::above_standard;

use crate::replaced::{self, Pointer};

const NAME: &str = "sheaf-replaced";

struct List {
    file: File,
    /// How many more versions are added before it is made anew, without those that have gone.
    spare: usize,
}

/// Follows [`replaced::remember`].
pub fn tell(file: &Path, draft: u64) {
    static LIST: Mutex<Option<List>> = Mutex::new(None);
    let item =
        |file: &Path, draft| [Pointer::text(file, draft).as_os_str().as_bytes(), b"\0"].concat();
    let mut list = LIST.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(list) = list.as_mut().filter(|list| list.spare > 0) {
        list.spare -= 1;
        list.file.write_all(&item(file, draft)).ok();
        return;
    }
    let create = || Ok(File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?));
    let Ok(mut file) = above_standard(create) else { return };
    let all = replaced::remembered();
    let items: Vec<_> = all.iter().flat_map(|(file, close)| item(file, close.draft)).collect();
    file.write_all(&items).ok();
    *list = Some(List { file, spare: all.len() });
}

/// The versions that this process's ancestors have listed.
pub fn inherited() -> Vec<Pointer> {
    let ancestors = std::iter::successors(Some(parent_id()), |process| parent_of(*process));
    let lists: Vec<u8> = ancestors.filter_map(list_of).flatten().collect();
    let items = lists.split(|byte| *byte == 0);
    items.filter_map(|item| Pointer::parse(Path::new(OsStr::from_bytes(item)))).collect()
}

fn parent_of(process: u32) -> Option<u32> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

fn list_of(process: u32) -> Option<Vec<u8>> {
    let wanted = PathBuf::from(format!("/memfd:{NAME} (deleted)"));
    let mut links = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten().map(|it| it.path());
    let link = links.find(|link| fs::read_link(link).is_ok_and(|target| target == wanted))?;
    let is_own = fs::metadata(&link).ok()?.uid() == geteuid().as_raw();
    is_own.then(|| fs::read(link).ok())?
}
