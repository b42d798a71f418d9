//! The dimension names and attributes of a checkpoint's arrays.

use prost::{Message, Oneof};
use sheaf_core::arrays::{Attributes, MAX_ARRAYS, MAX_AXES, Metadata, Value};
use sheaf_core::codec::Malformed;

use crate::fields::{UNLIMITED, decode_list, encode_list};

#[derive(Message)]
pub struct MetadataSchema {
    /// A list of [`AttributeSchema`], in the order of their names.
    #[prost(bytes = "vec", tag = 1)]
    attributes: Vec<u8>,
    /// A list of [`ArrayMetadataSchema`], in the order of their names.
    #[prost(bytes = "vec", tag = 2)]
    arrays: Vec<u8>,
}

#[derive(Message)]
struct ArrayMetadataSchema {
    #[prost(string, tag = 1)]
    name: String,
    /// A list of [`DimensionSchema`]: one for each axis, or none.
    #[prost(bytes = "vec", tag = 2)]
    dimensions: Vec<u8>,
    /// A list of [`AttributeSchema`], in the order of their names.
    #[prost(bytes = "vec", tag = 3)]
    attributes: Vec<u8>,
}

#[derive(Message)]
struct DimensionSchema {
    #[prost(string, tag = 1)]
    name: String,
}

#[derive(Message)]
struct AttributeSchema {
    #[prost(string, tag = 1)]
    name: String,
    /// Required.
    #[prost(oneof = "ValueSchema", tags = "2, 3, 4")]
    value: Option<ValueSchema>,
}

#[derive(Oneof)]
enum ValueSchema {
    #[prost(string, tag = 2)]
    Text(String),
    #[prost(message, tag = 3)]
    Integers(IntegersSchema),
    #[prost(message, tag = 4)]
    Reals(RealsSchema),
}

#[derive(Message)]
struct IntegersSchema {
    #[prost(sint64, repeated, tag = 1)]
    numbers: Vec<i64>,
}

#[derive(Message)]
struct RealsSchema {
    #[prost(double, repeated, tag = 1)]
    numbers: Vec<f64>,
}

fn encode_attributes(attributes: &Attributes) -> Vec<u8> {
    encode_list(attributes.iter().map(|(name, value)| AttributeSchema {
        name: name.to_owned(),
        value: Some(match value.clone() {
            Value::Text(text) => ValueSchema::Text(text),
            Value::Integers(numbers) => ValueSchema::Integers(IntegersSchema { numbers }),
            Value::Reals(numbers) => ValueSchema::Reals(RealsSchema { numbers }),
        }),
    }))
}

/// Refuses a `name` that does not come after the `last`, and otherwise makes it the last.
fn follow(last: &mut String, name: &str) -> Result<(), Malformed> {
    let is_later = std::mem::replace(last, name.to_owned()).as_str() < name;
    is_later.then_some(()).ok_or(Malformed("order of names"))
}

fn decode_attributes(list: &[u8]) -> Result<Attributes, Malformed> {
    let (mut attributes, mut last) = (Attributes::default(), String::new());
    decode_list(list, UNLIMITED, |AttributeSchema { name, value }| {
        follow(&mut last, &name)?;
        let value = match value.ok_or(Malformed("attribute"))? {
            ValueSchema::Text(text) => Value::Text(text),
            ValueSchema::Integers(list) => Value::Integers(list.numbers),
            ValueSchema::Reals(list) => Value::Reals(list.numbers),
        };
        attributes.set(&name, value);
        Ok(())
    })?;
    Ok(attributes)
}

/// Nothing is stored for arrays that have no metadata.
pub fn encode_metadata(metadata: &Metadata) -> Option<MetadataSchema> {
    let dimension = |name: &String| DimensionSchema { name: name.clone() };
    (!metadata.is_empty()).then(|| MetadataSchema {
        attributes: encode_attributes(&metadata.attributes),
        arrays: encode_list(metadata.arrays().map(|(name, array)| ArrayMetadataSchema {
            name: name.to_owned(),
            dimensions: encode_list(array.dimensions.iter().map(dimension)),
            attributes: encode_attributes(&array.attributes),
        })),
    })
}

pub fn decode_metadata(stored: MetadataSchema) -> Result<Metadata, Malformed> {
    let (mut metadata, mut last) = (Metadata::default(), String::new());
    metadata.attributes = decode_attributes(&stored.attributes)?;
    decode_list(&stored.arrays, MAX_ARRAYS, |stored: ArrayMetadataSchema| {
        follow(&mut last, &stored.name)?;
        let array = metadata.array_mut(&stored.name);
        array.dimensions =
            decode_list(&stored.dimensions, MAX_AXES, |it: DimensionSchema| Ok(it.name))?;
        array.attributes = decode_attributes(&stored.attributes)?;
        Ok(())
    })?;
    Ok(metadata)
}
