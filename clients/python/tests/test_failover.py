"""Scripted coordinators of which the first falls silent. No test needs a cluster."""

import json
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from bordermine.transport import NodeGroup, iter_json_lines

# No test ends by this timeout.
READ_TIMEOUT_SECONDS = 600.0


@contextmanager
def connect_group(*, sends_headers: bool) -> Iterator[tuple[NodeGroup, list[str]]]:
    """Yield a silent node, a follower and the leader, and their addresses."""
    released = threading.Event()
    addresses: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            index = addresses.index(self.headers["Host"])
            if index == 0:
                released.wait()
                return
            self.send_response(307 if index == 1 else 200)
            self.send_header("Location", f"http://{addresses[2]}/v1/status")
            self.end_headers()

        def do_GET(self) -> None:
            self.do_HEAD()

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            index = addresses.index(self.headers["Host"])
            if index > 0 or sends_headers:
                self.send_response(200)
                self.end_headers()
            if index == 0:
                released.wait()
                return
            line = {"status": "exact", "node": index, "silent": self.headers["X-Silent-Node"]}
            self.wfile.write(json.dumps(line).encode() + b"\n")

    with ExitStack() as stack:
        for _ in range(3):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
            addresses.append(f"127.0.0.1:{server.server_port}")
        stack.callback(released.set)
        http = stack.enter_context(httpx.Client())
        urls = [f"http://{address}" for address in addresses]
        yield NodeGroup(http, urls, 60, has_leader=True), addresses


@pytest.mark.parametrize("sends_headers", [False, True])
def test_query_goes_straight_to_the_successor(sends_headers: bool) -> None:
    with connect_group(sends_headers=sends_headers) as (group, _):
        arguments = {"json": {"heartbeats": True}}
        lines = group.stream_values(
            "POST", "/v1/queries", lambda: arguments, iter_json_lines, READ_TIMEOUT_SECONDS
        )
        assert next(lines)["node"] == 2
        lines.close()


@pytest.mark.parametrize("sends_headers", [False, True])
def test_download_names_the_silent_node_to_the_successor(sends_headers: bool) -> None:
    with connect_group(sends_headers=sends_headers) as (group, addresses):
        reply = group.fetch_json(
            "POST", "/v1/results/a_1", json={}, read_timeout=READ_TIMEOUT_SECONDS
        )
        assert (reply["node"], reply["silent"]) == (2, addresses[0])
