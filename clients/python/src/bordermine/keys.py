"""Dates and sites in basket columns and in an index, which do not route the baskets."""

import datetime
import re
from collections.abc import Collection, Sequence
from typing import Any

import pandas as pd

from bordermine.cells import read_text_column
from bordermine.columns import find_usual_columns, iter_named_dates, normalize_name
from bordermine.dates import is_date, list_dates
from bordermine.errors import create_input_error

_UNNAMED_LEVEL = "__index_level_{}__"


def get_unnamed_levels(index: "pd.Index[Any]") -> dict[str, int]:
    """Return the position of each unnamed level, under the name that it has in a Parquet file."""
    return {_UNNAMED_LEVEL.format(i): i for i, name in enumerate(index.names) if name is None}


def check_index(
    index: "pd.Index[Any]", site: str, date: datetime.date | None, cluster_sites: Collection[str]
) -> None:
    """Refuse an index of baskets that states another site or date than they would get."""
    if isinstance(index, pd.RangeIndex):
        return
    levels = {
        _UNNAMED_LEVEL.format(i) if name is None else str(name): index.get_level_values(i)
        for i, name in enumerate(index.names)
    }
    frame = pd.DataFrame({name: level for name, level in levels.items() if has_only_text(level)})
    names = list(frame.columns)
    is_whole_id = index.nlevels == 1 and index.name is not None
    if evidence := find_other_date(frame, names, is_whole_id, date) or find_other_site(
        frame, names, site, cluster_sites
    ):
        raise create_input_error(
            f"in the index, {evidence}, but all baskets would get the site {site!r} and the date"
            f" {date or 'of their arrival'}. Insert each site and date by its own call (if the"
            " baskets have been loaded, expire their batches first), or pass"
            " baskets.reset_index(drop=True) if the index states neither"
        )


def has_text(value: Any) -> bool:
    return pd.api.types.is_scalar(value) and not isinstance(value, bytes)


def has_only_text(level: "pd.Index[Any]") -> bool:
    """Return false for tuples and bytes, and for an Arrow extension type such as UUID."""
    if isinstance(level.dtype, pd.ArrowDtype) and hasattr(
        level.dtype.pyarrow_dtype, "storage_type"
    ):
        return False
    return level.dtype.kind in "biufmM" or all(map(has_text, level))


def find_other_date(
    frame: pd.DataFrame, names: Sequence[str], is_whole_id: bool, date: datetime.date | None = None
) -> str | None:
    """Describe a date other than ``date`` in the columns ``names``.

    With ``is_whole_id``, a value without a time, such as 12-3-2045, needs the name of a date.
    """
    names = [name for name in names if not find_usual_columns([name], "basket_column")]
    for group, text in iter_named_dates(frame, names):
        if date not in list_dates(text):
            return f"the date {text} is in {group}"
    for name in names:
        texts = list(filter(None, dict.fromkeys(read_text_column(frame, name, is_code=False))))
        if find_usual_columns([name], "date_column") and normalize_name(name).endswith("date"):
            texts = [text for text in texts if re.search(r"\d", text)]
        elif not all(is_date(text) and (":" in text or not is_whole_id) for text in texts):
            continue
        for text in texts:
            dates = list_dates(text)
            # A single value of an unknown spelling may be the stated date.
            if date not in dates and (dates or date is None or len(texts) > 1):
                return f"the date {text} is in {[name]}"
    return None


def find_other_site(
    frame: pd.DataFrame, names: Sequence[str], site: str, cluster_sites: Collection[str]
) -> str | None:
    """Describe a value of the columns ``names`` that states another site than ``site``."""
    for name in names:
        has_site_name = find_usual_columns([name], "site_column")
        if not has_site_name and not re.fullmatch(_UNNAMED_LEVEL.format(r"\d+"), str(name)):
            continue
        values = set(read_text_column(frame, name, is_code=False)) - {""}
        # Only its values show that an unnamed level has sites, and numbers may count the rows.
        if not has_site_name and (values.difference(cluster_sites) or "".join(values).isdigit()):
            continue
        for value in sorted(values - {site}):
            # One value that names no site, such as the site's store number, does not route.
            if value in cluster_sites or (len(values) > 1 and value.lower() != site.lower()):
                return f"{name!r} has the site {value!r}"
    return None
