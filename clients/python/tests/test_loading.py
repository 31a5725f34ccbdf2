"""Loads through the Python client. ``LoadingModelTest`` generates the other cases."""

import datetime
import json
import socket
import subprocess
import tempfile
import threading
import uuid
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pandas as pd
import pyarrow
import pyarrow.parquet
import pytest
from conftest import ROOT, fetch_counts

from bordermine import Client, InvalidInputError, PartialInsertError, UnavailableError, WriteReply

MONDAY, TUESDAY = "2026-03-02", "2026-03-03"
COLUMNS = {"basket_column": "Receipt", "item_column": "Item", "date_column": "Date"}


def insert_rows(client: Client, *rows: str, **options: Any) -> list[WriteReply]:
    """Insert rows of the form ``DATE RECEIPT ITEM QUANTITY [SITE]``."""
    cells = [[*row.split(), "site-000"][:5] for row in rows]
    frame = pd.DataFrame(cells, columns=["Date", "Receipt", "Item", "Qty", "Store"])
    roles = COLUMNS | {"site_column": "Store", "quantity_column": "Qty"}
    return client.insert_receipts(frame, **roles | options)


def run_ingest(cluster_directory: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [ROOT / "bin/bordermine", "ingest", *arguments, "--cluster", cluster_directory]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=900)


def test_late_return_removes_no_receipt(client: Client, caplog: pytest.LogCaptureFixture) -> None:
    insert_rows(client, f"{MONDAY} 1 tea 1", f"{MONDAY} 1 jam 1")
    insert_rows(client, f"{MONDAY} 1 jam -1", replace=True, sales_sign="positive")
    assert "1 returns skipped" in caplog.text
    with pytest.raises(InvalidInputError, match="BATCH_CONFLICT"):
        insert_rows(client, f"{MONDAY} 1 jam -1", f"{MONDAY} 1 rye 1", replace=True)
    assert fetch_counts(client) == {"tea": 1, "jam": 1, "jam,tea": 1}


@pytest.mark.parametrize("options", [{}, {"source": "again"}, {"replace_dates": True}])
def test_equal_baskets_of_another_date_need_additional(
    client: Client, monkeypatch: pytest.MonkeyPatch, options: dict[str, Any]
) -> None:
    monkeypatch.setattr("bordermine.loads._BATCH_BYTES", 50)
    baskets = [["tea"]] * 20
    client.insert_baskets(baskets, site="site-000", date=MONDAY)
    with pytest.raises(InvalidInputError, match="count the input twice"):
        client.insert_baskets(baskets, site="site-000", date=TUESDAY, **options)
    client.insert_baskets(baskets, site="site-000", date=TUESDAY, additional=True, **options)
    assert fetch_counts(client) == {"tea": 40}


def test_negative_sales_empty_no_date(client: Client) -> None:
    insert_rows(client, f"{MONDAY} 1 tea 1")
    options = {"replace_dates": True, "date": MONDAY}
    with pytest.raises(InvalidInputError, match="sales_sign"):
        insert_rows(client, f"{MONDAY} 1 jam -1", **options)
    assert fetch_counts(client) == {"tea": 1}
    insert_rows(client, f"{MONDAY} 1 jam -1", sales_sign="negative", **options)
    assert fetch_counts(client) == {"jam": 1}


def test_void_before_its_sale_holds(client: Client) -> None:
    (void,) = insert_rows(client, f"{MONDAY} 1 tea 1", f"{MONDAY} 1 tea -1", replace=True)
    (sales,) = insert_rows(client, f"{MONDAY} 1 tea 1", f"{MONDAY} 2 jam 1")
    assert (void.unmatched_count, sales.voided_count) == (1, 1)
    assert fetch_counts(client) == {"jam": 1}


def test_erased_receipt_stays_out(client: Client) -> None:
    # An erasure is permanent, so no other test may have this id.
    rows = (f"{MONDAY} erased tea 1", f"{TUESDAY} erased jam 1")
    insert_rows(client, *rows)
    reply = client.erase_receipt("site-000", "erased", date=MONDAY)
    assert (reply["basket_count"], reply["dates"]) == (1, [str(MONDAY)])
    insert_rows(client, *rows, replace=True)
    assert fetch_counts(client) == {"jam": 1}


