//! Which paths reach Sheaf: the prefix `sheaf:`, `SHEAF_FILES` and `SHEAF_PATHS`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use sheaf_core::folder::{CHECKPOINTS_SUFFIX, flat_image, parse_object};
use sheaf_fs::Signpost;
use sheaf_net::os::variables::{self, environment};

use crate::error::{ErrorKind, Result};
use crate::pattern::Pattern;
use crate::pattern_list::{readings, words};
use crate::place::Place;

/// Where a path leads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Route {
    /// To the file of this name in the store.
    Stored(Vec<u8>),
    /// To an ordinary file, which is to be protected.
    Ordinary,
    /// It is none of Sheaf's business.
    LeftToMpi,
}

/// A process's settings.
#[derive(Default)]
pub struct Routes {
    /// Of `SHEAF_FILES`, each as text and as a glob.
    ///
    /// Matching files go to the store: on CephFS, IOR took 0.21 to 0.40 of plain MPI's time. It is
    /// off because other programs can no longer write such a file, and E3SM-IO's F case took up to
    /// 4.13 times as long. Set it for a program that cannot pass the prefix `sheaf:`. See
    /// journal/mpiio-against-romio.md.
    names: Vec<(String, Pattern)>,
    /// Why no path can be told to match `SHEAF_FILES` or not, if that is so.
    mistake: Option<String>,
    /// Of `SHEAF_PATHS`. These are absolute.
    ///
    /// Matching files stay whole until a close succeeds. It is off because it needs room for two
    /// versions, and a program that reopens its file for each record took 2.5 to over 15 times as
    /// long. IOR took 0.99 to 1.11 times. Set it for files that must survive a crash. See
    /// journal/ordinary-paths.md and journal/mpiio-against-romio.md.
    paths: Vec<Pattern>,
    /// Of `SHEAF_UPDATES`: each as it is written, and as an absolute path.
    updates: Vec<Pattern>,
    /// `SHEAF_STORE`.
    store: Option<PathBuf>,
}

impl Routes {
    /// Reads the settings. Relative ones start at the present working directory.
    pub fn from_env() -> Self {
        let list = |name| environment(name).unwrap_or_default();
        // A mistake in this is reported by the first open of a stored file.
        let store = variables::path(&environment, "SHEAF_STORE").ok().flatten();
        let routes = Self::new(&list("SHEAF_FILES"), &list("SHEAF_PATHS"), store.as_deref());
        // A match too many costs a file its protection, so a space never parts two items.
        let items = readings(&list("SHEAF_UPDATES"), |_| false);
        let mut updates = Vec::from_iter(items.iter().map(|item| Pattern::new(item)));
        updates.extend(items.iter().flat_map(|item| absolute_patterns(item)));
        Self { updates, ..routes }
    }

    fn new(names: &str, paths: &str, store: Option<&Path>) -> Self {
        let paths = readings(paths, |item| !has_its_spaces_on_disk(item));
        let patterns = paths.iter().flat_map(|path| absolute_patterns(path)).collect();
        // A match too many takes a file from its path, so `ocean *.nc` cannot just stand for `*.nc` too.
        let mut spaced_names = Vec::new();
        let names = readings(names, |item| {
            let is_glob = |word| Pattern::new(&item[word]).as_literal().is_none();
            let are_globs = words(item).into_iter().all(is_glob);
            spaced_names.extend((!are_globs).then(|| item.trim().to_owned()));
            are_globs
        });
        Self {
            mistake: find_mistake(&names, &spaced_names),
            names: names.iter().map(|name| (name.clone(), Pattern::new(name))).collect(),
            paths: patterns,
            updates: Vec::new(),
            store: store.map(resolved),
        }
    }

