//! How a fault test reaches into a real process. Release builds leave this file out.
//!
//! `SHEAF_INJECTED_BUG` lists bugs to inject, separated by commas. `SHEAF_TRAPS` names a folder, in which a file
//! `<pid>.<Step>` that says `kill` or `stop` is a trap. A trap springs once.
//!
//! They stop a process at an exact step, and show that the checks catch a bug. They gain no speed,
//! and are off because they break a job on purpose. Set them only in a test. See journal/chaos.md.

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, process};

use nix::sys::signal::{Signal, raise};

use crate::{InjectedBug, Step};

static BUGS: LazyLock<Vec<InjectedBug>> = LazyLock::new(|| {
    let names = env::var("SHEAF_INJECTED_BUG").unwrap_or_default();
    let is_named =
        |bug: &InjectedBug| names.split(',').any(|name| name.trim() == format!("{bug:?}"));
    InjectedBug::every().filter(is_named).collect()
});

pub fn is_bug_injected(bug: InjectedBug) -> bool {
    BUGS.contains(&bug)
}

/// Springs this step's trap, if there is one, and leaves it renamed to `<pid>.<Step>.sprung`.
pub fn reach(step: Step) {
    let Some(folder) = env::var_os("SHEAF_TRAPS") else { return };
    let (folder, name) = (Path::new(&folder), format!("{}.{step:?}", process::id()));
    let signal = match fs::read_to_string(folder.join(&name)).unwrap_or_default().trim() {
        "kill" => Signal::SIGKILL,
        "stop" => Signal::SIGSTOP,
        _ => return,
    };
    if fs::rename(folder.join(&name), folder.join(name + ".sprung")).is_ok() {
        // It is sent to this thread, which therefore goes no further until it has had effect.
        raise(signal).ok();
    }
}
