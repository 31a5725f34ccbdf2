"""The methods that change the baskets of the sites."""

import datetime
import json
import logging
import re
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Unpack

import pandas as pd

from bordermine.baskets import Baskets, read_baskets
from bordermine.cells import ItemFormatting, NullValues
from bordermine.concurrency import run_sequences
from bordermine.dates import Date, parse_date, parse_day_start
from bordermine.day_rules import SiteDayRules
from bordermine.earlier_release import check_single_date
from bordermine.errors import (
    InvalidInputError,
    PartialInsertError,
    UnavailableError,
    convert_errors,
    create_input_error,
)
from bordermine.fences import send_write
from bordermine.ids import BasketColumns
from bordermine.loads import (
    CHECK_RETRY_SECONDS,
    Parameters,
    SiteLoad,
    drop_unset,
    encode_batches,
    format_batch_path,
    parse_write_reply,
    plan_load,
)
from bordermine.receipts import (
    Basket,
    ReceiptOptions,
    Table,
    check_no_partition_index,
    read_receipts,
)
from bordermine.records import Item, LogEntry, WriteReply, decode_names
from bordermine.tags import format_tags
from bordermine.transport import NodeGroup

_logger = logging.getLogger("bordermine")

# A site's refusal names the options of the command line.
_OPTION_REPLACEMENTS = {
    r"--basket-column FIELD=COLUMN": "basket_column={FIELD: COLUMN}",
    r"adopt --from-date ?([\d-]*)": r"adopt_batches(from_date='\1')",
    r"--source NAME": "source=NAME",
    r"--(replace-dates|replace|additional|change-day-rule|force)\b": r"--\1=True",
    r"--(allow-empty-dates|all-dates) \(\w+=true\)": r"--\1=True",
}


