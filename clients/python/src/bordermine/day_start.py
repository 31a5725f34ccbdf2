"""The checks of ``day_start`` and ``time_zone`` for a date column without times of day."""

import datetime
import json
import re
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence

from bordermine.columns import normalize_name
from bordermine.dates import DateCell
from bordermine.errors import convert_reply_errors, create_input_error
from bordermine.lookup import Receipt
from bordermine.transport import NodeGroup
from bordermine.writes import encode_batches

# This many receipts at 00:00 are always taken for sales.
_MAX_MIDNIGHT_RECEIPT_COUNT = 3
# Sales at 00:00 have at most this multiple of the rows of the most frequent other time.
_MAX_MIDNIGHT_ROW_RATIO = 4
_TIME = re.compile(
    r"(?:(.{6,20}?)[T ])?([01]?\d|2[0-4]):([0-5]\d)(?::\d\d(?:[.,]\d+)?)?"
    r"(?: ?([AP])M)? ?(?:[+-][\d:]+)?",
    re.IGNORECASE,
)
# The date parts with which spreadsheets, databases and pandas write a time without a date.
_PLACEHOLDER_DATE = re.compile(r".*\b(1899|1900|1970)\b.*|0 days")
_TIME_NAME = re.compile(
    "(transaction|trans|txn|receipt|order|invoice|bill|ticket|sales?|purchase)?(time|hour)(ofday)?"
)
_DURATION_WORD = re.compile("duration|elapsed|wait|prep")


def check_day_start(
    day_start: datetime.time,
    date_column: str,
    rows: Sequence[tuple[str, DateCell]],
    unused_columns: Iterable[tuple[str, Sequence[str]]],
) -> None:
    """Refuse rows that ``day_start`` would misdate, as the command line's DayStartCheck does.

    A row has the text and value of its date.
    """
    if any(date.has_time and not date.padded_date for _, date in rows):
        return
    start_minute = day_start.hour * 60 + day_start.minute
    dates = [(text, date.is_before(day_start)) for text, date in rows]
    for name, cells in unused_columns:
        has_time_name = bool(_TIME_NAME.fullmatch(normalize_name(name)))
        if not _DURATION_WORD.search(normalize_name(name)) and any(
            (minute := _parse_minute_of_day(cell, date_text, has_time_name)) is not None
            and (minute < start_minute) != is_moved
            for cell, (date_text, is_moved) in zip(cells, dates, strict=True)
        ):
            raise create_input_error(
                f"day_start reads only the date column {date_column!r}, but the rows have their"
                f" time of day in the column {name!r} (if not, pass ignore_columns=[{name!r}])."
                " Join the date and the time in one column, or omit day_start to take the dates as"
                " written. If the frame has been loaded with day_start, expire its batches first"
            )


def check_padded_dates(
    day_start: datetime.time,
    time_zone: str | None,
    date_column: str,
    rows: Iterable[tuple[Hashable, DateCell]],
) -> None:
    """Refuse rows whose 00:00 may be padding that changes their date, as DayStartCheck does."""
    row_counts: Counter[datetime.time] = Counter()
    moved_keys = []
    for key, date in rows:
        if not date.padded_date:
            row_counts[date.local_time.time().replace(microsecond=0)] += 1
        elif date.get_date(day_start) != date.padded_date:
            moved_keys.append(key)
    max_row_count = max(row_counts.values(), default=0)
    if len(moved_keys) > _MAX_MIDNIGHT_ROW_RATIO * max_row_count and (
        len(set(moved_keys)) > _MAX_MIDNIGHT_RECEIPT_COUNT
    ):
        cause = (
            "far more rows at 00:00 than at any other time"
            if max_row_count
            else "no time other than 00:00"
        )
        if time_zone:
            cause += " (as written or in the time zone)"
        names = ["time_zone"] * bool(time_zone) + ["day_start"] * (day_start != datetime.time())
        raise create_input_error(
            f"the date column {date_column!r} has {cause}, and {' with '.join(names)} would give"
            " those rows another date. Pass midnight='time' if 00:00 is the time of the sales, or"
            " midnight='padding' if it only pads a date. If the frame has been loaded without"
            " midnight='padding', expire its batches before passing that"
        )


