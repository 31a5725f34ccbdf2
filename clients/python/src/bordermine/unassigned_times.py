"""The times of day in a column without a role, which can show that an id is used twice."""

import datetime
import re
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import pandas as pd

from bordermine.cells import get_column

_TIME_NAME = re.compile(
    r"(transaction|trans|txn|receipt|order|invoice|bill|ticket|sales?|purchase)?(time|hour)(ofday)?"
    r"|createdat|soldat|timestamp|datetime|ts"
)
_TIME_OF_DAY = re.compile(r"(?:^|[ T])([01]?\d|2[0-3]):([0-5]\d)[:.,\d]* ?([AP]M)?", re.IGNORECASE)
_MINUTES_PER_DAY = 24 * 60
# No time is at midnight, which would count as the padding of a date.
_ORIGIN = datetime.datetime.combine(datetime.date(2000, 1, 1), datetime.time(second=1))

_Key = TypeVar("_Key", bound=Hashable)


def list_unassigned_times(
    frame: pd.DataFrame, names: Iterable[Any], keys: Sequence[_Key]
) -> Iterator[tuple[_Key, datetime.datetime]]:
    """Yield each row's key and time, from the first of ``names`` that is named like a time."""
    name = next(
        (n for n in names if _TIME_NAME.fullmatch(re.sub(r"[\W_]", "", str(n).lower()))), None
    )
    if name is None:
        return
    first_minutes: dict[_Key, int] = {}
    for key, cell in dict.fromkeys(zip(keys, map(str, get_column(frame, name)), strict=True)):
        if match := _TIME_OF_DAY.search(cell):
            hour = int(match[1])
            if match[3]:
                hour = hour % 12 + 12 * (match[3].upper() == "PM")
            minute = 60 * hour + int(match[2])
            # The column's zone is unknown, so its midnight may be inside a receipt.
            distance = minute - first_minutes.setdefault(key, minute)
            minute -= _MINUTES_PER_DAY * round(distance / _MINUTES_PER_DAY)
            yield key, _ORIGIN + datetime.timedelta(minutes=minute)
