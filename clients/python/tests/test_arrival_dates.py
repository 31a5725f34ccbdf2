"""Inserts beside batches whose date may be the day of their arrival."""

import datetime
from collections.abc import Mapping
from typing import Any

import pandas as pd
import pytest

from bordermine import Client, InvalidInputError, WriteReply
from bordermine.writes import Insert, encode_batches

SALES_DATE, ARRIVAL_DATE = "2025-03-01", "2025-03-02"


def create_receipts(day: int) -> dict[str, list[str]]:
    """The ids restart on each day, and no two baskets are equal."""
    return {str(index): [f"item-{day}-{index}"] for index in range(20)}


def insert_frame(
    client: Client,
    batch_id: str,
    receipts: Mapping[str, list[str]],
    date: str | None = None,
    **options: Any,
) -> list[WriteReply]:
    """A receipt without items becomes a returned row."""
    rows = [
        (receipt_id, item, 1 if items else -1)
        for receipt_id, items in receipts.items()
        for item in items or ["returned"]
    ]
    frame = pd.DataFrame(rows, columns=["receipt", "item", "quantity"])
    return client.insert_receipts(
        frame.assign(date=date) if date else frame,
        batch_id=batch_id,
        site="site-000",
        basket_column="receipt",
        item_column="item",
        **options,
    )


def insert_batch(
    client: Client, batch_id: str, receipts: Mapping[str, list[str]], date: str
) -> None:
    """Store a batch without a lookup, as 0.3.0 did with a frame that arrived on ``date``."""
    (body,) = encode_batches(receipts.items())
    client._send_insert("site-000", Insert(batch_id, {"date": date}, body))


def count_baskets(client: Client) -> int:
    return client.run_query(min_count=1, allow_lag="none").basket_count


@pytest.mark.parametrize(
    "stored_id",
    [None, "ingest.night.80000000-0000000000000001", "ingest.night.0000000100000000"],
)
def test_dated_reload_of_undated_receipts_is_refused(client: Client, stored_id: str | None) -> None:
    receipts = create_receipts(1)
    if stored_id:
        insert_batch(client, stored_id, receipts, ARRIVAL_DATE)
    else:
        insert_frame(client, "undated-night", receipts)
    reordered = dict(reversed(receipts.items()))
    for options in ({}, {"replace": True}, {"replace_dates": True}):
        with pytest.raises(InvalidInputError, match=stored_id or "undated-night"):
            insert_frame(client, "dated-reload", reordered, SALES_DATE, **options)
    assert count_baskets(client) == 20
    insert_frame(client, f"additional-{stored_id}", receipts, SALES_DATE, additional=True)
    insert_frame(client, f"repeated-{stored_id}", receipts, SALES_DATE)
    insert_frame(client, f"replaced-{stored_id}", receipts, SALES_DATE, replace_dates=True)
    assert count_baskets(client) == 40


def test_dated_receipts_may_equal_those_of_a_later_dated_load(client: Client) -> None:
    receipts = create_receipts(1)
    insert_frame(client, "later-dated", receipts, ARRIVAL_DATE)
    insert_batch(client, "ingest.dated.00000000-0000000000000001", receipts, "2025-03-03")
    insert_frame(client, "earlier-dated", receipts, SALES_DATE)
    assert count_baskets(client) == 60


def test_dated_receipts_may_reuse_the_ids_of_an_undated_load(client: Client) -> None:
    standing_orders = dict(list(create_receipts(0).items())[:9])
    insert_frame(client, "reused-undated", create_receipts(2) | standing_orders)
    insert_frame(client, "reused-dated", create_receipts(1) | standing_orders, SALES_DATE)
    assert count_baskets(client) == 40


def create_unique_receipts(prefix: str, count: int) -> dict[str, list[str]]:
    """The ids start with ``prefix``, and at most 10 baskets are distinct."""
    return {f"{prefix}-{index}": [f"item-{prefix}-{index % 10}"] for index in range(count)}


@pytest.mark.parametrize(
    "other_batch_size",
    [
        0,
        1,
        16,
        pytest.param(
            15,
            marks=pytest.mark.xfail(raises=InvalidInputError, strict=True, reason="known bug O108"),
        ),
    ],
)
def test_standing_orders_do_not_refuse_a_backfill(client: Client, other_batch_size: int) -> None:
    orders = create_unique_receipts("order", 8)
    stored = orders | create_unique_receipts("later", 30)
    insert_batch(client, f"till-{other_batch_size}", stored, ARRIVAL_DATE)
    if other := create_unique_receipts("other", other_batch_size):
        insert_batch(client, f"other-till-{other_batch_size}", other, ARRIVAL_DATE)
    backfill = orders | create_unique_receipts("earlier", 30)
    insert_frame(client, f"backfill-{other_batch_size}", backfill, SALES_DATE)
    assert count_baskets(client) == 76 + other_batch_size


