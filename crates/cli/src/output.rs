//! The option by which a command prints for a program, and not for a person.

use std::fmt::Display;

use anyhow::Result;
use serde::Serialize;

use crate::show;

#[derive(clap::Args)]
pub struct Output {
    // Gives output that a program can parse. It is off because people read tables more easily. Turn
    // it on in scripts. Nothing was measured, and it has no journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Output {
    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Prints a result, for a program or for a person.
    pub fn print(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { show::line(serde_json::to_string(value)?) } else { show::line(text) }
    }
}
