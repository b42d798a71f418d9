//! How a job's tree comes together.
//!
//! The leader of rank zero's node becomes the root, and leaves its address in the catalog under
//! the job's name. The others read it there and ask the root for a seat. What they read may be
//! left over from an earlier run, so they keep reading until a live root takes them. From then on
//! everything is named by the run, which is new every time, and runs cannot mix.
//!
//! The servers keep no copy of that address, so the root writes it again if the catalog loses it.
//! In a [folder](super::folder) the address is in a file of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::CatalogError;
use sheaf_coordinator::Context;
use sheaf_core::codec::encode;
use sheaf_core::message::aggregator::MAX_NODES;
use sheaf_core::message::job::{
    Arrive, FAN_IN, Greet, JoinTree, MAX_NODE_RANKS, Node, TreePosition, Welcome,
};
use sheaf_core::records::{Rendezvous, RunOutcomes};
use sheaf_core::{Call, NodeId, Rank, RunId, SheafError, Status, timeouts};
use sheaf_net::{Backoff, Incoming, MAX_HEAD, Peer};

use super::{Leader, State, Subtree};

/// The bytes of names and addresses that fit in the message that introduces a run.
const MAX_NAMES: usize = MAX_HEAD - 1024;

/// The root's record of who has arrived.
pub struct Roll {
    size: u32,
    /// By number, each with the address at which its children attach.
    nodes: Vec<(Node, String)>,
    /// Each with the ticket of the first process to arrive as that rank.
    arrived: BTreeMap<Rank, u64>,
    flaw: Option<SheafError>,
    /// The generation of the catalog in which the root last left its address.
    generation: u64,
}

impl Roll {
    fn is_full(&self) -> bool {
        self.arrived.len() >= self.size as usize
    }

    /// Asking twice gets the same seat.
    fn seat(&mut self, node: Node, tree_address: String) -> TreePosition {
        let number =
            self.nodes.iter().position(|(_, known)| *known == tree_address).unwrap_or_else(|| {
                self.nodes.push((node, tree_address));
                self.nodes.len() - 1
            });
        TreePosition {
            node: NodeId(number as u32),
            parent: self.nodes[number.saturating_sub(1) / FAN_IN as usize].1.clone(),
        }
    }

    /// Asking twice gets the same answer.
    fn count(&mut self, Arrive { rank, ticket, size, node_ranks }: Arrive) -> bool {
        if self.is_full() {
            return self.arrived.get(&rank) == Some(&ticket);
        }
        let twice = (*self.arrived.entry(rank).or_insert(ticket) != ticket)
            .then(|| format!("two processes claim to be rank {rank}"));
        let disagrees = (size != self.size).then(|| {
            format!(
                "ranks disagree: rank {rank} has a job of {size} ranks, and rank 0's node of {}",
                self.size
            )
        });
        let crowded = (node_ranks > MAX_NODE_RANKS)
            .then(|| format!("a node may have at most {MAX_NODE_RANKS} ranks: see SHEAF_NODE"));
        let flaw = disagrees.or(twice).or(crowded);
        self.flaw = self.flaw.take().or(flaw.map(|flaw| Status::Invalid.because(flaw)));
        true
    }

    /// The nodes, unless something is wrong or they are more than an aggregator can be told of.
    fn verdict(&self) -> Result<Vec<Node>, SheafError> {
        let nodes: Vec<_> = self.nodes.iter().map(|(node, _)| node.clone()).collect();
        if nodes.len() > MAX_NODES || encode(&nodes).len() > MAX_NAMES {
            return Err(Status::Invalid.because(format!(
                "a job may have at most {MAX_NODES} nodes, with {MAX_NAMES} bytes of names and \
                 addresses; this one has {} nodes",
                nodes.len()
            )));
        }
        self.flaw.clone().map_or(Ok(nodes), Err)
    }

    pub fn absentees(&self) -> Vec<String> {
        let absent = (0..self.size).map(Rank).filter(|rank| !self.arrived.contains_key(rank));
        absent.map(|rank| format!("rank {rank}")).collect()
    }
}

