//! What the processes above this one show of how it was launched.

use std::fs;

use sheaf_net::os::variables::Lookup;

/// The words in the file of this name under `/proc`, for each ancestor that lets it be read.
fn words_of_each(file: &str) -> impl Iterator<Item = Vec<String>> {
    let parent = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    };
    std::iter::successors(parent(&std::process::id()), parent).filter_map(move |pid| {
        let bytes = fs::read(format!("/proc/{pid}/{file}")).ok()?;
        Some(String::from_utf8_lossy(&bytes).split('\0').map(str::to_owned).collect())
    })
}

/// Whether some ancestor was started with an environment that `fits`.
pub fn any_environment(fits: impl Fn(Lookup) -> bool) -> bool {
    words_of_each("environ").any(|pairs| {
        fits(&|name| {
            pairs
                .iter()
                .find_map(|pair| Some(pair.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
        })
    })
}

/// MPICH's launcher gives its ranks no name for the run. But on every node their ancestor is a
/// proxy, whose command line has the launcher's own address.
pub fn hydra_control_port() -> Option<String> {
    words_of_each("cmdline")
        .find_map(|words| words.into_iter().skip_while(|word| word != "--control-port").nth(1))
}
