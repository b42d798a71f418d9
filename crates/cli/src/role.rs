//! `sheaf server`, `sheaf aggregator` and `sheaf catalog`: one process of a cluster.
//!
//! A role never stops of its own accord, and any signal may end it. On SIGTERM a server first syncs what it has.

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{panic, process, thread};

use anyhow::{Context, Result, bail};
use futures::channel::oneshot;
use futures::future::{Either, select, try_join};
use sheaf_catalog::Ledger;
use sheaf_coordinator::{Maintenance, StoreClient};
use sheaf_core::{AggregatorId, Cluster, ServerId, timeouts};
use sheaf_local::options::ClusterOption;
use sheaf_local::{Process, Role};
use sheaf_net::Host;
use sheaf_net::os::variables::{self, environment};
use sheaf_net::os::{Runtime, Site};
use sheaf_server::{OsDisk, Server, Sharing};
use signal_hook::consts::SIGTERM;

use crate::ending::before_ending;
use crate::{metrics, own_host, sys};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Its number in the cluster file [default: that of the one on this host]
    #[arg(long, value_name = "N")]
    id: Option<u16>,
    // Lets a collector watch a role. Nothing was measured. It is off because it opens one more
    // port, which the site must choose. Turn it on if you run Prometheus. It has no journal entry
    // of its own: see docs/watching.md.
    /// Serve Prometheus metrics there, over HTTPS, to those who have the cluster's key [env: SHEAF_METRICS]
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

impl Args {
    pub fn run(self, role: Role) -> Result<()> {
        let (site, process) = self.find(role)?;
        play(&site, process, self.metrics)
    }

    fn find(&self, role: Role) -> Result<(Site, Process)> {
        let site = self.cluster.load()?;
        let process = match self.id {
            Some(id) => role.number(id),
            None => only_one_on(&nix::unistd::gethostname()?.to_string_lossy(), role, &site)?,
        };
        process.address(&site.cluster).with_context(|| format!("the cluster has no {process}"))?;
        Ok((site, process))
    }
}

/// Run one member of the catalog in the foreground
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf catalog --cluster /etc/sheaf/cluster.toml --id 0")]
pub struct CatalogArgs {
    #[command(flatten)]
    member: Args,
    // Lets a member start without a folder, and has nothing to measure. It is off because a member
    // that has lost its disk must not pass for a new one. Turn it on only as the help says. See
    // journal/catalog.md.
    /// First make its folder: for a new cluster, or before `sheaf recover`. Never for one of three
    #[arg(long)]
    format: bool,
}

impl CatalogArgs {
    pub fn run(self) -> Result<()> {
        let (site, process) = self.member.find(Role::Catalog)?;
        if self.format {
            sheaf_catalog::format(&site, process.id)?;
        }
        play(&site, process, self.member.metrics)
    }
}

fn only_one_on(host: &str, role: Role, site: &Site) -> Result<Process> {
    let is_here = |process: &Process| {
        let address = process.address(&site.cluster).unwrap_or_default();
        process.role == role && address.split(['.', ':']).next() == host.split('.').next()
    };
    match Process::all(&site.cluster).into_iter().filter(is_here).collect::<Vec<_>>()[..] {
        [process] => Ok(process),
        [] => bail!("the cluster file puts no {role} on {host}: say which to run with --id"),
        _ => bail!("the cluster file puts more than one {role} on {host}: choose with --id"),
    }
}

fn play(site: &Site, process: Process, metrics: Option<String>) -> Result<()> {
    abort_on_panic();
    // A server reads the whole catalog on any of its threads, and has no room for one in each.
    sys::return_freed_memory(if process.role == Role::Server { 1 } else { 4 });
    let runtime = Runtime::new(site, threads(process.role, &site.cluster))?;
    if process.role == Role::Server {
        runtime.keep_blocking_threads();
    }
    tracing::info!(pid = process::id(), "starting {process} of cluster {}", site.cluster.id);
    if let Some(address) = metrics.or_else(|| variables::text(&environment, "SHEAF_METRICS")) {
        runtime.block_on(metrics::start(&runtime.host(), site, process, &address))?;
    }
    let Err(error) = runtime.block_on(serve(&runtime.host(), site, process));
    // Dropping the runtime would wait for the disk, which may be what has failed.
    std::mem::forget(runtime);
    Err(error)
}

async fn serve(host: &Host, site: &Site, process: Process) -> Result<Infallible> {
    Ok(match process.role {
        Role::Catalog => sheaf_catalog::run_member(host, site, process.id).await?,
        Role::Server => serve_storage(host, site, process).await?,
        Role::Aggregator => {
            let aggregate = |cluster| {
                sheaf_aggregator::run_while_needed(host, cluster, AggregatorId(process.id))
            };
            let lists_any = |cluster: &Cluster| !cluster.aggregators.is_empty();
            with_latest(host, site.cluster.clone(), lists_any, aggregate).await?
        }
    })
}

