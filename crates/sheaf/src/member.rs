//! One rank of a job.
//!
//! A rank talks to its node's leader and to nobody else, unless the leader is lost. Then it asks
//! the catalog, for as long as it takes. It never returns a status that it was not given.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use sheaf_coordinator::Context;
use sheaf_core::message::job::{Arrive, Describe, Enter, Greet, Leave, Welcome};
use sheaf_core::summary::{CallSummary, Intent, SummaryResult};
use sheaf_core::table::{BadPiece, Overlaps, Table};
use sheaf_core::tree::{RankAction, RankEvent, RankProtocol};
use sheaf_core::{
    AttemptId, MAX_FILE_SIZE, Outcome, Piece, Rank, RunId, SheafError, Status, timeouts,
};
use sheaf_net::{Address, Backoff, InjectedBug, JoinHandle, Link, LinkError, Service, Step};
use xxhash_rust::xxh3::xxh3_128;

use crate::leader::Leader;
use crate::loan::{Access, Lender, echo};
use crate::{CallArguments, RankMemory, Settings};

/// The pieces of the last call. A model repeats them, and then they are neither sorted nor
/// described again.
struct Layout {
    digest: u128,
    table: Arc<Table>,
    /// Its intent is that of the first call, and is replaced in each.
    demand: CallSummary,
}

/// One rank of a job, on any [`sheaf_net::Machine`].
pub struct Member {
    context: Context,
    rank: Rank,
    run: RunId,
    protocol: RankProtocol,
    link: Link,
    lender: Arc<Lender>,
    layout: Option<Layout>,
    /// The node's leader, if it runs in this process.
    leader: Option<JoinHandle<()>>,
}

impl Member {
    /// Joins, and waits for all the others to. Ranks of one job on one node find each other under
    /// a name made from the job, the node and `scope`, which stands for the cluster and its key.
    pub async fn join(
        mut context: Context,
        settings: &Settings,
        scope: &[u8],
    ) -> Result<Self, SheafError> {
        settings.check()?;
        let lender = Lender::new(&context.host, context.cluster.stripe as usize);
        let name = sheaf_core::codec::encode(&(scope, &settings.job, &settings.node));
        let address = Address::Local(format!("sheaf-{:032x}", xxh3_128(&name)));
        let (link, Welcome { run, catalog_error: refusal }, leader) =
            greet_leader(&context, settings, &address, lender.service()).await?;
        if let Some(refusal) = refusal {
            context.ledger = context.ledger.with_fallback();
            context.ledger.run_in_memory(&settings.job, run, refusal).await;
        }
        let Settings { rank, size, .. } = *settings;
        let (protocol, layout) = Default::default();
        let mut member = Self { context, rank, run, protocol, link, lender, layout, leader };
        let arrival = Arrive { rank, ticket: member.context.host.random(), size, node_ranks: 1 };
        let joined = match member.link.call(&arrival).await {
            Ok(false) => {
                let job = &settings.job;
                Err(Status::Invalid.because(format!("job {job} already has a rank {rank}")))
            }
            // If the link has closed, entering will find that.
            _ => member.enter(None).await,
        };
        match joined {
            Ok(_) => Ok(member),
            Err(failure) => {
                member.leave().await;
                Err(failure)
            }
        }
    }

    /// The attempt that the next call will be.
    pub fn next_attempt(&self) -> AttemptId {
        AttemptId { run: self.run, call: self.protocol.next_call() }
    }

    /// Makes a collective call, with `pieces` that lie back to back in `memory`.
    pub async fn call(
        &mut self,
        request: CallArguments<'_>,
        pieces: &[Piece],
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        let digest = xxh3_128(bytemuck::cast_slice(pieces));
        let build = |size, overlaps| Table::of_buffer(pieces, size, overlaps);
        self.call_with(request, digest, build, memory).await
    }

    /// Makes a collective call with the table that `build` gives. That is not asked for if the
    /// last call had the same `digest`.
    pub async fn call_with(
        &mut self,
        request: CallArguments<'_>,
        digest: u128,
        build: impl FnOnce(u64, Overlaps) -> Result<Table, BadPiece>,
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        let (demand, table) = match self.describe(request, digest, build).await {
            Ok(described) => described,
            Err(failure) => return self.enter(Some(Err(failure))).await,
        };
        let access = match demand.intent {
            Intent::Save { .. } => Access::Read,
            Intent::Load { .. } => Access::Write,
        };
        let lender = self.lender.clone();
        let loan = lender.lend(self.next_attempt(), table.clone(), memory.clone(), access);
        let outcome = self.enter(Some(Ok(demand))).await;
        drop(loan);
        outcome.inspect(|_| echo(&table, &*memory))
    }

    /// Makes a collective call fail on all ranks, because of something wrong with this one.
    pub async fn refuse(&mut self, failure: SheafError) -> Outcome {
        self.enter(Some(Err(self.blame(failure)))).await
    }

    fn blame(&self, SheafError { status, message }: SheafError) -> SheafError {
        status.because(format!("rank {}: {message}", self.rank))
    }

