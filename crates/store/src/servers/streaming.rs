//! Writing a group whose bytes are still in a rank's memory, a stripe at a time.
//!
//! A group is larger than a core's cache, and a stripe is not. So each is taken, summed, added to the parity
//! and sent before the next is touched. Its memory is freed once a server has it, so the next group begins
//! while the last stripes of this one are on their way. See journal/wire.md.
//!
//! No stripe is sent again until all have been sent once. From then on this is a group like any other.

use std::pin::pin;

use futures::StreamExt;
use sheaf_core::hedge::WriteAction;
use sheaf_core::image::{Group, Stripe};
use sheaf_core::{ServerId, SheafError};
use sheaf_net::Buffer;

use super::parity::{RunningParity, Shape};
use super::placing::{HeldStripe, Placing};
use super::writer::Writer;
use crate::Untaken;

/// A group of which not every stripe has been sent.
struct FirstSends<'a> {
    placing: Placing<'a>,
    /// The writes that have ended. They count only once all have begun, or the rest would seem late.
    ended: Vec<(usize, Option<Stripe>)>,
}

impl Writer {
    /// Stores `window` as one group of the full width. Gives `None` if the servers or the room do not allow that.
    pub(super) async fn stream_group(&self, window: &Untaken) -> Result<Option<Group>, SheafError> {
        let Some(shape) = self.shape_to_stream(window) else { return Ok(None) };
        let turn = window.room.turn().await;
        let footprint = Buffer::footprint(shape.length);
        let mut parity_permits = Vec::new();
        for _ in 0..shape.parity {
            parity_permits.push(turn.reserve(footprint).await);
        }
        let mut placing = Placing::new(self, shape.width + shape.parity, Vec::new());
        let WriteAction::Send(mut writes) = placing.next_action()? else { return Ok(None) };
        let parity_writes = writes.split_off(shape.width);
        let mut sends = FirstSends { placing, ended: Vec::new() };
        let mut parity = RunningParity::new(shape)?;
        for (index, server) in writes.into_iter().rev() {
            let permit = sends.meanwhile(turn.reserve(footprint)).await?;
            let start = index * shape.length;
            let length = shape.length.min(window.length - start);
            let stripe = parity.add(length, |at, into| (window.take)(start + at, into))?;
            sends.send(index, server, (stripe, Some(permit))).await?;
        }
        drop(turn);
        let parity_stripes = parity.finish().into_iter().zip(parity_permits);
        for ((index, server), (stripe, permit)) in parity_writes.into_iter().zip(parity_stripes) {
            sends.send(index, server, (stripe, Some(permit))).await?;
        }
        let placed = sends.finish().await?;
        Ok(placed.map(|stripes| shape.group(window.length, stripes)))
    }

    fn shape_to_stream(&self, window: &Untaken) -> Option<Shape> {
        let width = self.full_width();
        if !(1..=self.group_bytes(width)).contains(&window.length) {
            return None;
        }
        let shape = self.shape_of(window.length, width);
        // If no server answers, the group holds all its stripes before it can turn to other servers.
        let most = (shape.width + shape.parity) * Buffer::footprint(shape.length);
        (most <= window.room.for_each_window()).then_some(shape)
    }
}

impl FirstSends<'_> {
    async fn send(
        &mut self,
        index: usize,
        server: ServerId,
        stripe: HeldStripe,
    ) -> Result<(), SheafError> {
        self.placing.stripes[index] = Some(stripe);
        self.placing.send(index, server)?;
        // The link's task gives the stripe to the kernel now, before the next pushes it out of the cache.
        self.meanwhile(tokio::task::yield_now()).await
    }

    /// Awaits `future`, and frees the stripes that are stored in that time.
    async fn meanwhile<T>(&mut self, future: impl Future<Output = T>) -> Result<T, SheafError> {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                Some((index, stored)) = self.placing.pending.next() => {
                    let stored = stored?;
                    self.placing.free_if_stored(index, stored);
                    self.ended.push((index, stored));
                }
                output = &mut future => return Ok(output),
            }
        }
    }

    async fn finish(mut self) -> Result<Option<Vec<Stripe>>, SheafError> {
        for (index, stored) in self.ended {
            self.placing.finished(index, stored)?;
        }
        self.placing.run().await
    }
}
