//! Prints the figures in `journal/catalog.md`: `cargo bench -p sheaf-catalog`.

#![allow(clippy::unwrap_used, reason = "a measurement that fails should stop")]

#[path = "../tests/catalog/rig.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod rig;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sheaf_catalog::{Catalog, Selector, Swap};
use sheaf_core::cluster::CatalogKind;

use crate::rig::Rig;

fn main() {
    rig::become_member_if_asked();
    for kind in [CatalogKind::Embedded, CatalogKind::Etcd] {
        println!("{kind:?}");
        let began = Instant::now();
        let rig = Rig::new(kind);
        report("first start", vec![began.elapsed()]);
        rig.runtime.block_on(async {
            healthy(&rig).await;
            restart(&rig).await;
            if kind == CatalogKind::Etcd {
                failover(&rig).await;
            }
        });
    }
}

async fn healthy(rig: &Rig) {
    for (clients, calls) in [(1, 1000), (64, 100), (512, 1), (8192, 1)] {
        let began = Instant::now();
        let reads = many_clients(rig, clients, calls, read).await;
        report(&format!("read, {clients} clients, all in {:.2?}", began.elapsed()), reads);
        let began = Instant::now();
        let swaps = many_clients(rig, clients, calls, swap).await;
        report(&format!("swap, {clients} clients, all in {:.2?}", began.elapsed()), swaps);
    }
}

async fn restart(rig: &Rig) {
    let mut times = Vec::new();
    for _ in 0..5 {
        rig.kill(&rig.members());
        times.push(timed(rig.start_and_wait(&rig.members())).await);
    }
    report("restart of all members", times);
}

/// Strikes each member in turn, and takes the longest wait among many clients.
async fn failover(rig: &Rig) {
    let clients: Vec<_> = (0..24).map(|_| rig.client()).collect();
    let longest = async || {
        let times = join_all(clients.iter().map(|client| swap(client.clone()))).await;
        times.into_iter().max().unwrap()
    };
    for member in rig.members().into_iter().cycle().take(9) {
        longest().await;
        rig.pause(member);
        let (paused, next) = (longest().await, longest().await);
        rig.resume(member);
        rig.until_serving(&[member]).await;
        println!("  member {member} paused: {paused:.2?}, and the next call {next:.2?}");
    }
    for member in rig.members().into_iter().cycle().take(9) {
        longest().await;
        rig.kill(&[member]);
        let killed = longest().await;
        let rejoined = timed(rig.start_and_wait(&[member])).await;
        println!("  member {member} killed: {killed:.2?}, and rejoins in {rejoined:.2?}");
    }
}

/// The times of all calls that new clients make at once, connecting included.
async fn many_clients<F: Future<Output = Duration> + Send + 'static>(
    rig: &Rig,
    clients: usize,
    calls: usize,
    call: fn(Arc<dyn Catalog>) -> F,
) -> Vec<Duration> {
    let client = |catalog: Arc<dyn Catalog>| async move {
        let mut times = Vec::new();
        for _ in 0..calls {
            times.push(call(catalog.clone()).await);
        }
        times
    };
    join_all((0..clients).map(|_| rig.host.task(client(rig.client())))).await.concat()
}

async fn read(catalog: Arc<dyn Catalog>) -> Duration {
    let selectors = [Selector::Key("key".into())];
    timed(async { while catalog.read(&selectors).await.is_err() {} }).await
}

async fn swap(catalog: Arc<dyn Catalog>) -> Duration {
    let swap = Swap { expect: Vec::new(), write: vec![("key".into(), Some(vec![0; 200]))] };
    timed(async { while catalog.swap(&swap).await.is_err() {} }).await
}

async fn timed(work: impl Future<Output = ()>) -> Duration {
    let began = Instant::now();
    work.await;
    began.elapsed()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, high, worst] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
    println!("  {what}: median {median:.2?}, 99th percentile {high:.2?}, worst {worst:.2?}");
}
