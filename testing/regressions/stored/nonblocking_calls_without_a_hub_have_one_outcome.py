#!/usr/bin/python3
"""Promise 2. Rank 0 has too few descriptors for a connection from each rank, so each makes its part of a nonblocking collective call alone.
A read must see the write before it, one rank's bad offset must fail a call on all, and no part of a failed write may be committed."""
from steps import *

RANKS, LIMIT = 10, 72
OTHERS = ",".join(map(str, range(1, RANKS)))


def case(mpi, rank_variable):
    steps = ["open a world new sheaf:f", "iwrite_all a 0+ 4 a", "wait", f"iread_all a 0 {4 * RANKS}", "wait", "close a",
             "open a world old sheaf:f", "0: iread_all a -1 4", f"{OTHERS}: iread_all a 0 4", f"{OTHERS}: wait",
             "0: iwrite_all a -1 4 x", f"{OTHERS}: iwrite_all a 0+ 4 x", f"{OTHERS}: wait", "close a"]
    limited = f'[ "${rank_variable}" != 0 ] || ulimit -n {LIMIT}; exec "$@"'
    folder = Folder()
    with Launch(folder, ["sh", "-c", limited, "sh", compiled(HERE / "steps.c", cc=f"mpicc.{mpi}"), *steps], RANKS, mpi) as job:
        require(job.ends(300), f"the job did not end: {job.err()[-300:]}")
    of = lambda key, *indexes: [line[key] for line in Steps.lines(job) if line["step"] in indexes]
    require(of("class", 5) == [0] * RANKS, f"the first close failed: {job.err()[-300:]}")
    whole = f"a*{4 * RANKS}"
    reads, writes = of("class", 7, 9), of("class", 10, 12)
    print(f"{mpi}: the ranks read {of('found', 4)}. The bad read gave {reads}, the bad write {writes}, and the file has {exported(folder, 'f')}")
    is_one_error = all(reads + writes) and len(set(reads + writes)) == 1
    return set(of("found", 4)) == {whole} and is_one_error and exported(folder, "f") == whole


holds = case("openmpi", "OMPI_COMM_WORLD_RANK") & case("mpich", "PMI_RANK")
verdict(holds, "every call had one outcome" if holds else "ranks read old bytes, or had different outcomes")
