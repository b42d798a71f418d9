//! A checkpoint's bytes as the numbers that they stand for.

use std::fmt;

use serde::{Serialize, Serializer};
use sheaf_core::arrays::{Array, Element, Order};

use crate::shared::Source;

/// The arrays of a checkpoint with their offsets, or else all its bytes as one.
pub fn arrays_of(source: &Source) -> Vec<(Array, u64)> {
    match source.arrays.is_empty() {
        true => vec![(bytes_as_array(source.kept.size), 0)],
        false => source.arrays.iter().map(|(array, offset)| (array.clone(), offset)).collect(),
    }
}

pub fn bytes_as_array(size: u64) -> Array {
    Array { name: "(bytes)".into(), element: Element::Uint8, order: Order::C, shape: vec![size] }
}

/// The value of one cell.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Number {
    Integer(i128),
    Real(f64),
    Complex(f64, f64),
}

impl Number {
    /// The value of a `cell` of this type.
    #[inline(always)]
    pub fn of(element: Element, cell: &[u8]) -> Self {
        macro_rules! read {
            ($number:ty, $at:expr) => {
                <$number>::from_ne_bytes(cell.as_chunks().0[$at]).into()
            };
        }
        match element {
            Element::Int8 => Self::Integer(read!(i8, 0)),
            Element::Int16 => Self::Integer(read!(i16, 0)),
            Element::Int32 => Self::Integer(read!(i32, 0)),
            Element::Int64 => Self::Integer(read!(i64, 0)),
            Element::Uint8 | Element::Char | Element::Bool => Self::Integer(read!(u8, 0)),
            Element::Uint16 => Self::Integer(read!(u16, 0)),
            Element::Uint32 => Self::Integer(read!(u32, 0)),
            Element::Uint64 => Self::Integer(read!(u64, 0)),
            Element::Float32 => Self::Real(read!(f32, 0)),
            Element::Float64 => Self::Real(read!(f64, 0)),
            Element::Complex64 => Self::Complex(read!(f32, 0), read!(f32, 1)),
            Element::Complex128 => Self::Complex(read!(f64, 0), read!(f64, 1)),
            Element::Float16 => Self::Real(small_float(read!(u16, 0), 5, 10, true)),
            Element::Bfloat16 => Self::Real(small_float(read!(u16, 0), 8, 7, true)),
            Element::Float8E4m3fn => Self::Real(small_float(read!(u8, 0), 4, 3, false)),
            Element::Float8E5m2 => Self::Real(small_float(read!(u8, 0), 5, 2, true)),
        }
    }

    /// How far it is from an `other` of its type. That is NaN if either is.
    #[inline(always)]
    pub fn distance(self, other: Self) -> f64 {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.abs_diff(b) as u64 as f64,
            (Self::Real(a), Self::Real(b)) => (a - b).abs(),
            (Self::Complex(a, i), Self::Complex(b, j)) => (a - b).hypot(i - j),
            _ => f64::NAN,
        }
    }
}

/// Without an infinity, the highest exponent has numbers too, and only all ones is NaN.
fn small_float(bits: i32, exponent_bits: i32, fraction_bits: i32, has_infinity: bool) -> f64 {
    let (highest, full) = ((1 << exponent_bits) - 1, (1 << fraction_bits) - 1);
    let (exponent, fraction) = ((bits >> fraction_bits) & highest, bits & full);
    let steps = if exponent == 0 { fraction } else { fraction + full + 1 };
    let magnitude = match exponent == highest {
        true if has_infinity && fraction == 0 => f64::INFINITY,
        true if has_infinity || fraction == full => f64::NAN,
        _ => f64::from(steps) * 2_f64.powi(exponent.max(1) - highest / 2 - fraction_bits),
    };
    if bits >> (exponent_bits + fraction_bits) == 0 { magnitude } else { -magnitude }
}

impl fmt::Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(number) => write!(formatter, "{number}"),
            Self::Real(number) => write!(formatter, "{number:?}"),
            Self::Complex(real, imaginary) => write!(formatter, "{real:?}{imaginary:+?}i"),
        }
    }
}

/// JSON lacks three numbers, which are spelt as in attributes.
impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Integer(number) => serializer.serialize_i128(number),
            Self::Real(f64::INFINITY) => serializer.serialize_str("Infinity"),
            Self::Real(f64::NEG_INFINITY) => serializer.serialize_str("-Infinity"),
            Self::Real(number) if number.is_nan() => serializer.serialize_str("NaN"),
            Self::Real(number) => serializer.serialize_f64(number),
            Self::Complex(real, imaginary) => {
                [real, imaginary].map(Self::Real).serialize(serializer)
            }
        }
    }
}

#[test]
fn every_small_float_has_the_value_from_which_it_is_made() {
    use Element::{Bfloat16, Float8E4m3fn, Float8E5m2, Float16};
    for (element, not_numbers) in
        [(Float16, 2046), (Bfloat16, 254), (Float8E4m3fn, 2), (Float8E5m2, 6)]
    {
        let size = element.size() as usize;
        let cells = (0..1_u32 << (8 * size)).map(|bits| bits.to_le_bytes()[..size].to_vec());
        let comes_back = |cell: &Vec<u8>| match Number::of(element, cell) {
            Number::Real(real) if !real.is_nan() => {
                sheaf_core::arrays::cell_of(element, &real.into()).as_ref() == Some(cell)
            }
            _ => false,
        };
        assert_eq!(cells.filter(|cell| !comes_back(cell)).count(), not_numbers, "{element}");
    }
}
