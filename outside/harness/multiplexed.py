"""Enough of HTTP/2 (RFC 9113) to fill a connection with posts, and quick enough in Python to overload a front."""

import socket
import ssl
import struct

DATA, HEADERS, RESET, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 3, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
HEAD = struct.Struct(">IBI")
STREAMS = 256
TIMEOUT_S = 10


def frame(kind, flags, stream, payload=b""):
    return HEAD.pack(len(payload) << 8 | kind, flags, stream) + payload


def post(path, content_type):
    """The headers of a post, as HPACK literals."""
    fields = {":method": "POST", ":scheme": "https", ":authority": "front", ":path": path, "content-type": content_type}
    return b"".join(b"\0%c%s%c%s" % (len(k), k.encode(), len(v), v.encode()) for k, v in fields.items())


def tls(authority):
    context = ssl.create_default_context(cafile=authority)
    context.set_alpn_protocols(["h2"])
    return context


class Multiplexed:
    """Raises OSError when the connection fails. It reads no headers: a refusal's body gives its status."""

    def __init__(self, address, context):
        host, port = address.rsplit(":", 1)
        self.socket = context.wrap_socket(socket.create_connection((host, port), TIMEOUT_S), server_hostname=host)
        self.reader, self.next_stream = self.socket.makefile("rb"), 1
        welcome = frame(SETTINGS, 0, 0) + frame(WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4))
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + welcome)
        # A front's window is then far larger than one round of requests.
        while self.read_frame()[0] != WINDOW_UPDATE:
            pass

    def close(self):
        self.reader.close()
        self.socket.close()

    def send(self, requests):
        """Each has `headers` and a `body`. All must be answered before more are sent."""
        self.waiting = dict(zip(range(self.next_stream, 1 << 31, 2), requests, strict=False))
        self.next_stream += 2 * len(requests)
        frames = (
            frame(HEADERS, END_HEADERS, stream, request.headers) + frame(DATA, END_STREAM, stream, request.body)
            for stream, request in self.waiting.items()
        )
        self.socket.sendall(b"".join(frames))

    def answers(self):
        """Yields each request with the body of its answer, unless its stream was reset."""
        bodies = dict.fromkeys(self.waiting, b"")
        while bodies:
            kind, flags, stream, payload = self.read_frame()
            if stream in bodies:
                bodies[stream] += payload * (kind == DATA)
                if kind == RESET:
                    del bodies[stream]
                elif kind in (DATA, HEADERS) and flags & END_STREAM:
                    yield self.waiting[stream], bodies.pop(stream)

    def read_frame(self):
        head = self.reader.read(HEAD.size)
        if len(head) < HEAD.size:
            raise ConnectionResetError
        length_and_kind, flags, stream = HEAD.unpack(head)
        length, kind = divmod(length_and_kind, 256)
        payload = self.reader.read(length)
        if len(payload) < length:
            raise ConnectionResetError
        if kind in (SETTINGS, PING) and not flags & ACK:
            self.socket.sendall(frame(kind, ACK, 0, payload * (kind == PING)))
        return kind, flags, stream, payload
