//! What tells one build of Sheaf from another. It changes with the sources, and not with a commit alone.

/// The release, the commit if that is known, and a digest of the sources: `0.3.0+5ba9d2ef.3fa1c2d4`.
pub const VERSION: &str = env!("VERSION_OF_BUILD");

/// The same with a terminator, for C.
pub const TERMINATED: &str = concat!(env!("VERSION_OF_BUILD"), "\0");