def _parse_minute_of_day(cell: str, date_text: str, allows_numbers: bool) -> int | None:
    """Return None unless ``cell`` is a local time on the date of its row."""
    if ":" not in cell:
        return _parse_numeric_time(cell) if allows_numbers else None
    if not (match := _TIME.fullmatch(cell)):
        return None
    if match[1] and not (date_text.startswith(match[1]) or _PLACEHOLDER_DATE.fullmatch(match[1])):
        return None
    hour = int(match[2])
    if match[4]:
        hour = hour % 12 + (12 if match[4].upper() == "P" else 0)
    return hour * 60 + int(match[3])


def _parse_numeric_time(cell: str) -> int | None:
    """Return the minute of the day for H, HMM, HMMSS or a fraction of a day."""
    if re.fullmatch(r"0[.,]\d+", cell):
        return round(float(cell.replace(",", ".")) * 86_400) // 60
    if not re.fullmatch(r"\d{1,6}", cell):
        return None
    digits = "0" * (len(cell) % 2) + cell + "00"
    hour, minute = int(digits[:2]), int(digits[2:4])
    return hour * 60 + minute if hour <= 24 and minute < 60 else None


@convert_reply_errors()
def check_previous_dates(
    nodes: NodeGroup,
    site: str,
    receipts_by_date: Mapping[datetime.date, list[Receipt]],
    *,
    replace: bool,
) -> None:
    """Refuse receipts without a time that release 0.3.0 may have stored one day early."""
    for date, receipts in receipts_by_date.items():
        previous_date = date - datetime.timedelta(days=1)
        # The frame may itself have a receipt on both dates.
        previous_items = {key: set(items) for key, items in receipts_by_date.get(previous_date, ())}
        candidates = [
            (key, items) for key, items in receipts if previous_items.get(key) != set(items)
        ]
        if not (previous_kinds := _find_match_kinds(nodes, site, previous_date, candidates)):
            continue
        own_kinds = _find_match_kinds(nodes, site, date, candidates)
        counts = Counter(
            kind for key, kind in previous_kinds.items() if own_kinds.get(key) != "equal"
        )
        # Ids that restart on each date mostly have other items, unlike those of a repeat.
        equal_count = counts.total() - counts["changed"]
        # Standing orders have equal ids and items, but are a minority on both dates.
        is_repeat = equal_count > counts["changed"] and (
            2 * equal_count > len(candidates)
            or 2 * equal_count > _count_stored_baskets(nodes, site, previous_date)
        )
        is_correction = replace and not own_kinds and len(previous_kinds) == len(receipts)
        if is_repeat or is_correction:
            raise create_input_error(
                f"{site} has receipts of {date} under {previous_date}, where release 0.3.0 stored"
                " dates without a time if day_start was passed, and padded ones also with"
                " time_zone. Expire all batches that it loaded so, and load their frames again"
                " under a new batch_id. If they are other receipts, omit day_start and time_zone"
                " for the rows without a time, which they do not change"
            )


def _count_stored_baskets(nodes: NodeGroup, site: str, date: datetime.date) -> int:
    listing = nodes.fetch_bytes(
        "GET",
        f"/v1/sites/{site}/batches",
        params={"fromDate": str(date), "toDate": str(date), "current": "true"},
    )
    return sum(
        batch["basketCount"]
        for batch in map(json.loads, listing.splitlines())
        if not batch.get("outdated") and not batch.get("staged")
    )


def _find_match_kinds(
    nodes: NodeGroup, site: str, date: datetime.date, receipts: list[Receipt]
) -> dict[str, str]:
    """Return the kind of match of each receipt id that the site has on ``date``."""
    kinds: dict[str, str] = {}
    for body in encode_batches(receipts) if receipts else ():
        reply = nodes.fetch_json(
            "POST",
            f"/v1/sites/{site}/receipts/lookup",
            params={"date": str(date)},
            headers={"Content-Type": "application/x-ndjson"},
            content=body,
        )
        # The reply counts the receipts without items last.
        lines = sorted(map(json.loads, body.splitlines()), key=lambda line: not line["items"])
        for match in reply["matches"]:
            kinds |= {lines[index]["id"]: match["kind"] for index in match["indexes"]}
    return kinds
