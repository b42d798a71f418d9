#!/usr/bin/python3
"""Row 340. The first stage of a pipeline has only the embedding, which the last stage has too, since its output is tied to it. Every save
succeeds, and the same program's resume is refused. The advice, to give it the keys of all ranks, does not fit a module.
82c256a9 resumed it. CONTROL=1 gives the first stage a layer of its own."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    def stage(value):
        names = [["embedding", "first"] if CONTROL else ["embedding"], ["body", "embedding"]][job.rank]
        model = nn.ModuleDict({name: nn.Linear(4, 4) for name in names})
        for parameter in model.parameters():
            nn.init.constant_(parameter, value)
        return model

    sheaf.torch.save(job, "run", 1, {"model": stage(1)})
    try:
        sheaf.torch.resume(job, "run", {"model": (fresh := stage(0))})
        say(all(bool((parameter == 1).all()) for parameter in fresh.parameters()))
    except sheaf.Invalid as error:
        say(error)
"""
said = torchrun(Folder(), 2, PROGRAM)
verdict(said == {0: "True", 1: "True"}, f"the resume ends so: {said[0]}")
