#!/usr/bin/python3
"""Promise 78. Ranks on different machines ask rank 0's hub for locks and for the shared pointer. A relay must not be able to read that,
and a request that it changes must not take effect. The control is SHEAF_ENCRYPT=off, with which it must read the offset of a lock."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, require, require_root, shim, verdict
from steps import HERE, exported, take
from tap import Tap

require_root("give each rank a host name")
OFFSET = 0x12345
LOCKING = ["open a world new sheaf:f", "iwrite_all a 0+ 4 a", "wait", "atomic a", f"1: write a {OFFSET} 4 b", "close a"]
APPENDING = ["open a world new sheaf:f", *(f"1: append a {letter}" for letter in "abcdefgh"), "close a"]
# The bytes of a request without a value: as it is, and in a record of TLS.
REQUEST, SEALED_REQUEST = 40, 62
changed = []


def through(tap, steps, **env):
    folder = Folder()
    job = take(folder, steps, mpi="mpich", preload=[tap.shim, shim(HERE / "own_host_name.c")], **tap.env, **env)
    return job.failures(), exported(folder, "f")


def lengthen_a_step(earlier, data):
    # Sheaf's other links name their protocol in their first message.
    is_to_hub = earlier and b"sheaf/" not in earlier and earlier[:1] + earlier[5:6] != b"\x16\x02"
    if changed or not is_to_hub or len(data) not in (REQUEST, SEALED_REQUEST):
        return data
    changed.append(True)
    return data[:16] + bytes([data[16] ^ 2]) + data[17:]


def is_readable(**env):
    tap = Tap()
    found = through(tap, LOCKING, **env)
    require(found == ([], f"a*8 0*{OFFSET - 8} b*4"), f"the job went wrong: {found}")
    return tap.has_seen(OFFSET.to_bytes(8, "little") + (OFFSET + 4).to_bytes(8, "little"))


require(is_readable(SHEAF_ENCRYPT="off"), "nothing could be read with SHEAF_ENCRYPT=off")
was_read = is_readable()
appended = through(Tap(lengthen_a_step), APPENDING)
require(changed, "no request went through the relay")
is_right = appended == ([], " ".join(f"{letter}*1" for letter in "abcdefgh"))
verdict(not was_read and is_right, f"a lock could be read: {was_read}; the failures and the file after a changed request: {appended}")
