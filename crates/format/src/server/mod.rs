//! What a server's folder holds. Every decoder here takes any bytes without panicking.
//!
//! | file | contents |
//! | --- | --- |
//! | `stamp` | whose folder it is: the same [`Stamp`] twice |
//! | `catalog.0`, `catalog.1` | its copy of the catalog: [`CopyRecord`]s, in the file with the higher serial |
//! | `catalog.m` | one [`CopyRecord`] without changes, which says how far that copy has been durable |
//! | `OBJECT.open` | stripes, each at its slot times the stripe size |
//! | `OBJECT.open.BOOT.left` | such a file after a restart, until its attempt is over |
//! | `OBJECT.sealed` | the same, and then a [`Trailer`] |
//! | `OBJECT.damaged` | nothing: it marks the sealed file beside it |
//! | `receipts.ATTEMPT` | [`Receipt`]s, until that attempt is over |

mod copy;
mod name;
mod receipt;
pub mod record;
mod schema;
mod trailer;

use sheaf_core::ServerId;

pub use copy::CopyRecord;
pub use name::Kind;
pub use receipt::Receipt;
pub use record::Unreadable;
pub use trailer::{Checksums, Geometry, Trailer};

/// Whose folder this is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Stamp {
    /// The id in the cluster file.
    pub cluster: String,
    /// The server.
    pub server: ServerId,
    /// How its objects are laid out.
    pub geometry: Geometry,
}

impl Stamp {
    /// The contents of the file. There are two copies, so that a flipped bit does not cost a
    /// server.
    pub fn to_file(&self) -> Vec<u8> {
        record::encode(self, self.geometry.alignment).repeat(2)
    }

    /// Reads whichever copy is whole.
    pub fn from_file(file: &[u8]) -> Result<Self, Unreadable> {
        let (first, second) = file.split_at(file.len() / 2);
        match record::decode(first) {
            Err(Unreadable::Damaged) => record::decode(second),
            decoded => decoded,
        }
    }
}
