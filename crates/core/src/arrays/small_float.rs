//! Floats of 16 and 8 bits, for which Rust has no types.

/// How such a float is laid out, below its sign.
#[derive(Clone, Copy)]
pub(super) struct SmallFloat {
    exponent_bits: u32,
    fraction_bits: u32,
    /// Without an infinity, the highest exponent has numbers too, and only all ones is NaN.
    has_infinity: bool,
}

impl SmallFloat {
    pub const FLOAT16: Self = Self { exponent_bits: 5, fraction_bits: 10, has_infinity: true };
    pub const BFLOAT16: Self = Self { exponent_bits: 8, fraction_bits: 7, has_infinity: true };
    pub const E4M3FN: Self = Self { exponent_bits: 4, fraction_bits: 3, has_infinity: false };
    pub const E5M2: Self = Self { exponent_bits: 5, fraction_bits: 2, has_infinity: true };

    /// The bytes of the nearest value to `number`, unless that is out of range.
    pub fn bytes_of(self, number: f64) -> Option<Vec<u8>> {
        let sign_at = self.exponent_bits + self.fraction_bits;
        let bits =
            u16::from(number.is_sign_negative()) << sign_at | self.magnitude(number.abs())?;
        Some(if sign_at < 8 { vec![bits as u8] } else { bits.to_ne_bytes().to_vec() })
    }

    fn magnitude(self, number: f64) -> Option<u16> {
        let highest_exponent = ((1 << self.exponent_bits) - 1) << self.fraction_bits;
        let all_ones = highest_exponent | ((1 << self.fraction_bits) - 1);
        if number.is_nan() {
            let quiet = highest_exponent | 1 << (self.fraction_bits - 1);
            return Some(if self.has_infinity { quiet } else { all_ones });
        }
        if number.is_infinite() {
            return self.has_infinity.then_some(highest_exponent);
        }
        let least_exponent = 2 - (1 << (self.exponent_bits - 1));
        let exponent = ((number.to_bits() >> 52) as i32 - 1023).max(least_exponent);
        let step = 2_f64.powi(exponent - self.fraction_bits as i32);
        // A normal number's leading 1 is among its steps. It adds one to the exponent, as a carry does.
        let steps = (number / step).round_ties_even() as u32;
        let bits = (((exponent - least_exponent) as u32) << self.fraction_bits) + steps;
        let first_special = if self.has_infinity { highest_exponent } else { all_ones };
        u16::try_from(bits).ok().filter(|bits| *bits < first_special)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_has_the_bits_that_numpy_gives_it() {
        let numbers = [0.0, 1.0, 0.1, 448.0, 65504.0, 1e20, 6e-8, f64::INFINITY, f64::NAN];
        const NONE: u16 = u16::MAX;
        for (format, expected) in [
            (SmallFloat::FLOAT16, [0, 0x3c00, 0x2e66, 0x5f00, 0x7bff, NONE, 1, 0x7c00, 0x7e00]),
            (
                SmallFloat::BFLOAT16,
                [0, 0x3f80, 0x3dcd, 0x43e0, 0x4780, 0x60ad, 0x3381, 0x7f80, 0x7fc0],
            ),
            (SmallFloat::E4M3FN, [0, 0x38, 0x1d, 0x7e, NONE, NONE, 0, NONE, 0x7f]),
            (SmallFloat::E5M2, [0, 0x3c, 0x2e, 0x5f, NONE, NONE, 0, 0x7c, 0x7e]),
        ] {
            assert_eq!(numbers.map(|number| format.magnitude(number).unwrap_or(NONE)), expected);
        }
        assert_eq!(SmallFloat::FLOAT16.bytes_of(-2.0).unwrap(), 0xc000_u16.to_ne_bytes());
        assert_eq!(SmallFloat::E4M3FN.bytes_of(-2.0).unwrap(), [0xc0]);
    }
}
