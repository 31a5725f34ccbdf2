"""Converts downloaded Arrow streams to tables and frame columns, without a loop over the rows."""

import gc
from collections.abc import Iterable
from typing import Any

import numpy as np
import pandas as pd
import pyarrow
import pyarrow.compute
import pyarrow.ipc
from numpy.typing import NDArray

_Indexes = NDArray[np.int32]
_ITEM_LIST = pyarrow.list_(pyarrow.field("element", pyarrow.string(), nullable=False))
# The offsets of a string array have 32 bits.
_MAX_TEXT_BYTES = 2**31 - 2


def read_stream(body: bytes) -> pyarrow.Table:
    # A thread of Arrow that releases ``body`` while Python exits would abort the process.
    options = pyarrow.ipc.IpcReadOptions(use_threads=False)
    return pyarrow.ipc.open_stream(pyarrow.BufferReader(body), options=options).read_all()


def unpack_tree(packed: pyarrow.Table) -> pyarrow.Table:
    """Return the columns of ``format=tree`` for a tree without a base, packed or not."""
    if "rowCount" not in packed.column_names:
        return packed
    row_counts = packed["rowCount"].to_pylist()

    def decode_batches(name: str) -> list[NDArray[np.int64]]:
        return list(map(_decode_planes, packed[name], row_counts))

    def join_batches(batches: Iterable[NDArray[np.int64]]) -> NDArray[np.int64]:
        return np.concatenate([np.empty(0, np.int64), *batches])

    names = packed["itemNames"].combine_chunks().dictionary
    counts = join_batches(decode_batches("countChange"))
    columns = {
        "parent": join_batches(map(np.cumsum, decode_batches("parentStep"))).astype(np.int32),
        "item": pyarrow.DictionaryArray.from_arrays(join_batches(decode_batches("item")), names),
    }
    if "unlisted" not in packed.column_names:
        return pyarrow.table(columns | {"count": counts})
    return pyarrow.table(
        columns
        | {
            "lowerBound": counts + join_batches(decode_batches("lowerOffset")),
            "upperBound": counts + join_batches(decode_batches("upperOffset")),
            "estimate": counts,
            "listed": join_batches(decode_batches("unlisted")) == 0,
        }
    )


def _decode_planes(planes: Any, row_count: int) -> NDArray[np.int64]:
    """Combine the bytes of zigzag codes, and repeat the last value up to ``row_count``."""
    codes = np.zeros(1, np.int64)
    for index, plane in enumerate(planes.values):
        codes = codes | np.frombuffer(plane.as_buffer(), np.uint8).astype(np.int64) << (8 * index)
    return np.pad((codes >> 1) ^ -(codes & 1), (0, max(0, row_count - len(codes))), "edge")[
        :row_count
    ]


def expand_tree(tree: pyarrow.Table, basket_count: int) -> pyarrow.Table:
    """Return the rows of ``format=arrow`` for those of ``format=tree``, with encoded items."""
    is_exact = "count" in tree.column_names
    order = _sort_rows(tree["count" if is_exact else "estimate"].to_numpy())
    if not is_exact:
        order = order[tree["listed"].to_numpy()[order]]
    columns = {"items": _expand_items(tree, order)}
    for name in ["count"] if is_exact else ["lowerBound", "upperBound", "estimate"]:
        columns[name] = tree[name].to_numpy()[order]
    if is_exact:
        columns["support"] = columns["count"] / basket_count
    return pyarrow.table(columns)


def _sort_rows(counts: NDArray[np.int64]) -> _Indexes:
    """Order by descending count, and then by row. This is faster than a stable ``argsort``."""
    row_bits = len(counts).bit_length()
    keys = ((counts.max(initial=0) - counts) << row_bits) | np.arange(len(counts))
    keys.sort()
    rows: _Indexes = (keys & ((1 << row_bits) - 1)).astype(np.int32)
    return rows


