//! One open of the file, in a process of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::channel::oneshot;
use sheaf_coordinator::{Draft, DraftAccess, DraftChange, OpenFlags, StoreClient};
use sheaf_core::draft::{JobDraft, Revision, Writers};
use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, Rank, SheafError, Status};
use sheaf_net::{Budget, Host};
use sheaf_store::Image;

use super::Round;
use super::record::{Slot, check_durability, check_newest, file_name};
use crate::Promise;
use crate::check::check_promptness;
use crate::fault_log::{Assured, Span};
use crate::owner::ending_of_draft_call;
use crate::times::SECOND;
use crate::world::{Site, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Writer,
    /// It writes, and then keeps the file open until its job ends.
    NeverCloses,
    /// It opens the file for reading, and syncs a few times.
    Reader,
}

/// The driver's view of an open. Both channels are cancelled if its process dies.
pub struct Handle {
    opened: oneshot::Receiver<()>,
    succeeded: oneshot::Receiver<bool>,
}

impl Handle {
    /// Opens the file on a `node`, after a `delay`.
    pub fn start(round: &Arc<Round>, node: usize, role: Role, delay: Duration) -> Self {
        let (tell_opened, opened) = oneshot::channel();
        let (tell_ending, succeeded) = oneshot::channel();
        let site = Site::Node { lane: 0, node };
        round.world.launch(format!("open@{site}"), site, |host| {
            let has_doubt = round.record.has_doubt(round.world.now());
            let began = round.world.now();
            let has_committed = AtomicBool::new(false);
            let program =
                Program { round: round.clone(), host, role, began, has_doubt, has_committed };
            async move {
                program.host.sleep(delay).await;
                let due = program.due();
                let closed = due.closed.len();
                let result = program.run(due, tell_opened).await;
                let judge = |why: &&SheafError| program.judge(why, closed);
                tell_ending.send(result.as_ref().inspect_err(judge).is_ok()).ok();
                if let Ok(Some(_still_open)) = result {
                    std::future::pending().await
                }
            }
        });
        Self { opened, succeeded }
    }

    pub async fn has_opened(&mut self) {
        (&mut self.opened).await.ok();
    }

    pub async fn has_succeeded(self) -> bool {
        self.succeeded.await.unwrap_or(false)
    }
}

/// What runs in the process of an open.
struct Program {
    round: Arc<Round>,
    host: Host,
    role: Role,
    began: Duration,
    /// Whether a dead job's close may land while the file is open.
    has_doubt: bool,
    /// Whether its close has succeeded. Any later error is a checkpoint's, and not a draft's.
    has_committed: AtomicBool,
}

/// The writes that an open or a sync must see, because they came before it.
struct Due {
    closed: BTreeSet<Slot>,
    synced: BTreeSet<Slot>,
}

/// Notes the death of a process that is in a close, unless it is forgotten first.
struct InClose<'a>(&'a Round);

impl Drop for InClose<'_> {
    fn drop(&mut self) {
        let Round { world, record, .. } = self.0;
        world.count("deaths in a close");
        record.note_doubt(world.now() + self.0.doubt());
    }
}

impl Program {
    /// Gives the draft if it is to stay open.
    async fn run(
        &self,
        due: Due,
        tell_opened: oneshot::Sender<()>,
    ) -> Result<Option<Draft>, SheafError> {
        let Round { world, may_write, .. } = &*self.round;
        let client = StoreClient::new(&self.host, world.cluster.clone(), world.ledger(&self.host));
        let job = JobDraft { id: self.round.job, writes: self.role != Role::Reader };
        let flags = OpenFlags { create: job.writes, ..OpenFlags::default() };
        let span = Span { is_join: true, ..self.span() };
        let opened = client.draft_in(Some(job), &file_name(), flags).await;
        self.check_time(span, opened.as_ref().err());
        tracing::info!("{:?} of job {} opens: {:?}", self.role, job.id, opened.as_ref().map(drop));
        let (draft, ticket) = match opened {
            Err(error) if error.status == Status::NotCommitted && !job.writes => {
                self.judge_view(&[], due, &[]);
                return Ok(None);
            }
            opened => opened?,
        };
        drop(tell_opened);
        may_write.wait_until(|may_write| *may_write).await;
        let access = client.access(&ticket, Rank(0));
        let written = match job.writes {
            true => self.write(&access, ticket.revision, due).await,
            false => self.read(&access, ticket.revision, due, job).await.map(|()| Vec::new()),
        };
        match (written, self.role) {
            (Err(error), _) => {
                self.note_closes_in_progress();
                draft.discard().await;
                self.note_closes_in_progress();
                Err(error)
            }
            (Ok(_), Role::NeverCloses) => Ok(Some(draft)),
            (Ok(_), Role::Reader) => draft.commit(0).await.map(|()| None),
            (Ok(slots), Role::Writer) => self.close(draft, &slots).await.map(|()| None),
        }
    }

