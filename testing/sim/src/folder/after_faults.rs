//! Once all faults have healed in a folder: everything reads, and jobs free what dead jobs left.

use std::collections::BTreeSet;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::folder::{
    ARRAYS_SUFFIX, CHANGING_DIR, CHECKPOINTS_SUFFIX, DAMAGED_DIR, DESCRIPTION, DRAFTS_DIR,
    FEW_FILES, JOBS_DIR, OWN_DIR, RESERVE_DIR, RUNS_DIR, damage_note, flat_image, object_path,
    outer_rot_note, parse_object, parse_outer_rot_note, rot_note,
};
use sheaf_core::{Checkpoint, ObjectId};
use sheaf_folder::Folder;
use sheaf_fs::parent_dir;
use sheaf_net::Host;

use super::onlookers::verify;
use crate::Promise;
use crate::after_faults::LANE;
use crate::check::Image;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Damage, ROOT, World};

/// Longer than the times for which a dead job's save, and then its run, are left alone. They allow
/// for a wrong clock.
const WAITS: [Duration; 2] = [Duration::from_secs(22 * 60), Duration::from_secs(31 * 86_400)];

async fn run_job(world: &Arc<World>, plans: Vec<Plan>) {
    Job::start(world, LANE, Script::Fixed(plans)).ended().await;
}

fn read(world: &World, file: &File, image: Option<&Arc<Image>>) -> Plan {
    let number = image.map(|image| image.number);
    let size = image.map_or(0, |image| image.size());
    Plan::whole(&world.rng, file, Verb::Load(number), size)
}

/// All faults have healed. Every checkpoint reads, and short jobs free what dead ones have left.
pub async fn check_after_faults(world: &Arc<World>, host: &Host, files: &[File]) {
    for file in files {
        // This makes durable, and publishes, what a job committed just before it died.
        run_job(world, vec![read(world, file, None)]).await;
        let kept = world.history.readable(&file.name);
        run_job(world, kept.iter().map(|image| read(world, file, Some(image))).collect()).await;
        verify(world, file).await;
        world.folder.flat_files.check_settled(world, &file.name);
    }
    let visit_twice = async |wait| {
        for _ in 0..2 {
            world.sleep(wait).await;
            for file in files {
                visit(world, file).await;
            }
        }
    };
    if paths(world).iter().any(|path| path.contains("/save-")) {
        world.count("attempts of dead jobs");
    }
    visit_twice(WAITS[0]).await;
    if let Err(problem) = examine_data(world, host, files).await {
        return world.violate(Promise::Healing, problem.to_string());
    }
    visit_twice(WAITS[1]).await;
    files.iter().for_each(|file| world.folder.flat_files.check_settled(world, &file.name));
    if let Some(run) = runs(world).first() {
        world.violate(Promise::Healing, format!("DIR/{run} is left over"));
    }
    check_next_save(world, &world.rng.pick(files)).await;
}

/// Has a short job sweep the folder. A job waits only a few seconds for that as it leaves, and the next
/// finishes the rest. One that has not got through leaves its own run behind.
async fn visit(world: &Arc<World>, file: &File) {
    /// This many are enough for all that the faults of one simulation can leave.
    const MOST_JOBS: usize = 4;
    for _ in 0..MOST_JOBS {
        let before = runs(world);
        run_job(world, vec![read(world, file, None)]).await;
        if runs(world).is_subset(&before) {
            return;
        }
        world.count("sweeps cut short");
    }
}

fn runs(world: &World) -> BTreeSet<String> {
    paths(world).into_iter().filter(|path| parent_dir(path) == RUNS_DIR).collect()
}

fn paths(world: &World) -> Vec<String> {
    world.folder.tree.lock().walk(ROOT).into_iter().map(|(path, _)| path).collect()
}

/// Whatever has happened, a file can be saved, and then keeps as many checkpoints as it should.
pub async fn check_next_save(world: &Arc<World>, file: &File) {
    let history = &world.history;
    let last = history.readable(&file.name).last().map_or(0, |image| image.number.0);
    let verb = Verb::Save { number: Checkpoint(last + 1), inherit: false };
    run_job(world, vec![Plan::whole(&world.rng, file, verb, file.limit / 2)]).await;
    world.folder.flat_files.check_settled(world, &file.name);
    check_kept(world, file);
}

/// A file keeps no more whole checkpoints than it should.
fn check_kept(world: &World, file: &File) {
    check_at_most(world, file, world.cluster.keep as usize);
}

/// The same as a save succeeds. If that has many files, one checkpoint has yet to expire.
pub fn check_kept_at_outcome(world: &World, file: &File) {
    let files = {
        let tree = world.folder.tree.lock();
        let newest = tree.checkpoints_of(&file.name).pop();
        let names = newest.map(|(_, dir)| tree.walk(dir)).unwrap_or_default();
        names.iter().filter_map(|(path, _)| parse_object(path.rsplit('/').next()?)).count()
    };
    let is_large = files > FEW_FILES;
    if is_large {
        world.count("expiries after the outcome");
    }
    check_at_most(world, file, world.cluster.keep as usize + usize::from(is_large));
}

