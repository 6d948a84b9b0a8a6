"""The links between servers, any of which can be cut or slowed.

A machine's `moves.txt` sends each of its calls to a proxy of its own, so the harness knows both ends without
privileges. A cut holds bytes back and closes nothing, so what was in flight arrives late, after the cut has healed.
"""

import asyncio
import threading
import time
from collections import Counter, deque
from functools import partial

import uvloop

from . import taps


class Network:
    def __init__(self, secret):
        self.secret, self.sightings, self.unproved = secret, 0, set()
        self.carried, self.held = 0, Counter()
        # By source and target: the bytes so far, and the seconds that each is delayed.
        self.sent, self.delays = Counter(), {}
        self.silenced, self.deafened = set(), set()
        self.proxies, self.waiting, self.dials = {}, set(), set()
        self.loop = uvloop.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def connect(self, machines):
        """Routes every call between these machines through a proxy."""
        for caller in machines:
            others = [(callee, port) for callee in machines if callee is not caller for port in callee.ports]
            moves = [f"{callee.address}:{port} {self.proxy(caller, callee, port)}\n" for callee, port in others]
            draft = caller.folder / "moves.new"
            draft.write_text("".join(moves))
            draft.replace(caller.folder / "moves.txt")

    def cut(self, name, one_way):
        """Nothing that the machine sends arrives. Unless `one_way`, it hears nothing either."""
        self.held[name] = 0
        self.silenced.add(name)
        if not one_way:
            self.deafened.add(name)

    def heal(self, name):
        self.silenced.discard(name)
        self.deafened.discard(name)
        self.loop.call_soon_threadsafe(self.release)

    def release(self):
        waiting, self.waiting = self.waiting, set()
        for end in waiting:
            end.pass_on()

    def lag_s(self):
        """How long the proxies take to get round to something. On a starved machine they are a fault of their own."""
        began = time.monotonic()
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), self.loop).result()
        return time.monotonic() - began

    def sees_inside(self, caller, callee):
        """Whether it opens the TLS of these calls, to look for the secret. Any others' bytes pass encrypted."""
        return "aggregator" in (caller.role, callee.role) and callee.role not in ("front", "relay", "issuer")

    def proxy(self, caller, callee, port):
        link = caller.name, callee.name, port
        if link not in self.proxies:
            as_server = as_client = None
            if port == callee.ports[0] and self.sees_inside(caller, callee):
                as_server = taps.posing_as(callee.folder, callee.role, self.unproved)
                as_client = taps.trusting_anyone()
            dial = dict(host=callee.address, port=port, ssl=as_client)
            accept = partial(End, self, caller.name, callee.name, dial=dial)
            starting = self.loop.create_server(accept, callee.address, 0, ssl=as_server)
            self.proxies[link] = asyncio.run_coroutine_threadsafe(starting, self.loop).result()
        return "{}:{}".format(*self.proxies[link].sockets[0].getsockname())


class End(asyncio.Protocol):
    """A proxy's connection with `source`, whose bytes are for `target`. A None in the queue is the connection's end."""

    def __init__(self, network, source, target, dial=None, other=None):
        self.network, self.source, self.target, self.dial, self.other = network, source, target, dial, other
        self.transport, self.on_the_way, self.queue, self.tail = None, deque(), deque(), b""

    def connection_made(self, transport):
        self.transport = transport
        if self.other:
            self.other.other = self
        (self.other or self).pass_on()

    def data_received(self, data):
        network = self.network
        network.carried += len(data)
        network.sightings += network.secret in self.tail + data
        self.tail = data[1 - len(network.secret) :]
        network.sent[self.source, self.target] += len(data)
        self.delay(data)

    def connection_lost(self, error):
        # A call that was given up before it was put through never arrives.
        self.dial = None
        self.delay(None)

    def delay(self, data):
        """Each arrival is of the oldest, so nothing overtakes when a delay ends."""
        delay_s = self.network.delays.get((self.source, self.target), 0)
        self.on_the_way.append(data)
        self.network.loop.call_later(delay_s, self.arrive) if delay_s else self.arrive()

    def arrive(self):
        self.queue.append(self.on_the_way.popleft())
        self.pass_on()

    def pass_on(self):
        network = self.network
        if self.source in network.silenced or self.target in network.deafened:
            network.held.update({self.source, self.target} & network.silenced)
            network.waiting.add(self)
        elif self.dial:
            dialling = network.loop.create_task(self.put_through(self.dial))
            network.dials.add(dialling)
            dialling.add_done_callback(network.dials.discard)
            self.dial = None
        elif self.other:
            while self.queue and not self.other.transport.is_closing():
                data = self.queue.popleft()
                self.other.transport.write(data) if data else self.other.transport.close()
            self.queue.clear()

    async def put_through(self, address):
        try:
            other = partial(End, self.network, self.target, self.source, other=self)
            await self.network.loop.create_connection(other, **address)
        except OSError:
            self.transport.close()
