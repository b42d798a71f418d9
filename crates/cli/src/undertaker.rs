//! Removing what a command has half made, even if the command is killed outright.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A process that removes one path when this is dropped, or when the command has died.
pub struct Undertaker(Option<Child>);

impl Undertaker {
    /// `path` must have a name that nothing else will ever get. Without a shell, nothing is removed.
    pub fn of(path: &Path) -> Self {
        // Its input ends with the last process that could write to it.
        let script = r#"trap "" HUP INT TERM; read -r _; exec rm -rf -- "$0""#;
        let mut command = Command::new("/bin/sh");
        command.args(["-c", script]).arg(path).env_clear().env("PATH", "/usr/bin:/bin");
        command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Self(command.spawn().ok())
    }
}

impl Drop for Undertaker {
    fn drop(&mut self) {
        self.0.as_mut().map(Child::wait);
    }
}
