//! Measures one link between two single-threaded runtimes, over each transport.
//!
//! `cargo run --release -p sheaf-net --example loopback`

use std::error::Error;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use sheaf_core::Cluster;
use sheaf_net::os::{Keys, Runtime, Site};
use sheaf_net::{Address, Host, Incoming, Link, Router, Service, retain_buffers, serve};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

const SILENCE: Duration = Duration::from_secs(20);
const STRIPE: usize = 1 << 20;
const IN_FLIGHT: usize = 4;
const ROUNDS: usize = 1000;

#[derive(Serialize, Deserialize)]
struct Discard;

sheaf_core::requests! { 200: Discard => (); }

fn main() -> Outcome<()> {
    retain_buffers(64 << 20);
    let folder = tempfile::tempdir()?;
    Keys::generate(folder.path())?;
    let keys = Keys::load(folder.path())?;
    let tcp = Address::Network("127.0.0.1:0".into());
    let local = Address::Local(format!("loopback-{}", std::process::id()));
    println!("transport     GB/s  CPU s/GB  call us  p99 us  dial us");
    for (name, address, encrypt) in
        [("local", &local, false), ("tcp", &tcp, false), ("tcp, encrypted", &tcp, true)]
    {
        let cluster = Arc::new(Cluster { trust_network: !encrypt, ..Cluster::default() });
        let site = Site { path: folder.path().into(), from: None, cluster, keys: keys.clone() };
        let (near, far) = (Runtime::new(&site, 1)?, Runtime::new(&site, 1)?);
        let (host, listener) = (far.host(), far.host().listen(address)?);
        let measuring = measure(near.host(), listener.address());
        let service = Router::new(Arc::new(())).on(async |_, _: Incoming<Discard>| ()).build();
        let _serving =
            far.host().task(async move { serve(&host, listener, service, SILENCE).await });
        println!("{name:<12}{}", near.block_on(near.host().task(measuring))?);
    }
    Ok(())
}

async fn measure(host: Host, address: Address) -> Outcome<String> {
    let link = Link::dial(&host, &address, Service::default(), SILENCE).await?;
    let (speed, cost) = stream(&link).await?;
    let (mut calls, mut dials) = (Vec::new(), Vec::new());
    for _ in 0..20 * ROUNDS {
        let start = Instant::now();
        link.call(&Discard).await?;
        calls.push(start.elapsed().as_micros());
    }
    for _ in 0..ROUNDS {
        let start = Instant::now();
        host.dial(&address).await?;
        dials.push(start.elapsed().as_micros());
    }
    calls.sort();
    dials.sort();
    let (median, tail) = (calls[calls.len() / 2], calls[calls.len() * 99 / 100]);
    Ok(format!("{speed:6.2}{cost:10.2}{median:9}{tail:8}{:9}", dials[ROUNDS / 2]))
}

/// GB a second, and processor seconds a GB at both ends together.
async fn stream(link: &Link) -> Outcome<(f64, f64)> {
    let (start, spent) = (Instant::now(), processor_seconds()?);
    let lane = async |_| {
        let stripe = Bytes::from(vec![7; STRIPE]);
        for _ in 0..ROUNDS {
            link.exchange(&Discard, vec![stripe.clone()]).await?;
        }
        Outcome::Ok(())
    };
    try_join_all((0..IN_FLIGHT).map(lane)).await?;
    let gigabytes = (IN_FLIGHT * ROUNDS * STRIPE) as f64 / 1e9;
    Ok((gigabytes / start.elapsed().as_secs_f64(), (processor_seconds()? - spent) / gigabytes))
}

/// User and system time, which the kernel gives in hundredths of a second.
fn processor_seconds() -> Outcome<f64> {
    let status = fs::read_to_string("/proc/self/stat")?;
    let ticks = status.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / 100.0)
}
