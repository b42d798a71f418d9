//! A close by the first of several ranks, in which the others copy shares of a flat file.

use std::pin::pin;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{Either, select};
use sheaf_coordinator::{CopiedShare, CopyOrder, Draft};
use sheaf_core::codec::{decode, encode};
use sheaf_core::comm::Comm;
use sheaf_core::draft::Closed;
use sheaf_core::provisional::Edits;

use super::Session;
use crate::SheafError;

/// The ranks that are waiting for this one's orders.
#[derive(Clone, Copy)]
pub struct Copiers(Comm);

impl Copiers {
    /// No rank is waiting.
    pub const NONE: Self = Self(Comm::ALONE);

    /// Gives all ranks the first one's `order`. Without one, the others stop waiting.
    fn announce(self, order: Option<&CopyOrder>) -> Option<CopyOrder> {
        if !self.0.any(order.is_some()) {
            return None;
        }
        let bytes = self.0.lead_with_bytes(|| Ok(encode(&order))).expect("encoding cannot fail");
        decode(&bytes).expect("rank zero encoded it")
    }
}

impl Session {
    /// Collective. Every rank does its `work`, but the others first serve as the copiers of rank zero's.
    pub fn with_copiers<T>(&self, comm: Comm, work: impl FnOnce(Copiers) -> T) -> T {
        let copiers = Copiers(comm);
        if comm.rank == 0 {
            let done = work(copiers);
            copiers.announce(None);
            return done;
        }
        while let Some(order) = copiers.announce(None) {
            self.carry_out(comm, &order);
        }
        work(Copiers::NONE)
    }

    /// As [`Draft::close`], with the help of `copiers`.
    pub fn close(
        &self,
        draft: &mut Draft,
        declared: u64,
        edits: Option<&Edits>,
        copiers: Copiers,
    ) -> Result<Closed, SheafError> {
        let (sender, mut orders) = mpsc::unbounded();
        if copiers.0.size > 1 {
            draft.share_copies_with(sender.clone());
        }
        let mut close = pin!(draft.close(declared, edits));
        // Only this thread may call MPI, so the close rests meanwhile. The draft's own task keeps its lease.
        loop {
            match self.wait(select(close.as_mut(), orders.select_next_some())) {
                Either::Left((outcome, _)) => return outcome,
                Either::Right(((order, answer), _)) => {
                    copiers.announce(Some(&order));
                    answer.send(self.carry_out(copiers.0, &order)).ok();
                }
            }
        }
    }

    /// Collective. Gives rank zero all the shares.
    fn carry_out(&self, comm: Comm, order: &CopyOrder) -> Vec<CopiedShare> {
        let share = order.share_of(comm.rank as usize, &comm.gather(self.node()));
        let copied = share.map(|share| self.wait(self.context.copy_share(order, share)));
        self.release_memory();
        let all = comm.gather_bytes(&encode(&copied), false);
        all.iter().filter_map(|bytes| decode(bytes).expect("a rank encoded it")).collect()
    }
}
