"""Refusals of rows that would form wrong receipts, by the rules of ``ingest``."""

import datetime
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence
from itertools import compress, groupby

from bordermine.columns import classify_name
from bordermine.errors import create_input_error
from bordermine.ids import ID_SEPARATOR

DEFAULT_MAX_BASKET_HOURS = 3
_MIN_PURCHASES_PER_RETURN = 3
# In a shuffled frame with fewer other receipts, those may be whole by chance.
_MIN_SORTED_COUNT, _MIN_UNSORTED_COUNT = 2, 8

ReceiptKey = tuple[Hashable, str]
"""A partition and an id."""


def check_zero_id(keys: Sequence[ReceiptKey], id_columns: Collection[str]) -> None:
    """Refuse the id 0 if only its rows are scattered, or the other ids do not continue it."""
    # Tills may be numbered from 0.
    is_checked = [len(id_columns) == 1 or classify_name(name) != "till" for name in id_columns]
    ids = {text for _, text in keys}
    zero_ids = {
        text
        for text in ids
        if not all(f.strip("0") for f in compress(text.split(ID_SEPARATOR), is_checked))
    }
    if not zero_ids:
        return
    run_counts = Counter(key for key, _ in groupby(keys))
    scattered_ids = {text for (_, text), count in run_counts.items() if count > 1}
    row_counts = Counter(key for key in keys if key[1] in zero_ids and key[1].isdecimal())
    other_ids = [text for _, text in run_counts if text not in zero_ids]
    numbers = [int(text) for text in other_ids if text.isdecimal()]
    min_count = _MIN_SORTED_COUNT if numbers == sorted(numbers) else _MIN_UNSORTED_COUNT
    is_grouped = scattered_ids <= zero_ids and len(other_ids) >= min_count
    is_outlier = (
        len(numbers) > 1 and min(numbers) - 1 > max(numbers) - min(numbers)
        if numbers
        else bool(other_ids)
    )
    if (scattered_ids and is_grouped) or (is_outlier and max(row_counts.values(), default=0) > 1):
        raise create_input_error(
            "the basket id 0 appears to mark rows without an id, which would form one receipt;"
            " drop those rows, or pass allow_zero_id=True if they are one"
        )


def check_time_spans(rows: Iterable[tuple[ReceiptKey, datetime.date]], max_hours: int) -> None:
    """Refuse an id that a till appears to have used twice on one date."""
    if not isinstance(max_hours, int) or max_hours < 1:
        raise create_input_error(f"max_basket_hours must be at least 1, but is {max_hours!r}")
    ranges: dict[ReceiptKey, tuple[datetime.datetime, datetime.datetime]] = {}
    for key, time in dict.fromkeys(rows):
        # A date may be padded with 00:00.
        if isinstance(time, datetime.datetime) and time.time() != datetime.time():
            first, last = ranges.get(key, (time, time))
            ranges[key] = min(first, time), max(last, time)
    for (_, text), (first, last) in ranges.items():
        if (minutes := (last - first) // datetime.timedelta(minutes=1)) > 60 * max_hours:
            raise create_input_error(
                f"the rows of receipt {text!r} are {minutes} minutes apart, so its id may be used"
                " twice; add the column with the time to basket_column if each receipt has one"
                " time, or pass max_basket_hours=24 if a receipt can last so long"
            )


def get_sales_sign(receipts: Iterable[Mapping[str, int]], sales_sign: str | None) -> int:
    """Refuse too many returns for a till's export, unless ``sales_sign`` is stated."""
    if sales_sign is None:
        purchase_count = return_count = 0
        for totals in receipts:
            is_purchase = max(totals.values(), default=0) > 0
            purchase_count += is_purchase
            return_count += not is_purchase and any(totals.values())
        # One return beside a purchase is no evidence.
        if return_count > max(min(1, purchase_count), purchase_count / _MIN_PURCHASES_PER_RETURN):
            raise create_input_error(
                f"{return_count} receipts have only negative quantities, and {purchase_count} have"
                " a positive one; pass sales_sign='negative' if a sale is negative, as in a stock"
                " ledger, or sales_sign='positive' if they are returns"
            )
    elif sales_sign not in ("positive", "negative"):
        raise create_input_error(f"sales_sign must be 'positive' or 'negative': {sales_sign!r}")
    return -1 if sales_sign == "negative" else 1
