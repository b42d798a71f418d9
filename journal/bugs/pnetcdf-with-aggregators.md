# PnetCDF with aggregators lost confirmed writes

**Showed.** With PnetCDF 1.15's hint `nc_num_aggrs_per_node`, fill values overwrote later writes, a redefinition lost writes, and a rank read zeros after a sync.
Every call succeeded. A crash committed half a save, and a refused create hung.

**Found by.** A tester who ran PnetCDF's own tests.

**Cause.** Only the aggregators open the file together. Each other rank has a handle of its own, which to the layer is a separate open. So its close committed, and no refusal reached it.

The wrong bytes had a deeper cause, which needs no PnetCDF. An open keeps small writes in memory, and they take their place in the draft when they are stored.
A barrier did not store them, so they could land on top of what another open wrote after it. So could a process's own writes, through two opens by different ranks.

**Fix.** The layer forces the hint to 0. It does so for all files, since a static PnetCDF reads its hints before the layer sees a path.
To tie the lone handles to the shared open instead would need PnetCDF's communicator, which a static one never shows.

Before a barrier with ranks outside an open, that open stores what it holds, and afterwards it looks at the draft again. Before a call through one of a process's opens, its others do likewise.
To store only if the draft has another member lost: that member may open after the barrier. Messages other than barriers still order no writes of separate opens, as MPI allows.

**Test.** The five scripts that use `stored/pnetcdf_aggregated.py`, and `stored/older_write_of_one_open_overtakes_anothers`.

**Cost.** PnetCDF's aggregation is lost under the layer. An open by some ranks that has written makes a revision at the next barrier with others, and one request at its next use.
A process with two opens of one file makes a revision whenever it turns from writing through one to using the other. Not timed.
