"""A relay on loopback that sees, and may change, all that the ranks of a job send over TCP."""
import socket
import threading
from contextlib import suppress

from kit import KIT, shim


class Tap:
    """Give the ranks `shim` and `env`. `change(earlier, data)` gives what to pass on of `data`, which follows `earlier` in its stream."""

    def __init__(self, change=lambda earlier, data: data):
        self.change = change
        # What each end of each connection has sent.
        self.streams = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.shim = str(shim(KIT / "tapped.c"))
        self.env = {"TAP_PORT": str(self.listener.getsockname()[1]), "SHEAF_INTERFACE": "lo"}
        threading.Thread(target=self.accept, daemon=True).start()

    def has_seen(self, needle):
        return any(needle in bytes(stream) for stream in self.streams)

    def accept(self):
        while True:
            near, (source, _) = self.listener.accept()
            threading.Thread(target=self.relay, args=(near, int.from_bytes(socket.inet_aton(source)[2:], "big")), daemon=True).start()

    def relay(self, near, port):
        with near, suppress(OSError), socket.create_connection(("127.0.0.1", port)) as far:
            back = threading.Thread(target=self.copy, args=(far, near), daemon=True)
            back.start()
            self.copy(near, far)
            back.join()

    def copy(self, source, sink):
        stream = bytearray()
        self.streams.append(stream)
        with suppress(OSError):
            while data := source.recv(1 << 20):
                changed = self.change(stream, data)
                stream += data
                sink.sendall(changed)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
