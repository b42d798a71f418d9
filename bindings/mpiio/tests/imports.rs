//! The modules of the MPI-IO layer, and of the crate beneath it, import each other in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// For each module at the top of a crate, the names after `crate::` in its code.
type Imports = BTreeMap<String, BTreeSet<String>>;

/// The code of a file, or of all the files in a folder, without comments.
fn code_in(path: &Path) -> String {
    if path.is_dir() {
        let entries = path.read_dir().expect("it is a folder").flatten();
        return entries.map(|entry| code_in(&entry.path())).collect();
    }
    let text = std::fs::read_to_string(path).expect("it is text");
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn imported_by(code: &str) -> impl Iterator<Item = String> {
    let first_word = |path: &str| {
        path.trim().chars().take_while(|it| it.is_alphanumeric() || *it == '_').collect::<String>()
    };
    code.split("crate::").skip(1).flat_map(move |rest| match rest.strip_prefix('{') {
        Some(list) => {
            list.split(';').take(1).flat_map(|it| it.split(',')).map(first_word).collect()
        }
        None => vec![first_word(rest)],
    })
}

fn imports_in(folder: &str) -> Imports {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let mut imports = Imports::new();
    for path in folder.read_dir().expect("it is a folder").flatten().map(|entry| entry.path()) {
        let module = path.file_stem().expect("it has a name").to_string_lossy().into_owned();
        let code = code_in(&path);
        let others: Vec<_> = imported_by(&code).filter(|name| *name != module).collect();
        imports.entry(module).or_default().extend(others);
    }
    imports
}

/// The modules that are in a cycle, or import one that is.
fn tangled(mut imports: Imports) -> Vec<String> {
    loop {
        let left: Vec<_> = imports.keys().cloned().collect();
        imports.retain(|_, imported| left.iter().any(|module| imported.contains(module)));
        if imports.len() == left.len() {
            return left;
        }
    }
}

#[test]
fn no_module_imports_one_that_imports_it() {
    for folder in ["src", "../../crates/file/src"] {
        assert_eq!(tangled(imports_in(folder)), [""; 0], "in {folder}");
    }
}

#[test]
fn a_cycle_is_found() {
    let mut imports = imports_in("src");
    let added = imported_by("use crate::{layout, handle::Handle};");
    imports.entry("view".into()).or_default().extend(added);
    assert!(tangled(imports).contains(&"view".into()));
}
