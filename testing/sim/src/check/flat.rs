//! `DIR/FILE`, as a program that knows nothing of Sheaf would find it at any moment.
//!
//! It is one whole committed checkpoint. It is at least the last that any rank saw succeed, and only
//! a `sheaf rm` or a person takes it away, or back to an older one. `DIR/FILE.sheaf.json` never names
//! an array that the file beside it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::folder::{ARRAYS_SUFFIX, flat_image, parse_object};
use sheaf_core::{AttemptId, ByteRange};

use super::history::Image;
use crate::Promise;
use crate::pattern::{ARRAY_NAMES, File};
use crate::world::{Actor, Damage, Inode, Node, Removal, Tree, World, has_whole_block};

#[derive(Default)]
pub struct FlatFiles(Mutex<BTreeMap<String, Watched>>);

/// One flat file. Checkpoints are known by the number of the model's state that they began.
struct Watched {
    file: File,
    /// The newest checkpoint that has had the file's name.
    published: usize,
    /// The newest checkpoint that any rank has seen succeed.
    succeeded: usize,
    /// The state in which the file was last taken away or back. Both the above count from there.
    taken_back_in: usize,
    /// The state in which a removal last changed the list of arrays.
    list_taken_in: usize,
    /// The checkpoints whose directories a person has removed.
    removed_by_hand: Vec<AttemptId>,
}

type Verdict<T = ()> = Result<T, (Promise, String)>;

/// The attempt that has made `node`, if that is an image.
pub fn attempt_of(node: &Node) -> Option<AttemptId> {
    // An image is made under its object's name, with a part before or after that.
    let made_as = node.origin.rsplit('/').next()?;
    let object = made_as.split('.').find_map(parse_object)?;
    (object == flat_image(object.attempt)).then_some(object.attempt)
}

/// The checkpoint that `node` is, which it must match in every byte.
fn identify(world: &World, node: &Node) -> Verdict<(usize, Arc<Image>)> {
    let commit = attempt_of(node).and_then(|attempt| world.history.commit_of(attempt));
    let uncommitted = || (Promise::SameOutcome, format!("is {}, and not committed", node.origin));
    let (state, image) = commit.ok_or_else(uncommitted)?;
    if !world.history.has_been_durable(image.attempt) {
        return Err((Promise::Durable, "is a checkpoint whose commit is not durable".into()));
    }
    if !node.is_rotted {
        compare(node, &image)?;
    }
    Ok((state, image))
}

fn compare(Node { contents, .. }: &Node, image: &Arc<Image>) -> Verdict {
    let extents = image.file.extents(image.size());
    let is_within =
        |range: ByteRange| extents.within(range).map(|it| it.len()).sum::<u64>() == range.len();
    // A writer fills short gaps, which must leave the file as sparse as it would have been. If the
    // zeros land on bytes of the checkpoint, the comparison below finds that.
    let is_filled_gap = |range: ByteRange| {
        !has_whole_block(range)
            && contents.read(range).is_ok_and(|bytes| bytes.iter().all(|byte| *byte == 0))
    };
    let is_allowed = |range| is_within(range) || is_filled_gap(range);
    if contents.length != image.file.size(image.size()) || !contents.written().all(is_allowed) {
        return Err((
            Promise::NoCollateralDamage,
            "has the wrong length, or bytes in a hole".into(),
        ));
    }
    let bytes = extents.iter().flat_map(|range| contents.read(range).unwrap_or_default());
    let wrong = bytes.zip(&image.bytes).position(|(found, due)| found != *due);
    wrong.map_or(Ok(()), |offset| Err(image.wrong_byte(offset, Promise::NoMixing)))
}

