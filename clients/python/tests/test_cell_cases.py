"""The cases that the tests of ``ingest`` check too. No test needs a cluster."""

import io
import re
from typing import Any

import pandas as pd
import pytest
from conftest import ROOT

from bordermine import InvalidInputError
from bordermine.dates import DayRule, parse_day_start, parse_time_zone
from bordermine.receipts import Basket, read_receipts
from bordermine.records import encode_options
from bordermine.tags import format_tags

CASES_FILE = ROOT / "formats/src/test/resources/cell-cases.txt"


def load_cases() -> list[tuple[str, str, str]]:
    """Return the lines, the options and Python's result of each case that applies."""
    lines = CASES_FILE.read_text(encoding="utf-8").splitlines()
    rows = [[cell.strip() for cell in line.split("|")] for line in lines if line[0] != "#"]
    return [(row[0], row[1], row[-1]) for row in rows if row[-1] != "n/a"]


def parse_options(arguments: str) -> dict[str, Any]:
    options: dict[str, Any] = {"basket_column": "Bill", "item_column": "SKU"}
    if arguments == "--allow-zero-id":
        return {**options, "allow_zero_id": True}
    words = arguments.split(" ") if arguments else []
    for option, value in zip(words[::2], words[1::2], strict=True):
        name = option.removeprefix("--").replace("-", "_")
        if name == "where":
            column, values = value.split("=")
            options[name] = {column: values.split(",")}
        elif name in ("null_value", "ignore_column"):
            options.setdefault(name.replace("column", "columns"), []).append(value)
        elif name == "max_basket_hours":
            options[name] = int(value)
        elif name not in ("date_order", "date_format"):
            options[name] = value
    return options


def format_basket(basket: Basket) -> list[str]:
    amounts = [f"={amount.normalize():f}" for amount in basket.values] or [""] * len(basket.items)
    tags = [f"#{value}" for name, value in (basket.tags or {}).items() if name != "hour"]
    return [*map("".join, zip(basket.items, amounts, strict=True)), *tags]


def read_case(lines: str, arguments: str) -> str:
    frame = pd.read_csv(io.StringIO(lines.replace("~", "\n")), dtype=str, keep_default_na=False)
    options: Any = parse_options(arguments)
    rule = DayRule(
        parse_time_zone(options.pop("time_zone", None)),
        parse_day_start(options.pop("day_start", None)),
    )
    columns = options.pop("basket_column").split(","), options.pop("item_column")
    table = read_receipts(frame, *columns, options, ["a"], lambda _: {"a": rule})
    return " + ".join(
        " ".join([str(date)] * bool(date) + format_basket(basket))
        for (_, date), baskets in table.partitions.items()
        for basket in baskets
        if basket.items
    )


@pytest.mark.parametrize(("lines", "arguments", "expected"), load_cases())
def test_frame_is_read_or_refused(lines: str, arguments: str, expected: str) -> None:
    if expected.startswith("refused: "):
        text = re.sub(r"--([a-z][a-z-]+)", lambda match: match[1].replace("-", "_"), expected)
        with pytest.raises(InvalidInputError, match=re.escape(text.removeprefix("refused: "))):
            read_case(lines, arguments)
    else:
        assert read_case(lines, arguments) == expected


@pytest.mark.parametrize("value", ["4", "25:00", "04:00+01:00", 4])
def test_invalid_day_start_names_the_parameter(value: Any) -> None:
    with pytest.raises(InvalidInputError, match="day_start"):
        parse_day_start(value)


@pytest.mark.parametrize("dtype", [bool, "boolean", object, "category"])
def test_boolean_column_is_a_tag_in_lower_case(dtype: Any) -> None:
    member = pd.Series([True, False], dtype=dtype)
    frame = pd.DataFrame({"Bill": [1, 2], "SKU": ["egg", "ham"], "member": member})
    table = read_receipts(frame, "Bill", "SKU", {"tag_column": "member"}, ["a"])
    tags = [basket.tags for basket in table.partitions["a", None]]
    assert tags == [{"member": "true"}, {"member": "false"}]
    assert format_tags({"member": True}) == tags[0]
    assert encode_options({"tags": {"member": True}}) == {"tags": {"member": ["True", "true"]}}
