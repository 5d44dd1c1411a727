"""What an Iceberg engine needs to reach the catalog, from the variables that Tidewater's own clients read."""

import os
from pathlib import Path


def catalog_settings() -> dict[str, str]:
    settings = {"uri": os.environ["TIDEWATER_URL"].split(",")[0] + "/iceberg"}
    token_file = os.environ.get("TIDEWATER_TOKEN_FILE")
    if token := Path(token_file).read_text() if token_file else os.environ.get("TIDEWATER_TOKEN"):
        settings["token"] = token.strip()
    return settings