/// The array that `FILE.sheaf.json` names, if it names one.
fn listed_array(tree: &Tree, name: &str) -> Verdict<Option<&'static str>> {
    let Some(list) = tree.find(&format!("{name}{ARRAYS_SUFFIX}")) else { return Ok(None) };
    let contents = &tree.nodes[list].contents;
    let bytes = contents.read(ByteRange::new(0, contents.length)).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    if !text.ends_with("\n}\n") {
        return Err((Promise::NoMixing, "has a torn list of arrays".into()));
    }
    Ok(ARRAY_NAMES.into_iter().find(|array| text.contains(array)))
}

/// The checkpoint that the flat file `name` is in `tree`, unless it is missing.
fn find(world: &World, tree: &Tree, name: &str) -> Verdict<Option<(usize, Arc<Image>)>> {
    let Some(inode) = tree.find(name) else { return Ok(None) };
    let (state, image) = identify(world, &tree.nodes[inode])?;
    if listed_array(tree, name)?.is_some_and(|listed| Some(listed) != image.array) {
        return Err((Promise::NoMixing, "has the list of another checkpoint's arrays".into()));
    }
    Ok(Some((state, image)))
}

impl Watched {
    /// Judges the file as `tree` has it, and gives its checkpoint, or zero if it is missing.
    fn judge(&self, world: &World, tree: &Tree, least: usize) -> Verdict<usize> {
        match find(world, tree, &self.file.name)?.map_or(0, |(state, _)| state) {
            state if state >= least => Ok(state),
            0 => Err((Promise::Durable, "is missing".into())),
            _ if least == self.succeeded && least > self.published => {
                Err((Promise::Durable, "is older than a checkpoint that has succeeded".into()))
            }
            _ => Err((Promise::NoMixing, "has gone back to an older checkpoint".into())),
        }
    }

    fn check(&mut self, world: &World) -> Verdict {
        let least = self.published.max(self.succeeded);
        self.published = self.judge(world, &world.folder.tree.lock(), least)?;
        Ok(())
    }

    /// Whether `removal` may leave the file as it is now.
    fn is_due_to(&self, world: &World, removal: &Removal) -> Verdict<bool> {
        let found = find(world, &world.folder.tree.lock(), &self.file.name)?;
        let number = found.map(|(_, image)| image.number);
        Ok(number == removal.after && removal.reaches(self.published))
    }

    fn take_back(&mut self, world: &World) {
        self.published = 0;
        self.succeeded = 0;
        self.taken_back_in = world.history.present(&self.file);
    }

    /// Once `attempt` is known to be the file's checkpoint, it is so in `tree`, with its list.
    fn require(&self, world: &World, tree: &Tree, attempt: AttemptId) -> Verdict {
        let Some((state, image)) = world.history.commit_of(attempt) else { return Ok(()) };
        self.judge(world, tree, state)?;
        let newest = world.history.kept(&self.file.name).pop();
        let is_newest = newest.is_some_and(|newest| newest.attempt == attempt);
        let has_list = is_newest && state > self.list_taken_in;
        if has_list && listed_array(tree, &self.file.name)? != image.array {
            return Err((Promise::Durable, "lacks the list of its arrays".into()));
        }
        Ok(())
    }
}

impl FlatFiles {
    pub fn watch(&self, file: &File) {
        let watched = Watched {
            file: file.clone(),
            published: 0,
            succeeded: 0,
            taken_back_in: 0,
            list_taken_in: 0,
            removed_by_hand: Vec::new(),
        };
        self.0.lock().insert(file.name.clone(), watched);
    }

    /// Runs `check` on the file `name`, if that is a flat file.
    fn run(&self, world: &World, name: &str, check: impl FnOnce(&mut Watched) -> Verdict) {
        if let Some(Err((promise, description))) = self.0.lock().get_mut(name).map(check) {
            world.violate(promise, format!("DIR/{name} {description}"));
        }
    }

