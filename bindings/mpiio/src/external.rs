//! `external32`: numbers are big-endian in the file, and some are shorter than in memory.
//!
//! They are converted as they are copied from or to the caller's memory, so there is no buffer.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::RankMemory;

use crate::error::{Class, Result};
use crate::layout::Layout;
use crate::mpi::{Constructor, Datatype, Encoding, Number};

/// The most bytes that a number has.
const WIDEST: usize = 16;
/// How many numbers are converted at a time.
const BATCH: usize = 64;

/// The numbers that a datatype consists of, in order. Like a [`Layout`], it is never flattened.
#[derive(Clone)]
pub struct Signature {
    /// How many bytes they have in memory, and in the file.
    native: u64,
    pub external: u64,
    shape: SignatureShape,
}

#[derive(Clone)]
enum SignatureShape {
    Run(Number),
    Repeat(Arc<Signature>),
    /// Parts that are not empty, each with the native and external sizes of those before it.
    Sequence(Arc<[(u64, u64, Signature)]>),
}

/// A byte of the file's data, as part of a number.
struct NumberPosition {
    number: Number,
    /// Where that number starts among the bytes in memory.
    native: u64,
    /// Which of the number's bytes it is.
    within: usize,
    /// How many such numbers there are in a row, from this one.
    count: u64,
}

impl Signature {
    pub fn of(datatype: Datatype) -> Result<Self> {
        let description = datatype.describe();
        let parts = description.parts().iter().map(|part| Self::of(*part));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        Ok(match description.constructor {
            Constructor::Unknown => return Err(Class::TYPE.because("a datatype is null")),
            Constructor::TooLarge => return Err(Class::NO_MEMORY.because(crate::mpi::TOO_LARGE)),
            Constructor::Predefined => Self::predefined(description.fields)?,
            Constructor::Struct => {
                let counts = &description.numbers()[1..];
                Self::sequence(parts.iter().zip(counts).map(|(part, n)| part.times(*n as u64)))
            }
            _ => {
                parts[0].times((description.size as u64).checked_div(parts[0].native).unwrap_or(0))
            }
        })
    }

    pub fn predefined([first, second]: [Number; 2]) -> Result<Self> {
        let is_known = cfg!(target_endian = "little") && first.encoding != Encoding::Unknown;
        Class::DATA_REPRESENTATION.unless(is_known, "a datatype has no form in external32")?;
        let one = |number: Number| Self {
            native: number.native.into(),
            external: number.external.into(),
            shape: SignatureShape::Run(number),
        };
        Ok(match first == second {
            true => one(first).times(2),
            false => Self::sequence([one(first), one(second)]),
        })
    }

    fn sequence(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut listed = Vec::new();
        let mut native = 0;
        let mut external = 0;
        for part in parts.into_iter().filter(|part| part.native > 0) {
            let before = (native, external);
            native += part.native;
            external += part.external;
            listed.push((before.0, before.1, part));
        }
        match &listed[..] {
            [(.., only)] => only.clone(),
            _ => Self { native, external, shape: SignatureShape::Sequence(listed.into()) },
        }
    }

    pub fn times(&self, count: u64) -> Self {
        let shape = match self.shape {
            SignatureShape::Sequence(_) => SignatureShape::Repeat(self.clone().into()),
            _ => self.shape.clone(),
        };
        Self { native: self.native * count, external: self.external * count, shape }
    }

    /// The caller keeps `position` below the external size.
    fn find(&self, position: u64) -> NumberPosition {
        let (native, external, part) = match &self.shape {
            SignatureShape::Run(number) => {
                let size = u64::from(number.external);
                let index = position / size;
                let within = (position % size) as usize;
                let native = index * u64::from(number.native);
                let count = self.external / size - index;
                return NumberPosition { number: *number, native, within, count };
            }
            SignatureShape::Repeat(part) => {
                let index = position / part.external;
                (index * part.native, index * part.external, &**part)
            }
            SignatureShape::Sequence(parts) => {
                let index = parts.partition_point(|(_, before, _)| *before <= position) - 1;
                (parts[index].0, parts[index].1, &parts[index].2)
            }
        };
        let found = part.find(position - external);
        NumberPosition { native: native + found.native, ..found }
    }
}