    /// For an open that ends the draft. A close may commit that draft all the same, and so overtake
    /// the next, which a late open begins meanwhile.
    fn note_closes_in_progress(&self) {
        let Round { record, job, has_lost_a_write, has_close_of_ended_draft, .. } = &*self.round;
        if has_lost_a_write.load(Relaxed) && record.is_closing(*job) {
            has_close_of_ended_draft.store(true, Relaxed);
        }
    }

    fn due(&self) -> Due {
        let Round { record, number, .. } = &*self.round;
        Due { closed: record.closed(), synced: record.synced(*number) }
    }

    /// Whether the checkpoint that the draft is based on may have been replaced or removed.
    fn may_conflict(&self) -> bool {
        self.has_doubt || self.round.may_meet_removal()
    }

    /// Whether the round's draft may have failed, and so have lost what was only synced.
    fn may_have_failed(&self) -> bool {
        let has_lost_a_write = self.round.has_lost_a_write.load(Relaxed);
        !self.round.is_calm || self.may_conflict() || has_lost_a_write || self.lacks_servers()
    }

    /// Whether servers may have lost writes of the round that no close has yet made durable.
    fn may_have_lost_draft(&self) -> bool {
        !self.has_committed.load(Relaxed)
            && self.round.world.fault_log.may_have_lost_draft(self.round.began)
    }

    /// Whether promise 7 allows a refusal. Even one server is too many to lose for a small cluster
    /// that has just started.
    fn lacks_servers(&self) -> bool {
        let world = &self.round.world;
        let span = Span { lane: 0, job_began: self.began, call_began: self.began, is_join: false };
        world.cluster.folder.is_none() && world.fault_log.excuse(Status::Unavailable, span)
    }

    /// Judges the `bytes` that the open sees, which must have its `own` writes too.
    fn judge_view(&self, bytes: &[u8], due: Due, own: &[Slot]) {
        let Round { world, record, job, .. } = &*self.round;
        let mut slots = due.closed;
        slots.extend(own);
        if !self.may_have_failed() {
            slots.extend(due.synced);
        }
        record.judge(world, bytes, Some(*job), &slots);
    }

    async fn pause(&self) {
        let rng = &self.round.world.rng;
        self.host.sleep(rng.time(SECOND * rng.pick(&[0, 1, 10]) / 20 + SECOND / 1000)).await;
    }

    async fn write(
        &self,
        access: &DraftAccess,
        mut revision: Revision,
        due: Due,
    ) -> Result<Vec<Slot>, SheafError> {
        let Round { world, record, job, number, .. } = &*self.round;
        let mut slots = Vec::new();
        for _ in 0..world.rng.within(1..=2) {
            self.pause().await;
            let slot = record.begin_write(*job);
            slots.push(slot);
            let writer = access.writer();
            let extents = Extents::from_iter([slot.range()]);
            let stored = access.put(&*writer, extents, slot.bytes().into()).await?;
            let segment = access.finish(&*writer, vec![stored]).await;
            if segment.as_ref().is_err_and(is_stale_sync) {
                world.count("writes lost to a stale sync");
                self.round.has_lost_a_write.store(true, Relaxed);
            }
            let segments = vec![segment?];
            let syncs = world.rng.one_in(2);
            let mut change = DraftChange { segments, syncs, ..DraftChange::default() };
            revision = access.revise(revision, &mut change).await?.0;
            tracing::info!("{slot:?} is in revision {}", revision.checkpoint.number);
            if syncs {
                record.note_synced(*number, &slots);
            }
        }
        // Another open may have replaced the revision, and freed it.
        if let Ok(bytes) = read_revision(access, &revision).await {
            self.judge_view(&bytes, due, &slots);
        }
        self.pause().await;
        Ok(slots)
    }

