"""The requests that insert batches."""

import datetime
import json
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from bordermine.baskets import format_items
from bordermine.errors import create_input_error

# Batch ids depend on this size: changing it makes a repeated ingestion conflict.
_BATCH_BYTES = 4 << 20
_MAX_BODY_BYTES = 20 << 20
_MAX_ID_BYTES = 255

Bodies = Mapping[tuple[str, datetime.date | None], list[bytes]]
"""The request bodies of each site and date."""


@dataclass(frozen=True)
class Insert:
    batch_id: str
    parameters: dict[str, str]
    body: bytes


def encode_batches(baskets: Iterable[tuple[str | None, Iterable[Any]]]) -> list[bytes]:
    """Return at least one NDJSON request body for pairs of an optional receipt id and a basket.

    A basket with neither items nor an id is skipped.
    """
    batches: list[list[str]] = [[]]
    size = body_size = 0
    for receipt_id, basket in baskets:
        items = format_items(basket)
        if not items and receipt_id is None:
            continue
        if (items and size >= _BATCH_BYTES) or body_size >= _MAX_BODY_BYTES:
            batches.append([])
            size = body_size = 0
        line = json.dumps(items, separators=(",", ":"))
        # Without ids and empty receipts, so that batches end where those of release 0.1.0 did.
        size += len(line) + 1 if items else 0
        if receipt_id is not None:
            if len(receipt_id.encode()) > _MAX_ID_BYTES:
                raise create_input_error(f"a basket id exceeds {_MAX_ID_BYTES} bytes")
            line = f'{{"id":{json.dumps(receipt_id)},"items":{line}}}'
        body_size += len(line) + 1
        batches[-1].append(line + "\n")
    return ["".join(lines).encode() for lines in batches]


def plan_inserts(
    bodies: Bodies, batch_id: str, *, dated_ids: bool, **flags: bool
) -> dict[str, list[Insert]]:
    """Return each site's requests. With ``dated_ids``, a batch id ends with its date."""
    inserts: dict[str, list[Insert]] = defaultdict(list)
    for (site, date), parts in bodies.items():
        parameters = {name: "true" for name, value in flags.items() if value}
        if date:
            parameters["date"] = f"{date:%Y-%m-%d}"
        first_id = f"{batch_id}.{date}" if date and dated_ids else batch_id
        inserts[site] += (
            Insert(f"{first_id}.{index}" if index else first_id, parameters, body)
            for index, body in enumerate(parts)
        )
    return inserts


def plan_date_replacements(bodies: Bodies, batch_id: str) -> dict[str, list[Insert]]:
    """Return each site's staged parts, and then the request that activates them."""
    parts_by_site: dict[str, list[tuple[str, bytes]]] = defaultdict(list)
    for (site, date), parts in bodies.items():
        if date is None:
            raise create_input_error("replace_dates needs a date")
        parts_by_site[site] += ((f"{date:%Y-%m-%d}", body) for body in parts)
    inserts: dict[str, list[Insert]] = {}
    for site, dated_parts in parts_by_site.items():
        *staged, (last_date, last_body) = sorted(dated_parts, key=lambda part: part[0])
        inserts[site] = [
            Insert(f"{batch_id}.{number}", {"date": date_text, "stage": "true"}, body)
            for number, (date_text, body) in enumerate(staged, 1)
        ]
        parameters = {"date": last_date, "replaceDates": "true", "parts": str(len(staged))}
        inserts[site].append(Insert(batch_id, parameters, last_body))
    return inserts
