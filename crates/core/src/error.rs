//! Why a call fails: a status for the program, and a message for whoever has to fix it.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

/// The ways in which a call can fail. The values are those of the C interface.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Status {
    /// An overlap, a piece past the file's size, ranks that disagree, or bad settings.
    Invalid = 1,
    /// No such checkpoint was committed.
    NotCommitted = 2,
    /// The checkpoint was committed, and has since been reclaimed.
    Expired = 3,
    /// A rank died, or did not arrive in time. Final for the job.
    PeerLost = 4,
    /// Too few servers or aggregators or, when joining, no catalog.
    Unavailable = 5,
    /// The servers' disks are full.
    NoSpace = 6,
    /// Damaged beyond what redundancy can rebuild.
    Corrupt = 7,
    /// The number is not above the newest, or another job committed first.
    Conflict = 8,
    /// A wrong or missing key.
    Denied = 9,
    /// A process of the job could not get memory for a list of pieces or a buffer.
    NoMemory = 10,
}

impl Status {
    /// An error with this status.
    pub fn because(self, message: impl Into<String>) -> SheafError {
        SheafError { status: self, message: message.into() }
    }
}

/// A status, with what failed and where.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct SheafError {
    /// What a program should act on.
    pub status: Status,
    /// What a person should read.
    pub message: String,
}

/// Checks an invariant of a state machine. If it does not hold, the enclosing function returns an
/// error that names it. Sheaf runs inside other people's programs, so a bug of its own must fail
/// the call and not panic.
///
/// ```
/// use sheaf_core::{SheafError, invariant};
///
/// fn commit(sealed: bool) -> Result<(), SheafError> {
///     invariant!(sealed, "only sealed parts are committed");
///     Ok(())
/// }
/// assert!(commit(false).unwrap_err().is_broken_invariant());
/// ```
#[macro_export]
macro_rules! invariant {
    ($holds:expr, $rule:literal) => {
        if !$holds {
            return Err($crate::SheafError::broken_invariant($rule, file!(), line!()).into());
        }
    };
}

const BROKEN_INVARIANT: &str = "internal error: an invariant does not hold";

type Observer = Box<dyn Fn(&SheafError) + Send + Sync>;

static OBSERVER: OnceLock<Observer> = OnceLock::new();

/// Has `observer` called for every invariant that breaks in this process, on the thread where it
/// breaks. The fault tests need this, because an error that is retried or ignored reaches no rank.
/// A process has one observer, so only the first call has an effect.
pub fn observe_broken_invariants(observer: impl Fn(&SheafError) + Send + Sync + 'static) {
    OBSERVER.get_or_init(|| Box::new(observer));
}

impl SheafError {
    /// The error that [`invariant!`] returns. It is logged here, since the caller may only retry.
    pub fn broken_invariant(rule: &str, file: &str, line: u32) -> Self {
        let error = Status::Unavailable
            .because(format!("{BROKEN_INVARIANT}: {rule} ({file}:{line}). Please report this"));
        tracing::error!(event = "broken_invariant", "{error}");
        if let Some(observer) = OBSERVER.get() {
            observer(&error);
        }
        error
    }

    /// Whether this error came from [`invariant!`]. No fault excuses such an error in a test.
    pub fn is_broken_invariant(&self) -> bool {
        self.message.contains(BROKEN_INVARIANT)
    }
}
