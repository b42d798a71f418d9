"""Compares the MPI-IO library with ROMIO, in turn, on the cases of mpiio_cases.c. Prints seconds.

python3 bench/scripts/mpiio_paths.py target/release DIR[,DIR...] [--cases REGEX] [--ranks 8] [--mib 256]

Several DIRs are one folder as different mounts show it. Reads start from a cold cache.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

BULK = [f"{shape}-{way}" for shape in ["records", "blocks"] for way in ["collective", "independent"]]
# The steps of each case. Every step is timed, unless it has no label.
CASES = {
    **{name: [("write", name, "write"), ("read", name, "read")] for name in [*BULK, "tiny-collective"]},
    "again": [
        (None, "blocks-collective", "write"),
        ("overwrite", "blocks-collective", "write"),
        ("overwrite-records", "records-independent", "write"),
        ("reopen", "reopen", "write"),
        (None, "blocks-collective", "read"),
    ],
    **{name: [("all", name, "write")] for name in ["files", "hdf5", "netcdf"]},
}
LAUNCH = "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca io romio321"


def empty_caches(dirs):
    for file in (file for dir in dirs for file in [*dir.glob("file"), *dir.glob(".sheaf/data/*/*")]):
        with file.open("rb") as opened:
            os.fsync(opened)
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def control_cluster(options, method, verb, dir):
    if method == "cluster":
        subprocess.run([options.build / "sheaf", verb, dir], check=True, stdout=subprocess.DEVNULL)


def run_case(options, program, method, steps):
    """The seconds of each of the steps that has a label."""
    dirs = [Path(dir) / "mpiio-paths" for dir in options.dirs.split(",")]
    paths = ",".join(str(dir / "file") for dir in dirs)
    settings = []
    if method != "romio":
        settings = [f"LD_PRELOAD={options.build.resolve()}/libsheaf_mpiio_openmpi.so"]
    if method == "paths":
        settings.append("SHEAF_PATHS=" + ":".join(map(str, dirs)))
    if method in ["flat", "segments"]:
        settings += [f"SHEAF_STORE={dirs[0]}", f"SHEAF_FORMAT={method}", "SHEAF_INTERFACE=lo"]
    if method == "cluster":
        settings.append(f"SHEAF_CLUSTER={dirs[0]}/cluster.toml")
    if method not in ["romio", "paths"]:
        paths = "sheaf:file"
    launch = [*LAUNCH.split(), "-n", str(options.ranks), "env", *settings, program]
    dirs[0].mkdir()
    try:
        control_cluster(options, method, "up", dirs[0])
        for label, name, verb in steps:
            empty_caches(dirs)
            seconds = float(subprocess.check_output([*launch, name, verb, str(options.mib), paths]))
            if label:
                yield label, seconds
    finally:
        control_cluster(options, method, "down", dirs[0])
        shutil.rmtree(dirs[0])
        subprocess.run(["sync", "-f", dirs[0].parent], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("dirs")
    parser.add_argument("--cases", default="")
    parser.add_argument("--methods", default="romio,paths", help="of romio, paths, flat, segments and cluster")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--mib", type=int, default=256, help="for each rank")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        program, source = f"{scratch}/cases", Path(__file__).with_name("mpiio_cases.c")
        hdf5 = subprocess.check_output("pkg-config --cflags --libs hdf5-openmpi".split(), text=True)
        compile = ["mpicc.openmpi", "-O2", "-fno-strict-aliasing", source, *hdf5.split(), "-lpnetcdf"]
        subprocess.run([*compile, "-o", program], check=True)
        for case in filter(re.compile(options.cases).search, CASES):
            times = {}
            for method in options.methods.split(",") * options.runs:
                for label, seconds in run_case(options, program, method, CASES[case]):
                    times.setdefault(label, {}).setdefault(method, []).append(f"{seconds:.3f}")
            for label, methods in times.items():
                shown = (f"{method} {' '.join(all)}" for method, all in methods.items())
                print(f"{case} {label}:", " | ".join(shown), flush=True)


main()
