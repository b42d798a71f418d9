//! Dimension names and attributes as lists and tuples, which `sheaf/_metadata.py` declares.

use pyo3::prelude::*;
use sheaf::{Attributes, Metadata, Value};

/// A list of floats is not one of integers, even if they are whole.
#[derive(FromPyObject, IntoPyObject)]
enum PlainValue {
    Text(String),
    Integers(Vec<i64>),
    Reals(Vec<f64>),
}

type PlainAttributes = Vec<(String, PlainValue)>;

/// The checkpoint's attributes, and each array's name, dimensions and attributes.
#[derive(FromPyObject, IntoPyObject)]
pub struct PlainMetadata(PlainAttributes, Vec<(String, Vec<String>, PlainAttributes)>);

fn plain(attributes: &Attributes) -> PlainAttributes {
    let plain = |value: &Value| match value.clone() {
        Value::Text(text) => PlainValue::Text(text),
        Value::Integers(numbers) => PlainValue::Integers(numbers),
        Value::Reals(numbers) => PlainValue::Reals(numbers),
    };
    attributes.iter().map(|(name, value)| (name.to_owned(), plain(value))).collect()
}

fn set_all(attributes: &mut Attributes, plain: PlainAttributes) {
    for (name, value) in plain {
        let value = match value {
            PlainValue::Text(text) => Value::Text(text),
            PlainValue::Integers(numbers) => Value::Integers(numbers),
            PlainValue::Reals(numbers) => Value::Reals(numbers),
        };
        attributes.set(&name, value);
    }
}

impl From<&Metadata> for PlainMetadata {
    fn from(metadata: &Metadata) -> Self {
        let arrays = metadata.arrays().map(|(name, array)| {
            (name.to_owned(), array.dimensions.clone(), plain(&array.attributes))
        });
        Self(plain(&metadata.attributes), arrays.collect())
    }
}

impl From<PlainMetadata> for Metadata {
    fn from(PlainMetadata(attributes, arrays): PlainMetadata) -> Self {
        let mut metadata = Self::default();
        set_all(&mut metadata.attributes, attributes);
        for (name, dimensions, attributes) in arrays {
            let array = metadata.array_mut(&name);
            // Of several blocks of one array, only one need give them.
            if !dimensions.is_empty() {
                array.dimensions(dimensions);
            }
            set_all(&mut array.attributes, attributes);
        }
        metadata
    }
}
