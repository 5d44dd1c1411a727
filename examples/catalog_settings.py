"""What an Iceberg engine needs to reach the catalog, from the variables that Tidewater's own clients read."""

import os
from pathlib import Path
from typing import Any


def catalog_settings() -> dict[str, str]:
    settings = {"uri": os.environ["TIDEWATER_URL"].split(",")[0] + "/iceberg"}
    token_file = os.environ.get("TIDEWATER_TOKEN_FILE")
    if token := Path(token_file).read_text() if token_file else os.environ.get("TIDEWATER_TOKEN"):
        settings["token"] = token.strip()
    return settings


def pyiceberg_settings() -> dict[str, Any]:
    settings: dict[str, Any] = {**catalog_settings()}
    if ca_file := os.environ.get("TIDEWATER_CA_FILE"):
        settings["ssl"] = {"cabundle": ca_file}
    return settings
