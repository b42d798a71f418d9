//! Collective writes that have returned, and whose bytes are still with the ranks that made them.
//!
//! They are the lower half of the open's [overlay](sheaf_core::open_file::Overlay). Every rank knows where
//! they lie, and any rank can put them all in the draft: it asks the others for their segments. So they
//! count as published, although they have cost no revision, file or sync.
//!
//! Invariants:
//!
//! - No two held calls have a byte of their hulls in common, and none has a byte that the overlay had before it.
//! - Only a call of all the ranks adds to them, and it holds the file's lock on every rank meanwhile.
//! - A rank's part has a lock of its own, whose holder waits for no other rank. So whoever asks for it
//!   may hold the file's lock.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sheaf::drafts::{Appender, ByteRange, RunId, Segment, encode};
use sheaf::{RankMemory, SheafError, Status};
use sheaf_core::comm::Comm;
use sheaf_core::provisional::Written;

use crate::Result;
use crate::access::AccessRuns;
use crate::budget::{self, BudgetUser};
use crate::buffer::{Append, WriteBuffer};
use crate::memory::SourceBytes;
use crate::messages::parse;

/// A call that lies this far from the last begins new segments. Otherwise each rank's would add a layer
/// to all that is written in between.
const FAR: u64 = 8 << 20;

type Segments = Vec<Arc<Segment>>;

/// How a rank reaches the [`HeldPart`]s of the others while they compute.
pub trait Holders: Send {
    /// Has each other rank of the open [answer](HeldPart::answer) a `message`.
    fn ask_all(&self, message: &[u8]) -> Result<Vec<Vec<u8>>>;
}

/// Collective. Lets the other ranks reach this one's part. Gives nothing on all ranks or on none.
pub type ConnectHolders = fn(Comm, Weak<HeldPart>) -> Option<Box<dyn Holders>>;

/// What one rank holds.
#[derive(Default)]
pub struct HeldPart(Mutex<Option<OwnBytes>>);

struct OwnBytes {
    /// The generation of the overlay that began with the first of these writes.
    generation: u64,
    account: RunId,
    buffer: WriteBuffer,
    appender: Appender,
    finished: Segments,
    /// A server that restarts discards its open objects, so on servers none stays open between calls.
    is_on_servers: bool,
    /// Once this is set, some bytes may be missing.
    loss: Option<SheafError>,
}

#[derive(Serialize, Deserialize)]
struct Request {
    generation: u64,
    /// Otherwise the rank only starts to finish its segments, so that all ranks sync side by side.
    waits: bool,
}

impl OwnBytes {
    /// Does `work`, which may drop bytes if it fails or panics.
    fn moving(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)?;
        self.loss = Some(Status::Unavailable.because("a call has stopped half way"));
        let moved = work(self);
        self.loss = moved.clone().err();
        moved
    }

    /// The buffer keeps its bytes if there is no memory for a window. To append some twice does no harm.
    fn flush(&mut self) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)?;
        let pending = self.buffer.pending();
        let appended = self.appender.append(pending, &SourceBytes(pending.bytes()));
        // The windows before the one that failed are in the segments all the same.
        appended.inspect_err(|_| _ = self.rest())?;
        self.buffer.take();
        Ok(())
    }

    fn end_segment(&mut self) -> Result<()> {
        self.flush().map(|()| self.appender.end_segment())
    }

    /// Makes all its bytes durable. It keeps the segments, since whoever has asked may not add them to the draft.
    fn finish(&mut self) -> Result<Segments> {
        self.end_segment()?;
        self.finish_appended()?;
        Ok(self.finished.clone())
    }

    fn finish_appended(&mut self) -> Result<()> {
        self.moving(|own| own.appender.finish().map(|new| own.finished.extend(new)))
    }

    /// Follows whatever may have appended, unless the part is about to be finished.
    fn rest(&mut self) -> Result<()> {
        let is_exposed = self.is_on_servers && self.appender.count() > 0;
        if is_exposed { self.finish_appended() } else { Ok(()) }
    }
}

impl Drop for OwnBytes {
    fn drop(&mut self) {
        budget::close(self.account);
    }
}

impl HeldPart {
    /// A rank's answer to [`Holders::ask_all`]. It may wait for the store. It is `None` if the draft has those writes.
    pub fn answer(&self, message: &[u8]) -> Vec<u8> {
        encode(&parse(message).and_then(|Request { generation, waits }| {
            let mut own = self.0.lock();
            let own = own.as_mut().filter(|own| own.generation == generation);
            let end = |own: &mut OwnBytes| own.end_segment().map(|()| Segments::new());
            own.map(if waits { OwnBytes::finish } else { end }).transpose()
        }))
    }
}

