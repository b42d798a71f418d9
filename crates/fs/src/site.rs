//! Checking that the folders which the settings name are there, and may be stores.

use std::path::Path;
use std::{fs, io};

use sheaf_core::SheafError;
use sheaf_core::file_errors::{file_error, folder_error};
use sheaf_net::os::{Location, PathMeaning, Site};

use crate::names::from_folder::FromFolder;

/// Fails unless `from`, which `SHEAF_FROM` names, is a directory.
pub fn check_from(from: &Path) -> Result<(), SheafError> {
    let unusable = |error| file_error("start from", &from.display().to_string(), &error);
    FromFolder::new(from).open().map(drop).map_err(unusable)
}

/// Fails if the `store`, or the folder to start `from`, is a directory that cannot be one.
pub(crate) fn check_meanings(store: &Path, from: Option<&Path>) -> Result<(), SheafError> {
    let check = |variable: &str, path: &Path| {
        let shown = format!("{} as {variable}", path.display());
        let meaning = PathMeaning::of(path);
        let checked = meaning.and_then(|it| it.check_may_be_store().map_err(io::Error::other));
        checked.map_err(|error| file_error("use", &shown, &error))
    };
    check("SHEAF_STORE", store)?;
    from.map_or(Ok(()), |from| check("SHEAF_FROM", from))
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
