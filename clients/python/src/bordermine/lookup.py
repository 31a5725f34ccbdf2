"""Finds the receipts of an insert that a site has under another date or spelling of their id."""

import datetime
import json
from collections import defaultdict
from typing import NamedTuple

from bordermine.errors import convert_reply_errors, create_input_error
from bordermine.transport import NodeGroup
from bordermine.writes import encode_batches

Receipt = tuple[str, list[str]]


class Match(NamedTuple):
    kind: str
    date: datetime.date
    ids: list[str]


def find_matches(
    nodes: NodeGroup, site: str, date: datetime.date | None, receipts: list[Receipt]
) -> tuple[datetime.date, list[Match]]:
    """Return the site's current date, and its matches on ``date``, or else on all dates."""
    matches = []
    for body in encode_batches(receipts):
        reply = nodes.fetch_json(
            "POST",
            f"/v1/sites/{site}/receipts/lookup",
            params={"date": str(date)} if date else {},
            headers={"Content-Type": "application/x-ndjson"},
            content=body,
        )
        # The reply counts the receipts without items last.
        lines = sorted(map(json.loads, body.splitlines()), key=lambda line: not line["items"])
        for match in reply["matches"]:
            ids = [lines[index]["id"] for index in match["indexes"]]
            matches.append(Match(match["kind"], datetime.date.fromisoformat(match["date"]), ids))
    return datetime.date.fromisoformat(reply["today"]), matches


@convert_reply_errors()
def assign_dates(
    nodes: NodeGroup, site: str, batch_id: str, date: datetime.date | None, receipts: list[Receipt]
) -> tuple[datetime.date, dict[datetime.date, list[Receipt]]]:
    """Return the date of the batch, and the receipts of each date. A loaded one keeps its date."""
    path = f"/v1/sites/{site}"
    own_date = date or _find_batch_date(nodes, path, batch_id)
    # The site compares a repeated batch id with its first content.
    is_new_batch = own_date is None
    compared = receipts
    if own_date and not date:
        # Release 0.3.0 kept every receipt in its batch, even if another date had the id.
        _, own_matches = find_matches(nodes, site, own_date, receipts)
        own_ids = {
            key for match in own_matches if match.kind in ("equal", "outdated") for key in match.ids
        }
        compared = [(key, items) for key, items in receipts if items and key not in own_ids]
    today, matches = find_matches(nodes, site, date, compared)
    own_date = own_date or today
    is_today_used = any(match.date == today for match in matches)
    # After undated loads past midnight, the date of the sales has the receipts of the day before.
    date_advice = (
        "add a date column to the frame. A correction needs the date under which its receipts are"
        " stored. Insert other receipts without replace or replace_dates: after loads with dates,"
        " with their own date; after loads without dates, with "
        + (
            "a date that has none of their ids"
            if is_today_used
            else f"their day of arrival, {today}"
        )
    )
    stored_dates: dict[str, datetime.date] = {}
    for kind, stored_date, ids in matches:
        if kind == "unnormalized":
            raise create_input_error(
                f"{site} has the receipt {ids[0]!r} of {stored_date} under an id with invisible"
                " differences or another order of its columns. List"
                " basket_column as that load did; ingest uses the order of the file. Pass"
                " item_formatting='keep' if the stored id has direction marks or control"
                " characters, or 'remove' if it has none. If the frame cannot have the stored"
                " ids, expire that batch first, or pass replace_dates=True with all receipts of"
                " the date. For other receipts, add their till to basket_column"
            )
        if kind == "ambiguous" and is_new_batch:
            raise create_input_error(
                f"{site} has the receipt id {ids[0]!r} on several dates, on some with other"
                f" items; {date_advice}"
            )
        if kind == "changed" and stored_date != own_date:
            raise create_input_error(
                f"{site} has the receipt {ids[0]!r} on {stored_date} with other items, so"
                f" this is a correction or a reused number; {date_advice}"
            )
        stored_dates |= dict.fromkeys(ids, stored_date)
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
