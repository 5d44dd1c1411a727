"""A load takes the files and values that were meant, or names the cause before it sends a row."""

import gzip
import json
import re
import subprocess
from collections.abc import Iterator
from datetime import date
from itertools import count
from pathlib import Path
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import running
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S, Cluster, DevCluster

NUMBERS = count()
FIRST, SECOND = date(2026, 9, 1), date(2026, 9, 2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def place(name: str) -> Path:
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    return Path(name)


def save(name: str, number: int) -> None:
    if name.endswith(".parquet"):
        pq.write_table(pa.table({"id": [number]}), place(name))
    else:
        place(name).write_text(f"id\n{number}\n")


def append(cluster: Cluster, arguments: tuple[object, ...], columns: str, expect: int) -> tuple[list[tuple], str]:
    table = f"choices.t{next(NUMBERS)}"
    cluster.run("table", "create", table, "--columns", columns)
    said = cluster.run("append", table, *arguments, expect=expect).stderr.decode()
    return sorted((tuple(row.values()) for row in cluster.scan(table).to_pylist()), key=str), said


def load(cluster: Cluster, *arguments: object, columns: str = "id long, dt date") -> list[tuple]:
    return append(cluster, arguments, columns, 0)[0]


def refusal(cluster: Cluster, *arguments: object, columns: str = "id long, dt date") -> str:
    rows, said = append(cluster, arguments, columns, 1)
    assert rows == []
    return said


def as_a_shell_expands(glob: str) -> list[Path]:
    return sorted(Path().glob(glob))


def test_unfinished_output_stays_out_however_the_folder_is_named(cluster: Cluster) -> None:
    save("out/a/part.csv", 1)
    save("out/_temporary/part.csv", 1)
    place("out/_SUCCESS").touch()

    for arguments in (["out"], ["out/*"], as_a_shell_expands("out/*"), as_a_shell_expands("out/*/*.csv")):
        rows, said = append(cluster, tuple(arguments), "id long", 0)
        assert rows == [(1,)] and "left out: out/_temporary" in said and "_SUCCESS" not in said
    assert "no files" in refusal(cluster, "out/_temporary", "out/_SUCCESS")


def test_unfinished_output_loads_if_no_wildcard_could_have_named_it(cluster: Cluster) -> None:
    save("out/_temporary/part.csv", 1)
    assert "out/_temporary/." in refusal(cluster, *as_a_shell_expands("out/*"))
    assert load(cluster, "out/_temporary/.") == [(1, None)]

    save("out/a/part.csv", 2)
    assert load(cluster, "out/_temporary") == [(1, None)]


def test_a_hidden_name_that_a_shell_may_have_matched_is_refused(cluster: Cluster) -> None:
    save("out/done/part.csv", 1)
    save("out/_staging/part.csv", 2)
    save("out/_staging/more.csv", 3)

    assert "_staging starts with _" in refusal(cluster, *as_a_shell_expands("out/*/*.csv"))
    assert load(cluster, *as_a_shell_expands("out/_staging/*")) == [(2, None), (3, None)]


@pytest.mark.parametrize("glob", ["days/09-*", "*/09-0[123]*", "days/**/09-*", "{days/09-*,none}"])
def test_a_folder_that_a_glob_matches_gives_its_files(cluster: Cluster, glob: str) -> None:
    for number, name in enumerate(["09-01.csv", "09-02/part.csv", "09-03/deep/part.csv", "10-01/part.csv"]):
        save(f"days/{name}", number)

    assert load(cluster, glob, columns="id long") == [(0,), (1,), (2,)]


def test_a_link_to_a_folder_has_that_folders_values(cluster: Cluster) -> None:
    save("days/dt=2026-09-01/part.csv", 1)
    save("volume/part.csv", 2)
    place("days/dt=2026-09-02").symlink_to("../volume")
    place("days/current").symlink_to("dt=2026-09-02")
    place("days/first.csv").symlink_to("dt=2026-09-01/part.csv")

    assert load(cluster, "days") == [(1, FIRST), (2, SECOND)]
    assert load(cluster, "volume", "days") == [(1, FIRST), (2, SECOND)]
    assert load(cluster, "days/current") == [(2, SECOND)]


def test_links_to_equal_contents_are_not_taken_for_one_file(cluster: Cluster) -> None:
    save("blobs/same", 7)
    for day in (FIRST, SECOND):
        place(f"days/dt={day}/part.csv").symlink_to("../../blobs/same")
    assert load(cluster, "days") == [(7, FIRST), (7, SECOND)]

    place(f"days/dt={FIRST}/twin.csv").symlink_to("../../blobs/same")
    assert "once or twice" in refusal(cluster, "days")


def test_a_link_that_leads_nowhere_is_refused_where_it_could_hold_rows(cluster: Cluster) -> None:
    save("days/dt=2026-09-01/part.csv", 1)
    place("days/dt=2026-09-02").symlink_to("../unmounted")

    for argument in ("days", "days/dt=*/*.csv", "days/**/*.csv"):
        assert "dt=2026-09-02 is a link to something that is missing" in refusal(cluster, argument)
    assert load(cluster, "days/*-01/*.csv") == [(1, FIRST)]


@pytest.mark.parametrize(
    "log",
    [
        "_delta_log/0.json",
        ".hoodie/0.commit",
        "metadata/v2.metadata.json",
        f"metadata/00001-{UUID(int=1)}.gz.metadata.json",
    ],
)
def test_the_files_of_a_lake_table_are_refused_however_they_are_named(cluster: Cluster, log: str) -> None:
    part = "lake/orders/data/dt=2026-09-01/part.parquet"
    save(part, 1)
    place(f"lake/orders/{log}").touch()
    place("elsewhere").symlink_to("lake/orders/data")

    for argument in ("lake", "lake/orders/data", "lake/**/*.parquet", part, "elsewhere"):
        assert "Delta, Hudi or Iceberg table" in refusal(cluster, argument)


def test_so_are_those_of_a_spark_stream(cluster: Cluster) -> None:
    save("out/dt=2026-09-01/part.csv", 1)
    place("out/_spark_metadata/0").touch()

    assert "Spark stream" in refusal(cluster, "out")


def test_so_are_those_of_tidewaters_own_tables(cluster: Cluster) -> None:
    save("rows.csv", 1)
    cluster.run("table", "create", "choices.source", "--columns", "id long")
    cluster.run("append", "choices.source", "rows.csv")
    *_, folder, metadata = cluster.json("checkpoint", "choices.source")["metadata_location"].split("/")
    part = re.sub(r"f5.-\d+-", "d0-s0-", metadata).replace("metadata.json", "parquet")
    for name in ("copy", folder, "alone"):
        save(f"{name}/{part}", 1)
    place(f"copy/{metadata}").touch()

    for argument in ("copy", "copy/*.parquet", folder):
        assert "Iceberg table of Tidewater's" in refusal(cluster, argument)
    assert load(cluster, "alone") == [(1, None)]


def test_a_date_in_a_name_is_no_checksum(cluster: Cluster) -> None:
    save("sales-20260901.parquet", 1)
    place("sales-20260901.metadata.json").write_text("{}")

    assert load(cluster, "sales-20260901.parquet") == [(1, None)]


@pytest.mark.parametrize("folder", ["2026090112000000-1", "described"])
def test_nor_in_a_folder_that_could_pass_for_a_tables(cluster: Cluster, folder: str) -> None:
    save(f"{folder}/sales-20260901.parquet", 1)
    place("described/sales-v-20260901.metadata.json").write_text("{}")

    assert load(cluster, f"{folder}/sales-20260901.parquet") == [(1, None)]


@pytest.mark.parametrize(
    "name", ["1-s0-000000000007-c0-t3_9_41-s3", "000000000007-d0", "1-s0-000000000007-p2d10", "1-s0-000000000007-c0-s3"]
)
def test_but_the_names_of_every_release_are_known(cluster: Cluster, name: str) -> None:
    save(f"copy/{name}-0badcafe.parquet", 1)
    place("copy/000000000007-v-0badcafe.metadata.json").touch()

    assert "Iceberg table of Tidewater's" in refusal(cluster, "copy/*.parquet")


def test_output_of_databricks_loads_only_as_far_as_it_is_committed(cluster: Cluster) -> None:
    def write(job: int, removed: list[str] | None) -> None:
        save(f"out/tid-{job}.csv", job)
        place(f"out/_started_{job}").touch()
        if removed is not None:
            place(f"out/_committed_{job}").write_text(json.dumps({"added": [f"tid-{job}.csv"], "removed": removed}))

    write(1, [])
    assert load(cluster, "out") == [(1, None)]
    write(2, None)
    assert "tid-2.csv may be overwritten or unfinished" in refusal(cluster, "out")
    write(2, ["tid-1.csv"])
    assert "tid-1.csv may be overwritten or unfinished" in refusal(cluster, "out/*.csv")
    assert load(cluster, "out/tid-2.csv") == [(2, None)]


def test_a_closed_standard_input_is_an_error(cluster: Cluster) -> None:
    cluster.run("table", "create", "choices.closed", "--columns", "id long")
    command = ["sh", "-c", 'exec "$0" append choices.closed - --format csv <&-', str(LAUNCHER)]

    done = subprocess.run(
        command, env={**CLEAN_ENV, **cluster.env}, capture_output=True, timeout=PATIENCE_S, check=False
    )

    assert done.returncode == 1 and b"Bad file descriptor" in done.stderr


@pytest.mark.parametrize("form", ["parquet", "feather"])
def test_every_level_that_pandas_keeps_as_a_range(cluster: Cluster, form: str) -> None:
    levels = [["north", "south"], pd.RangeIndex(101, 103), pd.RangeIndex(9, 0, -5)]
    index = pd.MultiIndex(levels, [[0, 1]] * 3, names=["shop", "id", "rank"])
    getattr(pd.DataFrame({"qty": [5, 6]}, index), f"to_{form}")(f"rows.{form}")

    rows = load(cluster, f"rows.{form}", columns="shop string, id long, rank long, qty long")

    assert rows == [("north", 101, 9, 5), ("south", 102, 4, 6)]


def test_a_range_with_the_name_of_a_column_must_have_its_values(cluster: Cluster) -> None:
    pd.DataFrame({"id": [1, 2]}, pd.RangeIndex(1, 3, name="id")).to_parquet("same.parquet")
    pd.DataFrame({"id": [7, 8]}, pd.RangeIndex(1, 3, name="ID")).to_parquet("other.parquet")

    assert load(cluster, "same.parquet", columns="id long") == [(1,), (2,)]
    assert "rename one of them" in refusal(cluster, "other.parquet", columns="id long")


@pytest.mark.parametrize(("cast", "column"), [("float64", "double"), ("float32", "float"), ("str", "string")])
def test_a_column_that_was_cast_still_has_its_ranges_values(cluster: Cluster, cast: str, column: str) -> None:
    index = pd.RangeIndex(2**24, 2**24 + 3, name="id")
    frame = pd.DataFrame({"id": index}, index).astype(cast)
    frame.to_parquet("cast.parquet")

    assert load(cluster, "cast.parquet", columns=f"id {column}") == [(value,) for value in frame["id"].tolist()]


def test_stray_quotes_in_a_tsv_file_do_not_swallow_rows(cluster: Cluster) -> None:
    place("titles.tsv").write_text('id\ttitle\n1\t"Cut sho\n2\tPlain\n3\tBlue 12"\n')
    columns = "id long, title string"

    assert "line 2: a quote" in refusal(cluster, "titles.tsv", columns=columns)
    rows = load(cluster, "titles.tsv", "--quoting", "none", columns=columns)
    assert rows == [(1, '"Cut sho'), (2, "Plain"), (3, 'Blue 12"')]


def test_a_tsv_file_is_separated_by_tabs_whatever_its_names_hold(cluster: Cluster) -> None:
    place("towns.tsv").write_text("id\ttown, state, country\n1\tAustin, TX, US\n")

    assert load(cluster, "towns.tsv", columns='id long, "town, state, country" string') == [(1, "Austin, TX, US")]


@pytest.mark.parametrize(("columns", "text"), [("id long, dt date", "id,dt\n1,\n,\n"), ("id long", "id\n1\n\n")])
def test_rows_of_empty_cells_are_counted_or_kept(cluster: Cluster, columns: str, text: str) -> None:
    place("rows.csv").write_text(text)

    rows, said = append(cluster, ("rows.csv",), columns, 0)

    assert len(rows) == 1 and "skipped 1 row of empty cells, the first on line 3" in said
    assert [row[0] for row in load(cluster, "rows.csv", "--keep-empty-rows", columns=columns)] == [1, None]


def test_a_description_of_a_data_set_makes_no_iceberg_table(cluster: Cluster) -> None:
    save("project/exports/part.parquet", 1)
    for name in ("sales", "20240101-sales", "v2.sales"):
        place(f"project/metadata/{name}.metadata.json").touch()
    assert load(cluster, "project/exports") == [(1, None)]

    place("project/metadata/snap-1.avro").touch()
    assert "Iceberg table" in refusal(cluster, "project/exports")


@pytest.mark.parametrize("suffix", [".tmp", "._COPYING_", "~"])
def test_a_stray_copy_beside_its_file_is_refused(cluster: Cluster, suffix: str) -> None:
    save("out/x.parquet", 1)
    Path(f"out/x.parquet{suffix}").write_bytes(Path("out/x.parquet").read_bytes())

    for arguments in (["out"], ["out/*"], as_a_shell_expands("out/*")):
        assert f"out/x.parquet{suffix} may be a copy of out/x.parquet" in refusal(cluster, *arguments)
    assert load(cluster, "out/*.parquet") == load(cluster, f"out/x.parquet{suffix}") == [(1, None)]


@pytest.mark.parametrize(
    "names",
    [("x.csv", "x.csv.gz"), ("x.csv.GZ", "x.csv.bak"), ("x.csv", "x.csv.gz.tmp"), ("x.csv", "x (1).csv")],
    ids="+".join,
)
def test_two_forms_of_one_file_are_refused(cluster: Cluster, names: tuple[str, str]) -> None:
    for name in names:
        place(f"out/{name}").write_bytes(gzip.compress(b"id\n1\n") if ".gz" in name.lower() else b"id\n1\n")

    assert "may be a copy of" in refusal(cluster, "out", "--format", "csv")
    assert "may be a copy of" in refusal(cluster, f"./out/{names[0]}", f"out/{names[1]}", "--format", "csv")


def test_numbered_files_with_rows_of_their_own_are_loaded(cluster: Cluster) -> None:
    for number, name in enumerate(["x.csv", "x (1).csv", "x.csv.1"]):
        save(f"out/{name}", number)
    assert load(cluster, "out", "--format", "csv") == [(0, None), (1, None), (2, None)]


def test_two_hard_links_are_refused_unless_their_folders_tell_them_apart(cluster: Cluster) -> None:
    save("out/dt=2026-09-01/a.csv", 1)
    place("out/dt=2026-09-02/a.csv").hardlink_to("out/dt=2026-09-01/a.csv")
    assert load(cluster, "out") == [(1, FIRST), (1, SECOND)]

    place("out/dt=2026-09-01/latest.csv").hardlink_to("out/dt=2026-09-01/a.csv")
    assert "are links to one file" in refusal(cluster, "out")


def test_a_link_hides_no_copy_and_is_none(cluster: Cluster) -> None:
    save("out/x.csv", 1)
    place("out/a.csv").symlink_to("x.csv")
    place("out/x (1).csv").symlink_to("x.csv")
    assert load(cluster, "out") == [(1, None)]

    place("out/x.csv.gz").write_bytes(gzip.compress(b"id\n1\n"))
    assert "may be a copy of" in refusal(cluster, "out")


def test_equal_numbered_copies_are_refused_without_their_original(cluster: Cluster) -> None:
    save("out/x (1).csv", 1)
    save("out/x (2).csv", 1)
    assert "may be a copy of" in refusal(cluster, "out")


def test_so_are_equal_ones_that_differ_from_the_first(cluster: Cluster) -> None:
    save("out/x (1).csv", 1)
    save("out/x (2).csv", 2)
    save("out/x (3).csv", 2)
    assert "may be a copy of" in refusal(cluster, "out")


@pytest.mark.parametrize("copy", ["x (1).csv", "Copy of x.csv"])
def test_a_copy_is_known_by_its_bytes_before_gzip(cluster: Cluster, copy: str) -> None:
    for name in ("x.csv", copy):
        with gzip.open(place(f"out/{name}.gz"), "wb") as file:
            file.write(b"id\n1\n")
    assert "may be a copy of" in refusal(cluster, "out")


def test_an_empty_argument_is_not_the_working_folder(cluster: Cluster) -> None:
    save("yesterday/x.csv", 1)
    rows, said = append(cluster, ("",), "id long", 2)
    assert rows == [] and "is empty" in said


def test_a_list_of_parts_cannot_end_with_a_blank(cluster: Cluster) -> None:
    save("x.csv", 1)
    cluster.run("table", "create", table := f"choices.t{next(NUMBERS)}", "--columns", "id long")
    part = cluster.json("transaction", "stage", table, "x.csv")["part"]
    handle = cluster.json("transaction", "open", table, "job")["handle"]

    done = cluster.run("transaction", "commit", table, "job", "--handle", handle, "--part", f"{part},", expect=1)
    assert b"is not a part" in done.stderr


def gaining(cluster: Cluster, columns: str) -> str:
    cluster.run("table", "create", table := f"choices.t{next(NUMBERS)}", "--columns", columns)
    cluster.run("table", "gain-columns", table, "on")
    return table


def test_only_a_gained_column_is_said_to_be_text(cluster: Cluster) -> None:
    place("x.csv").write_text("zip,code\n00501,007\n")
    said = cluster.run("append", gaining(cluster, "zip long"), "x.csv").stderr.decode()
    assert '"code" is text' in said and '"zip" is text' not in said


@pytest.mark.parametrize("others", [("", ""), ("id,", "DE,")])
def test_a_column_that_is_named_by_a_year_has_a_say_in_its_type(cluster: Cluster, others: tuple[str, str]) -> None:
    place("out/a.csv").write_text("n,2023\n1,0.5\n")
    place("out/b.csv").write_text("{}2023\n{}12345678901234567.89\n".format(*others))
    cluster.run("append", table := gaining(cluster, "id string"), "out")
    assert str(max(cluster.scan(table)["2023"].to_pylist())) == "12345678901234567.89"


def test_alone_such_a_file_is_told_why_it_brings_no_column(cluster: Cluster) -> None:
    place("x.csv").write_text("country,2023\nPeru,5\nChad,7\n")
    said = cluster.run("append", gaining(cluster, "country string, n long"), "x.csv", expect=1).stderr.decode()
    assert "x.csv can bring no column" in said and "--header or --no-header" in said, said


def test_a_header_that_names_every_column_brings_one_that_is_named_by_a_year(cluster: Cluster) -> None:
    table = gaining(cluster, "country string")
    for year in (2023, 2024):
        place("x.csv").write_text(f"Country,{year}\nPeru,5\nChad,7\n")
        cluster.run("append", table, "x.csv")
    stored = cluster.scan(table)
    assert (stored.num_rows, stored.column_names) == (4, ["country", "2023", "2024"])


def test_a_first_row_that_holds_a_columns_name_is_no_header(cluster: Cluster) -> None:
    place("x.csv").write_text("17,email,ann@x.org\n18,ads,bob@x.org\n")
    cluster.run("append", table := gaining(cluster, "id long, channel string, email string"), "x.csv", expect=1)
    assert cluster.scan(table).shape == (0, 3)


@pytest.mark.parametrize(
    "rows", ["ann,01/02/2024\nbo,03/02/2024\n", 'ann,"1.000,5"\nbo,"2,5"\n', "ann,NA\nbo,7\n", "ann,007\nbo,7\n"]
)
def test_nor_is_one_whose_values_are_not_plainly_spelt(cluster: Cluster, rows: str) -> None:
    place("x.csv").write_text(rows)
    words = ["append", gaining(cluster, "name string"), "x.csv", "--date-order", "dmy", "--decimal-mark", "comma"]
    assert b"--header or --no-header" in cluster.run(*words, expect=1).stderr


@pytest.mark.parametrize("rows", ["ann,00501\nbo,00502\n", "ann,01/02/2024\nbo,03/02/2024\n", "ann,NA\nbo,NA\n"])
def test_nor_is_one_above_text_that_names_no_column(cluster: Cluster, rows: str) -> None:
    place("x.csv").write_text(rows)
    said = cluster.run("append", gaining(cluster, "name string"), "x.csv", expect=1).stderr
    assert b"--header or --no-header" in said


def test_but_months_may_name_columns(cluster: Cluster) -> None:
    place("x.csv").write_text("product,01,02,03\nnuts,1,2,3\nbolts,4,5,6\n")
    cluster.run("table", "create", f"choices.t{next(NUMBERS)}", "--like", "x.csv", "--header")
    cluster.run("append", table := gaining(cluster, "product string"), "x.csv")
    assert cluster.scan(table).shape == (2, 4)


def test_no_table_is_made_like_a_first_row_of_codes(cluster: Cluster) -> None:
    place("x.csv").write_text("ann,007\nbo,8\n")
    said = cluster.run("table", "create", f"choices.t{next(NUMBERS)}", "--like", "x.csv", expect=1).stderr
    assert b"--header or --no-header" in said


@pytest.mark.parametrize("index", [True, False])
def test_names_may_hold_more_commas_than_the_header_has_tabs(cluster: Cluster, index: bool) -> None:
    pd.DataFrame({"id": [1], "town, county, state, land": ["a, b, c, d"]}).to_csv("x.csv", sep="\t", index=index)
    assert load(cluster, "x.csv", columns='id long, "town, county, state, land" string') == [(1, "a, b, c, d")]


@pytest.mark.parametrize("orient", ["index", "split"])
def test_a_series_in_json_is_not_taken_for_one_row(cluster: Cluster, orient: str) -> None:
    pd.Series([5, 7], name="n").to_json("x.json", orient=orient)
    table = gaining(cluster, "n long")
    assert b"to_frame()" in cluster.run("append", table, "x.json", expect=1).stderr
    assert cluster.scan(table).shape == (0, 1)

    place("x.json").write_text(place("x.json").read_text() + "\n")
    cluster.run("append", table, "x.json")
    assert cluster.scan(table).num_rows == 1


@pytest.mark.parametrize(
    "labels", [pd.date_range("2024-01-01", periods=2), [0.25, 0.5], pd.MultiIndex.from_tuples([(1, "a"), (2, "b")])]
)
def test_nor_is_one_whose_labels_are_dates_fractions_or_pairs(cluster: Cluster, labels: list[object]) -> None:
    pd.Series([5, 7], labels).to_json("x.json", date_format="iso")
    assert b"to_frame()" in cluster.run("append", gaining(cluster, "n long"), "x.json", expect=1).stderr


SPARKS = "out/part-00000-13939d14-fbea-49fb-84da-f7401b4a4568-c000.csv"


@pytest.mark.parametrize("cell", [r'"a\\b,c"', r'"say \"hi\", ok"', r'"5\""'])
def test_sparks_escapes_are_not_taken_for_text(cluster: Cluster, cell: str) -> None:
    place(SPARKS).write_text(f"id,t\n0,{cell}\n")
    assert "Spark escapes with backslashes" in refusal(cluster, "out", columns="id long, t string")


def test_but_backslashes_that_are_text_are_loaded(cluster: Cluster) -> None:
    def loaded(name: str, cells: list[str], *flags: str) -> list[str]:
        place(name).write_text("id,t\n" + "".join(f"{n},{cell}\n" for n, cell in enumerate(cells)))
        return [text for _, text in load(cluster, name, *flags, columns="id long, t string")]

    assert loaded(SPARKS, [r"a\\b", r'"a\b,c"', r'"[""a\\b""]"']) == [r"a\\b", r"a\b,c", r'["a\\b"]']
    assert loaded(SPARKS, [r'"a\\b,c"'], "--quoting", "csv") == [r"a\\b,c"]
    assert loaded("x.csv", [r'"a\\b,c"', r"C:\logs"]) == [r"a\\b,c", r"C:\logs"]
    place("y.csv").write_text('id,t\n0,"a\\\\b,c"\n')
    assert "--quoting escaped" in refusal(cluster, "y.csv", columns="id long, t string")


def test_a_name_may_hold_a_comma_after_a_leading_tab(cluster: Cluster) -> None:
    pd.DataFrame({"city, state": ["Reno, NV"]}).to_csv("x.csv", sep="\t")
    assert load(cluster, "x.csv", columns='"city, state" string') == [("Reno, NV",)]


def test_an_unnamed_range_of_ids_is_not_left_out(cluster: Cluster) -> None:
    pd.DataFrame({"id": [1, 2]}, pd.RangeIndex(10**12, 10**12 + 2)).to_parquet("x.parquet")
    assert "would be lost" in refusal(cluster, "x.parquet")
    pd.DataFrame({"id": [1, 2]})[::-1].to_parquet("x.parquet")
    assert len(load(cluster, "x.parquet")) == 2


def test_a_leading_tab_shows_the_separator_of_a_single_column(cluster: Cluster) -> None:
    pd.DataFrame({"url": ["/a", "/b"]}).to_csv("x.csv", sep="\t")
    assert load(cluster, "x.csv", columns="url string") == [("/a",), ("/b",)]
    place("x.csv").write_text("\n\tid,url\n\t1,/a\n")
    assert load(cluster, "x.csv", columns="id long, url string") == [(1, "/a")]


IDS = [9007199254740993, 5, 7]


@pytest.mark.parametrize("form", ["parquet", "feather"])
def test_a_stored_index_is_left_out_only_if_no_value_is_lost(cluster: Cluster, form: str) -> None:
    def saved(index: list[int], name: str | None = None) -> str:
        getattr(pd.DataFrame({"id": IDS}, pd.Index(index, name=name)), f"to_{form}")(f"x.{form}")
        return f"x.{form}"

    assert "would be lost" in refusal(cluster, saved([5000000000000, 1, 9]))
    assert "would be lost" in refusal(cluster, saved([-7, 1, 9]))
    assert "has this name too" in refusal(cluster, saved([4, 1, 9], "id"))
    assert len(load(cluster, saved([4, 1, 9]))) == len(load(cluster, saved(IDS, "id"))) == 3
    assert load(cluster, saved(IDS), columns="id long, __index_level_0__ long")[-1] == (IDS[0], IDS[0])


def test_a_named_index_in_json_is_not_left_out(cluster: Cluster) -> None:
    pd.DataFrame({"n": [1, 2, 3]}, pd.Index([0, 1, 2], name="hour")).to_json("x.json")
    table = gaining(cluster, "n long")
    assert b"--index" in cluster.run("append", table, "x.json", expect=1).stderr

    cluster.run("append", table, "x.json", "--index", "hour")
    assert cluster.scan(table).to_pydict() == {"n": [1, 2, 3], "hour": [0, 1, 2]}


@pytest.mark.parametrize(("ending", "nothing"), [("csv", b"id\n"), ("jsonl.gz", b""), ("json", b"[]")])
def test_equal_files_without_rows_are_no_copies(cluster: Cluster, ending: str, nothing: bytes) -> None:
    save("out/x.csv", 1)
    for number in (1, 2):
        place(f"out/x ({number}).{ending}").write_bytes(nothing or gzip.compress(nothing))
    assert append(cluster, ("out",), "id long", 0)[0] == [(1,)]


def test_a_load_stores_nothing_if_its_producer_dies_between_rows(cluster: Cluster) -> None:
    assert "exited with 137" in refusal(cluster, "--command", r"printf 'id\n1\n'; kill -9 $$", "--format", "csv")


def test_the_values_of_folders_are_gained_or_left_out_on_request(cluster: Cluster) -> None:
    save("out/dt=2026-09-01/part.csv", 1)
    save("out/dt=2026-09-02/part.csv", 2)

    for arguments in (["out"], as_a_shell_expands("out/*")):
        assert "--ignore-folder dt" in refusal(cluster, *arguments, columns="id long")
    assert load(cluster, "out", "--ignore-folder", "dt", columns="id long") == [(1,), (2,)]
    assert load(cluster, "out/dt=2026-09-01", columns="id long") == [(1,)]
    cluster.run("append", table := gaining(cluster, "id long"), "out")
    assert cluster.scan(table)["dt"].to_pylist() == [FIRST, SECOND]


def test_parts_without_a_header_lack_the_columns_of_their_folders(cluster: Cluster) -> None:
    place("out/dt=2026-09-01/part.csv").write_text("1,tea\n")
    assert load(cluster, "out", "--no-header", columns="id long, dt date, item string") == [(1, FIRST, "tea")]


@pytest.mark.parametrize("form", ["parquet", "feather"])
def test_nanoseconds_are_cut_only_on_request(cluster: Cluster, form: str) -> None:
    getattr(pd.DataFrame({"at": [pd.Timestamp(-1)]}), f"to_{form}")(name := f"x.{form}")

    assert "--cut-nanoseconds" in refusal(cluster, name, columns="at timestamp")
    assert load(cluster, name, "--cut-nanoseconds", columns="at timestamp") == [(pd.Timestamp(-1000),)]
