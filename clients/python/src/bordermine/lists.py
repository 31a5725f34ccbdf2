"""Flat lists as JSON, Python, NumPy, R, Spark or PostgreSQL prints them, as in ``ingest``."""

import json
import re

from bordermine.errors import InvalidInputError, create_input_error

_LIST = re.compile(
    r"""\[(.*)\]|\{(.*)\}|frozenset\([\[{](.*)[\]}]\)|c?\((['"\d].*|)\)""", re.DOTALL | re.ASCII
)
_QUOTED = r"""'(?:[^'\\]++|\\.)*+'|"(?:[^"\\]++|\\.)*+\""""
_QUOTED_OR_BRACKET = re.compile(rf"(?<![^\W_])(?:{_QUOTED})|[\[\]{{}}()]")
_SPACED_MISSING = r"""(?:None|nan)(?=\s++(?:['"]|None\b|nan\b))"""
# NumPy separates its elements by white space, and wraps a scalar in its type.
_ELEMENT = re.compile(
    rf"""\s*+(?:({_QUOTED})(?=[\s,]|$)|np\.\w+\(({_QUOTED}|[^()]+)\)"""
    rf"""|({_SPACED_MISSING}|[^,'"][^,]*+))\s*+,?""",
    re.ASCII,
)
_NUMBERS = re.compile(r"(?:[\s\d.+-]|nan|None|e[+-])++", re.ASCII)
# A nested list, a constructor, a pair of a mapping, another separator or an ellipsis.
_STRUCTURE = re.compile(
    r"[\[\]{};|\t\n]|^[\w.]*\(|^[^(]*\)|(:|=>?|->)\s*[-\d.]+$|^[:=-]|^\.\.\.", re.ASCII
)
# Printed bytes, or another value before the quoted text of a NumPy array.
_PREFIXED_TEXT = re.compile(r"""([bu]|(<NA>|NaT|[\d.+-]+)\s.*)['"].*['"]""", re.DOTALL | re.ASCII)
_JSON_ESCAPES = {"\\x": "\\u00", "\\'": "'", '"': '\\"'}


def parse_list(cell: str) -> list[str] | None:
    """Return the elements of ``cell``, or None unless one pair of brackets encloses it."""
    if (content := _find_content(cell)) is None:
        return None
    if _NUMBERS.fullmatch(content):
        content = ",".join(content.split())
    items = []
    offset = 0
    while offset < len(content):
        if not (element := _ELEMENT.match(content, offset)):
            raise _create_error(cell)
        follows_space = offset > 0 and content[offset - 1] != ","
        offset = element.end()
        text = "".join(element.groups("")).strip()
        if len(text) > 1 and text[0] in "'\"":
            items.append(_decode_escapes(text[1:-1]) if "\\" in text else text[1:-1])
        elif (
            _STRUCTURE.search(text)
            or _PREFIXED_TEXT.fullmatch(text)
            or (follows_space and " " in text)
        ):
            raise _create_error(cell)
        elif text not in ("None", "nan", "null"):
            # NumPy prints 4011.0 as "4011.".
            items.append(text + "0" if text.endswith(".") and _NUMBERS.fullmatch(text) else text)
    return items


def _find_content(cell: str) -> str | None:
    if not (match := _LIST.fullmatch(cell)):
        return None
    content = "".join(match.groups("")).strip()
    depth = 0
    for token in _QUOTED_OR_BRACKET.findall(content):
        depth += (token[0] in "[{(") - (token[0] in "]})")
        # The first bracket of a name such as "[A1] Tea [500g]" closes before the end.
        if depth < 0:
            return None
    return content


def _decode_escapes(text: str) -> str:
    content = re.sub(r'\\.|"', lambda match: _JSON_ESCAPES.get(match[0], match[0]), text)
    try:
        return str(json.loads(f'"{content}"'))
    except ValueError:
        raise create_input_error("a list element has an unsupported escape sequence") from None


def _create_error(cell: str) -> InvalidInputError:
    return create_input_error(
        f"{cell[:60]!r} is no flat list of items; convert the frame to one item a row, or pass"
        " item_separator='none' if the cell is one item"
    )
