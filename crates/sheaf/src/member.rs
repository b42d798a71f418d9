//! One rank of a job.
//!
//! A rank talks to its node's leader and to nobody else, unless the leader is lost. Then it asks
//! the catalog, for as long as it takes. Those rules are in [`RankProtocol`].

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use sheaf_catalog::Recollection;
use sheaf_coordinator::{Context, Recorder};
use sheaf_core::codec::encode;
use sheaf_core::digest::Digest;
use sheaf_core::layout::Layout;
use sheaf_core::memory::{NoMemory, try_vec};
use sheaf_core::message::job::{Arrive, Describe, Enter, Greet, JobChoices, Leave, Welcome};
use sheaf_core::message::rank::OfferCores;
use sheaf_core::message::share::Direction;
use sheaf_core::strands::Cores;
use sheaf_core::summary::{CallSummary, Intent, SummaryResult};
use sheaf_core::table::{BadPiece, Overlaps, Table};
use sheaf_core::tree::{RankAction, RankEvent, RankProtocol};
use sheaf_core::{
    AttemptId, Call, MAX_FILE_SIZE, Outcome, Piece, Rank, RunId, SheafError, Status, timeouts,
};
use sheaf_net::{Backoff, InjectedBug, Link, LinkError, Service, Step, ensure_room};
use xxhash_rust::xxh3::xxh3_128;

use crate::leader::{Leader, RunningLeader};
use crate::leader_names::LeaderNames;
use crate::loan::{Lender, copy_overlaps};
use crate::log::warn_of_short_lease;
use crate::paging::{Pages, receive_outcome};
use crate::past_calls::record_of;
use crate::voter::Voter;
use crate::worker::Worker;
use crate::{CallArguments, RankMemory, Settings, Source};

/// The pieces of the last call. An application usually repeats them, and then they are neither
/// sorted nor sent to the leader again.
struct LastPieces {
    digest: Digest,
    table: Arc<Table>,
    /// The intent in this summary is that of the first call, so each later call replaces it.
    summary: CallSummary,
}

/// An empty list that takes `count` pieces, for a binding that has to copy its caller's.
pub fn list_with_room_for(count: usize) -> Result<Vec<Piece>, SheafError> {
    let room = ensure_room(count.saturating_mul(size_of::<Piece>()));
    room.and_then(|()| try_vec(count)).map_err(|error| error.needed_for("its list of pieces"))
}

fn table_of(layout: Layout<'_>, size: u64, overlaps: Overlaps) -> Result<Table, BadPiece> {
    ensure_room(Table::footprint(layout.piece_count() as usize))?;
    layout.table(size, overlaps)
}

/// One rank of a job, on any [`sheaf_net::Machine`].
pub struct Member {
    context: Context,
    rank: Rank,
    run: RunId,
    protocol: RankProtocol,
    link: Link,
    lender: Arc<Lender>,
    pages: Arc<Pages>,
    /// Whether its job has its nodes' memory to itself, so that its ranks can share in the leader's work.
    may_work: bool,
    /// Whether the application is to be handed copies during this load.
    pub(crate) has_copies: bool,
    /// The cores that the leader takes it to have for such work.
    offered: Option<Cores>,
    last_pieces: Option<LastPieces>,
    /// The node's leader, if it runs in this process.
    leader: Option<RunningLeader>,
    /// What adds its calls to the store's history, if it does that for its job of so many ranks.
    recorder: Option<(Recorder, u32)>,
}

