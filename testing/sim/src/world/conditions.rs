//! What is wrong with the world just now, and the moments at which more can go wrong.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sheaf_net::{DiskAccess, Step, Watched};

use super::{ClientFault, Process, Site};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// Nothing passes from one to the other. `None` is everywhere else.
    Cut(Option<Site>, Option<Site>),
    /// The site's frames and its disk take up to this much longer.
    Slow(Site, Duration),
    /// The site's disk begins no call of this kind. `None` is every kind.
    Hung(Site, Option<DiskAccess>),
    /// The site's program is not started again.
    Down(Site),
    /// The catalog loses replies, and applies swaps late or twice.
    UnreliableCatalog,
    /// Something is wrong with the site's client of the shared folder. `None` is every client.
    FileSystem(Option<Site>, ClientFault),
}

#[derive(Default)]
pub struct Conditions(Watched<Vec<Condition>>);

/// Lifts a condition when it is dropped.
pub struct Imposed<'a>(&'a Conditions, Condition);

impl Drop for Imposed<'_> {
    fn drop(&mut self) {
        self.0.0.update(|all| all.iter().position(|one| *one == self.1).map(|at| all.remove(at)));
    }
}

fn lets_through(conditions: &[Condition], from: Site, to: Site) -> bool {
    let blocks = |condition: &Condition| match *condition {
        Condition::Cut(a, b) => a.unwrap_or(from) == from && b.unwrap_or(to) == to,
        _ => false,
    };
    from == to || !conditions.iter().any(blocks)
}

impl Conditions {
    pub fn impose(&self, condition: Condition) -> Imposed<'_> {
        self.0.update(|all| all.push(condition));
        Imposed(self, condition)
    }

    pub fn has(&self, condition: Condition) -> bool {
        self.0.read(|all| all.contains(&condition))
    }

    pub async fn until_lifted(&self, condition: Condition) {
        self.0.wait_until(|all| !all.contains(&condition)).await;
    }

    pub fn is_open(&self, from: Site, to: Site) -> bool {
        self.0.read(|all| lets_through(all, from, to))
    }

    pub async fn until_open(&self, from: Site, to: Site) {
        self.0.wait_until(|all| lets_through(all, from, to)).await;
    }

    pub async fn until_disk_works(&self, site: Site, access: DiskAccess) {
        let blockers = [None, Some(access)].map(|access| Condition::Hung(site, access));
        self.0.wait_until(|all| !blockers.iter().any(|one| all.contains(one))).await;
    }

    /// The worst slowness of any of `sites`.
    pub fn slowness(&self, sites: &[Site]) -> Duration {
        let delay = |condition: &Condition| match condition {
            Condition::Slow(site, delay) if sites.contains(site) => Some(*delay),
            _ => None,
        };
        self.0.read(|all| all.iter().filter_map(delay).max().unwrap_or_default())
    }
}

/// Something that a process does, and that a fault can wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trigger {
    Step(Step),
    /// The process sends any frame.
    Frame,
    /// The process makes any call on the shared folder.
    FileCall,
    /// The process has asked for a change to the name of a flat file, which has yet to be made.
    NameChange,
    /// The process is the catalog, and has been sent a change to a file, which it has yet to apply.
    FileSwap,
    /// The process is a server, and has just taken the first write of an object, which it has yet to answer.
    NewObject,
    /// The process is the first rank to see a save succeed.
    Success,
}

struct Trap {
    trigger: Trigger,
    skip: u64,
    sprung: oneshot::Sender<Arc<Process>>,
}

#[derive(Default)]
pub struct Triggers(Mutex<Vec<Trap>>);

impl Triggers {
    /// Lets `trigger` pass `skip` times, and returns the process that fires it next.
    pub async fn wait_for(&self, trigger: Trigger, skip: u64) -> Option<Arc<Process>> {
        let (sprung, process) = oneshot::channel();
        self.0.lock().push(Trap { trigger, skip, sprung });
        process.await.ok()
    }

    /// Fires `trigger`, and returns whether anything was waiting for it.
    pub fn fire(&self, trigger: Trigger, process: &Arc<Process>) -> bool {
        let is_due = |trap: &mut Trap| {
            trap.skip = trap.skip.wrapping_sub((trap.trigger == trigger).into());
            trap.skip == u64::MAX
        };
        let mut traps = self.0.lock();
        traps
            .extract_if(.., is_due)
            .filter_map(|trap| trap.sprung.send(process.clone()).ok())
            .count()
            > 0
    }
}
