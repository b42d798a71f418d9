//! Reading stripes. No byte leaves the server unless it has just matched a checksum.
//!
//! Trailers are cached and data is not. So a file that was changed behind the server's back fails
//! against what it should hold, and one that was removed fails to open.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use sheaf_core::codec::checksum;
use sheaf_core::message::server::{Read, ServerError};
use sheaf_core::{ByteRange, ObjectId};
use sheaf_net::{Budget, Buffer, DiskAccess, Permit};

use crate::aside;
use crate::disk::{damage, if_present, server_error};
use crate::disk_queue::User;
use crate::format::{Checksums, Kind, Trailer};
use crate::model::Charge;
use crate::objects::Object;
use crate::server::Server;

/// Bytes of one stripe.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub slot: u32,
    /// Within the stripe. By default all that it has.
    pub range: Option<ByteRange>,
    /// What the reader knows the whole stripe's checksum to be.
    pub checksum: Option<u32>,
}

/// Bytes of one stripe, which have just matched their checksums.
pub struct Found {
    pub bytes: Bytes,
    /// Their CRC-32C if they are the whole stripe, so that they are not summed again for the wire.
    pub checksum: Option<u32>,
}

impl Found {
    fn in_stripe(bytes: Bytes, stripe: &Checksums) -> Self {
        let is_whole = bytes.len() as u64 == stripe.length();
        Self { bytes, checksum: is_whole.then(|| stripe.whole()) }
    }
}

impl Server {
    /// The bytes, and a permit for their memory.
    pub(crate) async fn read(self: Arc<Self>, read: Read) -> Result<(Found, Permit), ServerError> {
        let _place = self.enter()?;
        let (slot, start) = self.geometry.locate(read.offset).ok_or(ServerError::Missing)?;
        let range = ByteRange::at(start, u64::from(read.length));
        if range.end > self.geometry.stripe {
            return Err(ServerError::Failed("a read must stay within one stripe".into()));
        }
        let wanted = Wanted { slot, range: Some(range), checksum: read.checksum };
        let user = User::Reader(read.object.attempt);
        let found = match self.fetch(read.object, wanted, user, &self.outgoing).await {
            Err(ServerError::Missing) if !self.leftovers_of(read.object).is_empty() => {
                self.fetch_leftover(read.object, wanted).await?
            }
            // A recovery forgets who holds what, and may bring back a checkpoint that was dropped.
            Err(ServerError::Missing) if !self.copy.set_aside.lock().is_empty() => {
                self.fetch_aside(read.object, wanted).await?
            }
            found => found?,
        };
        self.counters.lock().bytes_read += range.len();
        Ok(found)
    }

    /// Waits for all that a read needs, its memory from `budget`, and reads.
    pub(crate) async fn fetch(
        self: &Arc<Self>,
        id: ObjectId,
        wanted: Wanted,
        user: User,
        budget: &Budget,
    ) -> Result<(Found, Permit), ServerError> {
        let object = self.find(id).await?.shared().await;
        let lock = match object.if_open(|open| open.trailer.stripes.contains_key(&wanted.slot)) {
            Ok(true) => Some(object.lock(wanted.slot).await?),
            Ok(false) => return Err(ServerError::Missing),
            Err(_) => None,
        };
        let permit = self.pay_for(wanted, &budget.lent_to(user.borrower())).await;
        let bytes = wanted.range.map_or(self.geometry.stripe, |range| range.len());
        let mut admitted = self.disk_queue.admit(user, bytes).await;
        self.on_disk_to(DiskAccess::Read, move |server| {
            let _lock = lock;
            let found = server.read_stripe(&object, wanted);
            admitted.note_outcome(found.is_ok());
            Ok((found?, permit))
        })
        .await
    }

    async fn pay_for(&self, wanted: Wanted, budget: &Budget) -> Permit {
        let range = wanted.range.unwrap_or(ByteRange::new(0, self.geometry.stripe));
        self.costs.pay(Charge::transfer(range.len())).await;
        let blocks = self.geometry.blocks(range).len().max(self.geometry.block);
        budget.reserve(Buffer::footprint(blocks as usize)).await
    }

    /// As [`Self::fetch`], for a stripe that an earlier boot has [left over](crate::leftovers).
    async fn fetch_leftover(
        self: &Arc<Self>,
        id: ObjectId,
        wanted: Wanted,
    ) -> Result<(Found, Permit), ServerError> {
        let permit = self.pay_for(wanted, &self.outgoing).await;
        self.on_disk_to(DiskAccess::Read, move |server| {
            let mut failure = ServerError::Missing;
            for name in server.leftovers_of(id) {
                match server.salvage(&name, wanted) {
                    Ok(Some(stripe)) => return Ok((stripe, permit)),
                    Ok(None) => {}
                    Err(why) => failure = why,
                }
            }
            Err(failure)
        })
        .await
    }

