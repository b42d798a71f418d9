#!/usr/bin/python3
"""Row 340: every bit comes back, or by row 341 the load is refused. An optimizer keeps float32 master weights for bfloat16 parameters. Its
`load_state_dict` calls PyTorch's, which rounds them to bfloat16, and then makes them float32 again. Sheaf undoes PyTorch's rounding only
where the type still differs, and does not compare the values of such an optimizer. CONTROL=1 leaves out that `load_state_dict`."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    class Mixed(torch.optim.Optimizer):
        def load_state_dict(self, state):
            super().load_state_dict(state)
            for own in [] if CONTROL else self.state.values():
                own["master"] = own["master"].float()

    def made():
        weight = nn.Parameter(torch.zeros(1000, dtype=torch.bfloat16))
        return weight, Mixed([weight], {})

    (weight, saved), (other, fresh) = made(), made()
    saved.state[weight]["master"] = torch.rand(1000)
    sheaf.torch.save(job, "run", 1, {"optimizer": saved})
    try:
        sheaf.torch.resume(job, "run", {"optimizer": fresh})
        say(int((fresh.state[other]["master"] != saved.state[weight]["master"]).sum()))
    except sheaf.Invalid:
        say(0)
"""
wrong = int(torchrun(Folder(), 1, PROGRAM)[0])
verdict(not wrong, f"after the resume, {wrong} of 1000 master weights are not the saved ones")
