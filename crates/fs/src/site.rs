//! Checking that the folders which the settings name are there.

use std::fs;
use std::path::Path;

use sheaf_core::SheafError;
use sheaf_core::file_errors::{file_error, folder_error};
use sheaf_net::os::{Location, Site};

use crate::names::from_folder::FromFolder;

/// Fails unless `from`, which `SHEAF_FROM` names, is a directory.
pub fn check_from(from: &Path) -> Result<(), SheafError> {
    let unusable = |error| file_error("start from", &from.display().to_string(), &error);
    FromFolder::new(from).open().map(drop).map_err(unusable)
}

/// Loads a cluster file, or checks that a folder exists.
pub fn open_site(location: &Location) -> Result<Site, SheafError> {
    let site = Site::for_rank(location)?;
    if site.cluster.folder.is_some() {
        // With the final slash, anything but a directory is an error.
        let dir = site.path.join("");
        fs::metadata(&dir).map_err(|why| folder_error(&dir.display().to_string(), &why))?;
    }
    if let Some(from) = &site.from {
        check_from(from)?;
    }
    Ok(site)
}
