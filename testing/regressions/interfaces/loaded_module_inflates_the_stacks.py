#!/usr/bin/python3
"""Promises 18 and 27: NO_MEMORY is for a call that cannot get the memory that it needs. A program under `ulimit -v` loads a library with 256 MB of
thread-local data, which glibc takes out of no stack. With 200 MB left, it then saves a few bytes. In the control that library has 8 KB."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "kit"))
from kit import *

host = compiled(HERE / "loads_a_module.c", "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-ldl")


def outcome(size, env):
    run("cc", "-shared", "-fPIC", f"-DBYTES={size}", HERE / "module_with_work_arrays.c", "-o", SCRATCH / "module.so")
    done = attempt(host, SCRATCH / "module.so", new_name(), 200, **env)
    return done.stdout.strip() if done.returncode == 0 else f"exit status {done.returncode}: {done.stderr[-200:]}"


SAVED = "join 0 save 0"
with Cluster(servers=3, aggregators=1) as cluster:
    places = {"a folder": Folder().env, "servers": cluster.env}
    require(all(outcome(8000, env) == SAVED for env in places.values()), "a control went wrong")
    found = {place: outcome(256 * MiB, env) for place, env in places.items()}
verdict(set(found.values()) == {SAVED}, f"with the large module: {found}")
