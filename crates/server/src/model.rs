//! The costs of a disk-based parallel file system, which serves one request at a time.
//!
//! They are only ever added waits, and only if the cluster file asks for them.

use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::cluster::Model;
use sheaf_net::Host;

const REQUEST: Duration = Duration::from_micros(250);
/// 250 MB/s.
const NANOSECONDS_PER_BYTE: u64 = 4;
const REVOCATION: Duration = Duration::from_millis(10);
/// How late a timer can fire.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// What one request asks of the modelled server.
#[derive(Debug, Clone, Copy, Default)]
pub struct Charge {
    /// Read from its disk, or written to it.
    pub bytes: u64,
    pub revocations: u32,
}

impl Charge {
    pub fn transfer(bytes: u64) -> Self {
        Self { bytes, revocations: 0 }
    }

    fn cost(self) -> Duration {
        let transfer = Duration::from_nanos(self.bytes * NANOSECONDS_PER_BYTE);
        REQUEST + transfer + REVOCATION * self.revocations
    }
}

/// The queue in front of the modelled server.
pub struct Costs {
    host: Host,
    model: Model,
    busy_until: Mutex<Duration>,
}

impl Costs {
    pub fn new(host: &Host, model: Model) -> Self {
        Self { host: host.clone(), model, busy_until: Mutex::default() }
    }

    /// Waits until the modelled server has served all earlier requests, and this one.
    pub async fn pay(&self, charge: Charge) {
        if self.model == Model::Pfs {
            let wait = book(&mut self.busy_until.lock(), self.host.now(), charge);
            if !wait.is_zero() {
                self.host.sleep(wait).await;
            }
        }
    }
}

/// Queues a request, and says how long it must sleep. Waking late would leave the model idle, and make a request of a quarter of a
/// millisecond cost a whole one. So a request may leave early, and the next waits that much longer.
fn book(busy_until: &mut Duration, now: Duration, charge: Charge) -> Duration {
    *busy_until = now.max(*busy_until) + charge.cost();
    busy_until.saturating_sub(now).saturating_sub(TIMER_SLACK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_add_up() {
        let charge = Charge { bytes: 1_000_000, revocations: 2 };
        assert_eq!(charge.cost(), Duration::from_micros(250 + 4_000 + 20_000));
    }

    #[test]
    fn small_costs_add_up_on_a_coarse_timer() {
        let (mut now, mut busy_until) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..4_000 {
            let wait = book(&mut busy_until, now, Charge::default());
            if !wait.is_zero() {
                now = Duration::from_millis((now + wait).as_millis() as u64 + 2);
            }
        }
        assert_eq!(busy_until, Duration::from_secs(1));
        assert!(now.abs_diff(busy_until) <= TIMER_SLACK);
    }
}
