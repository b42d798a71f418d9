# The command's log lost an event now and then

**Showed.** In about 1 move of all servers in 50, on a busy machine, one server never logged `server_moved`. The set-up of the `old_hosts_*` scripts then failed.

**Wrong guesses.** A claim that is confirmed too late, and a hang in `take_number`. But a server's ledger waits for no confirmation. And in two of three
failures, out of 150 moves, the very server that had not logged its move became the maintenance server a moment later. So it had moved, and only the line was missing.

**Cause.** The log and the counting of events each had a filter of their own, by `with_filter`. Such a filter leaves its answer in the thread, and the event that follows clears it.
Each request asks `tracing::enabled!`, which no event follows. That answer is normally cached. But a thread that asks while another asks for the first time reaches the filters,
and they then drop its next event, whatever that is and however much later it comes. So any role could lose one line for each thread, with its count in the metrics.

**Fix.** One layer counts each event and then filters it, and keeps nothing between calls (`cli/src/logging.rs`). Then none of 300 moves lost its line, 25 at a time as before.

**Test.** `no_event_is_lost_after_a_question_about_another`. The same steps lose the event with the former filters.
