"""Exceptions, grouped by what the caller can do about them."""

from collections.abc import Mapping, Sequence
from typing import Any


class BordermineError(Exception):
    """A failed request. ``code`` is the API's error code; ``sites`` caused the failure."""

    def __init__(self, code: str, message: str, sites: Sequence[str] = ()) -> None:
        super().__init__(code, message, sites)
        self.code = code
        self.message = message
        self.sites = list(sites)

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidInputError(BordermineError, ValueError):
    """The request was rejected and changed nothing."""


class NoExactAnswerError(BordermineError):
    """The query ended without an exact answer."""


class ResultExpiredError(BordermineError):
    """The coordinator no longer has the result. Run the query again."""


class UnavailableError(BordermineError):
    """The request still failed after ``retry_seconds``. It is safe to repeat, also a write."""


_ERROR_TYPES: dict[str, type[BordermineError]] = {
    "INVALID_ARGUMENT": InvalidInputError,
    "NOT_FOUND": InvalidInputError,
    "BATCH_CONFLICT": InvalidInputError,
    "LIMIT_EXCEEDED": InvalidInputError,
    "OUTSIDE_WINDOW": InvalidInputError,
    "RESULT_TOO_LARGE": NoExactAnswerError,
    "SITE_UNREACHABLE": NoExactAnswerError,
    "TIMEOUT": NoExactAnswerError,
    "RESULT_EXPIRED": ResultExpiredError,
    "UNAVAILABLE": UnavailableError,
    "REPLICA_UNAVAILABLE": UnavailableError,
    "OVERLOADED": UnavailableError,
}


def parse_error(error: Mapping[str, Any]) -> BordermineError:
    """Convert the API's error object to an exception."""
    error_type = _ERROR_TYPES.get(error["code"], BordermineError)
    return error_type(error["code"], error["message"], error.get("sites", ()))


def create_input_error(message: str) -> InvalidInputError:
    return InvalidInputError("INVALID_ARGUMENT", message)
