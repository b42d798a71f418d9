//! Everything that Sheaf stores, with schemas and versions of its own.
//!
//! ```text
//! │ b'S' │ kind │ version │ a Protocol Buffers message │
//! ```
//!
//! The structs in memory and the messages on the wire may change freely. The schemas here may not:
//! every version from 0.3 on reads what the earlier ones stored. `docs/formats.md` has the rules
//! for changing them, and `tests/golden/` has bytes that must always decode.
//!
//! Decoding is safe on any bytes: it does not panic, its memory is bounded by its input, and a
//! value that breaks the rule of its type does not come out.
//!
//! | kind | value | module |
//! | --- | --- | --- |
//! | `M`, `I` | a manifest, and a segment's index | `image`, `index` |
//! | `V` | a checkpoint's list of arrays and attributes | `arrays` |
//! | `F`, `O`, `R`, `J`, `D`, `H`, `L` | the catalog's records | `catalog` |
//! | `Y` | one of those, with a checksum | [`checked`] |
//! | `K` | the mark of a checkpoint in a folder | `catalog` |
//! | `N` | the description of a checkpoint in a folder | [`folder`] |
//! | `Q` | a list of past calls | `past_calls` |
//! | `S`, `T`, `C` | a server's stamp, an object's trailer, and its copy of the catalog | [`server`] |

mod arrays;
mod blob;
mod catalog;
pub mod checked;
mod encoded;
mod fields;
pub mod folder;
mod ids;
mod image;
mod index;
mod metadata;
mod outcome;
mod past_calls;
pub mod server;

use prost::Message;
use prost::bytes::Buf;
use sheaf_core::codec::Malformed;
use sheaf_core::{SheafError, Status};

pub use crate::index::{Directory, ListedEntry, encode_index};

/// The first byte of every stored value.
const MAGIC: u8 = b'S';

/// What to do with data that Sheaf 0.2 stored.
pub const HOW_TO_UPGRADE: &str = "Sheaf 0.3 and later cannot read what 0.2 stored. Nothing was \
    changed: run `sheaf export` with 0.2 for each checkpoint that you need, and `sheaf import` \
    them into a new cluster";

/// Why stored bytes cannot be used. Each variant names the kind of value that was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// They do not start with a header, as nothing did before 0.3.
    #[error("the {0} has no format header, so it is damaged or from Sheaf 0.2. {HOW_TO_UPGRADE}")]
    NoHeader(&'static str),
    /// A later version of Sheaf wrote them, in a form that this one would misread.
    #[error("the {name} has format {found}, and this program reads up to {known}; upgrade Sheaf")]
    TooNew {
        /// The kind of value.
        name: &'static str,
        /// The version in its header.
        found: u8,
        /// The latest version that this program knows.
        known: u8,
    },
    /// They are not what any version of Sheaf writes.
    #[error("the {0} is damaged: {1}")]
    Damaged(&'static str, Malformed),
}

impl FormatError {
    /// What a caller is told. A later version's value is whole, so nobody may pass over it as damaged.
    pub fn status(&self) -> Status {
        match self {
            Self::TooNew { .. } => Status::Invalid,
            Self::NoHeader(_) | Self::Damaged(..) => Status::Corrupt,
        }
    }

    /// The error for a value that was read at `place`.
    pub fn at(&self, place: impl std::fmt::Display) -> SheafError {
        self.status().because(format!("{place}: {self}"))
    }
}

impl From<FormatError> for SheafError {
    fn from(error: FormatError) -> Self {
        error.status().because(error.to_string())
    }
}

/// A value that can be stored. To add one, give it a schema, and a sample in the golden tests.
pub trait Stored: Sized {
    /// What error messages call it.
    const NAME: &'static str;
    /// Tells it from every other stored value. A letter is never reused.
    const KIND: u8;
    /// The latest version. It is raised only when an older reader, which skips unknown fields, would misread
    /// some values.
    const VERSION: u8 = 1;
    /// Its stored form.
    type Schema: Message + Default;

    /// The earliest version whose readers get this value right, which is the one that it is stored with.
    fn least_version(&self) -> u8 {
        1
    }

    /// Converts it to its stored form.
    fn to_schema(&self) -> Self::Schema;

    /// Converts it back.
    ///
    /// # Errors
    /// If a required field is missing, or the value breaks a rule of its type.
    fn from_schema(schema: Self::Schema) -> Result<Self, Malformed>;

    /// The bytes to store. Equal values give equal bytes.
    fn encode(&self) -> Vec<u8> {
        with_header::<Self>(self.least_version(), &self.to_schema())
    }

    /// Reads what this version of Sheaf, or any since 0.3, has stored.
    ///
    /// # Errors
    /// If `bytes` are damaged, are another kind of value, or have a version that is not known.
    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode_from(bytes)
    }

    /// How many bytes [`Self::encode`] gives.
    fn stored_size(&self) -> usize {
        self.encode().len()
    }
}

/// The version in the header of a `stored` value.
pub fn version_of(stored: &[u8]) -> Option<u8> {
    match stored {
        [MAGIC, _, version, ..] => Some(*version),
        _ => None,
    }
}

/// [`Stored::decode`]. If `bytes` is a `Bytes`, the schema's `Bytes` fields share its memory.
fn decode_from<T: Stored>(mut bytes: impl Buf) -> Result<T, FormatError> {
    let damaged = |why| FormatError::Damaged(T::NAME, why);
    match *bytes.chunk() {
        [MAGIC, kind, version, ..] if kind != T::KIND || version == 0 => {
            Err(damaged(Malformed("header")))
        }
        [MAGIC, _, found, ..] if found > T::VERSION => {
            Err(FormatError::TooNew { name: T::NAME, found, known: T::VERSION })
        }
        [MAGIC, _, _, ..] => {
            bytes.advance(3);
            let schema = Message::decode(bytes).map_err(|_| Malformed("message"));
            schema.and_then(T::from_schema).map_err(damaged)
        }
        _ => Err(FormatError::NoHeader(T::NAME)),
    }
}

fn with_header<T: Stored>(version: u8, schema: &T::Schema) -> Vec<u8> {
    let header = [MAGIC, T::KIND, version];
    let mut bytes = Vec::with_capacity(header.len() + schema.encoded_len());
    bytes.extend(header);
    schema.encode(&mut bytes).expect("a vector grows as needed");
    bytes
}
