//! `sheaf rm`, with and without `--after`, at the worst moments. The numbers are then used again.

use std::sync::{Arc, OnceLock};

use sheaf_coordinator::StoreClient;
use sheaf_core::folder::CHECKPOINTS_SUFFIX;
use sheaf_core::{Checkpoint, Status};
use sheaf_net::{Host, Step};

use super::commands::command;
use super::{REMOVER, SUCCESSOR};
use crate::Promise;
use crate::check::Image;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Damage, Death, Process, Removal, Site, Trigger, World};

/// Where a save is when a removal begins.
const MOMENTS: [Trigger; 7] = [
    Trigger::Success,
    Trigger::Success,
    Trigger::Step(Step::TurnTaken),
    Trigger::Step(Step::Renamed),
    Trigger::Step(Step::Publishing),
    Trigger::Step(Step::Expiring),
    Trigger::Step(Step::Expiring),
];

/// Sometimes removes files, or goes back in them, while the jobs run.
pub async fn remove_files(world: &Arc<World>, host: &Host, files: &[File]) {
    let World { rng, triggers, .. } = &**world;
    for _ in 0..rng.pick(&[0, 0, 0, 1, 1, 1, 3]) {
        let moment = triggers.wait_for(rng.pick(&MOMENTS), rng.skewed(2));
        let saver = host.timeout(5 * SECOND, moment).await.flatten();
        let file = rng.pick(files);
        let removal = async {
            host.sleep(rng.time(SECOND)).await;
            let removed = remove(world, &file).await;
            if rng.one_in(2) {
                use_again(world, &file, &removed).await;
            }
        };
        tokio::join!(biased; removal, interrupt(world, host, saver));
    }
}

/// Sometimes pauses `saver` while a removal runs, and kills the removal part of the way through.
async fn interrupt(world: &World, host: &Host, saver: Option<Arc<Process>>) {
    let World { rng, triggers, .. } = world;
    let Some(saver) = saver.filter(|_| rng.one_in(2)) else { return };
    let length = SECOND * rng.pick(&[3, 3, 12]);
    world.fault_log.add(saver.site, Effect::Paused, world.now(), length);
    saver.pause();
    let kill = async {
        if rng.one_in(2) {
            triggers.wait_for(Trigger::Step(Step::TurnTaken), 0).await;
            triggers.wait_for(Trigger::FileCall, rng.within(0..=40)).await;
            let removers = world.executor.living(|it| it == Site::Node { lane: REMOVER, node: 0 });
            removers.iter().for_each(|process| process.kill(Death::Killed));
        }
        world.sleep(length).await;
    };
    host.timeout(length, kill).await;
    saver.resume();
}

/// Runs one command, and gives the checkpoints that it was to remove.
pub async fn remove(world: &Arc<World>, file: &File) -> Vec<Arc<Image>> {
    let kept = world.history.kept(&file.name);
    let goes_back = !kept.is_empty() && world.rng.one_in(2);
    remove_after(world, file, goes_back.then(|| world.rng.pick(&kept))).await
}

/// As [`remove`], going back to the `target` if there is one.
pub async fn remove_after(
    world: &Arc<World>,
    file: &File,
    target: Option<Arc<Image>>,
) -> Vec<Arc<Image>> {
    let history = &world.history;
    let since = history.present(file);
    let mut doomed = history.kept(&file.name);
    let after = target.as_ref().map(|image| image.number);
    doomed.retain(|image| Some(image.number) > after);

    let removal = Arc::new(Removal { after, file: file.name.clone(), began_in: OnceLock::new() });
    let name = world.name_remover(&removal);
    tracing::info!("{name} is to remove {} after {after:?}", file.name);
    let key = file.key();
    let work = move |client: StoreClient| async move {
        match after {
            Some(number) => client.go_back(&key, number).await,
            None => client.remove(&key).await,
        }
    };
    let follows = |status| {
        let states = history.kept_since(&file.name, since);
        let lacks =
            |kept: &[Arc<Image>], image: &Image| kept.iter().all(|it| it.attempt != image.attempt);
        let has_gone = |image: &Image| states.iter().any(|kept| lacks(kept, image));
        let has_commit = states.iter().flatten().any(|image| lacks(&states[0], image));
        match (&target, status) {
            (None, Status::NotCommitted) => history.was_ever_empty(&file.name, since),
            (Some(target), Status::NotCommitted | Status::Expired) => has_gone(target),
            (Some(target), Status::Corrupt) => history.damage(target.attempt) != Damage::None,
            (Some(_), Status::Conflict) if world.folder.users_files.is_shared(&file.name) => true,
            // What the command has removed itself is no conflict.
            (_, Status::Conflict) => has_commit || target.as_deref().is_some_and(has_gone),
            _ => false,
        }
    };
    let result = command(world, REMOVER, &name, work, follows).await;
    if let Some(Ok(())) = result {
        world.count(if after.is_some() { "files gone back" } else { "files removed" });
        check_gone(world, file, &doomed);
    }
    doomed
}

/// What a command has removed stays removed, whenever the power fails.
fn check_gone(world: &World, file: &File, removed: &[Arc<Image>]) {
    let tree = world.after_power_cut();
    world.folder.flat_files.check_power_cut(world, &file.name, &tree);
    for image in removed {
        let attempt = image.attempt.to_string();
        let dir = format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, image.number);
        // A person may have made the flat file their own, or have put it back.
        let flat = Some(&file.name).filter(|name| !world.folder.users_files.is_shared(name));
        for path in [&dir].into_iter().chain(flat) {
            let origin = tree.find(path).map(|inode| &tree.nodes[inode].origin);
            if origin.is_some_and(|origin| origin.contains(&format!("save-{attempt}."))) {
                world.violate(Promise::Durable, format!("DIR/{path} has outlived its removal"));
            }
        }
    }
}

/// Saves other bytes under the numbers of the `removed` checkpoints.
async fn use_again(world: &Arc<World>, file: &File, removed: &[Arc<Image>]) {
    let save = |number: Checkpoint| {
        let size = world.rng.within(0..=file.limit);
        Plan::whole(&world.rng, file, Verb::Save { number, inherit: true }, size)
    };
    let count = world.rng.within(1..=3) as usize;
    let plans = Vec::from_iter(removed.iter().take(count).map(|image| save(image.number)));
    let job = Job::start(world, SUCCESSOR, Script::Fixed(plans));
    job.ended().await;
    if job.statuses().contains(&Some(Ok(()))) {
        world.count("numbers used again");
    }
}
