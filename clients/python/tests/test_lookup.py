"""Lookups at scripted site nodes. No test needs a cluster."""

import datetime

import httpx

from bordermine.lookup import assign_dates
from bordermine.transport import NodeGroup


def test_date_of_a_repeated_batch_is_not_read_from_a_replaced_primary() -> None:
    def handle_request(request: httpx.Request) -> httpx.Response:
        is_listing = request.method == "GET"
        if request.url.host == "replaced":
            is_plain_listing = is_listing and request.url.params.get("current") != "true"
            return httpx.Response(200 if is_plain_listing else 503)
        if is_listing:
            return httpx.Response(200, json={"batchId": "export", "date": "2026-03-02"})
        return httpx.Response(200, json={"today": "2026-03-03", "matches": []})

    with httpx.Client(transport=httpx.MockTransport(handle_request)) as http:
        nodes = NodeGroup(http, ["http://replaced", "http://current"], retry_seconds=10)
        date, _ = assign_dates(nodes, "north", "export", None, [("1", ["milk"])])
    assert date == datetime.date(2026, 3, 2)
