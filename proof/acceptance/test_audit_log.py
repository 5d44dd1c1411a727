"""What the nodes' logs say of removals."""

from uuid import uuid4

from frail import FrailCluster


def test_a_filter_is_logged_without_its_values_however_it_is_padded(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", "shop.people", "--columns", "id2 long, name string")
    blanks = " " * 3000

    frail.run(
        "delete", "shop.people", "--where", f"{blanks}name = 'O''Lovelace' or id2 in (987654321){blanks}", "--yes"
    )
    refusal = frail.call(
        {"op": "begin_delete", "table": "shop.people", "id": str(uuid4()), "where": "id2 = 'Lovelace'"}
    )

    assert "Lovelace" in refusal["message"]
    logged = "".join(log.read_text() for log in frail.directory.glob("node*.log"))
    assert "Lovelace" not in logged
    assert "987654321" not in logged
    assert "name = ?? or id2 in (?)" in logged
