"""Retries and replies of a scripted coordinator. No test needs a cluster."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from typing import Any

import pytest

from bordermine import BordermineError, Client, Interval, InvalidInputError, UnavailableError

RETRY_SECONDS = 0.3
ANSWER = {
    "status": "exact",
    "resultId": "a",
    "cut": {},
    "basketCount": 7,
    "minCount": 1,
    "itemsetCount": 0,
    "laggingSites": [],
    "unreachableSites": [],
    "siteBasketCounts": {},
    "itemsets": [],
}
HEARTBEAT = {"status": "heartbeat"}

# The lines of a reply, and the seconds to wait between them. An empty reply has no headers.
Script = list[dict[str, Any] | str | float]


@contextmanager
def connect_client(*scripts: Script) -> Iterator[Client]:
    """Answer each request by the next script, and repeat the last one."""
    remaining = list(scripts)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            script = remaining.pop(0) if len(remaining) > 1 else remaining[0]
            if not all(isinstance(step, float) for step in script):
                self.do_GET()
            for step in script:
                if isinstance(step, float):
                    time.sleep(step)
                else:
                    self.wfile.write(json.dumps(step).encode() + b"\n")

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            url = f"http://127.0.0.1:{server.server_port}"
            with Client(url, retry_seconds=RETRY_SECONDS) as client:
                yield client
        finally:
            server.shutdown()


def test_second_failure_of_long_comparison_is_retried() -> None:
    with connect_client([], [2 * RETRY_SECONDS, HEARTBEAT], [ANSWER]) as client:
        assert client.compare_scopes(min_count=1).basket_count == 7


def test_second_failure_of_long_count_is_retried() -> None:
    with connect_client([], [3.0], [ANSWER]) as client:
        assert client.count_itemsets([]).basket_count == 7


def test_heartbeats_do_not_extend_retries_beyond_the_timeout() -> None:
    with connect_client([HEARTBEAT]) as client, pytest.raises(UnavailableError):
        client.compare_scopes(min_count=1, timeout_ms=200)


@pytest.mark.parametrize("reply", ["text", {"status": "exact"}, {}])
def test_malformed_reply_is_an_internal_error(reply: dict[str, Any] | str) -> None:
    with connect_client([reply]) as client, pytest.raises(BordermineError, match="INTERNAL"):
        client.run_query(min_count=1)


def test_answer_has_basket_count_bounds() -> None:
    bounds = {"basketCountBounds": {"lowerBound": 5, "upperBound": 9}}
    with connect_client([ANSWER | bounds | {"status": "approximate"}, ANSWER]) as client:
        answers = client.iter_answers(min_count=1)
        assert [answer.basket_count_bounds for answer in answers] == [Interval(5, 9), None]


def test_float_timeout_survives_a_retry() -> None:
    options: dict[str, Any] = {"min_count": 1, "timeout_ms": 60e3}
    with connect_client([], [ANSWER]) as client:
        assert client.run_query(**options).is_exact


def test_comparison_reports_what_its_base_lacks() -> None:
    base = ANSWER | {"laggingSites": ["a"], "unreachableSites": ["b"], "unlistedUpperBound": 800}
    with connect_client([ANSWER | {"base": base, "hasIntervals": True}]) as client:
        answer = client.compare_scopes(min_count=1)
    assert (answer.lagging_sites, answer.unreachable_sites) == (["a"], ["b"])
    assert answer.has_intervals
    assert answer.base is not None
    assert (answer.base.unreachable_sites, answer.base.unlisted_upper_bound) == (["b"], 800)


def test_change_reports_lagging_sites_and_incomplete_set() -> None:
    line = ANSWER | {"resumeToken": "a", "added": [], "removed": [], "converged": True}
    snapshot = line | {"status": "snapshot", "unlistedUpperBound": 0}
    change = line | {"status": "change", "unlistedUpperBound": 9, "laggingSites": ["a"]}
    with connect_client([snapshot, change]) as client:
        changes = islice(client.watch_itemsets(min_count=1), 2)
        states = [(change.unlisted_upper_bound, change.lagging_sites) for change in changes]
    assert states == [(0, []), (9, ["a"])]


@pytest.mark.parametrize("site_field", ["laggingSites", "unreachableSites"])
@pytest.mark.parametrize("normalized_count", [0, 7])
def test_unnormalized_item_is_refused_beside_an_absent_site(
    site_field: str, normalized_count: int
) -> None:
    marked = "\u202a4011\u202c"
    rows = [{"items": [marked], "count": 0}, {"items": ["4011"], "count": normalized_count}]
    counts = ANSWER | {"itemsets": rows}
    with connect_client([counts], [ANSWER]) as client:
        assert client.run_query(min_count=1, exclude=[marked]).is_exact
    with (
        connect_client([counts | {site_field: ["south"]}], [ANSWER]) as client,
        pytest.raises(InvalidInputError, match="an absent site"),
    ):
        client.run_query(min_count=1, exclude=[marked])
