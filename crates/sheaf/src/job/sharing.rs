//! The calls by which the ranks of one of Sheaf's commands share its work. They are no part of the interface.

use std::sync::Arc;

use sheaf_core::layout::Layout;
use sheaf_core::message::job::Ballot;
use sheaf_core::tree::Tally;
use sheaf_core::{Outcome, Piece, SheafError, Status};

use super::Job;
use crate::{CallArguments, Source};

impl Job {
    /// Saves `pieces` that lie back to back in a `source`, which need not have them in memory.
    #[doc(hidden)]
    pub fn save_from(
        &mut self,
        arguments: CallArguments<'_>,
        pieces: &[Piece],
        source: Arc<dyn Source>,
    ) -> Outcome {
        self.run(async |member| member.call_on(arguments, Layout::Pieces(pieces), source).await)
    }

    /// Gives every rank the merger of all their tallies. It touches no store.
    #[doc(hidden)]
    pub fn tally(&mut self, own: Tally) -> Result<Tally, SheafError> {
        match self.poll(Ballot::Tally(own))? {
            Ballot::Tally(all) => Ok(all),
            _ => Err(Status::Invalid.because("the ranks' tally has gone astray")),
        }
    }
}
