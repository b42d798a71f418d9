#!/usr/bin/env python3
"""Time `cp` from `sheaf mount` against `sheaf export`, in turn, on each backend and layout.

    bench/scripts/mount.py target/release/sheaf /scratch [BYTES] [CASE...]

Both write to /dev/shm, so that no disk under the copy hides a difference. Every run starts with a new
mount and with none of the store in the page cache, and the two copies are compared. Then the tools of
netCDF and HDF5 read a file through the mount, and in turn export it and read the export.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SHEAF, SCRATCH = map(os.path.abspath, sys.argv[1:3])
BYTES, CHOSEN = (sys.argv[3:4] or ["2GB"])[0], sys.argv[4:]
REPEATS = 3
# A flat file is always exchanged, so it has only the first and the last.
LAYOUTS = {
    "exchanged": ("exchange", "--pattern cirrus"),
    "gathered-8": ("gather", "--pattern cirrus --placement shuffled"),
    "gathered-32": ("gather", "--pattern records --record-bytes 4100 --nodes 32"),
    "holes": ("local", "--pattern holes"),
}
# Each tool, the kind of file, and its rows of 4 MB.
TOOLS = {
    "ncdump": ("ncdump {} > {}", "cdf5", 8),
    "nccopy": ("nccopy {} {}", "cdf5", 250),
    "h5dump": ("h5dump -d t -b LE -o {1} {0}", "nc4", 250),
}


def run(line, **variables):
    began = time.monotonic()
    subprocess.run(line, shell=True, check=True, stdout=subprocess.DEVNULL, env=os.environ | variables)
    return time.monotonic() - began


@contextlib.contextmanager
def store(backend):
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder, contextlib.ExitStack() as stack:
        variables = {"SHEAF_STORE": folder, "SHEAF_FORMAT": backend, "SHEAF_INTERFACE": "lo"}
        if backend == "cluster":
            run(f"{SHEAF} up {folder} --aggregators 0")
            stack.callback(run, f"{SHEAF} down {folder}")
            variables = {"SHEAF_CLUSTER": f"{folder}/cluster.toml"}
        os.environ.update(variables)
        yield Path(folder)
        for name in variables:
            del os.environ[name]


def empty_cache(folder):
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def through_mount(line):
    """The seconds that `line` takes in a new mount, and the mount's peak memory in MB."""
    with tempfile.TemporaryDirectory() as point:
        with subprocess.Popen([SHEAF, "mount", point], stdout=subprocess.PIPE) as mount:
            try:
                mount.stdout.readline()
                seconds = run(f"cd {point} && {line}")
                status = Path(f"/proc/{mount.pid}/status").read_text()
                return seconds, int(status.split("VmHWM:")[1].split()[0]) * 1024 // 10**6
            finally:
                mount.terminate()


def compare(label, folder, by_export, by_mount):
    """Both lines leave their result in `{out}`, with `{work}` to work in."""
    exports, mounts, peaks = [], [], []
    for _ in range(REPEATS):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
            empty_cache(folder)
            exports.append(run(by_export.format(out=f"{work}/exported", work=work)))
            empty_cache(folder)
            seconds, peak = through_mount(by_mount.format(out=f"{work}/mounted"))
            mounts.append(seconds), peaks.append(peak)
            run(f"cmp {work}/exported {work}/mounted")
    shown = [" ".join(f"{each:.2f}" for each in series) for series in (exports, mounts)]
    speed = sorted(exports)[REPEATS // 2] / sorted(mounts)[REPEATS // 2]
    print(f"{label} export {shown[0]} mount {shown[1]} speed {speed:.2f} peak {max(peaks)} MB", flush=True)


def import_netcdf(kind, rows):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
        header = f"netcdf f {{ dimensions: y = {rows}, x = 1000000; variables: int t(y, x); }}"
        run(f"echo '{header}' | ncgen -k cdf5 -o {work}/filled")
        with open(f"{work}/filled", "r+b") as file:
            file.seek(-rows * 4_000_000, os.SEEK_END)
            file.writelines(os.urandom(4_000_000) for _ in range(rows))
        run(f"nccopy -k {kind} {work}/filled {work}/f && {SHEAF} import {work}/f f")


def is_chosen(label):
    return not CHOSEN or any(case in label for case in CHOSEN)


for backend in "cluster", "segments", "flat":
    for layout, (domains, options) in LAYOUTS.items():
        if is_chosen(label := f"{backend} {layout}") and (backend, domains) != ("flat", "gather"):
            with store(backend) as folder:
                run(f"{SHEAF} bench --file f --saves 1 --bytes {BYTES} {options}", SHEAF_DOMAINS=domains)
                compare(label, folder, SHEAF + " export f {out}", "cp f {out}")
    for tool, (line, kind, rows) in TOOLS.items():
        if is_chosen(label := f"{backend} {tool}") and backend != "flat":
            with store(backend) as folder:
                import_netcdf(kind, rows)
                line = line.format("f", "{out}")
                compare(label, folder, f"cd {{work}} && {SHEAF} export f f && {line}", line)
