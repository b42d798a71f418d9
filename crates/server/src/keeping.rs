//! When a server [sets aside](crate::aside) what it has, before it follows the catalog.
//!
//! A server that was restored from a backup has the same disk as one that was only away, and a wrong
//! guess deletes the backup. So a server keeps everything unless it has proof that history went on
//! without a break. Silence is no proof, so nothing waits for a server to return.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use sheaf_catalog::{CopyCheckpoints, CopyUpdate};
use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{Changes, Policy};
use sheaf_core::message::server::{Health, ServerError};
use sheaf_core::quorum::Copies;
use sheaf_core::timeouts;
use sheaf_net::DiskAccess;
use sheaf_store::Servers;

use crate::server::Server;

/// Why a server sets aside what it has.
#[derive(Debug, Clone, Copy, thiserror::Error)]
pub enum Reason {
    #[error("the catalog has been recovered")]
    Recovered,
    #[error("the cluster has gone on without checkpoints that this server knew of")]
    Overruled,
    #[error(
        "this server has checkpoints that are no longer kept, and too few others have run without \
         a break to show that its folder is no backup"
    )]
    MayBeBackup,
    #[error(
        "this server has checkpoints that are no longer kept, and its folder is not from the last \
         start that the catalog knows of"
    )]
    EarlierFolder,
    #[error("files have been copied into this server's folder while it ran")]
    PutBack,
    #[error("this server's copy of the catalog is damaged, and may have named other checkpoints")]
    CopyDamaged,
    #[error(
        "too many servers have lost the copies of the catalog that say which objects are needed"
    )]
    CopiesLost,
}

impl Server {
    /// Why everything must be set aside before the `update` is stored, which is what allows deletions.
    pub(crate) async fn reason_to_keep(
        self: &Arc<Self>,
        update: &CopyUpdate,
    ) -> Result<Option<Reason>, ServerError> {
        let theirs = &update.changes;
        if self.has_begun_empty_under(theirs) {
            return Ok(None);
        }
        // Whatever its own copy names: its objects may belong to a save that only another copy has.
        if theirs.aside_mark.nonce != self.copy.files.lock().await.aside_mark.nonce {
            return Ok(Some(Reason::Recovered));
        }
        let position = self.copy.position();
        let is_overruled = theirs.may_overrule(position);
        let is_starting = self.copy.following_since.get().is_none();
        if position == theirs.history.position() || !(is_overruled || is_starting) {
            return Ok(None);
        }
        let Some(ours) = self.read_checkpoints().await? else {
            return Ok(Some(Reason::CopyDamaged));
        };
        if ours.all_outlast(theirs) && !(is_starting && self.has_missed_checkpoint(update)) {
            return Ok(None);
        }
        if is_overruled {
            return Ok(Some(Reason::Overruled));
        }
        if self.has_earlier_folder() {
            return Ok(Some(Reason::EarlierFolder));
        }
        Ok((!self.was_only_away(theirs).await).then_some(Reason::MayBeBackup))
    }

    /// Whether this is the first copy of a server that has started with nothing, and no recovery has come since.
    fn has_begun_empty_under(&self, theirs: &Changes) -> bool {
        let is_same_mark = |first: &AsideMark| first.nonce == theirs.aside_mark.nonce;
        self.copy.following_since.get().is_none()
            && self.copy.position().index == 0
            && self.copy.found_attempts.lock().is_empty()
            && self.copy.first_mark.get().is_some_and(is_same_mark)
    }

    /// Whether it may have started with objects of a checkpoint that was committed after its copy ends, and has
    /// been dropped or repaired since. A backup that is made just after a save has that commit on only
    /// a quorum of its servers.
    fn has_missed_checkpoint(&self, update: &CopyUpdate) -> bool {
        let standing = BTreeSet::from_iter(CopyCheckpoints::of(&update.changes).last_commits());
        if update.committed.as_ref().is_some_and(|committed| committed.is_subset(&standing)) {
            return false;
        }
        // Not only those that committed: a close commits what the attempts of its writes have stored.
        !self.copy.found_attempts.lock().is_subset(&standing)
    }

    /// The checkpoints in the copy, unless the disk has less than this server has confirmed.
    pub(crate) async fn read_checkpoints(
        self: &Arc<Self>,
    ) -> Result<Option<CopyCheckpoints>, ServerError> {
        let files = self.copy.files.clone().lock_owned().await;
        self.on_disk(move |server| {
            let read = files.files.read(&*server.disk);
            let copy = read.map_err(|error| server.handle_other_error(&error))?;
            let is_whole = copy.history.position() == server.copy.position();
            Ok(is_whole.then(|| CopyCheckpoints::of(&copy)))
        })
        .await
    }

    /// Whether a quorum has run without a break since before this server's last change. Its folder
    /// then cannot be a copy that was made while the cluster was down.
    async fn was_only_away(&self, theirs: &Changes) -> bool {
        // A verification makes the update start again. With a long wait in each, none would end.
        if let Some(answer) = self.copy.was_only_away.get() {
            return *answer;
        }
        let Some(policy) = &theirs.policy else { return false };
        let quorums = policy.quorums();
        let is_quorum = |servers: &BTreeSet<_>| quorums.copies(servers) == Copies::Durable;
        let ours = self.copy.history.lock().clone();
        let mut unbroken = BTreeSet::new();
        let mut possible = quorums.servers();
        let note = |server, health: Health| {
            // A replaced host may have been paused while the real cluster was down.
            let has_number = policy.boots.get(&server) == Some(&health.boot);
            match has_number && health.following_since.is_some_and(|since| ours.has_passed(since)) {
                true => unbroken.insert(server),
                false => possible.remove(&server),
            };
            is_quorum(&unbroken) || !is_quorum(&possible)
        };
        let cluster = self.latest_cluster().await;
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        let limit = timeouts::slow_copy_position_answer(&cluster);
        self.host.timeout(limit, peers.hear_witnesses(note)).await;
        *self.copy.was_only_away.get_or_init(|| is_quorum(&unbroken))
    }

    /// Sets the objects aside, if this server has lost its copy and so have too many others. Nothing
    /// then shows that the catalog knows of the objects, and reclaiming would take them for garbage.
    /// It must succeed before the server follows the catalog, whose `policy` this is.
    pub(crate) async fn guard_unlisted_objects(
        self: &Arc<Self>,
        policy: &Policy,
    ) -> Result<(), ServerError> {
        // Asking makes the other servers' updates start again. If each of those asked again in turn,
        // none would ever end.
        let is_done = self.copy.has_guarded_objects.load(SeqCst);
        if !self.copy.has_lost_copy() || self.copy.has_caught_up() || is_done {
            return Ok(());
        }
        let cluster = self.latest_cluster().await;
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        let answers = peers.copy_positions(timeouts::copy_position_answer(&cluster)).await;
        let others = answers.iter().filter(|(_, answer)| answer.has_lost_copy);
        let without_copy = others.map(|(id, _)| *id).chain([self.id]).collect();
        if policy.quorums().all(|quorums| quorums.can_lose(&without_copy)) {
            // The catalog was verified by rules that allow for so many lost copies.
            self.copy.has_lost_copy.store(false, SeqCst);
            return Ok(());
        }
        self.on_disk_to(DiskAccess::Sync, |server| {
            let kept = server.set_all_aside(Changes::default(), Reason::CopiesLost);
            server.copy.has_guarded_objects.store(kept.is_ok(), SeqCst);
            kept.map_err(|error| server.handle_other_error(&error))
        })
        .await
    }
}
