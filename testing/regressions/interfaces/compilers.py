"""Builds the Fortran module with a compiler, and runs the programs that check it."""

import glob
from pathlib import Path

import numpy as np
from common import HERE
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, attempt, require, run

HEAPS = {
    "glibc": {},
    "glibc with 100 MB free": {"HOLES": "1"},
    "glibc without trimming": {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": "-1", "MALLOC_TOP_PAD_": str(128 << 20)},
}
for allocator in "jemalloc", "tcmalloc_minimal":
    for path in glob.glob(f"/usr/lib/*/lib{allocator}.so.?"):
        HEAPS[allocator] = {"LD_PRELOAD": path}


def build(compiler, source, *flags):
    """The program of `source`. One script has one compiler."""
    in_scratch = ["env", "-C", SCRATCH, compiler, "-O2"]
    if not (SCRATCH / "sheaf.o").exists():
        run(*in_scratch, "-c", Path("bindings/fortran/sheaf.f90").resolve())
    library = [f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-Wl,--allow-shlib-undefined"]
    run(*in_scratch, *flags, Path(source).resolve(), "sheaf.o", "-o", "model", *library)
    return SCRATCH / "model"


def failed_checks(compiler):
    """What the module's own tests find wrong."""
    failed = []
    for name in "interface", "copies", "types", "maps", "restarts":
        source = f"bindings/tests/{name}.f90"
        done = attempt(RELEASE / "sheaf", "run", "-n", 3, "--", build(compiler, source), **Folder().env)
        failed += done.stdout.splitlines()
        if done.returncode:
            failed.append(f"{source} ended with {done.returncode}: {done.stderr[-300:]}")
    return failed


def wrong_restarts(compiler, heaps):
    """The ways and heaps in which two_components.F90 does not get its cells saved, or not loaded."""
    wrong = []
    for way in "SCRATCH", "LOCAL", "COPY":
        model = build(compiler, HERE / "two_components.F90", f"-D{way}")
        for heap in heaps:
            folder = Folder()
            done = attempt(model, **folder.env, **HEAPS[heap])
            lines = [tuple(map(int, line.split())) for line in done.stdout.splitlines()]
            is_right = len(lines) == 24 and all(line[1:] == (OK, OK, 0) for line in lines)
            if done.returncode or not is_right or not all(holds_its_cells(folder, line[0]) for line in lines):
                wrong.append(f"{way} with {heap}")
    return wrong


def holds_its_cells(folder, count):
    require(folder.sheaf("export", f"sea{count}", SCRATCH / "out").returncode == 0, "the export failed")
    return np.array_equal(np.fromfile(SCRATCH / "out"), np.r_[-np.arange(1, count + 1), np.arange(1, count + 1)])


def accepted_results(heaps, sizes):
    """The sizes and heaps with which freed_result.f90 is not refused its first save, or is refused its second, and what it does."""
    model, wrong = build("gfortran", HERE / "freed_result.f90"), []
    for heap in heaps:
        for cells in sizes:
            folder = Folder()
            done = attempt(model, cells, **folder.env, **HEAPS[heap])
            statuses = done.stdout.split()
            if done.returncode or statuses not in ([str(INVALID), str(OK)], [str(OK)] * 2):
                wrong.append(f"{cells} cells with {heap}: statuses {statuses}, exit status {done.returncode}")
            elif warm_cells(folder, 2) != cells:
                wrong.append(f"{cells} cells with {heap}: the variable's save differs")
            elif statuses[0] == str(OK):
                # The first save also has a variable of two cells.
                wrong.append(f"{cells} cells with {heap}: saved {'right' if warm_cells(folder, 1) == cells + 2 else 'wrong'} cells")
    return wrong


def warm_cells(folder, checkpoint):
    """How many cells of a checkpoint of freed_result.f90 have the value that it gives to all."""
    require(folder.sheaf("export", "f", SCRATCH / "out", "--checkpoint", checkpoint).returncode == 0, "the export failed")
    return np.count_nonzero(np.fromfile(SCRATCH / "out") == 280)
