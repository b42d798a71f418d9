//! `FILE.sheaf.json`: where the named arrays of a flat file are, for programs that do not link Sheaf.
//!
//! Two files cannot be replaced atomically. So if the arrays change, the description is first
//! replaced by one that has none, and if only their metadata does, by one that lacks that.
//! A crash may leave that one, but never one that is wrong.

use serde_json::{Map, json};
use sheaf_core::arrays::{Array, Contents, Order};
use sheaf_core::folder::staged_descriptions;
use sheaf_core::{AttemptId, SheafError};

use super::Folder;
use super::flat::Unstaged;

fn description(arrays: &Contents) -> Vec<u8> {
    let describe = |(Array { name, element, order, shape }, offset): (&Array, u64)| {
        let order = if *order == Order::C { "C" } else { "F" };
        let array = json!({ "dtype": element, "order": order, "shape": shape, "offset": offset });
        (name.clone(), array)
    };
    let byte_order = if cfg!(target_endian = "little") { "little" } else { "big" };
    let layout: Map<_, _> = arrays.iter().map(describe).collect();
    // Apart from the layout, whose entries are the arguments of `numpy.memmap`.
    let metadata = arrays.metadata().arrays().map(|(name, array)| {
        let attributes = array.attributes.for_json();
        (name.to_owned(), json!({ "dimensions": array.dimensions, "attributes": attributes }))
    });
    let description = json!({
        "version": 1,
        "byte_order": byte_order,
        "arrays": layout,
        "metadata": Map::from_iter(metadata),
        "attributes": arrays.metadata().attributes.for_json(),
    });
    format!("{description:#}\n").into()
}

impl Folder {
    /// Writes the descriptions that publishing `attempt` needs, if its arrays or the `old` are any.
    pub async fn describe(
        &self,
        attempt: AttemptId,
        old: &Contents,
        new: &Contents,
    ) -> Result<Vec<Unstaged>, SheafError> {
        let ([before, after], none) = (staged_descriptions(attempt), Contents::default());
        let common = if old.layout() == new.layout() { old.layout() } else { Contents::default() };
        let before = (*old != common && old != new).then_some((before, &common));
        let after = (*new != none).then_some((after, new));
        let mut written = Vec::new();
        for (staged, arrays) in before.into_iter().chain(after) {
            let file = self.unstaged(attempt, staged);
            let write = self.files.write_new(&file.private, description(arrays));
            write.await.map_err(self.files.error("write", &file.staged))?;
            written.push(file);
        }
        Ok(written)
    }
}
