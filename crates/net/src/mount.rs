//! Where a machine has the shared folder. The calls on it are `sheaf-fs`'s, which builds on this crate.

use std::any::Any;
use std::path::PathBuf;
use std::sync::OnceLock;

/// The shared folder, as one runtime has it.
#[derive(Default)]
pub struct Mount {
    /// The folder that `SHEAF_STORE` names.
    pub root: PathBuf,
    /// The folder that `SHEAF_FROM` names.
    pub from: Option<PathBuf>,
    driver: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl Mount {
    pub(crate) fn new(root: PathBuf, from: Option<PathBuf>) -> Self {
        Self { root, from, driver: OnceLock::new() }
    }

    /// What makes the calls on the folder. It is made once, so that what it learns lasts as long as
    /// the runtime.
    pub fn driver<T: Any + Send + Sync>(&self, make: impl FnOnce() -> T) -> &T {
        let driver = self.driver.get_or_init(|| Box::new(make()));
        driver.downcast_ref().expect("only sheaf-fs asks, and it has one type of driver")
    }
}
