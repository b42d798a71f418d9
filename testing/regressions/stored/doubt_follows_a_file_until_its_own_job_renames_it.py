#!/usr/bin/python3
"""Row 250. Under SHEAF_PATHS a job dies between the opens of a save, and its script moves the file to another directory. The restart must
be refused there, and the refusal's command must bring the last save to that place. If the job has renamed the file or its directory itself,
the save is over, and the restart must read it although the job has died since."""
import os
import re
import errno

from rotating import Chain, require, verdict

SAVE = "field,{0},b,0 field,{0},b,1 field,{0},b,2"
found, due = {}, {}

chain = Chain("ordinary")
chain.shell("mkdir input")
try:
    os.setxattr(chain.dir / "input", "user.probe", b"")
except OSError as error:
    require(error.errno == errno.ENOTSUP, f"{error}")
else:
    chain.job("save,rst,a")
    chain.job("field,rst,b,0 crash")
    chain.shell("mv rst input/rst")
    found["moved by its script"] = chain.job("show,input/rst")
    chain.shell("".join(re.findall(r"To go back to it, run: (.*)", chain.said)[:1]))
    found["going back there"] = chain.job("show,input/rst")
    due |= {"moved by its script": "refused", "going back there": "aaaaaa"}

chain = Chain("ordinary")
chain.job(SAVE.format("rst.tmp") + " rename,rst.tmp,rst crash")
found["renamed by its job"], due["renamed by its job"] = chain.job("show,rst"), "bbbbbb"

for route in "ordinary", "flat", "segments":
    chain = Chain(route)
    chain.shell("mkdir temp")
    chain.job(SAVE.format("temp/rst") + " rename,temp,chk1 crash")
    found[f"its directory, {route}"], due[f"its directory, {route}"] = chain.job("show,chk1/rst"), "bbbbbb"
verdict(found == due, f"the restarts read {found}")
