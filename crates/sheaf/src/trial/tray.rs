//! Shared memory. Each rank has a tray that its leader maps too. The leader says where on it a
//! share goes, and sends it on from there.

use std::fs::{File, OpenOptions};
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::Arc;

use bytes::Bytes;
use memmap2::MmapRaw;
use sheaf_core::message::job::{Offer, Pull, Stage, Stale};
use sheaf_net::{Link, Watched};

const SIZE: usize = 1 << 20;
const BLOCK: usize = SIZE / u128::BITS as usize;

pub struct Tray {
    file: File,
    map: MmapRaw,
    /// A bit for each block. Only the leader keeps it.
    busy: Watched<u128>,
    turn: tokio::sync::Mutex<()>,
}

impl Tray {
    pub fn create() -> Option<Self> {
        // SAFETY: the name is a C string.
        let descriptor = unsafe { libc::memfd_create(c"sheaf".as_ptr(), libc::MFD_CLOEXEC) };
        // SAFETY: the descriptor is new.
        let file = (descriptor >= 0).then(|| unsafe { File::from_raw_fd(descriptor) })?;
        file.set_len(SIZE as u64).ok()?;
        Self::map(file)
    }

    pub fn offer(&self) -> Offer {
        Offer { pid: std::process::id(), descriptor: self.file.as_raw_fd() }
    }

    pub fn open(Offer { pid, descriptor }: Offer) -> Option<Self> {
        let path = format!("/proc/{pid}/fd/{descriptor}");
        Self::map(OpenOptions::new().read(true).write(true).open(path).ok()?)
    }

    fn map(file: File) -> Option<Self> {
        let map = MmapRaw::map_raw(&file).ok().filter(|map| map.len() == SIZE)?;
        Some(Self { file, map, busy: Watched::default(), turn: Default::default() })
    }

    /// # Safety
    /// The caller must be the only one, in either process, that uses these bytes.
    #[allow(clippy::mut_from_ref)]
    pub unsafe fn bytes(&self, at: usize, length: usize) -> &mut [u8] {
        assert!(at + length <= SIZE);
        // SAFETY: they are mapped, and the caller's alone.
        unsafe { std::slice::from_raw_parts_mut(self.map.as_mut_ptr().add(at), length) }
    }

    /// Waits for room. Whoever needs several places takes them in the order of the ranks.
    pub async fn place(self: &Arc<Self>, length: usize) -> Place {
        let blocks = length.div_ceil(BLOCK).max(1) as u32;
        let run = u128::MAX >> (u128::BITS - blocks);
        let _turn = self.turn.lock().await;
        let take = |busy: &mut u128| {
            let first = (0..=u128::BITS - blocks).find(|first| *busy & (run << first) == 0)?;
            *busy |= run << first;
            Some(first)
        };
        let first = self.busy.wait_for(take).await;
        Place { tray: self.clone(), mask: run << first, at: first as usize * BLOCK, length }
    }
}

pub struct Place {
    tray: Arc<Tray>,
    mask: u128,
    at: usize,
    length: usize,
}

impl Place {
    /// Has the rank pack a share here, or unpack the bytes to `deliver`. It must not be cancelled.
    pub async fn stage(
        self,
        link: Link,
        pull: Pull,
        deliver: Option<Bytes>,
    ) -> Result<Bytes, Stale> {
        if let Some(bytes) = &deliver {
            // SAFETY: the place is ours, and the rank has not been told of it.
            unsafe { self.tray.bytes(self.at, self.length) }.copy_from_slice(bytes);
        }
        let stage = Stage { pull, at: self.at as u32, delivers: deliver.is_some() };
        link.call(&stage).await.map_err(|_| Stale)??;
        Ok(Bytes::from_owner(self))
    }
}

impl AsRef<[u8]> for Place {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the place is ours, and the rank has finished with it.
        unsafe { std::slice::from_raw_parts(self.tray.map.as_ptr().add(self.at), self.length) }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.tray.busy.update(|busy| *busy &= !self.mask);
    }
}
