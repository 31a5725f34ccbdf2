"""Exceptions, grouped by what the caller can do about them."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import httpx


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


class PartialInsertError(BordermineError):
    """One batch of an insert was rejected, and others have been or may have been inserted."""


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


@contextmanager
def convert_errors() -> Iterator[None]:
    """Raise a ``BordermineError`` for any exception. Those of wrong arguments precede a request."""
    try:
        yield
    except BordermineError:
        raise
    except (TypeError, ValueError, AttributeError, OSError, httpx.InvalidURL) as error:
        raise create_input_error(f"an argument is invalid: {error}") from error
    except Exception as error:
        raise BordermineError("INTERNAL", repr(error)) from error


@contextmanager
def convert_reply_errors() -> Iterator[None]:
    """Raise a ``BordermineError`` for a malformed reply. The request may have had its effect."""
    try:
        yield
    except BordermineError:
        raise
    except (TypeError, ValueError, AttributeError, LookupError) as error:
        raise BordermineError("INTERNAL", f"the reply is not that of the API: {error!r}") from error
