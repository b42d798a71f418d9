#!/usr/bin/python3
"""Tests the kit. A fault must strike whichever call does its operation, and a script whose fault never fired must miss."""
import errno
import sys

import kit

# Python that makes one call each, on the file `f` or the directory `d`. Both are open, as is a file elsewhere.
CALLS = {
    "read": ["os.read(f, 1)", "os.pread(f, 1, 0)", "os.readv(f, [room])", "os.preadv(f, [room], 0)",
             "os.copy_file_range(f, elsewhere, 1)", "os.sendfile(elsewhere, f, 0, 1)"],
    "write": ["os.write(f, room)", "os.pwrite(f, room, 0)", "os.writev(f, [room])", "os.pwritev(f, [room], 0)",
              "os.copy_file_range(elsewhere, f, 1)", "os.sendfile(f, elsewhere, 0, 1)"],
    "fsync": ["os.fsync(f)", "os.fdatasync(f)"],
    "truncate": ["os.ftruncate(f, 1)", "os.truncate('f', 1)"],
    "stat": ["os.fstat(f)", "os.stat('f')", "os.lstat('f')", "os.stat('f', dir_fd=d)"],
    "rename": ["os.rename('f', 'g')", "os.rename('f', 'g', src_dir_fd=d)"],
    "link": ["os.link('f', 'g')", "os.link('f', 'g', src_dir_fd=d)"],
    "unlink": ["os.unlink('f')", "os.unlink('f', dir_fd=d)"],
}
PROGRAM = """
import os, tempfile
os.chdir(os.environ["TRAP_ROOT"])
f, d, room = os.open("f", os.O_RDWR), os.open(".", os.O_RDONLY), bytearray(1)
elsewhere = tempfile.mkstemp(dir="..")[0]
for call in {calls}:
    try:
        eval(call)
        print(call)
    except OSError as error:
        assert error.errno == {error}, error
"""
SCRIPT = """
import sys
sys.path.insert(0, {folder!r})
from trap import *
escaped = ""
for verb, program in {programs}.items():
    folder = Folder()
    (folder.dir / "f").write_text("bytes")
    trap = Trap(folder).on(verb + " f*", "fail", {error}, span=ALWAYS)
    escaped += run(sys.executable, "-c", program, **trap.env)
verdict(not escaped, escaped.split())
"""


def script_that_makes(calls_by_verb):
    programs = {verb: PROGRAM.format(calls=calls, error=errno.EDOM) for verb, calls in calls_by_verb.items()}
    return kit.attempt(sys.executable, "-Bc", SCRIPT.format(folder=str(kit.KIT.parent / "folder"), programs=programs, error=errno.EDOM))


struck = script_that_makes(CALLS)
unfired = script_that_makes({"read": CALLS["read"], "write": []})
has_missed = unfired.returncode == 2 and "never fired: 'write f*'" in unfired.stdout
said = [(script.stdout + script.stderr).splitlines()[-1] for script in (struck, unfired)]
kit.verdict(struck.returncode == 0 and has_missed, f"with every call: {said[0]!r}; with no write: {said[1]!r}")
