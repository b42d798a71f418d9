//! From a `FILE.sheaf.json` back to the arrays that it lists.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use sheaf_core::arrays::{Array, Attributes, Contents, Metadata, Order, Value};

use super::arrays::{BYTE_ORDER, Layout, VERSION};

/// The array and the name of each attribute that is a text, although it names a number.
type Texts = BTreeSet<(Option<String>, String)>;

/// Each value as it was written, since the parser would round an integer that is too large.
type ListedAttributes = BTreeMap<String, Box<RawValue>>;

#[derive(Deserialize)]
struct List {
    version: u32,
    byte_order: String,
    arrays: BTreeMap<String, Layout>,
    metadata: BTreeMap<String, ListedMetadata>,
    attributes: ListedAttributes,
    #[serde(default)]
    texts: Texts,
}

#[derive(Deserialize)]
struct ListedMetadata {
    dimensions: Vec<String>,
    attributes: ListedAttributes,
}

/// Fails if the list in `text` has a key that [`read_array_list`] passes over, and whose value would be lost.
/// Such a list is still Sheaf's own, for a save or an export to replace.
pub fn refuse_unknown_list_keys(text: &[u8]) -> Result<(), String> {
    const OF_LIST: [&str; 7] =
        ["version", "byte_order", "arrays", "metadata", "attributes", "texts", "incomplete"];
    type Keys = BTreeMap<String, IgnoredAny>;
    #[derive(Deserialize)]
    struct Outline {
        metadata: BTreeMap<String, Keys>,
    }
    let keys: Keys = serde_json::from_slice(text).map_err(|why| why.to_string())?;
    let Outline { metadata } = serde_json::from_slice(text).map_err(|why| why.to_string())?;
    let of_list = keys.keys().filter(|key| !OF_LIST.contains(&key.as_str()));
    let of_arrays = metadata.values().flat_map(Keys::keys);
    let of_arrays = of_arrays.filter(|key| !["dimensions", "attributes"].contains(&key.as_str()));
    of_list.chain(of_arrays).next().map_or(Ok(()), |key| {
        Err(format!("it has the unknown key `{key}`. An attribute belongs within \"attributes\""))
    })
}

/// The `text` of a list without what an editor may have added: a byte order mark, and carriage returns.
/// JSON has none of those within a string.
pub fn unedited_array_list(mut text: Vec<u8>) -> Vec<u8> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    if text.starts_with(BYTE_ORDER_MARK) {
        text.drain(..BYTE_ORDER_MARK.len());
    }
    text.retain(|byte| *byte != b'\r');
    text
}

