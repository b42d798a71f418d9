//! The part of the seam by which a job pins a checkpoint, or goes back to one.

use async_trait::async_trait;
use sheaf_core::expiry::Pin;
use sheaf_core::records::File;
use sheaf_core::{Checkpoint, FileName, Outcome, SheafError};

use crate::attempt::Attempt;

/// What a job does about one checkpoint.
#[derive(Clone, Copy)]
pub enum JobChange {
    /// It gets a pin, or none.
    Pin(Option<Pin>),
    /// The later ones go.
    GoBack,
}

/// These wait for the store as a save does.
#[async_trait]
pub trait Changes: Send + Sync {
    /// As [`file`](super::Backend::file), for a job's call.
    async fn file_for_call(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
    ) -> Result<File, SheafError>;

    /// Makes a `change` at checkpoint `number` of a file, if and only if the call succeeds. Gives the outcome that
    /// is recorded, or else an error that has yet to be.
    async fn change(
        &self,
        attempt: &mut Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        change: JobChange,
    ) -> Result<Outcome, SheafError>;
}
