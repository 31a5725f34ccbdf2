"""HTTP requests with retry and failover. Every request of the API is idempotent."""

import ipaddress
import json
import math
import random
import socket
import ssl
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import wait
from contextlib import closing
from functools import partial
from typing import Any, TypeVar

import httpx

from bordermine.errors import (
    BordermineError,
    InvalidInputError,
    UnavailableError,
    convert_errors,
    convert_reply_errors,
    create_input_error,
    parse_error,
)
from bordermine.failover import ReplacedNodeError, SuccessorSearch, start_task

T = TypeVar("T")

_CONNECT_TIMEOUT_SECONDS = 5.0
# Above the heartbeat interval of a watch. A read timeout doubles after each expiry.
_INITIAL_READ_TIMEOUT_SECONDS = 15.0
_HEALTH_CHECK_INTERVAL_SECONDS = 0.5
# A leader usually answers a health check, or sends its first line, within this time.
_EXPECTED_REPLY_SECONDS = 0.2
# It doubles with the read timeout, so that a node that is only slow is not abandoned for ever.
_INITIAL_HEALTH_TIMEOUT_SECONDS = 2.0
_MAX_BACKOFF_SECONDS = 0.5
_MAX_REDIRECTS = 3
# The refusal of a node from which the site has moved. Other nodes may still run it.
_NO_COPY_PREFIX = "this node holds no copy of site "
# OpenSSL's codes for a certificate that is not yet or no longer valid. Other nodes may be.
_VALIDITY_PERIOD_CODES = (9, 10)
# These detect a machine that has lost power during a long read. Not every system has all of them.
KEEPALIVE_OPTIONS = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
    (socket.IPPROTO_TCP, getattr(socket, name), 3)
    for name in ("TCP_KEEPIDLE", "TCP_KEEPINTVL", "TCP_KEEPCNT")
    if hasattr(socket, name)
]


class _InterruptedRequestError(httpx.ReadTimeout):
    """A node failed after it had served the request for a while, which restarts the retry time."""


