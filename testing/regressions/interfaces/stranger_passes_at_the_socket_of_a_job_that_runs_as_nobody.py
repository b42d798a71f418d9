#!/usr/bin/python3
"""Only a job's own user gets through its sockets. In the job's user namespace that user has the number of all who are not mapped.
A stranger holds the name of the node's socket. No rank may send him a byte, and the ranks must still find each other."""
from rootless import *

NOBODY = as_user(OWNER) + ["unshare", "--user", "--map-user=65534"]
# In the second case the process that began to listen has ended, and its child has the socket.
# In the third its number has been used again too, on a kernel that knows a peer by nothing else.
LISTEN = """
import os, select, socket, sys
listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0" + sys.argv[1])
listener.listen()
if sys.argv[2] != "alive" and os.fork():
    sys.exit()
print(flush=True)
while sys.stdin not in select.select([listener, sys.stdin], [], [])[0]:
    if listener.accept()[0].recv(1):
        print("spoken to", flush=True)
        break
"""
folder, load, wrong = Folder(directory("private", OWNER, 0o700)), small_load(2), []
for number, case in enumerate(["alive", "ended", "replaced"], 1):
    names = socket_names(folder, case, NOBODY)
    require(names, "the job has no local socket")
    listen = lambda name: [*as_user(STRANGER), sys.executable, "-c", LISTEN, name, case]
    strangers = [subprocess.Popen(listen(name), stdin=subprocess.PIPE, stdout=subprocess.PIPE) for name in names]
    require(all(stranger.stdout.readline() for stranger in strangers), "the stranger cannot bind the name")
    if case != "alive":
        for stranger in strangers:
            stranger.wait(30)
    kernel = {"LD_PRELOAD": str(shim(HERE / "no_peer_pidfd.c"))} if case == "replaced" else {}
    with Job(folder, ranks=2, nodes=1, wrap=lambda rank: NOBODY, SHEAF_JOB=case, **kernel) as job:
        outcome = job.joined if job.joined.status else job.save(load, "sea", number)
        job.leave()
    if any([stranger.communicate(timeout=30)[0] for stranger in strangers]):
        wrong.append(f"a rank spoke to a stranger whose first process is {case}")
    if outcome.status:
        wrong.append(f"the job got {name(outcome.status)}")
verdict(not wrong, "; ".join(wrong) or "the ranks passed the stranger over, and saved")
