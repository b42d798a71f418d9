"""Times programs that use MPI-IO, with and without Sheaf, and checks the files that they write.

python3 bench/scripts/mpiio_paths.py target/release --dir DIR [--ior IOR] [--e3sm-io E3SM_IO --e3sm-maps DATASETS]
CEPH_OSD_GIB=4 scripts/with-file-system cephfs python3 bench/scripts/mpiio_paths.py target/release ...

The second form needs no --dir: it deals the ranks to the file system's clients, as if each were a node.
IOR, E3SM-IO and miniWeather must have been built for the MPI that --mpi names. The methods take turns:

  plain                     ROMIO, with a sync before each close
  old                       the library in --old, on an ordinary path
  paths                     this build's library, on an ordinary path
  segments, flat, cluster   this build's library, on a stored file

A time runs from when the last rank starts its first open to when the last close ends (mpiio_stopwatch.c).
Every run has a new directory. Its files must match those of an untimed run of ROMIO on a local disk.
Plain ROMIO can fail that check: in gaps-independent it rewrites gaps from ceph-fuse's stale page cache.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

SOURCES = Path(__file__).resolve().parent
LAUNCH = {
    "mpich": "mpiexec.mpich",
    "openmpi": "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca io romio321",
}
STORED = ["segments", "flat", "cluster"]
METHODS = ["plain", "old", "paths", *STORED]
USUAL_CASES = "^(ior|e3sm|ocean|gaps|reopen|miniweather)"
# A command has this word where it names its file.
FILE = "{file}"
# With these, ROMIO writes only the bytes that it is given. Otherwise it may fill gaps with anything.
EXACT_HINTS = {"romio_cb_write": "disable", "romio_ds_write": "disable"}
# The untimed run writes each piece with a call of its own, so it may take longer than --limit.
REFERENCE_SECONDS = 300
# How long a launcher has to end its ranks, once a run is over its limit.
ENDING_SECONDS = 60
CHUNK = 4 << 20
NONZERO_TO_ONES = bytes([0] + [255] * 255)


@dataclass
class Case:
    command: list
    # An untimed command that makes the file first.
    before: list | None = None
    # Whether the command changes a file that exists, which an ordinary path pays for with a copy.
    reopens: bool = False
    # HDF5 stores the time in a file, so two such files never have the same bytes.
    is_hdf5: bool = False


class Failed(Exception):
    pass


def own_cases(program, mib):
    def command(name, verb="write", mib=mib):
        return [program, name, verb, mib, FILE]

    cases = {"ocean": Case(command("ocean"))}
    # Small pieces are slow, so their files are smaller. That keeps a series on CephFS to minutes.
    cases["gaps-collective"] = Case(command("gaps-collective", mib=max(1, mib // 8)))
    cases["gaps-independent"] = Case(command("gaps-independent", mib=max(1, mib // 64)))
    bulk = [f"{shape}-{way}" for shape in ["records", "blocks"] for way in ["collective", "independent"]]
    for name in [*bulk, "tiny-collective"]:
        cases[name] = Case(command(name))
        cases[f"read-{name}"] = Case(command(name, "read"), before=command(name))
    for name in ["files", "hdf5", "netcdf"]:
        cases[name] = Case(command(name), is_hdf5=name == "hdf5")
    reopened_mib = mib // 4
    whole = command("blocks-collective", mib=reopened_mib)
    cases["reopen-one-word"] = Case(command("reopen", mib=reopened_mib), before=whole, reopens=True)
    cases["reopen-overwrite"] = Case(whole, before=whole, reopens=True)
    return cases


def ior_cases(options):
    # -G fixes the data, which would otherwise depend on the time.
    ior = [options.ior, "-a", "MPIIO", "-w", "-k", "-G", 1, "-o", FILE]
    block_mib = options.mib // 2 // options.ranks
    record = 47008
    records = (options.mib << 20) // 16 // options.ranks // record
    return {
        "ior-blocks": Case([*ior, "-t", "4m", "-b", f"{block_mib}m"]),
        "ior-records": Case([*ior, "-c", "-t", record, "-b", record, "-s", records]),
    }


def e3sm_cases(options):
    def command(model, records, api="pnetcdf"):
        maps = options.e3sm_maps / f"map_{model}_case_16p.nc"
        return [options.e3sm_io, "-k", "-a", api, "-r", records * options.e3sm_scale, "-o", FILE, maps]

    return {
        "e3sm-f": Case(command("f", 25)),
        "e3sm-g": Case(command("g", 10)),
        "e3sm-i": Case(command("i", 1)),
        "e3sm-g-hdf5": Case(command("g", 5, "hdf5"), is_hdf5=True),
    }


def compile_programs(mpi, scratch):
    compiler = [f"mpicc.{mpi}", "-O2", "-Wall", "-fno-strict-aliasing"]
    stopwatch = ["-shared", "-fPIC", SOURCES / "mpiio_stopwatch.c", "-o", scratch / "stopwatch.so"]
    subprocess.run([*compiler, *stopwatch], check=True)
    cases = [SOURCES / "mpiio_cases.c", "-lm", "-o", scratch / "cases"]
    libraries = subprocess.check_output(["pkg-config", "--cflags", "--libs", f"hdf5-{mpi}"], text=True).split()
    # Debian has PnetCDF for Open MPI alone.
    if mpi == "openmpi":
        libraries += ["-DWITH_PNETCDF", "-lpnetcdf"]
    subprocess.run([*compiler, *cases, *libraries], check=True)


class Run:
    """One use of one method, in a new directory that each of `mounts` shows."""

    def __init__(self, options, scratch, method, mounts):
        self.options = options
        self.method = method
        self.local = Path(tempfile.mkdtemp(dir=scratch))
        self.stopwatch = scratch / "stopwatch.so"
        name = Path(tempfile.mkdtemp(prefix="mpiio-paths-", dir=mounts[0])).name
        self.dirs = [mount / name for mount in mounts]
        # ROMIO's default is one aggregator a node, but it sees one node here. Ranks 0 to 3 have a mount each.
        self.hints = {"cb_config_list": f"*:{options.aggregators or len(mounts)}"}
        self.limit = options.limit

    def __enter__(self):
        if self.method == "cluster":
            self.sheaf("up", self.local)
        return self

    def __exit__(self, *_):
        if self.method == "cluster":
            self.sheaf("down", self.local)
        shutil.rmtree(self.local)
        shutil.rmtree(self.dirs[0])
        # Otherwise the next run would pay for this removal.
        subprocess.run(["sync", "-f", self.dirs[0].parent], check=True)

    def sheaf(self, *arguments):
        environment = {**os.environ, **self.store_settings(self.dirs[-1])}
        return subprocess.check_output([self.options.build / "sheaf", *arguments], env=environment)

    def store_settings(self, dir):
        if self.method == "cluster":
            return {"SHEAF_CLUSTER": self.local / "cluster.toml"}
        return {"SHEAF_STORE": dir, "SHEAF_FORMAT": self.method, "SHEAF_INTERFACE": "lo"}

    def settings(self, node):
        # PnetCDF 1.15 would go past MPI-IO, and so past the stopwatch.
        pnetcdf_hints = {**self.hints, "nc_driver": "mpiio"}
        settings = {
            "LD_PRELOAD": str(self.stopwatch),
            "STOPWATCH_LOG": self.local / "times",
            "ROMIO_HINTS": self.local / "hints",
            "PNETCDF_HINTS": ";".join(f"{key}={value}" for key, value in pnetcdf_hints.items()),
        }
        if self.method == "plain":
            return {**settings, "STOPWATCH_SYNC": 1}
        build = self.options.old if self.method == "old" else self.options.build
        settings["LD_PRELOAD"] += f":{build}/libsheaf_mpiio_{self.options.mpi}.so"
        settings["SHEAF_NODE"] = f"n{node}"
        if self.method in STORED:
            return {**settings, **self.store_settings(self.dirs[node])}
        return {**settings, "SHEAF_PATHS": ":".join(map(str, self.dirs))}

    def launcher(self, command):
        file = "sheaf:file" if self.method in STORED else "file"
        program = [file if word == FILE else word for word in command]
        words = LAUNCH[self.options.mpi].split()
        for rank in range(self.options.ranks):
            node = rank % len(self.dirs)
            settings = [f"{name}={value}" for name, value in self.settings(node).items()]
            words += ["-n", 1, "env", "-C", self.dirs[node], *settings, *program, ":"]
        return [str(word) for word in words[:-1]]

    def job(self, command):
        """The seconds for which the command has its files open."""
        times = self.local / "times"
        times.write_text("")
        (self.local / "hints").write_text("".join(f"{key} {value}\n" for key, value in self.hints.items()))
        output = self.local / "output"
        with output.open("w") as log:
            job = subprocess.Popen(self.launcher(command), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            job.wait(self.limit)
        finally:
            # A launcher that is killed outright may leave its ranks to slow the next run.
            job.terminate()
            job.wait(ENDING_SECONDS)
        if job.returncode != 0:
            raise Failed(output.read_text(errors="replace")[-2000:])
        return seconds_open(times.read_text())

    def measure(self, case):
        if case.before:
            self.job(case.before)
            self.empty_caches()
        return self.job(case.command)

    def empty_caches(self):
        for dir in self.dirs:
            for file in [*dir.glob("file"), *dir.glob(".sheaf/data/*/*")]:
                with file.open("rb") as opened:
                    os.fsync(opened)
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def written(self, name):
        """The file as a program without the library can read it, through another mount than rank 0's."""
        if self.method not in STORED:
            return self.dirs[-1] / name
        copy = self.local / "exported"
        copy.unlink(missing_ok=True)
        self.sheaf("export", name, copy)
        return copy


