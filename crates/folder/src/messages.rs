//! Keeping the message of a failed call from other users.
//!
//! A message may name a file in a closed directory, or its arrays. But the record of an outcome cannot
//! be closed, since a colleague's job may have to read it, or may be the one that writes it. So the
//! record has only the status, and a number. The message is in a private file beside the record.

use std::io::{self, ErrorKind};

use sheaf_core::{SheafError, Status};
use sheaf_fs::parent_dir;

use super::Folder;

/// What a record has in the place of a message, before the number.
const PLACEHOLDER: &str = "only the user who has ended the call can read why, in message ";

fn message_path(slot: &str, number: u64) -> String {
    format!("{slot}.{number:016x}.message")
}

impl Folder {
    /// Moves the message of an `error` that is to fill `slot` to a file, and gives the path of that.
    pub(super) async fn hide_message(
        &self,
        slot: &str,
        error: &mut SheafError,
    ) -> io::Result<String> {
        let number = self.host.random();
        let path = message_path(slot, number);
        let message = std::mem::replace(&mut error.message, format!("{PLACEHOLDER}{number:016x}"));
        let Err(cause) = self.files.write_private(&path, message.into()).await else {
            return Ok(path);
        };
        self.files.remove(&path).await.ok();
        // Some file systems can keep nothing private, and the call needs its outcome all the same.
        if cause.kind() == ErrorKind::PermissionDenied { Ok(path) } else { Err(cause) }
    }

    /// Gives an `error` that was found in `slot` its message back, if this user can read that.
    pub(super) async fn restore_message(
        &self,
        slot: &str,
        error: &mut SheafError,
    ) -> Result<(), SheafError> {
        let digits = error.message.strip_prefix(PLACEHOLDER);
        let Some(number) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok()) else {
            return Ok(());
        };
        let path = message_path(slot, number);
        self.refresh(parent_dir(slot)).await?;
        match self.files.read_private(&path).await.map_err(self.files.error("read", &path)) {
            Ok(message) => error.message = String::from_utf8_lossy(&message).into_owned(),
            Err(why) if why.status == Status::Unavailable => return Err(why),
            Err(_) => {}
        }
        Ok(())
    }
}
