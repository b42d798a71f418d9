#!/usr/bin/python3
"""Promise 26. The input of `sheaf import` is emptied once it has been opened. The command must fail with a message, and commit nothing."""
from trap import *

folder, source = Folder(), SCRATCH / "in"
source.write_bytes(image(MiB, 1))
trap = Trap(folder).on("mkdir*", "hold")
command = subprocess.Popen([RELEASE / "sheaf", "import", source, "f"], env=os.environ | folder.env | trap.env, stderr=subprocess.PIPE, text=True)
atexit.register(command.kill)
trap.wait()
source.write_bytes(b"")
trap.go()
said = command.communicate(timeout=120)[1]
verdict(command.returncode == 1 and "shrunk" in said and not kept(folder, "f"), f"the import ended with {command.returncode}: {said.strip()}")
