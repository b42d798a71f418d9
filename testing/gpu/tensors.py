"""sheaf.torch with CUDA's tensors, which takes a real GPU: `torchrun tensors.py Saving`, and then `Restarting` on other ranks.

CuPy's and JAX's arrays are tried too, if those are installed.
"""

import importlib.util
import itertools
import resource
import unittest

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Replicate, Shard

import sheaf
from sheaf.torch import begin_save, load_into, save

TYPES = [torch.bool, torch.int8, torch.int64, torch.float16, torch.bfloat16, torch.float32, torch.complex64]
TYPES += [torch.float8_e4m3fn, torch.float8_e5m2]
steps = itertools.count(1)


def noise(shape, dtype=torch.float32, seed=0):
    size = torch.Size(shape).numel() * dtype.itemsize
    cells = torch.randint(2 if dtype == torch.bool else 256, [size], dtype=torch.uint8, generator=torch.Generator().manual_seed(seed))
    return cells.view(dtype).reshape(shape).cuda() if size else torch.empty(shape, dtype=dtype, device="cuda")


def bits(tensor):
    local = tensor.to_local() if isinstance(tensor, DTensor) else tensor
    return local.detach().cpu().flatten().clone(memory_format=torch.contiguous_format).view(torch.uint8).numpy().tobytes()


def spread(whole, placement):
    local = whole if placement == Replicate() else whole.chunk(job.size, placement.dim)[job.rank].contiguous()
    return DTensor.from_local(local, mesh, [placement], shape=whole.shape, stride=whole.stride())


def state_of(seed):
    tied = noise((30, 7), seed=seed)
    return {str(dtype): noise((33, 5), dtype, seed) for dtype in TYPES} | {
        "rows": spread(noise((6001, 2048), seed=seed), Shard(0)),
        "columns": spread(noise((50, 601), torch.bfloat16, seed), Shard(1)),
        "replicated": spread(noise((900, 1000), seed=seed), Replicate()),
        "scalar": noise((), seed=seed),
        "empty": noise((0, 3)),
        "transposed": noise((8, 9), seed=seed).T,
        "host": noise((10,), seed=seed).cpu(),
        "tied": tied,
        "tied too": tied,
    }


class Case(unittest.TestCase):
    def assert_same(self, found, wanted):
        self.assertEqual([name for name in wanted if bits(found[name]) != bits(wanted[name])], [])


class Saving(Case):
    def test_a_state(self):
        state = state_of(1)
        saving = begin_save(job, "state", 1, state)
        state["rows"].to_local().zero_()
        saving.wait()

    def test_a_kernel_on_another_stream_is_waited_for(self):
        for allocate in (torch.zeros, lambda cells, device: torch.zeros(2 * cells, device=device)[cells:]):
            cells, step = allocate(1 << 22, device="cuda"), next(steps)
            torch.cuda.synchronize()
            with torch.cuda.stream(torch.cuda.Stream()):
                torch.cuda._sleep(500_000_000)
                cells += step
            save(job, "late", step, {"cells": cells})
            self.assertTrue((job.load("late")["cells"] == step).all())

    def test_the_host_has_no_copy(self):
        state = {"cells": spread(torch.ones(job.size << 28, device="cuda"), Shard(0))}
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        begin_save(job, "large", 1, state).wait()
        load_into(job, "large", state)
        self.assertLess(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before, 400 << 10)

    def test_training_goes_on_as_if_it_had_not_stopped(self):
        def fresh(seed):
            torch.manual_seed(seed)
            model = torch.nn.Sequential(torch.nn.Linear(64, 64), torch.nn.Tanh(), torch.nn.Linear(64, 1)).cuda()
            return {"model": model, "optimizer": torch.optim.AdamW(model.parameters(), fused=True)}

        def train(state):
            for _ in range(3):
                state["optimizer"].zero_grad()
                state["model"](torch.ones(4, 64, device="cuda")).square().sum().backward()
                state["optimizer"].step()

        first, second = fresh(1), fresh(2)
        train(first)
        saving = begin_save(job, "training", 3, first)
        train(first)
        saving.wait()
        load_into(job, "training", second)
        train(second)
        self.assert_same(second["model"].state_dict(), first["model"].state_dict())

    def test_tensors_through_dlpack(self):
        wanted = {str(dtype): noise((33, 5), dtype, 3) for dtype in TYPES}
        found = {name: noise(it.shape, it.dtype, 4) for name, it in wanted.items()}
        job.save("dlpack", 1, wanted)
        job.load_into("dlpack", found)
        self.assert_same(found, wanted)

    @unittest.skipUnless(importlib.util.find_spec("cupy"), "CuPy is not installed")
    def test_cupy(self):
        import cupy

        wanted = np.arange(6000.0).reshape(60, 100)
        found = cupy.zeros_like(wanted, order="F")
        job.save("cupy", 1, {"a": cupy.asarray(wanted, order="F")})
        job.load_into("cupy", {"a": found})
        np.testing.assert_array_equal(found.get(), wanted)

    @unittest.skipUnless(importlib.util.find_spec("jax"), "JAX is not installed")
    def test_jax(self):
        import jax.numpy as jnp

        ones = jnp.ones((4096, 4096))
        job.save("jax", 1, {"a": ones @ ones @ ones})
        self.assertTrue((job.load("jax")["a"] == 4096**2).all())


class Restarting(Case):
    def test_a_state(self):
        state = state_of(2)
        self.assertEqual(load_into(job, "state", state), 1)
        self.assert_same(state, state_of(1))


# NCCL refuses ranks that share a GPU, and Sheaf needs no process group.
torch.cuda.set_device(0)
dist.init_process_group("gloo")
mesh = DeviceMesh("cuda", list(range(dist.get_world_size())))
with sheaf.Job.join() as job:
    unittest.main()
