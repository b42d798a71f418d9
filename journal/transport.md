# The transport: TLS for what is said, a checksum for what is carried

## The problem

Nobody without the cluster's key may read, write, fence, delete or commit, on any port or local
socket. That calls for mutual TLS. But a checkpoint's bytes cross the network twice and are nearly
all of the traffic, and the processors that move them are the ones that the job is paying for.

## The options

One link, one worker thread at each end, 1 MiB a call and four calls in flight, over loopback.
Each figure is the median of three runs on a 32-core virtual machine that was also doing other work,
with the range in brackets. CPU is for both ends together. The
[raw results](results/transport-loopback.txt) come from `crates/net/examples/loopback.rs`.

| bulk travels | GB/s | CPU s/GB | empty call, µs | dial, ms |
| --- | --- | --- | --- | --- |
| sealed by TLS, over TCP | 2.0 (1.6-2.4) | 0.91 (0.76-1.10) | 75 | 1.0 |
| clear, with CRC-32C, over TCP | 3.3 (2.7-3.3) | 0.49 (0.47-0.54) | 70 | 0.8 |
| clear, over a local socket | 5.4 (3.4-5.9) | 0.30 (0.29-0.53) | 59 | 0.8 |

Most of a call's time goes on waking another core. With both ends on one core it takes 11 or 12 µs.

## The first choice

Heads always travel in TLS 1.3 records. By default bulk follows its head on the same socket in the
clear, which takes about half the processor time: it is written from the caller's buffers and read
into them, and only the first 2 KiB can be copied twice. `encrypt = true` seals bulk as well. The
listener's setting holds for both directions, so a half-edited set of cluster files still works.
Local sockets never seal or checksum bulk.

Mixing the two on one socket means driving rustls by hand, a record at a time. The layout is at the
top of `crates/net/src/os/frame.rs`.

### What clear bulk protects against, and what it does not

| who | can | cannot |
| --- | --- | --- |
| anyone who can connect | use up time and descriptors | make any request, or see any data |
| a faulty cable, card or switch | break the connection | change bulk unnoticed, but for one chance in 2^32 |
| someone who can watch the wire | **read the checkpoint's bytes**, and see sizes and timing | read names, offsets or requests |
| someone who can rewrite packets | **change the bytes in flight**: a CRC is linear, so it can be kept true without being seen | forge, replay or redirect a request, or change a length |

Where the last two are a worry, set `encrypt = true`, on every machine. Every process holds the
same key, so whoever has it is trusted with everything. There is no post-quantum key exchange.

## Sealed by default

A relay then [read and changed a checkpoint](bugs/bytes-in-the-clear.md) under the default settings, and a folder had no setting to prevent it. So bulk is
now sealed unless a site turns that off. These are three runs of the same program, in the optimised debug build, at a load of about 65 on 32 cores.

| bulk travels | GB/s | CPU s/GB |
| --- | --- | --- |
| sealed by TLS, over TCP | 1.40 (1.30-1.43) | 1.13 (1.12-1.14) |
| clear, with CRC-32C, over TCP | 2.81 (2.47-3.06) | 0.42 (0.39-0.44) |
| clear, over a local socket | 4.29 (3.43-4.74) | 0.37 (0.33-0.38) |

Sealing costs 0.7 processor seconds a GB for each hop, where the table above has 0.4, and halves what one link carries. The release build was not measured again.

## What it costs to be idle

- One end of a connection holds 11.6 KB of heap after a large frame, most of it TLS state and
  rustls's smallest buffer. A test keeps it under 16 KB.
- A process with a one-thread runtime and a link to itself has two threads and 336 KB of private
  memory. Its worker did not wake once in two seconds.
- A small frame is one `sendmsg` and one `recvfrom`, according to `strace`.

## Strangers

A listener runs at most 512 handshakes, each for at most 30 s and 8 KiB. When it is full, the oldest
makes way after half a second's grace, so it works through about a thousand stalled connections a
second. A flood faster than that still delays honest clients: that is a job for a firewall.

## What failed, and wrong guesses

- **The libraries' default curve.** A dial took 6 to 7 ms, and `perf` put it in P-384. With P-256
  certificates, which I expected to cut it to a tenth, it still took 3 ms: the key exchange also
  defaulted to P-384. With X25519 it takes 0.8 ms.
- **Grace by the clock.** 1,500 honest clients at once kept the listener so busy that handshakes
  outlasted their grace, and pushed each other out. Grace is now counted in ticks that stretch under
  load, and a dial that is hung up on tries three more times.
- **Clear bulk straight after the head.** Every 2^24 records TLS changes its keys, and may put that
  record after the head, where it would be taken for bulk. Hence the one-byte mark. This was found by
  thought rather than by failure, and a test forces it.
- **A slow head looked like silence.** The sender's pings queue behind it, and the receiver, having
  no request yet, sent none of its own. A head that has begun to arrive now engages the link.
- **A 2 MiB send buffer for local sockets** gave 5.4 GB/s against 4.2 (4.1-4.6) with the default.
  The ranges overlap, so it is kept as likely rather than proven.

Nothing here was measured on a real network.
