# A save with no waste and no tail

## The problem

[A sixteenth of Cirrus-9](where-the-time-goes.md) sent 1.20 to 1.22 bytes for each one saved, where parity needs 1.125. With separate aggregators it ended with 35 s
in which hardly anything moved.

## The rig

One machine under load cannot show that, so the simulator got machines that take time to move a stripe (`testing/sim/src/world/paces.rs`). Connections take turns, and
sending and receiving share one core. Servers take 134 to 266 MB/s and nodes 320 to 480, or 240 for one in 16. Every speed changes by up to a quarter every
few seconds, with a hiccup of up to 0.3 s. The first dial between two machines takes up to 1 s. Disks take no time, and only the transfer is played.

    cargo run -p sheaf-sim -- --scenario uneven-long --replay 2 --log warn
