"""Streams of a scripted coordinator whose only site is unreachable."""

import json
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from bordermine import Client, Interval, NoExactAnswerError, Progress

Line = dict[str, Any]

HEARTBEAT: Line = {"status": "heartbeat"}
BOUNDS: Line = {"lowerBound": 1, "upperBound": 8}
EXACT: Line = {
    "status": "exact",
    "resultId": "r",
    "cut": {"north": 1},
    "basketCount": 9,
    "minCount": 2,
    "itemsetCount": 1,
    "laggingSites": [],
    "unreachableSites": [],
}
CONVERGED = EXACT | {"status": "approximate", "converged": True, "unreachableSites": ["north"]}


class ScriptedServer(ThreadingHTTPServer):
    """Answers each request with the next of ``replies``, and leaves a stream open and silent."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.replies: list[list[Line]] = []
        self.requests: list[Line] = []
        self.stopped = threading.Event()
        self.client = Client(f"http://127.0.0.1:{self.server_port}", retry_seconds=5)


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedServer

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append(json.loads(body))
        self.send_response(200)
        self.end_headers()
        for line in self.server.replies.pop(0):
            self.wfile.write(json.dumps(line).encode() + b"\n")
        if self.path != "/v1/counts":
            self.server.stopped.wait()


@pytest.fixture
def server() -> Iterator[ScriptedServer]:
    with ScriptedServer() as server, server.client:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.stopped.set()
        server.shutdown()


def test_run_query_waits_on_heartbeats_and_names_the_site(
    server: ScriptedServer, caplog: pytest.LogCaptureFixture
) -> None:
    error = {"code": "SITE_UNREACHABLE", "message": "waiting for north", "sites": ["north"]}
    server.replies = [[HEARTBEAT, CONVERGED, HEARTBEAT, {"status": "error", "error": error}]]
    with pytest.raises(NoExactAnswerError) as raised:
        server.client.run_query(min_count=2)
    assert raised.value.sites == ["north"]
    assert caplog.messages == ["waiting for unreachable sites: north"]
    assert [request["heartbeats"] for request in server.requests] == [True]


def test_run_query_continues_after_the_converged_answer_of_a_late_site(
    server: ScriptedServer, caplog: pytest.LogCaptureFixture
) -> None:
    late = CONVERGED | {"laggingSites": ["north"], "unreachableSites": []}
    server.replies = [[late, EXACT], [late]]
    assert server.client.run_query(min_count=2).is_exact
    assert caplog.messages == ["waiting for late sites: north"]
    answer = server.client.run_query(min_count=2, stop_when_converged=True)
    assert not answer.is_exact
    assert (answer.lagging_sites, answer.unreachable_sites) == (["north"], [])


def test_run_query_warns_of_a_lagging_site(
    server: ScriptedServer, caplog: pytest.LogCaptureFixture
) -> None:
    server.replies = [[EXACT | {"laggingSites": ["north"]}]]
    server.client.run_query(min_count=2)
    assert caplog.messages == ["the answer may lack writes of: north"]


def test_run_query_reports_progress_and_stages(server: ScriptedServer) -> None:
    progress = {"stage": "counting", "completedSiteCount": 412, "siteCount": 600}
    stages = {"stageMillis": {"counting": 700}}
    server.replies = [[HEARTBEAT | {"progress": progress}, EXACT | stages]]
    reports: list[Progress] = []
    server.client.on_progress = reports.append
    assert server.client.run_query(min_count=2).stage_millis == {"counting": 700}
    assert reports == [Progress("counting", 412, 600)]


def test_run_query_leaves_a_silent_leader(server: ScriptedServer) -> None:
    server.replies = [[HEARTBEAT], [EXACT]]
    assert server.client.run_query(min_count=2, timeout_ms=14_000).is_exact
    assert server.requests[1]["timeoutMs"] > 1


def test_run_query_stops_when_converged(server: ScriptedServer) -> None:
    server.replies = [[CONVERGED | {"converged": False}, CONVERGED]]
    answer = server.client.run_query(min_count=2, stop_when_converged=True)
    assert (answer.is_exact, answer.is_converged) == (False, True)


def test_counts_and_watches_have_intervals(server: ScriptedServer) -> None:
    row = {"items": ["tea"], **BOUNDS}
    watch_fields = {"resumeToken": "t", "removed": []}
    server.replies = [
        [
            CONVERGED
            | {"basketCountBounds": {"lowerBound": 0, "upperBound": 9}}
            | {"siteBasketCountBounds": {"north": {"lowerBound": 0, "upperBound": 9}}}
            | {
                "siteBasketCounts": {"north": 0},
                "itemsets": [row | {"siteCounts": {"north": BOUNDS}}],
            }
        ],
        [
            CONVERGED | watch_fields | {"status": "snapshot", "added": [row]},
            EXACT | watch_fields | {"status": "change", "added": []},
        ],
    ]
    expected = {frozenset(["tea"]): Interval(1, 8)}
    counts = server.client.count_itemsets([["tea"]], allow_lag="unreachable")
    assert (counts.counts, counts.unreachable_sites) == (expected, ["north"])
    assert counts.site_counts["north"].to_list() == [Interval(1, 8)]
    assert counts.basket_count == counts.site_basket_counts["north"] == Interval(0, 9)
    changes = server.client.watch_itemsets(min_count=2, allow_lag="unreachable")
    first, second = next(changes), next(changes)
    assert (first.added, first.is_exact, first.unreachable_sites) == (expected, False, ["north"])
    assert (second.added, second.is_exact, second.unreachable_sites) == ({}, True, [])
    assert [request["allowLag"] for request in server.requests] == ["unreachable"] * 2
