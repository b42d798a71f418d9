//! The refusal of a path at which its user has put an older checkpoint, or the signpost of one.

use crate::{Checkpoint, FileName, SheafError, Status};

/// Why `file` is not opened by its `path`, which has another checkpoint than the `newest`: this one, if it is kept.
pub fn put_back_refusal(
    path: &dyn std::fmt::Display,
    file: &FileName,
    at_path: Option<Checkpoint>,
    newest: Checkpoint,
) -> SheafError {
    let (found, remedy) = match at_path {
        Some(number) => {
            (format!("checkpoint {number}"), format!("sheaf rm {file} --after {number}"))
        }
        None => {
            ("a checkpoint that is no longer kept".into(), format!("sheaf import {path} {file}"))
        }
    };
    Status::Conflict.because(format!(
        "cannot open {file}: {path} is {found}, but the newest is checkpoint {newest}. Somebody may have \
         put it back, or have copied one run's files over another's. To go on from what is at the path, \
         run `{remedy}`. To go on from checkpoint {newest}, move {path} away, and restart"
    ))
}
