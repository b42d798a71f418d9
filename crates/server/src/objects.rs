//! The objects that the server believes it has.
//!
//! - Each object has a read-write lock, its *gate*. Reads and writes share it; sealing and deleting
//!   hold it exclusively. The guard goes with the work to the disk's thread, so it is not released
//!   early when a request is withdrawn.
//! - Things are waited for in one order: gates by name, stripe locks by slot, memory, the disk.
//! - A name that was dropped or deleted is not created again, for its writer would take the new
//!   object for the old one.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sheaf_core::message::server::Refusal;
use sheaf_core::{Boot, ObjectId};
use tokio::sync::{
    OwnedMutexGuard, OwnedRwLockReadGuard, OwnedRwLockWriteGuard, OwnedSemaphorePermit, RwLock,
    Semaphore,
};

use crate::disk::Stat;
use crate::format::Trailer;
use crate::recent::Recent;

/// Bytes for what is known of open objects, and what an object and a stripe take of that.
const OPEN_MEMORY: usize = 96 << 20;
pub const OBJECT_MEMORY: usize = 1024;
pub const STRIPE_MEMORY: usize = 256;
/// Beyond this many, a deleted name is guarded only by its fence and by [`Trailer::taken`].
const MAX_DELETED: usize = 1 << 16;

pub struct Object {
    pub id: ObjectId,
    pub state: Mutex<State>,
    /// How making its file went. The first write to reach the disk does that.
    pub created: OnceLock<Result<(), Refusal>>,
    gate: Arc<RwLock<()>>,
}

pub enum State {
    Open(Box<Open>),
    Sealed { damaged: bool, seen: Option<Seen> },
    Dropped(Refusal),
}

pub struct Open {
    pub trailer: Trailer,
    locks: BTreeMap<u32, Arc<tokio::sync::Mutex<Option<u64>>>>,
    memory: OwnedSemaphorePermit,
}

/// The use of one stripe for one request, and the client that its lock stays with afterwards.
pub type StripeLock = OwnedMutexGuard<Option<u64>>;

/// A sealed file, as it was when its trailer was last written or read.
#[derive(Clone, Copy)]
pub struct Seen {
    pub stat: Stat,
    pub boot: Boot,
    pub taken: u64,
}

impl Seen {
    pub fn new(stat: Stat, trailer: &Trailer) -> Self {
        Self { stat, boot: trailer.boot, taken: trailer.taken }
    }
}

/// An object, and a guard of its gate.
pub struct Held<Guard> {
    object: Arc<Object>,
    _guard: Guard,
}

pub type Shared = Held<OwnedRwLockReadGuard<()>>;
pub type Exclusive = Held<OwnedRwLockWriteGuard<()>>;

impl<Guard> Deref for Held<Guard> {
    type Target = Object;

    fn deref(&self) -> &Object {
        &self.object
    }
}

impl Object {
    fn new(id: ObjectId, state: State) -> Arc<Self> {
        let (created, gate) = Default::default();
        Arc::new(Self { id, state: Mutex::new(state), created, gate })
    }

    pub async fn shared(self: Arc<Self>) -> Shared {
        Held { _guard: self.gate.clone().read_owned().await, object: self }
    }

    pub async fn exclusive(self: Arc<Self>) -> Exclusive {
        Held { _guard: self.gate.clone().write_owned().await, object: self }
    }

    /// Looks at, or changes, an object that is open.
    pub fn if_open<T>(&self, visit: impl FnOnce(&mut Open) -> T) -> Result<T, Refusal> {
        match &mut *self.state.lock() {
            State::Open(open) => Ok(visit(open)),
            State::Sealed { .. } => Err(Refusal::Failed(format!("object {} is sealed", self.id))),
            State::Dropped(why) => Err(why.clone()),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(*self.state.lock(), State::Open(_))
    }

    pub fn is_sealed(&self) -> bool {
        matches!(*self.state.lock(), State::Sealed { .. })
    }

    /// Waits for a stripe of an open object.
    pub async fn lock(&self, slot: u32) -> Result<StripeLock, Refusal> {
        let lock = self.if_open(|open| {
            if !open.locks.contains_key(&slot) {
                open.memory.merge(reserve(open.memory.semaphore(), STRIPE_MEMORY)?);
            }
            Ok(open.locks.entry(slot).or_default().clone())
        })??;
        Ok(lock.lock_owned().await)
    }
}

fn reserve(memory: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit, Refusal> {
    let permit = memory.clone().try_acquire_many_owned(bytes as u32);
    permit.map_err(|_| Refusal::Failed("too much has been written and not sealed".into()))
}

pub struct Objects {
    present: BTreeMap<ObjectId, Arc<Object>>,
    deleted: Recent<ObjectId, ()>,
    open_memory: Arc<Semaphore>,
}

impl Objects {
    /// From the sealed objects on the disk, and whether each is damaged.
    pub fn new(sealed: BTreeMap<ObjectId, bool>) -> Self {
        let found = |(id, damaged)| (id, Object::new(id, State::Sealed { damaged, seen: None }));
        Self {
            present: sealed.into_iter().map(found).collect(),
            deleted: Recent::new(MAX_DELETED),
            open_memory: Arc::new(Semaphore::new(OPEN_MEMORY)),
        }
    }

    pub fn get(&self, id: ObjectId) -> Result<Arc<Object>, Refusal> {
        self.present.get(&id).cloned().ok_or(Refusal::Missing)
    }

    /// The object, which starts out open and empty if its name is new.
    pub fn get_or_open(&mut self, id: ObjectId, boot: Boot) -> Result<Arc<Object>, Refusal> {
        if self.present.contains_key(&id) || self.deleted.get(id).is_some() {
            return self.get(id);
        }
        let open = Open {
            trailer: Trailer { object: id, boot, taken: 0, stripes: BTreeMap::new() },
            locks: BTreeMap::new(),
            memory: reserve(&self.open_memory, OBJECT_MEMORY)?,
        };
        Ok(self.present.entry(id).or_insert(Object::new(id, State::Open(Box::new(open)))).clone())
    }

    /// Keeps the name from being created, whether or not it is present.
    pub fn bar(&mut self, id: ObjectId) {
        self.deleted.get_or_insert(id, 1, || ());
    }

    pub fn forget(&mut self, id: ObjectId) {
        self.bar(id);
        self.present.remove(&id);
    }

    /// The names of the objects that `pick` picks, in order.
    pub fn names(&self, pick: impl Fn(&Object) -> bool) -> Vec<ObjectId> {
        self.present.values().filter(|object| pick(object)).map(|object| object.id).collect()
    }
}
