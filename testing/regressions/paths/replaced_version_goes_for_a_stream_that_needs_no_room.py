#!/usr/bin/python3
"""Promise 144. On a tight disk, a job closes half a save, rewrites another file in place with fwrite, and dies. That write took no room,
so the replaced version, which is the last whole one, must stay. CONTROL=1 rewrites the file with write."""
import os

from in_place import old_versions
from rig import SCRATCH, MiB, Mpi, program, require, runs, small_disk, verdict

SOURCE = """
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char bytes[1 << 20];

int main(int count, char **words) {
    MPI_Init(&count, &words);
    memset(bytes, 'a', sizeof bytes);
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, bytes, sizeof bytes, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    FILE *means = fopen("means", "r+");
    if (count > 1) write(fileno(means), bytes, sizeof bytes);
    else fwrite(bytes, 1, sizeof bytes, means);
    fclose(means);
    _exit(1);
}
"""
(SCRATCH / "rewrites.c").write_text(SOURCE)
where = small_disk("10m")
(where / "rst").write_bytes(b"o" * 4 * MiB)
(where / "means").write_bytes(b"o" * MiB)
job = Mpi("mpich", 1, where, [program("mpich", SCRATCH / "rewrites.c"), *["write"] * bool(os.environ.get("CONTROL"))]).wait(200)
require(runs(where / "means") == f"a{MiB}" and runs(where / "rst") == f"a{MiB}o{3 * MiB}", f"the job: {job}")
found = old_versions(where, "replaced")
verdict(found == [f"o{4 * MiB}"], f"after a write that took no room, the replaced versions are {found}")
