# An outage of the catalog was taken for a cut

**Found by.** The recorded check, with seed 270211.

**Showed.** Rank 0 froze, and 17 s later the catalog paused for 7 s. The outcome took 39 s, not counting the pause.

**Cause.** A leader whose only neighbour was silent had only the catalog to probe. Without an answer it took itself for cut off, and began to count 22 s again.

**Fix.** After 0.75 s without any answer, it also probes up to five servers (`witnesses` in `core/tree/silence.rs`). Most must answer, and at least two.
They are from different failure domains and machines, which are told apart by the hosts in their addresses. At first any two were enough,
and a tester hid a real cut by cutting off a rack with the node and two servers, so that two short outages ended the job.
Only the count changes. Outcomes still come from the catalog alone.

**Test.** `outages/catalog_outage_restarts_the_count_of_a_silent_rank` and `cut_of_a_rack_adds_to_another_nodes_outage`; `witnesses_are_asked_only_without_other_answers_and_early_enough`, `witnesses_share_a_machine_only_if_the_whole_cluster_does`.

**Cost.** Up to five short connections every 0.75 s from each such leader. A node that is out for over 20 s beside an outage of the catalog now ends its job, as it does without one.
A node that is parted from the rest together with most of those servers does not count as cut off: the others do.
[Nothing changes](own-outage-hides-a-death-or-a-break.md) in a folder, or if all servers are on one machine and the catalog is on another.

**Still open.** Most of five servers can be few of the cluster's: a rack with three of ten still hides a cut, so that two outages of 14 s end a job that survived them before this fix (`outages/cut_with_three_witnesses_adds_to_another_nodes_outage`).
