#!/usr/bin/python3
"""Promise 13. On a disk of 13 MiB, a job replaces a file of 4 MiB, and the old version stays. The job then writes 8 MiB with fwrite,
at once or in small pieces. That fits without the layer."""
from rig import MiB, Mpi, SCRATCH, program, require, runs, small_disk, verdict

SOURCE = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int count, char **words) {
    static char bytes[8 << 20];
    size_t piece = atoi(words[1]);
    MPI_File file;
    memset(bytes, 'b', sizeof bytes);
    MPI_Init(&count, &words);
    MPI_File_open(MPI_COMM_WORLD, "rst", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, bytes, 4 << 20, MPI_BYTE, MPI_STATUS_IGNORE);
    if (MPI_File_close(&file)) return 2;
    FILE *history = fopen("history", "w");
    for (size_t done = 0; done < sizeof bytes; done += piece) fwrite(bytes, 1, piece, history);
    fclose(history);
    return MPI_Finalize();
}
"""
(SCRATCH / "streams.c").write_text(SOURCE)
client = program("mpich", SCRATCH / "streams.c")
found = []
for piece in [8 * MiB, 64]:
    where = small_disk("13m")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    job = Mpi("mpich", 1, where, [client, piece], paths=where / "rst").wait(200)
    require(job.is_clean and "1 file committed" in job.err, f"the job: {job}: {job.err}")
    found.append(runs(where / "history"))
verdict(found == [f"b{8 * MiB}"] * 2, f"the streams have {found}")