impl Leader {
    /// Becomes the root, or gets a seat from it.
    pub(super) async fn find_seat(&self) -> Result<(RunId, Option<TreePosition>), SheafError> {
        if let Some(files) = &self.job_files {
            // A leader that failed before any rank could greet it would only be started again.
            self.state.wait_until(|state| !state.ranks.is_empty()).await;
            files.check_folder().await?;
        }
        let has_rank_zero = |state: &State| state.ranks.contains_key(&Rank(0));
        let enlisted = self.context.host.timeout(self.settings.lateness, self.enlist_somewhere());
        let late =
            || format!("rank 0 of job {} did not arrive{}", self.settings.job, self.advice());
        tokio::select! {
            biased;
            () = self.state.wait_until(has_rank_zero) => Ok((self.found_run().await?, None)),
            enlisted = enlisted => {
                let (run, seat) = enlisted.ok_or_else(|| Status::PeerLost.because(late()))??;
                Ok((run, Some(seat)))
            }
            reason = self.state.wait_for(|state| state.shut_out.clone()) => {
                Err(Status::PeerLost.because(reason))
            }
        }
    }

    async fn found_run(&self) -> Result<RunId, SheafError> {
        let run = RunId(self.context.host.random());
        let nodes = vec![(self.node.clone(), self.tree_address.clone())];
        let roll = Roll {
            size: self.settings.size,
            nodes,
            arrived: BTreeMap::new(),
            flaw: None,
            generation: 0,
        };
        self.state.update(|state| state.roll = Some(roll));
        match &self.job_files {
            Some(files) => self.found_run_in(files, run).await,
            None => self.ask_catalog(|| self.publish(run)).await?,
        }
        Ok(run)
    }

    /// Records the run, with the root's address.
    async fn publish(&self, run: RunId) -> Result<(), CatalogError> {
        // Links to the servers of its own, which close again: the other nodes need descriptors first.
        let Context { host, cluster, ledger, .. } = &self.context;
        let Context { ledger, .. } = Context::new(host, cluster.clone(), ledger.clone());
        let generation =
            ledger.start_run(&self.settings.job, run, Some(&self.tree_address)).await?;
        self.state.update(|state| state.roll.iter_mut().for_each(|it| it.generation = generation));
        Ok(())
    }

    async fn publish_if_lost(&self, run: RunId) -> Result<(), CatalogError> {
        let generation = self.state.read(|state| state.roll.as_ref().map_or(0, |it| it.generation));
        if self.context.ledger.may_lack_rendezvous(run, generation).await? {
            self.publish(run).await?;
        }
        Ok(())
    }

    /// Keeps the root's address in the catalog. Ends if the catalog was away for so long that other
    /// nodes may have given up on it, and gives the failure that their ranks got.
    async fn stay_published(&self, run: RunId) -> SheafError {
        if let Some(files) = &self.job_files {
            return self.stay_published_in(files).await;
        }
        let Context { host, ledger, .. } = &self.context;
        let patience = timeouts::rendezvous_outage(self.settings.silence);
        loop {
            let last_answer = host.now();
            host.sleep(timeouts::RENDEZVOUS_CHECK).await;
            let Err(unknown) = self.publish_if_lost(run).await else { continue };
            // Nodes that have not given up may still complete the job.
            ledger.retry_forever(|| self.publish_if_lost(run)).await;
            // All of the outage counts, since the root may have been slower than others to see it.
            let failure = SheafError::from(unknown);
            if failure.status != Status::Unavailable || host.now() - last_answer >= patience {
                return failure;
            }
        }
    }

    async fn enlist_somewhere(&self) -> Result<(RunId, TreePosition), SheafError> {
        if let Some(files) = &self.job_files {
            return self.enlist_in(files).await;
        }
        let Context { host, cluster, ledger, .. } = &self.context;
        // The larger the job, the more leaders are asking the catalog.
        let pause = Duration::from_micros(50) * self.settings.size;
        let mut backoff = Backoff::up_to(pause.max(Duration::from_millis(250)));
        loop {
            if let Some(Rendezvous { run, address }) =
                self.ask_catalog(|| ledger.rendezvous(&self.settings.job)).await?
            {
                let request = JoinTree {
                    run,
                    node: self.node.clone(),
                    tree_address: self.tree_address.clone(),
                };
                if let Ok(Some(seat)) =
                    Peer::new(host, &address, timeouts::link_silence(cluster)).call(&request).await
                {
                    return Ok((run, seat));
                }
            }
            backoff.wait(host).await;
        }
    }