    /// Judges what `actor` has made of the name `path`, if that is a flat file's or its list's.
    pub fn changed(&self, world: &World, path: &str, actor: &Actor) {
        let name = path.strip_suffix(ARRAYS_SUFFIX).unwrap_or(path);
        let is_list = name != path;
        self.run(world, name, |file| {
            match actor {
                Actor::Person => file.take_back(world),
                Actor::Remover(_) if is_list => {
                    file.list_taken_in = world.history.present(&file.file)
                }
                Actor::Remover(removal) if file.is_due_to(world, removal)? => file.take_back(world),
                // A rename that nobody has been told of may have been lost.
                Actor::PowerCut => file.published = 0,
                Actor::Job | Actor::Remover(_) => {}
            }
            file.check(world)
        });
    }

    /// Notes that a person has removed the directory of `attempt`.
    pub fn removed_by_hand(&self, world: &World, name: &str, attempt: AttemptId) {
        self.run(world, name, |file| {
            file.removed_by_hand.push(attempt);
            file.take_back(world);
            file.check(world)
        });
    }

    /// As [`Self::changed`], for every flat file.
    pub fn all_changed(&self, world: &World, actor: &Actor) {
        let names = Vec::from_iter(self.0.lock().keys().cloned());
        names.iter().for_each(|name| self.changed(world, name, actor));
    }

    /// Judges a write to `inode`. None may reach a flat file, or an image whose mark shows it sealed.
    pub fn check_edit(&self, world: &World, inode: Inode) {
        let names = Vec::from_iter(self.0.lock().keys().cloned());
        let tree = world.folder.tree.lock();
        let node = &tree.nodes[inode];
        if !node.mark.is_empty() || names.iter().any(|name| tree.find(name) == Some(inode)) {
            world.violate(Promise::Fenced, format!("{} is written after its sealing", node.origin));
        } else if attempt_of(node).is_some_and(|it| world.history.commit_of(it).is_some()) {
            world.count("writes after their commit");
        }
    }

    /// Judges a file whose save a rank has just seen succeed, as it is and after a loss of power.
    pub fn check_success(&self, world: &World, name: &str, attempt: AttemptId, after_cut: &Tree) {
        let Some((state, _)) = world.history.commit_of(attempt) else { return };
        self.run(world, name, |file| {
            if state <= file.taken_back_in {
                return Ok(());
            }
            file.succeeded = file.succeeded.max(state);
            file.check(world)?;
            let survives = file.require(world, after_cut, attempt);
            survives.map_err(|(_, why)| (Promise::Durable, format!("{why}, after a power cut")))
        });
    }

    /// Judges the file `name` as a loss of power at this moment has left it in `tree`.
    pub fn check_power_cut(&self, world: &World, name: &str, tree: &Tree) {
        self.run(world, name, |file| {
            let judged = file.judge(world, tree, file.succeeded).map(drop);
            judged.map_err(|(promise, why)| (promise, format!("{why}, after a power cut")))
        });
    }

    /// Once all is quiet and the file has been saved or read, it is the newest checkpoint.
    pub fn check_settled(&self, world: &World, name: &str) {
        let newest = world.history.kept(name).pop();
        self.run(world, name, |file| {
            let tree = world.folder.tree.lock();
            let found = find(world, &tree, name)?.map(|(_, image)| image.attempt);
            // Damage costs its checkpoint (promise 10), and other programs would read it unchecked.
            let has_newest =
                newest.as_ref().is_none_or(|it| world.history.damage(it.attempt) == Damage::None);
            let is_last_copy = found.is_some_and(|attempt| {
                world.history.damage(attempt) >= Damage::Object
                    || file.removed_by_hand.contains(&attempt)
            });
            // A job that only reads replaces nothing that a person may still need.
            if !has_newest || is_last_copy {
                return Ok(());
            }
            if found != newest.as_ref().map(|image| image.attempt) {
                return Err((Promise::Healing, "is not the newest checkpoint in the end".into()));
            }
            if listed_array(&tree, &file.file.name)? != newest.and_then(|image| image.array) {
                return Err((Promise::Healing, "lacks the list of its arrays in the end".into()));
            }
            Ok(())
        });
    }
}
