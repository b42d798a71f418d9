//! A block of an array, together with the memory that holds it.
//!
//! Making a view checks nothing. A bad one is found in the call, so that it fails on all ranks.

#![allow(unsafe_code)]

use std::marker::PhantomData;

use sheaf_core::arrays::{Block, Element};

use crate::cells::Cells;
use crate::device::{REFUSAL, is_on_device};
use crate::memory::Region;

/// A type of which arrays can be made. A complex number is a pair, with its real part first.
pub trait ArrayElement: bytemuck::Pod {
    /// The type's name in a checkpoint.
    const ELEMENT: Element;
}

macro_rules! cells {
    ($($cell:ty => $element:ident),*) => {
        $(impl ArrayElement for $cell { const ELEMENT: Element = Element::$element; })*
    };
}

cells! {
    i8 => Int8, i16 => Int16, i32 => Int32, i64 => Int64,
    u8 => Uint8, u16 => Uint16, u32 => Uint32, u64 => Uint64,
    f32 => Float32, f64 => Float64, [f32; 2] => Complex64, [f64; 2] => Complex128
}

macro_rules! wrapped_cells {
    ($($(#[$doc:meta])* $element:ident($bits:ty)),*) => {$(
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
        #[repr(transparent)]
        pub struct $element(pub $bits);

        // SAFETY: it is an integer under another name.
        unsafe impl bytemuck::Zeroable for $element {}
        // SAFETY: likewise.
        unsafe impl bytemuck::Pod for $element {}

        cells! { $element => $element }
    )*};
}

wrapped_cells! {
    /// One byte of a text. The array's fastest axis is the length of its texts.
    Char(u8),
    /// 0 or 1. A `bool` will not do, since a load could give it any byte that C has saved.
    Bool(u8),
    /// The bits of an IEEE float of half precision. `bytemuck::cast_slice` gives these for `half::f16`.
    Float16(u16),
    /// The bits of a bfloat16.
    Bfloat16(u16),
    /// The bits of a float with 4 bits of exponent, and no infinity.
    Float8E4m3fn(u8),
    /// The bits of a float with 5 bits of exponent.
    Float8E5m2(u8)
}

/// A block to be saved from where it is.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(crate) block: &'a Block,
    pub(crate) region: Region,
    element: Element,
    cells: PhantomData<&'a [u8]>,
}

/// A block to be loaded where it is.
pub struct ViewMut<'a> {
    pub(crate) view: View<'a>,
    /// If its memory is a copy, the cells that get its values after the load.
    pub(crate) stands_for: Option<&'a [Cells]>,
}

impl<'a> View<'a> {
    /// `cells` are the block with its halo. If they do not fit it, the call fails on all ranks.
    pub fn new<T: ArrayElement>(block: &'a Block, cells: &'a [T]) -> Self {
        Self { block, region: Region::of(cells), element: T::ELEMENT, cells: PhantomData }
    }

    /// As [`Self::new`], for memory that another language holds.
    ///
    /// # Safety
    /// `start` must be null, or valid for reading `bytes` for as long as the view is used.
    pub unsafe fn from_raw(block: &'a Block, start: *const u8, bytes: usize) -> Self {
        let element = block.array().element;
        Self { block, region: Region::new(start, bytes), element, cells: PhantomData }
    }

    /// What is wrong with it, if anything.
    pub(crate) fn check(&self) -> Result<(), String> {
        let (array, needed, held) =
            (self.block.array(), self.block.memory_bytes()?, self.region.length);
        if self.element != array.element {
            return Err(format!("its memory for {array} holds {}", self.element));
        }
        if needed != held as u64 {
            return Err(format!(
                "its block of {array} takes {needed} bytes with its halo, but its memory has {held}"
            ));
        }
        if held > 0 && is_on_device(self.region.start) {
            return Err(format!("its array {} {REFUSAL}", array.name));
        }
        Ok(())
    }
}

impl<'a> ViewMut<'a> {
    /// `cells` are the block with its halo. If they do not fit it, the call fails on all ranks.
    pub fn new<T: ArrayElement>(block: &'a Block, cells: &'a mut [T]) -> Self {
        let region = Region::new(cells.as_mut_ptr().cast(), size_of_val(cells));
        Self {
            view: View { block, region, element: T::ELEMENT, cells: PhantomData },
            stands_for: None,
        }
    }

    /// As [`Self::new`], for memory that another language holds.
    ///
    /// # Safety
    /// The view's memory must be valid for writing too, and used by nothing else meanwhile.
    pub unsafe fn from_view(view: View<'a>) -> Self {
        Self { view, stands_for: None }
    }

    /// Says that its memory is a copy, from which a binding will fill these `cells`.
    #[doc(hidden)]
    pub fn standing_for(self, cells: Option<&'a [Cells]>) -> Self {
        Self { stands_for: cells, ..self }
    }
}
