"""Reaches the store, with the keys in the AWS_* variables and no others."""

import os


def iceberg_properties() -> dict[str, str] | None:
    variables = {
        "s3.access-key-id": "AWS_ACCESS_KEY_ID",
        "s3.secret-access-key": "AWS_SECRET_ACCESS_KEY",
        "s3.session-token": "AWS_SESSION_TOKEN",
        "s3.endpoint": "AWS_ENDPOINT_URL",
        "s3.region": "AWS_REGION",
    }
    found = {key: os.environ[name] for key, name in variables.items() if name in os.environ}
    if "s3.access-key-id" not in found or "s3.secret-access-key" not in found:
        return None
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return {"s3.region": "us-east-1", "s3.connect-timeout": "3", "s3.request-timeout": "5"} | found


def table_objects(store: str, properties: dict[str, str]) -> list[str]:
    """Lists the packs, data files, metadata and trash under a cluster's prefix."""
    from pyarrow.fs import FileSelector
    from pyiceberg.io.pyarrow import PyArrowFileIO

    scheme, bucket, prefix = PyArrowFileIO.parse_location(store.rstrip("/"))
    files = PyArrowFileIO(properties).fs_by_scheme(scheme, bucket)
    selectors = (
        FileSelector(f"{prefix}/{name}", allow_not_found=True, recursive=True) for name in ("objects", "trash")
    )
    return [entry.path for selector in selectors for entry in files.get_file_info(selector) if entry.is_file]