    /// Where the `path` that a program gives MPI leads.
    ///
    /// # Errors
    /// If `SHEAF_FILES` matches a path that is outside the store's folder, or has a file of its own.
    /// For any path without the prefix, if that list has a mistake: the user may have meant it to match.
    pub fn route(&self, path: &[u8]) -> Result<Route> {
        if let Some(name) = path.strip_prefix(b"sheaf:") {
            return Ok(Route::Stored(name.to_vec()));
        }
        if let Some(mistake) = &self.mistake {
            let path = String::from_utf8_lossy(path);
            return Err(ErrorKind::Denied.because(format!("cannot use {path}: {mistake}")));
        }
        let given = Path::new(OsStr::from_bytes(Place::split_driver(path).1));
        let Some(name) = given.file_name().filter(|_| !path.ends_with(b"/")) else {
            return Ok(Route::LeftToMpi);
        };
        if self.is_stored_by_name(&name.to_string_lossy()) {
            return self.stored_name(given).map(Route::Stored);
        }
        let is_covered = !self.paths.is_empty() && Self::covers(&self.paths, path, given);
        Ok(if is_covered { Route::Ordinary } else { Route::LeftToMpi })
    }

    /// Whether `SHEAF_UPDATES` matches the `path` that a program gives MPI: by its last part, by its name in the
    /// store, or as `SHEAF_PATHS` would.
    pub fn is_update(&self, path: &[u8]) -> bool {
        let stored = path.strip_prefix(b"sheaf:");
        let given = Path::new(OsStr::from_bytes(stored.unwrap_or(Place::split_driver(path).1)));
        let names =
            [given.as_os_str(), given.file_name().unwrap_or_default()].map(OsStr::to_string_lossy);
        let is_named = |pattern: &Pattern| names.iter().any(|name| pattern.matches(name));
        let may_be_covered = stored.is_none() && !self.updates.is_empty();
        self.updates.iter().any(is_named)
            || (may_be_covered && Self::covers(&self.updates, path, given))
    }

    /// Whether `SHEAF_FILES` matches `name`, which is the last part of a path.
    pub fn is_stored_by_name(&self, name: &str) -> bool {
        self.names.iter().any(|(text, glob)| text == name || glob.matches(name))
    }

    fn stored_name(&self, given: &Path) -> Result<Vec<u8>> {
        let whole = with_resolved_parent(given);
        // A program that also uses `fopen` would have half its file here, and half in the store.
        if self.has_foreign_file(&whole) {
            return Err(ErrorKind::Conflict.because(format!(
                "{} matches SHEAF_FILES, but an ordinary file is there, which is not the stored one. \
                 Move it away. If the program also writes it without MPI-IO, use SHEAF_PATHS",
                whole.display()
            )));
        }
        let Some(store) = &self.store else { return Ok(whole.as_os_str().as_bytes().to_vec()) };
        let name = whole.strip_prefix(store).map_err(|_| {
            ErrorKind::Denied.because(format!(
                "{} matches SHEAF_FILES, but is not in {}. Set SHEAF_STORE to a folder above it",
                whole.display(),
                store.display()
            ))
        })?;
        Ok(name.as_os_str().as_bytes().to_vec())
    }

    /// A flat file is at its path too, and the store itself checks that it is its own.
    fn has_foreign_file(&self, path: &Path) -> bool {
        let has_flat_image = || {
            let mut checkpoints = path.as_os_str().to_owned();
            checkpoints.push(CHECKPOINTS_SUFFIX);
            let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
            let mut objects = entries(checkpoints.as_ref()).flat_map(|dir| entries(&dir.path()));
            objects.any(|object| {
                let object = object.file_name().to_str().and_then(parse_object);
                object.is_some_and(|object| object == flat_image(object.attempt))
            })
        };
        path.is_file() && !Signpost::stands_at(path) && !(self.store.is_some() && has_flat_image())
    }

    /// A path is covered as it is written, with its directory's links resolved, or by its target.
    fn covers(patterns: &[Pattern], path: &[u8], given: &Path) -> bool {
        let is_plain = given.components().all(|part| part != Component::ParentDir);
        let written = std::path::absolute(given).ok().filter(|_| is_plain);
        let target = Place::of(path).map(|place| with_resolved_parent(&place.path));
        let matches = |path: &Path| {
            let text = path.to_string_lossy();
            patterns.iter().any(|pattern| pattern.matches(&text))
        };
        let mut spellings = [written, Some(with_resolved_parent(given)), target].into_iter();
        spellings.any(|path| path.is_some_and(|path| path.ancestors().any(matches)))
    }
}

