"""Requests to mocked sites, some of whose nodes are down or have lost their site."""

from contextlib import suppress

import httpx
import pandas as pd
import pytest

from bordermine import Client, InvalidInputError, UnavailableError
from bordermine.loads import CHECK_RETRY_SECONDS
from bordermine.transport import NodeGroup

URLS = ["http://127.0.0.1:1", "http://127.0.0.1:2"]
NO_COPY_ERROR = {"code": "NOT_FOUND", "message": "this node holds no copy of site s"}


def create_group(responses: list[httpx.Response]) -> NodeGroup:
    transport = httpx.MockTransport(lambda _: responses.pop(0))
    return NodeGroup(httpx.Client(transport=transport), URLS, 30.0)


def test_request_leaves_a_node_that_no_longer_has_the_site() -> None:
    refusals = [httpx.Response(404, json={"error": NO_COPY_ERROR}) for _ in range(4)]
    responses = [refusals[0], httpx.Response(503), refusals[1], httpx.Response(200, json={})]
    assert create_group(responses).fetch_json("GET", "/v1/sites/s/log") == {}
    with pytest.raises(InvalidInputError, match="holds no copy"):
        create_group(refusals[2:]).fetch_json("GET", "/v1/sites/s/log")


# The site that is down may have a day start which gives its night sale the stated date.
@pytest.mark.parametrize(
    "sold",
    [
        "2026-03-02 12:00:00",
        pytest.param(
            "2026-03-03 01:00:00",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug O1010"),
        ),
    ],
)
def test_time_column_loads_a_site_while_another_is_down(
    monkeypatch: pytest.MonkeyPatch, sold: str
) -> None:
    paths: list[str] = []

    def handle_request(_: object, request: httpx.Request) -> httpx.Response:
        paths.append(request.url.path)
        if request.url.path == "/v1/sites/up/day-rule":
            return httpx.Response(200, json={"dayStart": "00:00"})
        return httpx.Response(200 if request.url.path == "/v1/sites/up/fence" else 503, json={})

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    frame = pd.DataFrame(
        {
            "store": ["up", "down"],
            "receipt": 1,
            "item": "tea",
            "sold": ["2026-03-02 12:00:00", sold],
        }
    )
    with (
        Client(URLS, {"up": URLS[:1], "down": URLS[1:]}, retry_seconds=0.0) as client,
        pytest.raises(UnavailableError),
    ):
        client.insert_receipts(
            frame,
            site_column="store",
            basket_column="receipt",
            item_column="item",
            time_column="sold",
            date="2026-03-02",
        )
    assert any(path.startswith("/v1/sites/up/batches/") for path in paths)


@pytest.mark.parametrize(("day_start", "is_written"), [("00:00", True), ("04:00", False)])
def test_late_site_is_written_only_if_it_has_the_assumed_day_rule(
    monkeypatch: pytest.MonkeyPatch, day_start: str, is_written: bool
) -> None:
    paths: list[str] = []

    def handle_request(_: object, request: httpx.Request) -> httpx.Response:
        paths.append(path := request.url.path)
        if path == "/v1/sites/late/day-rule":
            is_first = paths.count(path) == 1
            return httpx.Response(503 if is_first else 200, json={"dayStart": day_start})
        return httpx.Response(200 if path.endswith("day-rule") else 503, json={"dayStart": "00:00"})

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    frame = pd.DataFrame(
        {"store": ["up", "late"], "receipt": 1, "item": "tea", "sold": "2026-03-02 02:00:00"}
    )
    with (
        Client(URLS, {"up": URLS[:1], "late": URLS[1:]}, retry_seconds=0.0) as client,
        pytest.raises(UnavailableError),
    ):
        client.insert_receipts(
            frame,
            site_column="store",
            basket_column="receipt",
            item_column="item",
            time_column="sold",
        )
    assert ("/v1/sites/late/loads/check" in paths) == is_written


def test_check_of_a_silent_site_ends_within_its_retry_time() -> None:
    read_timeouts: list[float] = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        read_timeouts.append(request.extensions["timeout"]["read"])
        raise httpx.ReadTimeout("silent")

    group = NodeGroup(httpx.Client(transport=httpx.MockTransport(handle_request)), URLS, 0.0)
    with suppress(UnavailableError):
        group.fetch_json("POST", "/v1/sites/s/loads/check", retry_seconds=CHECK_RETRY_SECONDS)
    assert max(read_timeouts) <= CHECK_RETRY_SECONDS
