#!/usr/bin/python3
"""Promise 90. Only symbols tell an unfinished save of HDF5's, netCDF's or PnetCDF's from a whole one. A stripped program that has one of
them linked in must be refused when it opens a file for writing, be told why, and leave the last save. It must still read. A stripped
program whose libraries are shared must save, even if it quotes their settings or a usual error."""
import shutil

from hdf5_endings import HERE, ROUTES, SCRATCH, Run, compiled, hdf5_program, run, verdict

HDF5_STEPS, PNETCDF_STEPS = ("create a b close finalize", "show finalize"), ("whole", "")


def with_text(source, text):
    """The source of the same program, with `text` before it."""
    path = SCRATCH / f"{len(text)}_{source}"
    path.write_text(f'{text}\n#include "{HERE}/{source}"\n')
    return path


# Debian has no static netCDF for MPI, so this stands in for its table of messages.
NETCDF = """const char *nc_strerror(int status) { return status ? "NetCDF: Can't open HDF5 attribute" : "No error"; }"""
SETTINGS = 'const char *variables[] = {"HDF5_MPI_OPT_TYPES", "PNETCDF_SAFE_MODE", "NetCDF: HDF error"};'
# Each program, how it saves and reads, and the library for which it must be refused once it is stripped.
CASES = [
    (hdf5_program("hdf5_last_steps.c", linking="static"), HDF5_STEPS, "HDF5"),
    (hdf5_program(with_text("hdf5_last_steps.c", NETCDF)), HDF5_STEPS, "netCDF"),
    (compiled(HERE / "pnetcdf_pending.c", "-l:libpnetcdf.a", cc="mpicc.openmpi"), PNETCDF_STEPS, "PnetCDF"),
    (hdf5_program(with_text("hdf5_last_steps.c", SETTINGS)), HDF5_STEPS, None),
    (compiled(with_text("pnetcdf_pending.c", SETTINGS), "-lpnetcdf", cc="mpicc.openmpi"), PNETCDF_STEPS, None),
]
wrong = []
for number, (program, (save, read), library) in enumerate(CASES):
    stripped = shutil.copy(program, SCRATCH / f"stripped{number}")
    run("strip", stripped)
    for route, prefix in ROUTES.items():
        saves = Run(program, prefix)
        saves.job(1, save)
        saves.program = stripped
        said = saves.job(2, save).err()
        found = saves.job(0, read).out().strip()
        is_right = found == "1 1" and f"has a static {library} and has been stripped" in said if library else found == "2 2"
        if not is_right:
            wrong.append(f"{library or 'shared'}, {route}: the restart read '{found}' after {said[-200:]}")
verdict(not wrong, "; ".join(wrong) or "just the stripped static programs were refused")