@pytest.mark.parametrize(
    ("stored_id", "stored_only_count", "input_only_count"),
    [
        ("most-of-batch", 19, 100),
        ("most-of-input", 100, 19),
        ("ingest.part.80000000-0000000000000001", 100, 100),
        ("ingest.part.0000000100000000", 100, 100),
    ],
)
def test_partial_reload_of_undated_receipts_is_refused(
    client: Client, stored_id: str, stored_only_count: int, input_only_count: int
) -> None:
    shared = create_unique_receipts("shared", 20)
    stored = shared | create_unique_receipts("stored", stored_only_count)
    insert_batch(client, stored_id, stored, ARRIVAL_DATE)
    insert_batch(client, f"beside-{stored_id}", create_unique_receipts("other", 100), ARRIVAL_DATE)
    receipts = shared | create_unique_receipts("input", input_only_count)
    with pytest.raises(InvalidInputError, match="has 20 receipts"):
        insert_frame(client, "partial-reload", receipts, SALES_DATE)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="known bug W92")
def test_reload_of_half_of_an_undated_batch_is_refused(client: Client) -> None:
    shared = create_unique_receipts("shared", 20)
    insert_frame(client, "undated-half", shared | create_unique_receipts("stored", 20))
    with pytest.raises(InvalidInputError, match="undated-half"):
        insert_frame(client, "dated-half", shared | create_unique_receipts("input", 20), SALES_DATE)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="known bug W92")
def test_undated_load_with_the_run_date_in_its_id_is_compared(client: Client) -> None:
    receipts = create_receipts(1)
    insert_batch(client, f"nightly.{ARRIVAL_DATE}", receipts, ARRIVAL_DATE)
    with pytest.raises(InvalidInputError, match="nightly"):
        insert_frame(client, "after-run-date", receipts, SALES_DATE)


@pytest.mark.parametrize("date", [None, SALES_DATE])
def test_concurrent_inserts_of_two_spellings_of_an_id_count_once(
    client: Client, monkeypatch: pytest.MonkeyPatch, date: str | None
) -> None:
    send_insert = client._send_insert

    def send_after_other_insert(site: str, insert: Insert) -> WriteReply:
        (body,) = encode_batches([("\u202d1\u202c", ["egg"])])
        send_insert(site, Insert(f"marked-{date}", {"date": insert.parameters["date"]}, body))
        return send_insert(site, insert)

    monkeypatch.setattr(client, "_send_insert", send_after_other_insert)
    with pytest.raises(InvalidInputError, match="invisible characters"):
        insert_frame(client, f"plain-{date}", {"1": ["egg"]}, date)
    assert count_baskets(client) == 1


def test_repeat_of_an_expired_dated_insert_is_a_duplicate(client: Client) -> None:
    receipts = create_receipts(1)
    (reply,) = insert_frame(client, "expired-dated", receipts, SALES_DATE)
    client.expire_batch("site-000", reply.batch_id)
    insert_frame(client, "after-expiry", receipts)
    assert insert_frame(client, "expired-dated", receipts, SALES_DATE)[0].duplicate


@pytest.mark.parametrize("first_items", [["4011"], []])
def test_undated_insert_of_an_earlier_release_can_be_repeated(
    client: Client, first_items: list[str]
) -> None:
    batch_id = f"first-night-{len(first_items)}"
    receipts = create_receipts(1) | {"7": first_items}
    insert_batch(client, batch_id, receipts, SALES_DATE)
    insert_batch(client, f"after-{batch_id}", create_receipts(2) | {"7": ["4011"]}, ARRIVAL_DATE)
    assert [reply.duplicate for reply in insert_frame(client, batch_id, receipts)] == [True]
    assert count_baskets(client) == 39 + len(first_items)


def test_refusal_of_reused_ids_names_the_day_of_arrival(client: Client) -> None:
    insert_batch(client, "previous-night", create_receipts(1), ARRIVAL_DATE)
    with pytest.raises(InvalidInputError, match=r"day of arrival, \d{4}-\d\d-\d\d$") as refusal:
        insert_frame(client, "next-night", create_receipts(2))
    advised_date = datetime.date.fromisoformat(refusal.value.message[-10:])
    insert_frame(client, "next-night", create_receipts(2), str(advised_date), replace=True)
    assert count_baskets(client) == 40


def test_receipts_of_small_undated_batches_are_refused(client: Client) -> None:
    receipts = create_unique_receipts("till", 60)
    for index, (receipt_id, items) in enumerate(list(receipts.items())[:10]):
        insert_batch(client, f"small-till-{index}", {receipt_id: items}, ARRIVAL_DATE)
    with pytest.raises(InvalidInputError, match="small-till-0"):
        insert_frame(client, "beside-small-tills", receipts, SALES_DATE)
    assert count_baskets(client) == 10
