"""Writes the Parquet fixtures of this directory with pandas, as users write theirs."""

import datetime
import decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

receipts = pd.DataFrame(
    {
        "price": [1.5, 2.0, 2.5, 1.0],
        "Order ID": [2, 1, 2, 3],
        "sku": [4011, 4011, 4046, None],
        "store": pd.Categorical(["north", "south", "north", "north"]),
        "date": pd.to_datetime(["2024-03-01 23:59"] * 4),
    }
)
receipts.to_parquet("receipts-snappy.parquet")
receipts.assign(date=datetime.date(2024, 3, 1)).to_parquet(
    "receipts-zstd.parquet", compression="zstd", row_group_size=2
)
pd.DataFrame({"purchases": [["tea", "jam", None], [], None, ["tea"]]}).to_parquet("lists.parquet")

lines = pd.DataFrame({"bill": [1, 1, 2, 2], "sku": ["egg", "ham", "fig", "nut"]})
for codec in ("lz4", "brotli", "gzip"):
    lines.to_parquet(f"{codec}.parquet", compression=codec)
lines.assign(date=["2025-06-01"] * 2 + ["2025-06-02"] * 2).to_parquet(
    "partitioned", partition_cols=["date"], basename_template="part-{i}.parquet"
)
times = pd.to_datetime(["2025-06-01 17:59", "2025-06-01 18:01"]).tz_localize("America/Denver")
zoned = lines.head(2).assign(timestamp=times)
zoned.to_parquet("zoned.parquet")
zoned.to_parquet("int96.parquet", use_deprecated_int96_timestamps=True)
columns = {
    "bill.id": [1],
    "u8": pa.array([200], pa.uint8()),
    "u32": pa.array([4 * 10**9], pa.uint32()),
    "u64": pa.array([18 * 10**18], pa.uint64()),
    "decimal": pa.array([decimal.Decimal(4000)], pa.decimal128(38, 10)),
    "list": pa.array([[4 * 10**9]], pa.list_(pa.uint32())),
}
pq.write_table(pa.table(columns), "types.parquet")
nested = {"items": [["egg", "ham"]], "header": [{"store": "east"}], "quantities": [[1, -1]]}
pq.write_table(pa.table(nested), "nested.parquet")
local = lines.head(2).assign(timestamp=pd.to_datetime(["2025-06-02 00:45", "2025-06-02 01:15"]))
local.to_parquet("int96-local.parquet", use_deprecated_int96_timestamps=True)
local.to_parquet("int96-unknown.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
ids = {
    "bill": [7],
    "at": pa.array([datetime.datetime(2025, 6, 1, 9, 30)], pa.timestamp("us")),
    "elapsed": pa.array([datetime.timedelta(hours=9)]),
    "key": pa.array([b"\x00\xff"], pa.binary(2)),
    "sku": ["egg"],
}
pq.write_table(pa.table(ids), "ids.parquet")
typed = pd.DataFrame(
    {
        "bill": [1, 1, 1, 1],
        "sku": ["egg", "egg", "egg", "ham"],
        "qty": pd.Series([30.1, 20.2, -50.3, 1], dtype="float32"),
        "days": pd.PeriodIndex(["2025-06-01"] * 4, freq="D"),
        "seconds": pd.PeriodIndex(["2025-06-01 02:00:00"] * 4, freq="s"),
        "timestamp": pd.to_timedelta(["12h"] * 4),
    }
)
typed.to_parquet("pandas-types.parquet")
pq.write_table(pa.table({name: pa.array([], pa.string()) for name in lines}), "empty.parquet")
long_lists = pa.table({"items": [[f"item-{index}-{'x' * 20}" for index in range(30)]] * 40_000})
pq.write_table(
    pa.concat_tables([long_lists] * 10),
    "long-lists.parquet",
    compression="zstd",
    row_group_size=40_000,
)
