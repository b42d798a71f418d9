//! A folder: success survives a loss of power, and jobs alone clear up after the dead.

use std::error::Error;

use sheaf_core::AttemptId;
use sheaf_net::{Budget, Host};
use sheaf_store::Folder;

use super::history::Image;
use crate::Promise;
use crate::pattern::File;
use crate::world::World;

/// Reads the checkpoint of `attempt` back from a copy of the folder that has lost power.
pub fn check_durability(world: &World, file: &File, attempt: AttemptId) {
    let (copy, has_later_entry) = world.after_power_cut();
    world.folder.flat_files.check_success(world, &file.name, attempt, &copy.folder.tree.lock());
    let image = world.history.kept(&file.name).into_iter().find(|image| image.attempt == attempt);
    let inside = copy.clone();
    let record = copy.run(|host| async move {
        let Some(image) = image else { return };
        if let Err(description) = read_back(&inside, &host, &image, has_later_entry).await {
            inside.violate(Promise::Durable, description.to_string());
        }
    });
    if let Some(found) = record.violation {
        world
            .violate(found.promise, format!("{attempt}, after a power cut: {}", found.description));
    }
}

async fn read_back(
    world: &World,
    host: &Host,
    image: &Image,
    may_be_gone: bool,
) -> Result<(), Box<dyn Error>> {
    let kept = world.ledger(host).file(&image.file.key()).await?.checkpoints;
    let Some(kept) = kept.into_iter().find(|kept| kept.attempt == image.attempt) else {
        return if may_be_gone { Ok(()) } else { Err("the catalog lacks it".into()) };
    };
    let reader = Folder::of(host, world.cluster.stripe).ok_or("there is no folder")?.reader();
    let manifest = reader.manifest(&kept.root).await?;
    let all = image.file.extents(image.size());
    let (mut bytes, memory) = (vec![0; image.bytes.len()], Budget::new(usize::MAX));
    sheaf_store::Image::new(reader, manifest).read_over(&all, &all, &mut bytes, &memory).await?;
    if let Some(offset) = bytes.iter().zip(&image.bytes).position(|(found, due)| found != due) {
        let (promise, description) = image.wrong_byte(offset, Promise::Durable);
        world.violate(promise, description);
    }
    Ok(())
}
