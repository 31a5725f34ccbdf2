"""Concurrent requests to several sites."""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from threading import Event
from typing import TypeVar

MAX_THREADS = 32
_Result = TypeVar("_Result")


def run_sequences(sequences: Sequence[Iterable[Callable[[], _Result]]]) -> list[_Result]:
    """Run the calls of each sequence in order. A failure is raised after the others have ended."""
    if len(sequences) == 1:
        return [call() for call in sequences[0]]
    interrupted = Event()

    def run_calls(calls: Iterable[Callable[[], _Result]]) -> list[_Result]:
        return [call() for call in calls if not interrupted.is_set()]

    with ThreadPoolExecutor(MAX_THREADS) as executor:
        futures = [executor.submit(run_calls, calls) for calls in sequences]
        try:
            wait(futures)
        finally:
            interrupted.set()
    return [result for future in futures for result in future.result()]
