//! The options by which `export` and `import` choose between plain bytes and netCDF.

use anyhow::{Result, ensure};
use sheaf_netcdf::LeftOut;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// The checkpoint's bytes as they are, with the list of any arrays beside them
    Raw,
    /// Named arrays as netCDF's variables, with their dimensions and attributes
    Netcdf,
}

#[derive(clap::Args)]
pub struct Without {
    /// With netCDF, leave out these arrays, or attributes such as t:units and :title
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    without: Vec<String>,
}

impl Without {
    pub fn left_out(&self) -> LeftOut {
        LeftOut::new(self.without.clone())
    }

    /// Refuses this option, and an `other` that needs netCDF, since nothing is being converted.
    pub fn refuse(&self, other: Option<&str>) -> Result<()> {
        let option = other.or((!self.without.is_empty()).then_some("--without"));
        ensure!(
            option.is_none(),
            "{} needs named arrays, and --format netcdf",
            option.unwrap_or_default()
        );
        Ok(())
    }
}
