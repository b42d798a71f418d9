"""Trains a sharded model for ten steps, going on from the last checkpoint. Run it with torchrun, on any number of ranks."""

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import sheaf
import sheaf.torch

dist.init_process_group("gloo")
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(8, 50), torch.nn.Tanh(), torch.nn.Linear(50, 1))
fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)

with sheaf.Job.join() as job:
    # Each rank draws its own samples. On another number of ranks, they begin afresh from these seeds.
    samples = torch.Generator().manual_seed(job.size * 1000 + job.rank)
    state = {"model": model, "optimizer": optimizer, "samples": sheaf.torch.PerRank(samples, optional=True)}
    first = sheaf.torch.resume(job, "training", state)
    for step in range(first + 1, first + 11):
        x = torch.randn(256, 8, generator=samples)
        loss = (model(x) - x.sum(1, keepdim=True)).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        if step % 5 == 0:
            saving = sheaf.torch.begin_save(job, "training", step, state)
    saving.wait()
    if job.rank == 0:
        print(f"saved step {step}, with a loss of {loss.item():.2f}")
dist.destroy_process_group()