/// The answer of a rank that cannot start a thread for [`HeldPart::answer`].
pub fn answer_without_a_thread() -> Vec<u8> {
    let why = "another rank holds writes that are needed, and cannot start a thread to store them";
    encode(&Result::<Option<Segments>>::Err(Status::NoMemory.because(why)))
}

impl BudgetUser for HeldPart {
    fn give_back(&self) {
        if let Some(own) = self.0.try_lock().as_deref_mut().and_then(Option::as_mut) {
            // An error that lasts comes again when the part is finished.
            own.flush().and_then(|()| own.rest()).ok();
        }
    }
}

/// The held writes of one open, as one rank knows them.
#[derive(Default)]
pub struct HeldWrites {
    /// The hulls of the calls, which are the same on all ranks. If they are too many to list, they meet everything.
    hulls: Written,
    last_hull: ByteRange,
    own: Arc<HeldPart>,
    /// `Some(None)` means that the ranks cannot reach each other.
    others: Option<Option<Box<dyn Holders>>>,
}

impl HeldWrites {
    pub fn is_empty(&self) -> bool {
        self.hulls.is_empty()
    }

    /// Whether they may have any byte of `range`.
    pub fn meet(&self, range: ByteRange) -> bool {
        !range.is_empty() && self.hulls.may_overlap(&range.into())
    }

    /// How many segments this rank has.
    pub fn count(&self) -> usize {
        self.own.0.lock().as_ref().map_or(0, |own| own.finished.len() + own.appender.count())
    }

    /// Collective. Whether writes can be held. Ranks listen for each other only from the first such write on.
    pub fn connect(&mut self, comm: Comm, connect: ConnectHolders) -> bool {
        self.others.get_or_insert_with(|| connect(comm, Arc::downgrade(&self.own))).is_some()
    }

    /// Comes before the first write, which begins this `generation` of the overlay of the `open`.
    pub fn begin(&mut self, open: RunId, generation: u64, capacity: u64, appender: Appender) {
        let account = RunId(!open.0);
        let mut buffer = WriteBuffer::new(account);
        buffer.capacity = capacity;
        let (finished, is_on_servers) = (Vec::new(), appender.is_on_servers());
        *self.own.0.lock() = Some(OwnBytes {
            generation,
            account,
            buffer,
            appender,
            finished,
            is_on_servers,
            loss: None,
        });
        budget::open(account, Arc::downgrade(&self.own) as _);
    }

    /// Takes this rank's `runs` of a call that has this `hull` on all ranks together.
    pub fn add(
        &mut self,
        hull: ByteRange,
        runs: &dyn AccessRuns,
        memory: &dyn RankMemory,
    ) -> Result<()> {
        let last = std::mem::replace(&mut self.last_hull, hull);
        let is_far = last.cover(hull).len() >= last.len() + hull.len() + FAR;
        self.hulls.add(hull);
        let mut own = self.own.0.lock();
        let own = own.as_mut().expect("they have begun");
        if is_far {
            own.end_segment()?;
        }
        own.moving(|own| own.buffer.write(&mut own.appender, runs, memory))?;
        own.rest()
    }

    /// Starts to make this rank's part durable. [`Self::own_segments`] gives any error.
    pub fn end_segment(&mut self) {
        self.own.0.lock().as_mut().map(OwnBytes::end_segment);
    }

    /// This rank's part, once it is durable.
    pub fn own_segments(&mut self) -> Result<Segments> {
        self.own.0.lock().as_mut().map_or(Ok(Vec::new()), OwnBytes::finish)
    }

    /// The parts of all ranks, which need not be in any call. Gives nothing if one of them knows that the
    /// draft has these writes already.
    pub fn recall(&mut self) -> Result<Option<Segments>> {
        let generation = self.own.0.lock().as_ref().map(|own| own.generation);
        let (Some(generation), Some(Some(others))) = (generation, &self.others) else {
            return Ok(Some(Vec::new()));
        };
        let ask = |waits| -> Result<Option<Vec<Segments>>> {
            let answers = others.ask_all(&encode(&Request { generation, waits }))?;
            answers.iter().map(|answer| parse::<Result<Option<Segments>>>(answer)?).collect()
        };
        if ask(false)?.is_none() {
            return Ok(None);
        }
        let Some(theirs) = ask(true)? else { return Ok(None) };
        Ok(Some([theirs.concat(), self.own_segments()?].concat()))
    }

    /// Forgets the writes, since the draft has them or the open has ended.
    pub fn clear(&mut self) {
        self.hulls = Written::default();
        *self.own.0.lock() = None;
    }
}