/// The absolute patterns that one item of a list of paths may stand for.
fn absolute_patterns(path: &str) -> Vec<Pattern> {
    let mut patterns = Vec::from_iter(spellings(Path::new("."), Path::new(path)));
    if let Some((home, rest)) = variables::split_home(path) {
        patterns.extend(spellings(&home, Path::new(rest)));
    }
    patterns
}

/// What is wrong with `SHEAF_FILES`, given all its readings and those of its items whose spaces are in doubt.
fn find_mistake(names: &BTreeSet<String>, spaced_names: &[String]) -> Option<String> {
    // The longer readings have their neighbours in them.
    if let Some(item) = names.iter().filter(|name| name.contains('/')).min_by_key(|name| name.len())
    {
        return Some(format!(
            "'{item}' in SHEAF_FILES has a slash, but that list matches only the last part of a path. \
             Leave the folders out, or use SHEAF_PATHS"
        ));
    }
    let item = spaced_names.iter().min_by_key(|name| name.len())?;
    Some(format!(
        "'{item}' in SHEAF_FILES has a space, and may be one name or a list. If it is a list, put \
         colons between its items. If not, put a backslash before each space"
    ))
}

/// Whether an item of `SHEAF_PATHS` begins with a path that exists, and has all of its spaces.
fn has_its_spaces_on_disk(item: &str) -> bool {
    let item = item.trim();
    let last_word = words(item).last().map_or(0, |word| word.start);
    let leading = &item[..item[last_word..].find('/').map_or(item.len(), |at| last_word + at)];
    let from_home = variables::split_home(leading).map(|(home, rest)| home.join(rest));
    from_home.unwrap_or_else(|| leading.into()).exists()
}

/// The absolute patterns that one item of `SHEAF_PATHS` stands for: as a glob and as plain text,
/// each with and without the symbolic links of its leading directories. A relative one starts at `base`.
fn spellings(base: &Path, item: &Path) -> Vec<Pattern> {
    let mut leading = base.to_owned();
    let mut globs = Vec::new();
    for part in item.iter().map(OsStr::to_string_lossy) {
        match Pattern::new(&part).as_literal() {
            Some(name) if globs.is_empty() => leading.push(name),
            // No path is compared with this in it.
            Some("..") => _ = globs.pop(),
            _ => globs.push(part),
        }
    }
    let mut patterns = Vec::new();
    for (leading, glob) in [(leading, globs.join("/")), (base.join(item), String::new())] {
        for start in [std::path::absolute(&leading).unwrap_or_default(), resolved(&leading)] {
            // Collecting the components drops a trailing slash, which no ancestor of a path has.
            let start: PathBuf = start.components().collect();
            let start = if glob.is_empty() { start } else { start.join("") };
            let start = Pattern::literal(&start.to_string_lossy());
            patterns.push(start.followed_by(Pattern::new(&glob)));
        }
    }
    patterns.dedup();
    patterns
}

/// The absolute path without symbolic links, as far as it exists.
fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| with_resolved_parent(path))
}

