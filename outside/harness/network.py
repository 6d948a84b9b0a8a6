"""The links between servers, any of which can be cut.

A machine's `moves.txt` sends each of its calls to a proxy of its own, so the harness knows both ends without
privileges. A cut holds bytes back and closes nothing, so what was in flight arrives late, after the cut has healed.
"""

import asyncio
import threading
from collections import Counter
from functools import partial


class Network:
    def __init__(self, secret):
        self.secret, self.sightings = secret, 0
        self.carried, self.held = 0, Counter()
        self.silenced, self.deafened = set(), set()
        self.proxies, self.pumps = {}, set()
        self.loop = asyncio.new_event_loop()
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

    def proxy(self, caller, callee, port):
        link = caller.name, callee.name, port
        if link not in self.proxies:
            starting = asyncio.start_server(partial(self.carry, caller, callee, port), callee.address, 0)
            self.proxies[link] = asyncio.run_coroutine_threadsafe(starting, self.loop).result()
        return "{}:{}".format(*self.proxies[link].sockets[0].getsockname())

    async def carry(self, caller, callee, port, from_caller, to_caller):
        self.pumps.add(asyncio.current_task())
        try:
            await self.passable(caller.name, callee.name)
            from_callee, to_callee = await asyncio.open_connection(callee.address, port)
            await asyncio.gather(
                self.pump(from_caller, to_callee, caller.name, callee.name),
                self.pump(from_callee, to_caller, callee.name, caller.name),
            )
        except OSError:
            to_caller.close()
        self.pumps.discard(asyncio.current_task())

    async def pump(self, reader, writer, source, target):
        tail = b""
        try:
            while data := await reader.read(1 << 18):
                self.carried += len(data)
                self.sightings += self.secret in tail + data
                tail = data[1 - len(self.secret) :]
                await self.passable(source, target)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        await self.passable(source, target)
        writer.close()

    async def passable(self, source, target):
        while source in self.silenced or target in self.deafened:
            self.held.update({source, target} & self.silenced)
            await asyncio.sleep(0.05)
