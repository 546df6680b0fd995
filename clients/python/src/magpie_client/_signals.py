"""The end of a process that raises a fatal signal itself, as uvicorn does after a graceful stop. No exit handler runs then."""

import functools
import os
import signal
from collections.abc import Callable


def before_own_signal(action: Callable[[], None]) -> None:
    """Runs the action before `signal.raise_signal` ends the process. Handlers belong to the server, so none is set."""
    raise_signal = signal.raise_signal

    @functools.wraps(raise_signal)
    def act_and_raise(number: int, /) -> None:
        try:
            if _ends_process(number):
                action()
        finally:
            raise_signal(number)

    signal.raise_signal = act_and_raise


def _ends_process(number: int) -> bool:
    """A container's first process outlives such a signal, and so does a thread that blocks it."""
    return (number in (signal.SIGTERM, signal.SIGINT)
            and signal.getsignal(number) == signal.SIG_DFL
            and os.getpid() != 1
            and not (hasattr(signal, "pthread_sigmask") and number in signal.pthread_sigmask(signal.SIG_BLOCK, ())))
