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

/// The rights for each tag and id, in the order that Linux demands.
fn entries(list: &[u8]) -> BTreeMap<(u16, u32), u16> {
    let (entries, _) = list.get(VERSION..).unwrap_or_default().as_chunks::<ENTRY>();
    let parse = |entry: &[u8; ENTRY]| {
        let word = u64::from_le_bytes(*entry);
        ((word as u16, (word >> 32) as u32), (word >> 16) as u16)
    };
    entries.iter().map(parse).collect()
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

    let mut named = Vec::from(list.get(..VERSION).unwrap_or_default());
    for ((tag, id), rights) in entries {
        named
            .extend((u64::from(tag) | u64::from(rights) << 16 | u64::from(id) << 32).to_le_bytes());
    }
    (named, mask)
}
