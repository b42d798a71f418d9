//! Keeping the kernel's retries of a mounted file from each waiting for the servers afresh.
//!
//! When its read-ahead fails, the kernel asks again, a page at a time. It hands the program the pages
//! before the first bad one, and asks yet again for the program's next read. Each of those would wait
//! as long as the first. So for a while after a refusal, reads of that file get only a short time.
//! They are still tried, since other parts may be readable, and the servers may be back.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{Cluster, SheafError, Status, timeouts};
use sheaf_net::Host;

/// The reads that have lately been refused, by inode.
pub struct RefusedReads {
    host: Host,
    memory: Duration,
    short_time: Duration,
    /// For each open file, when a read was last refused for lack of servers, and the error.
    last: Mutex<HashMap<u64, (Duration, SheafError)>>,
}

impl RefusedReads {
    /// Starts with no refusal, and with the cluster's time limits.
    pub fn new(host: &Host, cluster: &Cluster) -> Self {
        Self {
            host: host.clone(),
            memory: timeouts::refusal_memory(cluster),
            short_time: timeouts::read_after_refusal(cluster),
            last: Mutex::default(),
        }
    }

    /// Waits for a `read` of `inode`, but not for long if one has just been refused.
    pub async fn limit<T>(
        &self,
        inode: u64,
        read: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        if let Some(refusal) = self.recent(inode) {
            // This is not remembered in turn, or a store that is only slow would never be read again.
            return self.host.timeout(self.short_time, read).await.unwrap_or(Err(refusal));
        }
        read.await.inspect_err(|error| {
            if error.status == Status::Unavailable {
                self.last.lock().insert(inode, (self.host.now(), error.clone()));
            }
        })
    }

    /// Forgets a file that has been closed.
    pub fn forget(&self, inode: u64) {
        self.last.lock().remove(&inode);
    }

    fn recent(&self, inode: u64) -> Option<SheafError> {
        let (refused_at, error) = self.last.lock().get(&inode).cloned()?;
        (self.host.now() < refused_at + self.memory).then_some(error)
    }
}

#[cfg(test)]
mod tests {
    use sheaf_net::testing::TestMachine;

    use super::*;

    const FILE: u64 = 2;
    const OTHER_FILE: u64 = 3;

    fn refusals() -> RefusedReads {
        RefusedReads::new(&Host::new(TestMachine::new(1)), &Cluster::default())
    }

    /// A read that waits for the servers in vain.
    async fn refuse(refusals: &RefusedReads) {
        let read = async {
            refusals.host.sleep(Duration::from_secs(32)).await;
            Err::<(), _>(Status::Unavailable.because("two servers are down"))
        };
        assert_eq!(refusals.limit(FILE, read).await.unwrap_err().status, Status::Unavailable);
    }

    async fn can_read(refusals: &RefusedReads, inode: u64, seconds: u64) -> bool {
        let read = async {
            refusals.host.sleep(Duration::from_secs(seconds)).await;
            Ok(())
        };
        refusals.limit(inode, read).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn the_error_comes_within_a_minute_although_the_kernel_asks_again() {
        let refusals = refusals();
        for _ in 0..5 {
            refuse(&refusals).await;
        }
        assert!(refusals.host.now() < Duration::from_secs(60), "{:?}", refusals.host.now());
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_spares_prompt_reads_other_files_and_later_reads() {
        let refusals = refusals();
        refuse(&refusals).await;
        assert!(can_read(&refusals, FILE, 1).await);
        assert!(can_read(&refusals, OTHER_FILE, 20).await);
        assert!(can_read(&refusals, FILE, 20).await);
    }
}
