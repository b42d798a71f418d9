//! The simulated server keeps the rules on which a protocol of renames relies.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use sheaf_core::ByteRange;
use sheaf_core::folder::FROM_DIR;

use super::tree::Edit;
use super::{Copying, Node, ROOT, Tree, User, Writers};
use crate::rng::SharedRng;

/// A path that ends in a slash is a directory.
fn tree_of(paths: &[&str]) -> Tree {
    let mut tree = Tree::default();
    for path in paths {
        match path.strip_suffix('/') {
            Some(dir) => tree.make_dirs(dir).unwrap(),
            None => _ = tree.put(path, &Node::default()).unwrap(),
        }
    }
    tree.sync_all();
    tree
}

fn rename(tree: &mut Tree, from: &str, to: &str) -> io::Result<()> {
    tree.rename(&tree.name(from)?, &tree.name(to)?)
}

fn paths(tree: &Tree) -> Vec<String> {
    tree.walk(ROOT).into_iter().map(|(path, _)| path).collect()
}

#[test]
fn a_directory_replaces_only_an_empty_one() {
    let mut tree = tree_of(&["a/b/f", "full/f", "empty/", "file"]);
    let mut refusal = |to| rename(&mut tree, "a", to).unwrap_err().kind();
    assert_eq!(refusal("full"), ErrorKind::DirectoryNotEmpty);
    assert_eq!(refusal("file"), ErrorKind::NotADirectory);
    assert_eq!(refusal("a/b/c"), ErrorKind::InvalidInput);
    rename(&mut tree, "a", "empty").unwrap();
    assert!(tree.find("empty/b/f").is_some() && tree.find("a").is_none());
}

#[test]
fn a_late_rename_follows_a_renamed_directory_and_fails_in_a_removed_one() {
    let mut tree = tree_of(&["from/f", "to/", "gone/"]);
    let [from, to, gone] = ["from/f", "to/f", "gone/f"].map(|path| tree.name(path).unwrap());
    rename(&mut tree, "from", "from2").unwrap();
    rename(&mut tree, "to", "to2").unwrap();
    tree.remove_all("gone");
    tree.make_dirs("gone").unwrap();
    assert_eq!(tree.rename(&from, &gone).unwrap_err().kind(), ErrorKind::NotFound);
    tree.rename(&from, &to).unwrap();
    assert_eq!(paths(&tree), ["from2", "gone", "to2", "to2/f"]);
}

#[test]
fn after_a_loss_of_power_each_directory_is_in_one_place() {
    for seed in 0..2000 {
        let rng = SharedRng::new(seed);
        let mut tree = tree_of(&["a/b/c/", "d/e/"]);
        for step in 0..8 {
            let dirs = tree.walk(ROOT);
            let (from, _) = rng.pick(&dirs);
            let (_, into) = if rng.one_in(3) { (String::new(), ROOT) } else { rng.pick(&dirs) };
            tree.rename(&tree.name(&from).unwrap(), &(into, step.to_string())).ok();
            if rng.one_in(4) {
                tree.sync_dir(rng.pick(&dirs).1);
            }
        }
        tree.lose_power(&rng);
        let found = tree.walk(ROOT);
        let distinct: BTreeSet<_> = found.iter().map(|(_, inode)| inode).collect();
        assert_eq!([found.len(), distinct.len()], [5, 5], "seed {seed}");
    }
}

#[test]
fn an_unsynced_file_may_be_empty_torn_or_whole() {
    let after_cut = |seed| {
        let mut tree = tree_of(&["f"]);
        let inode = tree.find("f").unwrap();
        tree.nodes[inode].contents.apply(&Edit::Write(0, Bytes::from("ab")));
        tree.lose_power(&SharedRng::new(seed));
        let contents = &tree.nodes[inode].contents;
        contents.read(ByteRange::new(0, contents.length)).unwrap()
    };
    let found: BTreeSet<_> = (0..500).map(after_cut).collect();
    assert!(found.iter().eq(["", "\0\0", "a", "a\0", "ab"].map(str::as_bytes)));
}

#[test]
fn modes_decide_who_may_change_a_name() {
    let mut tree = tree_of(&["f"]);
    let mut may = |writers, user, path| {
        tree.nodes[ROOT].writers = writers;
        tree.check_name_change(User(user), &tree.name(path).unwrap()).is_ok()
    };
    assert!(may(Writers::Owner, 0, "f") && !may(Writers::Owner, 1, "new"));
    assert!(may(Writers::Sticky, 1, "new") && !may(Writers::Sticky, 1, "f"));
    assert!(may(Writers::Everyone, 1, "f") && !may(Writers::Nobody, 0, "f"));
}

#[test]
fn a_folder_is_copied_purged_and_tidied() {
    let mut tree = tree_of(&["a/f", "b/", "empty/inner/"]);
    tree.link(&tree.name("a/f").unwrap(), &tree.name("b/g").unwrap()).unwrap();
    for is_archive in [false, true] {
        let how = Copying { keeps_links: is_archive, drops_empty_dirs: is_archive };
        let mut copy = Tree::default();
        copy.copy(&tree, "", "x", how).unwrap();
        assert_eq!(copy.find("x/a/f") == copy.find("x/b/g"), is_archive);
        assert_eq!(copy.find("x/empty").is_none(), is_archive);
    }

    let mut next = Tree::default();
    assert!(next.find(FROM_DIR).is_none());
    next.start_from(&tree);
    assert!(next.find(&format!("{FROM_DIR}/a/f")).is_some() && paths(&next).is_empty());

    assert_eq!(tree.purge("", |path| path.starts_with('a')), ["a/f"]);
    tree.remove_empty_dirs("");
    assert_eq!(paths(&tree), ["b", "b/g"]);
}
