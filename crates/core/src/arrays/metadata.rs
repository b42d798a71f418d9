//! Dimension names and attributes: what a checkpoint's arrays mean, as netCDF would say it.
//!
//! They have no effect on where cells are. Every save gives its own, and inherits none.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::{Array, MAX_NAME, is_printable_name};
use crate::codec::encoded_length;
use crate::digest::Digest;

/// The most bytes in the values of a checkpoint's attributes.
const MAX_ATTRIBUTE_BYTES: usize = 16 << 20;
/// A shorter value counts as this long, which bounds the number of attributes, and so their memory.
const LEAST_ATTRIBUTE_BYTES: usize = 16;
/// The most that those take in a message, with all names and dimensions.
const MAX_METADATA_BYTES: usize = 32 << 20;

/// Metadata travels as a string of bytes, so that its size is checked before it is decoded. Its
/// nested lists take many times more room in memory.
pub(super) mod as_bytes {
    use std::sync::Arc;

    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{MAX_METADATA_BYTES, Metadata};
    use crate::codec::{decode, encode};

    type Field = Option<Arc<Metadata>>;

    pub fn serialize<S: Serializer>(field: &Field, serializer: S) -> Result<S::Ok, S::Error> {
        field.as_deref().map(encode).map(Bytes::from).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Field, D::Error> {
        let Some(bytes) = Option::<Bytes>::deserialize(deserializer)? else { return Ok(None) };
        if bytes.len() > MAX_METADATA_BYTES {
            return Err(Error::custom("too much metadata"));
        }
        decode(&bytes).map(|metadata| Some(Arc::new(metadata))).map_err(Error::custom)
    }
}

/// The value of an attribute. A list of one number stands for that number.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Value {
    Text(String),
    Integers(Vec<i64>),
    Reals(Vec<f64>),
}

impl Value {
    /// Its bytes in memory.
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Integers(numbers) => bytemuck::cast_slice(numbers),
            Self::Reals(numbers) => bytemuck::cast_slice(numbers),
        }
    }
}

/// Values are compared by their bits, so that ranks can agree on a fill value of NaN.
impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        discriminant(self) == discriminant(other) && self.bytes() == other.bytes()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (discriminant(self), self.bytes()).hash(hasher);
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Integers(vec![number])
    }
}

impl From<f64> for Value {
    fn from(number: f64) -> Self {
        Self::Reals(vec![number])
    }
}

/// Such as `"K"`, `3` or `0.0, 1.5`.
impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = match self {
            Self::Text(text) => return write!(formatter, "{text:?}"),
            Self::Integers(numbers) => format!("{numbers:?}"),
            Self::Reals(numbers) => format!("{numbers:?}"),
        };
        formatter.write_str(list.trim_matches(['[', ']']))
    }
}

/// A value in the form that JSON gives it.
#[derive(Serialize)]
#[serde(untagged)]
enum Plain<'a> {
    Text(&'a str),
    Integer(i64),
    Real(f64),
    List(Vec<Self>),
}

impl<'a> From<&'a Value> for Plain<'a> {
    fn from(value: &'a Value) -> Self {
        let real = |number: &f64| match *number {
            f64::INFINITY => Self::Text("Infinity"),
            f64::NEG_INFINITY => Self::Text("-Infinity"),
            number if number.is_nan() => Self::Text("NaN"),
            number => Self::Real(number),
        };
        let mut list: Vec<_> = match value {
            Value::Text(text) => vec![Self::Text(text)],
            Value::Integers(numbers) => numbers.iter().copied().map(Self::Integer).collect(),
            Value::Reals(numbers) => numbers.iter().map(real).collect(),
        };
        if list.len() == 1 { list.remove(0) } else { Self::List(list) }
    }
}

/// Converts one attribute at a time, as it is written.
struct ForJson<'a>(&'a Attributes);

impl Serialize for ForJson<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, Plain::from(value))))
    }
}

/// The attributes of one array or of a checkpoint, in the order of their names.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attributes(Vec<(String, Value)>);

impl Attributes {
    /// Adds an attribute, or replaces the one that has this name.
    pub fn set(&mut self, name: &str, value: impl Into<Value>) -> &mut Self {
        let mut value = value.into();
        if let Value::Reals(numbers) = &mut value {
            // Processors and languages differ in the bits of their NaN.
            numbers.iter_mut().filter(|number| number.is_nan()).for_each(|it| *it = f64::NAN);
        }
        match self.position(name) {
            Ok(at) => self.0[at].1 = value,
            Err(at) => self.0.insert(at, (name.to_owned(), value)),
        }
        self
    }

