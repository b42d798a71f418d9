//! What the kernel says of the file system that a folder is on.

use std::fs;
use std::path::Path;

pub struct Mount {
    /// Such as `lustre`.
    pub kind: String,
    options: Vec<String>,
}

impl Mount {
    pub fn of(dir: &Path) -> Self {
        let mounts = fs::read("/proc/self/mounts").unwrap_or_default();
        Self::among(&String::from_utf8_lossy(&mounts), &dir.canonicalize().unwrap_or_default())
    }

    /// The one of the listed `mounts` that has `dir`. A later one hides whatever was at or below its place.
    fn among(mounts: &str, dir: &Path) -> Self {
        let if_above = |line: &str| match Vec::from_iter(line.split(' '))[..] {
            [_, place, kind, options, ..] if dir.starts_with(place.replace("\\040", " ")) => {
                Some(Self {
                    kind: kind.into(),
                    options: options.split(',').map(String::from).collect(),
                })
            }
            _ => None,
        };
        let unknown = || Self { kind: "an unknown file system".into(), options: Vec::new() };
        mounts.lines().rev().find_map(if_above).unwrap_or_else(unknown)
    }

    fn has(&self, option: &str) -> bool {
        self.options.iter().any(|it| it == option)
    }

    /// What to change, if anything.
    pub fn advice(&self) -> Option<String> {
        let is_nfs = self.kind.starts_with("nfs");
        let advice = [
            (
                matches!(&*self.kind, "tmpfs" | "ramfs"),
                "it is in memory, so a restart of the node loses every checkpoint. Choose a folder on a disk",
            ),
            (
                self.kind == "overlay",
                "it is a container's own, and may go with that. Choose a folder that is mounted from outside",
            ),
            (
                is_nfs && (self.has("soft") || self.has("softerr")),
                "a soft mount fails calls whenever its server is slow. Mount it with `hard`",
            ),
            (
                is_nfs && self.has("nocto"),
                "with `nocto`, a node may read a file as it was before another wrote it. Mount it without",
            ),
            (
                is_nfs,
                "no client can tell whether the server syncs. See that it exports the folder with `sync`",
            ),
            (
                self.kind == "lustre" && !self.has("user_xattr"),
                "a save cannot get past a stuck storage target. Mount it with `user_xattr`",
            ),
            (
                self.has("nobarrier") || self.has("barrier=0"),
                "without barriers, a power cut may undo a sync. Mount it with them",
            ),
        ];
        let due =
            Vec::from_iter(advice.into_iter().filter_map(|(is_due, text)| is_due.then_some(text)));
        (!due.is_empty()).then(|| due.join(". Also, "))
    }
}

#[test]
fn the_last_mount_above_a_folder_counts_and_its_options_give_advice() {
    let mounts = "/dev/a / ext4 rw 0 0\nb:/ /my\\040work nfs4 rw,soft 0 0\nc:/ /scratch lustre rw 0 0\n\
                  c:/ /scratch lustre rw,user_xattr 0 0";
    let found = |dir: &str| Mount::among(mounts, dir.as_ref());
    assert_eq!((&*found("/scratch2").kind, &*found("/scratch/me").kind), ("ext4", "lustre"));
    assert_eq!(found("/scratch/me").advice(), None);
    assert!(
        found("/my work/run")
            .advice()
            .is_some_and(|it| it.contains("`hard`") && it.contains("`sync`"))
    );
}
