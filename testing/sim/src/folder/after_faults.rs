//! Once all faults have healed in a folder: everything reads, and jobs free what dead jobs left.

use std::collections::BTreeSet;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::Selector;
use sheaf_core::folder::{
    CATALOG_DIR, DATA_DIR, JOBS_DIR, PROBE, attempt_dir, flat_image, object_path, staged_path,
};
use sheaf_net::{Host, parent_dir};
use sheaf_store::Folder;

use crate::Promise;
use crate::after_faults::{LANE, require_nothing_open};
use crate::check::Image;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{ROOT, World};

/// Longer than the times for which a dead job's attempt, and then its other records, are left
/// alone. They allow for a wrong clock.
const WAITS: [Duration; 2] = [Duration::from_secs(22 * 60), Duration::from_secs(31 * 86_400)];
/// Two generations of entries, and room for the staging directories of those who lost a race.
const MOST_IN_CATALOG: usize = 100;

/// All faults have healed. Every checkpoint reads, and short jobs free what dead ones have left.
pub async fn check_after_faults(world: &Arc<World>, host: &Host, files: &[File]) {
    world.fault_log.forget();
    let read = |file: &File, image: Option<&Arc<Image>>| {
        let (number, size) = (image.map(|it| it.number), image.map_or(0, |it| it.size()));
        Plan::whole(&world.rng, file, Verb::Load(number), size)
    };
    for file in files {
        // This makes durable, and publishes, what a job committed just before it died.
        Job::start(world, LANE, Script::Fixed(vec![read(file, None)])).ended().await;
        let kept = world.history.kept(&file.name);
        let plans = kept.iter().map(|image| read(file, Some(image))).collect();
        Job::start(world, LANE, Script::Fixed(plans)).ended().await;
        world.folder.flat_files.check_settled(world, &file.name);
    }
    let visit_twice = async |wait| {
        for _ in 0..2 {
            world.sleep(wait).await;
            for file in files {
                Job::start(world, LANE, Script::Fixed(vec![read(file, None)])).ended().await;
            }
        }
    };
    if !world.snapshot(host).open.is_empty() {
        world.count("attempts of dead jobs");
    }
    visit_twice(WAITS[0]).await;
    if let Err(problem) = examine_data(world, host, files).await {
        return world.violate(Promise::Healing, problem.to_string());
    }
    visit_twice(WAITS[1]).await;
    if let Err(problem) = examine_catalog(world) {
        world.violate(Promise::Healing, problem);
    }
}

async fn examine_data(world: &World, host: &Host, files: &[File]) -> Result<(), Box<dyn Error>> {
    let snapshot = world.snapshot(host);
    require_nothing_open(&snapshot)?;
    let reader = Folder::of(host, world.cluster.stripe).ok_or("there is no folder")?.reader();
    let mut needed = BTreeSet::from([parent_dir(DATA_DIR).to_owned(), DATA_DIR.to_owned()]);
    needed.insert(JOBS_DIR.to_owned());
    for name in files.iter().map(|file| &file.name) {
        needed.extend([
            name.clone(),
            parent_dir(name).to_owned(),
            format!("{}/{PROBE}", parent_dir(name)),
        ]);
    }
    for kept in snapshot.files.values().flat_map(|file| &file.checkpoints) {
        let parts = reader.manifest(&kept.root).await?.parts();
        let objects = parts.iter().chain(&kept.root.parts).map(|part| part.object);
        for object in objects.chain([flat_image(kept.attempt)]) {
            needed.extend([object_path(object), attempt_dir(object.attempt)]);
        }
        // After a loss of power it may be a second name of the published file.
        needed.insert(staged_path(kept.attempt));
    }
    let paths = world.folder.tree.lock().walk(ROOT).into_iter().map(|(path, _)| path);
    let is_needed = |path: &str| {
        let is_link_to_image = path.contains("/private.") && needed.contains(parent_dir(path));
        needed.contains(path) || is_link_to_image || path.starts_with(CATALOG_DIR)
    };
    match { paths }.find(|path| !is_needed(path)) {
        Some(leftover) => Err(format!("DIR/{leftover} is left over").into()),
        None => Ok(()),
    }
}

fn examine_catalog(world: &World) -> Result<(), String> {
    let keys = world.records.keys(Selector::Prefix(String::new()));
    if let Some(key) = keys.iter().find(|key| !key.starts_with("files/")) {
        return Err(format!("the catalog still has {key}"));
    }
    let tree = world.folder.tree.lock();
    match tree.find(CATALOG_DIR).map_or(0, |dir| tree.list(dir).count()) {
        count if count > MOST_IN_CATALOG => Err(format!("the catalog has {count} files")),
        _ => Ok(()),
    }
}
