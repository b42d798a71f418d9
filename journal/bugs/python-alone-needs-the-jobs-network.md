# Python's job of one needs the network of the compute nodes

**Found by.** A tester of the fixes to the clients.

**Showed.** With `SHEAF_INTERFACE=ib0` on a machine that lacks it, `sheaf.load` and `sheaf.save` raise `Invalid`: "cannot listen". They worked before c84fd600, and `sheaf export` still does.

**Cause.** `Settings::alone_at` (crates/sheaf/src/settings.rs) now takes the interface along with the compression, and a leader listens although no other node can join it.
A job of one in C fails in the same way.

**Fix.** `Settings::alone_at` ignores `SHEAF_INTERFACE`. A job that joins by its environment still takes it, whatever its size.

**Test.** `interfaces/python_alone_needs_the_network_of_the_compute_nodes`.

**Cost.** None.
