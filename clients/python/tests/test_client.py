import json
import os
import signal
import subprocess
import time
from contextlib import closing
from pathlib import Path

import httpx
import pandas as pd
import pytest
from conftest import ROOT, fetch_counts, run_command
from mlxtend.frequent_patterns import association_rules, fpgrowth

from bordermine import Client, InvalidInputError

MEASURES = ["support", "confidence", "lift", "leverage", "conviction"]


def index_rules(rules: pd.DataFrame) -> pd.DataFrame:
    sides = zip(rules["antecedents"], rules["consequents"], strict=True)
    keys = [f"{sorted(left)} {sorted(right)}" for left, right in sides]
    return rules[MEASURES].set_axis(keys).sort_index()


def test_repeated_insert_counts_once(client: Client) -> None:
    baskets: list[list[object]] = [["a\u2028b", 4011, 4011.0, None], [], ["04011"]]
    for duplicate in (False, True):
        (reply,) = client.insert_baskets(baskets, site="site-000", batch_id="till 1?")
        assert (reply.basket_count, reply.duplicate) == (2, duplicate)
    with pytest.raises(InvalidInputError, match="BATCH_CONFLICT"):
        client.insert_baskets([["tea"]], site="site-000", batch_id="till 1?")
    assert fetch_counts(client) == {"04011": 1, "4011": 1, "a\u2028b": 1, "4011,a\u2028b": 1}
    counts = client.count_itemsets([[4011], ["tea"]])
    assert counts.site_counts.to_numpy().tolist() == [[1, 0], [0, 0]]


def test_request_finds_the_stored_spelling(client: Client, cluster_directory: Path) -> None:
    typed, opaque = "cafe\u0301", "big\u00a0ham"
    client.insert_baskets([[typed, "tea"]], site="site-000", batch_id="normalized")
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    urls = {process["id"]: process["url"] for process in cluster["processes"]}
    httpx.put(
        urls[cluster["sites"][0]["primary"]] + "/v1/sites/site-000/batches/opaque",
        content=opaque,
        headers={"Content-Type": "text/plain"},
        follow_redirects=True,
        trust_env=False,
    ).raise_for_status()
    assert fetch_counts(client).keys() == {"caf\u00e9", "tea", "caf\u00e9,tea", opaque}
    counts = client.count_itemsets([[typed], [opaque]]).counts
    assert counts == {frozenset([typed]): 1, frozenset([opaque]): 1}
    assert client.run_query(min_count=1, include=typed).itemset_count == 2
    assert len(client.run_query(min_count=1).fetch_itemsets(exclude=[typed, opaque])) == 1
    command, connection = ROOT / "bin/bordermine", ("--cluster", cluster_directory)
    for item in (typed, opaque):
        reply = json.loads(run_command(command, "count", item, "--json", *connection))
        assert reply["itemsets"][0]["count"] == 1
    options = ("--min-count=1", "--include", typed, "--format=ndjson")
    assert len(run_command(command, "query", *options, *connection).splitlines()) == 2


def test_absent_spelling_is_not_replaced(client: Client, cluster_directory: Path) -> None:
    marked = "\u202a4011\u202c"
    client.insert_baskets([["tea"]], site="site-000", batch_id="before-marked")
    with closing(client.watch_itemsets(min_count=1, exclude=[marked])) as watch:
        next(watch)
        client.insert_baskets(
            [[marked, "jam"]], site="site-000", batch_id="marked", item_formatting="keep"
        )
        added = next(change.added for change in watch if change.added)
        assert set(added) == {frozenset(["jam"])}
    command, connection = ROOT / "bin/bordermine", ("--cluster", cluster_directory)
    options = ("--consequent", marked, "--format=ndjson", *connection)
    run_command(
        command, "rules", "--min-count=1", "--min-confidence=50%", "--save=marked", *options
    )
    client.expire_batch("site-000", "marked")
    saved = client.get_saved_result("marked")
    assert len(saved.fetch_rules()) == 1
    client.insert_baskets([["4011"]], site="site-000", batch_id="unmarked")
    assert len(saved.fetch_itemsets(include=marked)) == 2
    assert len(run_command(command, "rules", "--saved=marked", *options).splitlines()) == 1
    with pytest.raises(InvalidInputError, match="threshold"):
        saved.fetch_itemsets(include="jam\u200b")
    with pytest.raises(InvalidInputError, match="later baskets"):
        next(client.watch_itemsets(min_count=1, exclude=[marked]))


def test_each_counted_itemset_gets_the_stored_spelling(client: Client) -> None:
    marked = "\u202a4011\u202c"
    client.insert_baskets([[marked]], site="site-000", batch_id="expired", item_formatting="keep")
    client.expire_batch("site-000", "expired")
    client.insert_baskets([["4011"]], site="site-000", batch_id="counted-spelling")
    assert list(client.count_itemsets([[marked], ["4011"]]).counts.values()) == [1, 1]
    client.delete_saved_result("marked")


def test_large_input_is_split_into_batches(client: Client) -> None:
    replies = client.insert_baskets([["x" * 1000]] * 5000, site="site-000", batch_id="large")
    assert [reply.batch_id for reply in replies] == ["large", "large.1"]
    assert fetch_counts(client) == {"x" * 1000: 5000}


