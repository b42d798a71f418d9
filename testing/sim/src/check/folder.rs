//! A folder: success survives a loss of power, and a copy is whole or says that it is not.
//!
//! Each check gives a tree to a world of its own, where a new process reads it with Sheaf's own code.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_coordinator::{OpenCheckpoint, StoreClient};
use sheaf_core::folder::CHECKPOINTS_SUFFIX;
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status};
use sheaf_net::{Budget, Host};

use super::history::Image;
use crate::Promise;
use crate::pattern::File;
use crate::world::{Copying, Damage, Tree, World};

type Verdict = Result<(), (Promise, String)>;

/// Reads the checkpoint of `attempt` back from a copy of the folder that has lost power. Half of the
/// time, its directory is first copied by itself into an empty folder.
pub fn check_durability(world: &World, file: &File, attempt: AttemptId) {
    // A draft does not outlive its job.
    if file.key().draft_owner().is_some() {
        return;
    }
    let mut tree = world.after_power_cut();
    world.folder.flat_files.check_success(world, &file.name, attempt, &tree);
    let kept = world.history.kept(&file.name);
    let Some(image) = kept.into_iter().find(|image| image.attempt == attempt) else { return };
    if world.history.damage(attempt) != Damage::None {
        return;
    }
    let dir = format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, image.number);
    if world.rng.one_in(2) && tree.find(&dir).is_some() {
        world.count("checkpoints copied alone");
        let mut alone = Tree::default();
        alone.copy(&tree, &dir, &dir, Copying::default()).expect("it is there");
        tree = alone;
    }
    let verdict = examine(world, tree, async move |client| {
        let read = open_and_compare(&client, &image).await;
        read.unwrap_or_else(|error| Err((Promise::Durable, error.to_string())))
    });
    if let Err((promise, description)) = verdict {
        world.violate(promise, format!("{attempt}, after a power cut: {description}"));
    }
}

/// Judges a `copy` of the folder that was made file by file. `whole` has those of its checkpoints
/// that were undamaged, and in their places for as long as the copying took.
pub fn check_copy(world: &Arc<World>, copy: Tree, file: &File, whole: Vec<Arc<Image>>) {
    let numbers = Vec::from_iter(copy.checkpoints_of(&file.name).into_iter().map(|it| it.0));
    let whole = BTreeMap::from_iter(whole.into_iter().map(|image| (image.number, image)));
    let (original, name) = (world.clone(), file.key());
    let verdict = examine(world, copy, async move |client| {
        let wrong = |why: String| Err((Promise::StandsAlone, why));
        let record = client.file(&name).await.unwrap_or_default();
        let reports = client.verify(&name, |_, _| ()).await.unwrap_or_default();
        if Vec::from_iter(reports.iter().map(|report| report.checkpoint)) != numbers {
            return wrong(format!("verify reports {reports:?} of the directories {numbers:?}"));
        }
        for report in reports {
            let number = report.checkpoint;
            let kept = record.checkpoints.iter().find(|kept| kept.number == number);
            let commit = kept.and_then(|kept| original.history.commit_of(kept.attempt));
            let read = match (kept, commit) {
                (None, _) => Err(Status::Corrupt.because("it has no description")),
                (_, Some((_, image))) => open_and_compare(&client, &image).await,
                (_, None) => return wrong(format!("{number} was never committed")),
            };
            match read {
                Ok(compared) => compared?,
                Err(error) if error.status != Status::Corrupt => return wrong(error.to_string()),
                Err(_) if report.is_intact() => return wrong(format!("verify passes {number}")),
                Err(_) => original.count("copies that are not whole"),
            }
            if whole.contains_key(&number) && !report.is_intact() {
                return wrong(format!("{number} should be whole: {report:?}"));
            }
        }
        check_newest(&client, &name, numbers.last().copied()).await
    });
    if let Err((promise, description)) = verdict {
        world.violate(promise, format!("in a copy of {}: {description}", file.name));
    }
}

/// A restart gets the directory that has the `highest` number, or is told that this is damaged.
async fn check_newest(
    client: &StoreClient,
    name: &sheaf_core::FileName,
    highest: Option<Checkpoint>,
) -> Verdict {
    match client.open(name, None).await.map(|open| open.record().number) {
        Ok(number) if Some(number) == highest => Ok(()),
        Err(error) if error.status == Status::Corrupt || highest.is_none() => Ok(()),
        other => Err((Promise::DamageStays, format!("the newest is {highest:?}, not {other:?}"))),
    }
}

/// Runs `check` in a world whose folder is `tree`, as a process that must not write.
pub fn examine<F: Future<Output = Verdict> + Send + 'static>(
    world: &World,
    tree: Tree,
    check: impl FnOnce(StoreClient) -> F,
) -> Verdict {
    let other = world.with_folder(tree);
    other.folder.onlookers.lock().insert(crate::world::Site::Driver);
    let record = other.run(|host: Host| {
        let check = check(StoreClient::new(&host, other.cluster.clone(), other.ledger(&host)));
        let other = other.clone();
        async move {
            if let Err((promise, description)) = check.await {
                other.violate(promise, description);
            }
        }
    });
    record.violation.map_or(Ok(()), |found| Err((found.promise, found.description)))
}

async fn open_and_compare(client: &StoreClient, image: &Image) -> Result<Verdict, SheafError> {
    let open = client.open(&image.file.key(), Some((image.number, image.attempt))).await?;
    read_back(&open, image, Promise::Durable).await
}

/// Reads all of a checkpoint that is `open`. A declared byte that is not `image`'s breaks `promise`.
pub async fn read_back(
    open: &OpenCheckpoint,
    image: &Image,
    promise: Promise,
) -> Result<Verdict, SheafError> {
    let memory = Budget::new(usize::MAX);
    let mut bytes = Vec::new();
    for range in image.file.extents(image.size()).iter() {
        let mut part = vec![0; range.len() as usize];
        open.read(range.start, &mut part, &memory).await?;
        bytes.extend(part);
    }
    let wrong = bytes.iter().zip(&image.bytes).position(|(found, due)| found != due);
    Ok(wrong.map_or(Ok(()), |offset| Err(image.wrong_byte(offset, promise))))
}