    /// Checks the call's arguments, and sees to it that the leader has its pieces.
    async fn describe(
        &mut self,
        request: CallArguments<'_>,
        digest: u128,
        build: impl FnOnce(u64, Overlaps) -> Result<Table, BadPiece>,
    ) -> Result<(CallSummary, Arc<Table>), SheafError> {
        let intent = request.check().map_err(|failure| self.blame(failure))?;
        let (size, overlaps) = match intent {
            Intent::Save { size, .. } => (size, Overlaps::Refuse),
            Intent::Load { .. } => (MAX_FILE_SIZE, Overlaps::Allow),
        };
        // The old table is dropped before a new one is built.
        let repeated = self
            .layout
            .take()
            .filter(|last| last.digest == digest && last.table.suits(size, overlaps));
        let layout = match repeated {
            Some(layout) => layout,
            None => {
                let table = build(size, overlaps).map_err(|bad| {
                    Status::Invalid.because(format!("rank {}'s {bad}", self.rank))
                })?;
                // If this fails the link is closed, which entering the call will find.
                self.send_list(&table).await.ok();
                let demand = CallSummary::new(
                    self.rank,
                    intent.clone(),
                    &table,
                    self.context.cluster.stripe,
                );
                Layout { digest, table: Arc::new(table), demand }
            }
        };
        let Layout { table, demand, .. } = self.layout.insert(layout);
        Ok((CallSummary { intent, ..demand.clone() }, table.clone()))
    }

    async fn send_list(&self, table: &Table) -> Result<(), LinkError> {
        let mut batches = table.batches((self.context.cluster.stripe as usize / 32).max(4));
        self.link
            .call(&Describe { first: true, extents: batches.next().unwrap_or_default() })
            .await?;
        for extents in batches {
            self.link.call(&Describe { first: false, extents }).await?;
        }
        Ok(())
    }

    /// Enters the next call, and waits for its outcome. Joining is the call without a summary.
    async fn enter(&mut self, mut summary: Option<SummaryResult>) -> Outcome {
        let (host, mut action) = (&self.context.host, self.protocol.enter());
        host.step(Step::RankEntering).await;
        loop {
            let event = match action {
                RankAction::Return(outcome) => return outcome,
                RankAction::AskLeader(call) => {
                    let answer = self.link.call(&Enter { call, summary: summary.take() }).await;
                    let lost =
                        |error| format!("rank {} lost its node's leader: {error}", self.rank);
                    answer
                        .map_err(lost)
                        .map_or_else(RankEvent::LeaderLost, RankEvent::LeaderAnswered)
                }
                RankAction::GiveUp(_, reason) if host.has_bug(InjectedBug::RankGuesses) => {
                    return Err(Status::PeerLost.because(reason));
                }
                RankAction::GiveUp(call, reason) => {
                    self.link.close();
                    let id = AttemptId { run: self.run, call };
                    RankEvent::CatalogAnswered(self.context.give_up(id, &reason).await)
                }
            };
            action = self.protocol.handle(event)?;
        }
    }

    /// Leaves the job. If other ranks go on to make a call, it fails with [`Status::PeerLost`].
    pub async fn leave(mut self) {
        let leader = self.leader.take();
        let farewell = async {
            self.link.call(&Leave).await.ok();
            OptionFuture::from(leader).await;
        };
        self.context.host.timeout(timeouts::LEAVE, farewell).await;
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.link.close();
    }
}

/// Finds the node's leader, or becomes it, and learns from it which run this is.
async fn greet_leader(
    context: &Context,
    settings: &Settings,
    address: &Address,
    service: Service,
) -> Result<(Link, Welcome, Option<JoinHandle<()>>), SheafError> {
    let (host, mut leader) = (&context.host, None);
    let mut backoff = Backoff::up_to(Duration::from_millis(100));
    let mut deadline = host.now() + settings.silence;
    let (failure, linger) = loop {
        if let Ok(listener) = host.listen(address) {
            leader = Some(Leader::start(context, settings, listener)?);
        }
        let greeting = async {
            let link = Link::dial(host, address, service.clone(), settings.link_silence()).await?;
            let asked = host.now();
            let run = link.call(&Greet(settings.rank)).await;
            // A leader answers only once it has found rank zero, which may be late.
            deadline += host.now() - asked;
            Ok((run?, link))
        };
        match greeting.await {
            Ok((Ok(run), link)) => return Ok((link, run, leader)),
            Ok((Err(failure), link)) => {
                link.close();
                break (failure, timeouts::LEAVE);
            }
            // A leader that went away before it answered belonged to an earlier run, or to none.
            Err(LinkError::Broken(_)) if host.now() <= deadline => backoff.wait(host).await,
            Err(error) => break (unanswered(settings, &error), settings.silence),
        }
    };
    // A leader in this process may have taken in other ranks, and have yet to tell them.
    host.timeout(linger, OptionFuture::from(leader)).await;
    Err(failure)
}

fn unanswered(settings: &Settings, error: &LinkError) -> SheafError {
    let status = if *error == LinkError::Denied { Status::Denied } else { Status::PeerLost };
    status.because(format!("the leader of node {} does not answer: {error}", settings.node))
}
