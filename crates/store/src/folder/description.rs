//! `FILE.sheaf.json`: where the named arrays of a flat file are, for programs that do not link Sheaf.
//!
//! Two files cannot be replaced at one stroke. So if the arrays change, the description is first
//! replaced by one that has none. A crash may leave that one, but never one that is wrong.

use serde_json::json;
use sheaf_core::arrays::{Array, Contents, Order};
use sheaf_core::folder::staged_descriptions;
use sheaf_core::{AttemptId, Failure};

use super::Folder;
use super::flat::Unstaged;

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
    /// Writes the descriptions that publishing `attempt` needs, if its arrays or the `old` are any.
    pub async fn describe(
        &self,
        attempt: AttemptId,
        old: &Contents,
        new: &Contents,
    ) -> Result<Vec<Unstaged>, Failure> {
        let ([before, after], none) = (staged_descriptions(attempt), Contents::default());
        let before = (!old.is_empty() && old != new).then_some((before, &none));
        let after = (!new.is_empty()).then_some((after, new));
        let mut written = Vec::new();
        for (staged, arrays) in before.into_iter().chain(after) {
            let file = self.unstaged(attempt, staged);
            let write = self.files.write_new(&file.private, description(arrays));
            write.await.map_err(self.files.failure("write", &file.staged))?;
            written.push(file);
        }
        Ok(written)
    }
}
