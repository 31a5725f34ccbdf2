"""The binary formats of results, read by independent libraries."""

import itertools
import json
import pickle
import uuid
from pathlib import Path
from typing import Any

import httpx
import pandas as pd
import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from conftest import ROOT, run_command

from bordermine import Answer, Client, InvalidInputError
from bordermine.tables import decode_items, expand_tree

#: All subsets of 15 items fill several record batches.
ITEMS = ["04011", "a,b", "thé", "\U0001f34c", "\uff21", *(f"item {index}" for index in range(10))]


@pytest.fixture
def answer(client: Client) -> Answer:
    baskets = [ITEMS[:length] for length in range(1, len(ITEMS) + 1)] + [["tea", "thé"]]
    client.insert_baskets(baskets, site="site-000", batch_id=uuid.uuid4().hex)
    return client.run_query(min_count=1, allow_lag="none")


def read_query_url(cluster_directory: Path) -> str:
    return str(json.loads((cluster_directory / "cluster.json").read_text())["queryUrls"][0])


def download_bytes(cluster_directory: Path, path: str, **parameters: Any) -> bytes:
    url = read_query_url(cluster_directory)
    response = httpx.get(url + path, params=parameters, follow_redirects=True, trust_env=False)
    return response.raise_for_status().content


@pytest.mark.parametrize(
    ("suffix", "parameters"),
    [
        ("", {}),
        ("", {"names": True, "sort": "length", "offset": 3}),
        ("", {"limit": 0}),
        ("/rules", {"maxLength": 3}),
    ],
)
def test_arrow_equals_parquet(
    answer: Answer, cluster_directory: Path, suffix: str, parameters: dict[str, Any]
) -> None:
    path = f"/v1/results/{answer.result_id}{suffix}"
    arrow, parquet = (
        download_bytes(cluster_directory, path, format=name, metadata=True, **parameters)
        for name in ("arrow", "parquet")
    )
    table = pyarrow.ipc.open_stream(arrow).read_all()
    table.validate(full=True)
    assert bool(table.num_rows) == ("limit" not in parameters)
    expected = pyarrow.parquet.read_table(pyarrow.BufferReader(parquet))
    assert table.schema == expected.schema
    # Unlike the comparison of tables, that of texts takes two NaN values as equal.
    assert str(table.to_pydict()) == str(expected.to_pydict())
    assert table.schema.metadata[b"bordermine"] == expected.schema.metadata[b"bordermine"]


def test_pyarrow_reads_the_tree(answer: Answer, cluster_directory: Path, tmp_path: Path) -> None:
    path, output = f"/v1/results/{answer.result_id}", tmp_path / "tree.arrows"
    options = ("--min-count=1", "--format=tree", "-o", output, "--cluster", cluster_directory)
    run_command(ROOT / "bin/bordermine", "query", *options)
    expected = list(map(json.loads, download_bytes(cluster_directory, path).splitlines()))
    for body in (download_bytes(cluster_directory, path, format="tree"), output.read_bytes()):
        tree = pyarrow.ipc.open_stream(body).read_all()
        tree.validate(full=True)
        rows: list[dict[str, Any]] = []
        for row in tree.to_pylist():
            parent_items = [] if row["parent"] == -1 else rows[row["parent"]]["items"]
            rows.append({"items": sorted([*parent_items, row["item"]]), "count": row["count"]})
        assert sorted(rows, key=lambda row: -row["count"]) == expected
        assert len(body) < 5 * len(rows)


@pytest.mark.parametrize("min_count", [1, 14, 17])
def test_expanded_tree_equals_arrow(client: Client, answer: Answer, min_count: int) -> None:
    answer = client.run_query(min_count=min_count)
    # Any option makes the client download the format arrow.
    assert answer.to_arrow().schema == answer.to_arrow(offset=0).schema
    assert answer.to_arrow() == answer.to_arrow(offset=0)
    pd.testing.assert_frame_equal(answer.fetch_itemsets(), answer.fetch_itemsets(offset=0))
    filtered = client.run_query(min_count=min_count, min_length=2)
    assert filtered.to_arrow() == answer.to_arrow(min_length=2)