/// The arrays, dimension names and attributes in the `text` of a list, or what is wrong with it.
///
/// # Errors
/// Unless this version would write the same list for them on this machine.
pub fn read_array_list(text: &[u8]) -> Result<Contents, String> {
    const MALFORMED: &str = "it is not a list of arrays";
    let list: List = serde_json::from_slice(text).map_err(|why| format!("{MALFORMED}: {why}"))?;
    let contents = Contents::new(list.arrays.iter().map(array_of))?;

    let fields =
        [("version", list.version == VERSION), ("byte_order", list.byte_order == BYTE_ORDER)];
    if let Some((field, _)) = fields.into_iter().find(|(_, is_own)| !is_own) {
        return Err(format!("its {field:?} is not what this version of Sheaf writes here"));
    }
    for ((array, offset), listed) in contents.iter().zip(list.arrays.values()) {
        check_layout(&array.name, listed, &Layout::of(array, offset))?;
    }

    let mut metadata = Metadata::default();
    metadata.attributes = attributes_in(list.attributes, None, &list.texts)?;
    for (name, ListedMetadata { dimensions, attributes }) in list.metadata {
        let array = metadata.array_mut(&name);
        array.dimensions = dimensions;
        array.attributes = attributes_in(attributes, Some(&name), &list.texts)?;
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

/// Fails unless the array `name` is `listed` with the layout that is Sheaf's `own` for it.
fn check_layout(name: &str, listed: &Layout, own: &Layout) -> Result<(), String> {
    if listed.order != own.order {
        return Err(format!("the order of its array {name:?} must be \"C\" or \"F\""));
    }
    if listed.offset != own.offset {
        return Err(format!(
            "its array {name:?} has the offset {}, and must have {}: arrays lie in the byte order \
             of their names, with no header and no padding",
            listed.offset, own.offset
        ));
    }
    Ok(())
}

fn attributes_in(
    listed: ListedAttributes,
    array: Option<&str>,
    texts: &Texts,
) -> Result<Attributes, String> {
    let mut attributes = Attributes::default();
    for (name, written) in listed {
        let is_text = |text: &str| {
            number_named(text).is_none() || texts.contains(&(array.map(String::from), name.clone()))
        };
        let value = match parsed::<String>(&written) {
            Some(text) if is_text(&text) => Some(Value::Text(text)),
            _ => numbers_in(&parsed(&written).unwrap_or_else(|| vec![&*written])),
        };
        let Some(value) = value else {
            return Err(format!(
                "its attribute {name:?} must be a text, integers below 2^63, or numbers that a \
                 float64 holds exactly"
            ));
        };
        attributes.set(&name, value);
    }
    Ok(attributes)
}

fn parsed<'a, T: Deserialize<'a>>(written: &'a RawValue) -> Option<T> {
    serde_json::from_str(written.get()).ok()
}

/// A real is written with a point or an exponent even if it is whole, so it is never an integer here.
fn numbers_in(numbers: &[&RawValue]) -> Option<Value> {
    let integers: Option<_> = numbers.iter().map(|number| number.get().parse().ok()).collect();
    let reals = || numbers.iter().map(|number| real_in(number)).collect::<Option<_>>();
    integers.map(Value::Integers).or_else(|| reals().map(Value::Reals))
}

fn real_in(written: &RawValue) -> Option<f64> {
    if let Some(name) = parsed::<String>(written) {
        return number_named(&name);
    }
    let real: f64 = parsed(written)?;
    let is_integer = !written.get().contains(['.', 'e', 'E']);
    // Tools such as jq write a large real as its shortest digits, followed by zeros.
    let is_same = [format!("{real:.0}"), real.to_string()].iter().any(|it| it == written.get());
    (!is_integer || is_same).then_some(real)
}

#[cfg(test)]
mod tests {
    use sheaf_core::arrays::Element;

    use super::super::arrays::{replacements, write_array_list};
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
        let tree: serde_json::Value = serde_json::from_slice(&text).unwrap();
        assert!(text == format!("{tree:#}\n").as_bytes());
    }

    #[test]
    fn a_list_that_means_other_bytes_is_refused() {
        let text = String::from_utf8(write_array_list(&sample())).unwrap();
        for (right, wrong) in [
            ("\"version\": 1", "\"version\": 2"),
            ("\"byte_order\": \"", "\"byte_order\": \"not "),
            ("\"offset\": 0", "\"offset\": 8"),
            ("\"int8\"", "\"int4\""),
        ] {
            assert!(read_array_list(text.replace(right, wrong).as_bytes()).is_err(), "{wrong}");
        }
        assert!(read_array_list(b"[]").is_err() && read_array_list(b"").is_err());
    }

    #[test]
    fn a_refusal_names_what_is_wrong() {
        let text = String::from_utf8(write_array_list(&sample())).unwrap();
        for (right, wrong, named) in [
            ("\"version\": 1", "\"version\": 1, \"title\": 1", "`title`"),
            ("\"dimensions\":", "\"scale\": 2, \"dimensions\":", "`scale`"),
        ] {
            let edited = text.replace(right, wrong);
            let why = refuse_unknown_list_keys(edited.as_bytes()).unwrap_err();
            assert!(why.contains(named), "{why}");
            assert_eq!(read_array_list(edited.as_bytes()), read_array_list(text.as_bytes()));
        }
        assert_eq!(refuse_unknown_list_keys(text.as_bytes()), Ok(()));
        for (right, wrong, named) in [
            ("\"offset\": 0", "\"offset\": 8", "has the offset 8, and must have 0"),
            ("\"order\": \"F\"", "\"order\": \"c\"", "the order of its array"),
        ] {
            let why = read_array_list(text.replace(right, wrong).as_bytes()).unwrap_err();
            assert!(why.contains(named), "{why}");
        }
    }

    #[test]
    fn the_list_that_stands_in_during_a_save_is_still_a_list() {
        let shown = write_array_list(&sample());
        let between = replacements(Some(&shown), &sample().layout()).between.unwrap();
        assert!(is_incomplete_array_list(&between));
        assert_eq!(read_array_list(&between), Ok(sample().layout()));
    }

    #[test]
    fn an_integer_is_kept_or_refused_and_never_rounded() {
        let text = String::from_utf8(write_array_list(&Contents::default())).unwrap();
        let read = |value: &str| {
            let attributes = format!("\"attributes\": {{\"seeds\": {value}}}");
            read_array_list(text.replace("\"attributes\": {}", &attributes).as_bytes())
        };
        for inexact in ["9223372036854788153", "[ 9007199254740993, 0.5 ]", "36893488147419103233"]
        {
            assert!(read(inexact).unwrap_err().contains("seeds"), "{inexact}");
        }
        assert_eq!(read("[ 1 , 0.5 ]").unwrap(), read("[1.0, 0.5]").unwrap());
    }
}