def _expand_items(tree: pyarrow.Table, order: _Indexes) -> Any:
    """Return the sorted items of each row in ``order``."""
    encoded = tree["item"].combine_chunks()
    name_order = pyarrow.compute.array_sort_indices(encoded.dictionary).to_numpy()
    items = np.argsort(name_order).astype(np.int32)[encoded.indices.to_numpy()]
    parents = tree["parent"].to_numpy()
    lengths = _compute_lengths(parents)
    offsets = np.zeros(len(order) + 1, np.int32)
    np.cumsum(lengths[order], out=offsets[1:])
    # The rows that are only ancestors overwrite each other after the last list.
    starts = np.full(len(parents), offsets[-1], np.int32)
    starts[order] = offsets[:-1]
    max_length = int(lengths.max(initial=0))
    values = np.empty(offsets[-1] + max_length, np.int32)
    # Column k has the k-th lowest item of each row of the current length.
    columns: list[_Indexes] = []
    positions = np.empty(len(parents), np.int32)
    for length in range(1, max_length + 1):
        rows = np.flatnonzero(lengths == length)
        parent_positions = positions[parents[rows]]
        positions[rows] = np.arange(len(rows))
        largest = items[rows]
        for index, column in enumerate(columns):
            other = column[parent_positions]
            columns[index], largest = np.minimum(other, largest), np.maximum(other, largest)
        columns.append(largest)
        row_starts = starts[rows].astype(np.intp)
        for index, column in enumerate(columns):
            values[row_starts + index] = column
    names = encoded.dictionary.take(name_order)
    elements = pyarrow.DictionaryArray.from_arrays(values[: offsets[-1]], names)
    return pyarrow.ListArray.from_arrays(offsets, elements)


def _compute_lengths(parents: _Indexes) -> _Indexes:
    """Double the distance to each row's known ancestor, until all have reached the root."""
    # The parent -1 addresses an appended root, which is its own ancestor.
    ancestors = np.append(parents, -1).astype(np.intp)
    lengths = np.append(np.ones(len(parents), np.int32), np.int32(0))
    while ancestors.max() >= 0:
        lengths += lengths[ancestors]
        ancestors = ancestors[ancestors]
    return lengths[:-1]


def decode_items(table: pyarrow.Table) -> pyarrow.Table:
    """Give a table of ``expand_tree`` the schema of ``format=arrow``. Any other already has it."""
    fields = [
        pyarrow.field(field.name, _ITEM_LIST if _is_list(field.type) else field.type, False)
        for field in table.schema
    ]
    row_bytes = max(map(_bound_encoded_row_bytes, table.columns), default=0)
    if row_bytes * len(table) > _MAX_TEXT_BYTES:
        batches = table.to_batches(max_chunksize=max(1, _MAX_TEXT_BYTES // row_bytes))
        # A slice still has the elements of all rows, which a cast may decode.
        compacted = [batch.take(np.arange(len(batch))) for batch in batches]
        table = pyarrow.Table.from_batches(compacted)
    return table.cast(pyarrow.schema(fields))


def _bound_encoded_row_bytes(column: Any) -> int:
    """Return an upper bound for the text of one row of dictionary-encoded items, or else 0."""
    if not (_is_list(column.type) and pyarrow.types.is_dictionary(column.type.value_type)):
        return 0
    return max(
        (
            int(chunk.value_lengths().to_numpy().max(initial=0))
            * int(pyarrow.compute.binary_length(chunk.values.dictionary).to_numpy().max(initial=0))
            for chunk in column.chunks
        ),
        default=0,
    )


def _is_list(column_type: Any) -> bool:
    return bool(pyarrow.types.is_list(column_type))


def convert_column(column: Any) -> Any:
    """Convert a list column to frozensets that share one string object per item."""
    if pyarrow.types.is_decimal(column.type):
        # The direct cast does not round to the nearest float.
        return column.cast(pyarrow.string()).cast(pyarrow.float64()).to_pandas()
    if not _is_list(column.type):
        return column.to_pandas()
    if column.nbytes > _MAX_TEXT_BYTES and pyarrow.types.is_string(column.type.value_type):
        column = column.cast(pyarrow.list_(pyarrow.large_string()))
    lists = column.combine_chunks()
    encoded = lists.values.dictionary_encode()
    names, items = encoded.dictionary.to_numpy(zero_copy_only=False), encoded.indices.to_numpy()
    offsets = lists.offsets.to_numpy()
    lengths = np.diff(offsets)
    itemsets = np.empty(len(lengths), object)
    # The cycle collector would rescan the new sets many times.
    # See journal/decisions/python-client.md.
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        for length in np.flatnonzero(np.bincount(lengths)):
            rows = np.flatnonzero(lengths == length)
            starts = offsets[rows]
            columns = [names[items[starts + index]].tolist() for index in range(length)]
            itemsets[rows] = np.fromiter(
                map(frozenset, zip(*columns, strict=True)), object, len(rows)
            )
        return pd.Series(itemsets, dtype=object)
    finally:
        if was_enabled:
            gc.enable()