def test_overwrite_stays_within_the_named_dates(client: Client) -> None:
    insert_rows(client, f"{MONDAY} 1 tea 1", f"{TUESDAY} 1 tea 1")
    rows = (f"{MONDAY} 2 rye 1", f"{TUESDAY} 1 jam 1")
    with pytest.raises(InvalidInputError, match="replace_dates needs date"):
        insert_rows(client, *rows, replace_dates=True)
    with pytest.raises(InvalidInputError, match=f"dated {MONDAY}, but date is {TUESDAY}"):
        insert_rows(client, *rows, replace_dates=True, date=TUESDAY)
    assert fetch_counts(client) == {"tea": 2}
    options = {"replace_dates": True, "from_date": MONDAY, "to_date": TUESDAY}
    with pytest.raises(InvalidInputError, match=r"emptied.* allow_empty_dates=True$"):
        insert_rows(client, rows[1], **options)
    insert_rows(client, rows[1], allow_empty_dates=True, **options)
    assert fetch_counts(client) == {"jam": 1}


def test_overwrite_includes_a_site_with_only_returns(client: Client) -> None:
    insert_rows(client, f"{MONDAY} 1 tea 1 site-001")
    rows = (f"{MONDAY} 1 jam 1", f"{MONDAY} 2 jam 1", f"{MONDAY} 3 rye -1 site-001")
    options = {"replace_dates": True, "date": MONDAY, "sales_sign": "positive"}
    with pytest.raises(InvalidInputError, match=r"site-001.*emptied"):
        insert_rows(client, *rows, **options)
    insert_rows(client, *rows, allow_empty_dates=True, **options)
    assert fetch_counts(client) == {"jam": 2}


def test_id_of_several_dates_is_erased_only_with_all_dates(client: Client) -> None:
    insert_rows(client, f"{MONDAY} reused tea 1", f"{TUESDAY} reused tea 1")
    with pytest.raises(InvalidInputError, match="all_dates=True"):
        client.erase_receipt("site-000", "reused")
    assert fetch_counts(client) == {"tea": 2}
    assert client.erase_receipt("site-000", "reused", all_dates=True)["basket_count"] == 2


