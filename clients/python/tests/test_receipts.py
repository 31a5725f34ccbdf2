import datetime
import subprocess
from functools import partial
from pathlib import Path

import pandas as pd
import pytest
from conftest import ROOT, run_command

from bordermine import Client, InvalidInputError, PartialInsertError
from bordermine.dates import read_date_column
from bordermine.writes import Bodies, encode_batches, plan_inserts


def test_receipts_of_the_command_line_count_once(
    client: Client, cluster_directory: Path, tmp_path: Path
) -> None:
    frame = pd.DataFrame(
        {
            "store": ["site-000", "site-000", "site-001"],
            "date": "2026-03-01",
            "receipt": [1, 1, 1],
            "item": ["tea", "jam", "tea"],
        }
    )
    file = tmp_path / "day.csv"
    frame.to_csv(file, index=False)
    run_command(ROOT / "bin/bordermine", "ingest", file, "--cluster", cluster_directory)
    insert_frame = partial(
        client.insert_receipts,
        basket_column="receipt",
        item_column="item",
        site_column="store",
        date_column="date",
    )
    replies = insert_frame(frame, batch_id="same")
    assert [(reply.basket_count, reply.skipped_count) for reply in replies] == [(0, 1), (0, 1)]

    corrected = frame.iloc[[0, 1, 1, 2]].assign(quantity=[1, 1, -1, 2], receipt=[1, 1, 1, 2])
    with pytest.raises(PartialInsertError, match=r"BATCH_CONFLICT.*sent to site-001"):
        insert_frame(corrected, batch_id="corrected", quantity_column="quantity")
    assert list(client.count_itemsets([["tea"], ["jam"]]).counts.values()) == [3, 1]
    replies = insert_frame(
        corrected, batch_id="corrected", quantity_column="quantity", replace=True
    )
    assert [reply.replaced_count for reply in replies] == [1, 0]
    assert list(client.count_itemsets([["tea"], ["jam"]]).counts.values()) == [3, 0]


def test_corrections_remove_receipts_and_replace_dates(client: Client) -> None:
    def count_items() -> list[object]:
        return list(client.count_itemsets([["rye"], ["oat"]]).counts.values())

    insert_frame = partial(
        client.insert_receipts,
        site="site-000",
        basket_column="receipt",
        item_column="item",
        date_column="date",
        quantity_column="quantity",
    )
    frame = pd.DataFrame(
        {"date": ["2026-04-01", "2026-04-01", "2026-04-02"], "receipt": [1, 2, 1], "item": "rye"}
    ).assign(quantity=1)
    client.insert_baskets(
        [["oat"]], site="site-000", batch_id="old", date=datetime.date(2026, 4, 1)
    )
    with pytest.raises(InvalidInputError, match="has no receipt ids"):
        insert_frame(frame, batch_id="night", replace=True)
    insert_frame(frame, batch_id="night", additional=True)
    assert count_items() == [3, 1]

    returned = frame.iloc[[0, 0]].assign(quantity=[1, -1])
    assert insert_frame(returned, batch_id="return", replace=True)[0].removed_count == 1
    assert insert_frame(frame, batch_id="rerun")[0].outdated_count == 1
    with pytest.raises(InvalidInputError, match=r"rerun\.2026-04-02"):
        client.expire_batch("site-000", "night.2026-04-02")
    assert count_items() == [2, 1]

    replies = insert_frame(frame.iloc[[0, 2]], batch_id="final", replace_dates=True)
    assert [(reply.basket_count, reply.removed_count) for reply in replies] == [(0, 0), (2, 3)]
    assert count_items() == [2, 0]


def test_timestamps_across_daylight_saving_have_local_dates() -> None:
    texts = ["2026-03-07T23:30:00-08:00", "2026-03-08 23:30:00-07:00"]
    instants = pd.to_datetime(texts, format="ISO8601", utc=True)
    frame = pd.DataFrame(
        {
            "text": texts,
            "object": list(map(datetime.datetime.fromisoformat, texts)),
            "zoned": instants.tz_convert("America/Los_Angeles"),
            "day": [datetime.date(2026, 3, 7), "2026/3/8"],
        }
    )
    expected = [datetime.date(2026, 3, 7), datetime.date(2026, 3, 8)]
    frame["utc"] = instants
    for name in frame.columns:
        times = read_date_column(frame, name, "America/Los_Angeles" if name == "utc" else None)
        assert [cell.local_time.date() for cell in times] == expected


def test_catalog_that_matches_no_item_is_reported(
    client: Client, cluster_directory: Path, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    client.insert_baskets([[7], [7, 8]], site="site-000", batch_id="unpadded")
    file = tmp_path / "catalog.csv"
    file.write_text("code,category\n007,drinks\n")
    for arguments, expected in [
        (["catalog", str(file)], "warning: no item is in the catalog"),
        (["query", "--min-count=1", "--level=category"], "warning: items that the catalog lacks"),
    ]:
        command = [str(ROOT / "bin/bordermine"), *arguments, f"--cluster={cluster_directory}"]
        assert expected in subprocess.run(command, capture_output=True, text=True).stderr
    client.run_query(min_count=1, scope={"level": "category"})
    assert "the catalog lacks" in caplog.text


def test_undated_receipt_keeps_its_earlier_date(client: Client) -> None:
    insert_frame = partial(
        client.insert_receipts, site="site-000", basket_column="receipt", item_column="item"
    )
    frame = pd.DataFrame({"receipt": [1, 2], "item": "fig"})
    insert_frame(frame[:1].assign(date="2026-06-01"), batch_id="monday")
    with pytest.raises(InvalidInputError, match="on 2026-06-01 with other items"):
        insert_frame(frame.assign(item="nut"), batch_id="tuesday")
    for duplicate in (False, True):
        replies = insert_frame(frame, batch_id="tuesday")
        assert [(reply.batch_id, reply.basket_count, reply.duplicate) for reply in replies] == [
            ("tuesday.2026-06-01", 0, duplicate),
            ("tuesday", 1, duplicate),
        ]
    assert client.count_itemsets([["fig"]], allow_lag="none").basket_count == 2


def test_undated_receipt_with_a_reused_id_is_refused(client: Client) -> None:
    insert_frame = partial(
        client.insert_receipts, site="site-000", basket_column="receipt", item_column="item"
    )
    frame = pd.DataFrame({"receipt": ["R1"], "item": "kiwi"})
    insert_frame(frame, batch_id="undated")
    insert_frame(frame.assign(item="lime", date="2026-06-03"), batch_id="dated")
    with pytest.raises(InvalidInputError, match="on several dates"):
        insert_frame(frame.assign(item="lime"), batch_id="correction")
    assert [reply.duplicate for reply in insert_frame(frame, batch_id="undated")] == [True]


def test_receipt_with_unnormalized_stored_id_is_refused(client: Client) -> None:
    receipt_id, date = "A\u00a01", datetime.date(2026, 6, 2)
    bodies: Bodies = {("site-000", date): encode_batches([(receipt_id, ["fig"])])}
    client._send_inserts(plan_inserts(bodies, "unnormalized", dated_ids=False))
    frame = pd.DataFrame({"receipt": [receipt_id], "item": "fig", "date": date})
    with pytest.raises(InvalidInputError, match="expire that batch"):
        client.insert_receipts(
            frame, batch_id="again", site="site-000", basket_column="receipt", item_column="item"
        )
