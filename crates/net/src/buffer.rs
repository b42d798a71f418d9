//! Memory for bulk data: buffers that are used again.
//!
//! The first touch of fresh memory is slower than the network, and an allocator may keep what it
//! is given back. So large buffers come straight from the kernel, and are recycled here.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::memory::{NoMemory, try_vec};

use crate::Permit;
use crate::pages::{HUGE_PAGE, Pages};
use crate::unique_bytes::{Owner, UniqueBytes};

/// What a small buffer starts out with. Not zero in tests, so that nothing comes to rely on it.
const FRESH: u8 = if cfg!(debug_assertions) { 0xa5 } else { 0 };

/// The stripes of the smallest windows that are stored in bulk: those of a rank through MPI-IO.
const LEAST_STRIPE: usize = 128 << 10;

static POOL: Mutex<Pool> =
    Mutex::new(Pool { idle: BTreeMap::new(), mapped: 0, retained: 0, extra: 0, withheld: 0 });

/// Lets this process keep idle buffers while all its buffers together take at most `bytes`.
/// The limit only ever rises.
pub fn retain_buffers(bytes: usize) {
    let mut pool = POOL.lock();
    pool.retained = pool.retained.max(bytes);
}

/// Lets this process keep buffers beyond the limit of [`retain_buffers`], until this is dropped.
pub struct ExtraBuffers(usize);

impl ExtraBuffers {
    /// The limit is at least the sum of the `bytes` of all these. A leader's is that much anyway.
    pub fn of(bytes: usize) -> Self {
        POOL.lock().extra += bytes;
        Self(bytes)
    }
}

impl Drop for ExtraBuffers {
    fn drop(&mut self) {
        let mut pool = POOL.lock();
        pool.extra -= self.0;
        let evicted = pool.evict();
        drop((pool, evicted));
    }
}

/// Gives the buffers that are idle now back to the kernel.
pub fn release_buffers() {
    let mut pool = POOL.lock();
    let idle = std::mem::take(&mut pool.idle);
    pool.mapped -= idle.values().flatten().map(|pages| pages.len()).sum::<usize>();
    drop((pool, idle));
}

/// Keeps fewer idle buffers, because a budget or an arena withholds `now` what it withheld `before`.
pub(crate) fn withhold(before: usize, now: usize) {
    let mut pool = POOL.lock();
    pool.withheld = pool.withheld - before + now;
    let evicted = pool.evict();
    drop((pool, evicted));
}

struct Pool {
    /// By size, and then the longest idle first.
    idle: BTreeMap<usize, VecDeque<Pages>>,
    /// Bytes in idle and busy buffers together.
    mapped: usize,
    /// See [`retain_buffers`].
    retained: usize,
    /// See [`ExtraBuffers`].
    extra: usize,
    /// What all budgets together [withhold](crate::Budget::withhold), and what arenas have in their place.
    withheld: usize,
}

impl Pool {
    fn limit(&self) -> usize {
        self.retained.saturating_sub(self.withheld).max(self.extra)
    }

    /// Takes out idle buffers until the rest are within the limit. Drop them without the lock.
    fn evict(&mut self) -> Vec<Pages> {
        let mut evicted = Vec::new();
        while self.mapped > self.limit() {
            let fullest = self.idle.iter_mut().max_by_key(|(size, idle)| *size * idle.len());
            let Some(pages) = fullest.and_then(|(_, idle)| idle.pop_front()) else { break };
            self.mapped -= pages.len();
            evicted.push(pages);
        }
        evicted
    }

    fn take(size: usize) -> Result<Pages, NoMemory> {
        Self::take_once(size).or_else(|_| {
            // Idle buffers of other sizes may be all that is in the way.
            release_buffers();
            Self::take_once(size)
        })
    }

    fn take_once(size: usize) -> Result<Pages, NoMemory> {
        let mut pool = POOL.lock();
        if let Some(pages) = pool.idle.get_mut(&size).and_then(VecDeque::pop_back) {
            return Ok(pages);
        }
        // A stripe in small pages is scattered in memory, and a disk moves it at as little as half the
        // speed. So stripes are cut from a huge page, if the pool can keep the rest of that.
        if (LEAST_STRIPE..HUGE_PAGE).contains(&size) && pool.mapped + HUGE_PAGE <= pool.limit() {
            let mut parts = Pages::parts_of_huge_page(size)?;
            let first = parts.pop().expect("a huge page has several parts");
            pool.mapped += HUGE_PAGE;
            pool.idle.entry(size).or_default().extend(parts);
            return Ok(first);
        }
        pool.mapped += size;
        let evicted = pool.evict();
        drop((pool, evicted));
        Pages::new(size).inspect_err(|_| POOL.lock().mapped -= size)
    }

    fn give_back(pages: Pages) {
        let mut pool = POOL.lock();
        if pool.mapped <= pool.limit() {
            pool.idle.entry(pages.len()).or_default().push_back(pages);
        } else {
            pool.mapped -= pages.len();
        }
    }
}

/// Pages that go back to the pool when they are dropped.
pub(crate) struct PooledPages(Option<Pages>);

impl PooledPages {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.0.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for PooledPages {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Pool::give_back);
    }
}

/// Bytes to fill. **It starts out with whatever its last user left in it.**
pub struct Buffer(UniqueBytes);

impl Buffer {
    /// A buffer of at least this many bytes starts on a page boundary, as direct I/O needs.
    /// Shorter ones come from the allocator.
    pub const LARGE: usize = 32 << 10;

    /// A buffer that no budget knows of. The caller should hold a permit that covers it.
    pub fn new(length: usize) -> Result<Self, NoMemory> {
        if length < Self::LARGE {
            return Self::from_allocator(length);
        }
        let pages = Pool::take(Self::footprint(length))?;
        Ok(Self::of(Owner::Pool(PooledPages(Some(pages))), length))
    }

    /// A buffer that may use the process's [headroom](crate::headroom).
    pub fn from_allocator(length: usize) -> Result<Self, NoMemory> {
        let mut bytes = try_vec(length)?;
        bytes.resize(length, FRESH);
        Ok(Self::of(Owner::Heap(bytes), length))
    }

    pub(crate) fn of(owner: Owner, length: usize) -> Self {
        Self(UniqueBytes::new(owner, length))
    }

    /// Takes its first `length` bytes away, if it has as many.
    pub fn split_to(&mut self, length: usize) -> Option<Self> {
        self.0.split_to(length).map(Self)
    }

    /// Takes back all that was split off, unless some of that is still alive. Says whether it is whole.
    #[must_use]
    pub fn rejoin(&mut self) -> bool {
        self.0.rejoin()
    }

    /// A new buffer of its whole length, under the same permit, in place of one that cannot be rejoined.
    pub fn replaced(self) -> Result<Self, NoMemory> {
        let new = Self::new(self.0.whole_length())?;
        new.0.share_permit_of(&self.0);
        Ok(new)
    }

    /// The memory that a buffer of `length` bytes takes.
    pub fn footprint(length: usize) -> usize {
        if length < Self::LARGE { length } else { length.next_power_of_two() }
    }

    /// Keeps `permit` until the buffer, and every part and share of it, is gone.
    pub fn holding(self, permit: Permit) -> Self {
        self.0.hold(permit);
        self
    }

    /// Makes it read-only and shareable, without a copy.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.get()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.get_mut()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
