//! Every function that C can call by name is made by `c_function`.

use std::path::{Path, PathBuf};

fn sources_in(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| sources_in(&entry.path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => vec![path.to_owned()],
        Err(_) => Vec::new(),
    }
}

#[test]
fn no_function_is_exported_without_a_catch() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut sources =
        [sources_in(&root.join("crates")), sources_in(&root.join("bindings"))].concat();
    sources.retain(|path| !path.starts_with(root.join("crates/export")));
    let having = |word: &str| {
        let has_it =
            |path: &&PathBuf| std::fs::read_to_string(path).expect("it is text").contains(word);
        Vec::from_iter(sources.iter().filter(has_it))
    };
    assert!(!having("#[c_function").is_empty(), "the sources were not found");
    for attribute in ["no_mangle", "export_name"] {
        let bypassing = having(attribute);
        assert!(bypassing.is_empty(), "use #[c_function] in place of {attribute} in {bypassing:?}");
    }
}
