#!/usr/bin/python3
"""Row 250. A job dies between the opens of one save, and its script gives the file another name, perhaps in another directory. A rank that
opens that name, with MPI-IO or without, must be refused. Once the mix has been accepted it must get it."""
from rotating import Chain
from steps import require, verdict

wrong = []
for route in "flat", "ordinary":
    for act in "mv rst in/other", "ln rst in/other", "ln -s ../rst in/other":
        chain = Chain(route)
        chain.job("save,rst,a")
        chain.job("field,rst,b,0 crash")
        chain.shell(f"mkdir in && {act}")
        if (found := chain.job("read,in/other show,in/other")) != "refused refused":
            wrong.append(f"{route}, {act}: {found}")
        if route == "flat":
            require(chain.store.sheaf("accept", "rst").returncode == 0, "the mix could not be accepted")
            if (found := chain.job("read,in/other show,in/other")) != "bbaaaa bbaaaa":
                wrong.append(f"{route}, {act}, once accepted: {found}")
verdict(not wrong, "; ".join(wrong) or "the mix is refused under every name")
