//! Starting whatever has died, and waiting until it answers.
//!
//! A paused process has not died: it is neither replaced nor waited for. One that is alive but
//! silent gets a moment to answer or to die, since it may have been killed an instant ago.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use sheaf_catalog::REMAINS_OF_A_FORMAT;
use sheaf_net::os::Runtime;
use sheaf_net::{Backoff, Host};

use crate::cluster::lock;
use crate::{
    CommandClient, Instance, LocalCluster, Process, ProcessState, Role, own_folder, ports, sys,
};

const START_LIMIT: Duration = Duration::from_secs(60);
/// How long a process that was already there may be silent before it is left as it is.
const SILENCE_LIMIT: Duration = Duration::from_secs(2);
/// How long servers get to copy the catalog. One whose disk is full or hangs may never do it.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(5);
/// How long they get to take their numbers. If all have been moved or restored, they first wait for
/// any sign of the former ones.
const NUMBERS_LIMIT: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
const LOG_LINES_SHOWN: usize = 5;

impl LocalCluster {
    /// Starts the processes that are dead or have lost their folder, and says which those were.
    /// Returns once they answer. If the port of one is taken, none is started. If one cannot start
    /// for another reason, the others are still left running.
    pub fn up(&self) -> Result<Vec<Process>> {
        self.refuse_beside_a_copy()?;
        self.require_free_ports()?;
        self.replace_lost_catalog()?;
        let started = self.revive(&self.processes())?;
        if !started.is_empty() {
            let CommandClient { store, runtime, .. } = &CommandClient::new(self.site().clone(), 1)?;
            let (host, caught_up) = (runtime.host(), store.until_servers_have_caught_up());
            runtime.block_on(host.timeout(CATCH_UP_LIMIT, caught_up));
            runtime.block_on(host.timeout(NUMBERS_LIMIT, store.until_servers_have_numbers()));
        }
        Ok(started)
    }

    /// A copy of a cluster's folder has the same key and addresses. If one of its servers took the
    /// place of a dead one, it would follow the running catalog, and delete what that has expired.
    fn refuse_beside_a_copy(&self) -> Result<()> {
        let runtime = Runtime::new(self.site(), 1)?;
        let host = runtime.host();
        let probes = self.dead().into_iter().map(|process| self.copy_that_runs(&host, process));
        let copies = runtime.block_on(join_all(probes));
        let Some(copy) = copies.into_iter().flatten().next() else { return Ok(()) };
        bail!(
            "this cluster is already running from another copy of its folder, and the two must not \
             mix. To start this one, first run `sheaf down {}`",
            copy.dir().display()
        )
    }

    /// A copy that is paused, or that was started by hand or by another user, shows only by the
    /// ports that it holds.
    fn require_free_ports(&self) -> Result<()> {
        // What has just been killed may hold its port a moment longer.
        let deadline = Instant::now() + SILENCE_LIMIT;
        loop {
            let dead = self.dead();
            // A lone process either gets its port or ends, and its log then says why.
            if dead.len() < 2 {
                return Ok(());
            }
            let taken = dead.into_iter().find_map(|one| Some((one, self.taken_address(one)?)));
            let Some((process, address)) = taken else { return Ok(()) };
            ensure!(
                Instant::now() < deadline,
                "nothing was started, because another process listens at {address}, which is the \
                 address of {process}. It may belong to another copy of this cluster's folder, and \
                 the two must not mix. First stop that process, or run `sheaf down` on its folder"
            );
            thread::sleep(LONGEST_PAUSE);
        }
    }

    /// The address of `process`, if something listens there that was not started in this folder.
    fn taken_address(&self, process: Process) -> Option<&str> {
        let address = process.address(&self.site().cluster)?;
        // In this order, because a rival may start it in this very folder at any moment.
        let is_taken = ports::is_taken(address) && self.instance(process).is_none();
        is_taken.then_some(address)
    }

    fn dead(&self) -> Vec<Process> {
        self.processes().into_iter().filter(|&process| self.instance(process).is_none()).collect()
    }

    /// The other folder in which `process` was started, if that is what answers at its address.
    async fn copy_that_runs(&self, host: &Host, process: Process) -> Option<Self> {
        let answerer = process.identify(host, self.site()).await?.pid;
        let copy = Self::open(&fs::read_link(format!("/proc/{answerer}/cwd")).ok()?).ok()?;
        // A rival may have started it in this very folder since it was found dead.
        let runs = |cluster: &Self| cluster.instance(process).map(Instance::pid) == Some(answerer);
        (runs(&copy) && !runs(self)).then_some(copy)
    }

