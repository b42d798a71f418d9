//! Access control lists, in the form that Linux gives them as an extended attribute.

use std::collections::BTreeMap;

/// After the version, each entry has a tag of two bytes, its rights in two more, and an id.
const VERSION: usize = 4;
const ENTRY: usize = 8;
const OWNER: (u16, u32) = (0x01, u32::MAX);
const USER: u16 = 0x02;
const OWN_GROUP: (u16, u32) = (0x04, u32::MAX);
const GROUP: u16 = 0x08;
const MASK: (u16, u32) = (0x10, u32::MAX);
const OTHERS: (u16, u32) = (0x20, u32::MAX);
pub const READ: u16 = 4;
const WRITE: u16 = 2;

/// The rights for each tag and id, in the order that Linux demands.
fn entries(list: &[u8]) -> BTreeMap<(u16, u32), u16> {
    each_entry(list).collect()
}

/// All the users and groups that a user namespace does not map have one id here.
fn each_entry(list: &[u8]) -> impl Iterator<Item = ((u16, u32), u16)> {
    let (entries, _) = list.get(VERSION..).unwrap_or_default().as_chunks::<ENTRY>();
    let parse = |entry: &[u8; ENTRY]| {
        let word = u64::from_le_bytes(*entry);
        ((word as u16, (word >> 32) as u32), (word >> 16) as u16)
    };
    entries.iter().map(parse)
}

/// Whether `list` names a user or a group that this user namespace does not map.
pub fn names_unmapped(list: &[u8]) -> bool {
    each_entry(list).any(|(entry, _)| matches!(entry, (USER | GROUP, u32::MAX)))
}

/// Whether a change of mode would make two lists look the same.
pub fn differ_only_in_mode(one: &[u8], other: &[u8]) -> bool {
    let beyond_mode =
        |list| each_entry(list).filter(|(entry, _)| ![OWNER, MASK, OTHERS].contains(entry));
    beyond_mode(one).eq(beyond_mode(other))
}

/// Whether `list` has an entry without this `right`. A mode does not show that.
pub fn withholds(list: &[u8], right: u16) -> bool {
    entries(list).values().any(|rights| rights & right == 0)
}

/// What `list` becomes for a file that cannot have the `owner` or the `group` of the one that has it
/// now: it names them. Also gives the new mask, which a mode shows in the place of the group's rights.
pub fn naming(list: &[u8], owner: Option<u32>, group: Option<u32>) -> (Vec<u8>, u16) {
    let is_masked = |tag| [USER, OWN_GROUP.0, GROUP].contains(&tag);
    let mut entries = entries(list);
    // The mask may have to widen for the owner, and must then let in nobody else.
    let mask = entries.remove(&MASK).unwrap_or(0o7);
    entries.iter_mut().filter(|((tag, _), _)| is_masked(*tag)).for_each(|(_, it)| *it &= mask);
    if let Some(owner) = owner {
        entries.insert((USER, owner), entries.get(&OWNER).copied().unwrap_or(0));
    }
    if let Some(group) = group {
        let groups = entries.iter().filter(|((tag, _), _)| [OWN_GROUP.0, GROUP].contains(tag));
        let others = entries.get(&OTHERS).copied().unwrap_or(0);
        let everybody = groups.fold(others, |common, (_, rights)| common & rights);
        let rights = entries.insert(OWN_GROUP, everybody).unwrap_or(0);
        *entries.entry((GROUP, group)).or_default() |= rights;
    }
    let masked = entries.iter().filter(|((tag, _), _)| is_masked(*tag));
    let mask = masked.fold(0, |mask, (_, rights)| mask | rights);
    entries.insert(MASK, mask);

    (encode(entries), mask)
}

/// A list that lets only the file's owner and one more `user` read it.
pub fn of_two_readers(user: u32) -> Vec<u8> {
    encode([(OWNER, READ), ((USER, user), READ), (OWN_GROUP, 0), (MASK, READ), (OTHERS, 0)].into())
}

