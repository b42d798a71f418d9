//! From a `FILE.sheaf.json` back to the arrays that it lists.

use serde_json::{Map, Value as Json, from_value, json};
use sheaf_core::arrays::{Array, Attributes, Contents, Metadata, Order, Value};

use super::arrays::INCOMPLETE;
use super::write_array_list;

/// The arrays, dimension names and attributes in the `text` of a list, or what is wrong with it.
///
/// # Errors
/// Unless this version would write the same list for them on this machine.
pub fn read_array_list(text: &[u8]) -> Result<Contents, String> {
    let list: Json = serde_json::from_slice(text).map_err(|error| error.to_string())?;
    let malformed = || "it is not a list of arrays".to_owned();
    let arrays = arrays_in(&list).ok_or_else(malformed)?;
    let metadata = metadata_in(&list).ok_or_else(malformed)?;
    let contents = Contents::new(arrays)?.with_metadata(metadata)?;

    // This checks all that was not read: the version, the byte order and the offsets.
    let own: Json = serde_json::from_slice(&write_array_list(&contents)).unwrap_or_default();
    let fields = ["version", "byte_order", "arrays"];
    match fields.into_iter().find(|field| list[field] != own[field]) {
        Some(field) => Err(format!("its {field:?} is not what this version of Sheaf writes here")),
        None => Ok(contents),
    }
}

/// Whether `text` only stands in for a list, while a flat save replaces the file.
pub fn is_incomplete_array_list(text: &[u8]) -> bool {
    serde_json::from_slice::<Json>(text).is_ok_and(|list| list[INCOMPLETE] == true)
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

fn arrays_in(list: &Json) -> Option<Vec<Array>> {
    let read = |(name, array): (&String, &Json)| {
        let order = match array["order"].as_str()? {
            "C" => Order::C,
            "F" => Order::Fortran,
            _ => return None,
        };
        let element = from_value(array["dtype"].clone()).ok()?;
        let shape = from_value(array["shape"].clone()).ok()?;
        Some(Array { name: name.clone(), element, order, shape })
    };
    list["arrays"].as_object()?.iter().map(read).collect()
}

fn metadata_in(list: &Json) -> Option<Metadata> {
    let texts = list["texts"].as_array().map_or(&[][..], Vec::as_slice);
    let mut metadata = Metadata::default();
    metadata.attributes = attributes_in(list["attributes"].as_object()?, None, texts)?;
    for (name, listed) in list["metadata"].as_object()? {
        let array = metadata.array_mut(name);
        array.dimensions = from_value(listed["dimensions"].clone()).ok()?;
        array.attributes = attributes_in(listed["attributes"].as_object()?, Some(name), texts)?;
    }
    Some(metadata)
}

fn attributes_in(
    listed: &Map<String, Json>,
    array: Option<&str>,
    texts: &[Json],
) -> Option<Attributes> {
    let mut attributes = Attributes::default();
    for (name, value) in listed {
        let is_text = |text| number_named(text).is_none() || texts.contains(&json!([array, name]));
        let value = match value {
            Json::String(text) if is_text(text) => Value::Text(text.clone()),
            Json::Array(numbers) => numbers_in(numbers)?,
            number => numbers_in(std::slice::from_ref(number))?,
        };
        attributes.set(name, value);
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
