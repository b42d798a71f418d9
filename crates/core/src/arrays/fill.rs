//! The `_FillValue` of an array, as the bytes of one cell.

use super::small_float::SmallFloat;
use super::{Array, Element, Metadata, Value};

/// The name of the attribute, which is netCDF's.
const FILL_VALUE: &str = "_FillValue";

/// The bytes of a cell of `array` that has its fill value, or why there are none.
pub(super) fn fill_cell(array: &Array, metadata: &Metadata) -> Result<Vec<u8>, String> {
    let Some(value) = metadata.array(&array.name).attributes.get(FILL_VALUE) else {
        return Err(format!(
            "an array that some rank omits must be covered by the others, or have a {FILL_VALUE}"
        ));
    };
    let unfit = || format!("its {FILL_VALUE}, {value}, is no value of {}", array.element);
    cell_of(array.element, value).ok_or_else(unfit)
}

/// The bytes of a cell of this type that has this `value`, if the type can hold that.
pub fn cell_of(element: Element, value: &Value) -> Option<Vec<u8>> {
    match element {
        Element::Int8 => integer::<i8>(value),
        Element::Int16 => integer::<i16>(value),
        Element::Int32 => integer::<i32>(value),
        Element::Int64 => integer::<i64>(value),
        Element::Uint8 => integer::<u8>(value),
        Element::Uint16 => integer::<u16>(value),
        Element::Uint32 => integer::<u32>(value),
        Element::Uint64 => integer::<u64>(value),
        Element::Float32 => narrowed(reals(value, 1)?),
        Element::Complex64 => narrowed(reals(value, 2)?),
        Element::Float64 => Some(bytemuck::cast_slice(&reals(value, 1)?).to_vec()),
        Element::Complex128 => Some(bytemuck::cast_slice(&reals(value, 2)?).to_vec()),
        Element::Char => character(value),
        Element::Bool => integer::<u8>(value).filter(|cell| cell[0] <= 1),
        Element::Float16 => SmallFloat::FLOAT16.bytes_of(reals(value, 1)?[0]),
        Element::Bfloat16 => SmallFloat::BFLOAT16.bytes_of(reals(value, 1)?[0]),
        Element::Float8E4m3fn => SmallFloat::E4M3FN.bytes_of(reals(value, 1)?[0]),
        Element::Float8E5m2 => SmallFloat::E5M2.bytes_of(reals(value, 1)?[0]),
    }
}

/// An empty text stands for the byte 0, which no text can have.
fn character(value: &Value) -> Option<Vec<u8>> {
    match value {
        Value::Text(text) if text.len() <= 1 => Some(vec![text.bytes().next().unwrap_or(0)]),
        _ => integer::<u8>(value),
    }
}

fn integer<T: TryFrom<i128> + bytemuck::Pod>(value: &Value) -> Option<Vec<u8>> {
    let number = match value {
        Value::Integers(numbers) if numbers.len() == 1 => i128::from(numbers[0]),
        Value::Reals(numbers) if numbers.len() == 1 && numbers[0].fract() == 0.0 => {
            numbers[0] as i128
        }
        _ => return None,
    };
    Some(bytemuck::bytes_of(&T::try_from(number).ok()?).to_vec())
}

/// The `parts` of a real or complex number. An imaginary part that is left out is zero.
fn reals(value: &Value, parts: usize) -> Option<Vec<f64>> {
    let mut numbers = match value {
        Value::Integers(numbers) => numbers.iter().map(|&number| number as f64).collect(),
        Value::Reals(numbers) => numbers.clone(),
        Value::Text(_) => return None,
    };
    if numbers.len() > parts {
        return None;
    }
    numbers.resize(parts, 0.0);
    Some(numbers)
}

fn narrowed(numbers: Vec<f64>) -> Option<Vec<u8>> {
    let narrow = |wide: f64| Some(wide as f32).filter(|it| it.is_finite() == wide.is_finite());
    let numbers: Vec<f32> = numbers.into_iter().map(narrow).collect::<Option<_>>()?;
    Some(bytemuck::cast_slice(&numbers).to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fill_value_becomes_a_cell_only_if_the_type_can_hold_it() {
        let cell = |element, value: Value| cell_of(element, &value);
        assert_eq!(cell(Element::Int16, (-999.0).into()).unwrap(), (-999i16).to_ne_bytes());
        assert_eq!(cell(Element::Float32, 1e20.into()).unwrap(), 1e20f32.to_ne_bytes());
        assert_eq!(cell(Element::Float64, 3.into()).unwrap(), 3f64.to_ne_bytes());
        let complex = [2f32.to_ne_bytes(), [0; 4]].concat();
        assert_eq!(cell(Element::Complex64, 2.0.into()).unwrap(), complex);
        assert_eq!(cell(Element::Char, "?".into()).unwrap(), b"?");
        assert_eq!(cell(Element::Bool, 1.into()).unwrap(), [1]);
        assert_eq!(cell(Element::Bfloat16, 1.into()).unwrap(), 0x3f80_u16.to_ne_bytes());
        for (element, value) in [
            (Element::Char, "none".into()),
            (Element::Bool, 2.into()),
            (Element::Float16, 1e20.into()),
            (Element::Uint8, (-1).into()),
            (Element::Int32, 0.5.into()),
            (Element::Int32, f64::NAN.into()),
            (Element::Int64, 1e30.into()),
            (Element::Float32, 1e300.into()),
            (Element::Float64, "none".into()),
            (Element::Float64, Value::Reals(vec![1.0, 2.0])),
        ] {
            assert_eq!(cell(element, value), None);
        }
    }
}
