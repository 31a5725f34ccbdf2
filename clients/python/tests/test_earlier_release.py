"""Destructive writes to a mocked site of release 0.5.0, which refuses none of them."""

from collections.abc import Iterator

import httpx
import pytest

from bordermine import Client, InvalidInputError

URLS = ["http://127.0.0.1:1"]
DATES = ["2026-03-02", "2026-03-03"]


@pytest.fixture
def writes(monkeypatch: pytest.MonkeyPatch) -> list[str]:
    paths: list[str] = []

    def handle_request(_: object, request: httpx.Request) -> httpx.Response:
        if request.url.path.endswith("/fence"):
            return httpx.Response(404, json={"error": {"code": "NOT_FOUND", "message": "no route"}})
        if request.method != "GET" and "dryRun" not in request.url.params:
            paths.append(request.url.path)
        stored = [{"date": DATES[0], "basketCount": 5}]
        reply = {"sequence": 1, "basketCount": 2, "duplicate": False}
        return httpx.Response(200, json={**reply, "dates": DATES, "partitions": stored})

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    return paths


@pytest.fixture
def old_client() -> Iterator[Client]:
    with Client(URLS, {"s": URLS}, retry_seconds=0.0) as client:
        yield client


def test_erasure_of_several_dates_needs_all_dates(old_client: Client, writes: list[str]) -> None:
    with pytest.raises(InvalidInputError, match="all_dates=True") as refusal:
        old_client.erase_receipt("s", "7")
    assert (refusal.type, writes) == (InvalidInputError, [])
    old_client.erase_receipt("s", "7", all_dates=True)
    assert len(writes) == 1


def test_overwrite_empties_no_date(old_client: Client, writes: list[str]) -> None:
    with pytest.raises(InvalidInputError, match="allow_empty_dates=True"):
        old_client.insert_baskets([], site="s", date=DATES[0], replace_dates=True)
    assert writes == []
    old_client.insert_baskets([["tea"]], site="s", date=DATES[0], replace_dates=True)
    assert len(writes) == 1
