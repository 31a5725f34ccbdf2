"""Waits that end when a silent coordinator has been replaced. httpx cannot interrupt a read."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from typing import Any, TypeVar

import httpx

T = TypeVar("T")

_CHECK_INTERVAL_SECONDS = 0.05
_CHECK_TIMEOUT_SECONDS = 2.0
# A leader sends a heartbeat after 500 ms without another line.
_EXPECTED_LINE_INTERVAL_SECONDS = 0.55


class ReplacedNodeError(httpx.ReadTimeout):
    """The coordinator at ``url`` is silent, and a peer has named ``successor`` as the leader."""

    def __init__(self, url: httpx.URL, successor: httpx.URL) -> None:
        super().__init__("the node is silent, and another one leads")
        self.url = url
        self.successor = successor


def start_task(task: Callable[[], T]) -> Future[T]:
    """Run ``task`` on a daemon thread, so that an abandoned read does not delay the exit."""
    result: Future[T] = Future()

    def run_task() -> None:
        try:
            result.set_result(task())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_task, daemon=True).start()
    return result


class SuccessorSearch:
    """Asks the peers of the coordinator at ``url`` who leads, while that one is silent."""

    def __init__(self, http: httpx.Client, url: httpx.URL, peer_urls: Sequence[httpx.URL]) -> None:
        self._http = http
        self._url = url.join("/")
        self._peer_urls = peer_urls

    def await_result(self, result: Future[T], expected_seconds: float) -> T:
        """Return the value of ``result``, or raise ``ReplacedNodeError`` if it is overdue."""
        checks: dict[httpx.URL, Future[httpx.URL | None]] = {}
        wait([result], expected_seconds)
        while not result.done():
            for url in self._peer_urls:
                if url not in checks or checks[url].done():
                    if url in checks and (successor := checks[url].result()):
                        raise ReplacedNodeError(self._url, successor)
                    checks[url] = start_task(partial(self._fetch_successor, url))
            pending: list[Future[Any]] = [result, *checks.values()]
            wait(pending, return_when=FIRST_COMPLETED)
        return result.result()

    def send_request(self, request: httpx.Request, expected_seconds: float) -> httpx.Response:
        """Return a streamed response that has heartbeats."""
        sent = start_task(lambda: self._http.send(request, stream=True))
        try:
            response = self.await_result(sent, expected_seconds)
        except BaseException:
            sent.add_done_callback(_close_response)
            raise
        assert isinstance(response.stream, httpx.SyncByteStream)
        response.stream = _MonitoredStream(response.stream, self)
        return response

    def _fetch_successor(self, peer_url: httpx.URL) -> httpx.URL | None:
        """Only the leader replies with 200. A peer without news is not asked again at once."""
        try:
            response = self._http.head(peer_url.join("/v1/status"), timeout=_CHECK_TIMEOUT_SECONDS)
            if response.is_success:
                return peer_url
            if response.has_redirect_location:
                leader_url = peer_url.join(response.headers["Location"]).join("/")
                if leader_url != self._url:
                    return leader_url
        except httpx.RequestError:
            pass
        time.sleep(_CHECK_INTERVAL_SECONDS)
        return None


def _close_response(sent: Future[httpx.Response]) -> None:
    if sent.exception() is None:
        sent.result().close()


class _MonitoredStream(httpx.SyncByteStream):
    def __init__(self, stream: httpx.SyncByteStream, search: SuccessorSearch) -> None:
        self._stream = stream
        self._search = search
        self._read: Future[bytes | None] = Future()
        self._read.set_result(None)

    def __iter__(self) -> Iterator[bytes]:
        chunks = iter(self._stream)
        while True:
            self._read = start_task(lambda: next(chunks, None))
            chunk = self._search.await_result(self._read, _EXPECTED_LINE_INTERVAL_SECONDS)
            if chunk is None:
                return
            yield chunk

    def close(self) -> None:
        # A read that is in progress could otherwise get the descriptor of another connection.
        self._read.add_done_callback(lambda _: self._stream.close())
