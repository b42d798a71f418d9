//! Finding the garbage among the objects of some ended attempts.

use std::collections::{BTreeSet, VecDeque};

use super::candidates::attempts_of;
use crate::image::{Part, Root};
use crate::{AttemptId, ObjectId, ServerId, SheafError, invariant};

/// Manifests are read side by side until there are this many, or they have this many bytes.
const MANIFESTS_AT_ONCE: usize = 64;
const MANIFEST_BYTES_AT_ONCE: u64 = 1 << 20;

/// Objects, each with a server that has a part of it.
pub type Objects = BTreeSet<(ServerId, ObjectId)>;

/// Groups items, each given with the size of its manifests, into those to read side by side.
pub fn manifest_batches<T>(items: impl Iterator<Item = (T, u64)>) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for (item, size) in items {
        match batches.last_mut() {
            Some(last) if last.len() < MANIFESTS_AT_ONCE && bytes < MANIFEST_BYTES_AT_ONCE => {
                last.push(item);
                bytes += size;
            }
            _ => {
                batches.push(vec![item]);
                bytes = size;
            }
        }
    }
    batches
}

/// Ended attempts whose garbage is deleted together. Wherever a method takes `manifests`, they
/// must be the same list, and include every kept or held manifest that names one of `attempts`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Batch {
    /// The attempts whose objects are looked at one by one, in order.
    pub attempts: Vec<AttemptId>,
    /// The objects that were listed, less those that the manifests read so far have named.
    pub garbage: Objects,
    /// The attempts that a manifest names which cannot be read.
    pub spared: BTreeSet<AttemptId>,
    /// The indexes of the manifests that are still to be read, grouped as they will be read.
    unread: VecDeque<Vec<usize>>,
}

impl Batch {
    /// The `attempts` must be sorted.
    pub fn of(attempts: Vec<AttemptId>) -> Self {
        Self { attempts, ..Self::default() }
    }

    fn has(&self, attempt: AttemptId) -> bool {
        self.attempts.binary_search(&attempt).is_ok()
    }

    /// Takes the `objects` that storage has listed. Any that were not asked for are left alone.
    pub fn note_listed(&mut self, mut objects: Objects, manifests: &[Root]) {
        objects.retain(|(_, object)| self.has(object.attempt));
        if !objects.is_empty() {
            let numbered = manifests.iter().enumerate();
            let relevant = numbered.filter(|(_, root)| attempts_of(root).any(|it| self.has(it)));
            let sized = relevant.map(|(index, root)| (index, root.blob.length()));
            self.unread = manifest_batches(sized).into();
        }
        self.garbage = objects;
    }

    pub fn has_unread_manifests(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn next_manifests<'a>(&self, manifests: &'a [Root]) -> Vec<&'a Root> {
        self.unread.front().into_iter().flatten().map(|&index| &manifests[index]).collect()
    }

    /// Takes the parts that each of the [next manifests](Self::next_manifests) names.
    pub fn spare_named(
        &mut self,
        manifests: &[Root],
        named: Vec<Option<BTreeSet<Part>>>,
    ) -> Result<(), SheafError> {
        let roots = self.next_manifests(manifests);
        invariant!(roots.len() == named.len(), "each manifest is either read or found unreadable");
        for (root, parts) in roots.into_iter().zip(named) {
            for part in parts.iter().flatten().chain(&root.parts) {
                self.garbage.remove(&(part.server, part.object));
            }
            if parts.is_none() {
                self.spared.extend(&root.attempts);
            }
        }
        self.unread.pop_front();
        if self.unread.is_empty() {
            self.garbage.retain(|(_, object)| !self.spared.contains(&object.attempt));
        }
        Ok(())
    }

    /// Checks invariants 2 to 4, as far as that is possible without the manifests' contents.
    pub fn check_before_deleting(&self, manifests: &[Root]) -> Result<(), SheafError> {
        let attempts = || self.garbage.iter().map(|(_, object)| object.attempt);
        invariant!(attempts().all(|it| self.has(it)), "only ended attempts lose objects");
        invariant!(self.unread.is_empty(), "every manifest that names an attempt is read first");
        invariant!(
            attempts().all(|it| !self.spared.contains(&it)),
            "a manifest that cannot be read spares every attempt that it names"
        );
        let mut own_parts = manifests.iter().flat_map(|root| &root.parts);
        invariant!(
            own_parts.all(|part| !self.garbage.contains(&(part.server, part.object))),
            "no kept or held manifest is deleted"
        );
        Ok(())
    }
}
