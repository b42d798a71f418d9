//! Taking this server's number, and ending if another process has it. [`sheaf_core::numbers`] has
//! the rules.
//!
//! A server's copy of the catalog never names another process as the holder of its number. So the
//! copy says whose folder this is.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sheaf_catalog::CatalogError;
use sheaf_core::catalog_log::Policy;
use sheaf_core::message::server::{CastBallot, Probe, ServerError};
use sheaf_core::numbers::{Ballot, HOW_TO_REINSTATE, Identity, Standing, Vote};
use sheaf_core::records::MaintenanceOwner;
use sheaf_core::{Boot, ServerId, SheafError, Status, timeouts};
use sheaf_net::{Peer, Watched};

use crate::server::Server;

/// How this process stands with its number.
#[derive(Default)]
pub struct Number {
    /// See [`Identity::tenure`].
    tenure: Watched<Option<Boot>>,
    /// Whether the catalog, verified or not, has it as the holder or as started in the holder's place.
    is_counted_on: Watched<bool>,
    /// Whether another process has had the number since this folder was last used.
    has_earlier_folder: AtomicBool,
    has_explained: OnceLock<()>,
    /// Why the process must end, if it must.
    refusal: Watched<Option<SheafError>>,
    /// The record of the maintenance owner, and when it will have been the same for long enough to
    /// show that no server is in service.
    last_owner: Mutex<Option<(MaintenanceOwner, Duration)>>,
}

/// How a claim to the number has gone, unless the catalog must not be followed.
#[derive(PartialEq)]
pub enum Claim {
    /// The catalog has changed, and must be read again.
    Granted,
    /// Too few have voted yet. The server is at the right address, so it keeps its copy up to date meanwhile.
    Pending,
}

impl Server {
    pub(crate) fn identity(&self) -> Identity {
        let folder = self.copy.policy.lock().as_ref().and_then(|policy| policy.holder(self.id));
        let tenure = self.number.tenure.read(|tenure| *tenure);
        Identity { address: self.address.clone(), boot: self.boot, folder, tenure }
    }

    pub(crate) fn has_number(&self) -> bool {
        self.number.tenure.read(Option::is_some)
    }

    /// Whether the catalog shows that this folder is not the one that its server last used.
    pub(crate) fn has_earlier_folder(&self) -> bool {
        self.number.has_earlier_folder.load(SeqCst)
    }

    /// Does `work` for the cluster whenever the catalog counts on this process, and only then.
    pub async fn while_in_service<F: Future<Output = Infallible>>(
        &self,
        work: impl Fn() -> F,
    ) -> Infallible {
        loop {
            self.number.is_counted_on.wait_until(|it| *it).await;
            tokio::select! {
                biased;
                () = self.number.is_counted_on.wait_until(|it| !it) => self.note_degraded(None),
                never = work() => match never {},
            }
        }
    }

    /// Logs once `why` the catalog gives no numbers. A server in service hears of that in its maintenance.
    pub(crate) fn explain_no_service(&self, why: &CatalogError) {
        if !self.number.is_counted_on.read(|it| *it) {
            let warn =
                || tracing::warn!(server = self.id.0, "repair and reclaiming must wait: {why}");
            self.number.has_explained.get_or_init(warn);
        }
    }

    /// Completes once the other servers have refused this one its number.
    pub(crate) async fn until_refused(&self) -> SheafError {
        self.number.refusal.wait_for(|refusal| refusal.clone()).await
    }

    /// Starts or stops what is done [in service](Self::while_in_service), by the catalog's `policy`.
    pub(crate) fn note_standing(&self, policy: &Policy) {
        let is_counted_on = policy.counts_on(self.id, &self.identity());
        self.number.is_counted_on.update(|known| *known = is_counted_on);
    }

    /// Says whether this process has its number in a verified catalog with this `policy`.
    pub(crate) fn note_policy(&self, policy: &Policy) -> bool {
        let is_held = policy.boots.get(&self.id) == Some(&self.boot);
        let tenure = policy.tenures.get(&self.id).copied().filter(|_| is_held);
        if self.number.tenure.read(|known| *known != tenure) {
            self.number.tenure.update(|known| *known = tenure);
        }
        // A server that has been replaced may lack what its successor has confirmed.
        self.copy.has_caught_up.fetch_and(is_held, SeqCst);
        is_held
    }

    /// Claims the number, which the catalog's `policy` gives to another process.
    pub(crate) async fn claim_number(&self, policy: &Policy) -> Result<Claim, ServerError> {
        let identity = self.identity();
        if identity.folder.is_some() && policy.standing(self.id, &identity) < Standing::Moved {
            self.number.has_earlier_folder.store(true, SeqCst);
        }
        if !policy.counts_on(self.id, &identity)
            && self.hold_vote(policy, &identity).await? == Claim::Pending
        {
            return Ok(Claim::Pending);
        }
        let file = self.latest_cluster().await;
        let taken = self.copy.ledger.take_number(self.id, &identity, policy, &file).await;
        if taken.map_err(|_| ServerError::OutOfTouch)? && !policy.has_at(self.id, &self.address) {
            let (event, address) = ("server_moved", &self.address);
            tracing::info!(event, server = self.id.0, address, "the catalog has its address");
        }
        Ok(Claim::Granted)
    }

