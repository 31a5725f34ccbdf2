"""``day_start`` with dates that have no time, which release 0.3.0 stored one day early."""

import datetime
from typing import Any

import pandas as pd
import pytest

from bordermine import Client, InvalidInputError
from bordermine.receipts import read_receipts

DAY_START: dict[str, Any] = {"day_start": datetime.time(4)}


def create_frame(date: object, item: str, receipt_count: int = 5) -> pd.DataFrame:
    rows = [(receipt_id, item, date) for receipt_id in range(1, receipt_count + 1)]
    return pd.DataFrame(rows, columns=["Bill", "SKU", "Date"])


def insert_frame(client: Client, frame: pd.DataFrame, **options: Any) -> None:
    batch_id = f"day-start-{len(client.read_log('site-000'))}"
    columns: dict[str, Any] = {"basket_column": "Bill", "item_column": "SKU"}
    client.insert_receipts(frame, batch_id=batch_id, site="site-000", **columns, **options)


def count_baskets(client: Client) -> int:
    return client.count_itemsets([["egg"]], allow_lag="none").basket_count


def read_dates(frame: pd.DataFrame, **options: Any) -> list[str]:
    settings: Any = {"site": "east"} | DAY_START | options
    return [str(date) for _, date in read_receipts(frame, ["Bill"], "SKU", settings)]


def test_date_objects_keep_their_date() -> None:
    assert read_dates(create_frame(datetime.date(2026, 3, 14), "egg")) == ["2026-03-14"]


@pytest.mark.parametrize("zone", [None, "UTC", "Europe/Berlin"])
def test_dates_converted_to_timestamps_are_refused(zone: str | None) -> None:
    frame = create_frame(pd.Timestamp("2026-03-14", tz=zone), "egg")
    with pytest.raises(InvalidInputError, match="no time other than 00:00"):
        read_dates(frame, time_zone="Europe/Berlin")


@pytest.mark.parametrize("time", [datetime.time(2), pd.Timedelta(hours=2)])
def test_typed_time_column_is_refused(time: Any) -> None:
    frame = create_frame("2026-03-14", "egg").assign(Time=time)
    with pytest.raises(InvalidInputError, match="time of day in the column 'Time'"):
        read_dates(frame)
    assert read_dates(frame, ignore_columns=["Time"]) == ["2026-03-14"]


@pytest.mark.parametrize(
    "times",
    [
        pytest.param(
            ["00:00"] * 3,
            marks=pytest.mark.xfail(
                reason="known bug W101: these equal sales at midnight", strict=True
            ),
        ),
        ["00:00"] * 9 + ["12:00"],
    ],
)
def test_few_or_mixed_padded_dates_are_refused(times: list[str]) -> None:
    frame = create_frame("", "egg", len(times)).assign(
        Date=[f"2026-03-14 {time}" for time in times]
    )
    with pytest.raises(InvalidInputError, match="day_start"):
        read_dates(frame)


@pytest.mark.parametrize("day_start", [None, datetime.time(4)])
def test_time_zone_refuses_padded_dates(day_start: datetime.time | None) -> None:
    frame = create_frame("2026-03-10T00:00:00Z", "egg").assign(Time="20:00:00")
    with pytest.raises(InvalidInputError, match="time_zone"):
        read_dates(frame, time_zone="America/Chicago", day_start=day_start)


def test_standing_order_is_accepted_on_consecutive_dates(client: Client) -> None:
    for day in (13, 14):
        frame = create_frame(f"2026-03-{day}", "egg")
        ids = ["order", *(f"r{day}-{index}" for index in range(4))]
        insert_frame(client, frame.assign(Bill=ids), **DAY_START)
    assert count_baskets(client) == 10


def test_part_of_the_receipts_stored_one_day_early_is_refused(client: Client) -> None:
    insert_frame(client, create_frame("2026-03-13", "egg", 20))
    with pytest.raises(InvalidInputError, match="of 2026-03-14 under 2026-03-13"):
        insert_frame(client, create_frame("2026-03-14", "egg", 1), **DAY_START)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="known bug W94")
def test_half_of_the_receipts_stored_one_day_early_is_refused(client: Client) -> None:
    insert_frame(client, create_frame("2026-03-13", "egg", 20))
    frame = create_frame("2026-03-14", "egg", 20).assign(Bill=range(11, 31))
    with pytest.raises(InvalidInputError, match="of 2026-03-14 under 2026-03-13"):
        insert_frame(client, frame, **DAY_START)


def test_replace_dates_keeps_the_previous_date(client: Client) -> None:
    insert_frame(client, create_frame("2026-03-13", "egg"))
    insert_frame(client, create_frame("2026-03-14", "ham"), replace_dates=True, **DAY_START)
    assert count_baskets(client) == 10


@pytest.mark.parametrize("mode", [None, "replace", "replace_dates", "additional"])
def test_receipts_stored_one_day_early_are_refused(client: Client, mode: str | None) -> None:
    insert_frame(client, create_frame("2026-03-13", "egg"))
    options = DAY_START | ({mode: True} if mode else {})
    with pytest.raises(InvalidInputError, match="of 2026-03-14 under 2026-03-13"):
        insert_frame(client, create_frame("2026-03-14", "egg", 20), **options)
    assert count_baskets(client) == 5
    insert_frame(client, create_frame("2026-03-14", "egg", 20))
    insert_frame(client, create_frame("2026-03-14", "egg", 20), **options)
    assert count_baskets(client) == 25


def test_correction_of_a_receipt_stored_one_day_early_is_refused(client: Client) -> None:
    insert_frame(client, create_frame("2026-03-13", "egg"))
    correction = create_frame("2026-03-14", "fig", 1)
    with pytest.raises(InvalidInputError, match="of 2026-03-14 under 2026-03-13"):
        insert_frame(client, correction, replace=True, **DAY_START)
    insert_frame(client, create_frame("2026-03-14", "ham"), **DAY_START)
    insert_frame(client, correction, replace=True, **DAY_START)
    assert count_baskets(client) == 10
