//! Promise 1, for rot: which flipped bits a save must have caught, and which came too late for it.
//!
//! - A bit of the save's own is too late only if the disk had been asked for its byte before it flipped.
//!   That ends if the byte is read again, and the save then has the object confirmed.
//! - Any other bit is too late if it flipped after the save's first round of syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::message::server::Confirm;
use sheaf_core::{ByteRange, ObjectId, ServerId};
use sheaf_net::Frame;
use sheaf_server::format::Kind;
use sheaf_server::{MemoryDisk, STAMP};

use super::fences::request;
use crate::fault_log::{Assured, Writer};
use crate::world::{Site, World};

/// One server's file of an object.
pub type Place = (ServerId, ObjectId);

#[derive(Default)]
pub struct Rot {
    reads: Mutex<BTreeMap<Place, BTreeSet<ByteRange>>>,
    flips: Mutex<Vec<Flip>>,
}

struct Flip {
    place: Place,
    offset: u64,
    /// What the byte should be.
    sound: u8,
    at: Duration,
    was_read_before: bool,
    is_read_since: bool,
    /// The lanes that have asked for a confirmation since it was read again.
    confirmed_for: BTreeSet<usize>,
}

impl Rot {
    /// Flips one durable bit on the disk of `server`.
    pub fn strike(&self, world: &World, server: ServerId) {
        let Some((file, offset, sound)) = world.disk(server).rot_byte(world.rng.any()) else {
            return;
        };
        if file == STAMP {
            return world.fault_log.note_rotted_stamp(Site::Server(server));
        }
        let Some((object, Kind::Open | Kind::Sealed)) = Kind::parse(&file) else { return };
        let (place, mut flips) = ((server, object), self.flips.lock());
        let earlier = flips.iter().find(|it| (it.place, it.offset) == (place, offset));
        let sound = earlier.map_or(sound, |it| it.sound);
        let reads = self.reads.lock();
        let was_read_before = reads.get(&place).into_iter().flatten().any(|it| has(*it, offset));
        tracing::debug!("byte {offset} of {file} rots. It has been read: {was_read_before}");
        flips.push(Flip {
            place,
            offset,
            sound,
            at: world.now(),
            was_read_before,
            is_read_since: false,
            confirmed_for: BTreeSet::new(),
        });
    }

    pub fn note_read(&self, server: ServerId, file: &str, range: ByteRange) {
        let Some((object, _)) = Kind::parse(file) else { return };
        self.reads.lock().entry((server, object)).or_default().insert(range);
        for flip in self.flips.lock().iter_mut().filter(|it| it.place == (server, object)) {
            flip.is_read_since |= has(range, flip.offset);
        }
    }

    pub fn overhear(&self, from: Site, frame: &Frame) {
        let Site::Node { lane, .. } = from else { return };
        for flip in self.flips.lock().iter_mut().filter(|it| it.is_read_since) {
            let Some(Confirm(parts)) = request(frame) else { return };
            if parts.iter().any(|part| (part.server, part.object) == flip.place) {
                flip.confirmed_for.insert(lane);
            }
        }
    }

    /// The servers on which bytes of a save's own have rotted after their last read-back.
    pub fn after_read_back(&self, assured: Assured) -> BTreeSet<ServerId> {
        let is_late = |flip: &&Flip| assured.writer.is_some_and(|it| flip.follows_read_back(it));
        self.flips.lock().iter().filter(is_late).map(|flip| flip.place.0).collect()
    }

    /// What has rotted in time for a save to catch it, and is rotten still. Its checkpoint must have none of it,
    /// even on a server that counts as lost.
    pub fn before_read_back(&self, world: &World, assured: Assured) -> BTreeSet<Place> {
        let Some(writer) = assured.writer else { return BTreeSet::new() };
        let is_in_time = |flip: &&Flip| match flip.place.1.attempt == writer.attempt {
            true => !flip.follows_read_back(writer),
            false => flip.at < assured.read,
        };
        let flips = self.flips.lock();
        let rotten = flips.iter().filter(is_in_time).filter(|flip| flip.is_on_disk(world));
        rotten.map(|flip| flip.place).collect()
    }
}

fn has(range: ByteRange, offset: u64) -> bool {
    (range.start..range.end).contains(&offset)
}

impl Flip {
    fn follows_read_back(&self, writer: Writer) -> bool {
        self.place.1.attempt == writer.attempt
            && self.was_read_before
            && !self.confirmed_for.contains(&writer.lane)
    }

    /// A later write, or an old disk, may have put the byte right.
    fn is_on_disk(&self, world: &World) -> bool {
        let ((server, object), copy) = (self.place, MemoryDisk::default());
        copy.restore(&world.disk(server).snapshot());
        let found = copy.mount().read(&Kind::Sealed.name(object), self.offset, 1);
        found.is_ok_and(|byte| byte[0] != self.sound)
    }
}
