//! Getting each stripe of one group onto a server. [`GroupWrite`] decides when one is sent again.

use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, OptionFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sheaf_core::hedge::{GroupWrite, WriteAction};
use sheaf_core::image::Stripe;
use sheaf_core::{ServerId, SheafError, timeouts};
use sheaf_net::Permit;

use super::parity::ChecksummedStripe;
use super::{Servers, Writer};

/// A stripe that may have to be sent again, and any room that it takes.
pub type HeldStripe = (ChecksummedStripe, Option<Permit>);
/// A stripe's index in its group, and what became of one write of it.
type EndedWrite = (usize, Result<Option<Stripe>, SheafError>);

/// Carries out the actions of a [`GroupWrite`].
pub struct Placing<'a> {
    writer: &'a Writer,
    group: GroupWrite,
    began: Duration,
    awaited: Vec<(usize, ServerId)>,
    /// The writes that were begun beside another of the same stripe.
    hedges: Vec<(usize, AbortHandle)>,
    /// Those that have been made, and are not stored yet.
    pub stripes: Vec<Option<HeldStripe>>,
    pub pending: FuturesUnordered<BoxFuture<'a, EndedWrite>>,
}

impl<'a> Placing<'a> {
    pub fn new(writer: &'a Writer, count: usize, beside: Vec<ServerId>) -> Self {
        let Servers { host, cluster, .. } = writer.servers();
        let began = host.now();
        Self {
            writer,
            group: GroupWrite::new(count, beside, timeouts::lone_stripe_hedge(cluster), began),
            began,
            awaited: Vec::new(),
            hedges: Vec::new(),
            stripes: (0..count).map(|_| None).collect(),
            pending: FuturesUnordered::new(),
        }
    }

    pub fn next_action(&mut self) -> Result<WriteAction, SheafError> {
        self.group.next_action(|count, used| self.writer.choose(count, used))
    }

    pub fn send(&mut self, index: usize, server: ServerId) -> Result<(), SheafError> {
        let Some((stripe, _)) = &self.stripes[index] else {
            return Err(SheafError::broken_invariant(
                "a stripe is kept until it is stored",
                file!(),
                line!(),
            ));
        };
        let write = self.writer.write(server, stripe.clone());
        if self.group.is_raced(index) {
            let (write, handle) = abortable(write);
            self.pending.push(write.map(move |stored| (index, stored.unwrap_or(Ok(None)))).boxed());
            self.hedges.push((index, handle));
        } else {
            self.pending.push(write.map(move |stored| (index, stored)).boxed());
        }
        self.awaited.push((index, server));
        Ok(())
    }

    pub fn free_if_stored(&mut self, index: usize, stored: Option<Stripe>) {
        self.stripes[index].take_if(|_| stored.is_some());
    }

    pub fn finished(&mut self, index: usize, stored: Option<Stripe>) -> Result<(), SheafError> {
        self.free_if_stored(index, stored);
        // The group may yet wait seconds for another stripe, and a needless copy would reach the disk meanwhile.
        let is_needless = |(copied, _): &mut (usize, _)| stored.is_some() && *copied == index;
        self.hedges.extract_if(.., is_needless).for_each(|(_, hedge)| hedge.abort());
        self.group.finished(index, stored, self.writer.servers().host.now())
    }

    /// Ends once every stripe is stored, or with `None` if there are too few servers.
    pub async fn run(mut self) -> Result<Option<Vec<Stripe>>, SheafError> {
        let servers = self.writer.servers();
        loop {
            match self.next_action()? {
                WriteAction::Send(writes) => {
                    writes.into_iter().try_for_each(|(index, server)| self.send(index, server))?;
                }
                WriteAction::Wait(hedge_at) => {
                    // Beside fewer than two others, a stripe is too often the only one by chance.
                    self.awaited
                        .retain(|(index, _)| self.stripes.len() > 2 && self.group.awaits(*index));
                    let timer = hedge_at.map(|at| {
                        until_late(self.writer, &self.awaited, self.group.used(), self.began, at)
                    });
                    tokio::select! {
                        biased;
                        Some((index, stored)) = self.pending.next() => self.finished(index, stored?)?,
                        Some(()) = OptionFuture::from(timer) => self.group.hedge(servers.host.now()),
                    }
                }
                WriteAction::Done(stored) => return Ok(Some(stored)),
                WriteAction::TooFewServers => return Ok(None),
            }
        }
    }
}

/// Ends once it is `hedge_at`, and a server that is not `used` has time for a stripe. Behind long queues, the
/// placement may find all the `awaited` stripes of a group late much sooner.
async fn until_late(
    writer: &Writer,
    awaited: &[(usize, ServerId)],
    used: &[ServerId],
    began: Duration,
    hedge_at: Duration,
) {
    const LOOKS: u32 = 4;
    let Servers { host, placement, .. } = writer.servers();
    loop {
        let now = host.now();
        let is_late = |(_, server): &(_, _)| placement.lock().is_late(*server, began, now);
        let has_time = |server| placement.lock().has_time(server, began, now);
        if (now >= hedge_at && writer.choose(1, used).into_iter().all(has_time))
            || (!awaited.is_empty() && awaited.iter().all(is_late))
        {
            return;
        }
        let pause = timeouts::sole_straggler_hedge(now.saturating_sub(began)) / LOOKS;
        host.sleep(if now < hedge_at { pause.min(hedge_at.saturating_sub(now)) } else { pause })
            .await;
    }
}
