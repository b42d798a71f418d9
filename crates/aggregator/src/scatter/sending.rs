//! Getting the bytes of a window to the ranks that want them.
//!
//! The ranks of this node copy theirs out of the window itself. Those of other nodes get letters, whose long
//! runs are sent from where they lie.

use bytes::Bytes;
use futures::future::try_join;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Letter, Pass, Reply};
use sheaf_core::scatter::{Batch, Batches, Dab, Groups};
use sheaf_core::{ByteRange, NodeId};
use sheaf_net::Buffer;
use sheaf_store::StoredWindow;

use super::Scattering;
use crate::local::Coat;
use crate::pipeline::few_at_a_time;
use crate::post::{Mail, wrong_reply};

/// Runs that have less than this part of a stripe on average cost less to copy together than to send apart.
const SHORT_RUNS_IN_STRIPE: u64 = 64;
/// About the memory that a letter takes on its way out, without its bulk, and each of its pieces.
const LETTER_BYTES: usize = 512;
const PIECE_BYTES: usize = 32;

impl Scattering {
    /// Gives the ranks the bytes of their `dabs`.
    pub(super) async fn paint(
        &self,
        window: &StoredWindow,
        pass: Pass,
        mut dabs: Vec<Dab>,
    ) -> Result<(), AggregatorError> {
        let groups = Groups::of(self.nodes.count());
        let is_remote = |dab: &Dab| self.nodes.local(dab.node).is_none();
        // The letters to one group leave together, and so share a message.
        dabs.sort_by_key(|dab| (is_remote(dab), groups.group_of(dab.node), dab.node));
        let own = dabs.partition_point(|dab| !is_remote(dab));
        let (at_home, elsewhere) = dabs.split_at_mut(own);

        let mut starts = vec![0];
        for of_node in elsewhere.chunk_by(|a, b| a.node == b.node) {
            let bytes = of_node.iter().map(|dab| u64::from(dab.length)).sum();
            self.post.note_share(self.attempt, of_node[0].node, bytes);
            starts.push(starts[starts.len() - 1] + of_node.len());
        }
        // Otherwise all nodes would begin with the same one.
        elsewhere.rotate_left(starts[self.resources.host.random() as usize % starts.len()]);
        let batches = Batches { dabs: elsewhere, pass, most_bulk: self.post.most_bulk() };
        let sending = few_at_a_time(batches.map(|batch| self.send(window, batch)), drop);
        try_join(sending, self.paint_at_home(window, pass, at_home)).await.map(drop)
    }

    async fn paint_at_home(
        &self,
        window: &StoredWindow,
        pass: Pass,
        dabs: &[Dab],
    ) -> Result<(), AggregatorError> {
        let Some(&Dab { node, .. }) = dabs.first() else { return Ok(()) };
        let coat = |bytes: &Bytes| Coat { pass, bytes: bytes.clone(), ranks: Default::default() };
        let mut coats = Vec::from_iter(window.chunks().map(coat));
        let mut taken = 0;
        for dab in dabs {
            let mut offset = dab.offset;
            for (number, _, part) in window.parts_of(dab.span()) {
                let marks = coats[number].ranks.entry(dab.rank).or_default();
                marks.push(ByteRange::at(offset, part.len()), part.start as u32);
                offset += part.len();
            }
            taken += offset - dab.offset;
        }
        coats.retain(|coat| !coat.ranks.is_empty());
        self.nodes.ask_local(node, |leader| leader.paint(self.attempt, coats)).await?;
        self.count(taken, 0);
        Ok(())
    }

    async fn send(&self, window: &StoredWindow, batch: Batch) -> Result<(), AggregatorError> {
        let Batch { letters, bulk, .. } = batch;
        let runs: usize = letters.iter().map(|(_, spans)| spans.len()).sum();
        let is_packed = bulk < runs as u64 * (self.post.most_bulk() / SHORT_RUNS_IN_STRIPE);
        let pieces: usize = letters.iter().map(|(letter, _)| letter.content.pieces()).sum();
        let length = if is_packed { bulk as usize } else { 0 };
        let room = Buffer::footprint(length) + letters.len() * LETTER_BYTES + pieces * PIECE_BYTES;
        let room = self.resources.memory.transit.reserve(room).await;
        if !is_packed {
            let mail = |(letter, spans): (Letter, Vec<ByteRange>)| {
                let parts = spans.into_iter().flat_map(|span| window.parts_of(span));
                Mail { letter, bulk: parts.map(|(_, it, part)| it.slice(part.indices())).collect() }
            };
            return self.deliver(letters.into_iter().map(mail).collect()).await;
        }
        let mut packed = Buffer::new(length)?.holding(room);
        let mut start = 0;
        for span in letters.iter().flat_map(|(_, spans)| spans) {
            for (_, chunk, part) in window.parts_of(*span) {
                packed[start..][..part.len() as usize].copy_from_slice(&chunk[part.indices()]);
                start += part.len() as usize;
            }
        }
        let mut rest = packed.freeze();
        let mail = |(letter, _): (Letter, _)| Mail {
            bulk: vec![rest.split_to(letter.content.bulk() as usize)],
            letter,
        };
        self.deliver(letters.into_iter().map(mail).collect()).await
    }

    /// Sends `mail`, and counts the bytes that ranks have taken.
    pub(super) async fn deliver(&self, mail: Vec<Mail>) -> Result<(), AggregatorError> {
        self.patience.repeat(|| self.deliver_once(mail.clone())).await
    }

    async fn deliver_once(&self, mail: Vec<Mail>) -> Result<(), AggregatorError> {
        let nodes: Vec<NodeId> = mail.iter().map(|mail| mail.letter.to).collect();
        let sent = self.post.send(self.attempt, mail).await?;
        let mut taken = 0u64;
        for (node, delivery) in nodes.into_iter().zip(sent.deliveries) {
            let Reply::Taken(bytes) = delivery? else { return Err(wrong_reply(node)) };
            taken = taken.saturating_add(bytes);
        }
        self.count(taken, sent.exchanged);
        Ok(())
    }

    fn count(&self, taken: u64, exchanged: u64) {
        self.counter.count(taken);
        let mut done = self.done.lock();
        done.bytes = done.bytes.saturating_add(taken);
        done.traffic.exchange += exchanged;
    }
}