impl Member {
    /// Joins, and waits for all the others to. Ranks of one job on one node find each other under
    /// a name made from the job, the node and `scope`, which stands for the cluster and its key.
    pub async fn join(
        context: Context,
        settings: &Settings,
        scope: &[u8],
    ) -> Result<Self, SheafError> {
        settings.check()?;
        let mistake = settings.mistake.clone();
        if let Some(mistake) = &mistake {
            tracing::warn!("{mistake}. The join will fail on all ranks");
        }
        warn_of_short_lease(&context.cluster, settings);
        let lender = Lender::new(&context.host, context.cluster.stripe as usize);
        let worker = Worker::new(&context.host, context.cluster.clone(), lender.clone());
        let name = encode(&(scope, &settings.job, &settings.node));
        let names = LeaderNames::new(xxh3_128(&name));
        let pages = Pages::new(&context.cluster);
        let service = lender.service(&pages.service(&worker.service()));
        let (link, Welcome { run, file_settings }, leader) =
            greet_leader(&context, settings, names, service).await?;
        let Settings { rank, size, .. } = *settings;
        let mut member = Self {
            may_work: settings.memory_group.is_none(),
            context,
            rank,
            run,
            protocol: RankProtocol::default(),
            link,
            lender,
            pages,
            has_copies: false,
            offered: None,
            last_pieces: None,
            leader,
            recorder: None,
        };
        let ticket = member.context.host.random();
        let mistake = mistake.or_else(|| settings.differ_from_leaders(&file_settings));
        let slurm_step = settings.slurm_step.clone();
        let arrival = Arrive { rank, ticket, size, node_ranks: 1, slurm_step, mistake };
        let joined = match member.link.call(&arrival).await {
            Ok(false) => {
                let job = &settings.job;
                Err(Status::Invalid.because(format!("job {job} already has a rank {rank}")))
            }
            // If the link has closed, entering the call notices that and asks the catalog.
            _ => {
                // The leader needs these cores as soon as long lists arrive.
                member.offer_cores().await;
                member.enter(None).await
            }
        };
        match joined {
            Ok(_) => Ok(member),
            Err(error) => {
                member.leave().await;
                Err(error)
            }
        }
    }

    /// Has this rank record the saves and loads of its job, which has so many `ranks`, if it runs the
    /// root. Only leaders touch a folder.
    pub(crate) fn record_calls(&mut self, ranks: u32) {
        let is_root = self.leader.as_ref().is_some_and(RunningLeader::is_root);
        self.recorder = is_root.then(|| (Recorder::new(&self.context), ranks));
    }

    /// This rank's part in polls. Take it once.
    pub(crate) fn voter(&self) -> Voter {
        Voter::new(self.context.clone(), self.run, self.rank, self.link.clone())
    }

    /// The attempt that the next call will be.
    pub fn next_attempt(&self) -> AttemptId {
        AttemptId { run: self.run, call: self.protocol.next_call() }
    }

    /// Makes a collective call, with `pieces` that lie back to back in `memory`.
    pub async fn call(
        &mut self,
        arguments: CallArguments<'_>,
        pieces: &[Piece],
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        self.call_on(arguments, Layout::Pieces(pieces), Arc::new(memory)).await
    }

    /// Makes a collective call on the bytes of `source` that `layout` places in the file.
    pub async fn call_on(
        &mut self,
        arguments: CallArguments<'_>,
        layout: Layout<'_>,
        source: Arc<dyn Source>,
    ) -> Outcome {
        let (began, call) = (self.context.host.now(), self.next_attempt().call);
        let outcome = self.carry_out(arguments, layout, source).await;
        if let Some((recorder, ranks)) = &self.recorder {
            let host = &self.context.host;
            let took = host.now().saturating_sub(began);
            if let Some(record) = record_of(arguments, (call, &outcome), *ranks, host.date(), took)
            {
                Box::pin(recorder.note(record)).await;
            }
        }
        outcome
    }

    async fn carry_out(
        &mut self,
        arguments: CallArguments<'_>,
        layout: Layout<'_>,
        source: Arc<dyn Source>,
    ) -> Outcome {
        let (summary, table) = match self.describe(arguments, layout, &*source).await {
            Ok(described) => described,
            Err(error) => return self.enter(Some(Err(error))).await,
        };
        let direction = match summary.intent {
            Intent::Save { .. }
            | Intent::SaveArrays { .. }
            | Intent::Manage { .. }
            | Intent::Barrier => Direction::Take,
            Intent::Load { .. } => Direction::Give,
        };
        self.offer_cores().await;
        let lender = self.lender.clone();
        let loan = lender.lend(self.next_attempt(), table.clone(), source.clone(), direction);
        let outcome = self.enter(Some(Ok(summary))).await;
        drop(loan);
        if let (Ok(_), Some(memory)) = (&outcome, source.infallible()) {
            copy_overlaps(&table, memory);
        }
        outcome.map_err(|error| arguments.explain(error))
    }

