"""The business dates of a frame's rows."""

import datetime
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any
from zoneinfo import ZoneInfo

import pandas as pd

from bordermine.cells import format_value, get_column, normalize_text
from bordermine.errors import create_input_error

Date = datetime.date | str
"""A string is in ISO 8601."""

_DAY = datetime.timedelta(days=1)
_MAX_OFFSET, _DAYLIGHT_SAVING = datetime.timedelta(hours=14), datetime.timedelta(hours=1)
_LATE_START, _EARLY_END = datetime.time(23, 30), datetime.time(0, 30)
# fromisoformat alone would also accept some Unix times, and 24:00 as the next date.
_ISO_TEXT = re.compile(
    r"(19|20)\d{6}|\d{4}-\d\d-\d\d"
    r"([T ](?!24)\d\d:\d\d(:\d\d([.,]\d+)?)? ?(Z|[-+]\d\d(:?\d\d){0,2})?)?"
)
# The offsets that a site stores in place of a zone without transitions.
_OFFSET = re.compile(r"(?:UTC?|GMT)?(Z|[-+]\d\d:?\d\d)")
# Other calendars number the present years outside this range.
_MIN_YEAR, _MAX_YEAR = 1900, 2099


@dataclass(frozen=True)
class DayRule:
    """The time zone of a site, and the time of day at which its business date begins."""

    time_zone: datetime.tzinfo | None
    """Its ``str`` is the id that a site takes."""
    day_start: datetime.time | None
    """``None`` is a midnight that the caller has not stated."""

    def convert_time(self, time: datetime.datetime) -> datetime.datetime:
        """Return the local time. One without an offset is local already."""
        if time.tzinfo and not self.time_zone:
            raise create_input_error(
                f"the time {time} has an offset, but its site has no time zone; pass time_zone,"
                " or date_column to take the dates as they are written"
            )
        return time.astimezone(self.time_zone) if time.tzinfo else time


def parse_time_zone(name: str | None) -> datetime.tzinfo | None:
    try:
        if name and (match := _OFFSET.fullmatch(name)):
            offset = datetime.datetime.strptime(match[1], "%z").utcoffset()
            return datetime.timezone(offset or datetime.timedelta(), name)
        return ZoneInfo(name) if name else None
    except (KeyError, TypeError, ValueError, OSError):
        raise create_input_error(
            f"time_zone must be a string such as 'America/Chicago' or '+03:00', but is {name!r}"
        ) from None


def parse_day_start(value: datetime.time | str | None) -> datetime.time | None:
    if isinstance(value, str) and re.fullmatch(r"([01]\d|2[0-3])(:[0-5]\d){1,2}", value, re.ASCII):
        return datetime.time.fromisoformat(value)
    if value is None or (isinstance(value, datetime.time) and value.tzinfo is None):
        return value
    raise create_input_error(
        f"day_start must be a local datetime.time or a string such as '04:00', but is {value!r}"
    )


def parse_date(parameter: str, value: Date | None) -> datetime.date | None:
    return None if value is None else _drop_time(_parse_value(value, parameter))


def read_dates(
    frame: pd.DataFrame, name: str, sites: Sequence[str]
) -> tuple[list[datetime.date], list[datetime.date]]:
    """Return the date that each cell shows, and the cell with any time as it is written."""
    cells = _convert_cells(frame, name, lambda value: (_drop_time(value), _drop_zone(value), value))
    _check_not_shifted(zip(sites, (value for _, _, value in cells), strict=True))
    return [cell[0] for cell in cells], [cell[1] for cell in cells]


