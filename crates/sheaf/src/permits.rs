//! Bounds how many calls move bulk data on a node at once.
//!
//! Each call has a leader on the node, with its buffers. So one of its ranks there first takes a
//! place, by listening under one of a few local names. A place is held only within a call that all
//! its ranks have entered, and is free as soon as its holder dies. If no holder answers, as when all
//! are paused, whoever waits allows itself one more place. Only memory depends on any of this, and
//! never an answer.
//!
//! Even a small call may have much to fold or rebuild. So the aggregators inside such jobs have a
//! second set of places, which they take for large tasks.

use std::io::ErrorKind;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select_ok;
use sheaf_net::{Address, Backoff, Host, JoinHandle, Listener, Watched};

/// How many places a node has. That many leaders fit in its 128 MB, and that many small
/// aggregators in the 256 MB of one.
const PLACES: usize = 4;

/// A node's places.
pub struct TransferPermits {
    pub host: Host,
    /// The same for all the processes that share them.
    pub name: u128,
    /// How long a holder may take to answer.
    pub patience: Duration,
    /// How many saves and loads this process is in.
    pub calls: Arc<Watched<usize>>,
}

/// Whose call a place is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PermitHolder {
    /// This process's alone.
    Alone,
    /// That of several ranks. If another of them is paused, this one may wait for it without end.
    /// So the place expires when this process has been in no save or load for a while.
    Team,
}

/// Permission to move bulk data, until this is dropped.
#[must_use = "a place is given up when it is dropped"]
pub struct TransferPermit {
    /// The task that answers for the place, and what tells whether it still does.
    answering: Option<(JoinHandle<()>, Weak<()>)>,
}

impl TransferPermit {
    /// Whether it has been given up because its [`PermitHolder::Team`] stalled.
    pub fn has_expired(&self) -> bool {
        self.answering.as_ref().is_some_and(|(_, held)| held.strong_count() == 0)
    }
}

impl TransferPermits {
    /// The permits that all processes with this `name` share.
    pub fn new(host: Host, name: u128, patience: Duration) -> Self {
        Self { host, name, patience, calls: Arc::default() }
    }

    /// Waits for a place.
    pub async fn take(&self, holder: PermitHolder) -> TransferPermit {
        let mut count = PLACES;
        loop {
            tokio::select! {
                biased;
                place = self.first_free(count, holder) => return place,
                () = self.all_silent(count) => count += 1,
            }
        }
    }

    /// Takes a place if one is free now.
    pub fn try_take(&self, holder: PermitHolder) -> Option<TransferPermit> {
        (0..PLACES).find_map(|index| self.occupy(index, holder))
    }

    async fn first_free(&self, count: usize, holder: PermitHolder) -> TransferPermit {
        let mut backoff = Backoff::up_to(Duration::from_millis(50));
        loop {
            if let Some(place) = (0..count).find_map(|index| self.occupy(index, holder)) {
                return place;
            }
            backoff.wait(&self.host).await;
        }
    }

    fn occupy(&self, index: usize, holder: PermitHolder) -> Option<TransferPermit> {
        match self.host.listen(&self.address(index)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => None,
            // Any other trouble, such as a lack of descriptors, is the call's to report.
            taken => {
                Some(TransferPermit { answering: taken.ok().map(|place| self.hold(place, holder)) })
            }
        }
    }

    fn hold(
        &self,
        listener: Box<dyn Listener>,
        holder: PermitHolder,
    ) -> (JoinHandle<()>, Weak<()>) {
        let (held, stall) = (Arc::new(()), self.stall());
        let witness = Arc::downgrade(&held);
        let task = self.host.task(async move {
            tokio::select! {
                () = answer(listener) => {}
                () = stall, if holder == PermitHolder::Team => drop(held),
            }
        });
        (task, witness)
    }

    /// Completes once this process has been in no save or load for a while.
    fn stall(&self) -> impl Future<Output = ()> + use<> {
        let (host, calls, patience) = (self.host.clone(), self.calls.clone(), self.patience);
        async move {
            while host.timeout(patience, calls.wait_until(|calls| *calls > 0)).await.is_some() {
                calls.wait_until(|calls| *calls == 0).await;
            }
        }
    }

    /// Completes once none of the first `count` places answers.
    async fn all_silent(&self, count: usize) {
        loop {
            self.host.sleep(self.patience).await;
            let dials = (0..count).map(|index| self.host.dial(&self.address(index)));
            let Some(Ok(_)) = self.host.timeout(self.patience, select_ok(dials)).await else {
                return;
            };
        }
    }

    fn address(&self, index: usize) -> Address {
        Address::Local(format!("place-{:032x}-{index}", self.name))
    }
}

/// The handshake is answer enough.
async fn answer(mut listener: Box<dyn Listener>) {
    loop {
        listener.accept().await;
    }
}