    /// Tells the leader on which cores this rank can work, unless it knows.
    ///
    /// A save in the background offers them too. A model's ranks wait for each other, so it loses as much
    /// time as its busiest core gives, and that is least when all give alike.
    async fn offer_cores(&mut self) {
        let offer = self.may_work.then(|| self.context.host.cores());
        if std::mem::replace(&mut self.offered, offer) != offer {
            // If the link has closed, entering the call notices that.
            self.link.call(&OfferCores(offer)).await.ok();
        }
    }

    /// Makes a collective call fail on all ranks, because of something wrong with this one.
    pub async fn refuse(&mut self, error: SheafError) -> Outcome {
        self.enter(Some(Err(self.name_rank_in(error)))).await
    }

    fn name_rank_in(&self, SheafError { status, message }: SheafError) -> SheafError {
        status.because(format!("rank {}: {message}", self.rank))
    }

    /// Checks the call's arguments, and sends the leader this rank's pieces unless it has them.
    async fn describe(
        &mut self,
        arguments: CallArguments<'_>,
        layout: Layout<'_>,
        source: &dyn Source,
    ) -> Result<(CallSummary, Arc<Table>), SheafError> {
        let intent = arguments.check().map_err(|error| self.name_rank_in(error))?;
        let (size, overlaps) = match intent {
            Intent::Save { size, .. } => (size, Overlaps::Refuse),
            Intent::SaveArrays { .. } => (MAX_FILE_SIZE, Overlaps::Refuse),
            Intent::Load { .. } if source.infallible().is_none() => {
                (MAX_FILE_SIZE, Overlaps::Refuse)
            }
            Intent::Load { .. } | Intent::Manage { .. } | Intent::Barrier => {
                (MAX_FILE_SIZE, Overlaps::Allow)
            }
        };
        let digest = layout.digest();
        // The old table is dropped before a new one is built.
        let repeated = self
            .last_pieces
            .take()
            .filter(|last| last.digest == digest && last.table.suits(size, overlaps));
        let last = match repeated {
            Some(last) => last,
            None => {
                let table = table_of(layout, size, overlaps).map_err(|bad| {
                    let status = match bad {
                        BadPiece::NoMemory(_) => Status::NoMemory,
                        _ => Status::Invalid,
                    };
                    let error = status.because(format!("rank {}'s {bad}", self.rank));
                    match (arguments, bad) {
                        (CallArguments::SaveArrays { arrays, .. }, BadPiece::Overlap(piece, _)) => {
                            arrays.name_shared_cell(error, piece.start)
                        }
                        _ => error,
                    }
                })?;
                self.send_list(&table).await.map_err(|error| {
                    error.needed_for(&format!("the leader's copy of rank {}'s pieces", self.rank))
                })?;
                let summary = CallSummary::new(
                    self.rank,
                    intent.clone(),
                    &table,
                    self.context.cluster.stripe,
                );
                LastPieces { digest, table: Arc::new(table), summary }
            }
        };
        let LastPieces { table, summary, .. } = self.last_pieces.insert(last);
        let declaration = match arguments {
            CallArguments::SaveArrays { declaration, .. } => Some(Box::new(declaration.clone())),
            _ => None,
        };
        let has_copies = self.has_copies;
        Ok((CallSummary { intent, declaration, has_copies, ..summary.clone() }, table.clone()))
    }

    /// Sends one batch at a time, so that this takes little memory however long the list is.
    async fn send_list(&self, table: &Table) -> Result<(), NoMemory> {
        let mut batches =
            table.extents().batches((self.context.cluster.stripe as usize / 32).max(4));
        let describe = |first, batch| Describe { first, extents: encode(&batch).into() };
        let first = describe(true, batches.next().unwrap_or_default());
        let rest = batches.map(|batch| describe(false, batch));
        for batch in std::iter::once(first).chain(rest) {
            // If the link has closed, entering the call notices that.
            let Ok(kept) = self.link.call(&batch).await else { break };
            kept?;
        }
        Ok(())
    }