async fn serve_storage(host: &Host, site: &Site, process: Process) -> Result<Infallible> {
    let (id, dir) = (ServerId(process.id), process.dir(site).expect("a server has a folder"));
    let disk = OsDisk::open(&dir).with_context(|| format!("cannot use {}", dir.display()))?;
    let disk = disk.shared(Sharing::of((id, &dir), &site.cluster, |other| site.resolve(other)));
    let ledger = Ledger::new(host, sheaf_catalog::connect(host, site));
    let cluster = site.cluster.clone();
    let server = Server::start(host, cluster.clone(), id, Arc::new(disk), ledger.clone()).await?;
    let rebuilding = sheaf_aggregator::in_server(host, cluster.clone(), id);
    let _warning =
        host.task(warn_of_ignored_settings(host.clone(), cluster.clone(), ledger.clone()));
    let _keeping = host.task(keep(host.clone(), cluster, ledger, id, server.clone()));
    // Beside the serving, since hundreds of names may take long to look up.
    let file = site.cluster.clone();
    let check = host.blocking(move || own_host::require_one_domain(&file, id));
    let listen = async { Ok(sheaf_server::listen(server.clone(), &rebuilding).await?) };
    let ((tell, told), (done, wound_down)) = (oneshot::channel(), mpsc::channel());
    let wind_down = move || _ = tell.send(()).map(|()| wound_down.recv());
    before_ending(&[SIGTERM], timeouts::winding_down(&site.cluster), wind_down)?;
    tokio::select! {
        biased;
        ended = try_join(check, listen) => return ended.map(|((), never)| never),
        Ok(()) = told => server.wind_down().await,
    }
    done.send(()).ok();
    std::future::pending().await
}

/// The catalog may start later than this server, so it is asked until it answers.
async fn warn_of_ignored_settings(host: Host, cluster: Arc<Cluster>, ledger: Ledger) {
    loop {
        if let Ok(Some(policy)) = ledger.peek_policy().await {
            for warning in policy.ignored_settings(&cluster) {
                tracing::warn!("{warning}");
            }
            return;
        }
        host.sleep(timeouts::cluster_file_poll(&cluster)).await;
    }
}

async fn keep(
    host: Host,
    cluster: Arc<Cluster>,
    ledger: Ledger,
    on: ServerId,
    server: Arc<Server>,
) -> Infallible {
    let has_run = AtomicBool::new(false);
    let keep = |cluster| {
        let is_first_run = !has_run.swap(true, Relaxed);
        let server = server.clone();
        let maintenance = Maintenance::new(StoreClient::new(&host, cluster, ledger.clone()))
            .reporting_degraded(move |bytes| server.note_degraded(bytes));
        async move { maintenance.run(on, is_first_run).await }
    };
    server.while_in_service(|| with_latest(&host, cluster.clone(), |_| true, &keep)).await
}

/// Does `work`, and starts it afresh whenever the cluster file lists other servers or aggregators.
/// To the rest of the cluster that is a crash and a restart, which it copes with anyway.
/// A revision is passed over unless it `counts`.
async fn with_latest<F: Future>(
    host: &Host,
    mut cluster: Arc<Cluster>,
    counts: fn(&Cluster) -> bool,
    work: impl Fn(Arc<Cluster>) -> F,
) -> F::Output {
    loop {
        let changed = Box::pin(next_revision(host, cluster.clone(), counts));
        match select(Box::pin(work(cluster)), changed).await {
            Either::Left((output, _)) => return output,
            Either::Right((latest, _)) => cluster = latest,
        }
        let (servers, aggregators) = (cluster.servers.len(), cluster.aggregators.len());
        tracing::info!("the cluster file now has {servers} servers and {aggregators} aggregators");
    }
}

async fn next_revision(
    host: &Host,
    known: Arc<Cluster>,
    counts: fn(&Cluster) -> bool,
) -> Arc<Cluster> {
    loop {
        host.sleep(timeouts::cluster_file_poll(&known)).await;
        if let Some(latest) =
            host.latest_cluster().await.filter(|latest| *latest != known && counts(latest))
        {
            return latest;
        }
    }
}

/// An aggregator gets more threads when it is one of few, since each then has much to do.
fn threads(role: Role, cluster: &Cluster) -> usize {
    let most = if role == Role::Aggregator && cluster.aggregators.len() <= 32 { 8 } else { 4 };
    thread::available_parallelism().map_or(1, NonZero::get).min(most)
}

/// The cluster copes with a process that is dead, but not with one that has lost a task.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}