fn encode(entries: BTreeMap<(u16, u32), u16>) -> Vec<u8> {
    let mut named = Vec::from(2u32.to_le_bytes());
    for ((tag, id), rights) in entries {
        named
            .extend((u64::from(tag) | u64::from(rights) << 16 | u64::from(id) << 32).to_le_bytes());
    }
    named
}

/// Everybody's rights to one directory or file, by name.
#[derive(Clone)]
pub struct Access {
    users: BTreeMap<u32, u16>,
    groups: BTreeMap<u32, u16>,
    others: u16,
}

impl Access {
    pub fn of(owner: u32, group: u32, mode: u32, list: Option<&[u8]>) -> Self {
        let bits = |shift: u32| (mode >> shift & 0o7) as u16;
        let mut users = BTreeMap::new();
        let mut groups = BTreeMap::from_iter(list.is_none().then_some((group, bits(3))));
        for (entry, rights) in entries(list.unwrap_or_default()) {
            // The mode has the mask in the group's place.
            let rights = rights & bits(3);
            match entry {
                (USER, user) => _ = users.insert(user, rights),
                (GROUP, group) => *groups.entry(group).or_default() |= rights,
                OWN_GROUP => *groups.entry(group).or_default() |= rights,
                _ => {}
            }
        }
        users.insert(owner, bits(6));
        Self { users, groups, others: bits(0) }
    }

    /// The rights of a user who is not named, whatever his groups.
    fn of_anybody(&self) -> u16 {
        self.groups.values().fold(self.others, |common, rights| common & rights)
    }

    /// The most that a user who is not named can have, if he is in the right groups.
    fn of_somebody(&self) -> u16 {
        self.groups.values().fold(self.others, |all, rights| all | rights)
    }

    /// These rights, as if the `users` were not named.
    pub fn without(mut self, users: &[u32]) -> Self {
        self.users.retain(|user, _| !users.contains(user));
        self
    }

    /// Whether nobody may write.
    pub fn is_read_only(&self) -> bool {
        self.users.values().fold(self.of_somebody(), |all, rights| all | rights) & WRITE == 0
    }

    /// These rights, as if nobody could write.
    pub fn read_only(mut self) -> Self {
        let all = self.users.values_mut().chain(self.groups.values_mut()).chain([&mut self.others]);
        all.for_each(|rights| *rights &= !WRITE);
        self
    }

    /// Whether anybody may have a right here that he lacks under `other`, whatever his groups.
    pub fn exceeds(&self, other: &Self) -> bool {
        let is_more = |here: &BTreeMap<u32, u16>, unnamed: u16, there: &BTreeMap<u32, u16>| {
            here.keys().chain(there.keys()).any(|id| {
                let most = here.get(id).copied().unwrap_or(unnamed);
                let least = there.get(id).copied().unwrap_or(other.of_anybody());
                most & !least != 0
            })
        };
        self.others & !other.others != 0
            || is_more(&self.groups, self.others, &other.groups)
            || is_more(&self.users, self.of_somebody(), &other.users)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rights_exceed_others_if_anybody_gains_by_them() {
        let plain = |group, mode| Access::of(1, group, mode, None).without(&[1]);
        assert!(plain(10, 0o664).exceeds(&plain(10, 0o660)));
        assert!(!plain(10, 0o660).exceeds(&plain(10, 0o664)));
        assert!(plain(20, 0o660).exceeds(&plain(10, 0o660)));
        assert!(!plain(20, 0o644).exceeds(&plain(10, 0o644)));
        // The members of group 10 would count among the others.
        assert!(plain(20, 0o604).exceeds(&plain(10, 0o604)));
        let list = [(OWNER, 6), ((USER, 5), 0), (OWN_GROUP, 4), (MASK, 4), (OTHERS, 4)];
        let without_one = Access::of(1, 10, 0o644, Some(&encode(list.into()))).without(&[1]);
        assert!(plain(10, 0o644).exceeds(&without_one));
        assert!(!without_one.exceeds(&plain(10, 0o644)));
    }
}