def _check_not_shifted(cells: Iterable[tuple[str, datetime.date]]) -> None:
    """Refuse times that may be each site's midnight in another zone, and thus on the next date."""
    offsets_by_site: dict[str, set[datetime.timedelta]] = {}
    first_shifted, has_evidence = None, False
    for site, time in cells:
        if not isinstance(time, datetime.datetime) or time.tzinfo is None:
            continue
        # A named zone, which has no fixed offset, states where the dates are local.
        if (written := time.tzinfo.utcoffset(None)) is None:
            continue
        if time.minute % 15 or time.second or time.microsecond:
            return
        offset = written - datetime.timedelta(hours=time.hour, minutes=time.minute)
        if offset != written and offset + _DAY <= _MAX_OFFSET:
            offset += _DAY
            first_shifted = first_shifted or time
            # Between two zones other than UTC, only a whole hour on several dates is evidence.
            is_repeated = time.minute == 0 and time.date() != first_shifted.date()
            has_evidence |= not offset or not written or is_repeated
        offsets_by_site.setdefault(site, set()).add(offset)
    if has_evidence and all(max(o) - min(o) <= _DAYLIGHT_SAVING for o in offsets_by_site.values()):
        raise create_input_error(
            f"the date {first_shifted} may be the start of the next date in another zone; convert"
            " the column with dt.tz_convert to the zone of its dates, and then with dt.date"
        )


def read_business_dates(
    frame: pd.DataFrame,
    name: str,
    sites: Sequence[str],
    ids: Sequence[str],
    day_rules: Mapping[str, DayRule],
) -> tuple[list[datetime.date], list[datetime.datetime]]:
    """Return the date of each cell's time under the day rule of its row's site, and that time."""

    def check_time(value: datetime.date) -> datetime.datetime:
        if isinstance(value, datetime.datetime):
            return value
        raise create_input_error(f"{value} in time_column {name!r} has no time; pass date_column")

    dates, local_times = [], []
    # Whether the first line of a receipt near the midnight before a date was before it.
    crossings: dict[tuple[str, str, datetime.date], bool] = {}
    for site, text, time in zip(sites, ids, _convert_cells(frame, name, check_time), strict=True):
        rule = day_rules[site]
        local_time = rule.convert_time(time)
        local_times.append(local_time.replace(tzinfo=None))
        date, time_of_day = local_time.date(), local_time.time()
        dates.append(date - _DAY if time_of_day < (rule.day_start or datetime.time()) else date)
        if rule.day_start is None and not _EARLY_END < time_of_day < _LATE_START:
            is_late = time_of_day >= _LATE_START
            if crossings.setdefault((site, text, date + _DAY * is_late), is_late) != is_late:
                raise create_input_error(
                    f"receipt {text!r} has lines just before and after midnight; pass"
                    " day_start=datetime.time(4) to keep them on the earlier date, or"
                    " day_start=datetime.time(0) if they are two receipts"
                )
    return dates, local_times


def _convert_cells(
    frame: pd.DataFrame, name: str, convert: Callable[[datetime.date], Any]
) -> list[Any]:
    column = get_column(frame, name)
    # Objects are equal if they are one instant, although their offsets give them different dates.
    indexes, values = pd.factorize(column.map(str) if column.dtype == object else column)
    dates = [_parse_value(value, f"column {name!r}") for value in values.tolist()]
    for date in dates:
        if not _MIN_YEAR <= date.year <= _MAX_YEAR:
            raise create_input_error(
                f"the date {date} in column {name!r} has the year {date.year}, which is not from"
                f" {_MIN_YEAR} to {_MAX_YEAR}; convert it to the Gregorian calendar"
            )
    converted = list(map(convert, dates))
    return [converted[index] for index in indexes.tolist()]


def _parse_value(value: Any, origin: str) -> datetime.date:
    if isinstance(value, pd.Timestamp):
        return value.to_pydatetime(warn=False)
    if isinstance(value, datetime.date) and not isinstance(value, type(pd.NaT)):
        return value
    text = normalize_text(format_value(value))
    if _ISO_TEXT.fullmatch(text):
        with suppress(ValueError):
            return (datetime.datetime if ":" in text else datetime.date).fromisoformat(text)
    raise create_input_error(
        f"{origin} has {value!r}, which is not a date in ISO 8601; convert it with"
        " pandas.to_datetime and its format or unit"
    )


def _drop_time(value: datetime.date) -> datetime.date:
    return value.date() if isinstance(value, datetime.datetime) else value


def _drop_zone(value: datetime.date) -> datetime.date:
    return value.replace(tzinfo=None) if isinstance(value, datetime.datetime) else value