def seconds_open(log):
    """From the lines of mpiio_stopwatch.c. A program that writes is not timed while it reads its input."""
    handles = [line.split() for line in log.splitlines()]
    handles = [handle for handle in handles if handle[1] == "1"] or handles
    if not handles:
        raise Failed("the program closed no file through MPI-IO")
    first_opens = {}
    last_close = 0
    for process, _, opened, closed in handles:
        first_opens[process] = min(float(opened), first_opens.get(process, float("inf")))
        last_close = max(float(closed), last_close)
    return last_close - max(first_opens.values())


def has_written_bytes(found, expected):
    """Whether the files agree wherever `expected` is not zero. MPI does not say what a gap holds."""
    if found.stat().st_size != expected.stat().st_size:
        return False
    with found.open("rb") as found_file, expected.open("rb") as expected_file:
        while wanted := expected_file.read(CHUNK):
            got = found_file.read(CHUNK)
            if got == wanted:
                continue
            mask = int.from_bytes(wanted.translate(NONZERO_TO_ONES), "little")
            if int.from_bytes(got, "little") & mask != int.from_bytes(wanted, "little"):
                return False
    return True


def has_right_files(case, run, reference):
    expected_files = sorted(reference.dirs[0].iterdir())
    if not expected_files:
        raise Failed("the untimed run left no file to compare with")
    for expected in expected_files:
        found = run.written(expected.name)
        if case.is_hdf5:
            is_right = subprocess.run(["h5diff", "-q", found, expected]).returncode == 0
        else:
            is_right = has_written_bytes(found, expected)
        if not is_right:
            return False
    return True


