"""Amounts and the adjusted lift, from a frame to a result."""

from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from conftest import ROOT, run_command

from bordermine import Client, InvalidInputError

FRAME = pd.DataFrame(
    [
        (1, "tea", 0.1),
        (1, "tea", 0.2),
        (1, "jam", 5.1 * 3),
        (2, "tea", 1.99),
        (2, "coupon", -2.5),
        (3, "tea", None),
        (3, "jam", None),
    ],
    columns=["receipt", "item", "amount"],
)


def insert_frame(client: Client, frame: pd.DataFrame) -> None:
    client.insert_receipts(
        frame,
        site="site-000",
        basket_column="receipt",
        item_column="item",
        value_column="amount",
        quantity_column="none",
    )


def test_values_are_exact(client: Client) -> None:
    insert_frame(client, FRAME)
    answer = client.run_query(min_count=1)
    frame = answer.fetch_itemsets(sort="value", max_length=1)
    assert frame[["value", "basket_value"]].to_numpy().tolist() == [
        [15.3, 15.6],
        [2.29, 15.09],
        [-2.5, -0.51],
    ]
    assert frame.attrs["unvalued_basket_count"] == 1
    assert frame.to_arrow()["value"].to_pylist() == list(map(Decimal, ["15.3", "2.29", "-2.5"]))

    view = {"type": "rules", "values": True, "adjusted_lift": True, "antecedent": "coupon"}
    rules = client.save_result("amounts", answer, view=view).fetch_rules()
    client.delete_saved_result("amounts")
    assert rules["value"].tolist() == [-0.51]
    assert rules["adjusted_lift"].tolist() == pytest.approx([1])


def test_frame_equals_its_file(client: Client, cluster_directory: Path, tmp_path: Path) -> None:
    insert_frame(client, FRAME)
    log = client.read_log("site-000")
    FRAME.to_csv(tmp_path / "a.csv", index=False)
    FRAME.astype({"amount": "float32"}).to_parquet(tmp_path / "a.parquet")
    lists = FRAME.dropna().groupby("receipt", as_index=False).agg(list)
    lists.to_parquet(tmp_path / "lists.parquet")
    options = ["--site=site-000", "--value-column=amount", "--quantity-column=none", "--replace"]
    for name in ("a.csv", "a.parquet", "lists.parquet"):
        command = [ROOT / "bin/bordermine", "ingest", tmp_path / name]
        run_command(*command, "--cluster", cluster_directory, *options)
    insert_frame(client, lists)
    insert_frame(client, FRAME.astype({"amount": "Float32"}))
    # The lists lack a receipt, so they are another input, whose ids the site stores once.
    assert [entry.basket_count for entry in client.read_log("site-000")[len(log) :]] == [0]

    output = tmp_path / "result.parquet"
    query = ["query", "--min-count=3", "--values", "--output", output]
    run_command(ROOT / "bin/bordermine", *query, "--cluster", cluster_directory)
    assert pd.read_parquet(output)["value"].tolist() == [Decimal("2.29")]


@pytest.mark.parametrize(
    ("amounts", "message"),
    [
        ([1, None], "only some rows of receipt '1'"),
        (["1,99", "2"], "'1,99' is not a number"),
        ([1, 1 / 3], "more than 6 decimals"),
        ([6e11, -6e11], "less than 1e12"),
        ([[1, 2], [1]], "1 items, but 2 values"),
    ],
)
def test_bad_values_insert_nothing(client: Client, amounts: list[Any], message: str) -> None:
    with pytest.raises(InvalidInputError, match=message):
        insert_frame(client, FRAME[1:3].assign(amount=amounts))
    assert client.list_partitions("site-000") == []