class LoadingClient:
    """The methods of :class:`bordermine.Client` for the sites. Repeating one changes nothing."""

    _sites: Mapping[str, NodeGroup]
    _knows_all_sites = False

    @convert_errors()
    def insert_receipts(
        self,
        frame: pd.DataFrame,
        *,
        basket_column: BasketColumns,
        item_column: str,
        date: Date | None = None,
        replace: bool = False,
        replace_dates: bool = False,
        allow_empty_dates: bool = False,
        from_date: Date | None = None,
        to_date: Date | None = None,
        source: str | None = None,
        batch_id: str | None = None,
        additional: bool = False,
        time_zone: str | None = None,
        day_start: datetime.time | str | None = None,
        change_day_rule: bool = False,
        **options: Unpack[ReceiptOptions],
    ) -> list[WriteReply]:
        """Insert a frame with one row per item, in any row order. Return a reply for each batch.

        A receipt is the rows with equal site, date and ``basket_column``. A stored one is skipped
        if its items, values and tags are equal, or refused. With ``replace`` it is replaced, or
        voided if its quantities sum to zero. With ``replace_dates``, the frame becomes the whole
        content of its sites on ``date``, or from ``from_date`` to ``to_date``. It empties a
        date for which it has no basket only with ``allow_empty_dates``.
        """
        if replace_dates and (replace or additional):
            raise create_input_error("replace_dates excludes replace and additional")
        if (time_zone or day_start is not None) and options.get("time_column") is None:
            raise create_input_error(
                "time_zone and day_start apply only to time_column; date_column is never shifted"
            )
        bounds = _parse_bounds(date, from_date, to_date)
        day_rules = SiteDayRules(self._get_site, time_zone, parse_day_start(day_start))
        with day_rules.convert_input_errors():
            table = read_receipts(
                frame,
                basket_column,
                item_column,
                options,
                self._sites,
                day_rules.fetch_rules,
                has_single_date=len(set(bounds.values())) == 1,
            )
            _assign_dates(table, bounds)
        parameters = {
            "operation": "overwrite" if replace_dates else "upsert" if replace else "insert",
            "idFields": ",".join(table.id_fields),
            "source": source,
            "additional": additional,
            "changeDayRule": change_day_rule,
            "allowEmptyDates": allow_empty_dates,
        }
        if options.get("time_column") is not None:
            parameters["datedBy"] = "time"
        elif options.get("date_column") is not None:
            parameters["datedBy"] = "date"
        return self._load_table(table, options.get("site"), bounds, parameters, batch_id, day_rules)

    @convert_errors()
    def insert_baskets(
        self,
        baskets: Baskets | pd.DataFrame,
        *,
        site: str,
        date: Date | None = None,
        source: str | None = None,
        batch_id: str | None = None,
        replace_dates: bool = False,
        allow_empty_dates: bool = False,
        additional: bool = False,
        tags: Mapping[str, Item] | None = None,
        quantity_matrix: bool = False,
        null_value: NullValues = None,
        allow_float_codes: bool = False,
        item_formatting: ItemFormatting | None = None,
    ) -> list[WriteReply]:
        """Insert lists of items, or a one-hot frame such as ``TransactionEncoder`` produces.

        The baskets are the whole content of ``site`` on ``date``, and with ``replace_dates`` they
        replace another. With ``source`` or ``batch_id``, they are added to it under that key.
        Each basket gets all of ``tags``.
        """
        has_key = source is not None or batch_id is not None
        if isinstance(baskets, pd.DataFrame | pd.Series):
            check_no_partition_index(baskets.index)
        rows = read_baskets(
            baskets,
            quantity_matrix=quantity_matrix,
            null_value=null_value,
            allow_float_codes=allow_float_codes,
            item_formatting=item_formatting,
        )
        parameters = {
            "operation": "overwrite" if replace_dates else "append" if has_key else "create",
            "source": source,
            "additional": additional,
            "allowEmptyDates": allow_empty_dates,
        }
        basket_tags = format_tags(tags)
        table = Table({(site, None): [Basket(None, row, tags=basket_tags) for row in rows if row]})
        return self._load_table(table, site, _parse_bounds(date, None, None), parameters, batch_id)

    @convert_errors()
    def insert_batch(
        self, site: str, batch_id: str, baskets: Baskets, *, date: Date | None = None
    ) -> WriteReply:
        """Write a till's batch. Without ``date``, it gets the day of its arrival."""
        if isinstance(baskets, pd.DataFrame):
            raise create_input_error("no clock dates a frame; pass it to insert_baskets")
        reply = self._get_site(site).fetch_json(
            "PUT",
            format_batch_path(site, batch_id),
            params=drop_unset({"date": parse_date("date", date)}),
            headers={"Content-Type": "application/x-ndjson"},
            content=b"".join(encode_batches(Basket(None, row) for row in read_baskets(baskets))),
        )
        return parse_write_reply(site, batch_id, reply)

    @convert_errors()
    def expire_batch(self, site: str, batch_id: str, *, force: bool = False) -> WriteReply:
        """Expire a batch. Without ``force``, none of its receipts may be another batch's too."""
        path = format_batch_path(site, batch_id)
        reply = send_write(self._get_site(site), site, "DELETE", path, drop_unset({"force": force}))
        return parse_write_reply(site, batch_id, reply)

    @convert_errors()
    def expire_baskets(
        self,
        *,
        date: Date | None = None,
        from_date: Date | None = None,
        to_date: Date | None = None,
        all_dates: bool = False,
        source: str | None = None,
        site: str | None = None,
        force: bool = False,
    ) -> dict[str, int]:
        """Expire dates, or a ``source`` on any or those dates. Return each site's basket count."""
        bounds = _parse_bounds(date, from_date, to_date)
        if (bounds and all_dates) or not (bounds or all_dates or source):
            raise create_input_error("pass date, from_date and to_date, all_dates or source")
        if source is not None and not source:
            raise create_input_error("source is empty; omit it to expire all batches of the dates")
        parameters = {**bounds, "allDates": all_dates, "source": source, "force": force}
        return self._change_sites(site, "DELETE", "partitions", parameters)

    @convert_errors()
    def adopt_batches(
        self, from_date: Date, *, id_fields: str | Sequence[str] = (), site: str | None = None
    ) -> dict[str, int]:
        """Confirm the dates of the batches of earlier releases, and of those dated by arrival.

        ``id_fields`` names the values of their ids, in order. Return each site's basket count.
        """
        fields = id_fields if isinstance(id_fields, str) else ",".join(id_fields)
        parameters = {"fromDate": parse_date("from_date", from_date), "idFields": fields or None}
        return self._change_sites(site, "POST", "adoptions", parameters)

    @convert_errors()
    def erase_receipt(
        self,
        site: str,
        receipt: str,
        *,
        date: Date | None = None,
        from_date: Date | None = None,
        to_date: Date | None = None,
        all_dates: bool = False,
        dry_run: bool = False,
    ) -> dict[str, Any]:
        """Remove a receipt for good. Return its ``dates`` and ``basket_count``.

        An id of several fields is ``"NAME=VALUE,NAME=VALUE"``. An id that several dates have needs
        its dates, or ``all_dates``.
        """
        bounds = _parse_bounds(date, from_date, to_date)
        parameters = {**bounds, "receipt": receipt, "allDates": all_dates, "dryRun": dry_run}
        path = f"/v1/sites/{site}/erasures"

        def send_erasure() -> dict[str, Any]:
            check_single_date(self._get_site(site), site, drop_unset(parameters))
            return send_write(self._get_site(site), site, "POST", path, drop_unset(parameters))

        (reply,) = _run_writes([], {site: [send_erasure]})
        return decode_names(reply)

    @convert_errors()
    def list_partitions(self, site: str) -> list[dict[str, Any]]:
        """Return the ``date``, ``kind``, ``basket_count`` and other fields of each partition."""
        reply = self._get_site(site).fetch_json("GET", f"/v1/sites/{site}/partitions")
        return list(map(decode_names, reply["partitions"]))

    @convert_errors()
    def read_log(self, site: str, from_sequence: int = 1) -> list[LogEntry]:
        body = self._get_site(site).fetch_bytes(
            "GET", f"/v1/sites/{site}/log", params={"from": from_sequence}
        )
        return [
            LogEntry(line["sequence"], line["type"], line["batchId"], line["basketCount"])
            for line in map(json.loads, body.splitlines())
        ]

    def _get_site(self, site: str) -> NodeGroup:
        if site not in self._sites:
            raise InvalidInputError("NOT_FOUND", f"the cluster has no site {site!r}")
        return self._sites[site]

    def _load_table(
        self,
        table: Table,
        stated_site: str | None,
        bounds: Mapping[str, datetime.date],
        parameters: Parameters,
        batch_id: str | None,
        day_rules: SiteDayRules | None = None,
    ) -> list[WriteReply]:
        if parameters["source"] is not None and (
            batch_id is not None or parameters["operation"] == "overwrite"
        ):
            raise create_input_error("source excludes batch_id and replace_dates")
        if parameters["allowEmptyDates"] and parameters["operation"] != "overwrite":
            raise create_input_error("allow_empty_dates needs replace_dates")
        partitions = _assign_dates(table, bounds)
        parameters = {**parameters, "named": batch_id is not None}
        if parameters["operation"] == "overwrite":
            # A site whose rows are all returns has no partition.
            sites = {*partitions, *table.sites, *([stated_site] if stated_site else [])}
            covers_cluster = self._knows_all_sites and self._sites.keys() <= sites
            parameters = {**parameters, **bounds, "allSites": covers_cluster}
            baskets = [b for group in table.partitions.values() for b in group if b.items]
            if not bounds and (not baskets or any(date for _, date in table.partitions)):
                raise create_input_error("replace_dates needs date, or from_date and to_date")
            for site in sorted(sites - partitions.keys()):
                partitions[site] = {bounds.get("toDate"): []}
        loads = []
        for site, site_partitions in partitions.items():
            site_parameters = dict(parameters)
            if rule := table.day_rules.get(site):
                site_parameters["timeZone"] = rule.time_zone and str(rule.time_zone)
                site_parameters["dayStart"] = (rule.day_start or datetime.time()).isoformat()
            loads.append(
                plan_load(self._get_site(site), site, site_parameters, site_partitions, batch_id)
            )
        writes = {
            load.site: [partial(load.write_batch, batch) for batch in load.batches]
            for load in loads
        }
        checks = []
        for load in loads:
            if day_rules is not None and load.site in day_rules.assumed_rules:
                first_write = writes[load.site][0]
                writes[load.site][0] = partial(_write_late_site, day_rules, load, first_write)
            else:
                checks.append(load.check_keys)
        return _run_writes(checks, writes)

    def _change_sites(
        self, only_site: str | None, method: str, resource: str, parameters: Parameters
    ) -> dict[str, int]:
        def send_request(site: str, is_check: bool) -> tuple[str, int]:
            reply = send_write(
                self._get_site(site),
                site,
                method,
                f"/v1/sites/{site}/{resource}",
                drop_unset({**parameters, "dryRun": is_check}),
                retry_seconds=CHECK_RETRY_SECONDS if is_check else None,
            )
            if not is_check and (kept_count := reply.get("keptBatchCount")):
                _logger.warning(
                    "%d batches of site %s stay retained; only an administrator token purges them",
                    kept_count,
                    site,
                )
            return site, reply["basketCount"]

        sites = sorted(self._sites) if only_site is None else [only_site]
        checks = [partial(send_request, site, True) for site in sites]
        return dict(_run_writes(checks, {s: [partial(send_request, s, False)] for s in sites}))


