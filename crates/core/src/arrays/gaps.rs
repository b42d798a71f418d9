//! Finding a cell that no rank holds, of an array that must be covered, so that the refusal can name it.
//!
//! Each rank answers for an equal share of the array. The ranks tell each other of their blocks a page
//! at a time, in order, and each takes them out of its share. What is left at the end are its gaps.

use super::arrangement::Savers;
use super::inventory::SURVEY_PAGE;
use super::{Arrangement, Array, Block, Cells, Inventory, SurveyedBlock};
use crate::Rank;

/// One rank's part in finding the gaps of an array.
#[derive(Debug)]
pub struct Survey<'a> {
    array: &'a Array,
    /// Why the array has no fill value.
    why: &'a str,
    /// This rank's blocks that the others have yet to hear of, in order.
    untold: Vec<SurveyedBlock>,
    /// The cells of this rank's share that no block so far has.
    pub(super) gaps: Vec<Cells>,
    is_complete: bool,
}

impl<'a> Survey<'a> {
    /// The survey of `rank`, which is one of `ranks` and holds `blocks`, if some array cannot be saved.
    pub fn new(
        arrangement: &'a Arrangement,
        rank: Rank,
        ranks: u32,
        blocks: &[Block],
    ) -> Option<Self> {
        let (array, why) = arrangement.iter().find_map(|(array, savers)| match savers {
            Savers::Nobody { why } => Some((array, why)),
            _ => None,
        })?;
        let share = Some(Cells::share_of(array, rank, ranks)).filter(|cells| cells.count() > 0);
        let own = blocks.iter().filter(|block| block.array().name == array.name);
        let mut untold = Vec::from_iter(own.map(|block| SurveyedBlock { cells: block.cells() }));
        untold.sort();
        Some(Self { array, why, untold, gaps: Vec::from_iter(share), is_complete: false })
    }

    /// What this rank tells in the next call, unless the survey is complete. That is the same on all
    /// ranks.
    pub fn next_page(&self) -> Option<Vec<SurveyedBlock>> {
        (!self.is_complete).then(|| self.untold.iter().take(SURVEY_PAGE).cloned().collect())
    }

    /// Takes in the page of the whole `job`.
    pub fn hear(&mut self, job: &Inventory) {
        for SurveyedBlock { cells } in job.survey.iter().filter(|it| it.cells.fits(self.array)) {
            let met: Vec<_> = self.gaps.extract_if(.., |gap| gap.meets(cells)).collect();
            self.gaps.extend(met.into_iter().flat_map(|gap| gap.without(cells)));
        }
        self.untold.retain(|block| Some(block) > job.survey.last());
        self.is_complete = job.survey.len() < SURVEY_PAGE;
    }

    /// Why the save is refused, if the complete survey has found a gap in this rank's share.
    pub fn refusal(&self) -> Option<String> {
        let Self { array, why, .. } = self;
        let cell = &self.gaps.first()?.start;
        Some(format!("no rank holds cell {cell:?}, counted from 0, of {array}, and {why}"))
    }
}
