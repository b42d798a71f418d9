//! Named arrays, and where their cells are in a file.
//!
//! A checkpoint of arrays is an ordinary image: the arrays lie back to back in the order of their
//! names, each dense in its own order. Their list has all that any rank lists in the save, and
//! is stored beside the checkpoint's manifest.

mod arrangement;
mod block;
mod cells;
mod declaration;
mod element;
mod fill;
mod gaps;
mod inventory;
#[cfg(test)]
mod inventory_tests;
mod map;
#[cfg(test)]
mod map_tests;
mod metadata;
mod rows;
mod small_float;
#[cfg(test)]
mod tests;
mod unheld;

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::arrangement::Arrangement;
pub use self::block::Block;
use self::cells::Cells;
pub use self::declaration::Declaration;
pub use self::element::Element;
pub use self::fill::cell_of;
pub use self::gaps::Survey;
pub use self::inventory::{Inventory, SurveyedBlock};
pub use self::map::Map;
pub use self::metadata::{ArrayMetadata, Attributes, Metadata, Value};
pub use self::rows::Rows;
pub(crate) use self::rows::Step;
pub use self::unheld::Unheld;
use crate::codec::{at_most, checked};
use crate::{MAX_FILE_SIZE, SheafError};

/// The most axes that an array may have.
pub const MAX_AXES: usize = 8;
const MAX_NAME: usize = 255;
/// The most arrays that a checkpoint may have.
pub const MAX_ARRAYS: usize = 1 << 16;
/// More than the longest list of arrays and attributes takes, when it is stored or sent.
pub const MAX_LIST_BYTES: usize = 80 << 20;

/// Which index varies fastest, in memory and in the file alike.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// The last index varies fastest.
    C,
    /// The first index varies fastest.
    Fortran,
}

/// A whole array, as the job has it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Array {
    /// The name by which a restart asks for the array.
    pub name: String,
    /// The type of its cells.
    pub element: Element,
    /// How they are laid out.
    pub order: Order,
    /// Its cells along each axis. A scalar has no axes.
    pub shape: Vec<u64>,
}

impl Array {
    /// Its size, or `u64::MAX` if that is less.
    pub fn bytes(&self) -> u64 {
        self.shape.iter().fold(self.element.size(), |bytes, cells| bytes.saturating_mul(*cells))
    }

    fn cells(&self) -> u64 {
        self.bytes() / self.element.size()
    }

    /// The indices of the cell that has its byte at `offset`.
    pub fn cell_at(&self, offset: u64) -> Vec<u64> {
        let mut rest = offset / self.element.size();
        let mut cell = vec![0; self.shape.len()];
        for axis in self.fastest_first() {
            cell[axis] = rest % self.shape[axis];
            rest /= self.shape[axis];
        }
        cell
    }

    /// Its axes, starting with the one whose index varies fastest.
    fn fastest_first(&self) -> impl Iterator<Item = usize> {
        let axes = self.shape.len();
        (0..axes).map(move |speed| if self.order == Order::C { axes - 1 - speed } else { speed })
    }

    /// Whether they are the same, but for orders that lay out their cells alike.
    pub fn is_laid_out_like(&self, other: &Self) -> bool {
        let long_axes = self.shape.iter().filter(|cells| **cells > 1).count();
        (&self.name, self.element, &self.shape) == (&other.name, other.element, &other.shape)
            && (self.order == other.order || long_axes < 2)
    }

    fn is_sound(&self) -> bool {
        is_printable_name(&self.name) && self.shape.len() <= MAX_AXES
    }
}

fn is_printable_name(name: &str) -> bool {
    (1..=MAX_NAME).contains(&name.len()) && !name.contains(char::is_control)
}

/// Such as `t: float64(360, 180)`, or `t: float64[180][360]` for the same bytes in C order.
impl fmt::Display for Array {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let axes: Vec<_> = self.shape.iter().map(u64::to_string).collect();
        write!(formatter, "{}: {}", self.name, self.element)?;
        match self.order {
            _ if axes.is_empty() => Ok(()),
            Order::C => write!(formatter, "[{}]", axes.join("][")),
            Order::Fortran => write!(formatter, "({})", axes.join(", ")),
        }
    }
}

/// The arrays of one checkpoint, and their metadata. A checkpoint of plain pieces has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Contents {
    #[serde(deserialize_with = "shared")]
    arrays: Arc<[Array]>,
    /// Absent if it would be empty, so that a checkpoint without any takes no memory for it.
    #[serde(with = "metadata::as_bytes")]
    metadata: Option<Arc<Metadata>>,
}

checked! {
    /// It is in order, and within the limits.
    contents: Contents => contents.check().is_ok() && contents.metadata.as_ref().is_none_or(|it| !it.is_empty())
}

fn shared<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Arc<[Array]>, D::Error> {
    at_most::<MAX_ARRAYS, _, _>(deserializer).map(Arc::from)
}

