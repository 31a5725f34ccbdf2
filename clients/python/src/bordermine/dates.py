"""The dates of a column, by the rules of the ``ingest`` command."""

import datetime
import re
from contextlib import suppress
from functools import lru_cache
from typing import Any, Literal, NamedTuple
from zoneinfo import ZoneInfo

import pandas as pd

from bordermine.cells import format_value, get_column, normalize_text
from bordermine.errors import create_input_error

_UNAMBIGUOUS_FORMATS = (
    "%Y %m %d",
    *(
        pattern.replace("%b", month).replace("%Y", year)
        for pattern in ("%d %b %Y", "%b %d %Y")
        for month in ("%b", "%B")
        for year in ("%Y", "%y")
    ),
    "%Y %b %d",
    "%Y %B %d",
)
_ORDER_FORMATS = {
    "dmy": ("%d %m %Y", "%d %m %y"),
    "mdy": ("%m %d %Y", "%m %d %y"),
    "ymd": ("%y %m %d",),
}
_TIME_FORMATS = ("%H:%M:%S", "%H:%M", "%H:%M:%S.%f", "%I:%M%p", "%I:%M:%S%p", "%I:%M:%S.%f%p")
_DATE_AND_TIME = re.compile(
    r"(.+?)(?:[T ](\d\d?:[\d:.,]+(?: ?[AP]M)?) ?(Z|[+-][\d:]+|[A-Z]{3,5})?)?", re.IGNORECASE
)
_SPREADSHEET_SERIAL = re.compile(r"[3-6]\d{4}([.,]\d+)?")
_UNIX_TIME = re.compile(r"1\d{9}(\d{3}){0,3}")
_COMPACT_TIME = re.compile(r"(19|20)\d{6}([T _]?\d{2,9}Z?)?")
_SPREADSHEET_EPOCH = datetime.datetime(1899, 12, 30)

Midnight = Literal["time", "padding"]


class DateCell(NamedTuple):
    """The value of a cell of the date column."""

    local_time: datetime.datetime
    """Without a zone. A date without a time has 00:00."""
    has_time: bool
    padded_date: datetime.date | None
    """The date at whose 00:00 the cell is: as written, in the time zone, or as padding in UTC."""

    def is_before(self, day_start: datetime.time) -> bool:
        return self.has_time and self.local_time.time() < day_start

    def get_date(self, day_start: datetime.time) -> datetime.date:
        return self.local_time.date() - datetime.timedelta(days=self.is_before(day_start))


def is_date(text: str) -> bool:
    """Return whether ``text`` is a date that cannot be a number."""
    match = _DATE_AND_TIME.fullmatch(text)
    return bool(match and len(re.findall(r"[-/., ]+", match[1])) > 1 and _parse_date(match[1]))


def states_date(text: str, allows_day_numbers: bool) -> bool:
    """Also accept a number that has a time, and with ``allows_day_numbers`` one without."""
    if _SPREADSHEET_SERIAL.fullmatch(text):
        return allows_day_numbers
    if _UNIX_TIME.fullmatch(text):
        return True
    if _COMPACT_TIME.fullmatch(text):
        return (allows_day_numbers or len(text) > 8) and bool(_parse_date(text[:8]))
    return is_date(text)


def list_dates(text: str) -> set[datetime.date]:
    """Return the dates that ``text`` can mean in any order, and as a Unix time in any zone."""
    times = _parse_cell(text[:8] if _COMPACT_TIME.fullmatch(text) else text, None, None).values()
    return {
        (time + datetime.timedelta(hours=hours)).date()
        for time in times
        for hours in (0, -12, 14)
        if not hours or (_UNIX_TIME.fullmatch(text) and time.time() != datetime.time())
    }


def read_date_column(
    frame: pd.DataFrame,
    name: str,
    time_zone: str | None,
    date_order: str | None = None,
    midnight: Midnight | None = None,
) -> list[DateCell]:
    """Return the value of each cell.

    A timestamp has the time that it shows, unless it has an offset and ``time_zone`` is given.
    """
    try:
        zone = ZoneInfo(time_zone) if time_zone else None
    except (KeyError, ValueError, OSError):
        raise create_input_error(f"time_zone {time_zone!r} is not an IANA time zone") from None
    if date_order not in (None, *_ORDER_FORMATS):
        raise create_input_error(f"date_order must be dmy, mdy or ymd, but is {date_order!r}")
    if midnight not in (None, "time", "padding"):
        raise create_input_error(f"midnight must be 'time' or 'padding', but is {midnight!r}")
    orders = {date_order} if date_order else set(_ORDER_FORMATS)
    # pandas cannot convert a column whose offset changes, as with daylight saving.
    indexes, values = pd.factorize(get_column(frame, name), use_na_sentinel=False)
    cells: list[dict[str, datetime.datetime]] = []
    for value in values.tolist():
        cells.append(_parse_cell(value, zone, date_order))
        if not (orders := orders & cells[-1].keys()):
            raise create_input_error(
                f"{value!r} in column {name!r} is not a date; convert the column with"
                " pandas.to_datetime(column, format=...), or pass date_column='none'"
            )
    if any(len({cell[order] for order in orders}) > 1 for cell in cells):
        raise create_input_error(f"the dates of column {name!r} are ambiguous; pass date_order")
    dates = []
    for value, cell in zip(values.tolist(), cells, strict=True):
        written_time = cell[min(orders)]
        local_time = _convert_time(written_time, zone)
        times = [written_time, local_time]
        if midnight == "padding" and zone and written_time.tzinfo:
            times.append(written_time.astimezone(datetime.UTC))
        padded_date = next((time.date() for time in times if time.time() == datetime.time()), None)
        has_time = _has_time(value)
        if midnight == "padding" and padded_date:
            has_time = False
            local_time = datetime.datetime.combine(padded_date, datetime.time())
        dates.append(DateCell(local_time, has_time, padded_date))
    return [dates[index] for index in indexes.tolist()]


