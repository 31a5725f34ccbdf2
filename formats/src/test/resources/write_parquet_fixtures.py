"""Writes the Parquet fixtures of this directory with pandas, as users write theirs."""

import datetime

import pandas as pd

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
