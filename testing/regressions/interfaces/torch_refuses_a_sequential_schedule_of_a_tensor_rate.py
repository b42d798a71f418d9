#!/usr/bin/python3
"""Row 340. A learning rate is a tensor, as PyTorch advises for a compiled optimizer, and follows a warm-up by `SequentialLR`. A fresh
scheduler has one tensor under two names of its state, which later differ. Its `load_state_dict` replaces both, but Sheaf fills them in
place first, and so refuses every restart after the warm-up. CONTROL=1 has a plain number for the rate."""
from torch_launch import torchrun
from kit import Folder, verdict

PROGRAM = """
    from torch.optim.lr_scheduler import CosineAnnealingLR, LinearLR, SequentialLR

    def made():
        optimizer = torch.optim.AdamW(nn.Linear(4, 4).parameters(), lr=0.01 if CONTROL else torch.tensor(0.01))
        schedule = SequentialLR(optimizer, [LinearLR(optimizer, total_iters=2), CosineAnnealingLR(optimizer, 20)], [2])
        return {"optimizer": optimizer, "schedule": schedule}

    saved, fresh = made(), made()
    for _ in range(5):
        saved["optimizer"].step()
        saved["schedule"].step()
    sheaf.torch.save(job, "run", 5, saved)
    try:
        sheaf.torch.resume(job, "run", fresh)
        say(fresh["schedule"].get_last_lr() == saved["schedule"].get_last_lr())
    except sheaf.Invalid as error:
        say(error)
"""
said = torchrun(Folder(), 1, PROGRAM)[0]
verdict(said == "True", f"the resume ends so: {said}")
