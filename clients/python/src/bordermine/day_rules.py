"""The day rules of the sites of one load."""

import datetime
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from bordermine.concurrency import run_sequences
from bordermine.dates import DayRule, parse_time_zone
from bordermine.errors import InvalidInputError, UnavailableError, convert_reply_errors
from bordermine.loads import CHECK_RETRY_SECONDS
from bordermine.transport import NodeGroup


@dataclass(frozen=True)
class SiteDayRules:
    """Completes ``time_zone`` and ``day_start`` with each site's stored rule.

    An unreachable site is assumed to have the rule of another, so that the other sites load.
    """

    get_site: Callable[[str], NodeGroup]
    time_zone: str | None
    day_start: datetime.time | None
    assumed_rules: dict[str, DayRule] = field(default_factory=dict)

    def fetch_rules(self, sites: Collection[str]) -> dict[str, DayRule]:
        rules: dict[str, DayRule] = {}

        def probe_site(site: str) -> None:
            with suppress(UnavailableError):
                rules[site] = self._fetch_rule(site, CHECK_RETRY_SECONDS)

        if len(sites) > 1:
            run_sequences([[partial(probe_site, site)] for site in sites])
        if not rules:
            fetches = [[partial(self._fetch_rule, site)] for site in sites]
            return dict(zip(sites, run_sequences(fetches), strict=True))
        self.assumed_rules.update(dict.fromkeys(set(sites) - rules.keys(), rules[min(rules)]))
        return rules | self.assumed_rules

    @contextmanager
    def convert_input_errors(self) -> Iterator[None]:
        """A frame that fails with an assumed rule may be valid with the real one."""
        try:
            yield
        except InvalidInputError as error:
            if not self.assumed_rules:
                raise
            raise UnavailableError(
                "UNAVAILABLE",
                f"the day rule of site {min(self.assumed_rules)} is unknown, and the frame fails"
                f" with an assumed one: {error.message}",
            ) from error

    def verify_rule(self, site: str) -> None:
        """Refuse to write baskets that a wrong assumption has dated."""
        if self._fetch_rule(site) != self.assumed_rules[site]:
            raise UnavailableError(
                "UNAVAILABLE",
                f"site {site} was unreachable while the frame was read, and its day rule is not the"
                " assumed one; repeat the call",
            )

    def _fetch_rule(self, site: str, retry_seconds: float | None = None) -> DayRule:
        if self.time_zone and self.day_start is not None:
            return DayRule(parse_time_zone(self.time_zone), self.day_start)
        stored = self.get_site(site).fetch_json(
            "GET", f"/v1/sites/{site}/day-rule", retry_seconds=retry_seconds
        )
        with convert_reply_errors():
            stored_zone = stored.get("timeZone")
            stored_start = datetime.time.fromisoformat(stored["dayStart"])
        start = self.day_start or (None if stored_start == datetime.time() else stored_start)
        return DayRule(parse_time_zone(self.time_zone or stored_zone), start)
