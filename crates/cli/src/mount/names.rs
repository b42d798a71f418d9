//! Where each file appears in the mount.
//!
//! A name is read as a path, so `run/ocean`, `/run/ocean` and `./run//ocean` all want one place. A
//! file whose place is taken, or would lie below another file, appears at the top with `%2F` for
//! each slash.

use std::collections::BTreeMap;

use sheaf_core::FileName;

/// The longest name that FUSE can list.
const LONGEST_ENTRY: usize = 1024;

/// What a path leads to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PathTarget {
    Directory,
    File(FileName),
}

/// The files by their paths, which have no slash at either end. The top directory's path is empty.
#[derive(Default)]
pub struct Names(BTreeMap<String, FileName>);

/// The path of `name` in the directory `parent`.
pub fn join(parent: &str, name: &str) -> String {
    if parent.is_empty() { name.to_owned() } else { format!("{parent}/{name}") }
}

fn path_of(name: &FileName) -> String {
    let plain = name.plain();
    let path = plain.as_str().trim_start_matches('/');
    if path == "." { String::new() } else { path.to_owned() }
}

fn escaped(name: &FileName) -> String {
    match name.as_str() {
        "." => "%2E".to_owned(),
        name => name.replace('/', "%2F"),
    }
}

impl Names {
    pub fn new(files: impl IntoIterator<Item = FileName>) -> Self {
        let mut files: Vec<_> = files.into_iter().map(|name| (path_of(&name), name)).collect();
        // A path comes before those below it, and a name that is its own path before its rivals.
        files.sort_by_cached_key(|(path, name)| (path.len(), path != name.as_str(), name.clone()));
        let (mut names, mut displaced) = (Self::default(), Vec::new());
        for (path, name) in files {
            match names.is_free(&path) {
                true => _ = names.0.insert(path, name),
                false => displaced.push(name),
            }
        }
        for name in displaced {
            match escaped(&name) {
                path if path.len() <= LONGEST_ENTRY && names.is_free(&path) => {
                    names.0.insert(path, name);
                }
                _ => tracing::warn!("{name} has no place in the mount; use `sheaf export`"),
            }
        }
        names
    }

    fn is_free(&self, path: &str) -> bool {
        let mut parents = path.match_indices('/').map(|(end, _)| &path[..end]);
        self.find(path).is_none() && !parents.any(|parent| self.0.contains_key(parent))
    }

    /// The files below `directory`, each with the rest of its path.
    fn below(&self, directory: &str) -> impl Iterator<Item = (&str, &FileName)> {
        let prefix = join(directory, "");
        let later = self.0.range(prefix.clone()..);
        later.map_while(move |(path, name)| Some((path.strip_prefix(&prefix)?, name)))
    }

    pub fn find(&self, path: &str) -> Option<PathTarget> {
        let is_directory = || path.is_empty() || self.below(path).next().is_some();
        let file = self.0.get(path).cloned().map(PathTarget::File);
        file.or_else(|| is_directory().then_some(PathTarget::Directory))
    }

    pub fn list(&self, directory: &str) -> Vec<(String, PathTarget)> {
        let entry = |(rest, name): (&str, &FileName)| match rest.split_once('/') {
            Some((child, _)) => (child.to_owned(), PathTarget::Directory),
            None => (rest.to_owned(), PathTarget::File(name.clone())),
        };
        let mut entries: Vec<_> = self.below(directory).map(entry).collect();
        entries.dedup();
        entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(files: &[&str]) -> Names {
        Names::new(files.iter().map(|name| FileName::new(name).expect("it is a valid name")))
    }

    #[test]
    fn every_file_gets_a_place_of_its_own() {
        let names = names(&["/a", "a", "a/b", ".", "/", "./x//y/", "x/z", "x.nc"]);
        let places: Vec<_> = names.0.iter().map(|(at, name)| (&**at, name.as_str())).collect();
        let displaced = [("%2E", "."), ("%2F", "/"), ("%2Fa", "/a"), ("a", "a"), ("a%2Fb", "a/b")];
        assert_eq!(places[..5], displaced);
        assert_eq!(places[5..], [("x.nc", "x.nc"), ("x/y", "./x//y/"), ("x/z", "x/z")]);
    }

    #[test]
    fn a_directory_is_listed_once_and_only_whole_names_are_found() {
        let names = names(&["run/1/a", "run/1/b", "run/1.nc", "run-2"]);
        let listed = |path| Vec::from_iter(names.list(path).into_iter().map(|(name, _)| name));
        assert_eq!([listed(""), listed("run")], [["run-2", "run"], ["1.nc", "1"]]);
        assert_eq!([names.find("run/1"), names.find("ru")], [Some(PathTarget::Directory), None]);
    }
}
