//! The types of cells.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The type of an array's cells, in the machine's byte order. In JSON the names are numpy's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Element {
    Int8,
    Int16,
    Int32,
    Int64,
    Uint8,
    Uint16,
    Uint32,
    Uint64,
    Float32,
    Float64,
    Complex64,
    Complex128,
    /// One byte of a text. The array's fastest axis is the length of its texts, as in netCDF.
    #[serde(rename = "S1")]
    Char,
    /// One byte, which is 0 or 1.
    Bool,
    Float16,
    Bfloat16,
    /// It has no infinity.
    #[serde(rename = "float8_e4m3fn")]
    Float8E4m3fn,
    #[serde(rename = "float8_e5m2")]
    Float8E5m2,
}

impl Element {
    /// Every type, in the order in which the C interface numbers them from 1.
    pub const ALL: [Self; 18] = [
        Self::Int8,
        Self::Int16,
        Self::Int32,
        Self::Int64,
        Self::Uint8,
        Self::Uint16,
        Self::Uint32,
        Self::Uint64,
        Self::Float32,
        Self::Float64,
        Self::Complex64,
        Self::Complex128,
        Self::Char,
        Self::Bool,
        Self::Float16,
        Self::Bfloat16,
        Self::Float8E4m3fn,
        Self::Float8E5m2,
    ];

    /// The bytes in one cell.
    pub fn size(self) -> u64 {
        match self {
            Self::Int8
            | Self::Uint8
            | Self::Char
            | Self::Bool
            | Self::Float8E4m3fn
            | Self::Float8E5m2 => 1,
            Self::Int16 | Self::Uint16 | Self::Float16 | Self::Bfloat16 => 2,
            Self::Int32 | Self::Uint32 | Self::Float32 => 4,
            Self::Int64 | Self::Uint64 | Self::Float64 | Self::Complex64 => 8,
            Self::Complex128 => 16,
        }
    }
}

impl fmt::Display for Element {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Float8E4m3fn => formatter.write_str("float8_e4m3fn"),
            Self::Float8E5m2 => formatter.write_str("float8_e5m2"),
            _ => formatter.write_str(&format!("{self:?}").to_lowercase()),
        }
    }
}
