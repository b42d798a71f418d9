#!/usr/bin/python3
"""Row 84. Every rank of a node writes its own file, and all those files are stuck. None has ended, so none is late
beside the others. The coordinator must find them, before the ranks give up by themselves after 10 s.
A second node is healthy."""
from stuck_strands import judge

judge(nodes=2)
