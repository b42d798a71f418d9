#!/usr/bin/python3
"""Tests the kit. A signal for a process that has ended must not reach a later one that has its id."""
import signal
import subprocess

from kit import Pid, descendants, kill_and_wait, send, verdict

later = subprocess.Popen(["sleep", "600"])
earlier = Pid(later.pid)
earlier.start -= 1
kill_and_wait(earlier, *descendants(earlier))
send(Pid(later.pid), signal.SIGTERM)
verdict(later.wait() == -signal.SIGTERM, f"the later process has ended by {signal.Signals(-later.returncode).name}")