def _write_late_site(
    day_rules: SiteDayRules, load: SiteLoad, first_write: Callable[[], WriteReply]
) -> WriteReply:
    """Check a site that was unreachable while the frame was read, before its first write."""
    day_rules.verify_rule(load.site)
    load.check_keys()
    return first_write()


def _parse_bounds(
    date: Date | None, from_date: Date | None, to_date: Date | None
) -> dict[str, datetime.date]:
    """Return the parameters ``fromDate`` and ``toDate``, or neither."""
    first = parse_date("from_date", from_date)
    last = parse_date("to_date", to_date)
    if (date is not None and first) or bool(first) != bool(last):
        raise create_input_error("pass either date, or both from_date and to_date")
    if stated_date := parse_date("date", date):
        first = last = stated_date
    return {"fromDate": first, "toDate": last} if first and last else {}


def _assign_dates(
    table: Table, bounds: Mapping[str, datetime.date]
) -> dict[str, dict[datetime.date | None, list[Basket]]]:
    """Return each site's partitions by date. Refuse a date outside ``bounds``."""
    partitions: dict[str, dict[datetime.date | None, list[Basket]]] = {}
    first, last = bounds.get("fromDate"), bounds.get("toDate")
    for (site, stated_date), baskets in sorted(table.partitions.items()):
        date = stated_date or (first if first == last else None)
        if first and last and not (date and first <= date <= last):
            expected = f"date is {first}" if first == last else f"the dates are {first} to {last}"
            raise create_input_error(
                f"site {site} has a receipt that is {f'dated {date}' if date else 'undated'},"
                f" but {expected}"
            )
        partitions.setdefault(site, {})[date] = baskets
    return partitions