    /// As [`Self::fetch`], for an object that is [set aside](crate::aside).
    async fn fetch_aside(
        self: &Arc<Self>,
        id: ObjectId,
        wanted: Wanted,
    ) -> Result<(Found, Permit), ServerError> {
        let permit = self.pay_for(wanted, &self.outgoing).await;
        self.on_disk_to(DiskAccess::Read, move |server| {
            let found = server.unless_lost(server.read_aside(id, wanted))?.flatten();
            Ok((found.ok_or(ServerError::Missing)?, permit))
        })
        .await
    }

    /// Nothing repairs such an object, so a damaged one is as good as missing.
    fn read_aside(&self, id: ObjectId, wanted: Wanted) -> io::Result<Option<Found>> {
        let _no_purge = self.copy.aside_files.read();
        let mut name = aside::name_of(id);
        if if_present(self.disk.stat(&name))?.is_none() {
            // A purge may just have given it its own name back.
            name = Kind::Sealed.name(id);
        }
        let (trailer, _) = self.read_trailer(id, &name)?;
        let Some(checksums) = trailer.stripes.get(&wanted.slot) else { return Ok(None) };
        let is_other = wanted.checksum.is_some_and(|known| known != checksums.whole());
        let range = wanted.range.filter(|range| !is_other && range.end <= checksums.length());
        let Some(range) = range else { return Ok(None) };
        let bytes = self.read_blocks(&name, wanted.slot, checksums, range)?;
        Ok(Some(Found::in_stripe(bytes, checksums)))
    }

    fn read_stripe(&self, object: &Object, wanted: Wanted) -> Result<Found, ServerError> {
        let of_slot = |trailer: &Trailer| trailer.stripes.get(&wanted.slot).cloned();
        let (kind, checksums) = match object.if_open(|open| of_slot(&open.trailer)) {
            Ok(checksums) => (Kind::Open, checksums),
            Err(_) => match self.trailer(object) {
                Ok(trailer) => (Kind::Sealed, of_slot(&trailer)),
                Err(why @ (ServerError::Damaged | ServerError::Unreadable(_))) => {
                    return self.salvage(&Kind::Sealed.name(object.id), wanted)?.ok_or(why);
                }
                Err(error) => return Err(error),
            },
        };
        let checksums = checksums.ok_or(ServerError::Missing)?;
        if wanted.checksum.is_some_and(|known| known != checksums.whole()) {
            return Err(self.handle_disk_error(
                object,
                &damage("a stripe is not the one that its reader knows"),
            ));
        }
        let range = wanted.range.unwrap_or(ByteRange::new(0, checksums.length()));
        if range.end > checksums.length() {
            return Err(ServerError::Missing);
        }
        let bytes = self.read_blocks(&kind.name(object.id), wanted.slot, &checksums, range);
        let bytes = bytes.map_err(|error| match (kind, wanted.range) {
            // The server's own check leaves an open object as it is, so that its other stripes can be copied.
            (Kind::Open, None) => server_error(&error),
            _ => self.handle_disk_error(object, &error),
        })?;
        Ok(Found::in_stripe(bytes, &checksums))
    }

    /// Reads `range` of a stripe, and checks every block that it touches.
    pub(crate) fn read_blocks(
        &self,
        name: &str,
        slot: u32,
        checksums: &Checksums,
        range: ByteRange,
    ) -> io::Result<Bytes> {
        let ByteRange { start, end } = self.geometry.blocks(range);
        let length = end.min(checksums.length()) - start;
        let blocks = self.disk.read(name, self.geometry.offset(slot) + start, length)?;
        if !checksums.accept(start, &blocks, self.geometry) {
            return Err(damage("a stripe does not match its checksums"));
        }
        Ok(blocks.slice(range.relative_to(start).indices()))
    }

    /// Without a trailer, a whole stripe can still be checked against what its reader knows.
    fn salvage(&self, name: &str, wanted: Wanted) -> Result<Option<Found>, ServerError> {
        let range = wanted.range.filter(|range| range.start == 0);
        let Some((range, known)) = range.zip(wanted.checksum) else { return Ok(None) };
        let read = self.disk.read(name, self.geometry.offset(wanted.slot), range.end);
        let stripe = self.unless_lost(read)?.filter(|stripe| checksum(stripe) == known);
        Ok(stripe.map(|bytes| Found { bytes, checksum: Some(known) }))
    }

    /// Gives nothing if a `read` has proved its bytes lost. Any other error proves nothing, and stays one.
    fn unless_lost<T>(&self, read: io::Result<T>) -> Result<Option<T>, ServerError> {
        match read.map_err(|error| self.explain(&error)) {
            Err(ServerError::Missing | ServerError::Damaged) => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
