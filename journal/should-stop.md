# Stopping before the time limit

A model asks in every step, so asking must be cheap. And it must not wait for a save in the background: `job.find` took 0.219 s behind one, and 0.004 s otherwise.

| option | verdict |
| --- | --- |
| An ordinary call | Calls are numbered, and a job makes one at a time. Each also writes its outcome to the catalog |
| A second job for the question | Twice the leaders, links and joins, and still a record for each answer |
| Each rank reads its own clock | No agreement: one rank saves while another computes |
| **A poll through the same tree, with numbers of its own** | Chosen (`core/tree/poll.rs`). One message up and one down on each edge |

Nothing records a poll. So if the root dies while it answers, some ranks have the answer and others an error. No two have different answers, and the run is lost either way,
so the former get the error from their next call. Making that exact would take the catalog's write that we set out to avoid.

A poll has state of its own in the leader. In the leader's common state each vote would wake the request of every rank that waits in a save. Pings and the watch for silence begin only after 100 ms.

## The margin

If the job goes on, it needs one more gap and one more save. We allow 1.5 times the longest of each so far, which stays below two of each. The time before the first question is
left out, since a model's start is not repeated. A job that has neither loaded nor saved knows nothing of its save's length. A fixed guess of minutes would stop short jobs at once,
so the reserve is a hundredth of the job's time, between 1 s and 240 s.
