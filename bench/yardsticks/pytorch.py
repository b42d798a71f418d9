#!/usr/bin/env python3
"""Times sheaf.torch beside torch.distributed.checkpoint (dcp), on a sharded transformer's weights and Adam's two moments.

Both sync what they save. dcp is tried with each number of threads and each way of staging, and its best median counts.
A restart is on another number of ranks, with the files dropped from the page cache, and every cell is checked.
Times run from a barrier to the last rank's return. Starting the processes and joining are left out for both.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
import zlib
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.staging import DefaultStager, StagingOptions
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Shard, distribute_tensor

import sheaf
import sheaf.torch

THREADS = [1, 2, 4, 8, 16]
TARGETS = {"save": 1.0, "restart": 0.5, "pause": 0.5}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--ranks", type=int, default=8)
parser.add_argument("--restart-ranks", type=int, default=6)
parser.add_argument("--layers", type=int, default=6)
parser.add_argument("--width", type=int, default=2048, help="at 2048, a layer has 0.6 GB")
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--phase", choices=["save", "restart"], help=argparse.SUPPRESS)
options = parser.parse_args()
times: dict[str, list[float]] = defaultdict(list)


def made_state() -> dict[str, Any]:
    width, mesh = options.width, init_device_mesh("cpu", (dist.get_world_size(),))
    shapes = [(width, width)] * 4 + [(width * 11 // 4, width)] * 3 + [(width,)] * 2

    def made(name: str, shape: tuple[int, ...]) -> torch.Tensor:
        whole = torch.rand(shape, generator=torch.Generator().manual_seed(zlib.crc32(name.encode())))
        return distribute_tensor(whole, mesh, [Shard(0)], src_data_rank=None)

    named = {f"layers.{layer}.{index}": shape for layer in range(options.layers) for index, shape in enumerate(shapes)}
    moments = {name: {it: made(name + it, shape) for it in ("mean", "square")} for name, shape in named.items()}
    return {"model": {name: made(name, shape) for name, shape in named.items()}, "optimizer": moments}


def shards(state: dict[str, Any]) -> list[torch.Tensor]:
    return [shard for value in state.values() for shard in (shards(value) if isinstance(value, dict) else [value.to_local()])]


def timed(name: str, call: Callable[[], Any]) -> Any:
    dist.barrier()
    began = time.perf_counter()
    result = call()
    seconds = torch.tensor(time.perf_counter() - began)
    dist.all_reduce(seconds, dist.ReduceOp.MAX, group=TIMING)
    times[name].append(seconds.item())
    return result


def saves(job: sheaf.Job, state: dict[str, Any]) -> None:
    path = options.folder / "dcp"

    def cleared() -> Path:
        dist.barrier()
        if job.rank == 0:
            shutil.rmtree(path, ignore_errors=True)
            os.sync()
        dist.barrier()
        return Path(path)

    # Pinned memory needs a GPU. The stager keeps its copies from one save to the next, as Sheaf does.
    plain = StagingOptions(use_pinned_memory=False, use_shared_memory=False, use_async_staging=False, use_non_blocking_copy=False)
    stagings = {"default": {}, "stager": {"async_stager": DefaultStager(plain)}}
    for turn in range(options.rounds):
        timed("save sheaf", partial(sheaf.torch.save, job, "state", 2 * turn + 1, state))
        timed("pause sheaf", partial(sheaf.torch.begin_save, job, "state", 2 * turn + 2, state)).wait()
        for name, staging in stagings.items():
            timed(f"pause dcp, {name}", partial(dcp.async_save, state, checkpoint_id=cleared(), **staging)).result()
        for threads in THREADS:
            writer = dcp.FileSystemWriter(cleared(), thread_count=threads, sync_files=True)
            timed(f"save dcp, {threads} threads", partial(dcp.save, state, storage_writer=writer))


def restarts(job: sheaf.Job, state: dict[str, Any]) -> None:
    truth = [shard.clone() for shard in shards(state)]
    loads: dict[str, Callable[[], Any]] = {
        "sheaf": partial(sheaf.torch.load_into, job, "state", state),
        "dcp": partial(dcp.load, state, checkpoint_id=options.folder / "dcp"),
    }
    for name, load in list(loads.items()) * options.rounds:
        for shard in shards(state):
            shard.zero_()
        for path in options.folder.rglob("*") if job.rank == 0 else ():
            if path.is_file():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        timed(f"restart {name}", load)
        if not all(map(torch.equal, shards(state), truth)):
            sys.exit(f"{name} has loaded wrong cells")


def main() -> None:
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        for phase, ranks in ("save", options.ranks), ("restart", options.restart_ranks):
            launch = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", f"--nproc-per-node={ranks}"]
            sizes = [f"--{name}={getattr(options, name)}" for name in ("layers", "width", "rounds")]
            # dcp stages with PyTorch's threads, of which torchrun would allow one.
            threads = str(max(1, len(os.sched_getaffinity(0)) // ranks))
            settings = {"SHEAF_STORE": folder, "SHEAF_INTERFACE": "lo", "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": threads}
            subprocess.run([*launch, __file__, folder, "--phase", phase, *sizes], env=os.environ | settings, check=True)
            times.update(json.loads(Path(folder, "times.json").read_text()))
    for name, seconds in sorted(times.items()):
        print(f"{name:22}", *(f"{it:.3f}" for it in seconds))
    for what, target in TARGETS.items():
        best = min(statistics.median(seconds) for name, seconds in times.items() if name.startswith(f"{what} dcp"))
        print(f"{what}: {statistics.median(times[f'{what} sheaf']) / best:.2f} of dcp's time; the target is {target}")


if options.phase is None:
    main()
else:
    warnings.simplefilter("ignore")
    dist.init_process_group("gloo")
    # dcp uses the default group while it saves in the background.
    TIMING = dist.new_group()
    with sheaf.Job.join() as joined:
        {"save": saves, "restart": restarts}[options.phase](joined, made_state())
        if joined.rank == 0:
            (options.folder / "times.json").write_text(json.dumps(times))
    dist.destroy_process_group()
