//! A colleague, or root, who runs `sheaf ls` and `sheaf verify` and opens files while the jobs run.
//!
//! Their processes must not even try to write, and what they are told is held against the model.

use std::sync::Arc;

use sheaf_coordinator::{StoreClient, VerifyReport};
use sheaf_core::Status;

use super::ONLOOKER;
use super::commands::command;
use crate::Promise;
use crate::check::read_back;
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Damage, Site, User, World};

pub async fn look_on(world: &Arc<World>, files: &[File]) {
    let World { rng, folder, .. } = &**world;
    let site = Site::Node { lane: ONLOOKER, node: 0 };
    folder.onlookers.lock().insert(site);
    // Root may do all that the owner may.
    folder.users.lock().insert(site, User(rng.pick(&[0, 1])));
    for _ in 0..rng.pick(&[0, 0, 1, 2, 3]) {
        world.sleep(rng.time(10 * SECOND)).await;
        for _ in 0..rng.within(1..=8) {
            let file = rng.pick(files);
            match rng.below(3) {
                0 => list(world, &file).await,
                1 => verify(world, &file).await,
                _ => read(world, &file).await,
            }
            world.sleep(rng.time(SECOND / 10)).await;
        }
    }
}

/// A listing has only what was committed, and all that was there throughout.
async fn list(world: &Arc<World>, file: &File) {
    let since = world.history.present(file);
    let work = |client: StoreClient| async move { client.files().await };
    let Some(Ok(mut files)) = command(world, ONLOOKER, "ls", work, |_| false).await else { return };
    world.count("listings");
    let record = files.remove(&file.key()).unwrap_or_default();
    let states = world.history.kept_since(&file.name, since);
    for kept in &record.checkpoints {
        if states.iter().flatten().all(|image| image.attempt != kept.attempt) {
            world.violate(Promise::NoMixing, format!("ls shows {}", kept.attempt));
        }
    }
    let whole = record.checkpoints.iter().map(|kept| kept.number);
    let shown = Vec::from_iter(whole.chain(record.damaged.iter().map(|(number, _)| *number)));
    for image in world.history.kept_throughout(&file.name, since) {
        if !shown.contains(&image.number) {
            world.violate(Promise::NoMixing, format!("ls does not show {}", image.attempt));
        }
    }
}

/// Verifying finds all the damage that was there before it, and no other.
pub async fn verify(world: &Arc<World>, file: &File) {
    let history = &world.history;
    let since = history.present(file);
    let mut incomplete = history.kept(&file.name);
    incomplete.retain(|image| history.damage(image.attempt) >= Damage::Object);
    let key = file.key();
    let work = |client: StoreClient| async move { client.verify(&key, |_, _| ()).await };
    let follows =
        |status| status == Status::NotCommitted && history.was_ever_empty(&file.name, since);
    let Some(Ok(reports)) = command(world, ONLOOKER, "verify", work, follows).await else { return };
    world.count("verifications");
    incomplete.retain(|image| history.is_incomplete(image.attempt));

    let states = history.kept_since(&file.name, since);
    for VerifyReport { checkpoint, unreadable, .. } in &reports {
        let mut images = states.iter().flatten().filter(|image| image.number == *checkpoint);
        let is_damaged = images.any(|image| history.damage(image.attempt) != Damage::None);
        if unreadable.as_ref().is_some_and(|why| why.status == Status::Corrupt) && !is_damaged {
            world.violate(Promise::DamageStays, format!("verify finds {unreadable:?}"));
        }
    }
    for image in history.kept_throughout(&file.name, since) {
        let report = reports.iter().find(|report| report.checkpoint == image.number);
        let is_incomplete = incomplete.iter().any(|other| other.attempt == image.attempt);
        if report.is_none_or(|report| report.is_intact() && is_incomplete) {
            world.violate(
                Promise::DamageStays,
                format!("verify gives {report:?} for {}", image.attempt),
            );
        }
    }
}

/// Opens the newest checkpoint and reads it, as `sheaf export` and `sheaf mount` do.
async fn read(world: &Arc<World>, file: &File) {
    let history = &world.history;
    let since = history.present(file);
    let (inside, wanted) = (world.clone(), file.clone());
    let work = |client: StoreClient| async move {
        let open = client.open(&wanted.key(), None).await?;
        let attempt = open.record().attempt;
        let states = inside.history.kept_since(&wanted.name, since);
        let mut newest = states.iter().filter_map(|kept| kept.last());
        let image = newest.find(|image| image.attempt == attempt);
        let Some(image) = image.filter(|_| inside.history.has_been_durable(attempt)) else {
            return Ok(Err((
                Promise::NoMixing,
                format!("{attempt} is not the newest, or not durable"),
            )));
        };
        let compared = read_back(&open, image, Promise::NoMixing).await;
        open.close().await;
        compared
    };
    // Opening says of a file without checkpoints that it has been removed.
    let follows = |status| {
        history.open_may_fail(&file.name, since, status)
            || (status == Status::Expired
                && history.open_may_fail(&file.name, since, Status::NotCommitted))
    };
    match command(world, ONLOOKER, "export", work, follows).await {
        Some(Ok(Err((promise, why)))) => world.violate(promise, format!("in an export, {why}")),
        Some(Ok(Ok(()))) => world.count("exports"),
        _ => {}
    }
}
