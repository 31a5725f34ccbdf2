"""The quantities of a column, by the rules of the ``ingest`` command."""

import re

from bordermine.errors import create_input_error

_AMBIGUOUS = re.compile(r"\+?[1-9]\d{0,2}[.,]\d{3}", re.ASCII)
_NUMBER = r"[-+]?(?=D?\d)(\d{1,3}(G\d{2,3}){0,5}G\d{3}|\d*)(D\d*)?([eE][-+]?\d{1,3})?"
_WITH_POINT = re.compile(_NUMBER.replace("D", r"\.").replace("G", ","), re.ASCII)
_WITH_COMMA = re.compile(_NUMBER.replace("D", ",").replace("G", r"\."), re.ASCII)
_NEGATIVE = re.compile(r"(?=[-\u2212(]|.*-$)(?=.*[1-9])[-\u2212().,0-9]{2,}")


def is_negative(cell: str) -> bool:
    """Return whether ``cell`` is a number below 0, written as -1, 1- or (1)."""
    return bool(_NEGATIVE.fullmatch(cell))


class QuantityParser:
    """The value of ``1,200`` depends on the decimal mark, which only other cells can show."""

    def __init__(self) -> None:
        self._decimal_marks: set[str] = set()

    def parse_quantity(self, cell: str) -> tuple[int, int] | None:
        """Return millionths if the decimal mark is a point, and if it is a comma."""
        negative = is_negative(cell)
        digits = re.sub(r"[^\d.,]" if negative else "[ ']", "", cell)
        fits_point, fits_comma = _WITH_POINT.fullmatch(digits), _WITH_COMMA.fullmatch(digits)
        if not (fits_point or fits_comma):
            return None
        # In a number that fits both patterns, such as 0,500, the only mark is taken as decimal.
        uses_comma = fits_comma and ("," in digits or not fits_point)
        number = float(digits.replace("." if uses_comma else ",", "").replace(",", "."))
        millionths = round(max(-1e9, min(number, 1e9)) * 1_000_000) * (-1 if negative else 1)
        if _AMBIGUOUS.fullmatch(digits):
            grouped = 1000 * millionths
            return (grouped, millionths) if uses_comma else (millionths, grouped)
        if "," in digits or "." in digits:
            self._decimal_marks.add("," if uses_comma else ".")
        return millionths, millionths

    def is_purchase(self, sum_with_point: int, sum_with_comma: int, item: str) -> bool:
        if (sum_with_point > 0) != (sum_with_comma > 0) and len(self._decimal_marks) != 1:
            raise create_input_error(
                f"the quantities of {item!r} in one receipt cancel or not, depending on the decimal"
                " mark of a number such as 1,200 or 1.200; export quantities as text, without"
                " digit grouping and with 4 decimals"
            )
        return (sum_with_comma if "," in self._decimal_marks else sum_with_point) > 0
