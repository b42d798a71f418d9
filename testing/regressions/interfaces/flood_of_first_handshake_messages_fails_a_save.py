#!/usr/bin/python3
"""Promises 7 and 80. As `idle_connections_fail_a_save`, but each of the stranger's connections sends the first message of a handshake."""
import ssl
from contextlib import suppress

from crowd import judge
from kit import SCRATCH

context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
# A listener hangs up at once on a caller that does not name its version.
context.set_alpn_protocols([f"sheaf/{version}" for version in range(200)])
sent = ssl.MemoryBIO()
with suppress(ssl.SSLWantReadError):
    context.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="sheaf").do_handshake()
(SCRATCH / "hello").write_bytes(sent.read())
(SCRATCH / "hello").chmod(0o644)
judge(SCRATCH / "hello")