def test_late_copies_of_requests_undo_nothing(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = httpx.Client.send
    writes: list[httpx.Request] = []

    def record_write(http: httpx.Client, request: httpx.Request, **options: Any) -> httpx.Response:
        if request.method in ("PUT", "DELETE") and "dryRun" not in request.url.params:
            writes.append(request)
        return send(http, request, **options)

    insert_rows(client, f"{MONDAY} 1 tea 1")
    with monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", record_write)
        # This one changes nothing, so the site does not store its batch id.
        insert_rows(client, f"{MONDAY} 1 tea 1", replace=True)
        client.expire_baskets(date=MONDAY, site="site-000")
    insert_rows(client, f"{MONDAY} 1 jam 1")
    with httpx.Client(trust_env=False) as http:
        assert [http.send(request).status_code for request in writes] == [412, 200]
    assert fetch_counts(client) == {"jam": 1}


@pytest.mark.parametrize("other_site", ["site-000", "site-001"])
def test_refusal_precedes_every_write(client: Client, other_site: str) -> None:
    insert_rows(client, f"{TUESDAY} 1 tea 1")
    with pytest.raises(InvalidInputError, match=r"BATCH_CONFLICT.*replace=True"):
        insert_rows(client, f"{MONDAY} 1 tea 1 {other_site}", f"{TUESDAY} 1 jam 1")
    assert fetch_counts(client) == {"tea": 1}


def test_refusal_after_a_write_is_no_input_error(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Another client's write arrives just after the check.
    monkeypatch.setattr(
        "bordermine.loads.SiteLoad.check_keys", lambda _: insert_rows(client, f"{TUESDAY} 1 tea 1")
    )
    with pytest.raises(PartialInsertError, match=r"BATCH_CONFLICT.*sent to site-000") as error:
        insert_rows(client, f"{MONDAY} 1 tea 1", f"{TUESDAY} 1 jam 1")
    assert not isinstance(error.value, InvalidInputError)
    assert fetch_counts(client) == {"tea": 2}


def test_unreachable_site_stops_no_other(client: Client, cluster_directory: Path) -> None:
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    urls = [process["url"] for process in cluster["processes"] if process["role"] == "site"]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        sites = {"site-000": urls, "down": [f"http://127.0.0.1:{closed_port.getsockname()[1]}"]}
        with Client([], sites, retry_seconds=1) as writer, pytest.raises(UnavailableError):
            insert_rows(writer, f"{MONDAY} 1 tea 1", f"{MONDAY} 1 jam 1 down")
    assert fetch_counts(client) == {"tea": 1}


def test_time_column_inherits_the_day_rule(client: Client) -> None:
    options = {"date_column": None, "time_column": "Date"}
    rule = {"time_zone": "America/Chicago", "day_start": datetime.time(4)}
    with pytest.raises(InvalidInputError, match="only to time_column"):
        insert_rows(client, f"{TUESDAY}T08:00Z 1 tea 1", **rule)
    insert_rows(client, f"{TUESDAY}T08:00Z 1 tea 1", **options, **rule)
    insert_rows(client, f"{TUESDAY}T08:00Z 1 tea 1", f"{TUESDAY}T09:00Z 2 tea 1", **options)
    with pytest.raises(InvalidInputError, match="change_day_rule=True"):
        insert_rows(client, f"{TUESDAY}T08:00Z 1 tea 1", **options, time_zone="UTC")
    (partition,) = client.list_partitions("site-000")
    assert (partition["date"], partition["basket_count"]) == (MONDAY, 2)


def test_batch_of_a_till_blocks_frames_until_it_is_adopted(client: Client) -> None:
    client.insert_batch("site-000", "arrival", [["tea"]])
    with pytest.raises(InvalidInputError, match="adopt_batches"):
        insert_rows(client, f"{MONDAY} 1 jam 1")
    assert client.adopt_batches(MONDAY) == {"site-000": 1, "site-001": 0}
    insert_rows(client, f"{MONDAY} 1 jam 1", source="night")
    assert client.expire_baskets(source="night") == {"site-000": 1, "site-001": 0}
    assert fetch_counts(client) == {"tea": 1}


@pytest.mark.parametrize("key", [{}, {"source": "large"}, {"replace_dates": True}])
def test_large_input_is_one_commit(client: Client, key: dict[str, Any]) -> None:
    baskets = [["x" * 1000]] * 5000 + [["tea"]]
    for expected_count in (5001, 0):
        replies = client.insert_baskets(baskets, site="site-000", date=MONDAY, **key)
        assert [reply.basket_count for reply in replies] == [0, expected_count]
        baskets.reverse()
    if "replace_dates" not in key:
        with pytest.raises(InvalidInputError, match="BATCH_CONFLICT"):
            client.insert_baskets([*baskets[1:], ["jam"]], site="site-000", date=MONDAY, **key)
    assert fetch_counts(client) == {"x" * 1000: 5000, "tea": 1}


def test_wholly_skipped_named_batch_keeps_its_receipts(client: Client) -> None:
    for batch_id in ("first", "second"):
        insert_rows(client, f"{MONDAY} 1 tea 1", batch_id=batch_id)
    with pytest.raises(InvalidInputError, match="also brought"):
        client.expire_batch("site-000", f"first.{MONDAY}")
    assert fetch_counts(client) == {"tea": 1}


def test_named_batches_can_be_expired(client: Client) -> None:
    insert_rows(client, f"{MONDAY} 1 tea 1", f"{TUESDAY} 1 jam 1", batch_id="week")
    assert client.expire_batch("site-000", f"week.{MONDAY}").basket_count == 1
    assert fetch_counts(client) == {"jam": 1}


@pytest.mark.parametrize(
    "ids",
    [
        pyarrow.array([Decimal(10)], pyarrow.decimal128(38, 10)),
        pyarrow.array([10.0]),
        pyarrow.array(["\u202d010\u202c "]),
        pyarrow.array([datetime.date(2026, 3, 2)]),
        pyarrow.array([datetime.time(10, 41, 0, 500_000)]),
        pyarrow.array([datetime.datetime(2026, 3, 2, 10, 41)], pyarrow.timestamp("ms")),
        pyarrow.array([1_772_448_060_000_000_500], pyarrow.timestamp("ns", "Asia/Tokyo")),
    ],
    ids=lambda ids: str(ids.type),
)
def test_ids_equal_those_of_ingest(
    client: Client, cluster_directory: Path, tmp_path: Path, ids: Any
) -> None:
    path = tmp_path / "sales.parquet"
    items = pyarrow.array([Decimal(4011)], pyarrow.decimal128(38, 10))
    pyarrow.parquet.write_table(pyarrow.table({"Till No": [3], "Key": ids, "Item": items}), path)
    options = ("--basket-column=Till No,Key", "--item-column=Item", "--item-formatting=remove")
    result = run_ingest(cluster_directory, path, "--site=site-000", "--date", MONDAY, *options)
    assert result.returncode == 0, result.stderr
    (reply,) = client.insert_receipts(
        pd.read_parquet(path),
        basket_column=["Key", "Till No"],
        item_column="Item",
        site="site-000",
        date=MONDAY,
    )
    assert (reply.skipped_count, fetch_counts(client)) == (1, {"4011": 1})


@pytest.mark.parametrize(
    ("rows", "converted_items"),
    [
        ("1,tea~1,jam~Total,2", None),
        ("1,tea\x85~1,\u2028jam", None),
        ("1,tea~1,\ufeffjam~2,jam", None),
        ("1,['tea' 'jam']~2,['tea']", [["tea", "jam"], ["tea"]]),
        ("1,[11 12]~2,[13]", [[11, 12], [13]]),
        ('1,"{tea,jam}"~2,{tea}', [["tea", "jam"], ["tea"]]),
        ("1,{3F25-11D3}~1,{3F25-11D4}", [["3F25-11D3"], ["3F25-11D4"]]),
        ("1,tea~1,[1]~2,tea", "none"),
    ],
)
def test_frame_gives_the_counts_of_ingest(
    client: Client, cluster_directory: Path, tmp_path: Path, rows: str, converted_items: Any
) -> None:
    """A printed list is refused, and gives those counts after the advice of the refusal."""
    path = tmp_path / "sales.csv"
    path.write_text(f"Receipt,Item~{rows}~".replace("~", "\n"), encoding="utf-8")
    is_refused = run_ingest(cluster_directory, path, "--site=site-000").returncode != 0
    expected = fetch_counts(client)
    client.expire_baskets(all_dates=True)
    frame = pd.read_csv(path, dtype=str)
    options = {"basket_column": "Receipt", "item_column": "Item", "site": "site-000"}
    if is_refused or converted_items:
        with pytest.raises(InvalidInputError):
            client.insert_receipts(frame, **options)
    if converted_items == "none":
        client.insert_receipts(frame, **options, item_separator="none")
    elif not is_refused:
        client.insert_receipts(frame.assign(Item=converted_items or frame["Item"]), **options)
    assert fetch_counts(client) == expected


@pytest.mark.parametrize(
    ("ids", "convert_id"),
    [
        (pyarrow.array([b"R1"]), bytes.decode),
        (pyarrow.array([b"R1"], pyarrow.binary(2)), bytes.hex),
        (pyarrow.array([bytes(range(16))], pyarrow.uuid()), lambda value: uuid.UUID(bytes=value)),
    ],
)
def test_binary_id_counts_once_after_the_advice(
    client: Client, cluster_directory: Path, tmp_path: Path, ids: Any, convert_id: Any
) -> None:
    path = tmp_path / "sales.parquet"
    pyarrow.parquet.write_table(
        pyarrow.table({"Receipt": ids, "Item": ["tea"], "Date": [MONDAY]}), path
    )
    assert run_ingest(cluster_directory, path, "--site=site-000").returncode == 0
    frame = pd.read_parquet(path)
    with pytest.raises(InvalidInputError, match="has bytes"):
        client.insert_receipts(frame, site="site-000", **COLUMNS)
    frame["Receipt"] = frame["Receipt"].map(convert_id)
    (reply,) = client.insert_receipts(frame, site="site-000", **COLUMNS)
    assert (reply.skipped_count, fetch_counts(client)) == (1, {"tea": 1})


def test_ingest_reads_an_unlinked_file(client: Client, cluster_directory: Path) -> None:
    with tempfile.TemporaryFile() as file:
        file.write(b"Receipt,Item\n1,tea\n2,tea\n")
        file.seek(0)
        command = [ROOT / "bin/bordermine", "ingest", "/dev/stdin", "--site=site-000"]
        subprocess.run([*command, f"--cluster={cluster_directory}"], stdin=file, timeout=900)
    assert fetch_counts(client) == {"tea": 2}


def test_concurrent_sites_reuse_their_connections() -> None:
    site_count, date_count = 32, 8
    connection_ports = []
    barrier = threading.Barrier(site_count, timeout=60)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def setup(self) -> None:
            connection_ports.append(self.client_address[1])
            super().setup()

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            barrier.wait()
            reply = {"sequence": 1, "basketCount": 1, "duplicate": False}
            body = json.dumps(reply | {"partitions": [{"action": "write"}] * date_count}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self) -> None:
            self.do_PUT()

        def do_GET(self) -> None:
            self.do_PUT()

    class Server(ThreadingHTTPServer):
        request_queue_size = site_count

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        sites = {f"s{i}": [f"http://127.0.0.1:{server.server_port}"] for i in range(site_count)}
        rows = [f"2026-03-0{day + 1} 1 tea 1 {site}" for site in sites for day in range(date_count)]
        try:
            with Client([], sites) as client:
                assert len(insert_rows(client, *rows)) == len(rows)
        finally:
            server.shutdown()
    assert len(connection_ports) < 1.5 * site_count
