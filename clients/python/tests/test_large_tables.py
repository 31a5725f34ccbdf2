"""Item text beyond what the 32-bit offsets of one Arrow array address."""

import pyarrow
import pytest

from bordermine import tables

ROWS = [["apple", "jam"], ["tea"], ["apple", "tea"]] * 10
MAX_TEXT_BYTES = 40


@pytest.fixture(autouse=True)
def lower_text_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tables, "_MAX_TEXT_BYTES", MAX_TEXT_BYTES, raising=False)


def test_decoded_items_are_divided_into_chunks_within_the_limit() -> None:
    lists = pyarrow.array(ROWS)
    encoded = pyarrow.ListArray.from_arrays(lists.offsets, lists.values.dictionary_encode())
    column = tables.decode_items(pyarrow.table({"items": encoded}))["items"]
    assert column.to_pylist() == ROWS
    for chunk in column.chunks:
        assert len("".join(chunk.values.to_pylist())) <= MAX_TEXT_BYTES


def test_chunks_above_the_limit_are_converted() -> None:
    column = pyarrow.chunked_array([ROWS[:7], ROWS[7:]])
    assert tables.convert_column(column).tolist() == list(map(frozenset, ROWS))
