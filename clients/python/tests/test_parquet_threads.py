"""A thread of Arrow that releases a reply's bytes while Python exits aborts the process."""

import io
import threading
from types import SimpleNamespace

import pyarrow
import pyarrow.parquet
from test_retries import ANSWER

from bordermine.answer import parse_answer


def test_only_the_calling_thread_reads_a_download(monkeypatch):
    reader_ids = set()

    class RecordingFile(io.BytesIO):
        def read(self, *arguments):
            reader_ids.add(threading.get_ident())
            return super().read(*arguments)

    body = io.BytesIO()
    pyarrow.parquet.write_table(
        pyarrow.table({"items": [["tea"]], "count": [7], "support": [1.0]}), body
    )
    monkeypatch.setattr(pyarrow, "BufferReader", RecordingFile)
    coordinators = SimpleNamespace(fetch_bytes=lambda *_, **__: body.getvalue())

    assert list(parse_answer(ANSWER, coordinators).fetch_itemsets()["count"]) == [7]
    assert reader_ids == {threading.get_ident()}