/// The caller's data, converted to `external32`. Its positions count converted bytes, from zero.
pub struct Converted {
    signature: Signature,
    /// Where in `memory` the data is.
    layout: Layout,
    memory: Arc<dyn RankMemory>,
    /// Numbers of which only some bytes have been read from the file, by their position in memory.
    /// Each has the bytes so far, and a mask with a bit for each byte that has arrived.
    incomplete: Mutex<BTreeMap<u64, ([u8; WIDEST], u32)>>,
}

impl Converted {
    pub fn new(signature: Signature, layout: Layout, memory: Arc<dyn RankMemory>) -> Self {
        Self { signature, layout, memory, incomplete: Mutex::default() }
    }

    /// How many bytes of memory the whole numbers in the first `external` bytes have.
    pub fn bytes_in_memory(&self, external: u64) -> u64 {
        match external < self.signature.external {
            true => self.signature.find(external).native,
            false => self.signature.native,
        }
    }

    /// The runs of memory that hold `length` bytes of the data from `start` on. Each is an address,
    /// and the range that the run has among those bytes.
    fn runs(
        &self,
        start: u64,
        length: usize,
    ) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
        let mut done = 0;
        std::iter::from_fn(move || {
            let (address, run) =
                (done < length).then(|| self.layout.run_at(start + done as u64))?;
            let from = done;
            done += run.min((length - done) as u64) as usize;
            Some((address as u64, from..done))
        })
    }

    /// Converts whole numbers from `external32`, and writes them to the caller's memory.
    fn store(&self, at: &NumberPosition, external: &[u8]) {
        let number = at.number;
        let mut native = [0; BATCH * WIDEST];
        let native =
            &mut native[..external.len() / number.external as usize * number.native as usize];
        let numbers = native.chunks_exact_mut(number.native.into());
        for (into, from) in numbers.zip(external.chunks_exact(number.external.into())) {
            decode(number.encoding, from, into);
        }
        for (address, part) in self.runs(at.native, native.len()) {
            self.memory.write(address, &native[part]);
        }
    }

    /// Keeps part of a number until the rest has come, since a copy may end at any byte.
    fn store_part(&self, at: &NumberPosition, part: &[u8]) {
        let size = usize::from(at.number.external);
        let mut incomplete = self.incomplete.lock();
        let (mut bytes, mut known) = incomplete.remove(&at.native).unwrap_or_default();
        bytes[at.within..][..part.len()].copy_from_slice(part);
        known |= ((1 << part.len()) - 1) << at.within;
        match known.count_ones() as usize == size {
            true => self.store(at, &bytes[..size]),
            false => _ = incomplete.insert(at.native, (bytes, known)),
        }
    }
}

impl RankMemory for Converted {
    fn read(&self, mut position: u64, mut into: &mut [u8]) {
        let mut native = [0; BATCH * WIDEST];
        let mut external = [0; BATCH * WIDEST];
        while !into.is_empty() {
            let NumberPosition { number, native: start, within, count } =
                self.signature.find(position);
            let wide = usize::from(number.native);
            let narrow = usize::from(number.external);
            let count =
                (count.min(BATCH as u64) as usize).min((within + into.len()).div_ceil(narrow));
            for (address, part) in self.runs(start, count * wide) {
                self.memory.read(address, &mut native[part]);
            }
            let numbers = native.chunks_exact(wide).zip(external.chunks_exact_mut(narrow));
            numbers.take(count).for_each(|(from, into)| encode(number.encoding, from, into));
            let (filled, rest) = into.split_at_mut(into.len().min(count * narrow - within));
            filled.copy_from_slice(&external[within..][..filled.len()]);
            position += filled.len() as u64;
            into = rest;
        }
    }

    fn write(&self, mut position: u64, mut from: &[u8]) {
        while !from.is_empty() {
            let at = self.signature.find(position);
            let size = usize::from(at.number.external);
            let whole = (at.count.min(BATCH as u64) as usize).min(from.len() / size);
            let is_part = at.within > 0 || whole == 0;
            let length = if is_part { from.len().min(size - at.within) } else { whole * size };
            let (bytes, rest) = from.split_at(length);
            if is_part {
                self.store_part(&at, bytes)
            } else {
                self.store(&at, bytes)
            }
            position += length as u64;
            from = rest;
        }
    }
}

