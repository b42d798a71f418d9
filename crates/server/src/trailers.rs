//! Reading the trailers of sealed objects, and keeping the recent ones in memory.
//!
//! A trailer counts only if it matches its checksum, names its own object, and begins just where
//! its last stripe ends.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::codec::scramble;
use sheaf_core::disk_health::Moment;
use sheaf_core::message::server::ServerError;
use sheaf_core::{ByteRange, ObjectId};

use crate::disk::damage;
use crate::format::{Kind, Trailer, Unreadable, record};
use crate::objects::{OBJECT_MEMORY, Object, STRIPE_MEMORY, Seen, State};
use crate::server::Server;

impl Server {
    /// The trailer of an object that is not open.
    pub(crate) fn trailer(&self, object: &Object) -> Result<Arc<Trailer>, ServerError> {
        if let State::Dropped(why) = &*object.state.lock() {
            return Err(why.clone());
        }
        let cached = self.trailers.lock().get(object.id).cloned();
        cached.map_or_else(|| Ok(self.load_trailer(object)?.0), Ok)
    }

    /// Reads a sealed object's trailer from the disk, whatever is cached.
    pub(crate) fn load_trailer(
        &self,
        object: &Object,
    ) -> Result<(Arc<Trailer>, Seen), ServerError> {
        let read = self.read_trailer(object.id, &Kind::Sealed.name(object.id));
        let (trailer, now) = read.map_err(|error| self.handle_disk_error(object, &error))?;
        if let State::Sealed { seen, .. } = &mut *object.state.lock() {
            // It stays as it was first seen, so that a confirmation notices a changed file.
            seen.get_or_insert(now);
        }
        Ok((self.cache(trailer), now))
    }

    /// Reads a sealed object's trailer, and one block of its stripes, from the disk itself. The
    /// trailer alone would pass a disk that gives back all but the data.
    pub(crate) fn look_at(&self, object: &Object) -> Result<Seen, ServerError> {
        let began = self.moment();
        let (trailer, found) = self.load_trailer(object)?;
        // Each look takes another block, so that looks add up to a sample of the whole disk.
        let draw = scramble(self.boot.0 ^ self.looks.fetch_add(1, Relaxed));
        let stripes = &trailer.stripes;
        if let Some((&slot, checksums)) = stripes.iter().nth(draw as usize % stripes.len().max(1))
            && let Some(offset) = scramble(draw).checked_rem(checksums.length())
        {
            let name = Kind::Sealed.name(object.id);
            let block = self.read_blocks(&name, slot, checksums, ByteRange::at(offset, 1));
            block.map_err(|error| self.handle_disk_error(object, &error))?;
        }
        if let State::Sealed { seen: Some(seen), .. } = &mut *object.state.lock() {
            seen.looked_at = began;
            seen.is_unread = false;
        }
        Ok(found)
    }

    pub(crate) fn cache(&self, trailer: Trailer) -> Arc<Trailer> {
        let weight = OBJECT_MEMORY + STRIPE_MEMORY * trailer.stripes.len();
        self.trailers.lock().get_or_insert(trailer.object, weight, || Arc::new(trailer)).clone()
    }

    /// Reads the trailer of the object `id` from the file `name`.
    pub(crate) fn read_trailer(&self, id: ObjectId, name: &str) -> io::Result<(Trailer, Seen)> {
        let alignment = self.geometry.alignment;
        let stat = self.disk.stat(name)?;
        let last = |length: u64| match stat.length.checked_sub(length) {
            Some(start) if start.is_multiple_of(alignment) && length <= Trailer::MAX_LENGTH => {
                self.disk.read(name, start, length)
            }
            _ => Err(Unreadable::Damaged.into()),
        };
        let tail = last(record::FOOTER.next_multiple_of(alignment))?;
        let length = record::length(&tail, alignment)?;
        let record = if length == tail.len() as u64 { tail } else { last(length)? };
        let trailer = Trailer::from_record(&record, self.geometry)?;
        if trailer.object != id || trailer.offset(self.geometry) + length != stat.length {
            return Err(damage("its trailer is not its own"));
        }
        let seen = Seen::new(stat, &trailer, Moment::default());
        Ok((trailer, seen))
    }
}
