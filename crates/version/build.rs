//! Finds the commit, and takes a digest of the sources. That tells builds apart which have one commit, or none.

use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

const ROOT: &str = "../..";
const SHIPPED: [&str; 5] = ["Cargo.toml", "Cargo.lock", "bindings", "crates", "include"];
const EXTENSIONS: [&str; 8] = ["c", "f90", "h", "lock", "map", "py", "rs", "toml"];

fn main() {
    let parts = Vec::from_iter(commit().into_iter().chain([digest()]));
    let release = env!("CARGO_PKG_VERSION");
    println!("cargo::rustc-env=VERSION_OF_BUILD={release}+{}", parts.join("."));
}

fn commit() -> Option<String> {
    // A tarball may have been unpacked within some other repository.
    if !Path::new(ROOT).join(".git").exists() {
        let archived = String::from_utf8(read(Path::new("archived-commit"))).ok()?;
        return archived.get(..8).filter(|_| !archived.starts_with('$')).map(str::to_owned);
    }
    // A new commit of the same sources does not run this again, since that would recompile the library.
    git(&["rev-parse", "HEAD"])?.get(..8).map(str::to_owned)
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok().filter(|_| output.status.success())?;
    Some(text.trim().to_owned())
}

fn digest() -> String {
    let mut sources =
        Vec::from_iter(SHIPPED.iter().flat_map(|it| sources_in(Path::new(ROOT).join(it))));
    sources.sort();
    let mut hasher = DefaultHasher::new();
    for source in sources {
        hasher.write(source.as_os_str().as_encoded_bytes());
        hasher.write(&read(&source));
    }
    format!("{:08x}", hasher.finish() as u32)
}

/// Folders are not watched, since running Python changes them.
fn read(path: &Path) -> Vec<u8> {
    println!("cargo::rerun-if-changed={}", path.display());
    fs::read(path).unwrap_or_default()
}

fn sources_in(path: PathBuf) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if name.starts_with('.') || ["target", "tests"].contains(&&*name) {
        return Vec::new();
    }
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| sources_in(entry.path())).collect(),
        Err(_) => {
            let extension = path.extension().unwrap_or_default();
            let is_source = EXTENSIONS.iter().any(|known| extension == *known) && path.exists();
            Vec::from_iter(is_source.then_some(path))
        }
    }
}