/// The fraction bits of an x87 `long double`. That format has the same sign and exponent as IEEE's
/// 128-bit one, followed by an explicit leading bit and 63 bits of fraction. IEEE's fraction has
/// [`EXTRA_BITS`] more.
const FRACTION: u128 = (1 << 63) - 1;
const EXTRA_BITS: u32 = 49;

/// As MPI says, an integer that is shorter in the file keeps its least significant bytes.
fn encode(encoding: Encoding, native: &[u8], external: &mut [u8]) {
    if let (Encoding::X87, Ok(bytes)) = (encoding, native.try_into()) {
        let bits = u128::from_le_bytes(bytes);
        let quad = (bits >> 64 & 0xffff) << 112 | (bits & FRACTION) << EXTRA_BITS;
        return external.copy_from_slice(&quad.to_be_bytes());
    }
    external.iter_mut().rev().zip(native).for_each(|(into, from)| *into = *from);
}

fn decode(encoding: Encoding, external: &[u8], native: &mut [u8]) {
    if let (Encoding::X87, Ok(bytes)) = (encoding, external.try_into()) {
        let quad = u128::from_be_bytes(bytes);
        let top = quad >> 112;
        let fraction = quad >> EXTRA_BITS & FRACTION;
        // A NaN must not lose all of its fraction, which would make it an infinity.
        let is_nan = top & 0x7fff == 0x7fff && quad << 16 != 0;
        let fraction = if is_nan && fraction == 0 { 1 << 62 } else { fraction };
        let leading = u128::from(top & 0x7fff != 0) << 63;
        return native.copy_from_slice(&(top << 64 | leading | fraction).to_le_bytes());
    }
    let is_negative = encoding == Encoding::Signed && external[0] >= 0x80;
    let (low, high) = native.split_at_mut(external.len());
    low.iter_mut().zip(external.iter().rev()).for_each(|(into, from)| *into = *from);
    high.fill(if is_negative { 0xff } else { 0 });
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    struct Bytes(Mutex<Vec<u8>>);

    impl RankMemory for Bytes {
        fn read(&self, position: u64, into: &mut [u8]) {
            into.copy_from_slice(&self.0.lock()[position as usize..][..into.len()]);
        }

        fn write(&self, position: u64, from: &[u8]) {
            self.0.lock()[position as usize..][..from.len()].copy_from_slice(from);
        }
    }

    /// Pairs of a `long` and a `short`, each padded to 16 bytes.
    fn pairs(bytes: Vec<u8>) -> (Converted, Arc<Bytes>) {
        let long = Number { encoding: Encoding::Signed, native: 8, external: 4 };
        let short = Number { encoding: Encoding::Plain, native: 2, external: 2 };
        let (count, memory) = (bytes.len() / 16, Arc::new(Bytes(bytes.into())));
        let signature = Signature::predefined([long, short]).expect("both are known");
        let layout = Layout::dense(10).repeat(count as i64, 16);
        (Converted::new(signature.times(count as u64), layout, memory.clone()), memory)
    }

    proptest! {
        #[test]
        fn copies_may_end_at_any_byte_and_come_in_any_order(
            values in prop::collection::vec(any::<(i32, i16)>(), 1..40),
            step in 1..20usize,
        ) {
            let (mut native, mut external) = (Vec::new(), Vec::new());
            for (long, short) in values {
                native.extend([&i64::from(long).to_le_bytes(), &short.to_le_bytes()[..], &[0; 6]].concat());
                external.extend([&long.to_be_bytes(), &short.to_be_bytes()[..]].concat());
            }
            let ((source, _), (target, landed)) = (pairs(native.clone()), pairs(vec![0; native.len()]));
            for (index, expected) in external.chunks(step).enumerate().rev() {
                let mut found = vec![0; expected.len()];
                source.read((index * step) as u64, &mut found);
                prop_assert_eq!(&found, expected);
                target.write((index * step) as u64, expected);
            }
            prop_assert_eq!(&*landed.0.lock(), &native);
        }
    }
}
