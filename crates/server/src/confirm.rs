//! Confirming, just before a commit, that sealed objects are still on this disk.
//!
//! Every part is looked up on the disk afresh. It counts only if it is sealed and undamaged, and
//! if the boot that its writer names took all of its writes.
//!
//! The kernel answers such a look-up from its cache, also for a disk that has died. So each request
//! also reads the trailer and one block of an old part and of a new one, from the disk itself. After
//! any error, it does that for all of them: see [`sheaf_core::disk_health`]. It reads the [stamp](crate::stamp) too.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use sheaf_core::disk_health::Moment;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Confirmation, PartErrors, ServerError};
use sheaf_net::InjectedBug;

use crate::disk::{Stat, damage};
use crate::format::Kind;
use crate::model::Charge;
use crate::objects::{Object, Seen, State};
use crate::server::Server;

fn refuse_all(parts: &[Part], why: &ServerError) -> PartErrors {
    PartErrors(parts.iter().map(|part| (part.object, why.clone())).collect())
}

impl Server {
    pub(crate) async fn confirm(self: Arc<Self>, parts: Vec<Part>) -> Confirmation {
        let refused = match self.host.has_bug(InjectedBug::TrustsStat) {
            true => self.clone().confirm_looked_at(parts, Moment::default()).await,
            false => self.clone().confirm_from_disk(parts).await,
        };
        Confirmation { identity: self.identity(), refused }
    }

    async fn confirm_from_disk(self: Arc<Self>, parts: Vec<Part>) -> PartErrors {
        let arrived = self.moment();
        let stamp = self.on_disk(Self::mend_stamp);
        let (stamp, has_evidence) = join(stamp, self.read_samples(&parts)).await;
        // Parts in a folder that its server could not start from would not survive a power loss.
        if let Err(why) = stamp {
            return refuse_all(&parts, &why);
        }
        let looks_since = if has_evidence { Moment::default() } else { arrived };
        self.confirm_looked_at(parts, looks_since).await
    }

    /// As [`Self::confirm`], for parts whose sync has just shown that the disk answers.
    pub(crate) async fn confirm_sealed(self: Arc<Self>, parts: Vec<Part>) -> PartErrors {
        self.confirm_looked_at(parts, Moment::default()).await
    }

    /// Reads from the part that has gone longest without a look, and from the newest that has never
    /// had one. A disk may keep its old blocks and lose all new ones. Says whether it could.
    async fn read_samples(self: &Arc<Self>, parts: &[Part]) -> bool {
        let moment_of = |part: &Part, moment: fn(&Object) -> Option<Moment>| {
            let object = self.objects.lock().get(part.object).ok()?;
            Some((moment(&object)?, object.id))
        };
        let looks = parts.iter().filter_map(|part| moment_of(part, Object::looked_at));
        let Some((_, stalest)) = looks.min() else { return false };
        let seals = parts.iter().filter_map(|part| moment_of(part, Object::unread_since));
        // Also if one attempt wrote both, since a file may stay open for hours.
        let newest = seals.max().map(|(_, id)| id).filter(|id| *id != stalest);
        for id in [stalest].into_iter().chain(newest) {
            if self.require_working_disk().is_err()
                || self.with_object(id, Self::look_at).await.is_err()
            {
                return false;
            }
        }
        true
    }

    /// Confirms `parts`, and reads those that have had no trusted look `since` then.
    async fn confirm_looked_at(self: Arc<Self>, parts: Vec<Part>, since: Moment) -> PartErrors {
        self.costs.pay(Charge::default()).await;
        let began = self.moment();
        let errors = self.confirm_each(&parts, since).await;
        if self.disk_health.read(|health| health.trusts(began)) {
            return errors;
        }
        // An error has come up meanwhile, and some parts may have passed unread before it did.
        let errors = self.confirm_each(&parts, since).await;
        match self.require_working_disk() {
            Ok(()) => errors,
            Err(why) => refuse_all(&parts, &why),
        }
    }

    async fn confirm_each(self: &Arc<Self>, parts: &[Part], since: Moment) -> PartErrors {
        let requests = parts.iter().map(|part| (*part, since)).collect();
        let verdicts = self.each(requests, |server, (part, since)| async move {
            server.confirm_part(part, since).await.err().map(|why| (part.object, why))
        });
        PartErrors(verdicts.await.into_iter().flatten().collect())
    }

    async fn confirm_part(self: &Arc<Self>, part: Part, since: Moment) -> Result<(), ServerError> {
        self.require_working_disk()?;
        let look_up = move |server: &Self, object: &Object| server.stat_sealed(object, since);
        let (seen, stat) = self.with_object(part.object, look_up).await?;
        if stat != seen.stat {
            // Someone else has touched the file. It counts again once it is checked and synced.
            self.verify(part.object, Duration::ZERO).await?;
            self.with_object(part.object, move |server, object| server.adopt(object, stat)).await?;
        }
        // If the server restarted between two writes to an object, it holds only one boot's writes.
        let complete = seen.boot == part.boot && seen.taken >= part.bytes;
        if complete { Ok(()) } else { Err(ServerError::Missing) }
    }

    /// A sealed and undamaged object as it was last seen, and its file as it is now.
    fn stat_sealed(&self, object: &Object, since: Moment) -> Result<(Seen, Stat), ServerError> {
        let seen = match &*object.state.lock() {
            State::Sealed { damaged: false, seen } => *seen,
            State::Sealed { .. } => return Err(ServerError::Damaged),
            State::Open(_) => return Err(ServerError::Missing),
            State::Dropped(why) => return Err(why.clone()),
        };
        let is_trusted =
            |look| look >= since && self.disk_health.read(|health| health.trusts(look));
        let seen = match seen {
            Some(seen) if is_trusted(seen.looked_at) => seen,
            // The earlier `stat` is kept, since it is what shows that the file has been touched.
            earlier => {
                let now = self.look_at(object)?;
                earlier.unwrap_or(now)
            }
        };
        let stat = self.disk.stat(&Kind::Sealed.name(object.id));
        Ok((seen, stat.map_err(|error| self.handle_disk_error(object, &error))?))
    }

    /// Syncs and accepts a file that another program has touched, once it has proved intact.
    fn adopt(&self, object: &Object, stat: Stat) -> Result<(), ServerError> {
        let sync = || self.disk.sync(&Kind::Sealed.name(object.id));
        let (file, folder) = self.folder_syncs.after(&*self.disk, sync);
        file.and(folder)
            .map_err(|error| self.handle_disk_error(object, &damage(&error.to_string())))?;
        if let State::Sealed { seen: Some(seen), .. } = &mut *object.state.lock() {
            seen.stat = stat;
        }
        Ok(())
    }
}
