"""Refuses dated receipts that a site has under their day of arrival, as ``ingest`` does."""

import datetime
import json
import re
from collections import defaultdict
from collections.abc import Mapping
from urllib.parse import quote

from bordermine.errors import InvalidInputError, convert_reply_errors, create_input_error
from bordermine.lookup import Receipt, find_matches
from bordermine.transport import NodeGroup

_MIN_DISTINCT_BASKETS = 8
_MAX_UNCERTAIN_DATES = 7
_MAX_NAME_COUNT = 5
_UNDATED_FLAG = 1 << 31
_INGEST_ID = re.compile(r"(ingest|spread)\..+\.(?P<number>[0-9a-f]{8})-[0-9a-f]{16}(\.\d+)?")
_EARLIER_INGEST_ID = re.compile(r"(ingest|spread|v1)\..+[._][0-9a-f]{16}(\.\d+)?")


@convert_reply_errors()
def check_arrival_dates(
    nodes: NodeGroup,
    site: str,
    batch_id: str,
    receipts_by_date: Mapping[datetime.date, list[Receipt]],
    *,
    replace_dates: bool,
) -> None:
    """Raise if a later date that may have an undated load has the receipts of some date."""
    if not receipts_by_date:
        return
    listing = nodes.fetch_bytes(
        "GET",
        f"/v1/sites/{site}/batches",
        params={
            "fromDate": str(min(receipts_by_date) + datetime.timedelta(days=1)),
            "current": "true",
        },
    )
    undated: set[datetime.date] = set()
    uncertain: set[datetime.date] = set()
    earlier_release_dates: set[datetime.date] = set()
    other_client_sizes: dict[datetime.date, list[int]] = defaultdict(list)
    batch_ids: dict[datetime.date, list[str]] = defaultdict(list)
    for batch in map(json.loads, listing.splitlines()):
        date = datetime.date.fromisoformat(batch["date"])
        is_replaced = replace_dates and date in receipts_by_date
        if is_replaced or batch.get("staged") or not batch.get("receiptHash"):
            continue
        if batch["basketCount"]:
            batch_ids[date].append(batch["batchId"])
        if ingest_id := _INGEST_ID.fullmatch(batch["batchId"]):
            if int(ingest_id["number"], 16) & _UNDATED_FLAG:
                undated.add(date)
        elif f".{date}." not in batch["batchId"] + ".":
            uncertain.add(date)
            if _EARLIER_INGEST_ID.fullmatch(batch["batchId"]):
                earlier_release_dates.add(date)
            else:
                other_client_sizes[date].append(batch["requestCount"])
    for date, receipts in receipts_by_date.items():
        nearest = sorted(other for other in uncertain if other > date)[:_MAX_UNCERTAIN_DATES]
        later_dates = {other for other in undated.union(nearest) if other > date} & batch_ids.keys()
        if not later_dates:
            continue
        # Sending these again adds no copy.
        stored_ids = _find_equal_ids(nodes, site, date, receipts)
        new_receipts = [receipt for receipt in receipts if receipt[0] not in stored_ids]
        if len(new_receipts) < _MIN_DISTINCT_BASKETS:
            continue
        compared_count = sum(1 for _, items in new_receipts if items)
        for later_date in sorted(later_dates):
            equal_ids = _find_equal_ids(nodes, site, later_date, new_receipts)
            # Standing orders recur in another client's dated batches, so a majority must match.
            # A lookup names no batch, so the matches may all be in the smallest one.
            if (
                later_date not in undated
                and later_date not in earlier_release_dates
                and 2 * len(equal_ids)
                <= _find_min_size(compared_count, other_client_sizes[later_date])
            ):
                continue
            baskets = {frozenset(items) for key, items in new_receipts if key in equal_ids}
            if len(baskets) >= _MIN_DISTINCT_BASKETS and not _has_batch(
                nodes, site, batch_id if replace_dates else f"{batch_id}.{date}"
            ):
                names = batch_ids[later_date]
                raise create_input_error(
                    f"{site} has {len(equal_ids)} receipts of {date} under {later_date}, which may"
                    " be the day of arrival of a load without dates. Expire only the batches of"
                    f" that load first; that date has {', '.join(names[:_MAX_NAME_COUNT])}"
                    f"{' and others' if len(names) > _MAX_NAME_COUNT else ''}. If they are other"
                    " receipts, pass additional=True"
                    f"{' and replace=True instead of replace_dates' if replace_dates else ''}"
                )


def _find_min_size(compared_count: int, batch_sizes: list[int]) -> int:
    """Return 0 if the matches may fill several small batches."""
    if sum(size for size in batch_sizes if size < _MIN_DISTINCT_BASKETS) >= _MIN_DISTINCT_BASKETS:
        return 0
    return min([compared_count, *(size for size in batch_sizes if size >= _MIN_DISTINCT_BASKETS)])


def _find_equal_ids(
    nodes: NodeGroup, site: str, date: datetime.date, receipts: list[Receipt]
) -> set[str]:
    """Return no id if most have other items on ``date``, as ids that restart do."""
    _, matches = find_matches(nodes, site, date, [receipt for receipt in receipts if receipt[1]])
    equal_ids = {key for match in matches if match.kind == "equal" for key in match.ids}
    changed_count = sum(len(match.ids) for match in matches if match.kind == "changed")
    return equal_ids if len(equal_ids) > changed_count else set()


def _has_batch(nodes: NodeGroup, site: str, batch_id: str) -> bool:
    """If so, even after its expiry, the insert is a repeat or a conflict, and changes nothing."""
    try:
        nodes.fetch_bytes(
            "GET",
            f"/v1/sites/{site}/batches/{quote(batch_id, safe='')}",
            params={"current": "true"},
        )
    except InvalidInputError as error:
        if error.code == "NOT_FOUND":
            return False
        raise
    return True
