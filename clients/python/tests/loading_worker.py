"""Calls the client and writes Parquet files for ``LoadingModelTest``: one JSON request a line."""

import dataclasses
import datetime
import io
import json
import logging
import sys
import traceback
from collections.abc import Callable
from typing import Any

import pandas as pd
import pyarrow
import pyarrow.parquet

from bordermine import Client, InvalidInputError, PartialInsertError
from bordermine.records import encode_options

TYPES: dict[str, tuple[Any, Callable[[str], Any]]] = {
    "string": (pyarrow.string(), str),
    "integer": (pyarrow.int64(), int),
    "list": (pyarrow.list_(pyarrow.string()), lambda text: list(filter(None, text.split("+")))),
    "date": (pyarrow.date32(), datetime.date.fromisoformat),
    "timestamp": (pyarrow.timestamp("us"), datetime.datetime.fromisoformat),
    "instant": (pyarrow.timestamp("us", "UTC"), datetime.datetime.fromisoformat),
}


def create_table(columns: list[dict[str, Any]]) -> Any:
    arrays = {}
    for column in columns:
        arrow_type, parse_cell = TYPES[column["type"]]
        arrays[column["name"]] = pyarrow.array(map(parse_cell, column["cells"]), arrow_type)
    return pyarrow.table(arrays)


def call_client(request: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the replies of the call with the field names of the HTTP API."""
    arguments = request["arguments"]
    if "columns" in request:
        arguments["frame"] = create_table(request["columns"]).to_pandas()
    elif "csv" in request:
        arguments["frame"] = pd.read_csv(io.StringIO(request["csv"]), dtype=str)
    if "day_start" in arguments:
        arguments["day_start"] = datetime.time.fromisoformat(arguments["day_start"])
    with Client.from_cluster_file(request["cluster"]) as client:
        result = getattr(client, request["method"])(**arguments)
    if isinstance(result, dict):
        return [{"site": site, "basketCount": count} for site, count in result.items()]
    replies = result if isinstance(result, list) else [result]
    return [encode_options(dataclasses.asdict(reply)) for reply in replies]


def handle_request(request: dict[str, Any]) -> dict[str, Any]:
    try:
        if "method" in request:
            return {"replies": call_client(request)}
        # INT96 cannot state a zone by itself.
        has_zone = any(column["type"] == "instant" for column in request["columns"])
        pyarrow.parquet.write_table(
            create_table(request["columns"]),
            request["path"],
            use_deprecated_int96_timestamps=request["int96"] and not has_zone,
        )
        return {}
    except (InvalidInputError, PartialInsertError) as error:
        return {"refusal": error.message}
    except Exception:
        return {"failure": traceback.format_exc()}


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    for line in sys.stdin:
        print(json.dumps(handle_request(json.loads(line))), flush=True)
