//! `FILE.sheaf.json`: where the named arrays of a flat or an exported file are, for programs that do
//! not link Sheaf, and for `sheaf import`.

use serde_json::{Map, Value, json};
use sheaf_core::arrays::{Array, Contents, Order};

use super::arrays_reader::number_named;

fn list_of(arrays: &Contents) -> Value {
    let describe = |(Array { name, element, order, shape }, offset): (&Array, u64)| {
        let order = if *order == Order::C { "C" } else { "F" };
        let array = json!({ "dtype": element, "order": order, "shape": shape, "offset": offset });
        (name.clone(), array)
    };
    let byte_order = if cfg!(target_endian = "little") { "little" } else { "big" };
    let layout: Map<_, _> = arrays.iter().map(describe).collect();
    // Apart from the layout, whose entries are the arguments of `numpy.memmap`.
    let metadata = arrays.metadata().arrays().map(|(name, array)| {
        let attributes = array.attributes.for_json();
        (name.to_owned(), json!({ "dimensions": array.dimensions, "attributes": attributes }))
    });
    let mut list = json!({
        "version": 1,
        "byte_order": byte_order,
        "arrays": layout,
        "metadata": Map::from_iter(metadata),
        "attributes": arrays.metadata().attributes.for_json(),
    });
    let texts = texts_like_numbers(arrays);
    if !texts.is_empty() {
        list["texts"] = texts.into();
    }
    list
}

/// The array and the name of each attribute that is a text such as "NaN", and so looks like a number.
fn texts_like_numbers(arrays: &Contents) -> Vec<Value> {
    let metadata = arrays.metadata();
    let of_arrays = metadata.arrays().map(|(name, array)| (Some(name), &array.attributes));
    let mut texts = Vec::new();
    for (array, attributes) in of_arrays.chain([(None, &metadata.attributes)]) {
        for (name, value) in attributes.iter() {
            if matches!(value, sheaf_core::arrays::Value::Text(text) if number_named(text).is_some())
            {
                texts.push(json!([array, name]));
            }
        }
    }
    texts
}

/// The text of the list of `arrays`.
pub fn write_array_list(arrays: &Contents) -> Vec<u8> {
    text(&list_of(arrays))
}

/// The key that marks a list which may leave things out.
pub(super) const INCOMPLETE: &str = "incomplete";

/// A list that is true both of the old file and of the new, and must not pass for all there is to say.
fn stand_in(common: &Contents) -> Vec<u8> {
    let mut list = list_of(common);
    list[INCOMPLETE] = true.into();
    text(&list)
}

fn text(list: &Value) -> Vec<u8> {
    Vec::from(format!("{list:#}\n"))
}

/// What the list is replaced by before the flat file is, and what after.
#[derive(Default)]
pub struct Replacements {
    pub between: Option<Vec<u8>>,
    pub after: Option<Vec<u8>>,
}

/// Whether the list that is `shown` may stand beside a file that has these `arrays`.
pub fn is_true_of(shown: &[u8], arrays: &Contents) -> bool {
    let parts = [arrays, &arrays.layout(), &Contents::default()];
    parts.into_iter().any(|part| shown == write_array_list(part) || shown == stand_in(part))
}

/// How to get from the list that is `shown` now, if there is one, to that of these `arrays`.
pub fn replacements(shown: Option<&[u8]>, arrays: &Contents) -> Replacements {
    let new = list_of(arrays);
    let Some(shown) = shown else {
        let after = (*arrays != Contents::default()).then(|| text(&new));
        return Replacements { between: None, after };
    };
    if shown == text(&new) {
        return Replacements::default();
    }
    let old: Value = serde_json::from_slice(shown).unwrap_or_default();
    let common = if old["arrays"] == new["arrays"] { arrays.layout() } else { Contents::default() };
    Replacements { between: Some(stand_in(&common)), after: Some(text(&new)) }
}
