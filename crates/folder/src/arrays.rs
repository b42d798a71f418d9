//! `FILE.sheaf.json`: where the named arrays of a flat or an exported file are, for programs that do
//! not link Sheaf, and for `sheaf import`.
//!
//! Lists are compared by their text, so the text of one that an earlier version could write must never change.
//! Keys are in alphabetical order. No tree of JSON values is built, which would take ten times the text.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sheaf_core::arrays::{Array, Contents, Element, Order, Value};
use sheaf_core::codec::encoded_length;
use sheaf_core::{SheafError, Status};

use super::arrays_reader::number_named;

pub(super) const VERSION: u32 = 1;
pub(super) const BYTE_ORDER: &str = if cfg!(target_endian = "little") { "little" } else { "big" };

/// A list that takes more than this in a message is not indented, which could double its text.
const MOST_INDENTED: usize = 1 << 20;
/// The longest text that a folder reads back.
const MAX_TEXT: usize = 64 << 20;

/// The arguments of `numpy.memmap` for one array.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Layout {
    pub dtype: Element,
    pub offset: u64,
    pub order: char,
    pub shape: Vec<u64>,
}

impl Layout {
    pub fn of(Array { element, order, shape, .. }: &Array, offset: u64) -> Self {
        let order = if *order == Order::C { 'C' } else { 'F' };
        Self { dtype: *element, offset, order, shape: shape.clone() }
    }
}

#[derive(Serialize)]
struct ListedMetadata<'a, A> {
    attributes: A,
    dimensions: &'a [String],
}

#[derive(Serialize)]
struct List<'a, A> {
    arrays: BTreeMap<&'a str, Layout>,
    attributes: A,
    byte_order: &'static str,
    /// Marks a list which may leave things out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    incomplete: bool,
    metadata: BTreeMap<&'a str, ListedMetadata<'a, A>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    texts: Vec<(Option<&'a str>, &'a str)>,
    version: u32,
}

fn text_of(contents: &Contents, incomplete: bool) -> Vec<u8> {
    let arrays = contents.iter().map(|(array, offset)| (&*array.name, Layout::of(array, offset)));
    let metadata = contents.metadata().arrays().map(|(name, array)| {
        let attributes = array.attributes.for_json();
        (name, ListedMetadata { attributes, dimensions: &array.dimensions })
    });
    let list = List {
        arrays: arrays.collect(),
        attributes: contents.metadata().attributes.for_json(),
        byte_order: BYTE_ORDER,
        incomplete,
        metadata: metadata.collect(),
        texts: texts_like_numbers(contents),
        version: VERSION,
    };
    let text = match encoded_length(contents) <= MOST_INDENTED {
        true => serde_json::to_vec_pretty(&list),
        false => serde_json::to_vec(&list),
    };
    let mut text = text.expect("every key is a string");
    text.push(b'\n');
    text
}

/// The array and the name of each attribute that is a text such as "NaN", and so looks like a number.
fn texts_like_numbers(arrays: &Contents) -> Vec<(Option<&str>, &str)> {
    let metadata = arrays.metadata();
    let of_arrays = metadata.arrays().map(|(name, array)| (Some(name), &array.attributes));
    let mut texts = Vec::new();
    for (array, attributes) in of_arrays.chain([(None, &metadata.attributes)]) {
        for (name, value) in attributes.iter() {
            if matches!(value, Value::Text(text) if number_named(text).is_some()) {
                texts.push((array, name));
            }
        }
    }
    texts
}

/// The text of the list of `arrays`.
pub fn write_array_list(arrays: &Contents) -> Vec<u8> {
    text_of(arrays, false)
}

/// A list that is true both of the old file and of the new, and must not pass for all there is to say.
fn stand_in(common: &Contents) -> Vec<u8> {
    text_of(common, true)
}

/// What the list is replaced by before the flat file is, and what after.
#[derive(Default)]
pub struct Replacements {
    pub between: Option<Vec<u8>>,
    pub after: Option<Vec<u8>>,
}

impl Replacements {
    /// A list that could not be read back would be taken for somebody else's file.
    pub fn check_length(&self) -> Result<(), SheafError> {
        let length = self.after.as_ref().map_or(0, Vec::len);
        if length <= MAX_TEXT {
            return Ok(());
        }
        Err(Status::Invalid.because(format!(
            "the arrays and attributes take {length} bytes as JSON, and the limit in a flat file is \
             {MAX_TEXT}; save long lists as arrays"
        )))
    }
}

/// Whether the list that is `shown` may stand beside a file that has these `arrays`.
pub fn is_true_of(shown: &[u8], arrays: &Contents) -> bool {
    let parts = [arrays, &arrays.layout(), &Contents::default()];
    parts.into_iter().any(|part| shown == write_array_list(part) || shown == stand_in(part))
}

/// Whether the list that is `shown` puts just these `arrays` in the same places.
fn has_layout_of(shown: &[u8], arrays: &Contents) -> bool {
    #[derive(Deserialize)]
    struct OnlyArrays {
        arrays: BTreeMap<String, Layout>,
    }
    let own = arrays.iter().map(|(array, offset)| (array.name.clone(), Layout::of(array, offset)));
    serde_json::from_slice(shown).is_ok_and(|list: OnlyArrays| list.arrays.into_iter().eq(own))
}

/// How to get from the list that is `shown` now, if there is one, to that of these `arrays`.
pub fn replacements(shown: Option<&[u8]>, arrays: &Contents) -> Replacements {
    let new = write_array_list(arrays);
    let Some(shown) = shown else {
        return Replacements {
            between: None,
            after: (*arrays != Contents::default()).then_some(new),
        };
    };
    if shown == new {
        return Replacements::default();
    }
    let common = if has_layout_of(shown, arrays) { arrays.layout() } else { Contents::default() };
    Replacements { between: Some(stand_in(&common)), after: Some(new) }
}
