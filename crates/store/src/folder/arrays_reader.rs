//! From a `FILE.sheaf.json` back to the arrays that it lists.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::{Map, Value as Json};
use sheaf_core::arrays::{Array, Attributes, Contents, Metadata, Order, Value};

use super::arrays::{BYTE_ORDER, Layout, VERSION};

/// The array and the name of each attribute that is a text, although it names a number.
type Texts = BTreeSet<(Option<String>, String)>;

#[derive(Deserialize)]
struct List {
    version: u32,
    byte_order: String,
    arrays: BTreeMap<String, Layout>,
    metadata: BTreeMap<String, ListedMetadata>,
    attributes: Map<String, Json>,
    #[serde(default)]
    texts: Texts,
}

#[derive(Deserialize)]
struct ListedMetadata {
    dimensions: Vec<String>,
    attributes: Map<String, Json>,
}

/// The arrays, dimension names and attributes in the `text` of a list, or what is wrong with it.
///
/// # Errors
/// Unless this version would write the same list for them on this machine.
pub fn read_array_list(text: &[u8]) -> Result<Contents, String> {
    const MALFORMED: &str = "it is not a list of arrays";
    let list: List = serde_json::from_slice(text).map_err(|why| format!("{MALFORMED}: {why}"))?;
    let contents = Contents::new(list.arrays.iter().map(array_of))?;

    let own_layouts = contents.iter().map(|(array, offset)| Layout::of(array, offset));
    let fields = [
        ("version", list.version == VERSION),
        ("byte_order", list.byte_order == BYTE_ORDER),
        ("arrays", own_layouts.eq(list.arrays.into_values())),
    ];
    if let Some((field, _)) = fields.into_iter().find(|(_, is_own)| !is_own) {
        return Err(format!("its {field:?} is not what this version of Sheaf writes here"));
    }

    let mut metadata = Metadata::default();
    metadata.attributes = attributes_in(list.attributes, None, &list.texts).ok_or(MALFORMED)?;
    for (name, ListedMetadata { dimensions, attributes }) in list.metadata {
        let array = metadata.array_mut(&name);
        array.dimensions = dimensions;
        array.attributes = attributes_in(attributes, Some(&name), &list.texts).ok_or(MALFORMED)?;
    }
    contents.with_metadata(metadata)
}

/// Whether `text` only stands in for a list, while a flat save replaces the file.
pub fn is_incomplete_array_list(text: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Mark {
        incomplete: bool,
    }
    serde_json::from_slice(text).is_ok_and(|list: Mark| list.incomplete)
}

/// The number that JSON lacks, and for which `text` stands.
pub(super) fn number_named(text: &str) -> Option<f64> {
    match text {
        "NaN" => Some(f64::NAN),
        "Infinity" => Some(f64::INFINITY),
        "-Infinity" => Some(f64::NEG_INFINITY),
        _ => None,
    }
}

fn array_of((name, layout): (&String, &Layout)) -> Array {
    let order = if layout.order == 'C' { Order::C } else { Order::Fortran };
    Array { name: name.clone(), element: layout.dtype, order, shape: layout.shape.clone() }
}

fn attributes_in(
    listed: Map<String, Json>,
    array: Option<&str>,
    texts: &Texts,
) -> Option<Attributes> {
    let mut attributes = Attributes::default();
    for (name, value) in listed {
        let is_text = |text| {
            number_named(text).is_none() || texts.contains(&(array.map(String::from), name.clone()))
        };
        let value = match &value {
            Json::String(text) if is_text(text) => Value::Text(text.clone()),
            Json::Array(numbers) => numbers_in(numbers)?,
            number => numbers_in(std::slice::from_ref(number))?,
        };
        attributes.set(&name, value);
    }
    Some(attributes)
}

/// A real is written with a point or an exponent even if it is whole, so it is never an integer here.
fn numbers_in(numbers: &[Json]) -> Option<Value> {
    let integers: Option<_> = numbers.iter().map(Json::as_i64).collect();
    let real = |number: &Json| number.as_f64().or_else(|| number_named(number.as_str()?));
    let reals = || numbers.iter().map(real).collect::<Option<_>>().map(Value::Reals);
    integers.map(Value::Integers).or_else(reals)
}

#[cfg(test)]
mod tests {
    use sheaf_core::arrays::Element;

    use super::super::write_array_list;
    use super::*;

    fn sample() -> Contents {
        let array = |(at, element): (usize, Element)| Array {
            name: format!("array \"{at}\""),
            element,
            order: [Order::C, Order::Fortran][at % 2],
            shape: vec![3; at % 4],
        };
        // Bit patterns from all over the range, of which a fast parser gets many slightly wrong.
        let bits = (1..2000_u64).map(|at| at.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut metadata = Metadata::default();
        (metadata.attributes)
            .set("any", Value::Reals(bits.map(f64::from_bits).collect()))
            .set("whole", Value::Reals(vec![3.0, -0.0, 1e18]))
            .set("ends", Value::Integers(vec![i64::MIN, i64::MAX]))
            .set("fill", f64::NAN)
            .set("word", "NaN");
        (metadata.array_mut("array \"2\""))
            .dimensions(["y", "x"])
            .attribute("fill", "-Infinity")
            .attribute("word", f64::INFINITY)
            .attribute("units", "m");
        let arrays = Contents::new(Element::ALL.into_iter().enumerate().map(array));
        arrays.unwrap().with_metadata(metadata).unwrap()
    }

    #[test]
    fn a_list_gives_back_exactly_what_it_was_written_from() {
        for contents in [sample(), sample().layout(), Contents::default()] {
            assert_eq!(read_array_list(&write_array_list(&contents)), Ok(contents));
        }
    }

    /// Earlier versions printed a tree of values, and a flat file's list is still compared with theirs.
    #[test]
    fn a_short_list_has_the_text_that_it_always_had() {
        let text = write_array_list(&sample());
        let tree: Json = serde_json::from_slice(&text).unwrap();
        assert!(text == format!("{tree:#}\n").as_bytes());
    }

    #[test]
    fn a_list_that_means_other_bytes_is_refused() {
        let text = String::from_utf8(write_array_list(&sample())).unwrap();
        for (right, wrong) in [
            ("\"version\": 1", "\"version\": 2"),
            ("\"byte_order\": \"", "\"byte_order\": \"not "),
            ("\"offset\": 0", "\"offset\": 8"),
            ("\"int8\"", "\"bool\""),
        ] {
            assert!(read_array_list(text.replace(right, wrong).as_bytes()).is_err(), "{wrong}");
        }
        assert!(read_array_list(b"[]").is_err() && read_array_list(b"").is_err());
    }
}