class NodeGroup:
    """Nodes that serve the same requests. A failed request is repeated at the next node."""

    def __init__(
        self,
        http: httpx.Client,
        urls: Sequence[str],
        retry_seconds: float,
        *,
        has_leader: bool = False,
    ) -> None:
        self._http = http
        self._has_leader = has_leader
        self._urls = [httpx.URL(url).join("/") for url in urls]
        self.retry_seconds = retry_seconds
        self.preferred_index = 0

    def avoid_node(self, index: int) -> None:
        """Start later requests at the next node, unless they have left that of ``index``."""
        if self.preferred_index == index:
            self.preferred_index = (index + 1) % len(self._urls)

    def fetch_bytes(
        self,
        method: str,
        path: str,
        *,
        read_timeout: float | None = None,
        retry_seconds: float | None = None,
        **arguments: Any,
    ) -> bytes:
        """Return the response body. ``arguments`` are those of ``httpx.Client.build_request``.

        With ``retry_seconds``, a silent node is left after one health check.
        """
        read_timeout = read_timeout or retry_seconds or _INITIAL_READ_TIMEOUT_SECONDS
        (body,) = self.stream_values(
            method,
            path,
            lambda: arguments,
            lambda reply: [reply.read()],
            read_timeout,
            check_health=read_timeout > _INITIAL_READ_TIMEOUT_SECONDS or retry_seconds is not None,
            retry_seconds=retry_seconds,
        )
        return body

    def fetch_json(self, method: str, path: str, **arguments: Any) -> dict[str, Any]:
        return _parse_object(self.fetch_bytes(method, path, **arguments))

    def stream_values(
        self,
        method: str,
        path: str,
        get_arguments: Callable[[], dict[str, Any]],
        read_response: Callable[[httpx.Response], Iterable[T]],
        read_timeout: float = _INITIAL_READ_TIMEOUT_SECONDS,
        *,
        check_health: bool = False,
        retry_seconds: float | None = None,
    ) -> Generator[T, None, None]:
        """Yield from ``read_response``. Both callbacks are called again for each attempt.

        With ``check_health``, the whole body is read first, and an attempt fails as soon as its
        node does not answer a health check. ``retry_seconds`` shortens the group's retry time,
        which then starts at once, and keeps the timeouts from growing.
        """
        if not self._urls:
            raise create_input_error("query_urls is empty")
        failure_count = 0
        deadline = 0.0
        max_deadline = time.monotonic() + (retry_seconds or math.inf)
        health_timeout = _INITIAL_HEALTH_TIMEOUT_SECONDS if check_health else None
        url_index = self.preferred_index
        headers: dict[str, str] = {}
        urls_without_copy: set[httpx.URL] = set()
        while True:
            url = self._urls[url_index].join(path)
            url_index = (url_index + 1) % len(self._urls)
            timeout = httpx.Timeout(read_timeout, connect=_CONNECT_TIMEOUT_SECONDS)
            delay = min(0.05 * (failure_count + 1), _MAX_BACKOFF_SECONDS) * random.uniform(0.5, 1)
            try:
                with convert_errors():
                    arguments = {"timeout": timeout, **get_arguments()}
                arguments["headers"] = {**headers, **(arguments.get("headers") or {})}
                response = self._send_request(method, url, arguments, health_timeout)
                with closing(response):
                    if not response.is_success:
                        retry_after = response.headers.get("Retry-After", "")
                        delay += int(retry_after) if retry_after.isdecimal() else 0
                        raise _parse_error_response(response)
                    if (node_url := response.url.join("/")) in self._urls:
                        self.preferred_index = self._urls.index(node_url)
                    for value in read_response(response):
                        failure_count = 0
                        yield value
                    return
            except UnavailableError as error:
                failure = error
            except InvalidInputError as error:
                if error.code != "NOT_FOUND" or not error.message.startswith(_NO_COPY_PREFIX):
                    raise
                urls_without_copy.add(url.join("/"))
                if urls_without_copy.issuperset(self._urls):
                    raise
                failure = UnavailableError("UNAVAILABLE", f"{url}: {error.message}")
            except httpx.RequestError as error:
                _raise_if_untrusted(url, error)
                if isinstance(error, _InterruptedRequestError):
                    failure_count = 0
                cause = error if isinstance(error, ReplacedNodeError) else error.__cause__
                if isinstance(cause, ReplacedNodeError) and cause.successor in self._urls:
                    url_index, delay = self._urls.index(cause.successor), 0
                    # The successor then reports that node's results as expired at once.
                    headers = {"X-Silent-Node": cause.url.netloc.decode()}
                elif isinstance(error, httpx.ReadTimeout) and retry_seconds is None:
                    read_timeout *= 2
                    health_timeout = health_timeout and 2 * health_timeout
                failure = UnavailableError("UNAVAILABLE", f"{method} {url} failed: {error!r}")
            if failure_count == 0:
                deadline = min(time.monotonic() + self.retry_seconds, max_deadline)
            failure_count += 1
            remaining_seconds = max(0.0, deadline - time.monotonic())
            if remaining_seconds == 0 and failure_count >= len(self._urls):
                raise failure
            time.sleep(min(delay, remaining_seconds))

    def _send_request(
        self, method: str, url: httpx.URL, arguments: dict[str, Any], health_timeout: float | None
    ) -> httpx.Response:
        """Follow redirects here, because httpx drops the token when the origin changes."""
        for _ in range(_MAX_REDIRECTS + 1):
            if not self._may_send_token(url):
                raise create_input_error(f"a token is not sent without TLS; use https for {url}")
            if self._http.is_closed:
                raise create_input_error("the client is closed")
            with convert_errors():
                request = self._http.build_request(method, url, **arguments)
            peer_urls = self._list_peers(url)
            search = SuccessorSearch(self._http, url, peer_urls)
            if health_timeout is not None:
                response = self._send_with_health_checks(request, health_timeout, search)
            elif peer_urls and (arguments.get("json") or {}).get("heartbeats"):
                response = search.send_request(request, _EXPECTED_REPLY_SECONDS)
            else:
                response = self._http.send(request, stream=True)
            if not response.has_redirect_location:
                return response
            response.close()
            url = url.join(response.headers["Location"])
        raise UnavailableError("UNAVAILABLE", f"more than {_MAX_REDIRECTS} redirects")

    def _may_send_token(self, url: httpx.URL) -> bool:
        return "Authorization" not in self._http.headers or _is_confidential(url)

    def _list_peers(self, url: httpx.URL) -> list[httpx.URL]:
        """Return the coordinators that could replace the one at ``url`` as their leader."""
        node_url = url.join("/")
        if not self._has_leader or node_url not in self._urls:
            return []
        return [peer for peer in self._urls if peer != node_url and self._may_send_token(peer)]

    def _send_with_health_checks(
        self, request: httpx.Request, timeout: float, search: SuccessorSearch
    ) -> httpx.Response:
        """Tell a frozen node from one that is computing."""
        result = start_task(lambda: self._http.send(request))
        # The client's default token may be valid beyond this node.
        check_health = partial(
            self._http.get,
            request.url.join("/health/ready"),
            headers={"Authorization": ""},
            timeout=timeout,
        )
        was_healthy = False
        while wait([result], _HEALTH_CHECK_INTERVAL_SECONDS).not_done:
            try:
                search.await_result(start_task(check_health), _EXPECTED_REPLY_SECONDS)
                was_healthy = True
            except httpx.TransportError as error:
                if not result.done():
                    error_type = _InterruptedRequestError if was_healthy else httpx.ReadTimeout
                    raise error_type(f"the health check failed: {error!r}") from error
        failure = result.exception()
        if was_healthy and isinstance(failure, httpx.NetworkError | httpx.RemoteProtocolError):
            raise _InterruptedRequestError(repr(failure)) from failure
        return result.result()


