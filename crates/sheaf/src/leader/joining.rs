//! How a job's tree comes together.
//!
//! The leader of rank zero's node becomes the root, and leaves its address at the job's
//! [meeting](super::meeting). The other leaders read it there, and ask the root for a position in the
//! tree. What they read may be left over from an earlier run, so they keep reading until a live root
//! takes them. From then on everything is named by the run, which is new every time, so runs cannot mix.

use std::sync::Arc;

use sheaf_core::message::job::{Arrive, Greet, JoinTree, Node, TreePosition, Welcome};
use sheaf_core::tree::Arrivals;
use sheaf_core::{Rank, RunId, SheafError, Status, timeouts};
use sheaf_net::{Incoming, MAX_HEAD};

use super::state::{Leader, LeaderState};

/// The bytes of names and addresses that fit in the message that introduces a run to an aggregator.
const MAX_NAMES: usize = MAX_HEAD - 1024;

impl Leader {
    /// Becomes the root, or gets a position in the tree from the root. The root has no position.
    pub(super) async fn find_position(&self) -> Result<(RunId, Option<TreePosition>), SheafError> {
        self.meeting.check_store(self).await?;
        let has_rank_zero = |state: &LeaderState| state.ranks.contains_key(&Rank(0));
        let joined =
            self.context.host.timeout(self.settings.lateness, self.meeting.join_tree(self));
        let late = || {
            format!(
                "rank 0 of job {} did not arrive{}",
                self.settings.job,
                self.meeting.advice(self)
            )
        };
        let why_not = || self.mistake.clone().unwrap_or_else(|| Status::PeerLost.because(late()));
        tokio::select! {
            biased;
            () = self.state.wait_until(has_rank_zero) => Ok((self.start_run().await?, None)),
            joined = joined => {
                let (run, position) = joined.ok_or_else(why_not)??;
                Ok((run, Some(position)))
            }
            reason = self.state.wait_for(|state| state.shut_out.clone()) => {
                Err(Status::PeerLost.because(reason))
            }
        }
    }

    async fn start_run(&self) -> Result<RunId, SheafError> {
        let run = RunId(self.context.host.random());
        let arrivals =
            Arrivals::new(self.settings.size, self.node.clone(), self.tree_address.clone());
        self.state.update(|state| state.arrivals = Some(arrivals));
        self.meeting.start_run(self, run).await?;
        Ok(run)
    }

    /// As the root, waits for every rank. Gives the run's nodes, or what is wrong with its ranks.
    pub(super) async fn wait_for_all_ranks(&self, run: RunId) -> Result<Vec<Node>, SheafError> {
        let until = |holds: fn(&Arrivals) -> bool| {
            self.state.wait_until(move |state| state.arrivals.as_ref().is_some_and(holds))
        };
        let outage = tokio::select! {
            biased;
            () = until(Arrivals::is_settled) => None,
            error = self.meeting.stay_published(self, run) => Some(error),
        };
        let (host, linger) = (&self.context.host, timeouts::FAILED_JOIN_LINGER);
        let is_complete = host.timeout(linger, until(Arrivals::is_complete)).await.is_some();
        outage.filter(|_| !is_complete).map_or(Ok(()), Err)?;
        self.meeting.withdraw().await;
        self.meeting.check_run(self).await?;
        self.state.wait_for(|state| Some(state.arrivals.as_ref()?.nodes(MAX_NAMES))).await
    }

    pub(super) async fn on_greet(
        self: Arc<Self>,
        Incoming { request: Greet(rank, choices), link, .. }: Incoming<Greet>,
    ) -> Result<Welcome, SheafError> {
        if rank == Rank(0) {
            self.state.update(|state| _ = state.choices.get_or_insert(choices));
        }
        if !self.state.update(|state| state.adopt_rank(rank, &link)) {
            link.close();
        }
        let run = self.own_run().await?;
        Ok(Welcome { run, file_settings: self.settings.for_files() })
    }

    pub(super) async fn on_join_tree(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<JoinTree>,
    ) -> Option<TreePosition> {
        // The port of an earlier run's root may now belong to a leader that is itself looking for
        // the root, even to the one that asks. Such a leader must answer without waiting for its
        // run.
        self.state.read(|state| state.arrivals.is_some()).then_some(())?;
        // If the catalog keeps refusing the run, the caller must hear that from the catalog in good time.
        let own_run = self.context.host.timeout(timeouts::RENDEZVOUS_CHECK, self.own_run()).await?;
        own_run.ok().filter(|run| *run == request.run)?;
        self.state.update(|state| {
            // The leaders of a later run may find this root's address in the catalog.
            let arrivals = state.arrivals.as_mut().filter(|_| state.protocol.is_joining())?;
            arrivals.place_node(request.node, request.tree_address)
        })
    }

    /// Passes a rank's arrival up to the root, which alone may refuse it. If the root cannot be
    /// reached, the rank is not refused, and learns of the loss as the outcome of joining.
    pub(super) async fn on_arrive(
        self: Arc<Self>,
        Incoming { mut request, .. }: Incoming<Arrive>,
    ) -> bool {
        request.node_ranks = request.node_ranks.max(self.state.read(|state| state.ranks.len()));
        request.mistake = request.mistake.or_else(|| self.mistake.clone());
        let count = |arrivals: &mut Arrivals| arrivals.count_rank(request.clone());
        if let Some(is_counted) = self.state.update(|state| state.arrivals.as_mut().map(count)) {
            return is_counted;
        }
        self.state
            .wait_until(|state| state.parent.is_some() || state.protocol.has_obstacle())
            .await;
        request.mistake = request.mistake.or_else(|| self.meeting.disagreement(&self));
        match self.state.read(|state| state.parent.clone()) {
            Some(parent) => parent.call(&request).await.unwrap_or(true),
            None => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::message::aggregator::MAX_NODES;
    use sheaf_core::message::job::MAX_NODE_RANKS;

    use super::*;

    fn is_admitted(nodes: usize, name_length: usize, node_ranks: usize) -> bool {
        let node = Node { name: "n".repeat(name_length), address: "10.0.0.1:1".into() };
        let mut arrivals = Arrivals::new(1, node.clone(), "0".into());
        (1..nodes).for_each(|number| _ = arrivals.place_node(node.clone(), number.to_string()));
        arrivals.count_rank(Arrive {
            rank: Rank(0),
            ticket: 0,
            size: 1,
            node_ranks,
            slurm_step: None,
            mistake: None,
        });
        arrivals.nodes(MAX_NAMES).is_ok()
    }

    #[test]
    fn a_job_that_its_messages_could_not_describe_does_not_join() {
        assert!(is_admitted(MAX_NODES, 30, MAX_NODE_RANKS));
        assert!(!is_admitted(MAX_NODES + 1, 30, 1));
        assert!(!is_admitted(MAX_NODES, 255, 1));
        assert!(!is_admitted(1, 30, MAX_NODE_RANKS + 1));
    }
}
