//! Bounds how many processes of a node move bulk data by themselves at once.
//!
//! Each that does is a job of one, with a leader's buffers. So it first takes a place, by listening
//! under one of a few local names. A place is held only within a call that needs no other rank,
//! and is free as soon as its holder dies. If no holder answers, as when all are paused, whoever
//! waits allows itself one more place. Only memory depends on any of this, and never an answer.

use std::io::ErrorKind;
use std::time::Duration;

use futures::future::select_ok;
use sheaf_net::{Address, Backoff, Host, Listener, Task};

/// How many places a node has. With a collective call's leader, they fit in its 128 MB.
const PLACES: usize = 4;

/// A node's places.
pub struct Places {
    pub host: Host,
    /// The same for all the processes that share them.
    pub name: u128,
    /// How long a holder may take to answer.
    pub patience: Duration,
}

/// Leave to move bulk data alone, until this is dropped.
#[must_use = "a place is given up when it is dropped"]
pub struct Place {
    _answering: Option<Task<()>>,
}

impl Places {
    /// Waits for a place.
    pub async fn take(&self) -> Place {
        let mut count = PLACES;
        loop {
            tokio::select! {
                biased;
                place = self.first_free(count) => return place,
                () = self.all_silent(count) => count += 1,
            }
        }
    }

    async fn first_free(&self, count: usize) -> Place {
        let mut backoff = Backoff::up_to(Duration::from_millis(50));
        loop {
            for index in 0..count {
                match self.host.listen(&self.address(index)) {
                    Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                    // Any other trouble, such as a lack of descriptors, is the call's to report.
                    taken => {
                        let _answering = taken.ok().map(|place| self.host.task(answer(place)));
                        return Place { _answering };
                    }
                }
            }
            backoff.wait(&self.host).await;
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
