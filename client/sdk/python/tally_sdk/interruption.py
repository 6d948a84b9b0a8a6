"""Letting Ctrl-C, or the exit of a signal's handler, reach the app from within a request.

Python raises those in whatever code the main thread is running. During a task that is a callback from Rust, which can
return only an `Exception`. So the request fails, as do the task's later ones, and the task raises it when it returns.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from .bindings import HttpsError, Tally

# What has interrupted this thread's task. Outside a task there is no list.
_caught: ContextVar[list[BaseException] | None] = ContextVar("caught", default=None)


def is_in_a_task() -> bool:
    """Whether the app has called a task on this thread."""
    return _caught.get() is not None


@contextlib.contextmanager
def deferred() -> Iterator[None]:
    """Surrounds one request."""
    caught = _caught.get()
    if caught:
        raise HttpsError.NotSent("the app was interrupted")
    try:
        yield
    except (KeyboardInterrupt, SystemExit) as interruption:
        if caught is None:
            raise
        caught.append(interruption)
        raise HttpsError.NoResponse("the app was interrupted") from interruption


def _raising_afterwards(task: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(task)
    def run(*arguments: object, **options: object) -> object:
        caught: list[BaseException] = []
        outer = _caught.set(caught)
        try:
            return task(*arguments, **options)
        finally:
            _caught.reset(outer)
            if caught:
                raise caught[0]

    return run


for _name in "check_in", "fetch_tokens", "do_daily_work", "update_model":
    setattr(Tally, _name, _raising_afterwards(getattr(Tally, _name)))
