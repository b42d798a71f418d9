#!/usr/bin/python3
"""Row 290: every dataset and written value arrives, or the error names it. The netCDF library passes over an attribute of a type that it
lacks and the cells beyond a dimension's end, and HDF5 gives fill values for a virtual dataset whose source has gone. Each must be named,
and `--without` must then let the rest in. Variables with chunks of any shape, some of them larger than the library's cache, must arrive."""
import numpy as np

from common import SCRATCH, python_with_sheaf, run
from kit import Folder, verdict

WRITER = """
import h5py, numpy as np, sys
with h5py.File(sys.argv[1], "w") as file:
    t = file.create_dataset("t", data=np.arange(4.0))
    exec(sys.argv[2])
"""
SCALE = "x = file.create_dataset('x', data=np.arange(3.0)); x.make_scale(); "
UNFIT = {
    "t:is_wet": "t.attrs['is_wet'] = True",
    ":phase": "file.attrs['phase'] = 1j",
    "t:NAME": "t.attrs['NAME'] = 'heat'",
    "mask": "file['mask'] = np.ones(4, bool)",
    "long": SCALE + "file.create_dataset('long', data=np.arange(5.0)).dims[0].attach_scale(x)",
    "view": "at = h5py.VirtualLayout((4,), 'f8'); at[:] = h5py.VirtualSource('gone.h5', 'a', (4,)); "
            "file.create_virtual_dataset('view', at)",
    "packed": "file.create_dataset('packed', data=np.arange(400.0), compression='lzf')",
}
CHUNKED = {
    "in columns": ("t3", (30, 300, 301), (30, 7, 9)),
    "in single series": ("t3", (6, 90, 91), (6, 1, 1)),
    "in bricks": ("t3", (31, 200, 201), (4, 64, 50)),
    "in one large chunk, named like a dimension": ("_nc4_non_coord_x", (9, 1000, 1000), (9, 1000, 1000)),
}
MERE_DIMENSION = "file.create_dataset('x', (9,), 'f4').make_scale('This is a netCDF dimension but not a netCDF variable.         9'); "


def imported(*options):
    store = Folder()
    return store, store.sheaf("import", SCRATCH / "in.h5", "f", "--format", "netcdf", *options)


wrong = []
for name, code in UNFIT.items():
    run(*python_with_sheaf(), "-c", WRITER, SCRATCH / "in.h5", code)
    whole, rest = imported()[1], imported("--without", name)[1]
    if whole.returncode == 0 or f"--without '{name}'" not in whole.stderr or rest.returncode:
        wrong.append(f"{name}: {whole.stderr.strip() or 'imported in silence'} {rest.stderr.strip()}")
for case, (name, shape, chunk) in CHUNKED.items():
    cells = f"np.arange({np.prod(shape)}, dtype='>f8').reshape({shape})"
    code = f"del file['t']; file.create_dataset('{name}', data={cells}, chunks={chunk}, compression=1, shuffle=True)"
    run(*python_with_sheaf(), "-c", WRITER, SCRATCH / "in.h5", MERE_DIMENSION + code)
    store, done = imported()
    if done.returncode or store.sheaf("export", "f", SCRATCH / "out").returncode:
        wrong.append(f"{case}: {done.stderr.strip()}")
    elif not np.array_equal(np.fromfile(SCRATCH / "out"), np.arange(np.prod(shape))):
        wrong.append(f"{case}: the cells are wrong")
    for written in SCRATCH.glob("out*"):
        written.unlink()
verdict(not wrong, "; ".join(wrong) or "all is imported, or named")
