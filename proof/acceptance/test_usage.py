"""`tidewater usage`, and the same figures from Python."""

from dataclasses import asdict
from datetime import UTC, datetime, timedelta

from frail import FrailCluster
from repairs import stop_nodes
from test_backup import connect


def test_each_namespace_has_its_own_figures_and_they_outlast_the_nodes(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        for table, tablets, rows in (("web.clicks", 3, 30), ("web.visits", 1, 5), ("ads.views", 1, 7)):
            client.create_table(table, "n long", tablets=tablets)
            with client.stream(table, "job") as stream:
                stream.append([{"n": n} for n in range(rows)])
        client.checkpoint("web.clicks")
        assert client.scan("ads.views", limit=4).to_arrow().num_rows == 4
        usage = client.usage(days=2)
        files = client.table_stats("web.clicks").bytes
    shared, ads, web = usage.namespaces

    assert timedelta(days=1) <= datetime.now(UTC) - usage.since < timedelta(days=2, minutes=5)
    assert (ads.name, ads.tables, ads.rows_held, ads.rows_written, ads.rows_read) == ("ads", 1, 7, 7, 4)
    assert (web.name, web.tables, web.rows_held, web.rows_written, web.rows_read) == ("web", 2, 35, 35, 0)
    assert web.bytes_held > files > 0
    assert ads.bytes_held == ads.bytes_written > 0
    assert web.store_writes > ads.store_writes > 0
    assert (shared.name, shared.tables) == ("(shared)", 0)
    assert shared.store_writes > 0

    stop_nodes(frail)
    frail.start_nodes()

    (again,) = frail.json("usage", "ads", "--days", "2")["namespaces"]
    assert again | {"store_writes": 0, "store_reads": 0} == asdict(ads) | {"store_writes": 0, "store_reads": 0}
    assert again["store_writes"] >= ads.store_writes
    assert "ROWS WRITTEN" in frail.run("usage").stdout.decode()
