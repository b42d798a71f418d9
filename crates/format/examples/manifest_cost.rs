//! The size, time and peak memory of a 4 TB manifest, as it is stored and in the wire's encoding.

use std::sync::Arc;
use std::time::Instant;

use sheaf_core::band::Band;
use sheaf_core::codec::{self, scramble};
use sheaf_core::image::{Blob, Group, Index, Manifest, Part, Segment, Stripe};
use sheaf_core::{AttemptId, Boot, ByteRange, Call, Epoch, ObjectId, RunId, ServerId};
use sheaf_format::Stored;

const SEGMENTS: u64 = 15_000;
const SEGMENT_BYTES: u64 = 256 << 20;
const PARTS_A_SEGMENT: u64 = 10;

fn band(number: u64) -> Band {
    let attempt = AttemptId { run: RunId(scramble(0)), call: Call(1) };
    let object = ObjectId { attempt, epoch: Epoch(number as u32), serial: 0 };
    let part = |nth| {
        let server = (number + nth) % 200;
        let (boot, bytes) = (Boot(scramble(server)), SEGMENT_BYTES / 9);
        Part { server: ServerId(server as u16), object, boot, bytes }
    };
    let parts: Vec<_> = (0..PARTS_A_SEGMENT).map(part).collect();
    let stripe = |part: &Part| Stripe { server: part.server, object, slot: 28, checksum: !0 };
    let stripes = parts.iter().take(3).map(stripe).collect();
    let groups = vec![Group { length: 1 << 17, stripe_length: 1 << 16, stripes }];
    let (hull, index) =
        (ByteRange::at(number * SEGMENT_BYTES, SEGMENT_BYTES), Index::Stored(Blob::Groups(groups)));
    Band::whole(Arc::new(Segment {
        id: object,
        hull,
        bytes: SEGMENT_BYTES,
        shrinkage: 0,
        has_directory: false,
        index,
        parts,
    }))
}

fn measure<T>(name: &str, work: impl Fn() -> T) {
    let peak = allocation_counter::measure(|| drop(work())).bytes_max as f64 / 1e6;
    let time = |_| {
        let (start, _result) = (Instant::now(), work());
        start.elapsed()
    };
    let mut times: Vec<_> = (0..21).map(time).collect();
    times.sort();
    println!("{name}: median {:.1?}, peak {peak:.1} MB", times[times.len() / 2]);
}

fn main() {
    let manifest = Manifest::unfilled(vec![(0..SEGMENTS).map(band).collect()]);
    let (stored, wire) = (manifest.encode(), codec::encode(&manifest));
    println!("bytes: stored {}, postcard {}", stored.len(), wire.len());
    measure("encode, stored", || manifest.encode());
    measure("encode, postcard", || codec::encode(&manifest));
    measure("decode, stored", || Manifest::decode(&stored).expect("it was just encoded"));
    measure("decode, postcard", || codec::decode::<Manifest>(&wire).expect("it was just encoded"));
}
