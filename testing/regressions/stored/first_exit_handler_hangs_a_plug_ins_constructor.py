#!/usr/bin/python3
"""The layer must leave alone a program that does not use it. A plug-in's constructor waits for a thread, which registers the process's
first exit handler. The control has no layer."""
from steps import *

plug_in = shim(HERE / "constructor_with_a_thread.c")
run("cc", "-DPROGRAM", HERE / "constructor_with_a_thread.c", "-ldl", "-o", SCRATCH / "program")


def status(preload):
    return subprocess.run(["timeout", "20", "env", f"LD_PRELOAD={preload}", SCRATCH / "program", plug_in]).returncode


require(status("") == 0, "the control went wrong")
found = status(layer("openmpi"))
verdict(found == 0, f"the program's status, which is 124 if it hangs: {found}")
