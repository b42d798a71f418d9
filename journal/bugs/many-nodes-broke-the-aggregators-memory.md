# Many nodes broke the aggregator's memory

**Showed.** With one job on 4,096 nodes, an aggregator peaked at 274 MB, of 256.

**Found by.** The outside review.

**Cause.** Each node that it pulled from took about 27 KB, which no budget counted.

**Fix.** Runs and their links are counted (`aggregator/overhead.rs`). What passes 16 MiB comes out of the budgets for windows and transit, and out of the idle buffers,
down to a quarter of each. Nothing waits for that, and a request for more than is left still gets its turn. Closing idle links lost: it would take a handshake for each parcel.

That quarter is reached at about 4,000 links, and by estimate the limit was still passed at about 7,000, counted over all jobs. Now about 6,300 are kept at most.
Beyond that, the links of jobs that have no task are closed, and then a further link lasts only for its request.

**Limit.** The list of a job's nodes takes some hundreds of bytes for each, and stays while the job is joined. With some hundreds of thousands of nodes in all jobs together, those lists alone pass the limit.

**Test.** `links_to_thousands_of_nodes_come_out_of_the_budgets_for_data`; `an_aggregator_keeps_no_more_links_than_it_has_memory_for`; `servers/many_nodes_break_aggregator_memory`, which must run alone, and peaks at 174 MB.

**Cost.** With more than about 550 links an aggregator has fewer windows on their way, and two at the least. Beyond 6,300, each parcel from a further node costs a handshake. Not measured.