def iter_json_lines(response: httpx.Response) -> Iterator[dict[str, Any]]:
    """Yield the lines of a stream that the caller ends, and raise its error line."""
    # Response.iter_lines also splits at U+2028, which an item may contain.
    buffer = bytearray()
    for chunk in response.iter_bytes():
        buffer += chunk
        if b"\n" in chunk:
            *lines, buffer = buffer.split(b"\n")
            for line in map(_parse_object, filter(bytearray.strip, lines)):
                if "error" in line:
                    raise parse_error(line["error"])
                if "status" not in line:
                    raise BordermineError("INTERNAL", "a line of the reply has no status")
                yield line
    raise UnavailableError("UNAVAILABLE", f"the stream from {response.url} ended early")


@convert_reply_errors()
def _parse_object(text: bytes | bytearray) -> dict[str, Any]:
    return {**json.loads(text)}


def _parse_error_response(response: httpx.Response) -> BordermineError:
    try:
        return parse_error(json.loads(response.read())["error"])
    except (ValueError, KeyError, TypeError):
        # Proxies send their own error pages.
        code = "UNAVAILABLE" if response.status_code in (502, 503, 504) else "INTERNAL"
        return parse_error({"code": code, "message": f"HTTP status {response.status_code}"})


def _raise_if_untrusted(url: httpx.URL, error: BaseException | None) -> None:
    while error is not None:
        if isinstance(error, ssl.SSLCertVerificationError):
            if error.verify_code in _VALIDITY_PERIOD_CODES:
                return
            message = f"the certificate of {url.host} is not trusted; pass ca_file"
            raise BordermineError("UNAUTHENTICATED", message) from error
        error = error.__cause__ or error.__context__


def _is_confidential(url: httpx.URL) -> bool:
    if url.scheme == "https" or url.host == "localhost":
        return True
    try:
        return ipaddress.ip_address(url.host).is_loopback
    except ValueError:
        return False
