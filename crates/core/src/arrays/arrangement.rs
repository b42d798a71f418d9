//! What a rank must know of the other ranks' lists in order to lay out its own pieces.

use super::fill::fill_cell;
use super::inventory::{Held, Holders};
use super::{Array, Block, Contents, Inventory};
use crate::Rank;

const MAY_BE_LONGER: &str = "a rank's variable may have an assumed size, as t(0:*) has, which \
    gfortran gives the upper bound -1. Declare its size, or give it other bounds";

/// Who saves the cells of one array.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Savers {
    /// It is replicated, and this rank saves it.
    One(Rank),
    /// Each rank saves its blocks.
    Holders,
    /// Nobody can: some rank omits the array, its blocks leave a gap, and it has no fill value. Or they
    /// leave a gap, and one may be longer than it says.
    /// The ranks then find a cell of that gap, and refuse the save.
    Nobody {
        /// Why the gap is refused.
        why: String,
    },
}

/// Where each array of a checkpoint lies, and who saves it.
///
/// It has no attributes, which change with every save, so a rank can use it again.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Arrangement {
    pub(super) layout: Contents,
    /// One for each array.
    pub(super) savers: Vec<Savers>,
}

impl Arrangement {
    /// The arrangement that follows from a whole job's `inventory`.
    pub fn of(inventory: &Inventory) -> Self {
        let mut savers = Vec::new();
        for (array, holders) in inventory.iter() {
            let is_omitted = holders.ranks < inventory.ranks;
            savers.push(match holders.held {
                Held::Whole { .. } => Savers::One(holders.lowest),
                Held::InBlocks { cells, is_mapped: false, may_be_longer: true }
                    if cells < array.cells() =>
                {
                    Savers::Nobody { why: MAY_BE_LONGER.to_owned() }
                }
                // Blocks that have enough cells and still leave a gap overlap, which fails the save.
                Held::InBlocks { cells, is_mapped: false, .. }
                    if is_omitted && cells < array.cells() =>
                {
                    match fill_cell(array, inventory.contents.metadata()) {
                        Ok(_) => Savers::Holders,
                        Err(why) => Savers::Nobody { why },
                    }
                }
                Held::InBlocks { .. } => Savers::Holders,
            });
        }
        Self { layout: inventory.contents.layout(), savers }
    }

    /// The arrangement of a job in which every rank lists the arrays of `own`, as most jobs do.
    pub fn if_all_list(own: &Inventory) -> Self {
        let savers = |holders: &Holders| match holders.held {
            Held::Whole { .. } => Savers::One(Rank(0)),
            Held::InBlocks { .. } => Savers::Holders,
        };
        Self { layout: own.contents.layout(), savers: own.holders.iter().map(savers).collect() }
    }

    /// The checkpoint's arrays.
    pub fn layout(&self) -> &Contents {
        &self.layout
    }

    /// Whether `rank` saves this `block` of its own.
    pub fn is_saved_by(&self, rank: Rank, block: &Block) -> bool {
        let savers = self.layout.position(&block.array().name).map(|at| &self.savers[at]);
        !block.is_replicated() || savers == Ok(&Savers::One(rank))
    }

    pub(super) fn can_be_saved(&self) -> bool {
        !self.savers.iter().any(|savers| matches!(savers, Savers::Nobody { .. }))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&Array, &Savers)> {
        self.layout.arrays.iter().zip(&self.savers)
    }
}