def test_approximate_tree_omits_unlisted_ancestors() -> None:
    tree = {
        "parent": [-1, 0, -1, 1],
        "item": pyarrow.array(["tea", "jam", "jam", "ham"]).dictionary_encode(),
        "lowerBound": [0, 0, 3, 4],
        "upperBound": [9, 9, 8, 7],
        "estimate": [0, 0, 5, 6],
        "listed": [False, False, True, True],
    }
    assert decode_items(expand_tree(pyarrow.table(tree), 10)).to_pylist() == [
        {"items": ["ham", "jam", "tea"], "lowerBound": 4, "upperBound": 7, "estimate": 6},
        {"items": ["jam"], "lowerBound": 3, "upperBound": 8, "estimate": 5},
    ]


def test_answer_and_frames_convert_to_arrow(answer: Answer, tmp_path: Path) -> None:
    table = answer.to_arrow()
    assert table.column_names == ["items", "count", "support"]
    assert table.num_rows == answer.itemset_count == 2 ** len(ITEMS) + 1
    assert table.slice(0, 1).to_pylist() == [{"items": ["04011"], "count": 15, "support": 15 / 16}]
    pyarrow.parquet.write_table(table, tmp_path / "itemsets.parquet")
    assert pyarrow.parquet.read_table(tmp_path / "itemsets.parquet") == table

    frame = answer.fetch_itemsets()
    assert frame.to_arrow() == table
    assert type(frame) is pd.DataFrame
    pd.testing.assert_frame_equal(pickle.loads(pickle.dumps(frame)), frame)

    rules = answer.to_arrow("rules", antecedent=["tea"])
    assert rules["consequent"].to_pylist() == [["thé"]]
    assert answer.fetch_rules(antecedent=["tea"]).to_arrow() == rules
    with pytest.raises(InvalidInputError, match="row_type"):
        answer.to_arrow("baskets")  # type: ignore[call-overload]


def test_polars_and_duckdb_take_the_table(answer: Answer) -> None:
    polars, duckdb = pytest.importorskip("polars"), pytest.importorskip("duckdb")
    table = answer.to_arrow()
    expected = sum(table["count"].to_pylist())
    assert polars.from_arrow(table)["count"].sum() == expected
    assert duckdb.from_arrow(table).sum("count").fetchone() == (expected,)


def test_libraries_read_the_url_of_a_saved_result(
    client: Client, answer: Answer, cluster_directory: Path
) -> None:
    client.save_result("week", answer)
    try:
        url = read_query_url(cluster_directory) + "/v1/saved-results/week/itemsets?format="
        expected = answer.to_arrow()["count"].to_pylist()
        assert pd.read_parquet(url + "parquet")["count"].tolist() == expected
        assert pd.read_csv(url + "csv")["count"].tolist() == expected
        polars = pytest.importorskip("polars")
        assert polars.read_ipc_stream(url + "arrow")["count"].to_list() == expected
        assert polars.read_csv(url + "csv")["count"].to_list() == expected
    finally:
        client.delete_saved_result("week")


def test_commands_write_arrow(answer: Answer, cluster_directory: Path, tmp_path: Path) -> None:
    baskets = tmp_path / "baskets.dat"
    baskets.write_text("1 2\n1\n")
    command, output = ROOT / "bin/bordermine", tmp_path / "rows.arrows"
    run_command(command, "mine", baskets, "--min-count=1", "-o", output)
    assert pyarrow.ipc.open_stream(output.read_bytes()).read_all().to_pydict() == {
        "items": [["1"], ["2"], ["1", "2"]],
        "count": [2, 1, 1],
        "support": [1.0, 0.5, 0.5],
    }
    run_command(command, "query", "--min-count=14", "-o", output, "--cluster", cluster_directory)
    rows = pyarrow.ipc.open_stream(output.read_bytes()).read_all()["items"].to_pylist()
    assert set(itertools.chain(*rows)) == set(ITEMS[:3])
    assert len(rows) == sum(count >= 14 for count in answer.to_arrow()["count"].to_pylist())


def test_command_ranks_a_large_tree_like_the_server(
    client: Client, cluster_directory: Path
) -> None:
    items = [f"item {index}" for index in range(19)]
    client.insert_baskets([items, items[:9]], site="site-000", batch_id=uuid.uuid4().hex)
    query = (ROOT / "bin/bordermine", "query", "--min-count=1", "--cluster", cluster_directory)
    # With a limit, the server sorts and formats the rows.
    expected = run_command(*query, "--format=csv", f"--limit={2**19}").splitlines()
    assert len(expected) == 2**19
    assert run_command(*query, "--format=csv").splitlines() == expected
