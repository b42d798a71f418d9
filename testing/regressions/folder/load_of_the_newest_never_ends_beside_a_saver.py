#!/usr/bin/python3
"""Promises 22 and 23: every call ends, whatever other jobs do. A load of the newest arrays in a folder starts again whenever its checkpoint
expires, with no limit. So it never returns while another job saves `keep` times in the time that one load takes. Here each open takes the reader 2 s."""
from trap import *

LENGTH, LIMIT = MiB, 75
PROGRAM = client(HERE / "one_array.c")


def start(folder, *words, **env):
    env = os.environ | folder.env | {"SHEAF_JOB": uuid.uuid4().hex, "SHEAF_SIZE": "1", "SHEAF_RANK": "0"} | env
    return subprocess.Popen([PROGRAM, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env)


def save_array(folder, number):
    require(start(folder, "save", number, LENGTH).communicate(timeout=120)[0].split()[0] == b"0", "a save failed")


def load(has_saver):
    """Gives the load's status, or None if it has not returned in time, and how many checkpoints were saved meanwhile."""
    folder = Folder()
    save_array(folder, 1)
    slow = {"LD_PRELOAD": str(shim(HERE / "slow_objects.c"))}
    reader, deadline, number = start(folder, "load", LENGTH, **slow), time.time() + LIMIT, 1
    while reader.poll() is None and time.time() < deadline:
        if has_saver:
            number += 1
            save_array(folder, number)
        time.sleep(0.2)
    has_ended = reader.poll() is not None
    reader.kill()
    return int(reader.communicate()[0].split()[0]) if has_ended else None, number - 1


require(load(False)[0] == OK, "the load failed without a saver")
status, saves = load(True)
verdict(status in (OK, EXPIRED), f"the load gave {name(status)}" if status is not None else f"the load had not returned after {LIMIT} s and {saves} saves")
