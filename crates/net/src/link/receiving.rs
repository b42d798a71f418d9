//! The task that takes frames from a link's pipe, and starts to answer the requests among them.
//!
//! Each request is answered in a task of its own, so a slow one holds up no other. What the other
//! end can make us hold is bounded: bulk data by the service's budget, and requests by the limits
//! here, beyond which the link closes.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, AbortRegistration, Abortable};
use sheaf_core::codec::Malformed;
use sheaf_core::memory::NoMemory;

use super::service::Answering;
use super::{Label, Link, LinkError, unless_it_panics};
use crate::{Buffer, MAX_HEAD, Receiver, Service, Unchecked};

/// The most requests that one link may have unanswered. No honest peer comes near it.
const MAX_UNANSWERED: usize = 1 << 14;
/// And the most bytes of head that those may have between them.
const MAX_UNANSWERED_BYTES: usize = 4 * MAX_HEAD;
/// Bulk data that is shorter than this takes turns with longer, and does not queue behind all of it.
const SHORT_BULK: usize = 128 << 10;

impl Link {
    pub(super) async fn receive_all(
        self,
        mut receiver: Box<dyn Receiver>,
        progress: Arc<AtomicU64>,
        service: Service,
    ) -> Result<(), LinkError> {
        loop {
            let next = self.next_head(&mut *receiver, &progress).await;
            if next.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::UnexpectedEof) {
                self.0.hung_up.store(true, Relaxed);
            }
            let (mut head, length) = next?;
            let label = Label::detach(&mut head)?;
            let mut bulk = Bytes::new();
            let mut unchecked = None;
            if length > 0 {
                let _keep_alive = self.keep_alive();
                let Ok(mut buffer) = self.admit(label, length, &service).await else {
                    receiver.skip_bulk().await?;
                    self.fail_for_lack_of_memory(label, length);
                    continue;
                };
                match (label, service.checks_itself) {
                    (Label::Request { kind, .. }, Some((wanted, block))) if kind == wanted => {
                        unchecked = receiver.unchecked_bulk(&mut buffer, block).await?;
                    }
                    _ => receiver.bulk(&mut buffer).await?,
                }
                bulk = buffer.freeze();
            }
            self.act_on(label, head, bulk, unchecked, &service)?;
        }
    }

    /// A head that has begun to arrive engages the link. Its sender's pings are stuck behind it,
    /// so if it is slow, only ours can show that we are still here.
    async fn next_head(
        &self,
        receiver: &mut dyn Receiver,
        progress: &AtomicU64,
    ) -> io::Result<(Vec<u8>, usize)> {
        let (before, mut head, mut keep_alive) = (progress.load(Relaxed), receiver.head(), None);
        poll_fn(|context| {
            let head = head.poll_unpin(context);
            if head.is_pending() && progress.load(Relaxed) != before {
                keep_alive.get_or_insert_with(|| self.keep_alive());
            }
            head
        })
        .await
    }

    /// A buffer for bulk data. Whoever asked for a reply has already made room for it.
    async fn admit(
        &self,
        label: Label,
        length: usize,
        service: &Service,
    ) -> Result<Buffer, NoMemory> {
        if let Label::Reply { id } = label
            && let Some(pending) = self.0.state.lock().asking.get_mut(&id)
        {
            if let Some(buffer) = pending.reply_into.take_if(|buffer| buffer.len() == length) {
                return Ok(buffer);
            }
            if pending.is_reply_vital {
                return Buffer::from_allocator(length);
            }
        }
        let (Label::Request { kind, .. }, Some(budget)) = (label, &service.admission) else {
            return Buffer::new(length);
        };
        let apart = service.admission_apart.as_ref().filter(|(wanted, _)| *wanted == kind);
        let budget = apart.map_or(budget, |(_, budget)| budget);
        self.0.admitting.store(true, Relaxed);
        // Or a small save would wait for a stripe from each of the hundreds of links of a large one.
        let budget = budget.lent_to((length < SHORT_BULK).into());
        let permit = budget.reserve(Buffer::footprint(length)).await;
        self.0.admitting.store(false, Relaxed);
        let buffer = match service.arenas.iter().find(|(wanted, _)| *wanted == kind) {
            Some((_, arena)) => arena.buffer(length, length)?,
            None => Buffer::new(length)?,
        };
        Ok(buffer.holding(permit))
    }

    /// Fails the request to which a frame with `bytes` of bulk data belonged.
    fn fail_for_lack_of_memory(&self, label: Label, bytes: usize) {
        match label {
            Label::Request { id, .. } => self.signal(Label::NoMemory { id }),
            Label::Reply { id } => {
                let pending = self.0.state.lock().asking.remove(&id);
                let error = LinkError::NoMemory(NoMemory { bytes });
                pending.map(|pending| pending.sender.send(Err(error)));
            }
            _ => {}
        }
    }

    fn act_on(
        &self,
        label: Label,
        head: Vec<u8>,
        bulk: Bytes,
        unchecked: Option<Unchecked>,
        service: &Service,
    ) -> Result<(), Malformed> {
        match label {
            Label::Request { id, kind } => {
                let answer = service.answer(kind, &head, bulk, unchecked, self.clone())?;
                self.start_answer(id, head.len(), answer)?;
            }
            Label::Reply { id } => {
                let pending = self.0.state.lock().asking.remove(&id);
                pending.map(|pending| pending.sender.send(Ok((head, bulk))));
            }
            Label::NoMemory { id } => {
                let Some(pending) = self.0.state.lock().asking.remove(&id) else { return Ok(()) };
                // Those who send no bulk data take any error to mean that the link is closed.
                if pending.sent_bytes == 0 {
                    return Err(Malformed("refusal"));
                }
                let error = LinkError::PeerHasNoMemory(NoMemory { bytes: pending.sent_bytes });
                pending.sender.send(Err(error)).ok();
            }
            Label::Cancel { id } => {
                let answer = self.0.state.lock().answering.remove(&id);
                answer.inspect(AbortHandle::abort);
            }
            Label::Ping => self.signal(Label::Pong),
            Label::Pong => {}
        }
        Ok(())
    }

    fn start_answer(&self, id: u64, bytes: usize, answer: Answering) -> Result<(), Malformed> {
        let cancellation = self.count_request(id, bytes)?;
        let (link, keep_alive) = (self.clone(), self.keep_alive());
        let answering = async move {
            let _keep_alive = keep_alive;
            match unless_it_panics(answer).await {
                Ok((frame, permit)) => link.post(Label::Reply { id }, frame, permit),
                Err(error) => link.fail(error),
            }
            link.0.state.lock().answering.remove(&id);
        };
        let link = self.clone();
        let uncount = move |_| {
            let mut state = link.0.state.lock();
            state.answering_bytes = state.answering_bytes.saturating_sub(bytes);
        };
        self.0.host.spawn(Abortable::new(answering, cancellation).map(uncount).boxed());
        Ok(())
    }

    /// Notes a request with `bytes` of head, unless it is one too many or its number is in use.
    fn count_request(&self, id: u64, bytes: usize) -> Result<AbortRegistration, Malformed> {
        let (cancel, cancellation) = AbortHandle::new_pair();
        let mut state = self.0.state.lock();
        state.answering_bytes += bytes;
        let is_refused = state.closed
            || state.answering_bytes > MAX_UNANSWERED_BYTES
            || state.answering.len() + state.outbox.len() >= MAX_UNANSWERED
            || state.answering.insert(id, cancel).is_some();
        if is_refused { Err(Malformed("series of requests")) } else { Ok(cancellation) }
    }
}
