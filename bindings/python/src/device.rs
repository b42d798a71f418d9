//! Arrays on a GPU, which have no buffer.

use std::ffi::{CStr, c_void};

use pyo3::exceptions::{PyBufferError, PyValueError};
use pyo3::prelude::*;

const READ_ONLY: u64 = 1;
const IS_COPIED: u64 = 2;

/// DLPack's `DLTensor`.
#[repr(C)]
struct Tensor {
    data: usize,
    device: [i32; 2],
    axes: i32,
    kind: u8,
    bits: u8,
    lanes: u16,
    shape: *const i64,
    strides: *const i64,
    offset: u64,
}

/// `DLManagedTensorVersioned`. The older `DLManagedTensor` begins with its tensor.
#[repr(C)]
struct Versioned {
    major: u32,
    minor: u32,
    manager: [*mut c_void; 2],
    flags: u64,
    tensor: Tensor,
}

/// An address, whether it may be written, DLPack's code, bits and lanes of a cell, a shape, and any strides.
type Described = (usize, bool, (u8, u8, u16), Vec<i64>, Option<Vec<i64>>);

/// What a capsule of DLPack describes. The capsule goes on owning that memory.
#[pyfunction]
pub fn describe_capsule(capsule: &Bound<'_, PyAny>) -> PyResult<Described> {
    // SAFETY: any object may be asked whether it is such a capsule.
    let content = |name: &CStr| unsafe {
        let is_valid = pyo3::ffi::PyCapsule_IsValid(capsule.as_ptr(), name.as_ptr()) != 0;
        is_valid.then(|| pyo3::ffi::PyCapsule_GetPointer(capsule.as_ptr(), name.as_ptr()))
    };
    // SAFETY: the name says what a capsule has. Every version begins with its number.
    unsafe {
        let (tensor, flags) = match (content(c"dltensor_versioned"), content(c"dltensor")) {
            (Some(versioned), _) if *versioned.cast::<u32>() == 1 => {
                let versioned = &*versioned.cast::<Versioned>();
                (&versioned.tensor, versioned.flags)
            }
            (_, Some(tensor)) => (&*tensor.cast::<Tensor>(), 0),
            _ => return Err(PyBufferError::new_err("it gives no capsule of version 0 or 1")),
        };
        let list = |first: *const i64| match usize::try_from(tensor.axes) {
            Ok(axes) if !first.is_null() => Some(std::slice::from_raw_parts(first, axes).to_vec()),
            _ => None,
        };
        Ok((
            tensor.data + tensor.offset as usize,
            flags & (READ_ONLY | IS_COPIED) == 0,
            (tensor.kind, tensor.bits, tensor.lanes),
            list(tensor.shape).unwrap_or_default(),
            list(tensor.strides),
        ))
    }
}

/// Lets the host read the managed memory at `address`.
#[pyfunction]
pub fn wait_for_kernels(py: Python<'_>, address: usize) -> PyResult<()> {
    let is_ready = py.detach(|| sheaf::make_ready_for_host(address));
    is_ready.then_some(()).ok_or_else(|| PyBufferError::new_err("its GPU has failed"))
}

/// Contiguous memory, as `sheaf._device.OnDevice` has it.
#[derive(FromPyObject)]
pub struct OnDevice {
    address: usize,
    nbytes: usize,
    is_writable: bool,
    /// What keeps the memory from being freed.
    #[pyo3(attribute("owner"))]
    _owner: Py<PyAny>,
}

impl OnDevice {
    /// Where its bytes are, and how many.
    pub fn extent(&self, is_written: bool) -> PyResult<(*mut u8, usize)> {
        if self.nbytes > 0 && sheaf::is_on_host(self.address) {
            return Err(PyValueError::new_err("its memory is on a device that CUDA does not know"));
        }
        if is_written && !self.is_writable {
            return Err(PyValueError::new_err("its memory is read-only"));
        }
        Ok((std::ptr::with_exposed_provenance_mut(self.address), self.nbytes))
    }
}
