"""A thread of Arrow that releases a reply's bytes while Python exits aborts the process."""

import io
import threading
from types import SimpleNamespace

import pyarrow
import pyarrow.ipc
from test_retries import ANSWER

from bordermine.answer import parse_answer


def test_only_the_calling_thread_reads_a_download(monkeypatch):
    reader_ids = set()

    class RecordingFile(io.BytesIO):
        def read(self, *arguments):
            reader_ids.add(threading.get_ident())
            return super().read(*arguments)

    body = io.BytesIO()
    items = pyarrow.array(["tea"]).dictionary_encode()
    tree = pyarrow.table({"parent": [-1], "item": items, "count": [7]})
    with pyarrow.ipc.new_stream(body, tree.schema) as writer:
        writer.write_table(tree)
    monkeypatch.setattr(pyarrow, "BufferReader", RecordingFile)
    coordinators = SimpleNamespace(fetch_bytes=lambda *_, **__: body.getvalue())

    assert list(parse_answer(ANSWER, coordinators).fetch_itemsets()["count"]) == [7]
    assert reader_ids == {threading.get_ident()}
