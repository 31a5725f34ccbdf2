"""Client for a bordermine cluster. The entry point is :class:`Client`."""

from bordermine.answer import Answer
from bordermine.client import Client
from bordermine.errors import (
    BordermineError,
    InvalidInputError,
    NoExactAnswerError,
    ResultExpiredError,
    UnavailableError,
)
from bordermine.records import Change, Interval, ItemsetCounts, LogEntry, WriteReply

__all__ = [
    "Answer",
    "BordermineError",
    "Change",
    "Client",
    "Interval",
    "InvalidInputError",
    "ItemsetCounts",
    "LogEntry",
    "NoExactAnswerError",
    "ResultExpiredError",
    "UnavailableError",
    "WriteReply",
]