def run_once(options, scratch, case, method, reference):
    """The run's seconds if it ended, and its problem if it had one: "over", "failed" or "wrong"."""
    with Run(options, scratch, method, options.mounts) as run:
        try:
            result = {"seconds": round(run.measure(case), 4)}
            if not has_right_files(case, run, reference):
                result["problem"] = "wrong"
            return result
        except subprocess.TimeoutExpired:
            return {"problem": "over"}
        except (Failed, FileNotFoundError, subprocess.CalledProcessError) as error:
            print(f"{method} failed: {error}", file=sys.stderr)
            return {"problem": "failed", "reason": str(error)}


def run_case(options, scratch, name, case):
    """The results of each method."""
    results = {method: [] for method in options.methods}
    with Run(options, scratch, "plain", [scratch]) as reference:
        reference.hints.update(EXACT_HINTS)
        reference.limit = REFERENCE_SECONDS
        reference.measure(case)
        for turn in range(options.runs):
            # The order alternates, so that no method always follows the same one.
            for method in options.methods[:: -1 if turn % 2 else 1]:
                # Waiting for the limit again would only make the series long.
                if any(result.get("problem") == "over" for result in results[method]):
                    continue
                result = run_once(options, scratch, case, method, reference)
                results[method].append(result)
                save(options, {"case": name, "method": method, "turn": turn, **result})
    return results


def save(options, record):
    record = {**record, "time": round(time.time()), "load": round(os.getloadavg()[0], 1)}
    with options.out.open("a") as out:
        print(json.dumps(record, default=str), file=out)


def median(results):
    if all("seconds" in result for result in results):
        return statistics.median(result["seconds"] for result in results)


