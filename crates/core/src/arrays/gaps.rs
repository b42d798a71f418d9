//! Finding the cells that no rank holds, of arrays that some rank omits.
//!
//! Each rank answers for an equal share of such an array, so that no rank has to fill all its gaps.
//! The ranks tell each other of their blocks a page at a time, in order, and each takes them out of
//! its share. What is left at the end are its gaps. Arrays with the same blocks are surveyed once.

use std::collections::BTreeMap;

use super::arrangement::Savers;
use super::inventory::SURVEY_PAGE;
use super::{Arrangement, Block, Cells, Inventory, SurveyedBlock};
use crate::Rank;

/// One rank's part in finding the gaps of a checkpoint's arrays.
#[derive(Debug)]
pub struct Survey<'a> {
    arrangement: &'a Arrangement,
    /// This rank's blocks that the others have yet to hear of, in order.
    untold: Vec<SurveyedBlock>,
    /// By each surveyed array's place: this rank's share, and its cells that no block so far has.
    shares: BTreeMap<usize, (Cells, Vec<Cells>)>,
    is_complete: bool,
}

/// Cells that a rank must fill, and the bytes of one.
#[derive(Debug)]
pub struct Gap<'a> {
    /// The cells.
    pub block: Block,
    /// A cell that has the fill value.
    pub fill: &'a [u8],
}

impl<'a> Survey<'a> {
    /// The survey of `rank`, which is one of `ranks` and holds `blocks`.
    pub fn new(arrangement: &'a Arrangement, rank: Rank, ranks: u32, blocks: &[Block]) -> Self {
        let mut shares = BTreeMap::new();
        for (index, (array, savers)) in arrangement.iter().enumerate() {
            if matches!(savers, Savers::HoldersAndFillers { gaps_of, .. } if *gaps_of == index) {
                let share = Cells::share_of(array, rank, ranks);
                let gaps = Some(share.clone()).filter(|cells| cells.count() > 0);
                shares.insert(index, (share, Vec::from_iter(gaps)));
            }
        }
        let surveyed = |block: &Block| {
            let array = arrangement.layout.position(&block.array().name).ok()?;
            shares.contains_key(&array).then(|| SurveyedBlock { array, cells: block.cells() })
        };
        let mut untold: Vec<_> = blocks.iter().filter_map(surveyed).collect();
        untold.sort();
        Self { arrangement, untold, is_complete: shares.is_empty(), shares }
    }

    /// What this rank tells in the next call, unless the survey is complete. That is the same on all
    /// ranks.
    pub fn next_page(&self) -> Option<Vec<SurveyedBlock>> {
        (!self.is_complete).then(|| self.untold.iter().take(SURVEY_PAGE).cloned().collect())
    }

    /// Takes in the page of the whole `job`.
    pub fn hear(&mut self, job: &Inventory) {
        for SurveyedBlock { array, cells } in &job.survey {
            let Some((share, gaps)) = self.shares.get_mut(array) else { continue };
            if cells.fits(&self.arrangement.layout.arrays[*array]) && cells.meets(share) {
                let met: Vec<_> = gaps.extract_if(.., |gap| gap.meets(cells)).collect();
                gaps.extend(met.into_iter().flat_map(|gap| gap.without(cells)));
            }
        }
        self.untold.retain(|block| Some(block) > job.survey.last());
        self.is_complete = job.survey.len() < SURVEY_PAGE;
    }

    /// The gaps in this rank's shares, once the survey is complete. One that has no fill value is an
    /// error, which names a cell.
    pub fn gaps(&self) -> impl Iterator<Item = Result<Gap<'a>, String>> {
        let arrangement = self.arrangement;
        let with_gaps = arrangement.iter().filter_map(|(array, savers)| match savers {
            Savers::HoldersAndFillers { gaps_of, fill, .. } => {
                Some((array, fill, &self.shares.get(gaps_of)?.1))
            }
            _ => None,
        });
        with_gaps.flat_map(|(array, fill, gaps)| {
            gaps.iter().map(move |cells| match fill {
                Ok(fill) => Ok(Gap { block: Block::of_cells(array, cells), fill }),
                Err(why) => Err(format!(
                    "no rank holds cell {:?}, counted from 0, of {array}, and {why}",
                    cells.start
                )),
            })
        })
    }
}
