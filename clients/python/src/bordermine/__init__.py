"""Client for a bordermine cluster. The entry point is :class:`Client`."""

from bordermine.answer import Answer, ComparisonBase
from bordermine.client import Client
from bordermine.errors import (
    BordermineError,
    InvalidInputError,
    NoExactAnswerError,
    PartialInsertError,
    ResultExpiredError,
    UnavailableError,
)
from bordermine.records import (
    Change,
    Interval,
    ItemsetCounts,
    LogEntry,
    Progress,
    Scope,
    WriteReply,
)

__all__ = [
    "Answer",
    "BordermineError",
    "Change",
    "Client",
    "ComparisonBase",
    "Interval",
    "InvalidInputError",
    "ItemsetCounts",
    "LogEntry",
    "NoExactAnswerError",
    "PartialInsertError",
    "Progress",
    "ResultExpiredError",
    "Scope",
    "UnavailableError",
    "WriteReply",
]
