//! How fast servers on one disk take, seal and give back stripes, over loopback.
//!
//! `cargo run --release --example disk_rate -- DIR [OBJECTS [STRIPES [SERVERS [LINKS [THREADS]]]]]`.
//! Objects, links and threads are counted for each server.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_catalog::{Ledger, MemoryCatalog};
use sheaf_core::codec::scramble;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Delete, Probe, Read, Seal, Write};
use sheaf_core::records::Purpose;
use sheaf_core::{AttemptId, Boot, Call, Checkpoint, Cluster, Epoch, FileName};
use sheaf_core::{ObjectId, RunId, ServerId};
use sheaf_net::os::{Keys, Runtime, Site};
use sheaf_net::{Address, Host, Link, Service};
use sheaf_server::{OsDisk, Server};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const STRIPE: u64 = 1 << 20;
/// Requests in flight on each link.
const DEPTH: usize = 8;
const ATTEMPT: AttemptId = AttemptId { run: RunId(1), call: Call(1) };

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |at: usize, default| arguments.get(at).map_or(Ok(default), |text| text.parse());
    let shape = Shape { objects: number(1, 80)?, stripes: number(2, 3)? };
    let servers = number(3, 10)?;
    let links_each = number(4, 1)?;
    let threads = number(5, 2)? as usize;
    let root = tempfile::tempdir_in(arguments.first().ok_or("name a folder on the disk")?)?;
    let site = site(root.path(), servers as u16)?;
    let runtimes: std::io::Result<Vec<_>> =
        (0..servers).map(|_| Runtime::new(&site, threads)).collect();
    let (runtimes, runtime) = (runtimes?, Runtime::new(&site, 8)?);
    // Eleven processes' worth, since here they share one.
    sheaf_net::retain_buffers(1 << 30);
    runtime.block_on(async {
        let (host, mut clients) = (runtime.host(), Vec::new());
        let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
        ledger.start_run("rate", ATTEMPT.run, None).await?;
        let (file, purpose) = (FileName::new("rate")?, Purpose::Save(Checkpoint(1)));
        ledger.open(ATTEMPT, &file, purpose, Duration::MAX).await?;
        for (id, runtime) in (0..).map(ServerId).zip(&runtimes) {
            let address = start(&runtime.host(), &site, id, ledger.clone()).await?;
            let dial = |_| Link::dial(&host, &address, Service::default(), Duration::from_secs(60));
            let links = try_join_all((0..links_each).map(dial)).await?;
            let link = links.first().ok_or("a server needs a link")?.clone();
            clients.push(Client { id, boot: link.call(&Probe).await?.boot, link, links });
        }
        measure_rates(&clients, shape).await?;
        measure_latencies(&clients[0]).await
    })
}

fn site(root: &Path, servers: u16) -> Result<Site> {
    Keys::generate(&root.join("secret"))?;
    let cluster =
        Arc::new(Cluster { id: "rate".into(), ..sheaf_core::testing::cluster(servers, 0) });
    Ok(Site {
        path: root.join("cluster.toml"),
        from: None,
        cluster,
        keys: Keys::load(&root.join("secret"))?,
    })
}

async fn start(host: &Host, site: &Site, id: ServerId, ledger: Ledger) -> Result<Address> {
    let disk = Arc::new(OsDisk::open(&site.resolve(id.to_string().as_ref()))?);
    let server = Server::start(host, site.cluster.clone(), id, disk, ledger).await?;
    let listener = host.listen(&Address::Network("127.0.0.1:0".into()))?;
    let address = listener.address();
    host.task(server.serve(listener)).detach();
    Ok(address)
}

