//! The owner of a draft: a process on a compute node that begins it, waits, and ends it as told.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use sheaf_coordinator::{Draft, OpenFlags, StoreClient};
use sheaf_core::SheafError;
use sheaf_net::Host;

use crate::Promise;
use crate::check::{check_durability, check_promptness};
use crate::fault_log::{Assured, Ended, Span};
use crate::pattern::File;
use crate::world::{Site, Trigger, World};

#[derive(Debug, Clone, Copy)]
pub enum Ending {
    Commit,
    Discard,
    /// The process exits with the draft open.
    Abandon,
}

/// The driver's handle on an owner, which may have died.
pub struct Owner {
    /// The file that jobs work on.
    pub draft: File,
    order: oneshot::Sender<Ending>,
    /// This is cancelled when the process ends.
    ended: oneshot::Receiver<()>,
}

impl Owner {
    /// Returns `None` if the draft is refused, or its owner dies first.
    pub async fn begin(
        world: &Arc<World>,
        lane: usize,
        file: File,
        opening: OpenFlags,
    ) -> Option<Self> {
        let ((announce, draft), (order, ordered)) = (oneshot::channel(), oneshot::channel());
        let (alive, ended) = oneshot::channel();
        let (site, began) = (Site::Node { lane, node: 0 }, world.now());
        let program = |host| Program { world: world.clone(), host, lane, began, file };
        world.launch(format!("owner@{site}"), site, |host| {
            let program = program(host);
            async move {
                let _alive = alive;
                let Some(draft) = program.begin(opening).await else { return };
                announce.send(program.file.draft(draft.owner())).ok();
                match ordered.await {
                    Ok(Ending::Commit) => program.close(draft).await,
                    Ok(Ending::Discard) => draft.discard().await,
                    Ok(Ending::Abandon) | Err(_) => {}
                }
            }
        });
        Some(Self { draft: draft.await.ok()?, order, ended })
    }

    /// Returns when the process has ended, one way or another.
    pub async fn end(self, ending: Ending) {
        tracing::info!("{} is to end: {ending:?}", self.draft.name);
        self.order.send(ending).ok();
        self.ended.await.ok();
    }
}

/// What runs in the owner's process.
struct Program {
    world: Arc<World>,
    host: Host,
    lane: usize,
    began: Duration,
    file: File,
}

impl Program {
    async fn begin(&self, opening: OpenFlags) -> Option<Draft> {
        let Self { world, host, file, .. } = self;
        let (since, span) = (world.history.present(file), Span { is_join: true, ..self.span() });
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        let result = client.draft(&file.key(), opening).await;
        let owner = result.as_ref().map(Draft::owner).map_err(SheafError::clone);
        tracing::info!("a draft of {}, {opening:?}, begins: {owner:?}", file.name);
        let verdict = world.history.draft_began(world, (file, opening), (since, span), owner);
        self.report("begin", span, &result, verdict);
        // The draft may be gone already.
        match (world.cluster.folder, &result) {
            (None, _) => world.history.observe(world, &world.snapshot(host)),
            (Some(_), Ok(draft)) => world.history.catch_up_with_draft(world, draft.owner()),
            (Some(_), Err(_)) => {}
        }
        result.ok()
    }

    async fn close(&self, draft: Draft) {
        let Self { world, host, file, .. } = self;
        let (owner, span) = (draft.owner(), self.span());
        let due = world.history.closing(file, owner);
        let result = draft.commit(0).await;
        tracing::info!("the close returns {result:?}");
        self.report("close", span, &result, world.history.closed(world, owner, span, &result));
        match (result, due) {
            (Ok(()), Some(attempt)) => {
                let process = world.executor.running().expect("this is running");
                let sealed = span.call_began.max(process.last_sealed_at());
                let read = process.first_sealed_after(span.call_began).unwrap_or(span.call_began);
                let assured = Assured { read, writer: None, sealed };
                check_durability(world, host, file, attempt, assured);
                world.triggers.fire(Trigger::Success, &process);
            }
            (Ok(()), None) => world.count("untouched drafts"),
            (Err(_), _) => {}
        }
    }

    /// The span of a call that begins now.
    fn span(&self) -> Span {
        Span {
            lane: self.lane,
            job_began: self.began,
            call_began: self.world.now(),
            is_join: false,
        }
    }

    fn report<T>(
        &self,
        call: &str,
        span: Span,
        result: &Result<T, SheafError>,
        verdict: Result<(), (Promise, String)>,
    ) {
        let (world, status) = (&self.world, result.as_ref().map(drop).map_err(|why| why.status));
        world.count(format!("{call} {status:?}"));
        if let Err((promise, description)) = verdict {
            world.violate(
                promise,
                format!("the {call} of a draft of {}: {description}", self.file.name),
            );
        }
        let ending = ending_of_draft_call(world, span, result.as_ref().err());
        check_promptness(world, span, span.call_began, ending);
    }
}

/// How the running process's open or close of a draft has ended, if it returns now, perhaps with an `error`.
pub fn ending_of_draft_call(world: &World, span: Span, error: Option<&SheafError>) -> Ended {
    match error {
        None if span.is_join => Ended::Otherwise,
        None => Ended::CommitInDoubtUntil(world.now()),
        Some(error) => {
            let process = world.executor.running().expect("this is running");
            let sealed = process.last_sealed_at();
            world.fault_log.ending_with(error, span, sealed, world.now())
        }
    }
}
