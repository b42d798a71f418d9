//! The objects that the server believes it has.
//!
//! - Each object has a read-write lock. Reads and writes share it; sealing and deleting
//!   hold it exclusively. The guard goes with the work to the disk's thread, so it is not released
//!   early when a request is withdrawn.
//! - Things are waited for in one order: objects by name, stripe locks by slot, memory, the disk.
//! - A name that was dropped or deleted is not created again, for its writer would take the new
//!   object for the old one.
//! - Memory is bounded however much is stored. Open objects are sealed early when they take too
//!   much, and sealed ones are evicted, to be [looked up](crate::lookup) on the disk when needed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sheaf_core::codec::scramble;
use sheaf_core::disk_health::Moment;
use sheaf_core::message::server::ServerError;
use sheaf_core::{AttemptId, Boot, Epoch, ObjectId};
use tokio::sync::{
    OwnedMutexGuard, OwnedRwLockReadGuard, OwnedRwLockWriteGuard, OwnedSemaphorePermit, RwLock,
    Semaphore,
};

use crate::disk::Stat;
use crate::format::{Geometry, Trailer};
use crate::recent::Recent;

/// The memory for keeping track of open objects, and how much of it an object and a stripe take.
const OPEN_MEMORY: usize = 64 << 20;
pub const OBJECT_MEMORY: usize = 1024;
pub const STRIPE_MEMORY: usize = 256;
/// Objects are sealed early when less than this is left of it. Writes under way take the rest.
const OPEN_RESERVE: usize = 16 << 20;
/// One in this many open objects is then sealed, but not so many that writes wait long for it.
const EARLY_SHARE: usize = 16;
const MAX_EARLY: usize = 512;
/// Sealed objects are evicted once there is one for every so many bytes in a stripe: 131,072 of
/// about 300 bytes each. Simulations have tiny stripes, and so they reach eviction too.
const STRIPE_BYTES_PER_SEALED_OBJECT: u64 = 8;
/// Beyond this many, a deleted name is guarded only by its fence and by [`Trailer::taken`].
const MAX_DELETED: usize = 1 << 16;

pub struct Object {
    pub id: ObjectId,
    pub state: Mutex<State>,
    /// How making its file went. The first write to reach the disk does that.
    pub created: OnceLock<Result<(), ServerError>>,
    access: Arc<RwLock<()>>,
}

pub enum State {
    Open(Box<Open>),
    Sealed { damaged: bool, seen: Option<Seen> },
    Dropped(ServerError),
}

pub struct Open {
    pub trailer: Trailer,
    /// See [`Stored::follows`](sheaf_core::message::server::Stored::follows).
    pub follows: Option<(Boot, u64)>,
    /// Whether it has [an earlier boot's stripes](crate::resuming) that may not be on the disk.
    pub is_unproven: bool,
    locks: BTreeMap<u32, Arc<tokio::sync::Mutex<Option<u64>>>>,
    memory: OwnedSemaphorePermit,
    /// The number of its latest write, among all of the server's.
    last_write: u64,
}

/// Gives one request the use of one stripe. It holds the client that owns the stripe's byte-range lock.
pub type StripeLock = OwnedMutexGuard<Option<u64>>;

/// A sealed file, as it was when its trailer was last written or read.
#[derive(Clone, Copy)]
pub struct Seen {
    pub stat: Stat,
    pub boot: Boot,
    pub taken: u64,
    /// When the disk itself last showed that it has the file.
    pub looked_at: Moment,
    /// Whether only its sync has shown that. A disk may sync a write and not give it back.
    pub is_unread: bool,
}

impl Seen {
    pub fn new(stat: Stat, trailer: &Trailer, looked_at: Moment) -> Self {
        Self { stat, boot: trailer.boot, taken: trailer.taken, looked_at, is_unread: false }
    }
}

/// An object, and a guard of its lock.
pub struct Guarded<Guard> {
    object: Arc<Object>,
    _guard: Guard,
}

