//! The usual block, described without running any Python.
//!
//! A model may have thousands of arrays, and Python takes some 30 µs to describe one. So a block that needs no
//! copy, no map and no complaint is read here. Every other is left to `sheaf/_arrays.py`, which has all the
//! rules and their messages.

use pyo3::buffer::{ElementType, PyUntypedBuffer};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyInt, PyList, PyTuple};
use sheaf::{Block, Element, Order};

/// A box of numbers, which lie contiguously and in the machine's byte order.
#[pyclass(frozen)]
pub struct PlainBlock {
    pub block: Block,
    pub memory: PyUntypedBuffer,
}

/// What a `sheaf.Block` of this `name` comes to, if it is plain. Its `data` must be a numpy array.
#[pyfunction]
pub fn plain_block(name: &Bound<'_, PyAny>, given: &Bound<'_, PyAny>) -> Option<PlainBlock> {
    let py = given.py();
    let field = |name| given.getattr(name).ok();
    if !field(intern!(py, "map"))?.is_none() || !field(intern!(py, "axis"))?.is_none() {
        return None;
    }
    let memory = PyUntypedBuffer::get(&field(intern!(py, "data"))?).ok()?;
    let order = match field(intern!(py, "order"))?.extract().ok()? {
        "C" if memory.is_c_contiguous() => Order::C,
        "F" if memory.is_fortran_contiguous() => Order::Fortran,
        _ => return None,
    };
    let axes = memory.dimensions();
    let shape = items(&field(intern!(py, "shape"))?, axes, number)?;
    let start = items(&field(intern!(py, "start"))?, axes, number)?;
    let (before, after) = halo_of(&field(intern!(py, "halo"))?, axes)?;
    let inside = |axis: usize| {
        (memory.shape()[axis] as u64).checked_sub(before[axis])?.checked_sub(after[axis])
    };
    let count: Vec<_> = (0..axes).map(inside).collect::<Option<_>>()?;
    let whole = Block::whole(name.extract().ok()?, element_of(&memory)?, order, &shape);
    Some(PlainBlock { block: whole.halo(&before, &after).part(&start, &count), memory })
}

fn number(item: &Bound<'_, PyAny>) -> Option<u64> {
    item.extract().ok()
}

/// What is `read` from each item of a list or a tuple that has so many.
fn items<T>(
    all: &Bound<'_, PyAny>,
    count: usize,
    read: impl Fn(&Bound<'_, PyAny>) -> Option<T>,
) -> Option<Vec<T>> {
    let read: Vec<_> = match all.cast::<PyTuple>() {
        Ok(tuple) => tuple.iter().map(|item| read(&item)).collect::<Option<_>>()?,
        Err(_) => {
            all.cast::<PyList>().ok()?.iter().map(|item| read(&item)).collect::<Option<_>>()?
        }
    };
    (read.len() == count).then_some(read)
}

/// The cells before the block along each axis, and those after it.
fn halo_of(halo: &Bound<'_, PyAny>, axes: usize) -> Option<(Vec<u64>, Vec<u64>)> {
    if halo.is_instance_of::<PyInt>() {
        let cells = vec![number(halo)?; axes];
        return Some((cells.clone(), cells));
    }
    let ends = items(halo, axes, |pair| items(pair, 2, number))?;
    Some(ends.iter().map(|ends| (ends[0], ends[1])).unzip())
}

fn element_of(memory: &PyUntypedBuffer) -> Option<Element> {
    use ElementType::{Bool, Float, SignedInteger, UnsignedInteger};
    let own_order = if cfg!(target_endian = "little") { b'<' } else { b'>' };
    let format = memory.format().to_bytes();
    let letters = format.strip_prefix(&[own_order]).unwrap_or(format);
    let element = match (letters, ElementType::from_format(memory.format())) {
        (b"Zf", _) => Element::Complex64,
        (b"Zd", _) => Element::Complex128,
        // Anything longer has the other byte order, or is a text or a record.
        ([_, _, ..] | b"s" | b"c", _) => return None,
        (_, Bool) => Element::Bool,
        (_, SignedInteger { bytes: 1 }) => Element::Int8,
        (_, SignedInteger { bytes: 2 }) => Element::Int16,
        (_, SignedInteger { bytes: 4 }) => Element::Int32,
        (_, SignedInteger { bytes: 8 }) => Element::Int64,
        (_, UnsignedInteger { bytes: 1 }) => Element::Uint8,
        (_, UnsignedInteger { bytes: 2 }) => Element::Uint16,
        (_, UnsignedInteger { bytes: 4 }) => Element::Uint32,
        (_, UnsignedInteger { bytes: 8 }) => Element::Uint64,
        (_, Float { bytes: 2 }) => Element::Float16,
        (_, Float { bytes: 4 }) => Element::Float32,
        (_, Float { bytes: 8 }) => Element::Float64,
        _ => return None,
    };
    Some(element)
}
