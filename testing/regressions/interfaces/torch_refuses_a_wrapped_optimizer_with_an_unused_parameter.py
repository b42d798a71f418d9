#!/usr/bin/python3
"""Row 340, and docs/pytorch.md: "The dictionaries of PyTorch's `get_state_dict` work too". The wrapper of PyTorch's tutorial has a model
with a layer that has had no gradient yet, so the saved optimizer has no state for it. A fresh one's `get_state_dict` makes up a state for
every parameter. The same program's resume is refused, which 82c256a9 did exactly. CONTROL=1 uses both layers."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict

    class App:
        def __init__(self):
            self.model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
            self.optimizer = torch.optim.Adam(self.model.parameters())
        def state_dict(self):
            return dict(zip(["model", "optimizer"], get_state_dict(self.model, self.optimizer)))
        def load_state_dict(self, state):
            set_state_dict(self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"],
                           options=StateDictOptions(strict=False))

    saved, fresh = App(), App()
    (saved.model if CONTROL else saved.model[0])(torch.ones(4)).sum().backward()
    saved.optimizer.step()
    sheaf.torch.save(job, "run", 1, {"app": saved})
    try:
        sheaf.torch.resume(job, "run", {"app": fresh})
        say(str(fresh.state_dict()) == str(saved.state_dict()))
    except sheaf.Invalid as error:
        say(error)
"""
said = torchrun(Folder(), 1, PROGRAM)[0]
verdict(said == "True", f"the resume ends so: {said}")
