//! One rank's part in a save of arrays.
//!
//! The rank guesses the checkpoint's [`Arrangement`], and calls. If every rank has guessed right, that
//! call is the save. Otherwise it brings back the job's [`Inventory`], and the
//! next one saves. So ranks that list different arrays pay for that in their first save only.
//!
//! Until ranks have been found to differ, all but the first send only a digest of their inventory.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf_core::arrays::{Arrangement, Contents, Declaration, Inventory, Metadata, Rows, Survey};
use sheaf_core::{Checkpoint, Outcome, Rank, Report, SheafError, Status};

use crate::blocks::{RankBlocks, call_with_rows, invalid};
use crate::paging::lists_lacking;
use crate::{CallArguments, Member};

/// How many different lists a rank can save by turns without guessing wrongly.
const PLANS_KEPT: usize = 4;

/// How a rank lays out its pieces while it lists the arrays `listed`.
struct Plan {
    listed: Contents,
    arrangement: Arrangement,
}

impl Plan {
    fn new(own: &Inventory, arrangement: Arrangement) -> Self {
        Self { listed: own.contents().layout(), arrangement }
    }
}

/// How one call of a save has ended, if not with an error.
enum Reply {
    Saved(Box<Report>),
    CallAgain(Arc<Inventory>),
}

/// Saves one rank's arrays, and remembers what it has learnt of the other ranks' lists.
pub(crate) struct ArraySaver {
    rank: Rank,
    ranks: u32,
    /// The newest first.
    plans: Mutex<VecDeque<Arc<Plan>>>,
    /// Whether digests have failed this job. They would cost each further save a call, if tried again.
    ranks_differ: AtomicBool,
}

impl ArraySaver {
    pub fn new(rank: Rank, ranks: u32) -> Self {
        Self { rank, ranks, plans: Mutex::default(), ranks_differ: AtomicBool::new(false) }
    }

    /// # Safety
    /// The regions of the `blocks` must be valid for reading until this ends.
    pub async unsafe fn save(
        &self,
        member: &mut Member,
        file: &str,
        number: Checkpoint,
        blocks: &RankBlocks,
        metadata: &Metadata,
    ) -> Outcome {
        // SAFETY: the caller keeps the regions valid.
        let own = match unsafe { blocks.inventory(self.rank, metadata) } {
            Ok(own) => own,
            Err(error) => return member.refuse(error).await,
        };
        let mut plan = self.guess(&own);
        let mut save = Save { saver: self, member, file, number, blocks, own };
        // The second time round, all ranks have the plan that follows from their lists.
        for _ in 0..2 {
            match save.call_until_all_are_heard(&plan).await? {
                Reply::Saved(report) => return Ok(*report),
                Reply::CallAgain(job) => plan = Arc::new(save.plan_for(&job).await?),
            }
            self.remember(plan.clone());
        }
        Err(SheafError::broken_invariant("ranks that know all lists agree", file!(), line!()))
    }

    fn guess(&self, own: &Inventory) -> Arc<Plan> {
        let listed = own.contents().layout();
        let known = self.plans.lock().iter().find(|plan| plan.listed == listed).cloned();
        known.unwrap_or_else(|| Arc::new(Plan::new(own, Arrangement::if_all_list(own))))
    }

    fn declare(&self, own: Inventory) -> Declaration {
        match self.rank == Rank(0) || self.ranks_differ.load(Relaxed) {
            true => Declaration::in_full(own),
            false => Declaration::abridged(&own),
        }
    }

    fn remember(&self, plan: Arc<Plan>) {
        let mut plans = self.plans.lock();
        plans.retain(|old| old.listed != plan.listed);
        plans.push_front(plan);
        plans.truncate(PLANS_KEPT);
    }
}

/// A save in progress. Whoever makes one keeps the regions of its `blocks` valid for reading.
struct Save<'a> {
    saver: &'a ArraySaver,
    member: &'a mut Member,
    file: &'a str,
    number: Checkpoint,
    blocks: &'a RankBlocks,
    own: Inventory,
}

impl Save<'_> {
    /// Calls once more if the root has found that digests are not enough. All ranks see the same.
    async fn call_until_all_are_heard(&mut self, plan: &Plan) -> Result<Reply, SheafError> {
        match self.call_with_pieces(plan).await? {
            Reply::CallAgain(heard) if heard.ranks() < self.saver.ranks => {
                self.saver.ranks_differ.store(true, Relaxed);
                self.call_with_pieces(plan).await
            }
            reply => Ok(reply),
        }
    }

    async fn call_with_pieces(&mut self, plan: &Plan) -> Result<Reply, SheafError> {
        let arrangement = &plan.arrangement;
        let rows = self.blocks.rows_to_save(arrangement, self.saver.rank);
        self.call(self.own.clone().laid_out_by(arrangement), arrangement.layout(), rows).await
    }

    /// If an array cannot be saved, finds a gap in it with the other ranks. An error is one that all ranks have.
    async fn plan_for(&mut self, job: &Inventory) -> Result<Plan, SheafError> {
        let arrangement = Arrangement::of(job);
        let ArraySaver { rank, ranks, .. } = *self.saver;
        let Some(mut survey) = Survey::new(&arrangement, rank, ranks, &self.blocks.blocks) else {
            return Ok(Plan::new(&self.own, arrangement));
        };
        while let Some(page) = survey.next_page() {
            let own = self.own.clone().surveying(page);
            let reply = self.call(own, arrangement.layout(), Ok(Vec::new())).await?;
            let Reply::CallAgain(job) = reply else {
                return Err(SheafError::broken_invariant(
                    "a survey saves nothing",
                    file!(),
                    line!(),
                ));
            };
            survey.hear(&job);
        }
        // Some rank has found a gap. The others learn of it in this call.
        let refused = survey.refusal().map_or(Ok(Vec::new()), |why| Err(invalid(why)));
        self.call(self.own.clone(), arrangement.layout(), refused).await?;
        Err(SheafError::broken_invariant("too few cells leave a gap", file!(), line!()))
    }

    async fn call(
        &mut self,
        inventory: Inventory,
        arrays: &Contents,
        rows: Result<Vec<Rows>, SheafError>,
    ) -> Result<Reply, SheafError> {
        let Self { file, number, .. } = *self;
        let declaration = &self.saver.declare(inventory);
        let arguments = CallArguments::SaveArrays { file, number, declaration, arrays };
        // SAFETY: the rows lie within the regions, and a save never writes to them.
        let report = unsafe { call_with_rows(self.member, arguments, rows).await }?;
        if report.saved_by.is_some() {
            return Ok(Reply::Saved(Box::new(report)));
        }
        if let Some(job) = report.inventory {
            return Ok(Reply::CallAgain(job));
        }
        // The other ranks are about to make the next call, and learn of the error there.
        let mut error =
            self.member.refuse(lists_lacking()).await.err().unwrap_or_else(lists_lacking);
        if error.status == Status::PeerLost {
            error.message.insert_str(0, "a node was lost while the ranks compared their arrays: ");
        }
        Err(error)
    }
}