pub type SharedObject = Guarded<OwnedRwLockReadGuard<()>>;
pub type ExclusiveObject = Guarded<OwnedRwLockWriteGuard<()>>;

impl<Guard> Deref for Guarded<Guard> {
    type Target = Object;

    fn deref(&self) -> &Object {
        &self.object
    }
}

impl Object {
    fn new(id: ObjectId, state: State) -> Arc<Self> {
        let (created, access) = Default::default();
        Arc::new(Self { id, state: Mutex::new(state), created, access })
    }

    pub async fn shared(self: Arc<Self>) -> SharedObject {
        Guarded { _guard: self.access.clone().read_owned().await, object: self }
    }

    pub async fn exclusive(self: Arc<Self>) -> ExclusiveObject {
        Guarded { _guard: self.access.clone().write_owned().await, object: self }
    }

    /// Looks at, or changes, an object that is open.
    pub fn if_open<T>(&self, visit: impl FnOnce(&mut Open) -> T) -> Result<T, ServerError> {
        match &mut *self.state.lock() {
            State::Open(open) => Ok(visit(open)),
            State::Sealed { .. } => {
                Err(ServerError::Failed(format!("object {} is sealed", self.id)))
            }
            State::Dropped(why) => Err(why.clone()),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(*self.state.lock(), State::Open(_))
    }

    /// Whether it is open, and a seal could vouch for all that it has.
    pub fn may_be_sealed(&self) -> bool {
        self.if_open(|open| !open.is_unproven).unwrap_or(false)
    }

    pub fn is_sealed(&self) -> bool {
        matches!(*self.state.lock(), State::Sealed { .. })
    }

    /// When it was last looked at, if it is sealed and not known to be damaged.
    pub fn looked_at(&self) -> Option<Moment> {
        match &*self.state.lock() {
            State::Sealed { damaged: false, seen } => {
                Some(seen.map_or(Moment::default(), |seen| seen.looked_at))
            }
            _ => None,
        }
    }

    /// When it was sealed, if this boot did that and has not looked at it since.
    pub fn unread_since(&self) -> Option<Moment> {
        match &*self.state.lock() {
            State::Sealed { damaged: false, seen: Some(seen) } if seen.is_unread => {
                Some(seen.looked_at)
            }
            _ => None,
        }
    }

    /// Waits for a stripe of an open object.
    pub async fn lock(&self, slot: u32) -> Result<StripeLock, ServerError> {
        let lock = self.if_open(|open| {
            if !open.locks.contains_key(&slot) {
                open.memory.merge(reserve(open.memory.semaphore(), STRIPE_MEMORY)?);
            }
            Ok(open.locks.entry(slot).or_default().clone())
        })??;
        Ok(lock.lock_owned().await)
    }
}

fn reserve(memory: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit, ServerError> {
    let permit = memory.clone().try_acquire_many_owned(bytes as u32);
    permit.map_err(|_| ServerError::Failed("too much has been written and not sealed".into()))
}

/// Stands for a name, in a third of its memory.
fn fingerprint(ObjectId { attempt, epoch, serial }: ObjectId) -> u64 {
    let place = u64::from(epoch.0) << 32 | u64::from(serial);
    scramble(scramble(attempt.run.0) ^ attempt.call.0) ^ place
}

pub struct Objects {
    present: BTreeMap<ObjectId, Arc<Object>>,
    /// The [`fingerprint`] of each object that the server has started with or stored, evicted or not.
    own: BTreeSet<u64>,
    deleted: Recent<ObjectId, ()>,
    open_memory: Arc<Semaphore>,
    writes: u64,
    /// How many objects may be added between two evictions.
    capacity: usize,
    /// The size of `present` at which the next eviction is due.
    evict_at: usize,
    evictions: u64,
}

impl Objects {
    pub fn new(geometry: Geometry) -> Self {
        let capacity = (geometry.stripe / STRIPE_BYTES_PER_SEALED_OBJECT) as usize;
        Self {
            present: BTreeMap::new(),
            own: BTreeSet::new(),
            deleted: Recent::new(MAX_DELETED),
            open_memory: Arc::new(Semaphore::new(OPEN_MEMORY)),
            writes: 0,
            capacity,
            evict_at: capacity,
            evictions: 0,
        }
    }

    /// Whether every object is in memory. Once some have been evicted, only the disk can list them.
    pub fn is_complete(&self) -> bool {
        self.evictions == 0
    }

    /// How many times objects have been evicted.
    pub fn evictions(&self) -> u64 {
        self.evictions
    }

    /// Whether the object is in memory, or is known to have been deleted.
    pub fn knows(&self, id: ObjectId) -> bool {
        self.present.contains_key(&id) || self.deleted.get(id).is_some()
    }

    /// The object, if it is in memory.
    pub fn get(&self, id: ObjectId) -> Result<Arc<Object>, ServerError> {
        self.present.get(&id).cloned().ok_or(ServerError::Missing)
    }

    /// The object for a write. It starts out open and empty if its name is new, which the caller
    /// must have looked up.
    pub fn get_or_open(&mut self, id: ObjectId, boot: Boot) -> Result<Arc<Object>, ServerError> {
        self.writes += 1;
        if self.knows(id) {
            let object = self.get(id)?;
            object.if_open(|open| open.last_write = self.writes).ok();
            return Ok(object);
        }
        let open = Open {
            trailer: Trailer { object: id, boot, taken: 0, stripes: BTreeMap::new() },
            follows: None,
            is_unproven: false,
            locks: BTreeMap::new(),
            memory: reserve(&self.open_memory, OBJECT_MEMORY)?,
            last_write: self.writes,
        };
        self.own.insert(fingerprint(id));
        Ok(self.insert(id, State::Open(Box::new(open))))
    }

    /// Adds an object that an earlier boot has left open, unless there is no memory for it.
    pub fn resume(&mut self, trailer: Trailer) -> bool {
        let needed = OBJECT_MEMORY + STRIPE_MEMORY * trailer.stripes.len();
        let memory = reserve(&self.open_memory, needed).ok();
        let Some(memory) = memory.filter(|_| !self.is_short_of_memory()) else { return false };
        let (id, follows) = (trailer.object, Some((trailer.boot, trailer.taken)));
        let locks = trailer.stripes.keys().map(|slot| (*slot, Arc::default())).collect();
        let open = Open { trailer, follows, is_unproven: true, locks, memory, last_write: 0 };
        self.own.insert(fingerprint(id));
        self.insert(id, State::Open(Box::new(open))).created.set(Ok(())).is_ok()
    }

    /// Whether the server has started with the object or stored it. Any other was copied into its folder.
    pub fn is_own(&self, id: ObjectId) -> bool {
        self.own.contains(&fingerprint(id))
    }

    /// Adds a sealed object that was found at the start.
    pub fn add_recovered(&mut self, id: ObjectId) {
        self.own.insert(fingerprint(id));
        self.add_sealed(id, false);
    }

    /// Adds an object that is sealed on the disk, unless more is already known of it.
    pub fn add_sealed(&mut self, id: ObjectId, damaged: bool) {
        if !self.knows(id) {
            self.insert(id, State::Sealed { damaged, seen: None });
        }
    }

    /// Adds a sealed object that has come back from being set aside, although it counts as deleted.
    pub fn add_returned(&mut self, id: ObjectId) {
        self.own.insert(fingerprint(id));
        if !self.present.contains_key(&id) {
            self.insert(id, State::Sealed { damaged: false, seen: None });
        }
    }

    /// Adds an object whose mark of damage was found at the start.
    pub fn add_damaged(&mut self, id: ObjectId) {
        self.insert(id, State::Sealed { damaged: true, seen: None });
    }

    fn insert(&mut self, id: ObjectId, state: State) -> Arc<Object> {
        if self.present.len() >= self.evict_at {
            self.evict();
        }
        let object = Object::new(id, state);
        self.present.insert(id, object.clone());
        object
    }

    /// Forgets the sealed objects that no request is using. Damaged ones stay until they are
    /// repaired, since a disk may have failed to take their marks.
    fn evict(&mut self) {
        let before = self.present.len();
        self.present.retain(|_, object| {
            Arc::strong_count(object) > 1
                || !matches!(*object.state.lock(), State::Sealed { damaged: false, .. })
        });
        self.evictions += u64::from(self.present.len() < before);
        self.evict_at = self.present.len() + self.capacity;
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.open_memory.available_permits() < OPEN_RESERVE
    }

    /// The open objects that have gone longest without a write, if memory is short.
    pub fn to_seal_early(&self) -> BTreeSet<ObjectId> {
        if !self.is_short_of_memory() {
            return BTreeSet::new();
        }
        let age = |object: &Arc<Object>| object.if_open(|open| (open.last_write, object.id)).ok();
        let mut open: Vec<_> =
            self.present.values().filter(|it| it.may_be_sealed()).filter_map(age).collect();
        open.sort_unstable();
        let count = open.len().div_ceil(EARLY_SHARE).min(MAX_EARLY);
        open.into_iter().take(count).map(|(_, id)| id).collect()
    }

    /// Drops every open object. Their files stay until they are reclaimed.
    pub fn drop_open(&self, why: &ServerError) {
        for object in self.present.values() {
            let mut state = object.state.lock();
            if matches!(*state, State::Open(_)) {
                *state = State::Dropped(why.clone());
            }
        }
    }

    /// The next object in memory that is sealed and not known to be damaged.
    pub fn next_intact(&self, after: Option<ObjectId>) -> Option<ObjectId> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut onward = self.present.range((start, Bound::Unbounded));
        onward.find(|(_, object)| object.looked_at().is_some()).map(|(id, _)| *id)
    }

    /// Keeps the name from being created, whether or not it is present.
    pub fn forbid(&mut self, id: ObjectId) {
        self.deleted.get_or_insert(id, 1, || ());
    }

    pub fn forget(&mut self, id: ObjectId) {
        self.forbid(id);
        self.present.remove(&id);
        self.own.remove(&fingerprint(id));
    }

    /// The names of the objects of some `attempts`, in order, unless the disk may have more.
    pub fn of_attempts(&self, attempts: &BTreeSet<AttemptId>) -> Option<Vec<ObjectId>> {
        let of_one = |&attempt: &AttemptId| {
            let onward = self.present.range(ObjectId { attempt, epoch: Epoch(0), serial: 0 }..);
            onward.map(|(id, _)| *id).take_while(move |id| id.attempt == attempt)
        };
        let is_known = self.is_complete() && !attempts.is_empty();
        is_known.then(|| attempts.iter().flat_map(of_one).collect())
    }

    /// The names of the objects in memory that `pick` picks, in order.
    pub fn names(&self, pick: impl Fn(&Object) -> bool) -> Vec<ObjectId> {
        self.present.values().filter(|object| pick(object)).map(|object| object.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::{Call, RunId};

    use super::*;

    #[test]
    fn of_a_million_sealed_objects_only_some_stay_in_memory() {
        let attempt = AttemptId { run: RunId(1), call: Call(1) };
        let id = |serial| ObjectId { attempt, epoch: Epoch(1), serial };
        let mut objects = Objects::new(Geometry::new(1 << 20, 4096).unwrap());
        objects.get_or_open(id(0), Boot(1)).unwrap();
        objects.add_sealed(id(1), true);
        objects.add_sealed(id(2), false);
        let _in_use = objects.get(id(2)).unwrap();
        for serial in 3..1_000_000 {
            objects.add_sealed(id(serial), false);
            assert!(objects.present.len() <= (1 << 17) + 3);
        }
        assert!((0..3).all(|serial| objects.get(id(serial)).is_ok()));
    }
}