    /// As [`Self::up`], for some of the processes.
    pub fn revive(&self, processes: &[Process]) -> Result<Vec<Process>> {
        let _lock = lock(self.dir())?;
        processes.iter().try_for_each(|&process| self.check_folder(process))?;
        let dead: Vec<_> = processes.iter().filter(|&&one| self.instance(one).is_none()).collect();
        dead.iter().try_for_each(|&&process| self.start(process))?;

        let runtime = Runtime::new(self.site(), 2)?;
        let host = runtime.host();
        let revive = |process| self.wait_or_restart(&host, process, dead.contains(&&process));
        let started = runtime.block_on(join_all(processes.iter().copied().map(revive)));
        started.into_iter().filter_map(Result::transpose).collect()
    }

    /// Starts a process that is dead, and does not wait for it.
    pub fn start(&self, process: Process) -> Result<()> {
        self.spawn(process).with_context(|| format!("cannot start {process}"))
    }

    fn spawn(&self, process: Process) -> std::io::Result<()> {
        let (log_file, pid_file) = (self.log_file(process), self.pid_file(process));
        [&log_file, &pid_file]
            .iter()
            .filter_map(|file| file.parent())
            .try_for_each(own_folder::make_dirs)?;
        let mut options = File::options();
        let log =
            options.create(true).append(true).custom_flags(libc::O_NOFOLLOW).open(log_file)?;
        let mut command = (self.launcher)(process);
        command.args([&process.role.to_string(), "--id", &process.id.to_string(), "--cluster"]);
        command.arg(&self.site().path).current_dir(self.dir());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        sys::detach(&mut command, &pid_file)?;
        command.spawn().map(drop)
    }

    fn has_lost_folder(&self, process: Process) -> bool {
        process.dir(self.site()).is_some_and(|dir| match fs::read_dir(dir) {
            Ok(mut entries) => entries.next().is_none(),
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        })
    }

