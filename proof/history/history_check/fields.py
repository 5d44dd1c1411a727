"""The columns of the tables that lose rows and columns. The load and the judge both go by their field ids."""

from history_check.record import Json

ID, TAG, AT, BORN, NEST = 1, 2, 3, 4, 5


def value_fields(schema: Json) -> dict[str, int]:
    """By path, the ids of the fields that are added, renamed and dropped."""
    nest = next(each for each in schema["fields"] if each["id"] == NEST)
    nested = {f"nest.{each['name']}": each["id"] for each in nest["type"]["fields"]}
    return {each["name"]: each["id"] for each in schema["fields"] if each["id"] > NEST} | nested
