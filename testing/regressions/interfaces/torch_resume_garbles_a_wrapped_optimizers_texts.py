#!/usr/bin/python3
"""Row 340: plain values come back, or by row 341 the load is refused. PyTorch's `Optimizer.load_state_dict` garbles the texts of a
parameter's state. Sheaf mends that if the optimizer is in the state. If a wrapper is, it compares only tensors, and the resume succeeds
with "<generator object ...>". CONTROL=1 puts the optimizer itself in the state."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    class Wrapper:
        def __init__(self, inner): self.inner = inner
        def state_dict(self): return self.inner.state_dict()
        def load_state_dict(self, state): self.inner.load_state_dict(state)

    weight = nn.Parameter(torch.zeros(4))
    saved, fresh = (torch.optim.SGD([weight]) for _ in range(2))
    saved.state[weight]["side"] = "left"
    sheaf.torch.save(job, "run", 1, {"optimizer": saved if CONTROL else Wrapper(saved)})
    try:
        sheaf.torch.resume(job, "run", {"optimizer": fresh if CONTROL else Wrapper(fresh)})
        say(fresh.state[weight]["side"])
    except sheaf.Invalid:
        say("refused")
"""
said = torchrun(Folder(), 1, PROGRAM)[0]
verdict(said in ("left", "refused"), f"the saved text is left, and the resumed one is {said}")
