//! Which paths this process's settings give to Sheaf.

use std::sync::LazyLock;

use sheaf_core::FileName;
use sheaf_paths::Routes;

pub static ROUTES: LazyLock<Routes> = LazyLock::new(Routes::from_env);

/// Whether `SHEAF_FILES` leads a path to the stored `file`.
pub fn is_stored_by_name(file: &FileName) -> bool {
    ROUTES.is_stored_by_name(file.as_str().rsplit('/').next().unwrap_or_default())
}
