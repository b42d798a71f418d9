//! Dimension names and attributes, for C.
//!
//! The structs here have the layouts of those in the header, and must be changed with them.

use std::ffi::{c_char, c_int, c_void};

use sheaf_core::SheafError;
use sheaf_core::arrays::{ArrayMetadata, Element, MAX_AXES, Metadata, Value};
use sheaf_export::c_function;

use super::convert::{element, guarded, list, text, the_job};
use crate::Job;
use crate::blocks::invalid;

/// `SHEAF_TEXT`.
const TEXT: c_int = 100;

/// `sheaf_dimensions`.
#[repr(C)]
struct CDimensions {
    array: *const c_char,
    names: [*const c_char; MAX_AXES],
}

/// `sheaf_attribute`.
#[repr(C)]
struct CAttribute {
    array: *const c_char,
    name: *const c_char,
    kind: c_int,
    value: *const c_void,
    count: usize,
}

/// `sheaf_metadata`.
#[repr(C)]
pub(super) struct CMetadata {
    dimensions: *const CDimensions,
    dimension_count: usize,
    attributes: *const CAttribute,
    attribute_count: usize,
}

impl CAttribute {
    /// # Safety
    /// `value` is null, or has `count` numbers of this type.
    unsafe fn numbers<T: Copy, U: TryFrom<T>>(&self) -> Result<Vec<U>, String> {
        // SAFETY: `list` has the same requirements as this function.
        let numbers = unsafe { list(self.value.cast::<T>(), self.count.max(1), "numbers") }?;
        let widen = |number: &T| U::try_from(*number).map_err(|_| "it is 2^63 or more".into());
        numbers.iter().map(widen).collect()
    }

    unsafe fn value(&self) -> Result<Value, String> {
        // SAFETY: the header requires a terminated string or numbers of the type, if anything.
        unsafe {
            Ok(match element(self.kind) {
                None if self.kind == TEXT => text(self.value.cast(), "text")?.into(),
                Some(Element::Int8) => Value::Integers(self.numbers::<i8, _>()?),
                Some(Element::Int16) => Value::Integers(self.numbers::<i16, _>()?),
                Some(Element::Int32) => Value::Integers(self.numbers::<i32, _>()?),
                Some(Element::Int64) => Value::Integers(self.numbers::<i64, _>()?),
                Some(Element::Uint8) => Value::Integers(self.numbers::<u8, _>()?),
                Some(Element::Uint16) => Value::Integers(self.numbers::<u16, _>()?),
                Some(Element::Uint32) => Value::Integers(self.numbers::<u32, _>()?),
                Some(Element::Uint64) => Value::Integers(self.numbers::<u64, _>()?),
                Some(Element::Float32) => Value::Reals(self.numbers::<f32, _>()?),
                Some(Element::Float64) => Value::Reals(self.numbers::<f64, _>()?),
                _ => return Err(format!("it cannot have type {}", self.kind)),
            })
        }
    }
}

/// Copies what `described` points at.
///
/// # Safety
/// It is null, or meets the header's requirements.
pub(super) unsafe fn copy_metadata(described: *const CMetadata) -> Result<Metadata, String> {
    let mut metadata = Metadata::default();
    // SAFETY: the header requires lists of these lengths, and terminated strings, if anything.
    unsafe {
        let Some(described) = described.as_ref() else { return Ok(metadata) };
        for entry in list(described.dimensions, described.dimension_count, "dimensions")? {
            let names = entry.names.iter().take_while(|name| !name.is_null());
            let names = names.map(|name| text(*name, "dimension"));
            let array = metadata.array_mut(text(entry.array, "array name")?);
            array.dimensions(names.collect::<Result<Vec<_>, _>>()?);
        }
        for entry in list(described.attributes, described.attribute_count, "attributes")? {
            let name = text(entry.name, "attribute name")?;
            let value =
                entry.value().map_err(|why| format!("its attribute {name} is bad: {why}"))?;
            match entry.array.is_null() {
                true => metadata.attributes.set(name, value),
                false => {
                    metadata.array_mut(text(entry.array, "array name")?).attributes.set(name, value)
                }
            };
        }
    }
    Ok(metadata)
}

/// The metadata of the checkpoint that was loaded last.
unsafe fn loaded<'a>(job: *mut Job) -> Result<&'a Metadata, SheafError> {
    // SAFETY: the header's requirements are passed on.
    let loaded = unsafe { the_job(job) }?.loaded_metadata();
    loaded.ok_or_else(|| invalid("no load of arrays has succeeded, or the last one failed"))
}

/// Stores `items` at `into`, if `count` says that they fit, and then their number in `count`.
pub(super) unsafe fn copy_out<T: Copy>(
    items: &[T],
    into: *mut c_void,
    count: *mut usize,
) -> Result<(), SheafError> {
    // SAFETY: the header requires a number there, if anything.
    let count = unsafe { count.as_mut() }.ok_or_else(|| invalid("the count is null"))?;
    let room = std::mem::replace(count, items.len());
    if into.is_null() {
        return Ok(());
    }
    if room < items.len() {
        return Err(invalid(format!("there is room for {room}, and {count} are needed")));
    }
    // SAFETY: the header requires room for as many items as the count said.
    unsafe { into.cast::<T>().copy_from_nonoverlapping(items.as_ptr(), items.len()) };
    Ok(())
}

fn terminated(text: &str) -> Vec<u8> {
    [text.as_bytes(), b"\0"].concat()
}

#[c_function]
unsafe extern "C" fn sheaf_get_attribute(
    job: *mut Job,
    array: *const c_char,
    name: *const c_char,
    kind: c_int,
    value: *mut c_void,
    count: *mut usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    guarded(|| unsafe {
        let (metadata, name) = (loaded(job)?, text(name, "attribute name").map_err(invalid)?);
        let (attributes, owner) = match array.is_null() {
            true => (&metadata.attributes, "the checkpoint"),
            false => {
                let array = text(array, "array name").map_err(invalid)?;
                (&metadata.array(array).attributes, array)
            }
        };
        let absent = || invalid(format!("{owner} has no attribute {name}"));
        match (attributes.get(name).ok_or_else(absent)?, element(kind)) {
            (Value::Text(text), _) if kind == TEXT => copy_out(&terminated(text), value, count),
            (Value::Integers(numbers), Some(Element::Int64)) => copy_out(numbers, value, count),
            (Value::Reals(numbers), Some(Element::Float64)) => copy_out(numbers, value, count),
            (Value::Integers(numbers), Some(Element::Float64)) => {
                copy_out(&Vec::from_iter(numbers.iter().map(|it| *it as f64)), value, count)
            }
            (found, _) => Err(invalid(format!(
                "attribute {name} of {owner} is {found}, which cannot be given as type {kind}"
            ))),
        }
    })
}

#[c_function]
unsafe extern "C" fn sheaf_get_dimension(
    job: *mut Job,
    array: *const c_char,
    axis: c_int,
    name: *mut c_char,
    count: *mut usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    guarded(|| unsafe {
        let array = text(array, "array name").map_err(invalid)?;
        let ArrayMetadata { dimensions, .. } = loaded(job)?.array(array);
        let absent = || invalid(format!("{array} has no name for that axis"));
        let dimension = dimensions.get(axis as usize).ok_or_else(absent)?;
        copy_out(&terminated(dimension), name.cast(), count)
    })
}
