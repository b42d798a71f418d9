//! `FILE.sheaf.json`: where the named arrays of a flat file are, for programs that do not link Sheaf.
//!
//! Two files cannot be replaced at one stroke. So if the arrays change, the description is first
//! replaced by one that has none. A crash may leave that one, but never one that is wrong.

use std::io;

use serde_json::json;
use sheaf_core::arrays::{Array, Contents, Order};
use sheaf_core::folder::staged_descriptions;
use sheaf_core::{AttemptId, Failure};
use sheaf_net::if_present;

use super::Folder;

fn description(arrays: &Contents) -> Vec<u8> {
    let describe = |(Array { name, element, order, shape }, offset): (&Array, u64)| {
        let order = if *order == Order::C { "C" } else { "F" };
        let array = json!({ "dtype": element, "order": order, "shape": shape, "offset": offset });
        (name.clone(), array)
    };
    let byte_order = if cfg!(target_endian = "little") { "little" } else { "big" };
    let arrays: serde_json::Map<_, _> = arrays.iter().map(describe).collect();
    format!("{:#}\n", json!({ "version": 1, "byte_order": byte_order, "arrays": arrays })).into()
}

impl Folder {
    /// Stages the descriptions that publishing `attempt` needs, if its arrays or the `old` are any.
    pub async fn describe(
        &self,
        attempt: AttemptId,
        old: &Contents,
        new: &Contents,
    ) -> Result<(), Failure> {
        let [before, after] = staged_descriptions(attempt);
        if !old.is_empty() && old != new {
            self.stage(&before, &Contents::default()).await?;
        }
        if new.is_empty() { Ok(()) } else { self.stage(&after, new).await }
    }

    async fn stage(&self, path: &str, arrays: &Contents) -> Result<(), Failure> {
        let write = || self.files.write_new(path, description(arrays));
        let written = match write().await {
            // An earlier try failed part of the way through.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                if_present(self.files.remove(path).await).ok();
                write().await
            }
            written => written,
        };
        written.map_err(self.files.failure("write", path))
    }
}