    /// Enters the next call, and waits for its outcome. Joining is the call without a summary.
    async fn enter(&mut self, mut summary: Option<SummaryResult>) -> Outcome {
        let (host, mut action) = (&self.context.host, self.protocol.enter());
        host.step(Step::RankEntering).await;
        loop {
            let event = match action {
                RankAction::Return(outcome) => {
                    // The leader has dropped its copy of the list, and the application may need
                    // the memory for its next step.
                    if outcome.as_ref().is_err_and(|error| error.status == Status::NoMemory) {
                        self.last_pieces = None;
                        sheaf_net::release_buffers();
                    }
                    return outcome;
                }
                RankAction::AskLeader(call) => {
                    self.context.note_entry(AttemptId { run: self.run, call }, summary.as_ref());
                    let answer = self.ask_leader(call, summary.take()).await;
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
                    let warned_in = self.lender.attendance.lock().give_up(call);
                    let only_proposed_in = self.lender.attendance.lock().only_proposed_in(call);
                    let recall = Recollection { decided: None, warned_in, only_proposed_in };
                    let is_undecided = self.lender.attendance.lock().has_blocked(call);
                    RankEvent::CatalogAnswered(match is_undecided {
                        true => self.context.end_run(id, self.protocol.outcomes(), &reason).await,
                        false => self.context.give_up(id, &reason, &recall).await,
                    })
                }
            };
            action = self.protocol.handle(event)?;
        }
    }

    async fn ask_leader(
        &self,
        call: Call,
        summary: Option<SummaryResult>,
    ) -> Result<Outcome, LinkError> {
        let summary = summary.map(|summary| self.pages.send_summary(call, summary));
        let sent = self.link.call(&Enter { call, summary }).await;
        self.pages.clear();
        let ask = |page| async move { self.link.call(&page).await.ok().flatten() };
        Ok(receive_outcome(call, sent?, ask).await)
    }

    /// Leaves the job. If other ranks go on to make a call, it fails with [`Status::PeerLost`].
    pub async fn leave(mut self) {
        OptionFuture::from(self.recorder.as_ref().map(|(recorder, _)| recorder.finish())).await;
        let leader = self.leader.take();
        // This may take longer than the rest is given, and the job would end with a checkpoint too many.
        OptionFuture::from(leader.as_ref().map(|leader| leader.context.finish_expiries())).await;
        let leaving = async {
            self.link.call(&Leave).await.ok();
            OptionFuture::from(leader.map(|leader| leader.task)).await;
        };
        self.context.host.timeout(timeouts::LEAVE, leaving).await;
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
    mut names: LeaderNames,
    service: Service,
) -> Result<(Link, Welcome, Option<RunningLeader>), SheafError> {
    let (host, mut leader) = (&context.host, None);
    let mut backoff = Backoff::up_to(Duration::from_millis(100));
    let mut deadline = host.now() + settings.silence;
    let (error, linger) = loop {
        let address = names.current();
        let is_taken = match host.listen(&address) {
            Ok(listener) => {
                leader = Some(Leader::start(context, settings, listener)?);
                false
            }
            Err(error) => error.kind() == ErrorKind::AddrInUse,
        };
        let silence = settings.link_silence();
        let dialled = host.timeout(silence, host.dial(&address)).await;
        let refusal = dialled.as_ref().and_then(|dialled| dialled.as_ref().err());
        if names.passes_over(host, refusal.filter(|_| is_taken)) {
            deadline = host.now() + settings.silence;
            continue;
        }
        let greeting = async {
            let pipe = dialled.ok_or(LinkError::Silent(silence))??;
            let link = Link::open(host, pipe, service.clone(), silence);
            let asked = host.now();
            let Settings { rank, domains, compression, .. } = *settings;
            let welcome = link.call(&Greet(rank, JobChoices { domains, compression })).await;
            // A leader answers only once it has found rank zero, which may be late.
            deadline += host.now().saturating_sub(asked);
            Ok((welcome?, link))
        };
        match greeting.await {
            Ok((Ok(welcome), link)) => return Ok((link, welcome, leader)),
            Ok((Err(error), link)) => {
                link.close();
                break (error, timeouts::LEAVE);
            }
            // A leader that went away before it answered belonged to an earlier run, or to none.
            Err(LinkError::Broken(_)) if host.now() <= deadline => backoff.wait(host).await,
            Err(error) => break (unanswered(settings, &error), settings.silence),
        }
    };
    // A leader in this process may have taken in other ranks, and have yet to tell them.
    host.timeout(linger, OptionFuture::from(leader.map(|leader| leader.task))).await;
    Err(error)
}

fn unanswered(settings: &Settings, error: &LinkError) -> SheafError {
    let status = if *error == LinkError::Denied { Status::Denied } else { Status::PeerLost };
    status.because(format!("the leader of node {} does not answer: {error}", settings.node))
}
