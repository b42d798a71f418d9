//! Prints the seconds of one core that parity and checksums cost for a GB of data.
//!
//! The data is far larger than the caches. Each figure is the best of five passes.

#[allow(dead_code)]
#[path = "../src/servers/parity.rs"]
mod parity;

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use parity::Shape;

const STRIPE: usize = 1 << 20;

fn main() {
    sheaf_net::retain_buffers(64 * STRIPE);
    let data: Bytes = (0..1 << 30).map(|n| sheaf_core::codec::scramble(n) as u8).collect();
    println!("group  write  rebuild one  rebuild two");
    for (width, parity) in [(8, 1), (8, 2), (16, 2)] {
        let shape = Shape { width, parity, length: STRIPE };
        let write = cost(&data, width, |group| drop(black_box(shape.complete(group))));
        // The cost does not depend on the bytes, so the lost stripes stand in for the parity.
        let rebuild = |lost: usize| {
            cost(&data, width, |group| {
                let others: Vec<_> = (lost..).zip(group).collect();
                (0..lost).for_each(|target| drop(black_box(shape.rebuild(target, &others))));
            })
        };
        let two = if parity == 2 { format!("{:.3}", rebuild(2)) } else { String::new() };
        println!("{width:>2}+{parity}   {write:.3}  {:>11.3}  {two:>11}", rebuild(1));
    }
}

fn cost(data: &Bytes, width: usize, work: impl Fn(Vec<Bytes>)) -> f64 {
    let pass = |_| {
        let began = Instant::now();
        for group in data.chunks(width * STRIPE) {
            work(group.chunks(STRIPE).map(|stripe| data.slice_ref(stripe)).collect());
        }
        began.elapsed().as_secs_f64() * 1e9 / data.len() as f64
    };
    (0..5).map(pass).fold(f64::MAX, f64::min)
}