    async fn read(
        &self,
        access: &DraftAccess,
        mut revision: Revision,
        mut due: Due,
        job: JobDraft,
    ) -> Result<(), SheafError> {
        let world = &self.round.world;
        for _ in 0..3 {
            self.pause().await;
            // A repair may have replaced the revision, and so does the next sync.
            match access.retrying(|| read_revision(access, &revision)).await {
                Ok(bytes) => self.judge_view(&bytes, due, &[]),
                Err(error) if world.cluster.folder.is_some() => return Err(error),
                Err(_) => {}
            }
            due = self.due();
            let followed = access.follow(&file_name(), job, Writers::AnyJob).await?;
            if followed.checkpoint.number > revision.checkpoint.number {
                world.count("readers that follow");
            }
            revision = followed;
        }
        Ok(())
    }

    async fn close(&self, mut draft: Draft, slots: &[Slot]) -> Result<(), SheafError> {
        let Round { world, record, job, .. } = &*self.round;
        record.begin_close(*job, slots);
        let span = self.span();
        let in_close = InClose(&self.round);
        let result = draft.commit_and_leave(0).await;
        std::mem::forget(in_close);
        self.has_committed.store(result.is_ok(), Relaxed);
        tracing::info!("the close of {slots:?} returns {result:?}");
        world.count(format!("close {:?}", result.as_ref().map_err(|error| error.status)));
        record.end_close(*job, result.is_ok().then_some(slots));
        self.check_time(span, result.as_ref().err());
        if result.is_ok() && world.cluster.folder.is_none() {
            // Any open of the round may have committed the newest, but only since this one has written.
            let assured =
                Assured { read: self.round.began, writer: None, sealed: self.round.began };
            check_durability(world, &self.host, record, assured);
        }
        let checked = match result {
            Ok(()) => check_newest(world, &self.host, record).await,
            Err(_) => Ok(()),
        };
        draft.clear_up().await;
        result.and(checked)
    }

    /// The span of a call that begins now.
    fn span(&self) -> Span {
        let call_began = self.round.world.now();
        Span { lane: 0, job_began: self.round.began, call_began, is_join: false }
    }

    /// Judges how long an open or a close has taken that returns now, perhaps with an `error`.
    fn check_time(&self, span: Span, error: Option<&SheafError>) {
        let world = &self.round.world;
        check_promptness(world, span, span.call_began, ending_of_draft_call(world, span, error));
    }

    /// Whether the faults since the open allow `status`.
    fn has_excuse(&self, status: Status) -> bool {
        let span = Span { call_began: self.began, is_join: true, ..self.span() };
        let World { fault_log, cluster, .. } = &*self.round.world;
        fault_log.excuse(status, span)
            || cluster.folder.is_some() && fault_log.excuse_command(status, span)
    }

    /// Judges the `error` of an open that began when so many writes had been `closed`.
    fn judge(&self, error: &SheafError, closed: usize) {
        let Round { world, record, job, is_calm, .. } = &*self.round;
        tracing::info!("{:?} fails: {error:?}", self.role);
        let is_excused = match error.status {
            Status::Conflict => {
                let has_rival = record.closed().len() > closed || record.is_closing(*job);
                // Under faults any open may have ended the draft that the rival has committed.
                let has_ended = !is_calm || self.round.has_close_of_ended_draft.load(Relaxed);
                self.may_conflict() || has_rival && has_ended
            }
            // An open that fails ends the draft for the others.
            Status::PeerLost => self.may_have_failed() || self.round.follows_a_kill,
            Status::Unavailable if self.lacks_servers() => true,
            // Here a job can outlive a loss of power everywhere. Its draft need not.
            Status::Corrupt if !is_calm && world.folder.has_lost_power() => {
                error.message.contains("/drafts/")
            }
            Status::Corrupt if self.may_have_lost_draft() => true,
            status if !is_calm && self.has_excuse(status) => true,
            _ => is_stale_sync(error) && self.round.has_lost_a_write.load(Relaxed),
        };
        if !is_excused {
            world.violate(
                Promise::Progress,
                format!("nothing excuses {error:?} of {:?}", self.role),
            );
        }
    }
}

fn is_stale_sync(error: &SheafError) -> bool {
    error.message.starts_with("cannot sync") && error.message.contains("stale")
}

async fn read_revision(access: &DraftAccess, revision: &Revision) -> Result<Vec<u8>, SheafError> {
    let kept = &revision.checkpoint;
    let mut bytes = vec![0; kept.size as usize];
    if kept.size > 0 {
        let image = Image::new(access.reader(), access.manifest(&kept.root).await?);
        let all = Extents::from_iter([ByteRange::new(0, kept.size)]);
        image.read(&all, &mut bytes, &Budget::new(usize::MAX)).await?;
    }
    Ok(bytes)
}
