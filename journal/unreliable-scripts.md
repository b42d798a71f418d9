# Regression scripts that failed now and then

## The problem

About 700 scripts run side by side, and a whole run often failed in one of them, each time another. Each passed when it was run again.

## Signals for the dead

The machine has 32,768 process ids, which threads use too. The tests start 1,000 to 1,900 a second and keep 8,000 to 15,000 alive, so an id comes round
in about 25 s. Three scripts killed a process by an id that had been free for seconds, in every run. If a thread of another test had it by then, that test lost a process.
A copy of the kit that logged each signal to a dead process found them. No failure was traced to such a kill, since the victim shows nothing of its cause.

The kit now keeps the time at which a process began beside its id, as `sheaf down` does.

| option, not built | why not |
| --- | --- |
| a namespace of process ids for each script | It needs one of mounts too, whose copy of the others' mounts keeps those alive |
| the script adopts orphans, and never reaps them | Sheaf would meet zombies where users have none |

## A node that was too quick

`stuck_strands_of_a_whole_node` missed with "no file was stuck". The guess was load, and 54 tries did not show it again. It was the opposite.
If the healthy node's task takes `t`, the stuck task is raced after 8`t` + 0.6 s, and its file counts as late after about 1.6 s. In memory and at top priority
`t` was 0.12 to 0.29 s in eight saves, and the one of 0.123 s missed. Sheaf is right either way. The shim now makes `t` half a second at least.

## The others

| script | cause |
| --- | --- |
| `reset_in_atomic_mode_loses_the_file` | It had to list the machine's sockets during a sleep of 2 s, and probably came too late. The write is now held until then |
| the four with a full catalog | Each tried a port by listening on it before it had claimed it, which could keep another's server from starting |
| `full_heap_aborts_a_thread_or_a_long_job` | [a bug](bugs/filling-the-reserve-aborted-a-job.md) |
| `grown_catalog_breaks_server_memory` | [a bug](bugs/idle-buffer-took-a-server-past-its-memory.md) |

## A meeting that did not wait

`slurm/second_program_of_a_task_joins_the_first_ones_draft` hung once in the whole suite. Four copies side by side all hung within three runs, each with one rank in Open MPI's own `MPI_Init` of the second program, and the others gone.

The tasks meet between their two programs, because Open MPI 4.1 under Slurm's PMIx hangs if one begins while another is still ending. They met at files in the store's folder,
and the script launches twice there. So in the second launch the marks were there already, and nobody waited. Each launch now has a place of its own.

| the first program | the marks | launches that hung |
| --- | --- | ---: |
| saves a stored file | are fresh | 0 of 25 |
| saves a stored file | are stale | 4 of 10 |
| has no Sheaf, and two ranks sleep for 0.15 s | are fresh | 0 of 25 |
| has no Sheaf, and two ranks sleep for 0.15 s | are stale | 4 of 5 |

With that fix, 214 of 215 runs held and none hung. The other one missed, for a fault that is Open MPI's alone: at a load above 100, about one second program in 100 calls a null pointer in `MPI_Init`,
from `mca_btl_tcp`. The core has the same stack without Sheaf. That is not fixed.

## Margins that are still thin

| script | measured | limit |
| --- | --- | ---: |
| `mpi_read_refused_late` | 28 to 52.5 s in about 110 reads. Slow tries of up to 12 s follow the 24 s | 60 s |
| `slow_full_folder_is_searched_again_before_a_refusal` | 45 to 47 s | 60 s |
| `many_open_files_exceed_the_memory_limit` | 52 to 115 s in all, and 342 s at a load of 480 | 400 s for one job |
| `repair_holds_every_manifest_in_memory` | 311 to 488 s | 900 s |
| `busy_aggregator_beside_a_dead_one_fails_reads` | 26 to 52 s. It passed the limit once, when it was starved of processors | 200 s |
