//! Which calls change a file, whether that is stored or at an ordinary path.
//!
//! Only a change needs a sync before the program ends, and gives a close anything to commit.

/// One rank's part in a call that may change a file.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Edit {
    /// It writes so many bytes.
    Write(u64),
    /// It sets the size.
    Resize(u64),
    /// It sets the least size.
    Extend(u64),
}

impl Edit {
    /// Whether it changes a file of this `size`, which is `None` if it is not known.
    pub fn is_change(self, size: Option<u64>) -> bool {
        match self {
            Self::Write(length) => length > 0,
            Self::Resize(wanted) => size != Some(wanted),
            Self::Extend(least) => size.is_none_or(|size| size < least),
        }
    }
}
