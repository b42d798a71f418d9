#!/usr/bin/python3
"""Rows 182 and 243. Sheaf 0.3.0 takes a later format for damage, so its `resume` would pass over such a checkpoint, and its next save
would set that aside. Whatever this build has saved, on top of a checkpoint of 0.3.0 or of its own, 0.3.0 must get the newest or be
refused."""
import os

from saving import Model
from steps import HERE, RELEASE, SCRATCH, Folder, attempt, client, fixture, require, run, verdict

last_release, resumer, wrong = fixture("BUILD_0_3"), client(HERE.parent / "folder/resumer.c"), []
AS_0_3 = {"LD_PRELOAD": str(last_release / "libsheaf.so")}


def numbers(store, name):
    return sorted(int(entry) for entry in os.listdir(store.dir / f"{name}.sheaf") if entry.isdigit())


def check(what, store, name, may_refuse=False):
    *older, newest = numbers(store, name)
    require(older, f"{what} has no older checkpoint to go back to")
    job = attempt(resumer, name, "first", **store.env | AS_0_3)
    status, number = map(int, job.stdout.split()[:2])
    if "passing over" in job.stderr or (status == 0 and number != newest) or (status != 0) != may_refuse:
        wrong.append(f"{what}: the newest is {newest}, and 0.3.0 gives status {status} and checkpoint {number}")


(SCRATCH / "input").write_bytes(bytes(range(256)) * 4096)
for settings in {}, {"SHEAF_FORMAT": "flat"}, {"SHEAF_COMPRESS": "on"}, {"SHEAF_KEEP_EVERY": "2"}:
    store = Folder(**settings)
    run(last_release / "sheaf", "import", SCRATCH / "input", "f", **store.env)
    run(resumer, "f", "half:2", **store.env)
    check(f"a partial save with {settings}", store, "f")

arrays, store = Folder(), Folder()
run(client(HERE.parent / "interfaces/two_maps.c"), 100, 0, **arrays.env)
require(arrays.sheaf("export", "f", SCRATCH / "arrays.nc", "--format", "netcdf").returncode == 0, "the export has failed")
run(last_release / "sheaf", "import", SCRATCH / "input", "f", **store.env)
run(RELEASE / "sheaf", "import", SCRATCH / "arrays.nc", "f", "--format", "netcdf", **store.env)
check("arrays with a fill value", store, "f")

for steps, is_in_doubt in ("whole:2", False), ("field:2:0 field:2:1 field:2:2", False), ("field:2:0 crash", True):
    model = Model("segments")
    model.job("whole:1"), model.job(steps)
    check(f"closes through MPI-IO ({steps})", model.store, model.name, may_refuse=is_in_doubt)
verdict(not wrong, "; ".join(wrong) or "0.3.0 gets the newest, or is refused")
