//! What a netCDF file says of itself, in any of its formats.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use sheaf_core::arrays::Element;

/// The types that both netCDF and Sheaf have, in the order in which netCDF numbers them from 1.
const TYPES: [Element; 11] = [
    Element::Int8,
    Element::Char,
    Element::Int16,
    Element::Int32,
    Element::Float32,
    Element::Float64,
    Element::Uint8,
    Element::Uint16,
    Element::Uint32,
    Element::Int64,
    Element::Uint64,
];

/// The type that has this number in netCDF.
pub fn element_of(code: u64) -> Option<Element> {
    TYPES.get(usize::try_from(code.checked_sub(1)?).ok()?).copied()
}

/// The reverse of [`element_of`].
pub fn code_of(element: Element) -> Option<u32> {
    (1..).zip(TYPES).find(|(_, known)| *known == element).map(|(code, _)| code)
}

/// Turns `cells` from this machine's byte order into that of the classic formats, or back.
pub fn swap_bytes(element: Element, cells: &mut [u8]) {
    macro_rules! swap {
        ($word:ty) => {
            for cell in cells.as_chunks_mut().0 {
                *cell = <$word>::from_ne_bytes(*cell).to_be_bytes();
            }
        };
    }
    match element.size() {
        2 => swap!(u16),
        4 => swap!(u32),
        8 => swap!(u64),
        _ => {}
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dimension {
    pub name: String,
    pub length: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attribute {
    pub name: String,
    pub element: Element,
    /// In this machine's byte order.
    pub cells: Vec<u8>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Variable {
    pub name: String,
    pub element: Element,
    /// Places among the dataset's dimensions, the slowest first.
    pub dimensions: Vec<usize>,
    pub attributes: Vec<Attribute>,
}

/// A cell of `variable` as netCDF fills it: its attribute `_FillValue`, or else the default of its type.
pub fn fill_value(variable: &Variable) -> Vec<u8> {
    const REAL: f64 = 9.969_209_968_386_869e36;
    let is_one_cell = |it: &&Attribute| {
        it.element == variable.element && it.cells.len() as u64 == it.element.size()
    };
    let own = variable.attributes.iter().find(|it| it.name == "_FillValue").filter(is_one_cell);
    match (own, variable.element) {
        (Some(attribute), _) => attribute.cells.clone(),
        (_, Element::Int8) => (-i8::MAX).to_ne_bytes().into(),
        (_, Element::Int16) => (-i16::MAX).to_ne_bytes().into(),
        (_, Element::Int32) => (-i32::MAX).to_ne_bytes().into(),
        (_, Element::Int64) => (1 - i64::MAX).to_ne_bytes().into(),
        (_, Element::Uint8) => u8::MAX.to_ne_bytes().into(),
        (_, Element::Uint16) => u16::MAX.to_ne_bytes().into(),
        (_, Element::Uint32) => u32::MAX.to_ne_bytes().into(),
        (_, Element::Uint64) => (u64::MAX - 1).to_ne_bytes().into(),
        (_, Element::Float32) => (REAL as f32).to_ne_bytes().into(),
        (_, Element::Float64) => REAL.to_ne_bytes().into(),
        (_, element) => vec![0; element.size() as usize],
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Dataset {
    pub dimensions: Vec<Dimension>,
    /// The dimension along which a classic file has records.
    pub unlimited: Option<usize>,
    pub attributes: Vec<Attribute>,
    pub variables: Vec<Variable>,
}

impl Dataset {
    /// The cells of `variable` along each axis, the slowest first.
    pub fn shape(&self, variable: &Variable) -> Vec<u64> {
        variable.dimensions.iter().map(|&at| self.dimensions[at].length).collect()
    }

    pub fn has_records(&self, variable: &Variable) -> bool {
        self.unlimited.is_some() && variable.dimensions.first() == self.unlimited.as_ref()
    }
}

/// What a user has chosen to do without. An attribute is `ARRAY:NAME`, or `:NAME` for the whole file's.
#[derive(Debug, Default)]
pub struct LeftOut {
    names: BTreeSet<String>,
    unmet: BTreeSet<String>,
}

impl LeftOut {
    /// Leaves out whatever has one of these `names`.
    pub fn new(names: impl IntoIterator<Item = String>) -> Self {
        let names = BTreeSet::from_iter(names);
        Self { unmet: names.clone(), names }
    }

    pub(crate) fn has(&mut self, name: &str) -> bool {
        self.unmet.remove(name);
        self.names.contains(name)
    }

    /// Refuses a name that has been mistyped.
    pub(crate) fn check_all_met(&self) -> Result<()> {
        let unmet = Vec::from_iter(self.unmet.iter().map(String::as_str)).join(", ");
        ensure!(self.unmet.is_empty(), "it has no {unmet} to leave out");
        Ok(())
    }
}

/// The netCDF library brings a `name` into Unicode's form NFC before it looks for it, and so finds no other.
/// The error is about the array or attribute of this `full_name`.
pub fn check_composed(name: &str, full_name: &str) -> Result<()> {
    let why = || format!("uses the name {name}, which netCDF finds only in Unicode's form NFC");
    ensure!(unicode_normalization::is_nfc(name), unfit(full_name, why()));
    Ok(())
}

/// The error for something of this `name` that the other side cannot have.
pub fn unfit(name: &str, why: impl std::fmt::Display) -> anyhow::Error {
    anyhow::anyhow!("{name} {why}. To leave it out, add --without '{name}'")
}