def _has_time(value: Any) -> bool:
    if isinstance(value, datetime.datetime):
        return True
    text = normalize_text(format_value(value))
    return ":" in text or bool(_SPREADSHEET_SERIAL.fullmatch(text) or _UNIX_TIME.fullmatch(text))


def _convert_time(time: datetime.datetime, zone: ZoneInfo | None) -> datetime.datetime:
    if zone and time.tzinfo:
        time = time.astimezone(zone)
    elif time.tzname() == "UTC" and time.time() != datetime.time():
        raise create_input_error(
            "a time in UTC does not determine the local date; pass time_zone, such as"
            " 'America/Chicago' or 'UTC'"
        )
    return datetime.datetime.combine(time.date(), time.time())


def _parse_cell(
    value: Any, zone: ZoneInfo | None, date_order: str | None
) -> dict[str, datetime.datetime]:
    """Return the time that the cell means in each possible order of day, month and year."""
    if isinstance(value, datetime.datetime) and not pd.isna(value):
        return dict.fromkeys(_ORDER_FORMATS, value)
    text = normalize_text(format_value(value))
    if _SPREADSHEET_SERIAL.fullmatch(text):
        seconds = round(float(text.replace(",", ".")) * 86_400)
        return _parse_cell(_SPREADSHEET_EPOCH + datetime.timedelta(seconds=seconds), zone, None)
    if _UNIX_TIME.fullmatch(text):
        return _parse_cell(
            datetime.datetime.fromtimestamp(int(text[:10]), datetime.UTC), zone, None
        )
    match = _DATE_AND_TIME.fullmatch(text)
    time = match and _parse_time(match[2] or "0:00", match[3] or "")
    if not match or time is None:
        return {}
    dates = _parse_date(match[1])
    # By convention, 01.02.24 starts with the day.
    if not date_order and "dmy" in dates and re.match(r"\d\d?\.", text):
        dates = {"dmy": dates["dmy"]}
    times = {order: datetime.datetime.combine(date, time) for order, date in dates.items()}
    if zone and match[3] and not time.tzinfo:
        for local_time in times.values():
            names = {zone.tzname(local_time.replace(month=month, day=1)) for month in (1, 7)}
            if match[3].upper() not in names:
                raise create_input_error(
                    f"the zone abbreviation in {text!r} is ambiguous, and is not that of {zone};"
                    " omit time_zone to take the dates as written, or export offsets"
                )
    return times


@lru_cache(maxsize=1 << 17)
def _parse_time(text: str, zone: str) -> datetime.time | None:
    text = re.sub(r" |(?<=[.,]\d{6})\d+", "", text).replace(",", ".")
    # 24:00 ends the date that the cell shows.
    text = re.sub(r"^24:00(:00(\.0+)?)?$", "23:59:59.999999", text)
    parsed = _try_formats(text, _TIME_FORMATS)
    offset = "Z" if zone.upper() in ("Z", "UTC", "GMT") else "" if zone.isalpha() else zone
    with suppress(ValueError):
        if parsed:
            return datetime.time.fromisoformat(parsed.time().isoformat() + offset)
    return None


@lru_cache(maxsize=4096)
def _parse_date(text: str) -> dict[str, datetime.date]:
    fields = re.sub(r"^(\d{4})(\d\d)(\d\d)$", r"\1 \2 \3", re.sub(r"[-/., ]+", " ", text).strip())
    unambiguous = _try_formats(fields, _UNAMBIGUOUS_FORMATS)
    return {
        order: parsed.date()
        for order, formats in _ORDER_FORMATS.items()
        if (parsed := unambiguous or _try_formats(fields, formats)) and parsed.year >= 1900
    }


def _try_formats(text: str, formats: tuple[str, ...]) -> datetime.datetime | None:
    for pattern in formats:
        with suppress(ValueError):
            parsed = datetime.datetime.strptime(text, pattern)
            # A year of two digits is in this century.
            return parsed.replace(year=2000 + parsed.year % 100) if "%y" in pattern else parsed
    return None
