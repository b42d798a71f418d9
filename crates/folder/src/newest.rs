//! Finding the highest number in `FILE.sheaf`, for a reader, which has no turn.
//!
//! One listing never proves it. A listing takes several calls, and may miss both the checkpoint that is committed
//! meanwhile and the one that expires under that. An old pin, or nothing at all, would then pass for the newest.

use sheaf_core::folder::Stamp;
use sheaf_core::{Checkpoint, SheafError};

use super::Checkpoints;

/// Holds and saves that are only beginning change the directory too, and must not keep a reader waiting.
const ENOUGH_AGREEING: usize = 8;

impl Checkpoints {
    /// As [`Self::numbers`]. The last is at least the checkpoint that was the newest when this was called, unless
    /// somebody has gone back since.
    pub(super) async fn numbers_up_to_newest(&self) -> Result<Vec<Checkpoint>, SheafError> {
        let mut numbers = self.numbers().await?;
        let mut agreeing = 1;
        loop {
            let highest = numbers.last().copied();
            let before = self.last_change().await?;
            numbers = self.numbers().await?;
            // The listing before would have had that name, if it had been there all along.
            if numbers.last().copied() > highest {
                return Ok(numbers);
            }
            agreeing = if numbers.last().copied() == highest { agreeing + 1 } else { 1 };
            if agreeing == ENOUGH_AGREEING || agreeing > 1 && self.last_change().await? == before {
                return Ok(numbers);
            }
        }
    }

    /// Differs once a name has been added to the directory or removed, as far as its times can show.
    async fn last_change(&self) -> Result<Option<Stamp>, SheafError> {
        Ok(self.folder.stamp(&self.dir).await?.map(|stamp| Stamp { accessed: 0, ..stamp }))
    }
}
