//! The mounts through which nodes reach the folder, and killing and pausing their processes.
//!
//! The jobs' nodes share three clients. The fourth is the audit's, and no fault hits it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use sheaf_local::Signal;

use super::FolderCampaign;
use crate::campaign::network::feed;
use crate::campaign::plan::Plan;
use crate::campaign::victim::{pause, signal};
use crate::record::{Effect, Fault, now};

const OF_JOBS: usize = 3;
/// Ceph shuts out a client that is silent for 30 s, and that must then be mounted again.
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

pub struct Clients {
    /// The folder, as each client shows it.
    stores: Vec<PathBuf>,
    /// The directory of the mounts, and the script that has started them.
    control: Option<(PathBuf, PathBuf)>,
    faults_left: AtomicU64,
}

impl Clients {
    pub fn new(plan: &Plan, dir: &Path) -> Result<Self> {
        let name = format!("chaos-{:016x}", fastrand::u64(..));
        let store = |client| match &plan.mounts {
            Some(mounts) => mounts.join(format!("n{client}")).join(&name),
            None => dir.join("store"),
        };
        let stores: Vec<_> = (0..=OF_JOBS).map(store).collect();
        fs::create_dir(&stores[OF_JOBS]).context("cannot make the folder")?;
        let control = plan.mounts.clone().zip(plan.mount_script.clone());
        let faults_left = AtomicU64::new(control.as_ref().map_or(0, |_| plan.client_faults));
        Ok(Self { stores, control, faults_left })
    }

    pub fn store(&self, node: usize) -> PathBuf {
        self.stores[node % OF_JOBS].clone()
    }

    pub fn audit_store(&self) -> PathBuf {
        self.stores[OF_JOBS].clone()
    }

    pub fn can_be_hit(&self) -> bool {
        self.control.is_some()
    }

    pub fn have_had_enough(&self) -> bool {
        self.faults_left.load(Relaxed) == 0
    }
}

impl FolderCampaign {
    /// Pauses a client, or kills it and mounts it again, in turn.
    pub(super) fn inject_into_client(&self, random: &mut Rng) -> Result<()> {
        sleep(Duration::from_millis(random.u64(3000..8000)));
        let (left, client) = (self.clients.faults_left.load(Relaxed), random.usize(..OF_JOBS));
        let Some((mounts, script)) = self.clients.control.as_ref().filter(|_| left > 0) else {
            return Ok(());
        };
        let pid = fs::read_to_string(mounts.join(format!("run/n{client}.pid")))?.trim().parse()?;
        let (since, is_lethal) = (now(), left.is_multiple_of(2));
        if is_lethal {
            signal(pid, Signal::SIGKILL);
            sleep(Duration::from_millis(random.u64(..2000)));
            feed(Command::new(script).arg("remount").arg(mounts).arg(client.to_string()), "")?;
            self.outwait_dead_client();
        } else {
            pause(pid, LONGEST_PAUSE.mul_f64(random.f64()));
        }
        let what = format!("client {}", if is_lethal { "killed" } else { "paused" });
        // The catalog is in the folder, so a pause is a short outage of it, which excuses no error.
        let effect = if is_lethal { Effect::FileSystemClient } else { Effect::ShortCatalogOutage };
        let victim = format!("n{client}");
        self.note(Fault { what, victim, since, run: None, effect })?;
        self.clients.faults_left.fetch_sub(1, Relaxed);
        Ok(())
    }

    /// The file system's server keeps other clients waiting for whatever the dead client had
    /// cached, until it has given that client up. Looking at every file ends only then.
    fn outwait_dead_client(&self) {
        let mut find = Command::new("find");
        // Files come and go meanwhile, which `find` reports as a failure.
        find.arg(self.clients.audit_store()).args(["-size", "+1000G"]).output().ok();
        self.auditor.progress();
    }
}