    /// Until a rank is part of a run it has no outcome to wait for, and may give up on the catalog.
    pub(super) async fn ask_catalog<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.context.ledger.retry_through_recovery(self.settings.link_silence(), ask).await
    }

    /// As the root, waits for every rank. Gives the run's nodes, or what is wrong with its ranks.
    pub(super) async fn call_the_roll(&self, run: RunId) -> Result<Vec<Node>, SheafError> {
        let roll_is =
            |holds: fn(&Roll) -> bool| move |state: &State| state.roll.as_ref().is_some_and(holds);
        let outage = tokio::select! {
            biased;
            () = self.state.wait_until(roll_is(|roll| roll.is_full() || roll.flaw.is_some())) => None,
            failure = self.stay_published(run) => Some(failure),
        };
        let filled = self.state.wait_until(roll_is(Roll::is_full));
        if let (None, Some(failure)) =
            (self.context.host.timeout(timeouts::FAILED_JOIN_LINGER, filled).await, outage)
        {
            return Err(failure);
        }
        self.withdraw_job_file().await;
        self.check_usable().await?;
        self.state.wait_for(|state| state.roll.as_ref().map(Roll::verdict)).await
    }

    pub(super) async fn own_run(&self) -> Result<RunId, SheafError> {
        self.state.wait_for(|state| state.seat.clone()).await.map(|(run, _)| run)
    }

    pub(super) async fn greet(
        self: Arc<Self>,
        Incoming { request: Greet(rank), link, .. }: Incoming<Greet>,
    ) -> Result<Welcome, SheafError> {
        self.state.update(|state| match state.call {
            Call(0) if state.fate.lost.is_none() => {
                state.ranks.insert(rank, link.clone());
                state.adopt(Subtree::Rank(link), format!("rank {rank}"));
            }
            _ => link.close(),
        });
        let run = self.own_run().await?;
        let refusal =
            self.context.ledger.read_only_reason().filter(|why| !self.may_save_after(why));
        Ok(Welcome { run, catalog_error: refusal })
    }

    pub(super) async fn enlist(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<JoinTree>,
    ) -> Option<TreePosition> {
        // An old root's port may now be that of a leader that wants a seat, even the asker's own.
        self.state.read(|state| state.roll.is_some()).then_some(())?;
        self.own_run().await.ok().filter(|run| *run == request.run)?;
        self.state.update(|state| {
            // The leaders of a later run may find this one's address in the catalog.
            let is_joining = state.fate == RunOutcomes::default();
            let roll = state.roll.as_mut().filter(|roll| is_joining && !roll.is_full())?;
            Some(roll.seat(request.node, request.tree_address))
        })
    }

    /// Only the root refuses. If it cannot be reached, the outcome of joining will say so.
    pub(super) async fn arrive(
        self: Arc<Self>,
        Incoming { mut request, .. }: Incoming<Arrive>,
    ) -> bool {
        request.node_ranks = request.node_ranks.max(self.state.read(|state| state.ranks.len()));
        let counted =
            self.state.update(|state| state.roll.as_mut().map(|roll| roll.count(request.clone())));
        if let Some(counted) = counted {
            return counted;
        }
        let is_settled = |state: &State| state.parent.is_some() || state.breach.is_some();
        self.state.wait_until(is_settled).await;
        match self.state.read(|state| state.parent.clone()) {
            Some(parent) => parent.call(&request).await.unwrap_or(true),
            None => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_admitted(nodes: usize, name_length: usize, node_ranks: usize) -> bool {
        let node = Node { name: "n".repeat(name_length), address: "10.0.0.1:1".into() };
        let nodes = vec![(node, String::new()); nodes];
        let mut roll = Roll { size: 1, nodes, arrived: BTreeMap::new(), flaw: None, generation: 0 };
        roll.count(Arrive { rank: Rank(0), ticket: 0, size: 1, node_ranks });
        roll.verdict().is_ok()
    }

    #[test]
    fn a_job_that_its_messages_could_not_describe_does_not_join() {
        assert!(is_admitted(MAX_NODES, 30, MAX_NODE_RANKS));
        assert!(!is_admitted(MAX_NODES + 1, 30, 1));
        assert!(!is_admitted(MAX_NODES, 255, 1));
        assert!(!is_admitted(1, 30, MAX_NODE_RANKS + 1));
    }
}
