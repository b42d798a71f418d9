//! Windows whose bytes stay in a rank's memory until a writer has room for them.
//!
//! - The bytes may be taken in parts, in any order, and more than once.
//! - One window at a time has the [turn](WindowBudget::turn) to ask for room. Two that each held some, and waited for
//!   more, would wait for ever.
//! - Room is held by whoever waits for a write, and not by its buffer. So a write that is abandoned, and stays
//!   stuck, holds up no later window.

use std::borrow::Cow;
use std::sync::Arc;

use sheaf_core::SheafError;
use sheaf_core::memory::try_vec;
use sheaf_net::{Budget, Buffer, Permit};
use tokio::sync::{Mutex, MutexGuard};

/// Fills a slice with the window's bytes from some position on.
type Take = Box<dyn Fn(usize, &mut [u8]) -> Result<(), SheafError> + Send + Sync>;

/// The memory that the windows of one strand share, with their parity.
pub struct WindowBudget {
    budget: Budget,
    for_each_window: usize,
    turn: Mutex<()>,
}

/// The right to ask a [`WindowBudget`] for memory.
pub(crate) struct Turn<'a> {
    budget: &'a Budget,
    _alone: MutexGuard<'a, ()>,
}

impl WindowBudget {
    /// Room for so many whole `windows`, which take `bytes` each.
    pub fn new(windows: usize, bytes: usize) -> Arc<Self> {
        let budget = Budget::new(windows * bytes);
        Arc::new(Self { budget, for_each_window: bytes, turn: Mutex::default() })
    }

    pub(crate) fn for_each_window(&self) -> usize {
        self.for_each_window
    }

    pub(crate) async fn turn(&self) -> Turn<'_> {
        Turn { budget: &self.budget, _alone: self.turn.lock().await }
    }
}

impl Turn<'_> {
    /// All that one turn reserves must fit in the room of one window.
    pub async fn reserve(&self, bytes: usize) -> Permit {
        self.budget.reserve(bytes).await
    }
}

/// A window that has been cut, and none of whose bytes have been copied.
pub struct Untaken {
    /// How many bytes it has.
    pub length: usize,
    /// What copies of them are charged to.
    pub room: Arc<WindowBudget>,
    /// Copies some of them.
    pub take: Take,
}

impl Untaken {
    /// All its bytes, and the room for them and their parity.
    pub(crate) async fn take_whole(&self) -> Result<(Buffer, Permit), SheafError> {
        let permit = self.room.turn().await.reserve(self.room.for_each_window).await;
        let mut buffer = Buffer::new(self.length)?;
        (self.take)(0, &mut buffer)?;
        Ok((buffer, permit))
    }
}

/// The bytes of a window, wherever they are.
pub enum Window {
    /// In a buffer. If there is a permit, it is to be kept until the window is stored.
    Taken(Buffer, Option<Permit>),
    /// In a rank's memory.
    Untaken(Untaken),
}

impl Window {
    pub(crate) fn length(&self) -> usize {
        match self {
            Self::Taken(buffer, _) => buffer.len(),
            Self::Untaken(untaken) => untaken.length,
        }
    }

    /// At most so many bytes from its middle.
    pub(crate) fn middle(&self, most: usize) -> Result<Cow<'_, [u8]>, SheafError> {
        let length = most.min(self.length());
        let start = (self.length() - length) / 2;
        match self {
            Self::Taken(buffer, _) => Ok(Cow::Borrowed(&buffer[start..][..length])),
            Self::Untaken(untaken) => {
                let mut bytes = try_vec(length)?;
                bytes.resize(length, 0);
                (untaken.take)(start, &mut bytes)?;
                Ok(Cow::Owned(bytes))
            }
        }
    }

    /// Its bytes, which are taken now if they have not been.
    pub(crate) async fn bytes(&mut self) -> Result<&mut [u8], SheafError> {
        if let Self::Untaken(untaken) = self {
            let (buffer, permit) = untaken.take_whole().await?;
            *self = Self::Taken(buffer, Some(permit));
        }
        let Self::Taken(buffer, _) = self else { unreachable!("it has just been taken") };
        Ok(buffer)
    }
}

impl From<Buffer> for Window {
    fn from(buffer: Buffer) -> Self {
        Self::Taken(buffer, None)
    }
}

impl From<Untaken> for Window {
    fn from(untaken: Untaken) -> Self {
        Self::Untaken(untaken)
    }
}
