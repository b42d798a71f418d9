# A checkpoint could be read and changed on the wire

**Showed.** With default settings, a relay read a save's bytes. One that changed five of them, and kept their CRC, got a checkpoint with five wrong bytes and `SHEAF_OK`, on servers and in a folder.
Between the ranks of the MPI-IO layer it moved the shared pointer, which left a hole in the file.

**Found by.** A tester of the known bugs.

**Cause.** Bulk data had [only a checksum](../transport.md) unless a cluster asked for more, and a folder could not ask. The layer's hub sent everything in the clear, its secret included.

**Fix.** `encrypt` is on by default, and a folder encrypts unless `SHEAF_ENCRYPT` is off. Between machines the hub speaks mutual TLS, with a key that reaches the ranks through MPI (`hub/wire.rs`).
Whoever can read MPI's messages learns that key, and has the program's data anyway.

**Test.** `servers/checkpoint_bytes_cross_the_network_in_the_clear`, `folder/bytes_cross_between_nodes_in_the_clear`, `interfaces/bytes_that_are_changed_on_the_wire_are_saved` and `stored/hub_talks_in_the_clear_between_machines`.
`servers/earlier_builds_cluster_file_sends_bytes_in_the_clear` shows an upgraded cluster, and is expected to fail.

**Cost.** [Processor time](../transport.md#sealed-by-default), and a handshake for each connection to a hub. Earlier builds wrote `encrypt = false` into every new cluster file, so an operator must remove that line.
