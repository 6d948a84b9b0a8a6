"""Letting the app exit while a request that a stopped run left behind is still under way.

Python ends any thread that wants the interpreter once it is shutting down. In a thread of Rust's, that aborts the
process. So such a thread only waits for one of Python's own, and at exit it is told to stop waiting, and is joined.
"""

from __future__ import annotations

import atexit
import threading
from collections.abc import Callable
from queue import SimpleQueue

from . import interruption
from .bindings import HttpsError, Response, await_stopped_requests

_is_exiting = threading.Event()
# Where each request that is under way puts its ending.
_awaited: set[SimpleQueue[Response | BaseException]] = set()


def until_exit(send: Callable[[], Response]) -> Response:
    """Returns what `send` does, unless the app exits first."""
    # Nothing joins a thread of the app's own, so that must not be woken.
    is_apps_thread = interruption.is_in_a_task() or threading.current_thread() is threading.main_thread()
    if is_apps_thread or _is_exiting.is_set():
        return send()
    endings: SimpleQueue[Response | BaseException] = SimpleQueue()

    def work() -> None:
        try:
            endings.put(send())
        except BaseException as error:
            endings.put(error)

    _awaited.add(endings)
    try:
        threading.Thread(target=work, daemon=True).start()
        ending = endings.get()
    finally:
        _awaited.discard(endings)
    if isinstance(ending, BaseException):
        raise ending
    return ending


@atexit.register
def _end_requests() -> None:
    _is_exiting.set()
    for endings in _awaited.copy():
        endings.put(HttpsError.NoResponse("the app is exiting"))
    await_stopped_requests()
