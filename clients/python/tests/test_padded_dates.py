"""Dates that are padded with 00:00. receipt-cases.txt has the cases that ``ingest`` shares."""

import datetime
from typing import Any

import pandas as pd
import pytest

from bordermine import Client, InvalidInputError
from bordermine.receipts import read_receipts


def create_frame(*dates: object) -> pd.DataFrame:
    return pd.DataFrame({"Bill": range(1, len(dates) + 1), "SKU": "egg", "Date": dates})


def read_dates(frame: pd.DataFrame, **options: Any) -> list[str]:
    settings: Any = {"site": "east"} | options
    return [str(date) for _, date in read_receipts(frame, ["Bill"], "SKU", settings)]


@pytest.mark.xfail(reason="known bug W101: this equals a sale at midnight", strict=True)
def test_padded_date_among_times_is_refused() -> None:
    frame = create_frame("2026-03-14 00:00", "2026-03-14 12:00")
    with pytest.raises(InvalidInputError, match="day_start"):
        read_dates(frame, day_start=datetime.time(4))


@pytest.mark.xfail(reason="known bug W111: this equals sales at 20:00", strict=True)
def test_padded_dates_at_another_offset_are_refused() -> None:
    frame = create_frame(*["2026-03-13T20:00:00-04:00"] * 5)
    with pytest.raises(InvalidInputError, match="time_zone"):
        read_dates(frame, time_zone="America/Chicago")


@pytest.mark.xfail(
    reason="known bug O123: these equal padded dates", raises=InvalidInputError, strict=True
)
@pytest.mark.parametrize(
    ("cell", "options"),
    [
        ("2026-03-05T00:00:00Z", {"time_zone": "America/Chicago"}),
        ("2026-03-05 00:00", {"day_start": datetime.time(4)}),
    ],
)
def test_minute_with_four_sales_at_midnight_needs_no_option(
    cell: str, options: dict[str, Any]
) -> None:
    assert read_dates(create_frame(*[cell] * 4), **options) == ["2026-03-04"]


def test_unknown_value_of_midnight_is_refused() -> None:
    with pytest.raises(InvalidInputError, match="midnight must be"):
        read_dates(create_frame("2026-03-14"), midnight="date")


def test_padded_receipts_stored_one_day_early_are_refused(client: Client) -> None:
    frame = create_frame(*[pd.Timestamp("2026-03-14", tz="UTC")] * 5)
    options: dict[str, Any] = {"basket_column": "Bill", "item_column": "SKU", "site": "site-000"}
    options["time_zone"] = "America/Chicago"
    client.insert_receipts(frame, batch_id="as-time", midnight="time", **options)
    with pytest.raises(InvalidInputError, match="of 2026-03-14 under 2026-03-13"):
        client.insert_receipts(frame, batch_id="as-padding", midnight="padding", **options)
    assert client.count_itemsets([["egg"]], allow_lag="none").basket_count == 5
