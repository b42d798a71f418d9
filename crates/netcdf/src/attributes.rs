//! Attributes, between netCDF's eleven types and Sheaf's three.

use anyhow::Result;
use sheaf_core::arrays::{Attributes, Element, Value, cell_of};

use crate::dataset::{Attribute, LeftOut, unfit};

/// It must have the type of its array, or netCDF refuses the file.
const FILL_VALUE: &str = "_FillValue";
/// By the CF conventions these are compared with an array's cells, and so have its type.
const LIKE_CELLS: [&str; 7] = [
    "actual_range",
    "flag_masks",
    "flag_values",
    "missing_value",
    "valid_max",
    "valid_min",
    "valid_range",
];

const PACKING: [&str; 2] = ["add_offset", "scale_factor"];

/// The `attributes` of `owner`, which is an array whose cells are such an `element`, or else the whole file.
pub fn to_netcdf(
    owner: &str,
    element: Option<Element>,
    attributes: &Attributes,
    left_out: &mut LeftOut,
) -> Result<Vec<Attribute>> {
    // Real numbers beside packed integers are in the units that those stand for.
    let is_packed = PACKING.iter().any(|name| attributes.get(name).is_some())
        && !matches!(element, Some(Element::Float32 | Element::Float64));
    let is_real = |value: &Value| matches!(value, Value::Reals(_));
    let mut converted = Vec::new();
    for (name, value) in attributes.iter() {
        let full_name = format!("{owner}:{name}");
        if left_out.has(&full_name) {
            continue;
        }
        check_name(name).map_err(|why| unfit(&full_name, why))?;
        let (element, cells) = match element {
            Some(element) if name == FILL_VALUE => {
                let why = || format!("is {value}, which is no value of {element}");
                (element, cell_of(element, value).ok_or_else(|| unfit(&full_name, why()))?)
            }
            Some(element) if LIKE_CELLS.contains(&name) && !(is_packed && is_real(value)) => {
                as_cells(element, value).map_or_else(|| as_it_is(value), |cells| (element, cells))
            }
            _ => as_it_is(value),
        };
        converted.push(Attribute { name: name.to_owned(), element, cells });
    }
    Ok(converted)
}

/// Each number of `value` as such an `element`, if that can hold them all.
fn as_cells(element: Element, value: &Value) -> Option<Vec<u8>> {
    let each: Vec<Value> = match value {
        Value::Text(_) => return None,
        Value::Integers(numbers) => numbers.iter().copied().map(Value::from).collect(),
        Value::Reals(numbers) => numbers.iter().copied().map(Value::from).collect(),
    };
    let cells: Option<Vec<_>> = each.iter().map(|number| cell_of(element, number)).collect();
    cells.filter(|_| element != Element::Char).map(|cells| cells.concat())
}

/// Integers are narrow if they can be, since the older formats and their programs have no others.
fn as_it_is(value: &Value) -> (Element, Vec<u8>) {
    match value {
        Value::Text(text) => (Element::Char, text.clone().into_bytes()),
        Value::Integers(numbers) => match as_cells(Element::Int32, value) {
            Some(cells) => (Element::Int32, cells),
            None => (Element::Int64, numbers.iter().flat_map(|it| it.to_ne_bytes()).collect()),
        },
        Value::Reals(numbers) => {
            (Element::Float64, numbers.iter().flat_map(|it| it.to_ne_bytes()).collect())
        }
    }
}

/// Says why netCDF allows no such `name`. Sheaf's own rules keep out long ones and control characters.
pub fn check_name(name: &str) -> Result<(), &'static str> {
    let may_start = |first: char| first.is_alphanumeric() || first == '_' || !first.is_ascii();
    match name {
        _ if name.contains('/') => Err("has a slash in its name, which netCDF does not allow"),
        _ if name.ends_with(' ') => Err("has a name that ends in a space, unlike any in netCDF"),
        _ if !name.starts_with(may_start) => {
            Err("has a name that starts with no letter, digit or underscore, unlike any in netCDF")
        }
        _ => Ok(()),
    }
}

/// The `attributes` of `owner`, as a checkpoint has them.
pub fn from_netcdf(
    owner: &str,
    attributes: &[Attribute],
    left_out: &mut LeftOut,
) -> Result<Attributes> {
    let mut converted = Attributes::default();
    for attribute in attributes {
        let full_name = format!("{owner}:{}", attribute.name);
        if !left_out.has(&full_name) {
            let value = value_of(attribute).map_err(|why| unfit(&full_name, why))?;
            converted.set(&attribute.name, value);
        }
    }
    Ok(converted)
}

fn value_of(Attribute { element, cells, .. }: &Attribute) -> Result<Value, String> {
    macro_rules! numbers {
        ($number:ty) => {
            cells.as_chunks().0.iter().map(|cell| <$number>::from_ne_bytes(*cell))
        };
    }
    macro_rules! integers {
        ($number:ty) => {
            Value::Integers(numbers!($number).map(i64::from).collect())
        };
    }
    Ok(match element {
        Element::Char => Value::Text(text_of(cells)?),
        _ if cells.is_empty() => return Err("has no numbers, and an attribute needs one".into()),
        Element::Int8 => integers!(i8),
        Element::Int16 => integers!(i16),
        Element::Int32 => integers!(i32),
        Element::Int64 => integers!(i64),
        Element::Uint8 => integers!(u8),
        Element::Uint16 => integers!(u16),
        Element::Uint32 => integers!(u32),
        Element::Uint64 => {
            let signed = |number| {
                i64::try_from(number).map_err(|_| {
                    format!("is {number}, and an attribute's integers end at 2^63 - 1")
                })
            };
            Value::Integers(numbers!(u64).map(signed).collect::<Result<_, _>>()?)
        }
        Element::Float32 => Value::Reals(numbers!(f32).map(f64::from).collect()),
        Element::Float64 => Value::Reals(numbers!(f64).collect()),
        _ => return Err(format!("has the type {element}, which no attribute can have")),
    })
}

/// Programs in C often store the null character that ends a text.
fn text_of(cells: &[u8]) -> Result<String, &'static str> {
    let text = str::from_utf8(cells).map_err(|_| "is a text that is not UTF-8")?;
    match text.trim_end_matches('\0') {
        text if text.contains('\0') => Err("has a null character within its text"),
        text => Ok(text.to_owned()),
    }
}