    fn position(&self, name: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|(known, _)| known.as_str().cmp(name))
    }

    /// The value of the attribute that has this name.
    pub fn get(&self, name: &str) -> Option<&Value> {
        self.position(name).ok().map(|at| &self.0[at].1)
    }

    /// Each name, with its value.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value))
    }

    fn items<'a>(&'a self, array: Option<&'a str>) -> impl Iterator<Item = Item<'a>> {
        self.iter().map(move |(name, value)| Item::Attribute { array, name, value })
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A map for JSON, which lacks three numbers. They become "NaN", "Infinity" and "-Infinity".
    pub fn for_json(&self) -> impl Serialize {
        ForJson(self)
    }

    fn check(&self, owner: &str) -> Result<(), String> {
        for (name, value) in self.iter() {
            let problem = match value {
                _ if !is_printable_name(name) => &format!("needs a name of 1 to {MAX_NAME} bytes"),
                Value::Text(text) if text.contains('\0') => "has a null character",
                Value::Integers(numbers) if numbers.is_empty() => "has no numbers",
                Value::Reals(numbers) if numbers.is_empty() => "has no numbers",
                _ => continue,
            };
            return Err(format!("its attribute {name:?} of {owner} {problem}"));
        }
        match self.0.is_sorted_by(|a, b| a.0 < b.0) {
            true => Ok(()),
            false => Err(format!("the attributes of {owner} are out of order")),
        }
    }
}

/// The dimension names and attributes of one array.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArrayMetadata {
    /// A name for each axis, in the order of the array's shape, or none at all.
    pub dimensions: Vec<String>,
    /// The array's attributes, such as its units.
    pub attributes: Attributes,
}

impl ArrayMetadata {
    /// Names the array's axes.
    pub fn dimensions(&mut self, names: impl IntoIterator<Item: AsRef<str>>) -> &mut Self {
        self.dimensions = names.into_iter().map(|name| name.as_ref().to_owned()).collect();
        self
    }

    /// Sets one of the array's attributes.
    pub fn attribute(&mut self, name: &str, value: impl Into<Value>) -> &mut Self {
        self.attributes.set(name, value);
        self
    }
}

/// The dimension names and attributes of one checkpoint. They are checked when it is saved.
///
/// ```
/// let mut metadata = sheaf_core::arrays::Metadata::default();
/// metadata.attributes.set("time", 3600.0);
/// metadata.array_mut("height").dimensions(["y", "x"]).attribute("units", "m");
/// ```
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Metadata {
    /// The attributes of the checkpoint as a whole.
    pub attributes: Attributes,
    /// By name.
    arrays: BTreeMap<String, ArrayMetadata>,
}

