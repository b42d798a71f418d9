//! Running a member's etcd, for as long as it can be part of a quorum.
//!
//! An etcd whose incarnation the others have left can do no harm, since it reaches no other member
//! and so answers nothing. But it would never come back by itself. So it is ended, and its member
//! starts again. Ending one needlessly costs only time.
//!
//! So is one whose database has rotted until it differs from both others. They have a quorum, so its
//! member then starts anew, with a copy of theirs.
//!
//! A leader that commits nothing is only paused, until the others have elected another.

use std::convert::Infallible;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getpid, getppid};
use sheaf_core::timeouts;

use super::channel::Channel;
use super::client::EtcdClient;
use super::compaction::keep_small;
use super::lagging_leader::replace_lagging_leaders;
use super::messages::{AskStatus, EtcdStatus};
use super::startup_check::Others;
use crate::{Item, agreement};

/// A leader gives way after so many checks, of a second each, in which it has committed nothing.
/// That is longer than a call to the catalog may take, so no call could have succeeded.
const STUCK_CHECKS: u32 = 8;

/// Why an etcd is no longer running.
pub enum Ending {
    /// It failed, or somebody killed it.
    Exited(ExitStatus),
    /// It was ended here, for want of a leader.
    Stranded { has_served: bool },
    /// It was ended here, since it [differs](crate::agreement) from both others.
    Astray,
}

/// Runs the etcd of `command`, which serves at `address`, and which has `patience` to begin to.
pub async fn supervise(
    command: Command,
    address: &str,
    others: &Others<'_>,
    patience: Duration,
) -> io::Result<Ending> {
    let mut etcd = spawn_tethered(command)?;
    let pid = Pid::from_raw(etcd.id().cast_signed());
    let ending = tokio::select! {
        biased;
        status = until_exited(&mut etcd, others) => return status.map(Ending::Exited),
        has_served = until_stranded(pid, address, others, patience) => {
            Ending::Stranded { has_served }
        }
        () = until_astray(address, others) => Ending::Astray,
        never = unseat_when_stuck(pid, address, others) => match never {},
        never = keep_small(address, others) => match never {},
        never = replace_lagging_leaders(address, others) => match never {},
    };
    etcd.kill()?;
    until_exited(&mut etcd, others).await?;
    Ok(ending)
}

/// Starts a child that is killed if this process is.
#[allow(unsafe_code)]
fn spawn_tethered(mut command: Command) -> io::Result<Child> {
    let parent = getpid();
    let tether = move || {
        set_pdeathsig(Signal::SIGKILL)?;
        // The parent may have died just before that.
        if getppid() == parent { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: `tether` makes system calls and nothing else, so it may follow a `fork`.
    unsafe { command.pre_exec(tether) };
    command.spawn()
}

async fn until_exited(etcd: &mut Child, others: &Others<'_>) -> io::Result<ExitStatus> {
    loop {
        match etcd.try_wait()? {
            Some(status) => return Ok(status),
            None => others.host.sleep(timeouts::ETCD_EXIT_POLL).await,
        }
    }
}

/// Waits until the etcd has been too long without a leader, and says whether it ever had one.
async fn until_stranded(etcd: Pid, address: &str, others: &Others<'_>, patience: Duration) -> bool {
    let host = others.host;
    let channel = Channel::new(host, others.site, address);
    let mut deadline = host.now() + patience;
    let mut has_served = false;
    loop {
        host.sleep(timeouts::ETCD_CHECK).await;
        let status =
            host.timeout(timeouts::CATALOG_MEMBER_PROBE, channel.call(&AskStatus {})).await;
        let has_leader = status.and_then(Result::ok).map(|status| status.leader != 0);
        has_served |= has_leader.is_some();
        // An etcd serves nothing before its first leader. Later, one that is silent is only busy.
        if has_leader.unwrap_or(has_served) || is_paused(etcd) {
            deadline = host.now() + if has_served { timeouts::ETCD_LEADERLESS } else { patience };
        }
        // If both others have restarted, they are about to go on without this member's disk.
        let is_last =
            has_leader != Some(true) && others.waiting().await.len() == others.members.len();
        if (is_last && !is_paused(etcd)) || host.now() > deadline {
            return has_served;
        }
    }
}

/// Waits until the two other members agree with each other, and not with the one at `address`.
///
/// Rotten values do not count: a member that joins copies the leader's, so the two may share one.
async fn until_astray(address: &str, others: &Others<'_>) {
    let client = EtcdClient::new(others.host, others.site);
    let head = agreement::compared();
    let read = async || client.read_from_all(address, &head).await.map(agreement::without_rot);
    let is_outvoted =
        |answers: &Vec<Vec<Item>>| !agreement::agree(answers) && agreement::agree(&answers[1..]);
    loop {
        others.host.sleep(timeouts::ETCD_COMPARISON).await;
        let Some(first) = read().await.filter(is_outvoted) else { continue };
        // The same answers again show that no swap has come in between.
        if read().await == Some(first) {
            return;
        }
    }
}

/// Has the others elect a new leader whenever the etcd at `address` leads and commits nothing.
///
/// A link that loses only large packets lets its heartbeats through, and none of its entries. Nor can
/// it hand over, since its successor would need those entries first.
async fn unseat_when_stuck(etcd: Pid, address: &str, others: &Others<'_>) -> Infallible {
    let host = others.host;
    let channel = Channel::new(host, others.site, address);
    let mut last_committed = None;
    // Checks are counted, and not time, so that a pause of this process says nothing against etcd.
    let mut stuck_checks = 0;
    loop {
        host.sleep(timeouts::ETCD_CHECK).await;
        let status =
            host.timeout(timeouts::CATALOG_MEMBER_PROBE, channel.call(&AskStatus {})).await;
        let as_leader = status.and_then(Result::ok).filter(EtcdStatus::is_leader);
        let committed = as_leader.map(|status| status.committed);
        let is_still = committed.is_some() && committed == last_committed;
        last_committed = committed;
        // It may only have had nothing to commit.
        let is_stuck =
            is_still && host.timeout(timeouts::ETCD_CHECK, channel.barrier()).await.is_none();
        stuck_checks = if is_stuck { stuck_checks + 1 } else { 0 };
        if stuck_checks >= STUCK_CHECKS && !is_paused(etcd) {
            tracing::warn!("etcd leads and commits nothing, so it gives way. Check its link's MTU");
            kill(etcd, Signal::SIGSTOP).ok();
            host.sleep(timeouts::ETCD_GIVING_WAY).await;
            kill(etcd, Signal::SIGCONT).ok();
            stuck_checks = 0;
        }
    }
}

/// Whoever pauses an etcd means to pause its member, and to resume that very process.
fn is_paused(etcd: Pid) -> bool {
    let only_look = WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    matches!(waitid(Id::Pid(etcd), only_look), Ok(WaitStatus::Stopped(..)))
}