async fn measure_rates(clients: &[Client], shape: Shape) -> Result<()> {
    let stripe: Bytes = (0..STRIPE).map(|at| scramble(at) as u8).collect();
    let megabytes = f64::from(clients.len() as u32 * shape.objects * shape.stripes) * 1.048_576;
    for epoch in (1..=3).map(Epoch) {
        let write =
            timed(try_join_all(clients.iter().map(|c| c.write(epoch, shape, &stripe)))).await?;
        let seal = timed(try_join_all(clients.iter().map(|c| c.seal(epoch, shape)))).await?;
        let read = timed(try_join_all(clients.iter().map(|c| c.read(epoch, shape)))).await?;
        let delete = timed(try_join_all(clients.iter().map(|c| c.delete(epoch, shape)))).await?;
        println!(
            "write and seal {:.0} MB/s (seal {:.0} ms), read {:.0} MB/s, delete {:.0} ms",
            megabytes / (write + seal),
            seal * 1e3,
            megabytes / read,
            delete * 1e3,
        );
    }
    Ok(())
}

async fn measure_latencies(client: &Client) -> Result<()> {
    let (shape, bytes) = (Shape { objects: 1, stripes: 1 }, Bytes::from(vec![7; 4096]));
    let mut times = [const { Vec::new() }; 2];
    for turn in 10..111 {
        times[0].push(timed(client.write(Epoch(turn), shape, &bytes)).await?);
        times[1].push(timed(client.seal(Epoch(turn), shape)).await?);
    }
    for (what, mut times) in ["write 4 KiB", "seal it"].into_iter().zip(times) {
        times.sort_by(f64::total_cmp);
        println!("{what}: median {:.2} ms, worst {:.2} ms", times[50] * 1e3, times[100] * 1e3);
    }
    Ok(())
}

/// In seconds.
async fn timed<T>(work: impl Future<Output = Result<T>>) -> Result<f64> {
    let began = Instant::now();
    work.await.map(|_| began.elapsed().as_secs_f64())
}

#[derive(Clone, Copy)]
struct Shape {
    objects: u32,
    stripes: u32,
}

impl Shape {
    fn objects(self, epoch: Epoch) -> impl Iterator<Item = ObjectId> {
        (0..self.objects).map(move |serial| ObjectId { attempt: ATTEMPT, epoch, serial })
    }

    /// Visits every stripe, several at once and so often several of one object.
    async fn visit(
        self,
        epoch: Epoch,
        links: usize,
        visit: impl AsyncFn(ObjectId, u64) -> Result<()>,
    ) -> Result<()> {
        let offsets = (0..u64::from(self.stripes)).map(|slot| slot * STRIPE);
        let stripes = self.objects(epoch).flat_map(|id| offsets.clone().map(move |at| (id, at)));
        stream::iter(stripes)
            .map(|(id, at)| visit(id, at))
            .buffer_unordered(DEPTH * links)
            .try_collect()
            .await
    }
}

struct Client {
    id: ServerId,
    boot: Boot,
    link: Link,
    /// All the links to the server, among which the objects are dealt.
    links: Vec<Link>,
}

impl Client {
    fn link_for(&self, object: ObjectId) -> &Link {
        &self.links[object.serial as usize % self.links.len()]
    }

    async fn write(&self, epoch: Epoch, shape: Shape, bytes: &Bytes) -> Result<()> {
        let write = async |object, offset| {
            let write = Write { object, offset, client: 1 };
            Ok(self.link_for(object).exchange(&write, vec![bytes.clone()]).await?.0.map(drop)?)
        };
        shape.visit(epoch, self.links.len(), write).await
    }

    async fn seal(&self, epoch: Epoch, shape: Shape) -> Result<()> {
        let part = |object| Part { server: self.id, object, boot: self.boot, bytes: 1 };
        let refused = self.link.call(&Seal(shape.objects(epoch).map(part).collect())).await?;
        refused.0.into_iter().next().map_or(Ok(()), |(_, why)| Err(why.into()))
    }

    async fn read(&self, epoch: Epoch, shape: Shape) -> Result<()> {
        let read = async |object, offset| {
            Ok(self
                .link_for(object)
                .call(&Read { object, offset, length: STRIPE as u32, checksum: None })
                .await??)
        };
        shape.visit(epoch, self.links.len(), read).await
    }

    async fn delete(&self, epoch: Epoch, shape: Shape) -> Result<()> {
        Ok(self
            .link
            .call(&Delete { objects: shape.objects(epoch).collect(), position: Default::default() })
            .await??)
    }
}
