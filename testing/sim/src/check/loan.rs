//! No buffer is touched after its call has returned, and a save's is never written.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Promise;
use crate::pattern::{Plan, Verb};
use crate::world::World;

/// One rank's buffer in one call.
pub struct Loan {
    world: Arc<World>,
    is_writable: bool,
    bytes: Mutex<Option<Vec<u8>>>,
}

impl Loan {
    /// A read's buffer starts out full of rubbish.
    pub fn new(world: &Arc<World>, plan: &Plan, rank: usize) -> Arc<Self> {
        let bytes = plan.layout[rank].iter().flat_map(|range| plan.content(*range)).collect();
        let is_writable = matches!(plan.verb, Verb::Load(_));
        Arc::new(Self { world: world.clone(), is_writable, bytes: Mutex::new(Some(bytes)) })
    }

    pub fn end(&self) -> Vec<u8> {
        self.bytes.lock().take().unwrap_or_default()
    }
}

impl sheaf::RankMemory for Loan {
    fn read(&self, position: u64, into: &mut [u8]) {
        match &*self.bytes.lock() {
            Some(bytes) => into.copy_from_slice(&bytes[position as usize..][..into.len()]),
            None => self.world.violate(Promise::BuffersLeftAlone, "a buffer was read too late"),
        }
    }

    fn write(&self, position: u64, from: &[u8]) {
        match self.bytes.lock().as_mut().filter(|_| self.is_writable) {
            Some(bytes) => bytes[position as usize..][..from.len()].copy_from_slice(from),
            None => self.world.violate(Promise::BuffersLeftAlone, "a buffer was written unasked"),
        }
    }
}