fn check_at_most(world: &World, file: &File, most: usize) {
    let history = &world.history;
    let kept = history.kept(&file.name);
    let whole = kept.iter().filter(|image| history.damage(image.attempt) < Damage::Object);
    let is_known_rotten = |image: &Image| {
        let dir = format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, image.number);
        let outer = format!("{}/{}", parent_dir(&dir), outer_rot_note(image.number, image.attempt));
        let notes = [
            rot_note(&dir, image.attempt),
            outer,
            damage_note(&file.key(), image.number, image.attempt),
        ];
        let is_noted = notes.iter().any(|note| world.folder.tree.lock().find(note).is_some());
        is_noted && history.damage(image.attempt) == Damage::Bytes
    };
    let is_changed = |image: &Image| {
        let dir = format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, image.number);
        let tree = world.folder.tree.lock();
        let flat = tree.find(&object_path(&dir, flat_image(image.attempt)));
        flat.is_some_and(|flat| tree.nodes[flat].is_touched)
    };
    let counted = whole.filter(|image| !is_known_rotten(image) && !is_changed(image));
    if counted.count() > most {
        world.violate(Promise::Healing, format!("{} keeps too many checkpoints", file.name));
    }
}

/// The folder holds its checkpoints, its reserve, the directories of runs and the notes of rot, and
/// nothing else.
async fn examine_data(world: &World, host: &Host, files: &[File]) -> Result<(), Box<dyn Error>> {
    let folder = Folder::of(host, world.cluster.stripe).ok_or("there is no folder")?;
    let mut needed =
        BTreeSet::from([OWN_DIR, JOBS_DIR, CHANGING_DIR, DRAFTS_DIR].map(str::to_owned));
    let mut unexamined = Vec::from([RESERVE_DIR, RUNS_DIR, DAMAGED_DIR].map(str::to_owned));
    for file in files {
        let name = &file.name;
        let checkpoints = format!("{name}{CHECKPOINTS_SUFFIX}");
        needed.extend([
            name.clone(),
            parent_dir(name).to_owned(),
            format!("{name}{ARRAYS_SUFFIX}"),
        ]);
        for image in world.history.kept(name) {
            let dir = format!("{checkpoints}/{}", image.number);
            if world.history.damage(image.attempt) != Damage::None {
                unexamined.push(dir);
                continue;
            }
            let kept = folder.checkpoints(&file.key())?.open(Some(image.number)).await?;
            let parts = folder.reader(&dir).manifest(&kept.root).await?.parts();
            let objects = parts.iter().chain(&kept.root.parts).map(|part| part.object);
            for object in objects.chain([flat_image(kept.attempt)]) {
                let path = object_path(&dir, object);
                needed.extend([parent_dir(&path).to_owned(), path]);
            }
            needed.insert(format!("{dir}/{DESCRIPTION}"));
            // A directory cannot refuse a call that lands after it was gathered, and a power cut can
            // undo the taking of the turn. What those leave goes with the checkpoint.
            let first_part = kept.root.parts.first().map(|it| object_path(&dir, it.object));
            let gathered = first_part.and_then(|path| world.last_naming(&path)).map(|it| it.at);
            // A writer has been replaced if the checkpoint has nothing of its grant.
            let is_of_replaced_writer = |stray: ObjectId| {
                let is_of_grant =
                    |it: &ObjectId| it.attempt == stray.attempt && it.epoch == stray.epoch;
                let mut named = parts.iter().chain(&kept.root.parts).map(|part| &part.object);
                stray.attempt == kept.attempt && !named.any(is_of_grant)
            };
            let is_late = |path: &String| {
                let stray = path.strip_prefix(&format!("{dir}/")).and_then(parse_object);
                stray.zip(world.last_naming(path)).is_some_and(|(stray, naming)| {
                    Some(naming.at) > gathered
                        && (naming.is_unawaited || is_of_replaced_writer(stray))
                })
            };
            unexamined.extend(world.folder.has_lost_power().then(|| format!("{dir}/turn")));
            unexamined.extend(paths(world).into_iter().filter(is_late));
        }
        let is_note = |path: &String| {
            path.strip_prefix(&format!("{checkpoints}/")).and_then(parse_outer_rot_note).is_some()
        };
        needed.extend(paths(world).into_iter().filter(is_note));
        needed.insert(checkpoints);
    }
    let is_needed =
        |path: &String| needed.contains(path) || unexamined.iter().any(|it| path.starts_with(it));
    match paths(world).iter().rfind(|path| !is_needed(path)) {
        Some(leftover) => Err(format!("DIR/{leftover} is left over").into()),
        None => Ok(()),
    }
}
