#!/usr/bin/python3
"""Row 341: no rank is left waiting. A wrapper gives PyTorch's full state of a sharded model, which a collective call gathers on rank 0, and
which is empty on the others. 82c256a9 resumed it, in a `PerRank` or not. Without one it is now refused, with the advice to use one. With
one, the load asks for `state_dict()` again only on ranks that were given tensors, so rank 0 waits in that collective until the process
group's timeout, which is half an hour by default. CONTROL=1 gathers the state on every rank."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    import datetime
    from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict, set_model_state_dict
    mesh = init_device_mesh("cpu", (2,))
    for group in dist.group.WORLD, mesh.get_group():
        dist.distributed_c10d._set_pg_timeout(datetime.timedelta(seconds=15), group)

    class Whole:
        def __init__(self, seed):
            torch.manual_seed(seed)
            self.model = fully_shard(nn.Linear(4, 6), mesh=mesh)
        def state_dict(self):
            return get_model_state_dict(self.model, options=StateDictOptions(full_state_dict=True, cpu_offload=not CONTROL))
        def load_state_dict(self, state):
            set_model_state_dict(self.model, state, options=StateDictOptions(full_state_dict=True, broadcast_from_rank0=not CONTROL))

    saved, fresh = Whole(1), Whole(2)
    sheaf.torch.save(job, "run", 1, {"model": sheaf.torch.PerRank(saved)})
    try:
        sheaf.torch.resume(job, "run", {"model": sheaf.torch.PerRank(fresh)})
        say(torch.equal(saved.model.weight.to_local(), fresh.model.weight.to_local()))
    except sheaf.Invalid as error:
        say(str(error)[-70:])
"""
said = torchrun(Folder(), 2, PROGRAM)
verdict(said == {0: "True", 1: "True"}, f"the ranks' resumes end so: {said}")
