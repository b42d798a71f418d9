//! What a person sees: lines, tables, sizes and progress.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;

/// Prints a line, and unlike `println!` does not panic if nobody is reading.
pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}
