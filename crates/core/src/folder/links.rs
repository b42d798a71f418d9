//! A symbolic link on the way to a checkpoint. Workflows make those to stage a restart, so such a link
//! is neither damage nor the absence of a checkpoint.

use super::{CHECKPOINTS_SUFFIX, OWN_DIR, parse_checkpoint};
use crate::{SheafError, Status};

const ADVICE: &str = "is a symbolic link, and Sheaf follows none in its folder. To start from \
    another folder, name that with SHEAF_FROM. To save there, name it with SHEAF_STORE";

/// The error for a symbolic link at `path` in a folder, if checkpoints could be at or below that.
pub fn link_on_the_way(path: &str) -> Option<SheafError> {
    let parts = path.split('/').skip_while(|part| !part.ends_with(CHECKPOINTS_SUFFIX));
    let is_on_the_way = match Vec::from_iter(parts)[..] {
        [OWN_DIR, ..] => false,
        [] | [_] => true,
        [_, number] => parse_checkpoint(number).is_some(),
        _ => false,
    };
    is_on_the_way.then(|| Status::Invalid.because(format!("{path} {ADVICE}")))
}

/// Whether `error` has come from [`link_on_the_way`].
pub fn is_link_on_the_way(error: &SheafError) -> bool {
    error.status == Status::Invalid && error.message.contains(ADVICE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_within_a_checkpoint_or_sheafs_own_directories_is_not_on_the_way() {
        for path in ["INPUT", "a/f.sheaf", "f.sheaf/60"] {
            assert!(is_link_on_the_way(&link_on_the_way(path).unwrap()));
        }
        for path in [".sheaf", ".sheaf/runs", "f.sheaf/.work", "f.sheaf/60/group-1"] {
            assert_eq!(link_on_the_way(path), None);
        }
    }
}
