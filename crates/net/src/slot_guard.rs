//! What keeps a slot of an [`Arena`](crate::Arena) from being reused.

use std::sync::Arc;

use sheaf_core::message::job::SharedName;
use tokio::sync::OwnedSemaphorePermit;

/// One use of a slot.
pub(crate) struct SlotUse {
    pub name: SharedName,
    pub _permit: OwnedSemaphorePermit,
}

/// Keeps a slot from being reused.
#[derive(Clone)]
pub struct SlotGuard(pub(crate) Arc<SlotUse>);

impl SlotGuard {
    /// What another process needs in order to map the slot.
    pub fn name(&self) -> SharedName {
        self.0.name
    }
}