impl Metadata {
    pub(super) fn none() -> &'static Self {
        static NONE: Metadata =
            Metadata { attributes: Attributes(Vec::new()), arrays: BTreeMap::new() };
        &NONE
    }

    /// The metadata of an array, which may be empty.
    pub fn array(&self, name: &str) -> &ArrayMetadata {
        static NOTHING: ArrayMetadata =
            ArrayMetadata { dimensions: Vec::new(), attributes: Attributes(Vec::new()) };
        self.arrays.get(name).unwrap_or(&NOTHING)
    }

    /// The metadata of an array, to be changed.
    pub fn array_mut(&mut self, name: &str) -> &mut ArrayMetadata {
        self.arrays.entry(name.to_owned()).or_default()
    }

    /// Each array that has metadata.
    pub fn arrays(&self) -> impl Iterator<Item = (&str, &ArrayMetadata)> {
        self.arrays.iter().map(|(name, array)| (name.as_str(), array))
    }

    /// Whether there is no metadata at all.
    pub fn is_empty(&self) -> bool {
        self.attributes.is_empty() && self.arrays.is_empty()
    }

    /// Drops the arrays whose metadata is empty, so that equivalent values compare as equal.
    pub(super) fn without_blanks(mut self) -> Self {
        self.arrays.retain(|_, array| *array != ArrayMetadata::default());
        self
    }

    fn check_size(&self) -> Result<(), String> {
        let weight = |item| match item {
            Item::Attribute { value, .. } => value.bytes().len().max(LEAST_ATTRIBUTE_BYTES),
            Item::Dimensions { .. } => 0,
        };
        let bytes: usize = self.items().map(weight).sum();
        if bytes > MAX_ATTRIBUTE_BYTES {
            return Err(format!(
                "its attributes take {bytes} bytes, and the limit is {MAX_ATTRIBUTE_BYTES}; save \
                 long lists as arrays"
            ));
        }
        let bytes = encoded_length(self);
        if bytes > MAX_METADATA_BYTES {
            return Err(format!(
                "its dimensions and attributes take {bytes} bytes with their names, and the limit \
                 is {MAX_METADATA_BYTES}; use shorter names"
            ));
        }
        Ok(())
    }

    /// Says what is wrong with it as a description of `arrays`, which are in the order of their names.
    pub(super) fn check(&self, arrays: &[Array]) -> Result<(), String> {
        self.check_size()?;
        self.attributes.check("the checkpoint")?;
        let mut first_users = BTreeMap::new();
        for (name, ArrayMetadata { dimensions, attributes }) in self.arrays() {
            let found = arrays.binary_search_by(|array| array.name.as_str().cmp(name));
            let absent =
                |_| format!("it has dimensions or attributes for {name:?}, but no such array");
            let array = &arrays[found.map_err(absent)?];
            attributes.check(name)?;
            check_dimensions(array, dimensions, &mut first_users)?;
        }
        Ok(())
    }

    /// Each attribute and each list of dimensions.
    pub(super) fn items(&self) -> impl Iterator<Item = Item<'_>> {
        let of_arrays =
            self.arrays().flat_map(|(array, ArrayMetadata { dimensions, attributes })| {
                let named = Some(Item::Dimensions { array, names: dimensions });
                attributes.items(Some(array)).chain(named.filter(|_| !dimensions.is_empty()))
            });
        self.attributes.items(None).chain(of_arrays)
    }

    /// What this says on the subject of `item`.
    pub(super) fn counterpart<'a>(&'a self, item: Item<'a>) -> Option<Item<'a>> {
        match item {
            Item::Attribute { array, name, .. } => {
                let attributes = array.map_or(&self.attributes, |it| &self.array(it).attributes);
                Some(Item::Attribute { array, name, value: attributes.get(name)? })
            }
            Item::Dimensions { array, .. } => {
                let names = &self.array(array).dimensions;
                (!names.is_empty()).then_some(Item::Dimensions { array, names })
            }
        }
    }

    pub(super) fn add(&mut self, item: Item<'_>) {
        match item {
            Item::Attribute { array: None, name, value } => {
                _ = self.attributes.set(name, value.clone())
            }
            Item::Attribute { array: Some(array), name, value } => {
                self.array_mut(array).attribute(name, value.clone());
            }
            Item::Dimensions { array, names } => _ = self.array_mut(array).dimensions(names),
        }
    }
}

/// One thing that metadata says. Ranks that speak on one subject must say the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Item<'a> {
    /// An attribute of an array, or of the checkpoint.
    Attribute { array: Option<&'a str>, name: &'a str, value: &'a Value },
    /// The names of an array's axes.
    Dimensions { array: &'a str, names: &'a [String] },
}

impl Item<'_> {
    /// Stands for what the item is about.
    pub fn subject(self) -> [u8; 8] {
        let subject = match self {
            Self::Attribute { array, name, .. } => (array, Some(name)),
            Self::Dimensions { array, .. } => (Some(array), None),
        };
        Digest::of_items([subject]).short()
    }
}

/// Such as `attribute units of t = "K"`.
impl fmt::Display for Item<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Attribute { array: None, name, value } => {
                write!(formatter, "attribute {name} = {}", abridged(value))
            }
            Self::Attribute { array: Some(array), name, value } => {
                write!(formatter, "attribute {name} of {array} = {}", abridged(value))
            }
            Self::Dimensions { array, names } => {
                write!(formatter, "dimensions of {array} = {names:?}")
            }
        }
    }
}

/// The start of `value`. An error that had all of it could be too long to record.
fn abridged(value: &Value) -> String {
    const SHOWN: usize = 200;
    let mut text = value.to_string();
    if let Some((end, _)) = text.char_indices().nth(SHOWN) {
        text.replace_range(end.., "...");
    }
    text
}

/// A dimension has one length. `first_users` has that of each so far, and the array that gave it.
fn check_dimensions<'a>(
    array: &'a Array,
    dimensions: &'a [String],
    first_users: &mut BTreeMap<&'a str, (u64, &'a Array)>,
) -> Result<(), String> {
    if !dimensions.is_empty() && dimensions.len() != array.shape.len() {
        return Err(format!("its dimensions {dimensions:?} are not one for each axis of {array}"));
    }
    for (dimension, &length) in dimensions.iter().zip(&array.shape) {
        if !is_printable_name(dimension) {
            return Err(format!("a dimension of {array} needs a name of 1 to {MAX_NAME} bytes"));
        }
        let (known, first) = *first_users.entry(dimension).or_insert((length, array));
        if known != length {
            return Err(format!(
                "its dimension {dimension} has {known} cells in {first}, but {length} in {array}"
            ));
        }
    }
    Ok(())
}