    async fn hold_vote(&self, policy: &Policy, identity: &Identity) -> Result<Claim, ServerError> {
        let mut ballots = self.collect_ballots(policy, identity).await;
        let has_lost_changes = self.dispute_catalog(&ballots).await?;
        if has_lost_changes && let Some(own) = &*self.copy.policy.lock() {
            // The catalog may have lost their replacement too. They would vote the real servers in one by one.
            ballots.retain(|(id, ballot)| !own.has_moved_away_from(*id, &ballot.voter));
        }
        let Self { id, address, .. } = self;
        let why = format!("the catalog does not have this process at {address} as server {id}");
        let remedy = match policy.count_votes(*id, identity, &ballots) {
            Vote::Granted => return Ok(Claim::Granted),
            Vote::GrantedIfAlone if self.is_nobody_in_service().await? => {
                return Ok(Claim::Granted);
            }
            Vote::GrantedIfAlone => {
                "Other servers still work with this catalog. Stop them if these are to take their \
                 place. If this is a second cluster, give it a catalog of its own"
            }
            // Otherwise it stays, since those that boot later may make up a quorum with it.
            Vote::Refused if !has_lost_changes => {
                let refusal = Status::Invalid.because(format!(
                    "{why}, and most other servers find that server elsewhere. Give every host the \
                     same cluster file, and leave a server off that has been replaced"
                ));
                self.number.refusal.update(|slot| *slot = Some(refusal));
                return Err(ServerError::Failed(why));
            }
            _ if policy.standing(*id, identity) == Standing::Replaced => HOW_TO_REINSTATE,
            Vote::Refused | Vote::Open => {
                "It is out of service until a quorum of servers reaches it by their cluster files"
            }
        };
        if self.is_explanation_due() {
            tracing::warn!(server = id.0, "{why}. {remedy}");
        }
        let may_follow = policy.has_at(*id, address) && !has_lost_changes;
        may_follow.then_some(Claim::Pending).ok_or(ServerError::Failed(why))
    }

    /// Asks wherever the catalog or this host's file has a server, until the number is granted.
    async fn collect_ballots(&self, policy: &Policy, own: &Identity) -> Vec<(ServerId, Ballot)> {
        let cluster = self.latest_cluster().await;
        let listed = cluster.servers.iter().map(|server| &server.address);
        let mut addresses = Vec::from_iter(listed.chain(policy.addresses.values()));
        addresses.retain(|address| **address != self.address);
        addresses.sort();
        addresses.dedup();
        let request = &CastBallot { cluster: cluster.id.clone(), server: self.id };
        let mut answers = FuturesUnordered::new();
        for address in addresses {
            let peer = Peer::new(&self.host, address, timeouts::link_silence(&cluster));
            answers.push(async move { peer.call(request).await });
        }
        let mut ballots = Vec::new();
        let collect = async {
            while policy.count_votes(self.id, own, &ballots) != Vote::Granted
                && let Some(answer) = answers.next().await
            {
                ballots.extend(answer.ok().flatten().filter(|(_, it)| it.voter.boot != self.boot));
            }
        };
        self.host.timeout(timeouts::ballot(&cluster), collect).await;
        ballots
    }

    /// Stops all use of the catalog if it lacks what a quorum has, by the `ballots`. Says whether it
    /// lacks anything that this server has.
    async fn dispute_catalog(&self, ballots: &[(ServerId, Ballot)]) -> Result<bool, ServerError> {
        let Some(policy) = self.copy.policy.lock().clone() else { return Ok(false) };
        let own = self.copy.position();
        let mut copies = BTreeMap::from([(self.id, own)]);
        for (id, Ballot { position, .. }) in ballots {
            if position.generation == own.generation {
                copies.entry(*id).or_insert(*position);
            }
        }
        match self.copy.ledger.dispute(&policy, &copies).await {
            Ok(with_more) => Ok(with_more.contains(&self.id)),
            Err(error @ CatalogError::Outdated(_)) => {
                tracing::error!(event = "catalog_outdated", server = self.id.0, "{error}");
                Err(ServerError::OutOfTouch)
            }
            Err(_) => Err(ServerError::OutOfTouch),
        }
    }

    /// Servers in service may be out of this one's reach, but one of them keeps renewing its record
    /// as the maintenance owner.
    async fn is_nobody_in_service(&self) -> Result<bool, ServerError> {
        let owner = self.copy.ledger.maintenance_owner().await;
        let Some(owner) = owner.map_err(|_| ServerError::OutOfTouch)? else { return Ok(true) };
        let (now, mut last_owner) = (self.host.now(), self.number.last_owner.lock());
        let patience = match *last_owner {
            Some((last, deadline)) if last == owner => return Ok(now >= deadline),
            Some(_) => timeouts::silence_of_live_servers(&self.cluster),
            None => timeouts::owner_takeover(&self.cluster),
        };
        *last_owner = Some((owner, now + patience));
        Ok(false)
    }

    pub(crate) async fn cast_ballot(
        self: Arc<Self>,
        request: CastBallot,
    ) -> Option<(ServerId, Ballot)> {
        if request.cluster != self.cluster.id {
            return None;
        }
        let cluster = self.latest_cluster().await;
        let listed = cluster.server(request.server).map(|server| server.address.clone());
        let mut reached = None;
        if let Some(address) = &listed {
            let peer = Peer::new(&self.host, address, timeouts::link_silence(&cluster));
            let limit = timeouts::slow_copy_position_answer(&cluster);
            let answer = self.host.timeout(limit, peer.call(&Probe)).await;
            reached = answer.and_then(Result::ok).map(|health| health.boot);
        }
        let position = self.copy.position();
        Some((self.id, Ballot { voter: self.identity(), position, listed, reached }))
    }
}
