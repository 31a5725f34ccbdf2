"""Finds the receipts of an insert that a site has under another date or spelling of their id."""

import datetime
import json
from collections import defaultdict

from bordermine.errors import convert_reply_errors, create_input_error
from bordermine.transport import NodeGroup
from bordermine.writes import encode_batches

Receipt = tuple[str, list[str]]


@convert_reply_errors()
def assign_dates(
    nodes: NodeGroup, site: str, batch_id: str, date: datetime.date | None, receipts: list[Receipt]
) -> tuple[datetime.date, dict[datetime.date, list[Receipt]]]:
    """Return the date of the batch, and the receipts of each date. A loaded one keeps its date."""
    path = f"/v1/sites/{site}"
    own_date = date or _find_batch_date(nodes, path, batch_id)
    # The site compares a repeated batch id with its first content.
    is_new_batch = own_date is None
    stored_dates: dict[str, datetime.date] = {}
    for body in encode_batches(receipts):
        reply = nodes.fetch_json(
            "POST",
            f"{path}/receipts/lookup",
            params={"date": str(date)} if date else {},
            headers={"Content-Type": "application/x-ndjson"},
            content=body,
        )
        own_date = own_date or datetime.date.fromisoformat(reply["today"])
        # The reply counts the receipts without items last.
        lines = sorted(map(json.loads, body.splitlines()), key=lambda line: not line["items"])
        for match in reply["matches"]:
            stored_date = datetime.date.fromisoformat(match["date"])
            ids = [lines[index]["id"] for index in match["indexes"]]
            if match["kind"] == "unnormalized":
                raise create_input_error(
                    f"{site} has the receipt {ids[0]!r} of {stored_date} under an id with invisible"
                    " differences; pass item_formatting='keep' if the stored id has direction marks"
                    " or control characters, or 'remove' if it has none. If the frame lacks those"
                    " characters, expire that batch first, or pass replace_dates=True with all"
                    " receipts of the date. For other receipts, add their till to basket_column"
                )
            if match["kind"] == "ambiguous" and is_new_batch:
                raise create_input_error(
                    f"{site} has the receipt id {ids[0]!r} on several dates, on some with other"
                    " items; add a date column to the frame"
                )
            if match["kind"] == "changed" and stored_date != own_date:
                raise create_input_error(
                    f"{site} has the receipt {ids[0]!r} on {stored_date} with other items, so"
                    " this is a correction or a reused number; add a date column to the frame"
                )
            stored_dates |= dict.fromkeys(ids, stored_date)
    assert own_date is not None
    groups = defaultdict(list)
    for receipt in receipts:
        groups[stored_dates.get(receipt[0], own_date)].append(receipt)
    return own_date, groups


def _find_batch_date(nodes: NodeGroup, path: str, batch_id: str) -> datetime.date | None:
    """A repeated call must divide the receipts as the first one did."""
    body = nodes.fetch_bytes(
        "GET", f"{path}/batches", params={"prefix": batch_id, "current": "true"}
    )
    for batch in map(json.loads, body.splitlines()):
        if batch["batchId"] == batch_id:
            return datetime.date.fromisoformat(batch["date"])
    return None