impl Contents {
    /// The list of `arrays`, which may come in any order, and more than once.
    pub fn new(arrays: impl IntoIterator<Item = Array>) -> Result<Self, String> {
        let mut arrays: Vec<_> = arrays.into_iter().collect();
        arrays.sort_by(|a, b| a.name.cmp(&b.name));
        arrays.dedup();
        let contents = Self { arrays: arrays.into(), metadata: None };
        contents.check().map(|()| contents)
    }

    /// The same arrays with this `metadata`, or what is wrong with that.
    pub fn with_metadata(self, metadata: Metadata) -> Result<Self, String> {
        let metadata = metadata.without_blanks();
        metadata.check(&self.arrays)?;
        Ok(Self { metadata: (!metadata.is_empty()).then(|| Arc::new(metadata)), ..self })
    }

    /// The same arrays with no metadata. Two checkpoints that agree in this have the same layout.
    pub fn layout(&self) -> Self {
        Self { arrays: self.arrays.clone(), metadata: None }
    }

    /// Whether both have the same arrays, with every cell in the same place.
    pub fn is_laid_out_like(&self, other: &Self) -> bool {
        let mut pairs = self.arrays.iter().zip(other.arrays.iter());
        self.arrays.len() == other.arrays.len() && pairs.all(|(a, b)| a.is_laid_out_like(b))
    }

    /// The dimension names and attributes.
    pub fn metadata(&self) -> &Metadata {
        self.metadata.as_deref().unwrap_or(Metadata::none())
    }

    fn check(&self) -> Result<(), String> {
        if let Some(Array { name, .. }) = self.arrays.iter().find(|array| !array.is_sound()) {
            return Err(format!(
                "array {name:?} must have a printable name of 1 to {MAX_NAME} bytes, and at most \
                 {MAX_AXES} axes"
            ));
        }
        if let Some([one, other]) = self.arrays.windows(2).find(|pair| pair[0].name >= pair[1].name)
        {
            return Err(format!("it has both {one} and {other}"));
        }
        let count = self.arrays.len();
        if count > MAX_ARRAYS {
            return Err(format!(
                "it lists {count} arrays, and the limit is {MAX_ARRAYS}; give like ones an axis in \
                 one array, or use several files"
            ));
        }
        match self.file_size() <= MAX_FILE_SIZE {
            true => self.metadata().check(&self.arrays),
            false => Err("its arrays add up to more than 2^60 bytes".into()),
        }
    }

    /// Whether there are no arrays.
    pub fn is_empty(&self) -> bool {
        self.arrays.is_empty()
    }

    /// The size of the file that holds them.
    pub fn file_size(&self) -> u64 {
        self.arrays.iter().map(Array::bytes).fold(0, u64::saturating_add)
    }

    /// Each array, with its offset in the file.
    pub fn iter(&self) -> impl Iterator<Item = (&Array, u64)> {
        self.arrays
            .iter()
            .scan(0, |next, array| Some((array, std::mem::replace(next, *next + array.bytes()))))
    }

    /// The offsets of `wanted` arrays, each of which must be here just as it is asked for.
    pub fn locate<'a>(&self, wanted: impl Iterator<Item = &'a Array>) -> Result<Vec<u64>, String> {
        let placed: Vec<_> = self.iter().collect();
        let locate = |wanted: &Array| match self.position(&wanted.name).map(|index| placed[index]) {
            Ok((array, offset)) if array.is_laid_out_like(wanted) => Ok(offset),
            Ok((array, _)) if array.order != wanted.order => Err(format!(
                "it asks for {wanted} in {:?} order, but the checkpoint has {array} \
                     in {:?} order",
                wanted.order, array.order
            )),
            Ok((array, _)) => Err(format!("it asks for {wanted}, but the checkpoint has {array}")),
            Err(_) => Err(format!("it asks for {wanted}, but the checkpoint has {self}")),
        };
        wanted.map(locate).collect()
    }

    /// The `error` of pieces that both have the byte at `offset`, with the cell of that byte.
    pub fn name_shared_cell(&self, mut error: SheafError, offset: u64) -> SheafError {
        let holder = self.iter().find(|(array, start)| offset < start + array.bytes());
        if let Some((array, start)) = holder {
            let cell = array.cell_at(offset - start);
            error.message += &format!(": both have cell {cell:?}, counted from 0, of {array}");
        }
        error
    }

    /// The place in the list of the array that has this name, or where it would go.
    fn position(&self, name: &str) -> Result<usize, usize> {
        self.arrays.binary_search_by(|array| array.name.as_str().cmp(name))
    }
}

/// The first few names.
impl fmt::Display for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 8;
        let names: Vec<_> =
            self.arrays.iter().take(SHOWN).map(|array| array.name.as_str()).collect();
        match self.arrays.len() {
            0 => write!(formatter, "no arrays"),
            1..=SHOWN => write!(formatter, "only {}", names.join(", ")),
            count => write!(formatter, "only {} and {} more", names.join(", "), count - SHOWN),
        }
    }
}