def _run_writes(
    checks: Sequence[Callable[[], object]], writes: Mapping[str, Sequence[Callable[[], Any]]]
) -> list[Any]:
    """Check every reachable site, and then send each site's writes in order, independently."""
    changed_sites: set[str] = set()

    def run_check(check: Callable[[], object]) -> None:
        with suppress(UnavailableError):
            check()

    def run_write(site: str, write: Callable[[], Any]) -> Any:
        was_changed = site in changed_sites
        # A failed request may have committed, unless the site has refused it.
        changed_sites.add(site)
        try:
            return write()
        except InvalidInputError:
            if not was_changed:
                changed_sites.remove(site)
            raise

    try:
        # A single request is its own check.
        if sum(map(len, writes.values())) > 1:
            run_sequences([[partial(run_check, check)] for check in checks])
        return run_sequences([[partial(run_write, s, w) for w in writes[s]] for s in writes])
    except InvalidInputError as error:
        message = _replace_options(error.message)
        if not changed_sites:
            raise InvalidInputError(error.code, message, error.sites) from None
        message += f"; other batches were sent to {', '.join(sorted(changed_sites))}"
        raise PartialInsertError(error.code, message, error.sites) from error


def _replace_options(message: str) -> str:
    for pattern, replacement in _OPTION_REPLACEMENTS.items():
        message = re.sub(pattern, replacement, message)
    return re.sub(r"(?<!\S)--([a-z-]+)", lambda match: match[1].replace("-", "_"), message)