    /// Whether a member's folder is lost, or has nothing but the remains of attempts to format it.
    fn lacks_catalog(&self, member: Process) -> bool {
        let is_remnant = |entry: fs::DirEntry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            let first_name = name.split_once(".old-").map_or(&*name, |(first, _)| first);
            REMAINS_OF_A_FORMAT.contains(&first_name)
        };
        let entries = member.dir(self.site()).and_then(|dir| fs::read_dir(dir).ok());
        self.has_lost_folder(member)
            || entries.is_some_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_remnant)))
    }

    /// Whether the process runs from another folder than the one that is in its place now.
    fn has_replaced_folder(&self, process: Process) -> bool {
        // Each keeps this file open, in order to notice the same thing at its next look.
        let held = if process.role == Role::Catalog { "stamp" } else { "lock" };
        let running = self.started(process).zip(process.dir(self.site()));
        running.is_some_and(|(instance, dir)| instance.holds_former(&dir.join(held)))
    }

    /// Ends a process that has outlived its folder. It would soon end by itself, but servers that
    /// are started from a backup would follow it meanwhile.
    fn check_folder(&self, process: Process) -> Result<()> {
        let is_leftover = self.has_lost_folder(process) || self.has_replaced_folder(process);
        if is_leftover { self.kill(process) } else { Ok(()) }
    }

    /// Formats an empty catalog if most of its members have lost their folders. The servers keep
    /// anyone from using that until it is recovered.
    fn replace_lost_catalog(&self) -> Result<()> {
        let _lock = lock(self.dir())?;
        let mut members = self.processes();
        members.retain(|process| process.role == Role::Catalog);
        let (lost, left): (Vec<_>, Vec<_>) =
            members.iter().partition(|member| self.lacks_catalog(**member));
        if lost.len() <= left.len() {
            return Ok(());
        }
        // The folder of a member on another host is missing here, however sound it is.
        let mut addresses = members.iter().filter_map(|it| it.address(&self.site().cluster));
        if let Some(address) = addresses.find(|address| ports::is_elsewhere(address)) {
            bail!(
                "nothing was started, because `sheaf up` is for a cluster on one machine, and the \
                 catalog's member at {address} is not on this one. Run `sheaf catalog` and \
                 `sheaf server` on each host"
            );
        }
        let mut servers = self.processes().into_iter().filter(|it| it.role == Role::Server);
        // A cluster that `sheaf init` has written has no folders yet either.
        let has_run = |it: &Process| self.log_file(*it).exists() || self.pid_file(*it).exists();
        // Empty servers would verify the empty catalog, and every model would start from nothing.
        ensure!(
            !members.iter().any(has_run) || !servers.all(|server| self.has_lost_folder(server)),
            "nothing was started, because the folders of the catalog and of all servers are missing or \
             empty. Mount their disk, or put them back from a backup. To begin again without any \
             checkpoint, remove {} first",
            self.dir().display()
        );
        members.iter().try_for_each(|member| self.kill(*member))?;
        let old = format!("old-{:08x}", fastrand::u32(..));
        for dir in left.into_iter().filter_map(|member: Process| member.dir(self.site())) {
            fs::rename(&dir, dir.with_extension(&old))?;
        }
        // These are kept too, since they may be a catalog that has lost only its stamp.
        for dir in lost.into_iter().filter_map(|member: Process| member.dir(self.site())) {
            for name in REMAINS_OF_A_FORMAT.into_iter().filter(|name| dir.join(name).exists()) {
                fs::rename(dir.join(name), dir.join(format!("{name}.{old}")))?;
            }
        }
        members.iter().try_for_each(|member| sheaf_catalog::format(self.site(), member.id))?;
        tracing::warn!(
            "THE CATALOG IS LOST, and an empty one takes its place. Run `sheaf recover`"
        );
        Ok(())
    }

    /// Waits for a process by the rules at the top of this file. Returns it if it had to be
    /// started.
    async fn wait_or_restart(
        &self,
        host: &Host,
        process: Process,
        started: bool,
    ) -> Result<Option<Process>> {
        if !started {
            match host.timeout(SILENCE_LIMIT, self.settled(host, process)).await {
                Some(ProcessState::Dead) => self.start(process)?,
                Some(ProcessState::Running) => return Ok(None),
                state @ (Some(ProcessState::Paused) | None) => {
                    if state.is_none()
                        && let Err(Some(why)) = process.probe(host, self.site()).await
                        && why.to_string().contains("Sheaf's protocol")
                    {
                        let dir = self.dir().display();
                        bail!("{process} runs another build: {why}. First run `sheaf down {dir}`");
                    }
                    tracing::warn!("{process} is alive but does not answer, and is left as it is");
                    return Ok(None);
                }
            }
        }
        match host.timeout(START_LIMIT, self.settled(host, process)).await {
            Some(ProcessState::Running | ProcessState::Paused) => Ok(Some(process)),
            Some(ProcessState::Dead) => {
                bail!("{process} ended as it started. {}", self.log_tail(process))
            }
            None => bail!("{process} is not ready after a minute. {}", self.log_tail(process)),
        }
    }

    /// Waits until the process is dead, is paused, or runs and answers.
    async fn settled(&self, host: &Host, process: Process) -> ProcessState {
        let mut backoff = Backoff::up_to(LONGEST_PAUSE);
        loop {
            let Some(instance) = self.instance(process) else { return ProcessState::Dead };
            // If the instance has died since, the process may yet live: an etcd member outlives
            // its `etcd --version`, and each etcd that it starts again. The next round will tell.
            if instance.state() == ProcessState::Paused {
                return ProcessState::Paused;
            }
            let answerer = process.identify(host, self.site()).await.map(|identity| identity.pid);
            if answerer == Some(instance.pid()) {
                return ProcessState::Running;
            }
            backoff.wait(host).await;
        }
    }

    fn log_tail(&self, process: Process) -> String {
        let log_file = self.log_file(process);
        let log = fs::read_to_string(&log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        format!("{} ends:\n  {last}", log_file.display())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::process::Command;

    use futures::FutureExt;

    use super::*;
    use crate::ClusterShape;

    #[test]
    fn a_member_is_not_taken_for_dead_when_a_child_of_it_ends() {
        let folder = tempfile::tempdir().unwrap();
        let describe = || ClusterShape::default().on_loopback(folder.path());
        let cluster = LocalCluster::open_or_make(folder.path(), describe).unwrap();
        // This member never answers, and has one short-lived child after another.
        let cluster = cluster.launching_with(|_| {
            let mut shell = Command::new("sh");
            shell.args(["-c", "while sleep 0; do :; done"]);
            shell
        });
        let runtime = Runtime::new(cluster.site(), 1).unwrap();
        let host = runtime.host();
        let member = Role::Catalog.number(0);
        cluster.start(member).unwrap();

        let mut children = BTreeSet::new();
        let mut verdict = None;
        while verdict.is_none() && children.len() < 500 {
            children.extend(cluster.instance(member).map(Instance::pid));
            verdict = cluster.settled(&host, member).now_or_never();
        }
        cluster.kill(member).unwrap();
        assert_eq!(verdict, None);
        assert_eq!(runtime.block_on(cluster.settled(&host, member)), ProcessState::Dead);
    }
}
