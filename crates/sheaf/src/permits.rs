//! Bounds how many calls move bulk data on a node at once.
//!
//! Each call has a leader on the node, with its buffers. So one of the call's ranks there first
//! takes a permit, by listening under one of a few local names. A permit is held only within a call
//! that all its ranks have entered, and is free as soon as its holder dies. If no holder answers,
//! as when all are paused, a process stops waiting, and moves its bytes in steps so small that they
//! need no permit. These permits limit only memory: no outcome depends on them.
//!
//! Even a small call may have much to compact or rebuild. So the aggregators inside such jobs have
//! a second set of permits, which they take for large tasks. A task cannot be made smaller, so
//! that set has one spare for when no holder answers.

use std::io::ErrorKind;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select_ok;
use sheaf_net::{Address, Backoff, Host, JoinHandle, Listener, Watched};

/// How many permits a node has. That many leaders fit in its 128 MB, and that many small
/// aggregators in the 256 MB of one.
const PERMITS: usize = 4;

/// A node's permits.
pub struct TransferPermits {
    host: Host,
    /// The same for all the processes that share them.
    pub name: u128,
    /// How long a holder may take to answer.
    timeout: Duration,
    /// How many saves and loads this process is in.
    pub calls: Arc<Watched<usize>>,
}

/// Whose call a permit is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PermitHolder {
    /// A call of this process alone.
    Alone,
    /// A call of several ranks. If another of them is paused, this one may wait without end.
    /// So the permit expires when this process has been in no save or load for a while.
    Team,
}

/// Permission to move bulk data, until this is dropped.
#[must_use = "a permit is given up when it is dropped"]
pub struct TransferPermit {
    /// The task that listens for the permit, and a reference that lives until the permit expires.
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
    pub fn new(host: Host, name: u128, timeout: Duration) -> Self {
        Self { host, name, timeout, calls: Arc::default() }
    }

    /// Waits for a permit, for as long as any holder answers.
    pub async fn take(&self, holder: PermitHolder) -> Option<TransferPermit> {
        tokio::select! {
            biased;
            permit = self.first_free(PERMITS, holder) => Some(permit),
            () = self.all_silent() => None,
        }
    }

    /// Waits for a permit or, once no holder answers, for the spare one. It does without if the
    /// spare one's name is held by another user, who could keep it for ever.
    pub async fn take_or_spare(&self, holder: PermitHolder) -> TransferPermit {
        if let Some(permit) = self.take(holder).await {
            return permit;
        }
        tokio::select! {
            biased;
            permit = self.first_free(PERMITS + 1, holder) => permit,
            // A holder that has just let go refuses too.
            () = self.spare_refuses() => {
                self.occupy(PERMITS, holder).unwrap_or(TransferPermit { answering: None })
            }
        }
    }

    /// Takes a permit if one is free now.
    pub fn try_take(&self, holder: PermitHolder) -> Option<TransferPermit> {
        (0..PERMITS).find_map(|index| self.occupy(index, holder))
    }

    async fn first_free(&self, count: usize, holder: PermitHolder) -> TransferPermit {
        let mut backoff = Backoff::up_to(Duration::from_millis(50));
        loop {
            if let Some(permit) = (0..count).find_map(|index| self.occupy(index, holder)) {
                return permit;
            }
            backoff.wait(&self.host).await;
        }
    }

    fn occupy(&self, index: usize, holder: PermitHolder) -> Option<TransferPermit> {
        match self.host.listen(&self.address(index)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => None,
            // Any other error, such as a lack of descriptors, will also hit the call, which reports
            // it.
            taken => Some(TransferPermit {
                answering: taken.ok().map(|permit| self.hold(permit, holder)),
            }),
        }
    }

    fn hold(
        &self,
        listener: Box<dyn Listener>,
        holder: PermitHolder,
    ) -> (JoinHandle<()>, Weak<()>) {
        let (held, idle) = (Arc::new(()), self.idle());
        let witness = Arc::downgrade(&held);
        let task = self.host.task(async move {
            tokio::select! {
                () = answer(listener) => {}
                () = idle, if holder == PermitHolder::Team => drop(held),
            }
        });
        (task, witness)
    }

    /// Completes once this process has been in no save or load for a while.
    fn idle(&self) -> impl Future<Output = ()> + use<> {
        let (host, calls, timeout) = (self.host.clone(), self.calls.clone(), self.timeout);
        async move {
            while host.timeout(timeout, calls.wait_until(|calls| *calls > 0)).await.is_some() {
                calls.wait_until(|calls| *calls == 0).await;
            }
        }
    }

    /// Completes once no holder of a permit answers.
    async fn all_silent(&self) {
        loop {
            self.host.sleep(self.timeout).await;
            let dials = (0..PERMITS).map(|index| self.host.dial(&self.address(index)));
            let Some(Ok(_)) = self.host.timeout(self.timeout, select_ok(dials)).await else {
                return;
            };
        }
    }

    /// Completes once the spare permit's name is another user's, or refuses callers. A holder that
    /// is only paused does neither.
    async fn spare_refuses(&self) {
        use ErrorKind::{ConnectionRefused, PermissionDenied, WouldBlock};
        loop {
            let dial = self.host.timeout(self.timeout, self.host.dial(&self.address(PERMITS)));
            let error = dial.await.and_then(Result::err).map(|error| error.kind());
            // A listener whose queue is kept full never shows whose it is.
            if matches!(error, Some(PermissionDenied | ConnectionRefused | WouldBlock)) {
                return;
            }
            self.host.sleep(self.timeout).await;
        }
    }

    fn address(&self, index: usize) -> Address {
        Address::Local(format!("place-{:032x}-{index}", self.name))
    }
}

/// Accepts connections, whose handshake shows a waiting process that this holder is not paused.
async fn answer(mut listener: Box<dyn Listener>) {
    loop {
        listener.accept().await;
    }
}
