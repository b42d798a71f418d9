//! The close of a draft, or a save, meets a fault at a moment that random faults seldom hit.

use std::sync::Arc;

use sheaf_coordinator::OpenFlags;
use sheaf_core::folder::{CHECKPOINTS_SUFFIX, flat_image, parse_object};
use sheaf_core::{Checkpoint, ObjectId};
use sheaf_net::Step;

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::{File, Plan, Verb};
use crate::times::SILENCE;
use crate::world::{
    Actor, Caching, ClientFault, Condition, LONGEST_DELAY, ROOT, Site, Trigger, World,
};

/// A purge takes what the close has linked from its draft. The draft still has it, so the close succeeds.
pub async fn purge_links(world: &Arc<World>) {
    let file = start(world);
    let owner = written_draft(world, &file).await;
    let draft = owner.draft.key().draft_owner();
    let is_link = |path: &String| {
        let object = path.rsplit('/').next().and_then(parse_object);
        path.contains("/save-") && object.is_some_and(|it| Some(it.attempt.run) != draft)
    };
    let purge = async {
        world.triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
        let mut tree = world.folder.tree.lock();
        for link in tree.walk(ROOT).into_iter().map(|(path, _)| path).filter(is_link) {
            tree.purge("", |path| path == link);
            world.count("purged links");
        }
    };
    tokio::join!(biased; purge, owner.end(Ending::Commit));
    if world.history.kept(&file.name).is_empty() {
        world.violate(Promise::Progress, "the close has not committed");
    }
}

/// A purge takes the links that a partial save has made to its base, at any of the calls by which it checks
/// them. The base is whole, so the save succeeds.
pub async fn purge_inherited_links(world: &Arc<World>) {
    let file = start(world);
    save_all(world, &file).await;
    let base = world.history.kept(&file.name)[0].clone();
    let is_link = |path: &str| {
        let object = path.rsplit('/').next().and_then(parse_object);
        path.contains("/save-") && object.is_some_and(|it| it.attempt == base.attempt)
    };
    let purge = async {
        world.triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
        world.triggers.wait_for(Trigger::FileCall, world.rng.within(0..=4)).await;
        if !world.folder.tree.lock().purge("", is_link).is_empty() {
            world.count("purged links");
        }
    };
    let verb = Verb::Save { number: Checkpoint(base.number.0 + 1), inherit: true };
    let plan = Plan { size: file.limit, ..Plan::whole(&world.rng, &file, verb, 16) };
    let job = Job::start(world, 0, Script::Fixed(vec![plan]));
    tokio::join!(biased; purge, job.ended());
}

/// A checkpoint is committed while a draft begins, and becomes its base. A purge then takes all the files
/// of that checkpoint. The draft needs none of them, so the close succeeds.
pub async fn purge_base(world: &Arc<World>) {
    let file = start(world);
    let commit_meanwhile = async {
        let opened = world.triggers.wait_for(Trigger::Step(Step::Opened), 0);
        let opener = opened.await.expect("the draft is opened");
        world.fault_log.add(opener.site, Effect::Paused, world.now(), SILENCE / 2);
        opener.pause();
        save_all(world, &file).await;
        opener.resume();
    };
    let ((), owner) = tokio::join!(biased; commit_meanwhile, written_draft(world, &file));
    purge(world, &file, |_| true);
    owner.end(Ending::Commit).await;
}

/// Some calls of a flat close fail, and writes of its failed tries land after it has committed. Then its
/// checkpoint loses its name for the image. `DIR/FILE` is still Sheaf's own, so the next save succeeds.
pub async fn write_late(world: &Arc<World>) {
    let file = start(world);
    world.folder.flat_files.watch(&file);
    let owner = written_draft(world, &file).await;
    let site = Site::Node { lane: 0, node: 0 };
    let fail_until_copied = async {
        let _failing = world.impose(&[Condition::FileSystem(Some(site), ClientFault::Failing(4))]);
        let copied = world.triggers.wait_for(Trigger::Step(Step::Sealed), 0);
        tokio::select! {
            biased;
            _ = copied => {}
            () = world.sleep(SILENCE / 2) => {}
        }
    };
    world.fault_log.add(site, Effect::Failing, world.now(), SILENCE / 2);
    tokio::join!(biased; fail_until_copied, owner.end(Ending::Commit));
    world.sleep(3 * LONGEST_DELAY).await;
    world.fault_log.forget();

    let is_image = |object: ObjectId| object == flat_image(object.attempt);
    purge(world, &file, |name| parse_object(name).is_some_and(is_image));
    save_all(world, &file).await;
}

/// Takes the files that `picks` picks from the directory of the newest checkpoint.
fn purge(world: &World, file: &File, picks: impl Fn(&str) -> bool) {
    let newest = world.history.kept(&file.name).pop().expect("it has been committed");
    let dir = format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, newest.number);
    let mut tree = world.folder.tree.lock();
    let inode = tree.find(&dir).expect("it is kept");
    for (name, found) in tree.walk(inode) {
        if !tree.nodes[found].is_dir && picks(&name) {
            tree.take_from(inode, &format!("{dir}/{name}"), world.now());
        }
    }
    tree.sync_all();
    drop(tree);
    world.follow_checkpoints(&Actor::Person);
}

fn start(world: &Arc<World>) -> File {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    file
}

pub(super) async fn written_draft(world: &Arc<World>, file: &File) -> Owner {
    let opening = OpenFlags { create: true, ..OpenFlags::default() };
    let owner = Owner::begin(world, 0, file.clone(), opening).await.expect("nothing has failed");
    save_all(world, &owner.draft).await;
    owner
}

/// Saves the whole of a `file`, or of a draft, that has had one checkpoint or revision.
async fn save_all(world: &Arc<World>, file: &File) {
    let verb = Verb::Save { number: Checkpoint(2), inherit: false };
    let plan = Plan::whole(&world.rng, file, verb, file.limit);
    Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
}
