//! `libsheaf.so`, which has the C functions of these two crates.
//!
//! It is a crate of its own so that a new version does not recompile all that depends on the library.

use sheaf as _;
use sheaf_version as _;