def test_one_hot_frame_and_decimal_threshold(client: Client) -> None:
    frame = pd.DataFrame({"tea": [True] * 7 + [False] * 93, "rye": [0] * 7 + [1] * 93})
    client.insert_baskets(frame, site="site-001", batch_id="one-hot")
    *approximate, exact = client.iter_answers(min_support=0.07, allow_lag="none")
    assert (exact.is_exact, exact.min_count) == (True, 7)
    assert exact.fetch_itemsets()["support"].tolist() == [0.93, 0.07]
    assert exact.fetch_itemsets(include="tea")["count"].tolist() == [7]
    assert exact.fetch_rules().empty
    assert all("upper_bound" in answer.fetch_itemsets() for answer in approximate)
    client.replace_catalog(pd.DataFrame({"code": ["tea"], "name": ["Green tea"]}))
    assert client.get_catalog()["name"].tolist() == ["Green tea"]
    top = client.run_query(top_k=1, search="green").fetch_itemsets(names=True)
    assert top["names"].tolist() == [{"Green tea"}]


def test_invalid_input_inserts_nothing(client: Client) -> None:
    frame = pd.DataFrame({"id": [1], "item": ["tea"], "date": ["01/02/2024"]})
    with pytest.raises(InvalidInputError, match="list of items"):
        client.insert_baskets(["tea jam"], site="site-000", batch_id="invalid")
    with pytest.raises(InvalidInputError, match="insert_receipts"):
        client.insert_baskets(frame, site="site-000", batch_id="invalid")
    with pytest.raises(InvalidInputError, match="not a date in ISO 8601"):
        client.insert_receipts(
            frame,
            site="site-000",
            batch_id="invalid",
            basket_column="id",
            item_column="item",
            date_column="date",
        )
    with pytest.raises(InvalidInputError, match="minSupport"):
        client.run_query(min_support=50)
    assert fetch_counts(client) == {}


@pytest.mark.parametrize(
    ("file", "basket_column"),
    [
        ("docs/examples/receipts.csv", "Receipt"),
        ("../shared/data/bread_basket.csv.gz", "Transaction"),
    ],
)
def test_rules_equal_those_of_mlxtend(client: Client, file: str, basket_column: str) -> None:
    if not (ROOT / file).exists():
        pytest.skip(f"{file} is absent")
    lines = pd.read_csv(ROOT / file).sample(frac=1, random_state=1)
    lines["site"] = "site-00" + (lines[basket_column] % 2).astype(str)
    client.insert_receipts(
        lines,
        batch_id=basket_column,
        basket_column=basket_column,
        item_column="Item",
        site_column="site",
        date_column="Date",
    )
    one_hot = pd.crosstab(lines[basket_column], lines["Item"].astype(str).str.strip()) > 0
    itemsets = fpgrowth(one_hot, min_support=0.0005, use_colnames=True)
    expected = index_rules(association_rules(itemsets, min_threshold=0.1001))
    assert len(expected) > 50

    answer = client.run_query(min_support="0.05%", allow_lag="none")
    pd.testing.assert_frame_equal(index_rules(answer.fetch_rules(min_confidence=0.1001)), expected)
    derived = association_rules(answer.fetch_itemsets(), min_threshold=0.1001)
    pd.testing.assert_frame_equal(index_rules(derived), expected)


def find_leader_pid(client: Client, cluster_directory: Path) -> int:
    processes = json.loads((cluster_directory / "cluster.json").read_text())["processes"]
    pid_files = {process["id"]: Path(process["pidFile"]) for process in processes}
    return int(pid_files[client.get_status()["coordinator"]].read_text())


def test_download_leaves_a_frozen_leader(client: Client, cluster_directory: Path) -> None:
    client.insert_baskets([["tea"]] * 3, site="site-000", batch_id="frozen")
    saved = client.save_result("frozen", client.run_query(min_count=1))
    leader_pid = find_leader_pid(client, cluster_directory)
    os.kill(leader_pid, signal.SIGSTOP)
    try:
        start_seconds = time.monotonic()
        assert saved.fetch_itemsets()["count"].tolist() == [3]
        assert time.monotonic() - start_seconds < 30
    finally:
        os.kill(leader_pid, signal.SIGCONT)
    assert client.delete_saved_result("frozen")


def test_watch_and_query_survive_leader_failure(client: Client, cluster_directory: Path) -> None:
    client.insert_baskets([["tea"]] * 3, site="site-000", batch_id="before")
    assert fetch_counts(client) == {"tea": 3}
    with closing(client.watch_itemsets(min_support=0.5)) as changes:
        assert next(changes).added == {frozenset(["tea"]): 3}
        os.kill(find_leader_pid(client, cluster_directory), signal.SIGKILL)
        client.insert_baskets([["jam"]] * 9, site="site-001", batch_id="after")
        change = next(changes)
    assert (change.added, change.removed) == ({frozenset(["jam"]): 9}, {frozenset(["tea"])})
    assert fetch_counts(client) == {"jam": 9, "tea": 3}
    run_command(ROOT / "bin/bordermine", "cluster", "start", "--data-dir", cluster_directory)


def test_saved_view_gets_the_stored_spelling(client: Client) -> None:
    typed = "cafe\u0301"
    client.insert_baskets([[typed, "jam"]], site="site-000", batch_id="view-spelling")
    answer = client.run_query(min_count=1, allow_lag="none")
    for name, expected_row_count in (("include", 2), ("exclude", 1)):
        saved = client.save_result("view-spelling", answer, view={name: [typed]})
        row_count = len(saved.fetch_itemsets())
        client.delete_saved_result("view-spelling")
        assert row_count == expected_row_count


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
