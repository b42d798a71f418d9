//! The list of a checkpoint's named arrays.

use prost::Message;
use sheaf_core::arrays::{Array, Contents, Element, MAX_ARRAYS, Order};
use sheaf_core::codec::Malformed;

use crate::Stored;
use crate::fields::{decode_list, encode_list};
use crate::metadata::{MetadataSchema, decode_metadata, encode_metadata};

/// A reader of that version must ask for an upgrade, and not take a later code for damage.
const LAST_CODE_OF_VERSION_1: u32 = 12;

#[derive(Message)]
pub struct ContentsSchema {
    /// A list of [`ArraySchema`], in the order of their names.
    #[prost(bytes = "vec", tag = 1)]
    arrays: Vec<u8>,
    #[prost(message, optional, tag = 2)]
    metadata: Option<MetadataSchema>,
}

impl Stored for Contents {
    const NAME: &str = "list of arrays";
    const KIND: u8 = b'V';
    const VERSION: u8 = 2;
    type Schema = ContentsSchema;

    fn least_version(&self) -> u8 {
        let mut codes = self.iter().map(|(array, _)| element_code(array.element));
        if codes.all(|code| code <= LAST_CODE_OF_VERSION_1) { 1 } else { 2 }
    }

    fn to_schema(&self) -> ContentsSchema {
        ContentsSchema { arrays: encode_arrays(self), metadata: encode_metadata(self.metadata()) }
    }

    fn from_schema(list: ContentsSchema) -> Result<Self, Malformed> {
        decode_arrays(&list.arrays, list.metadata)
    }
}

#[derive(Message)]
struct ArraySchema {
    #[prost(string, tag = 1)]
    name: String,
    /// See [`element_code`].
    #[prost(uint32, tag = 2)]
    element: u32,
    #[prost(bool, tag = 3)]
    is_fortran_order: bool,
    #[prost(uint64, repeated, tag = 4)]
    shape: Vec<u64>,
}

fn element_code(element: Element) -> u32 {
    match element {
        Element::Int8 => 1,
        Element::Int16 => 2,
        Element::Int32 => 3,
        Element::Int64 => 4,
        Element::Uint8 => 5,
        Element::Uint16 => 6,
        Element::Uint32 => 7,
        Element::Uint64 => 8,
        Element::Float32 => 9,
        Element::Float64 => 10,
        Element::Complex64 => 11,
        Element::Complex128 => 12,
        Element::Char => 13,
        Element::Bool => 14,
        Element::Float16 => 15,
        Element::Bfloat16 => 16,
        Element::Float8E4m3fn => 17,
        Element::Float8E5m2 => 18,
    }
}

/// A list of [`ArraySchema`], in the order of their names.
pub fn encode_arrays(arrays: &Contents) -> Vec<u8> {
    encode_list(arrays.iter().map(|(Array { name, element, order, shape }, _)| ArraySchema {
        name: name.clone(),
        element: element_code(*element),
        is_fortran_order: match order {
            Order::C => false,
            Order::Fortran => true,
        },
        shape: shape.clone(),
    }))
}

pub fn decode_arrays(list: &[u8], metadata: Option<MetadataSchema>) -> Result<Contents, Malformed> {
    let arrays = decode_list(list, MAX_ARRAYS, |array: ArraySchema| {
        let element = Element::ALL.into_iter().find(|known| element_code(*known) == array.element);
        Ok(Array {
            name: array.name,
            element: element.ok_or(Malformed("element type"))?,
            order: if array.is_fortran_order { Order::Fortran } else { Order::C },
            shape: array.shape,
        })
    })?;
    // The order decides where each array is in the file, so a list out of order is not sorted.
    let is_sorted = arrays.is_sorted_by(|a, b| a.name < b.name);
    let arrays =
        Contents::new(arrays).ok().filter(|_| is_sorted).ok_or(Malformed("list of arrays"))?;
    let Some(metadata) = metadata else { return Ok(arrays) };
    arrays.with_metadata(decode_metadata(metadata)?).map_err(|_| Malformed("metadata"))
}