def cell(options, results, plain):
    problems = {"over": f"over {options.limit} s", "failed": "FAILED", "wrong": "WRONG BYTES"}
    shown = []
    for result in results:
        if "seconds" in result:
            shown.append(f"{result['seconds']:.2f}")
        if "problem" in result:
            shown.append(problems[result["problem"]])
    if plain and results is not plain and median(plain) and median(results):
        shown.append(f"({median(results) / median(plain):.2f}x)")
    return " ".join(shown)


def print_table(options, scratch, title, cases):
    """Runs the cases, and returns whether every run that ended was right."""
    print(f"\n| {title} | {' | '.join(options.methods)} |")
    print("| --- " * (len(options.methods) + 1) + "|", flush=True)
    all_right = True
    for name, case in cases.items():
        results = run_case(options, scratch, name, case)
        cells = [cell(options, results[method], results.get("plain")) for method in options.methods]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)
        all_right &= all(it.get("problem") in [None, "over"] for runs in results.values() for it in runs)
    return all_right


def parse_options():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("build", type=path, help="a folder with the libraries and `sheaf`")
    parser.add_argument("--dir", type=path, help="where to write")
    parser.add_argument("--old", type=path, help="a folder with the libraries of another build")
    parser.add_argument("--ior", type=path)
    parser.add_argument("--e3sm-io", type=path)
    parser.add_argument("--e3sm-maps", type=path, help="E3SM-IO's folder `datasets`")
    parser.add_argument("--e3sm-scale", type=int, default=1, help="multiplies the number of records")
    parser.add_argument("--miniweather", type=path, help="for ordinary paths alone, since it names its own file")
    parser.add_argument("--mpi", choices=LAUNCH, default="mpich")
    parser.add_argument("--cases", default=USUAL_CASES, help="a regular expression")
    parser.add_argument("--methods", help="with commas between them")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--aggregators", type=int, help="ROMIO's; by default one for each mount")
    parser.add_argument("--mib", type=int, default=256, help="the ocean's size; other files are fractions of it")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--limit", type=int, default=20, help="seconds for a job, its launch included")
    parser.add_argument("--out", type=path, default="mpiio-paths.jsonl", help="gets a line for each run")
    options = parser.parse_args()

    if options.dir:
        options.mounts = [options.dir]
    elif "SHEAF_FS_DIR" in os.environ:
        options.mounts = sorted(Path(os.environ["SHEAF_FS_DIR"]).glob("n[0-9]"))
    else:
        parser.error("give --dir, or run this under scripts/with-file-system")
    if options.e3sm_io and not options.e3sm_maps:
        parser.error("--e3sm-io needs --e3sm-maps")
    usual_methods = "plain,old,paths,segments" if options.old else "plain,paths,segments"
    options.methods = (options.methods or usual_methods).split(",")
    if not set(options.methods) <= set(METHODS):
        parser.error(f"the methods are {', '.join(METHODS)}")
    if "old" in options.methods and not options.old:
        parser.error("the method `old` needs --old")
    # IOR and the bulk cases move 4 MiB at a time, and the smallest of their files is a quarter of --mib.
    if options.mib % (16 * options.ranks) != 0:
        parser.error("--mib must be a multiple of 16 times --ranks")
    # A library that cannot be preloaded is skipped with a warning, and ROMIO would be timed in its place.
    for build in filter(None, [options.build, options.old]):
        if not (build / f"libsheaf_mpiio_{options.mpi}.so").exists():
            parser.error(f"{build} has no library for {options.mpi}")
    return options


def main():
    options = parse_options()
    save(options, {"options": vars(options)})
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        compile_programs(options.mpi, scratch)
        cases = {}
        if options.ior:
            cases.update(ior_cases(options))
        if options.e3sm_io:
            cases.update(e3sm_cases(options))
        if options.miniweather:
            # It opens its file again for each record, and computes in between.
            cases["miniweather"] = Case([options.miniweather], reopens=True)
        cases.update(own_cases(scratch / "cases", options.mib))
        if options.mpi != "openmpi":
            del cases["netcdf"]
        chosen = {name: case for name, case in cases.items() if re.search(options.cases, name)}
        if not chosen:
            sys.exit(f"No case matches. The cases are {', '.join(cases)}.")
        print("Seconds of each run, and the median as a multiple of plain MPI's.")
        all_right = True
        for title, reopens in [("case", False), ("reopening", True)]:
            table = {name: case for name, case in chosen.items() if case.reopens == reopens}
            if table:
                all_right &= print_table(options, scratch, title, table)
    sys.exit(0 if all_right else 1)


if __name__ == "__main__":
    main()
