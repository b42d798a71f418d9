//! Noticing that a program on this machine has read a file, even if that has left no time of access.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use sheaf_net::Host;

use crate::Readers;
use crate::names::beneath::Dir;

/// Has the kernel note each file in one directory that is closed after it was opened only for reading.
pub struct OsReaders {
    host: Host,
    /// `None` once this has been dropped.
    events: Option<OwnedFd>,
}

impl OsReaders {
    pub fn watch(host: Host, root: &Dir, dir: &str) -> io::Result<Self> {
        let dir = root.open_dir(dir)?;
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        // The call takes only a path, and this one leads through no link that anybody could plant.
        let path = format!("/proc/self/fd/{}", dir.as_raw_fd());
        inotify::add_watch(&events, path, WatchFlags::CLOSE_NOWRITE)?;
        Ok(Self { host, events: Some(events) })
    }
}

impl Readers for OsReaders {
    fn have_read(self: Box<Self>, ending: &str) -> bool {
        let Some(events) = &self.events else { return false };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(events, &mut buffer);
        loop {
            let event = match events.next() {
                Ok(event) => event,
                Err(errno) => return errno != Errno::AGAIN,
            };
            let name = event.file_name().map(|name| name.to_bytes()).unwrap_or_default();
            if name.ends_with(ending.as_bytes())
                || event.events().contains(ReadFlags::QUEUE_OVERFLOW)
            {
                return true;
            }
        }
    }
}

impl Drop for OsReaders {
    fn drop(&mut self) {
        // The kernel takes milliseconds to close it.
        let events = self.events.take();
        self.host.spawn_blocking(Box::new(move || drop(events)));
    }
}
