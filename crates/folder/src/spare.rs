//! Records of failure that a run writes as it starts, for when no other can be written.
//!
//! Over its quota, a file system refuses every new file, and freeing the reserve does not help. But
//! a link takes no room. So such a record can still fill any slot, and the call ends.

use sheaf_core::folder::run_dir;
use sheaf_core::{RunId, SheafError, Status};

use super::Folder;
use super::runs::Verdict;

/// One of those records. Its bytes are the same in every kind of slot.
#[derive(Clone, Copy)]
pub enum Spare {
    /// The call has failed, and the run can go on.
    NoRoom,
    /// The run is lost.
    Lost,
}

impl Spare {
    pub const ALL: [Self; 2] = [Self::NoRoom, Self::Lost];

    /// The one that stands in for `verdict`. A success becomes a failure.
    pub fn instead_of(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Decided(_) => Self::NoRoom,
            Verdict::Lost(_) | Verdict::Resumed(_) => Self::Lost,
        }
    }

    /// The one that has these `bytes`, if any has.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|spare| spare.name().as_bytes() == bytes)
    }

    /// Its name in the run's directory, which is also all that it holds.
    fn name(self) -> &'static str {
        match self {
            Self::NoRoom => "spare-no-room",
            Self::Lost => "spare-lost",
        }
    }

    pub fn path(self, run: RunId) -> String {
        format!("{}/{}", run_dir(run), self.name())
    }

    pub fn verdict(self) -> Verdict {
        match self {
            Self::NoRoom => Verdict::Decided(Err(Status::NoSpace.because(
                "the folder is full or over its quota, and has no room even to record an outcome",
            ))),
            Self::Lost => Verdict::Lost(
                "the job has lost a rank, and the folder has no room to record which".into(),
            ),
        }
    }
}

impl Folder {
    pub(super) async fn write_spare(&self, run: RunId, spare: Spare) -> Result<(), SheafError> {
        // It gets its name only when it is whole, since any file of that name may come to be linked.
        let write = async |_| {
            let private = format!("{}/0-{:016x}", run_dir(run), self.host.random());
            if let Err(error) = self.files.write_new(&private, spare.name().into()).await {
                self.files.remove(&private).await.ok();
                return Err(self.write_error("write to", &run_dir(run), &error));
            }
            Ok(private)
        };
        let private = self.first_to_end(&write).await?;
        self.rename_once(&private, &spare.path(run)).await
    }
}