fn with_resolved_parent(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolved(parent).join(name),
        None => path,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn tree() -> (tempfile::TempDir, String) {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().canonicalize().unwrap();
        for subdir in ["in", "in/sub", "inside", "run[1]"] {
            fs::create_dir(root.join(subdir)).unwrap();
        }
        for (link, to) in [("alias", "in"), ("to", "in/f"), ("in/out", "../f")] {
            symlink(to, root.join(link)).unwrap();
        }
        (dir, root.display().to_string())
    }

    #[test]
    fn a_path_is_covered_if_it_or_a_folder_above_it_matches() {
        let (_dir, root) = tree();
        let covers = |pattern: &str, path: &str| {
            let routes = Routes::new("", &format!(":{root}/{pattern}"), None);
            routes.route(format!("ufs:{root}/{path}").as_bytes()).unwrap() == Route::Ordinary
        };
        for path in ["in/f", "alias/f", "to", "in/sub/../f", "inside/../in/./f", "in/out"] {
            assert!(covers("alias/", path), "{path}");
        }
        for path in ["f", "inside/f", "alias/../f", "in/f/"] {
            assert!(!covers("alias", path), "{path}");
        }
        assert!(covers("alias/wrfrst_*", "in/wrfrst_d01_00:00"));
        assert!(!covers("alias/wrfrst_*", "in/wrfout_d01"));
        assert!(covers("i?/s*", "in/sub/f"));
        assert!(!covers("*.nc", "in/f.nc"));
        assert!(covers("run[1]", "run[1]/f"));
        assert!(covers(r"a\lias/*", "in/f"));
        assert!(covers("r*/../in/*.nc", "in/f.nc"));
    }

    #[test]
    fn spaces_part_paths_unless_they_are_in_a_real_name() {
        let (_dir, root) = tree();
        fs::create_dir(format!("{root}/in use")).unwrap();
        let covers = |list: &str, path: &str| {
            let routes = Routes::new("", &list.replace('@', &root), None);
            routes.route(format!("{root}/{path}").as_bytes()).unwrap() == Route::Ordinary
        };
        assert!(covers("@/a @/in @/b", "in/f"));
        assert!(covers("@/in use/*.nc", "in use/f.nc"));
        assert!(!covers("@/in use/*.nc", "in/f.nc"));
        assert!(!covers("@/in use:@/other", "in/f.nc"));
        for folder in ["in use", "not made yet"] {
            for name in ["f.nc", "f.rst"] {
                let list = format!("@/{folder}/*.nc @/{folder}/*.rst");
                assert!(covers(&list, &format!("{folder}/{name}")), "{list}");
            }
        }
    }

    #[test]
    fn spaces_part_names_only_between_globs() {
        for list in ["*.rst *.nc", "rst;*.nc", "a , b ;\t*.nc \n c", r"a\ b: *.nc "] {
            let routes = Routes::new(list, "", None);
            assert!(routes.is_stored_by_name("f.nc"), "{list}");
            assert_eq!(routes.mistake, None, "{list}");
        }
    }

    #[test]
    fn a_doubtful_space_or_a_slash_refuses_every_path_without_the_prefix() {
        for (list, cause) in [
            ("a, ocean *.nc", "'ocean *.nc' in SHEAF_FILES has a space"),
            ("*.nc:ice.rst ocean.rst", "'ice.rst ocean.rst' in SHEAF_FILES has a space"),
            ("*.nc:run/*.rst", "'run/*.rst' in SHEAF_FILES has a slash"),
            ("./rst", "'./rst' in SHEAF_FILES has a slash"),
        ] {
            let routes = Routes::new(list, "", None);
            for path in ["f.nc", "other"] {
                let message = routes.route(path.as_bytes()).unwrap_err().message.unwrap();
                assert!(message.contains(cause), "{list}: {message}");
            }
            assert_eq!(routes.route(b"sheaf:f").unwrap(), Route::Stored(b"f".into()));
        }
    }

    #[test]
    fn a_file_that_matches_by_name_is_stored_under_its_path() {
        let (_dir, root) = tree();
        let route = |store: Option<&str>, path: &str| {
            let store = store.map(|store| PathBuf::from(format!("{root}/{store}")));
            let routes = Routes::new("*.nc:rst", &root, store.as_deref());
            routes.route(format!("{root}/{path}").as_bytes()).ok()
        };
        let stored = |name: &str| Some(Route::Stored(name.into()));
        assert_eq!(route(Some("alias"), "in/sub/a.nc"), stored("sub/a.nc"));
        assert_eq!(route(Some("in"), "alias/new/rst"), stored("new/rst"));
        assert_eq!(route(None, "alias/rst"), stored(&format!("{root}/in/rst")));
        assert_eq!(route(Some("in"), "inside/a.nc"), None);
        assert_eq!(route(Some("in"), "in/a.nc/other"), Some(Route::Ordinary));
    }
}
