"""The command line and the client read the types of a Parquet file alike."""

import subprocess
from pathlib import Path

import pandas as pd
import pytest
from conftest import ROOT

from bordermine.receipts import read_receipts


def run_mine(frame: pd.DataFrame, path: Path, *options: str) -> str:
    """Return the report of the reader, or its refusal."""
    frame.to_parquet(path)
    command = [str(ROOT / "bin/bordermine"), "mine", str(path), "--min-count=1", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=900, check=False).stderr


@pytest.mark.parametrize("dtype", ["float32", "Float32", "float32[pyarrow]"])
def test_float32_return_cancels_its_sales(dtype: str, tmp_path: Path) -> None:
    quantities = pd.array([30.1, 20.2, -50.3, 1, None], dtype=dtype)
    frame = pd.DataFrame({"Bill": "1", "SKU": [*["egg"] * 3, "ham", None], "Qty": quantities})
    assert "first baskets: ['ham']" in run_mine(frame, tmp_path / "sales.parquet")
    receipts = read_receipts(frame, ["Bill"], "SKU", {"site": "east", "quantity_column": "Qty"})
    assert receipts.partitions["east", None][0].items == ["ham"]


@pytest.mark.parametrize("frequency", ["D", "h", "15min", "s"])
def test_period_states_a_date(frequency: str, tmp_path: Path) -> None:
    periods = pd.PeriodIndex(["2025-06-01 10:00", "2025-06-02 11:00"], freq=frequency)
    frame = pd.DataFrame({"Bill": ["1", "2"], "SKU": ["egg", "ham"], "sold": periods})
    table = read_receipts(frame, ["Bill"], "SKU", {"site": "east", "date_column": "sold"})
    assert [str(date) for _, date in table.partitions] == ["2025-06-01", "2025-06-02"]
    path = tmp_path / "sales.parquet"
    options = ("--from-date=2025-06-02",)
    assert "the meaning of ['sold']" in run_mine(frame, path, *options)
    assert "in 1 baskets" in run_mine(frame, path, *options, "--date-column=sold")


def test_time_zone_does_not_move_periods_of_seconds(tmp_path: Path) -> None:
    frame = pd.DataFrame({"Bill": ["1"], "SKU": "egg", "Date": pd.Period("2025-06-01 18:30", "s")})
    path = tmp_path / "sales.parquet"
    options = ("--from-date=2025-06-01", "--to-date=2025-06-01")
    for zone in ("Asia/Tokyo", "UTC"):
        assert "in 1 baskets" in run_mine(frame, path, *options, f"--time-zone={zone}")


def test_ambiguous_float32_quantity_loads_as_text(tmp_path: Path) -> None:
    quantities = pd.Series([1.234, -2, 1], dtype="Float32")
    frame = pd.DataFrame({"Bill": "1", "SKU": ["egg", "egg", "ham"], "Qty": quantities})
    path = tmp_path / "sales.parquet"
    assert "as text" in run_mine(frame, path)
    frame["Qty"] = quantities.map("{:.4f}".format)
    assert "first baskets: ['ham']" in run_mine(frame, path)
    receipts = read_receipts(frame, ["Bill"], "SKU", {"site": "east", "quantity_column": "Qty"})
    assert receipts.partitions["east", None][0].items == ["ham"]
