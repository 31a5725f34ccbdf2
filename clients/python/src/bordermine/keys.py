"""Dates and sites in basket columns, which do not route the baskets, as in ``ingest``."""

import re
from collections.abc import Collection, Sequence

import pandas as pd

from bordermine.cells import read_text_column
from bordermine.columns import find_usual_columns, iter_named_dates, normalize_name
from bordermine.dates import is_date


def find_other_date(frame: pd.DataFrame, names: Sequence[str], is_whole_id: bool) -> str | None:
    """Describe a date in the columns ``names`` that the baskets would not get.

    With ``is_whole_id``, a value without a time, such as 12-3-2045, needs the name of a date.
    """
    names = [name for name in names if not find_usual_columns([name], "basket_column")]
    for group, text in iter_named_dates(frame, names):
        return f"the date {text} is in {group}"
    for name in names:
        texts = list(filter(None, dict.fromkeys(read_text_column(frame, name, is_code=False))))
        if find_usual_columns([name], "date_column") and normalize_name(name).endswith("date"):
            texts = [text for text in texts if re.search(r"\d", text)]
        elif not all(is_date(text) and (":" in text or not is_whole_id) for text in texts):
            continue
        for text in texts:
            return f"the date {text} is in {[name]}"
    return None


def find_other_site(
    frame: pd.DataFrame, names: Sequence[str], site: str, cluster_sites: Collection[str]
) -> str | None:
    """Describe a value of the columns ``names`` that states another site than ``site``."""
    for name in find_usual_columns(names, "site_column"):
        values = set(read_text_column(frame, name, is_code=False)) - {""}
        for value in sorted(values - {site}):
            # One value that names no site, such as the site's store number, does not route.
            if value in cluster_sites or (len(values) > 1 and value.lower() != site.lower()):
                return f"{name!r} has the site {value!r}"
    return None
