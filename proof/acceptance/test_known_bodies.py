"""Open bugs in reading large requests."""

from contextlib import suppress

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault


@known("The limit on a batch's size in memory does not follow the heap")
def test_a_small_node_outlives_a_batch_that_decodes_to_nearly_the_limit(frail: FrailCluster) -> None:
    frail.heap_mib = 256
    frail.urls = frail.urls[:1]
    frail.start_nodes()
    frail.run("table", "create", "hard.long", "--columns", "a long, b long, c long")
    # The text, the decoded rows and the buffer that they are encoded in are held together, and exceed the heap.
    append = frail.first_append("hard.long", "jsonl", b'{"a":1}\n' * 4_600_000)

    with suppress(ConnectionError):
        assert frail.call_owner([append])[0]["result"] in ("appended", "error")
        assert frail.nodes_are_alive()
        return

    frail.nodes[0].wait(PATIENCE_S)
    with the_fault():
        assert "OutOfMemoryError" not in frail.log()
    raise AssertionError(f"the node ended for another reason\n{frail.log()}")
