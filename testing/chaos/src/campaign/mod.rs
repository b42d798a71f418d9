//! A *campaign* runs jobs on this machine, and injects faults meanwhile.
//!
//! Each [`cluster`] is run by a child process, in process, mount and network namespaces of its own.
//! So the host's network is never touched, and when the child ends the kernel ends all that it
//! started. With a user namespace too, no privilege is needed. A child ends when its stdin does,
//! which is at the latest when this process does.
//!
//! A campaign on a [`folder`] has such a child too, but no cluster and no namespaces.
//!
//! The seed decides the faults and the jobs' calls. How they interleave is up to the machine.

mod cluster;
mod folder;
mod jobs;
mod lanes;
mod network;
mod plan;
mod victim;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, io, process, thread};

use anyhow::{Context, Result, ensure};
use sheaf_core::codec::scramble;
use sheaf_local::LocalCluster;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;

use self::cluster::ClusterCampaign;
use self::folder::FolderCampaign;
use self::plan::{Plan, RECORDS};
use crate::check::{Allowances, Summary};

const NAMESPACES: &str = "--net --pid --mount-proc --fork --kill-child";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// How many clusters share the work, side by side
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    clusters: u64,
    /// Where to make the folder for the clusters. It is kept only if a promise is broken
    #[arg(long, value_name = "DIR", default_value_os_t = env::temp_dir())]
    scratch: PathBuf,
}

impl Args {
    pub fn run(mut self) -> Result<()> {
        let started = Instant::now();
        self.plan.no_partitions |= self.plan.folder.is_some();
        if !self.plan.no_partitions {
            require_namespaces()?;
        }
        let mut scratch =
            TempDir::with_prefix_in("sheaf-chaos-", std::path::absolute(&self.scratch)?)?;
        let dirs: Vec<_> = (0..self.clusters).map(|n| scratch.path().join(n.to_string())).collect();
        println!("{}, on {} clusters", serde_json::to_string(&self.plan)?, self.clusters);
        if !cfg!(debug_assertions) {
            println!(
                "This is a release build: no faults at named steps, no full or failing disks."
            );
        }
        let finished = self.run_children(&dirs);
        dirs.iter()
            .filter(|dir| self.plan.folder.is_none() && dir.exists())
            .try_for_each(|dir| LocalCluster::down(dir).map(drop))?;
        let all_finished = finished?;

        let conclude = || {
            let mut summary = Summary::default();
            dirs.iter()
                .try_for_each(|dir| summary.add(&[dir.join(RECORDS)], &Allowances::default()))?;
            println!("Ran and checked in {:.0} s.\n", started.elapsed().as_secs_f64());
            summary.conclude()?;
            ensure!(all_finished, "a cluster did not run to its end");
            Ok(())
        };
        let concluded = conclude();
        scratch.disable_cleanup(concluded.is_err());
        concluded
            .with_context(|| format!("see the records and logs in {}", scratch.path().display()))
    }

    /// Runs a child in each of `dirs`, and returns whether they all ran to their end.
    fn run_children(&self, dirs: &[PathBuf]) -> Result<bool> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let children = (0..).zip(dirs).map(|(number, dir)| self.start_child(number, dir));
        let mut children = children.collect::<Result<Vec<_>>>()?;
        let is_running = |child: &mut Child| matches!(child.try_wait(), Ok(None));
        while !interrupted.load(Relaxed) && children.iter_mut().any(is_running) {
            thread::sleep(Duration::from_millis(100));
        }
        // Waiting closes a child's stdin.
        let statuses = children.iter_mut().map(Child::wait).collect::<io::Result<Vec<_>>>()?;
        ensure!(!interrupted.load(Relaxed), "interrupted");
        Ok(statuses.iter().all(process::ExitStatus::success))
    }

    fn start_child(&self, number: u64, dir: &Path) -> Result<Child> {
        let plan = Plan {
            seed: scramble(self.plan.seed) ^ number,
            faults: self.plan.faults.div_ceil(self.clusters),
            checkpoints: self.plan.checkpoints.div_ceil(self.clusters),
            ..self.plan.clone()
        };
        fs::create_dir(dir)?;
        let program = env::current_exe()?;
        let mut command =
            if plan.no_partitions { Command::new(program) } else { unshared(&program) };
        command.args(["chaos", "child", &serde_json::to_string(&plan)?]).arg(dir);
        // Every process that the child starts inherits this.
        command.env(crate::invariants::VARIABLE, dir.join(RECORDS));
        Ok(command.stdin(Stdio::piped()).spawn()?)
    }
}

fn unshared(program: &Path) -> Command {
    let mut command = Command::new("unshare");
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    // Root needs no user namespace, and a chroot or a hardened kernel would refuse it one.
    if !nix::unistd::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(NAMESPACES.split(' ')).arg(program).env("PATH", path);
    command
}

fn require_namespaces() -> Result<()> {
    let trial = "ip link add name near type veth peer name far && nft add table ip trial";
    network::feed(&mut unshared("sh".as_ref()), trial).context(
        "partitions need unshare, ip, nft, and a kernel that lets this user make namespaces. \
         Run as root, or go without by --no-partitions",
    )
}

/// Run one cluster of a campaign
#[derive(clap::Args)]
pub struct ChildArgs {
    plan: String,
    dir: PathBuf,
}

impl ChildArgs {
    pub fn run(self) -> Result<()> {
        // The kernel hangs up on a process group that loses its shell while a member is stopped.
        nix::unistd::setsid()?;
        thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            process::exit(1)
        });
        let plan: Plan = serde_json::from_str(&self.plan)?;
        match plan.folder {
            Some(format) => FolderCampaign::new(plan, format, &self.dir)?.run(),
            None => ClusterCampaign::new(plan, &self.dir)?.run(),
        }
    }
}
