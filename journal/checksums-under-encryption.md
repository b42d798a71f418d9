# Bulk data has its sender's checksum, also under encryption

**The problem.** Bulk data had a checksum only in the clear, since TLS guards the wire. When encryption became the default, a server stopped comparing a stripe with its writer's checksum.
A bit that flipped in its receive buffer was summed, stored, read back and confirmed. After the loss of one other server nothing was readable: `servers/sealed_write_is_not_checked_against_its_writer`.

| option | hops that are checked | cost |
| --- | --- | --- |
| send a checksum only where the sender already has one (56a7aa11) | to a server, and whole stripes back | none for a save |
| **always send one between machines** | those, a leader to an aggregator and back, parts of stripes, and relays | one CRC-32C at each end of the added hops: 0.014 s/GB in cache and 0.10 from memory, by a microbenchmark, where an aggregator takes 1.3. Not measured in a save |

The second was chosen. With the first, the default still checked less than `trust_network` does, and the frame needed a flag. A save with aggregators in the job that gathers by node has none of the added hops.

A rank's bytes reach its leader through shared memory or a local socket, with no checksum in any setting. The first one is made when they leave the node or are stored. Memory that fails before that is the model's own risk too.

**The old key.** Earlier builds wrote `encrypt = false` into every cluster file, so an upgraded cluster stayed in the clear without anybody's choice. A warning would have left it so. The key is now ignored, and only `trust_network = true` turns encryption off.
A new file has neither key, so an earlier build can still read it and say that the protocols differ.
